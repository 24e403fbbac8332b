//! Congestion control for the batches that a leader starts. See `journal/overload.md`.
//!
//! Most of a batch's work falls on other threads and nodes, so a shard's own iterations do not show
//! whether the cluster keeps up. Its participants' votes do. Once those are late, every batch costs
//! resends and inquiries, and then a timeout and a second attempt, which makes them later still. So
//! while votes are late, the leader limits its batches in flight, and the rest wait in the admission
//! queue, where they cost nothing, and where the overload gate sees them. Only speed depends on this.
//!
//! - Only votes that arrive are counted, so a silent participant limits nothing (rule 12).
//! - One stall limits nothing either, because its late votes all arrive in one period.
//! - Time on the network does not make a vote late. Most packets are those of clients, so a smaller
//!   window would not shorten its queues, and the retries of refused batches would lengthen them.
//! - Nor does a vote's sync, as far as we know the disks to be slow. The admission queue keeps a disk's queue short.
//! - If votes stay late at the smallest window, the network or the disks are just that slow. That
//!   wait is then taken as normal.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::rare;

/// The window changes at most once in this time, so that it sees the effect of the last change.
const PERIOD: Duration = Duration::from_millis(100);
/// A period's votes are late if their mean wait exceeds this, and twice the normal wait.
const LATE_AFTER: Duration = Duration::from_millis(75);
/// While the window applies, the limit is only this. A window may double in one period, and a Prepare is sent
/// again after twice this long. A much lower limit would leave the shard idle, and mislead the overload gate.
const TARGET: Duration = Duration::from_millis(50);
/// A vote takes two round trips, each about twice that to the nearest neighbour, and is held for up to
/// two more. So many are allowed for, up to a time that still leaves most votes within their timeout.
const ROUND_TRIPS: u32 = 8;
const NETWORK_WAIT_MAX: Duration = Duration::from_millis(275);
/// This is small because a cluster has hundreds of leaders, each with a window.
const SIZE_MIN: usize = 2;
/// After votes have been late for this long at the smallest window, their wait is taken as normal.
const NORMAL_AFTER: Duration = Duration::from_secs(1);
/// The window stops applying when no period has been late for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(2);

/// How many batches a leader may have in flight without adding to a queue at its participants.
#[derive(Debug, Default)]
pub(super) struct VoteWindow {
    size: usize,
    applies_until: Instant,
    /// The wait for a vote when nothing is queued. It is zero unless it has been found to be long.
    normal_wait: Duration,
    network_wait: Duration,
    /// The late periods in a row, and since when they have had the smallest window.
    late_periods: u32,
    at_min_since: Option<Instant>,
    /// The current period's end, its votes, and the sum of their waits.
    period_end: Instant,
    votes: u32,
    waited: Duration,
    /// The longest [wait for a disk](crate::context::Context::disk_wait) in this period.
    disk_wait: Duration,
}

impl VoteWindow {
    pub fn has_room(&self, in_flight: usize, now: Instant) -> bool {
        now >= self.applies_until || in_flight < self.size
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.network_wait = NETWORK_WAIT_MAX.min(ROUND_TRIPS * round_trip);
    }

    pub fn note_disk_wait(&mut self, wait: Duration) {
        self.disk_wait = self.disk_wait.max(wait);
    }

    /// Counts a vote that came `wait` after its Prepare was first sent.
    pub fn on_vote(&mut self, wait: Duration, in_flight: usize, now: Instant) {
        if now >= self.period_end {
            if self.votes > 0 {
                self.end_period(self.waited / self.votes, in_flight, now);
            }
            (self.period_end, self.votes, self.waited) = (now + PERIOD, 0, Duration::ZERO);
            self.disk_wait = Duration::ZERO;
        }
        (self.votes, self.waited) = (self.votes + 1, self.waited + wait);
    }

    fn end_period(&mut self, mean_wait: Duration, in_flight: usize, now: Instant) {
        let applies = now < self.applies_until;
        let late_after = if applies { TARGET } else { LATE_AFTER };
        // A vote waits for the slower of two disks, so for somewhat longer than ours has taken.
        let on_the_way = self.network_wait + self.disk_wait * 5 / 4;
        let limit = (late_after + on_the_way).max(2 * self.normal_wait);
        if mean_wait <= limit {
            // A late period after one that was nearly late is a queue that grows, and no stall. If
            // we waited for another, its votes could time out.
            (self.late_periods, self.at_min_since) = (u32::from(mean_wait > limit * 2 / 3), None);
            self.normal_wait -= self.normal_wait.saturating_sub(mean_wait) / 8;
            if applies {
                self.size = resized(self.size, mean_wait, limit);
            }
            return;
        }
        self.late_periods += 1;
        if self.at_min_since.is_some_and(|since| applies && now - since >= NORMAL_AFTER) {
            *self = Self { normal_wait: mean_wait, ..Self::default() };
        } else if applies || self.late_periods > 1 {
            rare!("late votes shrank a leader's window");
            let in_use = if applies { self.size.min(in_flight) } else { in_flight };
            // It must shrink despite the rounding, as only the smallest window shows a wait to be normal.
            let size = resized(in_use, mean_wait, limit).min(in_use.saturating_sub(1));
            (self.size, self.applies_until) = (size.max(SIZE_MIN), now + LIFTED_AFTER);
            let since = self.at_min_since.filter(|_| applies).unwrap_or(now);
            self.at_min_since = (self.size == SIZE_MIN).then_some(since);
        }
    }
}

