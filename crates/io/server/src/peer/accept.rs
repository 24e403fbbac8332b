//! The accepting side of a connection between nodes. It answers the handshake. It then gives a
//! shards' connection to its channel, or reads a system worker's connection to its end.

use std::io;
use std::time::Duration;

use futures::future::join_all;
use kore_control::{ClusterMap, DiskId, MetadataChange, MetadataProposal};
use kore_model::Response;
use kore_node::{Envelope, Epoch, EpochOrder, Input, Job, LinkEvent, WorkerId};
use kore_tls::MaybeTlsStream;
use tokio::time::timeout;
use tracing::warn;

use super::callers::CallerLog;
use super::dial::post_accepted_before;
use super::handshake::{
    self, ConnectionPurpose, DialerInfo, GroupCopy, Hello, HelloResponse, Order,
};
use super::{Peers, reset_on_close};
use crate::cluster::node_info::NodeInfo;
use crate::os::clock;
use crate::security::{Security, describe_change};
use crate::shared::inbox::RequestCost;
use crate::shared::node::Node;
use crate::shared::peer_frames::{FrameReader, malformed};
use crate::shared::upgrade::Switch;

/// How long an admission may take. It is well within the caller's timeout, and the caller retries.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The address that a node has left often answers nothing at all.
const OLD_ADDRESS_TIMEOUT: Duration = Duration::from_millis(500);

/// How far this node has got with starting, and so what it can tell a caller. The listener supplies
/// it.
pub struct LocalNode<'a> {
    /// The node's disk, address, rack and seeds. Its `map` is always `None`.
    pub info: &'a NodeInfo,
    /// The map in the identity file. `None` until the node has joined a cluster.
    pub saved_map: Option<&'a ClusterMap>,
    pub is_single_node: bool,
    pub callers: &'a CallerLog,
    pub security: &'a Security,
    /// `None` until the workers run.
    pub peers: Option<&'a Peers>,
}

impl LocalNode<'_> {
    pub fn node_info(&self) -> NodeInfo {
        let newest = self.peers.map(|peers| ClusterMap::clone(&peers.node.view.map()));
        let routes = self.peers.zip(newest.as_ref());
        let routes =
            routes.map(|(peers, map)| peers.node.view.addresses.routes(map)).unwrap_or_default();
        let map = newest.or_else(|| self.saved_map.cloned());
        NodeInfo { map, routes, is_single_node: self.is_single_node, ..self.info.clone() }
    }

    /// Copying and encoding a large map takes a millisecond, and a whole fleet may ask at once. So
    /// callers take turns, between which this thread reads the heartbeats that have come.
    async fn node_info_in_turn(&self) -> HelloResponse {
        static TURNS: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
        let _turn = TURNS.lock().await;
        tokio::task::yield_now().await;
        HelloResponse::NodeInfo(self.node_info().into())
    }
}

