//! One replica's Raft log: its tail in memory, and for the rest, where the write-ahead log has it.
//!
//! Only applied entries leave memory, so Raft can always have at once those that it needs in
//! order to apply or to campaign. Older ones are wanted only for a follower that lags.

use std::collections::VecDeque;

use bytes::Bytes;
use kore_partition::rare;
use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use serde::{Deserialize, Serialize};

use super::snapshot::SnapshotMeta;
use super::truncation::TruncationPoint;
use super::divergence::EpochGap;
use super::term_history::TermHistory;
use super::{LogEntry, Membership};
use crate::wal::{WalLocation, WalRecord};

/// The end of a log. The greater of two is the more up to date, as Raft has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

#[derive(Debug, Default)]
pub(crate) struct LogStorage {
    /// The entry before the first that we have.
    base: LogId,
    /// The first index of each later term.
    terms: Vec<(u64, u64)>,
    locations: VecDeque<WalLocation>,
    tail: VecDeque<LogEntry>,
    tail_bytes: usize,
    /// Old entries, lent for one message. Lending none lets an empty one go.
    pub(super) supplied: Option<Vec<Entry>>,
    /// Raft gets the entries up to this one only when they are lent, even if they are in memory. All
    /// are applied. See [`super::pacing`].
    pub(super) withheld_through: u64,
    /// As last written.
    pub(super) hard_state: HardState,
    /// The last entry handed out as committed.
    pub(super) applied: u64,
    /// As of `applied`.
    pub(super) term_history: TermHistory,
    /// As of `applied`. `None` is the group's founders.
    pub(super) membership: Option<Membership>,
    /// During replay, the index as of which the roster is known.
    membership_index: u64,
    /// As of `applied`, for a group whose state is small enough to need no checkpoint.
    pub(super) state: Bytes,
    /// The index of the last anchor, and where it is. Before the first, our oldest record.
    pub(super) truncation: Option<(u64, WalLocation)>,
    /// Replay has met entries whose forerunners were trimmed, and no anchor for them yet.
    is_missing_base: bool,
    /// The base of the last anchor that replay has met.
    replayed_base: LogId,
    /// The group's log is known to reach this far, though ours was discarded.
    pub(super) least_floor: LogId,
}

/// What a record from before the restart has to tell the group's state.
#[derive(Default)]
pub(crate) struct ReplayedRecord {
    /// Those that it shows committed. Some may be missing before them.
    pub committed: Vec<LogEntry>,
    /// If it is an anchor: its index, and the state that it carries.
    pub truncated_at: Option<(u64, Bytes)>,
}

impl LogStorage {
    /// An empty log, in place of one that held an entry in `gap`.
    pub fn after_divergence(gap: EpochGap) -> Self {
        Self { least_floor: gap.after, ..Self::default() }
    }

    pub fn first(&self) -> u64 {
        self.base.index + 1
    }

    pub fn last(&self) -> u64 {
        self.base.index + self.locations.len() as u64
    }

    pub fn first_in_memory(&self) -> u64 {
        self.last() + 1 - self.tail.len() as u64
    }

    pub fn in_memory(&self, index: u64) -> &LogEntry {
        &self.tail[(index - self.first_in_memory()) as usize]
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.tail_bytes
    }

    pub fn is_blank(&self) -> bool {
        self.truncation.is_none()
    }

    pub fn location(&self, index: u64) -> Option<WalLocation> {
        self.locations.get(index.checked_sub(self.first())? as usize).copied()
    }

    pub(super) fn locations_mut(&mut self) -> impl Iterator<Item = &mut WalLocation> {
        self.locations.iter_mut().chain(self.truncation.as_mut().map(|(_, location)| location))
    }

    pub(super) fn log_id_at(&self, index: u64) -> Option<LogId> {
        let term = self.terms.iter().rfind(|&&(first, _)| first <= index).map(|&(_, term)| term);
        let log_id = LogId { term: term.unwrap_or(self.base.term), index };
        (self.base.index..=self.last()).contains(&index).then_some(log_id)
    }

