//! The two commands by which a log follows cluster time, and what they do to its lifetimes.

use std::cmp::min_by_key;
use std::time::Duration;

use kore_model::{Timestamp, Version};
use serde::{Deserialize, Serialize};

use crate::{
    GAP_MIN, LEAP_MIN, LateRows, Leaps, StopLength, TimeBasis, TimeBounds, TimeDoubt, millis, span,
};

/// Says that the log's time goes further than a replica has measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leap {
    /// The entry's time. Unlike that in its header, it counts even if it is earlier than the log's.
    pub time: TimeBounds,
    pub(crate) leaps: Leaps,
    /// Only old logs have one: see [`TimeDoubt`].
    pub(crate) stop: Option<StopLength>,
    /// How far `time` is past the log's time plus what a replica has measured since.
    pub unmeasured_ms: i64,
    /// The elapsed time at which the leader's node last went on from a saved time.
    pub(crate) stopped: Timestamp,
    pub(crate) keys: UnconfirmedKeys,
    /// See [`Starts::are_later_than`].
    pub(crate) is_disputed: bool,
}

/// What a [`Leap`] does to the keys that may have been stamped by a time that lacked a part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum UnconfirmedKeys {
    /// Their expiries move by that part.
    Moved,
    /// They age by it, unless the leap is disputed. That can end one early, and only old logs have it.
    Aged,
    /// Their expiries stay, and their deletions are delayed by it.
    Delayed,
    /// The log has had no time yet, so no lifetime has begun.
    Absent,
    /// As `Moved`, where a doubt ends. Only so much of that part is known to have been the stop.
    MovedPastStop(Duration),
}

/// Says that a majority of the nodes has agreed with the times at which some lifetimes began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirm {
    /// They are so many of the log's first lifetimes, and have the rows up to this version.
    pub(crate) starts: u64,
    version: Version,
    /// No later lifetime began before this elapsed time.
    elapsed: Timestamp,
    /// No later event has an earlier date.
    pub event_date: Timestamp,
}

/// Counts the lifetimes that have begun in a log: of rows, request IDs and events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Starts {
    count: u64,
    confirmed: Confirm,
    /// The elapsed time at which the log first heard of the last stop.
    doubted: Timestamp,
    /// The log's elapsed time when the last lifetimes to be confirmed had begun.
    agreed: Timestamp,
}

/// How far a [`Leap`] moves the ends of lifetimes.
#[derive(Clone, Copy, Debug)]
pub struct Moves {
    /// The part of the leap that is no time at all. Every lifetime moves by it.
    pub set_ms: i64,
    /// The move for request IDs, producers' rows and events, which no stop ages.
    pub irreplaceable_ms: i64,
    /// The rest of the leap: a stop that is believed, and time that only the nodes have measured.
    believed_ms: i64,
    unchecked_ms: i64,
    /// That time again, if it delays deletions and moves no key.
    delay_ms: i64,
    confirmed: Version,
    doubt: Option<TimeDoubt>,
}

impl Starts {
    /// For a log that has had no [`Leap`]. Earlier releases confirmed its rows in their own way.
    pub fn new(version: Version) -> Self {
        Self { count: 1, confirmed: Confirm { version, ..Confirm::default() }, ..Self::default() }
    }

    pub fn is_confirmed(&self) -> bool {
        self.count == self.confirmed.starts
    }

    /// For a log with the lifetimes of both. It confirms none that either has yet to confirm.
    pub fn merge(self, other: Self) -> Self {
        let mut merged = min_by_key(self, other, |it| (it.is_confirmed(), it.confirmed.version));
        let since = self.unconfirmed_since().min(other.unconfirmed_since());
        merged.confirmed.elapsed = merged.confirmed.elapsed.min(since);
        let (doubted, agreed) = (self.doubted.max(other.doubted), self.agreed.max(other.agreed));
        Self { doubted, agreed, ..merged }
    }

