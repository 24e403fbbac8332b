//! The commit protocol's entry point, which routes each input to one of a leader's four roles.

use std::collections::BTreeSet;

use kore_model::{Instant, NodeId, PartitionId, RaftGroupId, Term, Timestamp};
use kore_partition::{
    ApplyOutput, ApplyPosition, Attempt, Decision, RaftGroupState, Unfinished, Vote, rare,
};

use crate::coordinator::{Coordinator, Submission};
use crate::gate::DecideGate;
use crate::letter::{self, Kind};
use crate::participant::ParticipantRole;
use crate::resolver::Resolver;
use crate::{BatchPlan, CommandKind, HeldReads, Message, TimeCheck, TxnContext, Watermark};

/// What a Raft group's leader does for the commit protocol during one term. `C` identifies a
/// caller.
#[derive(Clone, Debug, Hash)]
pub struct TxnLeader<C> {
    term: Term,
    /// Gathers votes for batches, and proposes or sends their Decides.
    coordinator: Coordinator<C>,
    /// Sends decisions to participants.
    resolver: Resolver,
    /// Votes on batches whose home is elsewhere.
    participant: ParticipantRole,
    /// Admits the Decides of remote coordinators.
    gate: DecideGate,
}

impl<C> TxnLeader<C> {
    /// Call this once the leader has applied an entry of its own `term`. It then has every
    /// transaction record that an earlier leader could have made, and takes over resolving them.
    pub fn new(term: Term, cx: &mut TxnContext<C>) -> Self {
        let mut resolver = Resolver::new(term);
        for attempt in cx.state.recorded() {
            rare!("a new leader took over a record");
            resolver.start(attempt, cx);
        }
        Self {
            term,
            coordinator: Coordinator::new(term, cx.state.id(), cx.state.layout()),
            resolver,
            participant: ParticipantRole::new(term, cx),
            gate: DecideGate::new(term),
        }
    }

    /// Takes a batch whose home is this Raft group, or that [it can
    /// coordinate](BatchPlan::can_be_coordinated_by) remotely. The caller gets exactly one reply.
    #[inline]
    pub fn submit(
        &mut self,
        caller: C,
        plan: impl Into<Box<BatchPlan>>,
        arrived: Timestamp,
        deadline: Instant,
        cx: &mut TxnContext<C>,
    ) {
        let plan = plan.into();
        self.coordinator.submit(Submission { caller, plan, arrived, deadline }, cx);
    }

    /// The size of the batches that it is coordinating.
    pub fn bytes_in_flight(&self) -> usize {
        self.coordinator.bytes()
    }

    /// The size of those whose home is this partition of its own group.
    pub fn bytes_in_flight_for(&self, partition: PartitionId) -> usize {
        self.coordinator.bytes_of(partition)
    }

    /// What it has read as a participant, or is about to.
    pub fn held_reads(&self, state: &RaftGroupState) -> HeldReads {
        self.participant.held_reads(state)
    }

    /// Whether the batch needs a Raft group whose votes are overdue.
    pub fn would_be_stuck(&self, plan: &BatchPlan) -> bool {
        self.coordinator.overdue_participant(plan).is_some()
    }

    /// Refuses batches that wait for a lock or an overdue vote, until the rest of those take about
    /// `room` bytes. A node calls this when it is short of room for others.
    pub fn shed_stuck(&mut self, room: usize, cx: &mut TxnContext<C>) {
        self.coordinator.shed_stuck(room, cx);
    }

    /// About how many of the batches that it is coordinating have this Raft group as their home.
    pub fn batches_in_flight(&self) -> usize {
        self.coordinator.own_batches()
    }

