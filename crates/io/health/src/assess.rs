//! Finds the problems in the nodes' status reports.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::{ClusterMap, GroupId, NodeState, Placement, Planner};
use kore_model::{Collection, NodeId, Resource, Timestamp};
use kore_wire::{NodeStatus, ReplicaStatus};

use crate::{AffectedGroups, Problem, ProblemCause, ReplacementStatus, clocks};

/// A participant asks home about an intent after about 100 ms, so one of this age is stuck.
const INTENT_AGE_MAX: Duration = Duration::from_secs(2);
/// A follower that lags by more entries than this is further behind than a burst of writes would
/// explain.
const LAG_ENTRIES_MAX: u64 = 10_000;
/// The fewest voters of which a majority is left when one stops.
const VOTERS_MIN: usize = 3;
/// A stream partition that has had an upload due for this long is not keeping up.
const UPLOAD_DELAY_MAX: Duration = Duration::from_secs(60);

/// A member, and its status or the reason why it gave none.
pub type StatusAnswer<'a> = (NodeId, Result<&'a NodeStatus, String>);

/// The assessment of a cluster.
#[derive(Clone, Debug)]
pub struct ClusterHealth {
    /// Its problems, worst first.
    pub problems: Vec<Problem>,
    pub leaders: BTreeMap<GroupId, NodeId>,
}

impl ClusterHealth {
    pub fn is_healthy(&self) -> bool {
        !self.problems.iter().any(Problem::is_fault)
    }

    /// Whether it is healthy, and has enough replicas to lose a node.
    pub fn can_stop_any_node(&self) -> bool {
        self.is_healthy() && self.problems.iter().all(|it| it.cause != ProblemCause::NoRedundancy)
    }
}

/// Assesses the whole cluster. `answers` has one entry for each member that is not retired.
pub fn assess(map: &ClusterMap, answers: &[StatusAnswer], now: Timestamp) -> ClusterHealth {
    let (mut findings, mut statuses) = (Findings::new(map), BTreeMap::new());
    let mut heard = BTreeSet::new();
    for (node, answer) in answers {
        let why = match answer {
            Ok(status) if status.node == *node => {
                findings.add(node_causes(map, status));
                statuses.insert(*node, *status);
                continue;
            }
            Ok(status) => format!("node {} answers at its address", status.node),
            Err(why) => {
                match hearer(map, answers.iter().flat_map(|it| it.1.as_ref().ok().copied()), *node)
                {
                    Some(peer) => {
                        heard.insert(*node);
                        format!("{why}. But it runs, since node {peer} hears it")
                    }
                    None => why.clone(),
                }
            }
        };
        findings.add([ProblemCause::Unreachable {
            node: *node,
            why,
            fate: ReplacementStatus::of(*node, map, now),
        }]);
    }
    let index = StatusIndex { heard, ..StatusIndex::new(map, statuses) };
    findings.add(index.broken_links());
    findings.add(index.tier_awaits_nodes());
    match map.nodes_awaiting_a_rack() {
        nodes if nodes.is_empty() => findings.add(small_racks(map)),
        nodes => findings.add([ProblemCause::NoRack { nodes }]),
    }
    findings.add(too_few_raft_groups(map));
    for group in index.waiting_for_room(now) {
        findings.add_for(map, group, [ProblemCause::NoRoomToMove]);
    }
    for (group, placement) in map.groups() {
        let is_draining = |node: &NodeId| map.members[node].state != NodeState::Active;
        let draining =
            placement.holders().filter(is_draining).map(|node| ProblemCause::Draining { node });
        let causes = index.causes(group, placement).into_iter();
        findings.add_for(map, group, causes.chain(draining));
    }
    ClusterHealth { problems: findings.into_problems(), leaders: index.leaders }
}

/// One of these nodes that has lately had a heartbeat from `node`.
pub fn hearer<'a>(
    map: &ClusterMap,
    statuses: impl IntoIterator<Item = &'a NodeStatus>,
    node: NodeId,
) -> Option<NodeId> {
    // A peer misses only its neighbours, and an older map than this one may not have the node.
    let hears = |it: &&NodeStatus| {
        it.synced_map_version >= map.version
            && !it.silent_peers.contains(&node)
            && (!map.is_large() || map.neighbours(it.node).contains(&node))
    };
    statuses.into_iter().find(hears).map(|it| it.node)
}

