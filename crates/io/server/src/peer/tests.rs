//! What a system worker is told when connections end, over real sockets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_budget::ClientMemory;
use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId};
use kore_model::{NodeId, Term, Timestamp};
use kore_node::{
    DiskState, Effect, Envelope, Epoch, Incarnation, Input, LinkEvent, NodeConfig, WalPosition,
    Worker, WorkerId,
};
use kore_storage::{Checkpoints, EventStore, EventStoreConfig, MemoryDisk, RealDisk};
use kore_tls::MaybeTlsStream;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::{Handle, Runtime};
use tokio::task::block_in_place;

use super::forwarder::Forwarder;
use super::handshake::{self, ConnectionPurpose, DialerInfo, Hello, HelloResponse};
use super::inbound::ChannelReader;
use super::{Fence, PeerOutbox, Peers, reset_on_close};
use crate::api::Api;
use crate::cluster::node_info::NodeInfo;
use crate::fanout::Fanout;
use crate::listener::native::NativeListener;
use crate::os::clock;
use crate::security::Security;
use crate::shared::inbox::{InboxBatch, InboxMessage};
use crate::shared::node::Node;
use crate::shared::peer_connection::{PeerConnection, PeerLane};
use crate::shared::peer_frames;

const INCARNATION: Incarnation = Incarnation(7);
const EPOCH: Epoch = Epoch { number: 1, incarnation: INCARNATION };
const ACCEPTED: HelloResponse =
    HelloResponse::Accepted { epoch: EPOCH, accepted_before: None, echo: None };
const LATER: Epoch = Epoch { number: 2, incarnation: Incarnation(3) };

/// Node 1 sends, and node 2 is at `address`.
pub fn map(address: &str) -> ClusterMap {
    let founders = vec![
        ClusterMember::new(DiskId(1), "unused:1", ""),
        ClusterMember::new(DiskId(2), address, ""),
    ];
    ClusterMap::bootstrap(
        ClusterId(1),
        ClusterSettings { partitions: 1, ..ClusterSettings::default() },
        founders,
    )
}

fn config(id: u32) -> NodeConfig {
    let (id, incarnation, disk) = (NodeId(id), INCARNATION, DiskState::New);
    NodeConfig {
        id,
        incarnation,
        previous: None,
        last_flush: None,
        may_have_original: false,
        is_single_node: false,
        disk,
        boot: None,
        shards: 1,
        seed: 0,
        log_cache_bytes: 0,
        log_bytes: 1,
        usual_log_bytes: u64::MAX,
        slice_bytes: 1,
        jobs_per_iteration: 1,
        queued_bytes: 128 << 20,
        hot_batches_per_second: 1,
        transfer_bytes_per_second: 1,
        transfer_window_bytes: 12 << 20,
        backlog_bytes: 1 << 20,
        has_few_neighbours: false,
    }
}

/// A node whose workers do not run, so that a test can read their inboxes.
pub fn node(id: u32, address: &str) -> Arc<Peers> {
    node_with(id, map(address), &MemoryDisk::new())
}

pub fn node_with(id: u32, map: ClusterMap, epochs: &MemoryDisk) -> Arc<Peers> {
    let fence = Fence::open(Arc::new(epochs.clone()), NodeId(id), INCARNATION, Timestamp(1), None);
    let dir = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(dir.path()).unwrap());
    let events = EventStore::open(disk.clone(), EventStoreConfig::default()).unwrap();
    let checkpoints = Checkpoints::open(disk).unwrap();
    let address = map.members[&NodeId(id)].address.clone();
    let node = Node::new(&config(id), map, events, checkpoints, Arc::default());
    Peers::new(Arc::new(node.unwrap()), fence.unwrap(), None, address)
}

/// Lets the listener serve this node's peers.
pub fn open(native_listener: &NativeListener, peers: &Arc<Peers>) {
    let (node, gauges, memory) = (&peers.node, Arc::default(), ClientMemory::new(1 << 30));
    let forwarder = Forwarder::new(node.clone());
    let fanout =
        Fanout::new(node.clone(), forwarder.clone(), Arc::clone(&gauges), memory.clone(), None);
    let api =
        Api::new(node.clone(), forwarder, fanout, gauges, Handle::current(), memory, Duration::MAX);
    native_listener.open(peers.clone(), api.open());
}

pub async fn native_listener(disk: DiskId) -> (Arc<NativeListener>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let info = NodeInfo {
        disk,
        address: address.clone(),
        rack: String::new(),
        seeds: Vec::new(),
        map: None,
        routes: Vec::new(),
        is_single_node: false,
    };
    let native_listener = Arc::new(NativeListener::new(info, Arc::default()));
    tokio::spawn(native_listener.clone().accept(listener));
    (native_listener, address)
}

