//! `kore cluster status`: a line for each node, and one for each kind of problem. A large
//! cluster gets a line for each rack instead, and only the first few problems of each kind.

use std::collections::BTreeMap;
use std::fmt;
use std::mem::discriminant;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use kore_client::{ClusterStatus, MemberStatus, NodeStatus, ReplicaStatus, ResourceUsage};
use kore_control::{ClusterMap, ClusterMember, GroupId, NodeState};
use kore_health::{Problem, ProblemCause};
use kore_model::NodeId;
use serde::Serialize;

use crate::connection::Connection;
use crate::failure::{Failure, Kind};
use crate::output::{Output, columns, count, or_dash};
use crate::stream::gaps::{self, Gaps};

const POLL: Duration = Duration::from_millis(250);
const POLL_PER_NODE: Duration = Duration::from_millis(2);
/// How many problems of one kind a summary shows.
const ALIKE_SHOWN: usize = 3;
/// Each takes a socket, and a thousand would pass the usual limit on open files.
const EMPTY_ASKED_MAX: usize = 256;

/// Prints the status once the cluster is healthy or `wait` is over, and fails unless it is healthy.
/// The nodes and racks in `except` may be unreachable.
pub async fn show(
    connection: &Connection,
    wait: Duration,
    all: bool,
    except: &[String],
    output: Output,
) -> Result<(), Failure> {
    let began = Instant::now();
    let health = loop {
        let is_last = began.elapsed() >= wait;
        let asked = async {
            let client = connection.open().await?;
            super::status(&client).await.map(|status| (client, status))
        };
        match asked.await {
            Ok((client, status)) => {
                let mut health = Health::of(&status, all);
                health.check_names(except)?;
                if health.worst_fault(except).is_none() || is_last {
                    let is_lacking = |it: &&Problem| it.cause == ProblemCause::IncompleteHistory;
                    if let Some(Problem { groups, .. }) = health.problems.iter().find(is_lacking) {
                        // Only an admin may ask. For others, the problem names the partitions.
                        let found = gaps::find(&client, &status.map, &groups.partitions).await;
                        health.gaps = found.unwrap_or_default().open;
                    }
                    health.explain_empty_directories(connection).await;
                    break health;
                }
                tokio::time::sleep(POLL_PER_NODE * health.nodes.len() as u32).await;
            }
            Err(failure) if is_last => return Err(failure),
            Err(_) => {}
        }
        tokio::time::sleep(POLL).await;
    };
    let printed = output.print(&health);
    // Health is checked first, so that a closed stdout, as under `head`, cannot make this a pass.
    match health.worst_fault(except) {
        None => Ok(printed?),
        Some(worst) => Err(Failure::new(Kind::Failed, "the cluster is not healthy")
            .advise(worst.summary())
            .after_result()),
    }
}

#[derive(Serialize)]
pub struct Health {
    cluster: String,
    healthy: bool,
    /// The same as `healthy`, unless the cluster is set up with fewer than three replicas.
    can_stop_any_node: bool,
    partitions: u32,
    raft_groups: u32,
    control_leader: Option<NodeId>,
    nodes: Vec<Node>,
    problems: Vec<Problem>,
    #[serde(flatten)]
    gaps: Gaps,
    #[serde(skip_serializing_if = "Option::is_none")]
    tier: Option<TierTotals>,
    #[serde(skip)]
    is_summary: bool,
}

/// One row of the status. Its figures are `None` if the node did not answer.
#[derive(Serialize)]
struct Node {
    node: NodeId,
    address: String,
    rack: String,
    state: &'static str,
    replicas: Option<usize>,
    leads: Option<usize>,
    keys: Option<u64>,
    intents: Option<u64>,
    memory: Option<ResourceUsage>,
    disk: Option<ResourceUsage>,
}

/// What is in the tier, as far as the leaders that answered know.
#[derive(Default, Serialize)]
struct TierTotals {
    objects: u64,
    stored_bytes: u64,
    pending_bytes: u64,
}

impl TierTotals {
    fn of(status: &ClusterStatus) -> Self {
        let tiers = status.members.iter().filter_map(|it| it.status.as_ref().ok()?.tier.as_ref());
        tiers.fold(Self::default(), |sum, tier| Self {
            objects: sum.objects + tier.objects,
            stored_bytes: sum.stored_bytes + tier.stored_bytes,
            pending_bytes: sum.pending_bytes + tier.pending_bytes,
        })
    }
}

