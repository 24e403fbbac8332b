//! What a node says about itself and its cluster.

use futures::future::join_all;
use kore_wire::{Description, NodeStatus, ReplicaStatus};
use rustix::time::{ClockId, clock_gettime};

use crate::node::Node;

pub fn describe(node: &Node, known_version: u64) -> Description {
    let map = node.view.map();
    Description {
        cluster: map.cluster,
        node: node.id,
        leaders: node.view.leaders(),
        map: (map.version > known_version).then_some(map),
    }
}

pub async fn status(node: &Node) -> NodeStatus {
    let statuses = join_all(node.inboxes.iter().map(|inbox| inbox.status())).await;
    let mut replicas: Vec<_> =
        statuses.into_iter().flat_map(|status| status.replicas).map(replica_status).collect();
    replicas.sort_unstable_by_key(|replica| replica.group);
    let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
    NodeStatus { node: node.id, replicas, cpu, peak_rss_bytes: peak_rss_bytes().unwrap_or(0) }
}

/// Linux alone tells.
fn peak_rss_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once("VmHWM:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

fn replica_status(replica: kore_node::ReplicaStatus) -> ReplicaStatus {
    ReplicaStatus {
        group: replica.group,
        leader: replica.leader,
        term: replica.term,
        last_index: replica.last_index,
        applied_index: replica.applied_index,
        voters: replica.voters,
        learners: replica.learners,
        waiting_for: replica.waiting_for,
        keys: replica.keys,
        request_ids: replica.request_ids,
        intents: replica.intents,
        oldest_intent: replica.oldest_intent,
        records: replica.records,
    }
}
