//! The evidence that deleted rows leave: the dates of all the chosen IDs that they have answered.
//!
//! A date that is added stays covered for ever, whatever the log's time does. The list is short, so
//! ranges are joined, and then cover IDs that never came. That only refuses those.

use std::time::Duration;

use kore_model::Timestamp;
use serde::{Deserialize, Serialize};

use super::dates::DateRange;

/// The most ranges whose IDs have all ended, and the most others.
const RANGES_MAX: usize = 16;
/// Ranges this near are joined at once, so that a busy log seldom has to look for the nearest two.
const NEAR: Duration = Duration::from_secs(1);

/// The dates of the chosen IDs that a Raft group has answered, and has no row for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ForgottenIds {
    ranges: Vec<DateRange>,
    /// The rows of earlier releases have no dates. None has answered a later first send than this.
    last_inherited: Option<Timestamp>,
}

impl ForgottenIds {
    pub fn inheriting(last_first_send: Timestamp) -> Self {
        Self { ranges: Vec::new(), last_inherited: Some(last_first_send) }
    }

    /// The dates that a row with none may have answered, if it ends at this time.
    pub fn inherited(&self, end: Timestamp) -> Option<DateRange> {
        self.last_inherited.map(|first_sent| DateRange::up_to(first_sent, end))
    }

    pub fn contains(&self, dates: &DateRange) -> bool {
        self.ranges.iter().rev().any(|it| it.contains(dates))
    }

    pub fn spans_first_send(&self, first_sent: Timestamp) -> bool {
        self.ranges.iter().any(|it| it.spans_first_send(first_sent))
    }

    /// A range that has ended is never joined to one that has not. So IDs that end in their time make
    /// no other too old, unless the time is set back.
    pub fn add(&mut self, dates: DateRange, now: Timestamp) {
        if self.contains(&dates) {
            return;
        }
        let is_alike = |it: &DateRange| (it.last_end() < now) == (dates.last_end() < now);
        let is_near = |it: &DateRange| it.gap(&dates).iter().all(|&gap| gap <= NEAR);
        if let Some(near) = self.ranges.iter_mut().rfind(|it| is_alike(it) && is_near(it)) {
            return near.join(dates);
        }
        self.ranges.push(dates);
        while self.ranges.iter().filter(|it| is_alike(it)).count() > RANGES_MAX {
            let joined = DateRange::join_nearest(&mut self.ranges, is_alike);
            self.ranges.remove(joined);
        }
    }

    /// For a log with the IDs of both.
    pub fn merge(&mut self, other: &Self, now: Timestamp) {
        self.last_inherited = self.last_inherited.max(other.last_inherited);
        other.ranges.iter().for_each(|&dates| self.add(dates, now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const START: Timestamp = Timestamp(1 << 40);

    #[test]
    fn many_ids_fit_in_a_short_list_that_leaves_the_widest_gap_open() {
        let (mut forgotten, year) = (ForgottenIds::default(), 365 * 24 * HOUR);
        let hours = |from: Timestamp| (0..200).map(move |it| from + it * HOUR);
        let sent = Vec::from_iter(hours(START).chain(hours(START + year)));
        sent.iter().for_each(|&at| forgotten.add(DateRange::of(at, HOUR), at + 2 * HOUR));
        assert_eq!(forgotten.ranges.len(), RANGES_MAX);
        assert!(sent.iter().all(|&at| forgotten.contains(&DateRange::of(at, HOUR))));
        assert!(!forgotten.spans_first_send(START + year / 2));
    }

    #[test]
    fn ids_that_were_given_up_are_not_joined_to_those_that_have_ended() {
        let mut forgotten = ForgottenIds::default();
        forgotten.add(DateRange::of(START, 1000 * HOUR), START);
        let sent = Vec::from_iter((0..200).map(|it| START + it * HOUR));
        sent.iter().for_each(|&at| forgotten.add(DateRange::of(at, HOUR), at + 2 * HOUR));
        assert!(sent.iter().all(|&at| !forgotten.contains(&DateRange::of(at, 500 * HOUR))));
    }
}
