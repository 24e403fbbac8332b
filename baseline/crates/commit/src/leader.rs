//! A partition's leader, in its three parts: it coordinates batches at home here, delivers their
//! verdicts, and votes on batches at home elsewhere.

use kore_model::{Instant, NodeId, PartitionId, Timestamp};
use kore_partition::{Attempt, Decision, Output, Position, Ruling, rare};

use crate::coordinator::Coordinator;
use crate::delivery::Deliveries;
use crate::voter::Voter;
use crate::{Context, Message, Plan};

#[derive(Clone, Debug)]
pub struct Leader<C> {
    term: u64,
    coordinator: Coordinator<C>,
    deliveries: Deliveries,
    voter: Voter,
}

impl<C> Leader<C> {
    /// To be made once the leader has applied an entry of its own `term`: it then has every
    /// record that an earlier leader could have made, and takes over their delivery.
    pub fn new(term: u64, cx: &mut Context<C>) -> Self {
        let mut deliveries = Deliveries::default();
        for &attempt in cx.partition.records().keys() {
            rare!("a new leader took over a record");
            deliveries.start(attempt, cx);
        }
        Self { term, coordinator: Coordinator::new(term), deliveries, voter: Voter::new(cx) }
    }

    /// Takes a batch whose home this is. The caller gets exactly one reply.
    pub fn submit(
        &mut self,
        caller: C,
        plan: Plan,
        arrived: Timestamp,
        deadline: Instant,
        cx: &mut Context<C>,
    ) {
        self.coordinator.submit(caller, plan, arrived, deadline, cx);
    }

    pub fn receive(&mut self, from: PartitionId, message: Message, cx: &mut Context<C>) {
        match message {
            Message::Prepare { attempt, priority, share } => {
                self.voter.prepare(attempt, priority, share, cx);
            }
            Message::Vote { attempt, vote } => self.coordinator.count(attempt, from, vote, cx),
            Message::Resolve { attempt, position, decision } => {
                self.voter.resolve(attempt, position, decision, cx);
            }
            Message::Ack { attempt, ack } => self.deliveries.acknowledged(attempt, from, ack, cx),
            Message::Inquire { attempt, position } => {
                if let Some(decision) = self.decision(attempt, from, position, cx) {
                    rare!("an inquiry was answered");
                    cx.send(from, Message::Resolve { attempt, position: Some(position), decision });
                }
            }
        }
    }

    /// Takes what came of a command, before the next command is applied.
    pub fn observe(&mut self, output: Output, cx: &mut Context<C>) {
        match output {
            Output::Prepared { attempt, vote } => self.voter.prepared(attempt, vote, cx),
            Output::Resolved { attempt, ack } => self.voter.resolved(attempt, ack, cx),
            Output::Ruled { attempt, ruling } => {
                if matches!(ruling, Ruling::Verdict(_) | Ruling::Placing) {
                    self.deliveries.start(attempt, cx);
                }
                self.coordinator.ruled(attempt, ruling, cx);
            }
            Output::Published { .. } | Output::Unpublished { .. } => {}
        }
    }

    pub fn tick(&mut self, cx: &mut Context<C>) {
        self.coordinator.tick(cx);
        self.deliveries.tick(cx);
        self.voter.tick(cx);
    }

    /// Answers every caller, pointing at `successor` where that is safe. Proposes nothing.
    pub fn resign(self, successor: Option<NodeId>, cx: &mut Context<C>) {
        self.coordinator.resign(successor, cx);
    }

    /// What became of an intent. With no record we presume an abort, but only once we know that
    /// no record can still appear. How long the intent has waited proves nothing.
    fn decision(
        &self,
        attempt: Attempt,
        partition: PartitionId,
        position: Position,
        cx: &Context<C>,
    ) -> Option<Decision> {
        if let Some(record) = cx.partition.records().get(&attempt) {
            return record.decision(partition, position);
        }
        let term_is_over = cx.partition.term() > attempt.term;
        let given_up = attempt.term == self.term && !self.coordinator.is_running(attempt);
        (term_is_over || given_up).then_some(Decision::Abort)
    }
}
