//! Deleting rows whose TTL has passed.
//!
//! - A row stays while a vote rests on it, or its batch could commit after the row was seen gone.
//! - No new vote rests on a row whose TTL has passed. Locks that overlap, or are handed on, would
//!   otherwise keep a busy row for ever. So it outlives its TTL only by the batches that had voted.

use kore_model::Timestamp;

use crate::evaluate::EvalError;
use crate::locks::LockTarget;
use crate::part::ChangeRef;
use crate::sub_batch::SubBatchRef;
use crate::table::Table;
use crate::{KeyRef, BatchPart, Partition, rare};

/// Rows, and request IDs, that one command may expire: a few milliseconds of work. Part of what
/// the log means, so replicas must agree on it.
const EXPIRED_MAX: usize = 8192;

impl Partition {
    /// Whether [`crate::PartitionCommand::Expire`] would do anything at `now`.
    pub fn has_expired(&self, now: Timestamp) -> bool {
        let has_rows = |(&table, rows): (_, &Table)| {
            rows.has_expired(now, |bytes| self.locks.is_free(KeyRef { table, bytes }))
        };
        self.request_ids.expired(now).is_some() || self.tables.iter().any(has_rows)
    }

    /// A locked row stays, since a vote may rest on it.
    pub(crate) fn expire(&mut self) {
        let (now, mut limit) = (self.time_bounds.earliest, EXPIRED_MAX);
        self.request_ids.expire(now, limit);
        for (&table, rows) in &mut self.tables {
            limit -= rows.expire(now, limit, |bytes| self.locks.is_free(KeyRef { table, bytes }));
        }
    }

    /// Deletes the expired rows that a share is about to be judged by. If another batch has voted
    /// on one, the share must be tried again once that batch is resolved.
    pub(crate) fn expire_for(&mut self, sub_batch: &SubBatchRef) -> Result<(), EvalError> {
        let now = self.time_bounds.earliest;
        for (_, part) in sub_batch.parts() {
            let Some(key) = row_observed(&part) else { continue };
            if !self.tables.get(&key.table).is_some_and(|rows| rows.is_expired(key.bytes, now)) {
                continue;
            }
            let mut holders = self.locks.queue(LockTarget::row(key)).iter();
            if holders.any(|(holder, _)| self.pending_vote(*holder).is_some()) {
                rare!("a batch gave way to an expiry");
                return Err(EvalError::Conflict);
            }
            self.tables.get_mut(&key.table).expect("it has the row").delete(key.bytes);
        }
        Ok(())
    }
}

/// The row on whose present state the part depends. A put or a delete depends on none.
fn row_observed<'a>(part: &BatchPart<'a>) -> Option<KeyRef<'a>> {
    match *part {
        BatchPart::Expect(key, _)
        | BatchPart::Read(key)
        | BatchPart::CheckOwner(key, _)
        | BatchPart::CommitOffset(key, ..)
        | BatchPart::Write(key, ChangeRef::Add(_)) => Some(key),
        BatchPart::Write(..) | BatchPart::NextOffset(..) | BatchPart::Event(..) => None,
    }
}
