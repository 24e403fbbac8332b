//! What a steward is told when connections end, over real sockets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_control::{ClusterId, ClusterMap, DiskId, Settings};
use kore_model::NodeId;
use kore_node::{Config, DiskState, Effect, Envelope, Incarnation, Input, Link, Worker, WorkerId};
use kore_storage::{EventStore, EventStoreConfig, RealDisk};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::block_in_place;

use super::handshake::{self, Answer, Hello, Sender};
use super::{Outbox, frame, reset_on_close};
use crate::clock;
use crate::door::Door;
use crate::node::Node;
use crate::threads::Mail;

const INCARNATION: Incarnation = Incarnation(7);

/// Node 1 sends, and node 2 is at `address`.
fn map(address: &str) -> ClusterMap {
    let founders = vec![(DiskId(1), "unused:1".into()), (DiskId(2), address.into())];
    ClusterMap::found(ClusterId(1), Settings { partitions: 1, ..Settings::default() }, founders)
}

fn config(id: u32) -> Config {
    let (id, incarnation, disk) = (NodeId(id), INCARNATION, DiskState::New);
    Config { id, incarnation, disk, shards: 1, seed: 0, log_cache_bytes: 0 }
}

/// Its workers do not run, so their mail can be read.
fn node(id: u32, address: &str) -> Arc<Node> {
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(dir.path()).unwrap());
    let events = EventStore::open(disk, EventStoreConfig::default()).unwrap();
    Arc::new(Node::new(&config(id), map(address), events))
}

async fn door(disk: DiskId) -> (Arc<Door>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let door = Arc::new(Door::new(disk, address.clone(), Vec::new()));
    tokio::spawn(door.clone().accept(listener));
    (door, address)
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

/// The next link event, and how many envelopes came before it.
fn next_link(node: &Node) -> (usize, Link) {
    let (give_up, mut envelopes) = (Instant::now() + Duration::from_secs(60), 0);
    while Instant::now() < give_up {
        let mut mail = Vec::new();
        block_in_place(|| node.inbox(WorkerId::STEWARD).take(&mut mail, give_up));
        for mail in mail {
            match mail {
                Mail::Input(Input::Link { link, .. }) => return (envelopes, link),
                _ => envelopes += 1,
            }
        }
    }
    panic!("the steward was told nothing");
}

async fn dial_as_steward(address: &str) -> TcpStream {
    let (cluster, node, expects) = (ClusterId(1), NodeId(1), DiskId(2));
    let sender = Sender { cluster, node, incarnation: INCARNATION, is_steward: true, expects };
    let (socket, answer) = handshake::dial(address, &Hello::Envelopes(sender)).await.unwrap();
    assert!(matches!(answer, Answer::Welcome(_)));
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_orderly_end_between_frames_makes_a_witness() {
    let (door, address) = door(DiskId(2)).await;
    let witness = node(2, &address);
    door.open(witness.clone(), mpsc::channel(1).0);
    let mut whole = Vec::new();
    frame::put(&mut whole, |out| heartbeat().encode(out));
    let mut garbage = Vec::new();
    frame::put(&mut garbage, |out| out.extend([0xff; 9]));

    for (bytes, reset, told) in [
        (&whole[..], false, (1, Link::Ended(INCARNATION))),
        (&whole[..whole.len() - 1], false, (0, Link::Broken(INCARNATION))),
        (&garbage[..], false, (0, Link::Broken(INCARNATION))),
        (&[], true, (0, Link::Broken(INCARNATION))),
    ] {
        let mut socket = dial_as_steward(&address).await;
        socket.write_all(bytes).await.unwrap();
        reset_on_close(&socket, reset).unwrap();
        drop(socket);
        assert_eq!(next_link(&witness), told);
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
    assert_eq!(next_link(&sender), (0, Link::Refused));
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
