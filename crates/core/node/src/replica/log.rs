//! One replica's Raft log: the recent entries in memory, and the WAL location of every entry.
//!
//! Only applied entries leave memory, so the library never waits for the disk in order to apply or
//! to campaign. Older entries are needed only for a lagging follower.

use std::collections::VecDeque;

use bytes::Bytes;
use kore_model::{LogIndex, NodeId};
use kore_partition::{RESTORED_INDEX, rare};
use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use crate::record::{
    EpochGap, LogEntry, LogId, Membership, SnapshotMeta, TermHistory, TruncationPoint,
};
use crate::wal::{WalLocation, WalRecord};

/// The library's [`Storage`] for one replica. It also rebuilds itself from the WAL after a restart.
#[derive(Debug, Default)]
pub(crate) struct LogStorage {
    /// The entry before the first that we have.
    base: LogId,
    /// For each term after `base`, its first index and the term.
    terms: Vec<(u64, u64)>,
    /// Where each entry after `base` is in the WAL.
    locations: VecDeque<WalLocation>,
    /// The last entries, which are in memory.
    tail: VecDeque<LogEntry>,
    tail_bytes: usize,
    /// Old entries that the leader supplies to the library for one append. An empty list lets it
    /// send an empty append.
    pub(super) supplied: Option<Vec<Entry>>,
    /// The library gets entries up to this index only through `supplied`, even if they are in
    /// memory. All of them are applied. See [`super::pacing`].
    pub(super) withheld_through: u64,
    /// The hard state as last written to the WAL.
    pub(super) hard_state: HardState,
    /// The index of the last entry that was handed out to be applied.
    pub(super) applied: u64,
    /// The term history as of `applied`.
    pub(super) term_history: TermHistory,
    /// The membership as of `applied`. `None` stands for the group's founders.
    pub(super) membership: Option<Membership>,
    /// The membership has not changed since this entry.
    pub(super) membership_since: LogId,
    /// The [removed voter](Membership::removed_voter) as of the end of replay, if the WAL still shows it.
    pub(super) removed_voter: Option<NodeId>,
    /// The group's state as of `applied`, if it is small enough to need no checkpoint.
    pub(super) state: Bytes,
    /// The index and location of the last truncation point. Until there is one, this is index 0 and
    /// our oldest record.
    pub(super) truncation: Option<(u64, WalLocation)>,
    /// Whether replay has met entries whose predecessors were trimmed, and no truncation point that
    /// covers those.
    is_missing_base: bool,
    /// The base of the last truncation point that replay has met.
    replayed_base: LogId,
    /// The least floor for probation: the group's log reaches this far, though we discarded ours.
    pub(super) least_floor: LogId,
    /// Whether replay had to give up the entries that it found.
    was_lost: bool,
}

/// What one replayed WAL record means for the group's state.
#[derive(Default)]
pub(crate) struct ReplayedRecord {
    /// Whether the record begins a log in place of one that was given up. The two may differ.
    pub starts_over: bool,
    /// The entries that the record shows to be committed. Earlier entries may be missing.
    pub committed: Vec<LogEntry>,
    /// If the record is a truncation point, its index and the state that it carries.
    pub truncated_at: Option<(LogIndex, Bytes)>,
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

    pub(super) fn last_log_id(&self) -> LogId {
        let term = self.terms.last().map_or(self.base.term, |&(_, term)| term);
        LogId { term, index: self.last() }
    }

    pub fn first_in_memory(&self) -> u64 {
        self.last() + 1 - self.tail.len() as u64
    }

    #[inline]
    pub fn in_memory(&self, index: u64) -> &LogEntry {
        &self.tail[(index - self.first_in_memory()) as usize]
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.tail_bytes
    }

    /// Whether the WAL has no record of this replica.
    pub fn is_blank(&self) -> bool {
        self.truncation.is_none()
    }

    /// Whether this log takes the place of one that had diverged, or was damaged.
    pub(super) fn has_lost_entries(&self) -> bool {
        self.was_lost || self.least_floor > LogId::default()
    }

