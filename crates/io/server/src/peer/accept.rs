//! Answers a connection that another node has dialled, and hears it out if it is a system worker's.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kore_control::{ClusterMap, MetadataProposal};
use kore_node::{Envelope, EpochOrder, Incarnation, Input, Job, LinkEvent, WorkerId};
use kore_tls::MaybeTlsStream;
use tracing::warn;

use super::dial::post_accepted_before;
use super::handshake::{self, HelloResponse, Hello, ConnectionPurpose, DialerInfo};
use super::{Peers, reset_on_close, enable_keepalive};
use crate::cluster::node_info::NodeInfo;
use crate::os::clock;
use crate::shared::inbox::RequestCost;
use crate::shared::peer_frames::{FrameReader, malformed};

/// Well inside the caller's patience. It will ask again.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// How far this node has got with starting, and so what it can tell a caller.
pub struct LocalNode<'a> {
    pub incarnation: Incarnation,
    /// Its `map` is always `None`.
    pub info: &'a NodeInfo,
    /// The map in the identity file. `None` until the node has joined a cluster.
    pub saved_map: Option<&'a ClusterMap>,
    /// `None` until the workers run.
    pub peers: Option<&'a Peers>,
}

impl LocalNode<'_> {
    pub fn node_info(&self) -> NodeInfo {
        let newest = self.peers.map(|peers| ClusterMap::clone(&peers.node.view.map()));
        NodeInfo { map: newest.or_else(|| self.saved_map.cloned()), ..self.info.clone() }
    }

    /// Whether the node is blank, or has been replaced and wants its place back. Either way the
    /// member at its address is not here, and peers that restart must not wait to hear from it.
    fn awaits_admission(&self) -> bool {
        let is_replaced = |peers: &Peers| peers.node.is_replaced.load(Relaxed);
        self.saved_map.is_none() || self.peers.is_some_and(is_replaced)
    }
}

/// Answers the `hello` that has been read from `socket`, and serves what follows it.
pub async fn serve(
    mut socket: MaybeTlsStream,
    hello: Hello,
    local: LocalNode<'_>,
) -> io::Result<()> {
    let response = match (hello, local.peers) {
        (Hello::Admit(cluster, proposal), Some(peers))
            if cluster == peers.node.view.map().cluster =>
        {
            admit(peers, proposal).await;
            HelloResponse::NodeInfo(local.node_info().into())
        }
        (Hello::GetNodeInfo | Hello::Admit(..), _) => {
            HelloResponse::NodeInfo(local.node_info().into())
        }
        (
            Hello::Envelopes(DialerInfo { expected_disk, .. }) | Hello::GetEpoch(expected_disk),
            _,
        ) if expected_disk != local.info.disk => {
            if local.awaits_admission() {
                HelloResponse::Empty { address: local.info.address.clone() }
            } else {
                HelloResponse::OtherNode
            }
        }
        (Hello::Envelopes(_) | Hello::GetEpoch(_), None) => {
            HelloResponse::Starting(local.incarnation)
        }
        (Hello::GetEpoch(_), Some(peers)) => HelloResponse::Epoch(peers.fence.epoch),
        (Hello::Envelopes(dialer), Some(peers)) => {
            let map = peers.node.view.map();
            if dialer.cluster != map.cluster || dialer.node == peers.node.id {
                return Err(malformed("the caller is no peer in this cluster"));
            } else if let Some(later) = dialer.accepted.filter(|&it| it > peers.fence.epoch) {
                peers.fence.stop(later).await
            }
            match check_dialer(&dialer, peers).await? {
                Some(refusal) => refusal,
                None => return serve_envelopes(socket, dialer, peers).await,
            }
        }
    };
    handshake::respond(&mut socket, &response).await
}

