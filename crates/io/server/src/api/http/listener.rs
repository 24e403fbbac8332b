//! Accepts and serves HTTP connections.

use std::io;
use std::io::ErrorKind::{AddrInUse, TimedOut};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use kore_budget::{FairPool, warn_of_refused_connection};
use tokio::net::{TcpListener, TcpStream};
use tower::ServiceExt;
use tracing::debug;

use super::HttpGateway;
use super::guard::HttpConnection;
use crate::Error;
use crate::os::pauses::{WakefulListener, Waking};
use crate::os::sockets::{self, DescriptorLimit, SPARE_LIFETIME};
use crate::security::{PendingLogins, Principal};

const FOR_OPERATORS: [&str; 3] = ["/livez", "/readyz", "/metrics"];
const DEFAULT_PORT: u16 = 7480;
const CONNECTIONS_MIN: u64 = 64;
const CONNECTIONS_MAX: u64 = 4096;
/// One connection is allowed for each this many bytes of the memory limit. Full buffers then take a
/// 32nd of that limit.
const MEMORY_PER_CONNECTION: u64 = 32 * BUFFER_BYTES_MAX as u64;
/// The timeout for a request's headers, which also closes a connection that is idle between
/// requests.
const HEADERS_TIMEOUT: Duration = Duration::from_secs(30);
/// A request's head must fit the longest key with every byte escaped, or a position in each of
/// 4,096 partitions.
const BUFFER_BYTES_MAX: usize = 128 << 10;

/// Binds the HTTP port, unless it is off. `given` is `--http-listen`, and `native` is the address
/// of the native port.
pub async fn bind(
    given: Option<&str>,
    native: SocketAddr,
) -> Result<Option<(TcpListener, SocketAddr)>, Error> {
    let beside = |port| SocketAddr::new(native.ip(), port).to_string();
    let wanted = match given {
        Some("off") => return Ok(None),
        Some(address) => address.into(),
        None => beside(DEFAULT_PORT),
    };
    let listening = match sockets::listen(&wanted).await {
        // Fall back to a free port, so that several nodes can share a machine with no HTTP flags.
        Err(error) if error.kind() == AddrInUse && given.is_none() => {
            sockets::listen(&beside(0)).await
        }
        listening => listening,
    };
    let cannot_listen = |cause| Error::Listen { address: wanted.clone(), cause };
    let listener = listening.map_err(cannot_listen)?;
    let bound = listener.local_addr().map_err(cannot_listen)?;
    Ok(Some((listener, bound)))
}

/// Makes one slot for each connection that is allowed. Further connections are closed at once. HTTP
/// has its own slots, so that many connections on another port cannot fail a probe.
pub fn slots(memory_limit: u64) -> FairPool {
    let slots = (memory_limit / MEMORY_PER_CONNECTION).clamp(CONNECTIONS_MIN, CONNECTIONS_MAX);
    FairPool::new(slots as usize)
}

pub async fn accept(
    listener: TcpListener,
    descriptors: DescriptorLimit,
    gateway: Arc<HttpGateway>,
    slots: FairPool,
    routes: Router,
) {
    let reserve = Arc::new(PendingLogins::with_limit(descriptors.for_operators()));
    let mut listener = WakefulListener::new(listener);
    loop {
        let (socket, caller, waking) = listener.accept().await;
        let has_room = socket.set_nodelay(true).and_then(|()| descriptors.admits_client(&socket));
        let spare = match has_room {
            Ok(true) => None,
            Ok(false) if descriptors.admits_peer(&socket) => {
                Some(reserve.enter(caller.ip(), SPARE_LIFETIME))
            }
            _ => continue,
        };
        let (gateway, routes, slots) = (gateway.clone(), routes.clone(), slots.clone());
        tokio::spawn(async move {
            let serving =
                serve((socket, caller, waking), &gateway, routes, &slots, spare.is_some());
            if let Some(Err(error)) = spare.unwrap_or_default().run(serving).await {
                debug!(%caller, %error, "lost an HTTP connection");
            }
        });
    }
}

/// Serves one connection. On a secured node, it holds a slot only while it has a valid token, and
/// soon expires without one. So neither attackers nor former users can keep users out.
///
/// A spare connection is one for which clients have no descriptor left. It takes one probe or scrape,
/// so that a full node is not restarted as dead.
async fn serve(
    (socket, caller, waking): (TcpStream, SocketAddr, Waking),
    gateway: &HttpGateway,
    routes: Router,
    slots: &FairPool,
    is_spare: bool,
) -> io::Result<()> {
    let security = &gateway.security;
    let mut login = security.begin_login(caller);
    let socket = login.run(security.accept(socket)).await.ok_or(TimedOut)??;
    let connection = Arc::new(HttpConnection::new(caller, waking));
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        let is_served = !is_spare || FOR_OPERATORS.contains(&request.uri().path());
        let response = routes.clone().oneshot(request);
        async move {
            match is_served {
                true => response.await.map_err(io::Error::other),
                false => Err(io::Error::other("there is no room for a client")),
            }
        }
    });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(HEADERS_TIMEOUT);
    // Vectored writes avoid a copy, so a response counts against the budget until it has been sent.
    server.max_buf_size(BUFFER_BYTES_MAX).writev(true).keep_alive(!is_spare);
    let serving = server.serve_connection(TokioIo::new(socket), service);
    let take_slot = || {
        let slot = slots.take(connection.principal().as_ref().and_then(Principal::user), 1);
        slot.ok_or("the HTTP port has too many, or its user has its share")
            .inspect_err(|why| warn_of_refused_connection(why))
            .map_err(io::Error::other)
    };
    let hold_slot = async {
        if !security.is_on() {
            let _slot = take_slot()?;
            return std::future::pending().await;
        }
        loop {
            login.run(connection.wait_for_login_state(true, gateway)).await.ok_or(TimedOut)?;
            drop(login);
            let _slot = take_slot()?;
            connection.wait_for_login_state(false, gateway).await;
            login = security.begin_login(caller);
        }
    };
    tokio::select! {
        biased;
        why = connection.evictor.evicted() => Err(why.into()),
        lost = hold_slot => lost,
        served = waking.run(serving) => served?.map_err(io::Error::other),
    }
}
