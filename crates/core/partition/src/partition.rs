//! A partition's state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hashbrown::HashMap;
use kore_model::{Event, Offset, PartitionId, Row, StreamId, TableId, Timestamp};

use crate::intent::Intents;
use crate::locks::Locks;
use crate::output::Outputs;
use crate::request_ids::RequestIds;
use crate::table::{RowRef, Table};
use crate::{
    Attempt, Collection, RequestIdPart, KeyRef, ApplyOutput, ApplyPosition, TxnRecord, Duplicate,
    TimeBounds, Unordered, rare,
};

#[derive(Clone, Debug, Hash)]
pub struct Partition {
    pub(crate) id: PartitionId,
    /// Of the entry being applied.
    pub(crate) index: u64,
    pub(crate) term: u64,
    /// Of the entry being applied, but `earliest` never goes back.
    pub(crate) time_bounds: TimeBounds,
    /// The last one given out, as a position or as a version.
    pub(crate) position: ApplyPosition,
    pub(crate) tables: BTreeMap<TableId, Table>,
    pub(crate) next_offsets: BTreeMap<StreamId, Offset>,
    pub(crate) dropped: BTreeSet<Collection>,
    pub(crate) request_ids: RequestIds,
    pub(crate) intents: Intents,
    pub(crate) locks: Locks,
    /// Queued intents that the current command may have made way for.
    pub(crate) wake_candidates: BTreeSet<Attempt>,
    pub(crate) records: Unordered<HashMap<Attempt, TxnRecord>>,
    /// See [`Self::membership`].
    pub(crate) membership: Vec<u8>,
}

/// How much a partition holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PartitionStats {
    /// Of rows and request IDs: about what a whole checkpoint takes.
    pub bytes: usize,
    pub keys: usize,
    pub request_ids: usize,
    pub intents: usize,
    pub oldest_intent: Option<Timestamp>,
    pub records: usize,
}

impl Partition {
    pub fn new(id: PartitionId, id_window: Duration) -> Self {
        Self {
            id,
            index: 0,
            term: 0,
            time_bounds: TimeBounds::default(),
            position: ApplyPosition::default(),
            tables: BTreeMap::new(),
            next_offsets: BTreeMap::new(),
            dropped: BTreeSet::new(),
            request_ids: RequestIds::new(id_window),
            intents: Intents::default(),
            locks: Locks::default(),
            wake_candidates: BTreeSet::new(),
            records: Unordered::default(),
            membership: Vec::new(),
        }
    }

    pub fn id(&self) -> PartitionId {
        self.id
    }

    /// Of the last entry applied.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// Of the last entry applied.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The last entry that changed the group's members, or nothing. It means nothing here, and is
    /// kept so that a log can go on from a checkpoint alone.
    pub fn membership(&self) -> &[u8] {
        &self.membership
    }

    pub fn set_membership(&mut self, entry: &[u8]) {
        self.membership = entry.into();
    }

    pub fn position(&self) -> ApplyPosition {
        self.position
    }

    pub fn record(&self, attempt: Attempt) -> Option<&TxnRecord> {
        self.records.get(&attempt)
    }

    /// The attempts that have records.
    pub fn recorded(&self) -> impl Iterator<Item = Attempt> {
        self.records.sorted().map(|(attempt, _)| attempt)
    }

    /// The same, in no order.
    pub fn recorded_in_any_order(&self) -> impl Iterator<Item = Attempt> {
        self.records.keys().copied()
    }

    pub fn next_offsets(&self) -> &BTreeMap<StreamId, Offset> {
        &self.next_offsets
    }

    /// Why a batch under this ID must not run. An answer stays true on any replica, however late.
    pub fn duplicate(&self, id: &RequestIdPart) -> Option<Duplicate> {
        self.request_ids.duplicate(id, self.time_bounds.earliest)
    }

    /// The tables and streams that hold something here.
    pub fn collections(&self) -> impl Iterator<Item = Collection> {
        let tables = self.tables.keys().copied().map(Collection::Table);
        tables.chain(self.next_offsets.keys().copied().map(Collection::Stream))
    }

    /// Whether the log has had a [`crate::PartitionCommand::Drop`] for it, so that no later batch can use it.
    pub fn has_dropped(&self, collection: Collection) -> bool {
        self.dropped.contains(&collection)
    }

    pub fn stats(&self) -> PartitionStats {
        PartitionStats {
            bytes: self.tables.values().map(Table::bytes).sum::<usize>() + self.request_ids.bytes(),
            keys: self.tables.values().map(Table::len).sum(),
            request_ids: self.request_ids.len(),
            intents: self.intents.all.len(),
            oldest_intent: self.intents.all.values().map(|intent| intent.since).min(),
            records: self.records.len(),
        }
    }

    pub(crate) fn next_position(&mut self) -> ApplyPosition {
        self.position.0 += 1;
        self.position
    }

    pub(crate) fn row(&self, key: KeyRef) -> Option<RowRef<'_>> {
        self.tables.get(&key.table)?.get(key.bytes)
    }

    pub(crate) fn read(&self, key: KeyRef) -> Option<Row> {
        self.tables.get(&key.table)?.read(key.bytes)
    }

    pub(crate) fn next_offset(&self, stream: StreamId) -> Offset {
        self.next_offsets.get(&stream).copied().unwrap_or_default()
    }

    pub(crate) fn publish(&mut self, to: StreamId, event: Event, out: &mut Outputs) -> Offset {
        let next = self.next_offsets.entry(to).or_default();
        let offset = std::mem::replace(next, Offset(next.0 + 1));
        let time = self.time_bounds.earliest;
        out.push(ApplyOutput::Published { stream: to, offset, time, event });
        offset
    }

    pub(crate) fn drop_collection(&mut self, collection: Collection, out: &mut Outputs) {
        self.dropped.insert(collection);
        let mut sub_batches = self.intents.all.values().map(|intent| intent.sub_batch.open());
        if sub_batches
            .any(|sub_batch| sub_batch.parts().any(|(_, part)| part.collection() == collection))
        {
            rare!("a drop waited for intents");
            return;
        }
        match collection {
            Collection::Table(table) => drop(self.tables.remove(&table)),
            Collection::Stream(stream) => {
                self.next_offsets.remove(&stream);
                out.push(ApplyOutput::Unpublished { stream });
            }
        }
    }
}
