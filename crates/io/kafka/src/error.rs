//! The two ways in which a request fails: with an error code, or by closing the connection.

use std::io;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::protocol::StrBytes;
use kore_model::{AbortReason, Invalid, NotAttempted, Response};
use thiserror::Error;

/// Why a connection is closed.
#[derive(Debug, Error)]
pub enum CloseReason {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a request claims to have {0} bytes")]
    Size(i32),
    #[error("version {version} of Kafka's API {key} is not served")]
    Unsupported { key: i16, version: i16 },
    #[error("a message is malformed, or has too many parts: {0}")]
    Codec(#[from] anyhow::Error),
    #[error("it stalled, or clients are taking too much of this node's memory")]
    MemoryExhausted,
    #[error("the client stalled in the middle of a message")]
    Stalled,
    #[error("the response would be over 2 GiB; ask for fewer topics")]
    ResponseTooLarge,
    #[error("a produce request with acks=0 failed")]
    UnackedProduceFailed,
    #[error("the client closed it before a request had begun, so that was dropped")]
    Abandoned,
    #[error("this node has not reached its cluster since it started, so it describes no topic")]
    NeverInTouch,
}

impl From<kore_budget::BudgetExceeded> for CloseReason {
    fn from(_: kore_budget::BudgetExceeded) -> Self {
        Self::MemoryExhausted
    }
}

/// An error code and an optional message for the client, which retries or gives up by the code
/// alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KafkaError {
    pub code: Code,
    why: Option<String>,
}

impl KafkaError {
    pub fn new(code: Code, why: impl ToString) -> Self {
        Self { code, why: Some(why.to_string()) }
    }

    /// Translates a native response that is not the expected success.
    pub fn from_response(response: Response) -> Self {
        match response {
            Response::NotAttempted(reason) => reason.into(),
            Response::Final(Err(AbortReason::Dropped)) => Code::UnknownTopicOrPartition.into(),
            Response::Unknown(reason) => Self::new(Code::RequestTimedOut, reason),
            other => Self::new(Code::UnknownServerError, format!("{other:?}")),
        }
    }

    /// Returns the `error_code` and `error_message` fields for a result.
    pub fn code_and_message<T>(result: &Result<T, Self>) -> (i16, Option<StrBytes>) {
        let code_and_message =
            |error: &Self| (error.code.code(), error.why.clone().map(Into::into));
        result.as_ref().err().map_or((0, None), code_and_message)
    }
}

impl From<Code> for KafkaError {
    fn from(code: Code) -> Self {
        Self { code, why: None }
    }
}

/// A request that was not attempted wrote nothing, and each of these codes means the same to
/// Kafka's clients.
impl From<NotAttempted> for KafkaError {
    fn from(reason: NotAttempted) -> Self {
        let code = match &reason {
            NotAttempted::NotLeader { .. }
            | NotAttempted::Unavailable { .. }
            | NotAttempted::EventsMissing { .. }
            | NotAttempted::IndexBuilding { .. }
            | NotAttempted::TierUnreadable { .. } => Code::NotLeaderOrFollower,
            NotAttempted::Busy { .. }
            | NotAttempted::Contended
            | NotAttempted::ClocksInDoubt { .. } => Code::NotEnoughReplicas,
            NotAttempted::DiskFull
            | NotAttempted::NearLimit { .. }
            | NotAttempted::StreamFull { .. } => Code::KafkaStorageError,
            NotAttempted::Invalid(invalid) => match invalid {
                Invalid::UnknownStream(_) | Invalid::UnknownPartition { .. } => {
                    Code::UnknownTopicOrPartition
                }
                Invalid::TooLarge { .. } => Code::MessageTooLarge,
                Invalid::AlreadyExists(_) => Code::TopicAlreadyExists,
                Invalid::OffsetDropped { .. } => Code::OffsetOutOfRange,
                Invalid::PermissionDenied { .. } | Invalid::Unauthenticated => {
                    Code::TopicAuthorizationFailed
                }
                _ => Code::InvalidRequest,
            },
        };
        Self::new(code, reason)
    }
}

impl From<Invalid> for KafkaError {
    fn from(invalid: Invalid) -> Self {
        NotAttempted::from(invalid).into()
    }
}
