//! The four outcomes of a batch: committed, aborted, not attempted and unknown.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{
    Batch, Condition, Key, Layout, Name, NodeId, Offset, PartitionId, RaftGroupId, StreamPartition,
    Timestamp, Version,
};

/// What happened to a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use = "a batch that did not commit is not an error, so check"]
pub enum Outcome {
    /// The batch was applied exactly once, and is on the disks of a majority. This is final.
    Committed(Receipt),
    /// Nothing was written, and nothing ever will be under this request ID. This is final.
    Aborted(AbortReason),
    /// This copy of the request changed nothing, and may be sent again. That says nothing about
    /// other copies with the same request ID.
    NotAttempted(NotAttempted),
    /// The batch may have committed, or may still commit. Send the same request ID again to find
    /// out.
    Unknown(UnknownOutcome),
}

/// Committed or aborted. Every retry of a request ID gets the same final outcome.
pub type FinalOutcome = Result<Receipt, AbortReason>;

impl From<FinalOutcome> for Outcome {
    fn from(outcome: FinalOutcome) -> Self {
        outcome.map_or_else(Self::Aborted, Self::Committed)
    }
}

/// The results of a committed batch: one for each read, write and event, in the batch's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    /// Empty in a replay, if an operator has freed the values.
    pub reads: Vec<Option<Row>>,
    pub writes: Vec<WriteResult>,
    pub events: Vec<EventOffset>,
}

/// A key's value and metadata.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub value: Bytes,
    pub version: Version,
    /// The row is removed soon after this time, and never before.
    pub expires: Option<Timestamp>,
}

/// The result of one write of a committed batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteResult {
    /// A put or a delete gave the key this version.
    Version(Version),
    /// An add with a floor or a ceiling left this sum.
    Counter { version: Version, value: i64 },
    /// An add with no bounds runs concurrently with other adds, so it has no sum or version to
    /// return.
    Added,
}

/// The stream partition and the offset that an event was given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventOffset {
    pub partition: StreamPartition,
    pub offset: Offset,
}

/// Why a batch was aborted.
///
/// `condition` and `write` are indexes into the batch's lists. `index` counts the batch's
/// [`crate::PartitionCommit`]s, across all its offset commits. All start at 0.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum AbortReason {
    #[error("condition {condition} failed: {found}")]
    ConditionFailed { condition: u32, found: FoundState },
    #[error("write {write} would take its counter, now {current}, out of bounds")]
    OutOfBounds { write: u32, current: i64 },
    #[error("write {write} would overflow its counter, now {current}")]
    Overflow { write: u32, current: i64 },
    #[error("write {write} adds to a value that is not a 64-bit decimal integer")]
    NotACounter { write: u32 },
    #[error("the values to be read are together over the limit for one batch")]
    ReadsTooLarge,
    #[error("a table or stream of the batch has been dropped")]
    Dropped,
    #[error("offset commit {index} is for a partition that this member no longer owns")]
    Fenced { index: u32 },
    #[error("offset commit {index} expected another committed offset, and found {found}")]
    OffsetMoved { index: u32, found: Offset },
    /// The ID was cancelled before any batch had run under it.
    #[error(
        "the request ID is cancelled, so no batch runs under it from now on; one that committed \
         longer ago than a chosen ID's time to keep would have been forgotten"
    )]
    Cancelled,
}

impl AbortReason {
    /// Returns the key whose condition or add aborted `batch`, if a key did.
    pub fn key<'a>(&self, batch: &'a Batch) -> Option<&'a Key> {
        match *self {
            Self::ConditionFailed { condition, .. } => {
                match batch.conditions.get(condition as usize)? {
                    Condition::Key { key, .. } => Some(key),
                    Condition::NextOffset { .. } => None,
                }
            }
            Self::OutOfBounds { write, .. }
            | Self::Overflow { write, .. }
            | Self::NotACounter { write } => {
                batch.writes.get(write as usize).map(|write| &write.key)
            }
            _ => None,
        }
    }

    /// Describes the abort in a sentence. `key` comes from [`Self::key`].
    pub fn describe(&self, key: Option<&Key>) -> String {
        match key {
            Some(Key { table, bytes, .. }) => {
                format!("aborted by `{}` in {table}: {self}", bytes.escape_ascii())
            }
            None => format!("aborted: {self}"),
        }
    }
}

/// What a failed condition found in place of what it expected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum FoundState {
    #[error("the key is absent")]
    Absent,
    /// The value is included only if the key was expected to be absent, so that the loser of a race
    /// sees what the winner stored. A value over [`crate::limits::STORED_OUTCOME_BYTES`] is left
    /// out.
    #[error("the key is at version {version}")]
    Present { version: Version, value: Option<Bytes> },
    #[error("the next offset is {0}")]
    NextOffset(Offset),
}

