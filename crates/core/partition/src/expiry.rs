//! Deleting rows whose TTL has passed.
//!
//! - A row stays while a vote depends on it. Otherwise that batch could commit after a reader had
//!   seen the row gone.
//! - No new vote depends on an expired row. Otherwise overlapping locks could keep a busy row for
//!   ever. So a row outlives its TTL only until the batches that had already voted are resolved.
//! - A put or a delete that comes after the TTL does not depend on the row, so it does not keep it.
//! - No reader is shown such a row meanwhile. It waits until the row is gone.
//! - A fenced group expires no row, because its standby fires the same timers.
//!
//! See `journal/busy-keys.md`.

use kore_model::{TableId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::evaluate::EvalError;
use crate::intent_ring::Intents;
use crate::locks::LockTarget;
use crate::output::Outputs;
use crate::part::ChangeRef;
use crate::staged::is_being_published;
use crate::sub_batch::SubBatchRef;
use crate::table::RowRef;
use crate::time::{delays_of, has_ended, may_have_expired};
use crate::{ApplyOutput, BatchPart, KeyRef, RaftGroupState, rare};

/// The most rows, and the most request IDs, that one command expires. This and the next affect the
/// replicated state, so all replicas must use the same values.
const EXPIRED_MAX: usize = 8192;
/// What the event of an expiry counts for, besides its key and value.
const EVENT_BYTES: usize = 256;

/// Where a sweep stops. The leader chooses that, so that every replica stops at the same row. Each table
/// that is due still loses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SweepLimits {
    pub rows: usize,
    /// The size of the rows whose expiry is published in a change stream.
    pub published_bytes: usize,
}

impl SweepLimits {
    pub const WIDEST: Self = Self { rows: EXPIRED_MAX, published_bytes: usize::MAX };
}

impl RaftGroupState {
    /// Whether [`crate::RaftGroupCommand::Sweep`] would do anything at `now`.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        self.request_ids.expired(now).is_some() || self.tables_due(now).next().is_some()
    }

    pub fn has_ttl(&self, key: KeyRef) -> bool {
        let rows = self.tables.get(&key.table);
        rows.is_some_and(|rows| rows.is_expired(key.bytes, Timestamp(u64::MAX)))
    }

    /// The tables with rows that a sweep would delete.
    pub fn tables_due(&self, now: Timestamp) -> impl Iterator<Item = TableId> {
        let due = self.tables.with_expiry_by(now).filter(|_| !self.is_fenced());
        due.filter_map(move |(table, rows)| {
            let may_go =
                |bytes: &[u8], expires| !is_held(KeyRef { table, bytes }, expires, &self.intents);
            rows.can_expire(now, delays_of(table, &self.delays), may_go).then_some(table)
        })
    }

    /// Deletes expired request IDs, and the expired rows that no batch holds. The tables share the
    /// limit, so that a backlog in one does not delay the timers of the others.
    pub(crate) fn sweep(&mut self, limits: SweepLimits, out: &mut Outputs) {
        let now = self.time_bounds.earliest;
        self.request_ids.expire(now, EXPIRED_MAX);
        let due: Vec<_> = self.tables_due(now).collect();
        let share_of = |limit: usize| limit.div_ceil(due.len().max(1)).max(1);
        let (share, bytes) =
            (share_of(limits.rows.min(EXPIRED_MAX)), share_of(limits.published_bytes));
        for table in due {
            let rows = self.tables.get_mut(&table).expect("it has rows that are due");
            let may_go =
                |bytes: &[u8], expires| !is_held(KeyRef { table, bytes }, expires, &self.intents);
            let observe = self.changes.observer_of_expiries(table).map(|it| within(bytes, it));
            rows.expire(now, delays_of(table, &self.delays), share, may_go, observe);
        }
        out.extend(self.has_expired(now).then_some(ApplyOutput::SweepCutShort));
    }

    /// Applies a [`crate::RaftGroupCommand::Expire`].
    pub(crate) fn expire_unlocked(&mut self) {
        let (now, mut limit) = (self.time_bounds.earliest, EXPIRED_MAX);
        self.request_ids.expire(now, limit);
        for (&table, rows) in self.tables.iter_mut() {
            let is_free = |bytes: &[u8], _| self.intents.is_free(KeyRef { table, bytes });
            let observe = self.changes.observer_of_expiries(table).map(|it| within(usize::MAX, it));
            limit -= rows.expire(now, &self.delays, limit, is_free, observe);
        }
    }

    /// Deletes the expired rows that the sub-batch is about to be evaluated against. If another
    /// batch has voted on one of them, this is a conflict, and the sub-batch must be tried again
    /// later. So it is if a row may have expired during a stop of unknown length.
    pub(crate) fn expire_for(&mut self, sub_batch: &SubBatchRef) -> Result<(), EvalError> {
        let now = self.time_bounds.earliest;
        for (_, part) in sub_batch.parts() {
            let Some(key) = row_observed(&part) else { continue };
            if !self.tables.get(&key.table).is_some_and(|rows| rows.is_expired(key.bytes, now)) {
                if self.doubts_of(key.table).is_some_and(|it| {
                    self.row(key).is_some_and(|row| may_have_expired(it, row, now))
                }) {
                    return Err(EvalError::InDoubt);
                }
                continue;
            }
            if !self.row(key).is_some_and(|row| has_ended(key.table, row, &self.delays, now)) {
                return Err(EvalError::InDoubt);
            }
            let mut holders = self.intents.holders(LockTarget::row(key));
            if self.is_fenced() || holders.any(|(holder, _)| holder.pending_vote().is_some()) {
                rare!("a batch conflicted with an expiry");
                return Err(EvalError::Conflict);
            }
            drop(holders);
            let rows = self.tables.get_mut(&key.table).expect("it has the row");
            self.changes.expired(key.table, rows.get(key.bytes).expect("it has the row"));
            rows.delete(key.bytes);
        }
        Ok(())
    }
}

