//! Batches whose chosen IDs expire during the run.
//!
//! Each adds 1 to a counter of its own, so a receipt says how often the batch has run. It may run
//! only once, however late it is sent again.

use std::time::Duration;

use kore_model::{Add, Batch, Key, Name, RequestId, Response, Timestamp, WriteResult};

use crate::Violation;
use crate::check::require;

pub(crate) const KEY_PREFIX: &str = "short/";

/// One such batch, and what has become of it.
#[derive(Debug)]
pub(crate) struct ShortId {
    key: Key,
    first_sent: Timestamp,
    keep: Duration,
    /// The sum in each receipt.
    sums: Vec<i64>,
    /// A cancellation has had a final answer, or has found it too old.
    pub is_settled: bool,
}

impl ShortId {
    pub fn new(table: Name, number: usize, first_sent: Timestamp, keep: Duration) -> Self {
        let key = Key::new(table, format!("{KEY_PREFIX}{number}"));
        Self { key, first_sent, keep, sums: Vec::new(), is_settled: false }
    }

    /// The ID is on the counter's partition.
    pub fn id(&self) -> RequestId {
        let (name, routing_key) = (self.key.table.to_string().into(), Some(self.key.bytes.clone()));
        RequestId::Chosen { name, routing_key, first_sent: Some(self.first_sent), keep: self.keep }
    }

    pub fn batch(&self) -> Batch {
        let add = Add { floor: Some(0), ..Add::unbounded(1) };
        Batch::new().add(self.key.clone(), add).with_id(self.id())
    }

    pub fn answered(&mut self, response: &Response) {
        if let Response::Final(Ok(receipt)) | Response::Replayed(Ok(receipt)) = response
            && let [WriteResult::Counter { value, .. }] = receipt.writes[..]
        {
            self.sums.push(value);
        }
    }

    pub fn check(&self) -> Result<(), Violation> {
        let Self { key, sums, .. } = self;
        require!(sums.iter().all(|&runs| runs == 1), "{key:?} ran more than once: {sums:?}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_may_not_run_again() {
        let mut id = ShortId::new("table".into(), 0, Timestamp(0), Duration::from_secs(10));
        id.sums = vec![1, 1];
        assert!(id.check().is_ok());
        id.sums.push(2);
        assert!(id.check().is_err());
    }
}
