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
use kore_node::{Envelope, Epoch, Input, Link, WorkerId};
use kore_tls::Stream;
use parking_lot::Mutex;
use rustix::net::SendFlags;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tracing::debug;

use super::handshake::{self, Answer, Hello, Sender};
use super::{frame, reset_on_close, watch};
use crate::node::Node;
use crate::{Error, clock, halt, metrics};

/// Beyond this, a shard's envelopes are dropped, and a steward's connection is reset.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// A shard's envelopes beyond this in one round are dropped too: small reads can ask for gigabytes.
const ROUND_BYTES_MAX: usize = 4 * BACKLOG_BYTES_MAX;
/// How long a shard waits after a failure before it dials again. The steward does not wait.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// A buffer that has grown beyond this for one burst is given back.
const BUFFER_BYTES_KEPT: usize = 1 << 20;
#[cfg(target_os = "linux")]
const HELD_BACK: SendFlags = SendFlags::MORE;
#[cfg(not(target_os = "linux"))]
const HELD_BACK: SendFlags = SendFlags::empty();

pub struct Outbox {
    node: Arc<Node>,
    runtime: Handle,
    worker: WorkerId,
    peers: HashMap<NodeId, (Vec<u8>, Arc<Connection>)>,
    /// The peers for which this round has envelopes.
    due: Vec<NodeId>,
}

pub(super) struct Connection {
    node: Arc<Node>,
    peer: NodeId,
    worker: WorkerId,
    state: Mutex<State>,
    /// Wakes the task when there is a backlog.
    behind: Notify,
}

#[derive(Default)]
struct State {
    has_task: bool,
    /// Of the process at the other end, once it has answered.
    epoch: Option<Epoch>,
    /// Set while there is no backlog. Only then does closing the socket not reset it.
    clear: Option<Arc<Stream>>,
    backlog: BytesMut,
    overflowed: bool,
}

impl Outbox {
    pub fn new(node: Arc<Node>, worker: WorkerId, runtime: Handle) -> Self {
        Self { node, runtime, worker, peers: HashMap::new(), due: Vec::new() }
    }

    pub fn put(&mut self, peer: NodeId, envelope: &Envelope) {
        let (frames, _) = self.peers.entry(peer).or_insert_with(|| {
            let (node, worker) = (self.node.clone(), self.worker);
            let (state, behind) = Default::default();
            let connection = Arc::new(Connection { node, peer, worker, state, behind });
            if connection.is_steward() {
                self.node.witnesses.add(&connection);
            }
            (Vec::new(), connection)
        });
        if frames.is_empty() {
            self.due.push(peer);
        }
        if self.worker == WorkerId::STEWARD || frames.len() < ROUND_BYTES_MAX {
            metrics::local(|it| it.peer_messages_sent.add(1));
            frame::put(frames, |out| envelope.encode(out));
        }
    }

    /// Never blocks.
    pub fn send(&mut self) {
        for peer in self.due.drain(..) {
            let (frames, connection) = self.peers.get_mut(&peer).expect("it was put");
            metrics::sent(metrics::Link::Peer, frames.len());
            connection.send(frames, &self.runtime);
            frames.clear();
            frames.shrink_to(BUFFER_BYTES_KEPT);
        }
    }
}

