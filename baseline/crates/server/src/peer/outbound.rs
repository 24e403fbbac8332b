//! Sends one worker's envelopes.
//!
//! The worker's own thread writes to the socket, once for each peer and round, so no other thread
//! is woken. Only what the socket will not take at once is left to the connection's task.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use kore_model::NodeId;
use kore_node::{Envelope, Input, Link, WorkerId};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tracing::debug;

use super::handshake::{self, Answer, Hello, Sender};
use super::{frame, reset_on_close, watch};
use crate::founding::Misfit;
use crate::node::Node;
use crate::{Error, halt};

/// Beyond this, a shard's envelopes are dropped, and a steward's connection is reset.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// How long a shard waits after a failure before it dials again. The steward does not wait.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// A buffer that has grown beyond this for one burst is given back.
const BUFFER_BYTES_KEPT: usize = 1 << 20;

pub struct Outbox {
    node: Arc<Node>,
    runtime: Handle,
    is_steward: bool,
    peers: HashMap<NodeId, (Vec<u8>, Arc<Connection>)>,
    /// The peers for which this round has envelopes.
    due: Vec<NodeId>,
}

struct Connection {
    node: Arc<Node>,
    peer: NodeId,
    is_steward: bool,
    state: Mutex<State>,
    /// Wakes the task when there is a backlog.
    behind: Notify,
}

#[derive(Default)]
struct State {
    has_task: bool,
    /// Set while there is no backlog. Only then does closing the socket not reset it.
    clear: Option<Arc<TcpStream>>,
    backlog: BytesMut,
    overflowed: bool,
}

impl Outbox {
    pub fn new(node: Arc<Node>, worker: WorkerId, runtime: Handle) -> Self {
        let is_steward = worker == WorkerId::STEWARD;
        Self { node, runtime, is_steward, peers: HashMap::new(), due: Vec::new() }
    }

    pub fn put(&mut self, peer: NodeId, envelope: &Envelope) {
        let (frames, _) = self.peers.entry(peer).or_insert_with(|| {
            let (node, is_steward) = (self.node.clone(), self.is_steward);
            let (state, behind) = Default::default();
            (Vec::new(), Arc::new(Connection { node, peer, is_steward, state, behind }))
        });
        if frames.is_empty() {
            self.due.push(peer);
        }
        frame::put(frames, |out| envelope.encode(out));
    }

    /// Never blocks.
    pub fn send(&mut self) {
        for peer in self.due.drain(..) {
            let (frames, connection) = self.peers.get_mut(&peer).expect("it was put");
            connection.send(frames, &self.runtime);
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
    }
}

impl Connection {
    fn send(self: &Arc<Self>, mut frames: &[u8], runtime: &Handle) {
        let mut state = self.state.lock();
        if let Some(socket) = state.clear.take() {
            // The task will meet an error too, and deal with it.
            frames.advance(socket.try_write(frames).unwrap_or(0));
            if frames.is_empty() {
                state.clear = Some(socket);
                return;
            }
            _ = reset_on_close(&socket, true);
        }
        if state.backlog.len() < BACKLOG_BYTES_MAX {
            state.backlog.extend_from_slice(frames);
        } else {
            state.overflowed = self.is_steward;
        }
        self.behind.notify_one();
        if !std::mem::replace(&mut state.has_task, true) {
            runtime.spawn(self.clone().run());
        }
    }

    async fn run(self: Arc<Self>) {
        let outcome = match self.dial().await {
            Ok(Some(socket)) => {
                let outcome = self.keep_clear(&socket).await;
                self.state.lock().clear = None;
                reset_on_close(&socket, true).and(outcome)
            }
            other => other.map(drop),
        };
        if let Err(error) = outcome {
            debug!(peer = %self.peer, %error, "cannot send");
        }
        if !self.is_steward {
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
        *self.state.lock() = State::default();
    }

    async fn dial(&self) -> io::Result<Option<Arc<TcpStream>>> {
        let map = self.node.view.map();
        let Some(member) = map.members.get(&self.peer) else { return Ok(None) };
        let hello = Hello::Envelopes(Sender {
            cluster: map.cluster,
            node: self.node.id,
            incarnation: self.node.incarnation,
            is_steward: self.is_steward,
            expects: member.disk,
        });
        let (socket, answer) =
            handshake::dial(&member.address, &hello).await.inspect_err(|error| {
                if error.kind() == ErrorKind::ConnectionRefused {
                    self.report(Link::Refused);
                }
            })?;
        match answer {
            Answer::Welcome(incarnation) => {
                self.report(Link::Reached(incarnation));
                watch(&socket, self.is_steward)?;
                return Ok(Some(Arc::new(socket)));
            }
            Answer::Starting(incarnation) => self.report(Link::Reached(incarnation)),
            Answer::Blank => self.report(Link::Blank),
            Answer::Retired => halt(Error::Misfit(Misfit::Retired)),
            Answer::Stranger | Answer::Presence(_) => {}
        }
        Ok(None)
    }

    fn report(&self, link: Link) {
        if self.is_steward {
            self.node.inbox(WorkerId::STEWARD).post([Input::Link { peer: self.peer, link }]);
        }
    }

    /// Writes out each backlog, until the connection fails.
    async fn keep_clear(&self, socket: &Arc<TcpStream>) -> io::Result<()> {
        loop {
            let is_clear = self.write_backlog(socket)?;
            tokio::select! {
                () = self.behind.notified() => {}
                writable = socket.writable(), if !is_clear => writable?,
                // The peer never writes, so there is nothing to read but the end.
                readable = socket.readable() => match readable.and_then(|()| socket.try_read(&mut [0])) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                    ended => return ended.map(drop),
                }
            }
        }
    }

    fn write_backlog(&self, socket: &Arc<TcpStream>) -> io::Result<bool> {
        let mut state = self.state.lock();
        if state.overflowed {
            return Err(io::Error::other("the peer is too far behind"));
        }
        while !state.backlog.is_empty() {
            match socket.try_write(&state.backlog) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                written => state.backlog.advance(written?),
            }
        }
        state.backlog = BytesMut::new();
        reset_on_close(socket, false)?;
        state.clear = Some(socket.clone());
        Ok(true)
    }
}
