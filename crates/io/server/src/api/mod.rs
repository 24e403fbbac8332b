//! The gRPC service of `proto/`. Refusals and doubts are answers, and never gRPC errors.

mod activity;
mod status;
mod acceptor;
mod calls;
mod framed;
mod groups;
mod grpc_health;
mod grpc_login;
mod grpc_memory;
mod http;
mod kafka;
mod lag;
mod pipeline;
mod grpc_service;
mod grpc_pipeline;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use futures::TryStreamExt;
use kore_budget::ClientMemory;
use kore_model::NotAttempted;
use kore_wire::MESSAGE_BYTES_MAX;
use kore_wire::pb::kore_server::KoreServer;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tonic::service::Routes;
use tonic::transport::Server;
use tonic_health::pb::health_server::HealthServer;
use tower::layer::layer_fn;

use self::acceptor::AcceptedSocket;
use self::grpc_health::HealthService;
use self::grpc_login::{Authenticated, GrpcSocket};
use self::grpc_memory::{EvictableSocket, MeteredService};
use self::lag::LagCache;
use self::grpc_service::GrpcService;
use crate::disk::gauges::ResourceGauges;
use crate::fanout::Fanout;
use crate::peer::forwarder::Forwarder;
use crate::shared::inbox::{BUSY, RequestCost};
use crate::shared::node::Node;
pub use self::framed::FramedServer;
pub use self::groups::GroupService;
pub use self::http::{HttpGateway, HttpSettings};
pub use self::kafka::KafkaBackend;

/// For requests that have a task of their own: all but a pipeline's `direct` calls.
const TASK_BYTES_MAX: usize = 64 << 20;
/// Under a small memory limit. There is still room for the largest message.
const TASK_BYTES_MIN: usize = MESSAGE_BYTES_MAX + (1 << 20);
/// How often senders that have stalled are looked for.
const EXPIRY_PERIOD: Duration = Duration::from_secs(1);
/// On one connection.
const STREAMS_MAX: u32 = 1024;
/// Beyond this, the door waits.
const ACCEPT_QUEUE_MAX: usize = 1024;

pub struct Api {
    node: Arc<Node>,
    runtime: Handle,
    task_bytes: Arc<Semaphore>,
    pub memory: ClientMemory,
    /// For answers that were copied from another node, on their way to their connections.
    forwarded_bytes: Arc<Semaphore>,
    pub groups: Arc<GroupService>,
    forwarder: Arc<Forwarder>,
    pub fanout: Arc<Fanout>,
    pub gauges: Arc<ResourceGauges>,
    lags: LagCache,
}

/// A request's part of [`TASK_BYTES_MAX`], for as long as it is kept.
struct TaskPermit {
    cost: RequestCost,
    _permit: OwnedSemaphorePermit,
}

/// Takes clients' connections from the door.
pub struct ClientAcceptor {
    api: Arc<Api>,
    admitted: AtomicUsize,
    grpc: mpsc::Sender<AcceptedSocket>,
}

impl Api {
    pub fn new(
        node: Arc<Node>,
        forwarder: Arc<Forwarder>,
        fanout: Arc<Fanout>,
        gauges: Arc<ResourceGauges>,
        runtime: Handle,
        memory: ClientMemory,
    ) -> Arc<Self> {
        let task_bytes =
            Arc::new(Semaphore::new(memory.pool_bytes(TASK_BYTES_MIN, TASK_BYTES_MAX)));
        let forwarded_bytes = Arc::new(Semaphore::new(memory.responses.limit()));
        let groups = GroupService::new(node.clone(), gauges.clone(), runtime.clone(), &memory);
        let lags = LagCache::default();
        Arc::new(Self {
            node,
            runtime,
            task_bytes,
            memory,
            forwarded_bytes,
            groups,
            forwarder,
            fanout,
            gauges,
            lags,
        })
    }

    /// Serves every connection that comes to the entrance.
    pub fn open(self: Arc<Self>) -> ClientAcceptor {
        let service =
            KoreServer::new(GrpcService(self.clone())).max_decoding_message_size(MESSAGE_BYTES_MAX);
        let node = self.node.clone();
        let services = self.standard_services().add_service(Authenticated::new(&node, service));
        let (grpc, mut accepted) = mpsc::channel::<AcceptedSocket>(ACCEPT_QUEUE_MAX);
        let sockets = futures::stream::poll_fn(move |cx| {
            let open = |(socket, from, login): AcceptedSocket| {
                socket.into_tokio().map(|it| GrpcSocket::new(it, from, login, node.clone()))
            };
            accepted.poll_recv(cx).map(|arrival| arrival.map(open))
        });
        let memory = self.memory.clone();
        let sockets = sockets.try_filter_map(move |socket| {
            let socket = memory.connection_slot().map(|slot| EvictableSocket::new(socket, slot));
            std::future::ready(Ok(socket))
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
        ClientAcceptor { api: self, admitted: 0.into(), grpc }
    }

    /// gRPC's health checks, and reflection in both the versions that tools ask for.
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

    fn reserve_task(&self, cost: RequestCost) -> Result<TaskPermit, NotAttempted> {
        let permit =
            self.task_bytes.clone().try_acquire_many_owned(cost.0 as u32).map_err(|_| BUSY)?;
        Ok(TaskPermit { cost, _permit: permit })
    }
}

async fn expire_stalled_senders(memory: ClientMemory) {
    loop {
        tokio::time::sleep(EXPIRY_PERIOD).await;
        memory.requests.expire();
    }
}