/// The problems that one node can see without asking any other.
pub fn own_problems(map: &ClusterMap, status: &NodeStatus) -> Vec<Problem> {
    let (mut findings, node) = (Findings::new(map), status.node);
    findings.add(node_causes(map, status));
    // Report each peer separately, so that the log shows when each problem begins and ends.
    findings.add(
        status.silent_peers.iter().map(|&peer| ProblemCause::CutOff { node, peers: vec![peer] }),
    );
    for replica in &status.replicas {
        let mut causes = Vec::from_iter(replica_cause(map, node, replica));
        let is_out = |&voter: &NodeId| match voter == node {
            true => !takes_part(status, replica),
            false => status.silent_peers.contains(&voter),
        };
        let missing: Vec<_> = replica.voters.iter().copied().filter(is_out).collect();
        let leads = replica.leader == Some(node);
        if is_about_to_lead(map, node, replica) {
            // Its own cause says all that there is to say.
        } else if replica.leader.is_none() && lacks_majority(&missing, &replica.voters) {
            causes.push(ProblemCause::NoMajority { missing });
        } else if replica.leader.is_none()
            || (leads && !replica.serving && !status.clocks.state.is_in_doubt())
        {
            causes.push(ProblemCause::NoLeader);
        } else if leads {
            let heard = replica.voters.iter().filter(|it| !status.silent_peers.contains(it));
            causes.extend(heard.filter_map(|&voter| follower_cause(voter, replica)));
            causes.extend(has_stuck_intent(replica).then_some(ProblemCause::Undecided));
            causes.extend((replica.serving && replica.is_fenced).then_some(ProblemCause::Fenced));
            causes.extend(replica.has_keys_in_doubt.then_some(ProblemCause::KeysInDoubt));
        }
        causes.extend(lease_cause(map, node, replica).filter(|_| !leads));
        findings.add_for(map, replica.group, causes);
    }
    findings.into_problems()
}

/// The worst fault that one node can see, and that makes it a bad time to stop another. A peer that the map
/// shows as silent is none: that one fails its own probe, and whoever stops nodes must ask them all.
pub fn reason_to_wait(map: &ClusterMap, status: &NodeStatus) -> Option<Problem> {
    let is_known = |cause: &ProblemCause| matches!(cause, ProblemCause::CutOff { peers, .. } if peers.iter().all(|&it| map.is_silent(it)));
    let mut findings = Findings::new(map);
    let held = map.groups().filter(|(_, it)| it.replicas.contains(&status.node));
    for (group, _) in held {
        let replica = status.replicas.binary_search_by_key(&group, |it| it.group);
        if !replica.is_ok_and(|nth| status.replicas[nth].voters.contains(&status.node)) {
            findings.add_for(map, group, [ProblemCause::CatchingUp { node: status.node }]);
        }
    }
    let mut problems = own_problems(map, status).into_iter().chain(findings.into_problems());
    problems.find(|it| it.is_fault() && !is_known(&it.cause))
}

/// For each group, the node that says it leads. If two do, the one with the later term.
pub fn leaders<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> BTreeMap<GroupId, NodeId> {
    let mut claims = Vec::new();
    for status in statuses {
        let led = status.replicas.iter().filter(|replica| replica.leader == Some(status.node));
        claims.extend(led.map(|replica| (replica.term, replica.group, status.node)));
    }
    claims.sort_unstable();
    claims.into_iter().map(|(_, group, node)| (group, node)).collect()
}

/// What is wrong with a node as a whole, by its own account.
fn node_causes(map: &ClusterMap, status: &NodeStatus) -> impl Iterator<Item = ProblemCause> {
    let node = status.node;
    let causes = [
        status.disk_is_hung.then_some(ProblemCause::DiskHung { node }),
        status.disk_is_full.then_some(ProblemCause::DiskFull { node }),
        status.is_stopping.then_some(ProblemCause::Stopping { node }),
        clocks::cause(node, status.clocks),
        status.certificate_expires.map(|at| ProblemCause::CertificateExpiring { node, at }),
        status
            .slowness
            .filter(|_| !status.disk_is_hung)
            .map(|slowness| ProblemCause::Slow { node, slowness }),
        status
            .memory
            .is_near
            .then_some(ProblemCause::NearLimit { node, resource: Resource::Memory }),
        status.disk.is_near.then_some(ProblemCause::NearLimit { node, resource: Resource::Disk }),
        tier_trouble(map, status).map(|why| match why == kore_wire::TierStatus::UNCONFIRMED {
            true => ProblemCause::TierAwaitsConfirmation,
            false => ProblemCause::Tier { node, why },
        }),
    ];
    causes.into_iter().flatten().chain(crate::disk_use::causes(map, status))
}

