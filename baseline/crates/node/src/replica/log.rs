//! One replica's Raft log: its tail in memory, and for the rest, where the write-ahead log has it.
//!
//! Only applied entries leave memory, so Raft can always have at once those that it needs in
//! order to apply or to campaign. Older ones are wanted only for a follower that lags.

use std::collections::VecDeque;

use raft::eraftpb::{Entry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::{LogEntry, Roster};
use crate::Corrupt;
use crate::wal::{Location, Record};

#[derive(Debug, Default)]
pub(crate) struct Log {
    /// The first index of each term.
    terms: Vec<(u64, u64)>,
    /// Of every entry, from index 1.
    locations: Vec<Location>,
    tail: VecDeque<Entry>,
    tail_bytes: usize,
    /// Old entries that were read back, lent for one message.
    pub(super) borrowed: Vec<Entry>,
    /// As last written.
    pub(super) ballot: HardState,
    /// As last applied. `None` is the group's founders.
    pub(super) roster: Option<Roster>,
}

impl Log {
    pub fn last(&self) -> u64 {
        self.locations.len() as u64
    }

    pub fn first_in_memory(&self) -> u64 {
        self.last() + 1 - self.tail.len() as u64
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.tail_bytes
    }

    /// Of the entries from `index` that have left memory.
    pub fn locations(&self, index: u64) -> &[Location] {
        &self.locations[index as usize - 1..self.first_in_memory() as usize - 1]
    }

    pub fn append(&mut self, entry: Entry, location: Location) {
        assert!((self.first_in_memory()..=self.last() + 1).contains(&entry.index));
        while self.last() >= entry.index {
            self.locations.pop();
            self.tail_bytes -= self.tail.pop_back().map_or(0, |old| old.data.len());
        }
        self.terms.truncate(self.terms.partition_point(|&(first, _)| first < entry.index));
        if self.terms.last().is_none_or(|&(_, term)| term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        self.locations.push(location);
        self.tail_bytes += entry.data.len();
        self.tail.push_back(entry);
    }

    /// Takes the oldest entry out of memory, unless it is past `applied`.
    pub fn evict(&mut self, applied: u64) -> Option<Entry> {
        self.tail.front().filter(|entry| entry.index <= applied)?;
        self.tail.pop_front().inspect(|entry| self.tail_bytes -= entry.data.len())
    }

    /// Takes a record from before the restart, and returns the entries that it shows committed.
    pub fn replay(&mut self, record: Record, at: Location) -> Result<Vec<LogEntry>, Corrupt> {
        match record {
            Record::Entry(entry)
                if (self.first_in_memory()..=self.last() + 1).contains(&entry.index) =>
            {
                self.append(entry.into(), at);
            }
            Record::Ballot { term, vote, commit }
                if (self.ballot.commit..=self.last()).contains(&commit) =>
            {
                self.ballot = HardState { term, vote, commit, ..HardState::default() };
            }
            _ => return Err(Corrupt::new("a record does not follow from those before it")),
        }
        let mut committed = Vec::new();
        while let Some(entry) = self.evict(self.ballot.commit).as_ref().map(LogEntry::from) {
            if entry.is_roster {
                self.roster = Some(postcard::from_bytes(&entry.payload)?);
            } else {
                committed.push(entry);
            }
        }
        Ok(committed)
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let roster = self.roster.as_ref().expect("a replica starts with a roster");
        Ok(RaftState::new(self.ballot.clone(), roster.into()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.first_in_memory();
        if low < first {
            let lent = self.borrowed.first().is_some_and(|entry| entry.index == low);
            let lent = lent.then(|| self.borrowed.clone());
            return lent.ok_or(StorageError::LogTemporarilyUnavailable.into());
        }
        let (max, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let entries = self.tail.range((low - first) as usize..(high - first) as usize);
        let fits = |entry: &&Entry| {
            size += entry.data.len() as u64;
            entry.index == low || size <= max
        };
        Ok(entries.take_while(fits).cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index > self.last() {
            return Err(StorageError::Unavailable.into());
        }
        Ok(self.terms.iter().rfind(|&&(first, _)| first <= index).map_or(0, |&(_, term)| term))
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last())
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
