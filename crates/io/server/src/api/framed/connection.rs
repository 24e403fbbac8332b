//! Reads and writes one client's framed pipeline.
//!
//! - Calls are read only while no response waits to be sent, which gives backpressure.
//! - A response is encoded only once the socket has taken all earlier bytes. What the socket does
//!   not take counts against the node's memory budget, as does a call that has partly arrived. The
//!   budget may then evict the connection.
//! - Leader updates and shares are piggybacked on a response, and so need no write of their own.
//! - Buffers grow only as bytes arrive, so a false length allocates nothing.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, Bytes};
use kore_model::Instant;
use kore_tls::{ACK_PAUSE, MaybeTlsStream, delay_acks};
use kore_wire::framed::{self, MAGIC};
use kore_wire::{KEEP_ALIVE, PipelineRequest, codec};
use mio::event::Event;
use mio::net::TcpStream;

use crate::metrics::{self, SocketKind};
use crate::security::Principal;
use crate::shared::client_connection::{ClientConnection, ConnectionPhase};
use crate::shared::inbox::RequestCost;
use crate::shared::node::Node;
use crate::shared::responses::PendingResponse;

/// Responses are gathered into one write until it has this many bytes.
const WRITE_BYTES: usize = 64 << 10;

/// What a connection needs next from its [`super::FramedServer`].
pub enum ConnectionState {
    /// It waits for its socket, or for a response.
    Waiting,
    /// It can read or write more without a further event.
    Ready,
    /// It has ended or failed, and must be dropped.
    Closed,
}

impl ClientConnection {
    pub(super) fn socket(&mut self) -> &mut MaybeTlsStream<TcpStream> {
        &mut self.socket
    }

    pub(super) fn on_event(&mut self, event: &Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_closing;
        self.is_writable |= event.is_writable() || event.is_write_closed() || event.is_error();
    }

    /// Whether no response is on its way to this connection, so that it can move to another thread.
    pub(super) fn is_idle(&self) -> bool {
        self.unanswered == 0 && self.phase == ConnectionPhase::Calling
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.evictor.is_evicted()
    }

    pub(super) fn state(&self) -> ConnectionState {
        match self.phase {
            _ if self.has_backlog() && self.is_writable => ConnectionState::Ready,
            _ if self.has_backlog() => ConnectionState::Waiting,
            ConnectionPhase::Draining if self.unanswered == 0 => ConnectionState::Closed,
            _ if self.is_readable && self.phase != ConnectionPhase::Draining => {
                ConnectionState::Ready
            }
            _ => ConnectionState::Waiting,
        }
    }

    /// Reads from the socket once. `begin` gets each whole call, with the number of earlier calls
    /// that are unanswered.
    pub(super) fn read(
        &mut self,
        buffer: &mut [u8],
        now: Instant,
        begin: impl FnMut(&Principal, PipelineRequest, RequestCost, usize),
    ) -> io::Result<()> {
        if !self.is_readable || self.has_backlog() || self.phase == ConnectionPhase::Draining {
            return Ok(());
        }
        match unless_blocked(self.socket.read(buffer))? {
            None => self.is_readable = false,
            Some(0) => self.phase = ConnectionPhase::Draining,
            Some(len) => {
                metrics::received(SocketKind::Client, len);
                self.unacked_since.get_or_insert(now);
                // A short read has emptied the socket, so a further read would be wasted.
                self.is_readable = len == buffer.len() || self.is_closing;
                self.partial = if self.partial.is_empty() {
                    self.take_calls(&buffer[..len], begin)?.to_vec()
                } else {
                    let mut joined = std::mem::take(&mut self.partial);
                    if joined.spare_capacity_mut().len() < len {
                        // Grow by a quarter: doubling could take the largest call past the budget.
                        joined.reserve_exact(len + joined.len() / 4);
                    }
                    joined.extend_from_slice(&buffer[..len]);
                    let rest = self.take_calls(&joined, begin)?;
                    if rest.len() < joined.len() {
                        self.partial_claim.clear();
                        rest.to_vec()
                    } else {
                        joined
                    }
                };
                if !self.partial.is_empty() {
                    self.partial_claim
                        .set_receiving(self.partial.capacity(), self.partial.len())?;
                    self.show_progress(now)?;
                }
            }
        }
        Ok(())
    }

