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
    AGREEMENT_SPREAD, Checkers, Confirm, GAP_MIN, LEAP_MIN, Leap, Leaps, NodeTime, PAUSE_MIN,
    Starts, TimeBasis, TimeBounds, millis,
};

/// A busy log gets a [`Confirm`] this often.
const CONFIRM_PERIOD: Duration = Duration::from_millis(200);
/// How long a new leader waits for the replicas outside its quorum, before it prolongs lifetimes.
const ANSWER_WAIT: Duration = Duration::from_millis(100);
/// Enough while heartbeats flow. Beyond this, a new one replaces the last.
const WAITING_MAX: usize = 8;

/// What one leader has told its log of the time.
#[derive(Debug)]
pub struct Timekeeper {
    leaps: Leaps,
    /// An earlier release has left a stop in doubt in the log, and the wall clocks showed so much of it.
    least_stop: Option<Duration>,
    /// The slowest clock by which we may have begun a lifetime. It is `None` until a quorum has answered.
    clock: Option<ClockReading>,
    /// Since when our node's time had been steady then.
    steady_since: Timestamp,
    /// When that quorum had answered, if we then waited for the other replicas.
    answered: Option<Instant>,
    /// What is to be confirmed once a majority has agreed with this elapsed time.
    waiting: VecDeque<(Confirm, Timestamp)>,
    /// The last that was added to those.
    newest: Option<(Confirm, Timestamp)>,
}

impl Timekeeper {
    pub fn new(basis: TimeBasis) -> Self {
        Self {
            leaps: basis.leaps(),
            least_stop: basis.doubt.map(|it| it.stop.shown().saturating_sub(basis.walls_ahead)),
            clock: None,
            steady_since: Timestamp::default(),
            answered: None,
            waiting: VecDeque::new(),
            newest: None,
        }
    }

    /// Whether entries may be stamped. If not, [`Self::settle`] must come first.
    pub fn is_settled(&self, node: &NodeTime) -> bool {
        self.clock.is_some_and(|clock| self.date(node).earliest.ahead_of(clock) <= millis(LEAP_MIN))
            && self.steady_since == node.steady_since
            && !self.has_news(node)
            && !node.is_in_doubt
    }

    /// The time by which to judge TTLs, and to stamp an entry that begins no lifetime.
    pub fn time(&self, node: &NodeTime, now: Instant) -> Option<TimeBounds> {
        self.is_settled(node).then(|| self.date(node).at(now))
    }

    /// The time for any entry. A follower passes our time even if that lacks a pause of up to
    /// [`LEAP_MIN`], so lifetimes begin no earlier than by the follower's own. And our clock may have
    /// jumped since its answer, so they end at most that much sooner.
    pub fn stamp(
        &mut self,
        checkers: &Checkers,
        node: &NodeTime,
        now: Instant,
    ) -> Option<TimeBounds> {
        self.clock = self.clock.min(Some(self.date(node).latest));
        let TimeBounds { earliest, latest } = self.time(node, now)?;
        let checked = checkers.answered().map_or(latest, |it| it.moved(self.leaps.set_ms));
        let earliest = earliest.min(checked + LEAP_MIN);
        Some(TimeBounds { earliest, latest: checked.clamp(latest, latest + LEAP_MIN) })
    }

    /// Whether [`Self::settle`] should wait, though a quorum has answered. That quorum lacks some time, and
    /// a replica that has measured it may be about to answer.
    pub fn awaits_answers(
        &mut self,
        log_time: TimeBounds,
        starts: Option<Starts>,
        checkers: &Checkers,
        node: &NodeTime,
        now: Instant,
    ) -> bool {
        self.clock.is_none()
            && starts.is_some_and(|it| !it.is_confirmed())
            && self.date(node).latest - self.measured(log_time, starts, checkers, node, now)
                > GAP_MIN
            && now - *self.answered.get_or_insert(now) < ANSWER_WAIT
    }

