//! What the client's calls can fail with.

use kore_model::group::{GroupError};
use kore_model::{UnknownOutcome, Invalid, NotAttempted, AbortReason, Response};
use kore_records::DecodeError;
use thiserror::Error;

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Error {
    /// Final: the write will never apply.
    #[error(transparent)]
    Aborted(#[from] AbortReason),
    /// No copy of the request changed anything.
    #[error(transparent)]
    NotAttempted(#[from] NotAttempted),
    /// If it was a write, it may have committed, or may yet.
    #[error(transparent)]
    Unknown(#[from] UnknownOutcome),
    /// A group's coordinator said no, and changed nothing.
    #[error(transparent)]
    Group(GroupError),
    /// A question for one particular node got no answer.
    #[error("no answer from {address}: {why}")]
    Unreachable { address: String, why: String },
    #[error("a node sent damaged events: {0}")]
    Damaged(#[from] DecodeError),
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::NotAttempted(invalid.into())
    }
}

impl From<GroupError> for Error {
    fn from(error: GroupError) -> Self {
        match error {
            GroupError::NotAttempted(reason) => reason.into(),
            GroupError::UnknownOutcome => UnknownOutcome::Interrupted.into(),
            other => Self::Group(other),
        }
    }
}

impl Error {
    /// Whether waiting may mend it.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::NotAttempted(reason) => reason.is_retryable(),
            Self::Unknown(_) | Self::Unreachable { .. } => true,
            Self::Aborted(_) | Self::Group(_) | Self::Damaged(_) => false,
        }
    }

    /// For a response that is not the success that was hoped for. A success of the wrong kind
    /// proves nothing either way.
    pub(crate) fn from_unexpected(response: Response) -> Self {
        match response {
            Response::Final(Err(reason)) => reason.into(),
            Response::NotAttempted(reason) => reason.into(),
            Response::Unknown(unknown) => unknown.into(),
            _ => UnknownOutcome::Interrupted.into(),
        }
    }
}
