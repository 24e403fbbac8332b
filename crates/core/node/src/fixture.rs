//! What the unit tests start from.

use std::sync::Arc;

use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId};
use kore_model::{Instant, NodeId, Timestamp};

use crate::context::WorkerState;
use crate::{DiskState, Incarnation, NodeConfig, Now, WorkerId};

pub const SHARDS: usize = 2;
pub const NOW: Now = Now { instant: Instant(0), wall: Timestamp(0), is_synchronised: false };

/// A worker of node 3, which has a new disk, in a cluster of three nodes and one partition.
pub fn worker_state(worker: WorkerId) -> WorkerState {
    let members = (1..=3).map(|disk| ClusterMember::new(DiskId(disk), "unused:1", "")).collect();
    let settings = ClusterSettings { partitions: 1, nodes: 3, ..ClusterSettings::default() };
    let config = NodeConfig {
        boot: None,
        previous: None,
        last_flush: None,
        may_have_original: false,
        is_single_node: false,
        id: NodeId(3),
        incarnation: Incarnation(1),
        disk: DiskState::New,
        shards: SHARDS,
        seed: 0,
        log_cache_bytes: 0,
        log_bytes: 1,
        usual_log_bytes: u64::MAX,
        slice_bytes: 1,
        jobs_per_iteration: 1,
        queued_bytes: 128 << 20,
        hot_batches_per_second: u32::MAX,
        transfer_bytes_per_second: 1,
        transfer_window_bytes: 12 << 20,
        backlog_bytes: 1 << 20,
        has_few_neighbours: false,
    };
    WorkerState::new(
        &config,
        worker,
        Arc::new(ClusterMap::bootstrap(ClusterId(1), settings, members)),
    )
}
