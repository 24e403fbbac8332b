//! Who holds, and who waits for, each key, stream and request ID.
//!
//! Holders and waiters share one queue, in order of arrival: a claim is granted when nothing
//! ahead of it conflicts. A newcomer therefore counts waiters as holders, and cannot starve them.

use hashbrown::HashMap;
use kore_model::{Change, StreamId, TableId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Attempt, Check, Share};

/// The hash of what is locked. A collision only makes two batches take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Target(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Mode {
    /// Conditions and reads.
    Read,
    /// Unbounded adds and appends, which cannot make each other fail.
    Add(i64),
    /// Bounded adds.
    Update,
    /// Puts, deletes and the request ID. These stay closed until the batch's events are placed.
    Replace,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lock {
    pub target: Target,
    pub mode: Mode,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Locks {
    queues: HashMap<Target, SmallVec<[(Attempt, Mode); 1]>>,
}

impl Target {
    pub fn row(table: TableId, key: &[u8]) -> Self {
        Self(xxh3_64_with_seed(key, table.0.into()))
    }

    pub fn stream(stream: StreamId) -> Self {
        Self(xxh3_64_with_seed(&stream.0.to_le_bytes(), u64::MAX))
    }

    fn request_id(digest: &[u8]) -> Self {
        Self(xxh3_64_with_seed(digest, u64::MAX))
    }
}

impl Mode {
    fn conflicts_with(self, other: Self) -> bool {
        !matches!((self, other), (Self::Read, Self::Read) | (Self::Add(_), Self::Add(_)))
    }
}

impl Share {
    pub(crate) fn locks(&self) -> impl Iterator<Item = Lock> {
        let id = self.id.iter().map(|id| (Target::request_id(&id.digest), Mode::Replace));
        let conditions = self.conditions.iter().map(|(_, check)| match check {
            Check::Row(key, _) => (Target::row(key.table, &key.bytes), Mode::Read),
            Check::NextOffset(stream, _) => (Target::stream(*stream), Mode::Read),
        });
        let reads =
            self.reads.iter().map(|(_, key)| (Target::row(key.table, &key.bytes), Mode::Read));
        let writes = self.writes.iter().map(|(_, key, change)| {
            let mode = match change {
                Change::Put { .. } | Change::Delete => Mode::Replace,
                Change::Add(add) if add.is_bounded() => Mode::Update,
                Change::Add(add) => Mode::Add(add.delta),
            };
            (Target::row(key.table, &key.bytes), mode)
        });
        let events =
            self.events.iter().map(|(_, staged)| (Target::stream(staged.stream), Mode::Add(0)));
        let all = id.chain(conditions).chain(reads).chain(writes).chain(events);
        all.map(|(target, mode)| Lock { target, mode })
    }
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn queue(&self, target: Target) -> &[(Attempt, Mode)] {
        self.queues.get(&target).map_or(&[], |queue| queue)
    }

    /// Those ahead of `attempt` that conflict with `lock`. All are ahead of one not yet queued.
    pub fn blockers(&self, attempt: Attempt, lock: Lock) -> impl Iterator<Item = Attempt> {
        let ahead = self.queue(lock.target).iter().take_while(move |(other, _)| *other != attempt);
        ahead.filter(move |(_, mode)| mode.conflicts_with(lock.mode)).map(|(other, _)| *other)
    }

    pub fn enqueue(&mut self, attempt: Attempt, lock: Lock) {
        let queue = self.queues.entry(lock.target).or_default();
        if queue.last() != Some(&(attempt, lock.mode)) {
            queue.push((attempt, lock.mode));
        }
    }

    /// Returns who is left in the queue.
    pub fn release(&mut self, attempt: Attempt, lock: Lock) -> &[(Attempt, Mode)] {
        if let Some(queue) = self.queues.get_mut(&lock.target) {
            queue.retain(|claim| *claim != (attempt, lock.mode));
            if queue.is_empty() {
                self.queues.remove(&lock.target);
            }
        }
        self.queue(lock.target)
    }
}
