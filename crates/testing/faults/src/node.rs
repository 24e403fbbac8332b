//! Plain gRPC to one node, with none of the client library's routing or retries. So it reaches
//! followers and deposed leaders, which the library would soon learn to avoid.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::stream;
use kore_client::{ClientBuilder, Grpc};
use kore_model::{Event, NodeId, Request, Response, UnknownOutcome};
use kore_wire::status::from_result;
use kore_wire::{Call, CallOptions, CallResponse, NodeStatus, pb};
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::transport::Endpoint;

/// How long past its own deadline a node's answer is waited for.
const GRACE: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// An event, after its offset and its timestamp.
pub type Stamped = (u64, u64, Event);

/// A plain gRPC connection to one node.
pub struct Node {
    pub address: String,
    settings: ClientBuilder,
    grpc: Mutex<Grpc>,
    /// The node's address in the map.
    advertised: String,
    /// The member that was last found to have that address.
    member: Mutex<Option<NodeId>>,
}

impl Node {
    pub fn new(address: &str, settings: &ClientBuilder) -> Result<Self> {
        Ok(Self {
            address: address.into(),
            settings: settings.clone(),
            grpc: Mutex::new(connect(address, settings)?),
            advertised: address.into(),
            member: Mutex::default(),
        })
    }

    /// For a clone, which the map knows by its original's address.
    pub fn advertised_as(self, address: &str) -> Self {
        Self { advertised: address.into(), ..self }
    }

    /// Later calls go on a new connection.
    pub fn reconnect(&self) -> Result<()> {
        *self.grpc.lock() = connect(&self.address, &self.settings)?;
        Ok(())
    }

    fn grpc(&self) -> Grpc {
        self.grpc.lock().clone()
    }

    pub async fn call(&self, request: Request, options: CallOptions) -> Response {
        let mut grpc = self.grpc();
        let call = pb::Call::from(Call { correlation_id: 0, options, request });
        let exchange = async {
            let options = call.options;
            let answer = match call.request? {
                pb::call::Request::Describe(_)
                | pb::call::Request::TermOfPartition(_)
                | pb::call::Request::Group(_)
                | pb::call::Request::AlterCluster(_) => {
                    return None;
                }
                pb::call::Request::Inspect(id) => {
                    grpc.inspect(pb::InspectRequest { id: Some(id), options }).await
                }
                pb::call::Request::Cancel(id) => {
                    grpc.cancel(pb::CancelRequest { id: Some(id), options }).await
                }
                pb::call::Request::SnapshotStep(_) | pb::call::Request::TransactionStep(_) => {
                    return None;
                }
                pb::call::Request::Scan(scan) => {
                    grpc.scan(pb::ScanRequest { scan: Some(scan), options }).await
                }
                pb::call::Request::Batch(batch) => {
                    grpc.batch(pb::BatchRequest { batch: Some(batch), options }).await
                }
                pb::call::Request::Get(key) => {
                    grpc.get(pb::GetRequest { key: Some(key), options }).await
                }
                pb::call::Request::EndOffset(of) => {
                    grpc.end_offset(pb::EndOffsetRequest { partition: Some(of), options }).await
                }
            };
            Some(CallResponse::try_from(from_result(answer).ok()?).ok()?.response.ignoring_replay())
        };
        let response = timeout(options.timeout + GRACE, exchange).await;
        response.ok().flatten().unwrap_or(Response::Unknown(UnknownOutcome::Interrupted))
    }

    /// Sends the calls on one pipeline, and returns the responses that come in time.
    pub async fn pipeline(
        &self,
        requests: &[pb::call::Request],
        options: CallOptions,
    ) -> Vec<Response> {
        let calls = Vec::from_iter((1..).zip(requests).map(|(correlation_id, request)| pb::Call {
            correlation_id,
            options: Some(options.into()),
            request: Some(request.clone()),
        }));
        let mut responses = Vec::new();
        let exchange = async {
            let mut answers = self.grpc().pipeline(stream::iter(calls)).await?.into_inner();
            while let Some(answer) = answers.message().await? {
                responses.push(CallResponse::try_from(answer)?.response);
            }
            anyhow::Ok(())
        };
        _ = timeout(options.timeout + GRACE, exchange).await;
        responses
    }

    pub async fn fetch(&self, request: pb::FetchRequest) -> Result<pb::fetch_response::Result> {
        let response = timeout(CALL_TIMEOUT, self.grpc().fetch(request)).await??;
        response.into_inner().result.context("an empty answer")
    }

    pub async fn tail(&self, request: pb::TailRequest) -> Result<tonic::Streaming<pb::Push>> {
        Ok(timeout(CALL_TIMEOUT, self.grpc().tail(request)).await??.into_inner())
    }

    /// Fails, and connects again, if the connection leads to another node.
    pub async fn status(&self) -> Result<NodeStatus> {
        let status = timeout(CALL_TIMEOUT, self.grpc().node_status(pb::Unit {})).await??;
        let status = NodeStatus::from(status.into_inner());
        if *self.member.lock() != Some(status.node) {
            let address = self.address_of(status.node).await?;
            if address != self.advertised {
                self.reconnect()?;
                bail!("node {} of {address} answers at {}", status.node, self.address);
            }
            *self.member.lock() = Some(status.node);
        }
        Ok(status)
    }

    async fn address_of(&self, node: NodeId) -> Result<String> {
        let request = pb::DescribeRequest { known_version: 0 };
        let description = timeout(CALL_TIMEOUT, self.grpc().describe(request)).await??;
        let members = description.get_ref().decoded_map()?.context("the node has no map")?.members;
        let member = members.into_iter().find(|it| it.node == node.0);
        Ok(member.context("the node is not in its own map")?.address)
    }
}

fn connect(address: &str, settings: &ClientBuilder) -> Result<Grpc> {
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?
        .connect_timeout(Duration::from_secs(1))
        .http2_keep_alive_interval(Duration::from_secs(1))
        .keep_alive_timeout(2 * CALL_TIMEOUT);
    Ok(settings.grpc(&endpoint))
}

/// Those of a decoded page, just as the node gave them.
pub fn events(page: pb::Page) -> Vec<Stamped> {
    let stamp = |r: pb::Record| (r.offset, r.time_ms, r.event.unwrap_or_default().into());
    page.records.into_iter().map(stamp).collect()
}
