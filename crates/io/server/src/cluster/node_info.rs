//! What a node says about itself to other nodes.

use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterVersion, DiskId};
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
    /// The highest cluster version that it can follow.
    pub max_version: ClusterVersion,
    /// How many nodes it would expect in a cluster that it founded. `None` with `--join-only`.
    pub expects: Option<u32>,
    /// What its machine remembers, if the node started with an empty directory.
    pub former: Option<FormerCluster>,
    /// Whether this process saw its cluster founded on `kore cluster init`.
    pub founded_on_order: bool,
}

/// The cluster that a data directory belonged to, and the addresses of some members that are no seeds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerCluster {
    pub cluster: ClusterId,
    pub members: Vec<String>,
}

impl NodeInfo {
    pub fn member(&self) -> ClusterMember {
        ClusterMember::new(self.disk, &self.address, &self.rack)
    }

    /// Whether this node was set up for the same cluster as a node with these seeds. One seed in
    /// common does not show that, since an address that was given up may go to a new cluster's node.
    pub fn shares_seeds(&self, theirs: &[String]) -> bool {
        let shared = theirs.iter().filter(|seed| self.seeds.contains(seed)).count();
        shared >= 2 || self.seeds == theirs
    }
}
