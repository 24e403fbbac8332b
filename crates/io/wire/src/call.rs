//! Requests for a partition's leader, and their answers. The unary requests become calls too, so
//! that a server has one path for them all.

use std::time::Duration;

use kore_model::{Invalid, Offset, PartitionId, Request, RequestId, Response, StreamPartition, limits};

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
    /// For a direct batch: the partition whose leader is to coordinate it, if not its home.
    pub coordinator: Option<PartitionId>,
    /// For a direct get: the client will confirm it, if it is answered by [`Response::Unconfirmed`].
    pub unconfirmed: bool,
}

/// A client shares the request with its call, so as to keep it for a retry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call<R = Request> {
    pub number: u64,
    pub options: Options,
    pub request: R,
}

/// Whatever comes down a pipeline. Each kind gets an answer with its number.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Inquiry {
    Call(Call),
    Describe { number: u64, known_version: u64 },
    Term { number: u64, partition: PartitionId },
    Invalid { number: u64, why: Invalid },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub number: u64,
    /// The ID that the node gave to a batch that came without one.
    pub minted: Option<RequestId>,
    pub response: Response,
}

impl From<Options> for pb::Options {
    fn from(Options { timeout, direct, coordinator, unconfirmed }: Options) -> Self {
        Self {
            timeout_ms: short_millis(timeout).max(1),
            direct,
            coordinator: coordinator.map(|it| it.0),
            unconfirmed,
        }
    }
}

impl From<Option<pb::Options>> for Options {
    fn from(options: Option<pb::Options>) -> Self {
        let pb::Options { timeout_ms, direct, coordinator, unconfirmed } =
            options.unwrap_or_default();
        let timeout = match timeout_ms {
            0 => DEFAULT_TIMEOUT,
            _ => Duration::from_millis(timeout_ms.into()).min(limits::TIMEOUT),
        };
        Self { timeout, direct, coordinator: coordinator.map(PartitionId), unconfirmed }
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
            call::Request::Describe(_) | call::Request::TermOfPartition(_) => {
                required(None, "a request for a leader")?
            }
        };
        Ok(Self { number, options: options.into(), request })
    }
}

impl From<pb::Call> for Inquiry {
    fn from(call: pb::Call) -> Self {
        let number = call.number;
        match call.request {
            Some(call::Request::Describe(pb::DescribeRequest { known_version })) => {
                Self::Describe { number, known_version }
            }
            Some(call::Request::TermOfPartition(partition)) => {
                Self::Term { number, partition: PartitionId(partition) }
            }
            _ => call.try_into().map_or_else(|why| Self::Invalid { number, why }, Self::Call),
        }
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
            Response::Final(Ok(receipt)) => answer::Response::Committed(receipt.into()),
            Response::Final(Err(rejection)) => answer::Response::Rejected(rejection.into()),
            Response::Row(row) => answer::Response::Lookup(row.into()),
            Response::Offset(offset) => answer::Response::EndOffset(offset.0),
            Response::Changed { map_version } => answer::Response::Changed(map_version),
            Response::NotAttempted(refusal) => answer::Response::Refused(refusal.into()),
            Response::Unknown(doubt) => answer::Response::Unknown(pb::Doubt::from(doubt).into()),
            Response::Unconfirmed(read) => answer::Response::Unconfirmed(Box::new((*read).into())),
            Response::Term(report) => answer::Response::Term((*report).into()),
        };
        Self {
            number,
            minted: minted.map(Into::into),
            response: Some(response),
            has_spare_capacity: None,
        }
    }
}

impl TryFrom<pb::Answer> for Answer {
    type Error = Invalid;

    fn try_from(pb::Answer { number, minted, response, .. }: pb::Answer) -> Result<Self, Invalid> {
        let response = match required(response, "the response")? {
            answer::Response::Committed(receipt) => Response::Final(Ok(receipt.try_into()?)),
            answer::Response::Rejected(rejection) => Response::Final(Err(rejection.try_into()?)),
            answer::Response::Lookup(lookup) => Response::Row(lookup.into()),
            answer::Response::EndOffset(offset) => Response::Offset(Offset(offset)),
            answer::Response::Changed(map_version) => Response::Changed { map_version },
            answer::Response::Refused(refusal) => Response::NotAttempted(refusal.try_into()?),
            answer::Response::Unknown(number) => Response::Unknown(doubt(number)?),
            answer::Response::Unconfirmed(read) => {
                Response::Unconfirmed(Box::new((*read).try_into()?))
            }
            answer::Response::Term(report) => Response::Term(Box::new(report.into())),
            answer::Response::Description(_) | answer::Response::News(_) => {
                required(None, "a leader's response")?
            }
        };
        Ok(Self { number, minted: minted.map(TryInto::try_into).transpose()?, response })
    }
}
