//! Lets a node restart while another is down, without letting an old disk pass for a sound one.
//!
//! A node writes a [`Mark`] to its log before each heartbeat, and the heartbeat repeats it. It also
//! tells its peers of every flush, before it acts on it. A peer may vouch for how a run ended only
//! if it
//!
//! 1. heard the node until its process ended, so that what it heard last really was the last, and
//! 2. has watched the node's address ever since, so that no other run came and went unseen.
//!
//! A peer that was cut off, paused or merely behind fails one of these, and says nothing. If the
//! restarted node finds that mark and that flush on its disk, it has forgotten nothing that it
//! acted on, and need not wait for replicas that are away. Of the peers that could vouch, only
//! [one does](super::designation).

use std::time::Duration;

use kore_model::Instant;
use kore_partition::rare;
use serde::{Deserialize, Serialize};

use super::designation::Designation;
use crate::Incarnation;

/// The longest that a witness may look away.
pub(super) const BLINK: Duration = Duration::from_secs(1);
/// A run takes no part until each witness has seen it, or for this long. One that has not seen it
/// by then has looked away for too long to vouch for the run before it.
pub(super) const EXPOSURE: Duration = BLINK.saturating_mul(2);

/// How much a node knows of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Trust {
    None,
    /// A peer has shown that it holds all that the last run acted on.
    Witnessed,
    /// It is new, or an operator answers for it.
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub incarnation: Incarnation,
    pub count: u64,
    /// Every replica was past its probation, so the log up to here is whole.
    pub proven: bool,
    pub(super) designation: Designation,
}

/// "The run before `to` had written `mark`, and acted on nothing after the chunk at `flushed`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Testimony {
    pub to: Incarnation,
    mark: Mark,
    flushed: u64,
}

/// What we could say of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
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
        flushed: u64,
        seen: Instant,
    },
    Vouching(Testimony),
}

impl Mark {
    /// Whether a disk whose last mark is this one holds all that it did at `other`.
    fn reaches(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.count >= other.count
    }
}

impl Testimony {
    /// The last that the witness heard.
    pub fn designation(self) -> Designation {
        self.mark.designation
    }

    /// Whether it speaks for a log whose last mark is `last`, and whose chunks end at `end`.
    pub fn fits(self, last: Mark, end: u64) -> bool {
        last.reaches(self.mark) && end > self.flushed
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

    pub fn see_end(&mut self, run: Incarnation, flushed: u64, now: Instant) {
        *self = match *self {
            Self::Hearing { mark, seen } if mark.incarnation == run && now - seen <= BLINK => {
                Self::Watching { mark, flushed, seen }
            }
            Self::Hearing { mark, .. } if mark.incarnation == run => Self::Ignorant,
            Self::Vouching(testimony) if testimony.to == run => Self::Ignorant,
            other => other,
        };
    }

    /// The news may have waited in our inbox, so it speaks only for the time when we `dialled`.
    pub fn see_nothing_listening(&mut self, dialled: Instant, now: Instant) {
        match self {
            Self::Watching { seen, .. } if now - *seen <= BLINK => *seen = dialled.max(*seen),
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
            Self::Vouching(Testimony { to, mark, .. }) if run == to || run == mark.incarnation => {
                return;
            }
            Self::Watching { mark, flushed, seen } if now - seen <= BLINK => {
                Self::Vouching(Testimony { to: run, mark, flushed })
            }
            _ => Self::Ignorant,
        };
    }

    pub fn testimony(&self) -> Option<Testimony> {
        if let Self::Vouching(testimony) = self { Some(*testimony) } else { None }
    }
}
