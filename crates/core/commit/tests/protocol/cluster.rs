//! Partitions and their leaders, with a list in place of Raft and a bag in place of the network.
//!
//! Nothing happens unless it is asked for. The list keeps only Raft's promises: commands commit
//! in order, and a new leader starts with all that has committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kore_commit::{TxnAction, TxnContext, TxnLeader, Message, BatchPlan};
use kore_model::{Event, Instant, Offset, PartitionId, Response, Timestamp};
use kore_partition::{
    PartitionCommand, Decision, EntryBuilder, ApplyOutput, Partition, PartResults, TimeBounds,
};

pub const PARTITIONS: u32 = 4;
const ID_WINDOW: Duration = Duration::from_secs(10);

/// One copy of a request.
pub type Caller = usize;

/// A partition's leader, or the one before, which has not heard that it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Seat {
    Leader(PartitionId),
    Deposed(PartitionId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Letter {
    pub from: PartitionId,
    pub to: PartitionId,
    pub message: Message,
}

/// All that leaves the leaders.
#[derive(Clone, Debug)]
pub enum News {
    Sent(Letter),
    Replied(Caller, Response),
    Published(PartitionId, Offset, Event),
}

#[derive(Clone, Debug, Hash)]
pub struct Replica {
    pub partition: Partition,
    /// Proposed and not committed. A deposed leader's never will be.
    pub tail: VecDeque<PartitionCommand>,
    leader: TxnLeader<Caller>,
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub now: Duration,
    /// Shared, because the model checker copies a cluster for every step.
    pub seats: BTreeMap<Seat, Arc<Replica>>,
    pub news: Vec<News>,
}

impl Cluster {
    pub fn new() -> Self {
        let mut cluster = Self { now: Duration::ZERO, seats: BTreeMap::new(), news: Vec::new() };
        partitions().for_each(|id| cluster.open_term(Partition::new(id, ID_WINDOW)));
        cluster
    }

    pub fn leader(&self, partition: PartitionId) -> &Replica {
        &self.seats[&Seat::Leader(partition)]
    }

    pub fn time(&self) -> Timestamp {
        Timestamp::default() + self.now
    }

    pub fn submit(&mut self, seat: Seat, caller: Caller, plan: BatchPlan, timeout: Duration) {
        let arrived = self.time();
        self.act(seat, |leader, cx| leader.submit(caller, plan, arrived, cx.now + timeout, cx));
    }

    pub fn deliver(&mut self, seat: Seat, letter: Letter) {
        self.act(seat, |leader, cx| leader.receive(letter.from, letter.message, cx));
    }

    pub fn tick(&mut self, seat: Seat) {
        self.act(seat, TxnLeader::tick);
    }

    pub fn propose(&mut self, partition: PartitionId, command: PartitionCommand) {
        self.replica(Seat::Leader(partition)).tail.push_back(command);
    }

    /// Commits and applies the next command, if there is one.
    pub fn commit(&mut self, partition: PartitionId) -> Option<PartitionCommand> {
        let seat = Seat::Leader(partition);
        let command = self.leader(partition).tail.front()?.clone();
        self.replica(seat).tail.pop_front();
        let stamp = self.stamp();
        let outputs = apply(&mut self.replica(seat).partition, &command, stamp);
        self.check_placed(&self.leader(partition).partition, &command);
        for output in outputs {
            self.publish(partition, &output);
            self.act(seat, |leader, cx| leader.observe(output, cx));
        }
        Some(command)
    }

    /// Begins a new term, whose leader has the first `kept` commands of the tail. The old leader
    /// lives on, and sees none of them commit.
    pub fn elect(&mut self, partition: PartitionId, kept: usize) {
        let old = Arc::clone(&self.seats[&Seat::Leader(partition)]);
        let mut state = old.partition.clone();
        for command in old.tail.iter().take(kept) {
            let outputs = apply(&mut state, command, self.stamp());
            self.check_placed(&state, command);
            outputs.iter().for_each(|output| self.publish(partition, output));
        }
        self.seats.insert(Seat::Deposed(partition), old);
        self.open_term(state);
    }

    /// The deposed leader hears of the new term.
    pub fn resign(&mut self, partition: PartitionId) {
        self.act(Seat::Deposed(partition), |leader, cx| leader.clone().resign(None, cx));
        self.seats.remove(&Seat::Deposed(partition));
    }

    /// A participant that has lost its intent answers a Place with no offsets, which another
    /// participant's offsets would hide. That is harmless only once home has logged its Complete.
    fn check_placed(&self, participant: &Partition, applied: &PartitionCommand) {
        if let PartitionCommand::Resolve { attempt, position, decision: Decision::Place } = applied
        {
            let record = self.leader(attempt.home).partition.record(*attempt);
            let placed = participant.placed_at(*attempt);
            let is_placed = placed.is_some_and(|at| position.is_none_or(|named| named == at));
            let is_awaited = record.is_some_and(|record| record.is_placing());
            assert!(is_placed || !is_awaited, "{attempt} was placed with no intent");
        }
    }

    fn open_term(&mut self, mut partition: Partition) {
        let (id, term) = (partition.id(), partition.term() + 1);
        partition.apply_empty(term);
        let (now, mut actions) = (self.instant(), Vec::new());
        let leader = TxnLeader::new(
            term,
            &mut TxnContext { now, partition: &partition, actions: &mut actions },
        );
        let replica = Replica { partition, tail: VecDeque::new(), leader };
        self.seats.insert(Seat::Leader(id), Arc::new(replica));
        self.carry_out(Seat::Leader(id), actions);
    }

    fn act(
        &mut self,
        seat: Seat,
        deed: impl FnOnce(&mut TxnLeader<Caller>, &mut TxnContext<Caller>),
    ) {
        let (now, mut actions) = (self.instant(), Vec::new());
        let Replica { partition, leader, .. } = self.replica(seat);
        deed(leader, &mut TxnContext { now, partition, actions: &mut actions });
        self.carry_out(seat, actions);
    }

    fn carry_out(&mut self, seat: Seat, actions: Vec<TxnAction<Caller>>) {
        let (Seat::Leader(from) | Seat::Deposed(from)) = seat;
        for action in actions {
            match action {
                TxnAction::Propose(command) => self.replica(seat).tail.push_back(command),
                TxnAction::Send { to, message, .. } => {
                    self.news.push(News::Sent(Letter { from, to, message }));
                }
                TxnAction::Refuse { caller, late } => {
                    let refusal = kore_model::NotAttempted::Unavailable { partition: Some(late) };
                    self.news.push(News::Replied(caller, Response::NotAttempted(refusal)));
                }
                TxnAction::Reply { caller, response } => {
                    self.news.push(News::Replied(caller, response));
                }
            }
        }
    }

    fn publish(&mut self, partition: PartitionId, output: &ApplyOutput) {
        if let ApplyOutput::Published { offset, event, .. } = output {
            self.news.push(News::Published(partition, *offset, event.clone()));
        }
    }

    fn replica(&mut self, seat: Seat) -> &mut Replica {
        Arc::make_mut(self.seats.get_mut(&seat).expect("somebody has the seat"))
    }

    fn stamp(&self) -> TimeBounds {
        TimeBounds { earliest: self.time(), latest: self.time() }
    }

    fn instant(&self) -> Instant {
        Instant::default() + self.now
    }
}

pub fn partitions() -> impl Iterator<Item = PartitionId> {
    (0..PARTITIONS).map(PartitionId)
}

fn apply(
    partition: &mut Partition,
    command: &PartitionCommand,
    stamp: TimeBounds,
) -> Vec<ApplyOutput> {
    // A partition puts up with these for the sake of disks that forget. None does here.
    match command {
        PartitionCommand::Resolve { attempt, position, decision: Decision::Abort } => {
            let placed = partition.placed_at(*attempt);
            let is_hit = placed.is_some_and(|at| position.is_none_or(|named| named == at));
            assert!(!is_hit, "{attempt} had committed");
        }
        PartitionCommand::Complete { attempt, placed } => {
            assert_ne!(*placed, PartResults::default(), "{attempt} was completed with no offsets");
        }
        _ => {}
    }
    let (entry, mut outputs) = (EntryBuilder::new(command).finish(stamp).into(), Vec::new());
    partition.apply(partition.term(), &entry, |output, _| outputs.push(output)).unwrap();
    outputs
}
