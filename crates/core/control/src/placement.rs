//! Which nodes hold the replicas of each Raft group.
//!
//! Starting a move only adds replicas. Finishing it drops the old ones, and that happens only if no
//! other move has started since the planner looked.

use kore_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterMember, GroupId};

/// The most Raft groups that may be moving at once in the whole cluster. After the loss of a rack,
/// the rest wait their turn, so that repair takes a bounded share of the network.
pub(crate) const MOVING_MAX: usize = 256;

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

    /// `new` is leaving where `old` was, though it has nothing to give. `old` may still be a voter,
    /// so it must keep its replica if it takes its place back.
    pub(crate) fn replace(&mut self, old: NodeId, new: NodeId) {
        self.leaving.iter_mut().filter(|node| **node == old).for_each(|node| *node = new);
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
    /// Starts the moves in order, and passes over any that would exceed [`MOVING_MAX`]. The planner
    /// keeps to that too, but it may have planned from a map that lacked its own last moves.
    pub(crate) fn start_moves(&mut self, changes: Vec<PlacementChange>) {
        let mut moving = self.placements.iter().filter(|it| self.is_moving_freely(it)).count();
        for change in changes {
            let group = change.group;
            let is_counted = |map: &Self| {
                group != GroupId::Control
                    && map.placement(group).is_some_and(|it| map.is_moving_freely(it))
            };
            let copies = self.placement(group).is_some_and(|it| !it.is_on(&change.to));
            let was_counted = is_counted(self);
            if moving < MOVING_MAX || !copies || was_counted || group == GroupId::Control {
                self.start_move(change);
                moving = moving + usize::from(is_counted(self)) - usize::from(was_counted);
            }
        }
    }

    /// Whether the group is moving, and silent nodes do not hold that up. A move that is stuck must
    /// not count against [`MOVING_MAX`], or it could stop all repair.
    pub(crate) fn is_moving_freely(&self, placement: &Placement) -> bool {
        let silent = |nodes: &[NodeId]| nodes.iter().filter(|&&node| self.is_silent(node)).count();
        !placement.leaving.is_empty()
            && silent(&placement.replicas) == 0
            && 2 * silent(&placement.leaving) < placement.replicas.len()
    }

    fn start_move(&mut self, PlacementChange { group, after, to }: PlacementChange) {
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
            GroupId::Data(raft_group) => self.placements.get_mut(raft_group.0 as usize)?,
        };
        (placement.moves == moves).then_some(placement)
    }
}
