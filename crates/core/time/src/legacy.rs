//! What earlier releases stored of the time. Nothing writes these any more.

use std::time::Duration;

use kore_model::{LeapSums, SkippedTime, Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::heartbeat::{Estimate, Source};
use crate::{Leaps, SavedClock, TimeBasis, TimeBounds};

/// The command that gave a log a new basis. The rows after `since` move by `newer_ms`, as do all
/// chosen IDs. The other rows move by `older_ms`, and `time` is the log's if that is negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retime {
    pub basis: TimeBasis,
    pub time: TimeBounds,
    pub since: Version,
    pub older_ms: i64,
    pub newer_ms: i64,
}

/// The cluster time in a WAL. Its [`LeapSums`] and [`SavedStanding`] follow it there, unless they are zero.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SavedTime {
    epoch: u64,
    skipped: SkippedTime,
    earliest: Timestamp,
    /// It is `None` while a stop is in doubt.
    latest: Option<Timestamp>,
    uptime: Option<(u64, Duration)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedStanding {
    is_copy: bool,
    is_steady: bool,
    walls_ahead: Duration,
    confirmed: Option<Timestamp>,
}

/// A node's last pause. It is read, and ignored.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pause(Timestamp, Timestamp, Duration, Timestamp);

impl SavedTime {
    /// Nothing says that the clocks were synchronised, so a stop that follows is in doubt.
    pub fn upgrade(self, sums: LeapSums, standing: SavedStanding) -> SavedClock {
        let leaps = Leaps::of_sums(self.epoch, self.skipped, sums);
        let [earliest, latest] =
            [self.earliest, self.latest.unwrap_or(self.earliest)].map(|it| it.moved(-leaps.set_ms));
        let source = match self.latest {
            None => Source::Floor,
            Some(_) if standing.is_copy => Source::Copy,
            Some(_) => Source::Own,
        };
        let time = Estimate::new(TimeBounds { earliest, latest }, source);
        let time = Estimate { leaps, lead: standing.walls_ahead, ..time };
        let saved = SavedClock {
            time,
            steady_since: earliest,
            woke: Timestamp::default(),
            uptime: self.uptime,
        };
        // Cluster version 2 saved nothing beside the time.
        if (sums, standing) == Default::default() { saved.of_version_2() } else { saved }
    }
}

impl SavedClock {
    /// The same time, for logs that have followed its leaps without recording them.
    pub fn of_version_2(mut self) -> Self {
        let leaps = &mut self.time.leaps;
        leaps.unlogged_ms = leaps.set_ms;
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::leap::UnconfirmedKeys;
    use crate::{Leap, Starts};

    #[test]
    fn a_leap_that_logs_followed_at_version_2_moves_no_lifetime_after_the_upgrade() {
        let (now, total) = (Timestamp(1 << 40), Duration::from_secs(3600));
        let skipped = SkippedTime { until: now, total };
        let saved = SavedTime { epoch: 1, skipped, earliest: now, latest: Some(now), uptime: None };
        let first = Leap {
            time: TimeBounds { earliest: now, latest: now },
            leaps: saved.upgrade(LeapSums::default(), SavedStanding::default()).time.leaps,
            stop: None,
            unmeasured_ms: 0,
            stopped: Timestamp(0),
            keys: UnconfirmedKeys::Moved,
            is_disputed: false,
        };
        let row = Version::default();
        let moves = first.apply(&mut first.first_basis(), &mut Starts::new(row), row);
        assert_eq!((moves.of_row(row), moves.irreplaceable_ms), (0, 0));
    }
}
