//! Plays a cluster's nodes on loopback, for cases that need many nodes or exact answers. Every get finds
//! nothing, and every batch commits, unless the case has other answers.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange, MetadataProposal,
};
use kore_model::{
    NodeId, PartitionId, RaftGroupId, Receipt, Request, Response, Retention, Share, Ticket,
    WriteResult,
};
use kore_sdk_tests::messages::Key;
use kore_wire::{CallResponse, ClusterDescription, PipelineRequest, framed, pb, pushes};
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::proxy::read_opening;
use super::relay_tail;
use crate::driver::{Access, Driver, Library};

/// Each leads one Raft group.
pub const NODES: u32 = 12;
/// The partition of all gets that [`FastGets`] answers.
pub const CONFIRMED_PARTITION: PartitionId = PartitionId(0);
/// It has one partition, whose tails [`relay_tail::answer`] serves.
pub const STREAM: &str = "payments";

pub struct ScriptedCluster {
    map: Arc<ClusterMap>,
    /// While this is set, every connection is closed at once.
    pub is_resetting: watch::Sender<bool>,
    pub dials: Mutex<Vec<(Instant, NodeId)>>,
    /// These go ahead of every response.
    pub shares: Mutex<Vec<(RaftGroupId, Share)>>,
    /// The responses to the next calls. The last stays.
    pub answers: Mutex<Vec<Response>>,
    /// The ticket of each get and batch that has come.
    pub tickets: Mutex<Vec<Option<Ticket>>>,
    /// While this is set, the nodes invite gets in one round trip.
    pub fast_gets: Mutex<Option<FastGets>>,
}

/// Gives the node's response, if any, in a get of the partition whose replicas are these.
pub type Reply = fn(node: NodeId, replicas: &[NodeId]) -> Option<Response>;

/// How the leader and the followers respond to a get that its client confirms.
#[derive(Clone, Copy)]
pub struct FastGets {
    pub leader: Reply,
    pub follower: Reply,
    /// How many such gets have come.
    pub count: usize,
}

/// Runs the case for each library, on a cluster of its own.
pub async fn for_each(
    libraries: &[Library],
    title: &str,
    case: impl AsyncFn(&ScriptedCluster, &Driver) -> Result<()>,
) -> Result<()> {
    let run = async |library| {
        let cluster = ScriptedCluster::start().await?;
        let servers = vec![cluster.map.members[&NodeId(1)].address.clone()];
        case(&cluster, &Driver::start(library, &Access { servers, login: None }).await?).await
    };
    let failures = join_all(libraries.iter().map(async |library| {
        let error = run(library).await.err()?;
        Some(format!("{} fails the case: {title}: {error:#}", library.name))
    }));
    let failures = Vec::from_iter(failures.await.into_iter().flatten());
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("in every library, {title}");
    Ok(())
}

impl ScriptedCluster {
    async fn start() -> Result<Arc<Self>> {
        let (mut listeners, mut members) = (Vec::new(), Vec::new());
        for disk in 1..=NODES {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let address = listener.local_addr()?.to_string();
            members.push(ClusterMember::new(DiskId(disk.into()), address, ""));
            listeners.push(listener);
        }
        let (partitions, raft_groups) = (2 * NODES, Some(NODES));
        let settings =
            ClusterSettings { partitions, raft_groups, nodes: NODES, ..ClusterSettings::default() };
        let mut map = ClusterMap::bootstrap(ClusterId(1), settings, members);
        let (name, retention) = (STREAM.into(), Retention::default());
        let change = MetadataChange::CreateStream { name, partitions: Some(1), retention };
        map.apply(MetadataProposal::new(1, change))?;
        let cluster = Arc::new(Self {
            map: map.into(),
            is_resetting: <_>::default(),
            dials: <_>::default(),
            shares: <_>::default(),
            answers: <_>::default(),
            tickets: <_>::default(),
            fast_gets: <_>::default(),
        });
        for (listener, node) in listeners.into_iter().zip((1..).map(NodeId)) {
            let cluster = cluster.clone();
            tokio::spawn(async move {
                while let Ok((socket, _)) = listener.accept().await {
                    cluster.dials.lock().push((Instant::now(), node));
                    let (cluster, mut reset) = (cluster.clone(), cluster.is_resetting.subscribe());
                    tokio::spawn(async move {
                        tokio::select! {
                            biased;
                            _ = reset.wait_for(|it| *it) => {}
                            _ = cluster.serve(node, socket) => {}
                        }
                    });
                }
            });
        }
        Ok(cluster)
    }

