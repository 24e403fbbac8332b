//! Translates requests for a partition's leader, and their responses. A unary request becomes a
//! [`Call`] too, so that the server has one path for all of them.

use std::time::Duration;

use kore_model::{
    Invalid, Offset, PartitionId, Request, RequestId, Response, StreamPartition, Ticket, limits,
};

use crate::field::{required, short_millis};
use crate::not_attempted::unknown_outcome;
use crate::pb::{self, call, call_response};
use crate::scan;
use crate::{AlterCluster, GroupCall};

/// The timeout of a request that gives none.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);

/// The options of a request for a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallOptions {
    /// When read from the wire, it is above zero and at most [`limits::TIMEOUT`].
    pub timeout: Duration,
    /// A node that is not the leader refuses the request, and does not forward it.
    pub direct: bool,
    /// For a direct batch: the partition whose leader should coordinate it, if that is not its
    /// home.
    pub coordinator: Option<PartitionId>,
    /// For a direct get: the leader may respond with [`Response::Unconfirmed`], which the client
    /// will confirm.
    pub unconfirmed: bool,
    /// The ticket that the client has drawn, if it knows of a share that limits the request.
    pub ticket: Option<Ticket>,
}

impl CallOptions {
    /// For a plain request, which any node takes and forwards.
    pub const fn new(timeout: Duration) -> Self {
        Self { timeout, direct: false, coordinator: None, unconfirmed: false, ticket: None }
    }
}

/// One request on a pipeline. A client uses `Arc<Request>` for `R`, to keep the request for a
/// retry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call<R = Request> {
    pub correlation_id: u64,
    pub options: CallOptions,
    pub request: R,
}

/// Any message that a node receives on a pipeline. Each gets one response with its correlation ID.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every request is a call")]
pub enum PipelineRequest {
    Call(Call),
    Describe {
        correlation_id: u64,
        known_version: u64,
    },
    Term {
        correlation_id: u64,
        partition: PartitionId,
    },
    /// The message decoded, but is not a valid request.
    Invalid {
        correlation_id: u64,
        why: Invalid,
    },
    Group {
        correlation_id: u64,
        call: Box<GroupCall>,
    },
    /// It is refused as `incompatible`. A processor could take `malformed` for its event's failure.
    UnknownGroupCall {
        correlation_id: u64,
    },
    AlterCluster {
        correlation_id: u64,
        request: Box<AlterCluster>,
    },
}

/// The response to a [`Call`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallResponse {
    pub correlation_id: u64,
    /// The ID that the node generated for a batch that had none.
    pub generated_id: Option<RequestId>,
    pub response: Response,
}

impl From<CallOptions> for pb::CallOptions {
    fn from(options: CallOptions) -> Self {
        let CallOptions { timeout, direct, coordinator, unconfirmed, ticket } = options;
        Self {
            timeout_ms: short_millis(timeout).max(1),
            direct,
            coordinator: coordinator.map(|it| it.0),
            unconfirmed,
            ticket: ticket.map_or(0, |it| it.0.into()),
        }
    }
}

impl From<Option<pb::CallOptions>> for CallOptions {
    fn from(options: Option<pb::CallOptions>) -> Self {
        let pb::CallOptions { timeout_ms, direct, coordinator, unconfirmed, ticket } =
            options.unwrap_or_default();
        let timeout = match timeout_ms {
            0 => DEFAULT_TIMEOUT,
            _ => Duration::from_millis(timeout_ms.into()).min(limits::TIMEOUT),
        };
        let coordinator = coordinator.map(PartitionId);
        let ticket = (ticket > 0).then(|| Ticket(ticket.try_into().unwrap_or(u16::MAX)));
        Self { timeout, direct, coordinator, unconfirmed, ticket }
    }
}

