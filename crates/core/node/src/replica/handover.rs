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

use super::Replica;
use super::election::CHECK_TICKS;
use crate::context::Context;

/// After how many good checks in a row the replica that should lead gets to. The range keeps a
/// returning node from getting all its groups at once.
const CHECKS_TO_HAND_OVER: Range<usize> = 5..15;
/// How long a leader waits for its log to drain, and then for its heir to be elected.
const BEQUEST_TICKS: usize = 2;

/// How well a replica could lead, worst first. Each of its messages says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Fitness {
    Restoring,
    /// It is on probation, its disk hangs, or its node is stopping.
    Unfit,
    /// Its disk is at its limit, so it takes no entries that add data.
    Spent,
    /// Its disk is full or near its limit, so it may soon serve only reads.
    Cramped,
    /// Its node is much slower than its peers.
    Slow,
    /// Its node is catching up, or its shard is loading other partitions. It keeps what it leads, and is given no more.
    Loading,
    Fit,
}

#[derive(Debug, Default)]
pub(super) struct Handover {
    /// Of the ticks spent leading.
    ticks: usize,
    /// What each peer last said, and at which tick.
    peers: BTreeMap<NodeId, (Fitness, usize)>,
    good_checks: usize,
    bequest: Option<Bequest>,
}

#[derive(Clone, Copy, Debug)]
struct Bequest {
    heir: NodeId,
    /// We cannot go on leading, so it is made even if the log does not drain.
    is_forced: bool,
    /// Raft has been told.
    is_made: bool,
    ticks: usize,
}

impl Handover {
    /// Somebody has been elected.
    pub fn conclude(&mut self) {
        self.bequest = None;
    }

    /// Due every Raft tick. Gives up a bequest that has come to nothing.
    pub fn age(&mut self, is_with_raft: bool) {
        self.bequest.take_if(|bequest| {
            bequest.ticks += 1;
            bequest.ticks > BEQUEST_TICKS && !is_with_raft
        });
    }

    pub fn hear(&mut self, peer: NodeId, fitness: Fitness) {
        self.peers.insert(peer, (fitness, self.ticks));
    }

    pub fn is_spent(&self, peer: NodeId) -> bool {
        matches!(self.peers.get(&peer), Some((Fitness::Spent, _)))
    }
}

impl Replica {
    /// Who is about to lead in our place.
    pub fn heir(&self) -> Option<NodeId> {
        self.handover.bequest.map(|bequest| bequest.heir)
    }

    /// Lets the heir stand, if nothing is left to answer. `is_idle` says that nothing more is to be
    /// proposed.
    pub fn hand_over(&mut self, is_idle: bool) {
        let Some(bequest) = self.handover.bequest.filter(|it| !it.is_made) else { return };
        let (heir, last) = (bequest.heir.0.into(), self.tip().index);
        let is_drained = is_idle
            && self.applied() == last
            && self.raft.prs().get(heir).is_some_and(|progress| progress.matched == last);
        if self.is_leader() && (is_drained || (bequest.is_forced && bequest.ticks >= BEQUEST_TICKS))
        {
            self.handover.bequest = Some(Bequest { is_made: true, ticks: 0, ..bequest });
            self.prompt(MessageType::MsgTransferLeader, heir);
        }
    }

    pub(super) fn fitness(&self, cx: &Context) -> Fitness {
        if self.is_restoring() {
            Fitness::Restoring
        } else if !self.is_proven() || cx.is_disk_hung() || cx.state.is_stopping {
            Fitness::Unfit
        } else if cx.state.is_at_disk_limit {
            Fitness::Spent
        } else if cx.state.is_disk_full || cx.is_short_of(cx.id(), Resource::Disk) {
            Fitness::Cramped
        } else if cx.state.slow_nodes.contains(&cx.id()) {
            Fitness::Slow
        } else if cx.state.is_loading || cx.now.instant < cx.state.catching_up_until {
            Fitness::Loading
        } else {
            Fitness::Fit
        }
    }

    /// Hands over at once if we are leaving the group, or another replica is fitter.
    pub(super) fn make_way(&mut self, cx: &Context) {
        self.handover.ticks += 1;
        let (replicas, ours) = (cx.replicas(self.group), self.fitness(cx));
        // Halfway through a joint step the map may have changed its mind, but the step must end.
        let voters = Some(&self.roster().voters).filter(|it| !it.contains(&cx.id()));
        let is_leaving = !replicas.contains(&cx.id()) || voters.is_some();
        if self.heir().is_some() || (ours >= Fitness::Loading && !is_leaving) {
            return;
        }
        let heirs = self.succession(cx).into_iter().chain(voters.into_iter().flatten().copied());
        let offers = heirs.filter_map(|node| Some((node, self.offer(node)?)));
        // Of equals, the first.
        let best = offers.rev().max_by_key(|&(_, fitness)| fitness);
        if let Some((heir, _)) = best.filter(|&(_, theirs)| is_leaving || theirs > ours) {
            rare!("a leader made way");
            self.bequeath(heir, true);
        }
    }

    /// Due every [`CHECK_TICKS`].
    pub(super) fn check_preferred(&mut self, cx: &mut Context) {
        let preferred = cx.replicas(self.group).first().copied();
        let ready = preferred
            .filter(|&node| self.offer(node) >= Some(self.fitness(cx)) && self.is_abreast(node));
        self.handover.good_checks = ready.map_or(0, |_| self.handover.good_checks + 1);
        if let Some(preferred) = ready
            && self.handover.good_checks >= cx.state.rng.random_range(CHECKS_TO_HAND_OVER)
        {
            self.handover.good_checks = 0;
            self.bequeath(preferred, false);
        }
    }

    fn bequeath(&mut self, heir: NodeId, is_forced: bool) {
        self.handover.bequest.get_or_insert(Bequest { heir, is_forced, is_made: false, ticks: 0 });
    }

    /// Whether the peer has all that we had applied a tick ago.
    fn is_abreast(&self, peer: NodeId) -> bool {
        let progress = self.raft.prs().get(peer.0.into());
        progress.is_some_and(|progress| progress.matched >= self.applied_by_last_tick)
    }

    /// The peer's fitness, if it could take over now.
    fn offer(&self, peer: NodeId) -> Option<Fitness> {
        let &(fitness, heard) = self.handover.peers.get(&peer)?;
        let is_ready = self.handover.ticks - heard <= CHECK_TICKS
            && self.roster().voters.contains(&peer)
            && self.is_caught_up(peer);
        (is_ready && fitness >= Fitness::Spent).then_some(fitness)
    }
}