    pub fn note(&mut self, basis: &TimeBasis, time: Timestamp) {
        if self.is_confirmed() {
            self.confirmed.elapsed = basis.elapsed(time);
        }
        self.count += 1;
    }

    /// The command that would confirm every lifetime so far, if any is unconfirmed.
    pub fn to_confirm(
        &self,
        basis: &TimeBasis,
        version: Version,
        time: Timestamp,
        event_date: Timestamp,
    ) -> Option<Confirm> {
        let elapsed = basis.elapsed(time);
        (!self.is_confirmed()).then_some(Confirm {
            starts: self.count,
            version,
            elapsed,
            event_date,
        })
    }

    pub fn confirm(&mut self, confirm: Confirm) {
        if (self.confirmed.starts + 1..=self.count).contains(&confirm.starts) {
            (self.confirmed, self.agreed) = (confirm, confirm.elapsed);
        }
    }

    /// Whether a majority may have confirmed lifetimes without a node that last `agreed` with one then. That
    /// majority may have been paused, and may have yet to hear that node, and to dispute its time.
    pub(crate) fn are_later_than(&self, agreed: Timestamp) -> bool {
        self.agreed > agreed
    }

    pub(crate) fn unconfirmed_since(&self) -> Timestamp {
        if self.is_confirmed() { Timestamp(u64::MAX) } else { self.confirmed.elapsed }
    }
}

impl Leap {
    /// For each of these logs, the leap to the latest time and leaps that any of them has. It is `None`
    /// if one is in doubt.
    pub fn to_latest(logs: &[(TimeBasis, TimeBounds)]) -> Option<Vec<Self>> {
        let leaps = logs.iter().map(|(basis, _)| basis.leaps()).reduce(Leaps::merge)?;
        let highest = |bound: fn(&TimeBounds) -> Timestamp| {
            logs.iter().map(|(basis, time)| basis.elapsed(bound(time)).moved(leaps.set_ms)).max()
        };
        let (earliest, latest) = (highest(|it| it.earliest)?, highest(|it| it.latest)?);
        let leap = |(basis, from): &(TimeBasis, TimeBounds)| {
            let is_brief = latest.moved(-leaps.set_ms) - basis.elapsed(from.latest) <= GAP_MIN;
            basis.doubt.is_none().then(|| Self {
                time: TimeBounds { earliest, latest },
                leaps,
                stop: None,
                unmeasured_ms: millis(latest - from.latest) - millis(from.latest - latest),
                stopped: Timestamp(0),
                keys: if is_brief { UnconfirmedKeys::Delayed } else { UnconfirmedKeys::Moved },
                is_disputed: false,
            })
        };
        logs.iter().map(leap).collect()
    }

    /// The basis of a log that has named none before this leap.
    pub fn first_basis(&self) -> TimeBasis {
        TimeBasis { leaps_ms: self.leaps.unlogged_ms, ..TimeBasis::default() }
    }

