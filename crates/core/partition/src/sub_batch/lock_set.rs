//! Chooses the locks that a sub-batch needs, and encodes them.

use std::cmp::Reverse;

use kore_model::{Add, EventLogId};
use smallvec::SmallVec;

use crate::locks::{Lock, LockMode, LockTarget};
use crate::part::BundlePart;
use crate::{BatchPart, ChangeRef, KeyRef, RequestIdPart, StagedRows};

/// How a sub-batch's adds lock their counters. Unless they are shared, its reads' locks are held too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AddLocking {
    /// Unbounded and escrow adds share their locks, unless their table has a change stream.
    Shared,
    /// Every add locks its key as a put does.
    Exclusive,
    /// Unbounded adds share their locks only with each other, and hold them as a put does. Other adds
    /// lock exclusively, as do those whose batch reads or checks the counter. It needs cluster version 3.
    Held,
}

/// A [`Lock`] is encoded as 8 bytes of target, 1 of mode and 8 of the mode's number. If the mode has this
/// bit, the number is 0 and is left out.
const NO_NUMBER: u8 = 0x80;
const REPLACE: u8 = 3;

/// The locks of a sub-batch that is being written, apart from that of its request ID.
pub(super) struct LockSet {
    locks: SmallVec<[Lock; 4]>,
    id: Option<LockTarget>,
    adds: AddLocking,
}

impl LockSet {
    #[inline]
    pub fn new(id: Option<&RequestIdPart>, adds: AddLocking) -> Self {
        Self { locks: SmallVec::new(), id: id.map(|id| Lock::of_digest(&id.digest).target), adds }
    }

    /// Adds the part's locks. A write that `is_checked` has a condition on its key too.
    #[inline(always)]
    pub fn add(&mut self, part: &BatchPart, is_checked: bool) {
        let read =
            if self.adds == AddLocking::Shared { LockMode::Read } else { LockMode::HeldRead };
        let (target, mode) = match *part {
            BatchPart::Expect(key, _) | BatchPart::Read(key) | BatchPart::CheckOwner(key, _) => {
                (row(key), read)
            }
            BatchPart::NextOffset(stream, _) => (LockTarget::first_log(stream), read),
            BatchPart::NextOffsetIn(log, _) => (LockTarget::later_log(log), read),
            BatchPart::Write(key, change) => {
                let target = row(key);
                let mode = self.mode_of_write(key, change, target);
                if is_checked && !matches!(mode, LockMode::Replace) {
                    self.push(target, read);
                }
                (target, mode)
            }
            BatchPart::CommitOffset(key, ..) => (row(key), LockMode::Replace),
            BatchPart::Event(stream, ..) => (LockTarget::first_log(stream), APPEND),
            BatchPart::EventIn(log, ..) => (LockTarget::later_log(log), APPEND),
            BatchPart::Publish(StagedRows { log, is_first_log, .. })
            | BatchPart::Bundle(BundlePart { log, is_first_log, .. }) => {
                (event_log(log, is_first_log), APPEND)
            }
        };
        self.push(target, mode);
    }

    #[inline(always)]
    fn push(&mut self, target: LockTarget, mode: LockMode) {
        match self.locks.last_mut() {
            Some(last)
                if last.target == target && [last.mode, LockMode::Replace].contains(&mode) =>
            {
                last.mode = mode;
            }
            _ => self.locks.push(Lock { target, mode }),
        }
    }

    #[inline(always)]
    fn mode_of_write(&mut self, key: KeyRef, change: ChangeRef, target: LockTarget) -> LockMode {
        // A change stream publishes each sum, so its adds must be applied in their serial order.
        let adds =
            if key.table.change_stream().is_some() { AddLocking::Exclusive } else { self.adds };
        match (change, adds) {
            (ChangeRef::Put { .. } | ChangeRef::Delete, _) => LockMode::Replace,
            (ChangeRef::Add(add), AddLocking::Shared) if add.is_bounded() => LockMode::Update,
            (ChangeRef::Add(add), AddLocking::Shared) => LockMode::Add(add.delta),
            (ChangeRef::Escrow(add) | ChangeRef::ExactEscrow(add), AddLocking::Shared) => {
                self.add_bounds(add, target);
                LockMode::Add(add.delta)
            }
            (ChangeRef::Add(add), AddLocking::Held) if !add.is_bounded() => {
                LockMode::HeldAdd(add.delta)
            }
            (_, AddLocking::Held | AddLocking::Exclusive) => LockMode::Replace,
        }
    }

