//! Keeps lifetimes right when cluster time leaps, and while it is in doubt.
//!
//! - A leap is not time that has passed. Before its first entry after one, the leader logs a
//!   [`Retime`], which moves the ends of the lifetimes that the leap would cut short or prolong.
//! - After a stop of unknown length, the log's time leaves the stop out. So a lifetime that begins
//!   then is exact. What may have ended during the stop is neither used nor deleted.
//! - Nor is what may have ended during a second stop or a pause: see [`LateRanges`].
//! - An event's time cannot move, so retention is told of the doubts and the leaps: see [`EventClock`].
//! - An ID that was too old stays too old, and event times never fall, even if the time is set back.
//!
//! See `journal/bugs/bug-058-leaps-of-cluster-time.md`.

use std::time::Duration;

use kore_model::{CopyDate, EventClock, SkippedTime, Timestamp, Version, limits};
use serde::{Deserialize, Serialize};

use crate::table::{RowRef, Table};
use crate::{
    ApplyPosition, IdLifetime, KeyRef, LateRanges, LateRows, Partition, RequestIdPart, TimeBounds,
};

/// What the times in a log go by. A new leader compares it with its own node's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBasis {
    /// How many times an operator has accepted the wall clocks.
    pub epoch: u64,
    /// The sum of the leaps by which they were accepted, forward and back.
    pub leaps_ms: i64,
    /// The part of that sum that ended doubts about stops.
    pub over_stops: Duration,
    /// The part that made up for pauses of all machines.
    pub over_pauses: Duration,
    /// How far the wall clocks were ahead when the time was last known. If they are accepted after
    /// a stop, this much of the leap was not the stop.
    pub walls_ahead: Duration,
    pub doubt: Option<TimeDoubt>,
    pub late: LateRanges,
}

/// A stop of all machines that the log's time leaves out, because its length is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeDoubt {
    /// The rows with later versions were written after the stop. Such a version is odd if its row has
    /// kept a lifetime from before the stop, as a counter does, and even otherwise.
    pub since: ApplyPosition,
    pub stop: StopLength,
}

/// What the wall clocks say of a stop's length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StopLength {
    /// A majority of them, or else of those that are heard, says that it was at least this long.
    pub min: Duration,
    pub max: Duration,
}

/// The command that gives the log a new basis, or follows a leap. It has an entry to itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Retime {
    pub basis: TimeBasis,
    /// The entry's time. Unlike that in its header, it counts even if it is earlier than the log's,
    /// provided that `older_ms` is negative.
    pub time: TimeBounds,
    /// The rows with later versions move by `newer_ms`, and the others by `older_ms`. Chosen IDs
    /// have no versions, and all count as newer. If nothing moves, the times of the lifetimes up to
    /// here have been confirmed.
    pub since: ApplyPosition,
    pub older_ms: i64,
    pub newer_ms: i64,
}

/// A partition's state of time, once its log has had a [`Retime`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Timeline {
    basis: TimeBasis,
    /// The latest time that the log had before it was set back.
    set_back_from: Timestamp,
    /// See [`EventClock::skipped`].
    skipped: SkippedTime,
}

impl TimeDoubt {
    /// Whether the lifetime of the row with this version began before the stop.
    fn is_older(&self, version: Version) -> bool {
        version <= Version(self.since.0) || version.0 % 2 == 1
    }
}

impl TimeBasis {
    /// Whether every row's lifetime is known.
    pub(crate) fn is_exact(&self) -> bool {
        self.doubt.is_none() && self.late.total().is_none()
    }

    /// Whether a row has expired by `now`, or may have during a stop.
    pub(crate) fn may_have_expired(&self, row: RowRef, now: Timestamp) -> bool {
        let ((is_older, _), late) = (self.class_of(row.version), self.late.of(row.version));
        row.expires.is_some_and(|expires| expires <= self.latest(now, is_older, late))
    }