impl From<Call> for pb::Call {
    fn from(Call { correlation_id, options, request }: Call) -> Self {
        let request = match request {
            Request::Batch(batch) => call::Request::Batch(batch.into()),
            Request::Get(key) => call::Request::Get(key.into()),
            Request::EndOffset { stream, partition } => {
                let of = pb::StreamPartitionRef { stream: stream.into(), partition: partition.0 };
                call::Request::EndOffset(of)
            }
            Request::Inspect(id) => call::Request::Inspect(id.into()),
            Request::Cancel(id) => call::Request::Cancel(id.into()),
            Request::Scan(scan) => call::Request::Scan((*scan).into()),
            Request::Transaction(step) => call::Request::TransactionStep(scan::encode_step(&step)),
            Request::Snapshot(step) => call::Request::SnapshotStep(scan::encode_step(&step)),
        };
        Self { correlation_id, options: Some(options.into()), request: Some(request) }
    }
}

impl TryFrom<pb::Call> for Call {
    type Error = Invalid;

    fn try_from(pb::Call { correlation_id, options, request }: pb::Call) -> Result<Self, Invalid> {
        let request = match required(request, "the request")? {
            call::Request::Batch(batch) => Request::Batch(batch.try_into()?),
            call::Request::Get(key) => Request::Get(key.into()),
            call::Request::EndOffset(of) => Request::EndOffset {
                stream: of.stream.into(),
                partition: StreamPartition(of.partition),
            },
            call::Request::Describe(_)
            | call::Request::TermOfPartition(_)
            | call::Request::Group(_)
            | call::Request::AlterCluster(_) => required(None, "a request for a leader")?,
            call::Request::Inspect(id) => Request::Inspect(id.try_into()?),
            call::Request::Cancel(id) => Request::Cancel(id.try_into()?),
            call::Request::Scan(scan) => Request::Scan(Box::new(scan.try_into()?)),
            call::Request::TransactionStep(step) => {
                Request::Transaction(crate::transaction::decode(&step)?.into())
            }
            call::Request::SnapshotStep(step) => Request::Snapshot(scan::decode_step(&step)?),
        };
        Ok(Self { correlation_id, options: options.into(), request })
    }
}

impl From<pb::Call> for PipelineRequest {
    fn from(call: pb::Call) -> Self {
        let correlation_id = call.correlation_id;
        let invalid = |why| Self::Invalid { correlation_id, why };
        match call.request {
            Some(call::Request::Describe(pb::DescribeRequest { known_version })) => {
                Self::Describe { correlation_id, known_version }
            }
            Some(call::Request::TermOfPartition(partition)) => {
                Self::Term { correlation_id, partition: PartitionId(partition) }
            }
            Some(call::Request::Group(request)) if request.request.is_none() => {
                Self::UnknownGroupCall { correlation_id }
            }
            Some(call::Request::Group(request)) => GroupCall::try_from(*request)
                .map_or_else(invalid, |call| Self::Group { correlation_id, call: call.into() }),
            Some(call::Request::AlterCluster(request)) => AlterCluster::try_from(*request)
                .map_or_else(invalid, |it| Self::AlterCluster {
                    correlation_id,
                    request: it.into(),
                }),
            _ => call.try_into().map_or_else(invalid, Self::Call),
        }
    }
}

impl From<pb::BatchRequest> for pb::Call {
    fn from(pb::BatchRequest { batch, options }: pb::BatchRequest) -> Self {
        Self { correlation_id: 0, options, request: batch.map(call::Request::Batch) }
    }
}

impl From<pb::GetRequest> for pb::Call {
    fn from(pb::GetRequest { key, options }: pb::GetRequest) -> Self {
        Self { correlation_id: 0, options, request: key.map(call::Request::Get) }
    }
}

impl From<pb::EndOffsetRequest> for pb::Call {
    fn from(pb::EndOffsetRequest { partition, options }: pb::EndOffsetRequest) -> Self {
        Self { correlation_id: 0, options, request: partition.map(call::Request::EndOffset) }
    }
}

impl From<pb::InspectRequest> for pb::Call {
    fn from(pb::InspectRequest { id, options }: pb::InspectRequest) -> Self {
        Self { correlation_id: 0, options, request: id.map(call::Request::Inspect) }
    }
}

