//! A replica's part as leader: when it has a [`LeaderState`], and where inputs go while it has none.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kore_commit::{BatchPlan, HeldReads, Message};
use kore_model::{
    Instant, NodeId, NotAttempted, PartitionId, RaftGroupId, Term, TierChange, TierCommand,
};
use kore_partition::{RaftGroupCommand, TimeBounds};

use super::leader_state::{BUSY, LeaderState};
use super::raft_group_replica::RaftGroupReplica;
use super::unlogged_reads::{RowsAnswer, RowsQuestion};
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::job::JobBody;
use crate::letter::{LetterSource, TxnMessage};
use crate::state::LogFill;
use crate::{Caller, Effect};

/// Inputs that arrive during an election or a leadership transfer are held: at most this many, and
/// for about as long as an election takes.
const HELD_MAX: usize = 4096;
const HOLD_TIMEOUT: Duration = Duration::from_millis(300);

/// What a replica keeps for the inputs that only a leader can handle.
#[derive(Default)]
pub(super) struct Leadership {
    pub state: Option<Box<LeaderState>>,
    /// The inputs that wait for the Raft group to have a leader, each with the time that it
    /// arrived.
    held: VecDeque<(Instant, LeaderInput)>,
    pub requests: u64,
    /// What the leader has done about the entry that is being applied.
    pub answers: Vec<Effect>,
}

enum LeaderInput {
    Job { caller: Caller, body: JobBody, deadline: Instant },
    Txn(TxnMessage),
}

impl RaftGroupReplica {
    /// Starts the job if we lead. Otherwise redirects its caller, or holds it until there is a leader.
    pub fn admit_job(
        &mut self,
        caller: Caller,
        body: JobBody,
        deadline: Instant,
        cx: &mut Context,
    ) {
        let is_open = self.is_open(cx);
        if deadline <= cx.now.instant || is_open && self.has_foreign_map(cx) {
            cx.refuse(caller, BUSY);
        } else if let JobBody::FollowerPage(table, scan) = body {
            self.admit_follower_page(caller, table, scan, deadline, cx);
        } else if is_open && let Some(leader_state) = &mut self.leadership.state {
            self.leadership.requests += 1;
            let commit = self.raft.commit_index();
            leader_state.submit(caller, body, deadline, commit, &self.applier.state, cx);
        } else if self.raft.is_leader() || self.raft.is_candidate() {
            self.hold(LeaderInput::Job { caller, body, deadline }, cx);
        } else {
            let leader = self.raft.leader().or(self.raft.transferee());
            cx.refuse(caller, NotAttempted::not_leader(self.id(), leader));
        }
    }

    /// Handles the letter if we lead. Otherwise relays it to the leader, or holds it until there is one.
    /// Returns `None` if it is malformed.
    #[inline(always)]
    pub fn admit_letter(
        &mut self,
        source: &LetterSource,
        letter: &[u8],
        cx: &mut Context,
    ) -> Option<()> {
        let (is_open, state) = (self.is_open(cx), &self.applier.state);
        let Some(leader_state) = self.leadership.state.as_mut().filter(|_| is_open) else {
            return self.relay_or_hold(source, letter, cx);
        };
        if !leader_state.numbering.accepts(source.reservation, state, &cx.state.map) {
            return Some(());
        }
        if Message::is_prepare(letter)
            && (self.scanner.holds_back(letter, cx) || cx.log_fill() == LogFill::Full)
        {
            return self.relay_or_hold(source, letter, cx);
        }
        self.leadership.requests += 1;
        leader_state.receive(source.from, letter, state, cx)
    }

    /// Handles the question if we lead. Otherwise relays it to the leader, if there is one.
    pub fn admit_rows_question(&mut self, mut question: Box<RowsQuestion>, cx: &mut Context) {
        let (is_open, state) = (self.is_open(cx), &self.applier.state);
        if let Some(leader_state) = self.leadership.state.as_mut().filter(|_| is_open) {
            self.leadership.requests += 1;
            leader_state.receive_rows_question(*question, self.raft.commit_index(), state, cx);
        } else if let Some(leader) = self.relay_to(&question.source, cx) {
            question.source.relayed = true;
            cx.send(leader, self.id().into(), PeerMessage::RowsQuestion(question));
        }
    }

    /// Like [`Self::admit_rows_question`].
    pub fn admit_rows_answer(&mut self, mut answer: Box<RowsAnswer>, cx: &mut Context) {
        if let Some(leader_state) = &mut self.leadership.state {
            leader_state.receive_rows_answer(*answer, &self.applier.state, cx);
        } else if let Some(leader) = self.relay_to(&answer.source, cx) {
            answer.source.relayed = true;
            cx.send(leader, self.id().into(), PeerMessage::RowsAnswer(answer));
        }
    }

    /// The leader, if that is another node and the message has yet to be relayed.
    fn relay_to(&self, source: &LetterSource, cx: &Context) -> Option<NodeId> {
        self.raft.leader().filter(|&it| it != cx.id() && !source.relayed)
    }

