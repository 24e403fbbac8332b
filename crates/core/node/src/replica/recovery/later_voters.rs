//! Keeps a trusted disk from overruling a group that has gone on with other voters.
//!
//! Two quorums of one membership share a voter, so a group whose trusted replicas elect a leader can
//! have no other. But an old disk may have forgotten a move. The later voters then go on taking writes,
//! and would lose them to our new [epoch](super::divergence). So trust ends
//! [probation](super::probation) only if both of these hold:
//!
//! - The holders that have not responded cannot be a quorum of later voters.
//! - No later voter has reported a longer log. If one has, its log is our floor.

use kore_model::NodeId;

use super::probation::Probation;
use crate::context::Context;
use crate::record::LogId;
use crate::replica::RaftGroup;

impl RaftGroup {
    /// The holders that have never responded, if they may have finished a move of which neither we nor
    /// the others know. Otherwise it is empty. A replica that has lost data may have helped them.
    pub(super) fn unheard_later_voters(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        let (ours, targets) = (self.membership(), cx.replicas(self.group));
        let has_arrived = ours.voters == targets.iter().copied().collect();
        // From its second move on, the group may instead be on its way back to our voters.
        if has_arrived && cx.state.map.placement(self.group).is_none_or(|it| it.moves <= 1) {
            return Vec::new();
        }
        let latest = &probation.recovery.latest;
        let mut unheard = probation.recovery.asked.clone();
        // A leaving holder that we do not know as a voter may have been the target of an earlier move.
        unheard.retain(|it| {
            !latest.contains_key(it)
                && if targets.contains(it) { !has_arrived } else { !ours.has_voter(*it) }
        });
        let may_have_forgotten = targets.iter().filter(|&&node| match node == cx.id() {
            true => self.has_lost_data(cx),
            false => {
                cx.state.map.is_retired(node)
                    || latest.get(&node).is_some_and(|it| it.has_lost_data)
            }
        });
        let is_quorum = unheard.len() + may_have_forgotten.count() > targets.len() / 2;
        if is_quorum { unheard } else { Vec::new() }
    }

    /// The end of the longest log that a voter of a later membership has, if it is longer than ours.
    /// It counts even if that voter has since fallen silent, because it may only be cut off.
    pub(super) fn log_of_later_voters(&self, probation: &Probation) -> Option<LogId> {
        // We go by the membership that we were opened with. Ours may catch up before our log has.
        let (applied, voters) = &probation.found_voters;
        let later = probation.recovery.latest.iter().filter(|&(&node, it)| {
            it.membership.has_voter(node)
                && it.membership.voters != *voters
                && it.applied.index > *applied
        });
        later.map(|(_, it)| it.last_log_id).max().filter(|&end| end > self.last_log_id())
    }
}