/// The size at which votes would take `target`, or the nearest within a factor of two. It is rounded up,
/// which favours small windows, so that leaders' shares converge.
fn resized(size: usize, wait: Duration, target: Duration) -> usize {
    let factor = target.div_duration_f64(wait).clamp(0.5, 2.0);
    ((size as f64 * factor).ceil() as usize).max(SIZE_MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    const IN_FLIGHT: usize = 4000;
    const SLOW: Duration = Duration::from_millis(300);

    /// Gives the window one vote in each of these periods. Returns whether it then has room.
    fn vote(window: &mut VoteWindow, periods: std::ops::Range<u32>, wait: Duration) -> bool {
        let start = |period| Instant(0) + period * PERIOD;
        periods.clone().for_each(|period| window.on_vote(wait, IN_FLIGHT, start(period)));
        window.has_room(IN_FLIGHT, start(periods.end))
    }

    #[test]
    fn thousands_of_batches_may_be_in_flight_through_one_stall() {
        let (mut window, usual) = (VoteWindow::default(), Duration::from_millis(50));
        assert!(vote(&mut window, 0..10, usual));
        assert!(vote(&mut window, 10..11, SLOW));
        assert!((11..20).all(|period| vote(&mut window, period..period + 1, usual)));
    }

    #[test]
    fn under_overload_the_window_settles_where_votes_take_the_target() {
        let (mut window, mut in_flight) = (VoteWindow::default(), IN_FLIGHT);
        for period in 0..300 {
            let wait = Duration::from_micros(70) * in_flight as u32;
            assert!(
                period < 10 || wait.abs_diff(TARGET) < TARGET / 2,
                "{wait:?} in period {period}"
            );
            let now = Instant(0) + period * PERIOD;
            window.end_period(wait, in_flight, now);
            in_flight = (0..IN_FLIGHT).take_while(|&it| window.has_room(it, now)).count();
        }
    }

    #[test]
    fn a_full_window_is_lifted_if_votes_are_just_as_late_however_small_it_gets() {
        for wait in (51..150).map(Duration::from_millis) {
            let mut window = VoteWindow::default();
            assert!(!vote(&mut window, 0..4, SLOW));
            let is_lifted = (4..300).map(|period| Instant(0) + period * PERIOD).any(|now| {
                window.on_vote(wait, window.size, now);
                window.has_room(IN_FLIGHT, now)
            });
            assert!(is_lifted, "with votes that take {wait:?}, it stays at {}", window.size);
        }
    }

    #[test]
    fn votes_that_are_as_slow_as_our_disk_shrink_no_window_and_let_one_grow_back() {
        for wait in [60, 80, 200].map(Duration::from_millis) {
            let mut window = VoteWindow::default();
            let has_room = |window: &mut VoteWindow, period| {
                window.note_disk_wait(wait);
                vote(window, period..period + 1, wait)
            };
            assert!((0..20).all(|period| has_room(&mut window, period)));
            assert!(!vote(&mut window, 20..24, SLOW));
            assert!((24..36).any(|period| has_room(&mut window, period)), "at {wait:?}");
        }
    }

    #[test]
    fn the_window_shrinks_while_votes_are_late_and_then_grows_back() {
        let mut window = VoteWindow::default();
        assert!(!vote(&mut window, 0..4, SLOW));
        assert_eq!(window.size, IN_FLIGHT / 4);
        assert!(vote(&mut window, 4..16, Duration::ZERO));
    }

    #[test]
    fn votes_that_a_slow_network_delays_do_not_shrink_the_window() {
        let mut window = VoteWindow::default();
        window.set_round_trip(Duration::from_millis(40));
        assert!((0..20).all(|period| vote(&mut window, period..period + 1, SLOW)));
        assert!(!vote(&mut window, 20..24, 2 * SLOW));
    }

    #[test]
    fn a_wait_that_the_smallest_window_does_not_shorten_is_normal_until_it_passes() {
        let mut window = VoteWindow::default();
        assert!(!vote(&mut window, 0..15, SLOW));
        assert!(vote(&mut window, 15..50, SLOW));
        assert!(vote(&mut window, 50..100, Duration::ZERO));
        assert!(!vote(&mut window, 100..104, SLOW));
    }
}
