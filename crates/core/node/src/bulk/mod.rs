//! A node's budget for *bulk bytes*: those of readers, snapshots and backfill, which can wait.
//! Commits share the link with them, and must not queue behind them. Only speed depends on this,
//! never safety. See `journal/bulk-budget.md`.
//!
//! The system worker measures the link ([`crate::LinkReadings`]). From that, [`BulkRate`] finds what the link
//! carries, and [`BulkQueue`] gives senders their turns at that rate. The driver owns both, because
//! its threads send the bytes.

mod queue;
mod rate;

pub use self::queue::{BulkQueue, Turn};
pub use self::rate::{BulkRate, LinkTraffic};
