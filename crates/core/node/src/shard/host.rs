//! One partition on one node: its replica, its state, and its tenure while it leads.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use kore_model::{Instant, NodeId, PartitionId, Refusal};
use kore_partition::Partition;

use super::Replayed;
use super::ledger::Ledger;
use super::routes::Routes;
use super::saver::Saver;
use super::tenure::{BUSY, Tenure};
use super::transfer::Transfer;
use super::upkeep::Allowance;
use crate::envelope::{PeerMessage, TxnMessage};
use crate::job::JobBody;
use crate::replica::{self, RAFT_TICK, Replica};
use crate::context::{Interval, Context};
use crate::{Caller, Effect, ReplicaStatus};

/// What arrives between two tenures is held for about as long as an election takes.
const HELD_MAX: usize = 4096;
const HOLD: Duration = Duration::from_millis(300);

pub(super) struct Host {
    pub replica: Replica,
    pub ledger: Ledger,
    pub saver: Saver,
    pub transfer: Option<Box<Transfer>>,
    /// The first step of [`Self::start_over`] has begun.
    is_saving_empty: bool,
    tenure: Option<Box<Tenure>>,
    held: VecDeque<(Instant, Arrival)>,
    requests: u64,
    /// Bytes applied of late.
    pub load: usize,
    pub raft_ticks: Interval,
    /// Whether the shard is to call [`Self::settle`] at the end of the turn.
    pub stirred: bool,
}

/// What only a leader can take.
pub(super) enum Arrival {
    Job { caller: Caller, work: JobBody, deadline: Instant },
    TxnMessage(TxnMessage),
}

impl Host {
    pub fn new(Replayed { ledger, log, checkpoint }: Replayed, cx: &mut Context) -> Self {
        let id = ledger.partition.id();
        let saved = checkpoint.map_or(0, |(index, _)| index);
        let mut replica = Replica::new(id.into(), log, saved, cx);
        replica.set_state_roster(ledger.partition.membership());
        Self {
            replica,
            ledger,
            saver: Saver::new(checkpoint.map(|(_, bytes)| bytes), cx),
            transfer: None,
            is_saving_empty: false,
            tenure: None,
            held: VecDeque::new(),
            requests: 0,
            load: 0,
            raft_ticks: Interval::staggered(id, cx.now.instant, RAFT_TICK),
            stirred: false,
        }
    }

    pub fn id(&self) -> PartitionId {
        self.ledger.partition.id()
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: replica::Message,
        allowance: &mut Allowance,
        cx: &mut Context,
    ) {
        self.replica.set_state_tip(self.ledger.tip());
        if self.replica.check_divergence(&message) {
            return;
        }
        let must_wait = match message.skip() {
            Some(summary) => !self.prepare_to_skip(summary, allowance, cx),
            None => message.append_commit().is_some_and(|commit| {
                self.ledger.is_swamped() || !self.replica.has_room(commit, cx)
            }),
        };
        if !must_wait {
            self.replica.receive(from, message, cx);
        }
    }

    /// Of the batches that it coordinates. `None` unless it leads.
    pub fn bytes_in_flight(&self) -> Option<usize> {
        self.tenure.as_ref().map(|tenure| tenure.bytes_in_flight())
    }

    pub fn admit(&mut self, arrival: Arrival, cx: &mut Context) {
        let now = cx.now.instant;
        let (id, leader) = (self.ledger.partition.id(), self.replica.leader());
        let is_open = self.replica.is_leader() && self.replica.heir().is_none();
        let tenure = self.tenure.as_mut().filter(|_| is_open);
        self.requests += u64::from(tenure.is_some());
        match (arrival, tenure, leader.filter(|leader| *leader != cx.id())) {
            (Arrival::Job { caller, deadline, .. }, ..) if deadline <= now => {
                cx.refuse(caller, BUSY);
            }
            (Arrival::Job { caller, work, deadline }, Some(tenure), _) => {
                tenure.submit(caller, work, deadline, &self.ledger.partition, cx);
            }
            (Arrival::TxnMessage(letter), Some(tenure), _) => {
                tenure.receive(letter.from, letter.message, &self.ledger.partition, now);
            }
            (Arrival::Job { caller, .. }, ..)
                if !self.replica.is_leader() && !self.replica.is_candidate() =>
            {
                let leader = leader.or(self.replica.heir());
                cx.refuse(caller, Refusal::NotLeader { partition: Some(id), leader });
            }
            (Arrival::TxnMessage(letter), _, Some(leader)) => {
                if !letter.relayed {
                    cx.send(
                        leader,
                        id.into(),
                        PeerMessage::Txn(TxnMessage { relayed: true, ..letter }),
                    );
                }
            }
            (arrival, ..) if self.held.len() < HELD_MAX => self.held.push_back((now, arrival)),
            (arrival, ..) => arrival.turn_away(cx),
        }
    }

