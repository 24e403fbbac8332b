//! One gRPC connection to one node, with the model's types. It never retries.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use hyper_util::rt::TokioIo;
use kore_control::{Token, User};
use kore_model::group::GroupResult;
use kore_model::{Invalid, Name, NotAttempted, Response, Scan};
use kore_tls::MaybeTlsStream;
use kore_wire::pb::kore_client::KoreClient;
use kore_wire::{
    AlterCluster, CallOptions, CallResponse, ClusterDescription, Fetch, GroupCall, GroupList,
    MESSAGE_BYTES_MAX, NodeStatus, Page, pb, status,
};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::io::InspectReader;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tonic::{Code, Status};

use super::{ClientCredentials, ConnectTarget, connect, fail_when_silent, maps};
use crate::Error;

/// It is twice the longest that a coordinator holds a heartbeat.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// One frame of HTTP/2. Fewer bytes may be only the answers to small requests.
const PROGRESS_BYTES: usize = 16 << 10;

/// A gRPC client whose methods translate their requests and responses.
#[derive(Clone, Debug)]
pub struct GrpcClient {
    address: Arc<str>,
    grpc: Grpc,
    bearer: Bearer,
    received_bytes: Arc<AtomicUsize>,
    /// When the first request since the last response was made.
    awaited_since: Arc<Mutex<Option<Instant>>>,
}

/// The generated gRPC client, with a client's TLS and token.
pub type Grpc = KoreClient<InterceptedService<Channel, Bearer>>;

/// Adds the token, if there is one, to each request.
#[derive(Clone, Debug)]
pub struct Bearer(Arc<ClientCredentials>);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: tonic::Request<()>) -> Result<tonic::Request<()>, Status> {
        let header = |token: Token| format!("Bearer {}", token.expose()).parse().ok();
        if let Some::<AsciiMetadataValue>(mut value) = self.0.token().and_then(header) {
            value.set_sensitive(true);
            request.metadata_mut().insert("authorization", value);
        }
        Ok(request)
    }
}

impl Bearer {
    /// Sends a request that its caller retries. If the token is refused, and its file has another by
    /// then, the request only crossed a rotation, and is worth a retry.
    async fn across_rotation<T>(
        &self,
        request: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let before = self.0.token();
        request.await.map_err(|refusal| {
            match refusal.code() == Code::Unauthenticated && self.0.token() != before {
                true => status::to_status(NotAttempted::Unavailable { partition: None }),
                false => refusal,
            }
        })
    }
}

impl ConnectTarget {
    pub fn grpc(&self, channel: Channel) -> Grpc {
        let bearer = Bearer(self.credentials.clone());
        KoreClient::with_interceptor(channel, bearer).max_decoding_message_size(MESSAGE_BYTES_MAX)
    }
}

/// The connector through which gRPC opens its sockets.
impl tower::Service<Uri> for ConnectTarget {
    type Response = TokioIo<MaybeTlsStream>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: Uri) -> Self::Future {
        let target = self.clone();
        Box::pin(async move {
            let socket = connect(&target, &[]).await?;
            fail_when_silent(socket.tcp(), false).map(|()| TokioIo::new(socket))
        })
    }
}

impl GrpcClient {
    pub async fn open(target: &ConnectTarget) -> Result<Self, Error> {
        let (address, received_bytes) = (&*target.address, Arc::<AtomicUsize>::default());
        let counter = received_bytes.clone();
        let socket = tower::ServiceExt::<Uri>::map_response(
            target.clone(),
            move |socket: TokioIo<MaybeTlsStream>| {
                let count = move |bytes: &[u8]| _ = counter.fetch_add(bytes.len(), Relaxed);
                TokioIo::new(InspectReader::new(socket.into_inner(), count))
            },
        );
        let connect = async {
            let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
            endpoint.connect_with_connector(socket).await
        };
        let channel = connect.await.map_err(|error| unreachable(address, &error))?;
        Ok(Self {
            address: address.into(),
            grpc: target.grpc(channel),
            bearer: Bearer(target.credentials.clone()),
            received_bytes,
            awaited_since: Arc::default(),
        })
    }

    pub(crate) fn expect_response(&self) {
        self.awaited_since.lock().get_or_insert_with(Instant::now);
    }

    /// Whether the network may have dropped this one connection.
    pub(crate) fn is_silent(&self) -> bool {
        self.awaited_since.lock().is_some_and(|since| since.elapsed() > SILENCE_MAX)
    }

    /// Waits for a response on this connection, and gives up only after a `period` in which no data has come.
    pub(crate) async fn until_silent<T>(
        &self,
        period: Duration,
        response: impl Future<Output = T>,
    ) -> Option<T> {
        let mut response = pin!(response);
        loop {
            let before = self.received_bytes.load(Relaxed);
            let outcome = tokio::time::timeout(period, &mut response).await.ok();
            if outcome.is_some()
                || self.received_bytes.load(Relaxed).wrapping_sub(before) < PROGRESS_BYTES
            {
                return outcome;
            }
        }
    }

    pub async fn fetch(mut self, fetch: Fetch) -> Result<Result<Page, NotAttempted>, Error> {
        let response =
            self.bearer.across_rotation(self.grpc.fetch(pb::FetchRequest::from(fetch))).await;
        match self.received(response) {
            Err(Error::NotAttempted(reason)) => Ok(Err(reason)),
            page => self.translate(Ok(page?)),
        }
    }

