//! The types that Kore's server, client and tools share: batches, outcomes, request IDs, and the
//! routing of keys to partitions.
//!
//! Nothing here knows about logs, sockets or disks.

mod batch;
mod catalog;
pub mod group;
mod ids;
pub mod limits;
mod outcome;
mod offset_commit;
mod read_quorum;
mod request;
mod request_id;
mod routing;
mod slowness;
mod time;

pub use batch::{Add, Append, Batch, Mutation, Condition, Event, Expect, Header, Key, Write};
pub use catalog::{Catalog, Collection, Name, PRODUCERS, Retention, StreamInfo};
pub use ids::{
    LogIndex, Term, Generation, NodeId, Offset, PartitionId, StreamId, StreamPartition, TableId,
    Version,
};
pub use outcome::{
    UnknownOutcome, FoundState, Invalid, Outcome, EventOffset, Receipt, NotAttempted, AbortReason,
    Resource, Row, FinalOutcome, WriteResult,
};
pub use offset_commit::{PartitionCommit, GroupTable, OffsetCommit, CommittedOffset};
pub use read_quorum::{NodeIncarnation, TermReport, UnconfirmedRead};
pub use request::{Request, Response};
pub use request_id::{GeneratedId, RequestId};
pub use slowness::{Bottleneck, Slowness};
pub use time::{ClockState, ClockStatus, Instant, SkippedTime, Timestamp};
