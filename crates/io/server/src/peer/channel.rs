//! A two-way connection that the shards of two nodes share, so that their envelopes share packets
//! and TCP's acknowledgements travel with data. See `journal/packets.md`.
//!
//! - Either node dials when it has something to send. If both do, both keep the socket that the
//!   node with the lower ID dialled.
//! - Any shard writes, on its own thread. If another is writing, it leaves its bytes to that one,
//!   so no shard waits for another's system call.
//! - One shard reads ([`super::PeerInbound`]). It also resumes writing when a full socket has room
//!   again.
//! - Envelopes keep their order on one socket. They may be lost when it is full or fails.
//! - A socket between neighbours is never idle for long, so it does not survive when a machine is
//!   resumed from a snapshot.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::mem::{replace, swap, take};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use kore_node::{Envelope, Epoch, RttProbe};
use kore_tls::MaybeTlsStream;
use mio::net::TcpStream;
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::Handle;
use tracing::debug;

use super::coalescing::{Coalescer, SendLoad, UrgencyCounts};
use super::dial::dial;
use super::handshake::ConnectionPurpose;
use super::{BACKLOG_BYTES_MAX, BUFFER_BYTES_KEPT, Peers, reset_on_close};
use crate::metrics;
use crate::os::clock::{self, TIMER_SLACK};
use crate::shared::inbox::InboxMessage;
use crate::shared::peer_connection::{PeerConnection, PeerLane};
use crate::shared::peer_frames;

/// How long after a failed dial the next may begin.
const REDIAL_PAUSE: Duration = Duration::from_millis(20);
/// This many pending bytes nearly fill the largest packet, so they are sent without lingering.
const PACKET_BYTES: usize = 48 << 10;
/// A write carries a probe of the round-trip time if none has for this long.
const PROBE_PERIOD: Duration = Duration::from_millis(20);
/// A write to a neighbour carries a stamp if none has for this long.
const STAMP_PERIOD: Duration = Duration::from_millis(100);
/// How often a neighbour is sent a stamp if there is nothing else to send.
const IDLE_STAMP_PERIOD: Duration = Duration::from_secs(1);

/// In a large cluster, a socket is closed after a whole period of this length with no traffic. Load
/// connects every node to every other, and idle ones would go on probing each other.
const IDLE_PERIOD: Duration = Duration::from_secs(60);
/// About how long a probe and its echo wait for the event loops of two busy nodes. It is left out of
/// the round trip, or those waits would make a fast network look slow, and so lengthen themselves.
const EVENT_LOOP_DELAY: Duration = Duration::from_micros(500);

/// All of a node's channels.
#[derive(Default)]
pub struct Channels {
    all: Mutex<HashMap<(NodeId, PeerLane), Arc<Channel>>>,
    pub(super) load: Mutex<SendLoad>,
}

/// The connection to one peer in one lane. It outlives its sockets, and dials again when needed.
pub(super) struct Channel {
    pub peer: NodeId,
    pub lane: PeerLane,
    /// Rises whenever the pending bytes are written or dropped. A shard can so tell, without the
    /// lock, that its own are gone.
    generation: AtomicU64,
    state: Mutex<State>,
}

/// A shard's reminder that it has left envelopes with a channel, which it must send when they are
/// `due`.
#[derive(Clone, Copy)]
pub(super) struct Linger {
    pub due: Instant,
    generation: u64,
}

