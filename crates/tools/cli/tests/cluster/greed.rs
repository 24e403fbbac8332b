//! A client that sends little cannot make a node hold much.

use futures::future::join_all;
use futures::{SinkExt, stream};
use kore_client::{Fetch, Start};
use kore_model::{
    AbortReason, Batch, Expect, FoundState, NotAttempted, Outcome, PartitionId, Request, RequestId,
    Response, StreamPartition, limits,
};
use kore_wire::{
    Call, CallOptions, CallResponse, MESSAGE_BYTES_MAX, ReadPosition, TailRequest, TailRole,
    framed, pb,
};
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpSocket;
use tonic::Code;
use tonic::transport::Endpoint;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, committed, key, soon, until};

const MIB: u64 = 1 << 20;

async fn start() -> Kore {
    let mut kore = Kore::start(1).await;
    kore.settle().await;
    kore
}

async fn peak_memory(kore: &Kore) -> u64 {
    kore.client.node_status(kore.nodes.address(0)).await.unwrap().peak_rss_bytes
}

/// What the node has ever needed stays below `bound`, and it still serves.
async fn assert_modest(kore: &Kore, bound: u64) {
    committed(kore.client.commit_outcome(Batch::new().put(key("still"), "here")).await);
    let peak = peak_memory(kore).await;
    assert!(peak < bound, "the node grew to {} MiB", peak / MIB);
}

/// Sends all the copies down one pipeline, with no regard for their answers, and then reads those.
async fn flood(kore: &Kore, request: Request, copies: u64) {
    let options = CallOptions {
        timeout: TEST_TIMEOUT,
        direct: true,
        coordinator: None,
        unconfirmed: false,
        ticket: None,
    };
    let call = move |number| {
        pb::Call::from(Call { correlation_id: number, options, request: request.clone() })
    };
    let mut node = kore.plain(0).await.max_decoding_message_size(MESSAGE_BYTES_MAX);
    let mut answers =
        node.pipeline(stream::iter((0..copies).map(call))).await.unwrap().into_inner();
    let mut refused = 0;
    for _ in 0..copies {
        let answer =
            CallResponse::try_from(soon(answers.message()).await.unwrap().unwrap()).unwrap();
        refused += u64::from(matches!(answer.response, Response::NotAttempted(_)));
        match answer.response {
            Response::Row(_) | Response::Final(Ok(_)) | Response::Replayed(Ok(_)) => {}
            Response::NotAttempted(NotAttempted::Busy { .. }) => {}
            other => panic!("{other:?}"),
        }
    }
    assert!(refused < copies, "a node that takes nothing holds nothing");
}

#[tokio::test]
async fn millions_of_empty_parts_are_refused_before_they_are_decoded() {
    #[derive(prost::Message)]
    struct Raw {
        #[prost(bytes = "vec", tag = "1")]
        batch: Vec<u8>,
    }
    let kore = start().await;
    let empty_events = Raw { batch: [6 << 3 | 2, 0].repeat(MESSAGE_BYTES_MAX / 2 - 8) };
    let endpoint = Endpoint::new(format!("http://{}", kore.nodes.address(0))).unwrap();
    let mut node = tonic::client::Grpc::new(endpoint.connect().await.unwrap());
    node.ready().await.unwrap();
    let (path, codec) =
        ("/kore.v1.Kore/Batch".parse().unwrap(), tonic_prost::ProstCodec::default());
    let answer =
        node.unary::<_, pb::CallResponse, _>(tonic::Request::new(empty_events), path, codec);
    let answer = answer.await;
    assert_modest(&kore, 400 * MIB).await;
    assert_eq!(answer.unwrap_err().code(), Code::OutOfRange);
}

#[tokio::test]
async fn gets_of_one_large_value_share_it() {
    let kore = start().await;
    kore.client.put(key("large"), vec![7; limits::VALUE_BYTES]).await.unwrap();
    flood(&kore, Request::Get(key("large")), 2000).await;
    assert_modest(&kore, 400 * MIB).await;
}

#[tokio::test]
async fn reads_from_other_partitions_count_against_their_home() {
    let kore = start().await;
    let large: Vec<_> = (0..Kore::PARTITIONS).map(|it| kore.key_on(it, "large")).collect();
    for key in &large {
        kore.client.put(key.clone(), vec![7; limits::VALUE_BYTES]).await.unwrap();
    }
    let home = Batch { home: Some(PartitionId(0)), ..Batch::new() };
    flood(&kore, Request::Batch(home.clone().read(large[1].clone())), 600).await;

    let too_much = large[1..].iter().chain(&large[1..]).cloned().fold(home, Batch::read);
    assert!(
        kore.client.commit_outcome(too_much).await == Outcome::Aborted(AbortReason::ReadsTooLarge)
    );
    kore.drain().await;
    assert_modest(&kore, 800 * MIB).await;
}

