//! Keeps a replica that may have forgotten from undoing what it once promised.
//!
//! From inside, an old copy of a disk looks just like a restart. So unless its disk is new,
//! a replica starts on probation, in two stages:
//!
//! 1. It takes no part at all until **every** other replica has reported its term and the end
//!    of its log. Whatever ours helped to commit is in one of those logs, and any vote that it
//!    gave was in one of those terms. It then moves to the highest term, with its vote spent.
//! 2. It follows a leader, but neither stands nor votes for a log that ends before the longest
//!    one reported: its *floor*. Probation ends when its own log reaches the floor.
//!
//! With an attestor for the disk, a majority's reports will do for the first stage. Nor need a node
//! that is leaving the group be heard, dead as it may be, once a leader is shown to be the latest
//! by voters that do not count on us: all that ever committed is then in that leader's log.
//!
//! This holds while only a minority has forgotten. If a majority is known to have, we wait, or go
//! on at an operator's word in a new [epoch](super::divergence).

use std::time::Duration;

use kore_control::GroupId;
use kore_model::NodeId;
use kore_partition::rare;
use raft::INVALID_ID;
use serde::{Deserialize, Serialize};

use super::recovery_round::{RecoveryRound, RecoveryResponse, RoundId};
use super::{LogId, Message, RaftGroup, raft_internals};
use crate::DiskState;
use crate::system::DiskTrust;
use crate::context::{Interval, Context};

const REQUEST_PERIOD: Duration = Duration::from_millis(100);
/// A floor may be an entry that never commits and is lost, so it is measured again this often.
const ROUND_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RecoveryRequest {
    round: RoundId,
    last_log_id: LogId,
}

#[derive(Debug)]
pub(super) struct Probation {
    recovery: RecoveryRound,
    /// `None` in the first stage.
    pub floor: Option<LogId>,
    requested: Option<RoundId>,
    request_interval: Interval,
    round_interval: Interval,
    /// This node may have had a log of the group and dropped it, so a sound disk proves nothing.
    is_newcomer: bool,
}

impl Probation {
    pub fn new(is_newcomer: bool, cx: &Context) -> Self {
        let (recovery, (request_interval, round_interval)) =
            (RecoveryRound::new(cx.state.config.incarnation), Default::default());
        Self {
            recovery,
            floor: None,
            requested: None,
            request_interval,
            round_interval,
            is_newcomer,
        }
    }
}

impl RaftGroup {
    pub fn is_proven(&self) -> bool {
        self.probation.is_none() && !self.has_diverged()
    }

    /// The planner has seen the group arrive after so many moves. That stays true even if its word
    /// never gets into the map, and the one node that knew it to be there may have forgotten.
    pub fn note_arrival(&mut self, moves: Option<u32>) {
        self.arrival = self.arrival.max(moves);
    }

    /// Whether it has learned which terms it may have forgotten.
    pub(super) fn knows_its_term(&self) -> bool {
        self.probation.as_ref().is_none_or(|it| it.floor.is_some())
    }

    /// The nodes that must be heard from before this replica can take part.
    pub(super) fn waiting_for(&self, cx: &Context) -> Vec<NodeId> {
        let Some(probation) = self.probation.as_ref().filter(|it| it.floor.is_none()) else {
            return Vec::new();
        };
        let mut unanswered = peers_to_ask(self.group, self.arrival, cx);
        unanswered.retain(|node| !probation.recovery.responses.contains_key(node));
        let reasons = [
            unanswered,
            self.majority_with_data_loss(probation, cx),
            cx.state.pending_attestors.clone(),
        ];
        reasons.into_iter().find(|nodes| !nodes.is_empty()).unwrap_or_default()
    }

