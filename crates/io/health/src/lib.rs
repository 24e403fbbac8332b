//! Judges a cluster from its map and from what its nodes say of themselves.
//!
//! **Healthy** means that every partition can commit, and that any one node can be stopped now.
//! That takes positive and recent evidence for every voter of every group: it answers, it is out of
//! probation, its leader hears from it, and it keeps up. The one exception is a cluster that is set
//! up with fewer than three replicas. No wait would make it safe to stop a node there, so it is
//! healthy when it can commit, and [`ProblemCause::NoRedundancy`] says what it lacks.
//!
//! The caller asks the nodes, so the command line and the server reach the same verdict.

mod assess;
mod clocks;
mod replacement;
mod problem;
mod tracker;

pub use assess::{Health, StatusAnswer, assess, leaders, own_problems};
pub use clocks::ClockOffset;
pub use replacement::ReplacementStatus;
pub use problem::{ProblemCause, AffectedGroups, Problem, nodes};
pub use tracker::{ProblemChange, ProblemTracker};
