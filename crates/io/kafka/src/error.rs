//! The two ways to say no: with an error code, or by hanging up.

use std::io;

use kafka_protocol::ResponseError as Code;
use kafka_protocol::protocol::StrBytes;
use kore_model::{Invalid, NotAttempted, AbortReason, Response};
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
    #[error("a produce request with acks=0 failed")]
    UnackedProduceFailed,
}

impl From<kore_budget::BudgetExceeded> for CloseReason {
    fn from(_: kore_budget::BudgetExceeded) -> Self {
        Self::MemoryExhausted
    }
}

/// What a client is told. It retries or gives up by the code alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KafkaError {
    pub code: Code,
    why: Option<String>,
}

impl KafkaError {
    pub fn new(code: Code, why: impl ToString) -> Self {
        Self { code, why: Some(why.to_string()) }
    }

    /// Of all the codes, this is the one on which every client gives up at once.
    pub fn no_transactions() -> Self {
        let why = "Kore has no Kafka transactions; a native batch is atomic";
        Self::new(Code::TransactionalIdAuthorizationFailed, why)
    }

    /// For a response that is not the success that was hoped for.
    pub fn from_response(response: Response) -> Self {
        match response {
            Response::NotAttempted(reason) => reason.into(),
            Response::Final(Err(AbortReason::Dropped)) => Code::UnknownTopicOrPartition.into(),
            Response::Unknown(reason) => Self::new(Code::RequestTimedOut, reason),
            other => Self::new(Code::UnknownServerError, format!("{other:?}")),
        }
    }

    /// As a response's two fields.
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

/// To Kafka's clients too, each of these codes means that nothing was written.
impl From<NotAttempted> for KafkaError {
    fn from(reason: NotAttempted) -> Self {
        let code = match &reason {
            NotAttempted::NotLeader { .. } | NotAttempted::Unavailable { .. } => {
                Code::NotLeaderOrFollower
            }
            NotAttempted::Busy { .. } | NotAttempted::Contended => Code::NotEnoughReplicas,
            NotAttempted::DiskFull | NotAttempted::NearLimit { .. } => Code::KafkaStorageError,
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
