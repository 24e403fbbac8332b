//! A node's edge: forwarding, tailing, strangers and misplaced disks.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use kore_local::Cluster;
use kore_model::{
    Batch, Event, Invalid, Key, NotAttempted, Offset, Request, Response, StreamPartition, limits,
};
use kore_wire::pb::kore_client::KoreClient;
use kore_wire::{Call, CallResponse, Fetch, Push, ReadPosition, Start, TailRequest, TailRole, pb};
use tonic::Streaming;
use tonic::transport::Channel;

use crate::support::{BINARY, Kore, STREAM, TEST_TIMEOUT, key, soon};

async fn call(node: &mut KoreClient<Channel>, request: Request) -> CallResponse {
    let options = kore_wire::CallOptions::new(TEST_TIMEOUT);
    let call = pb::Call::from(Call { correlation_id: 1, options, request });
    let mut answers = node.pipeline(futures::stream::iter([call])).await.unwrap().into_inner();
    soon(answers.message()).await.unwrap().unwrap().try_into().unwrap()
}

async fn subscribe(node: &mut KoreClient<Channel>) -> Streaming<pb::Push> {
    let position = |p| ReadPosition { partition: StreamPartition(p), start: Start::OLDEST };
    let from = (0..Kore::PARTITIONS).map(position).collect();
    let all = TailRequest {
        stream: STREAM.into(),
        stream_id: None,
        from,
        decoded: false,
        role: TailRole::Any,
    };
    node.tail(pb::TailRequest::from(all)).await.unwrap().into_inner()
}

/// Reads this many events, and checks that each partition's are consecutive.
async fn read(pushes: &mut Streaming<pb::Push>, events: u64) {
    let mut next = BTreeMap::<_, u64>::new();
    while next.values().sum::<u64>() < events {
        let push = Push::try_from(soon(pushes.message()).await.unwrap().unwrap()).unwrap();
        assert_eq!(push.stops, []);
        for page in push.pages {
            let next = next.entry(page.partition).or_default();
            for record in page.records() {
                assert_eq!(record.unwrap().offset, Offset(*next));
                *next += 1;
            }
        }
    }
}

/// What a node says as it refuses to start.
fn complaint(dir: &Path, listen: &str, seeds: &[String]) -> String {
    let mut serve = Command::new(BINARY);
    serve.args(["serve", "--listen", listen, "--seeds", &seeds.join(","), "--data-dir"]).arg(dir);
    let stderr = tempfile::NamedTempFile::new().unwrap();
    let mut node = serve.stderr(stderr.reopen().unwrap()).spawn().unwrap();
    let began = Instant::now();
    while node.try_wait().unwrap().is_none() && began.elapsed() < TEST_TIMEOUT {
        std::thread::sleep(Duration::from_millis(20));
    }
    node.kill().unwrap();
    let (status, text) = (node.wait().unwrap(), std::fs::read_to_string(stderr.path()).unwrap());
    assert!(status.code().is_some_and(|code| code != 0), "it was not refused: {text}");
    text
}

#[tokio::test]
async fn one_node_serves_partitions_that_it_neither_leads_nor_holds() {
    let kore = Kore::start(4).await;
    let mut node = kore.plain(0).await;
    let mut pushes = subscribe(&mut node).await;
    for partition in (0..Kore::PARTITIONS).map(StreamPartition) {
        let key = key(partition);
        let mut batch = Batch::new().put(key.clone(), "v").append(STREAM, Event::new("k", "e"));
        batch.events[0].partition = Some(partition);
        let first = call(&mut node, Request::Batch(batch.clone())).await;
        assert!(matches!(first.response, Response::Final(Ok(_))), "{first:?}");
        let again =
            call(&mut node, Request::Batch(batch.with_id(first.generated_id.unwrap()))).await;
        assert!(again.response.is_replayed(), "{again:?}");
        assert_eq!(again.response.ignoring_replay(), first.response);
        assert!(matches!(
            call(&mut node, Request::Get(key)).await.response,
            Response::Row(Some(_))
        ));

        let fetch =
            Fetch { wait: TEST_TIMEOUT, ..Fetch::new(STREAM, partition, Start::Offset(Offset(0))) };
        let fetched = node.fetch(pb::FetchRequest::from(fetch)).await.unwrap().into_inner();
        let page: Result<kore_wire::Page, NotAttempted> = fetched.try_into().unwrap();
        assert_eq!(page.unwrap().next, Offset(1));
    }
    read(&mut pushes, Kore::PARTITIONS.into()).await;
}

