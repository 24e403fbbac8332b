//! What an operator's trust in the disk does to [probation](super::probation).
//!
//! Trust passes over the peers that are away. It is no reason to discard a log that is still there. So
//! a trusted replica first hears the peers whose nodes are running. If one of them could lead with a
//! longer log, the replica takes that log as its floor, for as long as the peer goes on responding.
//! Nor does it overrule [later voters](super::later_voters), even silent ones.

use kore_model::NodeId;

use super::probation::Probation;
use crate::DiskState;
use crate::context::Context;
use crate::record::LogId;
use crate::replica::RaftGroup;

/// A peer that has not responded for this many Raft ticks, which is two seconds, is taken to be away.
pub(crate) const AWAY_TICKS: usize = 40;

impl RaftGroup {
    /// Returns whether trust ends probation now. If a longer log prevents that, the floor becomes no
    /// higher than that log.
    pub(super) fn apply_trust(&mut self, probation: &mut Probation, cx: &Context) -> bool {
        // A newcomer has no log from which to learn the membership, so it knows that only if the
        // group has never moved.
        let has_moved = cx.state.map.placement(self.group).is_none_or(|it| it.moves > 0);
        let is_trusted = cx.state.disk.is_trusted
            && !(probation.is_newcomer && has_moved)
            && self.last_log_id() >= self.raft.store().least_floor
            && self.unheard_later_voters(probation, cx).is_empty();
        probation.delays_trust = is_trusted && self.awaits_running_peer(probation, cx);
        if !is_trusted || probation.delays_trust {
            return false;
        }
        let longer = self.log_of_later_voters(probation).max(self.log_within_reach(probation));
        let Some(longer) = longer else { return true };
        // A peer that is away may have more, so this floor needs an epoch too.
        if probation.floor.is_none_or(|floor| floor > longer) {
            self.begin_epoch(cx);
            probation.floor = Some(longer);
        }
        false
    }

    /// Whether trust waits for a running peer, which it does for two seconds at most.
    pub fn delays_trust(&self) -> bool {
        self.recovery.probation.as_ref().is_some_and(|it| it.delays_trust) && !self.is_rebuilding()
    }

    /// Whether we could be elected, at least once our disk is trusted.
    pub(super) fn could_lead(&self, cx: &Context) -> bool {
        self.is_electable(cx)
            && !self.is_restoring()
            && !cx.is_disk_hung()
            && self.recovery.probation.as_ref().is_none_or(|it| !it.is_newcomer)
    }

    /// Whether a peer has yet to respond although its node is running, and may still do so.
    fn awaits_running_peer(&self, probation: &mut Probation, cx: &Context) -> bool {
        let since = *probation.trusted_at.get_or_insert(self.election.ticks);
        let is_awaited = |node: &NodeId| {
            cx.state.disk.met.contains(node)
                && !cx.state.health.silent_peers.contains(node)
                && !probation.recovery.latest.contains_key(node)
        };
        cx.state.config.disk != DiskState::New
            && self.election.ticks - since < AWAY_TICKS
            && probation.recovery.asked.iter().any(is_awaited)
    }

    /// The end of the longest log of a voter that still responds and could lead, if it is longer than ours.
    fn log_within_reach(&self, probation: &Probation) -> Option<LogId> {
        let is_heard = |node| {
            probation.heard_at.get(node).is_some_and(|at| self.election.ticks - at < AWAY_TICKS)
        };
        let candidates = probation.recovery.latest.iter().filter(|&(node, it)| {
            it.could_lead && self.membership().has_voter(*node) && is_heard(node)
        });
        candidates.map(|(_, it)| it.last_log_id).max().filter(|&end| end > self.last_log_id())
    }
}