    /// Endless different keys of the partition.
    pub fn keys(&self, partition: u32) -> impl Iterator<Item = Key> {
        let is_there = move |key: &String| {
            self.map.catalog.partition_of_key(key.as_bytes()) == PartitionId(partition)
        };
        let keys = (0_u64..).map(|it| it.to_string()).filter(is_there);
        keys.map(|key| Key { table: "orders".into(), key, routing_key: None })
    }

    fn replicas(&self, partition: PartitionId) -> &[NodeId] {
        &self.map.placement(self.map.group_of(partition)).expect("all are placed").replicas
    }

    fn answer(&self, request: &Request) -> Response {
        match (&mut *self.answers.lock(), request) {
            (answers, _) if answers.len() > 1 => answers.remove(0),
            (answers, _) if answers.len() == 1 => answers[0].clone(),
            (_, Request::Batch(batch)) => {
                let writes = vec![WriteResult::Version(kore_model::Version(1)); batch.writes.len()];
                Response::Final(Ok(Receipt { writes, ..Receipt::default() }))
            }
            _ => Response::Row(None),
        }
    }

    fn describe(&self, node: NodeId) -> pb::ClusterDescription {
        let (cluster, map) = (self.map.cluster, Some(self.map.clone()));
        ClusterDescription { cluster, node, map, leaders: Vec::new(), time: None }
            .encode(self.map.layout())
    }

    /// The Rust library asks its seed so.
    async fn describe_by_grpc(&self, node: NodeId, socket: TcpStream) -> Result<()> {
        let mut connection = h2::server::handshake(socket).await?;
        while let Some((_request, mut respond)) = connection.accept().await.transpose()? {
            // The first byte says that the message is not compressed.
            let (mut message, mut trailers) = (vec![0], http::HeaderMap::new());
            framed::put_message(&self.describe(node), &mut message);
            trailers.insert("grpc-status", 0.into());
            let mut body = respond.send_response(http::Response::new(()), false)?;
            body.send_data(message.into(), false)?;
            body.send_trailers(trailers)?;
        }
        Ok(())
    }

    async fn serve_tail(&self, node: NodeId, socket: TcpStream) -> Result<()> {
        let (mut requests, mut pushes) = framed::split::<pb::TailRequest, pb::Push>(socket);
        let Some(request) = requests.next().await else { return Ok(()) };
        let (push, stays) = relay_tail::answer(&self.map, node, &request?.try_into()?);
        pushes.send(push.into()).await?;
        if stays {
            requests.next().await;
        }
        Ok(())
    }

    async fn serve(&self, node: NodeId, mut socket: TcpStream) -> Result<()> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        socket.peek(&mut first).await?;
        if first == *b"P" {
            return self.describe_by_grpc(node, socket).await;
        }
        if read_opening(&mut socket).await?.ends_with(&pushes::MAGIC) {
            return self.serve_tail(node, socket).await;
        }
        let (mut calls, mut responses) = framed::split::<pb::Call, pb::CallResponse>(socket);
        while let Some(call) = calls.next().await {
            let has_spare_capacity = Some(self.fast_gets.lock().is_some());
            let (correlation_id, response) = match call?.into() {
                PipelineRequest::Describe { correlation_id, .. } => {
                    let description = Box::new(self.describe(node));
                    let response = Some(pb::call_response::Response::Description(description));
                    let response = pb::CallResponse { correlation_id, response, ..<_>::default() };
                    responses.send(pb::CallResponse { has_spare_capacity, ..response }).await?;
                    continue;
                }
                PipelineRequest::Term { correlation_id, partition } => {
                    let script = *self.fast_gets.lock();
                    (
                        correlation_id,
                        script.and_then(|it| (it.follower)(node, self.replicas(partition))),
                    )
                }
                PipelineRequest::Call(call) if call.options.unconfirmed => {
                    let script = self.fast_gets.lock().as_mut().map(|it| {
                        it.count += 1;
                        it.leader
                    });
                    let replicas = self.replicas(CONFIRMED_PARTITION);
                    (call.correlation_id, script.and_then(|leader| leader(node, replicas)))
                }
                PipelineRequest::Call(call) => {
                    self.tickets.lock().push(call.options.ticket);
                    let (response, mut shares) = (self.answer(&call.request), Vec::new());
                    framed::put_shares(self.shares.lock().clone(), &mut shares);
                    responses.get_mut().write_all(&shares).await?;
                    (call.correlation_id, Some(response))
                }
                PipelineRequest::AlterCluster { correlation_id, .. } => {
                    (correlation_id, Some(Response::Changed { map_version: self.map.version }))
                }
                _ => continue,
            };
            if let Some(response) = response {
                let response = CallResponse { correlation_id, generated_id: None, response }.into();
                responses.send(pb::CallResponse { has_spare_capacity, ..response }).await?;
            }
        }
        Ok(())
    }
}
