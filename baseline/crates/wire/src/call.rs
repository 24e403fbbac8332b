//! Requests for a partition's leader, and their answers. The unary requests become calls too, so
//! that a server has one path for them all.

use std::time::Duration;

use kore_model::{Invalid, Offset, Request, RequestId, Response, StreamPartition, limits};

use crate::field::{required, short_millis};
use crate::pb::{self, answer, call};
use crate::refusal::doubt;

pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// As read from the wire, it is above zero and at most [`limits::TIMEOUT`].
    pub timeout: Duration,
    /// Refuse rather than forward.
    pub direct: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub number: u64,
    pub options: Options,
    pub request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub number: u64,
    /// The ID that the node gave to a batch that came without one.
    pub minted: Option<RequestId>,
    pub response: Response,
}

impl From<Options> for pb::Options {
    fn from(Options { timeout, direct }: Options) -> Self {
        Self { timeout_ms: short_millis(timeout).max(1), direct }
    }
}

impl From<Option<pb::Options>> for Options {
    fn from(options: Option<pb::Options>) -> Self {
        let pb::Options { timeout_ms, direct } = options.unwrap_or_default();
        let timeout = match timeout_ms {
            0 => DEFAULT_TIMEOUT,
            _ => Duration::from_millis(timeout_ms.into()).min(limits::TIMEOUT),
        };
        Self { timeout, direct }
    }
}

impl From<Call> for pb::Call {
    fn from(Call { number, options, request }: Call) -> Self {
        let request = match request {
            Request::Batch(batch) => call::Request::Batch(batch.into()),
            Request::Get(key) => call::Request::Get(key.into()),
            Request::EndOffset { stream, partition } => {
                let of = pb::StreamPartition { stream: stream.into(), partition: partition.0 };
                call::Request::EndOffset(of)
            }
        };
        Self { number, options: Some(options.into()), request: Some(request) }
    }
}

impl TryFrom<pb::Call> for Call {
    type Error = Invalid;

    fn try_from(pb::Call { number, options, request }: pb::Call) -> Result<Self, Invalid> {
        let request = match required(request, "the request")? {
            call::Request::Batch(batch) => Request::Batch(batch.try_into()?),
            call::Request::Get(key) => Request::Get(key.into()),
            call::Request::EndOffset(of) => Request::EndOffset {
                stream: of.stream.into(),
                partition: StreamPartition(of.partition),
            },
        };
        Ok(Self { number, options: options.into(), request })
    }
}

impl From<pb::BatchRequest> for pb::Call {
    fn from(pb::BatchRequest { batch, options }: pb::BatchRequest) -> Self {
        Self { number: 0, options, request: batch.map(call::Request::Batch) }
    }
}

impl From<pb::GetRequest> for pb::Call {
    fn from(pb::GetRequest { key, options }: pb::GetRequest) -> Self {
        Self { number: 0, options, request: key.map(call::Request::Get) }
    }
}

impl From<pb::EndOffsetRequest> for pb::Call {
    fn from(pb::EndOffsetRequest { of, options }: pb::EndOffsetRequest) -> Self {
        Self { number: 0, options, request: of.map(call::Request::EndOffset) }
    }
}

impl From<Answer> for pb::Answer {
    fn from(Answer { number, minted, response }: Answer) -> Self {
        let response = match response {
            Response::Verdict(Ok(receipt)) => answer::Response::Committed(receipt.into()),
            Response::Verdict(Err(rejection)) => answer::Response::Rejected(rejection.into()),
            Response::Row(row) => answer::Response::Lookup(row.into()),
            Response::Offset(offset) => answer::Response::EndOffset(offset.0),
            Response::Changed { map_version } => answer::Response::Changed(map_version),
            Response::Refused(refusal) => answer::Response::Refused(refusal.into()),
            Response::Unknown(doubt) => answer::Response::Unknown(pb::Doubt::from(doubt).into()),
        };
        Self { number, minted: minted.map(Into::into), response: Some(response) }
    }
}

impl TryFrom<pb::Answer> for Answer {
    type Error = Invalid;

    fn try_from(pb::Answer { number, minted, response }: pb::Answer) -> Result<Self, Invalid> {
        let response = match required(response, "the response")? {
            answer::Response::Committed(receipt) => Response::Verdict(Ok(receipt.try_into()?)),
            answer::Response::Rejected(rejection) => Response::Verdict(Err(rejection.try_into()?)),
            answer::Response::Lookup(lookup) => Response::Row(lookup.into()),
            answer::Response::EndOffset(offset) => Response::Offset(Offset(offset)),
            answer::Response::Changed(map_version) => Response::Changed { map_version },
            answer::Response::Refused(refusal) => Response::Refused(refusal.try_into()?),
            answer::Response::Unknown(number) => Response::Unknown(doubt(number)?),
        };
        Ok(Self { number, minted: minted.map(TryInto::try_into).transpose()?, response })
    }
}
