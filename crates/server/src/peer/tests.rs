//! What a steward is told when connections end, over real sockets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_control::{ClusterId, ClusterMap, DiskId, Member, Settings};
use kore_model::NodeId;
use kore_node::{Config, DiskState, Effect, Envelope, Incarnation, Input, Link, Worker, WorkerId};
use kore_storage::{Checkpoints, EventStore, EventStoreConfig, RealDisk};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::task::block_in_place;

use super::handshake::{self, Answer, Hello, Sender};
use super::{Outbox, frame, reset_on_close};
use crate::api::Api;
use crate::clock;
use crate::door::Door;
use crate::node::Node;
use crate::threads::{Bag, Mail};

const INCARNATION: Incarnation = Incarnation(7);

/// Node 1 sends, and node 2 is at `address`.
fn map(address: &str) -> ClusterMap {
    let founders =
        vec![Member::new(DiskId(1), "unused:1", ""), Member::new(DiskId(2), address, "")];
    ClusterMap::found(ClusterId(1), Settings { partitions: 1, ..Settings::default() }, founders)
}

fn config(id: u32) -> Config {
    let (id, incarnation, disk) = (NodeId(id), INCARNATION, DiskState::New);
    Config {
        id,
        incarnation,
        disk,
        shards: 1,
        seed: 0,
        log_cache_bytes: 0,
        log_bytes: 1,
        slice_bytes: 1,
        jobs_per_turn: 1,
        transfer_bytes_per_second: 1,
    }
}

/// Its workers do not run, so their mail can be read.
fn node(id: u32, address: &str) -> Arc<Node> {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(dir.path()).unwrap());
    let events = EventStore::open(disk.clone(), EventStoreConfig::default()).unwrap();
    let checkpoints = Checkpoints::open(disk).unwrap();
    Arc::new(Node::new(&config(id), map(address), events, checkpoints).unwrap())
}

async fn door(disk: DiskId) -> (Arc<Door>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let door = Arc::new(Door::new(disk, address.clone(), String::new(), Vec::new()));
    tokio::spawn(door.clone().accept(listener));
    (door, address)
}

/// Node 2, open to its peers.
async fn witness() -> (Arc<Node>, String) {
    let (door, address) = door(DiskId(2)).await;
    let witness = node(2, &address);
    door.open(witness.clone(), Api::new(witness.clone(), Handle::current()).open(1 << 20));
    (witness, address)
}

fn heartbeat() -> Envelope {
    let mut steward = Worker::all(&config(1), map("unused:2")).remove(0);
    let (mut input, mut effects) = (Input::Start, Vec::new());
    loop {
        steward.step(clock::now(), std::mem::replace(&mut input, Input::Tick), &mut effects);
        steward.finish(clock::now(), &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Send { envelope, .. } => return envelope,
                Effect::Write(_) => input = Input::Written { position: 0 },
                _ => {}
            }
        }
    }
}

fn send_heartbeat(from: &Arc<Node>) -> Outbox {
    let mut outbox = Outbox::new(from.clone(), WorkerId::STEWARD, Handle::current());
    outbox.put(NodeId(2), &heartbeat());
    outbox.send();
    outbox
}

fn take(node: &Node, bag: &mut Bag, give_up: Instant) {
    let inbox = node.inbox(WorkerId::STEWARD);
    while bag.mail.is_empty() && Instant::now() < give_up {
        block_in_place(|| inbox.wait(&mut mio::Events::with_capacity(1), Some(give_up)));
        inbox.take(bag);
    }
}

/// The next link event, and how many envelopes came before it.
fn next_link(node: &Node) -> (usize, Link) {
    let (give_up, mut envelopes) = (Instant::now() + Duration::from_secs(60), 0);
    while Instant::now() < give_up {
        let mut bag = Bag::default();
        take(node, &mut bag, give_up);
        let mut rest = &bag.envelopes[..];
        for mail in bag.mail {
            match mail {
                Mail::Input(Input::Link { link, .. }) => return (envelopes, link),
                Mail::Envelopes { len, .. } => {
                    let mut theirs = rest.split_off(..len).unwrap();
                    envelopes += std::iter::from_fn(|| Envelope::take(&mut theirs).ok()).count();
                }
                _ => {}
            }
        }
    }
    panic!("the steward was told nothing");
}

