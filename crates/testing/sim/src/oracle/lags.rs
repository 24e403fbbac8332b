//! How far cluster time may be behind the true time, by the assumptions that Kore states.

use std::time::Duration;

use crate::Time;

/// How much sooner than it should a lifetime may end. That is twice what sound clocks differ by. Neither
/// a pause nor one wrong clock adds to it.
pub const SKEW: Duration = Duration::from_millis(20);

/// The allowed lags, each with the time from which it holds.
#[derive(Debug, Default)]
pub struct Lags {
    /// The sum of the pauses that no majority saw.
    pub unseen: Vec<(Time, Duration)>,
}

impl Lags {
    pub fn unseen(&self, by: Time) -> Duration {
        self.unseen.iter().rfind(|&&(at, _)| at <= by).map_or(Duration::ZERO, |&(_, sum)| sum)
    }
}