/// Node 2, open to its peers.
async fn listening_peer() -> (Arc<Peers>, String) {
    let (native_listener, address) = native_listener(DiskId(2)).await;
    let peer = node(2, &address);
    peer.fence.accept(NodeId(1), EPOCH).await.unwrap();
    open(&native_listener, &peer);
    (peer, address)
}

fn heartbeat() -> Envelope {
    let mut system = Worker::all(&config(1), map("unused:2")).remove(0);
    let (mut input, mut effects) = (Input::Start, Vec::new());
    loop {
        system.step(clock::now(), std::mem::replace(&mut input, Input::Tick), &mut effects);
        system.finish(clock::now(), &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Send { envelope, .. } => return envelope,
                Effect::Write(_) => input = Input::Written { position: WalPosition(0) },
                _ => {}
            }
        }
    }
}

fn send_heartbeat(from: &Arc<Peers>) -> PeerOutbox {
    let mut outbox = PeerOutbox::new(from.clone(), WorkerId::SYSTEM, Handle::current());
    outbox.put(NodeId(2), &heartbeat());
    outbox.send();
    outbox
}

pub fn take(node: &Peers, batch: &mut InboxBatch, deadline: Instant) {
    let inbox = node.node.inbox(WorkerId::SYSTEM);
    while batch.messages.is_empty() && Instant::now() < deadline {
        block_in_place(|| std::thread::sleep(Duration::from_millis(1)));
        inbox.take(batch);
    }
}

/// How many envelopes the system worker has been given since the last call, and which link event.
fn posted(node: &Peers) -> (usize, Option<LinkEvent>) {
    let (mut batch, mut envelopes, mut event) = (InboxBatch::default(), 0, None);
    node.node.inbox(WorkerId::SYSTEM).take(&mut batch);
    let mut rest = &batch.envelopes[..];
    for messages in batch.messages {
        match messages {
            InboxMessage::Input(Input::Link { link, .. }) => event = event.or(Some(link)),
            InboxMessage::Envelopes { len, .. } => {
                let mut theirs = rest.split_off(..len).unwrap();
                envelopes += std::iter::from_fn(|| Envelope::take(&mut theirs).ok()).count();
            }
            _ => {}
        }
    }
    (envelopes, event)
}

fn next_link(node: &Peers) -> LinkEvent {
    let deadline = Instant::now() + Duration::from_secs(60);
    while Instant::now() < deadline {
        if let (_, Some(link)) = posted(node) {
            return link;
        }
        block_in_place(|| std::thread::sleep(Duration::from_millis(1)));
    }
    panic!("the system worker was told nothing");
}

/// Sends these last bytes, and waits until the peer has dealt with the connection's end.
async fn end_with(mut socket: MaybeTlsStream, bytes: &[u8]) {
    socket.write_all(bytes).await.unwrap();
    _ = socket.shutdown().await;
    _ = socket.read(&mut [0]).await;
}

/// Where the node at `address` expects node 1 to be.
async fn own_address(address: &str) -> String {
    match handshake::dial(&Security::default(), address, &Hello::GetNodeInfo).await.unwrap().1 {
        HelloResponse::NodeInfo(info) => {
            info.map.map(|map| map.members[&NodeId(1)].address.clone()).unwrap_or_default()
        }
        other => panic!("{other:?}"),
    }
}

async fn dial_as(epoch: Epoch, address: &str) -> (MaybeTlsStream, HelloResponse) {
    let (cluster, node, expected_disk) = (ClusterId(1), NodeId(1), DiskId(2));
    let sender = DialerInfo {
        cluster,
        node,
        epoch,
        purpose: ConnectionPurpose::System,
        expected_disk,
        accepted: None,
        accepted_before: None,
        echo: None,
        address: own_address(address).await,
    };
    handshake::dial(&Security::default(), address, &Hello::Envelopes(sender)).await.unwrap()
}

