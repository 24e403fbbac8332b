//! Listens and accepts for all of the node's ports, and keeps file descriptors in reserve.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use kore_budget::warn_of_refused_connection;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::sleep;
use tracing::warn;

/// TCP keepalive probes a client's host once its connection has been idle this long.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
/// The pause after a failed accept. That happens when file descriptors run out, so retrying at once
/// would not help.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The backlog has room for every client to reconnect at once.
const ACCEPT_BACKLOG: u32 = 4096;
/// The percentages of file descriptors that are reserved for files and for peers. A node that could
/// not open its next log segment would have to stop.
const PERCENT_FOR_FILES: u64 = 6;
const PERCENT_FOR_PEERS: u64 = 6;
/// The percentage that is reserved for the connections on which tails are relayed from other nodes.
const PERCENT_FOR_RELAYS: u64 = 12;
const PERCENT_FOR_CLIENTS: u64 = 100 - PERCENT_FOR_FILES - PERCENT_FOR_PEERS - PERCENT_FOR_RELAYS;
const OPERATORS_MAX: u64 = 256;
/// How long an operator's connection may stay while there is no room for clients.
pub const SPARE_LIFETIME: Duration = Duration::from_secs(10);

static OWN_PORTS: Mutex<Vec<u16>> = Mutex::new(Vec::new());

/// The process's limit on open files, which decides whether one more connection may stay.
#[derive(Clone, Copy)]
pub struct DescriptorLimit(u64);

impl DescriptorLimit {
    pub fn of_process() -> Self {
        Self(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
    }

    /// Whether there is room for one more connection, if it turns out to be a peer's.
    pub fn admits_peer(self, socket: &TcpStream) -> bool {
        !self.is_in_reserve(socket, PERCENT_FOR_FILES)
    }

    /// Whether there is room for one more client. It also turns on TCP keepalive for the socket.
    pub fn admits_client(self, socket: &TcpStream) -> io::Result<bool> {
        SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
        Ok(!self.is_in_reserve(socket, 100 - PERCENT_FOR_CLIENTS))
    }

    /// How many connections clients may have together.
    pub fn for_clients(self) -> usize {
        (self.0.min(u32::MAX.into()) * PERCENT_FOR_CLIENTS / 100) as usize
    }

    /// How many connections relayed tails may have together.
    pub fn for_relays(self) -> usize {
        (self.0.min(u32::MAX.into()) / 100 * PERCENT_FOR_RELAYS) as usize
    }

    /// How many connections may stay for operators' calls while there is no room for clients.
    pub fn for_operators(self) -> usize {
        (self.0 / 50).clamp(4, OPERATORS_MAX) as usize
    }

    /// The system gives out the lowest free descriptor, so a high one means that few are left.
    fn is_in_reserve(self, socket: &TcpStream, percent: u64) -> bool {
        let is_in_reserve = socket.as_raw_fd() as u64 >= self.0 - self.0 / 100 * percent;
        if is_in_reserve {
            warn_of_refused_connection("too few file descriptors are left; raise `ulimit -n`");
        }
        is_in_reserve
    }
}

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let listener = bind(address)?.listen(ACCEPT_BACKLOG)?;
    OWN_PORTS.lock().push(listener.local_addr()?.port());
    Ok(listener)
}

/// The ports at which this process listens.
pub fn own_ports() -> Vec<u16> {
    OWN_PORTS.lock().clone()
}

/// Until the socket listens, it keeps nobody else from the port.
pub fn bind(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

pub async fn accept_next(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_PAUSE).await;
    }
}

/// The first unread byte, if one has arrived. Tokio learns of it only in its next poll of the sockets.
pub fn peek_now(socket: &TcpStream) -> Option<u8> {
    let mut first = [0];
    let (bytes, _) = recv(socket, &mut first, RecvFlags::PEEK | RecvFlags::DONTWAIT).ok()?;
    (bytes == 1).then_some(first[0])
}

/// Whether the other end has closed the connection, even if what it sent before is still unread.
pub fn has_hung_up(socket: &TcpStream) -> bool {
    #[cfg(target_os = "linux")]
    let hung_up = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    let hung_up = PollFlags::HUP;
    let sockets = &mut [PollFd::new(socket, hung_up)];
    poll(sockets, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}