    pub(super) fn send_recovery_requests(&mut self, cx: &mut Context) {
        let (now, last_log_id) = (cx.now.instant, self.last_log_id());
        let Some(probation) = &mut self.probation else { return };
        probation.recovery.ask(peers_to_ask(self.group, self.arrival, cx));
        if probation.floor.is_some() && probation.round_interval.is_due(now, ROUND_PERIOD) {
            probation.recovery.begin_round();
        }
        let round = probation.recovery.round;
        let is_new = probation.requested.replace(round) != Some(round);
        if probation.request_interval.is_due(now, REQUEST_PERIOD) || is_new {
            let request = RecoveryRequest { round, last_log_id };
            let others = peers_to_ask(self.group, self.arrival, cx);
            others
                .into_iter()
                .for_each(|peer| self.send(peer, Message::RecoveryRequest(request), cx));
        }
    }

    pub(super) fn answer_recovery_request(
        &mut self,
        from: NodeId,
        request: RecoveryRequest,
        cx: &mut Context,
    ) {
        if self.can_propose() && self.last_log_id() == self.last_before_removal {
            self.propose(Vec::new(), cx);
        }
        let shared =
            self.raft.raft_log.match_term(request.last_log_id.index, request.last_log_id.term);
        self.rewind_if_forgotten(from, if shared { request.last_log_id.index } else { 0 });
        let response = RecoveryResponse {
            round: request.round,
            incarnation: cx.state.config.incarnation,
            term: self.raft.term,
            knows_its_term: self.knows_its_term(),
            // A learner helps to commit nothing, and cannot stand: a floor that only it reaches
            // would leave nobody to elect.
            last_log_id: if self.is_voter(cx) { self.last_log_id() } else { LogId::default() },
            map_version: cx.state.map.version,
            incomplete: self.is_incomplete(cx),
            membership: (self.applied(), self.membership().clone().into()),
            is_stable_leader: self.is_stable_leader_without(from),
            arrival: self.arrival,
        };
        self.send(from, Message::RecoveryResponse(response), cx);
    }

    pub(super) fn note_recovery_response(
        &mut self,
        from: NodeId,
        response: RecoveryResponse,
        cx: &Context,
    ) {
        self.note_arrival(response.arrival);
        if let Some(probation) = &mut self.probation
            && response.map_version <= cx.state.map.version
        {
            probation.recovery.take(from, response);
        }
    }

    /// Moves probation along, as far as the evidence allows.
    pub(super) fn advance_probation(&mut self, cx: &Context) {
        let Some(mut probation) = self.probation.take() else { return };
        let least_floor = self.raft.store().least_floor;
        probation.recovery.ask(peers_to_ask(self.group, self.arrival, cx));
        if cx.state.pending_attestors.is_empty() && self.has_enough_responses(&probation, cx) {
            let responses = || probation.recovery.responses.values();
            let longest = responses()
                .map(|response| response.last_log_id)
                .max()
                .unwrap_or(self.last_log_id());
            if probation.floor.is_none() {
                self.forgo_votes_through(
                    responses().map(|response| response.term).max().unwrap_or(0),
                );
            }
            let longest = longest.max(least_floor);
            // Each full round gives a safe floor. The lowest spares us chasing a growing log.
            probation.floor = Some(probation.floor.map_or(longest, |floor| floor.min(longest)));
        }
        // Without its log it does not know the roster, unless that has never changed.
        let has_moved = cx.state.map.placement(self.group).is_none_or(|it| it.moves > 0);
        // An attestor that has not seen this run could vouch for a copy from before it.
        let is_noticed =
            cx.state.pending_attestors.is_empty() || cx.state.config.disk == DiskState::New;
        let is_trusted = cx.state.trust == DiskTrust::Full
            && is_noticed
            && !(probation.is_newcomer && has_moved)
            && self.last_log_id() >= least_floor;
        let has_reached_floor = probation.floor.is_some_and(|floor| self.last_log_id() >= floor);
        let is_unchecked = match has_reached_floor {
            true => !probation.is_newcomer && self.is_lone_control_voter(cx),
            false => is_trusted,
        };
        if is_unchecked && cx.state.config.disk != DiskState::New {
            self.begin_epoch(cx);
        }
        if is_trusted || has_reached_floor {
            self.election.campaign_if_preferred(self.raft.term);
        } else {
            self.probation = Some(probation);
        }
    }

