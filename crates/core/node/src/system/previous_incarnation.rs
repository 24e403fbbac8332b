//! What the node's previous incarnation left on its disk, and which peers may attest it.
//!
//! - Only a neighbour by the map that this incarnation starts with can be its attestor.
//! - This incarnation promises nothing until none of those could still attest the previous one to a
//!   later one. Otherwise it could start, act and end within a gap in an attestor's watch.
//!
//! See `journal/old-disks.md`.

use std::collections::BTreeSet;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId};

use super::attestor::{Attestation, NOTICE_WAIT, WalMark};
use super::designation::AttestorId;
use super::{StopRecord, announce};
use crate::context::Context;
use crate::local_message::LocalMessage;
use crate::{DiskState, WalPosition};

/// The end of the WAL as this incarnation found it, against which attestations are checked.
#[derive(Debug, Default)]
pub(super) struct PreviousIncarnation {
    /// The last mark that an earlier incarnation left.
    pub mark: Option<WalMark>,
    /// The last record of a clean stop, which may be older than that mark.
    pub stop: Option<StopRecord>,
    /// The position at which the replayed WAL ended.
    end: WalPosition,
    /// When this incarnation started.
    started: Instant,
    attestors: BTreeSet<NodeId>,
}

impl PreviousIncarnation {
    /// Must be called after the WAL is replayed, and before anything is added to it.
    pub fn start(&mut self, map: &ClusterMap, cx: &mut Context) {
        (self.end, self.started) = (cx.state.wal.end(), cx.now.instant);
        self.attestors = map.neighbours(cx.id());
        let last = self.last_mark(cx).map(|mark| mark.incarnation);
        if let Some(stop) = self.stop.take().filter(|stop| Some(stop.incarnation) == last) {
            announce(LocalMessage::LastStop(stop), cx);
        }
        announce(LocalMessage::PendingAttestors(self.attestors.iter().copied().collect()), cx);
    }

    /// Stops waiting for attestors after [`NOTICE_WAIT`].
    pub fn tick(&self, cx: &mut Context) {
        if !cx.state.pending_attestors.is_empty() && cx.now.instant - self.started >= NOTICE_WAIT {
            announce(LocalMessage::PendingAttestors(Vec::new()), cx);
        }
    }

    /// Whether the attestation shows that our disk holds all that the previous incarnation acted
    /// on.
    pub fn is_confirmed_by(
        &self,
        attestor: AttestorId,
        attestation: Attestation,
        cx: &Context,
    ) -> bool {
        let Some(mark) = self.last_mark(cx) else { return false };
        self.attestors.contains(&attestor.node)
            && attestation.to == cx.state.config.incarnation
            && attestation.fits(mark, self.end)
            && mark.designation.admits(attestor, attestation.designation())
    }

    /// The last mark, if the disk is whole enough to be compared with what peers know.
    fn last_mark(&self, cx: &Context) -> Option<WalMark> {
        let config = &cx.state.config;
        // The saved node epoch must be of the same incarnation as the mark. Otherwise we could not
        // tell from the epochs that peers accepted whether a clone has run since.
        self.mark.filter(|mark| {
            config.disk == DiskState::Intact
                && config.previous.map(|it| it.incarnation) == Some(mark.incarnation)
        })
    }
}

/// Stops waiting for a peer that has heard this incarnation, or that has no process which could
/// remember an earlier one.
pub(super) fn note_noticed_by(peer: NodeId, cx: &mut Context) {
    if cx.state.pending_attestors.contains(&peer) {
        let others = cx.state.pending_attestors.iter().copied().filter(|&node| node != peer);
        announce(LocalMessage::PendingAttestors(others.collect()), cx);
    }
}
