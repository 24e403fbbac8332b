//! Lets a node that stops on purpose beside a dead voter come back by itself, even after a reboot.
//!
//! [Probation](super::probation) waits for the dead voter, because it and the returning disk may have
//! been a quorum. So before the stop, the group drops that voter by an ordinary joint change. That
//! leaves a *reduced* membership: two voters of three, or four of five, with the same size of quorum.
//!
//! A *guarantor* is a voter of that membership that was told of the stop, and has run ever since. Once
//! guarantors meet every quorum, they have every committed entry, every term in which a leader was elected,
//! and any entry that brings a voter back. Their responses are then enough, whatever the returning disk
//! has forgotten. The group takes the dead voter back as soon as the node has returned.
//!
//! - A guarantor knows of the stop only in its memory, and tells one process. So no two disks ever speak
//!   for each other, and two old copies wait as they do anywhere else.
//! - A guarantor that has been replaced by a copy of its disk would speak for a past that has ended. So in a
//!   reduced membership, a replica whose node may have another live process goes on only if the other
//!   voters know that no such process can be a guarantor.
//!
//! See `journal/planned-reboots.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_control::Placement;
use kore_model::{Instant, NodeId};
use kore_partition::rare;

use super::probation::Probation;
use crate::Incarnation;
use crate::context::Context;
use crate::message::{DroppedVoter, Eligibility, Message, RecoveryResponse, Testimony};
use crate::record::{LogId, Membership};
use crate::replica::{LogStorage, RaftGroup};

/// A stopping node repeats its notice every Raft tick. After this long with none, it has ended, and a
/// leader that needed it for a quorum has stepped down.
const NOTICE_LIFE: Duration = Duration::from_secs(2);

/// What a replica knows of planned stops: its peers', and its own node's.
#[derive(Debug, Default)]
pub(super) struct PlannedStops {
    /// The voters that have said that they stop, and have yet to be proven again.
    of_peers: BTreeMap<NodeId, PeerStop>,
    /// The peers that will be guarantors of our own stop.
    guarantors: BTreeSet<NodeId>,
    dropped: Option<DroppedVoter>,
    /// The end of our log when probation ended. No earlier process of our node had a part in a later entry.
    pub proven_at: u64,
}

#[derive(Debug)]
struct PeerStop {
    /// The voter that it asks the group to drop.
    dead: Option<NodeId>,
    heard: Instant,
    /// Whether our membership was reduced by then, and we could testify.
    is_guaranteed: bool,
    /// The first process of that node to ask for our response since. No other is told of the stop.
    successor: Option<Incarnation>,
}

impl PlannedStops {
    /// Begins with any drop that the replayed log shows, since no running process may remember it.
    pub fn new(log: &LogStorage, placement: &Placement) -> Self {
        let is_drop = log.membership.as_ref().is_some_and(|it| is_reduced(it, &placement.replicas));
        let dropped = log.removed_voter.filter(|&it| is_drop && placement.is_held_by(it));
        let dropped = dropped.map(|node| DroppedVoter { node, moves: placement.moves });
        Self { dropped, ..Self::default() }
    }

    pub fn dropped(&self) -> Option<DroppedVoter> {
        self.dropped
    }

    /// A process that has just started learns from its peers which voter is to be taken back.
    pub fn learn_dropped(&mut self, dropped: Option<DroppedVoter>) {
        self.dropped = self.dropped.or(dropped);
    }

    fn under_way(&self, now: Instant) -> impl Iterator<Item = &PeerStop> {
        self.of_peers.values().filter(move |it| now - it.heard < NOTICE_LIFE)
    }
}

impl RaftGroup {
    /// Tells the other voters that our node is stopping, if it will need guarantors.
    pub(in crate::replica) fn announce_stop(&self, cx: &mut Context) {
        if self.needs_guarantors(cx) {
            let (us, notice) = (cx.id(), Message::Stopping(self.dead_voter(cx)));
            let others = self.membership().all_voters().filter(|&voter| voter != us);
            others.for_each(|voter| self.send(voter, notice.clone(), cx));
        }
    }

