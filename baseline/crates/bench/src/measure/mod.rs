//! Turns the times of answers into figures. Pure.

mod latencies;
mod pauses;
mod tally;
mod timeline;

pub use latencies::Latencies;
pub use pauses::WritePauses;
pub use tally::Tally;
pub use timeline::{Moment, Timeline};
