//! Bounds on a clock, and the votes among several clocks.

use std::ops::Sub;
use std::time::Duration;

use kore_model::{Instant, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{millis, span};

/// A lower and an upper bound on the time. A lifetime starts from `latest`, and is over only when
/// `earliest` has passed its end. So clock uncertainty can only make it longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBounds {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

/// A clock, as milliseconds ahead of our own monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClockReading(i64);

/// Bounds on one clock, or on the time that several agree on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockBounds {
    pub earliest: ClockReading,
    pub latest: ClockReading,
}

impl ClockReading {
    pub fn new(time: Timestamp, now: Instant) -> Self {
        Self(i64::try_from(time.0).unwrap_or(i64::MAX) - monotonic_millis(now))
    }

    /// How many milliseconds this reading is ahead of `other`. It is negative if it is behind.
    pub fn ahead_of(self, other: Self) -> i64 {
        self.0.saturating_sub(other.0)
    }

    pub fn shift(self, millis: i64) -> Self {
        Self(self.0.saturating_add(millis))
    }

    pub fn at(self, now: Instant) -> Timestamp {
        Timestamp(0).moved(self.0.saturating_add(monotonic_millis(now)))
    }
}

fn monotonic_millis(Instant(micros): Instant) -> i64 {
    (micros / 1000).cast_signed()
}

impl Sub for ClockReading {
    type Output = Duration;

    /// Returns zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        span(self.ahead_of(earlier))
    }
}

impl ClockBounds {
    /// Bounds a clock that was within `time` at some instant from `after` to `by`. A heartbeat that
    /// was slow in transit makes the bounds wide, but never wrong.
    pub fn read(time: TimeBounds, after: Instant, by: Instant) -> Self {
        let earliest = ClockReading::new(time.earliest, by);
        Self { earliest, latest: ClockReading::new(time.latest, after) }
    }

    pub fn exactly(reading: ClockReading) -> Self {
        Self { earliest: reading, latest: reading }
    }

    /// The bounds that at least `count` of the clocks are within on each side, if there are so many.
    pub fn shared_by(mut clocks: Vec<Self>, count: usize) -> Option<Self> {
        clocks.sort_unstable_by_key(|clock| clock.earliest);
        let earliest = clocks.get(clocks.len().checked_sub(count)?)?.earliest;
        clocks.sort_unstable_by_key(|clock| clock.latest);
        Some(Self { earliest, latest: clocks[count - 1].latest })
    }

    /// The lowest bounds that `rank` of the clocks are not past, if there are so many.
    pub fn ranked(clocks: Vec<Self>, rank: usize) -> Option<Self> {
        let earliest =
            Self::shared_by(clocks.clone(), (clocks.len() + 1).checked_sub(rank)?)?.earliest;
        Some(Self { earliest, ..Self::shared_by(clocks, rank)? })
    }

    /// How many milliseconds this clock is ahead of `other`, between their nearer bounds. It is
    /// zero if the two overlap.
    pub fn ahead_of(self, other: Self) -> i64 {
        let ahead = self.earliest.ahead_of(other.latest);
        if ahead > 0 { ahead } else { self.latest.ahead_of(other.earliest).min(0) }
    }

    pub fn distance(self, other: Self) -> Duration {
        Duration::from_millis(self.ahead_of(other).unsigned_abs())
    }

    /// The part of these bounds that lies within `slack` of `bounds`, or else the nearest time that does.
    pub fn clamp(self, bounds: Self, slack: Duration) -> Self {
        let (min, max) =
            (bounds.earliest.shift(-millis(slack)), bounds.latest.shift(millis(slack)));
        Self { earliest: self.earliest.min(max).max(min), latest: self.latest.min(max).max(min) }
    }

    /// The later of each of the two bounds.
    pub fn later(self, other: Self) -> Self {
        Self { earliest: self.earliest.max(other.earliest), latest: self.latest.max(other.latest) }
    }

    pub fn shift(self, millis: i64) -> Self {
        Self { earliest: self.earliest.shift(millis), latest: self.latest.shift(millis) }
    }

    pub fn at(self, now: Instant) -> TimeBounds {
        TimeBounds { earliest: self.earliest.at(now), latest: self.latest.at(now) }
    }
}