    pub(in crate::replica) fn note_stop(
        &mut self,
        from: NodeId,
        dead: Option<NodeId>,
        cx: &mut Context,
    ) {
        let is_guaranteed = self.is_reduced_for_good(cx) && self.may_testify(cx);
        let stop = PeerStop { dead, heard: cx.now.instant, is_guaranteed, successor: None };
        self.recovery.stops.of_peers.insert(from, stop);
        if is_guaranteed {
            self.send(from, Message::StopGuaranteed, cx);
        }
    }

    pub(in crate::replica) fn note_guarantor(&mut self, from: NodeId) {
        self.recovery.stops.guarantors.insert(from);
    }

    /// A peer that could lead is proven, and is not stopping.
    pub(in crate::replica) fn note_return(&mut self, peer: NodeId, eligibility: Eligibility) {
        if eligibility > Eligibility::Ineligible {
            self.recovery.stops.of_peers.remove(&peer);
        }
    }

    /// Must be called before the `next` membership is applied.
    pub(in crate::replica) fn note_membership(&mut self, next: &Membership, cx: &Context) {
        let (old, moves) = (self.membership().clone(), self.moves(cx));
        let is_drop = is_reduced(next, cx.replicas(self.group));
        let stops = &mut self.recovery.stops;
        let removed = old.removed_voter(next, stops.dropped.map(|it| it.node));
        if old.has_same_voters(next) {
            stops.dropped.take_if(|_| removed.is_none());
        } else {
            stops.guarantors.clear();
            stops.of_peers.values_mut().for_each(|stop| stop.is_guaranteed = false);
            stops.dropped = removed.filter(|_| is_drop).map(|node| DroppedVoter { node, moves });
        }
    }

    /// Whether acknowledgements carry [epochs](crate::Epochs) to the leader. Two guarantors of four voters
    /// let a clone go on that the leader has not met. One of them must acknowledge any fifth voter, and
    /// the leader must fence the original before it counts that voter, or those three would be a quorum.
    pub(in crate::replica) fn acks_name_holders(&self) -> bool {
        self.membership().voters.len().is_multiple_of(2)
    }

    /// Whether the follower has yet to acknowledge a change of membership in a way that carries epochs.
    pub(in crate::replica) fn awaits_epochs_of(&self, follower: NodeId) -> bool {
        let progress = self.raft.prs().get(follower.0.into());
        self.acks_name_holders()
            && self.raft.has_pending_conf()
            && progress.is_some_and(|it| it.matched < self.raft.pending_conf_index)
    }

    /// Whether our node should go on running, because the group can still get it guarantors.
    pub(in crate::replica) fn delays_stop(&self, cx: &Context) -> bool {
        let guarantors = &self.recovery.stops.guarantors;
        // A leader that has yet to hear of the stop may be taking the dead voter back.
        let is_done = self.is_reduced_for_good(cx)
            && meets_every_quorum(self.membership(), |it| guarantors.contains(&it))
            && self.leader().is_none_or(|it| it == cx.id() || guarantors.contains(&it));
        let is_there = |it| !cx.state.map.is_silent(it);
        self.needs_guarantors(cx) && !is_done && self.could_have_guarantors(is_there, cx)
    }

    /// The leader's next step towards the map's replicas, or towards the voters that a stop needs.
    pub(in crate::replica) fn next_membership(
        &self,
        is_ready: impl Fn(NodeId) -> bool,
        cx: &Context,
    ) -> Option<Membership> {
        let (stops, now, membership) = (&self.recovery.stops, cx.now.instant, self.membership());
        let voters = &membership.voters;
        let answers = |node| node == cx.id() || self.in_sync.has_answered(node, now);
        let ours = self.needs_guarantors(cx).then(|| self.dead_voter(cx));
        let mut notices = stops.under_way(now).map(|stop| stop.dead).chain(ours).peekable();
        let is_stopping = notices.peek().is_some();
        if is_stopping && self.is_reduced_for_good(cx) {
            return None;
        }
        if let Some(dead) = notices.flatten().find(|it| voters.contains(it) && !answers(*it))
            && voters.len() % 2 == 1
            && voters.iter().filter(|it| answers(**it)).count() > voters.len() / 2
            && self.could_have_guarantors(answers, cx)
        {
            let rest: Vec<_> = voters.iter().copied().filter(|&it| it != dead).collect();
            return membership.step(&rest, is_ready);
        }
        // The dropped voter need not catch up: it lags, as it did before. But after a move, it may have
        // discarded its log. A stop that comes halfway through this has it dropped again.
        let is_back = is_stopping || !stops.of_peers.keys().any(|it| voters.contains(it));
        let dropped = stops.dropped.filter(|it| is_back && it.moves == self.moves(cx));
        let is_dropped = |learner| dropped.is_some_and(|it| it.node == learner);
        membership.step(cx.replicas(self.group), |it| is_dropped(it) || is_ready(it))
    }

