//! One state of the model, and the steps that lead from it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};
use std::mem::take;
use std::time::Duration;

use kore_commit::Message;
use kore_model::{Event, PartitionId, Response, FinalOutcome};
use kore_partition::Unordered;

use super::Scenario;
use super::promises::{self, Promise};
use crate::cluster::{Cluster, Letter, News, Seat, partitions};

/// Twice the first brings reminders and inquiries. Twice the second ends a coordinator's patience.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(300)];
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    Deliver(Letter),
    Commit(PartitionId),
    /// From a state of rest: no more faults, and run to the end.
    Heal,

    Lose(Letter),
    /// Delivers it, and keeps a copy in flight.
    Repeat(Letter),
    DeliverToDeposed(Letter),
    /// The new leader has this many of the commands that had not committed.
    Elect(PartitionId, usize),
    /// The leader's timers go off twice, this far apart.
    Pause(Seat, Duration),
    Retry(usize),
}

#[derive(Clone, Debug)]
pub struct World {
    pub cluster: Cluster,
    pub network: Unordered<Vec<Letter>>,
    /// What each batch's callers know.
    pub callers: Vec<Knowledge>,
    pub streams: BTreeMap<PartitionId, Vec<Event>>,
    /// The log that commits only by a step. The others commit as soon as they are asked.
    pub slow: Option<PartitionId>,
    pub faults: u8,
    pub is_healed: bool,
    pub broken: Option<Promise>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Knowledge {
    pub unanswered: usize,
    pub unrefused: usize,
    pub verdict: Option<FinalOutcome>,
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            cluster: Cluster::new(),
            network: Unordered::default(),
            callers: vec![Knowledge::default(); scenario.batches.len()],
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
        for letter in self.network.iter() {
            faults.extend([Step::Lose(letter.clone()), Step::Repeat(letter.clone())]);
            if self.cluster.seats.contains_key(&Seat::Deposed(letter.to)) {
                faults.push(Step::DeliverToDeposed(letter.clone()));
            }
        }
        for &seat in self.cluster.seats.keys() {
            faults.extend(PAUSES.map(|pause| Step::Pause(seat, pause)));
        }
        for id in partitions().take(scenario.partitions) {
            faults.extend((0..=self.uncommitted(id)).map(|kept| Step::Elect(id, kept)));
        }
        faults
    }

    pub fn take(&mut self, scenario: &Scenario, step: Step) {
        self.faults += u8::from(!matches!(step, Step::Deliver(_) | Step::Commit(_) | Step::Heal));
        match step {
            Step::Deliver(letter) => {
                self.unsend(&letter);
                self.cluster.deliver(Seat::Leader(letter.to), letter);
            }
            Step::Commit(partition) => drop(self.cluster.commit(partition)),
            Step::Heal => promises::heal(scenario, self),
            Step::Lose(letter) => self.unsend(&letter),
            Step::Repeat(letter) => self.cluster.deliver(Seat::Leader(letter.to), letter),
            Step::DeliverToDeposed(letter) => {
                self.unsend(&letter);
                self.cluster.deliver(Seat::Deposed(letter.to), letter);
            }
            Step::Elect(partition, kept) => {
                self.dismiss(partition);
                self.cluster.elect(partition, kept);
            }
            Step::Pause(seat, pause) => (0..2).for_each(|_| self.pause(&[seat], pause)),
            Step::Retry(batch) => self.submit(scenario, batch, scenario.home(batch), None),
        }
        self.listen();
    }

    pub fn submit(
        &mut self,
        scenario: &Scenario,
        batch: usize,
        home: PartitionId,
        timeout: Option<Duration>,
    ) {
        self.callers[batch].unanswered += 1;
        self.callers[batch].unrefused += 1;
        let plan = scenario.plan(batch, home);
        let coordinator = scenario.coordinators[batch].unwrap_or(home);
        self.cluster.submit(Seat::Leader(coordinator), batch, plan, timeout.unwrap_or(TIMEOUT));
        self.listen();
    }

    /// Has the partition's deposed leader resign, if it has one.
    pub fn dismiss(&mut self, partition: PartitionId) {
        if self.cluster.seats.contains_key(&Seat::Deposed(partition)) {
            self.cluster.resign(partition);
            self.listen();
        }
    }

    pub fn pause(&mut self, seats: &[Seat], span: Duration) {
        self.cluster.now += span;
        seats.iter().for_each(|&seat| self.cluster.tick(seat));
        self.listen();
    }

    /// A vote that would change nothing now never will, and only multiplies the states.
    pub fn drop_idle_votes(&mut self) {
        let is_idle = |letter: &Letter| {
            let mut seats = [Seat::Leader(letter.to), Seat::Deposed(letter.to)].into_iter();
            seats.all(|seat| {
                let Some(before) = self.cluster.seats.get(&seat) else { return true };
                let mut cluster = self.cluster.clone();
                cluster.deliver(seat, letter.clone());
                cluster.news.is_empty() && fingerprint(before) == fingerprint(&cluster.seats[&seat])
            })
        };
        self.network.retain(|it| !(matches!(it.message, Message::Vote { .. }) && is_idle(it)));
    }

    pub fn require(&mut self, promise: Promise, is_kept: bool) {
        self.broken = self.broken.or((!is_kept).then_some(promise));
    }

    fn uncommitted(&self, partition: PartitionId) -> usize {
        self.cluster.leader(partition).tail.len()
    }

    fn unsend(&mut self, letter: &Letter) {
        let at = self.network.iter().position(|it| it == letter).expect("it is in flight");
        self.network.remove(at);
    }

    fn listen(&mut self) {
        for partition in partitions().filter(|&it| Some(it) != self.slow) {
            while self.cluster.commit(partition).is_some() {}
        }
        for news in take(&mut self.cluster.news) {
            match news {
                News::Sent(letter) => self.post(letter),
                News::Replied(batch, response) => self.answer(batch, response),
                News::Published(partition, offset, event) => {
                    let stream = self.streams.entry(partition).or_default();
                    let is_next = offset.0 == stream.len() as u64 && !stream.contains(&event);
                    stream.push(event);
                    self.require(Promise::EachEventOnce, is_next);
                }
            }
        }
    }

    fn post(&mut self, letter: Letter) {
        if let Message::Prepare { attempt, priority, .. } = letter.message {
            let first = priority.first;
            let is_oldest = (first.home.0, first.sequence) == (0, 1) && self.faults == 0;
            self.require(Promise::TheOldestNeverGivesWay, !is_oldest || attempt == first);
        }
        self.network.push(letter);
    }

    fn answer(&mut self, batch: usize, response: Response) {
        let caller = &mut self.callers[batch];
        caller.unanswered -= 1;
        caller.unrefused -= usize::from(matches!(response, Response::NotAttempted(_)));
        if let Response::Final(verdict) = response {
            let agrees = *caller.verdict.get_or_insert_with(|| verdict.clone()) == verdict;
            self.require(Promise::RetriesAgree, agrees);
        }
    }
}

impl Hash for World {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { cluster, network, callers, streams, slow, faults, is_healed, broken } = self;
        (cluster.now, &cluster.seats, network, callers, streams).hash(state);
        (slow, faults, is_healed, broken).hash(state);
    }
}

/// By hash, which is all that the checker goes by in any case.
impl PartialEq for World {
    fn eq(&self, other: &Self) -> bool {
        fingerprint(self) == fingerprint(other)
    }
}

fn fingerprint(value: &impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
