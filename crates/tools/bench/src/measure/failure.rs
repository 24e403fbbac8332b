//! Why an update failed.

use std::fmt::{self, Display};

use kore_client::Error;
use kore_model::{NotAttempted, Outcome};

/// The step at which an update failed.
#[derive(Clone, Copy, Debug)]
pub enum Failure {
    /// The generator was too far behind to begin it.
    NotBegun,
    Get(Cause),
    Batch(Cause),
}

/// The kind of answer that the client library gave.
#[derive(Clone, Copy, Debug)]
pub enum Cause {
    Busy,
    Unavailable,
    Unknown,
    Other,
}

impl Failure {
    pub fn of_get(error: &Error) -> Self {
        Self::Get(match error {
            Error::NotAttempted(refusal) => refusal.into(),
            Error::Unknown(_) => Cause::Unknown,
            _ => Cause::Other,
        })
    }

    pub fn of_batch(outcome: &Outcome) -> Option<Self> {
        Some(Self::Batch(match outcome {
            Outcome::Committed(_) => return None,
            Outcome::NotAttempted(refusal) => refusal.into(),
            Outcome::Unknown(_) => Cause::Unknown,
            Outcome::Aborted(_) => Cause::Other,
        }))
    }
}

impl From<&NotAttempted> for Cause {
    fn from(refusal: &NotAttempted) -> Self {
        match refusal {
            NotAttempted::Busy { .. } => Self::Busy,
            NotAttempted::Unavailable { .. } => Self::Unavailable,
            _ => Self::Other,
        }
    }
}

impl Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (step, cause) = match self {
            Self::NotBegun => return f.write_str("not begun"),
            Self::Get(cause) => ("get", cause),
            Self::Batch(cause) => ("batch", cause),
        };
        write!(f, "{step}: {}", format!("{cause:?}").to_lowercase())
    }
}
