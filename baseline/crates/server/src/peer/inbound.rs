//! Serves a connection that another node has dialled.

use std::io;
use std::time::Duration;

use kore_control::Proposal;
use kore_model::NodeId;
use kore_node::{Envelope, Input, Job, Link, WorkerId};
use tokio::net::TcpStream;

use super::frame::{Frames, malformed};
use super::handshake::{self, Answer, Hello, Sender};
use super::{reset_on_close, watch};
use crate::door::Door;
use crate::node::Node;
use crate::{clock, threads::Charge};

/// Well inside the caller's patience. It will ask again.
const ADMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn serve(mut socket: TcpStream, door: &Door) -> io::Result<()> {
    let answer = match (handshake::hear(&mut socket).await?, door.node()) {
        (Hello::Admit(cluster, proposal), Some(node)) if cluster == node.view.map().cluster => {
            admit(node, proposal).await;
            Answer::Presence(door.presence().into())
        }
        (Hello::WhoAreYou | Hello::Admit(..), _) => Answer::Presence(door.presence().into()),
        (Hello::Envelopes(sender), _) if sender.expects != door.disk() => {
            if door.is_blank() {
                Answer::Blank
            } else {
                Answer::Stranger
            }
        }
        (Hello::Envelopes(_), None) => Answer::Starting(door.incarnation),
        (Hello::Envelopes(sender), Some(node)) => {
            let map = node.view.map();
            if sender.cluster != map.cluster || sender.node == node.id {
                return Err(malformed("the caller is no peer in this cluster"));
            } else if !map.is_retired(sender.node) {
                return listen(socket, sender, node).await;
            }
            Answer::Retired
        }
    };
    handshake::answer(&mut socket, &answer).await
}

/// Only the control group's leader can. The newcomer asks all its voters.
async fn admit(node: &Node, proposal: Proposal) {
    let deadline = clock::instant() + ADMIT_TIMEOUT;
    node.run(Job::amend(proposal), Charge::of(0), deadline).await;
}

async fn listen(mut socket: TcpStream, sender: Sender, node: &Node) -> io::Result<()> {
    watch(&socket, sender.is_steward)?;
    reset_on_close(&socket, true)?;
    handshake::answer(&mut socket, &Answer::Welcome(node.incarnation)).await?;
    let outcome = deliver(&mut socket, sender.node, node).await;
    if sender.is_steward {
        let link = if outcome.is_ok() { Link::Ended } else { Link::Broken }(sender.incarnation);
        node.inbox(WorkerId::STEWARD).post([Input::Link { peer: sender.node, link }]);
    }
    outcome
}

/// Hands each worker all its envelopes from one read at once. While a worker is behind, nothing
/// is read, and TCP holds the sender back.
async fn deliver(socket: &mut TcpStream, from: NodeId, node: &Node) -> io::Result<()> {
    let mut frames = Frames::new(Envelope::BYTES_MAX);
    let mut sorted: Vec<(Vec<Input>, usize)> = node.inboxes.iter().map(|_| (vec![], 0)).collect();
    while frames.fill(socket).await? {
        while let Some(body) = frames.take()? {
            let envelope = Envelope::decode(&body).map_err(malformed)?;
            let (inputs, bytes) = &mut sorted[node.worker_of(envelope.group()).0];
            inputs.push(Input::Peer { from, envelope });
            *bytes += body.len();
        }
        for (inbox, (inputs, bytes)) in node.inboxes.iter().zip(&mut sorted) {
            if !inputs.is_empty() {
                inbox.post_from_peer(inputs.drain(..), std::mem::take(bytes)).await;
            }
        }
    }
    Ok(())
}
