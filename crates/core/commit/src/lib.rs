//! The leader's half of two-phase commit with presumed abort.
//!
//! A batch's coordinator is the leader of one of its Raft groups, the *home*. Home votes last, and
//! one entry in its log decides the batch.
//!
//! ```text
//! client        home's leader                          participants
//!   |--batch------>|--Prepare------------------------------>|  lock, evaluate
//!   |              |<------------------------------Vote-----|
//!   |              |  Decide: home's sub-batch, the record
//!   |<--outcome----|--Resolve------------------------------>|  apply, unlock
//! ```
//!
//! If a home is hot, the leader of a participant coordinates instead, and sends home only the
//! Decide. See `session` and `gate`.
//!
//! [`TxnLeader`] is the entry point, and lasts for one term. It keeps nothing that the next leader
//! needs, because that one starts from the group's replicated state (`kore_partition`). This
//! crate knows nothing of nodes or of Raft, except that a command which it gives its [`TxnHost`] may
//! later be applied.
//!
//! The numbered rules are in `docs/commit.md`. `journal/commit-protocol.md` and
//! `journal/parallel-commit.md` have the alternatives.

mod congestion;
mod coordinator;
mod gate;
mod host;
mod inflight;
mod leader;
mod letter;
mod message;
mod participant;
mod plan;
mod read_budget;
mod resends;
mod resolver;
mod ring;
mod session;
mod watermarks;

pub use host::{CommandKind, Delivery, TimeCheck, TxnAction, TxnContext, TxnHost, Writer};
pub use inflight::response_to_duplicate;
pub use leader::TxnLeader;
pub use letter::LETTER_PAYLOAD_MAX;
pub use message::{DecideHead, Message};
pub use plan::BatchPlan;
pub use read_budget::{HeldReads, ReadBudget};
pub use watermarks::Watermark;
