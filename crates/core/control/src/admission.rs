//! When a data directory may join the cluster, and when it may replace a member.
//!
//! An empty directory at a member's address may mean a lost disk, or only a volume that is not
//! mounted yet. The cluster cannot tell which, so it replaces the member only on an operator's order.
//! Even a mistaken order must lose nothing:
//!
//! - The old member is retired only if every group that it holds has a leader, and a majority of
//!   complete replicas, without it. In joint consensus, that holds for both sets of voters.
//! - It is not retired while a leader may still make it a voter, which ends after a second of silence.
//! - The old disk is retired for good.
//!
//! See `journal/identity.md` and `journal/member-is-its-disk.md`.

use std::collections::BTreeMap;

use derive_more::Display;
use kore_model::NodeId;

use crate::{
    ClusterMap, ClusterMember, ClusterVersion, GroupId, MetadataChange, ReplicaReport,
    ReplicaReports,
};

/// Why a directory may not yet take the place of the member at its address.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum ReplacementBlocked {
    #[display("node {_0} has this address, and still answers at it")]
    StillAnswers(NodeId),
    #[display(
        "node {old} has this address, and without it {group} would have no majority of complete \
         replicas; start the other nodes, and if they wait for this one, see `kore cluster trust-disk`"
    )]
    NoMajority { old: NodeId, group: GroupId },
    #[display("node {old} has this address, and has only just answered in {group}")]
    Promotable { old: NodeId, group: GroupId },
}

impl ClusterMap {
    /// The nodes whose reports [`Self::admission`] needs.
    pub fn nodes_to_poll(&self, address: &str) -> Vec<NodeId> {
        let with_neighbours = |old| self.neighbours(old).into_iter().chain([old]);
        self.node_at(address).into_iter().flat_map(with_neighbours).collect()
    }

    /// The change that admits the new member. The reports must be no older than this map. If a
    /// member has the address, only an operator's order to replace it may lead here.
    pub fn admission(
        &self,
        newcomer: ClusterMember,
        reports: &ReplicaReports,
    ) -> Result<MetadataChange, ReplacementBlocked> {
        let ClusterMember { disk, address, rack, .. } = newcomer;
        let Some(old) = self.node_at(&address) else {
            return Ok(MetadataChange::Join { disk, address, rack });
        };
        if reports.contains_key(&old) {
            return Err(ReplacementBlocked::StillAnswers(old));
        }
        for (group, placement) in self.groups().filter(|(_, it)| it.is_held_by(old)) {
            let report = |node: &NodeId| reports.get(node)?.get(&group);
            let is_complete = |node: &&NodeId| report(node).is_some_and(|it| it.is_complete);
            let is_majority =
                |voters: &[NodeId]| voters.iter().filter(is_complete).count() > voters.len() / 2;
            let has_majority = |ReplicaReport { voters, incoming_voters, .. }: &ReplicaReport| {
                is_majority(voters) && (incoming_voters.is_empty() || is_majority(incoming_voters))
            };
            let replica_reports = || placement.holders().filter_map(|node| report(&node));
            if replica_reports().any(|it| it.promotable_learners.contains(&old)) {
                return Err(ReplacementBlocked::Promotable { old, group });
            }
            if !replica_reports().filter(|it| it.leads).any(has_majority) {
                return Err(ReplacementBlocked::NoMajority { old, group });
            }
        }
        Ok(MetadataChange::Replace { disk, address, rack, members: self.ring.clone() })
    }

    /// Whether a logged `Replace` leaves the new member out of the groups that the old one was leaving.
    pub(crate) fn forgets_replaced_voters(&self) -> bool {
        self.cluster_version < ClusterVersion::REPLACED_WHILE_LEAVING
    }

    /// Whether the node is retired, and another member has its address.
    pub fn is_replaced(&self, node: NodeId) -> bool {
        self.is_retired(node)
            && !self.lost.contains(&node)
            && self.node_at(&self.members[&node].address).is_some()
    }

    /// Whether a logged `Join` of the node's disk takes effect. Only earlier releases proposed one.
    pub(crate) fn may_rejoin(&self, node: NodeId) -> bool {
        self.is_replaced(node) && self.cluster_version >= ClusterVersion::REJOINING
    }

