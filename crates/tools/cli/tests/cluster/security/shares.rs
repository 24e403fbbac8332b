//! A user with no quota takes all that it can of something, and another is still served.

use std::num::NonZero;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kore_client::{Fetch, Grpc, Quotas, Start, Token, UserChange};
use kore_local::Options;
use kore_model::{Batch, NotAttempted, Offset, Request, StreamPartition};
use kore_wire::{Call, Page, ReadPosition, TailRequest, TailRole, framed, login, pb};
use tokio::io::AsyncWriteExt;
use tonic::Streaming;

use crate::support::{Kore, STREAM, TEST_TIMEOUT, key, soon};

const FIRST: ReadPosition =
    ReadPosition { partition: StreamPartition(0), start: Start::Offset(Offset(0)) };

/// A node with small pools, and the tokens of a greedy user and of another.
async fn two_users() -> (Kore, Token, Token) {
    let flags = vec!["--memory-limit=512MiB".into()];
    let options = Options { secure: true, reserves_http: true, flags, ..Kore::options(1) };
    let (kore, rights) = (Kore::start_with(options).await, "read:stream:* write:table:*");
    let greedy = kore.create_user("greedy", rights).await;
    let other = kore.create_user("other", rights).await;
    (kore, greedy, other)
}

/// Keeps what `open` returns until it is refused.
async fn take_all<T>(mut open: impl AsyncFnMut() -> Option<T>) -> Vec<T> {
    let mut taken = Vec::new();
    while let Some(one) = open().await {
        taken.push(one);
    }
    assert!(taken.len() > 50, "it got only {}", taken.len());
    taken
}

async fn tail(mut grpc: Grpc) -> Option<Streaming<pb::Push>> {
    let (stream, from) = (STREAM.into(), vec![FIRST]);
    let tail = TailRequest { stream, stream_id: None, from, decoded: false, role: TailRole::Any };
    let mut pushes = grpc.tail(pb::TailRequest::from(tail)).await.unwrap().into_inner();
    soon(pushes.message()).await.unwrap().unwrap().stops.is_empty().then_some(pushes)
}

/// It has logged in, so it may have many calls at once.
async fn connection(kore: &Kore, token: &Token) -> Grpc {
    let mut grpc = kore.grpc(0, &kore.settings(token));
    grpc.describe(pb::DescribeRequest::default()).await.unwrap();
    grpc
}

async fn poll(mut grpc: Grpc) -> Result<Page, NotAttempted> {
    let fetch = Fetch { wait: TEST_TIMEOUT, ..Fetch::new(STREAM, FIRST.partition, FIRST.start) };
    grpc.fetch(pb::FetchRequest::from(fetch)).await.unwrap().into_inner().try_into().unwrap()
}

#[tokio::test]
async fn one_users_waiting_fetches_keep_out_no_write_and_no_other_fetch() {
    let (kore, greedy, other) = two_users().await;
    let mut polls = FuturesUnordered::new();
    while !polls.iter().any(tokio::task::JoinHandle::is_finished) {
        let mut grpc = connection(&kore, &greedy).await;
        for _ in 0..10 {
            polls.extend((0..100).map(|_| tokio::spawn(poll(grpc.clone()))));
            grpc.describe(pb::DescribeRequest::default()).await.unwrap();
        }
    }
    assert!(matches!(polls.next().await, Some(Ok(Err(NotAttempted::Busy { .. })))));

    let mut grpc = connection(&kore, &other).await;
    let waiting = tokio::spawn(poll(grpc.clone()));
    let request = Request::Batch(Batch::new().put(key("k"), "paid".repeat(1000)));
    let call = pb::Call::from(Call { correlation_id: 0, options: None.into(), request });
    let Some(pb::call::Request::Batch(batch)) = call.request else { panic!("it is a batch") };
    grpc.batch(pb::BatchRequest { batch: Some(batch), options: None }).await.unwrap();
    kore.client.append(STREAM, kore.event_on(0, "paid")).await.unwrap();
    assert!(!waiting.await.unwrap().unwrap().is_empty());
}