    /// Whether the log is as a restore from a backup has left it. Any other replica has voted, or
    /// given its vote up, by the time that its log starts after the first entry.
    pub(super) fn is_restored(&self) -> bool {
        let HardState { term, vote, .. } = self.hard_state;
        self.base.index() == RESTORED_INDEX && (term, vote) == (self.base.term, 0)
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

    /// The term history as it would be if every entry were committed.
    pub(super) fn whole_term_history(&self) -> TermHistory {
        let mut term_history = self.term_history.clone();
        let ends = self.terms.iter().map(|&(first, _)| first - 1).chain([self.last()]);
        let ends = ends.filter(|&index| index > self.applied);
        for log_id in ends.filter_map(|index| self.log_id_at(index)) {
            term_history.note(log_id);
        }
        term_history
    }

    /// Whether the log has gone on to a later epoch without this entry.
    pub fn has_gap_at(&self, entry: LogId) -> bool {
        self.whole_term_history().gaps().iter().any(|gap| gap.contains(entry))
    }

    pub(super) fn snapshot_meta(&self) -> SnapshotMeta {
        SnapshotMeta {
            applied: self.log_id_at(self.applied).expect("the log reaches back to what is applied"),
            term_history: self.term_history.clone(),
            membership: self.membership.clone().expect("a replica starts with a membership"),
            state: self.state.clone(),
        }
    }

    /// Adds an entry, which replaces any entry at its index and all after it.
    pub fn append(&mut self, entry: LogEntry, location: WalLocation) {
        assert!((self.first_in_memory()..=self.last() + 1).contains(&entry.index));
        if self.last() >= entry.index {
            self.drop_from(entry.index);
        }
        if self.terms.last().is_none_or(|&(_, term)| term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        self.truncation.get_or_insert((0, location));
        self.locations.push_back(location);
        self.tail_bytes += entry.payload.len();
        self.tail.push_back(entry);
    }

    /// Drops the entry at `index`, and all after it.
    #[cold]
    fn drop_from(&mut self, index: u64) {
        while self.last() >= index {
            self.locations.pop_back();
            self.tail_bytes -= self.tail.pop_back().map_or(0, |old| old.payload.len());
        }
        self.terms.truncate(self.terms.partition_point(|&(first, _)| first < index));
    }

    pub fn set_hard_state(&mut self, hard_state: HardState, location: WalLocation) {
        self.truncation.get_or_insert((0, location));
        self.hard_state = hard_state;
    }

    /// Returns whether the entry is the first of its term.
    pub(super) fn note_applied(&mut self, log_id: LogId) -> bool {
        self.applied = log_id.index;
        self.term_history.note(log_id)
    }

    /// Takes the oldest entry out of memory, unless its index is greater than `index`.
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

    /// Drops every entry. The next one to be appended follows `base`.
    pub(super) fn restart(&mut self, base: LogId) {
        self.terms = Vec::new();
        self.locations = VecDeque::new();
        self.tail = VecDeque::new();
        self.tail_bytes = 0;
        self.base = base;
    }

    pub(super) fn restore_meta(&mut self, meta: SnapshotMeta) {
        let index = meta.applied.index;
        (self.applied, self.state) = (self.applied.max(index), meta.state);
        self.term_history.merge(&meta.term_history);
        if index >= self.membership_since.index {
            self.set_membership(meta.membership, meta.applied);
        }
    }

    fn set_membership(&mut self, next: Membership, since: LogId) {
        let old = self.membership.take().unwrap_or_default();
        self.removed_voter = old.removed_voter(&next, self.removed_voter);
        (self.membership, self.membership_since) = (Some(next), since);
    }

    /// Takes one of this replica's records from before the restart.
    ///
    /// The WAL is trimmed wherever all groups allow, so our oldest records may be gone. The last
    /// truncation point and all that follows it are always there.
    pub fn replay(
        &mut self,
        record: WalRecord,
        at: WalLocation,
    ) -> postcard::Result<ReplayedRecord> {
        let mut replayed = ReplayedRecord::default();
        match record {
            WalRecord::Entry(entry) => {
                if !(self.first_in_memory()..=self.last() + 1).contains(&entry.index) {
                    // This entry does not connect to ours. It may begin a new log, or be the end of an
                    // overwritten suffix whose start has been trimmed.
                    if entry.index == 1 {
                        self.give_up();
                        replayed.starts_over = true;
                    }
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
                if discards_suffix && (self.is_lost() || self.was_given_up()) {
                    self.give_up();
                    replayed.starts_over = true;
                }
                if discards_suffix || base.index > self.last() {
                    self.restart(base);
                }
                self.commit(meta.applied.index, &mut replayed.committed)?;
                if base.index >= self.base.index {
                    self.forget(base);
                    self.is_missing_base = false;
                }
                (self.truncation, self.replayed_base) = (Some((base.index, at)), base);
                replayed.truncated_at = Some((LogIndex(base.index), meta.state.clone()));
                self.restore_meta(meta);
            }
            WalRecord::Discard
            | WalRecord::Map(_)
            | WalRecord::FrozenMap(_)
            | WalRecord::Mark(_)
            | WalRecord::MarkScope(_)
            | WalRecord::Clock(_)
            | WalRecord::Companions(_)
            | WalRecord::CompanionsMet(_)
            | WalRecord::WallOffset(_)
            | WalRecord::Time(_)
            | WalRecord::Leaps(_)
            | WalRecord::TimeOrigin(_)
            | WalRecord::Pause(_)
            | WalRecord::TimeStanding(_)
            | WalRecord::Stop(_) => {}
            WalRecord::Diverged(gap) => *self = Self::after_divergence(gap),
        }
        Ok(replayed)
    }

    /// Ends the replay. Damage to the WAL can remove the truncation point that earlier records
    /// depend on, and then only the term and the vote are kept. Returns whether that happened.
    pub(super) fn end_replay(&mut self) -> bool {
        let is_lost = self.is_lost();
        if is_lost {
            rare!("damage left a log without its truncation point");
            self.give_up();
        }
        self.was_lost = is_lost;
        self.hard_state.commit = self.applied;
        is_lost
    }

    fn is_lost(&self) -> bool {
        self.is_missing_base || self.hard_state.commit.max(self.applied) > self.last()
    }

    /// Whether the commit index has gone back to 0, as it does in a process that has given the log up.
    /// The log may no longer look lost, because only the old commit index showed what it lacks.
    fn was_given_up(&self) -> bool {
        self.hard_state.commit == 0 && self.applied > 0
    }

    /// Drops all but the term and the vote. No record says that a process has done so, so replay must
    /// do it again where the next log begins. That may be of another history.
    fn give_up(&mut self) {
        let hard_state = HardState { commit: 0, ..self.hard_state.clone() };
        let truncation = self.truncation.map(|(_, location)| (0, location));
        *self = Self { hard_state, truncation, ..Self::default() };
    }

    /// During replay, moves the entries up to `index` into `committed`.
    fn commit(&mut self, index: u64, committed: &mut Vec<LogEntry>) -> postcard::Result<()> {
        while let Some(entry) = self.evict(index) {
            if entry.is_membership {
                self.set_membership(postcard::from_bytes(&entry.payload)?, entry.log_id());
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
            let fits =
                |supplied: &Vec<Entry>| supplied.first().is_none_or(|entry| entry.index == low);
            let supplied = self.supplied.clone().filter(fits);
            return supplied.ok_or(StorageError::LogTemporarilyUnavailable.into());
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
        Ok(self.log_id_at(index).ok_or(StorageError::Unavailable)?.term)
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
    fn the_remains_of_an_overwritten_tail_do_not_cost_a_log_its_base() {
        let base = LogId { term: 4, index: 189 };
        let meta = SnapshotMeta {
            applied: base,
            term_history: TermHistory::default(),
            membership: Membership::default(),
            state: Bytes::new(),
        };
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

    /// Damage took the old log's truncation point, so the last process gave it up. A recovery then
    /// began a shorter one, which reached this replica from its first entry, or as a snapshot.
    #[test]
    fn a_log_that_was_given_up_leaves_nothing_in_the_one_that_follows_it() {
        let first = LogId { term: kore_partition::first_term(7).0, index: 1 };
        let entry = |LogId { term, index }| {
            WalRecord::Entry(LogEntry { term, index, is_membership: false, payload: Bytes::new() })
        };
        let commit = |LogId { term, index }| WalRecord::HardState { term, vote: 0, commit: index };
        let snapshot = TruncationPoint::of_new_log(first, &[], Bytes::new());
        for start in [entry(first), WalRecord::TruncationPoint(snapshot.into())] {
            let old = LogId { term: 2, index: 17 };
            let (mut log, mut wal) = (LogStorage::default(), WorkerWal::default());
            for record in [entry(old), commit(old), start, commit(first)] {
                let at = wal.append(GroupId::Control, &record);
                log.replay(record, at).unwrap();
            }
            assert!(!log.end_replay());
            assert_eq!(Vec::from_iter(log.term_history.last_entries()), [first]);
        }
    }
}