    /// Handles a [letter](Message::write) from the leader of `from`. Returns `None` if that is malformed.
    #[inline(always)]
    pub fn receive(
        &mut self,
        from: RaftGroupId,
        letter: &[u8],
        cx: &mut TxnContext<C>,
    ) -> Option<()> {
        match Kind::of(letter)? {
            Kind::Prepare => self.participant.prepare(letter, cx),
            Kind::Vote => self.receive_vote(from, letter, cx),
            Kind::Decide => self.gate.propose(letter, cx),
            Kind::Decided => self.receive_decided(letter, cx),
            Kind::Resolve => self.participant.resolve(from, letter, false, cx),
            Kind::ResolveWithAck => self.participant.resolve(from, letter, true, cx),
            Kind::Begun => letter::open_begun(letter).map(|attempt| cx.host.on_begun(attempt)),
            Kind::Other => self.receive_other(from, letter, cx),
        }
    }

    #[inline(never)]
    fn receive_vote(
        &mut self,
        from: RaftGroupId,
        letter: &[u8],
        cx: &mut TxnContext<C>,
    ) -> Option<()> {
        let (attempt, vote, watermark) = letter::open_vote(letter)?;
        self.on_vote(from, attempt, vote, watermark, cx);
        Some(())
    }

    #[inline(never)]
    fn receive_decided(&mut self, letter: &[u8], cx: &mut TxnContext<C>) -> Option<()> {
        let (attempt, window, committed, result) = letter::open_decided(letter)?;
        self.coordinator.on_remote_result(
            attempt,
            result,
            window,
            committed,
            &mut self.resolver,
            cx,
        );
        Some(())
    }

    #[inline(always)]
    fn on_vote(
        &mut self,
        from: RaftGroupId,
        attempt: Attempt,
        vote: Vote,
        watermark: Watermark,
        cx: &mut TxnContext<C>,
    ) {
        if let Vote::Yes { position, .. } | Vote::No { position: Some(position), .. } = vote {
            let next = self.coordinator.next_sequence();
            self.resolver.watermarks.note(from, watermark, position, next, cx.now);
        }
        match vote {
            // This vote is for an earlier leader's attempt. That leader's abort may have overtaken
            // its Prepare, which would leave the intent until the participant's next Inquire. So
            // answer as if that had come already.
            Vote::Yes { position, .. }
                if attempt.home == cx.state.id()
                    && attempt.term < self.term
                    && !attempt.is_remote() =>
            {
                self.answer_inquiry(from, attempt, position, cx);
            }
            vote => self.coordinator.on_vote(attempt, from, vote, cx),
        }
    }

    #[cold]
    #[inline(never)]
    fn receive_other(
        &mut self,
        from: RaftGroupId,
        letter: &[u8],
        cx: &mut TxnContext<C>,
    ) -> Option<()> {
        match letter::open_other(letter)? {
            Message::Vote { attempt, vote, watermark } => {
                self.on_vote(from, attempt, vote, watermark, cx);
            }
            Message::NoRoom { attempt } => self.coordinator.on_no_room(attempt, from, cx),
            Message::Ack { attempt, ack } => self.resolver.on_ack(attempt, from, ack, cx),
            Message::Inquire { attempt, position } => {
                self.answer_inquiry(from, attempt, position, cx)
            }
            Message::LookUp { attempt, id } => self.participant.look_up(attempt, &id, cx),
            Message::Open { term } => self.gate.open(from, term, cx),
            // Ignore a session that was opened for an earlier leader of our Raft group. Our
            // attempts would get the same IDs as that leader's.
            Message::Opened { coordinator_term, .. } if coordinator_term != self.term => {}
            Message::Opened { term, session, window, .. } => {
                self.coordinator.on_opened(from, term, session, window, cx);
            }
            Message::Reopen { attempt } => self.coordinator.reopen(attempt, cx),
            Message::AllResolved(runs) => Resolver::on_all_resolved(runs, cx),
            Message::Prepare { .. }
            | Message::Decide { .. }
            | Message::Decided { .. }
            | Message::Resolve { .. }
            | Message::Begun { .. } => unreachable!("it has a letter of its own"),
        }
        Some(())
    }

