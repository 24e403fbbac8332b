//! A node copies bytes only for a caller that has logged in, and only to another member.

use std::time::{Duration, Instant};

use kore_client::Token;
use kore_model::{Invalid, NodeId, NotAttempted};
use kore_tls::{Connector, MaybeTlsStream};
use kore_wire::detour::{Nonce, Request};
use kore_wire::{framed, login};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{UNAUTHENTICATED, until_closed};
use crate::support::{Kore, soon, until};

const NONCE: Nonce = Nonce(7);

/// Asks node 1 for a detour.
async fn ask(kore: &Kore, token: &Token, to: u32) -> Result<(), NotAttempted> {
    ask_under(NONCE, kore, token, to).await
}

async fn ask_under(nonce: Nonce, kore: &Kore, token: &Token, to: u32) -> Result<(), NotAttempted> {
    let mut socket = kore.tls(kore.nodes.address(0)).await;
    login::log_in(&mut socket, Some(token)).await.unwrap()?;
    socket.write_all(&Request { to: NodeId(to), nonce }.to_bytes()).await.unwrap();
    soon(login::read_response(&mut socket)).await.unwrap()
}

/// Claims that detour, and runs TLS with whatever is at its end.
async fn claim(kore: &Kore) -> std::io::Result<MaybeTlsStream> {
    let mut socket = TcpStream::connect(kore.nodes.address(0)).await?;
    socket.write_all(&NONCE.claim()).await?;
    let connector = Connector::trusting(kore.nodes.ca_file()).unwrap();
    soon(connector.handshake(socket, kore.nodes.address(1))).await
}

#[tokio::test]
async fn a_detour_needs_a_login_and_another_member_that_is_up() {
    let mut kore = Kore::secured(3).await;
    let token = kore.create_user("app", "read:table:*").await;
    let mut stranger = kore.tls(kore.nodes.address(0)).await;
    stranger.write_all(&Request { to: NodeId(2), nonce: NONCE }.to_bytes()).await.unwrap();
    assert_eq!(until_closed(stranger).await, b"");
    assert!(claim(&kore).await.is_err());
    for to in [0, 1, 4] {
        let refusal = ask(&kore, &token, to).await;
        assert!(
            matches!(refusal, Err(NotAttempted::Invalid(Invalid::Malformed(_)))),
            "{refusal:?}"
        );
    }
    kore.nodes.kill(2);
    assert_eq!(ask(&kore, &token, 3).await, Err(NotAttempted::Unavailable { partition: None }));
}

#[tokio::test]
async fn a_detour_serves_once_lends_no_rights_and_ends_with_its_token() {
    let kore = Kore::secured(3).await;
    let token = kore.create_user("app", "read:table:*").await;
    ask(&kore, &token, 2).await.unwrap();
    let mut anonymous = claim(&kore).await.unwrap();
    assert_eq!(login::log_in(&mut anonymous, None).await.unwrap(), Err(UNAUTHENTICATED));

    // The member has no reason of its own to close this one.
    let (spare, _) = kore.client.create_token("app").await.unwrap();
    ask(&kore, &token, 2).await.unwrap();
    let mut detour = claim(&kore).await.unwrap();
    assert!(claim(&kore).await.is_err());
    login::log_in(&mut detour, Some(&spare)).await.unwrap().unwrap();
    detour.write_all(&framed::MAGIC).await.unwrap();
    kore.revoke(&token).await;
    until_closed(detour).await;
    let is_ours = |it: &serde_json::Value| it.to_string().contains("detour to node 2 from");
    until("it is audited", async || kore.audit("admin.log").iter().any(is_ours)).await;
}

#[tokio::test]
async fn silent_detours_push_out_no_login_from_the_address_that_they_go_through() {
    const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
    let mut kore = Kore::secured(3).await;
    let token = kore.create_user("app", "read:table:*").await;
    // Node 2 then has room for 200 direct logins, and for 25 by detours.
    kore.limit_descriptors(800, 0);
    kore.nodes.restart(1).unwrap();
    kore.settle().await;
    // It comes from the address of node 1, and is older than all the detours.
    let (began, member) = (Instant::now(), kore.nodes.address(1));
    let direct = TcpStream::connect(member).await.unwrap();
    let mut detours: Vec<TcpStream> = Vec::new();
    while !detours.first().is_some_and(|it| matches!(it.try_read(&mut [0]), Ok(0))) {
        assert!(detours.len() < 400, "no detour was pushed out");
        let nonce = Nonce(detours.len() as u128);
        ask_under(nonce, &kore, &token, 2).await.unwrap();
        let mut socket = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
        socket.write_all(&nonce.claim()).await.unwrap();
        detours.push(socket);
    }
    let handshake = soon(kore.connector().handshake(direct, member)).await;
    assert!(handshake.is_ok() || began.elapsed() >= LOGIN_TIMEOUT, "{:?}", handshake.err());
}
