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