    /// What we can say to this process of the `asker`, which is on probation.
    pub(super) fn testify(
        &mut self,
        asker: NodeId,
        process: Incarnation,
        cx: &Context,
    ) -> Testimony {
        let stop = self.recovery.stops.of_peers.get_mut(&asker);
        let saw_stop = stop
            .is_some_and(|it| *it.successor.get_or_insert(process) == process && it.is_guaranteed);
        if !self.may_testify(cx) {
            Testimony::None
        } else if saw_stop && self.is_reduced_for_good(cx) {
            Testimony::SawStop
        } else {
            Testimony::HasCommitted
        }
    }

    /// Whether guarantors of our last process's stop meet every quorum.
    pub(super) fn has_guarantors(&self, probation: &Probation) -> bool {
        let newest = self.newest_membership(probation);
        let is_guarantor = |it: &RecoveryResponse| {
            it.testimony == Testimony::SawStop && it.membership.voters == newest.voters
        };
        meets_every_quorum(newest, |it| {
            probation.recovery.responses.get(&it).is_some_and(is_guarantor)
        })
    }

    /// The voters that have yet to show that no other process of our node is a guarantor. It is empty if
    /// enough have, or if there can be none.
    pub(super) fn doubters_of_our_disk(&self, probation: &Probation, cx: &Context) -> Vec<NodeId> {
        let (newest, responses) =
            (self.newest_membership(probation), &probation.recovery.responses);
        let clears_us = |it| responses.get(&it).is_some_and(|it| it.testimony != Testimony::None);
        if !is_reduced(newest, cx.replicas(self.group))
            || !self.may_have_twin(probation, cx)
            || !self.may_follow_a_drop(probation, cx)
            || !newest.has_voter(cx.id())
            || meets_every_quorum(newest, clears_us)
        {
            return Vec::new();
        }
        rare!("a disk that may have a twin waited in a reduced membership");
        newest.voters.iter().copied().filter(|&it| it != cx.id() && !clears_us(it)).collect()
    }

    /// Whether the newest membership may lack a voter that was dropped. A group that is growing from two
    /// voters to three has no guarantors, and its newcomer has never been a voter.
    fn may_follow_a_drop(&self, probation: &Probation, cx: &Context) -> bool {
        let (newest, round) = (self.newest_membership(probation), &probation.recovery);
        // A newcomer may have logged its own promotion, but then it lacks nothing that has been applied.
        let applied =
            round.responses.values().map(|it| it.applied.index).fold(self.applied(), u64::max);
        let may_have_voted = |node: &NodeId| {
            round.responses.get(node).is_none_or(|it| {
                it.membership.has_voter(*node)
                    // A newcomer has no entry until it is a learner.
                    || (it.last_log_id > LogId::default() && !newest.learners.contains(node))
                    || (it.logged_voters.contains(node) && it.last_log_id.index < applied)
            })
        };
        self.recovery.stops.dropped.is_some_and(|it| cx.is_holder(it.node, self.group))
            || round.asked.iter().filter(|it| !newest.voters.contains(it)).any(may_have_voted)
    }

