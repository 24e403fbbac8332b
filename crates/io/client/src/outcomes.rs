//! Finding out what became of a batch: by its request ID, or from a replayed response.

use kore_model::{
    AbortReason, Batch, FinalOutcome, Outcome, Receipt, Request, RequestId, Response,
    UnknownOutcome,
};

use crate::{Client, Error};

/// What the cluster knows of a request ID.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Inspection {
    /// A batch committed under the ID. This is final.
    Committed(Receipt),
    /// The ID was aborted or cancelled, and nothing will be written under it. This is final.
    Aborted(AbortReason),
    /// The ID has no outcome so far, and a copy of its batch may still commit. An undated ID also has
    /// none once its time to keep has passed. [`Client::cancel`] gives a final answer.
    NoOutcome,
    /// Its batch may have committed, and will not now. The ID is past the ID window, or past its time
    /// to keep.
    Forgotten,
}

/// A batch's outcome, with the ID under which it was sent.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a batch that did not commit is not an error, so check"]
pub struct CommitReport {
    /// It is `None` only for a batch that writes nothing.
    pub id: Option<RequestId>,
    pub outcome: Outcome,
    /// Whether an earlier request with this ID brought the outcome about. That may be one of this
    /// call's own attempts, whose response was lost.
    pub is_replay: bool,
}

impl Client {
    /// Like [`Self::commit_outcome`], but also returns the request ID, and whether the outcome is a replay.
    pub async fn commit_with_report(&self, mut batch: Batch) -> CommitReport {
        if batch.id.is_none() && !batch.is_read_only() {
            batch.id = Some(self.generate_id(&batch));
        }
        let id = batch.id.clone();
        let response = self.send_batch(batch).await;
        CommitReport { id, is_replay: response.is_replayed(), outcome: outcome(response) }
    }

    /// Looks up the outcome of a request ID, linearizably, and changes nothing. An undated ID's time
    /// to keep is ignored.
    pub async fn inspect(&self, id: RequestId) -> Result<Inspection, Error> {
        match self.call(Request::Inspect(id), self.timeout).await {
            Response::Final(Ok(receipt)) => Ok(Inspection::Committed(receipt)),
            Response::Final(Err(reason)) => Ok(Inspection::Aborted(reason)),
            Response::NoOutcome => Ok(Inspection::NoOutcome),
            Response::Unknown(UnknownOutcome::TooOld) => Ok(Inspection::Forgotten),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// Returns the final outcome of a request ID. If it has none, this makes it
    /// [`AbortReason::Cancelled`], so that no copy of its batch can commit later. A batch that has
    /// committed stays committed. It is safe to retry.
    ///
    /// A chosen ID needs the first send and the time to keep that its batch was sent with. An ID that
    /// is no longer remembered fails with [`UnknownOutcome::TooOld`].
    pub async fn cancel(&self, id: RequestId) -> Result<FinalOutcome, Error> {
        match self.call(Request::Cancel(id), self.timeout).await {
            Response::Final(outcome) => Ok(outcome),
            other => Err(Error::from_unexpected(other)),
        }
    }
}

/// A batch's outcome. A response of the wrong kind says nothing, so its outcome is unknown.
pub(crate) fn outcome(response: Response) -> Outcome {
    match response {
        Response::Final(outcome) | Response::Replayed(outcome) => outcome.into(),
        Response::NotAttempted(reason) => Outcome::NotAttempted(reason),
        Response::Unknown(unknown) => Outcome::Unknown(unknown),
        _ => Outcome::Unknown(UnknownOutcome::Interrupted),
    }
}
