//! A link is the dispatcher's connection to one node. It is a framed pipeline, which carries calls
//! and metadata refreshes. Other requests are rare, and use gRPC on a second connection that is
//! opened when needed.
//!
//! A link's pipeline never reconnects. Once the link has reported a failure it must be dropped, and
//! its later reports ignored. The second connection may fail alone, and is then opened again.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kore_model::{Instant, NotAttempted, PartitionId, RaftGroupId, Request, Response, Share};
use kore_wire::framed::MAGIC;
use kore_wire::{AlterCluster, Call, ClusterDescription, Leadership};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::readers::Reading;
use super::send_queue::{CallSender, QueuedMessage};
use super::{AbortOnDrop, ConnectTarget, GrpcClient, log_in};
use crate::policy::PrefetchDepth;

const QUEUED_CHANGES_MAX: usize = 1 << 10;

/// What a link tells the driver. Each case becomes the dispatcher's input of the same name.
#[derive(Debug)]
pub enum LinkReport {
    Responded {
        correlation_id: u64,
        response: Response,
    },
    Described(ClusterDescription),
    LeaderUpdates(Vec<Leadership>),
    HotPartitions(Vec<PartitionId>),
    Shares(Vec<(RaftGroupId, Share)>),
    Capacity {
        has_spare: bool,
    },
    Heard,
    /// The connection failed. What was sent on it may have arrived.
    Broken,
    /// The connection was never made, so nothing was sent.
    Unreachable,
    /// The node refused the login, so nothing was sent.
    LoginRefused(NotAttempted),
}

/// Takes a link's reports.
pub trait LinkOwner: Send + Sync + 'static {
    fn report(&self, report: LinkReport);

    /// Begins to load what a report will need. It never waits.
    fn prefetch(&self, _: PrefetchDepth) {}
}

#[cfg(test)]
impl<F: Fn(LinkReport) + Send + Sync + 'static> LinkOwner for F {
    fn report(&self, report: LinkReport) {
        self(report);
    }
}

/// The connections to one node, and the task that serves them.
#[derive(Debug)]
pub struct Link {
    is_tls: bool,
    grpc: Arc<LazyGrpc>,
    sender: CallSender,
    changes: mpsc::Sender<(u64, AlterCluster)>,
    _task: AbortOnDrop,
}

/// One attempt to open the gRPC connection, which begins when it is first awaited.
type Grpc = Shared<BoxFuture<'static, Option<GrpcClient>>>;

/// The gRPC connection. Once open, it reconnects by itself.
#[derive(Debug)]
struct LazyGrpc {
    target: ConnectTarget,
    attempt: Mutex<Option<Grpc>>,
}

impl LazyGrpc {
    /// Returns the last attempt, or a new one if that has failed or its connection has gone silent. The
    /// requests on that connection go on, since they may only be slow.
    fn get(&self) -> Grpc {
        let mut attempt = self.attempt.lock();
        attempt.take_if(|it| match it.peek() {
            Some(Some(connection)) => connection.is_silent(),
            failed => failed.is_some(),
        });
        let open = || {
            let target = self.target.clone();
            async move { GrpcClient::open(&target).await.ok().inspect(GrpcClient::expect_response) }
                .boxed()
                .shared()
        };
        let attempt = attempt.get_or_insert_with(open);
        attempt.peek().into_iter().flatten().for_each(GrpcClient::expect_response);
        attempt.clone()
    }
}

impl Link {
    pub fn open(target: ConnectTarget, owner: impl LinkOwner + Clone) -> Self {
        let (changes, queued_changes) = mpsc::channel(QUEUED_CHANGES_MAX);
        let (pipeline, is_tls) = (target.clone(), target.credentials.connector.is_tls());
        let grpc = Arc::new(LazyGrpc { target, attempt: Mutex::default() });
        let sender = CallSender::default();
        let (grpc_for_changes, queue_to_drain) = (grpc.clone(), sender.queue.clone());
        let task = AbortOnDrop::spawn(async move {
            let socket = match log_in(&pipeline, &MAGIC).await {
                Ok(Ok(socket)) => socket,
                Ok(Err(reason)) => return owner.report(LinkReport::LoginRefused(reason)),
                Err(_) => return owner.report(LinkReport::Unreachable),
            };
            let (reader, writer) = socket.into_split();
            let _reading = Reading::start(reader, owner.clone());
            tokio::select! {
                biased;
                _ = queue_to_drain.drain(writer) => {}
                _ = send_changes(grpc_for_changes, queued_changes, &owner) => {}
            }
            owner.report(LinkReport::Broken);
        });
        Self { is_tls, grpc, sender, changes, _task: task }
    }

    /// If the link is still logging in, drops its queued calls and returns true, and the caller
    /// keeps the link. A node that all its clients connect to at once is slow at TLS handshakes,
    /// and would never finish if each client gave up and began again. The login has its own
    /// timeouts.
    pub fn keep_logging_in(&self) -> bool {
        self.is_tls && self.sender.queue.clear_if_unconnected()
    }

    /// Returns the connection for requests that bypass the dispatcher.
    pub fn grpc(&self) -> Grpc {
        self.grpc.get()
    }

    /// Sends a call. Like the methods below, it returns a report at once if the queue is full.
    pub fn call(&mut self, now: Instant, call: Call<Arc<Request>>) -> Option<LinkReport> {
        let correlation_id = call.correlation_id;
        self.sender.send(now, QueuedMessage::Call(call)).err().map(|_| busy(correlation_id))
    }

    pub fn ask_term(
        &mut self,
        now: Instant,
        correlation_id: u64,
        partition: PartitionId,
    ) -> Option<LinkReport> {
        self.sender
            .send(now, QueuedMessage::AskTerm { correlation_id, partition })
            .err()
            .map(|_| busy(correlation_id))
    }

    pub fn alter_cluster(&self, correlation_id: u64, request: AlterCluster) -> Option<LinkReport> {
        self.changes.try_send((correlation_id, request)).err().map(|_| busy(correlation_id))
    }

    pub fn refresh_metadata(&mut self, now: Instant, known_version: u64) -> Option<LinkReport> {
        self.sender
            .send(now, QueuedMessage::RefreshMetadata { known_version })
            .err()
            .map(|_| LinkReport::Broken)
    }
}

fn busy(correlation_id: u64) -> LinkReport {
    let response = Response::NotAttempted(NotAttempted::Busy { retry_after: Duration::ZERO });
    LinkReport::Responded { correlation_id, response }
}

/// Sends metadata changes over gRPC. It ends when one gets no response.
async fn send_changes(
    grpc: Arc<LazyGrpc>,
    mut changes: mpsc::Receiver<(u64, AlterCluster)>,
    owner: &impl LinkOwner,
) -> Option<()> {
    let send = |(correlation_id, request)| {
        let grpc = grpc.get();
        async move {
            Some(LinkReport::Responded {
                correlation_id,
                response: grpc.await?.alter_cluster(request).await.ok()?,
            })
        }
    };
    let mut open = FuturesUnordered::new();
    loop {
        tokio::select! {
            change = changes.recv() => open.push(send(change?)),
            Some(response) = open.next() => owner.report(response?),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn a_grpc_connection_that_was_refused_is_opened_again() {
        // The port is ours, but refuses connections until the socket listens.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let link = Link::open(ConnectTarget::any(&address, Arc::default()), |_| {});
        assert!(link.grpc().await.is_none());
        let _listener = socket.listen(8).unwrap();
        assert!(link.grpc().await.is_some());
    }
}
