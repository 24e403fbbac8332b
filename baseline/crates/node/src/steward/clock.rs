//! The time, by a vote of the node's own clock and its neighbours'.
//!
//! Of three or more clocks we take the middle one, so one that is wrong counts for nothing. Two
//! cannot outvote each other, so we keep both: lifetimes start by the later and end by the
//! earlier. Either way, one wrong clock expires nothing early.

use kore_model::{Instant, Timestamp};
use kore_partition::Stamp;

/// A wall clock, as milliseconds ahead of our own monotonic one. It holds even if ours jumps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reading(i64);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    earliest: Reading,
    latest: Reading,
}

impl Reading {
    pub fn new(wall: Timestamp, now: Instant) -> Self {
        Self(i64::try_from(wall.0).unwrap_or(i64::MAX) - millis(now))
    }

    fn at(self, now: Instant) -> Timestamp {
        Timestamp(self.0.saturating_add(millis(now)).max(0) as u64)
    }
}

impl Clock {
    pub(super) fn agree(mut readings: Vec<Reading>) -> Self {
        readings.sort_unstable();
        Self { earliest: readings[(readings.len() - 1) / 2], latest: readings[readings.len() / 2] }
    }

    pub fn stamp(self, now: Instant) -> Stamp {
        Stamp { earliest: self.earliest.at(now), latest: self.latest.at(now) }
    }
}

fn millis(instant: Instant) -> i64 {
    (instant.0 / 1000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreed(walls: &[u64]) -> (u64, u64) {
        let readings = walls.iter().map(|&wall| Reading::new(Timestamp(wall), Instant(5_000)));
        let stamp = Clock::agree(readings.collect()).stamp(Instant(6_000));
        (stamp.earliest.0, stamp.latest.0)
    }

    #[test]
    fn two_clocks_outvote_a_wrong_one() {
        assert_eq!(agreed(&[100, 9_999_999, 102]), (103, 103));
        assert_eq!(agreed(&[0, 100, 102]), (101, 101));
    }

    #[test]
    fn two_clocks_that_differ_are_both_kept() {
        assert_eq!(agreed(&[9_999, 100]), (101, 10_000));
    }
}
