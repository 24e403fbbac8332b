//! When a replica stands for election. Only speed depends on this.

use std::ops::Range;
use std::time::Duration;

use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::MessageType;
use raft::{INVALID_ID, StateRole};
use rand::Rng;

use super::{Fitness, Replica};
use crate::turn::Turn;

/// Raft's unit of time.
pub(crate) const RAFT_TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// After 0.6 s of silence the followers stand in turn. If that fails, chance parts them.
pub(super) const ELECTION_TICKS: Range<usize> = 12..20;
const TIMEOUT_TICKS: Range<usize> = ELECTION_TICKS.start + 3..ELECTION_TICKS.end;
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
}

impl Election {
    pub fn hurry_if_preferred(&mut self, term: u64) {
        self.hurry = Some(Hurry { term, lost: None, is_dead: false, ticks: 0 });
    }
}

impl Replica {
    /// The peer's process has ended. Returns whether it was our leader.
    pub fn lose(&mut self, peer: NodeId, turn: &Turn) -> bool {
        let led = self.leader() == Some(peer);
        if led {
            rare!("a follower saw its leader's process end");
            let term = self.raft.term;
            self.election.hurry = Some(Hurry { term, lost: Some(peer), is_dead: true, ticks: 0 });
            self.hurry(turn);
        }
        led
    }

    pub(super) fn tick_election(&mut self, turn: &mut Turn) {
        self.election.ticks += 1;
        if self.is_leader() {
            self.retry_skips();
            self.raft.tick();
            self.make_way(turn);
            if self.election.ticks.is_multiple_of(CHECK_TICKS) && self.is_leader() {
                self.check_preferred(turn);
                self.follow_map(turn);
                self.election.benchmark = self.raft.raft_log.committed;
            }
            return;
        }
        self.election.benchmark = self.raft.raft_log.committed;
        if self.leader().is_some() && self.raft.election_elapsed >= ELECTION_TICKS.start {
            rare!("a follower gave up on a silent leader");
            let (term, lost) = (self.raft.term, self.leader());
            self.election.hurry = Some(Hurry { term, lost, is_dead: false, ticks: 0 });
            self.raft.leader_id = INVALID_ID;
        }
        self.hurry(turn);
        let may_stand = self.may_stand(turn);
        let raft = &mut self.raft;
        if raft.election_elapsed == 0 || self.election.timeout == 0 {
            self.election.timeout = turn.node.rng.random_range(TIMEOUT_TICKS);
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
    pub(super) fn may_stand(&self, turn: &Turn) -> bool {
        let log = &self.raft.raft_log;
        let is_synced = self.unsynced.is_empty() && log.persisted == log.last_index();
        self.fitness(turn) >= Fitness::Spent && is_synced && self.raft.promotable()
    }

    /// The survivors stand in turn, a tick apart, until the term moves on.
    fn hurry(&mut self, turn: &Turn) {
        let Some(hurry) = self.election.hurry.take() else { return };
        let leads_still =
            self.leader().is_some_and(|leader| !hurry.is_dead || Some(leader) != hurry.lost);
        if hurry.term != self.raft.term || hurry.ticks > ELECTION_TICKS.start || leads_still {
            return;
        }
        self.election.hurry = Some(Hurry { ticks: hurry.ticks + 1, ..hurry });
        self.raft.leader_id = INVALID_ID;
        let mut survivors = turn.replicas(self.group).to_vec();
        survivors.retain(|node| Some(*node) != hurry.lost);
        survivors.truncate(if hurry.lost.is_some() { usize::MAX } else { 1 });
        let is_our_turn = survivors.iter().cycle().nth(hurry.ticks) == Some(&turn.id());
        if is_our_turn && self.may_stand(turn) && self.raft.state != StateRole::Candidate {
            self.prompt(MessageType::MsgHup, INVALID_ID);
        }
    }
}
