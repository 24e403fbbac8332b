//! Reads that go through no log.
//!
//! An intent here may belong to a batch that has committed and shows elsewhere, so a read waits
//! for the intents that were here when it began. It need not wait for later ones: they voted
//! after it began, so it can be ordered before them.

use kore_model::{Offset, Row, StreamId};

use crate::locks::{LockMode, LockTarget};
use crate::{Collection, KeyRef, Partition, ApplyPosition, RowKey};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LocalRead<T> {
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
    pub fn get(&self, key: &RowKey, began: ApplyPosition) -> LocalRead<Option<Row>> {
        let key = KeyRef::from(key);
        if self.dropped.contains(&Collection::Table(key.table)) {
            return LocalRead::Dropped;
        }
        for (position, mode) in self.pending_writes(LockTarget::row(key)) {
            if matches!(mode, LockMode::Add(_)) {
                return LocalRead::Lock;
            } else if position <= began {
                return LocalRead::Wait;
            }
        }
        LocalRead::Found(self.read(key))
    }

    pub fn end_offset(&self, stream: StreamId, began: ApplyPosition) -> LocalRead<Offset> {
        if self.dropped.contains(&Collection::Stream(stream)) {
            LocalRead::Dropped
        } else if self.pending_writes(LockTarget::stream(stream)).any(|(staged, _)| staged <= began)
        {
            LocalRead::Wait
        } else {
            LocalRead::Found(self.next_offset(stream))
        }
    }

    /// The writes to `target` that have been voted for, and not yet applied.
    fn pending_writes(
        &self,
        target: LockTarget,
    ) -> impl Iterator<Item = (ApplyPosition, LockMode)> {
        let queue = self.locks.queue(target).iter();
        queue
            .filter(|(attempt, mode)| {
                *mode != LockMode::Read && self.pending_vote(*attempt).is_some()
            })
            .map(|(attempt, mode)| (self.intents.all[attempt].position, *mode))
    }
}

impl<T> LocalRead<T> {
    pub fn map<U>(self, f: impl FnOnce(T) -> U) -> LocalRead<U> {
        match self {
            Self::Found(found) => LocalRead::Found(f(found)),
            Self::Wait => LocalRead::Wait,
            Self::Lock => LocalRead::Lock,
            Self::Dropped => LocalRead::Dropped,
        }
    }
}
