//! The coordinator of consumer groups, for Kore's native protocol and Kafka's two. See
//! `docs/groups.md` and `journal/groups.md`.
//!
//! A group's coordinator is the leader of the Raft group that has the group's rows. Everything that
//! must survive a failover is in those rows, and is written by ordinary batches. This crate knows
//! nothing of logs or sockets, and has no clock but its ticks.
//!
//! ```text
//! GroupCoordinator        one on each node
//!   RaftGroupCoordinator  one for each Raft group that the node leads, for one term
//!     GroupStore          one for each group: saves its changes, and holds replies until then
//!       Group             its metadata, and its members: native, classic or incremental
//! ```
//!
//! - Each stream partition has at most one owner in a group, who is named in an *owner row*. A
//!   batch that commits an offset checks that row, so the coordinator takes no part in it.
//! - No member is told of an assignment before its owner rows are written. That write waits for
//!   every batch that passed the check against the old row. So the committed offset that a new
//!   owner reads is the old owner's last.

mod begun;
mod classic;
mod context;
mod coordinator;
mod fencing;
mod footprint;
mod generations;
mod group;
mod incremental;
mod io;
mod limits;
mod native;
mod pacing;
mod raft_group_coordinator;
mod reslot;
mod store;
mod stream_threads;
mod streams;
#[cfg(test)]
mod tests;

pub use coordinator::GroupCoordinator;
pub use incremental::PatternSearch;
pub use io::{
    CoordinatorView, Effect, GROUP_BATCH_TIMEOUT, GroupBatchTag, GroupCaller, Input, OffsetExpiry,
    TICK, UnusedGroup,
};
pub use limits::OFFSET_METADATA_BYTES;
pub use reslot::Reslotter;
pub use store::DORMANT_PREFIX;

/// The private types that this crate encodes into a group's row.
/// `kore-formats` traces them, so list any new one here.
#[doc(hidden)]
#[derive(serde::Deserialize)]
#[expect(dead_code, reason = "only the layout is wanted")]
pub struct EncodedTypes {
    group: group::Group,
    begun: begun::BegunPartitions,
}