/// It is reported only if a restore could give the cluster more groups.
fn too_few_raft_groups(map: &ClusterMap) -> Option<ProblemCause> {
    let nodes = map.nodes().filter(|(_, it)| it.state == NodeState::Active).count() as u32;
    let raft_groups = map.layout().group_count();
    (raft_groups < nodes.min(map.settings.partitions))
        .then_some(ProblemCause::TooFewRaftGroups { raft_groups, nodes })
}

/// The racks whose nodes hold over a quarter more replicas than those of the largest rack.
fn small_racks(map: &ClusterMap) -> Vec<ProblemCause> {
    let mut held = BTreeMap::<_, usize>::new();
    for node in map.placements.iter().flat_map(|placement| &placement.replicas) {
        *held.entry(*node).or_default() += 1;
    }
    // A node that holds nothing has only just joined.
    let mut racks = BTreeMap::<_, Vec<_>>::new();
    for (node, count) in held {
        racks.entry(&map.members[&node].rack).or_default().push(count);
    }
    let mean = |counts: &[usize]| counts.iter().sum::<usize>() / counts.len();
    let Some(largest) = racks.values().max_by_key(|it| it.len()) else { return Vec::new() };
    let others_each = mean(largest);
    let cause = |(rack, counts): (&&String, &Vec<usize>)| {
        let (rack, replicas_each) = (rack.to_string(), mean(counts));
        (counts.len() < largest.len() && replicas_each > others_each + others_each / 4 + 1)
            .then_some(ProblemCause::SmallRack { rack, replicas_each, others_each })
    };
    racks.iter().filter_map(cause).collect()
}

/// The rack without which the voters would have no majority, if there is one.
fn needed_rack(map: &ClusterMap, voters: &[NodeId]) -> Option<ProblemCause> {
    let rack_of = |node: &NodeId| map.members.get(node).map_or("", |it| &it.rack);
    let is_needed = |rack: &&str| {
        let in_rack: Vec<_> = voters.iter().copied().filter(|it| rack_of(it) == *rack).collect();
        !rack.is_empty() && lacks_majority(&in_rack, voters)
    };
    voters
        .iter()
        .map(rack_of)
        .find(is_needed)
        .map(|it| ProblemCause::NeededRack { rack: it.into() })
}

fn tier_trouble(map: &ClusterMap, status: &NodeStatus) -> Option<String> {
    let Some(tier) = &status.tier else {
        return map.tier.map(|_| "it was started without --tier".into());
    };
    let is_behind = tier.overdue > UPLOAD_DELAY_MAX;
    let failure =
        tier.failure.clone().filter(|it| !is_behind || it != kore_wire::TierStatus::UNCONFIRMED);
    failure.or(is_behind.then(|| "its uploads are far behind".into()))
}

/// What is wrong with a replica, by its own account.
fn replica_cause(map: &ClusterMap, node: NodeId, replica: &ReplicaStatus) -> Option<ProblemCause> {
    if is_ahead_of_its_leader(replica) {
        Some(ProblemCause::AheadOfLeader { node })
    } else if replica.recovery.has_lost_majority {
        Some(ProblemCause::LostMajority { incomplete: replica.waiting_for.clone() })
    } else if !replica.waiting_for.is_empty() {
        let address = map.members.get(&node).map(|it| it.address.clone()).unwrap_or_default();
        Some(ProblemCause::Waiting { node, address, waiting_for: replica.waiting_for.clone() })
    } else if replica.lacks_memory {
        Some(ProblemCause::NoMemoryToCatchUp { node })
    } else if replica.restoring {
        Some(ProblemCause::Restoring { node })
    } else if is_lone_voter_in_doubt(map, node, replica) {
        Some(ProblemCause::LoneVoter { node, address: map.members[&node].address.clone() })
    } else if replica.on_probation {
        Some(ProblemCause::CatchingUp { node })
    } else {
        (replica.missing_events > 0).then_some(ProblemCause::MissingHistory { node })
    }
}

/// A replica that defers to the standby, though the map has no fence, lacks the site lease.
fn lease_cause(map: &ClusterMap, node: NodeId, replica: &ReplicaStatus) -> Option<ProblemCause> {
    (replica.is_fenced && map.standby.exists && !map.standby.is_fenced())
        .then_some(ProblemCause::NoSiteLease { node })
}

