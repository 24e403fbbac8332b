//! Runs the [`Planner`] for as long as this node leads the control group. See
//! `journal/placement.md`.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use kore_client::Client;
use kore_control::{
    ClusterMap, GroupId, MetadataChange, MetadataProposal, Planner, ReplicaReports,
};
use kore_model::{NodeId, Response};
use kore_node::Job;
use kore_wire::NodeStatus;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::os::clock;
use crate::shared::inbox::RequestCost;
use crate::shared::node::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// The time between the polls of two nodes. A large cluster's rounds take longer, so the cost to this
/// node stays the same. Polled all at once, its nodes would time out on our one busy core.
const POLL_GAP: Duration = Duration::from_millis(5);
/// The time allowed for a node's report, and for a metadata change. A change that fails is planned
/// again.
const TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<Node>) {
    let client = node.security.client().timeout(TIMEOUT).with_map(node.view.map());
    let mut planner = Planner::default();
    loop {
        sleep(PERIOD).await;
        if node.view.leader(GroupId::Control) != Some(node.id) {
            planner = Planner::default();
            continue;
        }
        let map = node.view.map();
        let statuses = poll(&client, &map, map.ring.clone()).await;
        planner.set_capacities(statuses.iter().map(|(node, it)| (*node, it.capacity())).collect());
        let reports = reports_of(statuses);
        // A large cluster's plan can take a tenth of a second, and consumers share this runtime.
        let plan = || planner.plan(clock::instant(), node.view.now(), &map, &reports);
        // A leaving replica may have the only copy of events that were deleted since a backup's cut. But
        // the repair that a silent node needs must not wait.
        let awaits_backup =
            node.events.is_backup_running(node.view.time().0) && reports.len() == map.ring.len();
        let mut changes = tokio::task::block_in_place(plan);
        if awaits_backup {
            changes.retain_mut(may_run_during_backup);
        }
        for change in changes {
            log(&change, &map);
            let job = Job::alter_cluster(MetadataProposal::new(rand::random(), change));
            match node.run(job, RequestCost::of(0), clock::instant() + TIMEOUT).await {
                Response::Changed { .. } => {}
                response => debug!(?response, "a change to the map failed"),
            }
        }
    }
}

/// Leaves out what must wait for a backup, and returns whether anything is left. The control group stays
/// where it is, because a node that has just joined may not have heard of the backup.
fn may_run_during_backup(change: &mut MetadataChange) -> bool {
    match change {
        MetadataChange::FinishMoves(moves) => {
            moves.retain(|(group, _)| *group == GroupId::Control);
            !moves.is_empty()
        }
        MetadataChange::StartMoves(moves) => {
            moves.retain(|it| it.group != GroupId::Control);
            !moves.is_empty()
        }
        _ => true,
    }
}

pub async fn collect_reports(
    client: &Client,
    map: &ClusterMap,
    nodes: Vec<NodeId>,
) -> ReplicaReports {
    reports_of(poll(client, map, nodes).await)
}

fn reports_of(statuses: Vec<(NodeId, NodeStatus)>) -> ReplicaReports {
    statuses.into_iter().map(|(node, status)| (node, status.conditions())).collect()
}

async fn poll(client: &Client, map: &ClusterMap, nodes: Vec<NodeId>) -> Vec<(NodeId, NodeStatus)> {
    let gap = if map.is_large() { POLL_GAP } else { Duration::ZERO };
    let ask = async |(node, nth): (NodeId, u32)| {
        sleep(gap * nth).await;
        Some((node, client.direct_member_status(map, node).await.ok()?))
    };
    let questions: Vec<_> = nodes.into_iter().zip(0..).map(ask).collect();
    join_all(questions).await.into_iter().flatten().collect()
}

fn log(change: &MetadataChange, map: &ClusterMap) {
    match change {
        MetadataChange::RecordLiveness(changes) => {
            for (node, since) in changes {
                match since {
                    Some(_) if map.is_silent(*node) => info!(%node, "a silent node gets more time"),
                    Some(_) => warn!(%node, "a node has fallen silent"),
                    None => info!(%node, "a silent node is back"),
                }
            }
        }
        MetadataChange::StartMoves(moves) => {
            info!(groups = moves.len(), "moving replicas or leaders")
        }
        MetadataChange::FinishMoves(groups) => info!(groups = groups.len(), "finished moving"),
        other => info!(change = ?other, "changing the map"),
    }
}
