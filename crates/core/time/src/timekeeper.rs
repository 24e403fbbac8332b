//! Gives a leader's entries their times, and says when a [`Leap`] or a [`Confirm`] is due.
//!
//! The log's time goes on by itself only as far as a replica's monotonic clock has measured. So a
//! leader that is new, or whose time has leapt, logs nothing until a quorum has said how far that is.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, Timestamp};

use crate::bounds::{ClockBounds, ClockReading};
use crate::leap::UnconfirmedKeys;
use crate::{
    AGREEMENT_SPREAD, Checkers, Confirm, GAP_MIN, LEAP_MIN, Leap, Leaps, NodeTime, Starts,
    StopLength, TimeBasis, TimeBounds, millis,
};

/// A busy log gets a [`Confirm`] this often.
const CONFIRM_PERIOD: Duration = Duration::from_millis(200);
/// Enough while heartbeats flow. Beyond this, a new one replaces the last.
const WAITING_MAX: usize = 8;

/// What one leader has told its log of the time.
#[derive(Debug)]
pub struct Timekeeper {
    leaps: Leaps,
    stop: Option<StopLength>,
    /// The slowest clock by which we may have begun a lifetime. It is `None` until a quorum has answered.
    clock: Option<ClockReading>,
    /// What is to be confirmed once a majority has agreed with this elapsed time.
    waiting: VecDeque<(Confirm, Timestamp)>,
    /// The last that was added to those.
    newest: Option<(Confirm, Timestamp)>,
}

impl Timekeeper {
    pub fn new(basis: TimeBasis) -> Self {
        let stop = basis.doubt.map(|doubt| doubt.stop);
        Self { leaps: basis.leaps(), stop, clock: None, waiting: VecDeque::new(), newest: None }
    }

    /// Whether entries may be stamped. If not, [`Self::settle`] must come first.
    pub fn is_settled(&self, node: &NodeTime) -> bool {
        self.clock.is_some_and(|clock| self.date(node).earliest - clock <= LEAP_MIN)
            && !self.has_news(node)
    }

    /// The time by which to judge TTLs, and to stamp an entry that begins no lifetime.
    pub fn time(&self, node: &NodeTime, now: Instant) -> Option<TimeBounds> {
        self.is_settled(node).then(|| self.date(node).at(now))
    }

    /// The time for any entry.
    pub fn stamp(&mut self, node: &NodeTime, now: Instant) -> Option<TimeBounds> {
        self.clock = self.clock.min(Some(self.date(node).latest));
        self.time(node, now)
    }

    /// Returns the command that must be logged before any other, if there is one. All our entries must
    /// be applied, the last at `log_time`, and a quorum must have answered since we became unsettled.
    pub fn settle(
        &mut self,
        log_time: Timestamp,
        starts: Option<Starts>,
        checkers: &Checkers,
        node: &NodeTime,
        now: Instant,
    ) -> Option<Leap> {
        let (date, leaps, has_news) = (self.date(node), self.leaps(node), self.has_news(node));
        let by_log_age = ClockReading::new(log_time + checkers.log_age(now), now);
        // A node's elapsed time has the believed stops too, which it has not measured.
        let is_all_measured =
            (leaps.believed, leaps.disputed) == (self.leaps.believed, self.leaps.disputed);
        let was_away = starts.is_some_and(|it| it.are_later_than(node.ours.agreed));
        let by_checkers = (starts.filter(|_| is_all_measured && !was_away))
            .and_then(|starts| checkers.measured(starts.unconfirmed_since(), node))
            .map(|elapsed| elapsed.shift(self.leaps.set_ms));
        let measured = self.clock.into_iter().chain(by_checkers).fold(by_log_age, Ord::max);
        // Machines that stop and boot in turn dispute a leap too, so a dispute alone shows no pause.
        let logged = log_time.moved(-self.leaps.set_ms);
        let shows_pause =
            |it: Starts| checkers.knows_of_a_pause(it.unconfirmed_since().min(logged), node);
        let are_dates_likely = node.ours.was_synchronised
            && leaps.epoch == self.leaps.epoch
            && !starts.is_none_or(shows_pause);
        // One paused node can cause a brief leap, which is not worth changing a date that callers have seen.
        let unmeasured_ms = date.latest.ahead_of(measured);
        let is_brief = unmeasured_ms - (leaps.set_ms - self.leaps.set_ms) <= millis(GAP_MIN);
        let leap = Leap {
            time: date.at(now),
            leaps,
            stop: node.stop,
            unmeasured_ms,
            stopped: node.ours.stopped,
            keys: if are_dates_likely || is_brief {
                UnconfirmedKeys::Delayed
            } else {
                UnconfirmedKeys::Moved
            },
            is_disputed: was_away && date.earliest - measured > LEAP_MIN,
        };
        // A new leader in a doubt may follow a second stop, though the clocks show none.
        let may_follow_stop = self.clock.is_none() && node.stop.is_some();
        let is_due =
            has_news || may_follow_stop || starts.is_none() || date.earliest - measured > LEAP_MIN;
        (self.clock, self.waiting, self.newest) = (Some(date.latest), VecDeque::new(), None);
        is_due.then(|| {
            (self.leaps, self.stop) = (leaps, node.stop);
            leap
        })
    }

    /// Returns a [`Confirm`] that is due. `applied` is one of all the lifetimes that have begun, if
    /// any of them is unconfirmed.
    pub fn confirm(
        &mut self,
        applied: Option<Confirm>,
        node: &NodeTime,
        now: Instant,
    ) -> Option<Confirm> {
        if !self.is_settled(node) {
            return None;
        }
        let elapsed = node.ours.elapsed.earliest.at(now);
        let is_new = |it: &Confirm| {
            self.newest
                .is_none_or(|(last, at)| it.starts > last.starts && elapsed - at >= CONFIRM_PERIOD)
        };
        if let Some(confirm) = applied.filter(is_new) {
            self.waiting.truncate(WAITING_MAX - 1);
            self.waiting.push_back((confirm, elapsed));
            self.newest = Some((confirm, elapsed));
        }
        // Every node of that majority has then agreed with a later time than any of those lifetimes has.
        let due =
            self.waiting.partition_point(|&(_, at)| at + AGREEMENT_SPREAD <= node.ours.agreed);
        self.waiting.drain(..due).next_back().map(|(confirm, _)| confirm)
    }

    /// The log may have heard of a leap before our node, and never takes one back.
    fn leaps(&self, node: &NodeTime) -> Leaps {
        Leaps { until: self.leaps.until, ..self.leaps.merge(node.leaps()) }
    }

    fn date(&self, node: &NodeTime) -> ClockBounds {
        node.ours.elapsed.shift(self.leaps(node).set_ms)
    }

    fn has_news(&self, node: &NodeTime) -> bool {
        let has_stop_changed = match (self.stop, node.stop) {
            (Some(old), Some(new)) => {
                old.min.abs_diff(new.min).max(old.max.abs_diff(new.max)) > GAP_MIN / 2
            }
            (old, new) => old != new,
        };
        let leaps = Leaps { unlogged_ms: self.leaps.unlogged_ms, ..self.leaps(node) };
        has_stop_changed || leaps != self.leaps
    }
}
