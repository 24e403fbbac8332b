//! The lock table: which attempts hold, or wait for, each key, stream and request ID.
//!
//! Holders and waiters share one queue, in order of arrival. A lock is granted when nothing ahead
//! of it conflicts. A new request therefore treats waiters as holders, and cannot starve them.

use std::hash::BuildHasher;

use hashbrown::DefaultHashBuilder;
use itertools::Itertools;
use kore_model::{EventLogId, Layout, StreamId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::hash_index::{KeyHash, ProbeAddress, ProbeTable};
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
#[derive(Clone, Debug)]
pub(crate) struct Locks {
    targets: ProbeTable<Locked>,
    /// It is seeded at random, because a client can choose its keys' targets.
    hasher: DefaultHashBuilder,
    queues: Slab<Queue>,
}

#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Locked(LockTarget, Holders);

/// In the usual case this is the one intent that has a [`LockMode::Replace`] lock, while nobody waits.
/// Otherwise it has [`Self::IS_QUEUE`], and the number of the target's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Holders(u32);

/// Where a target that nobody holds would go. It lasts until the locks next change.
#[derive(Clone, Copy)]
pub(crate) struct Vacancy {
    target: LockTarget,
    hash: KeyHash,
    slot: usize,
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

impl Holders {
    const IS_QUEUE: u32 = 1 << 31;

    #[inline(always)]
    fn sole(id: IntentId) -> Self {
        assert!(id.0 < Self::IS_QUEUE, "intents fit in memory");
        Self(id.0)
    }

    /// The number of the queue, or else the sole holder.
    #[inline(always)]
    fn queue(self) -> Result<usize, IntentId> {
        self.0.checked_sub(Self::IS_QUEUE).map(|it| it as usize).ok_or(IntentId(self.0))
    }
}

impl Default for Locks {
    fn default() -> Self {
        let (hasher, queues) = Default::default();
        Self { targets: ProbeTable::for_len(0), hasher, queues }
    }
}

impl Locks {
    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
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
    pub fn prefetch(&self, target: LockTarget) -> ProbeAddress {
        self.targets.prefetch(self.hash(target)).address()
    }

    #[inline(always)]
    pub fn has(&self, target: LockTarget) -> bool {
        self.search(target).1.is_some()
    }

    #[inline(always)]
    pub fn vacancy(&self, target: LockTarget) -> Option<Vacancy> {
        let hash = self.hash(target);
        self.targets.vacancy(hash).map(|slot| Vacancy { target, hash, slot })
    }

    /// Gives the intent a [`LockMode::Replace`] lock, with no second search.
    #[inline(always)]
    pub fn occupy(&mut self, id: IntentId, Vacancy { target, hash, slot }: Vacancy) {
        self.targets.fill(slot, hash, Locked(target, Holders::sole(id)));
    }

    #[inline]
    pub fn queue(&self, target: LockTarget) -> impl Iterator<Item = (IntentId, LockMode)> {
        let (sole, queue) = match self.search(target).1.map(Holders::queue) {
            None => (None, &[][..]),
            Some(Err(id)) => (Some((id, LockMode::Replace)), &[][..]),
            Some(Ok(number)) => (None, &self.queues[number][..]),
        };
        sole.into_iter().chain(queue.iter().copied())
    }

    pub fn sorted_targets(&self) -> impl Iterator<Item = LockTarget> {
        self.targets.entries().map(|(_, Locked(target, _))| target).sorted_unstable()
    }

    #[inline(always)]
    pub fn enqueue(&mut self, id: IntentId, Lock { target, mode }: Lock) {
        let (slot, held) = self.search(target);
        if held.is_none() && matches!(mode, LockMode::Replace) {
            self.occupy(id, Vacancy { target, hash: self.hash(target), slot });
        } else {
            self.join_queue(slot, held, target, (id, mode));
        }
    }

    /// Returns whether other locks are left on the target.
    #[inline(always)]
    pub fn release(&mut self, id: IntentId, Lock { target, mode }: Lock) -> bool {
        let (slot, Some(holders)) = self.search(target) else { return false };
        let is_last = match holders.queue() {
            Err(holder) => holder == id && matches!(mode, LockMode::Replace),
            Ok(number) => self.leave_queue(number, (id, mode)),
        };
        if is_last {
            self.targets.remove(slot);
        }
        !is_last
    }

    #[inline(always)]
    fn hash(&self, target: LockTarget) -> KeyHash {
        KeyHash::of(self.hasher.hash_one(target))
    }

    /// The target's slot and its holders, or else the free slot that it would take.
    #[inline(always)]
    fn search(&self, target: LockTarget) -> (usize, Option<Holders>) {
        self.targets.search(
            self.hash(target),
            #[inline(always)]
            move |Locked(other, holders)| (other == target).then_some(holders),
        )
    }

    #[inline(never)]
    fn join_queue(
        &mut self,
        slot: usize,
        held: Option<Holders>,
        target: LockTarget,
        entry: (IntentId, LockMode),
    ) {
        let queue = match held.map(Holders::queue) {
            Some(Ok(number)) => return self.queues[number].push(entry),
            Some(Err(holder)) => Queue::from_buf([(holder, LockMode::Replace), entry]),
            None => Queue::from_buf_and_len([entry; 2], 1),
        };
        let locked = Locked(target, Holders(Holders::IS_QUEUE + self.queues.insert(queue) as u32));
        match held {
            Some(_) => *self.targets.value_mut(slot) = locked,
            None => self.targets.fill(slot, self.hash(target), locked),
        }
    }

    /// Returns whether that left the queue empty, and so freed it.
    #[cold]
    #[inline(never)]
    fn leave_queue(&mut self, number: usize, entry: (IntentId, LockMode)) -> bool {
        let queue = &mut self.queues[number];
        if queue[..] != [entry] {
            queue.retain(|it| *it != entry);
            if !queue.is_empty() {
                return false;
            }
        }
        self.queues.remove(number);
        true
    }
}