    /// Adds the locks that guard an escrow add's bounds. The least possible value counts the add's own
    /// delta only if that is negative, so a positive one lowers the floor. A ceiling is the reverse.
    #[inline(never)]
    fn add_bounds(&mut self, add: Add, target: LockTarget) {
        let floor = add.floor.map(|it| LockMode::Floor(it.saturating_sub(add.delta.max(0))));
        let ceiling = add.ceiling.map(|it| LockMode::Ceiling(it.saturating_sub(add.delta.min(0))));
        self.locks.extend(floor.into_iter().chain(ceiling).map(|mode| Lock { target, mode }));
    }

    /// Removes duplicates. A target with a [`LockMode::Replace`] lock keeps no other, since that one
    /// excludes everything and is held the longest.
    #[inline(always)]
    pub fn merge(&mut self) {
        if self.locks.len() > 1 {
            self.merge_several();
        }
    }

    #[inline(never)]
    fn merge_several(&mut self) {
        let is_replace = |lock: &Lock| lock.mode == LockMode::Replace;
        self.locks.sort_unstable_by_key(|it| (it.target, Reverse((is_replace(it), it.mode))));
        self.locks.dedup_by(|it, kept| {
            // An add commutes with others only if its batch does not look at the counter.
            let is_held_add = |lock: &Lock| matches!(lock.mode, LockMode::HeldAdd(_));
            if it.target == kept.target && (is_held_add(kept) || is_held_add(it)) {
                kept.mode = LockMode::Replace;
            }
            it == kept || *kept == Lock { mode: LockMode::Replace, ..*it }
        });
    }

    pub fn replace(&mut self, locks: impl Iterator<Item = Lock>) {
        self.locks = locks.collect();
    }

    #[inline]
    pub fn pack(&self, out: &mut Vec<u8>) {
        self.locks.iter().filter(|it| Some(it.target) != self.id).for_each(|it| it.pack(out));
    }
}

/// Appended events commute.
const APPEND: LockMode = LockMode::Add(0);

/// It is not inlined, so that the writer has one copy of the hash.
#[inline(never)]
fn row(key: KeyRef) -> LockTarget {
    LockTarget::row(key)
}

fn event_log(log: EventLogId, is_first: bool) -> LockTarget {
    if is_first { LockTarget::first_log(log.stream) } else { LockTarget::later_log(log) }
}

impl Lock {
    fn pack(self, out: &mut Vec<u8>) {
        let (mode, number) = match self.mode {
            LockMode::Read => (0, 0),
            LockMode::Add(delta) => (1, delta),
            LockMode::Update => (2, 0),
            LockMode::Replace => (REPLACE, 0),
            LockMode::Floor(floor) => (4, floor),
            LockMode::Ceiling(ceiling) => (5, ceiling),
            LockMode::HeldAdd(delta) => (6, delta),
            LockMode::HeldRead => (7, 0),
        };
        let mut packed = [if number == 0 { mode | NO_NUMBER } else { mode }; 9];
        packed[..8].copy_from_slice(&self.target.0.to_le_bytes());
        out.extend_from_slice(&packed);
        if number != 0 {
            out.extend_from_slice(&number.to_le_bytes());
        }
    }

    /// The target of the lock that fills the bytes, if that is a [`LockMode::Replace`].
    #[inline(always)]
    pub(super) fn unpack_sole(packed: &[u8]) -> Option<LockTarget> {
        let [target @ .., mode] = <[u8; 9]>::try_from(packed).ok()?;
        (mode == REPLACE | NO_NUMBER).then_some(LockTarget(u64::from_le_bytes(target)))
    }

    /// Takes a lock from the start of the bytes.
    #[inline(always)]
    pub(super) fn unpack(packed: &mut &[u8]) -> Option<Self> {
        let (&[target @ .., mode], mut rest) = packed.split_first_chunk::<9>()?;
        let (target, mut number) = (LockTarget(u64::from_le_bytes(target)), &[0; 8]);
        // Nearly every lock is this, and its caller then needs no second look at the mode.
        if mode == REPLACE | NO_NUMBER {
            *packed = rest;
            return Some(Self { target, mode: LockMode::Replace });
        }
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
            7 => LockMode::HeldRead,
            _ => LockMode::Replace,
        };
        Some(Self { target, mode })
    }
}
