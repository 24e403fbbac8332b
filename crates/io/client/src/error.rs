//! The errors of the client's calls.

use kore_model::group::GroupError;
use kore_model::{AbortReason, Invalid, NotAttempted, Response, UnknownOutcome};
use kore_records::DecodeError;
use thiserror::Error;

/// Why a call failed. The first three cases match those of [`kore_model::Outcome`].
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Error {
    /// The batch was aborted, and will never apply.
    #[error(transparent)]
    Aborted(#[from] AbortReason),
    /// No copy of the request changed anything.
    #[error(transparent)]
    NotAttempted(#[from] NotAttempted),
    /// If the request was a write, it may have committed, or may still commit.
    #[error(transparent)]
    Unknown(#[from] UnknownOutcome),
    /// A group's coordinator refused the request, and changed nothing.
    #[error(transparent)]
    Group(GroupError),
    /// A request for one particular node got no response.
    #[error("no answer from {address}: {why}")]
    Unreachable { address: String, why: String },
    #[error("a node sent damaged events: {0}")]
    Damaged(#[from] DecodeError),
    /// A seed answered, but clients send their calls to the addresses that nodes advertise.
    #[error(
        "the node at {seed} advertises {advertised}, which this client cannot reach ({why}); \
         start each node with an `--advertise` address that clients can reach"
    )]
    AdvertisedUnreachable { seed: String, advertised: String, why: String },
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
    /// Whether the same call could succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::NotAttempted(reason) => reason.is_retryable(),
            Self::Unknown(_) | Self::Unreachable { .. } => true,
            Self::Aborted(_)
            | Self::Group(_)
            | Self::Damaged(_)
            | Self::AdvertisedUnreachable { .. } => false,
        }
    }

    /// Converts a response that is not the expected success. A success of the wrong kind says
    /// nothing about the request, so its outcome is unknown.
    pub(crate) fn from_unexpected(response: Response) -> Self {
        match response {
            Response::Final(Err(reason)) => reason.into(),
            Response::NotAttempted(reason) => reason.into(),
            Response::Unknown(unknown) => unknown.into(),
            _ => UnknownOutcome::Interrupted.into(),
        }
    }
}