impl fmt::Display for TierTotals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [stored, pending] = [self.stored_bytes, self.pending_bytes].map(ByteSize);
        write!(f, "The tier has {stored} in {} objects, and {pending} has yet to go.", self.objects)
    }
}

impl Health {
    pub fn of(status: &ClusterStatus, all: bool) -> Self {
        let health = status.health();
        let leaders = &health.leaders;
        let mut led = BTreeMap::<NodeId, usize>::new();
        for (&group, &leader) in leaders {
            *led.entry(leader).or_default() += status.map.partitions_of(group).count();
        }
        let leads = |node| led.get(&node).copied().unwrap_or(0);
        let node = |member: &MemberStatus| Node::of(member, &status.map, leads(member.node));
        Self {
            cluster: status.map.cluster.to_string(),
            healthy: health.is_healthy(),
            can_stop_any_node: health.can_stop_any_node(),
            partitions: status.map.settings.partitions,
            raft_groups: status.map.layout().group_count(),
            control_leader: leaders.get(&GroupId::Control).copied(),
            nodes: status.members.iter().map(node).collect(),
            problems: health.problems,
            gaps: Gaps::default(),
            tier: status.map.tier.map(|_| TierTotals::of(status)),
            is_summary: status.map.is_large() && !all,
        }
    }

    fn check_names(&self, names: &[String]) -> Result<(), Failure> {
        match names.iter().find(|name| !self.nodes.iter().any(|it| it.is_named(name))) {
            Some(name) => {
                Err(Failure::new(Kind::Malformed, format!("no node or rack is named `{name}`")))
            }
            None => Ok(()),
        }
    }

    fn worst_fault(&self, except: &[String]) -> Option<&Problem> {
        let excused = || self.nodes.iter().filter(|it| except.iter().any(|name| it.is_named(name)));
        self.problems.iter().find(|problem| match problem.cause {
            ProblemCause::Unreachable { node, .. } if excused().any(|it| it.node == node) => false,
            _ => problem.is_fault(),
        })
    }

    /// Asks at the addresses of the nodes that did not answer whether an empty directory waits there.
    async fn explain_empty_directories(&mut self, connection: &Connection) {
        let silent = self.nodes.iter().filter(|it| it.replicas.is_none()).take(EMPTY_ASKED_MAX);
        let addresses = Vec::from_iter(silent.map(|it| it.address.clone()));
        let empty = BTreeMap::from_iter(connection.empty_nodes(&addresses).await);
        for row in self.nodes.iter_mut().filter(|it| empty.contains_key(&it.address)) {
            row.state = "empty";
            for problem in &mut self.problems {
                if let ProblemCause::Unreachable { node, why, .. } = &mut problem.cause
                    && *node == row.node
                {
                    *why = format!(
                        "an empty directory runs at its address.\n  If its volume is only late, \
                         mount that. If its disk is gone, run `kore cluster replace {node}`"
                    );
                }
            }
        }
    }

    fn summarize(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut racks = BTreeMap::<&str, Vec<&Node>>::new();
        self.nodes.iter().for_each(|node| racks.entry(&node.rack).or_default().push(node));
        let heading = [
            "RACK",
            "NODES",
            "UP",
            "UNREACHABLE",
            "REPLICAS",
            "LEADS",
            "KEYS",
            "MOST MEMORY",
            "MOST DISK",
        ];
        columns(f, heading, racks.iter().map(|(rack, nodes)| rack_row(rack, nodes)))?;
        writeln!(f)?;
        for alike in self.problems.chunk_by(|a, b| discriminant(&a.cause) == discriminant(&b.cause))
        {
            alike.iter().take(ALIKE_SHOWN).try_for_each(|problem| writeln!(f, "- {problem}"))?;
            if alike.len() > ALIKE_SHOWN {
                writeln!(f, "- And {} more of that kind.", alike.len() - ALIKE_SHOWN)?;
            }
        }
        writeln!(f, "Add --all for every node and problem.")
    }
}

