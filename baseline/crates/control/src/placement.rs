//! Which nodes hold each group.

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::Settings;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The voters at the start of the group's log. A new replica replays from here.
    pub founders: Vec<NodeId>,
    /// The voters that the group should have; its leader works towards them. The first leads
    /// when it can.
    pub replicas: Vec<NodeId>,
}

impl Placement {
    pub(crate) fn new(replicas: Vec<NodeId>) -> Self {
        Self { founders: replicas.clone(), replicas }
    }

    pub(crate) fn replace(&mut self, old: NodeId, new: NodeId) {
        self.replicas.iter_mut().filter(|node| **node == old).for_each(|node| *node = new);
    }
}

/// Gives each partition a run of adjacent nodes on a ring. There are then only as many distinct
/// sets as nodes, so few pairs of failures share a partition, and every node leads its share.
pub(crate) fn spread(nodes: &[NodeId], settings: &Settings) -> Vec<Placement> {
    let replicas = nodes.len().min(settings.replicas as usize);
    let run = |first| nodes.iter().copied().cycle().skip(first).take(replicas).collect();
    (0..settings.partitions as usize).map(|p| Placement::new(run(p % nodes.len()))).collect()
}
