//! The lock table: which attempts hold, or wait for, each key, stream and request ID.
//!
//! Holders and waiters share one queue, in order of arrival. A lock is granted when nothing ahead
//! of it conflicts. A new request therefore treats waiters as holders, and cannot starve them.

use kore_model::{EventLogId, Layout, StreamId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::hash_index::KeyHash;
use crate::slab_map::SlabMap;
use crate::{Attempt, KeyRef, RequestIdPart};

/// The hash of the key, stream or request ID that is locked. A collision only causes a needless
/// conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LockTarget(pub u64);

/// How a lock is held. Reads share a lock with reads, and adds with adds. All other pairs conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum LockMode {
    /// For conditions and reads.
    Read,
    /// For unbounded adds, escrow adds and appended events, which commute. The number is the add's delta.
    Add(i64),
    /// For bounded adds, which must see the exact sum.
    Update,
    /// For puts, deletes, offset commits, the request ID, and adds whose order shows in a stream. It
    /// is held until all the batch's events have offsets.
    Replace,
    /// Held beside [`Self::Add`] by an escrow add. No other add may let the counter's least possible
    /// value fall below this.
    Floor(i64),
    /// The same for its greatest possible value.
    Ceiling(i64),
    /// For an unbounded add of a batch with events away from home. It is like [`Self::Add`], but is
    /// held until those have offsets, and keeps out escrow adds, which could depend on it.
    HeldAdd(i64),
    /// For such a batch's conditions and reads. It is like [`Self::Read`], but is held as long.
    HeldRead,
}

/// One lock that a sub-batch needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    pub target: LockTarget,
    pub mode: LockMode,
}

/// The queue of holders and waiters for each target that is locked.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Locks {
    queues: SlabMap<LockTarget, Queue>,
}

type Queue = SmallVec<[(Attempt, LockMode); 1]>;

impl LockTarget {
    pub fn row(key: KeyRef) -> Self {
        Self(xxh3_64_with_seed(key.bytes, key.table.0.into()))
    }

    pub fn event_log(log: EventLogId, layout: Layout) -> Self {
        match layout.rank(log.partition) {
            0 => Self::first_log(log.stream),
            _ => Self::later_log(log),
        }
    }

    /// A stream on the group's first partition. Intents from before groups had others hold this lock.
    pub fn first_log(stream: StreamId) -> Self {
        Self(xxh3_64_with_seed(&stream.0.to_le_bytes(), u64::MAX))
    }

    pub fn later_log(log: EventLogId) -> Self {
        let both = u64::from(log.partition.0) << 32 | u64::from(log.stream.0);
        Self(xxh3_64_with_seed(&both.to_le_bytes(), u64::MAX))
    }
}

impl Lock {
    pub fn of_id(id: RequestIdPart) -> Self {
        Self::of_digest(&id.digest)
    }

    /// The lock on the request ID with this digest.
    #[inline]
    pub fn of_digest(digest: &[u8; 16]) -> Self {
        Self { target: LockTarget(xxh3_64_with_seed(digest, u64::MAX)), mode: LockMode::Replace }
    }
}

impl LockMode {
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::HeldRead)
    }

    pub fn is_shared_add(self) -> bool {
        matches!(self, Self::Add(_) | Self::Floor(_) | Self::Ceiling(_) | Self::HeldAdd(_))
    }

    /// Whether it is held until all the batch's events have offsets.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Replace | Self::HeldAdd(_) | Self::HeldRead)
    }

    fn conflicts_with(self, other: Self) -> bool {
        if let (Self::HeldAdd(_), Self::Floor(_) | Self::Ceiling(_))
        | (Self::Floor(_) | Self::Ceiling(_), Self::HeldAdd(_)) = (self, other)
        {
            return true;
        }
        let are_reads = self.is_read() && other.is_read();
        !(are_reads || (self.is_shared_add() && other.is_shared_add()))
    }
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn is_free(&self, key: KeyRef) -> bool {
        self.is_empty() || self.queue(LockTarget::row(key)).is_empty()
    }

    #[inline]
    pub fn queue(&self, target: LockTarget) -> &[(Attempt, LockMode)] {
        self.queues.get(&target).map_or(&[], |queue| queue)
    }

    /// The attempts ahead of `attempt` in the queue whose locks conflict with `lock`. If `attempt`
    /// is not in the queue, all are ahead of it.
    pub fn blockers(&self, attempt: Attempt, lock: Lock) -> impl Iterator<Item = Attempt> {
        let ahead = self.queue(lock.target).iter().take_while(move |(other, _)| *other != attempt);
        ahead.filter(move |(_, mode)| mode.conflicts_with(lock.mode)).map(|(other, _)| *other)
    }

    #[inline]
    pub fn enqueue(&mut self, attempt: Attempt, lock: Lock) {
        let entry = (attempt, lock.mode);
        if let Some(queue) = self.queues.insert_new(lock.target, || Queue::from_buf([entry])) {
            queue.push(entry);
        }
    }

    /// The first step of prefetching a queue, and all that a new lock needs.
    #[inline]
    pub fn prefetch_index(&self, lock: Lock) -> KeyHash {
        self.queues.prefetch_index(&lock.target)
    }

    #[inline]
    pub fn prefetch_queue(&self, hash: KeyHash) {
        self.queues.prefetch_value(hash);
    }

    /// The entries of all queues, each queue in its order.
    pub fn entries(&self) -> impl Iterator<Item = (LockTarget, Attempt, LockMode)> {
        let queues = self.queues.sorted();
        queues.flat_map(|(target, queue)| {
            queue.iter().map(move |&(attempt, mode)| (target, attempt, mode))
        })
    }

    #[inline]
    pub fn release(&mut self, attempt: Attempt, lock: Lock) {
        self.queues.remove_if(&lock.target, |queue| {
            let is_last = queue.iter().all(|entry| *entry == (attempt, lock.mode));
            if !is_last {
                queue.retain(|entry| *entry != (attempt, lock.mode));
            }
            is_last
        });
    }
}
