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

use super::{Eligibility, RaftGroup, LogId, raft_internals};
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
const FAST_ELECTION_TICKS: usize = 60;
const YIELD_TICKS: usize = 10;
/// How often a leader checks on its followers.
pub(super) const CHECK_TICKS: usize = 2 * HEARTBEAT_TICKS;

#[derive(Debug, Default)]
pub(super) struct Election {
    ticks: usize,
    /// Drawn by us rather than by Raft, so that a seed replays.
    timeout: usize,
    fast: Option<FastElection>,
    /// The commit index at the last check: a replica that has it is keeping up.
    pub commit_at_last_check: u64,
}

/// There is reason to think that `term` has no leader, so no timeout need be waited out.
#[derive(Clone, Copy, Debug)]
struct FastElection {
    term: u64,
    /// The leader that is gone. With none, only the preferred replica hurries.
    lost: Option<NodeId>,
    /// Its process has ended, so whatever still comes from it is old.
    is_dead: bool,
    ticks: usize,
    /// The tick at which to canvass next.
    due: usize,
}

impl FastElection {
    fn new(term: u64, lost: Option<NodeId>, is_dead: bool) -> Self {
        Self { term, lost, is_dead, ticks: 0, due: 0 }
    }
}

impl Election {
    pub fn campaign_if_preferred(&mut self, term: u64) {
        self.fast = Some(FastElection::new(term, None, false));
    }
}

impl RaftGroup {
    /// The peer's process has ended. Returns whether it was our leader.
    pub fn note_peer_down(&mut self, peer: NodeId, cx: &Context) -> bool {
        let led = self.leader() == Some(peer);
        if led {
            rare!("a follower saw its leader's process end");
            self.election.fast = Some(FastElection::new(self.raft.term, Some(peer), true));
            self.run_fast_election(cx);
        }
        led
    }

    /// Due every [`crate::TICK`]. Returns whether there is anything to settle.
    pub fn tick_fast_election(&mut self, cx: &Context) -> bool {
        if !cx.state.silent_peers.is_empty()
            && self.leader().is_some_and(|leader| cx.state.silent_peers.contains(&leader))
            && self.raft.election_elapsed >= SILENT_NODE_TICKS
        {
            self.give_up_on_leader();
        }
        self.run_fast_election(cx)
    }

    pub(super) fn tick_election(&mut self, cx: &mut Context) {
        self.election.ticks += 1;
        if self.is_leader() {
            self.retry_snapshots();
            self.raft.tick();
            self.transfer_if_unfit_or_leaving(cx);
            if self.election.ticks.is_multiple_of(CHECK_TICKS) && self.is_leader() {
                self.transfer_if_preferred_is_ready(cx);
                self.follow_map(cx);
                self.election.commit_at_last_check = self.raft.raft_log.committed;
            }
            return;
        }
        self.election.commit_at_last_check = self.raft.raft_log.committed;
        if self.leader().is_some() && self.raft.election_elapsed >= ELECTION_TICKS.start {
            self.give_up_on_leader();
        }
        let may_campaign = self.may_campaign(cx);
        let raft = &mut self.raft;
        if raft.election_elapsed == 0 || self.election.timeout == 0 {
            self.election.timeout = cx.state.rng.random_range(TIMEOUT_TICKS);
        }
        if may_campaign {
            raft.set_randomized_election_timeout(self.election.timeout);
            raft.tick();
        } else {
            // Time still passes, or we would shield a dead leader from those who may stand.
            raft_internals::advance_election_timer(raft);
        }
    }

    /// Raft expects a new leader's log to be on its disk.
    pub(super) fn may_campaign(&self, cx: &Context) -> bool {
        let log = &self.raft.raft_log;
        let is_synced = self.unsynced.is_empty() && log.persisted == log.last_index();
        self.eligibility(cx) >= Eligibility::AtDiskLimit && is_synced && self.raft.promotable()
    }

    /// Who should lead, other things being equal. After the first, the order differs from group to
    /// group, or one node would get all that another leaves.
    pub(super) fn election_priority(&self, cx: &Context) -> Vec<NodeId> {
        let mut nodes = cx.replicas(self.group).to_vec();
        // Nodes lead partitions in turn, and this counts the turns.
        let lap = self.group.partition().map_or(0, |it| it.0 as usize / nodes.len().max(1));
        if let Some(successors @ [_, ..]) = nodes.get_mut(1..) {
            successors.rotate_left(lap % successors.len());
        }
        nodes.sort_by_key(|node| cx.state.slow_nodes.contains(node));
        nodes
    }

    /// Whether to ignore a rival's canvass, as we would do better. If not, we drop our own.
    pub(super) fn outranks(&mut self, rival: NodeId, theirs: LogId, cx: &Context) -> bool {
        let election_priority = self.election_priority(cx);
        let place = |node| Reverse(election_priority.iter().take_while(|&&it| it != node).count());
        let is_better = (self.last_log_id(), place(cx.id())) > (theirs, place(rival))
            && self.eligibility(cx) >= Eligibility::AtDiskLimit
            && self.raft.promotable();
        let is_on = |fast: &&mut FastElection| fast.lost.is_some() && fast.term == self.raft.term;
        let Some(fast) = self.election.fast.as_mut().filter(is_on) else { return false };
        if !is_better {
            fast.due = fast.ticks + YIELD_TICKS;
            if self.raft.state == StateRole::PreCandidate {
                self.raft.become_follower(fast.term, INVALID_ID);
            }
        }
        is_better
    }

    fn give_up_on_leader(&mut self) {
        rare!("a follower gave up on a silent leader");
        self.election.fast = Some(FastElection::new(self.raft.term, self.leader(), false));
        raft_internals::forget_leader(&mut self.raft);
    }

    /// Canvasses again and again, for the others may give up on the leader a moment after us.
    /// Returns whether the hurry is still on.
    fn run_fast_election(&mut self, cx: &Context) -> bool {
        let Some(mut fast) = self.election.fast.take() else { return false };
        let leads_still =
            self.leader().is_some_and(|leader| !fast.is_dead || Some(leader) != fast.lost);
        if fast.term != self.raft.term || fast.ticks > FAST_ELECTION_TICKS || leads_still {
            return false;
        }
        raft_internals::forget_leader(&mut self.raft);
        let is_ours = fast.lost.is_some() || cx.replicas(self.group).first() == Some(&cx.id());
        if is_ours
            && fast.ticks >= fast.due
            && self.may_campaign(cx)
            && self.raft.state != StateRole::Candidate
        {
            fast.due = fast.ticks + 1 + fast.ticks / 8;
            self.step_local(MessageType::MsgHup, INVALID_ID);
        }
        self.election.fast = Some(FastElection { ticks: fast.ticks + 1, ..fast });
        true
    }
}
