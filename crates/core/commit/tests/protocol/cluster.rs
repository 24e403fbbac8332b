//! A cluster of real Raft groups and leaders, with a queue in place of each Raft log.
//!
//! Nothing happens unless the test asks for it. The queue keeps only Raft's guarantees: commands
//! commit in order, and a new leader starts with everything that has committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kore_commit::{BatchPlan, Message, TxnAction, TxnContext, TxnLeader};
use kore_model::{Event, Instant, Layout, Offset, RaftGroupId, Response, Term, Timestamp};
use kore_partition::{
    ApplyOutput, ApplyPosition, Attempt, BatchCommand, Decision, EntryBuilder, PartResults,
    RaftGroupCommand, RaftGroupState, TimeBounds,
};

pub const PARTITIONS: u32 = 4;
pub const ID_WINDOW: Duration = Duration::from_secs(10);

/// Identifies one copy of a request.
pub type Caller = usize;

/// A Raft group's leader, or the one before, which has not heard that it was replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum LeaderId {
    Leader(RaftGroupId),
    Deposed(RaftGroupId),
}

/// A command, as an entry holds it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Command(Vec<u8>);

impl Command {
    pub fn entry(&self, time_bounds: TimeBounds) -> Bytes {
        let mut entry = EntryBuilder::empty(0);
        entry.commands().extend(&self.0);
        entry.finish(time_bounds).into()
    }

    /// The command if it is one of those that every batch has, and otherwise the rare one.
    #[expect(clippy::result_large_err, reason = "both are results")]
    pub fn read(&self) -> Result<BatchCommand<'_>, RaftGroupCommand> {
        let flat = BatchCommand::read(&self.0).map(|(command, _)| command);
        flat.ok_or_else(|| postcard::from_bytes(&self.0).expect("a leader wrote it"))
    }

    /// The attempt and the position that it names, if it is a Resolve with this decision.
    fn resolves(&self, decision: Decision) -> Option<(Attempt, Option<ApplyPosition>)> {
        let Ok(BatchCommand::Resolve(resolve)) = self.read() else { return None };
        (resolve.decision() == Some(decision)).then_some((resolve.attempt, resolve.position))
    }
}

