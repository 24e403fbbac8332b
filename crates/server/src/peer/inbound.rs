//! Reads the connections on which peers' shards send, on the thread of one of our shards.
//!
//! Where two nodes have as many shards, what replicas say to each other arrives at the very
//! thread that it is for, unless a partition has been ceded. Letters between leaders are mostly for another, and are passed on.

use std::io::{self, ErrorKind};
use std::mem::take;
use std::sync::Arc;
use std::time::Instant;

use kore_model::NodeId;
use kore_node::{Envelope, Epoch, WorkerId};
use kore_tls::Stream;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Token};
use slab::Slab;
use tracing::debug;

use super::frame::{Frames, malformed};
use crate::metrics;
use crate::network_delay::DelayQueue;
use crate::node::Node;
use crate::threads::Inbox;

/// From one connection in one round. Beyond this, TCP holds the sender back.
const ROUND_BYTES_MAX: usize = 256 << 10;

/// A connection whose handshake is done.
pub struct Incoming {
    from: NodeId,
    epoch: Epoch,
    socket: Stream<TcpStream>,
    frames: Frames,
    /// The socket says only once that its end is coming, however much lies before that.
    is_closing: bool,
}

pub struct Inbound {
    node: Arc<Node>,
    inbox: &'static Inbox,
    /// By token. No client's is as low.
    connections: Slab<Incoming>,
    readable: Vec<usize>,
    /// Envelopes, by worker.
    sorted: Vec<Vec<u8>>,
    delayed: DelayQueue<(NodeId, WorkerId, Vec<u8>)>,
}

impl Incoming {
    pub(super) fn new(from: NodeId, epoch: Epoch, socket: Stream<TcpStream>) -> Self {
        let frames = Frames::new(Envelope::BYTES_MAX);
        Self { from, epoch, socket, frames, is_closing: false }
    }

    /// Returns whether there may be more.
    pub(super) fn read(&mut self, node: &Node, sorted: &mut [Vec<u8>]) -> io::Result<bool> {
        // It is sent no more maps, so it must dial again to be told.
        if node.view.glance().is_retired(self.from) {
            return Err(io::Error::other("the peer has been retired"));
        }
        let mut total = 0;
        while total < ROUND_BYTES_MAX {
            let (len, is_short) = match self.frames.fill_now(&mut self.socket) {
                Ok((0, _)) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                read => read?,
            };
            metrics::received(metrics::Link::Peer, len);
            node.fence.check(self.from, self.epoch)?;
            while let Some(body) = self.frames.take()? {
                let worker = node.worker_of(Envelope::peek_group(body).map_err(malformed)?);
                sorted[worker.0].extend_from_slice(body);
            }
            // A short read has emptied the socket, and asking again would only prove it.
            if is_short && !self.is_closing {
                return Ok(false);
            }
            total += len;
        }
        Ok(true)
    }
}

impl Inbound {
    pub fn new(node: Arc<Node>, inbox: &'static Inbox) -> Self {
        let sorted = vec![Vec::new(); node.inboxes.len()];
        let delayed = DelayQueue::new(node.network_delay.round_trip / 2);
        Self { node, inbox, connections: Slab::new(), readable: Vec::new(), sorted, delayed }
    }

    pub fn admit(&mut self, mut incoming: Incoming) {
        let vacancy = self.connections.vacant_entry();
        let token = Token(vacancy.key());
        match self.inbox.registry.register(&mut incoming.socket, token, Interest::READABLE) {
            Ok(()) => _ = vacancy.insert(incoming),
            Err(error) => debug!(peer = %incoming.from, %error, "cannot listen"),
        }
    }

    /// Returns whether the event is for one of these connections.
    pub fn note(&mut self, event: &Event) -> bool {
        let Token(key) = event.token();
        let Some(incoming) = self.connections.get_mut(key) else { return false };
        incoming.is_closing |= event.is_read_closed() || event.is_error();
        if !self.readable.contains(&key) {
            self.readable.push(key);
        }
        true
    }

    pub fn has_more(&self) -> bool {
        !self.readable.is_empty()
    }

    /// When [`Self::read`] next has delayed envelopes to deliver.
    pub fn next_due(&self) -> Option<Instant> {
        self.delayed.next_due()
    }

    pub fn read(&mut self) {
        let mut delayed = Vec::new();
        self.readable.retain(|&key| {
            let incoming = &mut self.connections[key];
            let (from, read) = (incoming.from, incoming.read(&self.node, &mut self.sorted));
            let sorted = self.node.inboxes.iter().zip(&mut self.sorted);
            for (inbox, envelopes) in sorted.filter(|(_, envelopes)| !envelopes.is_empty()) {
                if self.node.network_delay.round_trip.is_zero() {
                    deliver(self.inbox, inbox, from, envelopes);
                } else {
                    delayed.push((from, inbox.worker, take(envelopes)));
                }
            }
            read.unwrap_or_else(|error| {
                debug!(peer = %from, %error, "a peer's connection has ended");
                self.connections.remove(key);
                false
            })
        });
        self.delayed.exchange(&mut delayed);
        for (from, worker, mut envelopes) in delayed {
            deliver(self.inbox, self.node.inbox(worker), from, &mut envelopes);
        }
    }
}

/// The reader's own inbox needs no bound, as the reader empties it before it reads again.
fn deliver(reader: &Inbox, to: &Inbox, from: NodeId, envelopes: &mut Vec<u8>) {
    if to.worker == reader.worker {
        drop(to.post_envelopes(from, envelopes));
    } else {
        to.offer_envelopes(from, envelopes);
    }
}