async fn dial_as_steward(address: &str) -> TcpStream {
    let (cluster, node, expects) = (ClusterId(1), NodeId(1), DiskId(2));
    let sender =
        Sender { cluster, node, incarnation: INCARNATION, worker: WorkerId::STEWARD, expects };
    let (socket, answer) = handshake::dial(address, &Hello::Envelopes(sender)).await.unwrap();
    assert!(matches!(answer, Answer::Welcome(_)));
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_orderly_end_between_frames_makes_a_witness() {
    let (witness, address) = witness().await;
    let mut whole = Vec::new();
    frame::put(&mut whole, |out| Envelope::of_flush(9).encode(out));
    frame::put(&mut whole, |out| heartbeat().encode(out));
    let mut garbage = Vec::new();
    frame::put(&mut garbage, |out| out.extend([0xff; 9]));

    for (bytes, reset, told) in [
        (&whole[..], false, (1, Link::Ended { run: INCARNATION, flushed: 9 })),
        (&whole[..whole.len() - 1], false, (0, Link::Broken(INCARNATION))),
        (&garbage[..], false, (0, Link::Broken(INCARNATION))),
        (&[], true, (0, Link::Broken(INCARNATION))),
        (&[], false, (0, Link::Broken(INCARNATION))),
    ] {
        let mut socket = dial_as_steward(&address).await;
        socket.write_all(bytes).await.unwrap();
        reset_on_close(&socket, reset).unwrap();
        drop(socket);
        assert_eq!(next_link(&witness), told);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_learns_of_the_last_flush_though_nothing_is_sent_after_it() {
    let (witness, address) = witness().await;
    for (before, after) in [(5, None), (5, Some(6))] {
        let (sender, process) = (node(1, &address), Runtime::new().unwrap());
        sender.witnesses.tell(before);
        let mut outbox = Outbox::new(sender.clone(), WorkerId::STEWARD, process.handle().clone());
        outbox.put(NodeId(2), &heartbeat());
        outbox.send();
        let (mut mail, give_up) = (Bag::default(), Instant::now() + Duration::from_secs(60));
        take(&witness, &mut mail, give_up);
        after.into_iter().for_each(|position| sender.witnesses.tell(position));

        block_in_place(|| drop(process));
        drop(outbox);
        let flushed = after.unwrap_or(before);
        assert_eq!(next_link(&witness).1, Link::Ended { run: INCARNATION, flushed });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_steward_resets_its_connection_rather_than_drop_an_envelope() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut outbox = send_heartbeat(&node(1, &listener.local_addr().unwrap().to_string()));
    let (mut stalled, _) = listener.accept().await.unwrap();
    handshake::hear(&mut stalled).await.unwrap();
    handshake::answer(&mut stalled, &Answer::Welcome(INCARNATION)).await.unwrap();

    let heartbeat = heartbeat();
    let error = loop {
        (0..1000).for_each(|_| outbox.put(NodeId(2), &heartbeat));
        outbox.send();
        if let Some(error) = stalled.take_error().unwrap() {
            break error;
        }
    };
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_that_nothing_listens_on_is_refused() {
    let unheard = TcpSocket::new_v4().unwrap();
    unheard.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let sender = node(1, &unheard.local_addr().unwrap().to_string());
    let _outbox = send_heartbeat(&sender);
    assert!(matches!(next_link(&sender), (0, Link::Refused { .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_no_workers_yet_says_whether_it_is_the_one_expected() {
    for disk in [DiskId(2), DiskId(9)] {
        let (door, address) = door(disk).await;
        let sender = node(1, &address);
        let _outbox = send_heartbeat(&sender);
        let told = if disk == DiskId(2) { Link::Reached(door.incarnation) } else { Link::Blank };
        assert_eq!(next_link(&sender), (0, told));
    }
}
