//! A partition's leader, in its four parts: it coordinates batches, delivers their verdicts, votes
//! on batches at home elsewhere, and logs the Decides of remote coordinators.

use std::collections::BTreeSet;

use kore_model::{Instant, NodeId, PartitionId, Timestamp};
use kore_partition::{Attempt, Decision, ApplyOutput, ApplyPosition, DecideResult, Vote, rare};

use crate::coordinator::{Coordinator, Submission};
use crate::delivery::Deliveries;
use crate::gate::DecideGate;
use crate::voter::Voter;
use crate::{TxnContext, Message, BatchPlan};

#[derive(Clone, Debug, Hash)]
pub struct TxnLeader<C> {
    term: u64,
    coordinator: Coordinator<C>,
    deliveries: Deliveries,
    voter: Voter,
    gate: DecideGate,
}

impl<C> TxnLeader<C> {
    /// To be made once the leader has applied an entry of its own `term`: it then has every
    /// record that an earlier leader could have made, and takes over their delivery.
    pub fn new(term: u64, cx: &mut TxnContext<C>) -> Self {
        let mut deliveries = Deliveries::default();
        for attempt in cx.partition.recorded() {
            rare!("a new leader took over a record");
            deliveries.start(attempt, cx);
        }
        Self {
            term,
            coordinator: Coordinator::new(term),
            deliveries,
            voter: Voter::new(cx),
            gate: DecideGate::new(term),
        }
    }

    /// Takes a batch whose home this is, or that [suits](Plan::suits_remote) this partition as its
    /// remote coordinator. The caller gets exactly one reply.
    pub fn submit(
        &mut self,
        caller: C,
        plan: BatchPlan,
        arrived: Timestamp,
        deadline: Instant,
        cx: &mut TxnContext<C>,
    ) {
        self.coordinator.submit(Submission { caller, plan, arrived, deadline }, cx);
    }

    /// Of the batches that it is coordinating.
    pub fn bytes_in_flight(&self) -> usize {
        self.coordinator.bytes()
    }

    pub fn receive(&mut self, from: PartitionId, message: Message, cx: &mut TxnContext<C>) {
        match message {
            Message::Prepare { attempt, priority, share } => {
                self.voter.prepare(attempt, priority, share, cx);
            }
            // Its Prepare may have been overtaken by the abort that our predecessor sent. Nobody
            // would then free the intent until its participant asked, so answer as if it had.
            Message::Vote { attempt, vote: Vote::Yes { position, .. } }
                if attempt.home == cx.partition.id()
                    && attempt.term < self.term
                    && !attempt.is_remote() =>
            {
                self.receive(from, Message::Inquire { attempt, position }, cx);
            }
            Message::Vote { attempt, vote } => self.coordinator.count(attempt, from, vote, cx),
            Message::Resolve { attempt, position, decision } => {
                self.voter.resolve(from, attempt, position, decision, cx);
            }
            Message::Ack { attempt, ack } => self.deliveries.acknowledged(attempt, from, ack, cx),
            Message::Inquire { attempt, position } => {
                if let Some(decision) = self.decision(attempt, from, position, cx) {
                    rare!("an inquiry was answered");
                    cx.send(from, Message::Resolve { attempt, position: Some(position), decision });
                }
            }
            Message::Open { term } => self.gate.open(from, term, cx),
            // An earlier leader's session would name our attempts as it named its own.
            Message::Opened { coordinator_term, .. } if coordinator_term != self.term => {}
            Message::Opened { term, session, window, .. } => {
                self.coordinator.opened(from, term, session, window, cx);
            }
            Message::Decide { decide, serial, floor } => {
                self.gate.propose(*decide, serial, floor, cx);
            }
            Message::Decided { attempt, ruling, window } => {
                if let Some(record) = self.coordinator.decided(attempt, ruling, window, cx) {
                    self.deliveries.start_remote(attempt, record, cx);
                }
            }
            Message::Reopen { attempt } => self.coordinator.reopen(attempt, cx),
            Message::Delivered(attempts) => self.deliveries.delivered(attempts),
        }
    }

    /// Takes what came of a command, before the next command is applied.
    pub fn observe(&mut self, output: ApplyOutput, cx: &mut TxnContext<C>) {
        match output {
            ApplyOutput::Prepared { attempt, vote } => self.voter.prepared(attempt, vote, cx),
            ApplyOutput::Resolved { attempt, ack } => self.voter.resolved(attempt, ack, cx),
            ApplyOutput::Ruled { attempt, ruling } if attempt.is_remote() => {
                self.gate.ruled(attempt, ruling, cx);
            }
            ApplyOutput::Ruled { attempt, ruling } => {
                if matches!(ruling, DecideResult::Verdict(_) | DecideResult::Placing) {
                    self.deliveries.start(attempt, cx);
                }
                self.coordinator.ruled(attempt, ruling, cx);
            }
            ApplyOutput::Published { .. } | ApplyOutput::Unpublished { .. } => {}
        }
    }

    pub fn tick(&mut self, cx: &mut TxnContext<C>) {
        self.coordinator.tick(cx);
        self.deliveries.tick(cx);
        self.voter.tick(cx);
    }

    /// These partitions have new leaders, who know nothing of what the old ones were told. Waiting
    /// for reminders would do as well, but for the time.
    pub fn on_leader_changes(&mut self, moved: &BTreeSet<PartitionId>, cx: &mut TxnContext<C>) {
        self.coordinator.follow_leaders(moved, cx);
        self.deliveries.follow(moved, cx);
        self.voter.follow(moved, cx);
    }

    /// Spares a successor from delivering again what has been delivered.
    pub fn flush_forgets(&mut self, cx: &mut TxnContext<C>) {
        self.deliveries.forget(cx);
    }

    /// Answers every caller, pointing at `successor` where that is safe. Proposes nothing.
    pub fn resign(self, successor: Option<NodeId>, cx: &mut TxnContext<C>) {
        self.coordinator.resign(successor, cx);
    }

    /// What became of an intent. With no record we presume an abort, but only once we know that
    /// no record can still appear. How long the intent has waited proves nothing.
    fn decision(
        &mut self,
        attempt: Attempt,
        partition: PartitionId,
        position: ApplyPosition,
        cx: &TxnContext<C>,
    ) -> Option<Decision> {
        if let Some(record) = cx.partition.record(attempt) {
            return record.decision(partition, position);
        }
        let term_is_over = cx.partition.term() > attempt.term;
        if attempt.is_remote() && attempt.term == self.term {
            return self.gate.abort(attempt).then_some(Decision::Abort);
        }
        let given_up = attempt.term == self.term && !self.coordinator.is_running(attempt);
        (term_is_over || given_up).then_some(Decision::Abort)
    }
}
