//! Saves positions that no batch of the application's carries.
//!
//! These only ever move a position forward, so a copy that arrives late does no harm.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{PartitionCommit, Batch, Name, AbortReason, StreamPartition, limits};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;

use super::ConsumerBuilder;
use super::session::Standing;
use crate::Error;

pub struct Saver {
    terms: Arc<ConsumerBuilder>,
    due: Mutex<Due>,
    /// Held from reading what is due until its partitions may be given up.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Default)]
struct Due {
    member: Name,
    advances: BTreeMap<StreamPartition, PartitionCommit>,
}

impl Saver {
    pub fn new(terms: Arc<ConsumerBuilder>) -> Self {
        Self { terms, due: Mutex::default(), turn: Default::default() }
    }

    pub fn note(&self, member: &Name, advances: Vec<PartitionCommit>) {
        let mut due = self.due.lock();
        if due.member != *member {
            *due = Due { member: member.clone(), advances: BTreeMap::new() };
        }
        due.advances.extend(
            advances.into_iter().map(|it| (it.partition, PartitionCommit { expected: None, ..it })),
        );
    }

    pub async fn flush(&self) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        let Due { member, advances } = self.due.lock().clone();
        for some in Vec::from_iter(advances.into_values()).chunks(limits::BATCH_PARTS) {
            let batch =
                Batch::new().commit_offsets(self.terms.offset_commit(&member, some.to_vec()));
            let outcome = self.terms.client.receipt(batch).await;
            // Only a member that has been replaced is fenced here, and it holds nothing.
            if matches!(outcome, Ok(_) | Err(Error::Aborted(AbortReason::Fenced { .. }))) {
                let due = &mut self.due.lock().advances;
                for advance in some {
                    if due.get(&advance.partition) == Some(advance) {
                        due.remove(&advance.partition);
                    }
                }
            }
            outcome?;
        }
        Ok(())
    }

    /// Flushes from time to time, and before it lets the coordinator know that the consumer has
    /// `applied` an assignment. If that fails, the next holder gets some events again.
    pub async fn run(
        self: Arc<Self>,
        mut applied: watch::Receiver<Standing>,
        obeyed: watch::Sender<Standing>,
    ) {
        let period = self.terms.auto_commit_interval.unwrap_or(Duration::MAX);
        loop {
            let is_news = match timeout(period, applied.changed()).await {
                Ok(Err(_consumer_is_gone)) => return,
                waited => waited.is_ok(),
            };
            let standing = is_news.then(|| applied.borrow_and_update().clone());
            _ = self.flush().await;
            if let Some(standing) = standing {
                let (_turn, held) = (self.turn.lock().await, &standing.assignment.partitions);
                self.due.lock().advances.retain(|p, it| {
                    it.generation > standing.assignment.generation || held.contains_key(p)
                });
                obeyed.send_replace(standing);
            }
        }
    }
}
