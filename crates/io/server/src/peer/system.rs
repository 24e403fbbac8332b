//! The system worker's connection to one peer. It carries envelopes one way. If it loses any, it is
//! reset, so the peer knows.
//!
//! The worker's own thread writes to the socket, so no other thread is woken. Whatever the socket
//! does not take at once goes to a backlog, which the connection's task writes.
//!
//! Heartbeats are small, and would pass on a link that loses every large packet. So the connection
//! begins with padding, and has some every second. On such a link it then carries nothing, and the
//! peer reports this node as silent.

use std::io::{self, ErrorKind};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use kore_model::NodeId;
use kore_node::{Envelope, Epoch, Input, WorkerId};
use kore_tls::MaybeTlsStream;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tracing::debug;

use super::dial::dial;
use super::handshake::ConnectionPurpose;
use super::{BACKLOG_BYTES_MAX, Peers, reset_on_close};
use crate::os::sockets::DescriptorLimit;
use crate::shared::peer_frames;

/// A connection is reset after a whole period of this length with nothing to send, which happens only
/// once the peer has ceased to be a neighbour.
const IDLE_PERIOD: Duration = Duration::from_secs(10);

/// The padding fills a jumbo frame.
const PADDING_BYTES: usize = 9000;
const PADDING_PERIOD: Duration = Duration::from_secs(1);

static PADDING: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut frame = Vec::new();
    peer_frames::put(&mut frame, |out| Envelope::of_padding(PADDING_BYTES).encode(out));
    frame
});

/// The system worker's connection to one peer. It dials again when it next has something to send.
pub(super) struct SystemConnection {
    peers: Arc<Peers>,
    peer: NodeId,
    state: Mutex<State>,
    /// Wakes the task when there is a backlog.
    has_backlog: Notify,
}

#[derive(Default)]
struct State {
    has_task: bool,
    /// The epoch of the process at the other end, once it has answered.
    epoch: Option<Epoch>,
    /// The socket, while there is no backlog and callers may write to it directly. Only then does
    /// closing it send an orderly end rather than a reset.
    direct_socket: Option<Arc<MaybeTlsStream>>,
    backlog: BytesMut,
    overflowed: bool,
    /// Whether the worker has sent anything in this [`IDLE_PERIOD`].
    is_used: bool,
    last_padded: Option<Instant>,
}

impl SystemConnection {
    pub fn new(peers: &Arc<Peers>, peer: NodeId) -> Arc<Self> {
        Arc::new(Self {
            peers: peers.clone(),
            peer,
            state: Mutex::default(),
            has_backlog: Notify::new(),
        })
    }

    pub fn send(self: &Arc<Self>, frames: &[u8], runtime: &Handle) {
        let mut state = self.state.lock();
        if !std::mem::replace(&mut state.has_task, true) {
            runtime.spawn(self.clone().run());
        }
        state.is_used = true;
        if state.last_padded.is_none_or(|at| at.elapsed() >= PADDING_PERIOD) {
            state.last_padded = Some(Instant::now());
            self.write(&mut state, &PADDING);
        }
        self.write(&mut state, frames);
    }

    fn write(&self, state: &mut State, mut frames: &[u8]) {
        if let Some(socket) = state.direct_socket.take() {
            assert!(state.backlog.is_empty(), "no frame overtakes the backlog");
            // An error is ignored here, because the task will meet it too and handle it.
            let written = self.check_fence(state).and_then(|()| socket.try_write(frames));
            frames.advance(written.unwrap_or(0));
            if frames.is_empty() {
                state.direct_socket = Some(socket);
                return;
            }
            _ = reset_on_close(&socket, true);
        }
        if state.backlog.len() < BACKLOG_BYTES_MAX {
            state.backlog.extend_from_slice(frames);
        } else {
            state.overflowed = true;
        }
        self.has_backlog.notify_one();
    }

    async fn run(self: Arc<Self>) {
        let (peers, peer) = (&self.peers, self.peer);
        let report = |link| peers.node.inbox(WorkerId::SYSTEM).post([Input::Link { peer, link }]);
        let outcome = match dial(peers, peer, ConnectionPurpose::System, report).await {
            Ok(Some((socket, epoch))) => {
                self.state.lock().epoch = Some(epoch);
                // A neighbour elects new leaders as soon as this connection ends.
                let _duplicate = (peers.node.view.map().neighbours(peers.node.id).contains(&peer))
                    .then(|| DescriptorLimit::of_process().close_before_clients(socket.tcp()));
                let socket = Arc::new(socket);
                let outcome = self.drain_backlogs(&socket).await;
                self.state.lock().direct_socket = None;
                reset_on_close(&socket, true).and(outcome)
            }
            other => other.map(drop),
        };
        if let Err(error) = outcome {
            debug!(%peer, %error, "cannot send");
        }
        *self.state.lock() = State::default();
    }

    /// A vote or an acknowledgement for one process of the peer must not reach an earlier one.
    fn check_fence(&self, state: &State) -> io::Result<()> {
        state.epoch.map_or(Ok(()), |epoch| self.peers.fence.check(self.peer, epoch))
    }

    /// Writes out each backlog, until the connection fails or falls idle.
    async fn drain_backlogs(&self, socket: &Arc<MaybeTlsStream>) -> io::Result<()> {
        let mut periods = interval_at(Instant::now() + IDLE_PERIOD, IDLE_PERIOD);
        periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_drained = self.write_backlog(socket)?;
            tokio::select! {
                () = self.has_backlog.notified() => {}
                writable = socket.tcp().writable(), if !is_drained => writable?,
                ended = wait_for_close(socket) => return ended,
                _ = periods.tick() => if !std::mem::take(&mut self.state.lock().is_used) {
                    return Ok(());
                },
            }
        }
    }

    fn write_backlog(&self, socket: &Arc<MaybeTlsStream>) -> io::Result<bool> {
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
        state.direct_socket = Some(socket.clone());
        Ok(true)
    }
}

/// The peer never writes, so there is nothing to read but the end.
async fn wait_for_close(socket: &MaybeTlsStream) -> io::Result<()> {
    socket.tcp().peek(&mut [0]).await.map(drop)
}
