//! The node's port for peers and native clients. It opens before anything else, so that a node which is blank or still
//! replaying can say so.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kore_control::{ClusterMap, DiskId};
use kore_node::Incarnation;
use kore_tls::MaybeTlsStream;
use kore_wire::Destination;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::api::Entrance;
use crate::peer::{self, handshake};
use crate::security::{Protocol, Security};
use crate::shared::node::Node;
use crate::startup::bootstrap::Presence;

/// For a connection's first byte.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// After this, TCP asks whether a client's host is still there.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// Accepting fails when file descriptors run out, and trying at once would not help.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// Room for every client to reconnect at once.
const ACCEPT_BACKLOG: u32 = 4096;
/// The percentages of file descriptors that clients cannot take. A node that could not open its
/// next log segment would have to stop.
const FOR_FILES: u64 = 6;
const FOR_PEERS: u64 = 6;

pub struct Door {
    pub incarnation: Incarnation,
    pub security: Arc<Security>,
    descriptors: u64,
    blank: Presence,
    saved_map: OnceLock<ClusterMap>,
    running: OnceLock<(Arc<Node>, Entrance)>,
}

impl Door {
    pub fn new(
        disk: DiskId,
        address: String,
        rack: String,
        seeds: Vec<String>,
        security: Arc<Security>,
    ) -> Self {
        let blank = Presence { disk, address, rack, seeds, map: None };
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            incarnation: Incarnation(rand::random()),
            security,
            descriptors,
            blank,
            saved_map: OnceLock::new(),
            running: OnceLock::new(),
        }
    }

    /// The map must be on disk already: others will adopt it.
    pub fn identify(&self, map: ClusterMap) {
        self.saved_map.set(map).expect("a node has one identity");
    }

    /// From now on peers' envelopes go to `node`, and clients' connections to `clients`.
    pub fn open(&self, node: Arc<Node>, clients: Entrance) {
        assert!(self.running.set((node, clients)).is_ok(), "a node starts once");
    }

    pub fn disk(&self) -> DiskId {
        self.blank.disk
    }

    pub fn address(&self) -> &str {
        &self.blank.address
    }

    /// Whether the node is blank, or has been replaced and wants its place back. Either way the
    /// member at its address is not here, and peers that restart must not wait to hear from it.
    pub fn awaits_admission(&self) -> bool {
        let is_replaced = |node: &Node| node.is_replaced.load(Relaxed);
        self.saved_map.get().is_none() || self.node().is_some_and(is_replaced)
    }

    pub fn node(&self) -> Option<&Node> {
        self.running.get().map(|(node, _)| &**node)
    }

    pub fn presence(&self) -> Presence {
        let newest = self.node().map(|node| ClusterMap::clone(&node.view.map()));
        Presence { map: newest.or_else(|| self.saved_map.get().cloned()), ..self.blank.clone() }
    }

    pub async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (socket, caller) = next_caller(&listener).await;
            if self.is_in_reserve(&socket, FOR_FILES) {
                continue;
            }
            let door = self.clone();
            tokio::spawn(async move {
                match door.greet(socket, caller).await {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        warn!(%caller, %error, "closed a connection");
                    }
                    Err(error) => debug!(%caller, %error, "lost a connection"),
                    Ok(()) => {}
                }
            });
        }
    }

    /// Whether there is room for one more client, whose host is then watched.
    pub fn takes_client(&self, socket: &TcpStream) -> io::Result<bool> {
        SockRef::from(socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_MAX))?;
        Ok(!self.is_in_reserve(socket, FOR_FILES + FOR_PEERS))
    }

    /// The system gives out the lowest free descriptor, so a high one means that few are left.
    fn is_in_reserve(&self, socket: &TcpStream, percent: u64) -> bool {
        socket.as_raw_fd() as u64 >= self.descriptors - self.descriptors / 100 * percent
    }

    /// A client that comes too early is turned away, so that it tries another node.
    async fn greet(&self, socket: TcpStream, from: SocketAddr) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut pending = self.security.begin_login(from);
        let opened = pending.run(timeout(SILENCE_MAX, self.open_stream(socket))).await;
        let opened = opened.ok_or(io::ErrorKind::TimedOut)??;
        let opened = opened.map_err(|it| self.security.audit_garbage(from, Protocol::Tls, it));
        let Some((socket, first)) = opened? else { return Ok(()) };
        if first == handshake::MAGIC[0] {
            if self.security.is_on() && !socket.is_from_node() {
                let why = "the caller has no node's certificate";
                self.security.audit_refusal(from, Protocol::Peer, why);
                return Err(io::Error::other(why));
            }
            drop(pending);
            return peer::serve(socket, self).await;
        }
        match self.running.get() {
            Some((_, clients)) if self.takes_client(socket.tcp())? => {
                let admitted = clients.admit(socket, first, from, pending).await;
                admitted.map_err(|it| self.security.audit_garbage(from, Protocol::Framed, it))
            }
            _ => Ok(()),
        }
    }

    /// Gets past TLS and the destination, to the first byte of the caller's protocol.
    async fn open_stream(&self, socket: TcpStream) -> io::Result<Option<(MaybeTlsStream, u8)>> {
        let mut socket = self.security.accept_native(socket).await?;
        let mut first = socket.peek_byte().await?;
        if first == Some(Destination::FIRST_BYTE) {
            let Some(node) = self.node() else { return Ok(None) };
            check_destination(&mut socket, node).await?;
            first = socket.peek_byte().await?;
        }
        Ok(first.map(|first| (socket, first)))
    }
}

async fn check_destination(socket: &mut MaybeTlsStream, node: &Node) -> io::Result<()> {
    let mut bytes = [0; Destination::BYTES];
    socket.read_exact(&mut bytes).await?;
    if !Destination::from_bytes(bytes).is_served_by(node.id, &node.view.map()) {
        return Err(io::Error::other("the client means to reach another node"));
    }
    Ok(())
}

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(ACCEPT_BACKLOG)
}

pub async fn next_caller(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(accepted) => return accepted,
            Err(error) => warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_PAUSE).await;
    }
}
