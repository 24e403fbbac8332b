//! Gives a leader's entries their times, and logs a [`Retime`] first if those have leapt.
//!
//! Cluster time leaps for three reasons, and each moves other lifetimes:
//!
//! - An operator accepts the wall clocks. No time has passed, so every lifetime moves. The node that
//!   accepted them says how far, because a pause or an outage adds to the leap that a leader sees.
//!   If the operator says that all machines were paused, every row is one of the [`LateRows`].
//! - The length of a stop becomes known. Only the lifetimes that began after the stop move.
//! - Our machine was paused, and a peer has told us. The lifetimes that began since the time was
//!   last confirmed move, unless the followers that checked them ran through the pause. Some of
//!   them may have begun before it, so their rows are [`LateRows`].
//!
//! A leader may lose its place before it learns of its pause. So the next one logs nothing until a
//! quorum has told it of their pauses, and moves the lifetimes that began in one.
//!
//! A leader measures a leap within its term by its monotonic clock. For one before its term it
//! takes an upper bound, so that a lifetime may grow, but never shrinks. A quorum tells it how long
//! they have had the log's last command, so that the time without a leader is not in that bound.
//!
//! See `journal/bugs/bug-058-leaps-of-cluster-time.md`.

use std::cell::Cell;
use std::mem::take;
use std::time::Duration;

use kore_control::ClusterVersion;
use kore_model::{Instant, Timestamp};
use kore_partition::{
    ApplyPosition, LateRanges, LateRows, Partition, ReadTime, Retime, StopLength, TimeBasis,
    TimeBounds, TimeDoubt, rare,
};

use crate::context::Context;
use crate::replica::TimeReports;
use crate::system::{CONFIRMATION_TIME, ClockReading, LEAP_MIN_MS, NodeClocks, Pause};

/// While a stop is in doubt, the log gets the time this often. If a whole quorum restarts, the next
/// leader takes all the time since the last entry for a leap.
const DOUBT_PERIOD: Duration = Duration::from_secs(1);
/// The lead of the wall clocks is logged in steps of this, so that jitter costs no entries.
const WALLS_STEP: Duration = Duration::from_secs(2);
/// Lifetimes are only this exact, so a shorter gap or move is worth no wait.
const GAP_MIN_MS: i64 = 1000;
/// The nodes of a paused quorum learn of their pause within this time of each other.
const WAKING_SPREAD: Duration = Duration::from_secs(1);

/// What one leader has told its log of the time.
#[derive(Clone, Debug)]
pub(super) struct Timekeeper {
    /// The log's basis, once our entries have been applied.
    basis: Option<TimeBasis>,
    /// The clock that the log's time goes by. It is `None` until we have compared the two.
    clock: Option<ClockReading>,
    /// The last two spans of our entries. Peers have confirmed the times of all before the first.
    unchecked: [Span; 2],
    /// When we last logged a [`Retime`].
    logged: Option<Instant>,
    /// The start of our term, until we have logged that earlier leaders' lifetimes are right.
    inherited: Option<Span>,
    /// Whether we have yet to ask a quorum about those lifetimes.
    must_ask: bool,
    /// Whether a quorum has bounded the leap that is due, in a log whose time is in doubt or of an
    /// earlier epoch.
    is_leap_bounded: bool,
    /// What the answers of a quorum have shown to be due.
    correction: Option<Correction>,
    /// [`Partition::span_of_late_ends`], which reads many rows, with the basis that it was found for.
    late_ends: Cell<(TimeBasis, Option<TimeBounds>)>,
}

/// The lifetimes after a position are to move by this much.
#[derive(Clone, Copy, Debug)]
struct Correction {
    since: ApplyPosition,
    by_ms: i64,
}

/// The entries that we have made since some instant.
#[derive(Clone, Copy, Debug)]
struct Span {
    began: Instant,
    position: ApplyPosition,
    /// None of them has an earlier time.
    time: Timestamp,
    /// The slowest clock by which they may have started a lifetime.
    slowest: ClockReading,
}

