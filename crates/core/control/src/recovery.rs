//! Recovery from the loss of a majority: which groups must be rebuilt, from which replica, and how
//! the lost nodes are fenced.
//!
//! A plan depends only on the map and on what the survivors report now. So a recovery keeps no
//! state: it takes [`RecoveryPlan::next_step`] and plans again, until nothing is left to do. One
//! that is interrupted can simply be run again. See `journal/lost-majority.md`.

use std::collections::{BTreeMap, BTreeSet};

use derive_more::Display;
use kore_model::{Invalid, LogIndex, NodeId, RecoveryStatus, Term};

use crate::numbering::EPOCH_SHIFT;
use crate::{ClusterMap, ClusterVersion, GroupId, NodeState, Placement};

/// The replicas of each node that answered.
pub type SurvivorReports = BTreeMap<NodeId, BTreeMap<GroupId, SurvivorReport>>;

/// What a surviving replica reports.
#[derive(Clone, Debug)]
pub struct SurvivorReport {
    pub term: Term,
    pub leader: Option<NodeId>,
    pub voters: Vec<NodeId>,
    pub is_serving: bool,
    pub is_restoring: bool,
    pub is_on_probation: bool,
    /// It takes no part in its group yet, so no leader can help it.
    pub is_waiting: bool,
    pub recovery: RecoveryStatus,
}

impl SurvivorReport {
    /// Whether it would vote for a candidate whose log ends there. It may ignore one from a later epoch
    /// that is no voter by its own history, which may have been lost.
    fn would_vote_for(&self, candidate: NodeId, last_entry: (Term, LogIndex)) -> bool {
        let epoch = |(term, _): (Term, LogIndex)| term.0 >> EPOCH_SHIFT;
        let is_voter =
            self.voters.iter().chain(&self.recovery.incoming_voters).any(|&it| it == candidate);
        let ours = self.recovery.last_entry;
        ours <= last_entry && (is_voter || epoch(ours) == epoch(last_entry))
    }
}

/// Tells a replica to go on as its group's only voter. The order is void once the replica's term or
/// the group's placement has changed, so a late copy of it does nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RebuildOrder {
    pub group: GroupId,
    pub term: Term,
    pub moves: u32,
    /// The version of the plan's map. A node whose own is older ignores the order.
    pub map_version: u64,
    /// The holders that are lost and not yet fenced. Every other holder must consent.
    pub lost: Vec<NodeId>,
}

/// How one group is to be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedRebuild {
    pub survivor: NodeId,
    /// The last entry that the survivor has. It is index 0 if nothing of the group is left.
    pub last_entry: (Term, LogIndex),
    pub order: RebuildOrder,
}

/// All that is left to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveryPlan {
    /// The lost nodes that the map has yet to fence.
    pub unfenced: Vec<NodeId>,
    /// The groups that have no majority of usable replicas.
    pub rebuilds: BTreeMap<GroupId, PlannedRebuild>,
}

/// The next thing to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryStep {
    /// Give each of these nodes its orders.
    Rebuild(BTreeMap<NodeId, Vec<RebuildOrder>>),
    /// Propose [`crate::MetadataChange::DeclareLost`].
    Fence(Vec<NodeId>),
}

/// Why no plan can be made.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
pub enum RecoveryBlocked {
    #[display("node {_0} is not a member of the cluster")]
    UnknownNode(NodeId),
    #[display("node {_0} answers, so it is not lost")]
    StillAnswers(NodeId),
    #[display("node {by} still hears node {node}, so it is not lost")]
    StillHeard { node: NodeId, by: NodeId },
    #[display("node {node} does not answer, and may have the best copy of {group}")]
    Silent { node: NodeId, group: GroupId },
    #[display("node {node} does not answer, and would be given the only replica of {group}")]
    SilentSpare { node: NodeId, group: GroupId },
    #[display("no node that answers can take part")]
    NoSurvivor,
}

impl RebuildOrder {
    /// Whether a node with this map may obey the order.
    pub fn is_for(&self, map: &ClusterMap) -> bool {
        map.version >= self.map_version
            && map.placement(self.group).is_some_and(|placement| placement.moves == self.moves)
    }
}

