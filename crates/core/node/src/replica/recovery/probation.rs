//! Probation keeps a replica that may have lost data from breaking what it once promised. Its
//! nearest relative is the recovering status of Viewstamped Replication.
//!
//! To the node itself, an old copy of its disk looks just like a restart. So unless its disk is
//! new, a replica starts on probation, which has two stages:
//!
//! 1. It takes no part at all until **every** other replica has reported its term and the end of
//!    its log. Whatever this replica helped to commit is in one of those logs, and any vote that it
//!    gave was in one of those terms. It then moves to the highest term, and gives no vote in it.
//! 2. It follows a leader, but does not campaign, and does not vote for a log that ends before its
//!    *floor*: the end of the longest log reported. Probation ends when its own log reaches the
//!    floor. The replica is then *proven*.
//!
//! **A replica may vote again only once the responses, with its own disk, cover every term and every
//! committed entry that any process of its node had a part in.** Three sets of responses do:
//!
//! - Those of every holder, if the map names every member of the newest membership that they report.
//!   A member is its disk, so an empty directory at its address is silence. A retired one is passed
//!   over, unless our disk [may be a copy](crate::DiskLocation) whose original could go on with it. If
//!   the map names no other holder, it must be known to be current. A [replacement](super::replacement)
//!   that has never been a voter is passed over too.
//! - Those that show a leader to be the latest, whose log has all that ever committed. So a node that
//!   is leaving the group, which may be dead, need not respond.
//! - Those of a quorum, if the [disk is complete](super::complete_disk).
//!
//! This is safe while only a minority has lost data. If a majority is known to have, the replica
//! waits until an operator lets it go on in a new [epoch](super::divergence), or has the group
//! [rebuilt](super::rebuild). Even [trust](super::trust) does not overrule a log that is still there.
//!
//! See `journal/old-disks.md` and `journal/member-is-its-disk.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::{GroupId, Placement};
use kore_model::{NodeId, Term};
use kore_partition::rare;
use raft::INVALID_ID;

use super::recovery_round::RecoveryRound;
use crate::DiskState;
use crate::context::{Context, Interval};
use crate::message::{Message, RecoveryRequest, RecoveryResponse, RoundId};
use crate::record::{LogId, Membership};
use crate::replica::{LogStorage, RaftGroup, raft_internals};

const REQUEST_PERIOD: Duration = Duration::from_millis(100);
/// How often the floor is measured again, because it may be an entry that never commits and is
/// overwritten.
const ROUND_PERIOD: Duration = Duration::from_secs(1);

/// The state of a replica that is on probation.
#[derive(Debug)]
pub(super) struct Probation {
    pub recovery: RecoveryRound,
    /// The index that the replica had applied when it was opened, and its voters at that index.
    pub found_voters: (u64, BTreeSet<NodeId>),
    /// The entry that our log must reach. It is `None` in the first stage.
    pub floor: Option<LogId>,
    /// The Raft tick at which each peer last responded.
    pub heard_at: BTreeMap<NodeId, usize>,
    /// The Raft tick from which the disk's trust has counted.
    pub trusted_at: Option<usize>,
    /// See [`RaftGroup::delays_trust`].
    pub delays_trust: bool,
    /// The round for which requests were last sent.
    requested: Option<RoundId>,
    request_interval: Interval,
    round_interval: Interval,
    /// The nodes that have said that they have no replica, each with the version of its map.
    without_replica: BTreeMap<NodeId, u64>,
    /// Whether a round has begun in the second stage.
    has_measured_again: bool,
    /// The peers that were silent for a whole round of the second stage, and still are.
    silent: Vec<NodeId>,
    /// Whether this node may once have had a log of the group and discarded it. If so, an intact
    /// disk proves nothing.
    pub is_newcomer: bool,
}

impl Probation {
    pub fn new(
        group: GroupId,
        is_newcomer: bool,
        log: &LogStorage,
        placement: &Placement,
        cx: &Context,
    ) -> Self {
        // A former holder that is given the group again, and restarts, may have only the first part
        // of the log. It is then a voter in a membership from before the leaving voters joined.
        let membership = log.membership.as_ref().expect("a replica starts with a membership");
        let was_newcomer = cx.state.disk.evidence.unproven.contains(&group)
            && placement.moves > 1
            && has_unknown_majority(membership, placement);
        Self {
            recovery: RecoveryRound::new(cx.state.config.incarnation),
            found_voters: (log.applied, membership.voters.clone()),
            floor: None,
            heard_at: BTreeMap::new(),
            trusted_at: None,
            delays_trust: false,
            requested: None,
            request_interval: Interval::default(),
            round_interval: Interval::default(),
            without_replica: BTreeMap::new(),
            has_measured_again: false,
            silent: Vec::new(),
            is_newcomer: is_newcomer || was_newcomer,
        }
    }
}