impl From<RaftGroupCommand> for Command {
    fn from(command: RaftGroupCommand) -> Self {
        let mut bytes = Vec::new();
        command.append_to(&mut bytes);
        Self(bytes)
    }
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

/// One leader, with its Raft group's state.
#[derive(Clone, Debug, Hash)]
pub struct Replica {
    pub state: RaftGroupState,
    /// Proposed and not committed. A deposed leader's never will be.
    pub tail: VecDeque<Command>,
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
            cluster.open_term(RaftGroupState::new(id, Layout::new(512, None), ID_WINDOW))
        });
        cluster
    }

    pub fn leader(&self, group: RaftGroupId) -> &Replica {
        &self.leaders[&LeaderId::Leader(group)]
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
        self.act(leader_id, |leader, cx| {
            leader.receive(envelope.from, &envelope.message.letter(), cx).unwrap()
        });
    }

    /// Returns whether the leader could read the letter.
    pub fn deliver_bytes(&mut self, from: RaftGroupId, to: RaftGroupId, letter: &[u8]) -> bool {
        let mut is_read = false;
        self.act(LeaderId::Leader(to), |leader, cx| {
            is_read = leader.receive(from, letter, cx).is_some()
        });
        is_read
    }

    pub fn tick(&mut self, leader_id: LeaderId) {
        self.act(leader_id, TxnLeader::tick);
    }

    pub fn propose(&mut self, group: RaftGroupId, command: impl Into<Command>) {
        self.replica(LeaderId::Leader(group)).tail.push_back(command.into());
    }

    /// Commits and applies the next command, if there is one.
    pub fn commit(&mut self, group: RaftGroupId) -> Option<Command> {
        let leader_id = LeaderId::Leader(group);
        let command = self.leader(group).tail.front()?.clone();
        self.replica(leader_id).tail.pop_front();
        let time_bounds = self.time_bounds();
        let outputs = apply(&mut self.replica(leader_id).state, &command, time_bounds);
        self.check_offsets_assigned(&self.leader(group).state, &command);
        for output in outputs {
            self.publish(group, &output);
            self.act(leader_id, |leader, cx| leader.observe(output, cx));
        }
        Some(command)
    }

    /// Begins a new term, whose leader has the first `kept` commands of the tail. The old leader
    /// lives on, and sees none of them commit.
    pub fn elect(&mut self, group: RaftGroupId, kept: usize) {
        let old = Arc::clone(&self.leaders[&LeaderId::Leader(group)]);
        let mut state = old.state.clone();
        for command in old.tail.iter().take(kept) {
            let outputs = apply(&mut state, command, self.time_bounds());
            self.check_offsets_assigned(&state, command);
            outputs.iter().for_each(|output| self.publish(group, output));
        }
        self.leaders.insert(LeaderId::Deposed(group), old);
        self.open_term(state);
    }

    /// The deposed leader hears of the new term.
    pub fn resign(&mut self, group: RaftGroupId) {
        self.act(LeaderId::Deposed(group), |leader, cx| leader.clone().resign(None, cx));
        self.leaders.remove(&LeaderId::Deposed(group));
    }

    /// A participant that has lost its intent answers an AssignOffsets with no offsets, and another
    /// participant's offsets would hide that. Check that it happens only after home has logged its
    /// Complete, when it is harmless.
    fn check_offsets_assigned(&self, participant: &RaftGroupState, applied: &Command) {
        if let Some((attempt, position)) = &applied.resolves(Decision::AssignOffsets) {
            let record = self.leader(attempt.home).state.record(*attempt);
            let offsets = participant.applied_intent_position(*attempt);
            let is_applied = offsets.is_some_and(|at| position.is_none_or(|named| named == at));
            let is_awaited = record.is_some_and(|record| record.is_awaiting_offsets());
            assert!(is_applied || !is_awaited, "{attempt} was assigned offsets with no intent");
        }
    }

    /// Begins the term after that of this state.
    pub fn open_term(&mut self, mut state: RaftGroupState) {
        let (id, term) = (state.id(), Term(state.term().0 + 1));
        state.apply_empty(term);
        let (now, mut actions) = (self.instant(), Vec::new());
        let leader =
            TxnLeader::new(term, &mut TxnContext { now, state: &state, host: &mut actions });
        let replica = Replica { state, tail: VecDeque::new(), leader };
        self.leaders.insert(LeaderId::Leader(id), Arc::new(replica));
        self.execute(LeaderId::Leader(id), actions);
    }

    fn act(
        &mut self,
        leader_id: LeaderId,
        call: impl FnOnce(&mut TxnLeader<Caller>, &mut TxnContext<Caller>),
    ) {
        let (now, mut actions) = (self.instant(), Vec::new());
        let Replica { state, leader, .. } = self.replica(leader_id);
        call(leader, &mut TxnContext { now, state, host: &mut actions });
        self.execute(leader_id, actions);
    }

    fn execute(&mut self, leader_id: LeaderId, actions: Vec<TxnAction<Caller>>) {
        let (LeaderId::Leader(from) | LeaderId::Deposed(from)) = leader_id;
        for action in actions {
            match action {
                TxnAction::Propose(command) => {
                    self.replica(leader_id).tail.push_back(Command(command))
                }
                TxnAction::Send { to, message } => {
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

    fn publish(&mut self, group: RaftGroupId, output: &ApplyOutput) {
        if let ApplyOutput::Published { offset, event, .. } = output {
            self.outputs.push(ClusterOutput::Published(group, *offset, event.clone()));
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
    state: &mut RaftGroupState,
    command: &Command,
    time_bounds: TimeBounds,
) -> Vec<ApplyOutput> {
    // A Raft group tolerates these, because a trusted disk may have lost entries. No disk does
    // here.
    if let Some((attempt, position)) = command.resolves(Decision::Abort) {
        let offsets = state.applied_intent_position(attempt);
        let is_hit = offsets.is_some_and(|at| position.is_none_or(|named| named == at));
        assert!(!is_hit, "{attempt} had committed");
    }
    if let Err(RaftGroupCommand::Complete { attempt, offsets }) = command.read() {
        assert_ne!(offsets, PartResults::default(), "{attempt} was completed with no offsets");
    }
    let (entry, mut outputs) = (command.entry(time_bounds), Vec::new());
    state.apply(state.term(), &entry, |output, _| outputs.push(output)).unwrap();
    outputs
}
