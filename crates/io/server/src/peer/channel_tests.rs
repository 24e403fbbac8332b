//! Two nodes' shards talk over real sockets. The tests play the part of their event loops.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_control::{DiskId, MetadataChange, MetadataProposal};
use kore_model::{NodeId, Term};
use kore_node::{Envelope, Epoch, Incarnation, Input, WorkerId};
use kore_storage::MemoryDisk;
use mio::Events;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::handshake::{self, ConnectionPurpose, DialerInfo, Hello};
use super::tests::{map, native_listener, node_with, open};
use super::{PeerInbound, PeerOutbox, Peers};
use crate::shared::inbox::{InboxBatch, InboxMessage};
use crate::shared::peer_connection::PeerLane;

const SHARD: WorkerId = WorkerId(1);

/// A node with one shard, which sends and receives numbers.
struct End {
    peers: Arc<Peers>,
    outbox: PeerOutbox,
    inbound: PeerInbound,
    /// How many sockets it has been given to read.
    sockets: usize,
    received: Vec<u64>,
    /// How many messages between replicas it has got.
    from_replicas: usize,
    accepted_before: Vec<Epoch>,
}

async fn pair() -> [End; 2] {
    pair_among(2).await
}

async fn pair_among(nodes: u64) -> [End; 2] {
    let listeners = [native_listener(DiskId(1)).await, native_listener(DiskId(2)).await];
    let mut map = map(&listeners[1].1);
    map.members.get_mut(&NodeId(1)).unwrap().address = listeners[0].1.clone();
    for token in 3..=nodes {
        let change = MetadataChange::Join {
            disk: DiskId(token),
            address: format!("unused:{token}"),
            rack: String::new(),
        };
        map.apply(MetadataProposal::new(token, change)).unwrap();
    }
    [1, 2].map(|id| {
        let peers = node_with(id, map.clone(), &MemoryDisk::new());
        open(&listeners[id as usize - 1].0, &peers);
        End {
            outbox: PeerOutbox::new(peers.clone(), SHARD, Handle::current()),
            inbound: PeerInbound::new(peers.clone(), peers.node.inbox(SHARD)),
            peers,
            sockets: 0,
            received: Vec::new(),
            from_replicas: 0,
            accepted_before: Vec::new(),
        }
    })
}

impl End {
    fn send(&mut self, numbers: impl IntoIterator<Item = u64>) {
        let peer = NodeId(3 - self.peers.node.id.0);
        for number in numbers {
            self.outbox.put(peer, &Envelope::of_election(Term(number)));
        }
        self.outbox.send();
    }

    fn iterate(&mut self) {
        let (inbox, mut events) = (self.peers.node.inbox(SHARD), Events::with_capacity(8));
        inbox.poller.poll(&mut events);
        if events.is_empty() && !self.inbound.has_more() {
            block_in_place(|| std::thread::sleep(Duration::from_millis(1)));
        }
        events.iter().for_each(|event| _ = self.inbound.on_event(event));
        self.inbound.read();
        self.outbox.send();
        for inbox in self.peers.node.inboxes {
            let mut batch = InboxBatch::default();
            inbox.take(&mut batch);
            let mut bytes = &batch.envelopes[..];
            while let Ok(envelope) = Envelope::take(&mut bytes) {
                self.received.extend(envelope.elected_term().map(|it| it.0));
                self.from_replicas += usize::from(envelope.is_between_replicas());
            }
            for messages in batch.messages {
                match messages {
                    InboxMessage::Peer(connection) => {
                        self.sockets += 1;
                        self.inbound.admit(connection);
                    }
                    InboxMessage::Input(Input::AcceptedBefore(epoch)) => {
                        self.accepted_before.push(epoch)
                    }
                    _ => {}
                }
            }
        }
    }
}

