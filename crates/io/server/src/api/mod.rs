//! The client-facing side of a node: the framed protocol, gRPC, HTTP and the Kafka broker's
//! backend.
//!
//! [`acceptor`] logs a connection in and hands it to its protocol. A request then takes one of two
//! paths:
//!
//! - A `direct` call on a [`pipeline`] goes straight to the inbox of its partition's worker. This
//!   is the hot path.
//! - Any other request gets a task ([`calls`]), which may wait for a new name or forward the
//!   request to the leader.
//!
//! Fetches and tails go to [`crate::fanout`], and consumer groups to [`groups`]. A batch that is
//! not attempted, or whose outcome is unknown, gets an ordinary response and not a gRPC error. See
//! `docs/api.md`.

mod acceptor;
mod activity;
mod backup;
mod calls;
mod detours;
mod dormant_groups;
mod forwarded;
mod framed;
mod group_retries;
mod group_start;
mod groups;
mod grpc_health;
mod grpc_login;
mod grpc_memory;
mod grpc_pipeline;
mod grpc_service;
mod http;
mod kafka;
mod key_claims;
mod lag;
mod long_polls;
mod look_ups;
mod merged_scans;
mod named_queues;
mod offset_allowance;
mod offset_bounds;
mod offset_fetches;
mod pattern_matcher;
mod pipeline;
mod sizes;
mod snapshots;
mod status;
mod upgrade;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use kore_budget::{ClientMemory, FairPermit, FairPool};
use kore_model::NotAttempted;
use kore_wire::MESSAGE_BYTES_MAX;
use kore_wire::pb::kore_server::KoreServer;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tonic::service::Routes;
use tonic::transport::Server;
use tonic_health::pb::health_server::HealthServer;
use tower::layer::layer_fn;

use self::acceptor::AcceptedSocket;
use self::backup::BackupService;
use self::detours::ClientDetours;
use self::forwarded::ForwardedRequests;
pub use self::framed::FramedServer;
pub use self::groups::GroupService;
use self::grpc_health::HealthService;
use self::grpc_login::{Authenticated, GrpcSocket};
use self::grpc_memory::{EvictableSocket, MeteredService};
use self::grpc_service::GrpcService;
pub use self::http::{HttpGateway, HttpSettings, parse_http};
pub use self::kafka::KafkaBackend;
use self::key_claims::KeyClaims;
use self::lag::LagCache;
use self::snapshots::SnapshotService;
use crate::disk::gauges::ResourceGauges;
use crate::disk::quick_start::QuickStart;
use crate::fanout::Fanout;
use crate::os::clock;
use crate::os::sockets::DescriptorLimit;
use crate::peer::forwarder::Forwarder;
use crate::security::{PendingLogins, Principal};
use crate::shared::inbox::{BUSY, RequestCost};
use crate::shared::node::Node;

/// The memory for requests that have a task of their own, which is all but a pipeline's `direct`
/// calls.
const TASK_BYTES_MAX: usize = 64 << 20;
/// The same under a small memory limit. The largest message must still fit.
const TASK_BYTES_MIN: usize = MESSAGE_BYTES_MAX + (1 << 20);
/// How often the memory budget looks for clients that have stalled in the middle of a request.
const EXPIRY_PERIOD: Duration = Duration::from_secs(1);
/// The most concurrent HTTP/2 streams on one gRPC connection.
const STREAMS_MAX: u32 = 1024;
/// When this many connections wait for the gRPC server, the acceptor waits too.
const ACCEPT_QUEUE_MAX: usize = 1024;

/// The state that all client protocols share, and the handlers of their requests.
pub struct Api {
    node: Arc<Node>,
    runtime: Handle,
    /// See [`TASK_BYTES_MAX`].
    task_bytes: FairPool,
    /// The memory for fetches that may wait. See [`long_polls`].
    poll_bytes: FairPool,
    forwarded_requests: ForwardedRequests,
    pub memory: ClientMemory,
    /// Bounds the bytes of responses to forwarded calls that are on their way to their connections.
    forwarded_bytes: Arc<Semaphore>,
    pub groups: Arc<GroupService>,
    forwarder: Arc<Forwarder>,
    pub fanout: Arc<Fanout>,
    pub gauges: Arc<ResourceGauges>,
    lags: LagCache,
    key_claims: Arc<KeyClaims>,
    backups: BackupService,
    snapshots: Arc<SnapshotService>,
    index_stamps: look_ups::KnownStamps,
    quick_start: Arc<QuickStart>,
}

/// A request's share of [`TASK_BYTES_MAX`], which is released when this is dropped.
struct TaskPermit {
    cost: RequestCost,
    _permit: FairPermit,
}