/// Has `publish` also say whether the rows so far leave any of `bytes`.
fn within(mut bytes: usize, mut publish: impl FnMut(RowRef)) -> impl FnMut(RowRef) -> bool {
    move |row| {
        publish(row);
        bytes = bytes.saturating_sub(EVENT_BYTES + row.key.len() + row.value.len());
        bytes > 0
    }
}

/// Whether a batch keeps this expired row: one that came in time, or one that depends on the row.
#[inline(always)]
fn is_held(key: KeyRef, expires: Timestamp, intents: &Intents) -> bool {
    if is_being_published(key, intents) {
        return true;
    }
    !intents.is_free(key) && is_held_by_lock(key, expires, intents)
}

#[inline(never)]
fn is_held_by_lock(key: KeyRef, expires: Timestamp, intents: &Intents) -> bool {
    intents.holders(LockTarget::row(key)).any(|(intent, _)| {
        intent.since < expires
            || intent.sub_batch.open().parts().any(|(_, it)| row_observed(&it) == Some(key))
    })
}

/// The row whose current state the part depends on. A put or a delete depends on none.
#[inline(always)]
pub(crate) fn row_observed<'a>(part: &BatchPart<'a>) -> Option<KeyRef<'a>> {
    match *part {
        BatchPart::Expect(key, _)
        | BatchPart::Read(key)
        | BatchPart::CheckOwner(key, _)
        | BatchPart::CommitOffset(key, ..)
        | BatchPart::Write(
            key,
            ChangeRef::Add(_) | ChangeRef::Escrow(_) | ChangeRef::ExactEscrow(_),
        ) => Some(key),
        BatchPart::Write(_, ChangeRef::Put { .. } | ChangeRef::Delete)
        | BatchPart::Publish(_)
        | BatchPart::NextOffset(..)
        | BatchPart::NextOffsetIn(..)
        | BatchPart::Event(..)
        | BatchPart::Bundle(_)
        | BatchPart::EventIn(..) => None,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{FenceChange, Layout, PromotionId, RaftGroupId, Term, Version};

    use super::*;
    use crate::{Attempt, Priority, SessionId, SubBatch, SubBatchHeader, Vote};

    const EXPIRES: Timestamp = Timestamp(1000);

    /// A Raft group whose tables have this many rows each, which all expire together.
    fn with_rows(counts: &[u64]) -> RaftGroupState {
        let mut state = RaftGroupState::new(RaftGroupId(1), Layout::new(512, None), Duration::ZERO);
        for (table, &count) in (0..).zip(counts) {
            let rows = state.table_mut(TableId(table));
            for number in 0..count {
                let (key, version) = (&number.to_be_bytes(), Version(number));
                rows.put(RowRef { key, version, expires: Some(EXPIRES), value: b"" });
            }
        }
        state
    }

    #[test]
    fn a_put_that_comes_after_the_ttl_does_not_keep_the_row() {
        for (voted, rows_left) in [(Timestamp(999), 1), (EXPIRES, 0)] {
            let mut state = with_rows(&[1]);
            state.time_bounds.earliest = voted;
            let key = KeyRef { table: TableId(0), bytes: &[0; 8] };
            let put = BatchPart::Write(key, ChangeRef::Put { value: b"", ttl: None });
            let put = SubBatch::new(SubBatchHeader { id: None, read_limit: None }, &[(0, put)]);
            let (home, session) = (RaftGroupId(0), SessionId::HOME);
            let first = Attempt { home, term: Term(1), session, sequence: 1 };
            let vote = state.prepare_checked(first, Priority { arrived: voted, first }, &put);
            assert!(matches!(vote, Some(Vote::Yes { .. })));

            state.time_bounds.earliest = EXPIRES;
            state.sweep(SweepLimits::WIDEST, &mut Outputs::new());
            assert_eq!(state.stats().keys, rows_left);
        }
    }

    #[test]
    fn a_fenced_group_keeps_an_expired_row_through_a_sweep_and_a_read() {
        let (mut state, promotion) = (with_rows(&[1]), PromotionId(1));
        state.change_fence(Some(FenceChange::Raise(promotion)));
        state.time_bounds.earliest = EXPIRES;
        state.sweep(SweepLimits::WIDEST, &mut Outputs::new());
        let read = BatchPart::Read(KeyRef { table: TableId(0), bytes: &[0; 8] });
        let read = SubBatch::new(SubBatchHeader { id: None, read_limit: None }, &[(0, read)]);
        assert!(state.expire_for(&read.open()).is_err());
        assert_eq!((state.stats().keys, state.has_expired(EXPIRES)), (1, false));

        state.change_fence(Some(FenceChange::Lift(promotion)));
        assert!(state.has_expired(EXPIRES));
    }

    #[test]
    fn a_backlog_in_one_table_delays_no_other_and_asks_for_the_next_sweep() {
        let (mut state, mut out) = (with_rows(&[EXPIRED_MAX as u64 + 1, 1]), Outputs::new());
        state.time_bounds.earliest = EXPIRES;
        state.sweep(SweepLimits::WIDEST, &mut out);
        assert_eq!(state.tables[&TableId(1)].len(), 0);
        assert_eq!(out.pop(), Some(ApplyOutput::SweepCutShort));
        state.sweep(SweepLimits::WIDEST, &mut out);
        assert_eq!((state.stats().keys, out.len()), (0, 0));
    }

    #[test]
    fn a_sweep_publishes_no_more_than_its_leader_allows() {
        let (mut state, table) = (with_rows(&[]), TableId(kore_model::changes::FIRST_ID));
        for number in 0..100_u64 {
            let (key, version) = (&number.to_be_bytes(), Version(number));
            let row = RowRef { key, version, expires: Some(EXPIRES), value: &[0; 2000] };
            state.table_mut(table).put(row);
        }
        state.time_bounds.earliest = EXPIRES;
        for (rows, published_bytes, left) in [(50, 20_000, 91), (1, 20_000, 90), (0, 0, 89)] {
            state.sweep(SweepLimits { rows, published_bytes }, &mut Outputs::new());
            assert_eq!(state.stats().keys, left);
        }
    }
}
