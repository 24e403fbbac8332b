//! The native port, which peers and native clients share. The first byte after TLS tells their
//! protocols apart.
//!
//! The port opens before anything else, so that a node which is empty or still replaying its log
//! can tell its peers so.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kore_budget::LogLimit;
use kore_control::{ClusterMap, DiskId, NodeKey};
use kore_tls::MaybeTlsStream;
use kore_wire::Destination;
use kore_wire::detour::{self, Nonce};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;
use tracing::{debug, warn};

use crate::api::ClientAcceptor;
use crate::cluster::node_info::NodeInfo;
use crate::os::pauses::{WakefulListener, Waking};
use crate::os::sockets::{self, DescriptorLimit};
use crate::peer::callers::CallerLog;
use crate::peer::handshake::HelloResponse;
use crate::peer::{self, LocalNode, Peers, handshake};
use crate::security::{PendingLogin, Protocol, Security, Way};
use crate::shared::node::Node;

/// How long a new connection may take to send its first byte.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(30);
/// Serves the native port, from before the node has an identity until the process ends.
pub struct NativeListener {
    pub security: Arc<Security>,
    pub descriptors: DescriptorLimit,
    pub callers: CallerLog,
    /// What the node says of itself, but for its map.
    info: NodeInfo,
    /// With whether the cluster never takes a second node.
    saved_map: OnceLock<(ClusterMap, bool)>,
    running: OnceLock<(Arc<Peers>, ClientAcceptor)>,
}

impl NativeListener {
    pub fn new(info: NodeInfo, security: Arc<Security>) -> Self {
        let descriptors = DescriptorLimit::of_process();
        Self {
            security,
            descriptors,
            callers: CallerLog::default(),
            info,
            saved_map: OnceLock::new(),
            running: OnceLock::new(),
        }
    }

    /// Records the map with which this node joined. It must be on disk already, because other nodes
    /// will adopt it.
    pub fn set_saved_map(&self, map: ClusterMap, is_single_node: bool) {
        self.saved_map.set((map, is_single_node)).expect("a node has one identity");
    }

    /// From now on, peers' connections go to `peers` and clients' connections to `clients`.
    pub fn open(&self, peers: Arc<Peers>, clients: ClientAcceptor) {
        assert!(self.running.set((peers, clients)).is_ok(), "a node starts once");
    }

    pub fn disk(&self) -> DiskId {
        self.info.disk
    }

    pub fn node(&self) -> Option<&Node> {
        self.running.get().map(|(peers, _)| &*peers.node)
    }

    pub fn node_info(&self) -> NodeInfo {
        self.local_node().node_info()
    }

    fn is_revoked(&self, key: NodeKey) -> bool {
        match self.node() {
            Some(node) => node.view.borrow_map().node_keys.is_revoked(key),
            None => self.saved_map.get().is_some_and(|(map, _)| map.node_keys.is_revoked(key)),
        }
    }

