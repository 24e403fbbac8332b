//! Applies the rule of [`kore_time`] to a Raft group's rows, request IDs and events.
//!
//! - A leap moves the ends of the lifetimes that it would cut short or prolong.
//! - A row that may have expired in a doubt is neither used nor deleted.
//! - An ID that was too old stays too old, and event times never fall, even if the time is set back.

use std::time::Duration;

use kore_model::transaction::TransactionTable;
use kore_model::{CopyDate, PRODUCERS_ID, SkippedTime, TableId, Timestamp, Version, limits};
use kore_time::legacy::Retime;
use kore_time::{Confirm, DeletionDelays, LateRows, Leap, Starts, TimeBasis, TimeBounds};
use serde::{Deserialize, Serialize};

use crate::output::Outputs;
use crate::table::RowRef;
use crate::{IdLifetime, KeyRef, PartResults, PlainWrites, RaftGroupState, RequestIdPart};

/// A Raft group's state of time, once its log has had a leap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Timeline {
    basis: TimeBasis,
    /// The latest time that the log had before it was set back.
    set_back_from: Timestamp,
    /// The leaps by which an earlier release made up for stops and pauses.
    skipped: SkippedTime,
}

/// What every batch needs to know of the [`TimeBasis`]. It holds only while an entry is applied.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BasisDigest {
    /// See [`TimeBasis::set_ms`].
    pub set_ms: i64,
    is_inexact: bool,
}

impl Timeline {
    /// For a log with the rows of both. They must have had the same leaps.
    pub fn merge(self, other: Self) -> Self {
        let (ours, theirs) = (self.skipped, other.skipped);
        let (until, total) = (ours.until.max(theirs.until), ours.total.max(theirs.total));
        Self {
            basis: TimeBasis { late: self.basis.late.merge(other.basis.late), ..self.basis },
            set_back_from: self.set_back_from.max(other.set_back_from),
            skipped: SkippedTime { until, total },
        }
    }
}

impl RaftGroupState {
    /// The time by which lifetimes end, as of the last entry.
    pub fn time(&self) -> Timestamp {
        self.time_bounds.earliest
    }

    pub fn time_bounds(&self) -> TimeBounds {
        self.time_bounds
    }

    /// The log's stopwatch, which has none of its leaps.
    pub fn age(&self) -> Timestamp {
        self.time_bounds.latest.moved(-self.time_basis().unwrap_or_default().leaps_ms)
    }

    /// The basis of the log's time, if it has named one.
    pub fn time_basis(&self) -> Option<TimeBasis> {
        self.timeline.map(|timeline| timeline.basis)
    }

    /// Call this before an entry's first command, and after any that may change the basis.
    pub(crate) fn digest_basis(&mut self) {
        self.spares.basis = self.timeline.as_ref().map_or_else(BasisDigest::default, |it| {
            BasisDigest { set_ms: it.basis.set_ms(), is_inexact: !it.basis.is_exact() }
        });
    }

    /// The lifetimes that have begun. They are counted from the log's first [`Leap`] on.
    pub fn starts(&self) -> Option<Starts> {
        self.starts
    }

    /// The command that would confirm every lifetime so far, if any is unconfirmed.
    pub fn to_confirm(&self) -> Option<Confirm> {
        let (starts, version) = (self.starts.as_ref()?, Version(self.position.0));
        starts.to_confirm(&self.timeline.as_ref()?.basis, version, self.time(), self.highest_time())
    }

    /// The leaps by which an earlier release made up for stops and pauses.
    pub(crate) fn made_up(&self) -> SkippedTime {
        self.timeline.unwrap_or_default().skipped
    }

    /// The latest time that the log has ever had.
    #[inline]
    pub(crate) fn highest_time(&self) -> Timestamp {
        self.timeline.as_ref().map_or(self.time(), |it| it.set_back_from.max(self.time()))
    }

    #[inline]
    pub(crate) fn note_start(&mut self) {
        if let (Some(starts), Some(timeline)) = (&mut self.starts, &self.timeline) {
            starts.note(&timeline.basis, self.time_bounds.earliest);
        }
    }

    /// The basis by which this table's rows may have expired before they say so, if any may. A
    /// producer's row is only there for retries, so it can be used until it has certainly expired.
    pub(crate) fn doubts_of(&self, table: TableId) -> Option<&TimeBasis> {
        let basis = &self.timeline.as_ref()?.basis;
        (!basis.is_exact() && (!is_of_producers(table) || self.starts.is_none())).then_some(basis)
    }

