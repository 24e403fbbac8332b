//! The four answers to a batch.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{Name, NodeId, Offset, PartitionId, StreamPartition, Timestamp, Version};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use = "a batch that did not commit is not an error, so check"]
pub enum Outcome {
    /// Applied exactly once, and on a majority's disks.
    Committed(Receipt),
    /// Final: this request ID will never apply.
    Aborted(AbortReason),
    /// This copy changed nothing. It says nothing of other copies with the same ID.
    NotAttempted(NotAttempted),
    /// It may have committed, or may yet. Send the same ID again to find out.
    Unknown(UnknownOutcome),
}

/// The two final outcomes. Every retry of a request ID gets the same one.
pub type FinalOutcome = Result<Receipt, AbortReason>;

impl From<FinalOutcome> for Outcome {
    fn from(outcome: FinalOutcome) -> Self {
        outcome.map_or_else(Self::Aborted, Self::Committed)
    }
}

/// One result for each read, write and event of the batch, in the batch's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub reads: Vec<Option<Row>>,
    pub writes: Vec<WriteResult>,
    pub events: Vec<EventOffset>,
}

/// What a table holds under a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Row {
    pub value: Bytes,
    pub version: Version,
    /// The row goes soon after this time, and not before.
    pub expires: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteResult {
    /// A put or a delete.
    Version(Version),
    /// A bounded add, and the sum that it left.
    Counter { version: Version, value: i64 },
    /// An unbounded add. It runs alongside others, so it learns neither sum nor version.
    Added,
}

/// Where an event is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventOffset {
    pub partition: StreamPartition,
    pub offset: Offset,
}

/// `condition`, `write` and `position` count from 0, in the batch's order.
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
    #[error("position {index} is of a partition that this member of the group no longer holds")]
    Fenced { index: u32 },
    #[error("position {index} is at {found}, which is not where the batch would move it from")]
    OffsetMoved { index: u32, found: Offset },
}

/// What a failed condition saw instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum FoundState {
    #[error("the key is absent")]
    Absent,
    /// The value comes only when the key was expected absent: it tells the loser of a claim
    /// what the winner stored, unless that is over [`crate::limits::STORED_OUTCOME_BYTES`].
    #[error("the key is at version {version}")]
    Present { version: Version, value: Option<Bytes> },
    #[error("the next offset is {0}")]
    NextOffset(Offset),
}

#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum NotAttempted {
    /// Ask `leader`, or another replica. `partition` is `None` for the control group.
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
    /// Batches that only read or delete are still taken.
    #[error("node {node} is near its {resource} limit, and this batch would add to it")]
    NearLimit { node: NodeId, resource: Resource },
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, derive_more::Display,
)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    #[display("memory")]
    Memory,
    #[display("disk")]
    Disk,
}

impl NotAttempted {
    /// Whether the very same request could succeed later, or at another node.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Invalid(_))
    }
}

/// The caller's mistakes.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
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
    #[error("this request ID was minted in the future; check the client's clock")]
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
}

/// Why an outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum UnknownOutcome {
    #[error("no answer came before the deadline")]
    TimedOut,
    #[error("the leader changed or the connection broke")]
    Interrupted,
    /// Asking again will not help, and this ID will not be run again.
    #[error("the request ID is too old for its outcome to be remembered")]
    TooOld,
}