    /// Returns whether there is now anything to settle.
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        while self.held.front().is_some_and(|(since, _)| cx.now.instant - *since > HOLD) {
            self.held.pop_front().expect("it is there").1.turn_away(cx);
        }
        self.replica.repeat_roll_call(cx);
        self.replica.urge(cx)
            | self.tenure.as_mut().is_some_and(|tenure| tenure.tick(&self.ledger.partition, cx))
    }

    /// These partitions have new leaders. Returns whether there may now be anything to settle.
    pub fn follow(&mut self, moved: &BTreeSet<PartitionId>, now: Instant) -> bool {
        self.tenure.as_mut().is_some_and(|it| it.follow(moved, &self.ledger.partition, now))
    }

    /// Goes round from proposing to applying until nothing more can happen without an input.
    pub fn settle(&mut self, routes: &mut Routes, cx: &mut Context) {
        if self.replica.has_diverged() && !self.start_over(routes, cx) {
            return;
        }
        loop {
            self.review_tenure(routes, cx);
            if let Some(tenure) = &mut self.tenure {
                let partition = &self.ledger.partition;
                tenure.reads.call_roll(&mut self.replica, cx);
                tenure.serve_reads(partition, &self.replica, cx);
                let is_ending = self.replica.heir().is_some();
                if is_ending {
                    tenure.wind_down(partition, routes, cx);
                }
                tenure.carry_out(partition.id(), routes, cx);
                while self.replica.can_propose()
                    && let Some(entry) = tenure.next_entry(partition, cx)
                {
                    self.replica.propose(entry, cx);
                }
                if is_ending {
                    self.replica.hand_over(tenure.reads.are_confirmed());
                }
            } else if self.replica.heir().is_some() {
                self.replica.hand_over(true);
            }
            self.replica.set_state_tip(self.ledger.tip());
            let Some(harvest) = self.replica.advance(cx) else { return };
            let now = cx.now.instant;
            if let Some((index, _)) = harvest.skipped {
                self.ledger.pass_over(index);
            }
            for entry in harvest.committed.map(|index| self.replica.entry(index)) {
                self.load += entry.payload.len();
                let observe = |output, partition: &Partition| {
                    if let Some(tenure) = &mut self.tenure {
                        tenure.observe(output, partition, now);
                    }
                };
                self.ledger.feed(entry, cx.effects, observe).expect("a leader wrote it");
            }
            self.replica.evict(false, cx);
        }
    }

    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let census = self.ledger.partition.stats();
        let now = cx.cluster_time().map(|stamp| stamp.earliest);
        ReplicaStatus {
            bytes: census.bytes as u64,
            keys: census.keys as u64,
            request_ids: census.request_ids as u64,
            intents: census.intents as u64,
            oldest_intent: now.zip(census.oldest_intent).map(|(now, since)| now - since),
            records: census.records as u64,
            requests: self.requests,
            serving: self.tenure.is_some(),
            ..self.replica.status(cx)
        }
    }

    /// Answers all who wait, before the host is dropped.
    pub fn close(self, routes: &mut Routes, cx: &mut Context) {
        if let Some(tenure) = self.tenure {
            tenure.end(None, &self.ledger.partition, routes, cx);
        }
        self.held.into_iter().for_each(|(_, arrival)| arrival.turn_away(cx));
    }

    /// Discards the state, the checkpoint, the log and the events of a replica that has diverged.
    /// Returns whether that is done.
    ///
    /// The checkpoint is first replaced with an empty one, and synced. If a crash could bring it back
    /// beside the new log, replay would apply new entries to it.
    fn start_over(&mut self, routes: &mut Routes, cx: &mut Context) -> bool {
        self.review_tenure(routes, cx);
        if self.saver.is_busy() {
            return false;
        }
        (self.saver, self.transfer) = (Saver::new(None, cx), None);
        self.is_saving_empty = !self.is_saving_empty;
        if self.is_saving_empty {
            self.ledger = Replayed::empty(self.id(), cx.state).ledger;
            self.saver.begin(&mut self.ledger.partition, cx);
            return false;
        }
        self.replica.start_over(0, cx);
        cx.effects.push(Effect::Discard { partition: self.id() });
        true
    }

    fn review_tenure(&mut self, routes: &mut Routes, cx: &mut Context) {
        // A leader that cannot tell the time must not stamp entries.
        let term = self.replica.established_term().filter(|_| cx.state.clock.is_some());
        if let Some(ended) = self.tenure.take_if(|tenure| Some(tenure.term) != term) {
            let successor = self.replica.leader().or(self.replica.heir());
            ended.end(successor, &self.ledger.partition, routes, cx);
        }
        if let (None, Some(term)) = (&self.tenure, term) {
            if cx.peers(self.id().into()).is_empty() {
                // Nobody could have told a lone replica that its log lost its end.
                self.ledger.truncate_events(cx.effects);
            }
            self.tenure = Some(Box::new(Tenure::new(term, &self.ledger.partition, cx.now.instant)));
        }
        let is_led = self.replica.leader().is_some() && !self.replica.is_leader();
        if is_led || (self.tenure.is_some() && self.replica.heir().is_none()) {
            std::mem::take(&mut self.held).into_iter().for_each(|(_, it)| self.admit(it, cx));
        }
    }
}

impl Arrival {
    /// A letter's author will write again.
    fn turn_away(self, cx: &mut Context) {
        if let Self::Job { caller, .. } = self {
            cx.refuse(caller, BUSY);
        }
    }
}
