//! The reading side of a connection to a peer, which an inbox carries to the worker that is to read
//! it. The methods that read it are in `peer/inbound.rs`.

use std::sync::Arc;

use kore_model::NodeId;
use kore_node::{Envelope, Epoch};
use kore_tls::MaybeTlsStream;
use mio::net::TcpStream;
use serde::{Deserialize, Serialize};

use super::peer_frames::FrameReader;

/// One of the parallel connections between the shards of two nodes. The nodes need not agree on how
/// many there are: a lane that only one of them uses carries envelopes one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PeerLane {
    Shared(u8),
    /// The lane for snapshot chunks, so that nothing else queues behind them.
    Bulk,
    /// On a wide cluster, the messages between replicas take this in place of the shared lane.
    Replicas(u8),
}

/// The reading side of a connection whose handshake is done.
pub struct PeerConnection {
    pub peer: NodeId,
    pub lane: PeerLane,
    pub epoch: Epoch,
    pub socket: Arc<MaybeTlsStream<TcpStream>>,
    pub frames: FrameReader,
    /// Epoll has reported that the socket has room, and the channel has yet to be told.
    pub is_writable: bool,
    /// The peer has closed its side. Epoll reports that only once, however much is still unread.
    pub is_closing: bool,
}

impl PeerConnection {
    pub fn new(
        peer: NodeId,
        lane: PeerLane,
        epoch: Epoch,
        socket: Arc<MaybeTlsStream<TcpStream>>,
    ) -> Self {
        let frames = FrameReader::new(Envelope::BYTES_MAX);
        Self { peer, lane, epoch, socket, frames, is_writable: true, is_closing: false }
    }
}
