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
    Rejected(Rejection),
    /// This copy changed nothing. It says nothing of other copies with the same ID.
    Refused(Refusal),
    /// It may have committed, or may yet. Send the same ID again to find out.
    Unknown(Doubt),
}

/// The two final outcomes. Every retry of a request ID gets the same one.
pub type Verdict = Result<Receipt, Rejection>;

impl From<Verdict> for Outcome {
    fn from(verdict: Verdict) -> Self {
        verdict.map_or_else(Self::Rejected, Self::Committed)
    }
}

/// One result for each read, write and event of the batch, in the batch's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Receipt {
    pub reads: Vec<Option<Row>>,
    pub writes: Vec<Written>,
    pub events: Vec<Placed>,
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
pub enum Written {
    /// A put or a delete.
    Version(Version),
    /// A bounded add, and the sum that it left.
    Counter { version: Version, value: i64 },
    /// An unbounded add. It runs alongside others, so it learns neither sum nor version.
    Added,
}

/// Where an event is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placed {
    pub partition: StreamPartition,
    pub offset: Offset,
}

/// `condition` and `write` count from 0, in the batch's order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum Rejection {
    #[error("condition {condition} failed: {found}")]
    ConditionFailed { condition: u32, found: Found },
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
}

/// What a failed condition saw instead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Error, Serialize, Deserialize)]
pub enum Found {
    #[error("the key is absent")]
    Absent,
    /// The value comes only when the key was expected absent: it tells the loser of a claim
    /// what the winner stored.
    #[error("the key is at version {version}")]
    Present { version: Version, value: Option<Bytes> },
    #[error("the next offset is {0}")]
    NextOffset(Offset),
}

#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Refusal {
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
    #[error(transparent)]
    Invalid(#[from] Invalid),
}

impl Refusal {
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
    #[error("{0}")]
    Malformed(String),
}

/// Why an outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum Doubt {
    #[error("no answer came before the deadline")]
    TimedOut,
    #[error("the leader changed or the connection broke")]
    Interrupted,
    /// Asking again will not help, and this ID will not be run again.
    #[error("the request ID is too old for its outcome to be remembered")]
    TooOld,
}
