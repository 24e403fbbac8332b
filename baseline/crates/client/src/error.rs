//! What the client's calls can fail with.

use kore_model::{Doubt, Invalid, Refusal, Rejection, Response};
use kore_records::DecodeError;
use thiserror::Error;

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum Error {
    /// Final: the write will never apply.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// No copy of the request changed anything.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// If it was a write, it may have committed, or may yet.
    #[error(transparent)]
    Unknown(#[from] Doubt),
    /// A question for one particular node got no answer.
    #[error("no answer from {address}: {why}")]
    Unreachable { address: String, why: String },
    #[error("a node sent damaged events: {0}")]
    Damaged(#[from] DecodeError),
}

impl From<Invalid> for Error {
    fn from(invalid: Invalid) -> Self {
        Self::Refused(invalid.into())
    }
}

impl Error {
    /// For a response that is not the success that was hoped for. A success of the wrong kind
    /// proves nothing either way.
    pub(crate) fn instead(response: Response) -> Self {
        match response {
            Response::Verdict(Err(rejection)) => rejection.into(),
            Response::Refused(refusal) => refusal.into(),
            Response::Unknown(doubt) => doubt.into(),
            _ => Doubt::Interrupted.into(),
        }
    }
}