#[tokio::test]
async fn one_user_cannot_take_all_tails() {
    let (kore, greedy, other) = two_users().await;
    let mut tails = Vec::new();
    // The HTTP/2 library closes a connection that has many unread keep-alives, which frees its tails.
    let read = |pushes: Streaming<_>| tokio::spawn(pushes.count());
    while tails.iter().all(Option::is_some) {
        assert!(tails.len() < 4096, "the user has had as many tails as the node serves");
        let grpc = connection(&kore, &greedy).await;
        let opened = join_all((0..250).map(|_| tail(grpc.clone()))).await;
        tails.extend(opened.into_iter().map(|it| it.map(read)));
    }
    assert!(tails.len() > 3000);
    assert!(tail(connection(&kore, &other).await).await.is_some());
}

#[tokio::test]
async fn one_user_cannot_take_all_http_connections() {
    let (kore, greedy, other) = two_users().await;
    let connect = async |token: &Token| {
        let http = kore.http(0).with("authorization", &format!("Bearer {}", token.expose()));
        let path = format!("/v1/streams/{STREAM}/tail?partitions=0");
        http.lines(&path).await.ok()
    };
    let mut taken = Vec::new();
    while taken.iter().all(Option::is_some) {
        taken.extend(join_all((0..20).map(|_| connect(&greedy))).await);
    }
    assert!(taken.len() > 50 && connect(&other).await.is_some());
}

#[tokio::test]
async fn one_user_cannot_take_all_file_descriptors() {
    let (mut kore, greedy, other) = two_users().await;
    kore.limit_descriptors(800, 0);
    kore.nodes.restart(0).unwrap();
    kore.settle().await;
    let (address, connector) = (kore.nodes.address(0), kore.connector());
    let connect = async |token: &Token| {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let mut socket = connector.handshake(socket, address).await.ok()?;
        login::log_in(&mut socket, Some(token)).await.ok()?.ok()?;
        socket.write_all(&framed::MAGIC).await.unwrap();
        Some(socket)
    };
    let _taken = take_all(async || connect(&greedy).await).await;
    assert!(connect(&other).await.is_some());
}

#[tokio::test]
async fn one_event_that_wakes_many_readers_does_not_take_them_all_past_their_users_quota() {
    const READERS: usize = 200;
    let (kore, tailing, polling) = two_users().await;
    let quota = |rate| {
        UserChange::SetQuotas(Quotas { bytes_per_second: NonZero::new(rate), ..Quotas::default() })
    };
    kore.alter_user("greedy", quota(10)).await;
    kore.alter_user("other", quota(10)).await;
    let (tailing, polling) = (connection(&kore, &tailing).await, connection(&kore, &polling).await);
    let polls = Vec::from_iter((0..READERS).map(|_| tokio::spawn(poll(polling.clone()))));
    let tails = join_all((0..READERS).map(|_| tail(tailing.clone()))).await;
    kore.client.append(STREAM, kore.event_on(0, "x".repeat(10_000))).await.unwrap();

    // Each of the node's threads may begin one read before the first is counted.
    let answered = join_all(polls).await.into_iter().flatten().flatten().count();
    let mut pushes = futures::stream::select_all(tails.into_iter().flatten())
        .map(|push| push.unwrap().pages.len());
    while soon(pushes.next()).await == Some(0) {}
    let mut delivered = 1;
    for _ in 0..20 * READERS {
        delivered += soon(pushes.next()).await.unwrap();
    }
    assert!(answered.max(delivered) < READERS / 2, "{answered} polls, and {delivered} tails");

    kore.alter_user("greedy", quota(100_000_000)).await;
    soon(async {
        while delivered < READERS {
            delivered += pushes.next().await.unwrap();
        }
    })
    .await;
}

#[tokio::test]
#[should_panic(expected = "known issue 2112")]
async fn a_user_who_fills_its_table_leaves_room_for_the_writes_of_another() {
    let flags = vec!["--memory-limit=300MiB".into()];
    let kore = Kore::start_with(Options { secure: true, flags, ..Kore::options(1) }).await;
    kore.client.create_table("own").await.unwrap();
    let greedy = kore.log_in(&kore.create_user("greedy", "write:table:own").await).await;
    let [greedy, other] =
        [&greedy, &kore.client].map(|it| it.with_timeout(std::time::Duration::from_secs(1)));
    for nth in 0..300 {
        _ = greedy.put(kore_model::Key::new("own", nth.to_string()), vec![7; 1 << 20]).await;
        let put = other.put(key("k"), "v").await;
        let is_full =
            matches!(put, Err(kore_client::Error::NotAttempted(NotAttempted::NearLimit { .. })));
        assert!(!is_full, "known issue 2112: the other is refused");
    }
}
