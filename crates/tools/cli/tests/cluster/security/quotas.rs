//! A user gets no more than its quotas, and uses up nobody else's.

use std::num::NonZero;
use std::time::Instant;

use bytes::Bytes;
use futures::StreamExt;
use http_body_util::Full;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use kore_client::{Quotas, Start, UserChange};
use kore_local::Options;
use kore_model::{NotAttempted, Offset, Request, Response, StreamPartition};
use kore_wire::{
    Call, CallOptions, CallResponse, ReadPosition, TailRequest, TailRole, framed, login, pb,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, soon, until};

#[tokio::test]
async fn connections_beyond_the_quota_are_refused_until_one_closes() {
    let kore =
        Kore::start_with(Options { secure: true, reserves_http: true, ..Kore::options(1) }).await;
    let (token, other) = (kore.create_user("app", "").await, kore.create_user("other", "").await);
    let quotas = Quotas { connections: NonZero::new(2), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let connect = async |token| {
        let mut socket = kore.tls(kore.nodes.address(0)).await;
        login::log_in(&mut socket, Some(token)).await.unwrap()?;
        socket.write_all(&framed::MAGIC).await.unwrap();
        Ok::<_, NotAttempted>(socket)
    };
    let (framed, mut grpc) = (connect(&token).await.unwrap(), kore.grpc(0, &kore.settings(&token)));
    for _ in 0..3 {
        grpc.describe(pb::DescribeRequest::default()).await.unwrap();
    }
    assert!(matches!(connect(&token).await, Err(NotAttempted::Busy { .. })));
    let third = kore.grpc(0, &kore.settings(&token)).describe(pb::DescribeRequest::default()).await;
    assert_eq!(third.unwrap_err().code(), tonic::Code::ResourceExhausted);
    let root = std::fs::read_to_string(kore.nodes.root_token_file()).unwrap();
    let http = kore.http(0).with("authorization", &format!("Bearer {}", root.trim()));
    assert!(http.metric(r#"kore_requests_not_attempted_total{reason="busy"}"#).await >= 2.0);
    connect(&other).await.unwrap();
    drop(framed);
    until("there is room again", async || connect(&token).await.is_ok()).await;
}

#[tokio::test]
async fn requests_and_bytes_are_held_to_their_rates() {
    let kore = Kore::secured(1).await;
    let rights = "read:table:* read:stream:*";
    let (token, other) =
        (kore.create_user("app", rights).await, kore.create_user("b", rights).await);
    let quotas = Quotas { requests_per_second: NonZero::new(20), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let served = async |token, direct| {
        let options = CallOptions {
            timeout: TEST_TIMEOUT,
            direct,
            coordinator: None,
            unconfirmed: false,
            ticket: None,
        };
        let get = move |number| {
            Call { correlation_id: number, options, request: Request::Get(key("k")) }.into()
        };
        let mut grpc = kore.grpc(0, &kore.settings(token));
        let answers = grpc.pipeline(futures::stream::iter((0..500).map(get))).await.unwrap();
        let answers =
            answers.into_inner().map(|it| CallResponse::try_from(it.unwrap()).unwrap().response);
        answers.filter(|it| std::future::ready(*it == Response::Row(None))).count().await as f64
    };
    let began = Instant::now();
    let count = served(&token, true).await + served(&token, false).await;
    assert!((20.0..=21.0 + 20.0 * began.elapsed().as_secs_f64()).contains(&count), "{count}");
    assert_eq!(served(&other, true).await, 500.0);

    // A burst and one push can come at once, and the rest takes its time.
    let quotas = Quotas { bytes_per_second: NonZero::new(1_000_000), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    for _ in 0..8 {
        kore.client.append(STREAM, kore.event_on(0, "x".repeat(400_000))).await.unwrap();
    }
    let (client, began) = (kore.log_in(&token).await, Instant::now());
    let tail = client.tail(STREAM, Start::Offset(Offset(0))).await.unwrap();
    assert_eq!(soon(tail.take(8).map(Result::unwrap).count()).await, 8);
    assert!(began.elapsed().as_secs_f64() > 1.0);
}

/// A node has 4,096 tails for all its users, and one connection can carry a quarter of them.
#[tokio::test]
async fn each_tail_over_grpc_counts_as_a_connection() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "read:stream:*").await;
    let quotas = Quotas { connections: NonZero::new(3), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let grpc = kore.grpc(0, &kore.settings(&token));
    let open = async || {
        let (stream, from) = (
            STREAM.into(),
            vec![ReadPosition { partition: StreamPartition(0), start: Start::End }],
        );
        let tail =
            TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Any };
        let mut pushes = grpc.clone().tail(pb::TailRequest::from(tail)).await.unwrap().into_inner();
        soon(pushes.message()).await.unwrap().unwrap().stops.is_empty().then_some(pushes)
    };
    let mut tails = Vec::new();
    for _ in 0..10 {
        tails.extend(open().await);
    }
    assert_eq!(tails.len(), 3);
    tails.pop();
    until("there is room again", async || open().await.is_some()).await;
}

#[tokio::test]
async fn each_health_watch_counts_as_a_connection() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "").await;
    let quotas = Quotas { connections: NonZero::new(3), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let socket = TokioIo::new(kore.tls(kore.nodes.address(0)).await);
    let (mut sender, connection) = http2::handshake(TokioExecutor::new(), socket).await.unwrap();
    tokio::spawn(connection);
    let mut watches = Vec::new();
    for _ in 0..10 {
        let request = hyper::Request::post("https://kore/grpc.health.v1.Health/Watch")
            .header("content-type", "application/grpc")
            .header("authorization", format!("Bearer {}", token.expose()));
        let request = request.body(Full::new(Bytes::from_static(&[0; 5]))).unwrap();
        watches.push(soon(sender.send_request(request)).await.unwrap());
    }
    // A refusal has its status among the headers.
    watches.retain(|response| !response.headers().contains_key("grpc-status"));
    assert_eq!(watches.len(), 3);
}

#[tokio::test]
async fn a_stranger_cannot_write_to_the_nodes_log_with_odd_frames() {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let ping = |flags: u8, text: &[u8; 8]| [&[0, 0, 8, 6, flags, 0, 0, 0, 0][..], text].concat();
    let kore = Kore::secured(1).await;
    let mut socket = kore.tls(kore.nodes.address(0)).await;
    let frames = [PREFACE, &ping(1, b"not ours").repeat(100), &ping(0, b"the last")].concat();
    socket.write_all(&frames).await.unwrap();
    let mut received = Vec::new();
    while !received.windows(8).any(|it| it == b"the last")
        && soon(socket.read_buf(&mut received)).await.is_ok_and(|bytes| bytes > 0)
    {}
    let log = std::fs::read_to_string(kore.nodes.log_file(0)).unwrap();
    assert!(!log.contains("PING"), "{log}");
}

#[tokio::test]
async fn a_request_to_a_group_counts_against_the_quota_of_bytes() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "read:group:* read:table:*").await;
    let quotas = Quotas { bytes_per_second: NonZero::new(1000), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let partition = pb::StreamPartitionRef { stream: STREAM.into(), partition: 0 };
    let partitions = pb::group_request::Partitions { partitions: vec![partition; 10_000] };
    let request = Some(pb::group_request::Request::FetchOffsets(partitions));
    let mut grpc = kore.grpc(0, &kore.settings(&token));
    grpc.group(pb::GroupRequest { group: "g".into(), request, options: None }).await.unwrap();
    // That is a minute's worth.
    let refusal = grpc.list_groups(pb::ListGroupsRequest::default()).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::ResourceExhausted);
}