/// Answers the `hello` that has been read from `socket`, and serves what follows it.
pub async fn serve(
    mut socket: MaybeTlsStream,
    hello: Hello,
    local: LocalNode<'_>,
) -> io::Result<()> {
    if let (Hello::Envelopes(dialer), None) = (&hello, local.peers) {
        local.callers.note_member(dialer.address.clone());
    }
    let from = socket.tcp().peer_addr()?;
    let response = match (hello, local.peers) {
        (Hello::Admit(cluster, proposal), Some(peers))
            if cluster == peers.node.view.map().cluster =>
        {
            let is_join = matches!(proposal.change, MetadataChange::Join { .. });
            let action = describe_change(&proposal.change);
            if !(is_join && local.is_single_node) && admit(peers, proposal).await {
                local.security.audit_node(from, action, "done").await;
                local.node_info_in_turn().await
            } else {
                HelloResponse::NodeInfo(local.info.clone().into())
            }
        }
        (Hello::Order(order), _) if local.saved_map.is_none() => {
            // The command repeats its order until the node has obeyed.
            if local.callers.order().as_ref() != Some(&order) {
                let action = match &order {
                    Order::Init => "found a cluster".into(),
                    Order::Replace { address } => format!("replace the member at {address:.256}"),
                };
                local.security.audit_node(from, action, "begun").await;
            }
            local.callers.note_order(order);
            HelloResponse::Waiting(local.callers.waiting())
        }
        (Hello::GetNodeInfo | Hello::Admit(..) | Hello::Order(_), _) => {
            local.node_info_in_turn().await
        }
        (
            Hello::Envelopes(DialerInfo { expected_disk, .. })
            | Hello::GetEpoch(expected_disk)
            | Hello::GetCopies(expected_disk),
            _,
        ) if expected_disk != local.info.disk => {
            if local.saved_map.is_none() {
                HelloResponse::Empty
            } else {
                HelloResponse::OtherNode
            }
        }
        (Hello::Switch(cluster, release), peers) => {
            if let Some(Peers { node, .. }) =
                peers.filter(|it| it.node.view.map().cluster == cluster)
            {
                match node.upgrade.confirm(&release) {
                    Ok(()) => node.upgrade.order(Switch::Together(release.cluster_version)),
                    Err(why) => warn!("not switching with the other nodes: {why}"),
                }
            }
            return Ok(());
        }
        (Hello::Relay(cluster, to), Some(peers)) => {
            return super::detour::relay(socket, cluster, to, &peers.node).await;
        }
        (
            Hello::Envelopes(_) | Hello::GetEpoch(_) | Hello::GetCopies(_) | Hello::Relay(..),
            None,
        ) => HelloResponse::Starting,
        (Hello::GetEpoch(_), Some(peers)) => HelloResponse::Epoch(peers.fence.epoch),
        (Hello::GetCopies(_), Some(peers)) => HelloResponse::Copies(copies(&peers.node).await),
        (Hello::Envelopes(dialer), Some(peers)) => {
            let map = peers.node.view.map();
            if dialer.cluster != map.cluster || dialer.node == peers.node.id {
                return Err(malformed("the caller is no peer in this cluster"));
            } else if let Some(later) = dialer.accepted.filter(|&it| it > peers.fence.epoch) {
                peers.fence.stop(later, dialer.node).await
            } else if dialer.accepted == Some(peers.fence.epoch) {
                peers.fence.note_accepted_by(dialer.node);
            }
            peers.rollback.check_handshake(dialer.node, dialer.echo);
            match check_dialer(&dialer, peers).await? {
                Some(response) => response,
                None => return serve_envelopes(socket, dialer, peers).await,
            }
        }
    };
    handshake::respond(&mut socket, &response).await
}

async fn copies(node: &Node) -> Vec<GroupCopy> {
    let statuses = join_all(node.inboxes.iter().map(|inbox| inbox.status())).await;
    let mut missing = node.events.missing_events();
    missing.retain(|_, count| *count > 0);
    let whole = statuses.into_iter().flat_map(|it| it.replicas).filter(|it| !it.restoring);
    Vec::from_iter(whole.map(|replica| GroupCopy {
        group: replica.group,
        last_entry: replica.recovery.last_entry,
        is_leader: replica.serving,
        lacks_events: missing.keys().any(|&it| replica.group == node.layout.group_of(it).into()),
    }))
}

/// Returns `None` if we accept this process of the peer, or else the response that turns it away.
///
/// A newer process is accepted only if it is the one at the node's address. We could send nothing
/// to a clone that was started elsewhere, so it must not fence the original. A node may move to
/// another address, but only if no other process of it answers at the old one.
async fn check_dialer(dialer: &DialerInfo, peers: &Peers) -> io::Result<Option<HelloResponse>> {
    let (map, addresses) = (peers.node.view.map(), &peers.node.view.addresses);
    if map.is_retired(dialer.node) {
        return Ok(Some(HelloResponse::Retired));
    }
    let known = addresses.of(&map, dialer.node);
    let has_moved = known.as_ref() != Some(&dialer.address);
    match (peers.fence.compare(dialer.node, dialer.epoch), map.members.get(&dialer.node)) {
        (EpochOrder::Fenced(later), _) => return Ok(Some(HelloResponse::Fenced(later))),
        (order, Some(member)) if order == EpochOrder::Newer || has_moved => {
            let mut found = None;
            if let Some(old) = known.filter(|_| has_moved && order == EpochOrder::Newer) {
                let asked = timeout(OLD_ADDRESS_TIMEOUT, epoch_at(&old, member.disk, peers)).await;
                found = asked.ok().and_then(Result::ok).filter(|&epoch| epoch != dialer.epoch);
            }
            if found.is_some()
                || epoch_at(&dialer.address, member.disk, peers).await? != dialer.epoch
            {
                warn!(peer = %dialer.node, "refused a second live copy of a node");
                return Ok(Some(HelloResponse::Duplicate));
            }
        }
        // If our map does not have the member yet, there is no address to check.
        _ => {}
    }
    peers.fence.accept(dialer.node, dialer.epoch).await?;
    if has_moved {
        addresses.set(&peers.node.view.map(), dialer.node, &dialer.address);
    }
    Ok(None)
}

