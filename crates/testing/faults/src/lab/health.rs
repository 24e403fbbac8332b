//! Asks the nodes how they are. This paces the faults, so that no more than a minority has ever
//! forgotten anything, and it finds what no client can see, such as a lock that is never freed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use kore_client::{Client, ClusterStatus};
use kore_control::{ClusterMap, GroupId};
use kore_health::ProblemCause;
use kore_local::Cluster;
use kore_model::{LogIndex, NodeId};
use kore_wire::{NodeStatus, ReplicaStatus};
use tokio::time::{sleep, timeout};

use super::{Lab, say};
use crate::node::Node;
use crate::wait;

/// Longer than the planner takes between one round of moves and the next.
const STILLNESS: Duration = Duration::from_secs(4);

type Groups = BTreeMap<GroupId, BTreeMap<NodeId, ReplicaStatus>>;

impl Lab {
    /// Waits until every replica has caught up and none is moving, and learns where they are.
    pub async fn expect_recovery(&mut self) -> Result<()> {
        if self.may_have_moved {
            let library = &self.load.clients.libraries[0];
            let map = wait::until("no replica is moving", || async {
                let before = library.describe().await?;
                sleep(STILLNESS).await;
                let map = library.describe().await?;
                let is_done = map.placements.iter().all(|placement| placement.leaving.is_empty());
                // Not the map's version, as the load creates streams all the time.
                let is_still = map.groups().eq(before.groups()) && map.members == before.members;
                ensure!(is_done && is_still, "the members or the placement are still changing");
                Ok(map)
            });
            self.replicas = placement(&*map.await?, &self.cluster);
            self.may_have_moved = false;
        }
        self.expect_catch_up().await
    }

    /// Waits until every group has all its voters, and each has what any had at the start.
    async fn expect_catch_up(&mut self) -> Result<()> {
        self.expect_catch_up_as(|_| {}).await
    }

    /// The same while the tier's store is away. A node may then miss the events whose objects it cannot
    /// look for, and no others.
    pub async fn expect_catch_up_without_store(&mut self) -> Result<()> {
        self.expect_catch_up_as(|status| {
            let missing: u64 = status.replicas.iter().map(|it| it.missing_events).sum();
            if status.tier.as_ref().is_some_and(|it| it.unverified_events == missing) {
                status.replicas.iter_mut().for_each(|it| it.missing_events = 0);
            }
        })
        .await
    }

    /// `adjust` changes each node's status before it is judged.
    async fn expect_catch_up_as(&mut self, adjust: fn(&mut NodeStatus)) -> Result<()> {
        let nodes = &self.load.clients.nodes;
        let recovery = async {
            let first = wait::until("every node answers", || groups(nodes)).await?;
            wait::until("every replica has caught up", || async {
                let mut statuses = try_join_all(nodes.iter().map(Node::status)).await?;
                statuses.iter_mut().for_each(adjust);
                let now = by_group(statuses);
                first.iter().try_for_each(|(group, then)| {
                    let target = then.values().map(|replica| replica.applied_index).max();
                    is_whole(
                        now.get(group).unwrap_or(&BTreeMap::new()),
                        target.unwrap_or(LogIndex(0)).0,
                    )
                })
            })
            .await
        };
        let recovered = recovery.await;
        self.cluster.check()?;
        say!(self, "  {}", if recovered.is_ok() { "recovered" } else { "NOT RECOVERED" });
        recovered
    }

    /// Waits until `kore cluster status` would say this.
    pub async fn expect_problem(&self, phrase: &str) -> Result<()> {
        let operator = self.operator()?;
        wait::until(phrase, || async {
            let problems = operator.status().await.health().problems;
            ensure!(problems.iter().any(|it| it.summary().contains(phrase)), "{problems:?}");
            Ok(())
        })
        .await
    }

    /// Waits until all the nodes are members, and any one of them could be stopped. It follows a
    /// recovery, so the operator clears the batches that this has torn.
    pub async fn expect_redundancy(&mut self) -> Result<()> {
        let (operator, nodes) = (self.operator()?, self.nodes());
        self.may_have_moved = true;
        wait::until("any node can be stopped", || async {
            let status = operator.status().await;
            let health = status.health();
            clear_if_torn(&operator, &status).await?;
            ensure!(status.members.len() == nodes && health.can_stop_any_node(), "{health:?}");
            Ok(())
        })
        .await
    }

    /// Only for a scenario that may lose writes. Otherwise what it tore would be a fault of the next.
    pub async fn clear_torn_batches(&self) -> Result<()> {
        let operator = self.operator()?;
        let clear = || async { clear_if_torn(&operator, &operator.status().await).await };
        wait::until("the torn batches are cleared", clear).await
    }

