//! Reads connections from peers, on the thread of the shard that each is assigned to. Envelopes for
//! other shards are passed on, still encoded.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Instant;

use kore_model::NodeId;
use kore_node::{Envelope, WorkerId};
use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Interest, Token};
use rand::seq::IteratorRandom;
use slab::Slab;
use tracing::debug;

use super::channel::Channel;
use super::{Peers, lane};
use crate::metrics;
use crate::shared::inbox::{Inbox, InboxMessage};
use crate::shared::network_delay::DelayQueue;
use crate::shared::peer_connection::PeerConnection;
use crate::shared::peer_frames::malformed;

/// The most that is read from one connection in one iteration. Beyond this, TCP holds the sender
/// back.
const ITERATION_BYTES_MAX: usize = 256 << 10;

/// The connections from peers that one shard reads.
pub struct PeerInbound {
    peers: Arc<Peers>,
    inbox: &'static Inbox,
    /// Indexed by epoll token. Clients' tokens are all higher, so the two never collide.
    connections: Slab<ChannelReader>,
    readable: Vec<usize>,
    /// The encoded envelopes of one read, by worker.
    by_worker: Vec<Vec<u8>>,
    delayed: DelayQueue<(NodeId, WorkerId, Vec<u8>)>,
}

/// One connection that is being read, and the channel that writes to the same socket.
pub(super) struct ChannelReader {
    channel: Arc<Channel>,
    connection: PeerConnection,
    /// When the envelopes that were last delayed had been sent. No later ones may overtake them.
    last_sent: Instant,
}

impl ChannelReader {
    pub(super) fn new(peers: &Peers, connection: PeerConnection) -> Self {
        let channel = peers.channels.get(connection.peer, connection.lane);
        Self { channel, connection, last_sent: Instant::now() }
    }

    /// Stops the channel from writing to a socket that nobody will read.
    fn close(&self) {
        self.channel.close(&self.connection.socket);
    }

    /// Reads envelopes into the buffers of their workers. `on_sent` gets those whenever the peer says
    /// when it sent them. Returns whether the socket may have more.
    pub(super) fn read(
        &mut self,
        peers: &Peers,
        by_worker: &mut [Vec<u8>],
        mut on_sent: impl FnMut(Instant, &mut [Vec<u8>]),
    ) -> io::Result<bool> {
        let Self { channel, connection, .. } = self;
        // A retired node is sent no more maps. Disconnect it, so that its next handshake tells it.
        if peers.node.view.borrow_map().is_retired(connection.peer) {
            return Err(io::Error::other("the peer has been retired"));
        }
        channel.on_event(take(&mut connection.is_writable), peers);
        let mut total = 0;
        while total < ITERATION_BYTES_MAX {
            let (len, is_short) = match connection.frames.fill_now(&connection.socket) {
                Ok((0, _)) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                read => read?,
            };
            metrics::received(metrics::SocketKind::Peer, len);
            peers.fence.check(connection.peer, connection.epoch)?;
            while let Some(mut run) = connection.frames.take()? {
                if let Some(sent) = peers.node.network_delay.send_time(run) {
                    on_sent(sent, by_worker);
                    continue;
                }
                while !run.is_empty() {
                    let (group, body) = Envelope::take_encoded(&mut run).map_err(malformed)?;
                    if group.data_group().is_none()
                        && let Some(stamp) = Envelope::decode(body).map_err(malformed)?.stamp()
                    {
                        peers.rollback.hear(connection.peer, stamp);
                    } else {
                        by_worker[peers.node.worker_of(group).0].extend_from_slice(body);
                    }
                }
            }
            // A short read has emptied the socket, so another read would be a wasted system call.
            if is_short && !connection.is_closing {
                return Ok(false);
            }
            total += len;
        }
        Ok(true)
    }
}

impl PeerInbound {
    pub fn new(peers: Arc<Peers>, inbox: &'static Inbox) -> Self {
        let by_worker = vec![Vec::new(); peers.node.inboxes.len()];
        let delayed = DelayQueue::new(peers.node.network_delay.round_trip / 2);
        Self { peers, inbox, connections: Slab::new(), readable: Vec::new(), by_worker, delayed }
    }