impl RaftGroup {
    /// Whether the replica is past probation, and has not diverged or begun a rebuild since.
    pub fn is_proven(&self) -> bool {
        self.recovery.may_lead()
    }

    /// The group and its count of moves, if the replica is proven and has yet to report that.
    pub fn take_proven(&mut self, cx: &Context) -> Option<(GroupId, u32)> {
        let moves = cx.state.map.placement(self.group)?.moves;
        let is_news =
            self.is_proven() && self.recovery.reported_proven.replace(moves) != Some(moves);
        is_news.then_some((self.group, moves))
    }

    /// Records that the planner has seen the group finish its move number `moves`. That stays true
    /// even if it never gets into the map, and the one node that knew it to be committed may have
    /// lost it.
    pub fn note_arrival(&mut self, moves: Option<u32>) {
        self.recovery.arrival = self.recovery.arrival.max(moves);
    }

    /// The nodes that must respond before this replica can take part.
    pub(in crate::replica) fn waiting_for(&self, cx: &Context) -> Vec<NodeId> {
        let Some(probation) = &self.recovery.probation else { return Vec::new() };
        if probation.floor.is_some() {
            // One of them may have the only log that reaches the floor.
            return if self.leader().is_none() { probation.silent.clone() } else { Vec::new() };
        }
        let mut unanswered = peers_to_ask(self.group, self.recovery.arrival, cx);
        unanswered.retain(|node| !probation.recovery.responses.contains_key(node));
        let reasons = [
            if cx.state.disk.is_trusted {
                self.unheard_later_voters(probation, cx)
            } else {
                vec![]
            },
            unanswered,
            self.majority_with_data_loss(probation, cx),
            self.unplaced_members(probation, cx),
            self.quorum_of_the_original(probation, cx),
            self.checkers_of_the_map(cx),
        ];
        reasons.into_iter().find(|nodes| !nodes.is_empty()).unwrap_or_default()
    }

    /// Whether no response that is still to come could end the first stage.
    pub(super) fn has_lost_majority(&self, cx: &Context) -> bool {
        let waiting = self.recovery.probation.as_ref().filter(|it| it.floor.is_none());
        waiting.is_some_and(|probation| {
            probation.recovery.unanswered().next().is_none()
                && !self.majority_with_data_loss(probation, cx).is_empty()
        })
    }

    pub(in crate::replica) fn send_recovery_requests(&mut self, cx: &mut Context) {
        let (now, last_log_id) = (cx.now.instant, self.last_log_id());
        let unplaced = self.recovery.probation.as_ref().map(|it| self.unplaced_members(it, cx));
        let Some((probation, unplaced)) = self.recovery.probation.as_mut().zip(unplaced) else {
            return;
        };
        probation.recovery.set_peers(peers_to_ask(self.group, self.recovery.arrival, cx));
        if probation.floor.is_some() && probation.round_interval.is_due(now, ROUND_PERIOD) {
            if std::mem::replace(&mut probation.has_measured_again, true) {
                probation.silent = probation.recovery.unanswered().collect();
            }
            probation.recovery.begin_round();
        }
        let round = probation.recovery.round;
        let is_new = probation.requested.replace(round) != Some(round);
        if probation.request_interval.is_due(now, REQUEST_PERIOD) || is_new {
            let request = RecoveryRequest { round, last_log_id };
            for peer in
                peers_to_ask(self.group, self.recovery.arrival, cx).into_iter().chain(unplaced)
            {
                self.send(peer, Message::RecoveryRequest(request), cx);
            }
        }
    }

