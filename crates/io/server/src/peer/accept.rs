//! Answers a connection that another node has dialled, and hears it out if it is a system worker's.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kore_control::{ClusterMap, MetadataProposal};
use kore_node::{Envelope, EpochOrder, Incarnation, Input, Job, LinkEvent, WorkerId};
use kore_tls::MaybeTlsStream;
use tracing::warn;

use super::dial::tell_accepted_before;
use super::handshake::{self, Answer, Hello, Purpose, Sender};
use super::{Peers, reset_on_close, watch};
use crate::cluster::node_info::Presence;
use crate::os::clock;
use crate::shared::inbox::Charge;
use crate::shared::peer_frames::{Frames, malformed};

/// Well inside the caller's patience. It will ask again.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// How far this node has got with starting, and so what it can tell a caller.
pub struct LocalNode<'a> {
    pub incarnation: Incarnation,
    /// Its `map` is always `None`.
    pub info: &'a Presence,
    /// The map in the identity file. `None` until the node has joined a cluster.
    pub saved_map: Option<&'a ClusterMap>,
    /// `None` until the workers run.
    pub peers: Option<&'a Peers>,
}

impl LocalNode<'_> {
    pub fn presence(&self) -> Presence {
        let newest = self.peers.map(|peers| ClusterMap::clone(&peers.node.view.map()));
        Presence { map: newest.or_else(|| self.saved_map.cloned()), ..self.info.clone() }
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
    let answer = match (hello, local.peers) {
        (Hello::Admit(cluster, proposal), Some(peers))
            if cluster == peers.node.view.map().cluster =>
        {
            admit(peers, proposal).await;
            Answer::Presence(local.presence().into())
        }
        (Hello::WhoAreYou | Hello::Admit(..), _) => Answer::Presence(local.presence().into()),
        (Hello::Envelopes(Sender { expects, .. }) | Hello::WhichEpoch(expects), _)
            if expects != local.info.disk =>
        {
            if local.awaits_admission() {
                Answer::Blank { address: local.info.address.clone() }
            } else {
                Answer::Stranger
            }
        }
        (Hello::Envelopes(_) | Hello::WhichEpoch(_), None) => Answer::Starting(local.incarnation),
        (Hello::WhichEpoch(_), Some(peers)) => Answer::Epoch(peers.fence.epoch),
        (Hello::Envelopes(sender), Some(peers)) => {
            let map = peers.node.view.map();
            if sender.cluster != map.cluster || sender.node == peers.node.id {
                return Err(malformed("the caller is no peer in this cluster"));
            } else if let Some(later) = sender.accepted.filter(|&it| it > peers.fence.epoch) {
                peers.fence.stop(later).await
            }
            match refusal(&sender, peers).await? {
                Some(refusal) => refusal,
                None => return listen(socket, sender, peers).await,
            }
        }
    };
    handshake::answer(&mut socket, &answer).await
}

/// `None` if the sender is the process of its node that we talk with from now on.
///
/// A newer process is accepted only if it is the one at the node's address. A clone that was
/// started somewhere else could be sent nothing, so it must not fence the original.
async fn refusal(sender: &Sender, peers: &Peers) -> io::Result<Option<Answer>> {
    let map = peers.node.view.map();
    if map.is_retired(sender.node) {
        return Ok(Some(Answer::Retired));
    }
    match (peers.fence.compare(sender.node, sender.epoch), map.members.get(&sender.node)) {
        (EpochOrder::Fenced(later), _) => return Ok(Some(Answer::Fenced(later))),
        (EpochOrder::Newer, Some(member)) => {
            // Whether or not we can reach it, we must not vouch later as if it had never run.
            let link = LinkEvent::Reached(sender.epoch.incarnation);
            peers.node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: sender.node, link }]);
            match handshake::dial(
                &peers.node.security,
                &member.address,
                &Hello::WhichEpoch(member.disk),
            )
            .await?
            .1
            {
                Answer::Epoch(epoch) if epoch == sender.epoch => {}
                Answer::Epoch(_) => {
                    warn!(peer = %sender.node, "refused a second live copy of a node");
                    return Ok(Some(Answer::Duplicate));
                }
                _ => return Err(io::Error::other("the caller is not at its node's address")),
            }
        }
        // A member that our map does not have yet has no address to try.
        (EpochOrder::Newer, None) | (EpochOrder::Current, _) => {}
    }
    peers.fence.accept(sender.node, sender.epoch).await.map(|()| None)
}

/// Only the control group's leader can. The newcomer asks all its voters.
async fn admit(peers: &Peers, proposal: MetadataProposal) {
    let deadline = clock::instant() + ADMIT_TIMEOUT;
    peers.node.run(Job::alter_cluster(proposal), Charge::of(0), deadline).await;
}

async fn listen(mut socket: MaybeTlsStream, sender: Sender, peers: &Peers) -> io::Result<()> {
    watch(&socket, sender.purpose == Purpose::System)?;
    reset_on_close(&socket, true)?;
    let (epoch, accepted_before) = (peers.fence.epoch, peers.fence.previous(sender.node));
    handshake::answer(&mut socket, &Answer::Welcome { epoch, accepted_before }).await?;
    if let Purpose::Shards(lane) = sender.purpose {
        // We may now send without ever dialling, so this is what a welcome would have told us.
        let accepted = [sender.accepted, sender.accepted_before].into_iter().flatten();
        accepted.filter(|&it| it != epoch).take(1).for_each(|it| tell_accepted_before(peers, it));
        return peers.channels.get(sender.node, lane).open(
            socket,
            sender.epoch,
            sender.node,
            peers,
        );
    }
    let outcome = read_system_connection(&mut socket, sender, peers).await;
    let link = match outcome {
        Ok(Some(flushed)) => LinkEvent::Ended { incarnation: sender.epoch.incarnation, flushed },
        _ => LinkEvent::Broken(sender.epoch.incarnation),
    };
    peers.node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: sender.node, link }]);
    outcome.map(drop)
}

/// Loses nothing: while a worker is behind, nothing is read, and TCP holds the sender back.
/// If there was a heartbeat, returns the sender's last flush.
async fn read_system_connection(
    socket: &mut MaybeTlsStream,
    Sender { node: from, epoch, .. }: Sender,
    peers: &Peers,
) -> io::Result<Option<u64>> {
    let (mut had_heartbeat, mut flushed) = (false, None);
    let mut frames = Frames::new(Envelope::BYTES_MAX);
    while frames.fill(socket).await? {
        peers.node.network_delay.one_way().await;
        // It is sent no more maps, so it must dial again to be told.
        if peers.node.view.glance().is_retired(from) {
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
