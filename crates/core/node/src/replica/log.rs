//! One replica's Raft log: its tail in memory, and for the rest, where the write-ahead log has it.
//!
//! Only applied entries leave memory, so Raft can always have at once those that it needs in
//! order to apply or to campaign. Older ones are wanted only for a follower that lags.

use std::collections::VecDeque;

use bytes::Bytes;
use kore_partition::rare;
use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::anchor::{Anchor, Summary};
use super::epoch::Gap;
use super::lineage::Lineage;
use super::{LogEntry, Roster, Tip};
use crate::wal::{Location, Record};

#[derive(Debug, Default)]
pub(crate) struct Log {
    /// The entry before the first that we have.
    base: Tip,
    /// The first index of each later term.
    terms: Vec<(u64, u64)>,
    locations: VecDeque<Location>,
    tail: VecDeque<LogEntry>,
    tail_bytes: usize,
    /// Old entries, lent for one message. Lending none lets an empty one go.
    pub(super) borrowed: Option<Vec<Entry>>,
    /// Raft gets the entries up to this one only when they are lent, even if they are in memory. All
    /// are applied. See [`super::pacing`].
    pub(super) withheld_through: u64,
    /// As last written.
    pub(super) ballot: HardState,
    /// The last entry handed out as committed.
    pub(super) applied: u64,
    /// As of `applied`.
    pub(super) lineage: Lineage,
    /// As of `applied`. `None` is the group's founders.
    pub(super) roster: Option<Roster>,
    /// During replay, the index as of which the roster is known.
    roster_index: u64,
    /// As of `applied`, for a group whose state is small enough to need no checkpoint.
    pub(super) state: Bytes,
    /// The index of the last anchor, and where it is. Before the first, our oldest record.
    pub(super) anchor: Option<(u64, Location)>,
    /// Replay has met entries whose forerunners were trimmed, and no anchor for them yet.
    is_adrift: bool,
    /// The base of the last anchor that replay has met.
    mooring: Tip,
    /// The group's log is known to reach this far, though ours was discarded.
    pub(super) least_floor: Tip,
}

/// What a record from before the restart has to tell the group's state.
#[derive(Default)]
pub(crate) struct Replayed {
    /// Those that it shows committed. Some may be missing before them.
    pub committed: Vec<LogEntry>,
    /// If it is an anchor: its index, and the state that it carries.
    pub anchored: Option<(u64, Bytes)>,
}

impl Log {
    /// An empty log, in place of one that held an entry in `gap`.
    pub fn after_divergence(gap: Gap) -> Self {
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
        self.anchor.is_none()
    }

    pub fn location(&self, index: u64) -> Option<Location> {
        self.locations.get(index.checked_sub(self.first())? as usize).copied()
    }

    pub(super) fn locations_mut(&mut self) -> impl Iterator<Item = &mut Location> {
        self.locations.iter_mut().chain(self.anchor.as_mut().map(|(_, location)| location))
    }

    pub(super) fn tip_at(&self, index: u64) -> Option<Tip> {
        let term = self.terms.iter().rfind(|&&(first, _)| first <= index).map(|&(_, term)| term);
        let tip = Tip { term: term.unwrap_or(self.base.term), index };
        (self.base.index..=self.last()).contains(&index).then_some(tip)
    }

    /// The last entry that is no later than `limit` in either its term or its index.
    pub(super) fn last_within(&self, limit: Tip) -> Option<Tip> {
        let later = self.terms.iter().find(|&&(_, term)| term > limit.term);
        self.tip_at(later.map_or(self.last(), |&(first, _)| first - 1).min(limit.index))
    }

    pub fn unapplied(&self) -> impl Iterator<Item = &LogEntry> {
        self.tail.iter().filter(|entry| entry.index > self.applied)
    }

    /// As it would be if every entry were committed.
    pub(super) fn whole_lineage(&self) -> Lineage {
        let mut lineage = self.lineage.clone();
        let ends = self.terms.iter().map(|&(first, _)| first - 1).chain([self.last()]);
        let ends = ends.filter(|&index| index > self.applied);
        ends.filter_map(|index| self.tip_at(index)).for_each(|tip| lineage.note(tip));
        lineage
    }

    pub(super) fn summary(&self) -> Summary {
        Summary {
            applied: self.tip_at(self.applied).expect("the log reaches back to what is applied"),
            lineage: self.lineage.clone(),
            roster: self.roster.clone().expect("a replica starts with a roster"),
            state: self.state.clone(),
        }
    }