    pub(in crate::replica) fn answer_recovery_request(
        &mut self,
        from: NodeId,
        request: RecoveryRequest,
        cx: &mut Context,
    ) {
        // We count as a stable leader only once there is an entry that the removed voters never
        // got.
        if self.can_propose() && self.last_log_id() == self.recovery.last_before_removal {
            self.propose(Vec::new(), cx);
        }
        let shared =
            self.raft.raft_log.match_term(request.last_log_id.index, request.last_log_id.term);
        self.rewind_if_forgotten(from, if shared { request.last_log_id.index } else { 0 });
        let response = RecoveryResponse {
            holders: cx.holders(self.group).map(|node| (node, None)).collect(),
            round: request.round,
            incarnation: cx.state.config.incarnation,
            term: self.raft.term,
            knows_its_term: self.recovery.knows_its_term(),
            last_log_id: self.last_log_id(),
            map_version: cx.state.map.version,
            incomplete: self.is_incomplete(cx),
            has_lost_data: self.has_lost_data(cx) && !self.is_proven(),
            could_lead: self.could_lead(cx),
            applied: self.committed_log_id(self.applied_index()),
            membership: self.membership().clone().into(),
            logged_voters: self.logged_voters(),
            is_stable_leader: self.is_stable_leader_without(from),
            arrival: self.recovery.arrival,
        };
        self.send(from, Message::RecoveryResponse(self.if_starting_over(response, cx)), cx);
    }

    pub(in crate::replica) fn note_recovery_response(
        &mut self,
        from: NodeId,
        response: RecoveryResponse,
        cx: &Context,
    ) {
        self.note_arrival(response.arrival);
        // A peer that has yet to hear of us would not pass our epoch on with its votes.
        let knows_us = !cx.state.config.may_have_original
            || response.holders.iter().any(|&(node, _)| node == cx.id());
        if let Some(probation) = &mut self.recovery.probation
            && response.map_version <= cx.state.map.version
            && cx.is_holder(from, self.group)
            && knows_us
        {
            probation.silent.retain(|&node| node != from);
            probation.heard_at.insert(from, self.election.ticks);
            probation.recovery.record(from, response);
        }
    }

    pub(in crate::replica) fn note_no_replica(&mut self, from: NodeId, map_version: u64) {
        if let Some(probation) = &mut self.recovery.probation {
            probation.without_replica.insert(from, map_version);
        }
    }

    /// Moves through the stages of probation, as far as the responses and our trust in the disk
    /// allow.
    pub(in crate::replica) fn advance_probation(&mut self, cx: &Context) {
        let Some(mut probation) = self.recovery.probation.take() else { return };
        let least_floor = self.raft.store().least_floor;
        probation.recovery.set_peers(peers_to_ask(self.group, self.recovery.arrival, cx));
        if self.has_enough_responses(&probation, cx) {
            let responses = || probation.recovery.responses.values();
            let longest = self.longest_log(&probation);
            if probation.floor.is_none() {
                self.forgo_votes_through(
                    responses().map(|response| response.term).max().unwrap_or(0),
                );
            }
            let longest = longest.max(least_floor);
            // Every complete round gives a safe floor. Keep the lowest, so as not to chase a
            // growing log.
            probation.floor = Some(probation.floor.map_or(longest, |floor| floor.min(longest)));
        }
        let is_trusted = self.apply_trust(&mut probation, cx);
        let has_reached_floor = probation.floor.is_some_and(|floor| self.last_log_id() >= floor);
        let is_unchecked = match has_reached_floor {
            true => !probation.is_newcomer && self.is_lone_control_voter(cx),
            false => is_trusted,
        };
        // A recovery has given the group to its only founder, whose empty log makes it the only voter.
        let is_refounded = has_reached_floor
            && cx.state.map.placement(self.group).is_none_or(|it| it.moves > 0)
            && self.last_log_id() == LogId::default()
            && self.membership().all_voters().eq([cx.id()])
            && cx.peers(self.group).is_empty();
        if is_refounded || (is_unchecked && cx.state.config.disk != DiskState::New) {
            self.begin_epoch(cx);
        }
        if is_trusted || has_reached_floor {
            self.election.campaign_if_preferred(self.raft.term);
            self.recovery.salvage = Default::default();
        } else {
            self.recovery.probation = Some(probation);
        }
    }

    /// Whether we are the control group's only voter in a cluster of several nodes. No replica can
    /// then show that our disk is old, yet other nodes may hold maps that it has lost.
    fn is_lone_control_voter(&self, cx: &Context) -> bool {
        let map = &cx.state.map;
        self.group == GroupId::Control
            && self.membership().all_voters().eq([cx.id()])
            && map.nodes().any(|(node, _)| node != cx.id())
    }

