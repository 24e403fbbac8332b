//! How a batch commits across partitions: at its home, in one entry.
//!
//! ```text
//! client        home leader                        other partitions
//!   |--batch------>|--Prepare------------------------->|  lock, check
//!   |              |<-------------------------Vote-----|
//!   |              |  Decide: home's share, the record
//!   |<--verdict----|--Resolve------------------------->|  apply, unlock
//! ```
//!
//! This crate is what a partition's leader does about that during one term. It keeps nothing
//! that matters: the next leader starts again from the partition's state. It knows nothing of
//! nodes or of Raft, only that commands which it proposes may come out of the log.

mod coordinator;
mod delivery;
mod leader;
mod message;
mod plan;
mod run;
mod voter;

pub use leader::Leader;
pub use message::{Action, Context, Message};
pub use plan::Plan;
