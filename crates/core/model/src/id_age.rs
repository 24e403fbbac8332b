//! The one rule by which a node judges a chosen ID's age, from a first send by its caller's clock.
//!
//! That clock may go by cluster time or by the wall clocks, so an age has two bounds. A batch runs, and an
//! abort is reported, only if the ID is young by the upper one. It is too old only by the lower one.
//! In between, its age is in doubt, and the caller must ask again.

use std::time::Duration;

use crate::request_id::CLOCK_SKEW_MAX;
use crate::{ClockState, Instant, RequestId, Timestamp};

/// What a node knows of the time that its callers' clocks show.
#[derive(Clone, Copy, Debug)]
pub struct CallersTime {
    /// Cluster time at the instant `read`.
    pub cluster: Timestamp,
    pub read: Instant,
    /// The node's peers have checked that this lacks no pause from before this instant.
    pub checked: Instant,
    pub state: ClockState,
    /// How far most wall clocks are ahead.
    pub walls_ahead: Duration,
    /// A cluster time at which they were not. It is zero if none is known.
    pub followed: Timestamp,
}

/// Whether an ID may have been forgotten since its first send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdAge {
    Young,
    InDoubt,
    TooOld,
}

impl CallersTime {
    pub fn at(self, now: Instant) -> Self {
        Self { cluster: self.cluster + (now - self.read), read: now, ..self }
    }

    /// The most by which the ID can have aged.
    pub fn age_max(&self, sent: Timestamp) -> Duration {
        let by_walls = RequestId::age_by_another_clock(sent, self.cluster + self.walls_ahead);
        match self.state {
            ClockState::Behind => Duration::MAX,
            // An ID ages with cluster time, and a first send from before the clocks jumped is by that too.
            ClockState::Holding if by_walls < Duration::MAX => {
                by_walls.min(self.cluster + 2 * CLOCK_SKEW_MAX - sent.min(self.followed))
            }
            _ => by_walls,
        }
    }

    /// The same, by the clock that makes it less.
    pub fn age_min(&self, sent: Timestamp) -> Duration {
        match self.state {
            // A first send in the future may then be right.
            ClockState::Behind => self.cluster - sent,
            _ => RequestId::age_by_another_clock(sent, self.cluster).min(self.age_max(sent)),
        }
    }

    /// Judges an ID that has an abort. No write depends on that, so it waits for any doubt to end.
    pub fn judge_abort(&self, sent: Timestamp, keep: Duration) -> IdAge {
        let is_in_doubt = self.state == ClockState::Unconfirmed || self.age_max(sent) >= keep;
        IdAge::new(self.age_min(sent) >= keep, is_in_doubt)
    }

    /// Judges an ID that has no outcome. Nothing has cancelled it, so it is too old only once no copy can run.
    pub fn judge_absence(&self, sent: Timestamp, keep: Duration) -> IdAge {
        let is_shown = self.cluster + self.walls_ahead - sent >= keep;
        let is_in_doubt =
            self.state == ClockState::Behind || is_shown && self.age_max(sent) >= keep;
        IdAge::new(self.cluster - sent >= keep, is_in_doubt)
    }
}

impl IdAge {
    fn new(is_too_old: bool, is_in_doubt: bool) -> Self {
        match (is_too_old, is_in_doubt) {
            (true, _) => Self::TooOld,
            (false, true) => Self::InDoubt,
            (false, false) => Self::Young,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const JUMP: Timestamp = Timestamp(1 << 40);

    /// By then, a caller that shares the wall clocks has IDs that are forgotten and look fresh.
    #[test]
    fn jumped_clocks_put_a_fresh_id_in_doubt_only_once_they_have_been_ahead_for_its_time() {
        for (since, expected) in [(HOUR / 4, IdAge::Young), (HOUR / 2, IdAge::InDoubt)] {
            let (cluster, read, state) = (JUMP + since, Instant(0), ClockState::Holding);
            let time = CallersTime {
                cluster,
                read,
                checked: read,
                state,
                walls_ahead: HOUR,
                followed: JUMP,
            };
            assert_eq!(time.judge_abort(cluster, HOUR / 2), expected);
            assert_eq!(time.judge_abort(cluster + HOUR, HOUR / 2), IdAge::Young);
            assert_eq!(time.judge_abort(JUMP, since), IdAge::TooOld);
        }
    }
}
