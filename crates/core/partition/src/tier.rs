//! The list of each stream partition's objects in the tier. See `journal/tiered-history.md`.
//!
//! - An object is listed only if it overlaps no listed one, and begins at or after the start offset.
//! - It is unlisted only once the start offset has reached its end. So an object that the list would
//!   refuse now will never be listed. Only that rule makes it safe to delete objects.
//! - The objects need not be consecutive, so a leader that lacks some events still uploads the rest.
//!
//! The lists are rows of a table that no client can name, so checkpoints write only what has changed.

use std::ops::Range;

use kore_model::start_offsets::START_OFFSETS_ID;
use kore_model::{
    EventLogId, LogIndex, Offset, TableId, TierChange, TierCommand, TierObject, TierUpdate, Version,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::accepted_gaps::ACCEPTED_GAPS_ID;
use crate::event_sizes::EVENT_SIZES_ID;
use crate::output::Outputs;
use crate::table::RowRef;
use crate::{ApplyOutput, KeyRef, RaftGroupState};

pub(crate) const TIER_ID: TableId = TableId((1 << 30) + 64);

/// The key of a row, which says what its value is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum TierKey {
    /// The index of the last entry that listed an object.
    LastAdded,
    /// The ranges of offsets that the objects cover, in order.
    Covered(EventLogId),
    /// The object that begins at this offset.
    Object(EventLogId, Offset),
    /// The offset of the last [`TierChange::Evict`].
    Evicted(EventLogId),
}

/// Whether the table's rows describe stored events, and are no client's keys.
pub(crate) fn is_about_events(table: TableId) -> bool {
    [START_OFFSETS_ID, TIER_ID, EVENT_SIZES_ID, ACCEPTED_GAPS_ID].contains(&table)
}

impl RaftGroupState {
    /// Each stream partition that has had objects, and the ranges of offsets that they now cover.
    pub fn tiered_offsets(&self) -> impl Iterator<Item = (EventLogId, Vec<Range<Offset>>)> {
        let logs = self.tables.contains_key(&TIER_ID).then(|| self.next_offsets.keys());
        logs.into_iter().flatten().filter_map(|&log| Some((log, self.covered(log)?)))
    }

    /// The stream partition's objects, in order.
    pub fn tier_objects(&self, log: EventLogId) -> impl Iterator<Item = TierObject> {
        let at = move |first| self.tier_row::<TierObject>(TierKey::Object(log, first));
        let covered = self.covered(log).into_iter().flatten();
        covered.flat_map(move |it| std::iter::successors(at(it.start), move |last| at(last.end)))
    }

    /// The index of the last entry that listed an object, or 0.
    pub fn last_tiered_index(&self) -> LogIndex {
        let index = self.tables.contains_key(&TIER_ID).then(|| self.tier_row(TierKey::LastAdded));
        index.flatten().unwrap_or(LogIndex(0))
    }

    /// See [`TierChange::Evict`].
    pub fn evicted_to(&self, log: EventLogId) -> Option<Offset> {
        self.tier_row(TierKey::Evicted(log))
    }

    /// Lists the object if that is allowed, and returns whether it did.
    pub fn add_object(&mut self, log: EventLogId, object: TierObject) -> bool {
        let mut covered = self.covered(log).unwrap_or_default();
        let at = covered.partition_point(|it| it.end <= object.first);
        let room_ends = covered.get(at).map_or(self.next_offset(log), |it| it.start);
        let start = self.start_offset(log).unwrap_or_default();
        if object.first < start || object.offsets().is_empty() || object.end > room_ends {
            return false;
        }
        covered.insert(at, object.offsets());
        covered
            .dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        self.put_tier_row(TierKey::Object(log, object.first), &object);
        self.put_tier_row(TierKey::Covered(log), &covered);
        self.put_tier_row(TierKey::LastAdded, &self.index());
        true
    }

    pub(crate) fn apply_tier_command(&mut self, command: TierCommand, out: &mut Outputs) {
        let TierCommand { log, change } = command;
        let update = match change {
            TierChange::Add(object) => {
                self.add_object(log, object).then(|| TierUpdate::Added(log.stream, object.into()))
            }
            TierChange::Expire(offset) => {
                let version = Version(self.next_position().0);
                return self.set_start_offset(log, offset, version, out);
            }
            TierChange::Measure(from, sizes) => {
                let logged = self.log_sizes(log, from, &sizes);
                logged.map(|it| TierUpdate::Measured(log.stream, it.into()))
            }
            TierChange::Recount { from, end, bytes } => {
                let logged = self.recount(log, from..end, bytes);
                logged.map(|it| TierUpdate::Measured(log.stream, it.into()))
            }
            TierChange::Regain { from, end } => self.regain(log, from..end),
            TierChange::Evict(to) => {
                (self.covered(log).is_some() && Some(to) > self.evicted_to(log)).then(|| {
                    self.put_tier_row(TierKey::Evicted(log), &to);
                    TierUpdate::Evicted(log.stream, to)
                })
            }
        };
        out.extend(update.map(|update| ApplyOutput::Tiered { log, update }));
    }

