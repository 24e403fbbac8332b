//! A two-way connection that the shards of two nodes share, so that their envelopes share packets
//! and TCP's acknowledgements travel with data. See `journal/packets.md`.
//!
//! - Either node dials when it has something to send. If both do, both keep the socket that the
//!   node with the lower ID dialled.
//! - Any shard writes, on its own thread. If another is writing, it leaves its bytes to that one,
//!   so no shard waits for another's system call.
//! - One shard reads ([`super::PeerInbound`]). It also resumes writing when a full socket has room
//!   again.
//! - On a wide cluster envelopes may be [held](super::hold). The shard that queued them sends them
//!   when they are due, unless another has by then.
//! - Envelopes keep their order on one socket. They may be lost when it is full or fails.
//! - A socket between neighbours is never idle for long, so it does not survive when a machine is
//!   resumed from a snapshot.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::mem::{replace, swap, take};
use std::net::Shutdown;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::Epoch;
use kore_tls::MaybeTlsStream;
use mio::net::TcpStream;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tracing::debug;

use super::dial::dial;
use super::handshake::ConnectionPurpose;
use super::hold::{Hold, PacketBudget};
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers, reset_on_close};
use crate::metrics;
use crate::os::clock;
use crate::shared::inbox::InboxMessage;
use crate::shared::load::NodeLoad;
use crate::shared::peer_connection::{PeerConnection, PeerLane};

/// How long after a failed dial the next may begin.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// A write to a neighbour carries a stamp if none has for this long.
const STAMP_PERIOD: Duration = Duration::from_millis(100);
/// How often a neighbour is sent a stamp if there is nothing else to send.
const IDLE_STAMP_PERIOD: Duration = Duration::from_secs(1);

/// This many bytes are not held, because they fill their packets already.
const HELD_BYTES_MAX: usize = 32 << 10;

/// In a large cluster, a socket is closed after a whole period of this length with no traffic. Load
/// connects every node to every other, and idle ones would go on probing each other.
const IDLE_PERIOD: Duration = Duration::from_secs(60);

/// All of a node's channels.
#[derive(Default)]
pub struct Channels {
    all: Mutex<HashMap<(NodeId, PeerLane), Arc<Channel>>>,
    budget: Mutex<PacketBudget>,
}

/// The connection to one peer in one lane. It outlives its sockets, and dials again when needed.
pub(super) struct Channel {
    pub peer: NodeId,
    pub lane: PeerLane,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    socket: Option<Arc<WriteHalf>>,
    is_dialing: bool,
    is_writing: bool,
    is_full: bool,
    /// Whole frames that have yet to be offered to a socket.
    pending: Vec<u8>,
    hold: Hold,
    /// Whether a packet has been read that the kernel has yet to acknowledge.
    owes_ack: bool,
    /// The bytes that are being written to `socket`. `written` says how many it has taken.
    outgoing: Vec<u8>,
    written: usize,
    is_neighbour: bool,
    next_stamp: Instant,
    /// Whether anything has been sent or read in this [`IDLE_PERIOD`].
    is_used: bool,
}

/// The sending side of a channel's current socket.
struct WriteHalf {
    stream: Arc<MaybeTlsStream<TcpStream>>,
    /// The epoch of the process at the other end.
    epoch: Epoch,
    dialer: NodeId,
}

impl Channels {
    pub(super) fn get(&self, peer: NodeId, lane: PeerLane) -> Arc<Channel> {
        let new = || Arc::new(Channel { peer, lane, state: Mutex::default() });
        self.all.lock().entry((peer, lane)).or_insert_with(new).clone()
    }

    /// Takes the round trip from one of the node's heartbeats, and tells `load` how the budget stands.
    pub(super) fn review_budget(&self, round_trip: Duration, load: &NodeLoad) {
        let mut budget = self.budget.lock();
        budget.round_trip = round_trip;
        crate::shared::pacing::RTT.store(round_trip.as_micros() as u64, std::sync::atomic::Ordering::Relaxed);
        load.set_short_of_packets(budget.is_short(clock::instant()));
    }

