//! What a log's times go by, and which of its rows may have expired before they say so.
//!
//! Rows are told apart by their versions. An add gives a counter a new version and keeps its
//! lifetime, so the version's two low bits then say which doubts that lifetime is in.

use std::time::Duration;

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::{Leaps, millis, span};

/// The row has kept a lifetime from before the stop in doubt.
const OLDER_BIT: u64 = 1;
/// The row has kept the lifetime of a late row.
const LATE_BIT: u64 = 2;

/// What the times in a log go by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBasis {
    /// The log's [`Leaps`]: their epoch, their total, and the parts that are believed and disputed.
    pub epoch: u64,
    pub leaps_ms: i64,
    pub over_stops: Duration,
    pub over_pauses: Duration,
    /// How far the wall clocks have been put forward during the doubt. That may have been for a pause.
    pub walls_ahead: Duration,
    pub doubt: Option<TimeDoubt>,
    pub late: LateRanges,
}

/// A stop of all machines that the log's time leaves out, because its length is not known. Only
/// releases before cluster version 8 served then, so only their logs have one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeDoubt {
    /// The rows with later versions were written after the stop.
    pub since: Version,
    pub stop: StopLength,
}

/// What the wall clocks say of a stop's length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StopLength {
    /// A majority of them, or else of those that are heard, says that it was at least this long.
    pub min: Duration,
    pub max: Duration,
}

/// The rows in a range of versions, which have not aged by time that may have passed for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LateRows {
    pub after: Version,
    pub through: Version,
    pub by_ms: i64,
}

/// The latest such ranges, oldest first. They are kept apart so that the rows in between need not wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LateRanges([Option<LateRows>; 4]);

impl StopLength {
    /// The longest that the clocks show, or else the shortest, if they set no bound.
    pub(crate) fn shown(self) -> Duration {
        if self.max == Duration::MAX { self.min } else { self.max }
    }
}

impl TimeDoubt {
    /// Whether the lifetime of the row with this version began before the stop.
    pub fn is_older(&self, version: Version) -> bool {
        version <= self.since || version.0 & OLDER_BIT != 0
    }
}

impl TimeBasis {
    /// Whether every row's lifetime is known.
    pub fn is_exact(&self) -> bool {
        self.doubt.is_none() && self.late.total().is_none()
    }

    /// The latest that `now` may be for the row with this version.
    pub fn latest_for(&self, version: Version, now: Timestamp) -> Timestamp {
        let stop = self.doubt.map(|doubt| doubt.stop).unwrap_or_default();
        match (self.class_of(version).0, self.late.of(version)) {
            (true, late) => now + late.unwrap_or_default() + stop.max,
            (false, Some(late)) => now + late + stop.max.saturating_sub(stop.min),
            (false, None) => now,
        }
    }

    /// The latest that `now` may be for any row.
    pub fn latest(&self, now: Timestamp) -> Timestamp {
        now + self.late.total().unwrap_or_default()
            + self.doubt.map_or(Duration::ZERO, |it| it.stop.max)
    }

    /// Whether the lifetime of the row with this version began before the stop, and whether it is late.
    pub fn class_of(&self, version: Version) -> (bool, bool) {
        (self.doubt.is_some_and(|doubt| doubt.is_older(version)), self.late.of(version).is_some())
    }

    pub fn has_leaps_of(&self, other: &Self) -> bool {
        self.leaps() == other.leaps()
    }

    /// How far the log's time has been set to match the wall clocks, though none had passed.
    pub fn set_ms(&self) -> i64 {
        self.leaps().set_ms
    }

    pub(crate) fn leaps(&self) -> Leaps {
        Leaps::of_total(self.epoch, self.leaps_ms, self.over_stops, self.over_pauses)
    }

    pub(crate) fn elapsed(&self, time: Timestamp) -> Timestamp {
        time.moved(-self.leaps().set_ms)
    }
}

impl LateRows {
    pub fn has(&self, version: Version) -> bool {
        version > self.after && (version <= self.through || version.0 & LATE_BIT != 0)
    }

    fn join(self, later: Self) -> Self {
        let by_ms = self.by_ms.max(0).saturating_add(later.by_ms.max(0));
        Self { after: self.after.min(later.after), through: later.through, by_ms }
    }
}

impl LateRanges {
    pub fn iter(&self) -> impl Iterator<Item = LateRows> + use<> {
        self.0.into_iter().flatten()
    }

    /// For a log with the rows of both. Their versions are mixed, so one range covers them all.
    pub fn merge(self, other: Self) -> Self {
        let by_ms = millis(self.total().max(other.total()).unwrap_or_default());
        let all = self.iter().chain(other.iter()).map(|it| (it.after, it.through));
        let widest = all.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        widest.map(|(after, through)| LateRows { after, through, by_ms }).into_iter().collect()
    }

    /// How much sooner the row with this version may expire. It is `None` unless the row is late.
    pub fn of(&self, version: Version) -> Option<Duration> {
        self.iter()
            .filter(|it| it.has(version))
            .map(|it| span(it.by_ms))
            .reduce(Duration::saturating_add)
    }

    /// The same for a row that is in every range. It is `None` if there is no range.
    pub fn total(&self) -> Option<Duration> {
        self.iter().map(|it| span(it.by_ms)).reduce(Duration::saturating_add)
    }
}

/// The ranges must come in the order of their ends. Those that overlap are joined, and so are the
/// oldest two if there is no room.
impl FromIterator<LateRows> for LateRanges {
    fn from_iter<I: IntoIterator<Item = LateRows>>(ranges: I) -> Self {
        let Self(mut all) = Self::default();
        for new in ranges.into_iter().filter(|it| it.after < it.through) {
            all = match all {
                [.., Some(last)] if new.after < last.through => {
                    [all[0], all[1], all[2], Some(last.join(new))]
                }
                [Some(a), Some(b), c, d] => [Some(a.join(b)), c, d, Some(new)],
                [_, b, c, d] => [b, c, d, Some(new)],
            };
        }
        Self(all)
    }
}
