//! What a run finds on its disk, and the peers that may speak for it.
//!
//! - Only a neighbour by the map that the run starts with can be its witness.
//! - The run is *exposed* once none of those could later vouch for the run before it. Until then
//!   it promises nothing, or it could come and go between two looks of a witness.

use std::collections::BTreeSet;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId};

use super::announce;
use super::designation::Attestor;
use super::witness::{EXPOSURE, Mark, Testimony};
use crate::DiskState;
use crate::local_message::LocalMessage;
use crate::context::Context;

#[derive(Debug, Default)]
pub(super) struct Inheritance {
    /// The last mark that an earlier run left, and the end of its log.
    pub mark: Option<Mark>,
    end: u64,
    started: Instant,
    witnesses: BTreeSet<NodeId>,
}

impl Inheritance {
    /// Once the log is replayed, and before anything is added to it.
    pub fn start(&mut self, map: &ClusterMap, cx: &mut Context) {
        (self.end, self.started) = (cx.state.wal.end(), cx.now.instant);
        self.witnesses = map.neighbours(cx.id());
        announce(LocalMessage::PendingAttestors(self.witnesses.iter().copied().collect()), cx);
    }

    pub fn tick(&self, cx: &mut Context) {
        if !cx.state.pending_attestors.is_empty() && cx.now.instant - self.started >= EXPOSURE {
            announce(LocalMessage::PendingAttestors(Vec::new()), cx);
        }
    }

    pub fn is_borne_out(&self, witness: Attestor, testimony: Testimony, cx: &Context) -> bool {
        let config = &cx.state.config;
        config.disk == DiskState::Intact
            && self.witnesses.contains(&witness.node)
            // Otherwise the epochs that peers accepted could not be compared with that run's.
            && config.previous.map(|it| it.incarnation) == self.mark.map(|it| it.incarnation)
            && testimony.to == config.incarnation
            && self.mark.is_some_and(|mark| {
 testimony.fits(mark, self.end) && mark.designation.admits(witness, testimony.designation())
})
    }
}

/// The peer has heard this run, or has no process that could remember an earlier one.
pub(super) fn expose_to(peer: NodeId, cx: &mut Context) {
    if cx.state.pending_attestors.contains(&peer) {
        let others = cx.state.pending_attestors.iter().copied().filter(|&node| node != peer);
        announce(LocalMessage::PendingAttestors(others.collect()), cx);
    }
}
