//! Finds the problems in the nodes' answers.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_control::{ClusterMap, GroupId, Placement, Standing};
use kore_model::{NodeId, Resource, Timestamp};
use kore_wire::{NodeStatus, ReplicaStatus};

use crate::{Cause, Fate, Groups, Problem};

/// Recovery looks into an intent after about 100 ms, so one of this age is stuck.
const INTENT_AGE_MAX: Duration = Duration::from_secs(2);
/// Further behind its leader than a burst of writes would explain.
const LAG_ENTRIES_MAX: u64 = 10_000;

/// A member, and its status or the reason why it gave none.
pub type StatusAnswer<'a> = (NodeId, Result<&'a NodeStatus, String>);

/// The verdict on a cluster.
#[derive(Clone, Debug)]
pub struct Health {
    /// Worst first.
    pub problems: Vec<Problem>,
    pub leaders: BTreeMap<GroupId, NodeId>,
}

impl Health {
    pub fn is_healthy(&self) -> bool {
        !self.problems.iter().any(Problem::is_fault)
    }
}

/// `answers` has one entry for each member that is not retired.
pub fn assess(map: &ClusterMap, answers: &[StatusAnswer], now: Timestamp) -> Health {
    let survey = Survey::new(map, answers);
    let mut problems: BTreeMap<Cause, Groups> = BTreeMap::new();
    if !map.is_formed() {
        problems.entry(Cause::Forming { nodes_needed: map.settings.nodes }).or_default();
    }
    for answer in answers.iter().flat_map(|(_, answer)| answer) {
        let gauges = [(Resource::Memory, answer.memory), (Resource::Disk, answer.disk)];
        for (resource, _) in gauges.into_iter().filter(|(_, gauge)| gauge.is_near) {
            problems.entry(Cause::NearLimit { node: answer.node, resource }).or_default();
        }
    }
    for (node, answer) in answers {
        if let Err(why) = answer {
            let (node, why) = (*node, why.clone());
            let cause = Cause::Unreachable { node, why, fate: Fate::of(node, map, now) };
            problems.entry(cause).or_default();
        }
    }
    for (group, placement) in map.groups() {
        let is_draining = |node: &NodeId| map.members[node].standing != Standing::Active;
        let draining = placement.holders().filter(is_draining).map(|node| Cause::Draining { node });
        for cause in survey.causes(group, placement).into_iter().chain(draining) {
            let groups = problems.entry(cause).or_default();
            groups.control |= group == GroupId::Control;
            groups.partitions.extend(group.partition());
        }
    }
    let problems = problems.into_iter().map(|(cause, groups)| Problem { cause, groups });
    Health { problems: problems.collect(), leaders: survey.leaders }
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

/// The nodes' answers, arranged by group.
struct Survey<'a> {
    replicas: BTreeMap<(GroupId, NodeId), &'a ReplicaStatus>,
    leaders: BTreeMap<GroupId, NodeId>,
    /// Of the nodes that answered.
    addresses: BTreeMap<NodeId, &'a str>,
}

impl<'a> Survey<'a> {
    fn new(map: &'a ClusterMap, answers: &'a [StatusAnswer]) -> Self {
        let (mut replicas, mut addresses) = (BTreeMap::new(), BTreeMap::new());
        for (node, answer) in answers {
            let Ok(answer) = answer else { continue };
            addresses.insert(*node, map.members[node].address.as_str());
            replicas.extend(answer.replicas.iter().map(|it| ((it.group, *node), it)));
        }
        let leaders = leaders(answers.iter().flat_map(|(_, answer)| answer).copied());
        Self { replicas, leaders, addresses }
    }

    fn causes(&self, group: GroupId, placement: &Placement) -> Vec<Cause> {
        let replica = |node: &NodeId| self.replicas.get(&(group, *node)).copied();
        let leader = self.leaders.get(&group).and_then(replica);
        let is_moving = !placement.leaving.is_empty();
        let (mut causes, mut missing) =
            (Vec::from_iter(is_moving.then_some(Cause::Moving)), Vec::new());
        for &node in &placement.replicas {
            match (self.addresses.get(&node), replica(&node)) {
                (None, _) => missing.push(node),
                // A newcomer is meant to be behind, while those who leave still hold the group.
                (Some(_), _) if is_moving && leader.is_some() => {}
                (Some(&address), Some(replica)) if !replica.waiting_for.is_empty() => {
                    missing.push(node);
                    let waiting_for = replica.waiting_for.clone();
                    causes.push(Cause::Waiting { node, address: address.into(), waiting_for });
                }
                (_, Some(replica)) if replica.restoring => causes.push(Cause::Restoring { node }),
                (_, Some(replica)) if !is_behind(node, replica, leader) => {
                    causes.extend(
                        (replica.missing_events > 0).then_some(Cause::MissingHistory { node }),
                    );
                }
                _ => causes.push(Cause::CatchingUp { node }),
            }
        }
        missing.sort_unstable();
        match leader {
            _ if 2 * missing.len() >= placement.replicas.len() => {
                causes.push(Cause::NoMajority { missing })
            }
            None => causes.push(Cause::NoLeader),
            Some(led) if led.oldest_intent > Some(INTENT_AGE_MAX) => causes.push(Cause::Undecided),
            Some(_) => {}
        }
        causes
    }
}

fn is_behind(node: NodeId, replica: &ReplicaStatus, leader: Option<&ReplicaStatus>) -> bool {
    leader.is_some_and(|leader| {
        let lag = leader.applied_index.saturating_sub(replica.applied_index);
        lag > LAG_ENTRIES_MAX || !leader.voters.contains(&node)
    })
}
