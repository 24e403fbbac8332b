//! A cluster of real partitions and leaders, with a queue in place of each Raft log.
//!
//! Nothing happens unless the test asks for it. The queue keeps only Raft's guarantees: commands
//! commit in order, and a new leader starts with everything that has committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use kore_commit::{BatchPlan, Message, TxnAction, TxnContext, TxnLeader};
use kore_model::{Event, Instant, Layout, Offset, RaftGroupId, Response, Term, Timestamp};
use kore_partition::{
    ApplyOutput, Decision, EntryBuilder, PartResults, Partition, PartitionCommand, TimeBounds,
};

pub const PARTITIONS: u32 = 4;
pub const ID_WINDOW: Duration = Duration::from_secs(10);

/// Identifies one copy of a request.
pub type Caller = usize;

/// A partition's leader, or the one before, which has not heard that it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LeaderId {
    Leader(RaftGroupId),
    Deposed(RaftGroupId),
}

/// A message in the network.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Envelope {
    pub from: RaftGroupId,
    pub to: RaftGroupId,
    pub message: Message,
}

/// A message, reply or event that a leader has produced.
#[derive(Clone, Debug)]
pub enum ClusterOutput {
    Sent(Envelope),
    Replied(Caller, Response),
    Published(RaftGroupId, Offset, Event),
}

/// One leader, with its partition's state.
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
    pub leaders: BTreeMap<LeaderId, Arc<Replica>>,
    pub outputs: Vec<ClusterOutput>,
}

impl Cluster {
    pub fn new() -> Self {
        let mut cluster =
            Self { now: Duration::ZERO, leaders: BTreeMap::new(), outputs: Vec::new() };
        partitions().for_each(|id| {
            cluster.open_term(Partition::new(id, Layout::new(512, None), ID_WINDOW))
        });
        cluster
    }

    pub fn leader(&self, partition: RaftGroupId) -> &Replica {
        &self.leaders[&LeaderId::Leader(partition)]
    }

    pub fn time(&self) -> Timestamp {
        Timestamp::default() + self.now
    }

    pub fn submit(
        &mut self,
        leader_id: LeaderId,
        caller: Caller,
        plan: BatchPlan,
        timeout: Duration,
    ) {
        let arrived = self.time();
        self.act(leader_id, |leader, cx| {
            leader.submit(caller, plan, arrived, cx.now + timeout, cx)
        });
    }

    pub fn deliver(&mut self, leader_id: LeaderId, envelope: Envelope) {
        let reads = &mut kore_commit::ReadBudget::new(0, []);
        self.act(leader_id, |leader, cx| {
            leader.receive(envelope.from, envelope.message, reads, cx)
        });
    }

    pub fn tick(&mut self, leader_id: LeaderId) {
        self.act(leader_id, TxnLeader::tick);
    }

    pub fn propose(&mut self, partition: RaftGroupId, command: PartitionCommand) {
        self.replica(LeaderId::Leader(partition)).tail.push_back(command);
    }

    /// Commits and applies the next command, if there is one.
    pub fn commit(&mut self, partition: RaftGroupId) -> Option<PartitionCommand> {
        let leader_id = LeaderId::Leader(partition);
        let command = self.leader(partition).tail.front()?.clone();
        self.replica(leader_id).tail.pop_front();
        let time_bounds = self.time_bounds();
        let outputs = apply(&mut self.replica(leader_id).partition, &command, time_bounds);
        self.check_offsets_assigned(&self.leader(partition).partition, &command);
        for output in outputs {
            self.publish(partition, &output);
            self.act(leader_id, |leader, cx| leader.observe(output, cx));
        }
        Some(command)
    }

    /// Begins a new term, whose leader has the first `kept` commands of the tail. The old leader
    /// lives on, and sees none of them commit.
    pub fn elect(&mut self, partition: RaftGroupId, kept: usize) {
        let old = Arc::clone(&self.leaders[&LeaderId::Leader(partition)]);
        let mut state = old.partition.clone();
        for command in old.tail.iter().take(kept) {
            let outputs = apply(&mut state, command, self.time_bounds());
            self.check_offsets_assigned(&state, command);
            outputs.iter().for_each(|output| self.publish(partition, output));
        }
        self.leaders.insert(LeaderId::Deposed(partition), old);
        self.open_term(state);
    }

    /// The deposed leader hears of the new term.
    pub fn resign(&mut self, partition: RaftGroupId) {
        self.act(LeaderId::Deposed(partition), |leader, cx| leader.clone().resign(None, cx));
        self.leaders.remove(&LeaderId::Deposed(partition));
    }