    /// Whether a process of our node may have gone on from another copy of this disk, and may still run.
    fn may_have_twin(&self, probation: &Probation, cx: &Context) -> bool {
        let (disk, config) = (&cx.state.disk, &cx.state.config);
        let evidence = &disk.evidence;
        // Peers show that a disk is old only by an epoch that is later than its last start.
        let has_started_in_vain = !evidence.complete.contains(&self.group)
            && (evidence.unproven.contains(&self.group)
                || evidence.writer != config.previous.map(|it| it.incarnation));
        let mut responses = probation.recovery.responses.values();
        disk.is_old_in(self.group)
            || (config.may_have_original && !evidence.has_stopped_cleanly)
            || (has_started_in_vain && responses.any(|it| it.last_log_id > self.last_log_id()))
    }

    /// Whether our node is stopping, and its next process may have to wait for a dead replica. Only a
    /// proven replica speaks for its node: another may be a copy whose original runs on.
    fn needs_guarantors(&self, cx: &Context) -> bool {
        cx.state.is_stopping
            && self.is_proven()
            && self.membership().has_voter(cx.id())
            && cx.replicas(self.group).len() % 2 == 1
            && !cx.state.map.trusts_disks
            && (self.dead_voter(cx).is_some()
                || (is_reduced(self.membership(), cx.replicas(self.group))
                    && self.recovery.stops.dropped.is_some())
                || self.is_replacing_the_dead(cx))
    }

    /// Whether a joint change is under way beside a dead holder. If the dead one was dropped before, the
    /// change cannot end without us, and our next process would find no leader to go by.
    fn is_replacing_the_dead(&self, cx: &Context) -> bool {
        !self.membership().outgoing.is_empty()
            && cx.holders(self.group).any(|it| cx.state.health.is_dead(it, cx.now.instant))
    }

    /// Whether enough of the voters that are `there` will stay, to meet every quorum once one is dropped.
    fn could_have_guarantors(&self, is_there: impl Fn(NodeId) -> bool, cx: &Context) -> bool {
        let stays = |voter: NodeId| match voter == cx.id() {
            true => !cx.state.is_stopping,
            false => {
                self.recovery.stops.of_peers.get(&voter).is_none_or(|it| it.successor.is_some())
            }
        };
        let voters = &self.membership().voters;
        voters.iter().filter(|&&it| is_there(it) && stays(it)).count() >= voters.len() / 2
    }

    fn dead_voter(&self, cx: &Context) -> Option<NodeId> {
        let is_dead = |&it: &NodeId| it != cx.id() && cx.state.health.is_dead(it, cx.now.instant);
        self.membership().all_voters().find(is_dead)
    }

    /// A stopping process must not testify, because a copy of its disk may go on without it. The commit
    /// shows that the voters know this process, and that every earlier copy of its disk lacks an entry.
    fn may_testify(&self, cx: &Context) -> bool {
        self.is_proven()
            && !cx.state.is_stopping
            && self.raft.raft_log.committed > self.recovery.stops.proven_at
    }

    /// Whether our membership is reduced by a drop, and neither it nor our log names another voter. The
    /// dropped one must be no learner, so that its own log still shows that it was a voter.
    fn is_reduced_for_good(&self, cx: &Context) -> bool {
        let membership = self.membership();
        let is_left_out = |it| cx.is_holder(it, self.group) && !membership.learners.contains(&it);
        is_reduced(membership, cx.replicas(self.group))
            && self.recovery.stops.dropped.is_some_and(|it| is_left_out(it.node))
            && membership.outgoing.is_empty()
            && self.logged_voters().iter().all(|it| membership.voters.contains(it))
    }
}

/// Whether the membership has, or is changing to, an even number of voters where the map wants an odd
/// one. Any two of its quorums share two voters, so one forgotten vote elects no second leader.
fn is_reduced(membership: &Membership, replicas: &[NodeId]) -> bool {
    membership.voters.len().is_multiple_of(2) && replicas.len() % 2 == 1
}

/// Whether the voters that fail the test are no quorum.
fn meets_every_quorum(membership: &Membership, test: impl Fn(NodeId) -> bool) -> bool {
    membership.majority_where(|&voter| !test(voter)).is_empty()
}