    /// Applies the leap to a log whose last row has `version`.
    pub fn apply(self, basis: &mut TimeBasis, starts: &mut Starts, version: Version) -> Moves {
        let (old, doubt) = (basis.leaps(), basis.doubt);
        let set_ms = self.leaps.set_ms.saturating_sub(old.set_ms);
        let passed_ms = self.unmeasured_ms.saturating_sub(set_ms).max(0);
        let believed_ms = millis(self.leaps.believed.saturating_sub(old.believed)).min(passed_ms);
        let is_disputed = self.is_disputed || self.leaps.disputed > old.disputed;
        if self.keys == UnconfirmedKeys::Absent {
            starts.confirmed.starts = starts.count;
        } else if is_disputed {
            (starts.count, starts.confirmed) = (starts.count + 1, Confirm::default());
        } else if starts.is_confirmed() {
            starts.confirmed.version = version;
        }
        // Lifetimes that are unconfirmed may have begun by a time that lacked all of this.
        let unchecked_ms = if starts.is_confirmed() { 0 } else { passed_ms - believed_ms };
        let irreplaceable_ms = set_ms.saturating_add(believed_ms + unchecked_ms);
        let (unchecked_ms, delay_ms) = match self.keys {
            UnconfirmedKeys::Delayed => (0, unchecked_ms),
            UnconfirmedKeys::Absent => (0, 0),
            UnconfirmedKeys::Aged if !is_disputed => (0, 0),
            UnconfirmedKeys::Aged | UnconfirmedKeys::Moved | UnconfirmedKeys::MovedPastStop(_) => {
                (unchecked_ms, 0)
            }
        };
        let confirmed = starts.confirmed.version;

        let mut late = Vec::from_iter(basis.late.iter());
        let (mut unplaced_ms, mut walls_ahead) = (unchecked_ms, Duration::ZERO);
        // A node saves its time at each heartbeat, so the log's can be a little later.
        let is_new_stop = doubt.is_none() || self.stopped + 2 * LEAP_MIN > starts.doubted;
        if let Some(TimeDoubt { since, stop }) = doubt {
            // The rows from after one stop are late by a second: by all that the clocks show beyond the first.
            let shown_ms = self.stop.map_or(passed_ms, |stop| millis(stop.min));
            let by_ms = shown_ms.saturating_sub(millis(stop.min));
            let earlier = late.pop_if(|it| it.after <= since && since < it.through);
            let mut range = earlier.unwrap_or(LateRows { after: since, through: since, by_ms: 0 });
            range.by_ms = range.by_ms.saturating_add(by_ms);
            late.push(if is_new_stop { LateRows { through: version, ..range } } else { range });
            if self.stop.is_none() && confirmed >= since && !is_disputed {
                let known = match self.keys {
                    UnconfirmedKeys::MovedPastStop(known) => known,
                    _ => stop.max,
                };
                unplaced_ms = unplaced_ms.saturating_sub(millis(known));
            } else if let Some(new) = self.stop {
                let jump_ms =
                    if is_new_stop { 0 } else { millis(new.shown()) - millis(stop.shown()) };
                walls_ahead = span(millis(basis.walls_ahead).saturating_add(jump_ms));
            }
        }
        if is_new_stop {
            starts.doubted = self.time.earliest.moved(-self.leaps.set_ms);
        }
        if unplaced_ms > millis(GAP_MIN) {
            late.push(LateRows { after: confirmed, through: version, by_ms: unplaced_ms });
        }
        *basis = TimeBasis {
            epoch: self.leaps.epoch,
            leaps_ms: self.leaps.total_ms(),
            over_stops: self.leaps.believed,
            over_pauses: self.leaps.disputed,
            walls_ahead,
            doubt: self
                .stop
                .map(|stop| TimeDoubt { since: doubt.map_or(version, |it| it.since), stop }),
            late: late.into_iter().collect(),
        };
        Moves { set_ms, irreplaceable_ms, believed_ms, unchecked_ms, delay_ms, confirmed, doubt }
    }
}

impl Moves {
    /// The version after which rows are deleted later, and by how much, if any are.
    pub(crate) fn delay(&self) -> Option<(Version, Duration)> {
        (self.delay_ms > 0).then(|| (self.confirmed, span(self.delay_ms)))
    }

