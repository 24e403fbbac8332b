//! The oracle, which checks a run against Kore's guarantees. It sees only requests, answers and
//! published events.
//!
//! It knows nothing of logs, locks or attempts. It does know exact times, and it observes at the
//! server: a request begins when it reaches a node and ends when the node answers, even if the
//! answer is then lost. That is stricter than any client could be.
//!
//! It relies on two rules that the workload keeps. Every event's value names its operation. And
//! every batch's outcome can be learned in the end, by sending it again or else from an event that
//! it carries.

mod answers;
mod backup;
mod compaction;
mod events;
mod expiry;
mod groups;
mod history;
mod lags;
mod serial;
#[cfg(test)]
mod tests;
mod transaction;
mod versions;

use thiserror::Error;

pub use backup::RestoredState;
pub use history::{CopyId, History, OperationId};
pub(crate) use lags::SKEW;

/// A broken promise.
#[derive(Clone, Debug, Error)]
#[error("{0}")]
pub struct Violation(pub String);

/// The result of a step or a check, which fails at the first violation.
pub type Judgement<T = ()> = Result<T, Violation>;

macro_rules! require {
    ($holds:expr, $($why:tt)+) => {
        if !$holds {
            return Err($crate::oracle::Violation(format!($($why)+)));
        }
    };
}
pub(crate) use require;

impl History {
    /// Checks all that could not be checked as it happened. The cluster must have settled.
    pub fn judge(&self) -> Judgement {
        answers::check(self)?;
        let transactions = transaction::all(self)?;
        events::check(self)?;
        groups::check(self)?;
        expiry::check(self, &transactions)?;
        serial::find_order(self, transactions)
    }
}
