//! Commits a batch, and reports any outcome but "committed" as an error.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use futures::FutureExt;
use kore_model::{
    AbortReason, Batch, FoundState, Invalid, Key, NotAttempted, OffsetCommit, Outcome, Receipt,
    Request, RequestId, Response, UnknownOutcome,
};

use crate::outcomes::outcome;
use crate::policy::ClientTask;
use crate::{Client, Error};

/// A batch that has committed. It dereferences to its [`Receipt`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Committed {
    /// The request ID that it ran under. A batch that only reads needs none.
    pub id: Option<RequestId>,
    pub receipt: Receipt,
    /// Whether an earlier copy with this ID had committed already, so that this one changed nothing.
    /// That copy may have been sent by this same call.
    pub is_replay: bool,
}

/// A batch that is not known to have committed.
#[derive(Clone, PartialEq, Eq)]
pub struct CommitError {
    pub failure: CommitFailure,
    /// It is always a batch. The dispatcher shares it, so keeping it copies nothing.
    request: Arc<Request>,
}

/// The three outcomes that are errors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommitFailure {
    /// Nothing was written, and nothing ever will be under this request ID.
    Aborted(AbortReason),
    /// No copy that this call sent was run.
    NotAttempted(NotAttempted),
    /// It may have committed, or may still commit. To find out, commit [`CommitError::batch`].
    Unknown(UnknownOutcome),
}

impl Client {
    /// Commits the batch atomically. `Ok` means that it was applied exactly once. A batch that
    /// writes is given a generated ID if it has none.
    pub async fn commit(&self, batch: Batch) -> Result<Committed, CommitError> {
        self.commit_with(batch, None).await
    }

    /// Commits the batch with offsets that a consumer has read, which therefore need no check.
    pub(crate) async fn commit_with(
        &self,
        mut batch: Batch,
        read: Option<OffsetCommit>,
    ) -> Result<Committed, CommitError> {
        batch.checks_offsets = !batch.offset_commits.is_empty();
        batch.offset_commits.extend(read);
        if batch.id.is_some() || batch.is_read_only() {
            return self.commit_as_is(batch).await;
        }
        let with_new_id = |batch: Batch| Batch { id: Some(self.generate_id(&batch)), ..batch };
        match self.commit_as_is(with_new_id(batch)).await {
            // No copy was run, so a new ID is safe. The refresh shows how fast our clock is.
            Err(error)
                if error.failure == CommitFailure::NotAttempted(Invalid::IdFromFuture.into()) =>
            {
                _ = self.describe().await;
                self.commit_as_is(with_new_id(error.batch().clone())).await
            }
            result => result,
        }
    }

    async fn commit_as_is(&self, batch: Batch) -> Result<Committed, CommitError> {
        let (id, request) = (batch.id.clone(), Arc::new(Request::Batch(batch)));
        let response = self.driver.run(ClientTask::Request(request.clone()), self.timeout).await;
        let is_replay = response.is_replayed();
        let failure = match outcome(response) {
            Outcome::Committed(receipt) => return Ok(Committed { id, receipt, is_replay }),
            Outcome::Aborted(reason) => CommitFailure::Aborted(reason),
            Outcome::NotAttempted(reason) => CommitFailure::NotAttempted(reason),
            Outcome::Unknown(reason) => CommitFailure::Unknown(reason),
        };
        Err(CommitError { failure, request })
    }

    pub(crate) fn send_batch(&self, mut batch: Batch) -> impl Future<Output = Response> {
        batch.checks_offsets = !batch.offset_commits.is_empty();
        self.forward(Request::Batch(batch), self.timeout)
    }

    /// Like [`Self::commit`], for a caller that records or counts all four outcomes alike.
    pub fn commit_outcome(&self, batch: Batch) -> impl Future<Output = Outcome> {
        self.send_batch(batch).map(outcome)
    }
}

/// Returns the outcome that a commit's result stands for.
pub fn outcome_of(result: Result<Committed, CommitError>) -> Outcome {
    match result.map_err(|error| error.failure) {
        Ok(committed) => Outcome::Committed(committed.receipt),
        Err(CommitFailure::Aborted(reason)) => Outcome::Aborted(reason),
        Err(CommitFailure::NotAttempted(reason)) => Outcome::NotAttempted(reason),
        Err(CommitFailure::Unknown(reason)) => Outcome::Unknown(reason),
    }
}

impl CommitError {
    pub(crate) fn not_attempted(reason: NotAttempted, batch: Batch) -> Self {
        Self { failure: CommitFailure::NotAttempted(reason), request: Request::Batch(batch).into() }
    }

    /// Returns the batch as it was sent, with its request ID. Committing it again is safe: it is
    /// applied at most once, and gets its first final outcome.
    pub fn batch(&self) -> &Batch {
        let Request::Batch(batch) = &*self.request else { unreachable!("only a batch commits") };
        batch
    }

    pub fn id(&self) -> Option<&RequestId> {
        self.batch().id.as_ref()
    }

    /// Returns the key whose condition or add aborted the batch.
    pub fn key(&self) -> Option<&Key> {
        let CommitFailure::Aborted(reason) = &self.failure else { return None };
        reason.key(self.batch())
    }

    /// Returns what a failed condition found. For a key that had to be absent, that includes its
    /// value.
    pub fn found(&self) -> Option<&FoundState> {
        match &self.failure {
            CommitFailure::Aborted(AbortReason::ConditionFailed { found, .. }) => Some(found),
            _ => None,
        }
    }

    /// Whether the batch may have committed after all.
    pub fn is_unknown(&self) -> bool {
        matches!(self.failure, CommitFailure::Unknown(_))
    }
}

impl Deref for Committed {
    type Target = Receipt;

    fn deref(&self) -> &Receipt {
        &self.receipt
    }
}

impl fmt::Display for CommitError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.id() {
            Some(id) => write!(f, "request {id} ")?,
            None => write!(f, "the batch ")?,
        }
        match &self.failure {
            CommitFailure::Aborted(why) => write!(f, "was {}", why.describe(self.key())),
            CommitFailure::NotAttempted(why) => write!(f, "was not attempted: {why}"),
            CommitFailure::Unknown(why) => write!(f, "may or may not have committed: {why}"),
        }
    }
}

/// It leaves out the batch, whose values do not belong in a log.
impl fmt::Debug for CommitError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("CommitError").field(&self.to_string()).finish()
    }
}

impl std::error::Error for CommitError {}

/// Keeps the outcome, and drops the batch, its ID and the key.
impl From<CommitError> for Error {
    fn from(error: CommitError) -> Self {
        match error.failure {
            CommitFailure::Aborted(reason) => reason.into(),
            CommitFailure::NotAttempted(reason) => reason.into(),
            CommitFailure::Unknown(reason) => reason.into(),
        }
    }
}
