//! Assesses a cluster's health from its map and its nodes' status reports. See `journal/health.md`.
//!
//! **Healthy** means that every partition can commit, and that any one node can be stopped now.
//! That takes recent, positive evidence for every voter of every group: it answers, it is out of
//! probation, its leader hears from it, and it keeps up. The one exception is a cluster with a
//! replication factor below three. Stopping a node is never safe there, so it is healthy when it
//! can commit, and [`ProblemCause::NoRedundancy`] says what it lacks.
//!
//! The caller polls the nodes, so the command line and the server share this assessment.

mod assess;
mod clocks;
mod disk_use;
mod problem;
mod replacement;
mod tracker;

pub use assess::{
    ClusterHealth, StatusAnswer, assess, hearer, is_lone_voter_in_doubt, leaders, own_problems,
    reason_to_wait,
};
pub use clocks::ClockOffset;
pub use problem::{AffectedGroups, Problem, ProblemCause, nodes};
pub use replacement::ReplacementStatus;
pub use tracker::{ProblemChange, ProblemTracker};
