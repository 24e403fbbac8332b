//! What is wrong with a cluster, worst first. Groups that share a cause share a line, so that the
//! list stays short with thousands of partitions.

use std::collections::BTreeMap;
use std::fmt::{self, Display};
use std::time::Duration;

use kore_client::{ClusterStatus, ReplicaStatus};
use kore_control::GroupId;
use kore_model::{NodeId, PartitionId};
use serde::Serialize;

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
    Forming { nodes_needed: u32 },
    NoMajority { missing: Vec<NodeId> },
    NoLeader,
    Waiting { node: NodeId, address: String, waiting_for: Vec<NodeId> },
    Unreachable { node: NodeId, why: String },
    Undecided,
    CatchingUp { node: NodeId },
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
    for member in &status.members {
        if let Err(error) = &member.status {
            let cause = Cause::Unreachable { node: member.node, why: error.to_string() };
            problems.entry(cause).or_default();
        }
    }
    let partitions = (0..).map(PartitionId).map(GroupId::from).zip(&status.map.partitions);
    for (group, placement) in partitions.chain([(GroupId::Control, &status.map.control)]) {
        for cause in survey.causes(group, &placement.replicas) {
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

    fn causes(&self, group: GroupId, placed: &[NodeId]) -> Vec<Cause> {
        let replica = |node: &NodeId| self.replicas.get(&(group, *node)).copied();
        let leader = self.leaders.get(&group).and_then(replica);
        let (mut causes, mut missing) = (Vec::new(), Vec::new());
        for &node in placed {
            match (self.addresses.get(&node), replica(&node)) {
                (None, _) => missing.push(node),
                (Some(&address), Some(replica)) if !replica.waiting_for.is_empty() => {
                    missing.push(node);
                    let waiting_for = replica.waiting_for.clone();
                    causes.push(Cause::Waiting { node, address: address.into(), waiting_for });
                }
                (Some(_), Some(replica)) if !is_behind(node, replica, leader) => {}
                (Some(_), _) => causes.push(Cause::CatchingUp { node }),
            }
        }
        missing.sort_unstable();
        match leader {
            _ if 2 * missing.len() >= placed.len() => causes.push(Cause::NoMajority { missing }),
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
            Cause::Unreachable { node, why } => write!(f, "Node {node} is unreachable: {why}."),
            Cause::Undecided => {
                write!(f, "Undecided batches hold keys in {groups}.\n  ")?;
                write!(f, "They settle by themselves once their home partitions have a majority.")
            }
            Cause::CatchingUp { node } => write!(f, "Node {node} is catching up in {groups}."),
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

fn nodes(nodes: &[NodeId]) -> String {
    format!("{} {}", if nodes.len() == 1 { "node" } else { "nodes" }, list(nodes))
}

fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}
