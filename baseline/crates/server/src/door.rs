//! The node's one port. It opens before anything else, so that a node which is blank or still
//! replaying can say so.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use kore_control::{ClusterMap, DiskId};
use kore_node::Incarnation;
use rustix::process::{Resource, getrlimit};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tracing::{debug, warn};

use crate::founding::Presence;
use crate::node::Node;
use crate::peer::{self, handshake};

/// For a connection's first byte.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// After this, TCP asks whether a client's host is still there.
const IDLE_MAX: Duration = Duration::from_secs(60);
/// Accepting fails when file descriptors run out, and trying at once would not help.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// The percentages of file descriptors that clients cannot take. A node that could not open its
/// next log segment would have to stop.
const FOR_FILES: u64 = 6;
const FOR_PEERS: u64 = 6;

pub struct Door {
    pub incarnation: Incarnation,
    descriptors: u64,
    blank: Presence,
    saved_map: OnceLock<ClusterMap>,
    running: OnceLock<(Arc<Node>, mpsc::Sender<std::net::TcpStream>)>,
}

impl Door {
    pub fn new(disk: DiskId, address: String, seeds: Vec<String>) -> Self {
        let blank = Presence { disk, address, seeds, map: None };
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self {
            incarnation: Incarnation(rand::random()),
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
    pub fn open(&self, node: Arc<Node>, clients: mpsc::Sender<std::net::TcpStream>) {
        assert!(self.running.set((node, clients)).is_ok(), "a node starts once");
    }

    pub fn disk(&self) -> DiskId {
        self.blank.disk
    }

    pub fn is_blank(&self) -> bool {
        self.saved_map.get().is_none()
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
            match listener.accept().await {
                Ok((socket, _)) if self.is_in_reserve(&socket, FOR_FILES) => {}
                Ok((socket, caller)) => {
                    let door = self.clone();
                    tokio::spawn(async move {
                        match door.greet(socket).await {
                            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                                warn!(%caller, %error, "closed a connection");
                            }
                            Err(error) => debug!(%caller, %error, "lost a connection"),
                            Ok(()) => {}
                        }
                    });
                }
                Err(error) => {
                    warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    /// The system gives out the lowest free descriptor, so a high one means that few are left.
    fn is_in_reserve(&self, socket: &TcpStream, percent: u64) -> bool {
        socket.as_raw_fd() as u64 >= self.descriptors - self.descriptors / 100 * percent
    }

    /// A client that comes too early is turned away, so that it tries another node.
    async fn greet(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        timeout(SILENCE_MAX, socket.peek(&mut first)).await??;
        if first[0] == handshake::MAGIC[0] {
            return peer::serve(socket, self).await;
        }
        if let Some((_, clients)) = self.running.get()
            && !self.is_in_reserve(&socket, FOR_FILES + FOR_PEERS)
        {
            SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(IDLE_MAX))?;
            _ = clients.send(socket.into_std()?).await;
        }
        Ok(())
    }
}
