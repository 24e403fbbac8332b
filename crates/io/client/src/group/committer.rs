//! Commits offsets by themselves, outside any batch of the application's.
//!
//! These commits only ever move an offset forward, so a copy that arrives late does no harm.

use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use itertools::Itertools;
use kore_model::{AbortReason, Batch, Name, PartitionCommit, StreamPartition, limits};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tracing::warn;

use super::ConsumerBuilder;
use super::session::MemberState;
use crate::Error;

/// Queues one consumer's offsets, and commits them in the background or on request.
pub struct OffsetCommitter {
    config: Arc<ConsumerBuilder>,
    pending: Mutex<PendingCommits>,
    /// It is held for a whole flush, so that no partition is released while its commit is in
    /// flight.
    flush_lock: tokio::sync::Mutex<()>,
    /// Why the last background flush failed, until the consumer has been told.
    error: Mutex<Option<Error>>,
    has_failed: Notify,
}

#[derive(Clone, Default)]
struct PendingCommits {
    member: Name,
    commits: HashMap<StreamPartition, PartitionCommit>,
}

fn unconditional(commit: PartitionCommit) -> (StreamPartition, PartitionCommit) {
    (commit.partition, PartitionCommit { expected: None, ..commit })
}

impl OffsetCommitter {
    pub fn new(config: Arc<ConsumerBuilder>) -> Self {
        Self {
            config,
            pending: Mutex::default(),
            flush_lock: Default::default(),
            error: Mutex::default(),
            has_failed: Notify::new(),
        }
    }

    /// Completes when a background flush fails.
    pub async fn failed(&self) {
        self.has_failed.notified().await;
    }

    pub fn take_error(&self) -> Option<Error> {
        self.error.lock().take()
    }

    /// Takes the error only if neither a retry nor a rejoin will get past it.
    pub fn take_permanent_error(&self) -> Option<Error> {
        let is_fenced = |it: &Error| matches!(it, Error::Aborted(AbortReason::Fenced { .. }));
        self.error.lock().take_if(|error| !error.is_retryable() && !is_fenced(error))
    }

    pub fn enqueue(&self, member: &Name, commits: Vec<PartitionCommit>) {
        let mut pending = self.pending.lock();
        if pending.member != *member {
            *pending = PendingCommits { member: member.clone(), commits: HashMap::new() };
        }
        pending.commits.extend(commits.into_iter().map(unconditional));
    }

    pub async fn flush(&self) -> Result<(), Error> {
        self.flush_with(Vec::new()).await
    }

    /// Also commits these offsets of the last member to enqueue. They are not queued if that fails.
    pub async fn flush_with(&self, more: Vec<PartitionCommit>) -> Result<(), Error> {
        let _guard = self.flush_lock.lock().await;
        let PendingCommits { member, mut commits } = self.pending.lock().clone();
        commits.extend(more.into_iter().map(unconditional));
        let commits = commits.into_values().sorted_unstable_by_key(|it| it.partition);
        for chunk in commits.as_slice().chunks(limits::BATCH_PARTS) {
            let outcome =
                self.config.commit(Batch::new(), &member, chunk).await.map_err(Error::from);
            // Only a member that has been removed is fenced here, and it owns no partitions.
            if matches!(outcome, Ok(_) | Err(Error::Aborted(AbortReason::Fenced { .. }))) {
                let pending = &mut self.pending.lock().commits;
                for commit in chunk {
                    if pending.get(&commit.partition) == Some(commit) {
                        pending.remove(&commit.partition);
                    }
                }
            }
            outcome?;
        }
        Ok(())
    }

    /// Flushes periodically, and also before acknowledging an assignment that the consumer has
    /// `applied`. If that flush fails, the partition's next owner gets some events again.
    pub async fn run(
        self: Arc<Self>,
        mut applied: watch::Receiver<MemberState>,
        acked: watch::Sender<MemberState>,
    ) {
        let period = self.config.auto_commit_interval.unwrap_or(Duration::MAX);
        loop {
            let has_changed = match timeout(period, applied.changed()).await {
                Ok(Err(_consumer_is_gone)) => return,
                waited => waited.is_ok(),
            };
            let state = has_changed.then(|| applied.borrow_and_update().clone());
            if let Err(error) = self.flush().await {
                warn!(group = %self.config.group, %error, "an automatic offset commit failed");
                *self.error.lock() = Some(error);
                self.has_failed.notify_one();
            }
            if let Some(state) = state {
                let (_guard, assigned) =
                    (self.flush_lock.lock().await, &state.assignment.partitions);
                self.pending.lock().commits.retain(|p, it| {
                    it.generation > state.assignment.generation || assigned.contains_key(p)
                });
                acked.send_replace(state);
            }
        }
    }
}
