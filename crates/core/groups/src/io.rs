//! The inputs and effects of a group coordinator.

use std::ops::Range;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{GroupRequest, GroupResult, StreamPartitionRef};
use kore_model::{Batch, Name, NotAttempted, PartitionId, RaftGroupId, Response, Term, Timestamp};

/// The period of [`Input::Tick`]. The coordinator counts time in ticks, so a node that was frozen
/// does not wake up and expire every member's session.
pub const TICK: Duration = Duration::from_millis(100);
/// The timeout of the coordinator's own batches. It is short, because a batch that waits for a lock
/// makes others wait behind it.
pub const GROUP_BATCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Identifies a request. The driver chooses it, and each gets exactly one reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupCaller(pub u64);

/// What this node knows of the cluster.
pub struct CoordinatorView<'a> {
    pub map: &'a ClusterMap,
    /// The term in which this node leads the Raft group, or else an error that names the leader. A
    /// stale answer is safe.
    pub term_led: &'a dyn Fn(RaftGroupId) -> Result<Term, NotAttempted>,
    /// For how long the node has led it in that term. Too short an answer is safe.
    pub time_led: &'a dyn Fn(RaftGroupId) -> Duration,
    /// `None` if committed offsets never expire, or the node does not yet know the time.
    pub expiry: Option<OffsetExpiry>,
    pub grow: GrowRows<'a>,
}

/// Takes memory on a group's replicas, for its rows to grow from one size in bytes to another.
type GrowRows<'a> = &'a dyn Fn(&Name, Range<usize>) -> Result<(), NotAttempted>;

/// The clock and the limit by which an unused Kafka group is deleted, with its committed offsets, if
/// it has no event left to read.
#[derive(Clone, Copy, Debug)]
pub struct OffsetExpiry {
    pub now: Timestamp,
    pub retention: Duration,
}

/// An input to [`crate::GroupCoordinator::step`].
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most inputs are requests")]
pub enum Input {
    Request {
        caller: GroupCaller,
        group: Name,
        request: GroupRequest,
        /// Whose share a new group counts against. With none, there are no shares.
        user: Option<Name>,
    },
    /// Asks which consumer groups have their rows on the Raft group.
    List {
        caller: GroupCaller,
        raft_group: RaftGroupId,
    },
    /// The response to an [`Effect::RunBatch`].
    BatchDone(GroupBatchTag, Response),
    /// The answer to an [`Effect::CheckLag`], if the group has no lag. Otherwise there is none.
    CaughtUp(UnusedGroup),
    Tick,
}

/// Something that the coordinator asks its driver to do.
#[derive(Debug)]
pub enum Effect {
    Reply(GroupCaller, GroupResult),
    /// Run the batch once, on this node only, and report its response with [`Input::BatchDone`].
    RunBatch(GroupBatchTag, Batch),
    /// Find out whether any event is past the group's committed offsets.
    CheckLag(UnusedGroup),
    /// Tell the operator that the group's new partitions stay unassigned until there is memory for them.
    WarnOfNoRoom(Name),
}

/// A group that has been unused for longer than the retention.
#[derive(Debug)]
pub struct UnusedGroup {
    pub name: Name,
    /// A member or a commit changes this, and so voids the check.
    pub(crate) since: Timestamp,
}

/// Identifies one of the coordinator's own batches. The driver hands it back with the response.
#[derive(Debug)]
pub struct GroupBatchTag {
    pub raft_group: RaftGroupId,
    /// The partition of the consumer group that needs the batch. The batch queues with that partition's
    /// others, so a flood on the rest of the Raft group does not keep it out.
    pub home: PartitionId,
    /// Distinguishes this load of the Raft group from an earlier one, whose batches may still be
    /// finishing.
    pub(crate) incarnation: u64,
    pub(crate) purpose: BatchPurpose,
    /// What it counts for among the rows in flight.
    pub(crate) bytes: usize,
}

/// Why the coordinator runs a batch.
#[derive(Debug)]
pub(crate) enum BatchPurpose {
    Load,
    Save(Name),
    Read(GroupCaller, Vec<OffsetRead>),
    /// Looks for a committed offset in one page of an idle group's partitions.
    CheckForOffsets(Name),
    /// Looks for a dormant group.
    Wake(Name),
}

/// A committed offset that is being read.
#[derive(Debug)]
pub(crate) struct OffsetRead {
    pub of: StreamPartitionRef,
    /// Whether the stream gained the partition after the group began to use it. The group then starts
    /// at offset 0, though it has no row yet.
    pub is_added: bool,
}