impl Connection {
    fn send(self: &Arc<Self>, frames: &[u8], runtime: &Handle) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_task, true) {
            if self.is_steward() {
                state.backlog.extend(self.node.witnesses.note());
            }
            runtime.spawn(self.clone().run());
        }
        self.write(&mut state, frames, SendFlags::empty());
    }

    /// Adds to a connection that is open or opening, with no hurry to have it delivered.
    pub(super) fn confide(&self, frames: &[u8]) {
        let mut state = self.state.lock();
        if state.has_task {
            self.write(&mut state, frames, HELD_BACK);
        }
    }

    fn write(&self, state: &mut State, mut frames: &[u8], flags: SendFlags) {
        if let Some(socket) = state.clear.take() {
            // The task will meet an error too, and deal with it.
            let written = self.check_fence(state).and_then(|()| socket.try_send(frames, flags));
            frames.advance(written.unwrap_or(0));
            if frames.is_empty() {
                state.clear = Some(socket);
                return;
            }
            _ = reset_on_close(&socket, true);
        }
        if state.backlog.len() < BACKLOG_BYTES_MAX {
            state.backlog.extend_from_slice(frames);
        } else {
            state.overflowed = self.is_steward();
        }
        self.behind.notify_one();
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
        if !self.is_steward() {
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
        *self.state.lock() = State::default();
    }

    async fn dial(&self) -> io::Result<Option<Arc<Stream>>> {
        let map = self.node.view.map();
        let Some(member) = map.members.get(&self.peer) else { return Ok(None) };
        let hello = Hello::Envelopes(Sender {
            cluster: map.cluster,
            node: self.node.id,
            epoch: self.node.fence.epoch,
            worker: self.worker,
            expects: member.disk,
            accepted: self.node.fence.of(self.peer),
        });
        let dialled = clock::instant();
        let (socket, answer) = handshake::dial(&self.node.security, &member.address, &hello)
            .await
            .inspect_err(|error| {
                if error.kind() == ErrorKind::ConnectionRefused {
                    self.report(Link::Refused { dialled });
                }
            })?;
        match answer {
            Answer::Welcome { epoch, accepted_before } => {
                if let Some(earlier) = accepted_before {
                    let inboxes = self.node.inboxes.iter();
                    inboxes.for_each(|inbox| inbox.post([Input::AcceptedBefore(earlier)]));
                }
                self.report(Link::Reached(epoch.incarnation));
                self.node.fence.accept(self.peer, epoch).await?;
                self.state.lock().epoch = Some(epoch);
                watch(&socket, self.is_steward())?;
                return Ok(Some(Arc::new(socket)));
            }
            Answer::Starting(incarnation) => self.report(Link::Reached(incarnation)),
            // One that was given another address says nothing of this peer's disk: DNS is late.
            Answer::Blank { address } if address == member.address => self.report(Link::Blank),
            Answer::Retired => _ = self.node.retired_by.send_replace(Some(member.address.clone())),
            Answer::Fenced(later) => self.node.fence.stop(later).await,
            Answer::Duplicate => halt(Error::Duplicate),
            Answer::Blank { .. } | Answer::Stranger | Answer::Presence(_) | Answer::Epoch(_) => {}
        }
        Ok(None)
    }

    /// A vote or an acknowledgement for one process of the peer must not reach an earlier one.
    fn check_fence(&self, state: &State) -> io::Result<()> {
        state.epoch.map_or(Ok(()), |epoch| self.node.fence.check(self.peer, epoch))
    }

    fn is_steward(&self) -> bool {
        self.worker == WorkerId::STEWARD
    }

    fn report(&self, link: Link) {
        if self.is_steward() {
            self.node.inbox(WorkerId::STEWARD).post([Input::Link { peer: self.peer, link }]);
        }
    }

    /// Writes out each backlog, until the connection fails.
    async fn keep_clear(&self, socket: &Arc<Stream>) -> io::Result<()> {
        loop {
            let is_clear = self.write_backlog(socket)?;
            tokio::select! {
                () = self.behind.notified() => {}
                writable = socket.tcp().writable(), if !is_clear => writable?,
                ended = end_of(socket) => return ended,
            }
        }
    }

    fn write_backlog(&self, socket: &Arc<Stream>) -> io::Result<bool> {
        let mut state = self.state.lock();
        self.check_fence(&state)?;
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

/// The peer never writes, so there is nothing to read but the end.
async fn end_of(socket: &Stream) -> io::Result<()> {
    socket.tcp().peek(&mut [0]).await.map(drop)
}
