//! What a run finds on its disk, and the peers that may speak for it.
//!
//! - Only a neighbour by the map that the run starts with can be its attestor.
//! - The run is *exposed* once none of those could later vouch for the run before it. Until then
//!   it promises nothing, or it could come and go between two looks of an attestor.

use std::collections::BTreeSet;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId};

use super::announce;
use super::designation::AttestorId;
use super::attestor::{NOTICE_WAIT, WalMark, Attestation};
use crate::DiskState;
use crate::local_message::LocalMessage;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct PreviousIncarnation {
    /// The last mark that an earlier run left, and the end of its log.
    pub mark: Option<WalMark>,
    end: u64,
    started: Instant,
    attestors: BTreeSet<NodeId>,
}

impl PreviousIncarnation {
    /// Once the log is replayed, and before anything is added to it.
    pub fn start(&mut self, map: &ClusterMap, cx: &mut Context) {
        (self.end, self.started) = (cx.state.wal.end(), cx.now.instant);
        self.attestors = map.neighbours(cx.id());
        announce(LocalMessage::PendingAttestors(self.attestors.iter().copied().collect()), cx);
    }

    pub fn tick(&self, cx: &mut Context) {
        if !cx.state.pending_attestors.is_empty() && cx.now.instant - self.started >= NOTICE_WAIT {
            announce(LocalMessage::PendingAttestors(Vec::new()), cx);
        }
    }

    pub fn is_confirmed_by(
        &self,
        attestor: AttestorId,
        attestation: Attestation,
        cx: &Context,
    ) -> bool {
        let config = &cx.state.config;
        config.disk == DiskState::Intact
            && self.attestors.contains(&attestor.node)
            // Otherwise the epochs that peers accepted could not be compared with that run's.
            && config.previous.map(|it| it.incarnation) == self.mark.map(|it| it.incarnation)
            && attestation.to == config.incarnation
            && self.mark.is_some_and(|mark| {
 attestation.fits(mark, self.end) && mark.designation.admits(attestor, attestation.designation())
})
    }
}

/// The peer has heard this run, or has no process that could remember an earlier one.
pub(super) fn note_noticed_by(peer: NodeId, cx: &mut Context) {
    if cx.state.pending_attestors.contains(&peer) {
        let others = cx.state.pending_attestors.iter().copied().filter(|&node| node != peer);
        announce(LocalMessage::PendingAttestors(others.collect()), cx);
    }
}
