//! A partition's leader, in its three parts: it coordinates batches at home here, delivers their
//! verdicts, and votes on batches at home elsewhere.

use kore_model::{Instant, NodeId, PartitionId, Timestamp};
use kore_partition::{
    Attempt, Command, Conclusion, Decision, Output, Position, Ruling, Vote, rare,
};

use crate::coordinator::Coordinator;
use crate::delivery::Deliveries;
use crate::recovery::Recovery;
use crate::voter::Voter;
use crate::{Action, Context, Message, Plan};

#[derive(Clone, Debug, Hash)]
pub struct Leader<C> {
    term: u64,
    coordinator: Coordinator<C>,
    deliveries: Deliveries,
    voter: Voter,
    recovery: Recovery,
    /// Commands that would publish events, while recovery holds them back.
    held: Vec<Command>,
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
        let (coordinator, voter) = (Coordinator::new(term), Voter::new(cx));
        let mark = cx.actions.len();
        let recovery = Recovery::new(cx);
        let mut leader = Self { term, coordinator, deliveries, voter, recovery, held: Vec::new() };
        leader.keep_order(mark, cx);
        leader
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
        let mark = cx.actions.len();
        self.coordinator.submit(caller, plan, arrived, deadline, cx);
        self.keep_order(mark, cx);
    }

    pub fn receive(&mut self, from: PartitionId, message: Message, cx: &mut Context<C>) {
        let mark = cx.actions.len();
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
                if let Some((position, decision)) = self.decision(attempt, from, position, cx) {
                    rare!("an inquiry was answered");
                    cx.send(from, Message::Resolve { attempt, position, decision });
                }
            }
            Message::Poll { attempt } => cx.propose(Command::Poll { attempt }),
            Message::Polled { attempt, yes } => self.recovery.count(attempt, from, yes, cx),
            Message::Release { attempt, position } => {
                cx.propose(Command::Release { attempt, position })
            }
        }
        self.keep_order(mark, cx);
    }

    /// Takes what came of a command, before the next command is applied.
    pub fn observe(&mut self, output: Output, cx: &mut Context<C>) {
        let mark = cx.actions.len();
        match output {
            Output::Prepared { attempt, vote } if attempt.home == cx.partition.id() => {
                if matches!(vote, Some(Vote::Conflict | Vote::Repeat(_))) {
                    self.coordinator.lineup.leave(attempt);
                }
                if let Some(vote) = vote {
                    self.coordinator.count(attempt, attempt.home, vote, cx);
                }
            }
            Output::Concluded { attempt, verdict } => {
                self.coordinator.lineup.applied(attempt);
                if let Some(verdict) = verdict {
                    self.deliveries.start(attempt, cx);
                    self.coordinator.ruled(attempt, Ruling::Verdict(verdict), cx);
                }
            }
            Output::Polled { attempt, yes } => {
                cx.send(attempt.home, Message::Polled { attempt, yes })
            }
            Output::Prepared { attempt, vote } => self.voter.prepared(attempt, vote, cx),
            Output::Resolved { attempt, ack } => {
                self.coordinator.lineup.applied(attempt);
                self.voter.resolved(attempt, ack, cx);
            }
            Output::Ruled { attempt, ruling } => {
                self.coordinator.lineup.applied(attempt);
                if matches!(ruling, Ruling::Verdict(_) | Ruling::Placing) {
                    self.deliveries.start(attempt, cx);
                }
                self.coordinator.ruled(attempt, ruling, cx);
            }
            Output::Published { .. } | Output::Unpublished { .. } => return,
        }
        self.keep_order(mark, cx);
    }

    pub fn tick(&mut self, cx: &mut Context<C>) {
        let mark = cx.actions.len();
        self.coordinator.tick(cx);
        self.deliveries.tick(cx);
        self.voter.tick(cx);
        self.recovery.tick(cx);
        self.keep_order(mark, cx);
    }

    /// Answers every caller, pointing at `successor` where that is safe. Proposes nothing.
    pub fn resign(self, successor: Option<NodeId>, cx: &mut Context<C>) {
        self.coordinator.resign(successor, cx);
    }

    /// Tells the lineup of every proposal since `mark` that could move an offset.
    fn keep_order(&mut self, mark: usize, cx: &mut Context<C>) {
        let (lineup, is_holding) =
            (&mut self.coordinator.lineup, self.recovery.holds_events_back());
        let held = cx.actions.extract_if(mark.., |action| match action {
            Action::Propose(Command::Conclude { attempt, conclusion, .. }) => {
                let is_commit = matches!(conclusion, Conclusion::Commit { .. });
                if attempt.term != self.term || (!is_commit && lineup.leave(*attempt)) {
                    lineup.upset(*attempt);
                }
                false
            }
            Action::Propose(Command::Decide(decide)) if !decide.share.events.is_empty() => {
                lineup.upset(decide.attempt);
                is_holding
            }
            Action::Propose(Command::Resolve { attempt, decision: Decision::Place, .. }) => {
                lineup.upset(*attempt);
                is_holding
            }
            _ => false,
        });
        for action in held {
            if let Action::Propose(command) = action {
                rare!("recovery held an event back");
                self.held.push(command);
            }
        }
        if !is_holding {
            cx.actions.extend(self.held.drain(..).map(Action::Propose));
            self.coordinator.advance(cx);
        }
    }

    /// What became of an intent. With no record we presume an abort, but only once we know that
    /// no record can still appear. How long the intent has waited proves nothing.
    fn decision(
        &self,
        attempt: Attempt,
        partition: PartitionId,
        position: Position,
        cx: &Context<C>,
    ) -> Option<(Option<Position>, Decision)> {
        if let Some(record) = cx.partition.records().get(&attempt) {
            return record.decision(partition, position).map(|it| (Some(position), it));
        }
        if cx.partition.is_staged(attempt) {
            return None;
        }
        let term_is_over = cx.partition.term() > attempt.term;
        let given_up = attempt.term == self.term && !self.coordinator.is_running(attempt);
        // The Stage of one that was only given up may still be in the log, so a poll outranks this.
        (term_is_over || given_up).then_some((term_is_over.then_some(position), Decision::Abort))
    }
}
