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
//! If a home is hot, a participant's leader does the coordinating instead, and sends home only the
//! Decide: see `session` and `gate`.
//!
//! This crate is what a partition's leader does about that during one term. It keeps nothing
//! that matters: the next leader starts again from the partition's state. It knows nothing of
//! nodes or of Raft, only that commands which it proposes may come out of the log.

mod coordinator;
mod resolver;
mod gate;
mod leader;
mod message;
mod plan;
mod inflight;
mod session;
mod participant;

pub use leader::TxnLeader;
pub use message::{TxnAction, TxnContext, Message};
pub use plan::BatchPlan;