/// The epoch of the process that runs this disk at the address.
pub async fn epoch_at(address: &str, disk: DiskId, peers: &Peers) -> io::Result<Epoch> {
    match handshake::dial(&peers.node.security, address, &Hello::GetEpoch(disk)).await?.1 {
        HelloResponse::Epoch(epoch) => Ok(epoch),
        _ => Err(io::Error::other("the caller is not at its node's address")),
    }
}

/// Proposes to admit a new node. Only the control group's leader can, so the new node asks every
/// voter. Returns whether the caller now needs the map, which a running member does not.
async fn admit(peers: &Peers, proposal: MetadataProposal) -> bool {
    let needs_map =
        matches!(proposal.change, MetadataChange::Join { .. } | MetadataChange::Replace { .. });
    let deadline = clock::instant() + ADMIT_TIMEOUT;
    let response = peers.node.run(Job::alter_cluster(proposal), RequestCost::of(0), deadline).await;
    needs_map && matches!(response, Response::Changed { .. })
}

async fn serve_envelopes(
    mut socket: MaybeTlsStream,
    dialer: DialerInfo,
    peers: &Peers,
) -> io::Result<()> {
    kore_client::fail_when_silent(socket.tcp(), dialer.purpose == ConnectionPurpose::System)?;
    reset_on_close(&socket, true)?;
    let (epoch, accepted_before) = (peers.fence.epoch, peers.fence.previous(dialer.node));
    let echo = peers.rollback.echo_for(dialer.node);
    handshake::respond(&mut socket, &HelloResponse::Accepted { epoch, accepted_before, echo })
        .await?;
    if let ConnectionPurpose::Shards(lane) = dialer.purpose {
        // We may send on this connection without ever dialling. So take from the hello what
        // `HelloResponse::Accepted` would have told us.
        let mut accepted = [dialer.accepted, dialer.accepted_before].into_iter().flatten();
        if let Some(earlier) = accepted.find(|&it| it != epoch) {
            post_accepted_before(peers, earlier);
        }
        return peers.channels.get(dialer.node, lane).open(
            socket,
            dialer.epoch,
            dialer.node,
            peers,
        );
    }
    let outcome = read_system_connection(&mut socket, &dialer, peers).await;
    if matches!(outcome, Ok(true)) {
        let ended = Input::Link { peer: dialer.node, link: LinkEvent::Ended };
        peers.node.inbox(WorkerId::SYSTEM).post([ended]);
    }
    outcome.map(drop)
}

/// Posts a system worker's envelopes to our workers. It drops none: while an inbox is full it stops
/// reading, and TCP holds the sender back.
///
/// Returns whether the connection came to an orderly end after it had carried a heartbeat.
async fn read_system_connection(
    socket: &mut MaybeTlsStream,
    &DialerInfo { node: from, epoch, .. }: &DialerInfo,
    peers: &Peers,
) -> io::Result<bool> {
    let mut had_heartbeat = false;
    let mut frames = FrameReader::new(Envelope::BYTES_MAX);
    while frames.fill(socket).await? {
        peers.node.network_delay.one_way().await;
        // A retired node is sent no more maps. Disconnect it, so that its next handshake tells it.
        if peers.node.view.borrow_map().is_retired(from) {
            return Ok(false);
        }
        while let Some(body) = frames.take()? {
            peers.fence.check(from, epoch)?;
            let envelope = Envelope::decode(body).map_err(malformed)?;
            had_heartbeat |= envelope.is_heartbeat();
            if let Some(stamp) = envelope.stamp() {
                peers.rollback.hear(from, stamp);
                continue;
            }
            if envelope.is_padding() {
                continue;
            }
            let inbox = peers.node.inbox(peers.node.worker_of(envelope.group()));
            inbox.post_envelopes(from, &mut body.to_vec()).await;
        }
    }
    Ok(had_heartbeat)
}
