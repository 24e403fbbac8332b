//! The lock table: which attempts hold, or wait for, each key, stream and request ID.
//!
//! Holders and waiters share one queue, in order of arrival. A lock is granted when nothing ahead
//! of it conflicts. A new request therefore treats waiters as holders, and cannot starve them.

use std::cmp::Reverse;

use kore_model::{EventLogId, Layout, StreamId, TableId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::hash_index::KeyHash;
use crate::lock_summary::{LONG_QUEUE, QueueSummaries, QueueSummary};
use crate::part::ChangeRef;
use crate::slab_map::SlabMap;
use crate::{Attempt, BatchPart, KeyRef, RequestIdPart, StagedRows};

/// The hash of the key, stream or request ID that is locked. A collision only causes a needless
/// conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LockTarget(u64);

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
    /// Held by an escrow add, beside the lock of its delta. No other add may let the counter's least possible
    /// value fall below this.
    Floor(i64),
    /// The same for its greatest possible value.
    Ceiling(i64),
    /// What earlier releases logged for an unbounded add in place of [`Self::PublishingAdd`]. It keeps
    /// out all escrow adds.
    HeldAdd(i64),
    /// For an unbounded or escrow add of a batch with events away from home. It is like [`Self::Add`],
    /// but it and its bounds are held until those events have offsets. No other add may depend on it
    /// meanwhile.
    PublishingAdd(i64),
}

/// What a sub-batch's partition is to its batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It applies the sub-batch at the instant that the batch commits.
    Home,
    /// It applies the sub-batch later, when a Resolve arrives.
    Participant,
}

/// How a sub-batch's adds lock their counters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddLocking {
    /// Unbounded and escrow adds share their locks until they are applied.
    Shared,
    /// Every add locks its key as a put does.
    Exclusive,
    /// Unbounded and escrow adds share their locks, and hold them as a put does. Other adds lock
    /// exclusively, as do those whose batch reads or checks the counter.
    Held,
}

/// One lock that a sub-batch needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lock {
    pub target: LockTarget,
    pub mode: LockMode,
}

/// A [`Lock`] is encoded as 8 bytes of target, 1 of mode and 8 of the mode's number. If the mode has this
/// bit, the number is 0 and is left out.
const NO_NUMBER: u8 = 0x80;

/// The queue of holders and waiters for each target that is locked.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Locks {
    queues: SlabMap<LockTarget, Queue>,
    summaries: QueueSummaries,
}

type Queue = SmallVec<[(Attempt, LockMode); 1]>;

impl AddLocking {
    /// Rule 8: a change stream publishes each sum, so its adds must be applied in their serial order.
    /// Home applies them in that order, but Resolves reach a participant in any.
    fn of_table(self, table: TableId, role: Role) -> Self {
        let may_be_reordered = role == Role::Participant;
        if may_be_reordered && table.change_stream().is_some() { Self::Exclusive } else { self }
    }

    /// The mode of a write that would have `mode` under [`Self::Shared`].
    fn apply_to(self, mode: LockMode, change: ChangeRef) -> LockMode {
        match (self, mode, change) {
            (Self::Shared, ..) => mode,
            (Self::Held, LockMode::Add(delta), ChangeRef::Add(_) | ChangeRef::ExactEscrow(_)) => {
                LockMode::PublishingAdd(delta)
            }
            _ => LockMode::Replace,
        }
    }
}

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
    fn first_log(stream: StreamId) -> Self {
        Self(xxh3_64_with_seed(&stream.0.to_le_bytes(), u64::MAX))
    }

    fn later_log(log: EventLogId) -> Self {
        let both = u64::from(log.partition.0) << 32 | u64::from(log.stream.0);
        Self(xxh3_64_with_seed(&both.to_le_bytes(), u64::MAX))
    }
}

