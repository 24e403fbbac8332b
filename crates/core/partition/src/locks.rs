//! The lock table: which attempts hold, or wait for, each key, stream and request ID.
//!
//! Holders and waiters share one queue, in order of arrival. A lock is granted when nothing ahead
//! of it conflicts. A new request therefore treats waiters as holders, and cannot starve them.

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use itertools::Itertools;
use kore_model::{EventLogId, Layout, StreamId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::intent_ring::IntentId;
use crate::slab::Slab;
use crate::{KeyRef, RequestIdPart};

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

/// Who holds or waits for each target that is locked.
#[derive(Clone, Debug, Default)]
pub(crate) struct Locks {
    /// Its hasher is seeded at random, because a client can choose its keys' targets.
    targets: HashMap<LockTarget, Holders>,
    queues: Slab<Queue>,
}

#[derive(Clone, Copy, Debug)]
enum Holders {
    /// The usual case: one intent has a [`LockMode::Replace`] lock, and nobody waits.
    Sole(IntentId),
    /// The number of the target's queue.
    Queued(u32),
}

type Queue = SmallVec<[(IntentId, LockMode); 2]>;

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

    pub fn conflicts_with(self, other: Self) -> bool {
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
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.targets.is_empty()
    }

    /// How many targets are locked.
    #[inline]
    pub fn len(&self) -> usize {
        self.targets.len()
    }

    /// About how many it has memory for.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.targets.capacity().max(self.queues.capacity())
    }

    #[inline(always)]
    pub fn has(&self, target: LockTarget) -> bool {
        self.targets.contains_key(&target)
    }

    #[inline]
    pub fn queue(&self, target: LockTarget) -> impl Iterator<Item = (IntentId, LockMode)> {
        let (sole, queue) = match self.targets.get(&target) {
            None => (None, &[][..]),
            Some(&Holders::Sole(id)) => (Some((id, LockMode::Replace)), &[][..]),
            Some(&Holders::Queued(number)) => (None, &self.queues[number as usize][..]),
        };
        sole.into_iter().chain(queue.iter().copied())
    }

    pub fn sorted_targets(&self) -> impl Iterator<Item = LockTarget> {
        self.targets.keys().copied().sorted_unstable()
    }

    #[inline(always)]
    pub fn enqueue(&mut self, id: IntentId, lock: Lock) {
        match self.targets.entry(lock.target) {
            Entry::Vacant(free) if matches!(lock.mode, LockMode::Replace) => {
                free.insert(Holders::Sole(id));
            }
            _ => self.join_queue(id, lock),
        }
    }

    /// Returns whether other locks are left on the target.
    #[inline(always)]
    pub fn release(&mut self, id: IntentId, lock: Lock) -> bool {
        let Entry::Occupied(entry) = self.targets.entry(lock.target) else { return false };
        let is_last = match *entry.get() {
            Holders::Sole(holder) => holder == id && matches!(lock.mode, LockMode::Replace),
            Holders::Queued(number) => leave_queue(&mut self.queues, number, (id, lock.mode)),
        };
        if is_last {
            entry.remove();
        }
        !is_last
    }

    #[inline(never)]
    fn join_queue(&mut self, id: IntentId, lock: Lock) {
        let mut new_queue = |first| {
            let mut queue = Queue::new();
            queue.push(first);
            self.queues.insert(queue) as u32
        };
        let holders = match self.targets.entry(lock.target) {
            Entry::Vacant(free) => {
                free.insert(Holders::Queued(new_queue((id, lock.mode))));
                return;
            }
            Entry::Occupied(held) => held.into_mut(),
        };
        let number = match *holders {
            Holders::Sole(holder) => new_queue((holder, LockMode::Replace)),
            Holders::Queued(number) => number,
        };
        *holders = Holders::Queued(number);
        self.queues[number as usize].push((id, lock.mode));
    }
}

/// Returns whether that left the queue empty, and so freed it.
#[inline(never)]
fn leave_queue(queues: &mut Slab<Queue>, number: u32, entry: (IntentId, LockMode)) -> bool {
    let queue = &mut queues[number as usize];
    queue.retain(|it| *it != entry);
    let is_empty = queue.is_empty();
    if is_empty {
        queues.remove(number as usize);
    }
    is_empty
}
