//! Decides when a replica campaigns. Only the speed of failover depends on this, never safety.
//!
//! Raft waits for a randomized election timeout, to avoid split votes. Followers that have evidence
//! that their leader is gone hold a *fast election* instead. They all start the pre-vote at once,
//! and each yields to a better rival: one with a longer log, or else one with a higher election
//! priority.
//!
//! See `journal/failover.md`.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::MessageType;
use raft::{INVALID_ID, StateRole};
use rand::Rng;

use super::{RaftGroup, raft_internals};
use crate::context::Context;
use crate::message::Eligibility;
use crate::record::LogId;

/// Raft's unit of time.
pub(crate) const RAFT_TICK: Duration = Duration::from_millis(50);
pub(super) const HEARTBEAT_TICKS: usize = 2;
/// After 0.6 s without a leader's message, followers begin a fast election.
pub(super) const ELECTION_TICKS: Range<usize> = 12..20;
/// If the fast election fails, Raft's randomized timeout is drawn from this range.
const TIMEOUT_TICKS: Range<usize> = ELECTION_TICKS.start + 3..ELECTION_TICKS.end;
/// A follower waits only this long if the failure detector reports the leader's node as silent.
const SILENT_NODE_TICKS: usize = HEARTBEAT_TICKS + 1;
/// How long a fast election lasts, in worker ticks ([`crate::TICK`]).
const FAST_ELECTION_TICKS: usize = 60;
/// How long a replica waits after it has yielded to a rival, in worker ticks.
const YIELD_TICKS: usize = 10;
/// How often a leader considers a transfer to the preferred leader, and a change of membership.
pub(super) const CHECK_TICKS: usize = 2 * HEARTBEAT_TICKS;

/// A replica's election timers.
#[derive(Debug, Default)]
pub(super) struct Election {
    pub ticks: usize,
    /// The randomized election timeout. We draw it in place of the library, so that a simulation
    /// replays from its seed.
    timeout: usize,
    fast: Option<FastElection>,
    /// The commit index at the leader's last check. A follower that has matched it is caught up.
    pub commit_at_last_check: u64,
}

/// A campaign that does not wait for the election timeout, because `term` seems to have no leader.
#[derive(Clone, Copy, Debug)]
struct FastElection {
    term: u64,
    /// The leader that is gone. If there was none, only the preferred leader campaigns.
    lost: Option<NodeId>,
    /// Whether that leader's process has ended, so that any message still to come from it is stale.
    is_dead: bool,
    ticks: usize,
    /// The tick at which to start the next pre-vote.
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
    /// Starts a fast election if the peer, whose process has ended, was our leader. Returns whether
    /// it was.
    pub fn note_peer_down(&mut self, peer: NodeId, cx: &Context) -> bool {
        // As a learner, it must speak again before it is promoted. An empty disk may replace it first.
        self.peer_moves.remove(&peer);
        let led = self.leader() == Some(peer);
        if led {
            rare!("a follower saw its leader's process end");
            self.election.fast = Some(FastElection::new(self.raft.term, Some(peer), true));
            self.run_fast_election(cx);
        }
        led
    }

    /// Must be called every [`crate::TICK`]. Returns whether a fast election is under way, in which
    /// case the group may have messages to send.
    pub fn tick_fast_election(&mut self, cx: &Context) -> bool {
        if !cx.state.health.silent_peers.is_empty()
            && self.leader().is_some_and(|leader| cx.state.health.silent_peers.contains(&leader))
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
            self.transfer_if_impaired_or_leaving(cx);
            if self.election.ticks.is_multiple_of(CHECK_TICKS) && self.is_leader() {
                self.transfer_if_preferred_is_ready(cx);
                self.follow_map(cx);
                self.send_history(cx);
                self.offer_snapshots(cx);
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
            // The old leader's lease must still expire, or we would ignore the replicas that may
            // campaign.
            raft_internals::advance_election_timer(raft);
        }
    }

    /// Whether we are an eligible voter whose log is synced, which the library requires of a new
    /// leader.
    pub(super) fn may_campaign(&self, cx: &Context) -> bool {
        let log = &self.raft.raft_log;
        let is_synced = self.unsynced.is_empty() && log.persisted == log.last_index();
        self.eligibility(cx) >= Eligibility::AtLimit && is_synced && self.is_electable(cx)
    }

    /// The replicas in the order in which they should lead, if their logs are equal. After the
    /// preferred leader the order differs between groups, so that a failed node's leaderships are
    /// spread over several nodes. Slow nodes come last.
    pub(super) fn election_priority(&self, cx: &Context) -> Vec<NodeId> {
        let mut nodes = cx.replicas(self.group).to_vec();
        // The group's rank among those that have the same preferred leader.
        let earlier = self.group.data_group().map_or(0, |it| it.0 as usize);
        let earlier = cx.state.map.placements.iter().take(earlier);
        let rank = earlier.filter(|it| it.replicas.first() == nodes.first()).count();
        if let Some(successors @ [_, ..]) = nodes.get_mut(1..) {
            successors.rotate_left(rank % successors.len());
        }
        nodes.sort_by_key(|node| cx.state.health.slow_nodes.contains(node));
        nodes
    }

    /// Whether to ignore a rival's pre-vote request during a fast election, because we are the
    /// better candidate. If the rival is better, we abandon our own pre-vote for a while.
    pub(super) fn outranks(&mut self, rival: NodeId, theirs: LogId, cx: &Context) -> bool {
        let election_priority = self.election_priority(cx);
        let priority =
            |node| Reverse(election_priority.iter().take_while(|&&it| it != node).count());
        let is_better = (self.last_log_id(), priority(cx.id())) > (theirs, priority(rival))
            && self.eligibility(cx) >= Eligibility::AtLimit
            && self.is_electable(cx);
        let is_current =
            |fast: &&mut FastElection| fast.lost.is_some() && fast.term == self.raft.term;
        let Some(fast) = self.election.fast.as_mut().filter(is_current) else { return false };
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

    /// Starts a pre-vote if one is due. It is repeated with backoff, because the other followers
    /// may give up on the leader a moment after us. Returns whether the fast election is still
    /// under way.
    fn run_fast_election(&mut self, cx: &Context) -> bool {
        let Some(mut fast) = self.election.fast.take() else { return false };
        let has_leader =
            self.leader().is_some_and(|leader| !fast.is_dead || Some(leader) != fast.lost);
        if fast.term != self.raft.term || fast.ticks > FAST_ELECTION_TICKS || has_leader {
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
