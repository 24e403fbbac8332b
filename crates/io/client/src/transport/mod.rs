//! Connections to nodes. Nothing outside this module knows about gRPC or frames.

mod connection;
mod dialling;
mod link;
mod maps;
mod pushes;
mod readers;
mod responses;
mod send_queue;

pub use connection::{Grpc, GrpcClient, unreachable};
pub(crate) use dialling::first_success;
pub use dialling::{Resolved, fail_when_silent};
pub use link::{Link, LinkOwner, LinkReport};
pub use pushes::PushReader;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures::FutureExt;
use futures::future::{BoxFuture, Either, select};
use kore_control::{ClusterMap, Token};
use kore_model::{NodeId, NotAttempted};
use kore_tls::{Connector, FollowedFile, MaybeTlsStream};
use kore_wire::detour::{self, Nonce};
use kore_wire::{Destination, login};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

/// This is long enough for one lost SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long the usual way to a member is tried alone, if there are others.
const HEAD_START: Duration = Duration::from_millis(250);
/// The timeout for the TLS handshake, and again for the login. A node is slow at both when all its
/// clients connect at once.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Where to connect, and which node must be there.
#[derive(Clone, Debug)]
pub struct ConnectTarget {
    address: String,
    /// Set for one address of a seed. Otherwise each connection looks the name up.
    resolved: Option<Resolved>,
    /// `None` if whichever node is at the address will do.
    destination: Option<Destination>,
    /// The member that copies the connection's bytes, if the direct link is broken.
    via: Option<Arc<Self>>,
    /// The members to go through if that way is slow to connect, or fails.
    spare_vias: Vec<Self>,
    credentials: Arc<ClientCredentials>,
}

/// A client's TLS settings and token. The default has neither.
#[derive(Clone, Debug, Default)]
pub struct ClientCredentials {
    pub connector: Connector,
    pub token: Option<TokenSource>,
    pub detour: Option<Arc<dyn Detour>>,
}

/// Where a client's token comes from.
#[derive(Clone, Debug)]
pub enum TokenSource {
    Fixed(Token),
    File(Arc<FollowedFile<Token>>),
}

/// A connection that is being opened, up to the end of its TLS handshake.
pub type Connecting = BoxFuture<'static, io::Result<MaybeTlsStream>>;

/// Another way to reach a member, for a client that runs inside a node.
pub trait Detour: Send + Sync {
    /// Returns the `direct` connection, or one that leads to the same node by another way.
    fn connect(&self, node: NodeId, direct: Connecting) -> Connecting;
}

impl fmt::Debug for dyn Detour {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Detour")
    }
}

impl ClientCredentials {
    /// A token is never sent in the clear.
    pub fn token(&self) -> Option<Token> {
        Some(match self.token.as_ref().filter(|_| self.connector.is_tls())? {
            TokenSource::Fixed(token) => token.clone(),
            TokenSource::File(file) => file.current(),
        })
    }
}

impl ConnectTarget {
    pub fn any(address: &str, credentials: Arc<ClientCredentials>) -> Self {
        Self {
            address: address.into(),
            resolved: None,
            destination: None,
            via: None,
            spare_vias: Vec::new(),
            credentials,
        }
    }

    pub fn at(self, resolved: Resolved) -> Self {
        Self { resolved: Some(resolved), ..self }
    }

    /// If the map does not have the node, the target has no address and is unreachable.
    pub fn member(map: &ClusterMap, node: NodeId, credentials: Arc<ClientCredentials>) -> Self {
        let address = map.members.get(&node).map(|it| it.address.clone()).unwrap_or_default();
        Self {
            address,
            resolved: None,
            destination: Some(Destination { cluster: map.cluster, node }),
            via: None,
            spare_vias: Vec::new(),
            credentials,
        }
    }

    /// Leads to the same member through another, if there is one.
    pub fn through(self, map: &ClusterMap, via: Option<NodeId>) -> Self {
        let via = via.map(|via| Self::member(map, via, self.credentials.clone()).into());
        Self { via, ..self }
    }

    pub fn or_through(self, map: &ClusterMap, vias: Vec<NodeId>) -> Self {
        let spare = |via| Self::member(map, via, self.credentials.clone());
        Self { spare_vias: vias.into_iter().map(spare).collect(), ..self }
    }
}

