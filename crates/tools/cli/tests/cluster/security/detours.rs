//! A node copies bytes only for a caller that has logged in, and only to another member.

use std::io;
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
/// How long a node waits for a request, for the member, and for a claim.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks node 1 for a detour.
async fn ask(kore: &Kore, token: &Token, to: u32) -> Result<(), NotAttempted> {
    ask_under(NONCE, kore, token, to).await.unwrap()
}

async fn ask_under(
    nonce: Nonce,
    kore: &Kore,
    token: &Token,
    to: u32,
) -> io::Result<Result<(), NotAttempted>> {
    let mut socket = kore.tls(kore.nodes.address(0)).await;
    if let Err(refusal) = login::log_in(&mut socket, Some(token)).await? {
        return Ok(Err(refusal));
    }
    socket.write_all(&Request { to: NodeId(to), nonce }.to_bytes()).await?;
    soon(login::read_response(&mut socket)).await
}

/// Opens a detour to node 2 and runs TLS through it. A detour that was claimed too late is asked for again.
async fn open(kore: &Kore, token: &Token) -> MaybeTlsStream {
    let mut opened = None;
    until("a detour has been claimed in time", async || {
        let began = Instant::now();
        let asked = ask_under(NONCE, kore, token, 2).await;
        let claimed = claim(kore).await;
        assert!(claimed.is_ok() || began.elapsed() >= STEP_TIMEOUT, "{asked:?}");
        opened = claimed.ok();
        opened.is_some()
    })
    .await;
    opened.unwrap()
}

/// Claims that detour, and runs TLS with whatever is at its end.
async fn claim(kore: &Kore) -> io::Result<MaybeTlsStream> {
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
    let mut anonymous = open(&kore, &token).await;
    assert_eq!(login::log_in(&mut anonymous, None).await.unwrap(), Err(UNAUTHENTICATED));

    // The member has no reason of its own to close this one.
    let (spare, _) = kore.client.create_token("app").await.unwrap();
    let mut detour = open(&kore, &token).await;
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
    let (member, mut nonces) = (kore.nodes.address(1), (0..).map(Nonce));
    // A try shows nothing if a timeout may have closed a connection.
    until("a try has been quick enough to tell", async || {
        // It comes from the address of node 1, and is older than all the detours.
        let began = Instant::now();
        let direct = TcpStream::connect(member).await.unwrap();
        let mut detours: Vec<TcpStream> = Vec::new();
        while !detours.first().is_some_and(|it| matches!(it.try_read(&mut [0]), Ok(0))) {
            assert!(detours.len() < 400, "no detour was pushed out");
            let (step_began, nonce) = (Instant::now(), nonces.next().unwrap());
            let asked = ask_under(nonce, &kore, &token, 2).await;
            let mut socket = TcpStream::connect(kore.nodes.address(0)).await.unwrap();
            socket.write_all(&nonce.claim()).await.unwrap();
            if step_began.elapsed() >= STEP_TIMEOUT {
                return false;
            }
            asked.unwrap().unwrap();
            detours.push(socket);
        }
        let is_in_time = began.elapsed() < LOGIN_TIMEOUT;
        let handshake = soon(kore.connector().handshake(direct, member)).await;
        assert!(handshake.is_ok() || began.elapsed() >= LOGIN_TIMEOUT, "{:?}", handshake.err());
        is_in_time && handshake.is_ok()
    })
    .await;
}
