//! One partition on one node: its replica, its state, and its tenure while it leads.

use std::collections::VecDeque;
use std::time::Duration;

use kore_model::{Instant, Refusal};
use kore_partition::Partition;

use super::entry;
use super::routes::Routes;
use super::tenure::{BUSY, Tenure};
use crate::envelope::{Body, Letter};
use crate::job::Work;
use crate::replica::{Log, Replica};
use crate::turn::Turn;
use crate::{Caller, ReplicaStatus};

/// What arrives between two tenures is held for about as long as an election takes.
const HELD_MAX: usize = 4096;
const HOLD: Duration = Duration::from_millis(300);

pub(super) struct Host {
    pub replica: Replica,
    partition: Partition,
    tenure: Option<Box<Tenure>>,
    held: VecDeque<(Instant, Arrival)>,
    /// Whether the shard is to call [`Self::settle`] at the end of the turn.
    pub stirred: bool,
}

/// What only a leader can take.
pub(super) enum Arrival {
    Job { caller: Caller, work: Work, deadline: Instant },
    Letter(Letter),
}

impl Host {
    pub fn new(partition: Partition, log: Log, turn: &Turn) -> Self {
        let replica = Replica::new(partition.id().into(), log, turn);
        Self { replica, partition, tenure: None, held: VecDeque::new(), stirred: false }
    }

    pub fn admit(&mut self, arrival: Arrival, turn: &mut Turn) {
        let now = turn.now.instant;
        let (id, leader) = (self.partition.id(), self.replica.leader());
        let tenure = self.tenure.as_mut().filter(|_| self.replica.is_leader());
        match (arrival, tenure, leader.filter(|leader| *leader != turn.id())) {
            (Arrival::Job { caller, deadline, .. }, ..) if deadline <= now => {
                turn.refuse(caller, BUSY);
            }
            (Arrival::Job { caller, work, deadline }, Some(tenure), _) => {
                tenure.submit(caller, work, deadline, &self.partition, turn);
            }
            (Arrival::Letter(letter), Some(tenure), _) => {
                tenure.receive(letter.from, letter.message, &self.partition, now);
            }
            (Arrival::Job { caller, .. }, ..) if !self.replica.is_leader() => {
                turn.refuse(caller, Refusal::NotLeader { partition: Some(id), leader });
            }
            (Arrival::Letter(letter), _, Some(leader)) => {
                if !letter.relayed {
                    turn.send(leader, id.into(), Body::Commit(Letter { relayed: true, ..letter }));
                }
            }
            (arrival, ..) if self.held.len() < HELD_MAX => self.held.push_back((now, arrival)),
            (arrival, ..) => arrival.turn_away(turn),
        }
    }

    /// Returns whether there is now anything to settle.
    pub fn tick(&mut self, turn: &mut Turn) -> bool {
        while self.held.front().is_some_and(|(since, _)| turn.now.instant - *since > HOLD) {
            self.held.pop_front().expect("it is there").1.turn_away(turn);
        }
        self.tenure.as_mut().is_some_and(|tenure| tenure.tick(&self.partition, turn))
    }

    /// Goes round from proposing to applying until nothing more can happen without an input.
    pub fn settle(&mut self, routes: &mut Routes, turn: &mut Turn) {
        loop {
            self.review_tenure(routes, turn);
            if let Some(tenure) = &mut self.tenure {
                tenure.serve_reads(&self.partition, self.replica.applied(), turn);
                tenure.carry_out(self.partition.id(), routes, turn);
                while self.replica.can_propose()
                    && let Some(draft) = tenure.drafts.pop()
                {
                    self.replica.propose(draft);
                }
                if let Some(round) = tenure.reads.next_round() {
                    self.replica.confirm_lead(round);
                }
            }
            let Some(harvest) = self.replica.advance(turn) else { return };
            let now = turn.now.instant;
            for entry in &harvest.committed {
                let observe = |output, partition: &Partition| {
                    if let Some(tenure) = &mut self.tenure {
                        tenure.observe(output, partition, now);
                    }
                };
                entry::apply(entry, &mut self.partition, turn.effects, observe)
                    .expect("a leader wrote it");
            }
            if let Some(tenure) = &mut self.tenure {
                for state in harvest.confirmed {
                    tenure.reads.confirm(&state.request_ctx, state.index);
                }
            }
        }
    }

    pub fn status(&self, turn: &Turn) -> ReplicaStatus {
        let census = self.partition.census();
        let now = turn.stamp().map(|stamp| stamp.earliest);
        ReplicaStatus {
            keys: census.keys as u64,
            request_ids: census.request_ids as u64,
            intents: census.intents as u64,
            oldest_intent: now.zip(census.oldest_intent).map(|(now, since)| now - since),
            records: census.records as u64,
            ..self.replica.status(turn)
        }
    }

    fn review_tenure(&mut self, routes: &mut Routes, turn: &mut Turn) {
        // A leader that cannot tell the time must not stamp entries.
        let term = self.replica.established_term().filter(|_| turn.node.clock.is_some());
        if let Some(ended) = self.tenure.take_if(|tenure| Some(tenure.term) != term) {
            ended.end(self.replica.leader(), &self.partition, routes, turn);
        }
        if let (None, Some(term)) = (&self.tenure, term) {
            self.tenure = Some(Box::new(Tenure::new(term, &self.partition, turn.now.instant)));
        }
        let is_led = self.replica.leader().is_some() && !self.replica.is_leader();
        if is_led || self.tenure.is_some() {
            std::mem::take(&mut self.held).into_iter().for_each(|(_, it)| self.admit(it, turn));
        }
    }
}

impl Arrival {
    /// A letter's author will write again.
    fn turn_away(self, turn: &mut Turn) {
        if let Self::Job { caller, .. } = self {
            turn.refuse(caller, BUSY);
        }
    }
}
