//! What a processor does after each failure. `sdk/vectors.json` holds every library to the same rule.

use kore_model::{AbortReason, Invalid, NotAttempted};

use crate::Error;

/// What a processor does when its batch fails. No verdict makes a dead letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The failure may be this event's or this attempt's, so the event waits and is tried again.
    Retry,
    /// The group's offsets or owners are not as this member knew them. That counts as no attempt.
    Rewind,
    /// Every event would meet the failure, at every attempt.
    Stop,
}

impl Verdict {
    pub fn of(error: &Error) -> Self {
        match error {
            Error::Aborted(AbortReason::Dropped) => Self::Stop,
            Error::Aborted(AbortReason::Fenced { .. } | AbortReason::OffsetMoved { .. }) => {
                Self::Rewind
            }
            Error::Aborted(_)
            | Error::NotAttempted(NotAttempted::Invalid(
                Invalid::TooLarge { .. }
                | Invalid::Malformed(_)
                | Invalid::UnknownPartition { .. }
                | Invalid::IdReused
                | Invalid::SnapshotExpired,
            )) => Self::Retry,
            _ if error.is_retryable() => Self::Retry,
            _ => Self::Stop,
        }
    }
}