    fn local_node(&self) -> LocalNode<'_> {
        LocalNode {
            info: &self.info,
            saved_map: self.saved_map.get().map(|(map, _)| map),
            is_single_node: self.saved_map.get().is_some_and(|&(_, is_single)| is_single),
            callers: &self.callers,
            security: &self.security,
            peers: self.running.get().map(|(peers, _)| &**peers),
        }
    }

    pub async fn accept(self: Arc<Self>, tcp_listener: TcpListener) {
        let mut listener = WakefulListener::new(tcp_listener);
        loop {
            let (socket, caller, waking) = listener.accept().await;
            if !self.descriptors.admits_peer(&socket) {
                continue;
            }
            let native = self.clone();
            tokio::spawn(async move {
                match native.serve_connection(socket, caller, waking).await {
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        static LIMIT: LogLimit = LogLimit::new();
                        if let Some(skipped) = LIMIT.admit() {
                            warn!(%caller, %error, skipped, "closed a connection");
                        }
                    }
                    Err(error) => debug!(%caller, %error, "lost a connection"),
                    Ok(()) => {}
                }
            });
        }
    }

    /// Serves a peer, or hands a client over. A client that comes before the workers run is
    /// disconnected, so that it tries another node.
    async fn serve_connection(
        &self,
        mut socket: TcpStream,
        from: SocketAddr,
        waking: Waking,
    ) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let (mut pending, way) = self.begin_login(&mut socket, from).await?;
        let opened = pending.run(timeout(FIRST_BYTE_TIMEOUT, self.open_stream(socket, way))).await;
        let opened = opened.ok_or(io::ErrorKind::TimedOut)??;
        let opened = opened.map_err(|it| self.security.audit_malformed(from, Protocol::Tls, it));
        let Some((mut socket, first)) = opened? else { return Ok(()) };
        if socket.node_key().is_some_and(|key| self.is_revoked(key)) {
            self.security.audit_refusal(from, Protocol::Peer, "the caller's node was removed");
            if first == handshake::magic()[0] {
                handshake::read_hello(&mut socket).await?;
                handshake::respond(&mut socket, &HelloResponse::Revoked).await?;
            }
            return Ok(());
        }
        if first == handshake::AWAITED_QUESTION {
            let waiting = self.callers.waiting().filter(|_| self.saved_map.get().is_none());
            return handshake::answer_awaited(&mut socket, waiting.map(|it| it.awaited)).await;
        }
        if first == handshake::magic()[0] {
            if self.security.is_on() && !socket.is_from_node() {
                let why = "the caller has no node's certificate";
                self.security.audit_refusal(from, Protocol::Peer, why);
                return Err(io::Error::other(why));
            }
            drop(pending);
            let hello = handshake::read_hello(&mut socket).await?;
            return peer::serve(socket, hello, self.local_node()).await;
        }
        match self.running.get() {
            Some((_, clients)) => {
                let has_room = self.descriptors.admits_client(socket.tcp())?;
                let admitted = clients.admit(socket, first, from, pending, has_room, waking).await;
                admitted.map_err(|it| self.security.audit_malformed(from, Protocol::Framed, it))
            }
            None => Ok(()),
        }
    }

    /// Counts the connection among the pending logins of its way, which its first byte shows.
    async fn begin_login(
        &self,
        socket: &mut TcpStream,
        from: SocketAddr,
    ) -> io::Result<(PendingLogin, Way)> {
        // A burst of detours must not count as a peer's own connections, even for a moment.
        if sockets::peek_now(socket) != Some(detour::MARK) {
            let (mut pending, mut first) = (self.security.begin_login(from), [0]);
            let peeked = pending.run(timeout(FIRST_BYTE_TIMEOUT, socket.peek(&mut first))).await;
            peeked.ok_or(io::ErrorKind::TimedOut)???;
            if first[0] != detour::MARK {
                return Ok((pending, Way::Direct));
            }
        }
        socket.read_u8().await?;
        Ok((self.security.begin_login_by(Way::Detour, from), Way::Detour))
    }

    /// Completes TLS and checks any [`Destination`]. Returns the stream and the first byte of the
    /// caller's protocol, which is still unread. A connection that claims a detour goes to that.
    async fn open_stream(
        &self,
        mut socket: TcpStream,
        way: Way,
    ) -> io::Result<Option<(MaybeTlsStream, u8)>> {
        if way == Way::Direct && sockets::peek_now(&socket) == Some(detour::CLAIM) {
            let nonce = Nonce::read_claim(&mut socket).await?;
            let claimed =
                self.running.get().map(|(_, clients)| clients.detours.claim(nonce, socket));
            return claimed.transpose().and(Ok(None));
        }
        let mut socket = self.security.accept_native(socket, way).await?;
        let mut first = socket.peek_byte().await?;
        if first == Some(Destination::FIRST_BYTE) {
            let Some(node) = self.node() else { return Ok(None) };
            check_destination(&mut socket, node).await?;
            first = socket.peek_byte().await?;
        }
        Ok(first.map(|first| (socket, first)))
    }
}

/// Fails if the client means to reach another node or cluster, which once had this address.
async fn check_destination(socket: &mut MaybeTlsStream, node: &Node) -> io::Result<()> {
    let mut bytes = [0; Destination::BYTES];
    socket.read_exact(&mut bytes).await?;
    if !Destination::from_bytes(bytes).is_served_by(node.id, &node.view.map()) {
        return Err(io::Error::other("the client means to reach another node"));
    }
    Ok(())
}
