//! Reads that go through no log.
//!
//! An intent here may belong to a batch that has committed and shows elsewhere, so a read waits
//! for the intents that were here when it began. It need not wait for later ones: they voted
//! after it began, so it can be ordered before them.

use kore_model::{Offset, Row, StreamId};

use crate::locks::{Mode, Target};
use crate::table::PackedRow;
use crate::{Collection, Partition, Position, RowKey};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Lookup<T> {
    Found(T),
    /// Ask again after the next entry.
    Wait,
    /// Adds that share a lock resolve in any order, so the sum may have a later one and lack an
    /// earlier. Only a batch that reads the key, and so locks it, sees a true sum.
    Lock,
    Dropped,
}

impl Partition {
    /// `began` is a position reached after the read arrived, by a leader then still leading.
    pub fn get(&self, key: &RowKey, began: Position) -> Lookup<Option<Row>> {
        if self.dropped.contains(&Collection::Table(key.table)) {
            return Lookup::Dropped;
        }
        for (position, mode) in self.pending_writes(Target::row(key.table, &key.bytes)) {
            if matches!(mode, Mode::Add(_)) {
                return Lookup::Lock;
            } else if position <= began {
                return Lookup::Wait;
            }
        }
        Lookup::Found(self.row(key).map(PackedRow::unpack))
    }

    pub fn end_offset(&self, stream: StreamId, began: Position) -> Lookup<Offset> {
        if self.dropped.contains(&Collection::Stream(stream)) {
            Lookup::Dropped
        } else if self.pending_writes(Target::stream(stream)).any(|(staged, _)| staged <= began) {
            Lookup::Wait
        } else {
            Lookup::Found(self.next_offset(stream))
        }
    }

    /// The writes to `target` that have been voted for, and not yet applied.
    fn pending_writes(&self, target: Target) -> impl Iterator<Item = (Position, Mode)> {
        let queue = self.locks.queue(target).iter();
        queue
            .filter(|(attempt, mode)| *mode != Mode::Read && self.standing_vote(*attempt).is_some())
            .map(|(attempt, mode)| (self.intents[attempt].position, *mode))
    }
}

impl<T> Lookup<T> {
    pub fn map<U>(self, f: impl FnOnce(T) -> U) -> Lookup<U> {
        match self {
            Self::Found(found) => Lookup::Found(f(found)),
            Self::Wait => Lookup::Wait,
            Self::Lock => Lookup::Lock,
            Self::Dropped => Lookup::Dropped,
        }
    }
}
