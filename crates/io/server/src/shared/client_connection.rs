//! The state of one client's framed connection, which an inbox carries from one worker to another.
//! The methods that read and write it are in `api/framed/connection.rs`.

use bytes::Bytes;
use kore_budget::{ClientMemory, Evictor, MemoryClaim};
use kore_model::Instant;
use kore_tls::MaybeTlsStream;
use mio::net::TcpStream;

use super::response_queue::ResponseQueue;
use crate::security::Principal;

slotmap::new_key_type! {
    /// Identifies a connection among those of one worker. IDs are not reused, so a late response
    /// cannot reach another client.
    pub struct ConnectionId;
}

/// A client's framed connection: its socket, its user, and what it has yet to read and write.
pub struct ClientConnection {
    pub socket: MaybeTlsStream<TcpStream>,
    pub principal: Principal,
    pub phase: ConnectionPhase,
    pub is_readable: bool,
    /// The peer has closed its side. Epoll reports that only once, however much is still unread.
    pub is_closing: bool,
    pub is_writable: bool,
    pub unanswered: usize,
    /// When the first call was read after the last write. TCP has yet to acknowledge it.
    pub unacked_since: Option<Instant>,
    /// How many of the node's leader updates the client has been sent, or does not need.
    pub elections_sent: u64,
    /// The same count for announcements of hot partitions.
    pub hot_announcements_sent: u64,
    /// When it was last told the shares of overloaded groups.
    pub shares_sent: Instant,
    /// What the client was last told of the node's spare capacity.
    pub spare_capacity_sent: Option<bool>,
    /// The bytes of a message that has only partly arrived.
    pub partial: Vec<u8>,
    /// Encoded responses that the socket has not taken yet.
    pub unsent: Bytes,
    pub responses: ResponseQueue,
    pub partial_claim: MemoryClaim,
    pub unsent_claim: MemoryClaim,
    pub evictor: Evictor,
}

/// How far the client has got in the framed protocol.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionPhase {
    /// The protocol's magic bytes have yet to arrive.
    Greeting,
    Calling,
    /// The client has sent its last call, and may still want the responses.
    Draining,
}

impl ClientConnection {
    pub fn new(
        socket: MaybeTlsStream<TcpStream>,
        principal: Principal,
        elections_sent: u64,
        memory: &ClientMemory,
    ) -> Self {
        let evictor = Evictor::default();
        Self {
            is_readable: socket.has_unread(),
            socket,
            principal,
            phase: ConnectionPhase::Greeting,
            is_closing: false,
            is_writable: true,
            unanswered: 0,
            unacked_since: None,
            elections_sent,
            hot_announcements_sent: 0,
            shares_sent: Instant(0),
            spare_capacity_sent: None,
            partial: Vec::new(),
            unsent: Bytes::new(),
            responses: ResponseQueue::new(memory.responses.claim(&evictor)),
            partial_claim: memory.requests.claim(&evictor),
            unsent_claim: memory.responses.claim(&evictor),
            evictor,
        }
    }
}