    /// The latest that `now` may be for a lifetime of this class.
    pub(crate) fn latest(
        &self,
        now: Timestamp,
        is_older: bool,
        late: Option<Duration>,
    ) -> Timestamp {
        let stop = self.doubt.map(|doubt| doubt.stop).unwrap_or_default();
        match (is_older, late) {
            (true, _) => now + late.unwrap_or_default() + stop.max,
            (false, Some(late)) => now + late + stop.max.saturating_sub(stop.min),
            (false, None) => now,
        }
    }

    /// Whether the lifetime of the row with this version began before the stop, and whether it is late.
    fn class_of(&self, version: Version) -> (bool, bool) {
        let is_older = self.doubt.is_some_and(|doubt| doubt.is_older(version));
        (is_older, self.late.of(version).is_some())
    }
}

impl Partition {
    /// The time by which lifetimes end, as of the last entry.
    pub fn time(&self) -> Timestamp {
        self.time_bounds.earliest
    }

    /// The basis of that time, if the log has named one.
    pub fn time_basis(&self) -> Option<TimeBasis> {
        self.timeline.map(|timeline| timeline.basis)
    }

    /// What retention must know before it ages the events that have been published.
    pub fn event_clock(&self) -> EventClock {
        let Timeline { basis, skipped, .. } = self.timeline.unwrap_or_default();
        EventClock { time: self.time(), is_in_doubt: basis.doubt.is_some(), skipped }
    }

    /// A position below the version of every row whose lifetime began at `time` or later, and has not
    /// been confirmed. It is `None` if there is no such lifetime, of a row or of a chosen ID.
    pub fn lifetimes_since(&self, time: Timestamp) -> Option<ApplyPosition> {
        self.lifetime_starts.since(time)
    }

    /// The time of the last [`Retime`] that moved lifetimes for a pause.
    pub fn last_correction(&self) -> Option<Timestamp> {
        self.lifetime_starts.corrected
    }

    /// A checkpoint does not say when its lifetimes began, so any may have begun at its very end.
    pub(crate) fn note_unknown_lifetime_starts(&mut self) {
        let has_ttls = |rows: &Table| rows.has_expired(Timestamp(u64::MAX), |_| true);
        if self.request_ids.has_chosen() || self.tables.values().any(has_ttls) {
            self.lifetime_starts.note(self.time(), ApplyPosition(0), self.position);
        }
    }

    /// The latest time that the log has ever had.
    pub(crate) fn highest_time(&self) -> Timestamp {
        self.timeline.map_or(self.time(), |timeline| timeline.set_back_from.max(self.time()))
    }

    /// Those of the ranges that have a row left. It reads every row that has a TTL.
    pub fn late_rows_left(&self, ranges: impl IntoIterator<Item = LateRows>) -> LateRanges {
        let has_rows = |late: &LateRows| {
            let is_late = |row: RowRef| late.has(row.version);
            self.tables.values().any(|rows| rows.has_expired(Timestamp(u64::MAX), is_late))
        };
        ranges.into_iter().filter(has_rows).collect()
    }

    /// From the earliest end that a late row may have, to the latest. If the log names any range of
    /// such rows, it reads every row that has a TTL.
    pub fn span_of_late_ends(&self) -> Option<TimeBounds> {
        let late = self.time_basis()?.late;
        late.total()?;
        let ends = self.tables.values().flat_map(Table::expiries).filter_map(|(end, version)| {
            let by_ms = i64::try_from(late.of(version)?.as_millis()).unwrap_or(i64::MAX);
            (by_ms > 0).then(|| TimeBounds { earliest: end.moved(-by_ms), latest: end })
        });
        ends.reduce(|a, b| TimeBounds {
            earliest: a.earliest.min(b.earliest),
            latest: a.latest.max(b.latest),
        })
    }

    /// The version for a put or a delete.
    pub(crate) fn next_version(&mut self) -> Version {
        self.next_version_keeping(None)
    }

