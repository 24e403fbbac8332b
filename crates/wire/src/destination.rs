//! Lets a client say which node it means to reach.
//!
//! An address can lead to another node than the map says, or to another cluster: DNS is late, or
//! an IP address has been reused. So a client may open any connection with a [`Destination`], ahead
//! of the framed pipeline, a tail or gRPC. Any other node closes the connection unread, and the
//! client's next attempt looks the name up again. It costs no round trip.

use kore_control::ClusterId;
use kore_model::NodeId;

/// The node that a connection is meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Destination {
    pub cluster: ClusterId,
    pub node: NodeId,
}

impl Destination {
    /// No other way to open a connection starts with this byte.
    pub const FIRST_BYTE: u8 = 2;
    pub const BYTES: usize = 13;

    /// The first byte, and then the cluster and the node, both big-endian.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [Self::FIRST_BYTE; Self::BYTES];
        bytes[1..9].copy_from_slice(&self.cluster.0.to_be_bytes());
        bytes[9..].copy_from_slice(&self.node.0.to_be_bytes());
        bytes
    }
}
