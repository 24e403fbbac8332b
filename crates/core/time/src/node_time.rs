//! What a node's system worker tells its shards of the time.

use std::time::Duration;

use kore_model::{Instant, TimeOrigin, Timestamp};

use crate::bounds::{ClockBounds, ClockReading};
use crate::heartbeat::{Estimate, Source};
use crate::{FollowerTime, HEARING_TIME, LEAP_MIN, Leaps, TOLERANCE, TimeBounds};

/// Nodes have saved the lead of their wall clocks by this long after a jump. If a stop came first, the
/// jump would count as a part of it.
const SAVE_TIME: Duration = Duration::from_millis(300);

/// Cluster time, as one node has it.
#[derive(Clone, Copy, Debug)]
pub struct NodeTime {
    pub(crate) ours: Estimate,
    /// The vote of the wall clocks, which clients are likely to share even when it is wrong.
    pub(crate) walls: ClockBounds,
    /// Whether this time has ceased to be known.
    pub(crate) is_in_doubt: bool,
    /// Whether some node has run through what seems to be a pause of the majority.
    pub(crate) may_lack_a_pause: bool,
    /// Our elapsed time has had no leap since it was this.
    pub(crate) steady_since: Timestamp,
    /// It was this when it last made up for a pause.
    pub(crate) woke: Timestamp,
    /// Whether nodes that we have not agreed with may have kept a later time.
    pub(crate) is_apart: bool,
    /// Each peer that we hear has told us its time since this instant.
    pub(crate) heard_since: Instant,
    /// The same, for the last vote in which some peer knew the time.
    pub(crate) voted_since: Instant,
    /// Our own wall clock, whether it is synchronised, and when it last showed a sign of a pause.
    pub(crate) own_wall: ClockReading,
    pub(crate) is_synchronised: bool,
    pub(crate) jumped: Option<Instant>,
}

impl NodeTime {
    /// The time of a node whose clocks are all that there is.
    pub fn of_wall(wall: Timestamp, now: Instant) -> Self {
        let own_wall = ClockReading::new(wall, now);
        let walls = ClockBounds::exactly(own_wall);
        let ours = Estimate::new(walls, Source::Own);
        Self {
            ours,
            walls,
            is_in_doubt: false,
            may_lack_a_pause: false,
            steady_since: wall,
            woke: Timestamp::default(),
            is_apart: false,
            heard_since: now,
            voted_since: now,
            own_wall,
            is_synchronised: false,
            jumped: None,
        }
    }

    pub fn at(&self, now: Instant) -> TimeBounds {
        self.ours.date().at(now)
    }

    pub fn leaps(&self) -> Leaps {
        self.ours.leaps
    }

    /// Whether this time has ceased to be known. No request may be served by it, and no entry stamped.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether cluster time is known, the wall clocks are near it, and no node suspects a pause.
    pub fn is_following(&self) -> bool {
        !self.is_in_doubt
            && !self.may_lack_a_pause
            && self.ours.date().distance(self.walls) <= TOLERANCE
    }

    /// The time by which new request IDs are to be dated, so that no partition finds them too old.
    pub fn id_time(&self, now: Instant) -> Timestamp {
        self.at(now).earliest.max(self.ours.leaps.until)
    }

    /// The latest time that a client's correct clock may show. The nodes' wall clocks count even
    /// while cluster time disagrees with them, because they may be the ones that are right.
    pub fn latest_client_time(&self, now: Instant) -> Timestamp {
        self.ours.date().later(self.walls).latest.at(now).max(self.id_time(now))
    }

    /// What a backup must keep, for a restored cluster to go on with this time.
    pub fn origin(&self, now: Instant) -> TimeOrigin {
        let Estimate { leaps, lead, was_synchronised, .. } = self.ours;
        let behind = if lead > TOLERANCE || was_synchronised && !self.may_lack_a_pause {
            lead
        } else if self.may_lack_a_pause {
            TimeOrigin::IN_DOUBT
        } else {
            TimeOrigin::UNSYNCHRONISED
        };
        let (epoch, reached) = (leaps.epoch, self.at(now).earliest);
        TimeOrigin { epoch, skipped: leaps.skipped(), leaps: leaps.sums(), reached, behind }
    }

    pub fn for_leader(&self, now: Instant) -> FollowerTime {
        FollowerTime {
            elapsed: self.ours.elapsed.earliest.at(now),
            steady_since: self.steady_since,
            woke: self.woke,
            is_apart: self.is_apart,
            disputed: self.ours.leaps.disputed,
            is_in_doubt: self.is_in_doubt(),
        }
    }

    /// Whether our time may be wrong because of a pause or a jump before `since`, by a follower's answer
    /// since then. Once heartbeats have been exchanged too, their vote stands, so a follower whose
    /// time is wrong holds nothing up for long.
    pub fn may_be_wrong(&self, theirs: Option<FollowerTime>, since: Instant, now: Instant) -> bool {
        let objects = |it: FollowerTime| {
            self.is_behind(it, now)
                || self.is_ahead(it, since)
                || it.is_in_doubt && !self.is_in_doubt()
        };
        self.voted_since < since && theirs.is_none_or(objects)
    }

    pub(crate) fn is_behind(&self, theirs: FollowerTime, now: Instant) -> bool {
        theirs.elapsed - self.ours.elapsed.latest.at(now) > LEAP_MIN
    }

    pub(crate) fn is_ahead(&self, theirs: FollowerTime, asked: Instant) -> bool {
        self.ours.elapsed.earliest.at(asked) - theirs.elapsed > LEAP_MIN
    }

    /// Whether our wall clock has since been put forward or been found wrong, as after a suspension.
    pub(crate) fn shows_a_pause(&self, wall: (Timestamp, bool), now: Instant) -> bool {
        ClockReading::new(wall.0, now) - self.own_wall > LEAP_MIN || self.is_synchronised && !wall.1
    }

    /// Whether our wall clock, which is synchronised or not, has shown a pause, and our neighbours
    /// have yet to say if that time had passed by `since`. Those that stay silent are not awaited for long.
    pub fn may_have_woken(&self, since: Instant, wall: (Timestamp, bool), now: Instant) -> bool {
        let jumped = if self.shows_a_pause(wall, now) { Some(now) } else { self.jumped };
        jumped.is_some_and(|jumped| self.heard_since < jumped.min(since) + SAVE_TIME)
            && now - self.heard_since < HEARING_TIME
    }

    /// The stopwatch, as far as a majority of the nodes has come, if they have lately agreed. Our own
    /// may be ahead while we are cut off, and a majority may yet set it back.
    pub fn agreed_age(&self, now: Instant) -> Option<Timestamp> {
        let Estimate { agreed, leaps, elapsed, .. } = self.ours;
        // The vote may have set us back since, to the time of machines that were paused.
        let elapsed = elapsed.earliest.at(now);
        (elapsed - agreed < HEARING_TIME)
            .then(|| agreed.min(elapsed).moved(leaps.set_ms - leaps.total_ms()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a power cut, a pause that nobody had saved would count as part of the stop.
    #[test]
    fn a_node_that_woke_waits_until_its_neighbours_can_have_saved_the_jump() {
        let (wall, jumped) = (Timestamp(1 << 40), Instant::default() + HEARING_TIME);
        for (later, waits) in [(SAVE_TIME / 2, true), (SAVE_TIME, false)] {
            let now = jumped + later;
            let node =
                NodeTime { jumped: Some(jumped), heard_since: now, ..NodeTime::of_wall(wall, now) };
            assert_eq!(node.may_have_woken(now, (wall, false), now), waits);
        }
    }
}