impl Lock {
    /// The locks that a sub-batch needs, without duplicates. A target with a [`LockMode::Replace`]
    /// lock gets no other, since that one excludes everything and is held the longest.
    pub fn all<'a>(
        id: Option<RequestIdPart>,
        parts: impl Iterator<Item = &'a BatchPart<'a>>,
        adds: AddLocking,
        role: Role,
    ) -> SmallVec<[Self; 4]> {
        let mut locks = SmallVec::<[_; 4]>::new();
        id.into_iter().for_each(|id| locks.push(Self::of_id(id)));
        for part in parts {
            let mut lock = Self::of_part(part);
            if let BatchPart::Write(key, change) = *part {
                lock.mode = adds.of_table(key.table, role).apply_to(lock.mode, change);
            }
            locks.push(lock);
            if lock.mode != LockMode::Replace {
                Self::push_bounds(part, &mut locks);
            }
        }
        locks.sort_unstable_by_key(|lock| (lock.target, Reverse(lock.mode)));
        if adds == AddLocking::Held {
            // An add commutes with others only if its batch does not look at the counter.
            for same in locks.chunk_by_mut(|one, other| one.target == other.target) {
                if let [Self { mode: mode @ LockMode::PublishingAdd(_), .. }, others @ ..] = same
                    && others.iter().any(|it| !it.mode.is_bound())
                {
                    *mode = LockMode::Replace;
                }
            }
        }
        locks.dedup_by(|it, kept| it == kept || *kept == Self { mode: LockMode::Replace, ..*it });
        locks
    }

    pub fn of_id(id: RequestIdPart) -> Self {
        Self {
            target: LockTarget(xxh3_64_with_seed(&id.digest, u64::MAX)),
            mode: LockMode::Replace,
        }
    }

    fn of_part(part: &BatchPart) -> Self {
        let (target, mode) = match *part {
            BatchPart::Expect(key, _) | BatchPart::Read(key) | BatchPart::CheckOwner(key, _) => {
                (LockTarget::row(key), LockMode::Read)
            }
            BatchPart::NextOffset(stream, _) => (LockTarget::first_log(stream), LockMode::Read),
            BatchPart::NextOffsetIn(log, _) => (LockTarget::later_log(log), LockMode::Read),
            BatchPart::Write(key, change) => (LockTarget::row(key), LockMode::of(change)),
            BatchPart::CommitOffset(key, ..) => (LockTarget::row(key), LockMode::Replace),
            BatchPart::Event(stream, ..)
            | BatchPart::Publish(StagedRows {
                log: EventLogId { stream, .. },
                is_first_log: true,
                ..
            }) => (LockTarget::first_log(stream), LockMode::Add(0)),
            BatchPart::Bundle(it) if it.is_first_log => {
                (LockTarget::first_log(it.log.stream), LockMode::Add(0))
            }
            BatchPart::Bundle(it) => (LockTarget::later_log(it.log), LockMode::Add(0)),
            BatchPart::EventIn(log, ..) | BatchPart::Publish(StagedRows { log, .. }) => {
                (LockTarget::later_log(log), LockMode::Add(0))
            }
        };
        Self { target, mode }
    }

    /// Adds the locks that guard an escrow add's bounds. The least possible value counts the add's own
    /// delta only if that is negative, so a positive one lowers the floor. A ceiling is the reverse.
    #[inline]
    fn push_bounds(part: &BatchPart, locks: &mut SmallVec<[Self; 4]>) {
        let BatchPart::Write(key, ChangeRef::Escrow(add) | ChangeRef::ExactEscrow(add)) = *part
        else {
            return;
        };
        let floor = add.floor.map(|it| LockMode::Floor(it.saturating_sub(add.delta.max(0))));
        let ceiling = add.ceiling.map(|it| LockMode::Ceiling(it.saturating_sub(add.delta.min(0))));
        let target = LockTarget::row(key);
        locks.extend(floor.into_iter().chain(ceiling).map(|mode| Self { target, mode }));
    }

    pub fn pack(self, out: &mut Vec<u8>) {
        let (mode, number) = match self.mode {
            LockMode::Read => (0, 0),
            LockMode::Add(delta) => (1, delta),
            LockMode::Update => (2, 0),
            LockMode::Replace => (3, 0),
            LockMode::Floor(floor) => (4, floor),
            LockMode::Ceiling(ceiling) => (5, ceiling),
            LockMode::HeldAdd(delta) => (6, delta),
            LockMode::PublishingAdd(delta) => (7, delta),
        };
        out.extend_from_slice(&self.target.0.to_le_bytes());
        if number == 0 {
            out.push(mode | NO_NUMBER);
        } else {
            out.push(mode);
            out.extend_from_slice(&number.to_le_bytes());
        }
    }

    /// Takes a lock from the start of the bytes.
    #[inline(always)]
    pub fn unpack(packed: &mut &[u8]) -> Option<Self> {
        let (&[target @ .., mode], mut rest) = packed.split_first_chunk::<9>()?;
        let mut number = &[0; 8];
        if mode & NO_NUMBER == 0 {
            (number, rest) = rest.split_first_chunk()?;
        }
        *packed = rest;
        let number = i64::from_le_bytes(*number);
        let mode = match mode & !NO_NUMBER {
            0 => LockMode::Read,
            1 => LockMode::Add(number),
            2 => LockMode::Update,
            4 => LockMode::Floor(number),
            5 => LockMode::Ceiling(number),
            6 => LockMode::HeldAdd(number),
            7 => LockMode::PublishingAdd(number),
            _ => LockMode::Replace,
        };
        Some(Self { target: LockTarget(u64::from_le_bytes(target)), mode })
    }
}

