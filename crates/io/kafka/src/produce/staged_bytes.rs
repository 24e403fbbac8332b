//! Bounds what one transaction stages, because staged records are in the memory of every replica.
//!
//! Each connection adds up the partitions that it has staged for. A node leads about a third of the
//! partitions that it holds, so it holds about three times the bound at most. A partition's figure comes
//! from its head row, so a new connection counts what an earlier one staged there.

use std::collections::HashMap;

use kore_model::{Invalid, StreamId, StreamPartition, limits};
use kore_transactions::Transaction;

use crate::TopicPartition;

/// The size of one connection's latest transaction.
#[derive(Default)]
pub struct StagedBytes {
    transaction: (i64, u64),
    by_partition: HashMap<(StreamId, StreamPartition), usize>,
    total: usize,
}

impl StagedBytes {
    /// Notes that the transaction will have `bytes` on the partition, unless it would then pass `limit`.
    /// Returns its size.
    pub fn admit(
        &mut self,
        transaction: &Transaction,
        to: &TopicPartition,
        bytes: usize,
        limit: usize,
    ) -> Result<usize, Invalid> {
        let transaction = (transaction.producer.id, transaction.serial());
        if self.transaction != transaction {
            *self = Self { transaction, ..Self::default() };
        }
        let known = self.by_partition.entry((to.stream, to.partition)).or_default();
        let what = "a transaction's size in bytes at one broker";
        self.total = limits::at_most(what, self.total - *known + bytes, limit)?;
        *known = bytes;
        Ok(self.total)
    }
}
