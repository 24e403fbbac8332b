//! The entries of a Raft log, and how they are named.

use bytes::Bytes;
use kore_model::{LogIndex, Term};
use raft::eraftpb::{Entry, EntryType};
use serde::{Deserialize, Serialize};

/// The term and index of an entry. Of two logs, the one whose last entry has the greater ID is the
/// more up to date, as Raft defines that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

impl LogId {
    pub fn new(term: Term, index: LogIndex) -> Self {
        Self { term: term.0, index: index.0 }
    }

    pub fn index(self) -> LogIndex {
        LogIndex(self.index)
    }
}

/// One entry of a group's Raft log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    pub index: u64,
    /// Whether the payload is a [`super::Membership`]. Otherwise it holds the group's commands.
    pub is_membership: bool,
    pub payload: Bytes,
}

impl LogEntry {
    pub fn log_id(&self) -> LogId {
        LogId { term: self.term, index: self.index }
    }

    pub fn term(&self) -> Term {
        Term(self.term)
    }

    pub fn index(&self) -> LogIndex {
        LogIndex(self.index)
    }

    /// The entry's commands, unless it is a change of membership or is empty.
    pub fn command_bytes(&self) -> Option<&[u8]> {
        (!self.is_membership && !self.payload.is_empty()).then_some(&self.payload)
    }

    #[cfg(test)]
    pub fn of_command(term: Term, index: LogIndex, payload: Bytes) -> Self {
        Self { term: term.0, index: index.0, is_membership: false, payload }
    }
}

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> Self {
        let is_membership = entry.entry_type == EntryType::EntryConfChangeV2;
        let payload = if is_membership { entry.context } else { entry.data };
        Self { term: entry.term, index: entry.index, is_membership, payload }
    }
}

impl From<LogEntry> for Entry {
    fn from(LogEntry { term, index, is_membership, payload }: LogEntry) -> Self {
        let entry = Self { term, index, ..Self::default() };
        if is_membership {
            Self { entry_type: EntryType::EntryConfChangeV2, context: payload, ..entry }
        } else {
            Self { data: payload, ..entry }
        }
    }
}

/// The entries that a log can never hold, because it goes from `after` straight to a later epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochGap {
    /// The last entry before the gap.
    pub after: LogId,
    /// The term of the first entry after the gap.
    pub next_term: u64,
}

impl EpochGap {
    pub fn next_term(&self) -> Term {
        Term(self.next_term)
    }

    pub fn contains(&self, entry: LogId) -> bool {
        // `after` may never have committed, so an entry of an earlier term can have taken its
        // place.
        let is_beyond =
            self.after < entry || (entry.index >= self.after.index && entry != self.after);
        is_beyond && entry.term < self.next_term
    }
}

/// The epoch of a term in the library's own form.
pub(crate) fn epoch(term: u64) -> u64 {
    kore_partition::epoch(Term(term))
}