    /// Whether we lead, and take new work.
    fn is_open(&self, cx: &Context) -> bool {
        self.leadership.state.is_some()
            && cx.state.known_time().is_some()
            && self.raft.is_leader()
            && self.raft.transferee().is_none()
    }

    #[cold]
    fn relay_or_hold(
        &mut self,
        &source: &LetterSource,
        letter: &[u8],
        cx: &mut Context,
    ) -> Option<()> {
        let mut txn = TxnMessage { source, message: Message::read(letter)? };
        match self.raft.leader().filter(|leader| *leader != cx.id()) {
            Some(_) if source.relayed => {}
            Some(leader) => {
                txn.source.relayed = true;
                cx.send(leader, self.id().into(), PeerMessage::Txn(txn));
            }
            None => self.hold(LeaderInput::Txn(txn), cx),
        }
        Some(())
    }

    fn hold(&mut self, input: LeaderInput, cx: &mut Context) {
        if self.leadership.held.len() < HELD_MAX {
            self.leadership.held.push_back((cx.now.instant, input));
        } else {
            input.refuse(self.refusal_of_held(cx), cx);
        }
    }

    /// If we lead, serves reads, sends the commit protocol's messages and proposes its commands.
    pub fn lead(&mut self, cx: &mut Context) {
        self.update_leader_state(cx);
        let is_ending = self.raft.transferee().is_some();
        let Some(leader_state) = &mut self.leadership.state else {
            if is_ending {
                self.raft.advance_leader_transfer(true);
            }
            return;
        };
        leader_state.advance_rounds(&self.applier.state, &mut self.raft, cx);
        leader_state.serve_reads(&self.applier.state, &self.raft, cx);
        self.scanner.serve(&mut leader_state.reads.scans, &mut self.applier.state, cx);
        let state = &self.applier.state;
        if is_ending {
            leader_state.flush_lingering(state, cx);
        }
        leader_state.announce_attempts(state, cx);
        if leader_state.rounds().is_wanted() {
            leader_state.advance_rounds(state, &mut self.raft, cx);
        }
        while self.raft.can_propose()
            && let Some(entry) = leader_state.next_entry(state, &self.raft, cx)
        {
            assert_eq!(leader_state.term, self.raft.term(), "a command outlived its term");
            self.raft.propose(entry, cx);
        }
        // The successor must get every command, and some wait for the end of the round.
        if is_ending && !cx.state.is_mid_round {
            self.raft.advance_leader_transfer(!leader_state.rounds().is_open());
        }
    }

    /// Returns whether there is now work for [`Self::lead`].
    pub fn tick_leadership(&mut self, cx: &mut Context) -> bool {
        while self
            .leadership
            .held
            .front()
            .is_some_and(|(since, _)| cx.now.instant - *since > HOLD_TIMEOUT)
        {
            let (_, input) = self.leadership.held.pop_front().expect("it is there");
            // A slow change of leader is no overload. On "busy", a client with many calls under way
            // would spend its retry budget, and fail the rest long before their deadlines.
            input.refuse(NotAttempted::not_leader(self.id(), None), cx);
        }
        let has_held = !self.leadership.held.is_empty();
        self.leadership
            .state
            .as_mut()
            .is_some_and(|it| it.tick(&self.applier.state, cx) || has_held)
    }

    /// Answers everyone who still waits.
    pub fn end_leadership(&mut self, cx: &mut Context) {
        if let Some(leader_state) = self.leadership.state.take() {
            leader_state.step_down(None, &self.applier.state, cx);
        }
        self.leadership.held.drain(..).for_each(|(_, input)| input.refuse(BUSY, cx));
    }

    /// The bytes of the batches that this replica coordinates, or `None` unless it leads.
    pub fn bytes_in_flight(&self) -> Option<usize> {
        self.leadership.state.as_ref().map(|leader_state| leader_state.bytes_in_flight())
    }

    /// The bytes of those whose home is this partition of our group.
    pub fn bytes_in_flight_for(&self, partition: PartitionId) -> usize {
        self.leadership.state.as_ref().map_or(0, |it| it.bytes_in_flight_for(partition))
    }

    /// What this replica has read as a participant, if it leads.
    pub fn held_reads(&self) -> Option<HeldReads> {
        self.leadership.state.as_ref().map(|it| it.held_reads(&self.applier.state))
    }

    /// Whether we lead, and the batch needs a Raft group whose votes are overdue.
    pub fn would_be_stuck(&self, plan: &BatchPlan) -> bool {
        self.leadership.state.as_ref().is_some_and(|it| it.would_be_stuck(plan))
    }

    /// Returns whether there is now work for [`Self::lead`].
    pub fn shed_stuck(&mut self, room: usize, cx: &mut Context) -> bool {
        self.leadership
            .state
            .as_mut()
            .is_some_and(|it| it.shed_stuck(room, &self.applier.state, cx))
    }

    /// False while we lead, and late votes limit our batches to those that are in flight.
    pub fn has_room_for_batch(&self, now: Instant) -> bool {
        self.leadership
            .state
            .as_ref()
            .is_none_or(|leader_state| leader_state.has_room_for_batch(now))
    }