    /// Whether a row may have expired by `now` in a leap, and cannot yet be deleted. A stop in doubt
    /// does not count, because the status of the clocks shows it.
    pub fn has_late_rows_due(&self, now: Timestamp) -> bool {
        self.tables.iter().any(|(&table, rows)| {
            let delays = delays_of(table, &self.delays);
            let is_delayed = |(expires, version)| delays.is_long_in_doubt(expires, version, now);
            if !delays.is_empty() && rows.expiries_through(now).any(is_delayed) {
                return true;
            }
            self.doubts_of(table).filter(|it| it.doubt.is_none()).is_some_and(|basis| {
                let is_due =
                    |row: RowRef| row.expires > Some(now) && may_have_expired(basis, row, now);
                rows.has_expired(basis.latest(now), is_due)
            })
        })
    }

    /// Whether some row is, or will be, neither shown nor deleted for a while.
    pub fn has_doubts(&self) -> bool {
        !self.delays.is_empty() || self.timeline.as_ref().is_some_and(|it| !it.basis.is_exact())
    }

    /// The version for a put or a delete.
    #[inline(always)]
    pub(crate) fn next_version(&mut self) -> Version {
        self.next_version_keeping(None)
    }

    /// The results of the puts and deletes with these bits, unless their versions may have to skip some positions.
    #[inline(always)]
    pub(crate) fn next_versions(&mut self, writes: u8) -> Option<PartResults> {
        (!self.spares.basis.is_inexact).then(|| {
            let results = PlainWrites::versioned(writes).results(self.position);
            self.position.0 += u64::from(writes.count_ones());
            results
        })
    }

    /// The version for an add, which keeps its row's lifetime.
    #[inline(always)]
    pub(crate) fn next_version_of_add(&mut self, key: KeyRef) -> Version {
        self.next_version_keeping(Some(key))
    }

    #[inline(always)]
    fn next_version_keeping(&mut self, lifetime_of: Option<KeyRef>) -> Version {
        let version = Version(self.next_position().0);
        if self.spares.basis.is_inexact {
            self.skip_to_class(version, lifetime_of)
        } else {
            version
        }
    }

    #[cold]
    fn skip_to_class(&mut self, mut version: Version, lifetime_of: Option<KeyRef>) -> Version {
        let basis = self.time_basis().unwrap_or_default();
        let row = lifetime_of.and_then(|key| self.row(key));
        let class = row.map(|row| basis.class_of(row.version)).unwrap_or_default();
        // Any four positions have every class, once they are past those that the basis names.
        for _ in 1..4 {
            if basis.class_of(version) != class {
                version = Version(self.next_position().0);
            }
        }
        version
    }

    /// Whether a generated ID is past its window by most wall clocks, though not by the log's time.
    #[inline]
    pub(crate) fn may_be_too_old(&self, id: &RequestIdPart) -> bool {
        let doubt = self.timeline.as_ref().and_then(|it| it.basis.doubt.as_ref());
        let (Some(doubt), IdLifetime::Generated { created }) = (doubt, id.lifetime) else {
            return false;
        };
        created + self.request_ids.window() < self.time() + doubt.stop.min
    }

