//! Lets a node restart while another is down, without letting an old disk pass for a sound one.
//!
//! A node writes a [`WalMark`] to its log before each heartbeat, and the heartbeat repeats it. It also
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

/// The longest that an attestor may look away.
pub(super) const WATCH_GAP_MAX: Duration = Duration::from_secs(1);
/// A run takes no part until each attestor has seen it, or for this long. One that has not seen it
/// by then has looked away for too long to vouch for the run before it.
pub(super) const NOTICE_WAIT: Duration = WATCH_GAP_MAX.saturating_mul(2);

/// How much a node knows of its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DiskTrust {
    None,
    /// A peer has shown that it holds all that the last run acted on.
    Attested,
    /// It is new, or an operator answers for it.
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct WalMark {
    pub incarnation: Incarnation,
    pub count: u64,
    /// Every replica was past its probation, so the log up to here is whole.
    pub proven: bool,
    pub(super) designation: Designation,
}

/// "The run before `to` had written `mark`, and acted on nothing after the chunk at `flushed`."
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Attestation {
    pub to: Incarnation,
    mark: WalMark,
    flushed: u64,
}

/// What we could say of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Attestor {
    #[default]
    Unknown,
    /// It was running at `seen`, by our clock.
    Running {
        mark: WalMark,
        seen: Instant,
    },
    /// It has ended, and nothing had taken its place by `seen`.
    Ended {
        mark: WalMark,
        flushed: u64,
        seen: Instant,
    },
    Attesting(Attestation),
}

impl WalMark {
    /// Whether a disk whose last mark is this one holds all that it did at `other`.
    fn reaches(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.count >= other.count
    }
}

impl Attestation {
    /// The last that the attestor heard.
    pub fn designation(self) -> Designation {
        self.mark.designation
    }

    /// Whether it speaks for a log whose last mark is `last`, and whose chunks end at `end`.
    pub fn fits(self, last: WalMark, end: u64) -> bool {
        last.reaches(self.mark) && end > self.flushed
    }
}

impl Attestor {
    /// `sent_after` is a time of ours that the heartbeat is known to follow.
    pub fn hear(&mut self, mark: WalMark, sent_after: Option<Instant>, now: Instant) {
        self.note_incarnation(mark.incarnation, now);
        *self = match (*self, sent_after) {
            (Self::Running { mark: last, .. }, _) if last.reaches(mark) => return,
            (Self::Ended { mark: last, .. }, _) if last.reaches(mark) => return,
            // A later mark has turned up, so we had not heard the run to its end after all.
            (Self::Ended { .. }, _) => Self::Unknown,
            (Self::Attesting(said), _) if said.mark.reaches(mark) => return,
            (Self::Attesting(said), _) if said.to != mark.incarnation => Self::Unknown,
            (Self::Attesting(_), _) if !mark.proven => return,
            (_, Some(seen)) if mark.proven => Self::Running { mark, seen },
            _ => Self::Unknown,
        };
    }

    pub fn note_end(&mut self, incarnation: Incarnation, flushed: u64, now: Instant) {
        *self = match *self {
            Self::Running { mark, seen }
                if mark.incarnation == incarnation && now - seen <= WATCH_GAP_MAX =>
            {
                Self::Ended { mark, flushed, seen }
            }
            Self::Running { mark, .. } if mark.incarnation == incarnation => Self::Unknown,
            Self::Attesting(attestation) if attestation.to == incarnation => Self::Unknown,
            other => other,
        };
    }

    /// The news may have waited in our inbox, so it speaks only for the time when we `dialled`.
    pub fn note_refused(&mut self, dialled: Instant, now: Instant) {
        match self {
            Self::Ended { seen, .. } if now - *seen <= WATCH_GAP_MAX => *seen = dialled.max(*seen),
            Self::Ended { .. } => {
                rare!("an attestor stopped watching for too long");
                *self = Self::Unknown;
            }
            _ => {}
        }
    }

    /// Any sign of a run of the peer.
    pub fn note_incarnation(&mut self, incarnation: Incarnation, now: Instant) {
        *self = match *self {
            Self::Running { mark, .. } | Self::Ended { mark, .. }
                if mark.incarnation == incarnation =>
            {
                return;
            }
            Self::Attesting(Attestation { to, mark, .. })
                if incarnation == to || incarnation == mark.incarnation =>
            {
                return;
            }
            Self::Ended { mark, flushed, seen } if now - seen <= WATCH_GAP_MAX => {
                Self::Attesting(Attestation { to: incarnation, mark, flushed })
            }
            _ => Self::Unknown,
        };
    }

    pub fn attestation(&self) -> Option<Attestation> {
        if let Self::Attesting(attestation) = self { Some(*attestation) } else { None }
    }
}