    /// A report of a torn batch is a fault, whether it is true or not.
    pub async fn expect_no_torn_batch(&self) -> Result<()> {
        let groups = wait::until("every node answers", || groups(&self.load.clients.nodes)).await?;
        let torn = groups.values().flat_map(BTreeMap::values).find(|it| it.torn_batches > 0);
        ensure!(torn.is_none(), "a replica reports torn batches: {torn:?}");
        Ok(())
    }

    pub async fn expect_no_probation(&self, nodes: &[usize]) -> Result<()> {
        let nodes = || nodes.iter().map(|&node| self.load.clients.nodes[node].status());
        wait::until("no replica is on probation", || async {
            let statuses = try_join_all(nodes()).await?;
            let found = statuses.iter().flat_map(|it| &it.replicas).find(|it| it.on_probation);
            ensure!(found.is_none(), "{found:?}");
            Ok(())
        })
        .await
    }

    /// Waits until all these nodes have opened their replicas, and one of those waits for a peer.
    pub async fn expect_to_wait(&self, nodes: &[usize]) -> Result<()> {
        let nodes = || nodes.iter().map(|&node| self.load.clients.nodes[node].status());
        wait::until("a replica waits for a peer", || async {
            let statuses = try_join_all(nodes()).await?;
            ensure!(statuses.iter().all(|it| !it.replicas.is_empty()), "a node is starting");
            let mut replicas = statuses.iter().flat_map(|it| &it.replicas);
            ensure!(replicas.any(|it| !it.waiting_for.is_empty()), "none does");
            Ok(())
        })
        .await
    }

    /// Returns the moment that the node says it waits for nobody, or after `span`.
    pub async fn catch_trusted(&self, node: usize, span: Duration) {
        let node = &self.load.clients.nodes[node];
        let is_trusted = |status: NodeStatus| {
            !status.replicas.is_empty() && status.replicas.iter().all(|r| r.waiting_for.is_empty())
        };
        let watch = async {
            while !node.status().await.is_ok_and(is_trusted) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        _ = timeout(span, watch).await;
    }

    /// With the load over, no batch may be left half done.
    pub async fn expect_rest(&self) -> Result<()> {
        wait::until("no intent or transaction record is left", || async {
            let groups = groups(&self.load.clients.nodes).await?;
            let busy = groups.values().flatten().find(|(_, r)| r.intents + r.records > 0);
            ensure!(busy.is_none(), "{busy:?}");
            Ok(())
        })
        .await
    }

    /// What each node says of itself, for whoever looks into a failure.
    pub async fn save_status(&self) -> Result<()> {
        let statuses = join_all(self.load.clients.nodes.iter().map(Node::status)).await;
        for (node, status) in statuses.into_iter().enumerate() {
            let text = match status {
                Ok(status) => {
                    status.replicas.iter().map(|replica| format!("{replica:?}\n")).collect()
                }
                Err(error) => format!("{error:#}\n"),
            };
            self.sh.write_file(self.cluster.log_file(node).with_extension("status"), text)?;
        }
        Ok(())
    }
}

/// The nodes that hold each partition.
pub fn placement(map: &ClusterMap, cluster: &Cluster) -> Vec<Vec<usize>> {
    let node_of = |member| cluster.node_at(&map.members[member].address);
    map.partitions()
        .map(|(_, placed)| placed.replicas.iter().filter_map(node_of).collect())
        .collect()
}

/// Fails if the status has torn batches, and clears them so that a later one need not.
async fn clear_if_torn(operator: &Client, status: &ClusterStatus) -> Result<()> {
    let problems = status.health().problems;
    let Some(torn) = problems.iter().find(|it| it.cause == ProblemCause::TornBatches) else {
        return Ok(());
    };
    operator.clear_torn_batches().await?;
    bail!("{torn:?}")
}

async fn groups(nodes: &[Node]) -> Result<Groups> {
    Ok(by_group(try_join_all(nodes.iter().map(Node::status)).await?))
}

fn by_group(statuses: Vec<NodeStatus>) -> Groups {
    let mut groups = Groups::new();
    for status in statuses {
        for replica in status.replicas {
            groups.entry(replica.group).or_default().insert(status.node, replica);
        }
    }
    groups
}

fn is_whole(replicas: &BTreeMap<NodeId, ReplicaStatus>, target: u64) -> Result<()> {
    let holders: BTreeSet<&NodeId> = replicas.keys().collect();
    for (node, replica) in replicas {
        let is_sound = replica.voters.iter().collect::<BTreeSet<_>>() == holders
            && replica.learners.is_empty()
            && replica.waiting_for.is_empty()
            && !replica.restoring
            && replica.missing_events == 0
            && replica.leader.is_some()
            && replica.applied_index >= LogIndex(target);
        ensure!(
            is_sound,
            "member {node}, of {holders:?}, has yet to settle at {target}: {replica:?}"
        );
    }
    Ok(())
}
