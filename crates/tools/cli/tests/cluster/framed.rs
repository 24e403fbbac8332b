//! The framed pipeline, with clients that are odd but within their rights.

use std::collections::BTreeSet;

use kore_client::Token;
use kore_model::group::{GroupError, GroupResult};
use kore_model::{Invalid, NotAttempted, Request, Response};
use kore_wire::{Call, CallOptions, CallResponse, framed, login, pb};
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
        let options = CallOptions { direct: number % 2 == 0, ..CallOptions::new(TEST_TIMEOUT) };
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

/// Logs in on a new pipeline, and sends one request.
async fn ask(
    kore: &Kore,
    token: &Token,
    request: pb::call::Request,
) -> pb::call_response::Response {
    let address = kore.nodes.address(0);
    let socket = TcpStream::connect(address).await.unwrap();
    let mut socket = kore.connector().handshake(socket, address).await.unwrap();
    login::log_in(&mut socket, Some(token)).await.unwrap().unwrap();
    let mut bytes = framed::MAGIC.to_vec();
    let call = pb::Call { correlation_id: 7, options: None, request: Some(request) };
    framed::put_message(&call, &mut bytes);
    socket.write_all(&bytes).await.unwrap();
    loop {
        let mut message = vec![0; soon(socket.read_u32()).await.unwrap() as usize];
        socket.read_exact(&mut message).await.unwrap();
        let answer: pb::CallResponse = prost::Message::decode(&message[..]).unwrap();
        if answer.correlation_id == 7 {
            return answer.response.unwrap();
        }
    }
}

#[tokio::test]
async fn group_requests_and_metadata_changes_need_their_rights_on_a_pipeline() {
    use pb::call_response::Response as Case;

    let mut kore = Kore::secured(1).await;
    kore.settle().await;
    let token = kore.create_user("app", "read:group:ours admin:table:ours").await;
    let is_denied = |why| matches!(why, NotAttempted::Invalid(Invalid::PermissionDenied { .. }));
    for (name, is_allowed) in [("ours", true), ("theirs", false)] {
        let request = Some(pb::group_request::Request::Describe(pb::Unit {}));
        let request = pb::GroupRequest { group: name.into(), options: None, request };
        let Case::Group(response) =
            ask(&kore, &token, pb::call::Request::Group(request.into())).await
        else {
            panic!("a group request got another kind of response");
        };
        match GroupResult::try_from(*response).unwrap() {
            Err(GroupError::UnknownGroup) => assert!(is_allowed),
            Err(GroupError::NotAttempted(why)) => assert!(!is_allowed && is_denied(why)),
            other => panic!("{other:?}"),
        }

        let change = Some(pb::alter_cluster_request::Change::CreateTable(name.into()));
        let request = pb::AlterClusterRequest { change, ..Default::default() };
        match ask(&kore, &token, pb::call::Request::AlterCluster(request.into())).await {
            Case::MapVersion(_) => assert!(is_allowed),
            Case::NotAttempted(why) => assert!(!is_allowed && is_denied(why.try_into().unwrap())),
            other => panic!("{other:?}"),
        }
        assert_eq!(kore.client.tables().await.unwrap().contains(&name.into()), is_allowed);
    }
}