    /// Sends about [`WRITE_BYTES`] of the queued responses and `new_responses`, and queues the
    /// rest.
    pub(super) fn write(
        &mut self,
        mut new_responses: impl Iterator<Item = PendingResponse>,
        node: &Node,
        buffer: &mut Vec<u8>,
        now: Instant,
    ) -> io::Result<()> {
        if !self.unsent.is_empty() {
            let mut unsent = std::mem::take(&mut self.unsent);
            let sent = self.send(&unsent, now)?;
            unsent.advance(sent);
            if unsent.is_empty() {
                self.unsent_claim.clear();
            } else {
                self.unsent = unsent;
                if sent > 0 {
                    // Renew the claim, so that a slow reader is not evicted before one that has
                    // stopped.
                    self.unsent_claim.set(self.unsent_claim.bytes())?;
                }
            }
        }
        buffer.clear();
        while self.is_writable
            && buffer.len() < WRITE_BYTES
            && let Some(pending) = self.responses.pop().or_else(|| new_responses.next())
        {
            if let Some(leaders) = node.view.leader_updates_since(&mut self.elections_sent) {
                framed::put_leader_updates(leaders, node.layout, buffer);
            }
            let hot = node.hot_partitions.announced_since(&mut self.hot_announcements_sent);
            if !hot.is_empty() {
                framed::put_hot_partitions(hot, buffer);
            }
            if let Some(shares) = node.shares.due(now, &mut self.shares_sent) {
                framed::put_shares(shares, buffer);
            }
            let has_spare = node.load.has_spare_capacity();
            let has_changed = self.spare_capacity_sent.replace(has_spare) != Some(has_spare);
            match pending {
                pending if has_changed => {
                    let mut response = pending.into_proto(node);
                    response.has_spare_capacity = Some(has_spare);
                    framed::put_message(&response, buffer);
                }
                PendingResponse::Call(response) => framed::put_response(response, buffer),
                other => framed::put_message(&other.into_proto(node), buffer),
            }
            assert!(self.unanswered > 0, "a call must get only one response");
            self.unanswered -= 1;
        }
        if let rest @ [_, ..] = &buffer[self.send(buffer, now)?..] {
            self.unsent_claim.set(rest.len())?;
            self.unsent = Bytes::copy_from_slice(rest);
        }
        Ok(new_responses.try_for_each(|pending| self.responses.push(pending))?)
    }

    /// Tells a client whose call is arriving slowly that its bytes do arrive. Its own writes show only
    /// that its kernel had room.
    fn show_progress(&mut self, now: Instant) -> io::Result<()> {
        if self.phase == ConnectionPhase::Calling
            && self.unacked_since.is_some_and(|since| now - since >= KEEP_ALIVE)
        {
            let mut frame = Vec::new();
            framed::put_sign_of_life(&mut frame);
            self.unsent_claim.set(frame.len())?;
            self.unsent = frame.into();
        }
        Ok(())
    }

    fn has_backlog(&self) -> bool {
        !self.unsent.is_empty() || !self.responses.is_empty()
    }

    /// Passes each whole call in `bytes` to `begin`, and returns the bytes that follow the last.
    fn take_calls<'a>(
        &mut self,
        mut bytes: &'a [u8],
        mut begin: impl FnMut(&Principal, PipelineRequest, RequestCost, usize),
    ) -> io::Result<&'a [u8]> {
        if self.phase == ConnectionPhase::Greeting {
            match bytes.split_off(..MAGIC.len()) {
                None => return Ok(bytes),
                Some(magic) if magic == MAGIC => self.phase = ConnectionPhase::Calling,
                Some(_) => return Err(ErrorKind::InvalidData.into()),
            }
        }
        while let Some(message) = framed::take(&mut bytes)? {
            let request = codec::decode_pipeline_request(Bytes::copy_from_slice(message));
            begin(
                &self.principal,
                request.map_err(io::Error::other)?,
                RequestCost::of(message.len()),
                self.unanswered,
            );
            self.unanswered += 1;
        }
        Ok(bytes)
    }

    /// Returns how many bytes the socket took, which is all of them unless it is no longer
    /// writable.
    fn send(&mut self, bytes: &[u8], now: Instant) -> io::Result<usize> {
        let mut sent = 0;
        while self.is_writable && sent < bytes.len() {
            match unless_blocked(self.socket.write(&bytes[sent..]))? {
                Some(len) => sent += len,
                None => self.is_writable = false,
            }
        }
        let since = self.unacked_since.take_if(|_| sent > 0);
        if since.is_some_and(|since| now - since >= ACK_PAUSE) {
            delay_acks(self.socket.tcp());
        }
        metrics::sent(SocketKind::Client, sent);
        Ok(sent)
    }
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}