impl Timekeeper {
    pub fn new(partition: &Partition, cx: &Context) -> Self {
        let (clocks, start) = (clocks(cx), Span::new(partition, cx));
        // If we were paused with the last leader, we may not know it yet.
        let unconfirmed = partition.lifetimes_since(clocks.confirmed_time);
        let position = unconfirmed.unwrap_or(start.position);
        let first = Span { position, time: clocks.confirmed_time, ..start };
        let inherited = partition.lifetimes_since(Timestamp(0)).map(|_| start);
        let basis = partition
            .time_basis()
            .map(|basis| TimeBasis { late: partition.late_rows_left(basis.late.iter()), ..basis });
        Self {
            basis,
            clock: None,
            unchecked: [first, start],
            logged: None,
            inherited,
            must_ask: inherited.is_some(),
            is_leap_bounded: false,
            correction: None,
            late_ends: Cell::default(),
        }
    }

    /// Whether nothing may be logged until a quorum has answered a new round of ReadIndex.
    pub fn must_ask_quorum(&self, cx: &Context) -> bool {
        let clocks = clocks(cx);
        if self.is_log_in_doubt() {
            // A pause of our own machine looks like a leap, but the log ages in it.
            let has_leapt = |clock| clocks.cluster.earliest.ahead_of(clock) > LEAP_MIN_MS;
            return !self.is_leap_bounded && self.clock.is_none_or(has_leapt);
        }
        if self.epoch() != clocks.epoch {
            return !self.is_leap_bounded && self.may_retime(cx);
        }
        (self.must_ask || self.paused_ms(cx) > LEAP_MIN_MS)
            && self.correction.is_none()
            && self.may_retime(cx)
            && clocks.stop.is_none()
    }

    /// Decides which lifetimes must move, from the answers to a round that began after `asked`.
    pub fn on_quorum_answered(
        &mut self,
        reports: &TimeReports,
        asked: Instant,
        partition: &Partition,
        cx: &Context,
    ) {
        let (clocks, [first, _]) = (clocks(cx), self.unchecked);
        let now = cx.now.instant;
        self.is_leap_bounded = self.is_log_in_doubt() || self.epoch() != clocks.epoch;
        let has_missed_epoch = self.epoch() != clocks.epoch
            && self.clock.is_none()
            && partition.time() != Timestamp::default();
        if has_missed_epoch && !self.is_log_in_doubt() {
            // The last leader may have been paused, and a new epoch hides that from every node.
            let since = partition.lifetimes_since(Timestamp(0)).unwrap_or(first.position);
            self.unchecked[0].position = first.position.min(since);
        }
        if has_missed_epoch || self.is_log_in_doubt() {
            let time = partition.time() + reports.log_age_by(clocks.epoch, self.leapt_to(cx), now);
            self.clock = self.clock.max(Some(ClockReading::new(time, now)));
        }
        if self.is_leap_bounded {
            return;
        }
        let made_by = clocks.reached.at(now).moved(-millis(reports.log_age(now)));
        let mut corrections = Vec::new();
        if take(&mut self.must_ask) {
            let led = reports.leader_before(partition.term()).map(|at| clocks.reached.at(at));
            // A leader that ran on after a pause was not in it, or has moved its own lifetimes.
            let is_open = |it: &Pause| led.is_none_or(|led| led <= it.found + CONFIRMATION_TIME);
            let pauses = reports.pauses(asked).chain(clocks.last_pause).filter(is_open);
            corrections.extend(pauses.filter_map(|it| Correction::of_log(partition, it, made_by)));
        }
        let by_ms = self.paused_ms(cx);
        if by_ms > LEAP_MIN_MS {
            let is_ours = self.inherited.is_none_or(|start| start.position <= first.position);
            let time = first.slowest.at(first.began);
            corrections.push(if is_ours && reports.were_right_since(first.began, time, asked) {
                Correction { since: partition.position(), by_ms: 0 }
            } else {
                Correction { since: first.position, by_ms: by_ms.min(millis(made_by - first.time)) }
            });
        }
        self.correction = corrections
            .into_iter()
            .reduce(|a, b| Correction { since: a.since.min(b.since), by_ms: a.by_ms.max(b.by_ms) });
    }