    /// The move for the user's row with this version.
    pub fn of_row(&self, version: Version) -> i64 {
        let stop = self.doubt.map(|doubt| (doubt.since, doubt.is_older(version)));
        // A counter's lifetime may be much older than its version.
        let began_by = stop.filter(|it| it.1).map_or(version, |(since, _)| since.min(version));
        let believed_ms = if stop.is_none_or(|it| it.1) { 0 } else { self.believed_ms };
        let unchecked_ms = if began_by <= self.confirmed { 0 } else { self.unchecked_ms };
        self.set_ms.saturating_add(believed_ms + unchecked_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Timestamp = Timestamp(1 << 40);
    const LEAP_MS: i64 = 30_000;
    const CONFIRMED: Version = Version(2);
    const UNCONFIRMED: Version = Version(4);

    fn unmeasured(gap: Duration) -> Leap {
        Leap {
            time: TimeBounds { earliest: NOW, latest: NOW },
            leaps: Leaps::default(),
            stop: None,
            unmeasured_ms: millis(gap),
            stopped: Timestamp(0),
            keys: UnconfirmedKeys::Moved,
            is_disputed: false,
        }
    }

    fn leap(keys: UnconfirmedKeys) -> (TimeBasis, Moves) {
        let leap = Leap { keys, ..unmeasured(span(LEAP_MS)) };
        let mut basis = TimeBasis::default();
        let moves = leap.apply(&mut basis, &mut Starts::new(CONFIRMED), UNCONFIRMED);
        (basis, moves)
    }

    #[test]
    fn a_key_that_is_moved_past_a_pause_may_have_expired_in_it() {
        let (basis, moves) = leap(UnconfirmedKeys::Moved);
        assert_eq!([CONFIRMED, UNCONFIRMED].map(|it| moves.of_row(it)), [0, LEAP_MS]);
        let latest = [CONFIRMED, UNCONFIRMED].map(|it| basis.latest_for(it, NOW));
        assert_eq!(latest, [NOW, NOW.moved(LEAP_MS)]);
    }

    const STOP: Duration = Duration::from_secs(60);
    /// The last rows from before an old log's stop, and from its doubt.
    const BEFORE: Version = Version(4);
    const DURING: Version = Version(8);

    /// The log of an earlier release, which has served while a [`STOP`] was in doubt.
    fn log_in_doubt() -> (TimeBasis, Starts) {
        let (mut basis, mut starts) = (TimeBasis::default(), Starts::new(BEFORE));
        let stop = Some(StopLength { min: STOP, max: STOP });
        Leap { stop, ..unmeasured(Duration::ZERO) }.apply(&mut basis, &mut starts, BEFORE);
        (basis, starts)
    }

    #[test]
    fn an_old_logs_stop_ages_only_the_rows_from_before_it() {
        let ((mut basis, mut starts), added_to) = (log_in_doubt(), Version(DURING.0 + 1));
        let latest = [BEFORE, DURING, added_to].map(|it| basis.latest_for(it, NOW));
        assert_eq!(latest, [NOW + STOP, NOW, NOW + STOP]);
        let leaps = Leaps { believed: STOP, ..Leaps::default() };
        let moves = Leap { leaps, ..unmeasured(STOP) }.apply(&mut basis, &mut starts, added_to);
        assert_eq!([BEFORE, DURING, added_to].map(|it| moves.of_row(it)), [0, millis(STOP), 0]);
        assert!(basis.doubt.is_none());
    }

    #[test]
    fn an_old_logs_second_stop_leaves_the_rows_of_its_first_doubt_late() {
        let (mut basis, mut starts) = log_in_doubt();
        let stop = Some(StopLength { min: 3 * STOP, max: 3 * STOP });
        let second = Leap { stop, stopped: NOW + STOP, ..unmeasured(Duration::ZERO) };
        second.apply(&mut basis, &mut starts, DURING);
        assert_eq!(basis.latest_for(DURING, NOW), NOW + 2 * STOP);
    }

    /// The wall clocks showed only half of that time at first.
    #[test]
    fn a_pause_in_an_old_logs_doubt_does_not_pass_for_the_stop() {
        let (mut basis, mut starts) = log_in_doubt();
        let keys = UnconfirmedKeys::MovedPastStop(STOP / 2);
        Leap { keys, ..unmeasured(STOP) }.apply(&mut basis, &mut starts, DURING);
        assert_eq!(basis.latest_for(DURING, NOW), NOW + STOP / 2);
    }

    #[test]
    fn a_delayed_key_keeps_its_expiry_and_is_only_deleted_later() {
        let (_, moves) = leap(UnconfirmedKeys::Delayed);
        assert_eq!(moves.of_row(UNCONFIRMED), 0);
        assert_eq!(moves.delay(), Some((CONFIRMED, span(LEAP_MS))));
    }
}
