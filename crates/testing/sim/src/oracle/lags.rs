//! How far cluster time may be behind the true time, by the assumptions that Kore states.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Time;

/// A node that doubts a stop says so again within this time: a second, and its longest tick.
const DOUBT_PERIOD: Duration = Duration::from_millis(1250);

/// The allowed lags, each with the time from which it holds.
#[derive(Debug, Default)]
pub struct Lags {
    /// The sum of the pauses that no majority saw.
    pub unseen: Vec<(Time, Duration)>,
    /// How far behind a node's date was, each time that it said that it doubted a stop.
    pub doubts: Vec<(Time, Duration)>,
}

impl Lags {
    pub fn unseen(&self, by: Time) -> Duration {
        greatest(&self.unseen, Time::ZERO..=by)
    }

    /// The most that a date which was given in this span may lack of a stop.
    pub fn in_doubt(&self, span: RangeInclusive<Time>) -> Duration {
        greatest(&self.doubts, span.start().saturating_sub(DOUBT_PERIOD)..=*span.end())
    }
}

fn greatest(lags: &[(Time, Duration)], span: RangeInclusive<Time>) -> Duration {
    lags.iter().filter(|(at, _)| span.contains(at)).map(|&(_, lag)| lag).max().unwrap_or_default()
}