/// Why a node refused a request. The refused copy changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum NotAttempted {
    /// The caller should try `leader`, or another replica. `partition` is `None` for the control
    /// group.
    #[error("this node is not the leader")]
    NotLeader { partition: Option<PartitionId>, leader: Option<NodeId> },
    #[error("too busy; try again in {retry_after:?}")]
    Busy { retry_after: Duration },
    #[error("other batches held its keys until the deadline")]
    Contended,
    #[error("a partition that it needs did not answer before the deadline")]
    Unavailable { partition: Option<PartitionId> },
    #[error("the node's disk is full")]
    DiskFull,
    /// The node still accepts reads with no request ID, and deletes with a generated one.
    #[error("node {node} is near its {resource} limit, and this batch would add to it")]
    NearLimit { node: NodeId, resource: Resource },
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// Clients get it as [`Self::Unavailable`], with this text.
    #[error(
        "a key or an ID may have expired while the cluster was stopped, and its clocks do not show for how \
         long; an operator can check them and run `kore cluster accept-clocks`"
    )]
    ClocksInDoubt { partition: PartitionId },
    /// Clients get it as [`Self::Unavailable`], with this text.
    #[error(
        "no replica that answered has the events at this offset; if none is down or catching up, \
         they are lost, and `kore stream gaps` names them"
    )]
    EventsMissing { partition: PartitionId },
    /// Clients get it as [`Self::NearLimit`], with this text.
    #[error(
        "the stream `{stream}` has reached its disk quota on node {node}, and takes no events until \
         its retention frees space or its quota is raised"
    )]
    StreamFull { node: NodeId, stream: Name },
    /// Clients get it as [`Self::Unavailable`], with this text.
    #[error(
        "the events at this offset are only in the tier, and its store did not give them in time; \
         `kore cluster status` says why"
    )]
    TierUnreadable { partition: PartitionId },
    /// Clients get it as [`Self::Unavailable`], with this text.
    #[error("the index is still being built; `kore index list` shows how far it has come")]
    IndexBuilding { partition: PartitionId },
}

/// A resource of which a node has a limited amount.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    #[display("memory")]
    Memory,
    #[display("disk")]
    Disk,
}

impl NotAttempted {
    pub fn not_leader(group: RaftGroupId, leader: Option<NodeId>) -> Self {
        Self::NotLeader { partition: Some(group.first_partition()), leader }
    }

    pub fn unavailable(group: RaftGroupId) -> Self {
        Self::Unavailable { partition: Some(group.first_partition()) }
    }

    /// Makes a refusal that is about the Raft group of `asked` name that partition. A client knows
    /// nothing of groups, and corrects its route for the partition that is named.
    pub fn name_partition(&mut self, asked: PartitionId, layout: Layout) {
        if let Self::NotLeader { partition: Some(partition), .. }
        | Self::Unavailable { partition: Some(partition) }
        | Self::ClocksInDoubt { partition } = self
            && layout.group_of(*partition) == layout.group_of(asked)
        {
            *partition = asked;
        }
    }
    /// Whether the same request could succeed later, or at another node.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Invalid(_))
    }
}

/// A mistake in a request. Sending the request again will not help.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum Invalid {
    #[error("{what} is {size}, and the limit is {limit}")]
    TooLarge { what: String, size: u64, limit: u64 },
    #[error("there is no table named `{0}`")]
    UnknownTable(Name),
    #[error("there is no stream named `{0}`")]
    UnknownStream(Name),
    #[error("there is no partition {partition}: there are {count}, counted from 0")]
    UnknownPartition { partition: u32, count: u32 },
    #[error("`{0}` exists already")]
    AlreadyExists(Name),
    #[error("this request ID was used before, for a different batch")]
    IdReused,
    #[error("this request ID is dated well after cluster time, so the clock that made it is ahead")]
    IdFromFuture,
    #[error("offset {asked} is no longer kept; the first is {first}")]
    OffsetDropped { asked: Offset, first: Offset },
    #[error("the cluster has no node {0}")]
    UnknownNode(NodeId),
    #[error("node {0} is silent, draining or being removed")]
    NodeUnavailable(NodeId),
    #[error("that would leave {left} nodes to take replicas, and {needed} are needed")]
    TooFewNodes { left: u32, needed: u32 },
    /// `partition` is `None` for the control group.
    #[error("another node is silent, and without this one too a group would have no majority")]
    CostsMajority { partition: Option<PartitionId> },
    #[error("{0}")]
    Malformed(String),
    #[error("the token is missing, wrong or revoked")]
    Unauthenticated,
    /// `needs` is written like a grant, such as `write:table:orders`.
    #[error("user `{user}` lacks the right `{needs}`")]
    PermissionDenied { user: Name, needs: String },
    #[error(
        "the scan's snapshot is gone: no page was read within its lease, the table changed too much \
         meanwhile, or a node that held it was lost; start the scan again"
    )]
    SnapshotExpired,
}

/// Why the outcome of a request is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum UnknownOutcome {
    #[error("no answer came before the deadline")]
    TimedOut,
    #[error("the leader changed or the connection broke")]
    Interrupted,
    /// A retry will not help, and this request ID will not be run again.
    #[error("the request ID is too old for its outcome to be remembered")]
    TooOld,
}
