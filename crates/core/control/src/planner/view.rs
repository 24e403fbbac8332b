//! The planner's view of the cluster: the map together with the latest reports.

use std::collections::BTreeSet;

use kore_model::NodeId;

use super::{ReplicaReport, ReplicaReports};
use crate::{ClusterMap, GroupId, NodeState, Placement};

/// Answers the planner's questions about nodes and groups, for one poll.
pub(super) struct PlannerView<'a> {
    pub map: &'a ClusterMap,
    reports: &'a ReplicaReports,
    /// The nodes that may be given replicas, in the ring's order.
    pub available: Vec<NodeId>,
    /// The nodes that have replicas.
    pub holders: BTreeSet<NodeId>,
    /// The nodes whose replicas must move away: they are draining, being removed or dead.
    to_vacate: BTreeSet<NodeId>,
}

impl<'a> PlannerView<'a> {
    pub fn new(
        map: &'a ClusterMap,
        reports: &'a ReplicaReports,
        is_dead: impl Fn(NodeId) -> bool,
    ) -> Self {
        let mut available = map.ring.clone();
        available.retain(|node| map.members[node].is_available() && reports.contains_key(node));
        // A network that fails during a round of polls reaches the map in two steps, and the first
        // alone may look like a few deaths.
        let replaces = !map.is_mass_silence_with(|node| !reports.contains_key(&node));
        let to_vacate = map.nodes().filter(|(node, member)| {
            member.state != NodeState::Active || (is_dead(*node) && replaces)
        });
        let to_vacate = to_vacate.map(|(node, _)| node).collect();
        Self { map, reports, available, holders: map.holders(), to_vacate }
    }

    pub fn must_be_vacated(&self, node: NodeId) -> bool {
        self.to_vacate.contains(&node)
    }

    /// Whether every node with a replica answers. If not, moves that are not urgent wait.
    pub fn all_holders_answer(&self) -> bool {
        let is_back = |node| self.map.members[node].silent_since.is_none();
        self.holders.iter().all(|node| self.reports.contains_key(node) && is_back(node))
    }

    pub fn report(&self, node: NodeId, group: GroupId) -> Option<&ReplicaReport> {
        self.reports.get(&node)?.get(&group)
    }

    pub fn is_demoted(&self, node: NodeId) -> bool {
        self.reports.get(&node).and_then(|it| it.values().next()).is_some_and(|it| it.is_demoted)
    }

    /// Whether the node has been absent for long enough to be noted in the map, and still is.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.map.members[&node].silent_since.is_some() && !self.reports.contains_key(&node)
    }

    /// Whether no replica is moving, the group has a leader, and the preferred leader is not just
    /// restarting or catching up. Such a node gets its groups back by itself.
    pub fn may_change_leader(&self, group: GroupId) -> bool {
        let Placement { replicas, leaving, .. } = self.placement(group);
        leaving.is_empty()
            && (self.is_silent(replicas[0]) || self.may_lead(replicas[0], group))
            && self.has_leader(group)
    }

    /// Whether the node is available, and its replica of the group is complete.
    pub fn may_lead(&self, node: NodeId, group: GroupId) -> bool {
        self.map.members[&node].is_available()
            && self
                .report(node, group)
                .is_some_and(|it| matches_placement(it, self.placement(group)))
    }

    /// A replica that says it leads the group.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        let leads = |&node: &NodeId| self.report(node, group).is_some_and(|it| it.leads);
        self.placement(group).holders().find(leads)
    }

    /// A group with no leader cannot change its membership, and may need every replica, so it must
    /// not be moved.
    pub fn has_leader(&self, group: GroupId) -> bool {
        self.leader(group).is_some()
    }

    /// The number of the group's voters that answer and have a complete copy.
    pub fn copies(&self, group: GroupId) -> usize {
        let votes = |node| self.report(node, group).filter(|it| it.voters.contains(&node));
        self.placement(group).holders().filter_map(votes).filter(|it| it.is_complete).count()
    }

    /// Whether the leaving replicas can be dropped. Every remaining replica must agree, and not
    /// only the leader: one with an older membership or map could be elected, and would need those
    /// that have left.
    pub fn is_move_complete(&self, group: GroupId) -> bool {
        let placement = self.placement(group);
        let replica_reports = || placement.replicas.iter().map(|&node| self.report(node, group));
        replica_reports().all(|it| it.is_some_and(|it| matches_placement(it, placement)))
            && replica_reports().flatten().any(|it| it.leads)
    }

    /// Whether the group's move is unfinished, and is not held up by silent nodes.
    pub fn is_move_advancing(&self, group: GroupId) -> bool {
        self.map.is_moving_freely(self.placement(group)) && !self.is_move_complete(group)
    }

    /// Whether the group has no move in progress.
    pub fn is_stable(&self, group: GroupId) -> bool {
        self.placement(group).leaving.is_empty() && self.is_move_complete(group)
    }

    /// Whether the group has a leader, and all its replicas vote but some lack data. After a
    /// recovery that may never end, because there may be events that no replica has.
    pub fn waits_only_for_data(&self, group: GroupId) -> bool {
        let placement = self.placement(group);
        let votes = |&node| self.report(node, group).is_some_and(|it| has_voters_of(it, placement));
        placement.replicas.iter().all(votes) && self.has_leader(group) && !self.is_stable(group)
    }

    /// The replicas that do not yet vote with a complete copy.
    pub fn newcomers(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.placement(group).replicas.iter().copied().filter(move |&node| {
            !self.report(node, group).is_some_and(|it| it.is_complete && it.voters.contains(&node))
        })
    }

    pub fn placement(&self, group: GroupId) -> &'a Placement {
        self.map.placement(group).expect("the group is in the map")
    }
}

/// Whether the replica is complete, and its Raft membership is exactly the placement's.
fn matches_placement(replica: &ReplicaReport, placement: &Placement) -> bool {
    replica.is_complete && has_voters_of(replica, placement)
}

fn has_voters_of(replica: &ReplicaReport, placement: &Placement) -> bool {
    replica.moves == placement.moves && placement.is_on(&replica.voters) && !replica.has_learners
}