    /// Unlists the objects that end at or before `start`.
    pub(crate) fn unlist_objects(&mut self, log: EventLogId, start: Offset) {
        let Some(mut covered) = self.covered(log) else { return };
        let expired = self.tier_objects(log).take_while(|it| it.end <= start);
        for object in Vec::from_iter(expired) {
            self.delete_tier_row(TierKey::Object(log, object.first));
            covered[0].start = object.end;
            covered.retain(|it| !it.is_empty());
        }
        self.put_tier_row(TierKey::Covered(log), &covered);
    }

    /// Deletes the list of a stream that has been dropped.
    pub(crate) fn forget_objects(&mut self, log: EventLogId) {
        self.unlist_objects(log, Offset(u64::MAX));
        self.delete_tier_row(TierKey::Covered(log));
        self.delete_tier_row(TierKey::Evicted(log));
    }

    /// Unlists every object. A restored cluster must not use those of the original.
    pub(crate) fn forget_tier(&mut self) {
        self.tables.remove(&TIER_ID);
    }

    fn covered(&self, log: EventLogId) -> Option<Vec<Range<Offset>>> {
        self.tier_row(TierKey::Covered(log))
    }

    fn tier_row<T: DeserializeOwned>(&self, key: TierKey) -> Option<T> {
        let row = self.row(KeyRef { table: TIER_ID, bytes: &encoded(&key) })?;
        Some(postcard::from_bytes(row.value).expect("only this module writes the table"))
    }

    fn put_tier_row(&mut self, key: TierKey, value: &impl Serialize) {
        let version = Version(self.next_position().0);
        let row = RowRef { key: &encoded(&key), value: &encoded(value), version, expires: None };
        self.table_mut(TIER_ID).put(row);
    }

    fn delete_tier_row(&mut self, key: TierKey) {
        if let Some(table) = self.tables.get_mut(&TIER_ID) {
            table.delete(&encoded(&key));
        }
    }
}

pub(crate) fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("memory has no limit")
}

#[cfg(test)]
mod tests {
    use kore_model::{Collection, Event, Layout, PartitionId, RaftGroupId, StreamId};

    use super::*;
    use crate::CheckpointLoader;

    const STREAM: StreamId = StreamId(1);
    const LOG: EventLogId = EventLogId { stream: STREAM, partition: PartitionId(1) };
    const LAYOUT: Layout = Layout::new(2, Some(1));

    fn with_events(count: usize) -> RaftGroupState {
        let mut state = RaftGroupState::new(RaftGroupId(0), LAYOUT, Default::default());
        (0..count).for_each(|_| _ = state.publish(LOG, Event::default(), &mut Outputs::new()));
        state
    }

    fn add(state: &mut RaftGroupState, offsets: Range<u64>) -> bool {
        let (first, end) = (Offset(offsets.start), Offset(offsets.end));
        state.add_object(LOG, TierObject { first, end, ..TierObject::default() })
    }

    fn expire(state: &mut RaftGroupState, offset: u64) {
        let change = TierChange::Expire(Offset(offset));
        let command = TierCommand { log: LOG, change };
        state.apply_tier_command(command, &mut Outputs::new());
    }

    fn listed(state: &RaftGroupState) -> Vec<(u64, u64)> {
        state.tier_objects(LOG).map(|it| (it.first.0, it.end.0)).collect()
    }

    #[test]
    fn an_object_is_listed_only_for_published_events_that_no_other_has() {
        let mut state = with_events(30);
        let tries = [0..10, 0..10, 5..12, 15..20, 10..10, 20..31, 10..16, 10..15];
        let added = tries.map(|offsets| add(&mut state, offsets));
        assert_eq!(added, [true, false, false, true, false, false, false, true]);
        assert_eq!(listed(&state), [(0, 10), (10, 15), (15, 20)]);
    }

    #[test]
    fn the_start_offset_unlists_objects_and_none_that_begins_before_it_is_listed() {
        let mut state = with_events(40);
        assert!(add(&mut state, 0..8) && add(&mut state, 10..20));
        expire(&mut state, 15);
        assert_eq!(listed(&state), [(10, 20)]);
        expire(&mut state, 25);
        assert!(!add(&mut state, 20..25) && !add(&mut state, 22..30) && add(&mut state, 25..30));
        state.drop_collection(Collection::Stream(STREAM), &mut Outputs::new());
        assert!(!add(&mut state, 0..10));
        assert_eq!(listed(&state), []);
    }

    #[test]
    fn a_checkpoint_has_the_list_and_a_restored_cluster_does_not() {
        let mut state = with_events(30);
        let mut loader = CheckpointLoader::new(RaftGroupId(0), LAYOUT, Default::default());
        for first in [0, 10, 20] {
            assert!(add(&mut state, first..first + 10));
            expire(&mut state, first.min(10));
            let slice = state.checkpoint_slice(usize::MAX);
            slice.blocks.iter().for_each(|block| loader.load(block).unwrap());
        }
        let loaded = loader.finish().unwrap();
        assert_eq!(listed(&loaded), [(10, 20), (20, 30)]);
        assert_eq!(listed(&loaded.into_restored()), []);
    }
}
