//! Builds the states of one layout's Raft groups from those of another, for a restore.
//!
//! - Each row, request ID and offset goes with its partition, and a row keeps its version. So two
//!   partitions of a group may have rows of one version.
//! - A group takes the highest position, term and time of its sources. So no version is given out
//!   again, and no generated ID that was too old can run.
//! - Where the sources disagree about a lifetime, it ends at the later time.
//!
//! See `journal/regrouping.md`.

mod settle;

use std::mem::take;

use derive_more::Display;
use hashbrown::HashSet;
use kore_model::start_offsets::START_OFFSETS_ID;
use kore_model::{
    EventLogId, GeneratedId, GroupTable, PartitionId, TableId, Timestamp, Version, place_digest,
};

pub use self::settle::{InFlight, regrouping_entries, settling_entries};
use crate::accepted_gaps::ACCEPTED_GAPS_ID;
use crate::event_sizes::EVENT_SIZES_ID;
use crate::request_ids::RequestIdDelta;
use crate::start_offsets::row_key;
use crate::table::{RowRef, TableDelta};
use crate::{KeyRef, RaftGroupState};

/// Why a cut cannot be given another number of Raft groups.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum RegroupError {
    /// A group tells the rows from before the stop by their versions, which cannot be merged.
    #[display("the length of a stop was in doubt when it was taken")]
    TimeInDoubt,
    #[display("a batch in it cannot be settled")]
    Unsettled,
    #[display("a Raft group in it has data of partition {_0}, which is another's")]
    Misplaced(PartitionId),
}

/// The state of a new Raft group, while it takes in its partitions.
#[derive(Debug)]
pub struct Regrouped {
    state: RaftGroupState,
    /// The index of expiries needs each to be unique.
    expiries: HashSet<(TableId, Timestamp, Version)>,
}

impl Regrouped {
    pub fn new(empty: RaftGroupState) -> Self {
        Self { state: empty, expiries: HashSet::new() }
    }

    /// Takes our partitions from a state that has applied its [`regrouping_entries`]. The rows of
    /// [`GroupTable::Groups`] are keyed by slot, so `reslot` gives the rows to store for each.
    pub fn absorb(
        &mut self,
        source: RaftGroupState,
        mut reslot: impl FnMut(&[u8], &[u8]) -> Vec<(Vec<u8>, Vec<u8>)>,
    ) -> Result<(), RegroupError> {
        if source.stats().intents + source.stats().records > 0 {
            return Err(RegroupError::Unsettled);
        }
        let source = &source.into_restored();
        for (&table, rows) in source.tables.iter().filter(|it| *it.0 != START_OFFSETS_ID) {
            for change in rows.unsaved() {
                let TableDelta::Row(row) = change else { unreachable!("it has no checkpoint") };
                if table == GroupTable::Groups.id() {
                    for (key, value) in &reslot(row.key, row.value) {
                        self.put(table, RowRef { key, value, ..row });
                    }
                } else if self.takes(source, source.partition_of_row(table, row.key))? {
                    self.put(table, row);
                }
            }
        }
        for (&log, &next) in source.next_offsets() {
            if self.takes(source, log.partition)? {
                self.state.next_offsets.insert(log, next);
                self.absorb_start_offset(source, log);
            }
        }
        self.absorb_request_ids(source)?;
        let state = &mut self.state;
        state.dropped.extend(&source.dropped);
        state.term = state.term.max(source.term);
        state.position = state.position.max(source.position);
        self.absorb_time(source);
        Ok(())
    }

    pub fn finish(self) -> RaftGroupState {
        self.state.into_restored()
    }

    fn takes(&self, source: &RaftGroupState, partition: PartitionId) -> Result<bool, RegroupError> {
        let has = |state: &RaftGroupState| state.layout.group_of(partition) == state.id;
        if has(source) { Ok(has(&self.state)) } else { Err(RegroupError::Misplaced(partition)) }
    }

    fn put(&mut self, table: TableId, mut row: RowRef) {
        while let Some(expires) = &mut row.expires
            && !self.expiries.insert((table, *expires, row.version))
        {
            *expires = expires.moved(1);
        }
        self.state.table_mut(table).put(row);
    }