    /// Whether some retired member had this node's address.
    pub fn is_replacement(&self, node: NodeId) -> bool {
        let address =
            self.members.get(&node).map(|member| &member.address).filter(|it| !it.is_empty());
        self.members.values().any(|old| old.is_retired() && Some(&old.address) == address)
    }

    /// Whether the node votes, with a complete copy, in every group that it holds, and no retired
    /// member does. Only then may the next node be replaced. If its predecessor was leaving a group,
    /// that move must therefore finish.
    pub fn has_taken_over(
        &self,
        node: NodeId,
        replicas: &BTreeMap<GroupId, ReplicaReport>,
    ) -> bool {
        let is_done = |it: &ReplicaReport| {
            it.is_complete
                && it.voters.contains(&node)
                && !it.voters.iter().any(|&voter| self.is_retired(voter))
        };
        let mut held = self.groups().filter(|(_, placement)| placement.is_held_by(node));
        !self.is_retired(node) && held.all(|(group, _)| replicas.get(&group).is_some_and(is_done))
    }
}

#[cfg(test)]
mod tests {
    use kore_model::RaftGroupId;

    use super::*;
    use crate::{ClusterId, ClusterSettings, DiskId, MetadataProposal, NodeState};

    const P0: GroupId = GroupId::Data(RaftGroupId(0));

    fn disk_at(disk: u64, host: u64) -> ClusterMember {
        ClusterMember::new(DiskId(disk), format!("host{host}:1"), "")
    }

    /// Raft group 0 is on nodes 1, 2 and 3, and all five are in the control group.
    fn five_nodes() -> ClusterMap {
        let settings = ClusterSettings { partitions: 1, ..ClusterSettings::default() };
        ClusterMap::bootstrap(ClusterId(1), settings, (1..=5).map(|n| disk_at(n, n)).collect())
    }

    /// Reports in which these nodes answer, and are complete. The first of them that holds a group
    /// leads it.
    fn reports(map: &ClusterMap, nodes: &[u32]) -> ReplicaReports {
        let mut reports = ReplicaReports::new();
        for (group, placement) in map.groups() {
            let holders = placement.holders().filter(|node| nodes.contains(&node.0));
            for (nth, node) in holders.enumerate() {
                let report = ReplicaReport {
                    is_demoted: false,
                    leads: nth == 0,
                    moves: placement.moves,
                    voters: placement.replicas.clone(),
                    incoming_voters: Vec::new(),
                    promotable_learners: Vec::new(),
                    has_learners: false,
                    is_complete: true,
                    requests: 0,
                };
                reports.entry(node).or_default().insert(group, report);
            }
        }
        reports
    }

    fn apply(map: &mut ClusterMap, change: MetadataChange) -> bool {
        map.apply(MetadataProposal::new(map.version, change)).is_ok()
    }

    fn admit(map: &mut ClusterMap, newcomer: ClusterMember, answering: &[u32]) {
        let change = map.admission(newcomer, &reports(map, answering)).unwrap();
        assert!(apply(map, change));
    }

    #[test]
    fn nobody_is_retired_while_a_group_would_lose_its_majority() {
        let map = five_nodes();
        let blocked = Err(ReplacementBlocked::NoMajority { old: NodeId(1), group: P0 });
        assert_eq!(map.admission(disk_at(9, 1), &reports(&map, &[3, 4, 5])), blocked);
        let mut answers = reports(&map, &[2, 3, 4, 5]);
        assert!(map.admission(disk_at(9, 1), &answers).is_ok());
        answers.get_mut(&NodeId(3)).unwrap().get_mut(&P0).unwrap().is_complete = false;
        assert_eq!(map.admission(disk_at(9, 1), &answers), blocked);
    }

    #[test]
    fn a_member_that_answers_is_not_replaced() {
        let mut map = five_nodes();
        let blocked = map.admission(disk_at(9, 1), &reports(&map, &[1, 2, 3, 4, 5]));
        assert_eq!(blocked, Err(ReplacementBlocked::StillAnswers(NodeId(1))));
        let join =
            MetadataChange::Join { disk: DiskId(9), address: "host1:1".into(), rack: "".into() };
        assert!(!apply(&mut map, join));
    }

