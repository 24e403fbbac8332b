//! Draining and removing nodes, and choosing the control group's voters.
//!
//! Each command makes one change to the cluster map, and the planner then moves the replicas. The
//! command only watches that, so it can be interrupted and repeated.

use std::fmt;
use std::time::{Duration, Instant};

use kore_client::{Client, ClusterStatus, Error};
use kore_control::{ClusterMap, GroupId, NodeState};
use kore_health::nodes;
use kore_model::NodeId;
use kore_progress::Progress;
use serde::Serialize;

use crate::failure::{CHECK_NODES, Failure, Kind};
use crate::output::{Output, count};

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Target {
    /// Its number or its address, as `kore cluster status` gives them
    node: String,
    /// Return at once, and let the replicas move meanwhile
    #[arg(long)]
    no_wait: bool,
}

#[derive(Serialize)]
struct Changed {
    node: NodeId,
    #[serde(rename = "standing")]
    state: NodeState,
    replicas: usize,
}

#[derive(Serialize)]
struct Voters {
    voters: Vec<NodeId>,
    chosen_by_operator: bool,
}

impl Target {
    pub async fn set_state(
        self,
        state: NodeState,
        client: &Client,
        output: Output,
    ) -> Result<(), Failure> {
        let map = client.describe().await?;
        let node = find(&map, &self.node)?;
        if state != NodeState::Removing || !map.is_retired(node) || map.is_replaced(node) {
            client.set_node_state(node, state).await.map_err(failure)?;
        }
        // If the node's disk is replaced meanwhile, its successor goes on with the move.
        let at_its_place = |map: &ClusterMap| {
            let successor = map.nodes().find(|(_, it)| it.address == map.members[&node].address);
            successor.filter(|_| map.is_replaced(node)).map_or(node, |(id, _)| id)
        };
        let held = |map: &ClusterMap| {
            let node = at_its_place(map);
            map.groups().filter(|(_, it)| it.is_held_by(node)).count()
        };
        if !self.no_wait && state != NodeState::Active {
            let left = |map: &ClusterMap| {
                let is_done = state == NodeState::Draining && held(map) == 0;
                (map.members[&at_its_place(map)].state == state && !is_done).then(|| held(map))
            };
            watch(client, left).await;
        }
        let map = client.map();
        let node = at_its_place(&map);
        let state = map.members[&node].state;
        Ok(output.print(&Changed { node, state, replicas: held(&map) })?)
    }
}

/// Shows the control group's voters, after setting them to `choice`. An empty choice leaves them to
/// the planner.
pub async fn voters(
    choice: Option<Vec<String>>,
    client: &Client,
    output: Output,
) -> Result<(), Failure> {
    let map = client.describe().await?;
    if let Some(names) = choice {
        let voters = names.iter().map(|name| find(&map, name)).collect::<Result<_, _>>()?;
        client.choose_voters(voters).await.map_err(failure)?;
        watch(client, |map| Some(map.control.leaving.len()).filter(|&left| left > 0)).await;
    }
    let map = client.map();
    let voters = map.control.replicas.clone();
    Ok(output.print(&Voters { voters, chosen_by_operator: map.voters_are_chosen })?)
}

pub fn find(map: &ClusterMap, name: &str) -> Result<NodeId, Failure> {
    let at_address = || map.nodes().find(|(_, it)| it.address == name).map(|(node, _)| node);
    name.parse().ok().map(NodeId).or_else(at_address).ok_or_else(|| {
        Failure::new(Kind::NotAttempted, format!("the cluster has no node at `{name}`"))
            .advise("Nothing was changed.")
            .advise(CHECK_NODES)
    })
}

pub fn failure(error: Error) -> Failure {
    match error {
        Error::Unknown(unknown_outcome) => Failure::new(Kind::Unknown, unknown_outcome)
            .advise("The change may or may not have been made. It is safe to repeat.")
            .advise(CHECK_NODES),
        other => other.into(),
    }
}

/// Shows progress for as long as `left` gives the replicas that have yet to move.
async fn watch(client: &Client, left: impl Fn(&ClusterMap) -> Option<usize>) {
    let (progress, began, mut all) = (Progress::new(), Instant::now(), 0);
    loop {
        let status = client.status().await;
        let Some(left) = left(&status.map) else { return };
        all = left.max(all);
        let done = all - left;
        progress.show(done as u64, all as u64, || {
            let pace = pace(done, left, began.elapsed());
            format!("{done} of {} moved{pace}{}", count(all, "replica"), backlog(&status))
        });
        tokio::time::sleep(POLL).await;
    }
}

fn pace(done: usize, left: usize, spent: Duration) -> String {
    if done == 0 {
        return String::new();
    }
    let rate = done as f64 / spent.as_secs_f64();
    let time_left = Duration::from_secs((left as f64 / rate).ceil() as u64);
    format!(", {rate:.1} a second, about {} left", humantime::format_duration(time_left))
}

/// Describes the work in progress, so that a slow move looks different from a stuck one.
fn backlog(status: &ClusterStatus) -> String {
    let answers = status.members.iter().flat_map(|member| &member.status);
    let replicas = answers.flat_map(|it| &it.replicas).filter(|it| it.group != GroupId::Control);
    let restoring = replicas.clone().filter(|replica| replica.restoring).count();
    let events: u64 = replicas.map(|replica| replica.missing_events).sum();
    let moving = status.map.groups().filter(|(_, it)| !it.leaving.is_empty()).count();
    format!("; {moving} under way, {restoring} restoring, {events} events to copy")
}

impl fmt::Display for Changed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (node, replicas) = (self.node, count(self.replicas, "replica"));
        match self.state {
            NodeState::Active => writeln!(f, "node {node} takes replicas again"),
            NodeState::Draining if self.replicas == 0 => writeln!(f, "node {node} is drained"),
            NodeState::Draining => writeln!(f, "node {node} is draining, with {replicas} left"),
            NodeState::Removing => {
                writeln!(f, "node {node} is being removed, with {replicas} left")
            }
            NodeState::Retired => writeln!(f, "node {node} is removed"),
        }
    }
}

impl fmt::Display for Voters {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let chooser = if self.chosen_by_operator { "an operator" } else { "the cluster" };
        writeln!(f, "the control group is on {}, chosen by {chooser}", nodes(&self.voters))
    }
}
