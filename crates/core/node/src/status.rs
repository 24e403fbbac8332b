//! What a worker tells an operator.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{NodeId, Slowness};

use crate::context::Context;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkerStatus {
    pub replicas: Vec<LocalReplicaStatus>,
    pub transfer_stats: TransferStats,
    /// A write to its log has waited for over two seconds.
    pub disk_is_hung: bool,
    pub disk_is_full: bool,
    /// It has been told to stop, and is handing over what it leads.
    pub is_stopping: bool,
    /// The peers whose heartbeats it should get, and has not for two seconds.
    pub silent_peers: Vec<NodeId>,
    /// Why the node has given up its leaders, if it has.
    pub slowness: Option<Slowness>,
}

impl WorkerStatus {
    pub(crate) fn new(replicas: Vec<LocalReplicaStatus>, cx: &Context) -> Self {
        Self {
            replicas,
            transfer_stats: cx.state.transfer_stats,
            disk_is_hung: cx.is_disk_hung(),
            disk_is_full: cx.state.is_disk_full,
            is_stopping: cx.state.is_stopping,
            silent_peers: Vec::new(),
            slowness: None,
        }
    }
}

/// What has been fetched of peers' checkpoints since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferStats {
    pub bytes: u64,
    pub finished: u64,
    /// Transfers that threw away what they had, and started again.
    pub restarted: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub last_index: u64,
    pub applied_index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The replica takes no part until it has heard from these, as its disk may be an old one.
    pub waiting_for: Vec<NodeId>,
    /// It follows the log, but its disk does not yet have the state before that.
    pub restoring: bool,
    /// It has restarted, and may not stand for election until it has caught up.
    pub on_probation: bool,
    /// It leads, and takes requests.
    pub serving: bool,
    /// If it leads: the voters that have not answered it for a second.
    pub silent_voters: Vec<NodeId>,
    /// If it leads: the voters that are over a second behind.
    pub lagging_voters: Vec<NodeId>,
    /// Of rows and request IDs.
    pub bytes: u64,
    pub keys: u64,
    pub request_ids: u64,
    /// Shares of batches that hold locks here, or wait for them.
    pub intents: u64,
    pub oldest_intent: Option<Duration>,
    /// Committed batches that some other partition has yet to apply.
    pub records: u64,
    /// The group's moves so far, in the map that the replica goes by.
    pub moves: u32,
    /// Those that it has served as leader, other partitions' included.
    pub requests: u64,
}
