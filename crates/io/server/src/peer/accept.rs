//! Answers a connection that another node has dialled, and hears it out if it is a system worker's.

use std::io;
use std::time::Duration;

use kore_control::MetadataProposal;
use kore_node::{Envelope, EpochOrder, Input, Job, LinkEvent, WorkerId};
use kore_tls::MaybeTlsStream;
use tracing::warn;

use super::dial::tell_accepted_before;
use super::frame::{Frames, malformed};
use super::handshake::{self, Answer, Hello, Purpose, Sender};
use super::{reset_on_close, watch};
use crate::listener::native::Door;
use crate::os::clock;
use crate::shared::inbox::Charge;
use crate::shared::node::Node;

/// Well inside the caller's patience. It will ask again.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn serve(mut socket: MaybeTlsStream, door: &Door) -> io::Result<()> {
    let answer = match (handshake::hear(&mut socket).await?, door.node()) {
        (Hello::Admit(cluster, proposal), Some(node)) if cluster == node.view.map().cluster => {
            admit(node, proposal).await;
            Answer::Presence(door.presence().into())
        }
        (Hello::WhoAreYou | Hello::Admit(..), _) => Answer::Presence(door.presence().into()),
        (Hello::Envelopes(Sender { expects, .. }) | Hello::WhichEpoch(expects), _)
            if expects != door.disk() =>
        {
            if door.awaits_admission() {
                Answer::Blank { address: door.address().into() }
            } else {
                Answer::Stranger
            }
        }
        (Hello::Envelopes(_) | Hello::WhichEpoch(_), None) => Answer::Starting(door.incarnation),
        (Hello::WhichEpoch(_), Some(node)) => Answer::Epoch(node.fence.epoch),
        (Hello::Envelopes(sender), Some(node)) => {
            let map = node.view.map();
            if sender.cluster != map.cluster || sender.node == node.id {
                return Err(malformed("the caller is no peer in this cluster"));
            } else if let Some(later) = sender.accepted.filter(|&it| it > node.fence.epoch) {
                node.fence.stop(later).await
            }
            match refusal(&sender, node).await? {
                Some(refusal) => refusal,
                None => return listen(socket, sender, node).await,
            }
        }
    };
    handshake::answer(&mut socket, &answer).await
}

/// `None` if the sender is the process of its node that we talk with from now on.
///
/// A newer process is accepted only if it is the one at the node's address. A clone that was
/// started somewhere else could be sent nothing, so it must not fence the original.
async fn refusal(sender: &Sender, node: &Node) -> io::Result<Option<Answer>> {
    let map = node.view.map();
    if map.is_retired(sender.node) {
        return Ok(Some(Answer::Retired));
    }
    match (node.fence.compare(sender.node, sender.epoch), map.members.get(&sender.node)) {
        (EpochOrder::Fenced(later), _) => return Ok(Some(Answer::Fenced(later))),
        (EpochOrder::Newer, Some(member)) => {
            // Whether or not we can reach it, we must not vouch later as if it had never run.
            let link = LinkEvent::Reached(sender.epoch.incarnation);
            node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: sender.node, link }]);
            match handshake::dial(&node.security, &member.address, &Hello::WhichEpoch(member.disk))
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
    node.fence.accept(sender.node, sender.epoch).await.map(|()| None)
}

/// Only the control group's leader can. The newcomer asks all its voters.
async fn admit(node: &Node, proposal: MetadataProposal) {
    let deadline = clock::instant() + ADMIT_TIMEOUT;
    node.run(Job::alter_cluster(proposal), Charge::of(0), deadline).await;
}

async fn listen(mut socket: MaybeTlsStream, sender: Sender, node: &Node) -> io::Result<()> {
    watch(&socket, sender.purpose == Purpose::System)?;
    reset_on_close(&socket, true)?;
    let (epoch, accepted_before) = (node.fence.epoch, node.fence.previous(sender.node));
    handshake::answer(&mut socket, &Answer::Welcome { epoch, accepted_before }).await?;
    if let Purpose::Shards(lane) = sender.purpose {
        // We may now send without ever dialling, so this is what a welcome would have told us.
        let accepted = [sender.accepted, sender.accepted_before].into_iter().flatten();
        accepted.filter(|&it| it != epoch).take(1).for_each(|it| tell_accepted_before(node, it));
        return node.channels.get(sender.node, lane).open(socket, sender.epoch, sender.node, node);
    }
    let outcome = read_system_connection(&mut socket, sender, node).await;
    let link = match outcome {
        Ok(Some(flushed)) => LinkEvent::Ended { incarnation: sender.epoch.incarnation, flushed },
        _ => LinkEvent::Broken(sender.epoch.incarnation),
    };
    node.inbox(WorkerId::SYSTEM).post([Input::Link { peer: sender.node, link }]);
    outcome.map(drop)
}

/// Loses nothing: while a worker is behind, nothing is read, and TCP holds the sender back.
/// If there was a heartbeat, returns the sender's last flush.
async fn read_system_connection(
    socket: &mut MaybeTlsStream,
    Sender { node: from, epoch, .. }: Sender,
    node: &Node,
) -> io::Result<Option<u64>> {
    let (mut had_heartbeat, mut flushed) = (false, None);
    let mut frames = Frames::new(Envelope::BYTES_MAX);
    while frames.fill(socket).await? {
        node.network_delay.one_way().await;
        // It is sent no more maps, so it must dial again to be told.
        if node.view.glance().is_retired(from) {
            return Ok(None);
        }
        while let Some(body) = frames.take()? {
            node.fence.check(from, epoch)?;
            let envelope = Envelope::decode(body).map_err(malformed)?;
            had_heartbeat |= envelope.is_heartbeat();
            if let Some(position) = envelope.flushed() {
                flushed = flushed.max(Some(position));
                continue;
            }
            let inbox = node.inbox(node.worker_of(envelope.group()));
            inbox.post_envelopes(from, &mut body.to_vec()).await;
        }
    }
    Ok(flushed.filter(|_| had_heartbeat))
}
