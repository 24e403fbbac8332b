//! Remembers our clock after a vote has set it back, in case the majority was paused.
//!
//! Our clock may as well have gained. It counts only if we ran all through its lead, which rules out a
//! jump, and if the other machines' synchronised wall clocks come to agree with it. So neither one fast
//! clock nor a jump of all wall clocks moves the time. See `journal/bugs/bug-3108-paused-majority-sets-the-rest-back.md`.

use std::time::Duration;

use kore_model::Instant;

use crate::bounds::ClockBounds;
use crate::heartbeat::{Estimate, Source};
use crate::ties::WallOffset;
use crate::{GAP_MIN, Heard, Leaps};

/// A longer time between two ticks may be a jump of our clock.
const TICK_MAX: Duration = Duration::from_millis(500);

/// What our own clock has measured beyond the majority's.
#[derive(Debug, Default)]
pub(crate) struct OutvotedClock {
    ticked: Instant,
    /// The time between ticks that may be a jump, and when the last of it ended.
    unticked: (Duration, Instant),
    lost: Option<LostVote>,
}

#[derive(Clone, Copy, Debug)]
struct LostVote {
    elapsed: ClockBounds,
    offset: WallOffset,
    leaps: Leaps,
}

impl OutvotedClock {
    pub fn tick(&mut self, now: Instant) {
        let gap = now - std::mem::replace(&mut self.ticked, now);
        if gap > TICK_MAX {
            self.unticked = (self.unticked.0 + gap, now);
        }
    }

    /// A majority has had our time since this instant.
    pub fn note_agreement(&mut self, agreed: Option<Instant>) {
        if agreed >= Some(self.unticked.1) {
            self.unticked.0 = Duration::ZERO;
        }
    }

    /// Judges a vote from `before`, when the wall clocks had this offset. If they bear our clock out, `voted`
    /// gets its time, and counts as agreed so that every node follows.
    pub fn review(
        &mut self,
        before: &Estimate,
        offset: Option<WallOffset>,
        voted: &mut Estimate,
        heard: &Heard,
    ) {
        let lead = |elapsed: ClockBounds| elapsed.earliest - voted.elapsed.latest;
        if before.source == Source::Own && lead(before.elapsed) > self.unticked.0 + GAP_MIN {
            let new = offset.map(|offset| LostVote {
                elapsed: before.elapsed,
                offset,
                leaps: before.leaps,
            });
            self.lost = self.lost.into_iter().chain(new).max_by_key(|it| it.elapsed.earliest);
        }
        // Once the date has been set to the wall clocks, our time would take it past them.
        let is_unset = |it: Leaps| (it.epoch, it.set_ms) == (voted.leaps.epoch, voted.leaps.set_ms);
        self.lost = self.lost.filter(|it| lead(it.elapsed) > GAP_MIN && is_unset(it.leaps));
        let Some(lost) = self.lost else { return };
        let agreeing = heard.synchronised_peers().filter(|&it| lost.is_shown_by(it)).count();
        if agreeing >= heard.majority().min(heard.peers.len()) && agreeing + 1 >= heard.majority() {
            // The majority may have begun lifetimes by its own time.
            voted.leaps.disputed += lost.elapsed.latest - voted.elapsed.earliest;
            (voted.elapsed, voted.agreed) = (lost.elapsed, lost.elapsed.earliest.at(heard.now));
            self.lost = None;
        }
    }

    /// How far the remembered clock is ahead of this time.
    pub fn lead_over(&self, ours: &Estimate) -> Duration {
        self.lost.map_or(Duration::ZERO, |it| it.elapsed.earliest - ours.elapsed.earliest)
    }

    /// Whether both our clocks say that the time lacks a pause, and the wall clock is synchronised.
    pub fn suspects_a_pause(&self, own_wall: ClockBounds, is_synchronised: bool) -> bool {
        is_synchronised && self.lost.is_some_and(|it| it.is_shown_by(own_wall))
    }
}

impl LostVote {
    fn is_shown_by(self, wall: ClockBounds) -> bool {
        self.offset.time_of(wall).distance(self.elapsed) < GAP_MIN / 2
    }
}