    pub async fn scan(mut self, scan: Scan, options: CallOptions) -> Result<Response, Error> {
        let request = pb::ScanRequest { scan: Some(scan.into()), options: Some(options.into()) };
        let response = self.grpc.scan(request).await;
        self.translate(status::from_result(response)).map(|it: CallResponse| it.response)
    }

    pub async fn alter_cluster(mut self, request: AlterCluster) -> Result<Response, Error> {
        let response = self
            .bearer
            .across_rotation(self.grpc.alter_cluster(pb::AlterClusterRequest::from(request)))
            .await;
        self.translate(status::from_result(response)).map(|it: CallResponse| it.response)
    }

    pub async fn group(mut self, call: GroupCall) -> Result<GroupResult, Error> {
        let response =
            self.bearer.across_rotation(self.grpc.group(pb::GroupRequest::from(call))).await;
        match self.received(response) {
            Err(Error::NotAttempted(reason)) => Ok(Err(reason.into())),
            response => self.translate(Ok(response?)),
        }
    }

    pub async fn list_users(mut self) -> Result<BTreeMap<Name, User>, Error> {
        let list = self.grpc.list_users(pb::Unit {}).await;
        self.translate(Ok(self.received(list)?))
    }

    pub async fn list_groups(mut self, options: CallOptions) -> Result<GroupList, Error> {
        let request = pb::ListGroupsRequest { options: Some(options.into()) };
        let list = self.grpc.list_groups(request).await;
        self.translate(Ok(self.received(list)?))
    }

    pub async fn describe(mut self, known_version: u64) -> Result<ClusterDescription, Error> {
        let description = self.grpc.describe(pb::DescribeRequest { known_version }).await;
        self.translate(Ok(self.received(description)?)).map(maps::share)
    }

    pub async fn node_status(mut self) -> Result<NodeStatus, Error> {
        let status = self.grpc.node_status(pb::Unit {}).await;
        self.received(status).map(Into::into)
    }

    pub async fn node_sizes(mut self) -> Result<kore_wire::NodeSizes, Error> {
        let sizes = self.grpc.node_sizes(pb::Unit {}).await;
        self.received(sizes).map(Into::into)
    }

    pub async fn node_activity(mut self) -> Result<pb::NodeActivity, Error> {
        let activity = self.grpc.node_activity(pb::Unit {}).await;
        self.received(activity)
    }

    pub async fn trust_disk(mut self, original_is_gone: bool) -> Result<(), Error> {
        let done = self.grpc.trust_disk(pb::TrustDiskRequest { original_is_gone }).await;
        self.received(done).map(|pb::Unit {}| ())
    }

    pub async fn rebuild(mut self, request: pb::RebuildRequest) -> Result<(), Error> {
        let done = self.grpc.rebuild(request).await;
        self.received(done).map(|pb::Unit {}| ())
    }

    pub async fn list_unsettled(
        mut self,
        request: pb::ListUnsettledRequest,
    ) -> Result<pb::UnsettledList, Error> {
        let list = self.grpc.list_unsettled(request).await;
        self.received(list)
    }

    pub async fn accept_clocks(mut self, after_pause: bool) -> Result<bool, Error> {
        let response = self.grpc.accept_clocks(pb::AcceptClocksRequest { after_pause }).await;
        self.received(response).map(|it| !it.refused)
    }

    pub async fn upgrade(
        mut self,
        request: pb::UpgradeRequest,
    ) -> Result<pb::UpgradeStatus, Error> {
        let status = self.grpc.upgrade(request).await;
        self.received(status)
    }

    pub async fn backup(mut self, body: Bytes) -> Result<Bytes, Error> {
        let response = self.grpc.backup(pb::BackupMessage { body }).await;
        self.received(response).map(|response| response.body)
    }

    /// Connects, makes one request and disconnects.
    pub async fn ask<T, F: Future<Output = Result<T, Error>>>(
        target: ConnectTarget,
        timeout: Duration,
        request: impl FnOnce(Self) -> F,
    ) -> Result<T, Error> {
        let response = async { request(Self::open(&target).await?).await };
        tokio::time::timeout(timeout, response).await.map_err(|_| Error::Unreachable {
            address: target.address.clone(),
            why: format!("it said nothing for {timeout:?}"),
        })?
    }

    fn received<M>(&self, response: Result<tonic::Response<M>, Status>) -> Result<M, Error> {
        *self.awaited_since.lock() = None;
        response.map(tonic::Response::into_inner).map_err(|status| {
            status::from_status(&status)
                .map_or_else(|| unreachable(&self.address, &status), Into::into)
        })
    }

    /// Translates a response. An invalid one counts as no response, and never as "not attempted".
    fn translate<M, T>(&self, message: Result<M, Status>) -> Result<T, Error>
    where
        T: TryFrom<M, Error = Invalid>,
    {
        *self.awaited_since.lock() = None;
        let message = message.map_err(|status| unreachable(&self.address, &status))?;
        message.try_into().map_err(|invalid| unreachable(&self.address, &invalid))
    }
}

/// The error names the root cause, because the errors that wrap it say little.
pub fn unreachable(address: &str, error: &(dyn std::error::Error + 'static)) -> Error {
    let cause = std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error);
    Error::Unreachable { address: address.into(), why: cause.to_string() }
}
