//! Liveness and readiness. Both are about this node alone, and ask no other.
//!
//! Trouble elsewhere must not fail them: an orchestrator would then restart sound nodes, or take
//! them all out of service because one partition has no majority.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::StatusCode;
use kore_model::Instant;

use super::Shared;
use crate::api::Api;
use crate::node::Node;
use crate::{clock, metrics};

/// Workers wake many times a second. Nothing but a hang keeps one away for this long.
const WORKER_STALL_MAX: Duration = Duration::from_secs(30);

/// The Raft groups of which a node has a replica, by who it believes to lead them.
#[derive(Default)]
pub struct HeldGroups {
    pub led: usize,
    pub followed: usize,
    pub leaderless: usize,
}

impl HeldGroups {
    pub fn of(node: &Node) -> Self {
        let (map, mut held) = (node.view.map(), Self::default());
        for (group, _) in map.groups().filter(|(_, placement)| placement.is_held_by(node.id)) {
            match node.view.leader(group) {
                None => held.leaderless += 1,
                Some(leader) if leader == node.id => held.led += 1,
                Some(_) => held.followed += 1,
            }
        }
        held
    }
}

/// A node that is still joining or replaying its log is live: a restart would only begin again.
pub async fn livez() -> (StatusCode, String) {
    let is_stuck = |thread: &&metrics::ThreadMetrics| match thread.last_loop.get() {
        0 => false,
        last => clock::instant() - Instant(last) > WORKER_STALL_MAX,
    };
    match metrics::all_threads().into_iter().find(is_stuck) {
        Some(thread) => (StatusCode::SERVICE_UNAVAILABLE, format!("{} is stuck\n", thread.name)),
        None => (StatusCode::OK, "live\n".into()),
    }
}

pub async fn readyz(gateway: Shared) -> (StatusCode, String) {
    match readiness(gateway.api().ok()) {
        Ok(()) => (StatusCode::OK, "ready\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {why}\n")),
    }
}

/// Whether clients should be sent to this node, or why not.
pub fn readiness(api: Option<&Arc<Api>>) -> Result<(), &'static str> {
    let node = &api.ok_or("it is joining its cluster or replaying its log")?.node;
    let HeldGroups { led, followed, leaderless } = HeldGroups::of(node);
    if node.is_stopping.load(Relaxed) {
        Err("it is stopping")
    } else if !node.view.map().is_formed() {
        Err("too few nodes have joined")
    } else if node.is_replaced.load(Relaxed) {
        Err("another directory has taken its place")
    } else if !node.was_ready.load(Relaxed) && node.view.map().is_replacement(node.id) {
        Err("it replaces another node, and has yet to catch up")
    } else if leaderless > led + followed {
        Err("most of its replicas have no leader")
    } else {
        Ok(())
    }
}
