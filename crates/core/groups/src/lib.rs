//! The coordinator of consumer groups, for native members and Kafka's alike.
//!
//! A group is coordinated by the leader of the partition that has its rows. All that must outlast
//! that leader is in those rows, and is written by ordinary batches. This crate knows nothing of
//! logs or sockets, and has no clock but its ticks.
//!
//! ```text
//! Coordinator     one on each node
//!   Office        one for each partition that the node leads, for one term
//!     Desk        one for each group: saves its changes, and holds replies until they are saved
//!       Group     its streams, and its members: Native or Classic
//! ```
//!
//! - A partition of a stream has one holder in a group, whose *claim* is a row. A batch that saves
//!   a position checks that row, so the coordinator has no part in it.
//! - Nobody is told of a claim before it is written. Writing it waits for every batch that passed
//!   the old one. So what a new holder then reads is the last word of the old.

mod classic;
mod coordinator;
mod store;
mod footprint;
mod group;
mod io;
mod limits;
mod native;
mod partition_coordinator;
mod streams;
mod context;

pub use coordinator::GroupCoordinator;
pub use io::{GROUP_BATCH_TIMEOUT, GroupCaller, GroupBatchTag, Effect, Input, CoordinatorView, TICK};
pub use limits::OFFSET_METADATA_BYTES;
