//! Two kinds of time, both plain numbers so that a simulation can supply them.

use std::ops::{Add, Sub};
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Milliseconds since the Unix epoch, by somebody's wall clock. It may be wrong, and may jump.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Timestamp(pub u64);

/// Microseconds since a moment of one process's choosing. It never goes back.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Instant(pub u64);

/// How a node finds the wall clocks, against the cluster time by which things expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClockStatus {
    pub state: ClockState,
    /// The node's own wall clock, less cluster time.
    pub own_ahead_ms: i64,
    /// The middle one of its own wall clock and its neighbours', less cluster time.
    pub vote_ahead_ms: i64,
}

/// What a node makes of the wall clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockState {
    /// It has no peer to compare clocks with.
    #[default]
    Unknown,
    /// They are within seconds of cluster time.
    Following,
    /// They have jumped, and cluster time runs on without them.
    Holding,
    /// Every machine has rebooted, and they say that the stop was long. Until that is confirmed,
    /// everything lasts that much longer.
    Unconfirmed,
    /// Every machine has rebooted, and they show a time before the stop. The node serves nothing.
    Behind,
}

/// The leaps by which cluster time has caught up with the wall clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SkippedTime {
    /// Where the last one ended.
    pub until: Timestamp,
    pub total: Duration,
}

impl SkippedTime {
    /// How old an event must look before it is surely `age` old. One that was written just before
    /// a leap looks older by all of it, and must not be dropped for that.
    pub fn stretch(self, age: Duration, now: Timestamp) -> Duration {
        if now <= self.until + age { age.saturating_add(self.total) } else { age }
    }
}

macro_rules! saturating_arithmetic {
    ($time:ident, $as_units:ident, $from_units:ident) => {
        impl Add<Duration> for $time {
            type Output = Self;

            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.$as_units().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub for $time {
            type Output = Duration;

            /// Zero if `earlier` is in fact later.
            fn sub(self, earlier: Self) -> Duration {
                Duration::$from_units(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

saturating_arithmetic!(Timestamp, as_millis, from_millis);
saturating_arithmetic!(Instant, as_micros, from_micros);
