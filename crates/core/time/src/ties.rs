//! Decides a vote among the monotonic clocks that has no median, as when one node of three is down.
//!
//! To two nodes, "A has gained" reads the same as "B was paused". The later time would end lifetimes
//! early, and the earlier would show expired keys. So a wide tie leaves the time in doubt, until another
//! node, NTP or an operator decides it. The wall clocks can tell a node to give way, but never that it has
//! won: the other side may read them otherwise. See `journal/no-time-no-service.md`.

use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

use crate::bounds::{ClockBounds, ClockReading};
use crate::heartbeat::{Estimate, Source};
use crate::{GAP_MIN, Heard, LEAP_MIN, PAUSE_MIN, SLACK, millis};

/// Sound monotonic clocks drift apart by less than one part in this many.
const DRIFT_RATIO: u32 = 1000;

/// The two middle clocks of a vote. They are the same unless it is tied.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Middle {
    pub slower: ClockBounds,
    pub faster: ClockBounds,
}

/// How far the wall clocks are ahead of an elapsed time. A leap to them does not change it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WallOffset {
    epoch: u64,
    ms: i64,
}

impl WallOffset {
    pub(crate) fn of(ours: &Estimate) -> Self {
        Self { epoch: ours.leaps.epoch, ms: millis(ours.lead) + ours.leaps.set_ms }
    }

    /// The same, if the wall clocks may be behind.
    pub(crate) fn measure(ours: &Estimate, walls: ClockBounds) -> Self {
        Self {
            ms: Self::of(ours).ms - millis(ours.date().earliest - walls.latest),
            ..Self::of(ours)
        }
    }

    pub(crate) fn is_of(self, epoch: u64) -> bool {
        self.epoch == epoch
    }

    /// The elapsed time that these wall clocks show.
    pub(crate) fn time_of(self, walls: ClockBounds) -> ClockBounds {
        walls.shift(-self.ms)
    }

    fn is_near(self, other: Self) -> bool {
        self.epoch == other.epoch && (self.ms - other.ms).abs() <= millis(PAUSE_MIN)
    }
}

/// What one node has given up in narrow ties, which go to the slower clock, and how it judges wide ones.
#[derive(Debug, Default)]
pub(crate) struct Ties {
    /// How far they have set us back, beyond drift. A clock that is paused often and briefly wins each.
    set_back: Duration,
    decided: Instant,
    /// The slower time, until one side of a tie has given way.
    pub undecided: Option<ClockBounds>,
    /// The offset that we measure, and since when. It may be our own pause or jump.
    measured: Option<(WallOffset, Instant)>,
    /// The last after which a majority still had our time, or else the first of its epoch.
    pub confirmed: Option<WallOffset>,
    /// The time of a majority that is behind us, and has gone on by nodes that we do not hear.
    pub rival: Option<ClockReading>,
}

impl Ties {
    pub fn restore(confirmed: Option<WallOffset>) -> Self {
        Self { confirmed, ..Self::default() }
    }

    /// `offset` has just been measured. A majority has had our time since `agreed`.
    pub fn note_offset(
        &mut self,
        offset: Option<WallOffset>,
        agreed: Option<Instant>,
        now: Instant,
    ) {
        self.measured = offset
            .map(|new| self.measured.filter(|(old, _)| old.is_near(new)).unwrap_or((new, now)));
        if let Some((offset, since)) = self.measured
            && (Some(since) < agreed || self.confirmed.is_none_or(|it| it.epoch != offset.epoch))
        {
            self.confirmed = Some(offset);
        }
    }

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
            // Both sides go by the offset that a majority has had last. By their own, each could win.
            let offsets = heard.offsets(ours, self.confirmed);
            let offsets = offsets.filter_map(|(time, it)| Some((time.agreed.moved(it?.ms), it?)));
            let offset = offsets.max_by_key(|it| it.0).map_or(WallOffset::of(ours), |it| it.1);
            let time = walls.map(|it| offset.time_of(it));
            let is_shown = |side| time.is_some_and(|it| it.distance(side) < GAP_MIN.min(gap / 2));
            // That majority would outvote us if we heard it, and it never gives way.
            let has_majority = |it| slower.distance(ClockBounds::exactly(it)) < gap / 2;
            accepted.or(self.rival.is_some_and(has_majority).then_some(slower)).or(
                match (is_shown(slower), is_shown(faster)) {
                    (true, false) => Some(slower),
                    (false, true) => Some(faster),
                    _ => None,
                },
            )
        };
        let is_ours = |side| ours.source >= Source::Copy && ours.elapsed.distance(side) < gap / 2;
        let awaits_the_loser = gap > LEAP_MIN && accepted.is_none() && winner.is_some_and(is_ours);
        self.undecided = (winner.is_none() || awaits_the_loser).then_some(slower);
        winner
    }
}