    /// Whether we may have our new clock epoch from a heartbeat that was sent early in a pause of our
    /// machine. Silent neighbours are not awaited for long.
    pub fn awaits_heartbeats(&self, asked: Instant, cx: &Context) -> bool {
        let clocks = clocks(cx);
        self.epoch() != clocks.epoch
            && clocks.checked < asked
            && cx.now.instant - asked < CONFIRMATION_TIME
    }

    pub fn would_move_far(&self, partition: &Partition, cx: &Context) -> bool {
        self.due_retime(partition, cx)
            .is_some_and(|it| it.newer_ms > it.older_ms.min(0) + GAP_MIN_MS)
    }

    /// The time for an entry. [`Self::next_retime`] must have just returned `None`.
    pub fn stamp(&self, cx: &Context) -> TimeBounds {
        let (clocks, now) = (clocks(cx), cx.now.instant);
        let time = clocks.cluster.time_at(now);
        if clocks.stop.is_some() {
            rare!("a leader stamped an entry while a stop was in doubt");
        }
        match clocks.stop.filter(|_| !self.may_retime(cx)) {
            // Nothing could move a lifetime later, so it starts after the longest stop.
            Some(stop) => TimeBounds { latest: time.latest + stop.max, ..time },
            None => time,
        }
    }

    pub fn read_time(&self, partition: &Partition, cx: &Context) -> ReadTime {
        let mut now = clocks(cx).cluster.earliest.at(cx.now.instant);
        let basis = self.may_retime(cx).then(|| self.current_basis(partition, cx));
        // Our time may have been set back, so any row may have expired until the rows have moved too.
        if basis.is_some_and(|it| it.epoch != partition.time_basis().unwrap_or_default().epoch) {
            now = Timestamp(u64::MAX);
        }
        ReadTime { now, basis: basis.unwrap_or_default() }
    }

    /// Whether some late rows may have expired by `now`, and cannot yet be deleted. A stop in doubt does
    /// not count, because the status of the clocks shows it.
    pub fn has_keys_in_doubt(&self, partition: &Partition, now: Timestamp) -> bool {
        let Some(basis) = partition.time_basis().filter(|it| it.doubt.is_none()) else {
            return false;
        };
        if self.late_ends.get().0 != basis {
            self.late_ends.set((basis, partition.span_of_late_ends()));
        }
        self.late_ends.get().1.is_some_and(|ends| (ends.earliest..ends.latest).contains(&now))
    }

    /// Returns the command that must be logged before any other, if there is one.
    /// [`Self::must_ask_quorum`] must be false.
    pub fn next_retime(&mut self, partition: &Partition, cx: &Context) -> Option<Retime> {
        let (clocks, now) = (clocks(cx), cx.now.instant);
        let retime = self.due_retime(partition, cx).filter(|_| self.may_retime(cx));
        let retime = retime.map(|retime| self.with_late_rows(retime, partition, cx));
        self.is_leap_bounded = false;
        let has_moved = retime.is_some_and(|it| (it.older_ms, it.newer_ms) != (0, 0));
        // While a stop is in doubt, small steps must add up to a leap.
        if has_moved || clocks.stop.is_none() || self.clock.is_none() {
            self.clock = Some(clocks.cluster.earliest);
        }
        if let Some(retime) = retime {
            if self.is_log_in_doubt() || self.epoch() != clocks.epoch {
                self.unchecked = [Span::new(partition, cx); 2];
            } else if has_moved || self.correction.is_some() {
                self.unchecked.iter_mut().for_each(|span| span.slowest = clocks.reached);
            }
            if self.correction.take().is_some() && has_moved {
                self.unchecked[0].position = self.unchecked[0].position.min(retime.since);
            }
            self.inherited.take_if(|start| has_moved || start.position <= retime.since);
            (self.basis, self.logged) = (Some(retime.basis), Some(now));
        } else if clocks.confirmed >= self.unchecked[1].began {
            self.unchecked = [self.unchecked[1], Span::new(partition, cx)];
        }
        self.unchecked[1].slowest = self.unchecked[1].slowest.min(clocks.cluster.latest);
        retime
    }

