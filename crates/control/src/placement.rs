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
    /// Former replicas, which keep their data until the newcomers have all of it.
    pub leaving: Vec<NodeId>,
    /// How often `replicas` has changed its members.
    pub moves: u32,
}

impl Placement {
    pub(crate) fn new(replicas: Vec<NodeId>) -> Self {
        Self { founders: replicas.clone(), replicas, leaving: Vec::new(), moves: 0 }
    }

    /// The nodes that run a replica of the group.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    pub(crate) fn replace(&mut self, old: NodeId, new: NodeId) {
        self.leaving.retain(|node| *node != old);
        if let Some(node) = self.replicas.iter_mut().find(|node| **node == old) {
            (*node, self.moves) = (new, self.moves + 1);
        }
    }
}

/// Gives each partition a run of adjacent nodes on a ring. There are then only as many distinct
/// sets as nodes, so few pairs of failures share a partition, and every node leads its share.
pub(crate) fn spread(nodes: &[NodeId], settings: &Settings) -> Vec<Placement> {
    let replicas = nodes.len().min(settings.replicas as usize);
    let run = |first| nodes.iter().copied().cycle().skip(first).take(replicas).collect();
    (0..settings.partitions as usize).map(|p| Placement::new(run(p % nodes.len()))).collect()
}
