//! Keeps lifetimes right when cluster time leaps, and while it is in doubt.
//!
//! - A leap is not time that has passed. Before its first entry after one, the leader logs a
//!   [`Retime`], which moves the ends of the lifetimes that the leap would cut short or prolong.
//! - After a stop of unknown length, the log's time leaves the stop out. So a lifetime that begins
//!   then is exact. What may have ended during the stop is neither used nor deleted.
//! - An ID that was too old stays too old, and event times never fall, even if the time is set back.
//!
//! See `journal/bug-058-leaps-of-cluster-time.md`.

use std::time::Duration;

use kore_model::{CopyDate, Timestamp, Version, limits};
use serde::{Deserialize, Serialize};

use crate::table::RowRef;
use crate::{ApplyPosition, IdLifetime, Partition, RequestIdPart, TimeBounds};

/// What the times in a log go by. A new leader compares it with its own node's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBasis {
    /// How many times an operator has accepted the wall clocks.
    pub epoch: u64,
    /// The sum of the forward leaps by which they were accepted.
    pub skipped: Duration,
    /// How far the wall clocks were ahead when the time was last known. If they are accepted after
    /// a stop, this much of the leap was not the stop.
    pub walls_ahead: Duration,
    pub doubt: Option<TimeDoubt>,
}

/// A stop of all machines that the log's time leaves out, because its length is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeDoubt {
    /// The rows with later versions were written after the stop.
    pub since: ApplyPosition,
    pub stop: StopLength,
}

/// What the wall clocks say of a stop's length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// have no versions, and all count as newer.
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
}

impl TimeBasis {
    /// Whether a row has expired by `now`, or may have during a stop.
    pub(crate) fn may_have_expired(&self, row: RowRef, now: Timestamp) -> bool {
        let doubt = self.doubt.filter(|doubt| row.version <= Version(doubt.since.0));
        let latest = doubt.map_or(now, |doubt| now + doubt.stop.max);
        row.expires.is_some_and(|expires| expires <= latest)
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

    /// The latest time that the log has ever had.
    pub(crate) fn highest_time(&self) -> Timestamp {
        self.timeline.map_or(self.time(), |timeline| timeline.set_back_from.max(self.time()))
    }

    /// Whether a generated ID is past its window by most wall clocks, though not by the log's time.
    pub(crate) fn may_be_too_old(&self, id: &RequestIdPart) -> bool {
        let doubt = self.time_basis().and_then(|basis| basis.doubt);
        let (Some(doubt), IdLifetime::Generated { created }) = (doubt, id.lifetime) else {
            return false;
        };
        created + self.request_ids.window() < self.time() + doubt.stop.min
    }

    /// Whether another copy of this date may have run and been forgotten, or would be forgotten too
    /// soon if this one ran. Ask only while an entry is applied, because the log's time is old
    /// between entries.
    pub(crate) fn is_misdated(&self, id: &RequestIdPart) -> bool {
        let IdLifetime::Dated { keep, date } = id.lifetime else { return false };
        let epoch = self.time_basis().unwrap_or_default().epoch;
        let TimeBounds { earliest, latest } = self.time_bounds;
        date + keep.max(limits::DATE_TOLERANCE) < CopyDate::new(epoch, earliest)
            || date > CopyDate::new(epoch, latest) + limits::DATE_TOLERANCE
    }

    pub(crate) fn retime(&mut self, Retime { basis, time, since, older_ms, newer_ms }: Retime) {
        let mut timeline = Timeline { basis, ..self.timeline.unwrap_or_default() };
        if older_ms < 0 {
            timeline.set_back_from = self.highest_time();
            self.time_bounds = time;
        }
        self.timeline = Some(timeline);
        if (older_ms, newer_ms) != (0, 0) {
            let by = |version| if version > Version(since.0) { newer_ms } else { older_ms };
            self.tables.values_mut().for_each(|rows| rows.move_expiries(by));
            self.request_ids.move_chosen(newer_ms);
            // An intent that came before a row's expiry must still have come before it.
            for intent in self.intents.all.values_mut() {
                intent.since = intent.since.moved(older_ms);
            }
        }
    }
}