impl LockMode {
    fn of(change: ChangeRef) -> Self {
        match change {
            ChangeRef::Put { .. } | ChangeRef::Delete => LockMode::Replace,
            ChangeRef::Add(add) if add.is_bounded() => LockMode::Update,
            ChangeRef::Add(add) => LockMode::Add(add.delta),
            ChangeRef::Escrow(add) | ChangeRef::ExactEscrow(add) => LockMode::Add(add.delta),
        }
    }

    pub fn is_shared_add(self) -> bool {
        self.is_bound() || matches!(self, Self::Add(_) | Self::HeldAdd(_) | Self::PublishingAdd(_))
    }

    pub fn is_bound(self) -> bool {
        matches!(self, Self::Floor(_) | Self::Ceiling(_))
    }

    /// Whether it is held until all the batch's events have offsets. A bound is held if its add is.
    pub fn is_held(self) -> bool {
        matches!(self, Self::Replace | Self::HeldAdd(_) | Self::PublishingAdd(_))
    }

    fn conflicts_with(self, other: Self) -> bool {
        if let (Self::HeldAdd(_), Self::Floor(_) | Self::Ceiling(_))
        | (Self::Floor(_) | Self::Ceiling(_), Self::HeldAdd(_)) = (self, other)
        {
            return true;
        }
        let are_reads = (self, other) == (Self::Read, Self::Read);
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

    /// Only a long queue has one.
    pub fn summary(&self, target: LockTarget) -> Option<&QueueSummary> {
        self.summaries.get(target)
    }

    /// The attempts ahead of `attempt` in the queue whose locks conflict with `lock`. If `attempt`
    /// is not in the queue, all are ahead of it.
    pub fn blockers(&self, attempt: Attempt, lock: Lock) -> impl Iterator<Item = Attempt> {
        let mut queue = self.queue(lock.target);
        if queue.len() >= LONG_QUEUE
            && self.summary(lock.target).is_some_and(|it| it.admits(lock.mode))
        {
            debug_assert!(queue.iter().all(|(_, mode)| !mode.conflicts_with(lock.mode)));
            queue = &[];
        }
        let ahead = queue.iter().take_while(move |(other, _)| *other != attempt);
        ahead.filter(move |(_, mode)| mode.conflicts_with(lock.mode)).map(|(other, _)| *other)
    }

    #[inline]
    pub fn enqueue(&mut self, attempt: Attempt, lock: Lock) {
        let entry = (attempt, lock.mode);
        if let Some(queue) = self.queues.insert_new(lock.target, || Queue::from_buf([entry])) {
            queue.push(entry);
            if queue.len() >= LONG_QUEUE {
                self.summaries.on_enqueued(lock, queue);
            }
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
            let Some(at) = queue.iter().position(|entry| *entry == (attempt, lock.mode)) else {
                return false;
            };
            if queue.len() >= LONG_QUEUE {
                self.summaries.on_released(lock, queue.len() - 1);
            }
            let is_last = queue.len() == 1;
            if !is_last {
                queue.remove(at);
            }
            is_last
        });
    }
}
