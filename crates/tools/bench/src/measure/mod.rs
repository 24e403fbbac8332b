//! Turns the times of answers into figures. Pure.

mod bystanders;
mod failure;
mod latencies;
mod pauses;
mod tally;
mod timeline;

pub use bystanders::Bystanders;
pub use failure::{Cause, Failure};
pub use latencies::Latencies;
pub use pauses::WritePauses;
pub use tally::Tally;
pub use timeline::{Moment, Timeline};