    fn due_retime(&self, partition: &Partition, cx: &Context) -> Option<Retime> {
        let (clocks, now) = (clocks(cx), cx.now.instant);
        let (old, basis) = (self.basis.unwrap_or_default(), self.current_basis(partition, cx));
        let (is_accepted, leap) = (basis.epoch != old.epoch, self.leap(partition, cx));
        let [first, _] = self.unchecked;
        let (since, older_ms, newer_ms) = match old.doubt {
            doubt if is_accepted => {
                // A stop has aged the rows from before it, whether or not the log has had its doubt.
                let stops = basis.over_stops.saturating_sub(old.over_stops + old.walls_ahead);
                let since = doubt.map_or(first.position, |doubt| doubt.since);
                (since, self.without_pause(leap, stops, cx), leap)
            }
            Some(doubt) if leap > LEAP_MIN_MS || basis.doubt.is_none() => {
                (doubt.since, 0, leap.max(0))
            }
            _ => self.correction.map_or((first.position, 0, 0), |it| (it.since, 0, it.by_ms)),
        };
        let is_due = match (old.doubt, basis.doubt) {
            (Some(_), Some(_)) => self.logged.is_none_or(|at| now - at >= DOUBT_PERIOD),
            (None, None) => {
                let is_confirmed =
                    |start: Span| clocks.confirmed >= start.began && start.position <= since;
                basis.walls_ahead != old.walls_ahead
                    || self.correction.is_some()
                    || self.inherited.is_some_and(is_confirmed)
            }
            _ => true,
        };
        let time = clocks.cluster.time_at(now);
        (is_due || is_accepted || newer_ms != 0).then_some(Retime {
            basis,
            time,
            since,
            older_ms,
            newer_ms,
        })
    }

    /// The rows that move for a pause may have been put before it.
    fn with_late_rows(&self, mut retime: Retime, partition: &Partition, cx: &Context) -> Retime {
        let by_ms = if !self.is_log_in_doubt() {
            retime.newer_ms - retime.older_ms
        } else if self.epoch() != retime.basis.epoch && self.logged.is_some() {
            retime.newer_ms - self.without_pause(retime.newer_ms, Duration::ZERO, cx)
        } else {
            // The basis has those rows already.
            0
        };
        // Any row may have been put before a pause of all machines, or after it.
        let paused =
            retime.basis.over_pauses.saturating_sub(self.basis.unwrap_or_default().over_pauses);
        for (after, by_ms) in [(retime.since, by_ms), (ApplyPosition(0), millis(paused))] {
            if by_ms > GAP_MIN_MS {
                let moved = LateRows { after, through: partition.position(), by_ms };
                retime.basis.late =
                    partition.late_rows_left(retime.basis.late.iter().chain([moved]));
            }
        }
        retime
    }

    /// If our time has leapt further than the clocks were accepted by, less these `stops`, the rest has passed.
    fn without_pause(&self, leap: i64, stops: Duration, cx: &Context) -> i64 {
        let (clocks, old) = (clocks(cx), self.basis.unwrap_or_default());
        let accepted = leaps_ms(clocks) - old.leaps_ms - millis(stops);
        let has_rest = clocks.epoch > old.epoch && leap.saturating_sub(accepted) > GAP_MIN_MS;
        if has_rest { accepted } else { leap }
    }