/// Whether the replica knows that a majority has lost data, though it waits for nobody.
fn is_ahead_of_its_leader(replica: &ReplicaStatus) -> bool {
    replica.recovery.has_lost_majority && replica.waiting_for.is_empty()
}

/// Whether the replica is the control group's only one, and on probation. No peer can end that.
pub fn is_lone_voter_in_doubt(map: &ClusterMap, node: NodeId, replica: &ReplicaStatus) -> bool {
    replica.group == GroupId::Control && replica.on_probation && map.control.holders().eq([node])
}

/// What is wrong with a voter, by its leader's account.
fn follower_cause(node: NodeId, leader: &ReplicaStatus) -> Option<ProblemCause> {
    if leader.silent_voters.contains(&node) {
        Some(ProblemCause::NotFollowing { node })
    } else {
        leader.lagging_voters.contains(&node).then_some(ProblemCause::CatchingUp { node })
    }
}

/// Whether the replica can help its group to commit.
fn takes_part(status: &NodeStatus, replica: &ReplicaStatus) -> bool {
    !status.disk_is_hung && replica.waiting_for.is_empty() && !replica.restoring
}

/// Whether a group's only replica is on probation, and waits for no node. It leads once its map has
/// been checked, or its disk trusted.
fn is_about_to_lead(map: &ClusterMap, node: NodeId, replica: &ReplicaStatus) -> bool {
    map.placement(replica.group).is_some_and(|it| it.holders().eq([node]))
        && replica.voters == [node]
        && matches!(
            replica_cause(map, node, replica),
            Some(ProblemCause::CatchingUp { .. } | ProblemCause::LoneVoter { .. })
        )
}

/// Whether the voters have no majority without those who are missing.
fn lacks_majority(missing: &[NodeId], voters: &[NodeId]) -> bool {
    2 * missing.len() >= voters.len()
}

fn has_stuck_intent(leader: &ReplicaStatus) -> bool {
    leader.oldest_intent > Some(INTENT_AGE_MAX)
}

/// Causes, each with the groups that it affects.
struct Findings(BTreeMap<ProblemCause, AffectedGroups>);

impl Findings {
    fn new(map: &ClusterMap) -> Self {
        let mut findings = Self(BTreeMap::new());
        findings.add(
            (!map.is_formed())
                .then_some(ProblemCause::Forming { nodes_needed: map.settings.nodes }),
        );
        findings
    }

    fn add(&mut self, causes: impl IntoIterator<Item = ProblemCause>) {
        for cause in causes {
            self.0.entry(cause).or_default();
        }
    }

    fn add_for(
        &mut self,
        map: &ClusterMap,
        group: GroupId,
        causes: impl IntoIterator<Item = ProblemCause>,
    ) {
        for cause in BTreeSet::from_iter(causes) {
            let groups = self.0.entry(cause).or_default();
            groups.control |= group == GroupId::Control;
            groups.partitions.extend(map.partitions_of(group));
        }
    }

    fn into_problems(mut self) -> Vec<Problem> {
        self.0.values_mut().for_each(|groups| groups.partitions.sort_unstable());
        self.0.into_iter().map(|(cause, groups)| Problem { cause, groups }).collect()
    }
}

/// The status reports of the nodes that answered, indexed by node and by group.
struct StatusIndex<'a> {
    map: &'a ClusterMap,
    statuses: BTreeMap<NodeId, &'a NodeStatus>,
    replicas: BTreeMap<(GroupId, NodeId), &'a ReplicaStatus>,
    leaders: BTreeMap<GroupId, NodeId>,
    /// The members that gave no answer, though a peer hears them.
    heard: BTreeSet<NodeId>,
    /// Whether the cluster is meant to survive the loss of a node: it was set up with enough replicas,
    /// and has the nodes for them, or had them until a recovery.
    is_redundant: bool,
}

impl<'a> StatusIndex<'a> {
    fn new(map: &'a ClusterMap, statuses: BTreeMap<NodeId, &'a NodeStatus>) -> Self {
        let mut replicas = BTreeMap::new();
        for (&node, status) in &statuses {
            replicas.extend(status.replicas.iter().map(|it| ((it.group, node), it)));
        }
        // A lost member and its successor are one node.
        let unreplaced = map.lost.iter().map(|node| &map.members[node].address);
        let unreplaced = BTreeSet::from_iter(unreplaced.filter(|it| map.node_at(it).is_none()));
        let is_redundant = map.settings.replicas as usize >= VOTERS_MIN
            && map.nodes().count() + unreplaced.len() >= VOTERS_MIN;
        let (leaders, heard) = (leaders(statuses.values().copied()), BTreeSet::new());
        Self { map, leaders, heard, statuses, replicas, is_redundant }
    }

