//! Decides a vote among the monotonic clocks that has no median, as when one node of three is down.
//!
//! To two nodes, "A has gained" reads the same as "B was paused". The later time would end lifetimes
//! early, and the earlier would show expired keys. So a wide tie leaves the time in doubt, until another
//! node, NTP or an operator decides it. See `journal/no-time-no-service.md`.

use std::time::Duration;

use kore_model::Instant;

use crate::bounds::ClockBounds;
use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Heard, LEAP_MIN, SLACK, millis};

/// Sound monotonic clocks drift apart by less than one part in this many.
const DRIFT_RATIO: u32 = 1000;

/// The two middle clocks of a vote. They are the same unless it is tied.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Middle {
    pub slower: ClockBounds,
    pub faster: ClockBounds,
}

/// What one node has given up in narrow ties, which go to the slower clock.
#[derive(Debug, Default)]
pub(crate) struct Ties {
    /// How far they have set us back, beyond drift. A clock that is paused often and briefly wins each.
    set_back: Duration,
    decided: Instant,
    /// The slower time, while a tie is undecided.
    pub undecided: Option<ClockBounds>,
}

impl Ties {
    /// The time that wins, if one does. `accepted` is that of a node at which an operator has accepted the
    /// clocks, if some voter has yet to hear of that.
    pub fn decide(
        &mut self,
        Middle { slower, faster }: Middle,
        accepted: Option<ClockBounds>,
        ours: &Estimate,
        heard: &Heard,
    ) -> Option<ClockBounds> {
        let drift = (heard.now - std::mem::replace(&mut self.decided, heard.now)) / DRIFT_RATIO;
        self.set_back = self.set_back.saturating_sub(drift);
        let gap = faster.earliest - slower.latest;
        let step = gap.min(ours.elapsed.earliest - slower.latest).saturating_sub(SLACK);
        let winner = if gap <= LEAP_MIN && self.set_back + step <= LEAP_MIN {
            self.set_back += step;
            Some(slower)
        } else {
            // A machine that has booted since is on neither side, so its wall clock is a third clock.
            let own_wall = (ours.source < Source::Own).then(|| heard.own_wall());
            let walls = heard.agreed_walls(true).or(own_wall);
            let time = walls.map(|it| it.shift(-millis(ours.lead) - ours.leaps.set_ms));
            let is_shown = |side| time.is_some_and(|it| it.distance(side) < GAP_MIN.min(gap / 2));
            accepted.or(match (is_shown(slower), is_shown(faster)) {
                (true, false) => Some(slower),
                (false, true) => Some(faster),
                _ => None,
            })
        };
        self.undecided = winner.is_none().then_some(slower);
        winner
    }
}
