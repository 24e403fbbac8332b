//! The words of Kore, shared by the server, the client and the tools.
//!
//! Nothing here knows about logs, sockets or disks.

mod batch;
mod catalog;
pub mod group;
mod ids;
pub mod limits;
mod outcome;
mod progress;
mod read_quorum;
mod request;
mod request_id;
mod routing;
mod slowness;
mod time;

pub use batch::{Add, Append, Batch, Change, Condition, Event, Expect, Header, Key, Write};
pub use catalog::{Catalog, Collection, Name, PRODUCERS, Retention, Stream};
pub use ids::{Generation, NodeId, Offset, PartitionId, StreamId, StreamPartition, TableId, Version};
pub use outcome::{
    Doubt, Found, Invalid, Outcome, Placed, Receipt, Refusal, Rejection, Resource, Row, Verdict,
    Written,
};
pub use progress::{Advance, GroupTable, Progress, Saved};
pub use read_quorum::{ProcessId, TermReport, UnconfirmedRead};
pub use request::{Request, Response};
pub use request_id::{MintedId, RequestId};
pub use slowness::{Bottleneck, Slowness};
pub use time::{ClockState, ClockStatus, Instant, SkippedTime, Timestamp};