impl From<pb::CancelRequest> for pb::Call {
    fn from(pb::CancelRequest { id, options }: pb::CancelRequest) -> Self {
        Self { correlation_id: 0, options, request: id.map(call::Request::Cancel) }
    }
}

impl From<pb::ScanRequest> for pb::Call {
    fn from(pb::ScanRequest { scan, options }: pb::ScanRequest) -> Self {
        Self { correlation_id: 0, options, request: scan.map(call::Request::Scan) }
    }
}

impl From<CallResponse> for pb::CallResponse {
    fn from(CallResponse { correlation_id, generated_id, response }: CallResponse) -> Self {
        let replayed = response.is_replayed();
        let response = match response {
            Response::Final(outcome) | Response::Replayed(outcome) => match outcome {
                Ok(receipt) => call_response::Response::Committed(receipt.into()),
                Err(aborted) => call_response::Response::Aborted(aborted.into()),
            },
            Response::NoOutcome => call_response::Response::NoOutcome(pb::Unit {}),
            Response::Scanned(page) => call_response::Response::Scan(Box::new((*page).into())),
            Response::Snapshot(answer) => {
                call_response::Response::SnapshotStep(scan::encode_step(&answer))
            }
            Response::Row(row) => call_response::Response::Read(row.into()),
            Response::Offset(offset) => call_response::Response::EndOffset(offset.0),
            Response::Changed { map_version } => call_response::Response::MapVersion(map_version),
            Response::NotAttempted(why) => call_response::Response::NotAttempted(why.into()),
            Response::Unknown(unknown_outcome) => {
                call_response::Response::Unknown(pb::UnknownOutcome::from(unknown_outcome).into())
            }
            Response::Unconfirmed(read) => {
                call_response::Response::Unconfirmed(Box::new((*read).into()))
            }
            Response::Term(report) => call_response::Response::Term((*report).into()),
            Response::Cut(_) => unreachable!("only the `Backup` RPC makes such a job"),
        };
        Self {
            correlation_id,
            generated_id: generated_id.map(Into::into),
            response: Some(response),
            has_spare_capacity: None,
            replayed,
        }
    }
}

impl TryFrom<pb::CallResponse> for CallResponse {
    type Error = Invalid;

    fn try_from(
        pb::CallResponse { correlation_id, generated_id, response, replayed, .. }: pb::CallResponse,
    ) -> Result<Self, Invalid> {
        let decided = if replayed { Response::Replayed } else { Response::Final };
        let response = match required(response, "the response")? {
            call_response::Response::Committed(receipt) => decided(Ok(receipt.try_into()?)),
            call_response::Response::Aborted(aborted) => decided(Err(aborted.try_into()?)),
            call_response::Response::NoOutcome(_) => Response::NoOutcome,
            call_response::Response::Scan(page) => Response::Scanned(Box::new((*page).try_into()?)),
            call_response::Response::SnapshotStep(it) => {
                Response::Snapshot(scan::decode_step(&it)?)
            }
            call_response::Response::Read(lookup) => Response::Row(lookup.into()),
            call_response::Response::EndOffset(offset) => Response::Offset(Offset(offset)),
            call_response::Response::MapVersion(map_version) => Response::Changed { map_version },
            call_response::Response::NotAttempted(why) => Response::NotAttempted(why.try_into()?),
            call_response::Response::Unknown(correlation_id) => {
                Response::Unknown(unknown_outcome(correlation_id)?)
            }
            call_response::Response::Unconfirmed(read) => {
                Response::Unconfirmed(Box::new((*read).try_into()?))
            }
            call_response::Response::Term(report) => Response::Term(Box::new(report.into())),
            call_response::Response::Description(_)
            | call_response::Response::LeaderUpdates(_)
            | call_response::Response::Group(_) => required(None, "a leader's response")?,
        };
        Ok(Self {
            correlation_id,
            generated_id: generated_id.map(TryInto::try_into).transpose()?,
            response,
        })
    }
}
