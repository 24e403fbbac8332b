//! Connections between nodes. Each carries envelopes one way, from one worker to one node.
//!
//! The end of a steward's connection is evidence, so it must mean what [`kore_node::Link`] says.
//! The kernel sends an orderly end only when the sending process has died with nothing left to
//! send: at every other moment the socket is set to reset when it closes.

mod frame;
pub mod handshake;
mod inbound;
mod outbound;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

pub use inbound::serve;
pub use outbound::Outbox;

/// A connection whose bytes go unacknowledged for this long is dead. Redialling is quicker than
/// waiting for TCP's own ever rarer retries.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_secs(1);

fn reset_on_close(socket: &TcpStream, reset: bool) -> io::Result<()> {
    SockRef::from(socket).set_linger(reset.then_some(Duration::ZERO))
}

/// Makes the socket fail if the other host vanishes. A steward's is never idle for long, but a
/// node may have thousands of others that are.
fn watch(socket: &TcpStream, is_steward: bool) -> io::Result<()> {
    let idle = Duration::from_secs(if is_steward { 1 } else { 60 });
    let socket = SockRef::from(socket);
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(idle).with_interval(PROBE_EVERY))
}
