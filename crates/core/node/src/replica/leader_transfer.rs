//! Leadership transfer: when a leader gives up its role, and to whom. Only speed depends on this,
//! never safety.
//!
//! Nothing can be proposed during a transfer. So the *transferee* is always a voter that is caught
//! up and has just reported that it is eligible. The leader first picks the transferee and takes no
//! new work, until all that is in its log has been applied and answered. Only then does it start
//! Raft's transfer.
//!
//! See `journal/failover.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use kore_model::{Incapacity, NodeId, Resource};
use kore_partition::rare;
use raft::eraftpb::MessageType;
use rand::Rng;

use super::RaftGroup;
use super::election::CHECK_TICKS;
use crate::context::Context;
use crate::message::Eligibility;

/// The preferred leader takes over after it has been ready at this many checks in a row. The number
/// is random, so that a returning node does not get all its groups at once.
const CHECKS_BEFORE_TRANSFER: Range<usize> = 5..15;
/// How long a leader waits for its log to drain, and then again for the transferee to be elected.
const TRANSFER_TIMEOUT_TICKS: usize = 2;
/// Nodes that start together learn the time a moment apart, so a replica leads this long without it.
const TICKS_WITHOUT_TIME: usize = 100;

/// What a leader knows of possible transferees, and the transfer that is under way.
#[derive(Debug, Default)]
pub(super) struct LeaderTransfer {
    /// How many ticks we have spent as leader.
    ticks: usize,
    /// The eligibility that each peer last reported, and the tick at which it did.
    peers: BTreeMap<NodeId, (Eligibility, usize)>,
    /// At how many checks in a row the preferred leader has been ready.
    good_checks: usize,
    pending: Option<PendingTransfer>,
}

/// A leadership transfer that is under way.
#[derive(Clone, Copy, Debug)]
struct PendingTransfer {
    transferee: NodeId,
    /// Whether to go ahead even if the log does not drain, because we should not go on leading.
    is_forced: bool,
    /// Whether Raft's own transfer has been started.
    is_with_raft: bool,
    ticks: usize,
}

impl LeaderTransfer {
    /// Ends any transfer, because a leader has been elected.
    pub fn finish(&mut self) {
        self.pending = None;
    }

    /// Must be called every Raft tick. Abandons a transfer that has timed out.
    pub fn tick(&mut self, is_with_raft: bool) {
        self.pending.take_if(|pending| {
            pending.ticks += 1;
            pending.ticks > TRANSFER_TIMEOUT_TICKS && !is_with_raft
        });
    }

    pub fn note_eligibility(&mut self, peer: NodeId, eligibility: Eligibility) {
        self.peers.insert(peer, (eligibility, self.ticks));
    }
}

impl RaftGroup {
    /// The replica that is about to lead in our place.
    pub fn transferee(&self) -> Option<NodeId> {
        self.leader_transfer.pending.map(|pending| pending.transferee)
    }

    /// Starts Raft's transfer once the log has drained. `is_idle` says that the caller has no more
    /// work that needs this leader.
    pub fn advance_leader_transfer(&mut self, is_idle: bool) {
        let Some(pending) = self.leader_transfer.pending.filter(|it| !it.is_with_raft) else {
            return;
        };
        let (transferee, last) = (pending.transferee.0.into(), self.last_log_id().index);
        let is_drained = is_idle
            && self.applied() == last
            && self.raft.prs().get(transferee).is_some_and(|progress| progress.matched == last);
        if self.is_leader()
            && (is_drained || (pending.is_forced && pending.ticks >= TRANSFER_TIMEOUT_TICKS))
        {
            self.leader_transfer.pending =
                Some(PendingTransfer { is_with_raft: true, ticks: 0, ..pending });
            self.step_local(MessageType::MsgTransferLeader, transferee);
        }
    }

    pub(super) fn incapacity(&self, cx: &Context) -> Option<Incapacity> {
        if cx.has_site_lease_lapsed() {
            Some(Incapacity::NoLease)
        } else if cx.state.known_time().is_none() {
            Some(Incapacity::NoTime)
        } else {
            None
        }
    }

    pub(super) fn eligibility(&self, cx: &Context) -> Eligibility {
        // Each rank makes a leader leave, and still lets a replica campaign, since all may lack the same.
        self.eligibility_by_health(cx).min(match self.incapacity(cx) {
            Some(Incapacity::NoLease | Incapacity::NoTime) => Eligibility::Unreachable,
            None => Eligibility::Eligible,
        })
    }