#[derive(Default)]
struct State {
    socket: Option<Arc<WriteHalf>>,
    is_dialing: bool,
    is_writing: bool,
    is_full: bool,
    /// Whole frames that have yet to be offered to a socket.
    pending: Vec<u8>,
    /// The bytes that are being written to `socket`. `written` says how many it has taken.
    outgoing: Vec<u8>,
    written: usize,
    coalescer: Coalescer,
    /// Whether anything has been read since the last write, which TCP has yet to acknowledge.
    owes_ack: bool,
    next_probe: Instant,
    is_neighbour: bool,
    next_stamp: Instant,
    /// When the peer sent its last probe by its clock, and when that arrived by ours.
    to_echo: Option<(Instant, Instant)>,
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
        let new = || {
            Arc::new(Channel { peer, lane, generation: AtomicU64::new(0), state: Mutex::default() })
        };
        self.all.lock().entry((peer, lane)).or_insert_with(new).clone()
    }

    /// Shuts down our side of each socket that has been idle since the last call. Each side reads
    /// all that the other had written, and dials again when it has more.
    pub(super) fn close_idle(&self) {
        let channels: Vec<_> = self.all.lock().values().cloned().collect();
        for channel in channels {
            let mut state = channel.state.lock();
            let is_empty = state.pending.is_empty() && state.outgoing.is_empty();
            if !take(&mut state.is_used) && is_empty && !state.is_writing {
                channel.disconnect(&mut state);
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
            let (now, mut state) = (clock::instant(), channel.state.lock());
            state.is_neighbour = neighbours.contains(&channel.peer);
            if state.is_neighbour && state.socket.is_some() && now >= state.next_stamp {
                state.coalescer.make_due(now);
                channel.write_due(state, self);
            }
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
    /// Queues `frames`, leaving it empty, and writes all that is due. It never blocks. If it
    /// returns a [`Linger`], the caller must call [`Self::send_due`] by that time.
    pub fn send(
        self: &Arc<Self>,
        frames: &mut Vec<u8>,
        urgencies: UrgencyCounts,
        load: f64,
        peers: &Arc<Peers>,
        runtime: &Handle,
    ) -> Option<Linger> {
        let (now, mut state) = (clock::instant(), self.state.lock());
        state.is_used = true;
        let backlog = state.pending.len() + state.outgoing.len() - state.written;
        if state.pending.is_empty() && backlog < BACKLOG_BYTES_MAX {
            swap(&mut state.pending, frames);
        } else if backlog < BACKLOG_BYTES_MAX {
            state.pending.extend_from_slice(frames);
        }
        frames.clear();
        let mut due = state.coalescer.add(urgencies, load, now);
        if state.pending.len() >= PACKET_BYTES {
            due = state.coalescer.make_due(now);
        }
        if state.socket.is_none() && !replace(&mut state.is_dialing, true) {
            runtime.spawn(self.clone().connect(peers.clone()));
        }
        if due > now + TIMER_SLACK {
            return Some(Linger { due, generation: self.generation.load(Relaxed) });
        }
        self.write_due(state, peers);
        None
    }

    pub fn send_due(&self, peers: &Peers) {
        self.write_due(self.state.lock(), peers);
    }

    /// Whether the envelopes are still waiting.
    pub fn is_lingering(&self, linger: Linger) -> bool {
        self.generation.load(Relaxed) == linger.generation
    }

    /// The reader calls this after each event of the socket, before it reads.
    ///
    /// Linux sends a bare acknowledgement when a second segment is read with no reply in between.
    /// So any pending frames are sent first, and carry the acknowledgement for free.
    pub fn before_read(&self, is_writable: bool, peers: &Peers) {
        let mut state = self.state.lock();
        state.is_full &= !is_writable;
        state.is_used = true;
        if replace(&mut state.owes_ack, true) && !state.pending.is_empty() {
            state.coalescer.make_due(clock::instant());
        }
        self.write_due(state, peers);
    }

    pub fn on_probe(&self, probe: RttProbe, peers: &Peers) {
        let (now, mut state) = (clock::instant(), self.state.lock());
        state.to_echo = Some((probe.sent, now));
        if let Some(echo) = probe.echo {
            let round_trip = now - echo + peers.node.network_delay.round_trip;
            let round_trip = round_trip.saturating_sub(EVENT_LOOP_DELAY);
            state.coalescer.measure(round_trip);
            crate::shared::batching_delay::record_round_trip(round_trip);
        }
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
        self.write_due(state, peers);
        Ok(())
    }

    /// Stops writing to a socket whose reader has met its end or an error.
    pub fn close(&self, stream: &Arc<MaybeTlsStream<TcpStream>>) {
        let mut state = self.state.lock();
        if state.socket.as_ref().is_some_and(|it| Arc::ptr_eq(&it.stream, stream)) {
            self.disconnect(&mut state);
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
            self.disconnect(&mut state);
        }
    }

    fn disconnect(&self, state: &mut State) {
        state.set_socket(None);
        state.pending = Vec::new();
        state.coalescer = Coalescer::default();
        self.generation.fetch_add(1, Relaxed);
    }

    /// Writes all that is due. If it cannot write now, the thread that finishes the dial, the
    /// current write or the wait for room calls it again.
    fn write_due(&self, mut state: MutexGuard<'_, State>, peers: &Peers) {
        while !state.is_writing && !state.is_full && state.socket.is_some() {
            if state.outgoing.is_empty() {
                let now = clock::instant();
                if !state.coalescer.is_due(now + TIMER_SLACK) {
                    return;
                }
                state.take_pending(now);
                if state.is_neighbour && now >= state.next_stamp {
                    state.next_stamp = now + STAMP_PERIOD;
                    peers.rollback.put_stamp(self.peer, &mut state.outgoing);
                }
                self.generation.fetch_add(1, Relaxed);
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
                    self.disconnect(&mut state);
                }
            }
        }
    }
}

impl State {
    /// Replaces the socket. A frame that was partly written to the old one is lost.
    fn set_socket(&mut self, socket: Option<Arc<WriteHalf>>) {
        (self.socket, self.is_full, self.to_echo) = (socket, false, None);
        (self.outgoing, self.written) = (Vec::new(), 0);
    }

    fn take_pending(&mut self, now: Instant) {
        swap(&mut self.pending, &mut self.outgoing);
        self.coalescer.written(now);
        self.owes_ack = false;
        if now >= self.next_probe {
            self.next_probe = now + PROBE_PERIOD;
            let echo = self.to_echo.take().map(|(sent, arrived)| sent + (now - arrived));
            let probe = Envelope::of_probe(RttProbe { sent: now, echo });
            peer_frames::put(&mut self.outgoing, |out| probe.encode(out));
        }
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