    #[cold]
    fn answer_inquiry(
        &mut self,
        from: RaftGroupId,
        attempt: Attempt,
        position: ApplyPosition,
        cx: &mut TxnContext<C>,
    ) {
        if let Some(decision) = self.decision(attempt, from, position, cx) {
            rare!("an inquiry was answered");
            let committed = cx.state.record(attempt).and_then(|it| it.committed);
            let (position, wants_ack) = (Some(position), true);
            cx.send(from, Message::Resolve { attempt, position, decision, committed, wants_ack });
        }
    }

    /// Handles an output of a command. Call it before the next command is applied.
    #[inline(always)]
    pub fn observe(&mut self, output: ApplyOutput, cx: &mut TxnContext<C>) {
        match output {
            ApplyOutput::Prepared { attempt, vote } => {
                self.participant.on_prepared(attempt, vote, cx)
            }
            ApplyOutput::Resolved { attempt, ack } => {
                self.participant.on_resolved(attempt, ack, cx)
            }
            ApplyOutput::Decided { attempt, result } if attempt.is_remote() => {
                self.gate.on_decide_result(attempt, result, cx);
            }
            ApplyOutput::Decided { attempt, result } => {
                self.coordinator.on_decide_result(attempt, result, &mut self.resolver, cx);
            }
            ApplyOutput::Unfinished(Unfinished::Complete(command)) => cx.host.propose(*command),
            ApplyOutput::Unfinished(resolve) => {
                resolve.append_to(cx.host.log(CommandKind::NextStep, TimeCheck::default()))
            }
            ApplyOutput::Published { .. }
            | ApplyOutput::PublishedBundle { .. }
            | ApplyOutput::RecordBatchEnded
            | ApplyOutput::Unpublished { .. }
            | ApplyOutput::Cut(_)
            | ApplyOutput::RestorePoint(_)
            | ApplyOutput::Tiered { .. }
            | ApplyOutput::Snapshot(_)
            | ApplyOutput::SweepCutShort
            | ApplyOutput::EventsAged(_)
            | ApplyOutput::Leapt
            | ApplyOutput::DeletedBefore { .. } => {}
        }
    }

    /// Handles timeouts and resends. Call it regularly.
    pub fn tick(&mut self, cx: &mut TxnContext<C>) {
        self.coordinator.tick(cx);
        self.resolver.tick(cx);
        self.participant.tick(cx);
    }

    /// Resends at once what the new leaders of these Raft groups may have missed. This only saves
    /// time: the resend timers would do the same.
    pub fn on_leader_changes(&mut self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        self.coordinator.on_leader_changes(moved, cx);
        self.resolver.on_leader_changes(moved, cx);
        self.participant.on_leader_changes(moved, cx);
    }

    /// Deletes resolved records now, so that the next leader need not resolve them again.
    pub fn flush_forgets(&mut self, cx: &mut TxnContext<C>) {
        self.resolver.collect_passed(cx);
        self.resolver.forget(cx);
    }

    /// Ends the term. Answers every caller, and points it at `successor` if its batch cannot
    /// commit. Proposes nothing.
    pub fn resign(self, successor: Option<NodeId>, cx: &mut TxnContext<C>) {
        self.coordinator.resign(successor, cx);
    }

    /// The decision for an intent, or `None` if there is none yet. Rule 2: with no record we
    /// presume abort, but only once no record can still appear. The intent's age proves nothing.
    fn decision(
        &mut self,
        attempt: Attempt,
        group: RaftGroupId,
        position: ApplyPosition,
        cx: &TxnContext<C>,
    ) -> Option<Decision> {
        if let Some(record) = cx.state.record(attempt) {
            return Some(record.decision(group, position));
        }
        let term_is_over = cx.state.term() > attempt.term;
        if attempt.is_remote() && attempt.term == self.term {
            return self.gate.abort(attempt).then_some(Decision::Abort);
        }
        let is_aborted = attempt.term == self.term && !self.coordinator.is_running(attempt);
        (term_is_over || is_aborted).then_some(Decision::Abort)
    }
}
