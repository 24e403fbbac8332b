//! Bounds on a clock, and the vote among several clocks.
//!
//! Of three or more clocks we take the median, so one that is wrong counts for nothing. Two cannot
//! outvote each other, so we keep both: lifetimes start by the later and end by the earlier. Either
//! way, one wrong clock expires nothing early.
//!
//! See `journal/time.md`.

use std::ops::Sub;
use std::time::Duration;

use kore_model::{CopyDate, Instant, LeapSums, SkippedTime, Timestamp};
use kore_partition::{StopLength, TimeBounds};

use super::pause::{CONFIRMATION_TIME, Pause};
use crate::Now;

/// Clocks that are read over a network differ by less than this with no leap.
pub(crate) const LEAP_MIN_MS: i64 = 100;
/// A shorter jump of a wall clock is taken for no sign of a pause.
pub(super) const JUMP_MIN: Duration = Duration::from_secs(1);

/// A wall clock, as milliseconds ahead of our own monotonic clock. It stays valid even if our wall
/// clock jumps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ClockReading(i64);

/// Bounds on one wall clock, or on the time that several agree on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockBounds {
    pub earliest: ClockReading,
    pub latest: ClockReading,
}

/// What the system worker tells the shards of the time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct NodeClocks {
    /// Cluster time, which decides all that expires.
    pub cluster: ClockBounds,
    /// The vote of the wall clocks, which clients are likely to share even when it is wrong.
    pub walls: ClockBounds,
    /// How many times an operator has accepted the wall clocks.
    pub epoch: u64,
    pub skipped: SkippedTime,
    pub leaps: LeapSums,
    /// A stop of all machines that cluster time leaves out, because its length is in doubt.
    pub stop: Option<StopLength>,
    /// The furthest that the monotonic clocks show cluster time to have come. If that is past a
    /// time that we have just used, our machine was paused.
    pub reached: ClockReading,
    /// Since when the earlier bound has been far behind that, as it is in a tie with a woken peer.
    pub tied: Option<Instant>,
    /// Each peer that we hear has told us its time since this instant.
    pub checked: Instant,
    /// The same, as of the last time that we heard a majority, and our time then. That may be
    /// from before this process began.
    pub confirmed: Instant,
    pub confirmed_time: Timestamp,
    /// The last pause that this node has found, and the time since which it would have found any.
    pub last_pause: Option<Pause>,
    pub watched_since: Timestamp,
    /// Our own wall clock, and when that last jumped forward.
    pub own_wall: ClockReading,
    pub jumped: Instant,
    /// Whether a peer's wall clock has just jumped forward, as all seem to if our machine was paused.
    pub has_peer_jumped: bool,
}

impl NodeClocks {
    /// The time by which new request IDs are to be dated, so that no partition finds them too old.
    pub fn id_time(&self, now: Instant) -> Timestamp {
        let stop = self.stop.map_or(Duration::ZERO, |stop| stop.min);
        (self.cluster.earliest.at(now) + stop).max(self.skipped.until)
    }

    /// The date for a copy that is sent now. It goes by the later bound, because a log's time may
    /// have come further than our earlier one.
    pub fn date(&self, now: Instant) -> CopyDate {
        CopyDate::new(self.epoch, self.cluster.latest.at(now))
    }

    /// Whether our time may be behind because of a pause before `since`. `theirs` is a time that a
    /// peer has reached since then. Once heartbeats have been exchanged too, their vote stands, so
    /// a peer whose time is wrong holds nothing up for long.
    pub fn may_lag(&self, theirs: Option<Timestamp>, since: Instant, now: Instant) -> bool {
        let limit = self.cluster.latest.at(now).moved(LEAP_MIN_MS);
        self.checked < since && theirs.is_none_or(|theirs| theirs > limit)
    }

    /// Whether the earlier bound may be the time of a peer that has yet to learn of its pause. A tie
    /// that heartbeats do not settle is not awaited for long.
    pub fn awaits_end_of_tie(&self, now: Instant) -> bool {
        self.tied.is_some_and(|since| now - since < CONFIRMATION_TIME)
    }

    /// Whether our wall clock has jumped forward, as it does after a suspension, and our neighbours
    /// have yet to say if that time had passed by `since`. Those that stay silent are not awaited for long.
    pub fn may_have_woken(&self, since: Instant, now: Now) -> bool {
        let has_jumped = ClockReading::new(now.wall, now.instant) - self.own_wall > JUMP_MIN;
        let is_awaited = self.checked < since && now.instant - self.checked < CONFIRMATION_TIME;
        (has_jumped || self.checked < self.jumped) && is_awaited
    }
}

#[cfg(test)]
impl NodeClocks {
    pub fn at(now: Now) -> Self {
        let clock = ClockBounds::read(now.wall, now.instant, now.instant);
        Self {
            cluster: clock,
            walls: clock,
            epoch: 0,
            skipped: SkippedTime::default(),
            leaps: LeapSums::default(),
            stop: None,
            reached: clock.earliest,
            tied: None,
            checked: now.instant,
            confirmed: now.instant,
            confirmed_time: now.wall,
            last_pause: None,
            watched_since: now.wall,
            own_wall: clock.earliest,
            jumped: Instant(0),
            has_peer_jumped: false,
        }
    }
}