    /// Nobody can show it that its disk is old, yet other nodes may hold maps that it has forgotten.
    fn is_lone_control_voter(&self, cx: &Context) -> bool {
        let map = &cx.state.map;
        self.group == GroupId::Control
            && self.membership().all_voters().eq([cx.id()])
            && map.nodes().any(|(node, _)| node != cx.id())
    }

    fn has_enough_responses(&self, probation: &Probation, cx: &Context) -> bool {
        let recovery = &probation.recovery;
        let votes = |(node, response): &(&NodeId, &RecoveryResponse)| {
            response.membership.1.has_voter(**node)
        };
        let is_excused = cx.state.trust == DiskTrust::Attested
            && !cx.state.missed_an_incarnation
            && !probation.is_newcomer
            && probation.floor.is_none()
            && recovery.responses.iter().filter(votes).count() >= cx.replicas(self.group).len() / 2;
        let has_heard_enough = is_excused || recovery.unanswered().next().is_none();
        recovery.has_found_latest_leader(cx.id())
            || (has_heard_enough && self.majority_with_data_loss(probation, cx).is_empty())
    }

    /// A voter that has left may still stand, with a vote that `asker` has forgotten giving it.
    /// It cannot win once a majority without `asker` holds an entry that it was never sent.
    fn is_stable_leader_without(&self, asker: NodeId) -> bool {
        let (raft, membership) = (&self.raft, self.membership());
        let Some(term) = self.established_term() else { return false };
        let is_past = |voter: &NodeId| {
            let index = raft.prs().get(voter.0.into()).map_or(0, |progress| progress.matched);
            raft.raft_log.match_term(index, term)
                && LogId { term, index } > self.last_before_removal
        };
        let others = membership.voters.iter().copied().filter(|&voter| voter != asker);
        !raft.has_pending_conf()
            && membership.outgoing.is_empty()
            && membership.has_quorum(&others.filter(is_past).collect::<Vec<_>>())
    }

    /// We may have voted in any term up to `term`, and forgotten for whom.
    fn forgo_votes_through(&mut self, term: u64) {
        let raft = &mut self.raft;
        if term > raft.term {
            rare!("a replica on probation learned of a later term");
            raft.become_follower(term, INVALID_ID);
        }
        raft_internals::withhold_vote(raft);
    }

    /// The voters that are known to have lost some of their log, if they are a majority.
    fn majority_with_data_loss(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        let has_lost = |node: &NodeId| match probation.recovery.responses.get(node) {
            Some(response) => response.incomplete,
            None if *node == cx.id() => cx.state.config.disk == DiskState::Damaged,
            None => cx.state.empty_disk_peers.contains(node) || cx.state.map.is_retired(*node),
        };
        let reported =
            probation.recovery.responses.values().map(|it| (it.membership.0, &*it.membership.1));
        let newer = reported.filter(|&(index, _)| index > self.applied());
        let membership =
            newer.max_by_key(|&(index, _)| index).map_or(self.membership(), |(_, it)| it);
        membership.majority_where(has_lost)
    }

    /// A newcomer is made a voter only once it has some of the log.
    fn is_incomplete(&self, cx: &Context) -> bool {
        let is_blank = self.last_log_id() == LogId::default() && !self.is_voter(cx);
        is_blank || (cx.state.config.disk == DiskState::Damaged && !self.is_proven())
    }

    /// One that is on its way out helps to commit until the joint step is over.
    fn is_voter(&self, cx: &Context) -> bool {
        self.membership().has_voter(cx.id())
    }

    pub(super) fn last_log_id(&self) -> LogId {
        let log = &self.raft.raft_log;
        LogId { term: log.last_term(), index: log.last_index() }
    }
}

/// Who must report. Those who are leaving a group that has arrived may have been switched off.
fn peers_to_ask(group: GroupId, arrival: Option<u32>, cx: &Context) -> Vec<NodeId> {
    let mut fellows = cx.peers(group);
    if let Some(arrived) = cx.state.map.placement(group).filter(|it| Some(it.moves) == arrival) {
        fellows.retain(|node| arrived.replicas.contains(node));
    }
    fellows
}