    /// The last entry that is no later than `limit` in either its term or its index.
    pub(super) fn last_within(&self, limit: LogId) -> Option<LogId> {
        let later = self.terms.iter().find(|&&(_, term)| term > limit.term);
        self.log_id_at(later.map_or(self.last(), |&(first, _)| first - 1).min(limit.index))
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &LogEntry> {
        self.tail.iter().filter(|entry| entry.index > self.applied)
    }

    /// As it would be if every entry were committed.
    pub(super) fn whole_term_history(&self) -> TermHistory {
        let mut term_history = self.term_history.clone();
        let ends = self.terms.iter().map(|&(first, _)| first - 1).chain([self.last()]);
        let ends = ends.filter(|&index| index > self.applied);
        ends.filter_map(|index| self.log_id_at(index)).for_each(|log_id| term_history.note(log_id));
        term_history
    }

    pub(super) fn snapshot_meta(&self) -> SnapshotMeta {
        SnapshotMeta {
            applied: self.log_id_at(self.applied).expect("the log reaches back to what is applied"),
            term_history: self.term_history.clone(),
            membership: self.membership.clone().expect("a replica starts with a roster"),
            state: self.state.clone(),
        }
    }

    pub fn append(&mut self, entry: LogEntry, location: WalLocation) {
        assert!((self.first_in_memory()..=self.last() + 1).contains(&entry.index));
        while self.last() >= entry.index {
            self.locations.pop_back();
            self.tail_bytes -= self.tail.pop_back().map_or(0, |old| old.payload.len());
        }
        self.terms.truncate(self.terms.partition_point(|&(first, _)| first < entry.index));
        if self.terms.last().is_none_or(|&(_, term)| term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        self.truncation.get_or_insert((0, location));
        self.locations.push_back(location);
        self.tail_bytes += entry.payload.len();
        self.tail.push_back(entry);
    }

    pub fn set_hard_state(&mut self, hard_state: HardState, location: WalLocation) {
        self.truncation.get_or_insert((0, location));
        self.hard_state = hard_state;
    }

    pub(super) fn note_applied(&mut self, log_id: LogId) {
        self.applied = log_id.index;
        self.term_history.note(log_id);
    }

    /// Takes the oldest entry out of memory, unless it is past `index`.
    pub fn evict(&mut self, index: u64) -> Option<LogEntry> {
        self.tail.front().filter(|entry| entry.index <= index)?;
        self.tail.pop_front().inspect(|entry| self.tail_bytes -= entry.payload.len())
    }

    /// Drops the entries up to `base`, which are applied.
    pub(super) fn forget(&mut self, base: LogId) {
        while self.evict(base.index).is_some() {}
        self.locations.drain(..(base.index - self.base.index) as usize);
        self.locations.shrink_to(2 * self.locations.len());
        let current = self.terms.partition_point(|&(first, _)| first <= base.index);
        self.terms.drain(..current);
        self.base = base;
    }

    /// Drops every entry, and goes on after `base`.
    pub(super) fn restart(&mut self, base: LogId) {
        (self.terms, self.locations, self.tail, self.tail_bytes) = Default::default();
        self.base = base;
    }

    pub(super) fn restore_meta(&mut self, meta: SnapshotMeta) {
        let index = meta.applied.index;
        (self.applied, self.state) = (self.applied.max(index), meta.state);
        meta.term_history.last_entries().for_each(|log_id| self.term_history.note(log_id));
        if index >= self.membership_index {
            (self.membership, self.membership_index) = (Some(meta.membership), index);
        }
    }

    /// Takes a record from before the restart. The write-ahead log is trimmed wherever all groups
    /// allow, so ours may start in mid-air. Its last anchor, and all after that, are always there.
    pub fn replay(
        &mut self,
        record: WalRecord,
        at: WalLocation,
    ) -> postcard::Result<ReplayedRecord> {
        let mut replayed = ReplayedRecord::default();
        match record {
            WalRecord::Entry(entry) => {
                if !(self.first_in_memory()..=self.last() + 1).contains(&entry.index) {
                    // Once a tail is overwritten, its start may be trimmed and its end not.
                    let before = LogId { term: 0, index: entry.index.saturating_sub(1) };
                    self.is_missing_base = before.index != self.replayed_base.index;
                    self.restart(if self.is_missing_base { before } else { self.replayed_base });
                }
                if entry.index > 0 {
                    self.append(entry, at);
                }
            }
            WalRecord::HardState { term, vote, commit } => {
                self.set_hard_state(HardState { term, vote, commit, ..HardState::default() }, at);
                self.commit(commit, &mut replayed.committed)?;
            }
            WalRecord::TruncationPoint(truncation) => {
                let TruncationPoint { base, discards_suffix, meta } = *truncation;
                if discards_suffix || base.index > self.last() {
                    self.restart(base);
                }
                self.commit(meta.applied.index, &mut replayed.committed)?;
                if base.index >= self.base.index {
                    self.forget(base);
                    self.is_missing_base = false;
                }
                (self.truncation, self.replayed_base) = (Some((base.index, at)), base);
                replayed.truncated_at = Some((base.index, meta.state.clone()));
                self.restore_meta(meta);
            }
            WalRecord::Discard | WalRecord::Map(_) | WalRecord::Mark(_) | WalRecord::Time(_) => {}
            WalRecord::Diverged(gap) => *self = Self::after_divergence(gap),
        }
        Ok(replayed)
    }

    /// Damage can cut off the anchor that made sense of what came before it. Then only the term
    /// and the vote are worth keeping. Returns whether that happened.
    pub(super) fn end_replay(&mut self) -> bool {
        let is_lost =
            self.is_missing_base || self.hard_state.commit.max(self.applied) > self.last();
        if is_lost {
            rare!("damage left a log without its truncation point");
            let truncation = self.truncation.map(|(_, location)| (0, location));
            *self = Self { hard_state: self.hard_state.clone(), truncation, ..Self::default() };
        }
        self.hard_state.commit = self.applied;
        is_lost
    }

    fn commit(&mut self, index: u64, committed: &mut Vec<LogEntry>) -> postcard::Result<()> {
        while let Some(entry) = self.evict(index) {
            if entry.is_membership {
                self.membership = Some(postcard::from_bytes(&entry.payload)?);
                self.membership_index = entry.index;
            }
            self.note_applied(LogId { term: entry.term, index: entry.index });
            committed.push(entry);
        }
        Ok(())
    }
}

impl Storage for LogStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.hard_state.clone(), (&self.snapshot_meta().membership).into()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.first_in_memory();
        if low < first || low <= self.withheld_through {
            let fits = |lent: &Vec<Entry>| lent.first().is_none_or(|entry| entry.index == low);
            let lent = self.supplied.clone().filter(fits);
            return lent.ok_or(StorageError::LogTemporarilyUnavailable.into());
        }
        let (max, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries = self.tail.range((low - first) as usize..(high - first) as usize);
        let fits = |entry: &&LogEntry| {
            size += entry.payload.len() as u64;
            entry.index == low || size <= max
        };
        Ok(entries.take_while(fits).cloned().map(Entry::from).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log_id_at(index).map(|log_id| log_id.term).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.first())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.snapshot_meta().into())
    }
}

#[cfg(test)]
mod tests {
    use kore_control::GroupId;

    use super::*;
    use crate::wal::WorkerWal;

    #[test]
    fn the_remains_of_an_overwritten_tail_do_not_set_a_log_adrift() {
        let base = LogId { term: 4, index: 189 };
        let (term_history, membership, state) = Default::default();
        let meta = SnapshotMeta { applied: base, term_history, membership, state };
        let entry = |term, index| {
            WalRecord::Entry(LogEntry { term, index, is_membership: false, payload: Bytes::new() })
        };
        let truncation = WalRecord::TruncationPoint(
            TruncationPoint { base, discards_suffix: false, meta }.into(),
        );
        let (mut log, mut wal) = (LogStorage::default(), WorkerWal::default());
        for record in [truncation, entry(4, 194), entry(5, 190)] {
            let at = wal.append(GroupId::Control, &record);
            log.replay(record, at).unwrap();
        }
        assert!(!log.end_replay());
        assert_eq!((log.log_id_at(189), log.last()), (Some(base), 190));
    }
}
