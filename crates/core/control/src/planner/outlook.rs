//! What the map and a survey say, taken together.

use std::collections::BTreeSet;

use kore_model::NodeId;

use super::{ReplicaReport, ReplicaReports};
use crate::{ClusterMap, GroupId, Placement, NodeState};

pub(super) struct Outlook<'a> {
    pub map: &'a ClusterMap,
    survey: &'a ReplicaReports,
    /// The nodes that may be given replicas, in the ring's order.
    pub available: Vec<NodeId>,
    /// The nodes that have any.
    pub holders: BTreeSet<NodeId>,
    /// The nodes that must give theirs up.
    unwanted: BTreeSet<NodeId>,
}

impl<'a> Outlook<'a> {
    pub fn new(
        map: &'a ClusterMap,
        survey: &'a ReplicaReports,
        is_dead: impl Fn(NodeId) -> bool,
    ) -> Self {
        let mut available = map.ring.clone();
        available.retain(|node| map.members[node].is_available() && survey.contains_key(node));
        let replaces = !map.is_mass_silence();
        let unwanted = map.nodes().filter(|(node, member)| {
            member.state != NodeState::Active || (is_dead(*node) && replaces)
        });
        let unwanted = unwanted.map(|(node, _)| node).collect();
        Self { map, survey, available, holders: map.holders(), unwanted }
    }

    pub fn is_unwanted(&self, node: NodeId) -> bool {
        self.unwanted.contains(&node)
    }

    /// Whether all who hold anything answer. If not, moves that can wait do.
    pub fn is_calm(&self) -> bool {
        let is_back = |node| self.map.members[node].silent_since.is_none();
        self.holders.iter().all(|node| self.survey.contains_key(node) && is_back(node))
    }

    pub fn condition(&self, node: NodeId, group: GroupId) -> Option<&ReplicaReport> {
        self.survey.get(&node)?.get(&group)
    }

    pub fn is_demoted(&self, node: NodeId) -> bool {
        self.survey.get(&node).and_then(|it| it.values().next()).is_some_and(|it| it.is_demoted)
    }

    /// Whether the node has been absent for long enough to be noted in the map, and still is.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.map.members[&node].silent_since.is_some() && !self.survey.contains_key(&node)
    }

    /// Whether no replica is moving, and all but the silent ones are whole and here to stay.
    pub fn may_change_leader(&self, group: GroupId) -> bool {
        let placement = self.placement(group);
        let is_ready = |node: NodeId| {
            self.available.contains(&node)
                && self.condition(node, group).is_some_and(|it| is_final(it, placement))
        };
        placement.leaving.is_empty()
            && placement.replicas.iter().all(|&node| self.is_silent(node) || is_ready(node))
            && self.is_led(group)
    }

    /// A replica that says it leads the group.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let leads = |&node: &NodeId| self.condition(node, group).is_some_and(|it| it.leads);
        self.placement(group).holders().find(leads)
    }

    /// A group with no leader can change nothing, and must not lose sight of any replica.
    pub fn is_led(&self, group: GroupId) -> bool {
        self.leader(group).is_some()
    }

    /// How many of the group's holders have a whole copy, and answer.
    pub fn copies(&self, group: GroupId) -> usize {
        let votes = |node| self.condition(node, group).filter(|it| it.voters.contains(&node));
        self.placement(group).holders().filter_map(votes).filter(|it| it.is_whole).count()
    }

    /// Whether the replicas need nobody else. The leader's word is not enough: a replica with an
    /// older roster or map could be elected, and look for those who have left.
    pub fn has_arrived(&self, group: GroupId) -> bool {
        let placement = self.placement(group);
        let conditions = || placement.replicas.iter().map(|&node| self.condition(node, group));
        conditions().all(|it| it.is_some_and(|it| is_final(it, placement)))
            && conditions().flatten().any(|it| it.leads)
    }

    pub fn is_at_rest(&self, group: GroupId) -> bool {
        self.placement(group).leaving.is_empty() && self.has_arrived(group)
    }

    /// The replicas that do not yet vote with a whole copy.
    pub fn newcomers(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.placement(group).replicas.iter().copied().filter(move |&node| {
            !self.condition(node, group).is_some_and(|it| it.is_whole && it.voters.contains(&node))
        })
    }

    pub fn placement(&self, group: GroupId) -> &'a Placement {
        self.map.placement(group).expect("the group is in the map")
    }
}

/// Whether the replica is whole, and its voters are the placement's and no others.
fn is_final(replica: &ReplicaReport, placement: &Placement) -> bool {
    replica.is_whole
        && replica.moves == placement.moves
        && placement.is_on(&replica.voters)
        && !replica.has_learners
}