async fn dial_as_system_worker(address: &str) -> MaybeTlsStream {
    let (socket, response) = dial_as(EPOCH, address).await;
    assert!(matches!(response, HelloResponse::Accepted { .. }));
    socket
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_orderly_end_between_frames_is_reported_as_an_end() {
    let (peer, address) = listening_peer().await;
    let mut whole = Vec::new();
    peer_frames::put(&mut whole, |out| Envelope::of_election(Term(9)).encode(out));
    let no_heartbeat = whole.clone();
    peer_frames::put(&mut whole, |out| heartbeat().encode(out));
    let mut garbage = Vec::new();
    peer_frames::put(&mut garbage, |out| out.extend([0xff; 9]));

    let reset = dial_as_system_worker(&address).await;
    reset_on_close(&reset, true).unwrap();
    drop(reset);
    for (bytes, expected) in [
        (&whole[..whole.len() - 1], (1, None)),
        (&no_heartbeat[..], (1, None)),
        (&garbage[..], (0, None)),
        (&[], (0, None)),
        (&whole[..], (2, Some(LinkEvent::Ended))),
    ] {
        end_with(dial_as_system_worker(&address).await, bytes).await;
        assert_eq!(posted(&peer), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handshake_echoes_the_stamp_of_the_last_heartbeat() {
    let (peer, address) = listening_peer().await;
    let sender = node(1, &address);
    let _outbox = send_heartbeat(&sender);
    take(&peer, &mut InboxBatch::default(), Instant::now() + Duration::from_secs(60));
    let HelloResponse::Accepted { echo, .. } = dial_as(EPOCH, &address).await.1 else { panic!() };
    assert_eq!(echo.unwrap().stamp.incarnation, INCARNATION);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_process_that_dies_ends_its_connection_in_an_orderly_way() {
    let (peer, address) = listening_peer().await;
    let (sender, process) = (node(1, &address), Runtime::new().unwrap());
    let mut outbox = PeerOutbox::new(sender, WorkerId::SYSTEM, process.handle().clone());
    outbox.put(NodeId(2), &heartbeat());
    outbox.send();
    take(&peer, &mut InboxBatch::default(), Instant::now() + Duration::from_secs(60));

    block_in_place(|| drop(process));
    drop(outbox);
    assert_eq!(next_link(&peer), LinkEvent::Ended);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_system_worker_resets_its_connection_rather_than_drop_an_envelope() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut outbox = send_heartbeat(&node(1, &listener.local_addr().unwrap().to_string()));
    let mut stalled = MaybeTlsStream::plain(listener.accept().await.unwrap().0);
    handshake::read_hello(&mut stalled).await.unwrap();
    handshake::respond(&mut stalled, &ACCEPTED).await.unwrap();

    let heartbeat = heartbeat();
    let error = loop {
        (0..1000).for_each(|_| outbox.put(NodeId(2), &heartbeat));
        outbox.send();
        if let Some(error) = stalled.tcp().take_error().unwrap() {
            break error;
        }
    };
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

/// A link that loses large packets must not look sound for a while after each new dial.
#[tokio::test(flavor = "multi_thread")]
async fn no_heartbeat_arrives_before_a_packet_of_full_size_has() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _outbox = send_heartbeat(&node(1, &listener.local_addr().unwrap().to_string()));
    let mut socket = MaybeTlsStream::plain(listener.accept().await.unwrap().0);
    handshake::read_hello(&mut socket).await.unwrap();
    handshake::respond(&mut socket, &ACCEPTED).await.unwrap();

    let (mut frames, mut bytes) = (peer_frames::FrameReader::new(Envelope::BYTES_MAX), 0);
    loop {
        match frames.take().unwrap() {
            Some(body) if Envelope::decode(body).unwrap().is_heartbeat() => break,
            Some(body) => bytes += body.len(),
            None => assert!(frames.fill(&mut socket).await.unwrap()),
        }
    }
    assert!(bytes >= 9000, "only {bytes} bytes came first");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_port_that_nothing_listens_on_is_refused() {
    let unheard = TcpSocket::new_v4().unwrap();
    unheard.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let sender = node(1, &unheard.local_addr().unwrap().to_string());
    let _outbox = send_heartbeat(&sender);
    assert_eq!(next_link(&sender), LinkEvent::Refused);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_no_workers_yet_says_whether_it_is_the_one_expected() {
    let (_expected, address) = native_listener(DiskId(2)).await;
    assert!(matches!(dial_as(EPOCH, &address).await.1, HelloResponse::Starting));

    let (_another, address) = native_listener(DiskId(9)).await;
    let sender = node(1, &address);
    let _outbox = send_heartbeat(&sender);
    assert_eq!(next_link(&sender), LinkEvent::Refused);
}

/// Node 2, which finds the process `at_address` when it dials node 1.
async fn receiver(at_address: Epoch, epochs: &MemoryDisk) -> (Arc<Peers>, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (native_listener, address) = native_listener(DiskId(2)).await;
    let mut map = map(&address);
    map.members.get_mut(&NodeId(1)).unwrap().address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let mut socket = MaybeTlsStream::plain(socket);
            assert!(matches!(handshake::read_hello(&mut socket).await, Ok(Hello::GetEpoch(_))));
            handshake::respond(&mut socket, &HelloResponse::Epoch(at_address)).await.unwrap();
        }
    });
    let node = node_with(2, map, epochs);
    open(&native_listener, &node);
    (node, address)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_fences_the_original_on_open_connections_and_across_a_restart() {
    let epochs = MemoryDisk::new();
    let (node, address) = receiver(LATER, &epochs).await;
    node.fence.accept(NodeId(1), EPOCH).await.unwrap();
    let original = dial_as_system_worker(&address).await;
    let (_clone, response) = dial_as(LATER, &address).await;
    assert!(matches!(response, HelloResponse::Accepted { .. }));

    let mut bytes = Vec::new();
    peer_frames::put(&mut bytes, |out| heartbeat().encode(out));
    end_with(original, &bytes).await;
    assert_eq!(posted(&node), (0, None));

    epochs.crash(0);
    let (_, address) = receiver(EPOCH, &epochs).await;
    assert!(matches!(dial_as(EPOCH, &address).await.1, HelloResponse::Fenced(LATER)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_clone_that_is_not_at_the_address_fences_nobody() {
    let (_node, address) = receiver(EPOCH, &MemoryDisk::new()).await;
    assert!(matches!(dial_as(LATER, &address).await.1, HelloResponse::Duplicate));
    dial_as_system_worker(&address).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_more_is_sent_to_a_process_that_has_been_fenced() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let sender = node(1, &listener.local_addr().unwrap().to_string());
    let mut outbox = PeerOutbox::new(sender.clone(), WorkerId(1), Handle::current());
    let mut send = || {
        outbox.put(NodeId(2), &heartbeat());
        outbox.send();
    };
    send();
    let mut original = MaybeTlsStream::plain(listener.accept().await.unwrap().0);
    handshake::read_hello(&mut original).await.unwrap();
    handshake::respond(&mut original, &ACCEPTED).await.unwrap();
    let mut frames = peer_frames::FrameReader::new(Envelope::BYTES_MAX);
    while frames.take().unwrap().is_none() {
        assert!(frames.fill(&mut original).await.unwrap());
    }

    sender.fence.accept(NodeId(2), LATER).await.unwrap();
    send();
    assert!(original.read(&mut [0]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_of_two_versions_each_name_both() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut older = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut hello = b"KORE\x01".to_vec();
    peer_frames::put(&mut hello, |out| out.push(0));
    older.write_all(&hello).await.unwrap();
    let error =
        handshake::read_hello(&mut MaybeTlsStream::plain(listener.accept().await.unwrap().0))
            .await
            .unwrap_err();
    let message = error.to_string();
    let ours = format!("only version {}", handshake::magic()[4]);
    assert!(message.contains("version 1 ") && message.contains(&ours), "{message}");
    let mut reply = [0; 5];
    older.read_exact(&mut reply).await.unwrap();
    assert_eq!(reply, handshake::magic());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shard_reads_no_more_from_a_process_that_has_been_fenced() {
    let (node, _) = listening_peer().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut original = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = MaybeTlsStream::plain(listener.accept().await.unwrap().0);
    let connection = PeerConnection::new(
        NodeId(1),
        PeerLane::Shared(0),
        EPOCH,
        socket.into_mio().unwrap().into(),
    );
    let mut reader = ChannelReader::new(&node, connection);
    node.fence.accept(NodeId(1), LATER).await.unwrap();
    let mut bytes = Vec::new();
    peer_frames::put(&mut bytes, |out| heartbeat().encode(out));
    original.write_all(&bytes).await.unwrap();

    let mut read = vec![Vec::new(); node.node.inboxes.len()];
    while reader.read(&node, &mut read, |_, _| {}).is_ok() {
        assert!(read.iter().all(Vec::is_empty));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_are_told_which_process_a_peer_accepted_before_this_one() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let sender = node(1, &listener.local_addr().unwrap().to_string());
    let _outbox = send_heartbeat(&sender);
    let mut peer = MaybeTlsStream::plain(listener.accept().await.unwrap().0);
    handshake::read_hello(&mut peer).await.unwrap();
    let accepted =
        HelloResponse::Accepted { epoch: EPOCH, accepted_before: Some(LATER), echo: None };
    handshake::respond(&mut peer, &accepted).await.unwrap();

    assert!(peer.read(&mut [0]).await.unwrap() > 0);
    for inbox in sender.node.inboxes {
        let mut batch = InboxBatch::default();
        inbox.take(&mut batch);
        assert!(
            batch
                .messages
                .iter()
                .any(|it| matches!(it, InboxMessage::Input(Input::AcceptedBefore(LATER))))
        );
    }
}
