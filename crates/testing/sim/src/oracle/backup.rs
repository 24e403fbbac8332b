//! Checks a restored cluster against the history of the cluster that was backed up.
//!
//! A batch counts as restored if its events are. The restored batches must be exactly those that had
//! committed at some instant after the backup began.

use std::collections::BTreeMap;

use kore_model::{Event, Key, Mutation, Offset, Request, Row, WriteResult};

use super::history::{Operation, StreamPartitionKey};
use super::{History, Judgement, OperationId, Violation, require};
use crate::Time;
use crate::workload::TABLE;

/// What a restored cluster holds, once it has settled the batches that were in flight at the cut.
pub struct RestoredState {
    pub rows: BTreeMap<Key, Row>,
    /// It has every partition of every stream that exists, even one with no events.
    pub events: BTreeMap<StreamPartitionKey, Vec<Event>>,
}

/// For each batch that has events in the restored cluster's streams, whether it was restored.
type Presence = BTreeMap<OperationId, bool>;

impl History {
    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.operations.iter().map(|operation| &operation.request)
    }

    /// Checks the restore of a backup that began at `began`. This history must have been judged.
    pub fn judge_restore(&self, began: Time, restored: &RestoredState) -> Judgement {
        let presence = self.check_restored_events(began, restored)?;
        self.check_one_instant(began, &presence)?;
        self.check_restored_rows(began, &presence, restored)
    }

    /// Each batch has all its events or none, once each, and where it was told that they are.
    fn check_restored_events(&self, began: Time, restored: &RestoredState) -> Judgement<Presence> {
        let mut found = BTreeMap::new();
        for (place, events) in &restored.events {
            for (offset, event) in (0..).map(Offset).zip(events) {
                let label = event.value.as_deref().and_then(OperationId::of_label);
                let label = label.ok_or_else(|| Violation(format!("nobody sent {event:?}")))?;
                let earlier = found.insert(label, (*place, offset, event));
                require!(earlier.is_none(), "{event:?} was restored twice");
            }
        }
        let mut presence = Presence::new();
        for (id, operation) in self.each() {
            for (part, append) in operation.batch().iter().flat_map(|it| &it.events).enumerate() {
                let place = self.stream_partition_of(append);
                let Some(place) = place.filter(|it| restored.events.contains_key(it)) else {
                    continue;
                };
                let found = found.get(&(id, part));
                let is_restored = *presence.entry(id).or_insert(found.is_some());
                require!(is_restored == found.is_some(), "{id} is torn: it has only some events");
                let Some(&(at, offset, event)) = found else { continue };
                require!((at, event) == (place, &append.event), "{id} did not send {event:?}");
                require!(
                    operation.committed_by().is_some(),
                    "{id} is restored, but never committed"
                );
                if let Some((first, _)) = operation.published[part].filter(|it| it.1 < began) {
                    require!(offset == first, "{event:?} has moved from {first} to {offset}");
                }
            }
        }
        Ok(presence)
    }

    /// No batch that is missing had committed before the backup began, or before any batch that is
    /// restored was sent. Clients pass on what they learn, so this holds for unrelated keys too.
    fn check_one_instant(&self, began: Time, presence: &Presence) -> Judgement {
        let with = |wanted| presence.iter().filter(move |(_, it)| **it == wanted).map(|it| *it.0);
        let committed = |id: OperationId| Some((self.operations[id.0].committed_by()?, id));
        let Some((at, missing)) = with(false).filter_map(committed).min() else { return Ok(()) };
        require!(began <= at, "{missing} committed before the backup began, and is not in it");
        let later = with(true).find(|id| self.operations[id.0].began() > Some(at));
        later.map_or(Ok(()), |later| {
            Err(Violation(format!("{later} is restored without {missing}, which came before it")))
        })
    }

    /// Each row is the write of a restored batch, and none is older than the write of another.
    fn check_restored_rows(
        &self,
        began: Time,
        presence: &Presence,
        restored: &RestoredState,
    ) -> Judgement {
        let writes = |operation: &'_ Operation| {
            operation.batch().map(|batch| batch.writes.clone()).unwrap_or_default()
        };
        let all_writes = self.operations.iter().flat_map(writes);
        let can_vanish: Vec<_> = all_writes
            .filter(|it| !matches!(it.mutation, Mutation::Put { ttl: None, .. }))
            .map(|it| it.key)
            .collect();
        for (id, operation) in self.each() {
            let was_acknowledged = operation.committed_by().is_some_and(|at| at < began);
            let is_restored = presence.get(&id).copied().or(was_acknowledged.then_some(true));
            for (number, write) in writes(operation).iter().enumerate() {
                let (key, row) = (&write.key, restored.rows.get(&write.key));
                let Mutation::Put { value, .. } = &write.mutation else { continue };
                let is_theirs = row.is_some_and(|row| row.value == *value)
                    && OperationId::of_label(value).is_some_and(|(writer, _)| writer == id);
                require!(
                    !is_theirs || is_restored != Some(false),
                    "{id} is torn: it has only {key:?}"
                );
                if is_restored != Some(true) || key.table != TABLE || can_vanish.contains(key) {
                    continue;
                }
                require!(row.is_some(), "{id} is torn: it lacks {key:?}");
                if let Some((row, WriteResult::Version(version))) =
                    row.zip(operation.receipt().map(|receipt| receipt.writes[number]))
                {
                    let is_sound =
                        if is_theirs { row.version == version } else { row.version >= version };
                    require!(is_sound, "{id} is torn: it wrote {key:?} at {version}, not {row:?}");
                }
            }
        }
        Ok(())
    }
}