impl ClockReading {
    pub fn new(wall: Timestamp, now: Instant) -> Self {
        Self(i64::try_from(wall.0).unwrap_or(i64::MAX) - millis(now))
    }

    /// How many milliseconds this reading is ahead of `other`. It is negative if it is behind.
    pub fn ahead_of(self, other: Self) -> i64 {
        self.0.saturating_sub(other.0)
    }

    pub fn at(self, now: Instant) -> Timestamp {
        Timestamp(self.0.saturating_add(millis(now)).max(0) as u64)
    }
}

impl Sub for ClockReading {
    type Output = Duration;

    /// Returns zero if `earlier` is in fact later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

impl ClockBounds {
    /// Bounds a clock that showed `wall` at some instant from `after` to `by`. A heartbeat that was
    /// slow in transit makes the bounds wide, but never wrong.
    pub(super) fn read(wall: Timestamp, after: Instant, by: Instant) -> Self {
        Self { earliest: ClockReading::new(wall, by), latest: ClockReading::new(wall, after) }
    }

    /// The vote among the clocks: the median of their earliest bounds, and of their latest.
    pub(super) fn agree(mut clocks: Vec<Self>) -> Self {
        clocks.sort_unstable_by_key(|clock| clock.earliest);
        let earliest = clocks[(clocks.len() - 1) / 2].earliest;
        clocks.sort_unstable_by_key(|clock| clock.latest);
        Self { earliest, latest: clocks[clocks.len() / 2].latest }
    }

    /// The bounds that a majority of `voters` clocks is within on each side, however the unheard
    /// ones stand. It is `None` unless a majority was heard.
    pub(super) fn of_majority(mut clocks: Vec<Self>, voters: usize) -> Option<Self> {
        let majority = voters.max(clocks.len()) / 2 + 1;
        clocks.sort_unstable_by_key(|clock| clock.earliest);
        let earliest = clocks[clocks.len().checked_sub(majority)?].earliest;
        clocks.sort_unstable_by_key(|clock| clock.latest);
        Some(Self { earliest, latest: clocks[majority - 1].latest })
    }

    pub(super) fn exactly(reading: ClockReading) -> Self {
        Self { earliest: reading, latest: reading }
    }

    /// How many milliseconds this clock is ahead of `other`, between their nearer bounds. It is
    /// zero if the two overlap.
    pub(super) fn ahead_of(self, other: Self) -> i64 {
        let ahead = self.earliest.0.saturating_sub(other.latest.0);
        if ahead > 0 { ahead } else { self.latest.0.saturating_sub(other.earliest.0).min(0) }
    }

    pub(super) fn distance(self, other: Self) -> Duration {
        Duration::from_millis(self.ahead_of(other).unsigned_abs())
    }

    pub(super) fn overlaps(self, other: Self) -> bool {
        self.ahead_of(other) == 0
    }

    /// The part of these bounds that lies within `bounds`, or else the nearer end of `bounds`.
    pub(super) fn clamp(self, bounds: Self) -> Self {
        let clamp = |reading: ClockReading| reading.min(bounds.latest).max(bounds.earliest);
        Self { earliest: clamp(self.earliest), latest: clamp(self.latest) }
    }

    /// The later of each of the two bounds.
    pub(super) fn later(self, other: Self) -> Self {
        Self { earliest: self.earliest.max(other.earliest), latest: self.latest.max(other.latest) }
    }

    pub(super) fn shift(self, millis: i64) -> Self {
        let shift = |reading: ClockReading| ClockReading(reading.0.saturating_add(millis));
        Self { earliest: shift(self.earliest), latest: shift(self.latest) }
    }

    pub(super) fn widen(self, by: Duration) -> Self {
        let millis = by.as_millis() as i64;
        Self { earliest: self.shift(-millis).earliest, latest: self.shift(millis).latest }
    }

    pub fn time_at(self, now: Instant) -> TimeBounds {
        TimeBounds { earliest: self.earliest.at(now), latest: self.latest.at(now) }
    }
}

fn millis(instant: Instant) -> i64 {
    (instant.0 / 1000) as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agreed(walls: &[u64]) -> (u64, u64) {
        let now = Instant(5_000);
        let clocks = walls.iter().map(|&wall| ClockBounds::read(Timestamp(wall), now, now));
        let time = ClockBounds::agree(clocks.collect()).time_at(Instant(6_000));
        (time.earliest.0, time.latest.0)
    }

    #[test]
    fn two_clocks_outvote_a_wrong_one() {
        assert_eq!(agreed(&[100, 9_999_999, 102]), (103, 103));
        assert_eq!(agreed(&[0, 100, 102]), (101, 101));
    }

    #[test]
    fn two_clocks_that_differ_are_both_kept() {
        assert_eq!(agreed(&[9_999, 100]), (101, 10_000));
    }
}
