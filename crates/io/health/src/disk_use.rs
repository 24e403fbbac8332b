//! Names the tables and streams that are filling a node's disk, before it is full.

use kore_control::ClusterMap;
use kore_model::Collection;
use kore_wire::NodeStatus;

use crate::ProblemCause;

/// A disk is filling above this percentage of its limit.
const FILLING_PERCENT: u64 = 60;
/// A node with a tier keeps local copies until it passes 70%, so less than this is no sign of trouble.
const FILLING_PERCENT_WITH_TIER: u64 = 72;

pub(crate) fn causes(map: &ClusterMap, status: &NodeStatus) -> Vec<ProblemCause> {
    let full = status.full_streams.iter().filter_map(|&id| {
        let stream = map.catalog.stream_name(id)?.to_string();
        Some(ProblemCause::StreamFull { stream, has_quota: map.catalog.quota(id).is_some() })
    });
    let uncounted = status.uncounted_streams.iter().filter_map(|&id| {
        let stream = map.catalog.stream_name(id)?;
        let is_compacted = map.catalog.streams.get(stream)?.retention.compaction.is_some();
        Some(ProblemCause::UncountedEvents { stream: stream.to_string(), is_compacted })
    });
    full.chain(uncounted).chain(filling(map, status)).collect()
}

fn filling(map: &ClusterMap, status: &NodeStatus) -> Option<ProblemCause> {
    let over_percent = if map.tier.is_some() { FILLING_PERCENT_WITH_TIER } else { FILLING_PERCENT };
    if status.disk.used <= status.disk.limit / 100 * over_percent {
        return None;
    }
    let largest = Vec::from_iter(status.largest.iter().filter_map(|(collection, _)| {
        let (name, _) = map.catalog.collections().find(|(_, it)| it == collection)?;
        let kind = if matches!(collection, Collection::Table(_)) { "table" } else { "stream" };
        Some(format!("{kind} {name}"))
    }));
    let node = status.node;
    (!largest.is_empty()).then_some(ProblemCause::DiskFilling { node, over_percent, largest })
}