    pub fn batches_in_flight(&self) -> usize {
        self.leadership.state.as_ref().map_or(0, |it| it.batches_in_flight())
    }

    pub fn confirm_numbering(&mut self, version: u64) {
        self.leadership.state.iter_mut().for_each(|it| it.numbering.confirmed = Some(version));
    }

    /// Whether we lead, and our map is not of the Raft group's history.
    pub fn has_foreign_map(&mut self, cx: &Context) -> bool {
        let state = &self.applier.state;
        self.leadership
            .state
            .as_mut()
            .is_some_and(|it| it.numbering.conflicts(state, &cx.state.map))
    }

    /// Holds back this leader's proposals until `end`, if we lead.
    pub fn set_pause(&mut self, end: Instant) {
        if let Some(leader_state) = &mut self.leadership.state {
            leader_state.paused_until = end;
        }
    }

    pub fn awaits_round_end(&self) -> bool {
        self.raft.transferee().is_some()
            || self.leadership.state.as_ref().is_some_and(|it| it.awaits_round_end())
    }

    pub fn is_paused(&self, now: Instant) -> bool {
        self.leadership.state.as_ref().is_some_and(|it| now < it.paused_until)
    }

    /// Proposes the command if we lead in `term`.
    pub fn propose_for_tier(&mut self, term: Term, command: Box<TierCommand>, cx: &mut Context) {
        let is_recount = matches!(command.change, TierChange::Recount { .. });
        let (ours, state) = (self.raft.term(), &self.applier.state);
        if let Some(leader_state) = &mut self.leadership.state {
            if leader_state.term == term {
                leader_state.propose(RaftGroupCommand::Tier(command), cx);
            }
        } else if let Some(leader) = self.raft.leader().filter(|&it| is_recount && it != cx.id())
            // Our events are then those of the leader's history.
            && state.term() == ours
        {
            cx.send(leader, state.id().into(), PeerMessage::Recount(ours, command));
        }
    }

    /// The time for a Cut's entry.
    pub fn time_for_cut(&self, cx: &Context) -> TimeBounds {
        let leader_state = self.leadership.state.as_ref();
        leader_state.map(|it| it.time_for_cut(cx)).unwrap_or_default()
    }

    /// A rebooted node may wait for the time for longer than a call lasts. That is not overload, and a
    /// client that heard "busy" would go on shedding calls after the wait has ended.
    /// One that heard "unavailable" would spend its retry budget, and give up long before its deadline.
    fn refusal_of_held(&self, cx: &Context) -> NotAttempted {
        match cx.state.known_time() {
            Some(_) => BUSY,
            None => NotAttempted::not_leader(self.id(), None),
        }
    }

    /// Tells two-phase commit that these Raft groups have new leaders. Returns whether the replica
    /// may now have work for [`Self::process_ready`].
    pub fn on_leaders_changed(
        &mut self,
        new_leaders: &BTreeSet<RaftGroupId>,
        cx: &mut Context,
    ) -> bool {
        self.leadership
            .state
            .as_mut()
            .is_some_and(|it| it.on_leaders_changed(new_leaders, &self.applier.state, cx))
    }

    /// Creates or drops the leader state to match Raft's role, and retries the held inputs once
    /// there is a leader.
    pub fn update_leader_state(&mut self, cx: &mut Context) {
        // A leader must not propose until it knows cluster time, because each entry carries that
        // time.
        let term = self.raft.established_term().filter(|_| cx.state.clock.is_some());
        if let Some(ended) =
            self.leadership.state.take_if(|leader_state| Some(leader_state.term) != term)
        {
            let successor = self.raft.leader().or(self.raft.transferee());
            ended.step_down(successor, &self.applier.state, cx);
        }
        if let (None, Some(term)) = (&self.leadership.state, term) {
            if cx.peers(self.id().into()).is_empty() {
                // A lone replica has no peer to tell it that its log lost its last entries, so the
                // event store may be ahead of the state.
                self.applier.truncate_events(cx.effects);
            }
            self.record_unsettled();
            super::tier::announce_leading(&self.applier.state, term, cx.effects);
            self.leadership.state = Some(Box::new(LeaderState::new(term, &self.applier.state, cx)));
        }
        let is_led = self.raft.leader().is_some() && !self.raft.is_leader();
        if !self.leadership.held.is_empty() && (is_led || self.is_open(cx)) {
            for (_, input) in std::mem::take(&mut self.leadership.held) {
                match input {
                    LeaderInput::Job { caller, body, deadline } => {
                        self.admit_job(caller, body, deadline, cx)
                    }
                    LeaderInput::Txn(TxnMessage { source, message }) => {
                        _ = self.admit_letter(&source, &message.letter(), cx);
                    }
                }
            }
        }
    }
}

impl LeaderInput {
    /// Refuses a job. A transaction message is just dropped, because its sender will repeat it.
    fn refuse(self, why: NotAttempted, cx: &mut Context) {
        if let Self::Job { caller, .. } = self {
            cx.refuse(caller, why);
        }
    }
}
