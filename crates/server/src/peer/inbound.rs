//! Reads the connections on which peers' shards send, on the thread of one of our shards.
//!
//! Where two nodes have as many shards, what replicas say to each other arrives at the very
//! thread that it is for, unless a partition has been ceded. Letters between leaders are mostly for another, and are passed on.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use kore_model::NodeId;
use kore_node::{Envelope, Epoch};
use kore_tls::Stream;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Token};
use slab::Slab;
use tracing::debug;

use super::frame::{Frames, malformed};
use crate::metrics;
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
        Self { node, inbox, connections: Slab::new(), readable: Vec::new(), sorted }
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

    pub fn read(&mut self) {
        self.readable.retain(|&key| {
            let incoming = &mut self.connections[key];
            let (from, read) = (incoming.from, incoming.read(&self.node, &mut self.sorted));
            let sorted = self.node.inboxes.iter().zip(&mut self.sorted);
            for (inbox, envelopes) in sorted.filter(|(_, envelopes)| !envelopes.is_empty()) {
                if inbox.worker == self.inbox.worker {
                    drop(inbox.post_envelopes(from, envelopes));
                } else {
                    inbox.offer_envelopes(from, envelopes);
                }
            }
            read.unwrap_or_else(|error| {
                debug!(peer = %from, %error, "a peer's connection has ended");
                self.connections.remove(key);
                false
            })
        });
    }
}