/// Opens a connection, and sends the destination and `opening`. Every connection is made here, and
/// resolves the host's name again.
async fn connect(target: &ConnectTarget, opening: &[u8]) -> io::Result<MaybeTlsStream> {
    let direct = open_stream(target.clone());
    let mut socket = match (&target.credentials.detour, target.destination) {
        (Some(detour), Some(to)) => detour.connect(to.node, direct).await?,
        _ => direct.await?,
    };
    let destination = target.destination.iter().flat_map(|it| it.to_bytes());
    socket.write_all(&destination.chain(opening.iter().copied()).collect::<Vec<_>>()).await?;
    Ok(socket)
}

/// Connects, and completes TLS.
fn open_stream(target: ConnectTarget) -> Connecting {
    Box::pin(async move {
        let socket = match target.destination.filter(|_| !target.spare_vias.is_empty()) {
            Some(to) => open_any_way(&target, to.node).await?,
            None => open_usual_way(&target).await?,
        };
        let handshake = target.credentials.connector.handshake(socket, &target.address);
        timeout(LOGIN_TIMEOUT, handshake).await?
    })
}

async fn open_usual_way(target: &ConnectTarget) -> io::Result<TcpStream> {
    match (&target.via, target.destination) {
        (Some(via), Some(to)) => open_detour(via, to.node).await,
        _ => open_socket(target).await,
    }
}

/// If every way fails, the error is that of the usual one. The others take no longer than it may.
async fn open_any_way(target: &ConnectTarget, to: NodeId) -> io::Result<TcpStream> {
    let (deadline, mut usual) = (Instant::now() + CONNECT_TIMEOUT, pin!(open_usual_way(target)));
    let detour = |via: ConnectTarget| async move { open_detour(&via, to).await };
    let detours = timeout_at(deadline, first_success(target.spare_vias.clone(), detour));
    let detours = pin!(detours.map(|it| it.ok()?.ok()));
    match timeout(HEAD_START, &mut usual).await {
        Ok(Ok(socket)) => Ok(socket),
        Ok(Err(error)) => detours.await.ok_or(error),
        Err(_still_waiting) => match select(usual, detours).await {
            Either::Left((Ok(socket), _)) | Either::Right((Some(socket), _)) => Ok(socket),
            Either::Left((Err(error), detours)) => detours.await.ok_or(error),
            Either::Right((None, usual)) => usual.await,
        },
    }
}

async fn open_socket(target: &ConnectTarget) -> io::Result<TcpStream> {
    let resolved = match &target.resolved {
        Some(resolved) => resolved.clone(),
        None if target.destination.is_none() => Resolved::of_seed(&target.address).await?,
        None => Resolved::of(&target.address).await?,
    };
    resolved.connect(CONNECT_TIMEOUT).await
}

/// Returns a socket whose bytes `via` copies to and from the member.
async fn open_detour(via: &ConnectTarget, to: NodeId) -> io::Result<TcpStream> {
    let nonce = Nonce(rand::random());
    let request = detour::Request { to, nonce }.to_bytes();
    let mut asking = log_in(via, &request).await?.map_err(io::Error::other)?;
    timeout(LOGIN_TIMEOUT, login::read_response(&mut asking)).await??.map_err(io::Error::other)?;
    let mut socket = open_socket(via).await?;
    socket.write_all(&nonce.claim()).await.and(Ok(socket))
}

/// Opens a connection for a framed protocol, which logs in once. gRPC sends the token with each
/// request.
async fn log_in(
    target: &ConnectTarget,
    opening: &[u8],
) -> io::Result<Result<MaybeTlsStream, NotAttempted>> {
    if !target.credentials.connector.is_tls() {
        return connect(target, opening).await.map(Ok);
    }
    let mut socket = connect(target, &[]).await?;
    let token = target.credentials.token();
    let logging_in = login::log_in(&mut socket, token.as_ref());
    if let Err(reason) = timeout(LOGIN_TIMEOUT, logging_in).await?? {
        return Ok(Err(reason));
    }
    socket.write_all(opening).await.and(Ok(Ok(socket)))
}

/// A task that is aborted when this handle is dropped.
#[derive(Debug)]
pub struct AbortOnDrop(JoinHandle<()>);

impl AbortOnDrop {
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(task))
    }
}

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}
