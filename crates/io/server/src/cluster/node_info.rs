//! What a node says about itself to other nodes.

use kore_control::{ClusterId, ClusterMap, ClusterMember, DiskId};
use serde::{Deserialize, Serialize};

/// A node's identity, address and cluster map, with which it answers other nodes during bootstrap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub disk: DiskId,
    pub address: String,
    pub rack: String,
    pub seeds: Vec<String>,
    /// `None` while the node is empty: it has joined no cluster yet.
    pub map: Option<ClusterMap>,
    /// The members that it has found at other addresses than its map gives.
    pub routes: Vec<(DiskId, String)>,
    /// Whether its cluster never takes a second node.
    pub is_single_node: bool,
}

/// What a node with an empty directory waits for. Anybody may ask, so it names no node or cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    /// `kore cluster init`, since it has found no cluster.
    Init,
    /// `kore cluster replace`, since a member has its address.
    Replace,
    /// Its admission as a new member, which needs no command.
    Admission,
}

/// Why an empty node is no member yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiting {
    pub awaited: Awaited,
    /// The cluster that it has found.
    pub cluster: Option<ClusterId>,
    pub why: String,
}

impl NodeInfo {
    pub fn member(&self) -> ClusterMember {
        ClusterMember::new(self.disk, &self.address, &self.rack)
    }
}
