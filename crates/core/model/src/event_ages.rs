//! When a partition's events were committed, by time that was measured.
//!
//! An event's date cannot say how old it is: dates leap over stops and restores, and a leader that
//! wakes from a pause gives too early a one. So each log records by which *age*, the time that the
//! cluster has measured, the events before a date had been committed. Retention goes only by that.
//!
//! - It never says that an event was committed earlier than it was.
//! - It says nothing of an event until the log has noted it.
//! - It has one run for each period in which dates and ages kept in step, and a bounded number.
//!
//! See `journal/event-ages.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const RUNS_MAX: usize = 32;
/// A run takes events whose lags differ by this much either way, so jitter begins no new one.
const SLACK_MS: i64 = 1000;

/// A map from the dates of one partition's events to the ages by which they were committed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventAges(Vec<AgeRun>);

/// The events that are dated from the last run's end up to `before`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct AgeRun {
    before: Timestamp,
    /// Each was committed by this age, and by the age that is `lag_ms` after its date.
    by: Timestamp,
    lag_ms: i64,
}

impl EventAges {
    /// The events from the date `first` up to `before` had been committed by `age`. All earlier ones
    /// have been noted.
    pub fn note(&mut self, first: Timestamp, before: Timestamp, age: Timestamp) {
        let lag_ms = (age.0 as i64).saturating_sub(first.0 as i64);
        let fits =
            |run: &mut AgeRun| (0..=2 * SLACK_MS).contains(&run.lag_ms.saturating_sub(lag_ms));
        match self.0.last_mut().and_then(|run| fits(run).then_some(run)) {
            Some(run) => (run.before, run.by) = (before.max(run.before), age.max(run.by)),
            None => self.push(before, age, lag_ms.saturating_add(SLACK_MS)),
        }
    }

    /// Each event before this date that has yet to be noted had been committed by `age`, and by the
    /// age that is `lag_ms` after its date.
    pub fn push(&mut self, before: Timestamp, age: Timestamp, lag_ms: i64) {
        let (before, by) =
            self.0.last().map_or((before, age), |it| (before.max(it.before), age.max(it.by)));
        self.0.push(AgeRun { before, by, lag_ms });
        if self.0.len() > RUNS_MAX {
            // Joining two runs keeps some events longer. That matters less the older they are.
            let harm = |&at: &usize| {
                let (earlier, later) = (self.0[at - 1], self.0[at]);
                let longer = u128::from(earlier.lag_ms.abs_diff(later.lag_ms));
                (longer << 32) / ((by - later.by).as_millis() + 1)
            };
            let at = (1..self.0.len()).min_by_key(harm).expect("there are many");
            self.0[at].lag_ms = self.0[at].lag_ms.max(self.0[at - 1].lag_ms);
            self.0.remove(at - 1);
        }
    }

    /// The ages for the events of two logs that are dated before `end`, all of which have been noted.
    pub fn merge(&self, other: &Self, end: Timestamp) -> Self {
        let ends = self.0.iter().chain(&other.0).map(|run| run.before.min(end));
        let mut merged = Self::default();
        for before in BTreeSet::from_iter(ends) {
            let runs = [self, other].map(|it| it.0.iter().find(|run| run.before >= before));
            let bounds = |run: &AgeRun| (run.by.min(before.moved(run.lag_ms)), run.lag_ms);
            let both = runs.into_iter().flatten().map(bounds);
            let latest = both.reduce(|a, b| (a.0.max(b.0), a.1.max(b.1)));
            let (age, lag_ms) = latest.expect("one of them has a run that ends there");
            merged.push(before, age, lag_ms);
        }
        merged
    }

    /// Every event that has been noted has an earlier date than this.
    pub fn end(&self) -> Timestamp {
        self.0.last().map(|run| run.before).unwrap_or_default()
    }

    /// Every event with an earlier date than the result was committed before `age`.
    pub fn date_at(&self, age: Timestamp) -> Timestamp {
        let (over, rest) = self.0.split_at(self.0.partition_point(|run| run.by < age));
        let within = rest.first().map(|run| age.moved(run.lag_ms.saturating_neg()).min(run.before));
        over.last().map(|run| run.before).max(within).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: u64 = 1 << 40;
    const HOUR: u64 = 3_600_000;

    /// Notes an event every minute, about a second after its commit. Returns their dates and true ages.
    fn note_events(ages: &mut EventAges, leap: impl Fn(u64) -> u64) -> Vec<(Timestamp, Timestamp)> {
        let mut leaps = 0;
        let note = |minute| {
            leaps += leap(minute);
            let age = Timestamp(START + minute * 60_000);
            let date = Timestamp(age.0 + leaps);
            ages.note(date, date.moved(1), age.moved(800 + (minute * 337 % 800) as i64));
            (date, age)
        };
        (0..2000).map(note).collect()
    }

    #[test]
    fn events_age_by_no_leap_of_their_dates_and_are_kept_only_seconds_longer() {
        let mut ages = EventAges::default();
        let events = note_events(&mut ages, |minute| if minute % 500 == 7 { 60 * HOUR } else { 0 });
        assert_eq!(ages.0.len(), 5);
        for (date, age) in events {
            assert!(ages.date_at(age) <= date && date < ages.date_at(age.moved(3000)));
        }
    }

    #[test]
    fn many_leaps_take_bounded_room_and_age_no_event_early() {
        let mut ages = EventAges::default();
        let events = note_events(&mut ages, |minute| minute % 7 * HOUR);
        assert_eq!(ages.0.len(), RUNS_MAX);
        assert!(events.iter().all(|&(date, age)| ages.date_at(age) <= date));
        assert!(
            events.iter().all(|&(date, age)| date < ages.date_at(age.moved(100 * HOUR as i64)))
        );
    }

    #[test]
    fn merged_ages_age_no_event_of_either_log_early() {
        let [mut ours, mut theirs] = [(); 2].map(|()| EventAges::default());
        let mut events = note_events(&mut ours, |minute| u64::from(minute == 7) * HOUR);
        events.extend(note_events(&mut theirs, |minute| u64::from(minute == 900) * HOUR));
        for merged in [(&ours, &theirs), (&theirs, &ours)] {
            let merged = merged.0.merge(merged.1, Timestamp(u64::MAX));
            for &(date, age) in &events {
                assert!(merged.date_at(age) <= date);
                assert!(date < merged.date_at(age.moved(HOUR as i64 + 3000)));
            }
        }
        assert_eq!(ours.merge(&theirs, events[5].0).date_at(Timestamp(u64::MAX)), events[5].0);
    }

    #[test]
    fn an_event_with_too_early_a_date_ages_from_when_it_was_noted() {
        let (mut ages, date) = (EventAges::default(), Timestamp(START));
        assert_eq!(ages.date_at(Timestamp(u64::MAX)), Timestamp(0));
        ages.note(date, date.moved(1), date.moved(900));
        let noted = Timestamp(START + 5 * HOUR);
        ages.note(date.moved(1), date.moved(2), noted);
        assert_eq!(
            [noted, noted.moved(1)].map(|it| ages.date_at(it)),
            [1, 2].map(|it| date.moved(it))
        );
    }
}
