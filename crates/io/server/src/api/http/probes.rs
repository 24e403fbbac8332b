//! The liveness and readiness probes. They judge this node alone, and contact no other.
//!
//! A fault elsewhere must fail none but the strict one, which routes no client. An orchestrator would then restart healthy nodes, or take
//! them all out of service because one partition has lost its quorum.

use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use futures::future::join_all;
use tokio::time::timeout;

use super::GatewayState;
use crate::api::Api;
use crate::shared::node::Node;

/// A worker answers in milliseconds, even under overload.
const WORKER_TIMEOUT: Duration = Duration::from_secs(10);

/// Counts the Raft groups of which this node has a replica, by who it believes to lead them.
#[derive(Default)]
pub struct RaftGroupCounts {
    pub led: usize,
    pub followed: usize,
    pub leaderless: usize,
}

impl RaftGroupCounts {
    pub fn of(node: &Node) -> Self {
        let (map, mut held) = (node.view.map(), Self::default());
        for (group, placement) in map.groups().filter(|(_, it)| it.is_held_by(node.id)) {
            match node.view.leader(group) {
                // A leaving replica is sent no entries once it has lost its vote.
                None if placement.leaving.contains(&node.id) => {}
                None => held.leaderless += 1,
                Some(leader) if leader == node.id => held.led += 1,
                Some(_) => held.followed += 1,
            }
        }
        held
    }
}

/// `GET /livez`. A node that is still joining or replaying its log is live, because a restart would
/// only make it begin again.
pub async fn livez(gateway: GatewayState) -> (StatusCode, &'static str) {
    let inboxes = gateway.api().map_or(&[][..], |api| api.node.inboxes);
    match timeout(WORKER_TIMEOUT, join_all(inboxes.iter().map(|inbox| inbox.status()))).await {
        Ok(_) => (StatusCode::OK, "live\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "a worker does not answer\n"),
    }
}

pub async fn readyz(gateway: GatewayState) -> (StatusCode, String) {
    answer(readiness(gateway.api().ok()))
}

/// `GET /readyz/strict`: whether the node is ready, and knows of no reason why another should not stop.
pub async fn strictly_ready(gateway: GatewayState) -> (StatusCode, String) {
    let api = gateway.api().ok();
    let is_ready = readiness(api);
    let Some(api) = api.filter(|_| is_ready.is_ok()) else { return answer(is_ready) };
    let status = api.status().await;
    let reason = kore_health::reason_to_wait(&api.node.view.map(), &status);
    answer(reason.map_or(Ok(()), |it| Err(it.summary())))
}

fn answer(readiness: Result<(), impl Display>) -> (StatusCode, String) {
    match readiness {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
    }
}

/// Whether clients should be sent to this node, or why not.
pub fn readiness(api: Option<&Arc<Api>>) -> Result<(), &'static str> {
    let node = &api.ok_or("it is joining its cluster or replaying its log")?.node;
    let RaftGroupCounts { led, followed, leaderless } = RaftGroupCounts::of(node);
    if node.is_stopping.load(Relaxed) {
        Err("it is stopping")
    } else if !node.view.map().is_formed() {
        Err("too few nodes have joined")
    } else if !node.was_ready.load(Relaxed) && node.view.map().is_replacement(node.id) {
        Err("it replaces another node, and has yet to catch up")
    } else if node.view.map().standby.is_fenced() {
        Err("it is fenced, because its standby is taking over")
    } else if node.view.check_site().is_err() {
        Err("it has no site lease, so its standby may have taken over")
    } else if node.view.clocks().state.is_in_doubt() {
        Err("it does not know the time: see `kore cluster status`")
    } else if leaderless > led + followed {
        Err("most of its replicas have no leader")
    } else {
        Ok(())
    }
}
