//! Which nodes may relay a partition, and which replica feeds each.
//!
//! Both follow from the map and the leader alone. So a relay takes its feed from the replica that the
//! leader counted on, and a new leader fills the relays that its predecessor opened.

use kore_control::ClusterMap;
use kore_model::{NodeId, PartitionId};

/// The relays of one partition, under one leader.
#[derive(Clone, Debug)]
pub struct RelayPlan {
    relays: Vec<NodeId>,
    followers: Vec<NodeId>,
    leader: NodeId,
}

impl RelayPlan {
    pub fn new(map: &ClusterMap, partition: PartitionId, leader: NodeId) -> Self {
        let placement = map.placement_of(partition);
        // The replicas' neighbours on the ring share their other groups, so begin opposite them.
        let home = map.ring.iter().position(|&it| placement.is_held_by(it)).unwrap_or(0);
        let ring = map.ring.iter().copied().cycle().skip(home + map.ring.len() / 2);
        let relays = ring.take(map.ring.len()).filter(|&it| !placement.is_held_by(it)).collect();
        let mut followers = placement.replicas.clone();
        followers.retain(|&it| it != leader);
        followers.sort_unstable();
        Self { relays, followers, leader }
    }

    /// The nodes with no replica, in the order in which they are filled.
    pub fn relays(&self) -> &[NodeId] {
        &self.relays
    }

    /// The replicas that may feed the relay, best first. The followers take the relays in turn.
    pub fn sources(&self, relay: NodeId) -> impl Iterator<Item = NodeId> {
        let turn = self.relays.iter().position(|&it| it == relay).unwrap_or(0);
        let followers = self.followers.iter().copied().cycle().skip(turn);
        followers.take(self.followers.len()).chain([self.leader])
    }
}
