//! Judges a cluster from its map and from what its nodes say of themselves.
//!
//! The caller asks the nodes, so the command line and the server reach the same verdict.

mod assess;
mod fate;
mod problem;

pub use assess::{Health, StatusAnswer, assess, leaders};
pub use fate::Fate;
pub use problem::{Cause, Groups, Problem, nodes};
