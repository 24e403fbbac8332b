//! The dialling side of a connection between nodes. It sends the hello, and acts on the response.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;

use kore_model::NodeId;
use kore_node::{Epoch, Input, LinkEvent};
use kore_tls::MaybeTlsStream;

use super::Peers;
use super::handshake::{self, ConnectionPurpose, DialerInfo, Hello, HelloResponse};
use crate::{Error, halt};

/// Returns the connection and the epoch of the process at its other end, if that process accepts
/// it. Whatever the attempt shows about the peer is passed to `report`.
pub async fn dial(
    peers: &Peers,
    peer: NodeId,
    purpose: ConnectionPurpose,
    report: impl Fn(LinkEvent),
) -> io::Result<Option<(MaybeTlsStream, Epoch)>> {
    let map = peers.node.view.map();
    let known = map.members.get(&peer).zip(peers.node.view.addresses.of(&map, peer));
    let Some((member, address)) = known else { return Ok(None) };
    let hello = Hello::Envelopes(DialerInfo {
        cluster: map.cluster,
        node: peers.node.id,
        epoch: peers.fence.epoch,
        purpose,
        expected_disk: member.disk,
        accepted: peers.fence.of(peer),
        accepted_before: peers.fence.previous(peer),
        echo: peers.rollback.echo_for(peer),
        address: peers.address.clone(),
    });
    let (socket, response) =
        handshake::dial(&peers.node.security, &address, &hello).await.inspect_err(|error| {
            if error.kind() == ErrorKind::ConnectionRefused {
                report(LinkEvent::Refused);
            }
        })?;
    match response {
        HelloResponse::Revoked => halt(Error::Revoked),
        HelloResponse::Accepted { epoch, accepted_before, echo } => {
            peers.rollback.check_handshake(peer, echo);
            if let Some(earlier) = accepted_before {
                post_accepted_before(peers, earlier);
            }
            peers.is_accepted.store(true, Relaxed);
            peers.fence.note_accepted_by(peer);
            peers.fence.accept(peer, epoch).await?;
            kore_client::fail_when_silent(socket.tcp(), purpose == ConnectionPurpose::System)?;
            return Ok(Some((socket, epoch)));
        }
        HelloResponse::Empty => report(LinkEvent::Refused),
        HelloResponse::Retired => _ = peers.node.retired_by.send_replace(Some(address)),
        HelloResponse::Fenced(later) => peers.fence.stop(later, peer).await,
        HelloResponse::Duplicate => halt(Error::Duplicate),
        HelloResponse::Starting
        | HelloResponse::OtherNode
        | HelloResponse::NodeInfo(_)
        | HelloResponse::Waiting(_)
        | HelloResponse::Relaying
        | HelloResponse::Copies(_)
        | HelloResponse::Epoch(_) => {}
    }
    Ok(None)
}

/// Tells the workers that a peer had accepted this `earlier` process of our node. They must know
/// before anything is sent to that peer.
pub fn post_accepted_before(peers: &Peers, earlier: Epoch) {
    peers.node.inboxes.iter().for_each(|inbox| inbox.post([Input::AcceptedBefore(earlier)]));
}
