//! How far cluster time may be behind the true time, by the assumptions that Kore states.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Time;

/// A node that doubts a stop says so again within this time: a second, and its longest tick.
const DOUBT_PERIOD: Duration = Duration::from_millis(1250);

/// How much sooner than it should a lifetime may end. That is twice what sound clocks differ by. Neither
/// a pause nor one wrong clock adds to it.
pub const SKEW: Duration = Duration::from_millis(20);

/// The allowed lags, each with the time from which it holds.
#[derive(Debug, Default)]
pub struct Lags {
    /// The sum of the pauses that no majority saw.
    pub unseen: Vec<(Time, Duration)>,
    /// How far behind a node's date was, in each span in which it doubted a stop.
    pub doubts: Vec<(RangeInclusive<Time>, Duration)>,
}

impl Lags {
    pub fn unseen(&self, by: Time) -> Duration {
        self.unseen.iter().rfind(|&&(at, _)| at <= by).map_or(Duration::ZERO, |&(_, sum)| sum)
    }

    /// The most that a date which was given in this span may lack of a stop.
    pub fn in_doubt(&self, span: RangeInclusive<Time>) -> Duration {
        let overlaps = |it: &RangeInclusive<Time>| {
            it.start() <= span.end() && *span.start() <= *it.end() + DOUBT_PERIOD
        };
        self.doubts
            .iter()
            .filter(|(it, _)| overlaps(it))
            .map(|&(_, lag)| lag)
            .max()
            .unwrap_or_default()
    }
}
