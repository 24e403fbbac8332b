//! When a replica stands for election, and when a leader hands over. Only speed depends on this.

use std::ops::Range;
use std::time::Duration;

use kore_model::NodeId;
use kore_partition::rare;
use raft::{INVALID_ID, StateRole};
use rand::Rng;

use super::Replica;
use crate::turn::Turn;

/// Raft's unit of time.
pub(crate) const RAFT_TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// Silence for 0.6 to 1 s starts an election.
pub(super) const ELECTION_TICKS: Range<usize> = 12..20;
/// How often a leader checks on the replica that should lead, and after how many good checks in
/// a row it hands over. The range keeps a returning node from getting all its groups at once.
const CHECK_TICKS: usize = 2 * HEARTBEAT_TICKS;
const CHECKS_TO_HAND_OVER: Range<usize> = 5..15;

#[derive(Debug, Default)]
pub(super) struct Election {
    ticks: usize,
    /// Drawn by us rather than by Raft, so that a seed replays.
    timeout: usize,
    hurry: Option<Hurry>,
    heard_preferred: bool,
    good_checks: usize,
    /// The commit index at the last check: a replica that has it is keeping up.
    pub benchmark: u64,
}

/// There is reason to think that `term` has no leader, so no timeout need be waited out.
#[derive(Clone, Copy, Debug)]
struct Hurry {
    term: u64,
    /// The leader that died. With none, only the preferred replica hurries.
    lost: Option<NodeId>,
    ticks: usize,
}

impl Election {
    pub fn hurry_if_preferred(&mut self, term: u64) {
        self.hurry = Some(Hurry { term, lost: None, ticks: 0 });
    }
}

impl Replica {
    /// The peer's process has ended. Returns whether it was our leader.
    pub fn lose(&mut self, peer: NodeId, turn: &Turn) -> bool {
        let led = self.leader() == Some(peer);
        if led {
            rare!("a follower saw its leader's process end");
            let term = self.raft.raft.term;
            self.election.hurry = Some(Hurry { term, lost: Some(peer), ticks: 0 });
            self.hurry(turn);
        }
        led
    }

    pub(super) fn heard(&mut self, peer: NodeId, turn: &Turn) {
        self.election.heard_preferred |= turn.replicas(self.group).first() == Some(&peer);
    }

    pub(super) fn tick_election(&mut self, turn: &mut Turn) {
        self.election.ticks += 1;
        if self.is_leader() {
            self.raft.tick();
            if self.election.ticks.is_multiple_of(CHECK_TICKS) && self.is_leader() {
                self.check_preferred(turn);
            }
            return;
        }
        self.hurry(turn);
        let may_stand = self.may_stand(turn);
        let raft = &mut self.raft.raft;
        if raft.election_elapsed == 0 || self.election.timeout == 0 {
            self.election.timeout = turn.node.rng.random_range(ELECTION_TICKS);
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
        let log = &self.raft.raft.raft_log;
        let is_synced = self.unsynced.is_empty() && log.persisted == log.last_index();
        self.is_proven() && is_synced && !turn.is_stalled() && self.raft.raft.promotable()
    }

    /// The survivors stand in turn, a tick apart, until the term moves on.
    fn hurry(&mut self, turn: &Turn) {
        let Some(hurry) = self.election.hurry.take() else { return };
        let leads_still = self.leader().is_some_and(|leader| Some(leader) != hurry.lost);
        if hurry.term != self.raft.raft.term || hurry.ticks > ELECTION_TICKS.start || leads_still {
            return;
        }
        self.election.hurry = Some(Hurry { ticks: hurry.ticks + 1, ..hurry });
        self.raft.raft.leader_id = INVALID_ID;
        let mut survivors = turn.replicas(self.group).to_vec();
        survivors.retain(|node| Some(*node) != hurry.lost);
        survivors.truncate(if hurry.lost.is_some() { usize::MAX } else { 1 });
        let is_our_turn = survivors.iter().cycle().nth(hurry.ticks) == Some(&turn.id());
        if is_our_turn && self.may_stand(turn) && self.raft.raft.state != StateRole::Candidate {
            self.raft.campaign().expect("a campaign is a local message");
        }
    }

    fn check_preferred(&mut self, turn: &mut Turn) {
        let preferred = turn.replicas(self.group).first().copied().filter(|&it| it != turn.id());
        let heard = std::mem::take(&mut self.election.heard_preferred);
        let ready = preferred.filter(|&node| heard && self.is_caught_up(node));
        self.election.good_checks = ready.map_or(0, |_| self.election.good_checks + 1);
        if let Some(preferred) = ready
            && self.election.good_checks >= turn.node.rng.random_range(CHECKS_TO_HAND_OVER)
        {
            self.election.good_checks = 0;
            self.raft.transfer_leader(preferred.0.into());
        }
        self.follow_map(turn);
        self.election.benchmark = self.raft.raft.raft_log.committed;
    }
}