/// `None` if the sender is the process of its node that we talk with from now on.
///
/// A newer process is accepted only if it is the one at the node's address. A clone that was
/// started somewhere else could be sent nothing, so it must not fence the original.
async fn check_dialer(dialer: &DialerInfo, peers: &Peers) -> io::Result<Option<HelloResponse>> {
    let map = peers.node.view.map();
    if map.is_retired(dialer.node) {
        return Ok(Some(HelloResponse::Retired));
    }
    match (peers.fence.compare(dialer.node, dialer.epoch), map.members.get(&dialer.node)) {
        (EpochOrder::Fenced(later), _) => return Ok(Some(HelloResponse::Fenced(later))),
        (EpochOrder::Newer, Some(member)) => {
            // Whether or not we can reach it, we must not vouch later as if it had never run.
            let link = LinkEvent::Reached(dialer.epoch.incarnation);
            peers.node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: dialer.node, link }]);
            match handshake::dial(
                &peers.node.security,
                &member.address,
                &Hello::GetEpoch(member.disk),
            )
            .await?
            .1
            {
                HelloResponse::Epoch(epoch) if epoch == dialer.epoch => {}
                HelloResponse::Epoch(_) => {
                    warn!(peer = %dialer.node, "refused a second live copy of a node");
                    return Ok(Some(HelloResponse::Duplicate));
                }
                _ => return Err(io::Error::other("the caller is not at its node's address")),
            }
        }
        // A member that our map does not have yet has no address to try.
        (EpochOrder::Newer, None) | (EpochOrder::Current, _) => {}
    }
    peers.fence.accept(dialer.node, dialer.epoch).await.map(|()| None)
}

/// Only the control group's leader can. The newcomer asks all its voters.
async fn admit(peers: &Peers, proposal: MetadataProposal) {
    let deadline = clock::instant() + ADMIT_TIMEOUT;
    peers.node.run(Job::alter_cluster(proposal), RequestCost::of(0), deadline).await;
}

async fn serve_envelopes(
    mut socket: MaybeTlsStream,
    dialer: DialerInfo,
    peers: &Peers,
) -> io::Result<()> {
    enable_keepalive(&socket, dialer.purpose == ConnectionPurpose::System)?;
    reset_on_close(&socket, true)?;
    let (epoch, accepted_before) = (peers.fence.epoch, peers.fence.previous(dialer.node));
    handshake::respond(&mut socket, &HelloResponse::Accepted { epoch, accepted_before }).await?;
    if let ConnectionPurpose::Shards(lane) = dialer.purpose {
        // We may now send without ever dialling, so this is what a welcome would have told us.
        let accepted = [dialer.accepted, dialer.accepted_before].into_iter().flatten();
        accepted.filter(|&it| it != epoch).take(1).for_each(|it| post_accepted_before(peers, it));
        return peers.channels.get(dialer.node, lane).open(
            socket,
            dialer.epoch,
            dialer.node,
            peers,
        );
    }
    let outcome = read_system_connection(&mut socket, dialer, peers).await;
    let link = match outcome {
        Ok(Some(flushed)) => LinkEvent::Ended { incarnation: dialer.epoch.incarnation, flushed },
        _ => LinkEvent::Broken(dialer.epoch.incarnation),
    };
    peers.node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: dialer.node, link }]);
    outcome.map(drop)
}

/// Loses nothing: while a worker is behind, nothing is read, and TCP holds the sender back.
/// If there was a heartbeat, returns the sender's last flush.
async fn read_system_connection(
    socket: &mut MaybeTlsStream,
    DialerInfo { node: from, epoch, .. }: DialerInfo,
    peers: &Peers,
) -> io::Result<Option<u64>> {
    let (mut had_heartbeat, mut flushed) = (false, None);
    let mut frames = FrameReader::new(Envelope::BYTES_MAX);
    while frames.fill(socket).await? {
        peers.node.network_delay.one_way().await;
        // It is sent no more maps, so it must dial again to be told.
        if peers.node.view.borrow_map().is_retired(from) {
            return Ok(None);
        }
        while let Some(body) = frames.take()? {
            peers.fence.check(from, epoch)?;
            let envelope = Envelope::decode(body).map_err(malformed)?;
            had_heartbeat |= envelope.is_heartbeat();
            if let Some(position) = envelope.flushed() {
                flushed = flushed.max(Some(position));
                continue;
            }
            let inbox = peers.node.inbox(peers.node.worker_of(envelope.group()));
            inbox.post_envelopes(from, &mut body.to_vec()).await;
        }
    }
    Ok(flushed.filter(|_| had_heartbeat))
}
