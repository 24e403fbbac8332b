//! The periods in which a log dated its events too early, because an earlier release served while a
//! stop was in doubt.
//!
//! Those dates are never corrected. So a search by time goes back by what the wall clocks then said of
//! the stop, and misses no event that was committed after that time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

const PERIODS_MAX: usize = 16;
const OPEN: Timestamp = Timestamp(u64::MAX);

/// The periods of one log, in the order in which they began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EarlyDates(Vec<EarlyPeriod>);

/// Its events have dates from `from` on, which are early by up to `by`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct EarlyPeriod {
    from: Timestamp,
    by: Duration,
    /// None of them was committed after this true time.
    latest: Timestamp,
}

impl EarlyDates {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The dates from this one on are early by up to `by`.
    pub fn begin(&mut self, from: Timestamp, by: Duration) {
        self.0.push(EarlyPeriod { from, by, latest: OPEN });
        self.join_oldest();
    }

    /// Whether a period is open, and nothing says yet how early its dates are.
    pub fn is_unbounded(&self) -> bool {
        self.0.last().is_some_and(|it| it.latest == OPEN && it.by == Duration::MAX)
    }

    /// If so, they are now known to be early by up to this.
    pub fn bound(&mut self, by: Duration) {
        if self.is_unbounded()
            && let Some(open) = self.0.last_mut()
        {
            open.by = by;
        }
    }

    /// Ends the open period, if there is one. No event has a later date than `last`, the true time is at
    /// most `now`, and the log has just made up for `gained`.
    pub fn end(&mut self, last: Timestamp, gained: Duration, now: Timestamp) {
        let open = self.0.pop_if(|it| it.latest == OPEN).filter(|it| it.from <= last);
        self.0.extend(open.map(|EarlyPeriod { from, by, .. }| {
            let by = by.max(gained);
            EarlyPeriod { from, by, latest: last + by }
        }));
        // Clocks that were far ahead may have been corrected.
        self.0.iter_mut().for_each(|it| it.latest = it.latest.min(now));
    }

    /// The earliest date that an event can have if it was committed at or after `time`.
    pub fn earliest_date(&self, time: Timestamp) -> Timestamp {
        let periods = self.0.iter().filter(|it| time <= it.latest);
        periods.map(|it| it.from + (time - it.from).saturating_sub(it.by)).fold(time, Ord::min)
    }

    /// For a log with the events of both.
    pub fn merge(&self, other: &Self) -> Self {
        let mut all = Self([&self.0[..], &other.0].concat());
        all.0.sort_unstable();
        all.0.dedup_by(|later, earlier| {
            (later.from <= earlier.latest).then(|| earlier.join(*later)).is_some()
        });
        all.join_oldest();
        all
    }

    /// That only makes some searches begin earlier.
    fn join_oldest(&mut self) {
        while self.0.len() > PERIODS_MAX {
            let second = self.0.remove(1);
            self.0[0].join(second);
        }
    }
}

impl EarlyPeriod {
    fn join(&mut self, later: Self) {
        (self.by, self.latest) = (self.by.max(later.by), self.latest.max(later.latest));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_believed_stop_bounds_how_early_its_dates_are() {
        let mut dates = EarlyDates::default();
        dates.begin(Timestamp(1000), Duration::MAX);
        dates.bound(Duration::from_millis(500));
        assert_eq!(dates.earliest_date(Timestamp(2000)), Timestamp(1500));
    }

    #[test]
    fn a_search_misses_no_event_of_many_doubts_and_is_exact_after_the_last() {
        let (mut dates, stop) = (EarlyDates::default(), Duration::from_millis(500));
        for from in (1..100).map(|nth| Timestamp(nth * 1000)) {
            dates.begin(from, stop);
            assert_eq!(dates.earliest_date(from.moved(550)), from.moved(50));
            dates.end(from.moved(100), stop, from.moved(700));
            let searches = [-1, 400, 600, 601].map(|ms| dates.earliest_date(from.moved(ms)));
            assert_eq!(searches, [-1, 0, 100, 601].map(|ms| from.moved(ms)));
        }
        for dates in [dates.merge(&dates), dates] {
            assert_eq!(dates.0.len(), PERIODS_MAX);
            let mut events = (1..100).map(|nth| Timestamp(nth * 1000 + 50));
            assert!(events.all(|date| dates.earliest_date(date + stop) <= date));
        }
    }
}
