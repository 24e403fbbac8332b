//! Wall-clock time and monotonic time. Both are plain numbers, so that the simulator can supply
//! them.
//!
//! *Cluster time* is the agreed time by which keys and request IDs expire. See
//! `journal/cluster-time.md`.

use std::ops::{Add, Sub};
use std::time::{Duration, UNIX_EPOCH};

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Milliseconds since the Unix epoch, by a wall clock or by cluster time. A wall clock may be
/// wrong, and may jump.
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

/// Monotonic time, in microseconds since an origin that each process chooses.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Instant(pub u64);

/// When a copy of a batch with a chosen ID was sent, in milliseconds of cluster time. The clock
/// epoch is in the high bits, so a date from before an operator moved the time is far from any
/// since. Only the logs of earlier releases have these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CopyDate(pub u64);

impl CopyDate {
    /// Enough until the year 2527.
    const TIME_BITS: u32 = 44;

    pub fn new(epoch: u64, time: Timestamp) -> Self {
        Self((epoch << Self::TIME_BITS).saturating_add(time.0))
    }

    /// Whether a copy of the same call with an earlier date may have run.
    pub fn has_moved_on(self) -> bool {
        self.0 % 2 == 1
    }

    pub fn time(self) -> Timestamp {
        Timestamp(self.0 % (1 << Self::TIME_BITS))
    }
}

/// How the wall clocks compare with cluster time, as one node sees them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ClockStatus {
    pub state: ClockState,
    /// The node's own wall clock minus cluster time.
    pub own_ahead_ms: i64,
    /// The median of its own and its neighbours' wall clocks, minus cluster time.
    #[serde(rename = "vote_ahead_ms")]
    pub median_ahead_ms: i64,
}

/// Whether cluster time is following the wall clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ClockState {
    /// The node has no peer to compare clocks with.
    #[default]
    Unknown,
    /// The wall clocks are within seconds of cluster time.
    Following,
    /// The wall clocks have jumped, and cluster time has not followed them.
    Holding,
    /// Cluster time is not known, as after a stop of all machines. Nothing is served until an operator
    /// accepts the wall clocks, or a node that knows the time is heard.
    Unconfirmed,
    /// The same, where the wall clocks have yet to get NTP back, or show a time before the stop.
    Behind,
}

impl ClockState {
    /// Whether the node serves nothing, because it does not know the time.
    pub fn is_in_doubt(self) -> bool {
        matches!(self, Self::Unconfirmed | Self::Behind)
    }
}

/// The forward jumps by which cluster time has caught up with the wall clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SkippedTime {
    /// The time at which the last jump ended, or from which cluster time was set back if that is
    /// later.
    pub until: Timestamp,
    /// The sum of all jumps.
    pub total: Duration,
}

/// What [`SkippedTime`] leaves out about the jumps. The first two sums may be too small, because that
/// ends no lifetime early.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeapSums {
    /// The sum of the jumps back.
    pub back: Duration,
    /// The sum of the forward jumps that ended the doubt about a stop. That time may have passed.
    pub over_stops: Duration,
    /// The sum of the forward jumps that an operator has called pauses of all machines. That time has
    /// passed, but nobody knows when. It may be too large.
    pub over_pauses: Duration,
}

impl Timestamp {
    /// This time, moved forward or back by so many milliseconds.
    pub fn moved(self, millis: i64) -> Self {
        Self(self.0.saturating_add_signed(millis))
    }
}

#[expect(clippy::disallowed_types, reason = "it reads no clock")]
impl From<std::time::SystemTime> for Timestamp {
    fn from(time: std::time::SystemTime) -> Self {
        Self(0) + time.duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}

/// What a cluster that is restored from a backup needs, to go on with the old cluster's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeOrigin {
    /// How many times an operator has accepted the wall clocks.
    pub epoch: u64,
    pub skipped: SkippedTime,
    pub leaps: LeapSums,
    /// A cluster time that has certainly passed.
    pub reached: Timestamp,
    /// How far cluster time was behind the wall clocks, if it was not following them. It is
    /// [`Self::IN_DOUBT`] if that is not known.
    pub behind: Duration,
}

impl TimeOrigin {
    pub const IN_DOUBT: Duration = Duration::MAX;
    /// Cluster time was following clocks that were not known to be synchronised.
    pub const UNSYNCHRONISED: Duration = Duration::from_secs(u64::MAX - 1);
}

macro_rules! saturating_arithmetic {
    ($time:ident, $as_units:ident, $from_units:ident) => {
        impl Add<Duration> for $time {
            type Output = Self;

            #[inline]
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.$as_units().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl Sub for $time {
            type Output = Duration;

            /// Returns zero if `earlier` is in fact later.
            fn sub(self, earlier: Self) -> Duration {
                Duration::$from_units(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

saturating_arithmetic!(Timestamp, as_millis, from_millis);
saturating_arithmetic!(Instant, as_micros, from_micros);
saturating_arithmetic!(CopyDate, as_millis, from_millis);