    #[test]
    fn a_replacement_that_was_overtaken_by_another_is_refused() {
        let mut map = five_nodes();
        let late = map.admission(disk_at(9, 1), &reports(&map, &[2, 3, 4, 5])).unwrap();
        admit(&mut map, disk_at(8, 2), &[1, 3, 4, 5]);
        assert!(!apply(&mut map, late) && !map.is_retired(NodeId(1)));
    }

    #[test]
    fn an_old_log_still_gives_a_replaced_disk_its_place_back() {
        let mut map = five_nodes();
        admit(&mut map, disk_at(9, 1), &[2, 3, 4, 5]);
        assert!(map.is_replaced(NodeId(1)) && map.is_replacement(NodeId(6)));
        admit(&mut map, disk_at(1, 1), &[2, 3, 4, 5]);
        assert!(map.is_replaced(NodeId(6)) && !map.is_retired(NodeId(1)));
        assert_eq!(map.placements[0].replicas, [1, 2, 3].map(NodeId));
        assert_eq!(map.ring, five_nodes().ring);
    }

    #[test]
    fn an_old_log_still_lets_a_replaced_disk_join_at_another_address() {
        let mut map = five_nodes();
        admit(&mut map, disk_at(9, 1), &[2, 3, 4, 5]);
        admit(&mut map, disk_at(1, 7), &[6]);
        assert_eq!(map.node_at("host7:1"), Some(NodeId(1)));
        assert!(!map.is_retired(NodeId(6)) && !map.placements[0].is_held_by(NodeId(1)));
        assert_eq!(map.first(), five_nodes());
    }

    /// The Raft group is moving from node 1, which is still a voter.
    #[test]
    fn a_replacement_has_not_taken_over_while_its_predecessor_has_yet_to_leave() {
        let (mut map, new) = (five_nodes(), NodeId(6));
        map.placements[0].move_to([2, 3, 4].map(NodeId).into());
        admit(&mut map, disk_at(9, 1), &[2, 3, 4, 5]);
        assert!(!map.has_taken_over(new, &reports(&map, &[6])[&new]));
        map.finish_move(P0, 1);
        assert!(map.has_taken_over(new, &reports(&map, &[6])[&new]));
    }

    #[test]
    fn a_log_of_cluster_version_2_replays_as_it_did() {
        let mut map = five_nodes().founded_at(ClusterVersion(2));
        let change = map.admission(disk_at(9, 1), &reports(&map, &[2, 3, 4, 5])).unwrap();
        map.placements[0].move_to([2, 3, 4].map(NodeId).into());
        assert!(apply(&mut map, change));
        assert_eq!(map.placements[0].leaving, []);
    }

    #[test]
    fn a_removed_disk_never_comes_back_though_another_has_had_its_address() {
        let (mut map, removed) = (five_nodes(), NodeId(6));
        admit(&mut map, disk_at(6, 6), &[]);
        for state in [NodeState::Removing, NodeState::Retired] {
            map.set_node_state(removed, state).unwrap();
        }
        admit(&mut map, disk_at(7, 6), &[]);
        assert!(!map.is_replaced(removed));
        for host in [6, 8] {
            admit(&mut map, disk_at(6, host), &[1, 2, 3, 4, 5]);
            assert!(map.is_retired(removed) && !map.is_retired(NodeId(7)));
        }
    }

    #[test]
    fn a_replacement_has_taken_over_once_it_votes_with_a_complete_copy() {
        let (mut map, new) = (five_nodes(), NodeId(6));
        admit(&mut map, disk_at(9, 1), &[2, 3, 4, 5]);
        let done = reports(&map, &[6]).remove(&new).unwrap();
        assert!(map.has_taken_over(new, &done));
        assert!(!map.has_taken_over(new, &BTreeMap::new()));
        let flaws: [fn(&mut ReplicaReport); 3] = [
            |it| it.is_complete = false,
            |it| it.voters.retain(|voter| voter.0 != 6),
            |it| it.voters.push(NodeId(1)),
        ];
        for flaw in flaws {
            let mut replicas = done.clone();
            flaw(replicas.get_mut(&P0).unwrap());
            assert!(!map.has_taken_over(new, &replicas));
        }
    }
}