impl RecoveryPlan {
    pub fn new(
        map: &ClusterMap,
        reports: &SurvivorReports,
        lost: &BTreeSet<NodeId>,
    ) -> Result<Self, RecoveryBlocked> {
        for &node in lost {
            if !map.members.contains_key(&node) {
                return Err(RecoveryBlocked::UnknownNode(node));
            } else if reports.contains_key(&node) && !map.is_retired(node) {
                return Err(RecoveryBlocked::StillAnswers(node));
            }
        }
        let is_gone = |node: &NodeId| lost.contains(node) || map.is_retired(*node);
        let anyone = reports.keys().find(|node| !is_gone(node));
        let anyone = *anyone.ok_or(RecoveryBlocked::NoSurvivor)?;
        let unfenced: Vec<_> =
            lost.iter().copied().filter(|node| !map.lost.contains(node)).collect();
        let mut rebuilds = BTreeMap::new();
        for (group, placement) in map.groups() {
            let report = |node: &NodeId| reports.get(node)?.get(&group);
            let holders = || placement.holders().filter(|node| !is_gone(node));
            let survivors = || holders().filter_map(|node| Some((node, report(&node)?)));
            // A survivor that has begun stays the choice, until a better one refuses its consent. A
            // leader comes before its equals, because they obey no order while it leads.
            let rank = |&(node, it): &(NodeId, &SurvivorReport)| {
                let RecoveryStatus { is_rebuilding, last_entry, is_incomplete, .. } = it.recovery;
                (is_rebuilding, last_entry, !is_incomplete, it.leader == Some(node), node)
            };
            let best = survivors().max_by_key(rank);
            // A leader brings an incomplete replica up to date by itself. But one that has only just
            // lost its majority still says that it serves.
            let is_led = survivors().any(|(_, it)| it.is_serving);
            // A replica on probation waits for a lost node until that is fenced, and it takes the
            // control group to fence it.
            // The control group's only replica has no peer that could end its probation.
            let is_deadlocked = group == GroupId::Control
                && (!unfenced.is_empty() || placement.holders().count() == 1);
            let is_whole = |it: &SurvivorReport| {
                !(it.recovery.is_incomplete
                    || it.is_restoring
                    || (it.is_on_probation && is_deadlocked))
            };
            let will_do = |it: &SurvivorReport| is_whole(it) || (is_led && !it.is_waiting);
            let is_usable = |node: &&NodeId| {
                let is_silent = !reports.contains_key(node);
                !is_gone(node) && (is_silent || report(node).is_some_and(will_do))
            };
            let has_majority =
                |voters: &[NodeId]| voters.iter().filter(is_usable).count() > voters.len() / 2;
            let has_quorum = |(_, report): (NodeId, &SurvivorReport)| {
                let incoming = &report.recovery.incoming_voters;
                has_majority(&report.voters) && (incoming.is_empty() || has_majority(incoming))
            };
            // A damaged log may have lost the changes of membership that its checkpoint covers.
            let best_intact =
                survivors().filter(|it| !it.1.recovery.is_incomplete).max_by_key(rank);
            // Old disks can leave a majority of voters of which none could win an election, as when
            // they have forgotten that they are voters.
            let could_win = |(node, it): (NodeId, &SurvivorReport)| {
                let RecoveryStatus { last_entry, incoming_voters: incoming, .. } = &it.recovery;
                let would_vote = |voter: &&NodeId| {
                    is_usable(voter)
                        && report(voter).is_none_or(|it| it.would_vote_for(node, *last_entry))
                };
                let wins =
                    |voters: &[NodeId]| voters.iter().filter(would_vote).count() > voters.len() / 2;
                (it.voters.contains(&node) || incoming.contains(&node))
                    && wins(&it.voters)
                    && (incoming.is_empty() || wins(incoming))
            };
            let may_be_led = is_led
                || holders().any(|node| !reports.contains_key(&node))
                || survivors().any(could_win);
            let can_go_on = match best {
                Some(best) => has_quorum(best) && may_be_led,
                None => has_majority(&placement.replicas),
            } && best_intact.is_none_or(has_quorum);
            if can_go_on {
                continue;
            }
            // If the control group has no replica left, any member may have the newest map.
            let members = map.nodes().map(|(node, _)| node).filter(|node| !is_gone(node));
            let members = members.filter(|_| group == GroupId::Control && best.is_none());
            if let Some(node) = holders().chain(members).find(|node| !reports.contains_key(node)) {
                return Err(RecoveryBlocked::Silent { node, group });
            }
            let (term, last_entry) =
                best.map(|(_, it)| (it.term, it.recovery.last_entry)).unwrap_or_default();
            let survivor = best.map_or(holders().next().unwrap_or(anyone), |(node, _)| node);
            let (moves, map_version) = (placement.moves, map.version);
            let lost = placement.holders().filter(is_gone).collect();
            let order = RebuildOrder { group, term, moves, map_version, lost };
            rebuilds.insert(group, PlannedRebuild { survivor, last_entry, order });
        }
        // The control group may have yet to record a silence. It cannot until it is rebuilt.
        if !unfenced.is_empty() && !rebuilds.contains_key(&GroupId::Control) {
            check_spares(map, &unfenced, reports)?;
        }
        Ok(Self { unfenced, rebuilds })
    }

