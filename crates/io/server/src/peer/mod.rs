//! Connections between nodes. The shards of two nodes share two-way connections (`channel`). Each
//! system worker has a one-way connection of its own to each of its peers (`system`).
//!
//! How a system worker's connection ends tells its peers whether to elect other leaders at once.
//! The kernel sends an orderly end (FIN) only when the sending process has died with nothing left to
//! send. At every other moment the socket is set to reset when it closes.

mod accept;
pub mod callers;
mod channel;
#[cfg(test)]
mod channel_tests;
mod detour;
mod dial;
mod fence;
pub mod forwarder;
pub mod handshake;
mod hold;
mod inbound;
mod lane;
mod outbound;
pub mod packet_loss;
pub mod probe;
mod rollback;
mod system;
#[cfg(test)]
pub mod tests;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use kore_tls::MaybeTlsStream;
use socket2::SockRef;

use self::channel::Channels;
use self::rollback::RollbackGuard;
use crate::shared::node::Node;
pub use accept::{LocalNode, epoch_at, serve};
pub use fence::Fence;
pub use inbound::PeerInbound;
pub use outbound::PeerOutbox;

/// The bound on a connection's unsent bytes. Beyond it, shards' envelopes are dropped, and a system
/// worker's connection is reset.
const BACKLOG_BYTES_MAX: usize = 16 << 20;
/// A buffer that has grown for one burst is shrunk back to this.
const BUFFER_BYTES_KEPT: usize = 1 << 20;

/// A running node's connections to its peers, and the fence that says which process of each it may
/// talk with.
pub struct Peers {
    pub node: Arc<Node>,
    pub fence: Fence,
    /// Where this process listens.
    pub address: String,
    /// Some peer has taken this process for its node's latest.
    pub is_accepted: AtomicBool,
    rollback: RollbackGuard,
    channels: Channels,
}

impl Peers {
    /// `generation` is the hypervisor's, from before the flush record was read.
    pub fn new(
        node: Arc<Node>,
        fence: Fence,
        generation: Option<u64>,
        address: String,
    ) -> Arc<Self> {
        let record = node.flush_record.clone();
        Arc::new(Self {
            rollback: RollbackGuard::new(fence.epoch.incarnation, generation, record),
            node,
            fence,
            address,
            is_accepted: false.into(),
            channels: Channels::default(),
        })
    }

    pub async fn watch_for_resumes(self: Arc<Self>) {
        self.rollback.watch().await
    }
}

fn reset_on_close(socket: &MaybeTlsStream, reset: bool) -> io::Result<()> {
    SockRef::from(socket.tcp()).set_linger(reset.then_some(Duration::ZERO))
}