    /// For an earlier release's entry: whether another copy may have run and been forgotten, or would be forgotten too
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
            || date.has_moved_on() && self.request_ids.legacy().is_some_and(|it| it.may_be_given_up(keep))
    }

    pub(crate) fn leap(&mut self, leap: Leap, out: &mut Outputs) {
        let is_first = self.starts.is_none();
        self.forget_empty_late_ranges();
        let (mut basis, version) =
            (self.time_basis().unwrap_or(leap.first_basis()), Version(self.position.0));
        let earlier = basis;
        let moves =
            leap.apply(&mut basis, self.starts.get_or_insert(Starts::new(version)), version);
        self.set_basis(basis, leap.time, moves.set_ms);
        if (moves.set_ms, moves.irreplaceable_ms) != (0, 0) {
            for (&table, rows) in self.tables.iter_mut() {
                rows.move_expiries(|version| match table {
                    _ if is_of_producers(table) => moves.irreplaceable_ms,
                    _ => moves.of_row(version),
                });
            }
            self.move_ttl_starts(&moves);
            self.request_ids.move_all(moves.irreplaceable_ms);
        }
        let mut delays = std::mem::take(&mut self.delays);
        delays.leap(&moves, self.all_expiries());
        self.delays = delays;
        if is_first {
            self.inherit_event_ages(out);
        }
        self.note_early_dates([earlier, basis], leap.unmeasured_ms, out);
    }

    pub(crate) fn confirm(&mut self, confirm: Confirm, out: &mut Outputs) {
        let Some(starts) = &mut self.starts else { return };
        starts.confirm(confirm);
        let is_all = starts.is_confirmed();
        self.note_event_ages(confirm.event_date.moved(is_all.into()), out);
        // Once the time has been set back, new events share one date until it has passed that.
        if is_all && self.first_unaged_event().is_some() {
            self.note_start();
        }
        self.forget_empty_late_ranges();
        self.delays.forget_ended(self.time());
    }

    /// Applies what earlier releases logged in place of a [`Leap`].
    pub(crate) fn retime(&mut self, Retime { basis, time, since, older_ms, newer_ms }: Retime) {
        let doubt = self.time_basis().and_then(|basis| basis.doubt);
        let made_up_ms = if doubt.is_some() { newer_ms } else { newer_ms.saturating_sub(older_ms) };
        // A time that is set back here does not count, but one that was set back before does.
        let set_back_from = self.timeline.unwrap_or_default().set_back_from;
        let until = time.latest.max(if older_ms < 0 { set_back_from } else { self.highest_time() });
        let made_up = &mut self.set_basis(basis, time, older_ms).skipped;
        if made_up_ms > 0 {
            let total =
                made_up.total.saturating_add(Duration::from_millis(made_up_ms.unsigned_abs()));
            *made_up = SkippedTime { until: until.max(made_up.until), total };
        }
        if (older_ms, newer_ms) != (0, 0) {
            let is_older = |it| it <= since || doubt.is_some_and(|doubt| doubt.is_older(it));
            let by = |version| if is_older(version) { older_ms } else { newer_ms };
            self.tables.values_mut().for_each(|rows| rows.move_expiries(by));
            self.request_ids.move_chosen(newer_ms);
        }
    }

    /// Takes a new basis, for a time that has been set by `set_ms`.
    fn set_basis(&mut self, basis: TimeBasis, time: TimeBounds, set_ms: i64) -> &mut Timeline {
        // An intent that came before a row's expiry must still have come before it.
        self.intents.values_mut().for_each(|intent| intent.since = intent.since.moved(set_ms));
        let highest = self.highest_time();
        let by = Duration::from_millis(set_ms.unsigned_abs()).max(self.time() - time.earliest);
        if let Some(legacy) = self.request_ids.legacy_mut().filter(|_| set_ms < 0) {
            legacy.set_back(by);
        }
        let timeline = self.timeline.get_or_insert_default();
        timeline.basis = basis;
        if set_ms < 0 {
            (timeline.set_back_from, self.time_bounds) = (highest, time);
        }
        timeline
    }

    fn forget_empty_late_ranges(&mut self) {
        let Some(mut timeline) = self.timeline else { return };
        let has_rows = |late: &LateRows| self.all_expiries().any(|(_, version)| late.has(version));
        timeline.basis.late = timeline.basis.late.iter().filter(has_rows).collect();
        self.timeline = Some(timeline);
    }
}

/// The delays of this table's rows. A producer's row has none, because every leap moves it.
pub(crate) fn delays_of(table: TableId, delays: &DeletionDelays) -> &DeletionDelays {
    if is_of_producers(table) { DeletionDelays::NONE } else { delays }
}

/// Whether a row's TTL has certainly passed by `now`, so that it may be deleted.
pub(crate) fn has_ended(
    table: TableId,
    row: RowRef,
    delays: &DeletionDelays,
    now: Timestamp,
) -> bool {
    row.expires.is_some_and(|expires| delays_of(table, delays).end_of(expires, row.version) <= now)
}

/// Whether the table has the rows of Kafka's producers or of their transactions. No stop ages those.
pub(crate) fn is_of_producers(table: TableId) -> bool {
    table == PRODUCERS_ID || TransactionTable::includes(table)
}

/// Whether a row has expired by `now`, or may have in a doubt.
pub(crate) fn may_have_expired(basis: &TimeBasis, row: RowRef, now: Timestamp) -> bool {
    row.expires.is_some_and(|expires| expires <= basis.latest_for(row.version, now))
}