    /// The links between running nodes that carry no heartbeats. Even two followers need their
    /// link, as soon as their leader stops. Each is blamed on the end that has more broken links.
    fn broken_links(&self) -> Vec<ProblemCause> {
        // A node sends heartbeats only as its disk syncs.
        let should_send = |peer| self.statuses.get(peer).is_some_and(|it| !it.disk_is_hung);
        let mut links: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for (&node, status) in &self.statuses {
            for &peer in status.silent_peers.iter().filter(|&peer| should_send(peer)) {
                links.entry(node).or_default().insert(peer);
                links.entry(peer).or_default().insert(node);
            }
        }
        let mut links = Vec::from_iter(links);
        links.sort_by_key(|(_, peers)| Reverse(peers.len()));
        let mut blamed = BTreeSet::new();
        let blame = |(node, peers): (NodeId, BTreeSet<NodeId>)| {
            let peers: Vec<_> = peers.difference(&blamed).copied().collect();
            blamed.insert(node);
            (!peers.is_empty()).then_some(ProblemCause::CutOff { node, peers })
        };
        links.into_iter().filter_map(blame).collect()
    }

    fn tier_awaits_nodes(&self) -> Option<ProblemCause> {
        let (nodes, others): (Vec<NodeId>, Vec<NodeId>) =
            self.statuses.keys().partition(|it| self.statuses[it].tier.is_none());
        (self.map.tier.is_none() && !nodes.is_empty() && !others.is_empty())
            .then_some(ProblemCause::TierAwaitsNodes { nodes })
    }

    fn waiting_for_room(&self, now: Timestamp) -> Vec<GroupId> {
        let is_dead = |node| {
            let since = self.map.members[&node].silent_since;
            !self.statuses.contains_key(&node)
                && since.is_some_and(|since| now >= since + self.map.settings.replace_after)
        };
        if !self.map.nodes().any(|(node, it)| it.state != NodeState::Active || is_dead(node)) {
            return Vec::new();
        }
        let statuses = || self.statuses.iter().map(|(&node, &status)| (node, status));
        let reports = statuses().map(|(node, it)| (node, it.clone().conditions())).collect();
        let capacities = statuses().map(|(node, it)| (node, it.capacity())).collect();
        Planner::waiting_for_room(self.map, &reports, &capacities, is_dead)
    }

    fn causes(&self, group: GroupId, placement: &Placement) -> Vec<ProblemCause> {
        let replica = |node: &NodeId| self.replicas.get(&(group, *node)).copied();
        let leader = self.leaders.get(&group).and_then(replica);
        let is_moving = !placement.leaving.is_empty();
        let voters = leader.map_or(&placement.replicas, |leader| &leader.voters);
        // A new replica is expected to lag while it is a learner, and a leaving one still votes.
        let mut needed = BTreeSet::from_iter(voters);
        needed.extend(placement.replicas.iter().filter(|_| !is_moving));
        needed
            .extend(leader.iter().flat_map(|it| it.silent_voters.iter().chain(&it.lagging_voters)));

        let (mut causes, mut missing) =
            (Vec::from_iter(is_moving.then_some(ProblemCause::Moving)), Vec::new());
        for &node in needed {
            let is_member = self.map.members.contains_key(&node) && !self.map.is_retired(node);
            let (takes_part, cause) = match (self.statuses.get(&node), replica(&node)) {
                // A member that gave no answer has a problem of its own.
                (None, _) => (
                    self.heard.contains(&node),
                    (!is_member || !placement.is_held_by(node))
                        .then_some(ProblemCause::UnderReplicated),
                ),
                (Some(_), None) => (false, Some(ProblemCause::CatchingUp { node })),
                (Some(status), Some(_)) if status.disk_is_hung => (false, None),
                (Some(status), Some(replica)) => (
                    takes_part(status, replica),
                    self.voter_cause(node, replica, leader, is_moving),
                ),
            };
            missing.extend((!takes_part && voters.contains(&node)).then_some(node));
            causes.extend(cause);
        }
        // A learner's lag is no problem, but this is.
        let ahead =
            placement.holders().filter(|it| replica(it).is_some_and(is_ahead_of_its_leader));
        causes.extend(ahead.map(|node| ProblemCause::AheadOfLeader { node }));
        let mut replicas = placement.replicas.iter().filter_map(replica);
        causes.extend(replicas.any(|it| it.torn_batches > 0).then_some(ProblemCause::TornBatches));
        // A node that cannot reach the tier's store counts its events there as missing, but they are not.
        let lacks_store = |node| {
            self.statuses[&node].tier.as_ref().map_or(self.map.tier.is_some(), |it| !it.is_usable)
        };
        let lacks_events =
            |node| replica(&node).is_some_and(|it| it.missing_events > 0 && !lacks_store(node));
        if placement.holders().next().is_some() && placement.holders().all(lacks_events) {
            causes.push(ProblemCause::IncompleteHistory);
        }
        let is_starting =
            |node: &NodeId| replica(node).is_some_and(|it| is_about_to_lead(self.map, *node, it));
        match leader {
            _ if lacks_majority(&missing, voters) => {
                causes.push(ProblemCause::NoMajority { missing })
            }
            Some(leader) if leader.serving => {
                causes.extend(has_stuck_intent(leader).then_some(ProblemCause::Undecided));
                causes.extend(leader.is_fenced.then_some(ProblemCause::Fenced));
                causes.extend(leader.has_keys_in_doubt.then_some(ProblemCause::KeysInDoubt));
                causes.extend(self.lost_drops(leader));
            }
            _ if voters.iter().any(is_starting) => {}
            None if self.may_be_led_unseen(group, voters) => {}
            // That node's own cause says why its leaders do not serve.
            Some(_) if self.statuses[&self.leaders[&group]].clocks.state.is_in_doubt() => {}
            _ => causes.push(ProblemCause::NoLeader),
        }
        if voters.len() < VOTERS_MIN {
            causes.push(if self.is_redundant {
                ProblemCause::UnderReplicated
            } else {
                ProblemCause::NoRedundancy
            });
        } else if voters.len() == placement.replicas.len() {
            causes.extend(needed_rack(self.map, voters));
        }
        causes
    }

