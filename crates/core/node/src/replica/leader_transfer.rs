//! When a leader hands over, and to whom. Only speed depends on this.
//!
//! Nothing can be proposed during a handover, so one is offered only to a voter that has just said
//! that it is fit, and has kept up. The leader first names its *heir* and takes no new work, until
//! what is in its log has been applied and answered. Only then is Raft told.

use std::collections::BTreeMap;
use std::ops::Range;

use kore_model::{NodeId, Resource};
use kore_partition::rare;
use raft::eraftpb::MessageType;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::RaftGroup;
use super::election::CHECK_TICKS;
use crate::context::Context;

/// After how many good checks in a row the replica that should lead gets to. The range keeps a
/// returning node from getting all its groups at once.
const CHECKS_BEFORE_TRANSFER: Range<usize> = 5..15;
/// How long a leader waits for its log to drain, and then for its heir to be elected.
const TRANSFER_TIMEOUT_TICKS: usize = 2;

/// How well a replica could lead, worst first. Each of its messages says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Eligibility {
    Restoring,
    /// It is on probation, its disk hangs, or its node is stopping.
    Ineligible,
    /// Its disk is at its limit, so it takes no entries that add data.
    AtDiskLimit,
    /// Its disk is full or near its limit, so it may soon serve only reads.
    NearDiskLimit,
    /// Its node is much slower than its peers.
    Slow,
    /// Its node is catching up, or its shard is loading other partitions. It keeps what it leads, and is given no more.
    Loading,
    Eligible,
}

#[derive(Debug, Default)]
pub(super) struct LeaderTransfer {
    /// Of the ticks spent leading.
    ticks: usize,
    /// What each peer last said, and at which tick.
    peers: BTreeMap<NodeId, (Eligibility, usize)>,
    good_checks: usize,
    pending: Option<PendingTransfer>,
}

#[derive(Clone, Copy, Debug)]
struct PendingTransfer {
    transferee: NodeId,
    /// We cannot go on leading, so it is made even if the log does not drain.
    is_forced: bool,
    /// Raft has been told.
    is_with_raft: bool,
    ticks: usize,
}

impl LeaderTransfer {
    /// Somebody has been elected.
    pub fn finish(&mut self) {
        self.pending = None;
    }

    /// Due every Raft tick. Gives up a bequest that has come to nothing.
    pub fn tick(&mut self, is_with_raft: bool) {
        self.pending.take_if(|pending| {
            pending.ticks += 1;
            pending.ticks > TRANSFER_TIMEOUT_TICKS && !is_with_raft
        });
    }

    pub fn note_eligibility(&mut self, peer: NodeId, eligibility: Eligibility) {
        self.peers.insert(peer, (eligibility, self.ticks));
    }

    pub fn is_at_disk_limit(&self, peer: NodeId) -> bool {
        matches!(self.peers.get(&peer), Some((Eligibility::AtDiskLimit, _)))
    }
}

impl RaftGroup {
    /// Who is about to lead in our place.
    pub fn transferee(&self) -> Option<NodeId> {
        self.leader_transfer.pending.map(|pending| pending.transferee)
    }

    /// Lets the heir stand, if nothing is left to answer. `is_idle` says that nothing more is to be
    /// proposed.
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

    pub(super) fn eligibility(&self, cx: &Context) -> Eligibility {
        if self.is_restoring() {
            Eligibility::Restoring
        } else if !self.is_proven() || cx.is_disk_hung() || cx.state.is_stopping {
            Eligibility::Ineligible
        } else if cx.state.is_at_disk_limit {
            Eligibility::AtDiskLimit
        } else if cx.state.is_disk_full || cx.is_short_of(cx.id(), Resource::Disk) {
            Eligibility::NearDiskLimit
        } else if cx.state.slow_nodes.contains(&cx.id()) {
            Eligibility::Slow
        } else if cx.state.is_fetching_snapshot || cx.now.instant < cx.state.catching_up_until {
            Eligibility::Loading
        } else {
            Eligibility::Eligible
        }
    }

    /// Hands over at once if we are leaving the group, or another replica is fitter.
    pub(super) fn transfer_if_unfit_or_leaving(&mut self, cx: &Context) {
        self.leader_transfer.ticks += 1;
        let (replicas, ours) = (cx.replicas(self.group), self.eligibility(cx));
        // Halfway through a joint step the map may have changed its mind, but the step must end.
        let voters = Some(&self.membership().voters).filter(|it| !it.contains(&cx.id()));
        let is_leaving = !replicas.contains(&cx.id()) || voters.is_some();
        if self.transferee().is_some() || (ours >= Eligibility::Loading && !is_leaving) {
            return;
        }
        let successors =
            self.election_priority(cx).into_iter().chain(voters.into_iter().flatten().copied());
        let candidates = successors.filter_map(|node| Some((node, self.eligibility_of(node)?)));
        // Of equals, the first.
        let best = candidates.rev().max_by_key(|&(_, eligibility)| eligibility);
        if let Some((transferee, _)) = best.filter(|&(_, theirs)| is_leaving || theirs > ours) {
            rare!("a leader transferred to a more eligible replica");
            self.begin_transfer(transferee, true);
        }
    }

    /// Due every [`CHECK_TICKS`].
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

    /// Whether the peer has all that we had applied a tick ago.
    fn is_up_to_date(&self, peer: NodeId) -> bool {
        let progress = self.raft.prs().get(peer.0.into());
        progress.is_some_and(|progress| progress.matched >= self.applied_by_last_tick)
    }

    /// The peer's fitness, if it could take over now.
    fn eligibility_of(&self, peer: NodeId) -> Option<Eligibility> {
        let &(eligibility, heard) = self.leader_transfer.peers.get(&peer)?;
        let is_ready = self.leader_transfer.ticks - heard <= CHECK_TICKS
            && self.membership().voters.contains(&peer)
            && self.is_caught_up(peer);
        (is_ready && eligibility >= Eligibility::AtDiskLimit).then_some(eligibility)
    }
}
