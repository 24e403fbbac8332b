//! No client can push a node past `--memory-limit`, or make the cluster refuse others' writes.

use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{SinkExt, StreamExt, stream};
use kafka_protocol::messages::join_group_request::JoinGroupRequestProtocol;
use kafka_protocol::messages::{DescribeLogDirsRequest, JoinGroupRequest, MetadataRequest};
use kore_local::Options;
use kore_local::stalled::{Transport, half_sent_request};
use kore_model::{Batch, Event, NotAttempted, Offset, Request, Response, Retention, limits};
use kore_wire::{Call, CallResponse, Fetch, Start, framed, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tonic::client::Grpc;
use tonic::transport::Endpoint;
use tonic::{Code, Streaming};
use tonic_prost::ProstCodec;

use crate::kafka::wire::{Wire, batch, events, text};
use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, soon, until};

const LIMIT: u64 = 512 << 20;

async fn start(nodes: usize) -> Kore {
    let flags = vec![format!("--memory-limit={LIMIT}")];
    let mut kore = Kore::start_with(Options { flags, ..Kore::options(nodes) }).await;
    kore.settle().await;
    kore
}

/// No node has ever been near its limit, and another client's writes commit, large ones too.
async fn assert_unharmed(kore: &Kore) {
    for value in [vec![7; 10], vec![7; limits::VALUE_BYTES]] {
        committed(kore.client.commit_outcome(Batch::new().put(key("bystander"), value)).await);
    }
    let mut producer = Wire::to(kore, 0).await;
    producer.produce(0, batch(&events([0]))).await.unwrap();
    for address in kore.nodes.addresses() {
        let peak = kore.client.node_status(&address).await.unwrap().peak_rss_bytes;
        assert!(peak < LIMIT / 100 * 85, "a node grew to {} MiB", peak >> 20);
    }
}

/// The node may hang up at any point.
async fn send_half(kore: &Kore, transport: Transport, bytes: usize) -> TcpStream {
    let address = match transport {
        Transport::Kafka => kore.nodes.kafka_address(0),
        _ => kore.nodes.address(0).into(),
    };
    let socket = tokio::task::spawn_blocking(move || half_sent_request(transport, &address, bytes));
    let socket = socket.await.unwrap().unwrap();
    socket.set_nonblocking(true).unwrap();
    TcpStream::from_std(socket).unwrap()
}

async fn stall(transport: Transport, connections: usize, bytes: usize) {
    let (kore, mut stalled) = (start(1).await, Vec::new());
    for _ in 0..connections {
        stalled.push(send_half(&kore, transport, bytes).await);
    }
    assert_unharmed(&kore).await;
}

#[tokio::test]
async fn half_sent_framed_calls() {
    stall(Transport::Framed, 160, 4_000_000).await;
}

#[tokio::test]
async fn half_sent_grpc_calls() {
    stall(Transport::Grpc, 160, 4_000_000).await;
}

#[tokio::test]
async fn half_sent_subscriptions() {
    stall(Transport::Tail, 640, 1_000_000).await;
}

#[tokio::test]
async fn half_sent_kafka_requests() {
    stall(Transport::Kafka, 400, 2_000_000).await;
}

#[tokio::test]
async fn a_sender_that_stalls_is_disconnected_though_there_is_room() {
    let kore = start(1).await;
    let stall = async |transport| {
        // The node looks once a second. A busy machine may delay any look, but not all.
        until("a sender is disconnected soon after its 10 seconds", async || {
            let began = Instant::now();
            let mut socket = send_half(&kore, transport, 100_000).await;
            _ = soon(socket.read_to_end(&mut Vec::new())).await;
            assert!(began.elapsed() >= Duration::from_secs(10), "{transport:?} had no time");
            began.elapsed() < Duration::from_secs(13)
        })
        .await
    };
    join_all(Transport::ALL.map(stall)).await;
}

fn get_through_a_follower(kore: &Kore, number: u64) -> pb::Call {
    let options = kore_wire::CallOptions {
        timeout: TEST_TIMEOUT,
        direct: false,
        coordinator: None,
        unconfirmed: false,
        ticket: None,
    };
    Call { correlation_id: number, options, request: Request::Get(kore.key_on(1, "large")) }.into()
}