    /// A participant that has lost its intent answers an AssignOffsets with no offsets, and another
    /// participant's offsets would hide that. Check that it happens only after home has logged its
    /// Complete, when it is harmless.
    fn check_offsets_assigned(&self, participant: &Partition, applied: &PartitionCommand) {
        if let PartitionCommand::Resolve { attempt, position, decision }
        | PartitionCommand::TtlResolve { attempt, position, decision, .. } = applied
            && *decision == Decision::AssignOffsets
        {
            let record = self.leader(attempt.home).partition.record(*attempt);
            let offsets = participant.applied_intent_position(*attempt);
            let is_applied = offsets.is_some_and(|at| position.is_none_or(|named| named == at));
            let is_awaited = record.is_some_and(|record| record.is_awaiting_offsets());
            assert!(is_applied || !is_awaited, "{attempt} was assigned offsets with no intent");
        }
    }

    fn open_term(&mut self, mut partition: Partition) {
        let (id, term) = (partition.id(), Term(partition.term().0 + 1));
        partition.apply_empty(term);
        let (now, mut actions) = (self.instant(), Vec::new());
        let leader = TxnLeader::new(
            term,
            &mut TxnContext { now, partition: &partition, actions: &mut actions },
        );
        let replica = Replica { partition, tail: VecDeque::new(), leader };
        self.leaders.insert(LeaderId::Leader(id), Arc::new(replica));
        self.execute(LeaderId::Leader(id), actions);
    }

    fn act(
        &mut self,
        leader_id: LeaderId,
        call: impl FnOnce(&mut TxnLeader<Caller>, &mut TxnContext<Caller>),
    ) {
        let (now, mut actions) = (self.instant(), Vec::new());
        let Replica { partition, leader, .. } = self.replica(leader_id);
        call(leader, &mut TxnContext { now, partition, actions: &mut actions });
        self.execute(leader_id, actions);
    }

    fn execute(&mut self, leader_id: LeaderId, actions: Vec<TxnAction<Caller>>) {
        let (LeaderId::Leader(from) | LeaderId::Deposed(from)) = leader_id;
        for action in actions {
            match action {
                TxnAction::Propose(command) => self.replica(leader_id).tail.push_back(command),
                TxnAction::Send { to, message, .. } => {
                    self.outputs.push(ClusterOutput::Sent(Envelope { from, to, message }));
                }
                TxnAction::Refuse { caller, late } => {
                    let reason = kore_model::NotAttempted::Unavailable {
                        partition: Some(late.first_partition()),
                    };
                    self.outputs
                        .push(ClusterOutput::Replied(caller, Response::NotAttempted(reason)));
                }
                TxnAction::Reply { caller, response } => {
                    self.outputs.push(ClusterOutput::Replied(caller, response.ignoring_replay()));
                }
            }
        }
    }

    fn publish(&mut self, partition: RaftGroupId, output: &ApplyOutput) {
        if let ApplyOutput::Published { offset, event, .. } = output {
            self.outputs.push(ClusterOutput::Published(partition, *offset, event.clone()));
        }
    }

    fn replica(&mut self, leader_id: LeaderId) -> &mut Replica {
        Arc::make_mut(self.leaders.get_mut(&leader_id).expect("the leader exists"))
    }

    fn time_bounds(&self) -> TimeBounds {
        TimeBounds { earliest: self.time(), latest: self.time() }
    }

    fn instant(&self) -> Instant {
        Instant::default() + self.now
    }
}

pub fn partitions() -> impl Iterator<Item = RaftGroupId> {
    (0..PARTITIONS).map(RaftGroupId)
}

fn apply(
    partition: &mut Partition,
    command: &PartitionCommand,
    time_bounds: TimeBounds,
) -> Vec<ApplyOutput> {
    // A partition tolerates these, because a trusted disk may have lost entries. No disk does here.
    match command {
        PartitionCommand::Resolve { attempt, position, decision: Decision::Abort } => {
            let offsets = partition.applied_intent_position(*attempt);
            let is_hit = offsets.is_some_and(|at| position.is_none_or(|named| named == at));
            assert!(!is_hit, "{attempt} had committed");
        }
        PartitionCommand::Complete { attempt, offsets } => {
            assert_ne!(*offsets, PartResults::default(), "{attempt} was completed with no offsets");
        }
        _ => {}
    }
    let (entry, mut outputs) = (EntryBuilder::new(command).finish(time_bounds).into(), Vec::new());
    partition.apply(partition.term(), &entry, |output, _| outputs.push(output)).unwrap();
    outputs
}
