//! What a worker reports to an operator.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{LogIndex, NodeId, RecoveryStatus, Slowness, Term, UnsettledPart};

/// A worker's answer to [`crate::Input::Status`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkerStatus {
    pub replicas: Vec<LocalReplicaStatus>,
    pub transfer_stats: TransferStats,
    /// A write to its log has waited for over two seconds.
    pub disk_is_hung: bool,
    pub disk_is_full: bool,
    /// The node has been told to stop, and is transferring its leaderships.
    pub is_stopping: bool,
    /// The peers whose heartbeats are expected, and have not come for two seconds.
    pub silent_peers: Vec<NodeId>,
    /// Why the node is demoted for being slow, if it is.
    pub slowness: Option<Slowness>,
    /// The version of the system worker's map, once that is synced.
    pub synced_map_version: Option<u64>,
    /// The answer to [`crate::Input::ListUnsettled`].
    pub unsettled: Vec<UnsettledPart>,
}

/// Counts of the snapshot transfers that a shard has received since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransferStats {
    pub bytes: u64,
    pub finished: u64,
    /// Transfers that threw away what they had, and started again.
    pub restarted: u64,
}

/// The state of this node's replica of one Raft group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocalReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: Term,
    pub last_index: LogIndex,
    pub applied_index: LogIndex,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The learners that it may yet make voters, even if their processes have ended.
    pub promotable_learners: Vec<NodeId>,
    /// The replica takes no part in its group until it has heard from these nodes, because its disk
    /// may be an old copy.
    pub waiting_for: Vec<NodeId>,
    /// The replica follows the log, but its disk does not yet have the snapshot that the log starts
    /// from.
    pub restoring: bool,
    /// The replica has restarted, and may not stand for election until it has caught up.
    pub on_probation: bool,
    /// The replica is behind, and its node has no memory for what it would have to load.
    pub lacks_memory: bool,
    /// If it leads: some keys may have expired in a pause or a stop, so requests for them wait.
    pub has_keys_in_doubt: bool,
    /// If it leads: the numbers of the tables and streams that its map names and its log has dropped.
    pub refused_numbers: Vec<u32>,
    /// The replica leads, and takes requests.
    pub serving: bool,
    /// If it leads: the voters that have not answered it for a second.
    pub silent_voters: Vec<NodeId>,
    /// If it leads: the voters that are over a second behind.
    pub lagging_voters: Vec<NodeId>,
    /// The size of the Raft group's rows and request IDs.
    pub bytes: u64,
    pub keys: u64,
    pub table_bytes: Vec<(kore_model::TableId, u64)>,
    pub index_sizes: Vec<(kore_model::TableId, kore_model::Name, kore_model::IndexSize)>,
    pub request_ids: u64,
    /// The sub-batches that hold locks here, or wait for them.
    pub intents: u64,
    pub oldest_intent: Option<Duration>,
    pub torn_batches: u64,
    pub is_fenced: bool,
    /// The transaction records of committed batches that some other Raft group has yet to apply.
    pub records: u64,
    /// If it leads: the size of the batches that it is coordinating.
    pub bytes_in_flight: u64,
    /// How many times the group has been moved, according to the replica's map.
    pub moves: u32,
    /// The requests that the replica has served as leader, including those from other Raft groups.
    pub requests: u64,
    pub recovery: RecoveryStatus,
}