    /// How many milliseconds our unconfirmed entries may be behind.
    fn paused_ms(&self, cx: &Context) -> i64 {
        let [first, second] = self.unchecked;
        clocks(cx).reached.ahead_of(first.slowest.min(second.slowest))
    }

    /// How many milliseconds our time has leapt from the log's, at most.
    fn leap(&self, partition: &Partition, cx: &Context) -> i64 {
        let last = Some(partition.time()).filter(|&time| time != Timestamp::default());
        let clock = self.clock.or(last.map(|time| ClockReading::new(time, cx.now.instant)));
        clock.map_or(0, |clock| self.leapt_to(cx).ahead_of(clock))
    }

    /// Our end of a leap. A paused node can hold the vote back for seconds, so a leap to a new epoch
    /// goes by the furthest clock. It would otherwise seem to be a leap back.
    fn leapt_to(&self, cx: &Context) -> ClockReading {
        let clocks = clocks(cx);
        let earliest = clocks.cluster.earliest;
        if self.epoch() == clocks.epoch { earliest } else { clocks.reached.max(earliest) }
    }

    /// The basis of our node's time.
    fn current_basis(&self, partition: &Partition, cx: &Context) -> TimeBasis {
        let (clocks, old) = (clocks(cx), self.basis.unwrap_or_default());
        let since = old.doubt.map_or(partition.position(), |doubt| doubt.since);
        let ahead = clocks.walls.earliest - clocks.cluster.latest;
        let has_changed = clocks.stop.is_none() && ahead.abs_diff(old.walls_ahead) >= WALLS_STEP;
        TimeBasis {
            epoch: clocks.epoch,
            leaps_ms: leaps_ms(clocks),
            over_stops: clocks.leaps.over_stops,
            over_pauses: clocks.leaps.over_pauses,
            walls_ahead: if has_changed { ahead } else { old.walls_ahead },
            doubt: clocks.stop.map(|stop| TimeDoubt { since, stop }),
            late: old.doubt.map_or(old.late, |doubt| self.late_rows(doubt, partition, cx)),
        }
    }

    /// The rows that have not aged by all the time that the wall clocks show. Before our term, that may
    /// be a second stop, or a restart of a whole quorum that we take for a leap. In it, only a pause.
    fn late_rows(&self, doubt: TimeDoubt, partition: &Partition, cx: &Context) -> LateRanges {
        let (stop, all) = (clocks(cx).stop, self.basis.unwrap_or_default().late);
        let is_of_doubt = |it: &LateRows| it.through > doubt.since;
        let old = all.iter().find(is_of_doubt);
        let leap = Some(self.leap(partition, cx)).filter(|&it| it > LEAP_MIN_MS || stop.is_none());
        let growth = |bound: fn(StopLength) -> Duration| {
            let shown = leap.unwrap_or(0).saturating_add(stop.map_or(0, |it| millis(bound(it))));
            shown.saturating_sub(millis(bound(doubt.stop)))
        };
        let gap_ms = growth(|stop| stop.min);
        // While a node is down, one wrong clock can be either bound, and so keep a gap out of it.
        let has_max_moved = growth(|stop| stop.max).saturating_abs() > GAP_MIN_MS;
        // It can even take the right clock's place at the other bound, so that neither moves.
        let is_apart = |it: StopLength| {
            it.max < Duration::MAX && millis(it.max.saturating_sub(it.min)) > GAP_MIN_MS
        };
        let may_be_hidden = stop.is_some_and(|it| has_max_moved || is_apart(it));
        let by_ms = old.map_or(0, |old| old.by_ms).saturating_add(gap_ms);
        // The doubt may end just as we wake. If an operator ends it, the sums of the leaps show a pause.
        // A clock that was fast by as much as the pause keeps it out of the upper bound.
        let may_have_woken = has_max_moved || clocks(cx).has_peer_jumped;
        let may_end_in_pause = stop.is_none() && may_have_woken && self.epoch() == clocks(cx).epoch;
        let may_have_gap = self.logged.is_none() || leap.and(stop).is_some() || may_end_in_pause;
        let new = if may_have_gap && (gap_ms > GAP_MIN_MS || may_be_hidden) {
            let (after, through) = (doubt.since, partition.position());
            Some(LateRows { after, through, by_ms: by_ms.max(gap_ms) })
        } else {
            // The clocks may be put right before this doubt ends.
            old.map(|old| LateRows { by_ms, ..old })
        };
        all.iter().filter(|it| !is_of_doubt(it)).chain(new).collect()
    }