    /// Whether the current round has enough responses to give a safe floor.
    fn has_enough_responses(&self, probation: &Probation, cx: &Context) -> bool {
        let recovery = &probation.recovery;
        let has_heard_all = || {
            recovery.unanswered().all(|it| self.is_unpromoted_replacement(it, probation, cx))
                && self.unplaced_members(probation, cx).is_empty()
                && self.quorum_of_the_original(probation, cx).is_empty()
                && !self.may_have_unknown_peers(cx)
        };
        recovery.has_found_latest_leader(cx.id())
            || ((has_heard_all() || self.is_excused(probation, cx))
                && self.majority_with_data_loss(probation, cx).is_empty())
    }

    /// Whether we have nobody to ask, by a map that may be from before the group grew. Otherwise it is
    /// the peers that show a map to be old.
    fn may_have_unknown_peers(&self, cx: &Context) -> bool {
        !cx.state.disk.is_map_checked && cx.peers(self.group).is_empty()
    }

    /// The control group's other members, if we wait for it to check our map.
    fn checkers_of_the_map(&self, cx: &Context) -> Vec<NodeId> {
        if self.may_have_unknown_peers(cx) { cx.peers(GroupId::Control) } else { Vec::new() }
    }

    /// The end of the longest log that was reported. A learner or a former voter cannot be elected,
    /// so a floor that only it reaches would leave nobody to elect. It counts with what it has
    /// applied, which the voters have too, even if it was not yet a voter when it responded.
    fn longest_log(&self, probation: &Probation) -> LogId {
        let newest = self.newest_membership(probation);
        let ends = probation.recovery.responses.iter().map(|(&node, response)| {
            let votes = response.membership.has_voter(node) && newest.has_voter(node);
            if votes { response.last_log_id } else { response.applied }
        });
        ends.max().unwrap_or(self.last_log_id())
    }

    /// The membership of whichever replica has applied the most, this one included.
    pub(super) fn newest_membership<'a>(&'a self, probation: &'a Probation) -> &'a Membership {
        let newer =
            probation.recovery.responses.values().filter(|it| it.applied.index > self.applied());
        newer.max_by_key(|it| it.applied.index).map_or(self.membership(), |it| &it.membership)
    }

    /// The members that a peer's log names and our map does not, so that we do not know to ask them.
    /// A learner counts, because it may have become a voter since.
    ///
    /// After `trust-disk` it may be the log that is behind. Such a member then has our map, and says
    /// that it has no replica. The control group's log is never ahead of its node's map.
    fn unplaced_members(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        let mut responses = probation.recovery.responses.values();
        if self.group == GroupId::Control || responses.all(|it| it.applied == LogId::default()) {
            return Vec::new();
        }
        let newest = self.newest_membership(probation);
        let members = newest.all_voters().chain(newest.learners.iter().copied());
        members
            .filter(|&it| !cx.is_holder(it, self.group) && !cx.state.map.is_retired(it))
            .filter(|it| probation.without_replica.get(it) != Some(&cx.state.map.version))
            .collect()
    }

    /// The retired voters, which we pass over, if our disk may be a copy and its original could form a
    /// quorum with them. They have not met us, so their real disks would take it for the latest.
    fn quorum_of_the_original(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        if !cx.state.config.may_have_original {
            return Vec::new();
        }
        let mut quorum = self.newest_membership(probation).majority_where(|&node| {
            node == cx.id()
                || (cx.state.map.is_retired(node)
                    && !probation.recovery.responses.contains_key(&node))
        });
        quorum.retain(|&node| node != cx.id());
        quorum
    }

    /// Whether we lead, no change of membership is under way, and no removed voter can be elected.
    ///
    /// A removed voter may still campaign, with a vote that `asker` has forgotten giving it. It
    /// cannot win once a quorum without `asker` holds an entry that it was never sent.
    fn is_stable_leader_without(&self, asker: NodeId) -> bool {
        let (raft, membership) = (&self.raft, self.membership());
        let Some(Term(term)) = self.established_term() else { return false };
        let is_past = |voter: &NodeId| {
            let index = raft.prs().get(voter.0.into()).map_or(0, |progress| progress.matched);
            raft.raft_log.match_term(index, term)
                && LogId { term, index } > self.recovery.last_before_removal
        };
        let others = membership.voters.iter().copied().filter(|&voter| voter != asker);
        !raft.has_pending_conf()
            && membership.outgoing.is_empty()
            && membership.has_quorum(&others.filter(is_past).collect::<Vec<_>>())
    }

    /// Gives up our vote in every term up to `term`, because we may have voted and forgotten for
    /// whom.
    fn forgo_votes_through(&mut self, term: u64) {
        let raft = &mut self.raft;
        if term > raft.term {
            rare!("a replica on probation learned of a later term");
            raft.become_follower(term, INVALID_ID);
        }
        raft_internals::withhold_vote(raft);
    }

