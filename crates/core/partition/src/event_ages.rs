//! Keeps the log's [`EventAges`], by which every replica's retention goes.
//!
//! They are part of the replicated state. So a replica that restarts, installs a snapshot or is restored
//! from a backup ages the events as one that ran all along does.

use std::time::Duration;

use kore_model::{EarlyDates, EventAges, Timestamp};
use kore_time::{LEAP_MIN, TimeBasis};
use serde::{Deserialize, Serialize};

use crate::output::Outputs;
use crate::{ApplyOutput, RaftGroupState};

/// Stands for the date of the first unnoted event, if the dates say nothing of the events' ages.
const UNKNOWN_DATE: Timestamp = Timestamp(0);

/// What a log knows of its events' ages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EventAging {
    noted: EventAges,
    /// The dates of the first and the last event that have yet to be noted.
    unnoted: Option<(Timestamp, Timestamp)>,
    /// It is an item of its own in a checkpoint.
    #[serde(skip)]
    pub early: EarlyDates,
}

impl EventAging {
    /// For a log with the events of both.
    pub fn merge(&self, other: &Self) -> Self {
        let both = self.unnoted.into_iter().chain(other.unnoted);
        let unnoted = both.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let before = unnoted.map_or(Timestamp(u64::MAX), |(first, _)| first);
        Self {
            noted: self.noted.merge(&other.noted, before),
            unnoted,
            early: self.early.merge(&other.early),
        }
    }

    pub fn on_event(&mut self, date: Timestamp) {
        self.unnoted = Some((self.unnoted.map_or(date, |(first, _)| first), date));
    }
}

impl RaftGroupState {
    pub fn event_ages(&self) -> &EventAges {
        &self.event_aging.noted
    }

    pub fn early_dates(&self) -> &EarlyDates {
        &self.event_aging.early
    }

    /// Follows a leap, which may have begun, changed or ended a doubt.
    pub(crate) fn note_early_dates(
        &mut self,
        [old, new]: [TimeBasis; 2],
        unmeasured_ms: i64,
        out: &mut Outputs,
    ) {
        let span = |ms: i64| Duration::from_millis(ms.try_into().unwrap_or(0));
        let gained = span(new.leaps_ms.saturating_sub(old.leaps_ms));
        let (jump, stop) = (gained.max(span(unmeasured_ms)), new.doubt.map(|it| it.stop.max));
        // While the clocks bound nothing, one period stays open, until the believed stop bounds it.
        let early = &mut self.event_aging.early;
        match stop {
            Some(Duration::MAX) if early.is_unbounded() && jump <= LEAP_MIN => return,
            None if new.over_stops > old.over_stops => early.bound(jump),
            _ => {}
        }
        let (from, now) = (self.highest_time(), self.time_bounds.latest + stop.unwrap_or_default());
        let EventAging { noted, unnoted, early } = &mut self.event_aging;
        if stop.is_some() || !early.is_empty() {
            let last = unnoted.map_or(noted.end(), |(_, last)| last);
            early.end(last, gained, now);
            stop.into_iter().for_each(|by| early.begin(from, by));
            out.push(ApplyOutput::EventsAged(noted.clone()));
        }
    }

    /// The date from which on no event has begun to age, if the log has such an event.
    pub fn first_unaged_event(&self) -> Option<Timestamp> {
        self.event_aging.unnoted.map(|(first, _)| first)
    }

    /// Has an earlier release's events age only from the log's first Confirm on. That is for a state that
    /// comes with no record of the leaps between its dates.
    pub fn distrust_event_dates(&mut self) {
        self.event_aging.unnoted = Some((UNKNOWN_DATE, self.highest_time()));
    }

    /// Takes over the events of an earlier release, which noted none. Their dates are as good as ages,
    /// but for a leap back, and for the stops and pauses that the log had made up for.
    pub(crate) fn inherit_event_ages(&mut self, out: &mut Outputs) {
        let (before, age, made_up) = (self.highest_time(), self.age(), self.made_up());
        let lag_ms = self.time_basis().unwrap_or_default().leaps_ms.min(0).saturating_neg();
        let made_up_ms = i64::try_from(made_up.total.as_millis()).unwrap_or(i64::MAX);
        if self.first_unaged_event() == Some(UNKNOWN_DATE) {
            // The first Confirm notes them, as it does new events.
            return;
        }
        let noted = &mut self.event_aging.noted;
        if made_up_ms > 0 {
            let until = made_up.until.min(before);
            noted.push(until, until.moved(lag_ms).min(age), lag_ms.saturating_add(made_up_ms));
        }
        noted.push(before, age, lag_ms);
        self.end_notes(before, out);
    }

    /// Every event with an earlier date than `before` had been committed by this entry's age.
    pub(crate) fn note_event_ages(&mut self, before: Timestamp, out: &mut Outputs) {
        // A later event may have the log's present date.
        let (before, age) = (before.min(self.highest_time()), self.age());
        if let Some(first) = self.first_unaged_event().filter(|&first| first < before) {
            self.event_aging.noted.note(first, before, age);
            self.end_notes(before, out);
        }
    }

    fn end_notes(&mut self, before: Timestamp, out: &mut Outputs) {
        let EventAging { noted, unnoted, .. } = &mut self.event_aging;
        let rest = unnoted.filter(|&(_, last)| before <= last);
        *unnoted = rest.map(|(first, last)| (first.max(before), last));
        out.push(ApplyOutput::EventsAged(noted.clone()));
    }
}
