//! Bounds what one transaction stages, because staged records are in the memory of every replica.
//!
//! Each connection adds up the partitions that it has staged for. A node leads about a third of the
//! partitions that it holds, so it holds about three times the bound at most. A partition's figure comes
//! from its head row, so a new connection counts what an earlier one staged there.
//!
//! All transactions together have a bound too. One that meets it is told to retry, since others may
//! end. But all of them may be waiting, so each but the oldest is soon told to abort.

use std::collections::HashMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use kore_model::{Invalid, StreamId, StreamPartition, Timestamp, limits};
use kore_transactions::{Transaction, TransactionError};

use crate::TopicPartition;

/// How long a transaction may hold room while it waits for more. It is drawn at random, so that the
/// first to abort lets the others go on.
const TIMEOUT: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(8);

/// Asks for room to stage one record batch.
#[derive(Clone, Copy, Debug)]
pub struct StagingRequest {
    /// When its transaction began, and its producer's ID to break a tie.
    pub seniority: (Timestamp, i64),
    /// What the transaction will then have staged through this connection.
    pub total: u64,
    pub added: u64,
}

/// Whether a [`StagingRequest`] got its room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StagingAnswer {
    Admitted,
    /// There is none, but it will get the next that is freed.
    Next,
    Refused,
}

/// The size of one connection's latest transaction.
#[derive(Default)]
pub struct StagedBytes {
    transaction: (i64, u64),
    by_partition: HashMap<(StreamId, StreamPartition), usize>,
    total: usize,
    /// It is set while the transaction gets no room.
    gives_up_at: Option<Instant>,
    /// Why it has been told to abort.
    refusal: Option<TransactionError>,
}

impl StagedBytes {
    /// Starts again from nothing, if this is another transaction than the last.
    pub fn of(&mut self, transaction: &Transaction) -> &mut Self {
        let transaction = (transaction.producer.id, transaction.serial());
        if self.transaction != transaction {
            *self = Self { transaction, ..Self::default() };
        }
        self
    }

    /// Once a transaction has been told to abort, its record batches that would be deferred are told the
    /// same. librdkafka would queue them again, never send them, and hold its room until they timed out.
    pub fn final_error(&mut self, error: TransactionError) -> TransactionError {
        use TransactionError::{AwaitsRoom, Early, HoldsRoom, Invalid};
        match error {
            AwaitsRoom | Early => self.refusal.clone().unwrap_or(error),
            HoldsRoom => self.refusal.insert(error).clone(),
            Invalid(ref it) if is_transaction_limit(it) => self.refusal.insert(error).clone(),
            _ => error,
        }
    }

    /// Notes that the transaction adds to what it has `staged` on the partition, unless it would then
    /// pass `limit`, or `take_room` refuses its new size.
    pub fn admit(
        &mut self,
        to: &TopicPartition,
        (staged, added): (usize, usize),
        limit: usize,
        take_room: impl FnOnce(usize) -> StagingAnswer,
    ) -> Result<(), TransactionError> {
        let known = self.by_partition.entry((to.stream, to.partition)).or_default();
        let held = self.total - *known + staged;
        let what = "a transaction's size in bytes at one broker";
        let answer = take_room(limits::at_most(what, held + added, limit)?);
        let (now, deadline) = (Instant::now(), self.gives_up_at.take());
        match answer {
            StagingAnswer::Admitted => {
                (self.total, *known) = (held + added, staged + added);
                return Ok(());
            }
            StagingAnswer::Next => {}
            StagingAnswer::Refused if deadline.is_some_and(|it| now > it) => {
                return Err(TransactionError::HoldsRoom);
            }
            StagingAnswer::Refused => {
                self.gives_up_at = deadline.or_else(|| Some(now + rand::random_range(TIMEOUT)));
            }
        }
        Err(TransactionError::AwaitsRoom)
    }
}

pub fn is_transaction_limit(invalid: &Invalid) -> bool {
    matches!(invalid, Invalid::TooLarge { what, .. } if what.starts_with("a transaction"))
}