    /// Shuts down our side of each socket that has been idle since the last call. Each side reads
    /// all that the other had written, and dials again when it has more.
    pub(super) fn close_idle(&self) {
        let channels: Vec<_> = self.all.lock().values().cloned().collect();
        for channel in channels {
            let mut state = channel.state.lock();
            let is_empty = state.pending.is_empty() && state.outgoing.is_empty();
            if !take(&mut state.is_used) && is_empty && !state.is_writing {
                state.disconnect();
            }
        }
    }
}

impl Peers {
    /// Runs for ever.
    pub async fn keep_channels_busy(self: Arc<Self>) {
        loop {
            tokio::time::sleep(IDLE_STAMP_PERIOD).await;
            self.stamp_idle_channels();
        }
    }

    pub(super) fn stamp_idle_channels(&self) {
        let neighbours = self.node.view.map().neighbours(self.node.id);
        let channels: Vec<_> = self.channels.all.lock().values().cloned().collect();
        for channel in channels {
            let mut state = channel.state.lock();
            state.is_neighbour = neighbours.contains(&channel.peer);
            channel.write_pending(state, self);
        }
    }

    /// Runs for ever.
    pub async fn close_idle_channels(self: Arc<Self>) {
        loop {
            tokio::time::sleep(IDLE_PERIOD).await;
            if self.node.view.map().is_large() {
                self.channels.close_idle();
            }
        }
    }
}

impl Channel {
    /// Queues `frames`, leaving it empty, and writes what the socket takes. It never blocks. If it
    /// returns a time, the frames are held, and the caller must call [`Self::send_held`] then.
    pub fn send(
        self: &Arc<Self>,
        frames: &mut Vec<u8>,
        is_awaited: bool,
        peers: &Arc<Peers>,
        runtime: &Handle,
    ) -> Option<Instant> {
        let mut state = self.state.lock();
        let (now, is_neighbour) = (clock::instant(), state.is_neighbour);
        state.hold.add(is_awaited, now, || peers.channels.budget.lock().gap(is_neighbour, now));
        state.is_used = true;
        let backlog = state.pending.len() + state.outgoing.len() - state.written;
        if state.pending.is_empty() && backlog < BACKLOG_BYTES_MAX {
            swap(&mut state.pending, frames);
        } else if backlog < BACKLOG_BYTES_MAX {
            state.pending.extend_from_slice(frames);
        }
        frames.clear();
        if state.socket.is_none() && !replace(&mut state.is_dialing, true) {
            runtime.spawn(self.clone().connect(peers.clone()));
        }
        if state.pending.len() >= HELD_BYTES_MAX {
            state.hold.release(now);
        }
        let held_until = state.hold.until(now);
        self.write_pending(state, peers);
        held_until
    }

    /// Sends the envelopes whose hold has ended.
    pub fn send_held(&self, peers: &Peers) {
        self.write_pending(self.state.lock(), peers);
    }

    /// The reader calls this after each event of the socket, before it reads.
    pub fn on_event(&self, is_writable: bool, peers: &Peers) {
        let mut state = self.state.lock();
        state.is_full &= !is_writable;
        state.is_used = true;
        // Linux sends a bare ACK when a second packet is read with no reply in between. Held
        // envelopes can go in its place.
        let acks_at_once = state.owes_ack && state.pending.is_empty();
        if state.owes_ack && !acks_at_once {
            state.hold.release(clock::instant());
        }
        self.write_pending(state, peers);
        self.state.lock().owes_ack = !acks_at_once;
    }

    /// Starts to use a socket whose handshake is done, and gives it to a shard to read.
    pub fn open(
        self: &Arc<Self>,
        socket: MaybeTlsStream,
        epoch: Epoch,
        dialer: NodeId,
        peers: &Peers,
    ) -> io::Result<()> {
        reset_on_close(&socket, false)?;
        let stream = Arc::new(socket.into_mio()?);
        let new = Arc::new(WriteHalf { stream: stream.clone(), epoch, dialer });
        let mut state = self.state.lock();
        // Prefer the newer process, and then the lower dialer. A node that dials again has given up
        // its earlier socket, so a tie goes to the new one.
        let is_better = |old: &Arc<WriteHalf>| {
            old.epoch < epoch || (old.epoch == epoch && dialer <= old.dialer)
        };
        if state.socket.as_ref().is_none_or(is_better) {
            state.set_socket(Some(new));
        }
        let connection = PeerConnection::new(self.peer, self.lane, epoch, stream);
        self.lane.reader(self.peer, &peers.node).post_message(InboxMessage::Peer(connection));
        self.write_pending(state, peers);
        Ok(())
    }

