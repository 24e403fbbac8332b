//! When a replica stands for election. Only speed depends on this.
//!
//! Followers that have reason to think their leader gone do not wait for chance to pick one of
//! them. They all canvass at once, and each makes way for a better rival: one with a longer log, or
//! else one that is earlier in the succession.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::MessageType;
use raft::{INVALID_ID, StateRole};
use rand::Rng;

use super::{Fitness, Replica, Tip};
use crate::context::Context;

/// Raft's unit of time.
pub(crate) const RAFT_TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// After 0.6 s of silence the followers hurry. If that fails, chance parts them.
pub(super) const ELECTION_TICKS: Range<usize> = 12..20;
const TIMEOUT_TICKS: Range<usize> = ELECTION_TICKS.start + 3..ELECTION_TICKS.end;
/// Enough, if the leader's whole node is silent too.
const SILENT_NODE_TICKS: usize = HEARTBEAT_TICKS + 1;
/// These two are in the node's own ticks.
const HURRY_TICKS: usize = 60;
const DEFERENCE_TICKS: usize = 10;
/// How often a leader checks on its followers.
pub(super) const CHECK_TICKS: usize = 2 * HEARTBEAT_TICKS;

#[derive(Debug, Default)]
pub(super) struct Election {
    ticks: usize,
    /// Drawn by us rather than by Raft, so that a seed replays.
    timeout: usize,
    hurry: Option<Hurry>,
    /// The commit index at the last check: a replica that has it is keeping up.
    pub benchmark: u64,
}

/// There is reason to think that `term` has no leader, so no timeout need be waited out.
#[derive(Clone, Copy, Debug)]
struct Hurry {
    term: u64,
    /// The leader that is gone. With none, only the preferred replica hurries.
    lost: Option<NodeId>,
    /// Its process has ended, so whatever still comes from it is old.
    is_dead: bool,
    ticks: usize,
    /// The tick at which to canvass next.
    due: usize,
}

impl Hurry {
    fn new(term: u64, lost: Option<NodeId>, is_dead: bool) -> Self {
        Self { term, lost, is_dead, ticks: 0, due: 0 }
    }
}

impl Election {
    pub fn hurry_if_preferred(&mut self, term: u64) {
        self.hurry = Some(Hurry::new(term, None, false));
    }
}

impl Replica {
    /// The peer's process has ended. Returns whether it was our leader.
    pub fn lose(&mut self, peer: NodeId, cx: &Context) -> bool {
        let led = self.leader() == Some(peer);
        if led {
            rare!("a follower saw its leader's process end");
            self.election.hurry = Some(Hurry::new(self.raft.term, Some(peer), true));
            self.hurry(cx);
        }
        led
    }

    /// Due every [`crate::TICK`]. Returns whether there is anything to settle.
    pub fn urge(&mut self, cx: &Context) -> bool {
        if !cx.state.silent_peers.is_empty()
            && self.leader().is_some_and(|leader| cx.state.silent_peers.contains(&leader))
            && self.raft.election_elapsed >= SILENT_NODE_TICKS
        {
            self.give_up_on_leader();
        }
        self.hurry(cx)
    }

    pub(super) fn tick_election(&mut self, cx: &mut Context) {
        self.election.ticks += 1;
        if self.is_leader() {
            self.retry_skips();
            self.raft.tick();
            self.make_way(cx);
            if self.election.ticks.is_multiple_of(CHECK_TICKS) && self.is_leader() {
                self.check_preferred(cx);
                self.follow_map(cx);
                self.election.benchmark = self.raft.raft_log.committed;
            }
            return;
        }
        self.election.benchmark = self.raft.raft_log.committed;
        if self.leader().is_some() && self.raft.election_elapsed >= ELECTION_TICKS.start {
            self.give_up_on_leader();
        }
        let may_stand = self.may_stand(cx);
        let raft = &mut self.raft;
        if raft.election_elapsed == 0 || self.election.timeout == 0 {
            self.election.timeout = cx.state.rng.random_range(TIMEOUT_TICKS);
        }
        if may_stand {
            raft.set_randomized_election_timeout(self.election.timeout);
            raft.tick();
        } else {
            // Time still passes, or we would shield a dead leader from those who may stand.
            raft.election_elapsed += 1;
        }
    }

    /// Raft expects a new leader's log to be on its disk.
    pub(super) fn may_stand(&self, cx: &Context) -> bool {
        let log = &self.raft.raft_log;
        let is_synced = self.unsynced.is_empty() && log.persisted == log.last_index();
        self.fitness(cx) >= Fitness::Spent && is_synced && self.raft.promotable()
    }

    /// Who should lead, other things being equal. After the first, the order differs from group to
    /// group, or one node would get all that another leaves.
    pub(super) fn succession(&self, cx: &Context) -> Vec<NodeId> {
        let mut nodes = cx.replicas(self.group).to_vec();
        // Nodes lead partitions in turn, and this counts the turns.
        let lap = self.group.partition().map_or(0, |it| it.0 as usize / nodes.len().max(1));
        if let Some(heirs @ [_, ..]) = nodes.get_mut(1..) {
            heirs.rotate_left(lap % heirs.len());
        }
        nodes.sort_by_key(|node| cx.state.slow_nodes.contains(node));
        nodes
    }

    /// Whether to ignore a rival's canvass, as we would do better. If not, we drop our own.
    pub(super) fn outranks(&mut self, rival: NodeId, theirs: Tip, cx: &Context) -> bool {
        let succession = self.succession(cx);
        let place = |node| Reverse(succession.iter().take_while(|&&it| it != node).count());
        let is_better = (self.tip(), place(cx.id())) > (theirs, place(rival))
            && self.fitness(cx) >= Fitness::Spent
            && self.raft.promotable();
        let is_on = |hurry: &&mut Hurry| hurry.lost.is_some() && hurry.term == self.raft.term;
        let Some(hurry) = self.election.hurry.as_mut().filter(is_on) else { return false };
        if !is_better {
            hurry.due = hurry.ticks + DEFERENCE_TICKS;
            if self.raft.state == StateRole::PreCandidate {
                self.raft.become_follower(hurry.term, INVALID_ID);
            }
        }
        is_better
    }

    fn give_up_on_leader(&mut self) {
        rare!("a follower gave up on a silent leader");
        self.election.hurry = Some(Hurry::new(self.raft.term, self.leader(), false));
        self.raft.leader_id = INVALID_ID;
    }

    /// Canvasses again and again, for the others may give up on the leader a moment after us.
    /// Returns whether the hurry is still on.
    fn hurry(&mut self, cx: &Context) -> bool {
        let Some(mut hurry) = self.election.hurry.take() else { return false };
        let leads_still =
            self.leader().is_some_and(|leader| !hurry.is_dead || Some(leader) != hurry.lost);
        if hurry.term != self.raft.term || hurry.ticks > HURRY_TICKS || leads_still {
            return false;
        }
        self.raft.leader_id = INVALID_ID;
        let is_ours = hurry.lost.is_some() || cx.replicas(self.group).first() == Some(&cx.id());
        if is_ours
            && hurry.ticks >= hurry.due
            && self.may_stand(cx)
            && self.raft.state != StateRole::Candidate
        {
            hurry.due = hurry.ticks + 1 + hurry.ticks / 8;
            self.prompt(MessageType::MsgHup, INVALID_ID);
        }
        self.election.hurry = Some(Hurry { ticks: hurry.ticks + 1, ..hurry });
        true
    }
}