    pub fn admit(&mut self, connection: PeerConnection) {
        let (key, descriptor) =
            (self.connections.vacant_key(), connection.socket.tcp().as_raw_fd());
        let reader = ChannelReader::new(&self.peers, connection);
        let both_ways = Interest::READABLE | Interest::WRITABLE;
        match self.inbox.poller.registry.register(&mut SourceFd(&descriptor), Token(key), both_ways)
        {
            // Read it at once, because TLS may hold bytes for which no event will come.
            Ok(()) => self.readable.push(self.connections.insert(reader)),
            Err(error) => {
                debug!(peer = %reader.channel.peer, %error, "cannot listen");
                reader.close();
            }
        }
    }

    /// Gives one connection to a shard that is less busy. It does nothing if each shard has a lane
    /// to itself, because most of that lane's envelopes are for this shard. Nor does it under
    /// `--network-delay`, where later envelopes could overtake those that this thread holds.
    pub fn shed_to(&mut self, target: &Inbox) {
        if !lane::is_lane_per_shard(&self.peers.node)
            && self.peers.node.network_delay.round_trip.is_zero()
            && let Some((key, _)) = self.connections.iter().choose(&mut rand::rng())
        {
            self.readable.retain(|&other| other != key);
            target.post_message(InboxMessage::Peer(
                release(&mut self.connections, key, self.inbox).connection,
            ));
        }
    }

    /// Returns whether the event is for one of these connections.
    pub fn on_event(&mut self, event: &Event) -> bool {
        let Token(key) = event.token();
        let Some(ChannelReader { connection, .. }) = self.connections.get_mut(key) else {
            return false;
        };
        connection.is_closing |= event.is_read_closed() || event.is_error();
        connection.is_writable |= event.is_writable();
        if !self.readable.contains(&key) {
            self.readable.push(key);
        }
        true
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.connections.len()
    }

    pub fn has_more(&self) -> bool {
        !self.readable.is_empty()
    }

    /// When [`Self::read`] next has delayed envelopes to deliver.
    pub fn next_due(&self) -> Option<Instant> {
        self.delayed.next_due()
    }

    pub fn read(&mut self) {
        self.readable.retain(|&key| {
            let reader = &mut self.connections[key];
            let (node, from, mut last_sent) =
                (&self.peers.node, reader.channel.peer, reader.last_sent);
            let mut pass_on = |sent: Option<Instant>, by_worker: &mut [Vec<u8>]| {
                let by_worker = node.inboxes.iter().zip(by_worker);
                for (inbox, envelopes) in by_worker.filter(|(_, envelopes)| !envelopes.is_empty()) {
                    if node.network_delay.round_trip.is_zero() {
                        deliver(self.inbox, inbox, from, envelopes);
                    } else {
                        last_sent = last_sent.max(sent.unwrap_or_else(Instant::now));
                        self.delayed.hold(last_sent, (from, inbox.worker, take(envelopes)));
                    }
                }
            };
            let read =
                reader.read(&self.peers, &mut self.by_worker, |sent, all| pass_on(Some(sent), all));
            pass_on(None, &mut self.by_worker);
            reader.last_sent = last_sent;
            read.unwrap_or_else(|error| {
                debug!(peer = %from, %error, "a peer's connection has ended");
                release(&mut self.connections, key, self.inbox).close();
                false
            })
        });
        let mut delayed = Vec::new();
        self.delayed.exchange(&mut delayed);
        for (from, worker, mut envelopes) in delayed {
            deliver(self.inbox, self.peers.node.inbox(worker), from, &mut envelopes);
        }
    }
}

impl Drop for PeerInbound {
    fn drop(&mut self) {
        for (_, reader) in &self.connections {
            reader.close();
        }
    }
}

/// Removes a connection and deregisters its socket. Dropping it would not end its events, because a
/// writer may keep the descriptor open.
fn release(connections: &mut Slab<ChannelReader>, key: usize, inbox: &Inbox) -> ChannelReader {
    let reader = connections.remove(key);
    _ = inbox
        .poller
        .registry
        .deregister(&mut SourceFd(&reader.connection.socket.tcp().as_raw_fd()));
    reader
}

/// Posts envelopes to a worker, or drops them if its inbox is full. The reader's own inbox needs no
/// bound, because the reader empties it before it reads again.
fn deliver(reader: &Inbox, to: &Inbox, from: NodeId, envelopes: &mut Vec<u8>) {
    if to.worker == reader.worker {
        drop(to.post_envelopes(from, envelopes));
    } else {
        to.try_post_envelopes(from, envelopes);
    }
}
