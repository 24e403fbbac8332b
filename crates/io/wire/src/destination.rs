//! Lets a client say which node it expects to reach.
//!
//! An address can lead to another node than the map says, or to another cluster, because DNS is
//! stale or an IP address has been reused. So a client may begin any connection with a
//! [`Destination`], ahead of the framed pipeline, a tail or gRPC. Any other node closes the
//! connection without reading more, and the client's next attempt resolves the name again. This
//! costs no round trip. See `journal/identity.md`.

use kore_control::{ClusterId, ClusterMap};
use kore_model::NodeId;

/// The node that a connection is meant for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Destination {
    pub cluster: ClusterId,
    pub node: NodeId,
}

impl Destination {
    /// No other protocol on the port starts with this byte.
    pub const FIRST_BYTE: u8 = 2;
    pub const BYTES: usize = 13;

    /// Returns [`Self::FIRST_BYTE`], and then the cluster's and the node's IDs, both big-endian.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [Self::FIRST_BYTE; Self::BYTES];
        bytes[1..9].copy_from_slice(&self.cluster.0.to_be_bytes());
        bytes[9..].copy_from_slice(&self.node.0.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [_, cluster @ .., a, b, c, d] = bytes;
        let (cluster, node) = (u64::from_be_bytes(cluster), u32::from_be_bytes([a, b, c, d]));
        Self { cluster: ClusterId(cluster), node: NodeId(node) }
    }

    /// Whether `node` should accept the connection. A node also accepts connections for the nodes
    /// that it has replaced. Otherwise a client could not get a newer map once every node in its
    /// own had been given a new disk.
    pub fn is_served_by(self, node: NodeId, map: &ClusterMap) -> bool {
        let address = |node| map.members.get(&node).map(|member| &member.address);
        // Several nodes may be without an address.
        let is_replaced = map.members.get(&self.node).is_some_and(|it| !it.address.is_empty())
            && address(self.node) == address(node);
        self.cluster == map.cluster && (self.node == node || is_replaced)
    }
}

#[cfg(test)]
mod tests {
    use kore_control::{ClusterMember, ClusterSettings, DiskId};

    use super::*;

    #[test]
    fn a_node_serves_only_connections_for_its_own_address_and_cluster() {
        let at = |(disk, address)| ClusterMember::new(DiskId(disk), address, "");
        let members = [(1, "a:1"), (2, "b:1"), (3, "a:1")].map(at).into();
        let map = ClusterMap::bootstrap(ClusterId(7), ClusterSettings::default(), members);
        for (cluster, node, is_served) in
            [(7, 3, true), (7, 1, true), (7, 2, false), (7, 9, false), (8, 3, false)]
        {
            let sent = Destination { cluster: ClusterId(cluster), node: NodeId(node) }.to_bytes();
            assert_eq!(Destination::from_bytes(sent).is_served_by(NodeId(3), &map), is_served);
        }
    }
}