    fn eligibility_by_health(&self, cx: &Context) -> Eligibility {
        if self.is_restoring() {
            Eligibility::Restoring
        } else if !self.is_proven()
            || self.recovery.has_departed()
            || cx.is_disk_hung()
            || cx.state.is_stopping
        {
            Eligibility::Ineligible
        } else if cx.state.limits.is_at_disk_limit {
            Eligibility::AtLimit
        } else if cx.state.health.is_unreachable {
            Eligibility::Unreachable
        } else if cx.state.limits.is_disk_full || cx.is_short_of(cx.id(), Resource::Disk) {
            Eligibility::NearDiskLimit
        } else if cx.state.health.slow_nodes.contains(&cx.id()) {
            Eligibility::Slow
        } else if cx.state.is_fetching_snapshot
            || cx.now.instant < cx.state.catching_up_until
            || cx.state.health.is_overloaded
        {
            Eligibility::Loading
        } else {
            Eligibility::Eligible
        }
    }

    /// Begins a forced transfer if we are leaving the group, or if we lead badly and another
    /// replica would do better.
    pub(super) fn transfer_if_impaired_or_leaving(&mut self, cx: &Context) {
        self.leader_transfer.ticks += 1;
        let is_starting = self.leader_transfer.ticks <= TICKS_WITHOUT_TIME
            && self.incapacity(cx) == Some(Incapacity::NoTime);
        let ours = if is_starting { self.eligibility_by_health(cx) } else { self.eligibility(cx) };
        let replicas = cx.replicas(self.group);
        // The map may change back during joint consensus, but the change of membership must still
        // finish.
        let voters = Some(&self.membership().voters).filter(|it| !it.contains(&cx.id()));
        let is_leaving = !replicas.contains(&cx.id()) || voters.is_some();
        if self.transferee().is_some() || (ours >= Eligibility::Loading && !is_leaving) {
            return;
        }
        let successors =
            self.election_priority(cx).into_iter().chain(voters.into_iter().flatten().copied());
        let candidates = successors.filter_map(|node| Some((node, self.eligibility_of(node)?)));
        // Of equally eligible replicas, take the first in election priority.
        let best = candidates.rev().max_by_key(|&(_, eligibility)| eligibility);
        if let Some((transferee, _)) = best.filter(|&(_, theirs)| is_leaving || theirs > ours) {
            rare!("a leader transferred to a more eligible replica");
            self.begin_transfer(transferee, true);
        }
    }

    /// Hands the group to a replica that has room for it, if we lead and there is one.
    pub fn shed_leadership(&mut self, cx: &Context) {
        if let Some(transferee) = self.transferee_with_room(cx) {
            // It is forced, because a log drains slowly over a full link.
            self.begin_transfer(transferee, true);
        }
    }

    pub fn transferee_with_room(&self, cx: &Context) -> Option<NodeId> {
        let has_room = |&node: &NodeId| self.eligibility_of(node) == Some(Eligibility::Eligible);
        self.is_leader().then(|| self.election_priority(cx).into_iter().find(has_room))?
    }

    /// Gives leadership back to the preferred leader. Must be called every [`CHECK_TICKS`].
    pub(super) fn transfer_if_preferred_is_ready(&mut self, cx: &mut Context) {
        let preferred = cx.replicas(self.group).first().copied();
        let ready = preferred.filter(|&node| {
            self.eligibility_of(node) >= Some(self.eligibility(cx)) && self.is_up_to_date(node)
        });
        self.leader_transfer.good_checks =
            ready.map_or(0, |_| self.leader_transfer.good_checks + 1);
        if let Some(preferred) = ready
            && self.leader_transfer.good_checks >= cx.state.rng.random_range(CHECKS_BEFORE_TRANSFER)
        {
            self.leader_transfer.good_checks = 0;
            self.begin_transfer(preferred, false);
        }
    }

    fn begin_transfer(&mut self, transferee: NodeId, is_forced: bool) {
        self.leader_transfer.pending.get_or_insert(PendingTransfer {
            transferee,
            is_forced,
            is_with_raft: false,
            ticks: 0,
        });
    }

    /// Whether the peer has all that we had applied at the last tick.
    fn is_up_to_date(&self, peer: NodeId) -> bool {
        let progress = self.raft.prs().get(peer.0.into());
        progress.is_some_and(|progress| progress.matched >= self.applied_by_last_tick)
    }

    /// The peer's eligibility, if it could take over now.
    fn eligibility_of(&self, peer: NodeId) -> Option<Eligibility> {
        let &(eligibility, heard) = self.leader_transfer.peers.get(&peer)?;
        let is_ready = self.leader_transfer.ticks - heard <= CHECK_TICKS
            && self.membership().voters.contains(&peer)
            && self.is_caught_up(peer);
        (is_ready && eligibility >= Eligibility::AtLimit).then_some(eligibility)
    }
}
