//! Accepts and serves HTTP connections.

use std::io::ErrorKind::AddrInUse;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tracing::{debug, info};

use crate::Error;
use crate::door::{self, Door};

const USUAL_PORT: u16 = 7480;
/// Further connections are closed at once.
const CONNECTIONS_MAX: usize = 4096;
/// For a request's headers, and so also for a connection that is idle between requests.
const HEADERS_TIMEOUT: Duration = Duration::from_secs(30);
/// Room for the longest key with every byte escaped, or a position in each of 4,096 partitions.
const BUFFER_BYTES_MAX: usize = 128 << 10;

/// `given` is `--http-listen`, and `native` is where the node's first port is bound.
pub async fn bind(given: Option<&str>, native: SocketAddr) -> Result<Option<TcpListener>, Error> {
    let beside = |port| SocketAddr::new(native.ip(), port).to_string();
    let wanted = match given {
        Some("off") => return Ok(None),
        Some(address) => address.into(),
        None => beside(USUAL_PORT),
    };
    let listening = match door::listen(&wanted).await {
        // So that several nodes can share a machine with no word about HTTP.
        Err(error) if error.kind() == AddrInUse && given.is_none() => {
            door::listen(&beside(0)).await
        }
        listening => listening,
    };
    let cannot_listen = |cause| Error::Listen { address: wanted.clone(), cause };
    let listener = listening.map_err(cannot_listen)?;
    info!(address = %listener.local_addr().map_err(cannot_listen)?, "serving HTTP");
    Ok(Some(listener))
}

pub async fn accept(listener: TcpListener, door: Arc<Door>, routes: Router) {
    let slots = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    loop {
        let (socket, caller) = door::next_caller(&listener).await;
        let Ok(slot) = slots.clone().try_acquire_owned() else { continue };
        if !socket.set_nodelay(true).and_then(|()| door.takes_client(&socket)).unwrap_or(false) {
            continue;
        }
        let service = TowerToHyperService::new(routes.clone());
        tokio::spawn(async move {
            let mut server = http1::Builder::new();
            server.timer(TokioTimer::new()).header_read_timeout(HEADERS_TIMEOUT);
            server.max_buf_size(BUFFER_BYTES_MAX);
            if let Err(error) = server.serve_connection(TokioIo::new(socket), service).await {
                debug!(%caller, %error, "lost an HTTP connection");
            }
            drop(slot);
        });
    }
}
