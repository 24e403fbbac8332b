//! The shortcut through [probation](super::probation) for a disk that has forgotten nothing. Plain
//! Raft is safe on such a disk, so responses from a quorum are enough.
//!
//! The machine can show that the disk holds all that the previous incarnation acted on. It cannot
//! show that no later one has run from a copy, elsewhere. A later one had to hear every voter, and they
//! saved its epoch. A node that has joined since, or whose own disk was old, was given that epoch before
//! it could vote. It [fences](crate::Epochs) our whole series, so a voter that responds to us knows of no
//! such copy.
//!
//! See `journal/flush-record.md` and `journal/epoch-series.md`.

use super::probation::Probation;
use crate::DiskState;
use crate::context::Context;
use crate::replica::RaftGroup;

impl RaftGroup {
    /// Whether the disk is complete, and enough peers have responded for us to go on without the
    /// rest. An operator may have declared that of all disks.
    pub(super) fn is_excused(&self, probation: &Probation, cx: &Context) -> bool {
        if probation.is_newcomer || cx.state.disk.is_old() {
            return false;
        }
        let is_declared = cx.state.map.trusts_disks && cx.state.config.disk == DiskState::Intact;
        // As in plain Raft, a voter counts though it has yet to learn that it is one.
        let whole = probation.recovery.responses.iter().filter(|(_, it)| !it.incomplete);
        let heard: Vec<_> = whole.map(|(node, _)| *node).chain([cx.id()]).collect();
        (is_declared || cx.state.disk.evidence.complete.contains(&self.group))
            && self.newest_membership(probation).has_quorum(&heard)
    }
}
