//! One state of the model, and the steps that lead from it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::mem::take;
use std::time::Duration;

use kore_commit::Message;
use kore_model::{Event, FinalOutcome, RaftGroupId, Response};
use kore_partition::Unordered;

use super::Scenario;
use super::promises::{self, Promise};
use crate::cluster::{Cluster, ClusterOutput, Envelope, LeaderId, partitions};

/// Two of the first cause resends and Inquires. Two of the second exceed the vote timeout.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(300)];
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Deliver(Envelope),
    Commit(RaftGroupId),
    /// From a quiescent state: allow no more faults, and run to the end.
    Heal,

    Lose(Envelope),
    /// Delivers it, and keeps a copy in flight.
    Repeat(Envelope),
    DeliverToDeposed(Envelope),
    /// The new leader has this many of the commands that had not committed.
    Elect(RaftGroupId, usize),
    /// The leader's timers go off twice, this far apart.
    Pause(LeaderId, Duration),
    Retry(usize),
}

#[derive(Clone, Debug)]
pub struct World {
    pub cluster: Cluster,
    pub network: Unordered<Vec<Envelope>>,
    /// What each batch's callers know.
    pub callers: Vec<CallerState>,
    pub streams: BTreeMap<RaftGroupId, Vec<Event>>,
    /// The log that commits only by a step. The others commit each proposal at once.
    pub slow: Option<RaftGroupId>,
    pub faults: u8,
    pub is_healed: bool,
    pub broken: Option<Promise>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct CallerState {
    pub unanswered: usize,
    pub maybe_attempted: usize,
    pub outcome: Option<FinalOutcome>,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            cluster: Cluster::new(),
            network: Unordered::default(),
            callers: vec![CallerState::default(); scenario.batches.len()],
            streams: BTreeMap::new(),
            slow: None,
            faults: 0,
            is_healed: false,
            broken: None,
        }
    }

    pub fn steps(&self) -> Vec<Step> {
        let deliveries = self.network.iter().cloned().map(Step::Deliver);
        let commits = partitions().filter(|&it| self.uncommitted(it) > 0).map(Step::Commit);
        let steps: Vec<_> = deliveries.chain(commits).collect();
        if steps.is_empty() { vec![Step::Heal] } else { steps }
    }

    pub fn possible_faults(&self, scenario: &Scenario) -> Vec<Step> {
        let mut faults: Vec<_> = (0..scenario.batches.len()).map(Step::Retry).collect();
        for envelope in self.network.iter() {
            faults.extend([Step::Lose(envelope.clone()), Step::Repeat(envelope.clone())]);
            if self.cluster.leaders.contains_key(&LeaderId::Deposed(envelope.to)) {
                faults.push(Step::DeliverToDeposed(envelope.clone()));
            }
        }
        for &leader_id in self.cluster.leaders.keys() {
            faults.extend(PAUSES.map(|pause| Step::Pause(leader_id, pause)));
        }
        for id in partitions().take(scenario.partitions) {
            faults.extend((0..=self.uncommitted(id)).map(|kept| Step::Elect(id, kept)));
        }
        faults
    }

    pub fn take(&mut self, scenario: &Scenario, step: Step) {
        self.faults += u8::from(!matches!(step, Step::Deliver(_) | Step::Commit(_) | Step::Heal));
        match step {
            Step::Deliver(envelope) => {
                self.remove_from_network(&envelope);
                self.cluster.deliver(LeaderId::Leader(envelope.to), envelope);
            }
            Step::Commit(group) => drop(self.cluster.commit(group)),
            Step::Heal => promises::heal(scenario, self),
            Step::Lose(envelope) => self.remove_from_network(&envelope),
            Step::Repeat(envelope) => self.cluster.deliver(LeaderId::Leader(envelope.to), envelope),
            Step::DeliverToDeposed(envelope) => {
                self.remove_from_network(&envelope);
                self.cluster.deliver(LeaderId::Deposed(envelope.to), envelope);
            }
            Step::Elect(group, kept) => {
                self.resign_deposed(group);
                self.cluster.elect(group, kept);
            }
            Step::Pause(leader_id, pause) => (0..2).for_each(|_| self.pause(&[leader_id], pause)),
            Step::Retry(batch) => self.submit(scenario, batch, scenario.home(batch), None),
        }
        self.drain_outputs();
    }

    pub fn submit(
        &mut self,
        scenario: &Scenario,
        batch: usize,
        home: RaftGroupId,
        timeout: Option<Duration>,
    ) {
        self.callers[batch].unanswered += 1;
        self.callers[batch].maybe_attempted += 1;
        let plan = scenario.plan(batch, home);
        let coordinator = scenario.coordinators[batch].unwrap_or(home);
        self.cluster.submit(LeaderId::Leader(coordinator), batch, plan, timeout.unwrap_or(TIMEOUT));
        self.drain_outputs();
    }

    /// Has the Raft group's deposed leader resign, if it has one.
    pub fn resign_deposed(&mut self, group: RaftGroupId) {
        if self.cluster.leaders.contains_key(&LeaderId::Deposed(group)) {
            self.cluster.resign(group);
            self.drain_outputs();
        }
    }

    pub fn pause(&mut self, leaders: &[LeaderId], span: Duration) {
        self.cluster.now += span;
        leaders.iter().for_each(|&leader_id| self.cluster.tick(leader_id));
        self.drain_outputs();
    }

    /// A vote that would change nothing now never will, and only multiplies the states.
    pub fn drop_idle_votes(&mut self) {
        let is_idle = |envelope: &Envelope| {
            let mut leaders =
                [LeaderId::Leader(envelope.to), LeaderId::Deposed(envelope.to)].into_iter();
            leaders.all(|leader_id| {
                let Some(before) = self.cluster.leaders.get(&leader_id) else { return true };
                let mut cluster = self.cluster.clone();
                cluster.deliver(leader_id, envelope.clone());
                cluster.outputs.is_empty()
                    && fingerprint(before) == fingerprint(&cluster.leaders[&leader_id])
            })
        };
        self.network.retain(|it| !(matches!(it.message, Message::Vote { .. }) && is_idle(it)));
    }

    pub fn require(&mut self, promise: Promise, is_kept: bool) {
        self.broken = self.broken.or((!is_kept).then_some(promise));
    }

    fn uncommitted(&self, group: RaftGroupId) -> usize {
        self.cluster.leader(group).tail.len()
    }

    fn remove_from_network(&mut self, envelope: &Envelope) {
        let at = self.network.iter().position(|it| it == envelope).expect("it is in flight");
        self.network.remove(at);
    }

    fn drain_outputs(&mut self) {
        for group in partitions().filter(|&it| Some(it) != self.slow) {
            while self.cluster.commit(group).is_some() {}
        }
        for output in take(&mut self.cluster.outputs) {
            match output {
                ClusterOutput::Sent(envelope) => self.send(envelope),
                ClusterOutput::Replied(batch, response) => self.answer(batch, response),
                ClusterOutput::Published(group, offset, event) => {
                    let stream = self.streams.entry(group).or_default();
                    let is_next = offset.0 == stream.len() as u64 && !stream.contains(&event);
                    stream.push(event);
                    self.require(Promise::EachEventOnce, is_next);
                }
            }
        }
    }

    fn send(&mut self, envelope: Envelope) {
        if let Message::Prepare { attempt, priority, .. } = envelope.message {
            let first = priority.first;
            let is_oldest = (first.home.0, first.sequence) == (0, 1) && self.faults == 0;
            self.require(Promise::TheOldestNeverAborts, !is_oldest || attempt == first);
        }
        self.network.push(envelope);
    }

    fn answer(&mut self, batch: usize, response: Response) {
        let caller = &mut self.callers[batch];
        caller.unanswered -= 1;
        caller.maybe_attempted -= usize::from(matches!(response, Response::NotAttempted(_)));
        if let Response::Final(outcome) = response {
            let agrees = *caller.outcome.get_or_insert_with(|| outcome.clone()) == outcome;
            self.require(Promise::RetriesAgree, agrees);
        }
    }
}

impl Hash for World {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { cluster, network, callers, streams, slow, faults, is_healed, broken } = self;
        (cluster.now, &cluster.leaders, network, callers, streams).hash(state);
        (slow, faults, is_healed, broken).hash(state);
    }
}

/// By hash, which is all that the checker goes by in any case.
impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        fingerprint(self) == fingerprint(other)
    }
}

pub fn fingerprint(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