#[tokio::test]
async fn a_stalled_consumer_stops_no_writer_and_misses_nothing() {
    let kore = Kore::start(1).await;
    let client = &kore.client;
    let mut pushes = subscribe(&mut kore.plain(0).await).await;
    // Far more than sockets buffer, and enough that the oldest leave the node's memory.
    let value = bytes::Bytes::from(vec![7; 256 << 10]);
    for n in 0..400 {
        client.append(STREAM, Event::new(n.to_string(), value.clone())).await.unwrap();
    }
    read(&mut pushes, 400).await;

    client.drop_stream(STREAM).await.unwrap();
    let mut stops = Vec::new();
    while let Some(push) = soon(pushes.message()).await.unwrap() {
        stops.extend(Push::try_from(push).unwrap().stops.into_iter().map(|stop| stop.reason));
    }
    assert_eq!(
        stops,
        vec![Invalid::UnknownStream(STREAM.into()).into(); Kore::PARTITIONS as usize]
    );
}

#[tokio::test]
async fn bad_input_hurts_only_its_sender() {
    let kore = Kore::start(1).await;
    for opening in [&b"KORE\x01\xff\xff\xff\xff"[..], b"KORE\x01\x01\0\0\0", b"KORE\x63", b"GET /"]
    {
        let mut socket = TcpStream::connect(kore.nodes.address(0)).unwrap();
        socket.write_all(&[opening, &[0xab; 100]].concat()).unwrap();
        // It ends, whether in good order or not.
        socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        let end = socket.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
        assert_ne!(end, Err(std::io::ErrorKind::WouldBlock), "{opening:?}");
    }
    let mut node = kore.plain(0).await;
    let huge = Batch::new().put(key("k"), vec![0; limits::VALUE_BYTES + 1]);
    let refused = call(&mut node, Request::Batch(huge)).await.response;
    assert!(matches!(
        refused,
        Response::NotAttempted(NotAttempted::Invalid(Invalid::TooLarge { .. }))
    ));
    let refused = call(&mut node, Request::Get(Key::new("nowhere", "k"))).await.response;
    assert_eq!(refused, Response::NotAttempted(Invalid::UnknownTable("nowhere".into()).into()));

    assert_eq!(kore.value(&key("k")).await, None);
}

#[test]
fn a_misplaced_directory_is_refused_and_unharmed() {
    let start = || Cluster::start(Kore::options(1)).unwrap();
    let (mut ours, theirs) = (start(), start());
    let (dir, address) = (ours.data_dir(0), ours.address(0).to_owned());
    assert!(complaint(&dir, "127.0.0.1:0", &ours.addresses()).contains("in use"));
    ours.kill(0);
    assert!(complaint(&dir, &address, &theirs.addresses()).contains("belongs to cluster"));
    let copy = ours.dir().join("copy");
    assert!(Command::new("cp").arg("-a").args([&dir, &copy]).status().unwrap().success());
    ours.restart(0).unwrap();
    ours.wait_ready().unwrap();
    // A node may move to another address, but not while it still runs at the old one.
    for seed in [&address, "127.0.0.1:1"] {
        let complaint = complaint(&copy, "127.0.0.1:0", &[seed.into()]);
        assert!(complaint.contains(&format!("running at {address}")), "{complaint}");
    }
    ours.check().unwrap();
    ours.kill(0);
    ours.change_address(0).unwrap();
    ours.restart(0).unwrap();
    ours.wait_ready().unwrap();
}

#[tokio::test]
async fn a_node_that_replaces_another_serves_its_old_events() {
    let mut kore = Kore::start(3).await;
    for n in 0..20 {
        kore.client.append(STREAM, Event::new(n.to_string(), "e")).await.unwrap();
    }
    kore.nodes.wipe(0).unwrap();
    kore.nodes.restart(0).unwrap();
    kore.nodes.wait_ready().unwrap();
    read(&mut subscribe(&mut kore.plain(0).await).await, 20).await;
}