fn rack_row(rack: &str, nodes: &[&Node]) -> [String; 9] {
    let in_state = |state| nodes.iter().filter(|it| it.state == state).count().to_string();
    let sum = |of: fn(&Node) -> Option<usize>| nodes.iter().filter_map(|it| of(it)).sum::<usize>();
    let fullest = |of: fn(&Node) -> Option<ResourceUsage>| {
        let fill = |it: &ResourceUsage| it.used as f64 / it.limit as f64;
        let all = nodes.iter().filter_map(|it| of(it));
        or_dash(all.max_by(|a, b| fill(a).total_cmp(&fill(b))).map(share))
    };
    [
        or_dash(Some(rack).filter(|rack| !rack.is_empty())),
        nodes.len().to_string(),
        in_state("up"),
        in_state("unreachable"),
        sum(|it| it.replicas).to_string(),
        sum(|it| it.leads).to_string(),
        nodes.iter().filter_map(|it| it.keys).sum::<u64>().to_string(),
        fullest(|it| it.memory),
        fullest(|it| it.disk),
    ]
}

impl Node {
    fn of(member: &MemberStatus, map: &ClusterMap, leads: usize) -> Self {
        let ClusterMember { rack, state, .. } = &map.members[&member.node];
        let held = |replica: &ReplicaStatus| map.partitions_of(replica.group);
        let status = member.status.as_ref().ok();
        let waits = |replica: &ReplicaStatus| !replica.waiting_for.is_empty();
        let state = match status {
            None => "unreachable",
            Some(status) if status.replicas.iter().any(waits) => "waiting",
            Some(_) if *state == NodeState::Draining => "draining",
            Some(_) if *state == NodeState::Removing => "removing",
            Some(_) => "up",
        };
        Self {
            node: member.node,
            address: member.address.clone(),
            rack: rack.clone(),
            state,
            replicas: status.map(|status| status.replicas.iter().flat_map(held).count()),
            leads: status.map(|_| leads),
            keys: status.map(|status| data_replicas(status).map(|replica| replica.keys).sum()),
            intents: status
                .map(|status| data_replicas(status).map(|replica| replica.intents).sum()),
            memory: status.map(|status| status.memory),
            disk: status.map(|status| status.disk),
        }
    }

    /// Whether this is its number, its address or its rack.
    fn is_named(&self, name: &str) -> bool {
        !name.is_empty()
            && [&self.node.to_string(), &self.address, &self.rack].iter().any(|it| *it == name)
    }

    fn row(&self) -> [String; 10] {
        [
            self.node.to_string(),
            self.address.clone(),
            or_dash(Some(&self.rack).filter(|rack| !rack.is_empty())),
            self.state.into(),
            or_dash(self.replicas),
            or_dash(self.leads),
            or_dash(self.keys),
            or_dash(self.intents),
            or_dash(self.memory.map(share)),
            or_dash(self.disk.map(share)),
        ]
    }
}

fn share(ResourceUsage { used, limit, .. }: ResourceUsage) -> String {
    format!("{} of {}", ByteSize(used), ByteSize(limit))
}

fn data_replicas(status: &NodeStatus) -> impl Iterator<Item = &ReplicaStatus> {
    status.replicas.iter().filter(|replica| replica.group != GroupId::Control)
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = if self.healthy { "healthy" } else { "UNHEALTHY" };
        let nodes = count(self.nodes.len(), "node");
        let partitions = count(self.partitions as usize, "partition");
        write!(f, "Cluster {} is {verdict}: {nodes}, {partitions}", self.cluster)?;
        if self.raft_groups < self.partitions {
            write!(f, " in {}", count(self.raft_groups as usize, "Raft group"))?;
        }
        if let Some(node) = self.control_leader {
            write!(f, ", control group led by node {node}")?;
        }
        writeln!(f, ".\n")?;
        if self.is_summary {
            return self.summarize(f);
        }
        let heading = [
            "NODE", "ADDRESS", "RACK", "STATE", "REPLICAS", "LEADS", "KEYS", "INTENTS", "MEMORY",
            "DISK",
        ];
        columns(f, heading, self.nodes.iter().map(Node::row))?;
        self.tier.iter().try_for_each(|tier| writeln!(f, "\n{tier}"))?;
        if !self.problems.is_empty() {
            writeln!(f)?;
        }
        self.problems.iter().try_for_each(|problem| writeln!(f, "- {problem}"))?;
        if !self.gaps.gaps.is_empty() {
            write!(f, "\nNo replica has these events:\n\n{}", self.gaps)?;
        }
        Ok(())
    }
}