/// Answers that nobody reads pile up while the leader serves a client that does read.
#[tokio::test]
async fn pipelined_large_gets_through_a_follower() {
    const GETS: u64 = 1000;
    let kore = start(3).await;
    kore.client.put(kore.key_on(1, "large"), vec![7; limits::VALUE_BYTES]).await.unwrap();
    let calls: Vec<_> = (0..GETS).map(|number| get_through_a_follower(&kore, number)).collect();
    let open = async || {
        let mut socket = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
        socket.write_all(&framed::MAGIC).await.unwrap();
        let (answers, mut sink) = framed::split::<pb::CallResponse, pb::Call>(socket);
        sink.send_all(&mut stream::iter(calls.clone()).map(Ok)).await.unwrap();
        (answers, sink)
    };
    let _unread = open().await;
    let _unread = kore.plain(0).await.pipeline(stream::iter(calls.clone())).await.unwrap();

    let ((mut answers, _sink), mut answered, mut rows) = (open().await, 0, 0);
    while answered < GETS {
        // News of a leader is no answer.
        let Ok(answer) = CallResponse::try_from(soon(answers.next()).await.unwrap().unwrap())
        else {
            continue;
        };
        answered += 1;
        match answer.response {
            Response::Row(Some(_)) => rows += 1,
            Response::NotAttempted(NotAttempted::Busy { .. }) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!(rows > 0, "a client that reads is served");
    assert_unharmed(&kore).await;
}

/// One connection asks for 40 MiB before it reads any, and the budget for answers is 24 MiB.
#[tokio::test]
async fn a_connection_that_asks_for_more_than_the_budget_gets_the_answers_that_fit() {
    let kore = start(1).await;
    let event = Event::new("large", vec![7; 1_000_000]);
    let receipt = committed(kore.client.commit_outcome(Batch::new().append(STREAM, event)).await);
    let fetch = Fetch::new(STREAM, receipt.events[0].partition, Start::Offset(Offset(0)));
    let address = Endpoint::new(format!("http://{}", kore.nodes.address(0))).unwrap();
    let (mut grpc, mut unread) = (Grpc::new(address.connect().await.unwrap()), Vec::new());
    for _ in 0..40 {
        // As a stream, the call returns before its answer has been read.
        let request = tonic::Request::new(pb::FetchRequest::from(fetch.clone()));
        let (path, codec) = ("/kore.v1.Kore/Fetch".parse().unwrap(), ProstCodec::default());
        grpc.ready().await.unwrap();
        unread.extend(grpc.server_streaming(request, path, codec).await);
    }
    let read = async |answer: tonic::Response<Streaming<pb::FetchResponse>>| {
        answer.into_inner().message().await.map(drop).map_err(|status| status.code())
    };
    let answers = soon(join_all(unread.into_iter().map(read))).await;
    assert!(answers[..24].iter().all(Result::is_ok), "{answers:?}");
    assert_eq!(answers[39], Err(Code::ResourceExhausted));
}

#[tokio::test]
async fn whole_batches_that_wait_for_a_slow_disk() {
    let flags = vec![format!("--memory-limit={LIMIT}")];
    let fsync_delay = Some(Duration::from_millis(300));
    let options =
        Options { flags, fsync_delay, shards: Some(8), partitions: 32, ..Kore::options(1) };
    let kore = Kore::start_with(options).await;
    let (client, value) =
        (kore.stranger().await.with_timeout(Duration::from_secs(3)), vec![7; 512 << 10]);
    let value = bytes::Bytes::from(value);
    let put = |n: u32| {
        client.commit_outcome(Batch::new().put(kore.key_on(n % 32, "large"), value.clone()))
    };
    join_all((0..2000).map(put)).await;
    assert_unharmed(&kore).await;
}

#[tokio::test]
async fn kafka_groups_with_large_subscriptions() {
    let kore = start(1).await;
    let join = |group, bytes| join_group(&kore, group, bytes);
    // Each is answered only once its group has waited half a second for more members.
    let greedy = stream::iter(0..400).map(|n| join(format!("greedy-{n}"), 1_000_000));
    greedy.buffer_unordered(16).count().await;
    assert_unharmed(&kore).await;
    assert_eq!(join("modest".into(), 1000).await, 0);
}

/// Returns the error code of a JoinGroup with this many bytes of metadata.
async fn join_group(kore: &Kore, group: String, bytes: usize) -> i16 {
    Wire::to(kore, 0).await.call(3, &join_request(group, bytes)).await.error_code
}

pub fn join_request(group: String, bytes: usize) -> JoinGroupRequest {
    let protocol = JoinGroupRequestProtocol::default().with_name(text("range"));
    JoinGroupRequest::default()
        .with_group_id(text(group))
        .with_session_timeout_ms(Duration::from_secs(1800).as_millis() as i32)
        .with_protocol_type(text("consumer"))
        .with_protocols(vec![protocol.with_metadata(vec![7; bytes].into())])
}

/// The response has a million partitions, and would take over 200 MiB before it is encoded.
#[tokio::test]
async fn listings_of_thousands_of_kafka_topics_are_whole_and_take_little_memory() {
    const STREAMS: usize = 2000;
    let flags = vec![format!("--memory-limit={LIMIT}")];
    let kore = Kore::start_with(Options { flags, partitions: 512, ..Kore::options(1) }).await;
    let create = |n| kore.client.create_stream(format!("s{n}"), None, Retention::default());
    stream::iter(1..STREAMS)
        .map(create)
        .buffer_unordered(16)
        .for_each(async |it| it.unwrap())
        .await;
    let list = async |version| {
        let request = MetadataRequest::default().with_topics(None);
        let topics = Wire::to(&kore, 0).await.call(version, &request).await.topics;
        (topics.len(), topics.iter().all(|topic| topic.partitions.len() == 512))
    };
    assert_eq!(join_all([4, 12].map(list)).await, [(STREAMS, true); 2]);
    let request = DescribeLogDirsRequest::default().with_topics(None);
    let dirs = Wire::to(&kore, 0).await.call(2, &request).await.results;
    assert_eq!(dirs[0].topics.len(), STREAMS);
    let peak = kore.client.node_status(kore.nodes.address(0)).await.unwrap().peak_rss_bytes;
    assert!(peak < LIMIT / 2, "the node grew to {} MiB", peak >> 20);
}

/// The caches of written events and of pages read from disk are trimmed only by more traffic, which
/// a node near its limit refuses.
#[tokio::test]
async fn a_small_node_with_no_rows_is_clear_of_its_limit_after_a_burst_of_events() {
    let flags = vec!["--memory-limit=160MiB".into(), "--log-size=32MiB".into()];
    let kore = Kore::start_with(Options { flags, ..Kore::options(1) }).await;
    let impatient = kore.client.with_timeout(Duration::from_secs(1));
    for _ in 0..150 {
        let event = kore.event_on(0, "x".repeat(1_000_000));
        _ = impatient.commit_outcome(Batch::new().append(STREAM, event)).await;
    }
    kore.replay(0).await;
    until("the node is clear of its limit", async || {
        !kore.client.node_status(kore.nodes.address(0)).await.unwrap().memory.is_near
    })
    .await;
    committed(kore.client.commit_outcome(Batch::new().put(key("small"), "1")).await);
}