    /// Returns the command that must be logged before any other, if there is one. All our entries must
    /// be applied, the last at `log_time`, a quorum must have answered since we became unsettled, and
    /// the node's time must not be in doubt.
    pub fn settle(
        &mut self,
        log_time: TimeBounds,
        starts: Option<Starts>,
        checkers: &Checkers,
        node: &NodeTime,
        now: Instant,
    ) -> Option<Leap> {
        let (date, leaps, has_news) = (self.date(node), self.leaps(node), self.has_news(node));
        let measured = self.measured(log_time, starts, checkers, node, now);
        let logged = log_time.latest.moved(-self.leaps.set_ms);
        let is_disputed = was_away(starts, node) && date.earliest - measured > PAUSE_MIN;
        let is_in_doubt = self.least_stop.is_some();
        let is_unchallenged = !is_disputed && leaps.disputed == self.leaps.disputed && !is_in_doubt;
        let are_likely = |it: Starts| {
            let woken = || checkers.have_woken(it.unconfirmed_since().min(logged), node);
            // A date is early only if the whole quorum that checked it was paused. A machine that
            // boots without its last majority disputes a leap too, so a dispute alone shows no pause.
            is_unchallenged && !woken().all(|it| it)
                || (node.ours.was_synchronised || !is_in_doubt) && !woken().any(|it| it)
        };
        // A clock that ran throughout has ended the doubt, so the dates of that lack the stop.
        let is_stop_measured = is_in_doubt
            && (leaps.believed, leaps.disputed) == (self.leaps.believed, self.leaps.disputed)
            && !is_disputed;
        let are_dates_likely =
            leaps.epoch == self.leaps.epoch && !is_stop_measured && starts.is_some_and(are_likely);
        // One paused node can cause a brief leap, which is not worth changing a date that callers have seen.
        let unmeasured_ms = date.latest.ahead_of(measured);
        let is_brief = unmeasured_ms - (leaps.set_ms - self.leaps.set_ms) <= millis(GAP_MIN);
        let leap = Leap {
            time: date.at(now),
            leaps,
            stop: None,
            unmeasured_ms,
            stopped: node.ours.stopped,
            keys: if starts.is_none() && log_time.latest == Timestamp(0) {
                UnconfirmedKeys::Absent
            } else if are_dates_likely || is_brief {
                UnconfirmedKeys::Delayed
            } else if let Some(known) = self.least_stop {
                UnconfirmedKeys::MovedPastStop(known)
            } else {
                UnconfirmedKeys::Moved
            },
            is_disputed,
        };
        // A small gap is only the delay of an answer, unless a node has made up for a pause.
        let is_steady = |it: Starts| checkers.are_steady(it.unconfirmed_since(), node);
        let gap_max = if starts.is_some_and(is_steady) { LEAP_MIN } else { PAUSE_MIN };
        let is_due = has_news || starts.is_none() || date.earliest - measured > gap_max;
        (self.clock, self.waiting, self.newest) = (Some(date.latest), VecDeque::new(), None);
        self.steady_since = node.steady_since;
        is_due.then(|| {
            (self.leaps, self.least_stop) = (leaps, None);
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

    /// How far the log's time can go on with no leap.
    fn measured(
        &self,
        log_time: TimeBounds,
        starts: Option<Starts>,
        checkers: &Checkers,
        node: &NodeTime,
        now: Instant,
    ) -> ClockReading {
        let leaps = self.leaps(node);
        // The later bound may be a follower's time, with a leap that the log has yet to make.
        let by_log_age = ClockReading::new(log_time.earliest + checkers.log_age(now), now);
        // A node's elapsed time has the believed stops too, which it has not measured.
        let is_all_measured =
            (leaps.believed, leaps.disputed) == (self.leaps.believed, self.leaps.disputed);
        let by_checkers = (starts.filter(|_| is_all_measured && !was_away(starts, node)))
            .and_then(|starts| checkers.measured(starts.unconfirmed_since(), node))
            .map(|elapsed| elapsed.shift(self.leaps.set_ms));
        // A dispute would otherwise take in all the time for which the log was idle before a reboot. The
        // nodes had measured that, but for what is in their sums.
        let was_idle = starts.is_some_and(|it| it.is_confirmed())
            && !was_away(starts, node)
            && log_time.latest.moved(-self.leaps.set_ms) < node.ours.stopped;
        let by_nodes = (was_idle && leaps.disputed > self.leaps.disputed).then(|| {
            let stopped = ClockReading::new(node.ours.stopped + checkers.log_age(now), now);
            let unleapt = self.date(node).earliest.shift(self.leaps.total_ms() - leaps.total_ms());
            stopped.shift(self.leaps.set_ms).min(unleapt)
        });
        self.clock.into_iter().chain(by_checkers).chain(by_nodes).fold(by_log_age, Ord::max)
    }

    /// The log may have heard of a leap before our node, and never takes one back.
    #[inline(always)]
    fn leaps(&self, node: &NodeTime) -> Leaps {
        Leaps { until: self.leaps.until, ..self.leaps.merge(node.leaps()) }
    }

    #[inline]
    fn date(&self, node: &NodeTime) -> ClockBounds {
        node.ours.elapsed.shift(self.leaps(node).set_ms)
    }

    #[inline]
    fn has_news(&self, node: &NodeTime) -> bool {
        let leaps = Leaps { unlogged_ms: self.leaps.unlogged_ms, ..self.leaps(node) };
        self.least_stop.is_some() || leaps != self.leaps
    }
}

fn was_away(starts: Option<Starts>, node: &NodeTime) -> bool {
    starts.is_some_and(|it| it.are_later_than(node.ours.agreed))
}

#[cfg(test)]
mod tests {
    use kore_model::Version;

    use super::*;
    use crate::Moves;

    const PUT_AT: Timestamp = Timestamp(1 << 40);
    const STAMP: TimeBounds = TimeBounds { earliest: PUT_AT, latest: PUT_AT };
    const ROW: Version = Version(1);
    const GAP: Duration = Duration::from_secs(30);

    /// Its time is [`GAP`] past the put, and no replica has measured that.
    fn leader() -> NodeTime {
        let mut node = NodeTime::of_wall(PUT_AT + GAP, Instant::default());
        node.ours.was_synchronised = true;
        node
    }

    /// What the first leap of a new leader does to a log with one put.
    fn take_over(node: NodeTime, is_confirmed: bool) -> Option<Moves> {
        let (mut basis, mut starts, now) =
            (TimeBasis::default(), Starts::default(), Instant::default());
        starts.note(&basis, PUT_AT);
        if is_confirmed {
            starts.confirm(starts.to_confirm(&basis, ROW, PUT_AT, PUT_AT).unwrap());
        }
        let checkers = Checkers::new(now);
        let leap = Timekeeper::new(basis).settle(STAMP, Some(starts), &checkers, &node, now);
        Some(leap?.apply(&mut basis, &mut starts, ROW))
    }

    #[test]
    fn a_known_pause_moves_an_unconfirmed_key_that_synchronised_clocks_would_leave_in_doubt() {
        let moves = take_over(leader(), false).unwrap();
        assert_eq!((moves.of_row(ROW), moves.delay()), (0, Some((Version::default(), GAP))));
        let moves = take_over(NodeTime { woke: PUT_AT + GAP, ..leader() }, false).unwrap();
        assert_eq!((moves.of_row(ROW), moves.delay()), (millis(GAP), None));
    }

    /// That majority may have been paused.
    #[test]
    fn a_new_leader_waits_briefly_for_more_answers_before_it_moves_an_unconfirmed_key() {
        let (basis, mut starts, now) =
            (TimeBasis::default(), Starts::default(), Instant::default());
        starts.note(&basis, PUT_AT);
        let (mut keeper, checkers) = (Timekeeper::new(basis), Checkers::new(now));
        let awaits = |at| keeper.awaits_answers(STAMP, Some(starts), &checkers, &leader(), at);
        assert_eq!(
            [now, now + ANSWER_WAIT / 2, now + ANSWER_WAIT].map(awaits),
            [true, true, false]
        );
    }

    #[test]
    fn a_leader_ages_no_request_id_that_a_majority_confirmed_without_it() {
        for (agreed, moved) in [(PUT_AT, None), (PUT_AT.moved(-1), Some(millis(GAP)))] {
            let mut node = leader();
            node.ours.agreed = agreed;
            assert_eq!(take_over(node, true).map(|it| it.irreplaceable_ms), moved);
        }
    }
}