    /// Whether a node that runs, and gave no answer, may lead the group for all that the others say.
    fn may_be_led_unseen(&self, group: GroupId, voters: &[NodeId]) -> bool {
        let mut seen =
            voters.iter().filter_map(|&node| self.replicas.get(&(group, node))).peekable();
        let follows_one =
            |it: &&ReplicaStatus| it.leader.is_some_and(|it| self.heard.contains(&it));
        (seen.peek().is_none() && voters.iter().any(|it| self.heard.contains(it)))
            || seen.any(follows_one)
    }

    /// An old map still names what was rightly dropped, and perhaps made again. The advice would then
    /// delete the new table, so only the control group's map may judge.
    fn lost_drops(&self, leader: &ReplicaStatus) -> Vec<ProblemCause> {
        let is_latest = self.leaders.get(&GroupId::Control).is_some_and(|&node| {
            self.replicas[&(GroupId::Control, node)].serving
                && self.statuses[&node].synced_map_version == self.map.version
        });
        if leader.refused_numbers.is_empty() || !is_latest {
            return Vec::new();
        }
        let all = self.map.catalog.collections();
        all.filter(|(_, it)| leader.refused_numbers.contains(&it.number()))
            .map(|(name, it)| ProblemCause::LostDrop {
                name: name.to_string(),
                is_table: matches!(it, Collection::Table(_)),
            })
            .collect()
    }

    fn voter_cause(
        &self,
        node: NodeId,
        replica: &ReplicaStatus,
        leader: Option<&ReplicaStatus>,
        is_moving: bool,
    ) -> Option<ProblemCause> {
        // During a move, the leaving replicas keep the old events until the new ones have them.
        let is_expected = |cause: &ProblemCause| {
            is_moving && matches!(cause, ProblemCause::MissingHistory { .. })
        };
        let own = replica_cause(self.map, node, replica).filter(|cause| !is_expected(cause));
        own.or_else(|| {
            let leader = leader?;
            let lag = leader.applied_index.ahead_of(replica.applied_index);
            let is_behind = lag > LAG_ENTRIES_MAX || !leader.voters.contains(&node);
            // The replica's own report is newer than its leader's view of it, which may be a second
            // old.
            let has_left = replica.leader != leader.leader;
            follower_cause(node, leader)
                .or(is_behind.then_some(ProblemCause::CatchingUp { node }))
                .or(has_left.then_some(ProblemCause::NotFollowing { node }))
                .or(lease_cause(self.map, node, replica).filter(|_| !leader.is_fenced))
        })
    }
}
