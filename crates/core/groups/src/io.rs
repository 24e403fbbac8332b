//! What goes into a coordinator, and what comes out.

use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{StreamPartitionRef, GroupResult, GroupRequest};
use kore_model::{Batch, Name, PartitionId, NotAttempted, Response};

/// Time is counted in ticks that happened. So a node that was frozen does not wake to find that
/// every member has been silent for too long.
pub const TICK: Duration = Duration::from_millis(100);
/// Short, because a batch that waits for a lock makes others wait behind it.
pub const GROUP_BATCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Of the driver's choosing. Each gets exactly one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupCaller(pub u64);

/// What this node knows of the cluster.
pub struct CoordinatorView<'a> {
    pub map: &'a ClusterMap,
    /// The term in which this node leads the partition, or else who does. A wrong belief is safe.
    pub term_led: &'a dyn Fn(PartitionId) -> Result<u64, NotAttempted>,
}

#[derive(Debug)]
pub enum Input {
    Request {
        caller: GroupCaller,
        group: Name,
        request: GroupRequest,
    },
    /// Asks which groups have their rows on the partition.
    List {
        caller: GroupCaller,
        partition: PartitionId,
    },
    BatchDone(GroupBatchTag, Response),
    Tick,
}

#[derive(Debug)]
pub enum Effect {
    Reply(GroupCaller, GroupResult),
    /// Run it once, on this node alone, and say how it went.
    RunBatch(GroupBatchTag, Batch),
}

/// Why the coordinator runs a batch.
#[derive(Debug)]
pub struct GroupBatchTag {
    pub partition: PartitionId,
    /// Tells an office from an earlier one, whose chores may still be ending.
    pub(crate) incarnation: u64,
    pub(crate) purpose: BatchPurpose,
}

#[derive(Debug)]
pub(crate) enum BatchPurpose {
    Load,
    Save(Name),
    Read(GroupCaller, Vec<StreamPartitionRef>),
    /// Finds out whether an idle group has any position.
    CheckForOffsets(Name),
}