#[tokio::test]
async fn a_request_id_keeps_little_more_than_its_batch_brought() {
    let kore = start().await;
    let (large, kept) = (key("large"), key("kept"));
    kore.client.put(large.clone(), vec![7; limits::VALUE_BYTES]).await.unwrap();
    kore.client.put(kept.clone(), vec![7; limits::STORED_OUTCOME_BYTES]).await.unwrap();
    let commit = async |name: &str, batch: Batch| {
        let id = RequestId::undated(name.to_owned().into(), limits::LIFETIME);
        kore.client.commit_outcome(batch.put(key("mark"), "").with_id(id)).await
    };
    let shown = |outcome| match outcome {
        Outcome::Aborted(AbortReason::ConditionFailed {
            found: FoundState::Present { value, .. },
            ..
        }) => value.map(|value| value.len()),
        other => panic!("{other:?}"),
    };
    let claim = |key| Batch::new().expect(key, Expect::Absent);
    assert_eq!(shown(commit("a", claim(kept.clone())).await), Some(limits::STORED_OUTCOME_BYTES));
    assert_eq!(shown(commit("b", claim(large.clone())).await), None);
    committed(commit("c", Batch::new().read(kept)).await);
    let greedy = commit("d", Batch::new().read(large.clone())).await;
    assert!(greedy == Outcome::Aborted(AbortReason::ReadsTooLarge));
    committed(kore.client.commit_outcome(Batch::new().read(large)).await);

    let replicas = join_all((0..Kore::PARTITIONS).map(|it| kore.replica(0, it))).await;
    let held: u64 = replicas.iter().map(|replica| replica.bytes).sum();
    assert!(
        held > (limits::VALUE_BYTES + 3 * limits::STORED_OUTCOME_BYTES) as u64,
        "status counts them"
    );
}

#[tokio::test]
async fn pages_that_nobody_reads_do_not_pile_up() {
    let kore = start().await;
    for _ in 0..4 {
        kore.client.append(STREAM, kore.event_on(0, "e".repeat(1_000_000))).await.unwrap();
    }
    let fetch = Fetch::new(STREAM, StreamPartition(0), Start::OLDEST);
    let fetch = pb::FetchRequest::from(Fetch { max_bytes: Fetch::BYTES_MAX, ..fetch });
    // With no window, the node can send headers and not a byte more.
    let endpoint = Endpoint::new(format!("http://{}", kore.nodes.address(0))).unwrap();
    let channel = endpoint.initial_stream_window_size(0).connect().await.unwrap();
    let unread = (0..800).map(async |_| {
        let mut node = tonic::client::Grpc::new(channel.clone());
        node.ready().await.unwrap();
        let (request, path) = (tonic::Request::new(fetch.clone()), "/kore.v1.Kore/Fetch");
        let codec = tonic_prost::ProstCodec::<_, pb::FetchResponse>::default();
        node.server_streaming(request, path.parse().unwrap(), codec).await
    });
    let unread = join_all(unread).await;
    assert_modest(&kore, 1500 * MIB).await;
    drop(unread);
    let fetch = Fetch::new(STREAM, StreamPartition(0), Start::OLDEST);
    until("pages are served again", async || kore.client.fetch(fetch.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn framed_answers_that_nobody_reads_do_not_pile_up() {
    let kore = start().await;
    let large = kore.key_on(0, "large");
    kore.client.put(large.clone(), vec![7; 1_000_000]).await.unwrap();
    let reads = vec![large.clone(); 4].into_iter().fold(Batch::new(), Batch::read);
    let options = CallOptions {
        timeout: TEST_TIMEOUT,
        direct: true,
        coordinator: None,
        unconfirmed: false,
        ticket: None,
    };
    let call = pb::Call::from(Call { correlation_id: 0, options, request: Request::Batch(reads) });
    let mut unread = Vec::new();
    for _ in 0..400 {
        // Or the kernel would hold the answers in the node's place.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        SockRef::from(&socket).set_tcp_mss(1000).unwrap();
        let mut socket = socket.connect(kore.nodes.address(0).parse().unwrap()).await.unwrap();
        socket.write_all(&framed::MAGIC).await.unwrap();
        let (mut answers, mut calls) = framed::split::<pb::CallResponse, _>(socket);
        calls.send(call.clone()).await.unwrap();
        // The answer has begun, or the node has hung up.
        _ = soon(answers.get_mut().peek(&mut [0])).await;
        unread.push((answers, calls));
    }
    assert_modest(&kore, 1000 * MIB).await;
    drop(unread);
    until("large answers come again", async || kore.client.get(large.clone()).await.is_ok()).await;
}

#[tokio::test]
async fn few_wide_batches_run_at_once() {
    let kore = start().await;
    let reads = vec![kore.key_on(1, "shared"); limits::BATCH_PARTS];
    let home = Batch { home: Some(PartitionId(0)), ..Batch::new() };
    flood(&kore, Request::Batch(reads.into_iter().fold(home, Batch::read)), 1000).await;
    assert_modest(&kore, 800 * MIB).await;
}

/// Each tail has a partition that the first node lacks, and must get on a connection of its own.
#[tokio::test]
async fn relayed_tails_leave_file_descriptors_for_the_log() {
    const DESCRIPTORS: u64 = 512;
    let mut kore = Kore::start(4).await;
    kore.limit_descriptors(DESCRIPTORS, 0);
    kore.nodes.kill(0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;

    let position = |it| ReadPosition { partition: StreamPartition(it), start: Start::End };
    let (stream, from) = (STREAM.into(), (0..Kore::PARTITIONS).map(position).collect());
    let tail = TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Any };
    let (mut node, mut tails, mut refused) = (kore.plain(0).await, Vec::new(), 0);
    while refused == 0 {
        assert!(tails.len() < DESCRIPTORS as usize / 4, "no tail was refused");
        let mut pushes = node.tail(pb::TailRequest::from(tail.clone())).await.unwrap().into_inner();
        // Each partition is first either stopped, or given an empty page.
        let (mut heard, mut is_refused) = (0, false);
        while heard < Kore::PARTITIONS as usize {
            let push = soon(pushes.message()).await.unwrap().unwrap();
            heard += push.pages.len() + push.stops.len();
            is_refused |= !push.stops.is_empty();
        }
        refused += u64::from(is_refused);
        tails.push(pushes);
    }
    assert!(tails.len() > 1, "the first tail was refused");
    kore.client.node_status(kore.nodes.address(0)).await.unwrap();
}