    /// The voters that are known to have lost some of their log, if they are a majority. Otherwise
    /// it is empty. Old copies count even if all the voters are such: the group may have gone on
    /// with other voters, of which none of them knows.
    fn majority_with_data_loss(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        let has_lost = |node: &NodeId| match probation.recovery.responses.get(node) {
            Some(response) => response.incomplete,
            None if *node == cx.id() => {
                self.has_lost_data(cx)
                    || self.is_blank_founder(cx)
                    || self.is_behind_learner(probation, cx)
            }
            None => cx.state.map.is_retired(*node),
        };
        let majority = self.newest_membership(probation).majority_where(has_lost);
        if majority.is_empty() && self.is_blank_only_holder(cx) { vec![cx.id()] } else { majority }
    }

    /// Whether the group has moved to us alone, and we have no log of it, as on a disk from before the move.
    /// Our empty log names the founders as voters, and they have discarded theirs.
    fn is_blank_only_holder(&self, cx: &Context) -> bool {
        self.last_log_id() == LogId::default()
            && !self.is_voter(cx)
            && cx.state.disk.is_map_checked
            && cx.peers(self.group).is_empty()
    }

    /// Whether the node's disk is known to lack something that it once held of this group.
    pub(super) fn has_lost_data(&self, cx: &Context) -> bool {
        cx.state.config.disk == DiskState::Damaged || cx.state.disk.is_old_in(self.group)
    }

    /// Whether our log is known to lack what it once held, if others take us for a voter. An empty
    /// log shows that, because a new replica becomes a voter only once it has entries.
    pub(super) fn is_incomplete(&self, cx: &Context) -> bool {
        let is_blank = self.last_log_id() == LogId::default() && !self.is_voter(cx);
        is_blank
            || (!self.is_proven() && (self.has_lost_data(cx) || self.is_blank_founder(cx)))
            || self.recovery.probation.as_ref().is_some_and(|it| self.is_behind_learner(it, cx))
    }

    /// Whether we are the only voter, and lack what a peer has applied. No leader can bring it back.
    fn is_behind_learner(&self, probation: &Probation, cx: &Context) -> bool {
        let is_only_us = |membership: &Membership| membership.all_voters().eq([cx.id()]);
        let mut responses = probation.recovery.responses.values();
        is_only_us(self.newest_membership(probation))
            && responses.any(|it| it.applied > self.last_log_id() && is_only_us(&it.membership))
    }

    /// Whether we are a founder that may have left the group and returned, and has no log yet. Our
    /// empty log makes us a voter, but the group's log is with the other holders. One that has
    /// never discarded a log only lags, however often the group has moved.
    fn is_blank_founder(&self, cx: &Context) -> bool {
        self.last_log_id() == LogId::default()
            && (cx.state.disk.returned.contains(&self.group)
                || self.raft.store().has_lost_entries())
            && self.is_voter(cx)
            && cx.state.map.placement(self.group).is_some_and(|it| it.moves > 1)
            && !cx.peers(self.group).is_empty()
    }

    /// Whether we are a voter. An outgoing voter counts, because it helps to commit until joint
    /// consensus ends.
    fn is_voter(&self, cx: &Context) -> bool {
        self.membership().has_voter(cx.id())
    }

    pub(in crate::replica) fn last_log_id(&self) -> LogId {
        let log = &self.raft.raft_log;
        if log.unstable.entries.is_empty() && log.unstable.snapshot.is_none() {
            return log.store.last_log_id();
        }
        LogId { term: log.last_term(), index: log.last_index() }
    }
}

/// Whether the leaving holders that `membership` does not know as voters are enough to be a quorum.
fn has_unknown_majority(membership: &Membership, placement: &Placement) -> bool {
    let unknown = placement.leaving.iter().filter(|&&node| !membership.has_voter(node));
    unknown.count() > placement.replicas.len() / 2
}

/// The peers that must respond. Once a move has finished, the replicas that it removes are left
/// out, because their nodes may have been switched off.
fn peers_to_ask(group: GroupId, arrival: Option<u32>, cx: &Context) -> Vec<NodeId> {
    let mut peers = cx.peers(group);
    if let Some(arrived) = cx.state.map.placement(group).filter(|it| Some(it.moves) == arrival) {
        peers.retain(|node| arrived.replicas.contains(node));
    }
    peers
}
