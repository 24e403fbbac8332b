//! The framed pipeline, with clients that are odd but within their rights.

use std::collections::BTreeSet;

use kore_model::{Request, Response};
use kore_wire::{Call, CallOptions, CallResponse, framed, pb};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{Kore, TEST_TIMEOUT, key, soon};

/// Sends so many gets of a value of that size, in writes of `step` bytes, and ends its side of the
/// connection. Only then does it read.
async fn send_all_then_read(gets: u64, value_bytes: usize, step: usize) {
    let mut kore = Kore::start(1).await;
    kore.settle().await;
    kore.client.put(key("k"), vec![7; value_bytes]).await.unwrap();
    let mut calls = framed::MAGIC.to_vec();
    for number in 0..gets {
        let options = CallOptions {
            timeout: TEST_TIMEOUT,
            direct: number % 2 == 0,
            coordinator: None,
            unconfirmed: false,
        };
        let call = Call { correlation_id: number, options, request: Request::Get(key("k")) };
        framed::put_message(&pb::Call::from(call), &mut calls);
    }
    let mut socket = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
    socket.set_nodelay(true).unwrap();
    for piece in calls.chunks(step) {
        socket.write_all(piece).await.unwrap();
    }
    socket.shutdown().await.unwrap();

    let mut answers = Vec::new();
    soon(socket.read_to_end(&mut answers)).await.unwrap();
    let (mut rest, mut unanswered) = (&answers[..], BTreeSet::from_iter(0..gets));
    while let Some(message) = framed::take(&mut rest).unwrap() {
        let answer: pb::CallResponse = prost::Message::decode(message).unwrap();
        let CallResponse { correlation_id: number, response, .. } = answer.try_into().unwrap();
        assert!(matches!(response, Response::Row(Some(row)) if row.value.len() == value_bytes));
        assert!(unanswered.remove(&number));
    }
    assert_eq!((rest.len(), unanswered.len()), (0, 0));
}

#[tokio::test]
async fn calls_may_come_a_byte_at_a_time() {
    send_all_then_read(20, 1, 1).await;
}

#[tokio::test]
async fn a_client_that_has_sent_its_last_gets_more_answers_than_sockets_hold() {
    send_all_then_read(1500, 50_000, 1 << 20).await;
}

#[tokio::test]
async fn nonsense_ends_the_connection() {
    let kore = Kore::start(1).await;
    for nonsense in [&b"\0kore2"[..], b"\0kore1\xff\xff\xff\xff", b"\0kore1\0\0\0\x01\xff"] {
        let mut socket = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
        socket.write_all(nonsense).await.unwrap();
        assert_eq!(soon(socket.read(&mut [0])).await.unwrap_or(0), 0);
    }
    assert_eq!(kore.value(&key("k")).await, None);
}