    /// The control group comes first, because only it can fence. The other groups come last, so
    /// that no lost node can return to a group that has gone on without it.
    pub fn next_step(&self) -> Option<RecoveryStep> {
        let control = self.rebuilds.get(&GroupId::Control);
        if control.is_none() && !self.unfenced.is_empty() {
            return Some(RecoveryStep::Fence(self.unfenced.clone()));
        }
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        for rebuild in self.rebuilds.values().filter(|it| control.is_none_or(|first| first == *it))
        {
            orders.entry(rebuild.survivor).or_default().push(rebuild.order.clone());
        }
        (!orders.is_empty()).then_some(RecoveryStep::Rebuild(orders))
    }
}

/// Checks that the fence would give no group that has lost every replica to a silent member.
fn check_spares(
    map: &ClusterMap,
    unfenced: &[NodeId],
    reports: &SurvivorReports,
) -> Result<(), RecoveryBlocked> {
    let mut fenced = map.clone();
    // A fence that is refused gives nothing to anybody.
    _ = fenced.declare_lost(unfenced);
    for ((group, before), (_, after)) in map.groups().zip(fenced.groups()) {
        let mut spares = after.holders().filter(|&node| !before.is_held_by(node));
        if let Some(node) = spares.find(|node| !reports.contains_key(node)) {
            return Err(RecoveryBlocked::SilentSpare { node, group });
        }
    }
    Ok(())
}

impl ClusterMap {
    /// Retires the nodes for good, whatever they hold. A group that had no other replica gets an
    /// empty one.
    pub(crate) fn declare_lost(&mut self, nodes: &[NodeId]) -> Result<(), Invalid> {
        if let Some(&unknown) = nodes.iter().find(|node| !self.members.contains_key(node)) {
            return Err(Invalid::UnknownNode(unknown));
        }
        if self.control.holders().all(|node| nodes.contains(&node)) {
            return Err(Invalid::Malformed("the control group's leader is not lost".into()));
        }
        for node in nodes {
            self.members.entry(*node).and_modify(|member| member.state = NodeState::Retired);
            self.lost.insert(*node);
        }
        self.revoke_keys_of_former_members();
        self.ring.retain(|node| !nodes.contains(node));
        self.voters_are_chosen &= !self.control.replicas.iter().any(|node| nodes.contains(node));
        let mut spares = self.ring.clone();
        if self.cluster_version >= ClusterVersion::SAFE_RECOVERY
            && spares.iter().any(|node| self.members[node].is_available())
        {
            spares.retain(|node| self.members[node].is_available());
        }
        let placements = self.placements.iter_mut().chain([&mut self.control]);
        for (placement, &spare) in placements.zip(spares.iter().cycle()) {
            placement.remove_lost(nodes, spare);
        }
        Ok(())
    }

    /// Whether `other` has fenced all the nodes that this map has, and more. This map is then from
    /// before that recovery, or from the history that it ended, whatever the two versions are.
    pub fn predates_fence_of(&self, other: &Self) -> bool {
        self.lost.len() < other.lost.len() && self.lost.is_subset(&other.lost)
    }

    /// Moves the control group to this node without the group's consent, because all its replicas
    /// are lost. The new map's version must be above any that those could have given out.
    pub fn seize_control(&mut self, node: NodeId, version: u64) {
        self.skip_to_version(version);
        self.control.move_to(vec![node]);
    }
}

impl Placement {
    /// Replicas that were leaving take the places of the lost, since they have the data.
    fn remove_lost(&mut self, lost: &[NodeId], spare: NodeId) {
        let holders = self.holders().filter(|node| !lost.contains(node));
        let mut replicas: Vec<_> = holders.take(self.replicas.len()).collect();
        replicas.extend(replicas.is_empty().then_some(spare));
        self.move_to(replicas);
        self.leaving.retain(|node| !lost.contains(node));
    }
}
