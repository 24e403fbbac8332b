//! Attestation lets a node restart while another is down, without letting an old copy of its disk
//! pass for the current one.
//!
//! A node writes a [`WalMark`] before each heartbeat, and the heartbeat repeats it. The node also
//! tells its peers of every flush, before it acts on that flush. A peer, the *attestor*, may attest
//! how an incarnation ended only if it
//!
//! 1. heard the node until its process ended, so that the last mark that it heard really was the
//!    last, and
//! 2. has watched the node's address ever since, so that no other incarnation came and went unseen.
//!
//! A peer that was cut off, paused or merely behind fails one of these, and says nothing. If the
//! restarted node finds the attested mark and flush on its disk, it has lost nothing that it acted
//! on. Its replicas on probation then need not wait for peers that are down. Of the peers that
//! could attest, only [one does](super::designation).
//!
//! See `journal/old-disks.md`.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::rare;
use serde::{Deserialize, Serialize};

use super::designation::Designation;
use crate::{Incarnation, WalPosition};

/// The longest gap that an attestor may leave in its watch of a peer's address.
pub(super) const WATCH_GAP_MAX: Duration = Duration::from_secs(1);
/// A new incarnation takes no part until each attestor has noticed it, or for this long. An
/// attestor that has not noticed it by then has too long a gap in its watch to attest the previous
/// incarnation.
pub(super) const NOTICE_WAIT: Duration = WATCH_GAP_MAX.saturating_mul(2);

/// How sure a node is that its disk has lost nothing, least sure first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum DiskTrust {
    /// The disk may be an old copy.
    None,
    /// A peer has attested that the disk holds all that the last incarnation acted on.
    Attested,
    /// The disk is new, or an operator has declared that it is to be trusted.
    Full,
}

/// A numbered WAL record that a node writes before each heartbeat. By it, a peer can say how far
/// the node's WAL had got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct WalMark {
    pub incarnation: Incarnation,
    /// The mark's number within the incarnation.
    pub count: u64,
    /// Whether every replica was past probation, so that the WAL up to here is complete.
    pub proven: bool,
    /// The peers that may attest this incarnation's end.
    pub(super) designation: Designation,
}

/// States that the incarnation before `to` had written `mark`, and acted on nothing after the chunk
/// at `flushed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Attestation {
    pub to: Incarnation,
    mark: WalMark,
    flushed: WalPosition,
}

/// This node's state as an attestor of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Attestor {
    /// We can attest nothing.
    #[default]
    Unknown,
    /// The peer was running at `seen`, by our clock.
    Running { mark: WalMark, seen: Instant },
    /// Its process has ended, and no other had taken its place by `seen`.
    Ended { mark: WalMark, flushed: WalPosition, seen: Instant },
    /// We have met its next incarnation, without a gap in our watch.
    Attesting(Attestation),
}

impl WalMark {
    /// Whether a disk whose last mark is this one holds all that it did at `other`.
    fn reaches(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.count >= other.count
    }
}

impl Attestation {
    /// The designation in the last mark that the attestor heard.
    pub fn designation(self) -> Designation {
        self.mark.designation
    }

    /// Whether a WAL whose last mark is `last`, and whose chunks end at `end`, holds all that is
    /// attested.
    pub fn fits(self, last: WalMark, end: WalPosition) -> bool {
        last.reaches(self.mark) && end > self.flushed
    }
}

impl Attestor {
    /// Handles a heartbeat's mark. The heartbeat is known to have been sent after `sent_after`, by
    /// our clock.
    pub fn hear(&mut self, mark: WalMark, sent_after: Option<Instant>, now: Instant) {
        self.note_incarnation(mark.incarnation, now);
        *self = match (*self, sent_after) {
            (Self::Running { mark: last, .. }, _) if last.reaches(mark) => return,
            (Self::Ended { mark: last, .. }, _) if last.reaches(mark) => return,
            // A later mark has arrived, so we had not heard the incarnation to its end after all.
            (Self::Ended { .. }, _) => Self::Unknown,
            (Self::Attesting(said), _) if said.mark.reaches(mark) => return,
            (Self::Attesting(said), _) if said.to != mark.incarnation => Self::Unknown,
            (Self::Attesting(_), _) if !mark.proven => return,
            (_, Some(seen)) if mark.proven => Self::Running { mark, seen },
            _ => Self::Unknown,
        };
    }

    /// Handles the orderly end of an incarnation's connection.
    pub fn note_end(&mut self, incarnation: Incarnation, flushed: WalPosition, now: Instant) {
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

    /// Handles a refused connection, which shows that nothing was listening. The report may have
    /// waited in our inbox, so it extends the watch only to the time when we `dialled`.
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

    /// Handles any sign that this incarnation of the peer exists.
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
