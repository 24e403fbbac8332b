//! Logins over gRPC, where every request carries `authorization: Bearer TOKEN`.
//!
//! The token is checked before the request's message is read. A connection counts against the
//! quota of the first user to use it, and is closed when that user's token is revoked, or if
//! nobody logs in on it in time.
//!
//! A node that has no room for another client must still answer status calls, or the planner would take
//! it for dead. So such a connection is *spare*: it serves only operators' methods, and soon closes.
//! See `journal/spare-connections.md`.

use std::convert::Infallible;
use std::io::{self, ErrorKind, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use kore_budget::{ClientMemory, FairPermit};
use kore_control::{Permission, Right};
use kore_model::{Invalid, NotAttempted};
use kore_tls::MaybeTlsStream;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::SetOnce;
use tonic::body::Body;
use tonic::codegen::http::request::Parts;
use tonic::codegen::http::{Request, Response, header};
use tonic::server::NamedService;
use tonic::transport::server::Connected;
use tower::Service;

use crate::os::pauses::Waking;
use crate::os::sockets::SPARE_LIFETIME;
use crate::security::{PendingLogin, PendingLogins, Principal, Protocol};
use crate::shared::inbox::BUSY;
use crate::shared::node::Node;

/// Until somebody has logged in on a connection, only this many bytes are read from it, and only
/// this many requests may wait for their tokens to be checked. HTTP/2 would otherwise buffer
/// megabytes.
const ANONYMOUS_BYTES_MAX: usize = 64 << 10;
const ANONYMOUS_REQUESTS_MAX: usize = 32;

/// A client's connection, as the gRPC server reads and writes it.
pub struct GrpcSocket {
    stream: MaybeTlsStream,
    connection: GrpcConnection,
    /// Completes when the connection must be closed. It is `None` if the connection need not log in,
    /// and is not spare.
    expiry: Option<BoxFuture<'static, ()>>,
    anonymous_bytes: usize,
}

/// What a request knows of the connection that it came on.
#[derive(Clone)]
pub struct GrpcConnection {
    pub from: SocketAddr,
    waking: Waking,
    node_key: Option<kore_control::NodeKey>,
    is_spare: bool,
    owner: Arc<ConnectionOwner>,
}

/// The first user to log in on a connection, against whose quota it counts.
struct ConnectionOwner {
    principal: SetOnce<Principal>,
    /// Locked while the owner is set, so that concurrent requests count their connection only once.
    slot: Mutex<Option<FairPermit>>,
    memory: ClientMemory,
    /// Each request that is waiting to be the first to log in holds a clone.
    waiting: Arc<()>,
}

/// Middleware that adds a [`Principal`] to each request for `inner`, or refuses the request.
#[derive(Clone)]
pub struct Authenticated<S> {
    node: Arc<Node>,
    inner: S,
}

impl<S> Authenticated<S> {
    pub fn new(node: &Arc<Node>, inner: S) -> Self {
        Self { node: node.clone(), inner }
    }
}

impl GrpcSocket {
    /// One that must log in counts among the pending logins until it has. A spare one counts in
    /// `reserve`, where the busiest address loses its oldest. A peer with a certificate needs no room.
    pub fn new(
        stream: MaybeTlsStream,
        (from, waking): (SocketAddr, Waking),
        mut login: PendingLogin,
        has_room: bool,
        node: Arc<Node>,
        memory: &ClientMemory,
        reserve: &Arc<PendingLogins>,
    ) -> Self {
        let (node_key, is_secured) = (stream.node_key(), node.security.is_on());
        let slot = (has_room && !is_secured).then(|| memory.connection_slot(None)).flatten();
        let is_spare = if is_secured { !has_room && node_key.is_none() } else { slot.is_none() };
        if is_spare {
            login = reserve.enter(from.ip(), SPARE_LIFETIME);
        }
        let owner = Arc::new(ConnectionOwner {
            principal: SetOnce::new(),
            slot: Mutex::new(slot),
            memory: memory.clone(),
            waiting: Arc::default(),
        });
        let connection = GrpcConnection { from, waking, node_key, is_spare, owner: owner.clone() };
        let expiry = async move {
            let principal = login.run(owner.principal.wait()).await;
            drop(login);
            if let Some(principal) = principal {
                node.auth.revocation(principal).await;
            }
        };
        let expiry = (is_spare || is_secured && node_key.is_none()).then(|| expiry.boxed());
        Self { stream, connection, expiry, anonymous_bytes: 0 }
    }

    /// Returns the stream, or an error once the connection has expired.
    fn stream(&mut self, cx: &mut Context<'_>) -> io::Result<Pin<&mut MaybeTlsStream>> {
        if let Some(expiry) = &mut self.expiry
            && expiry.poll_unpin(cx).is_ready()
        {
            *expiry = std::future::ready(()).boxed();
            return Err(ErrorKind::PermissionDenied.into());
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl GrpcConnection {
    async fn log_in(&self, node: &Node, head: &Parts) -> Result<Principal, NotAttempted> {
        if let Some(key) = self.node_key {
            let principal = Principal::node(key, self.from, Protocol::Grpc);
            node.auth.check_token(&principal)?;
            return Ok(principal);
        }
        let waiting = (!self.owner.principal.initialized()).then(|| self.owner.waiting.clone());
        if waiting.as_ref().is_some_and(|it| Arc::strong_count(it) > ANONYMOUS_REQUESTS_MAX) {
            return Err(BUSY);
        }
        let value = head.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
        let token = value.and_then(|value| value.split_once(' '));
        let token = token.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let principal =
            node.auth.authenticate(token.map(|it| it.1), self.from, Protocol::Grpc).await?;
        let mut slot = self.owner.slot.lock();
        if !self.owner.principal.initialized() && !self.is_spare {
            node.auth.count_connection(&principal)?;
            *slot = self.owner.memory.connection_slot(principal.user());
            // With no slot it gets no owner, and so expires as a pending login.
            if slot.is_some() {
                _ = self.owner.principal.set(principal.clone());
            } else if !is_for_operators(head.uri.path()) {
                return Err(BUSY);
            }
        }
        Ok(principal)
    }
}

/// Returns the permission that a method needs. A method that is not listed needs `admin:cluster`,
/// so a new one is never open by mistake.
fn permission_for(path: &str) -> Option<Permission<'static>> {
    // Health checks and reflection tell no more than any client needs to know.
    if path.starts_with("/grpc.health.") || path.starts_with("/grpc.reflection.") {
        return None;
    }
    match path.strip_prefix("/kore.v1.Kore/").unwrap_or_default() {
        // These methods check the rights on whatever each request names.
        "Batch" | "Get" | "EndOffset" | "Pipeline" | "Fetch" | "Tail" | "Group" | "ListGroups"
        | "AlterCluster" => None,
        "Inspect" | "Cancel" | "Scan" => None,
        // Every client needs it to find its leaders.
        "Describe" => None,
        "NodeStatus" | "NodeSizes" => Some(Permission::cluster(Right::Read)),
        "Backup" => Some(Permission::BACKUP),
        _ => Some(Permission::cluster(Right::Admin)),
    }
}

/// Whether a method is served on a connection for which the node has no room.
fn is_for_operators(path: &str) -> bool {
    permission_for(path).is_some()
        || matches!(
            path,
            "/kore.v1.Kore/Describe"
                | "/kore.v1.Kore/AlterCluster"
                | "/grpc.health.v1.Health/Check"
        )
}

impl<S> Service<Request<Body>> for Authenticated<S>
where
    S: Service<
            Request<Body>,
            Response = Response<Body>,
            Error = Infallible,
            Future = BoxFuture<'static, Result<Response<Body>, Infallible>>,
        > + Clone
        + Send
        + 'static,
{
    type Response = S::Response;
    type Error = Infallible;
    type Future = S::Future;

    fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        self.inner.poll_ready(cx)
    }

    fn call(&mut self, mut request: Request<Body>) -> S::Future {
        let is_spare = request.extensions().get::<GrpcConnection>().is_some_and(|it| it.is_spare);
        if is_spare && !is_for_operators(request.uri().path()) {
            return Box::pin(std::future::ready(
                Ok(kore_wire::status::to_status(BUSY).into_http()),
            ));
        } else if !self.node.security.is_on() {
            if let Some(&GrpcConnection { waking, .. }) = request.extensions().get() {
                request.extensions_mut().insert(Principal::UNCHECKED.connected_in(waking));
            }
            return self.inner.call(request);
        }
        let Self { node, mut inner } = self.clone();
        Box::pin(async move {
            let (mut head, body) = request.into_parts();
            let principal = async {
                let connection =
                    head.extensions.get::<GrpcConnection>().ok_or(Invalid::Unauthenticated)?;
                let principal = connection.log_in(&node, &head).await?;
                if let Some(needed) = permission_for(head.uri.path()) {
                    node.auth.authorize_call(&principal, needed, head.uri.path())?;
                    node.auth.charge(&principal, 0)?;
                }
                Ok(principal.connected_in(connection.waking))
            };
            match principal.await {
                Ok(principal) => _ = head.extensions.insert(principal),
                Err(why) => return Ok(kore_wire::status::to_status(why).into_http()),
            }
            inner.call(Request::from_parts(head, body)).await
        })
    }
}

impl<S: NamedService> NamedService for Authenticated<S> {
    const NAME: &'static str = S::NAME;
}

impl Connected for GrpcSocket {
    type ConnectInfo = GrpcConnection;

    fn connect_info(&self) -> GrpcConnection {
        self.connection.clone()
    }
}

impl AsyncRead for GrpcSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        // Polling the expiry also registers this task to be woken by a login.
        this.stream(cx)?;
        let is_anonymous = this.expiry.is_some() && !this.connection.owner.principal.initialized();
        if is_anonymous && this.anonymous_bytes >= ANONYMOUS_BYTES_MAX {
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        let read = Pin::new(&mut this.stream).poll_read(cx, buffer);
        this.connection.waking.check()?;
        this.anonymous_bytes += if is_anonymous { buffer.filled().len() - before } else { 0 };
        read
    }
}

impl AsyncWrite for GrpcSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream(cx)?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_mut().stream(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
