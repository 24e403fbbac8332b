//! The one batch that commits a transaction.
//!
//! It changes the transactional ID's row, publishes every staged row, and writes every offset. So all
//! of Kore's guarantees for a batch hold for a transaction. As in Kafka, a topic that has been deleted
//! takes its share with it, and the rest commits.

use kore_model::transaction::{TransactionBatch, TransactionRequest};
use kore_model::{AbortReason, Expect, Response};

use crate::host::Result;
use crate::{Transaction, TransactionCoordinator, TransactionHost, TransactionState};

/// How one try at ending a transaction went.
pub(crate) enum CommitResult {
    Done,
    /// A row changed after it was read.
    Changed,
    /// It can never commit, and must be aborted.
    Impossible,
}

impl<H: TransactionHost> TransactionCoordinator<'_, H> {
    /// `batch` has the condition on the ID's row, and the write to it. The first try takes the groups'
    /// rows to be unchanged, and a later one `rereads` them.
    pub(crate) async fn commit(
        &self,
        whole: &Transaction,
        batch: TransactionBatch,
        rereads: bool,
    ) -> Result<CommitResult> {
        let open = whole.without_dropped_streams(self.host);
        self.host.authorize_commit(&open)?;
        if open.state == TransactionState::AbortOnly {
            return Ok(CommitResult::Impossible);
        }
        let staged = open.read_staged(self.host).await?;
        if staged.iter().any(|it| it.is_disputed() || it.may_have_expired(self.host))
            || staged.iter().any(|it| it.may_be_all_late(whole))
            || open.may_have_lost_records(self.host).await?
        {
            return Ok(CommitResult::Impossible);
        }
        let batch = staged.iter().fold(batch, |batch, it| it.seal(self.host, batch));
        let Some(batch) = open.write_offsets(self.host, batch, rereads).await? else {
            return Ok(CommitResult::Impossible);
        };
        let Some(batch) = self.expect_member(batch, rereads).await? else {
            return Ok(CommitResult::Impossible);
        };
        // If one of the later parts fails, it always will.
        let retriable = batch.parts.len() as u32;
        let batch = open.expect_tokens(batch.expect(self.lease_key(), Expect::Present));
        let batch = staged.iter().fold(batch, |batch, it| it.publish(batch));
        Ok(match self.host.call(TransactionRequest::Batch(batch)).await {
            Response::Final(Ok(_)) => CommitResult::Done,
            Response::Final(Err(AbortReason::ConditionFailed { condition, .. })) => {
                if condition < retriable { CommitResult::Changed } else { CommitResult::Impossible }
            }
            other => return Err(other.into()),
        })
    }
}
