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
    /// Among one front's connections. An answer that comes too late finds no other in its place.
    pub struct ConnectionId;
}

pub struct ClientConnection {
    pub socket: MaybeTlsStream<TcpStream>,
    pub principal: Principal,
    pub phase: ConnectionPhase,
    pub is_readable: bool,
    /// The socket says only once that its end is coming, however much lies before that.
    pub is_closing: bool,
    pub is_writable: bool,
    pub unanswered: usize,
    /// When the first call was read that nothing has been written since.
    pub unacked_since: Option<Instant>,
    /// How many of the node's elections it need not be told of.
    pub elections_sent: u64,
    /// The same for announcements of hot partitions.
    pub hot_announcements_sent: u64,
    /// What it was last told of the node's spare capacity.
    pub spare_capacity_sent: Option<bool>,
    /// The start of a message.
    pub partial: Vec<u8>,
    pub unsent: Bytes,
    pub responses: ResponseQueue,
    pub partial_claim: MemoryClaim,
    pub unsent_claim: MemoryClaim,
    pub evictor: Evictor,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ConnectionPhase {
    Greeting,
    Calling,
    /// The client has sent its last call, and may still want the answers.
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