    fn is_log_in_doubt(&self) -> bool {
        self.basis.is_some_and(|basis| basis.doubt.is_some())
    }

    fn epoch(&self) -> u64 {
        self.basis.map_or(0, |basis| basis.epoch)
    }

    /// A log that has had a Retime shows the cluster's version, even if our map is behind.
    fn may_retime(&self, cx: &Context) -> bool {
        self.basis.is_some() || cx.state.map.cluster_version >= ClusterVersion::LIFETIMES
    }
}

impl Correction {
    /// What is left to move, if the log ends in this pause. Its last command existed at the true time
    /// `made_by`, so none is further behind than that.
    fn of_log(partition: &Partition, pause: Pause, made_by: Timestamp) -> Option<Self> {
        let corrected = partition.last_correction().filter(|&time| time >= pause.from);
        let by = corrected.map_or(pause.by, |time| pause.by.min(pause.found - time));
        let by = by.min(made_by - pause.from);
        let end = corrected.unwrap_or_default().max(pause.to) + WAKING_SPREAD;
        let since = partition.lifetimes_since(pause.from)?;
        (partition.time() <= end && millis(by) > LEAP_MIN_MS).then(|| {
            rare!("a leader moved the lifetimes that the last one began in a pause");
            Self { since, by_ms: millis(by) }
        })
    }
}

impl Span {
    fn new(partition: &Partition, cx: &Context) -> Self {
        let (began, cluster) = (cx.now.instant, clocks(cx).cluster);
        let (time, slowest) = (cluster.earliest.at(began), cluster.latest);
        Self { began, position: partition.position(), time, slowest }
    }
}

fn clocks<'a>(cx: &'a Context) -> &'a NodeClocks {
    cx.state.clock.as_ref().expect("a leader state is made only once the time is known")
}

fn leaps_ms(clocks: &NodeClocks) -> i64 {
    millis(clocks.skipped.total) - millis(clocks.leaps.back)
}

fn millis(span: Duration) -> i64 {
    span.as_millis().try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use kore_model::PartitionId;

    use super::*;
    use crate::fixture::{NOW, worker_state};
    use crate::{Now, WorkerId};

    /// A peer has the new epoch, but its machine was paused for 20 s. So the vote is a tie.
    #[test]
    fn a_tie_in_the_vote_makes_no_leap_back_of_a_new_epoch() {
        let (state, mut effects) = (&mut worker_state(WorkerId(1)), Vec::new());
        let now = Now { wall: Timestamp(1_000_000), ..NOW };
        let right = NodeClocks::at(now);
        state.clock = Some(right);
        let cx = &mut Context { now, state, effects: &mut effects };
        let partition = Partition::new(PartitionId(0), Duration::from_secs(60));
        let mut timekeeper = Timekeeper::new(&partition, cx);
        timekeeper.next_retime(&partition, cx);

        let mut tied = NodeClocks { epoch: 1, ..right };
        tied.cluster.earliest = ClockReading::new(now.wall.moved(-20_000), now.instant);
        cx.state.clock = Some(tied);
        let retime = timekeeper.due_retime(&partition, cx).expect("the epoch is new");
        assert_eq!((retime.older_ms, retime.newer_ms), (0, 0));
    }
}
