//! What goes into a coordinator, and what comes out.

use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{StreamPartitionRef, GroupResult, GroupRequest};
use kore_model::{Batch, Name, PartitionId, NotAttempted, Response};

/// Time is counted in ticks that happened. So a node that was frozen does not wake to find that
/// every member has been silent for too long.
pub const TICK: Duration = Duration::from_millis(100);
/// Short, because a batch that waits for a lock makes others wait behind it.
pub const CHORE_TIMEOUT: Duration = Duration::from_secs(2);

/// Of the driver's choosing. Each gets exactly one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Caller(pub u64);

/// What this node knows of the cluster.
pub struct Outlook<'a> {
    pub map: &'a ClusterMap,
    /// The term in which this node leads the partition, or else who does. A wrong belief is safe.
    pub term_led: &'a dyn Fn(PartitionId) -> Result<u64, NotAttempted>,
}

#[derive(Debug)]
pub enum Input {
    Ask {
        caller: Caller,
        group: Name,
        request: GroupRequest,
    },
    /// Asks which groups have their rows on the partition.
    List {
        caller: Caller,
        partition: PartitionId,
    },
    Ran(Chore, Response),
    Tick,
}

#[derive(Debug)]
pub enum Effect {
    Reply(Caller, GroupResult),
    /// Run it once, on this node alone, and say how it went.
    Run(Chore, Batch),
}

/// Why the coordinator runs a batch.
#[derive(Debug)]
pub struct Chore {
    pub partition: PartitionId,
    /// Tells an office from an earlier one, whose chores may still be ending.
    pub(crate) office: u64,
    pub(crate) purpose: Purpose,
}

#[derive(Debug)]
pub(crate) enum Purpose {
    TakeOver,
    Save(Name),
    Read(Caller, Vec<StreamPartitionRef>),
    /// Finds out whether an idle group has any position.
    Sweep(Name),
}