#[tokio::test]
async fn copies_of_the_map_are_held_to_the_rate_of_requests() {
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "").await;
    let quotas = Quotas { requests_per_second: NonZero::new(10), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let (mut grpc, began, mut count) = (kore.grpc(0, &kore.settings(&token)), Instant::now(), 0.0);
    for _ in 0..300 {
        count += f64::from(grpc.describe(pb::DescribeRequest::default()).await.is_ok());
    }
    assert!((10.0..=11.0 + 10.0 * began.elapsed().as_secs_f64()).contains(&count), "{count}");
}

/// The user may read nothing, so these calls confirm no get.
#[tokio::test]
async fn requests_for_a_term_are_held_to_the_rate_of_requests() {
    const CALLS: u64 = 20_000;
    let kore = Kore::secured(1).await;
    let token = kore.create_user("app", "").await;
    let quotas = Quotas { requests_per_second: NonZero::new(10), ..Quotas::default() };
    kore.alter_user("app", UserChange::SetQuotas(quotas)).await;
    let ask = |correlation_id| {
        let request = Some(pb::call::Request::TermOfPartition(0));
        pb::Call { correlation_id, options: None, request }
    };
    let (mut grpc, began) = (kore.grpc(0, &kore.settings(&token)), Instant::now());
    let answers = grpc.pipeline(futures::stream::iter((0..CALLS).map(ask))).await.unwrap();
    let answers =
        answers.into_inner().map(|it| CallResponse::try_from(it.unwrap()).unwrap().response);
    let terms = answers.filter(|it| std::future::ready(matches!(it, Response::Term(_))));
    let count = terms.count().await as f64;
    let limit = 11.0 + 10.0 * began.elapsed().as_secs_f64();
    assert!((10.0..=limit).contains(&count), "{count} were answered");
}
