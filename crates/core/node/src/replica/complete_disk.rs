//! The shortcut through [probation](super::probation) for a disk that has forgotten nothing. Plain
//! Raft is safe on such a disk, so responses from a quorum are enough.
//!
//! The machine can show that the disk holds all that the previous incarnation acted on. It cannot
//! show that no later one has run from a copy, elsewhere. A later one had to hear every voter, and they
//! saved its epoch. A node that has joined since, or whose own disk was old, was given those
//! [epochs](crate::Epochs) before it could vote. Each response names the last two that its sender has of
//! our node, so any voter exposes a copy that has taken part.
//!
//! See `journal/flush-record.md`.

use kore_model::NodeId;

use super::RaftGroup;
use super::probation::Probation;
use crate::{DiskState, Epoch};
use crate::context::Context;

impl RaftGroup {
    /// Whether the disk is complete, and enough peers have responded for us to go on without the
    /// rest. An operator may have declared that of all disks.
    pub(super) fn is_excused(&self, probation: &Probation, cx: &Context) -> bool {
        if probation.is_newcomer || cx.state.is_disk_old() {
            return false;
        }
        let (responses, membership) =
            (&probation.recovery.responses, self.newest_membership(probation));
        if cx.state.map.trusts_disks && cx.state.config.disk == DiskState::Intact {
            // As in plain Raft, a voter counts though it has yet to learn that it is one.
            let whole = responses.iter().filter(|(_, it)| !it.incomplete).map(|(node, _)| *node);
            return membership.has_quorum(&Vec::from_iter(whole.chain([cx.id()])));
        }
        let voters =
            responses.iter().filter(|(node, it)| it.membership.has_voter(**node) && !it.incomplete);
        let voters: Vec<_> = voters.map(|(node, _)| *node).chain([cx.id()]).collect();
        self.has_complete_disk(cx) && membership.has_quorum(&voters)
    }

    /// Whether the replica is on probation only because it lags. Its peers have shown that no copy has
    /// run, so the next incarnation has a complete disk too.
    pub(super) fn only_lags(&self, cx: &Context) -> bool {
        self.probation.as_ref().is_some_and(|it| it.floor.is_some() && !it.is_newcomer)
            && self.has_complete_disk(cx)
            && !(self.raft.store().has_lost_entries() || self.has_diverged() || self.is_rebuilding())
    }

    /// The other holders, for the driver to [add their epochs](crate::Envelope::set_holder_epochs). Our
    /// own earlier epoch may be of a process that met nobody, and would push a clone's out.
    pub(super) fn blank_holder_epochs(&self, cx: &Context) -> Box<[(NodeId, [Option<Epoch>; 2])]> {
        cx.holders(self.group).filter(|&it| it != cx.id()).map(|it| (it, [None; 2])).collect()
    }

    fn has_complete_disk(&self, cx: &Context) -> bool {
        cx.state.disk.complete.contains(&self.group)
            && !cx.state.is_disk_old()
            && !cx.state.may_have_missed_an_incarnation()
    }
}