/// Takes client connections from the listener, and hands each to its protocol.
pub struct ClientAcceptor {
    api: Arc<Api>,
    /// Counts framed pipelines, to assign them to the shards round-robin.
    admitted: AtomicUsize,
    grpc: mpsc::Sender<AcceptedSocket>,
    pub detours: Arc<ClientDetours>,
}

impl Api {
    pub fn new(
        node: Arc<Node>,
        forwarder: Arc<Forwarder>,
        fanout: Arc<Fanout>,
        gauges: Arc<ResourceGauges>,
        runtime: Handle,
        memory: ClientMemory,
        offsets_retention: Duration,
    ) -> Arc<Self> {
        let task_bytes = FairPool::new(memory.pool_bytes(TASK_BYTES_MIN, TASK_BYTES_MAX));
        let forwarded_bytes = Arc::new(Semaphore::new(memory.responses.limit()));
        let groups = GroupService::new(
            node.clone(),
            forwarder.clone(),
            gauges.clone(),
            runtime.clone(),
            &memory,
            offsets_retention,
        );
        let lags = LagCache::default();
        let key_claims = KeyClaims::new(node.clone(), forwarder.clone(), runtime.clone());
        Arc::new(Self {
            node,
            runtime,
            task_bytes,
            poll_bytes: long_polls::pool(&memory),
            forwarded_requests: ForwardedRequests::default(),
            memory,
            forwarded_bytes,
            groups,
            snapshots: SnapshotService::new(forwarder.clone()),
            forwarder,
            fanout,
            gauges,
            lags,
            key_claims,
            backups: BackupService::default(),
            index_stamps: Default::default(),
            quick_start: Arc::default(),
        })
    }

    /// Starts the gRPC server, and returns the acceptor to which the listener gives client
    /// connections.
    pub fn open(self: Arc<Self>) -> ClientAcceptor {
        let service =
            KoreServer::new(GrpcService(self.clone())).max_decoding_message_size(MESSAGE_BYTES_MAX);
        let node = self.node.clone();
        let services = self.standard_services().add_service(Authenticated::new(&node, service));
        let (grpc, mut accepted) = mpsc::channel::<AcceptedSocket>(ACCEPT_QUEUE_MAX);
        let memory = self.memory.clone();
        let reserve = PendingLogins::with_limit(DescriptorLimit::of_process().for_operators());
        let reserve = Arc::new(reserve);
        let sockets = futures::stream::poll_fn(move |cx| {
            let open = |(socket, from, login, has_room): AcceptedSocket| {
                let (socket, node) = (socket.into_tokio()?, node.clone());
                let socket =
                    GrpcSocket::new(socket, from, login, has_room, node, &memory, &reserve);
                Ok::<_, std::io::Error>(EvictableSocket::new(socket))
            };
            accepted.poll_recv(cx).map(|arrival| arrival.map(open))
        });
        self.runtime.spawn(expire_stalled_senders(self.memory.clone()));
        let memory = self.memory.clone();
        self.runtime.spawn(async move {
            let meter = layer_fn(move |inner| MeteredService { inner, memory: memory.clone() });
            let mut server = Server::builder().max_concurrent_streams(STREAMS_MAX).layer(meter);
            server
                .add_routes(services)
                .serve_with_incoming(sockets)
                .await
                .expect("the service has no settings to fail");
        });
        let detours = ClientDetours::new(self.node.clone(), &self.memory);
        ClientAcceptor { api: self, admitted: 0.into(), grpc, detours }
    }

    /// Builds gRPC's health service, and reflection in both of the versions that tools ask for.
    fn standard_services(self: &Arc<Self>) -> Routes {
        const VALID: &str = "the descriptors were made by the build";
        let reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(kore_wire::DESCRIPTORS)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let (node, health) = (&self.node, HealthServer::new(HealthService(self.clone())));
        Routes::new(Authenticated::new(node, health))
            .add_service(Authenticated::new(node, reflection().build_v1().expect(VALID)))
            .add_service(Authenticated::new(node, reflection().build_v1alpha().expect(VALID)))
    }

    /// Reserves memory for a request's task, or refuses the request as busy.
    fn reserve_task(
        &self,
        principal: &Principal,
        cost: RequestCost,
    ) -> Result<TaskPermit, NotAttempted> {
        let free = self.task_bytes.free().saturating_sub(cost.0);
        self.forwarded_requests.make_room(free, clock::instant);
        let permit = self.task_bytes.take(principal.share(), cost.0).ok_or(BUSY)?;
        Ok(TaskPermit { cost, _permit: permit })
    }
}

async fn expire_stalled_senders(memory: ClientMemory) {
    loop {
        tokio::time::sleep(EXPIRY_PERIOD).await;
        memory.requests.expire();
    }
}
