//! Lets a node restart while another is down, without letting an old disk pass for a sound one.
//!
//! A node writes a [`Mark`] to its log before each heartbeat, and the heartbeat repeats it. A
//! peer may vouch for the last mark only if it
//!
//! 1. heard the node until its process ended, so that the mark really was the last, and
//! 2. has watched the node's address ever since, so that no other run came and went unseen.
//!
//! A peer that was cut off, paused or merely behind fails one of these, and says nothing. If the
//! restarted node finds the mark on its disk, it has forgotten nothing from before that heartbeat.
//! A copy of the disk made after it cannot be told from the real thing.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::rare;
use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// The longest that a witness may look away.
pub(super) const BLINK: Duration = Duration::from_secs(1);
/// A run waits this long before it acts on testimony. So every other witness has by then either
/// seen it, or looked away for too long to vouch for the run before it.
pub(super) const EXPOSURE: Duration = BLINK.saturating_mul(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub incarnation: Incarnation,
    pub count: u64,
    /// Every replica was past its probation, so the log up to here is whole.
    pub proven: bool,
}

/// "The run before `to` ended at `mark`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Testimony {
    pub to: Incarnation,
    pub mark: Mark,
}

/// What we could say of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Witness {
    #[default]
    Ignorant,
    /// It was running at `seen`, by our clock.
    Hearing {
        mark: Mark,
        seen: Instant,
    },
    /// It has ended, and nothing had taken its place by `seen`.
    Watching {
        mark: Mark,
        seen: Instant,
    },
    Vouching(Testimony),
}

impl Mark {
    /// Whether a disk whose last mark is this one holds all that it did at `other`.
    pub(super) fn reaches(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.count >= other.count
    }
}

impl Witness {
    /// `sent_after` is a time of ours that the heartbeat is known to follow.
    pub fn hear(&mut self, mark: Mark, sent_after: Option<Instant>, now: Instant) {
        self.meet(mark.incarnation, now);
        *self = match (*self, sent_after) {
            (Self::Hearing { mark: last, .. }, _) if last.reaches(mark) => return,
            (Self::Watching { mark: last, .. }, _) if last.reaches(mark) => return,
            // A later mark has turned up, so we had not heard the run to its end after all.
            (Self::Watching { .. }, _) => Self::Ignorant,
            (Self::Vouching(said), _) if said.mark.reaches(mark) => return,
            (Self::Vouching(said), _) if said.to != mark.incarnation => Self::Ignorant,
            (Self::Vouching(_), _) if !mark.proven => return,
            (_, Some(seen)) if mark.proven => Self::Hearing { mark, seen },
            _ => Self::Ignorant,
        };
    }

    pub fn see_end(&mut self, incarnation: Incarnation, now: Instant) {
        *self = match *self {
            Self::Hearing { mark, seen } if mark.incarnation == incarnation => {
                if now - seen <= BLINK { Self::Watching { mark, seen } } else { Self::Ignorant }
            }
            Self::Vouching(testimony) if testimony.to == incarnation => Self::Ignorant,
            other => other,
        };
    }

    pub fn see_nothing_listening(&mut self, now: Instant) {
        match *self {
            Self::Watching { mark, seen } if now - seen <= BLINK => {
                *self = Self::Watching { mark, seen: now };
            }
            Self::Watching { .. } => {
                rare!("a witness looked away");
                *self = Self::Ignorant;
            }
            _ => {}
        }
    }

    /// Any sign of a run of the peer.
    pub fn meet(&mut self, run: Incarnation, now: Instant) {
        *self = match *self {
            Self::Hearing { mark, .. } | Self::Watching { mark, .. } if mark.incarnation == run => {
                return;
            }
            Self::Vouching(Testimony { to, mark }) if run == to || run == mark.incarnation => {
                return;
            }
            Self::Watching { mark, seen } if now - seen <= BLINK => {
                Self::Vouching(Testimony { to: run, mark })
            }
            _ => Self::Ignorant,
        };
    }

    pub fn testimony(&self) -> Option<Testimony> {
        if let Self::Vouching(testimony) = self { Some(*testimony) } else { None }
    }
}
