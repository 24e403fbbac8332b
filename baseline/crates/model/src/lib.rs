//! The words of Kore, shared by the server, the client and the tools.
//!
//! Nothing here knows about logs, sockets or disks.

mod batch;
mod catalog;
mod ids;
pub mod limits;
mod outcome;
mod request;
mod request_id;
mod routing;
mod time;

pub use batch::{Add, Append, Batch, Change, Condition, Event, Expect, Header, Key, Write};
pub use catalog::{Catalog, Name, Retention, Stream};
pub use ids::{NodeId, Offset, PartitionId, StreamId, StreamPartition, TableId, Version};
pub use outcome::{
    Doubt, Found, Invalid, Outcome, Placed, Receipt, Refusal, Rejection, Row, Verdict, Written,
};
pub use request::{Request, Response};
pub use request_id::{MintedId, RequestId};
pub use time::{Instant, Timestamp};