fn run_until(ends: &mut [End; 2], mut is_done: impl FnMut(&mut [End; 2]) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_done(ends) {
        assert!(Instant::now() < deadline, "it never came about");
        ends.iter_mut().for_each(End::iterate);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_takes_the_connection_that_the_other_node_dialled() {
    for dialer in [0, 1] {
        let mut ends = pair().await;
        ends[dialer].send([1]);
        run_until(&mut ends, |ends| ends[1 - dialer].received == [1]);
        ends[1 - dialer].send([2]);
        run_until(&mut ends, |ends| ends[dialer].received == [2]);
        assert_eq!(ends.each_ref().map(|end| end.sockets), [1, 1]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_dial_each_other_at_once_settle_on_one_connection() {
    let mut ends = pair().await;
    ends.iter_mut().for_each(|end| end.send([0]));
    run_until(&mut ends, |ends| {
        ends.iter_mut().for_each(|end| end.send([1]));
        ends.iter().all(|end| end.sockets > 0 && end.inbound.len() == 1)
    });
    run_until(&mut ends, |ends| {
        ends.iter_mut().for_each(|end| end.send([2]));
        ends.iter().all(|end| end.received.contains(&2) && end.inbound.len() == 1)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_full_socket_did_not_take_follows_in_order_with_no_further_send() {
    // 12 MB: more than the kernel's buffers hold, and less than the backlog.
    let numbers = u64::MAX - 600_000..u64::MAX;
    let mut ends = pair().await;
    ends[0].send([0]);
    run_until(&mut ends, |ends| ends[1].received.pop().is_some());
    for first in numbers.clone().step_by(1000) {
        ends[0].send(first..first + 1000);
    }
    run_until(&mut ends, |ends| ends[1].received.last() == Some(&(u64::MAX - 1)));
    assert!(ends[1].received.iter().copied().eq(numbers));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_dials_again_once_its_connection_has_ended() {
    let mut ends = pair().await;
    ends[0].send([1]);
    run_until(&mut ends, |ends| ends[1].received == [1]);
    ends[1].inbound = PeerInbound::new(ends[1].peers.clone(), ends[1].peers.node.inbox(SHARD));
    run_until(&mut ends, |ends| {
        ends[0].send([2]);
        ends[1].received.contains(&2)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_dialled_learns_which_of_its_processes_the_dialler_accepted_before() {
    let mut ends = pair().await;
    let (map, ours) = (ends[1].peers.node.view.map(), ends[1].peers.fence.epoch);
    let clone = Epoch { number: 0, incarnation: Incarnation(9) };
    for (accepted, accepted_before) in [(Some(clone), None), (Some(ours), Some(clone))] {
        let (cluster, node, epoch) = (map.cluster, NodeId(1), ends[0].peers.fence.epoch);
        let (purpose, expected_disk) = (ConnectionPurpose::Shards(PeerLane::Shared(0)), DiskId(2));
        let address = map.members[&node].address.clone();
        let sender = DialerInfo {
            cluster,
            node,
            epoch,
            purpose,
            expected_disk,
            accepted,
            accepted_before,
            echo: None,
            address,
        };
        let (address, hello) = (&map.members[&NodeId(2)].address, Hello::Envelopes(sender));
        let _open = handshake::dial(&ends[0].peers.node.security, address, &hello).await.unwrap();
        let sockets = ends[1].sockets;
        run_until(&mut ends, |ends| ends[1].sockets > sockets);
        assert!(ends[1].accepted_before.contains(&clone));
        ends[1].iterate();
        ends[1].accepted_before.clear();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_connection_is_closed_at_both_ends_and_dialled_again_when_needed() {
    let mut ends = pair().await;
    ends[0].send([1]);
    run_until(&mut ends, |ends| ends[1].received == [1] && ends[0].inbound.len() == 1);
    ends[0].peers.channels.close_idle();
    ends[1].send([2]);
    run_until(&mut ends, |ends| ends[0].received == [2]);
    assert_eq!(ends.each_ref().map(|end| end.sockets), [1, 1]);

    (0..2).for_each(|_| ends[0].peers.channels.close_idle());
    run_until(&mut ends, |ends| ends.iter().all(|end| end.inbound.len() == 0));
    ends[1].send([3]);
    run_until(&mut ends, |ends| ends[0].received == [2, 3]);
}

/// One that carried nothing would still work after its machine was resumed from a snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn an_idle_connection_between_neighbours_carries_rounds_of_stamps() {
    let mut ends = pair().await;
    ends[0].send([1]);
    run_until(&mut ends, |ends| {
        ends.iter().for_each(|end| end.peers.stamp_idle_channels());
        let echoes = [0, 1].map(|end| ends[end].peers.rollback.echo_for(NodeId(2 - end as u32)));
        echoes.iter().all(|echo| echo.is_some_and(|it| it.stamp.round > 1))
    });
    assert_eq!(ends.each_ref().map(|end| end.received.len()), [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_wide_cluster_no_other_message_waits_behind_a_backlog_for_a_replica() {
    const BACKLOG: usize = 600_000;
    let (mut ends, for_replica) = (pair_among(10).await, Envelope::of_no_replica());
    let mut encoded = Vec::new();
    for_replica.encode(&mut encoded);
    assert!(Envelope::is_encoded_between_replicas(&encoded));

    ends[0].outbox.put(NodeId(2), &for_replica);
    ends[0].send([1]);
    run_until(&mut ends, |ends| ends[1].received == [1] && ends[1].from_replicas == 1);
    (0..BACKLOG).for_each(|_| ends[0].outbox.put(NodeId(2), &for_replica));
    ends[0].send([2]);
    run_until(&mut ends, |ends| ends[1].received == [1, 2]);
    assert!(ends[1].from_replicas < BACKLOG);
    run_until(&mut ends, |ends| ends[1].from_replicas == 1 + BACKLOG);
}
