//! A cluster at a glance: a line for each node, and one for each kind of trouble.

use std::fmt;

use kore_client::{ClusterStatus, MemberStatus, NodeStatus, ReplicaStatus};
use kore_control::GroupId;
use kore_model::NodeId;
use serde::Serialize;

use super::problem::{self, Problem};
use crate::output::{columns, count, or_dash};

#[derive(Serialize)]
pub struct Health {
    cluster: String,
    healthy: bool,
    partitions: u32,
    control_leader: Option<NodeId>,
    nodes: Vec<Node>,
    problems: Vec<Problem>,
}

/// The figures are those of a node that answered.
#[derive(Serialize)]
struct Node {
    node: NodeId,
    address: String,
    state: &'static str,
    replicas: Option<usize>,
    leads: Option<usize>,
    keys: Option<u64>,
    intents: Option<u64>,
}

impl Health {
    pub fn of(status: &ClusterStatus) -> Self {
        let (leaders, problems) = (status.leaders(), problem::find(status));
        let leads = |node| {
            let led = leaders.iter().filter(|&(_, &leader)| leader == node);
            led.filter_map(|(group, _)| group.partition()).count()
        };
        let node = |member: &MemberStatus| Node::of(member, leads(member.node));
        Self {
            cluster: status.map.cluster.to_string(),
            healthy: problems.is_empty(),
            partitions: status.map.settings.partitions,
            control_leader: leaders.get(&GroupId::Control).copied(),
            nodes: status.members.iter().map(node).collect(),
            problems,
        }
    }
}

impl Node {
    fn of(member: &MemberStatus, leads: usize) -> Self {
        let status = member.status.as_ref().ok();
        let waits = |replica: &ReplicaStatus| !replica.waiting_for.is_empty();
        let state = match status {
            None => "unreachable",
            Some(status) if status.replicas.iter().any(waits) => "waiting",
            Some(_) => "up",
        };
        Self {
            node: member.node,
            address: member.address.clone(),
            state,
            replicas: status.map(|status| partitions(status).count()),
            leads: status.map(|_| leads),
            keys: status.map(|status| partitions(status).map(|replica| replica.keys).sum()),
            intents: status.map(|status| partitions(status).map(|replica| replica.intents).sum()),
        }
    }

    fn row(&self) -> [String; 7] {
        [
            self.node.to_string(),
            self.address.clone(),
            self.state.into(),
            or_dash(self.replicas),
            or_dash(self.leads),
            or_dash(self.keys),
            or_dash(self.intents),
        ]
    }
}

fn partitions(status: &NodeStatus) -> impl Iterator<Item = &ReplicaStatus> {
    status.replicas.iter().filter(|replica| replica.group != GroupId::Control)
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.healthy { "healthy" } else { "UNHEALTHY" };
        let nodes = count(self.nodes.len(), "node");
        let partitions = count(self.partitions as usize, "partition");
        write!(f, "Cluster {} is {verdict}: {nodes}, {partitions}", self.cluster)?;
        if let Some(node) = self.control_leader {
            write!(f, ", control group led by node {node}")?;
        }
        writeln!(f, ".\n")?;
        let heading = ["NODE", "ADDRESS", "STATE", "REPLICAS", "LEADS", "KEYS", "INTENTS"];
        columns(f, heading, self.nodes.iter().map(Node::row))?;
        if !self.healthy {
            writeln!(f)?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "- {problem}"))
    }
}