    pub fn append(&mut self, entry: LogEntry, location: Location) {
        assert!((self.first_in_memory()..=self.last() + 1).contains(&entry.index));
        while self.last() >= entry.index {
            self.locations.pop_back();
            self.tail_bytes -= self.tail.pop_back().map_or(0, |old| old.payload.len());
        }
        self.terms.truncate(self.terms.partition_point(|&(first, _)| first < entry.index));
        if self.terms.last().is_none_or(|&(_, term)| term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        self.anchor.get_or_insert((0, location));
        self.locations.push_back(location);
        self.tail_bytes += entry.payload.len();
        self.tail.push_back(entry);
    }

    pub fn set_ballot(&mut self, ballot: HardState, location: Location) {
        self.anchor.get_or_insert((0, location));
        self.ballot = ballot;
    }

    pub(super) fn note_applied(&mut self, tip: Tip) {
        self.applied = tip.index;
        self.lineage.note(tip);
    }

    /// Takes the oldest entry out of memory, unless it is past `index`.
    pub fn evict(&mut self, index: u64) -> Option<LogEntry> {
        self.tail.front().filter(|entry| entry.index <= index)?;
        self.tail.pop_front().inspect(|entry| self.tail_bytes -= entry.payload.len())
    }

    /// Drops the entries up to `base`, which are applied.
    pub(super) fn forget(&mut self, base: Tip) {
        while self.evict(base.index).is_some() {}
        self.locations.drain(..(base.index - self.base.index) as usize);
        self.locations.shrink_to(2 * self.locations.len());
        let current = self.terms.partition_point(|&(first, _)| first <= base.index);
        self.terms.drain(..current);
        self.base = base;
    }

    /// Drops every entry, and goes on after `base`.
    pub(super) fn restart(&mut self, base: Tip) {
        (self.terms, self.locations, self.tail, self.tail_bytes) = Default::default();
        self.base = base;
    }

    pub(super) fn take_up(&mut self, summary: Summary) {
        let index = summary.applied.index;
        (self.applied, self.state) = (self.applied.max(index), summary.state);
        summary.lineage.tips().for_each(|tip| self.lineage.note(tip));
        if index >= self.roster_index {
            (self.roster, self.roster_index) = (Some(summary.roster), index);
        }
    }

    /// Takes a record from before the restart. The write-ahead log is trimmed wherever all groups
    /// allow, so ours may start in mid-air. Its last anchor, and all after that, are always there.
    pub fn replay(&mut self, record: Record, at: Location) -> postcard::Result<Replayed> {
        let mut replayed = Replayed::default();
        match record {
            Record::Entry(entry) => {
                if !(self.first_in_memory()..=self.last() + 1).contains(&entry.index) {
                    // Once a tail is overwritten, its start may be trimmed and its end not.
                    let before = Tip { term: 0, index: entry.index.saturating_sub(1) };
                    self.is_adrift = before.index != self.mooring.index;
                    self.restart(if self.is_adrift { before } else { self.mooring });
                }
                if entry.index > 0 {
                    self.append(entry, at);
                }
            }
            Record::Ballot { term, vote, commit } => {
                self.set_ballot(HardState { term, vote, commit, ..HardState::default() }, at);
                self.commit(commit, &mut replayed.committed)?;
            }
            Record::Anchor(anchor) => {
                let Anchor { base, starts_over, summary } = *anchor;
                if starts_over || base.index > self.last() {
                    self.restart(base);
                }
                self.commit(summary.applied.index, &mut replayed.committed)?;
                if base.index >= self.base.index {
                    self.forget(base);
                    self.is_adrift = false;
                }
                (self.anchor, self.mooring) = (Some((base.index, at)), base);
                replayed.anchored = Some((base.index, summary.state.clone()));
                self.take_up(summary);
            }
            Record::Discard | Record::Map(_) | Record::Mark(_) | Record::Time(_) => {}
            Record::Diverged(gap) => *self = Self::after_divergence(gap),
        }
        Ok(replayed)
    }

    /// Damage can cut off the anchor that made sense of what came before it. Then only the term
    /// and the vote are worth keeping. Returns whether that happened.
    pub(super) fn end_replay(&mut self) -> bool {
        let is_lost = self.is_adrift || self.ballot.commit.max(self.applied) > self.last();
        if is_lost {
            rare!("damage left a log without its anchor");
            let anchor = self.anchor.map(|(_, location)| (0, location));
            *self = Self { ballot: self.ballot.clone(), anchor, ..Self::default() };
        }
        self.ballot.commit = self.applied;
        is_lost
    }

    fn commit(&mut self, index: u64, committed: &mut Vec<LogEntry>) -> postcard::Result<()> {
        while let Some(entry) = self.evict(index) {
            if entry.is_roster {
                self.roster = Some(postcard::from_bytes(&entry.payload)?);
                self.roster_index = entry.index;
            }
            self.note_applied(Tip { term: entry.term, index: entry.index });
            committed.push(entry);
        }
        Ok(())
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.ballot.clone(), (&self.summary().roster).into()))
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
            let lent = self.borrowed.clone().filter(fits);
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
        self.tip_at(index).map(|tip| tip.term).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.first())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Ok(self.summary().into())
    }
}

#[cfg(test)]
mod tests {
    use kore_control::GroupId;

    use super::*;
    use crate::wal::Wal;

    #[test]
    fn the_remains_of_an_overwritten_tail_do_not_set_a_log_adrift() {
        let base = Tip { term: 4, index: 189 };
        let (lineage, roster, state) = Default::default();
        let summary = Summary { applied: base, lineage, roster, state };
        let entry = |term, index| {
            Record::Entry(LogEntry { term, index, is_roster: false, payload: Bytes::new() })
        };
        let anchor = Record::Anchor(Anchor { base, starts_over: false, summary }.into());
        let (mut log, mut wal) = (Log::default(), Wal::default());
        for record in [anchor, entry(4, 194), entry(5, 190)] {
            let at = wal.append(GroupId::Control, &record);
            log.replay(record, at).unwrap();
        }
        assert!(!log.end_replay());
        assert_eq!((log.tip_at(189), log.last()), (Some(base), 190));
    }
}
