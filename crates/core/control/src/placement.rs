//! Which nodes hold the replicas of each Raft group.
//!
//! Starting a move only adds replicas. Finishing it drops the old ones, and that happens only if no
//! other move has started since the planner looked.

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterMember, GroupId};

/// The nodes that hold one Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The voters at the start of the group's log. A new replica replays from here.
    pub founders: Vec<NodeId>,
    /// The voters that the group should have. Its leader changes the Raft membership towards them.
    /// The first is the preferred leader.
    pub replicas: Vec<NodeId>,
    /// Former replicas, which keep their data until the new ones have all of it.
    pub leaving: Vec<NodeId>,
    /// How many times the set of `replicas` has changed.
    pub moves: u32,
}

/// Moves a group's replicas to other nodes, or changes its preferred leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementChange {
    pub group: GroupId,
    /// The [`Placement::moves`] that it was planned from. The change is ignored if that has
    /// changed.
    pub after: u32,
    /// The new replicas. If they are the same nodes in another order, only the preferred leader
    /// changes.
    pub to: Vec<NodeId>,
}

impl Placement {
    pub(crate) fn new(replicas: Vec<NodeId>) -> Self {
        Self { founders: replicas.clone(), replicas, leaving: Vec::new(), moves: 0 }
    }

    /// The nodes that run a replica of the group.
    pub fn holders(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().chain(&self.leaving).copied()
    }

    pub fn is_held_by(&self, node: NodeId) -> bool {
        self.holders().any(|holder| holder == node)
    }

    /// Whether the replicas are these nodes, in any order.
    pub fn is_on(&self, nodes: &[NodeId]) -> bool {
        nodes.len() == self.replicas.len() && self.replicas.iter().all(|it| nodes.contains(it))
    }

    pub(crate) fn replace(&mut self, old: NodeId, new: NodeId) {
        self.leaving.retain(|node| *node != old);
        if let Some(node) = self.replicas.iter_mut().find(|node| **node == old) {
            (*node, self.moves) = (new, self.moves + 1);
        }
    }

    pub(crate) fn move_to(&mut self, replicas: Vec<NodeId>) {
        self.moves += u32::from(!self.is_on(&replicas));
        self.leaving = self.holders().filter(|node| !replicas.contains(node)).collect();
        self.replicas = replicas;
    }
}

impl ClusterMap {
    pub(crate) fn start_move(&mut self, PlacementChange { group, after, to }: PlacementChange) {
        let is_eligible = |node: &NodeId| {
            self.members.get(node).is_some_and(ClusterMember::is_available)
                || self.placement(group).is_some_and(|it| it.replicas.contains(node))
        };
        if to.iter().all(is_eligible)
            && let Some(placement) = self.placement_after(group, after)
        {
            placement.move_to(to);
        }
    }

    pub(crate) fn finish_move(&mut self, group: GroupId, moves: u32) {
        if let Some(placement) = self.placement_after(group, moves) {
            placement.leaving.clear();
        }
    }

    fn placement_after(&mut self, group: GroupId, moves: u32) -> Option<&mut Placement> {
        let placement = match group {
            GroupId::Control => &mut self.control,
            GroupId::Partition(partition) => self.partitions.get_mut(partition.0 as usize)?,
        };
        (placement.moves == moves).then_some(placement)
    }
}