    fn absorb_start_offset(&mut self, source: &RaftGroupState, log: EventLogId) {
        let table = START_OFFSETS_ID;
        if let Some(row) = source.row(KeyRef { table, bytes: &row_key(log, source.layout) }) {
            self.put(table, RowRef { key: &row_key(log, self.state.layout), ..row });
        }
    }

    fn absorb_request_ids(&mut self, source: &RaftGroupState) -> Result<(), RegroupError> {
        // A cluster from before partitions shared groups has digests that do not name theirs.
        let only = (source.partitions().count() == 1).then(|| source.id.first_partition());
        self.state.request_ids.absorb_forgotten(&source.request_ids, source.time_bounds.latest);
        for change in source.request_ids.unsaved() {
            let RequestIdDelta::Outcomes(mut run) = change else {
                unreachable!("it has no checkpoint")
            };
            for mut stored in take(&mut run.outcomes).into_owned() {
                let number = u128::from_be_bytes(stored.digest);
                let partition = only.unwrap_or(GeneratedId(number).partition());
                if self.takes(source, partition)? {
                    stored.digest = place_digest(number, partition).to_be_bytes();
                    run.outcomes.to_mut().push(stored);
                }
            }
            self.state.request_ids.load(RequestIdDelta::Outcomes(run), None);
        }
        Ok(())
    }

    fn absorb_time(&mut self, source: &RaftGroupState) {
        let state = &mut self.state;
        state.starts = state.starts.into_iter().chain(source.starts).reduce(|a, b| a.merge(b));
        state.timeline =
            state.timeline.into_iter().chain(source.timeline).reduce(|a, b| a.merge(b));
        state.time_bounds.earliest = state.time_bounds.earliest.max(source.time_bounds.earliest);
        state.time_bounds.latest = state.time_bounds.latest.max(source.time_bounds.latest);
        state.delays = state.delays.merge(&source.delays);
        state.event_aging = state.event_aging.merge(&source.event_aging);
    }
}

impl RaftGroupState {
    fn partition_of_row(&self, table: TableId, key: &[u8]) -> PartitionId {
        match [GroupTable::Owners.id(), GroupTable::Offsets.id()].contains(&table) {
            true => self.layout.partition_of_key(GroupTable::group_of(key)),
            false if [EVENT_SIZES_ID, ACCEPTED_GAPS_ID].contains(&table) => {
                Self::log_of_sizes(key).partition
            }
            false => self.layout.partition_of_stored_key(key),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{Layout, RaftGroupId, Term};

    use super::*;
    use crate::{ApplyPosition, EntryBuilder, RaftGroupCommand, TimeBounds};

    const TABLE: TableId = TableId(1);
    const OLD: Layout = Layout::new(2, None);

    fn key_in(group: RaftGroupId) -> [u8; 1] {
        (0..99).map(|it| [it]).find(|it| OLD.partition_of_key(it).0 == group.0).unwrap()
    }

    /// Each source has one row, of the same version and expiry.
    fn merged() -> RaftGroupState {
        let mut merged = Regrouped::new(RaftGroupState::new(
            RaftGroupId(0),
            Layout::new(2, Some(1)),
            Duration::ZERO,
        ));
        for (group, position) in OLD.groups().zip([9, 7]) {
            let mut source = RaftGroupState::new(group, OLD, Duration::ZERO);
            let (key, expires) = (&key_in(group), Some(Timestamp(1000)));
            source.table_mut(TABLE).put(RowRef { key, version: Version(7), expires, value: b"" });
            source.position = ApplyPosition(position);
            merged.absorb(source, |_, _| Vec::new()).unwrap();
        }
        merged.finish()
    }

    #[test]
    fn a_merged_group_gives_out_no_version_of_either_source_again() {
        assert_eq!(merged().position(), ApplyPosition(9));
    }

    #[test]
    fn a_merged_row_expires_though_another_of_its_version_and_expiry_was_deleted() {
        for deleted in OLD.groups() {
            let mut state = merged();
            state.table_mut(TABLE).delete(&key_in(deleted));
            let time = TimeBounds { earliest: Timestamp(1001), latest: Timestamp(1001) };
            let sweep = EntryBuilder::new(&RaftGroupCommand::Sweep).finish(time);
            state.apply(Term(1), &sweep.into(), |_, _| {}).unwrap();
            assert_eq!(state.stats().keys, 0);
        }
    }
}
