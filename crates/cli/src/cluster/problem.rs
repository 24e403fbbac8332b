//! What is wrong with a cluster or under way in it, worst first. Groups that share a cause share a
//! line, so that the list stays short with thousands of partitions.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

use kore_client::{ClusterStatus, ReplicaStatus};
use kore_control::{GroupId, Placement, Standing};
use kore_model::{NodeId, PartitionId, Resource};
use serde::Serialize;

use super::fate::Fate;
use crate::output::count;

/// Recovery looks into an intent after about 100 ms, so one of this age is stuck.
const INTENT_AGE_MAX: Duration = Duration::from_secs(2);
/// Further behind its leader than a burst of writes would explain.
const LAG_ENTRIES_MAX: u64 = 10_000;
const PARTITIONS_NAMED: usize = 6;

#[derive(Debug, PartialEq, Serialize)]
pub struct Problem {
    #[serde(flatten)]
    cause: Cause,
    #[serde(flatten)]
    groups: Groups,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Cause {
    Forming {
        nodes_needed: u32,
    },
    NoMajority {
        missing: Vec<NodeId>,
    },
    NoLeader,
    Waiting {
        node: NodeId,
        address: String,
        waiting_for: Vec<NodeId>,
    },
    Unreachable {
        node: NodeId,
        why: String,
        #[serde(flatten)]
        fate: Fate,
    },
    NearLimit {
        node: NodeId,
        resource: Resource,
    },
    Undecided,
    Restoring {
        node: NodeId,
    },
    CatchingUp {
        node: NodeId,
    },
    MissingHistory {
        node: NodeId,
    },
    Draining {
        node: NodeId,
    },
    Moving,
}

#[derive(Debug, Default, PartialEq, Serialize)]
struct Groups {
    control: bool,
    partitions: Vec<PartitionId>,
}

pub fn find(status: &ClusterStatus) -> Vec<Problem> {
    let survey = Survey::new(status);
    let mut problems: BTreeMap<Cause, Groups> = BTreeMap::new();
    if !status.map.is_formed() {
        problems.entry(Cause::Forming { nodes_needed: status.map.settings.nodes }).or_default();
    }
    for answer in status.members.iter().flat_map(|member| &member.status) {
        let gauges = [(Resource::Memory, answer.memory), (Resource::Disk, answer.disk)];
        for (resource, _) in gauges.into_iter().filter(|(_, gauge)| gauge.is_near) {
            problems.entry(Cause::NearLimit { node: answer.node, resource }).or_default();
        }
    }
    for member in &status.members {
        if let Err(error) = &member.status {
            let (node, why) = (member.node, error.to_string());
            let cause = Cause::Unreachable { node, why, fate: Fate::of(node, &status.map) };
            problems.entry(cause).or_default();
        }
    }
    for (group, placement) in status.map.groups() {
        let is_draining = |node: &NodeId| status.map.members[node].standing != Standing::Active;
        let draining = placement.holders().filter(is_draining).map(|node| Cause::Draining { node });
        for cause in survey.causes(group, placement).into_iter().chain(draining) {
            let groups = problems.entry(cause).or_default();
            groups.control |= group == GroupId::Control;
            groups.partitions.extend(group.partition());
        }
    }
    problems.into_iter().map(|(cause, groups)| Problem { cause, groups }).collect()
}

/// The nodes' answers, arranged by group.
struct Survey<'a> {
    replicas: BTreeMap<(GroupId, NodeId), &'a ReplicaStatus>,
    leaders: BTreeMap<GroupId, NodeId>,
    /// Of the nodes that answered.
    addresses: BTreeMap<NodeId, &'a str>,
}

impl<'a> Survey<'a> {
    fn new(status: &'a ClusterStatus) -> Self {
        let (mut replicas, mut addresses) = (BTreeMap::new(), BTreeMap::new());
        for member in &status.members {
            let Ok(answer) = &member.status else { continue };
            addresses.insert(member.node, member.address.as_str());
            replicas.extend(answer.replicas.iter().map(|it| ((it.group, member.node), it)));
        }
        Self { replicas, leaders: status.leaders(), addresses }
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

impl Problem {
    /// The others are things that the cluster is meant to do.
    pub fn is_fault(&self) -> bool {
        use Cause::{Draining, Moving, Unreachable};
        !matches!(self.cause, Draining { .. } | Moving | Unreachable { fate: Fate::Replaced, .. })
    }
}

impl Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = &self.groups;
        match &self.cause {
            Cause::Forming { nodes_needed } => {
                write!(f, "No partition is placed until {nodes_needed} nodes have joined.")
            }
            Cause::NoMajority { missing } => {
                write!(f, "No majority in {groups}.\n  ")?;
                write!(f, "Requests there wait for the return of {}.", nodes(missing))
            }
            Cause::NoLeader => {
                write!(f, "No leader in {groups}.\n  ")?;
                write!(f, "If this lasts, check that the nodes can reach each other.")
            }
            Cause::Waiting { node, address, waiting_for } => {
                writeln!(f, "Node {node} waits to hear from {}, in {groups}.", nodes(waiting_for))?;
                writeln!(
                    f,
                    "  It has restarted, and cannot tell that its disk is not an old copy."
                )?;
                write!(f, "  Start what it waits for, or see `kore cluster trust-disk {address}`.")
            }
            Cause::Unreachable { node, why, fate } => {
                write!(f, "Node {node} is unreachable: {why}.\n  {fate}")
            }
            Cause::NearLimit { node, resource } => {
                write!(
                    f,
                    "Node {node} is near its {resource} limit, so new data may be refused.\n  "
                )?;
                write!(f, "Delete or drop data, add nodes, or raise its --{resource}-limit.")
            }
            Cause::Undecided => {
                write!(f, "Undecided batches hold keys in {groups}.\n  ")?;
                write!(f, "They settle by themselves once their home partitions have a majority.")
            }
            Cause::CatchingUp { node } => write!(f, "Node {node} is catching up in {groups}."),
            Cause::Restoring { node } => {
                write!(f, "Node {node} is fetching the table from its peers, in {groups}.")
            }
            Cause::MissingHistory { node } => {
                write!(f, "Node {node} is fetching old events from its peers, in {groups}.")
            }
            Cause::Draining { node } => write!(f, "Node {node} has yet to give up {groups}."),
            Cause::Moving => write!(f, "Replicas are moving in {groups}."),
        }
    }
}

impl Display for Groups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.partitions.is_empty() {
            let named = &self.partitions[..self.partitions.len().min(PARTITIONS_NAMED)];
            let more = if named.len() < self.partitions.len() { ", ..." } else { "" };
            write!(f, "{} ({}{more})", count(self.partitions.len(), "partition"), list(named))?;
            f.write_str(if self.control { " and " } else { "" })?;
        }
        f.write_str(if self.control { "the control group" } else { "" })
    }
}

pub fn nodes(nodes: &[NodeId]) -> String {
    format!("{} {}", if nodes.len() == 1 { "node" } else { "nodes" }, list(nodes))
}

fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
