//! The sums of the moves of cluster time that no monotonic clock has measured.

use std::time::Duration;

use kore_model::{LeapSums, SkippedTime, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{millis, span};

/// What cluster time has gained with no clock to measure it. Heartbeats spread the highest sums. One
/// that is too high can only make a lifetime longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leaps {
    /// How many times an operator has accepted the wall clocks.
    pub(crate) epoch: u64,
    /// How far the time was set to match the wall clocks, though none had passed. It only rises
    /// within an epoch.
    pub(crate) set_ms: i64,
    /// The stops of all machines that were believed.
    pub(crate) believed: Duration,
    /// The leaps that overruled a time which a majority had confirmed. That time may have passed,
    /// but nobody knows when.
    pub(crate) disputed: Duration,
    /// The end of the last leap, or the time from which one went back.
    pub(crate) until: Timestamp,
    /// The part of `set_ms` that dates from cluster version 2, whose logs followed a leap without
    /// recording it. It must move no lifetime now.
    pub(crate) unlogged_ms: i64,
}

impl Leaps {
    pub fn epoch(self) -> u64 {
        self.epoch
    }

    /// Cluster time less this is a stopwatch, which runs only with the monotonic clocks.
    pub fn total_ms(self) -> i64 {
        self.set_ms.saturating_add(millis(self.believed.saturating_add(self.disputed)))
    }

    pub(crate) fn skipped(self) -> SkippedTime {
        SkippedTime { until: self.until, total: span(self.total_ms()) }
    }

    #[inline(always)]
    pub(crate) fn merge(self, other: Self) -> Self {
        let (epoch, set_ms) = (self.epoch, self.set_ms).max((other.epoch, other.set_ms));
        Self {
            epoch,
            set_ms,
            believed: self.believed.max(other.believed),
            disputed: self.disputed.max(other.disputed),
            until: self.until.max(other.until),
            unlogged_ms: self.unlogged_ms.max(other.unlogged_ms),
        }
    }

    /// From the form in which logs keep the sums.
    pub(crate) fn of_total(
        epoch: u64,
        total_ms: i64,
        believed: Duration,
        disputed: Duration,
    ) -> Self {
        let set_ms = total_ms.saturating_sub(millis(believed.saturating_add(disputed)));
        Self { epoch, set_ms, believed, disputed, ..Self::default() }
    }

    /// From the form in which backups keep them.
    pub(crate) fn of_sums(epoch: u64, skipped: SkippedTime, sums: LeapSums) -> Self {
        let total_ms = millis(skipped.total) - millis(sums.back);
        Self {
            until: skipped.until,
            ..Self::of_total(epoch, total_ms, sums.over_stops, sums.over_pauses)
        }
    }

    pub(crate) fn sums(self) -> LeapSums {
        let back = span(self.total_ms().saturating_neg());
        LeapSums { back, over_stops: self.believed, over_pauses: self.disputed }
    }
}
