//! Evaluating adds to counters.
//!
//! Unbounded and escrow adds share their lock, so several may be undecided at once, and any of them
//! may commit, in any order. Such an add gets a vote only if every outcome of the others would give
//! the same vote, and if it cannot spoil theirs (rules 8 and 11). This is O'Neil's escrow method. See
//! `journal/contention.md`.

use kore_model::{AbortReason, Add, WriteResult};

use crate::evaluate::EvalError;
use crate::locks::{LockMode, LockTarget};
use crate::table::RowRef;
use crate::{KeyRef, RaftGroupState, rare};

/// What the adds that have voted on a counter, and are not yet applied, may make of it.
struct PendingAdds {
    is_empty: bool,
    /// The least and the greatest value that they can leave.
    low: i128,
    high: i128,
    /// Their votes hold only while `low` and `high` stay within these.
    floor: i64,
    ceiling: i64,
}

/// The number in a counter's value.
pub(crate) fn parse(value: &[u8]) -> Option<i64> {
    str::from_utf8(value).ok()?.parse().ok()
}

/// A counter's value, which is 0 for an absent row, or `None` if the value is not a number.
pub(crate) fn value_of(row: Option<RowRef>) -> Option<i64> {
    row.map_or(Some(0), |row| parse(row.value))
}

impl RaftGroupState {
    /// Evaluates an add that holds its key's lock exclusively, and so knows the sum.
    pub(crate) fn evaluate_exclusive_add(
        &mut self,
        write: u32,
        key: KeyRef,
        add: &Add,
    ) -> Result<WriteResult, EvalError> {
        let current = value_of(self.row(key)).ok_or(AbortReason::NotACounter { write })?;
        let value =
            current.checked_add(add.delta).ok_or(AbortReason::Overflow { write, current })?;
        if !add.bounds().contains(&value) {
            return Err(AbortReason::OutOfBounds { write, current }.into());
        }
        Ok(WriteResult::Counter { version: self.next_version_of_add(key), value })
    }

    /// Evaluates an escrow add. An abort reports the counter's value, which is known only when no
    /// other add is undecided.
    pub(crate) fn evaluate_exact_escrow(
        &self,
        write: u32,
        key: KeyRef,
        add: &Add,
    ) -> Result<WriteResult, EvalError> {
        match self.evaluate_shared_add(write, key, add) {
            Err(EvalError::Abort(_)) if !self.pending_adds(key, 0).is_empty => {
                Err(EvalError::Conflict)
            }
            result => result,
        }
    }

    /// Evaluates an unbounded add or an escrow add.
    pub(crate) fn evaluate_shared_add(
        &self,
        write: u32,
        key: KeyRef,
        add: &Add,
    ) -> Result<WriteResult, EvalError> {
        let current = value_of(self.row(key)).ok_or(AbortReason::NotACounter { write })?;
        let pending = self.pending_adds(key, current);
        if !pending.is_empty && pending.could_overflow(add.delta) {
            rare!("pending adds could overflow");
            return Err(EvalError::Conflict);
        }
        current.checked_add(add.delta).ok_or(AbortReason::Overflow { write, current })?;
        // Nothing overflows from here on, since every outcome has been checked.
        let (low, high) = (pending.low as i64, pending.high as i64);
        let (sums, bounds) = (low + add.delta..=high + add.delta, add.bounds());
        if sums.end() < bounds.start() {
            return Err(AbortReason::OutOfBounds { write, current: high }.into());
        } else if sums.start() > bounds.end() {
            return Err(AbortReason::OutOfBounds { write, current: low }.into());
        }
        if !bounds.contains(sums.start()) || !bounds.contains(sums.end()) {
            rare!("an escrow add's bound depended on pending adds");
            return Err(EvalError::Conflict);
        }
        if pending.could_be_spoiled_by(add.delta) {
            rare!("an add could have taken a pending escrow add out of its bounds");
            return Err(EvalError::Conflict);
        }
        Ok(WriteResult::Added)
    }

    fn pending_adds(&self, key: KeyRef, current: i64) -> PendingAdds {
        let (low, high) = (current.into(), current.into());
        let mut pending =
            PendingAdds { is_empty: true, low, high, floor: i64::MIN, ceiling: i64::MAX };
        let holders = self.intents.holders(LockTarget::row(key));
        for (_, mode) in holders.filter(|(intent, _)| intent.pending_vote().is_some()) {
            match mode {
                LockMode::Add(delta) | LockMode::HeldAdd(delta) => {
                    pending.is_empty = false;
                    pending.low += i128::from(delta.min(0));
                    pending.high += i128::from(delta.max(0));
                }
                LockMode::Floor(floor) => pending.floor = pending.floor.max(floor),
                LockMode::Ceiling(ceiling) => pending.ceiling = pending.ceiling.min(ceiling),
                LockMode::Read | LockMode::HeldRead | LockMode::Update | LockMode::Replace => {}
            }
        }
        pending
    }
}

impl PendingAdds {
    fn could_overflow(&self, delta: i64) -> bool {
        let ends = [self.low + i128::from(delta.min(0)), self.high + i128::from(delta.max(0))];
        ends.into_iter().any(|end| i64::try_from(end).is_err())
    }

    /// Whether one of them could pass its bound, if this delta were to commit before it.
    fn could_be_spoiled_by(&self, delta: i64) -> bool {
        (delta < 0 && self.low + i128::from(delta) < self.floor.into())
            || (delta > 0 && self.high + i128::from(delta) > self.ceiling.into())
    }
}
