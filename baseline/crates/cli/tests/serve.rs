//! A node's edge, on real processes: forwarding, tailing, bad input and misplaced disks.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use kore_client::Client;
use kore_local::{Cluster, Options};
use kore_model::{
    Batch, Event, Invalid, Key, Offset, Refusal, Request, Response, Retention, StreamPartition,
    limits,
};
use kore_wire::pb::kore_client::KoreClient;
use kore_wire::{Answer, Call, Fetch, Position, Push, Start, Subscription, pb};
use tonic::Streaming;
use tonic::transport::Channel;

const KORE: &str = env!("CARGO_BIN_EXE_kore");
const PARTITIONS: u32 = 8;
const PATIENCE: Duration = Duration::from_secs(60);

fn start(nodes: usize) -> Cluster {
    let options = Options { nodes, partitions: PARTITIONS, shards: Some(2), ..Options::new(KORE) };
    Cluster::start(options).unwrap()
}

/// Also makes the table `t` and the stream `s`.
async fn connect(cluster: &Cluster) -> Client {
    let client = Client::builder().timeout(PATIENCE).connect(cluster.addresses()).await.unwrap();
    client.create_table("t").await.unwrap();
    client.create_stream("s", None, Retention::default()).await.unwrap();
    client
}

/// Talks to one node, with no routing or retries.
async fn plain(cluster: &Cluster, node: usize) -> KoreClient<Channel> {
    KoreClient::connect(format!("http://{}", cluster.address(node))).await.unwrap()
}

async fn call(node: &mut KoreClient<Channel>, request: Request) -> Answer {
    let options = kore_wire::Options { timeout: PATIENCE, direct: false };
    let call = pb::Call::from(Call { number: 1, options, request });
    let mut answers = node.pipeline(futures::stream::iter([call])).await.unwrap().into_inner();
    answers.message().await.unwrap().unwrap().try_into().unwrap()
}

async fn subscribe(node: &mut KoreClient<Channel>) -> Streaming<pb::Push> {
    let position = |p| Position { partition: StreamPartition(p), start: Start::OLDEST };
    let from = (0..PARTITIONS).map(position).collect();
    let all =
        Subscription { stream: "s".into(), stream_id: None, from, decoded: false, direct: false };
    node.tail(pb::TailRequest::from(all)).await.unwrap().into_inner()
}

/// Reads this many events, and checks that each partition's are consecutive.
async fn read(pushes: &mut Streaming<pb::Push>, events: u64) {
    let mut next = BTreeMap::<_, u64>::new();
    while next.values().sum::<u64>() < events {
        let push = Push::try_from(pushes.message().await.unwrap().unwrap()).unwrap();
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
    let mut serve = Command::new(KORE);
    serve.args(["serve", "--listen", listen, "--seeds", &seeds.join(","), "--data-dir"]).arg(dir);
    let output = serve.output().unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_serves_partitions_that_it_neither_leads_nor_holds() {
    let cluster = start(4);
    connect(&cluster).await;
    let mut node = plain(&cluster, 0).await;
    let mut pushes = subscribe(&mut node).await;
    for partition in (0..PARTITIONS).map(StreamPartition) {
        let key = Key::new("t", partition.to_string());
        let mut batch = Batch::new().put(key.clone(), "v").append("s", Event::new("k", "e"));
        batch.events[0].partition = Some(partition);
        let first = call(&mut node, Request::Batch(batch.clone())).await;
        assert!(matches!(first.response, Response::Verdict(Ok(_))), "{first:?}");
        let again = call(&mut node, Request::Batch(batch.with_id(first.minted.unwrap()))).await;
        assert_eq!(again.response, first.response);
        assert!(matches!(
            call(&mut node, Request::Get(key)).await.response,
            Response::Row(Some(_))
        ));

        let fetch =
            Fetch { wait: PATIENCE, ..Fetch::new("s", partition, Start::Offset(Offset(0))) };
        let fetched = node.fetch(pb::FetchRequest::from(fetch)).await.unwrap().into_inner();
        let page: Result<kore_wire::Page, Refusal> = fetched.try_into().unwrap();
        assert_eq!(page.unwrap().next, Offset(1));
    }
    read(&mut pushes, PARTITIONS.into()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_consumer_stops_no_writer_and_misses_nothing() {
    let cluster = start(1);
    let client = connect(&cluster).await;
    let mut pushes = subscribe(&mut plain(&cluster, 0).await).await;
    // Far more than sockets buffer, and enough that the oldest leave the node's memory.
    let value = bytes::Bytes::from(vec![7; 256 << 10]);
    for n in 0..400 {
        client.append("s", Event::new(n.to_string(), value.clone())).await.unwrap();
    }
    read(&mut pushes, 400).await;

    client.drop_stream("s").await.unwrap();
    let mut stops = Vec::new();
    while let Some(push) = pushes.message().await.unwrap() {
        stops.extend(Push::try_from(push).unwrap().stops.into_iter().map(|stop| stop.why));
    }
    assert_eq!(stops, vec![Invalid::UnknownStream("s".into()).into(); PARTITIONS as usize]);
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_input_hurts_only_its_sender() {
    let mut cluster = start(1);
    let client = connect(&cluster).await;
    for opening in [&b"KORE\x01\xff\xff\xff\xff"[..], b"KORE\x01\x01\0\0\0", b"KORE\x63", b"GET /"]
    {
        let mut socket = TcpStream::connect(cluster.address(0)).unwrap();
        socket.write_all(&[opening, &[0xab; 100]].concat()).unwrap();
        // It ends, whether in good order or not.
        _ = socket.read_to_end(&mut Vec::new());
    }
    let mut node = plain(&cluster, 0).await;
    let huge = Batch::new().put(Key::new("t", "k"), vec![0; limits::VALUE_BYTES + 1]);
    let refused = call(&mut node, Request::Batch(huge)).await.response;
    assert!(matches!(refused, Response::Refused(Refusal::Invalid(Invalid::TooLarge { .. }))));
    let refused = call(&mut node, Request::Get(Key::new("nowhere", "k"))).await.response;
    assert_eq!(refused, Response::Refused(Invalid::UnknownTable("nowhere".into()).into()));

    assert_eq!(client.get(Key::new("t", "k")).await, Ok(None));
    cluster.check().unwrap();
}

#[test]
fn a_misplaced_directory_is_refused_and_unharmed() {
    let (mut ours, theirs) = (start(1), start(1));
    let (dir, address) = (ours.data_dir(0), ours.address(0).to_owned());
    assert!(complaint(&dir, "127.0.0.1:0", &ours.addresses()).contains("in use"));
    ours.kill(0);
    assert!(complaint(&dir, &address, &theirs.addresses()).contains("belongs to cluster"));
    assert!(complaint(&dir, "127.0.0.1:0", &ours.addresses()).contains("belongs to the node at"));
    ours.restart(0).unwrap();
    ours.wait_ready().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_joins_and_the_one_it_replaced_cannot_come_back() {
    let mut cluster = start(3);
    let client = connect(&cluster).await;
    for n in 0..20 {
        client.append("s", Event::new(n.to_string(), "e")).await.unwrap();
    }
    let old = cluster.dir().join("old");
    cluster.kill(0);
    std::fs::rename(cluster.data_dir(0), &old).unwrap();
    cluster.restart(0).unwrap();
    cluster.wait_ready().unwrap();
    read(&mut subscribe(&mut plain(&cluster, 0).await).await, 20).await;

    cluster.kill(0);
    let complaint = complaint(&old, cluster.address(0), &cluster.addresses());
    assert!(complaint.contains("has joined in its place"), "{complaint}");
}