    /// Stops writing to a socket whose reader has met its end or an error.
    pub fn close(&self, stream: &Arc<MaybeTlsStream<TcpStream>>) {
        let mut state = self.state.lock();
        if state.socket.as_ref().is_some_and(|it| Arc::ptr_eq(&it.stream, stream)) {
            state.disconnect();
        }
    }

    async fn connect(self: Arc<Self>, peers: Arc<Peers>) {
        let opened = match dial(&peers, self.peer, ConnectionPurpose::Shards(self.lane), drop).await
        {
            Ok(Some((socket, epoch))) => self.open(socket, epoch, peers.node.id, &peers),
            other => other.map(drop),
        };
        if let Err(error) = opened {
            debug!(peer = %self.peer, %error, "cannot connect");
        }
        if self.state.lock().socket.is_none() {
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
        let mut state = self.state.lock();
        state.is_dialing = false;
        if state.socket.is_none() {
            state.disconnect();
        }
    }

    /// Writes all that is pending, with a stamp if one is due.
    /// If it cannot write now, the thread that finishes the dial, the
    /// current write or the wait for room calls it again.
    fn write_pending(&self, mut state: MutexGuard<'_, State>, peers: &Peers) {
        while !state.is_writing && !state.is_full && state.socket.is_some() {
            if state.outgoing.is_empty() {
                let now = clock::instant();
                if state.is_neighbour && now >= state.next_stamp {
                    state.next_stamp = now + STAMP_PERIOD;
                    peers.rollback.put_stamp(self.peer, &mut state.pending);
                }
                let State { pending, outgoing, hold, owes_ack, .. } = &mut *state;
                if pending.is_empty() || hold.until(now).is_some() {
                    return;
                }
                hold.release(now);
                *owes_ack = false;
                swap(pending, outgoing);
            }
            let socket = state.socket.clone().expect("it was there above");
            let (mut bytes, from) = (take(&mut state.outgoing), take(&mut state.written));
            // Assume that the socket will be full. A writable event during the write then clears
            // the flag, and is not lost.
            (state.is_writing, state.is_full) = (true, true);
            let write = || socket.write(&bytes[from..], self.peer, peers);
            let written = MutexGuard::unlocked(&mut state, write);
            state.is_writing = false;
            match written {
                _ if state.socket.as_ref().is_none_or(|it| !Arc::ptr_eq(it, &socket)) => {}
                Ok(len) if from + len < bytes.len() => {
                    (state.outgoing, state.written) = (bytes, from + len);
                }
                Ok(_) => {
                    bytes.clear();
                    bytes.shrink_to(BUFFER_BYTES_KEPT);
                    (state.outgoing, state.is_full) = (bytes, false);
                }
                Err(error) => {
                    debug!(peer = %self.peer, %error, "cannot send");
                    socket.reset();
                    state.disconnect();
                }
            }
        }
    }
}

impl State {
    fn disconnect(&mut self) {
        self.set_socket(None);
        self.pending = Vec::new();
    }

    /// Replaces the socket. A frame that was partly written to the old one is lost.
    fn set_socket(&mut self, socket: Option<Arc<WriteHalf>>) {
        (self.socket, self.is_full) = (socket, false);
        (self.outgoing, self.written) = (Vec::new(), 0);
    }
}

impl WriteHalf {
    /// Returns how much the socket took: all, unless it is full.
    fn write(&self, bytes: &[u8], peer: NodeId, peers: &Peers) -> io::Result<usize> {
        // A vote or an acknowledgement for one process of the peer must not reach an earlier one.
        peers.fence.check(peer, self.epoch)?;
        metrics::local(|it| it.peer_writes.add(1));
        match self.stream.try_write(bytes) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            written => written,
        }
    }

    /// Ends the connection at once, though its reader still has the descriptor.
    fn reset(&self) {
        if rustix::net::connect_unspec(self.stream.tcp()).is_err() {
            _ = self.stream.tcp().shutdown(Shutdown::Both);
        }
    }
}

impl Drop for WriteHalf {
    /// Shuts down our side only. The peer reads all that was written, and then closes its side.
    fn drop(&mut self) {
        _ = self.stream.tcp().shutdown(Shutdown::Write);
    }
}