    /// The version for an add, which keeps its row's lifetime.
    pub(crate) fn next_version_of_add(&mut self, key: KeyRef) -> Version {
        self.next_version_keeping(Some(key))
    }

    fn next_version_keeping(&mut self, lifetime_of: Option<KeyRef>) -> Version {
        let mut version = Version(self.next_position().0);
        if let Some(basis) = self.time_basis().filter(|basis| !basis.is_exact()) {
            let row = lifetime_of.and_then(|key| self.row(key));
            let class = row.map(|row| basis.class_of(row.version)).unwrap_or_default();
            // Any four positions have every class, once they are past those that the basis names.
            for _ in 1..4 {
                if basis.class_of(version) != class {
                    version = Version(self.next_position().0);
                }
            }
        }
        version
    }

    /// Whether a generated ID is past its window by most wall clocks, though not by the log's time.
    pub(crate) fn may_be_too_old(&self, id: &RequestIdPart) -> bool {
        let doubt = self.time_basis().and_then(|basis| basis.doubt);
        let (Some(doubt), IdLifetime::Generated { created }) = (doubt, id.lifetime) else {
            return false;
        };
        created + self.request_ids.window() < self.time() + doubt.stop.min
    }

    /// Whether another copy may have run and been forgotten, or would be forgotten too
    /// soon if this one ran. Ask only while an entry is applied, because the log's time is old
    /// between entries.
    pub(crate) fn is_misdated(&self, id: &RequestIdPart) -> bool {
        let IdLifetime::Dated { keep, date } = id.lifetime else { return false };
        let epoch = self.time_basis().unwrap_or_default().epoch;
        let TimeBounds { earliest, latest } = self.time_bounds;
        // An earlier call may have stored the ID, long before this date.
        let age_max = keep.clamp(limits::DATE_TOLERANCE, limits::COPY_DELAY);
        date + age_max < CopyDate::new(epoch, earliest)
            || date > CopyDate::new(epoch, latest) + limits::DATE_TOLERANCE
            // An ID that is given up outlasts only the copies that have its call's first date.
            || date.has_moved_on() && self.request_ids.may_be_given_up(keep)
    }

    pub(crate) fn retime(&mut self, Retime { basis, time, since, older_ms, newer_ms }: Retime) {
        let doubt = self.time_basis().and_then(|basis| basis.doubt);
        let mut timeline = Timeline { basis, ..self.timeline.unwrap_or_default() };
        if older_ms < 0 {
            timeline.set_back_from = self.highest_time();
            self.time_bounds = time;
        }
        // A node allows for an operator's leap, but not from when a doubt that outlasts it ends.
        let made_up_ms = if doubt.is_some() { newer_ms } else { newer_ms.saturating_sub(older_ms) };
        if made_up_ms > 0 {
            let SkippedTime { until, total } = &mut timeline.skipped;
            *until = time.latest.max(self.highest_time()).max(*until);
            *total = total.saturating_add(Duration::from_millis(made_up_ms.unsigned_abs()));
        }
        self.timeline = Some(timeline);
        let has_moved = (older_ms, newer_ms) != (0, 0);
        self.lifetime_starts.forget_through(if has_moved { self.position } else { since });
        // A leader can learn of its pause in steps, so these may have further to move.
        if doubt.is_none() && older_ms == 0 && newer_ms > 0 {
            self.lifetime_starts.note(self.time(), since, self.position);
            self.lifetime_starts.corrected = Some(self.time());
        }
        if has_moved {
            let is_older =
                |it| it <= Version(since.0) || doubt.is_some_and(|doubt| doubt.is_older(it));
            let by = |version| if is_older(version) { older_ms } else { newer_ms };
            self.tables.values_mut().for_each(|rows| rows.move_expiries(by));
            self.request_ids.move_chosen(newer_ms);
            // An intent that came before a row's expiry must still have come before it.
            for intent in self.intents.all.values_mut() {
                intent.since = intent.since.moved(older_ms);
            }
        }
    }
}
