//! The shortcut through [probation](super::probation) for a disk that has forgotten nothing. Plain
//! Raft is safe on such a disk, so responses from a quorum are enough.
//!
//! The machine can show that the disk holds all that the previous incarnation acted on. It cannot
//! show that no later one has run from a copy, elsewhere. A later one had to hear its peers, and they
//! saved its epoch. But it did not hear a peer whose volume was late, that was leaving the group, or
//! that joined it afterwards. So a peer counts only if it could not have been passed over: see
//! [`Probation::would_know`].
//!
//! See `journal/flush-record.md`.

use super::RaftGroup;
use super::probation::Probation;
use crate::DiskState;
use crate::context::Context;
use crate::message::RecoveryResponse;

impl RaftGroup {
    /// Whether the disk is complete, and enough peers have responded for us to go on without the
    /// rest. An operator may have declared that of all disks.
    pub(super) fn is_excused(&self, probation: &Probation, cx: &Context) -> bool {
        if probation.is_newcomer || cx.state.disk.is_old() {
            return false;
        }
        let (responses, membership) =
            (&probation.recovery.responses, self.newest_membership(probation));
        if cx.state.map.trusts_disks && cx.state.config.disk == DiskState::Intact {
            // As in plain Raft, a voter counts though it has yet to learn that it is one.
            let whole = responses.iter().filter(|(_, it)| !it.incomplete).map(|(node, _)| *node);
            return membership.has_quorum(&Vec::from_iter(whole.chain([cx.id()])));
        }
        let voters = || {
            responses.iter().filter(|(node, it)| it.membership.has_voter(**node) && !it.incomplete)
        };
        let peers: Vec<_> = voters().map(|(node, _)| *node).collect();
        let knowing = voters().filter(|(_, it)| probation.would_know(it, cx));
        let knowing: Vec<_> = knowing.map(|(node, _)| *node).chain([cx.id()]).collect();
        cx.state.disk.evidence.complete.contains(&self.group)
            && !cx.state.disk.may_have_missed_an_incarnation()
            // An incarnation passes over a minority at most, so it met one peer of any quorum.
            && (membership.has_quorum(&knowing) || membership.has_quorum(&peers))
    }
}

impl Probation {
    /// Whether this peer would have met any incarnation that came after our predecessor. That is so
    /// if it has run since then, in one membership. It is also enough that it has applied nothing
    /// beyond our log: had it been passed over, it would not have caught up since.
    fn would_know(&self, peer: &RecoveryResponse, cx: &Context) -> bool {
        peer.applied <= self.found
            || (peer.met == cx.state.disk.evidence.predecessor
                && peer.membership_since <= self.found)
    }
}
