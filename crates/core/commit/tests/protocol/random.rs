//! Runs many batches of every kind at once, in a random order of messages and faults.
//!
//! - Each answer must be that of running the batches one at a time, in the order of their Decides.
//! - A follower that restarts from its checkpoints must keep the same state as its leader.
//! - When the faults end, every batch must get a final outcome, and no intent or record may remain.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use kore_commit::{BatchPlan, Message};
use kore_model::changes::{Change, ChangeKind};
use kore_model::{
    AbortReason, Batch, Collection, Condition, EventLogId, Expect, FinalOutcome, FoundState,
    GeneratedId, Key, Layout, Mutation, NotAttempted, PRODUCERS, PartitionId, RaftGroupId,
    RequestId, Response, Timestamp, UnknownOutcome, Version, WriteResult, limits,
};
use kore_partition::{
    AddLocking, ApplyOutput, BatchCommand, CheckpointLoader, DecideResult, LocalRead,
    RaftGroupCommand, RaftGroupState, TimeBounds,
};
use kore_time::legacy::Retime;
use kore_time::{LateRows, StopLength, TimeBasis, TimeDoubt};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::{
    Cluster, ClusterOutput, Command, Envelope, ID_WINDOW, LeaderId, PARTITIONS, partitions,
};
use crate::notation::{self, CATALOG, STREAM, TABLE};

const SEEDS: u64 = 200;
const STEPS: usize = 1500;
/// A chosen ID that is kept this briefly has a date.
const BRIEF: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(2);
/// The keys that the serial order judges. Those with a TTL are apart, since they expire at any time.
const KEYS: [&str; 6] = ["a@0", "b@1", "c@1", "d@2", "watched@2", "watched@3"];
const LARGE: [&str; 3] = ["large@1", "larger@1", "large@3"];
const TIMERS: [&str; 3] = ["watched-timer@0", "watched-lease@0", "watched-timer@3"];

type Values = BTreeMap<Key, Bytes>;

/// One request ID.
struct Call {
    batch: Batch,
    /// How many batches had committed when it was first sent.
    began: usize,
    /// Its place in the serial order.
    committed: Option<usize>,
    outcome: Option<FinalOutcome>,
    /// Whether a caller has been told that it will not commit now.
    is_too_old: bool,
}

/// A replica that applies its leader's log, and restarts from its checkpoints.
struct Follower {
    state: RaftGroupState,
    blocks: Vec<Vec<u8>>,
}

struct Run {
    rng: SmallRng,
    cluster: Cluster,
    followers: Vec<Follower>,
    network: Vec<Envelope>,
    calls: Vec<Call>,
    /// The call of each copy. A copy is known by the time at which it arrived.
    copies: BTreeMap<Timestamp, usize>,
    /// The values before the first batch, and after each that has committed.
    history: Vec<Values>,
    /// The call of each event, by Raft group.
    events: BTreeMap<RaftGroupId, Vec<usize>>,
    changes: BTreeMap<Bytes, Vec<Change>>,
}

#[test]
fn random_batches_are_serializable_and_followers_agree() {
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..STEPS).for_each(|step| run.step(step));
        run.settle();
        run.check_order();
    }
}

impl Run {
    fn new(seed: u64) -> Self {
        let cluster = Cluster::new();
        let follower =
            |id| Follower { state: cluster.leader(id).state.clone(), blocks: Vec::new() };
        Self {
            rng: SmallRng::seed_from_u64(seed),
            followers: partitions().map(follower).collect(),
            cluster,
            network: Vec::new(),
            calls: Vec::new(),
            copies: BTreeMap::new(),
            history: vec![Values::new()],
            events: BTreeMap::new(),
            changes: BTreeMap::new(),
        }
    }

    fn step(&mut self, step: usize) {
        let at = RaftGroupId(self.rng.random_range(0..PARTITIONS));
        // The cluster version is raised in the middle, and nodes hear of that one by one.
        let is_raised = self.rng.random_bool((2.0 * step as f64 / STEPS as f64).min(1.0));
        let escrow = if is_raised { AddLocking::Shared } else { AddLocking::Exclusive };
        match self.rng.random_range(0..1000) {
            0..25 => {
                let (batch, began) = (self.new_batch(), self.history.len() - 1);
                let (committed, outcome) = (None, None);
                self.calls.push(Call { batch, began, committed, outcome, is_too_old: false });
                self.send(self.calls.len() - 1, escrow, true);
            }
            25..40 if !self.calls.is_empty() => {
                let call = self.rng.random_range(0..self.calls.len());
                if self.calls[call].batch.id.is_some() {
                    self.send(call, escrow, true);
                }
            }
            40..43 if self.calls.last().is_some_and(|it| it.batch.id.is_some()) => {
                let call = self.calls.len() - 1;
                let id = self.calls[call].batch.id.as_ref().unwrap();
                let plan = BatchPlan::cancel(&CATALOG, id).unwrap();
                self.submit(LeaderId::Leader(plan.home()), call, plan);
            }
            43..47 => self.elect(at),
            47..50 if self.cluster.leaders.contains_key(&LeaderId::Deposed(at)) => {
                self.cluster.resign(at)
            }
            50 if self.rng.random_bool(0.3) => self.cluster.now += ID_WINDOW * 9 / 10,
            51..75 => {
                self.cluster.now += Duration::from_millis(self.rng.random_range(0..150));
                let leader = self.any_leader(at);
                self.cluster.tick(leader);
            }
            75..95 => {
                let sweep =
                    if is_raised { RaftGroupCommand::Sweep } else { RaftGroupCommand::Expire };
                self.cluster.propose(at, sweep);
            }
            95..98 => {
                let now = self.cluster.time();
                let (time, since) = (TimeBounds { earliest: now, latest: now }, Version(20));
                let stop = StopLength { min: Duration::ZERO, max: Duration::from_millis(300) };
                let doubt = self.rng.random_bool(0.3).then_some(TimeDoubt { since, stop });
                let late = LateRows { after: Version(10), through: since, by_ms: 200 };
                let late = self.rng.random_bool(0.3).then_some(late).into_iter().collect();
                let basis = TimeBasis { doubt, late, ..TimeBasis::default() };
                let newer_ms = self.rng.random_range(0..500);
                let retime = Retime { basis, time, since, older_ms: 0, newer_ms };
                self.cluster.propose(at, RaftGroupCommand::Retime(retime.into()));
            }
            98 if step > STEPS * 3 / 4 => {
                let dropped = [Collection::Table(TABLE), Collection::Stream(STREAM)];
                let dropped = *dropped.choose(&mut self.rng).unwrap();
                self.cluster.propose(at, RaftGroupCommand::Drop(dropped));
            }
            99..140 => self.checkpoint(at),
            140..180 => self.get(),
            180..600 => self.commit(at),
            _ if self.network.is_empty() => {}
            _ => {
                let envelope =
                    self.network.swap_remove(self.rng.random_range(0..self.network.len()));
                self.network.extend(self.rng.random_bool(0.05).then(|| envelope.clone()));
                let leader = self.any_leader(envelope.to);
                if let Envelope { from, to, message: Message::Prepare { attempt, .. } } = envelope
                    && self.rng.random_bool(0.05)
                {
                    let message = Message::NoRoom { attempt };
                    self.network.push(Envelope { from: to, to: from, message });
                } else if self.rng.random_bool(0.97) {
                    self.cluster.deliver(leader, envelope);
                }
            }
        }
        self.take_outputs();
    }

    fn new_batch(&mut self) -> Batch {
        let rng = &mut self.rng;
        let mut parts = Vec::new();
        if rng.random_bool(0.1) {
            let reads = KEYS.iter().chain(&LARGE).filter(|_| rng.random_bool(0.6));
            let reads = reads.chain(&KEYS[..1]).map(|key| format!("read {key}"));
            return notation::batch(&Vec::from_iter(reads).join(",")).unwrap();
        }
        for key in LARGE {
            match rng.random_range(0..8) {
                0 => parts.push(format!("put {key} {}", "0".repeat(1 << rng.random_range(12..17)))),
                1 | 2 => parts.push(format!("read {key}")),
                _ => {}
            }
        }
        for key in KEYS.choose_multiple(rng, 3).take(rng.random_range(1..=3)) {
            let (value, delta) = (rng.random_range(0..4), rng.random_range(-3..=3));
            let bound = ["floor 0", "ceiling 3"].choose(rng).unwrap();
            match rng.random_range(0..14) {
                0 => parts.push(format!("if {key} absent")),
                1 => parts.push(format!("if {key} is {value}")),
                2..5 => parts.push(format!("read {key}")),
                _ => {}
            }
            match rng.random_range(0..12) {
                0 => parts.push(format!("put {key} {value}")),
                1 => parts.push(format!("delete {key}")),
                2 => parts.push(format!("add {key} {delta} {bound}")),
                3..7 => parts.push(format!("add {key} {delta}")),
                7..10 => parts.push(format!("escrow {key} {delta} {bound}")),
                _ => parts.push(format!("read {key}")),
            }
        }
        let (timer, ttl) = (TIMERS.choose(rng).unwrap(), rng.random_range(1..600));
        match rng.random_range(0..10) {
            0 | 1 => parts.push(format!("put {timer} 0 for {ttl}ms")),
            2 => parts.push(format!("add {timer} 1")),
            _ => {}
        }
        for _ in 0..rng.random_range(0..3) {
            parts.push(format!("emit event@{}", rng.random_range(0..PARTITIONS)));
        }
        let mut batch = notation::batch(&parts.join(",")).unwrap();
        let number = self.calls.len();
        batch.events.iter_mut().for_each(|it| it.event.value = Some(number.to_string().into()));
        // A Kafka producer's row gets a second one beside it, if the batch has events there.
        if rng.random_bool(0.4) {
            let producer = ["one@1", "two@1", "three@1"].choose(rng).unwrap();
            let key = Key::new(PRODUCERS, notation::routed(producer).unwrap());
            batch = batch.put_with_ttl(key, vec![0; 30], Duration::from_millis(ttl));
        }
        batch.home = rng.random_bool(0.3).then(|| PartitionId(rng.random_range(0..PARTITIONS)));
        let id_at = RaftGroupId(rng.random_range(0..PARTITIONS));
        batch.with_id(match rng.random_bool(0.5) {
            true => RequestId::Generated(GeneratedId::new(
                self.cluster.time(),
                id_at.first_partition(),
                number as u64,
            )),
            false if rng.random_bool(0.5) => {
                RequestId::chosen(number.to_string().into(), self.cluster.time(), BRIEF)
            }
            false => RequestId::undated(number.to_string().into(), Duration::from_secs(3600)),
        })
    }

    fn send(&mut self, call: usize, escrow: AddLocking, is_faulty: bool) {
        let Call { batch, .. } = &self.calls[call];
        let plan = BatchPlan::with_options(&CATALOG, batch, escrow).unwrap();
        let other = RaftGroupId(self.rng.random_range(0..PARTITIONS));
        let to = if is_faulty && plan.can_be_coordinated_by(other) { other } else { plan.home() };
        let leader = if is_faulty { self.any_leader(to) } else { LeaderId::Leader(to) };
        let is_refused = is_faulty && to == plan.home() && self.rng.random_bool(0.05);
        let refused = plan.refused(NotAttempted::Contended).filter(|_| is_refused);
        self.submit(leader, call, refused.unwrap_or(plan));
    }

    fn submit(&mut self, leader: LeaderId, call: usize, plan: BatchPlan) {
        self.cluster.now += Duration::from_millis(1);
        self.copies.insert(self.cluster.time(), call);
        self.cluster.submit(leader, call, plan, TIMEOUT);
    }

    fn any_leader(&mut self, at: RaftGroupId) -> LeaderId {
        let has_deposed = self.cluster.leaders.contains_key(&LeaderId::Deposed(at));
        match has_deposed && self.rng.random_bool(0.1) {
            true => LeaderId::Deposed(at),
            false => LeaderId::Leader(at),
        }
    }

    fn commit(&mut self, at: RaftGroupId) {
        if let Some(command) = self.cluster.commit(at) {
            self.follow(at, &command);
        }
    }

    fn elect(&mut self, at: RaftGroupId) {
        let tail = self.cluster.leader(at).tail.clone();
        let kept = self.rng.random_range(0..=tail.len());
        self.cluster.elect(at, kept);
        tail.iter().take(kept).for_each(|command| self.follow(at, command));
        let term = self.cluster.leader(at).state.term();
        self.followers[at.0 as usize].state.apply_empty(term);
    }

    /// Applies the command at the follower, and notes what it did.
    fn follow(&mut self, at: RaftGroupId, command: &Command) {
        let now = self.cluster.time();
        let entry = command.entry(TimeBounds { earliest: now, latest: now });
        let (state, mut outputs) = (&mut self.followers[at.0 as usize].state, Vec::new());
        state.apply(state.term(), &entry, |it, _| outputs.push(it)).unwrap();
        for output in outputs {
            match (output, command.read()) {
                (
                    ApplyOutput::Decided {
                        result: DecideResult::Final(Ok(_)) | DecideResult::AwaitingOffsets,
                        ..
                    },
                    Ok(BatchCommand::Decide(decide)),
                ) => self.run_serially(self.copies[&decide.priority.arrived]),
                (
                    ApplyOutput::Published {
                        log: EventLogId { stream: STREAM, .. }, event, ..
                    },
                    _,
                ) => {
                    let call = number(event.value.as_ref()) as usize;
                    self.events.entry(at).or_default().push(call);
                }
                (ApplyOutput::Published { event, .. }, _) => {
                    let change = Change::parse(&event).unwrap();
                    self.changes.entry(change.key.clone()).or_default().push(change);
                }
                _ => {}
            }
        }
    }

    fn checkpoint(&mut self, at: RaftGroupId) {
        let Follower { state, blocks } = &mut self.followers[at.0 as usize];
        if self.rng.random_bool(0.1) {
            state.start_full_checkpoint();
            blocks.clear();
        }
        blocks.extend(state.checkpoint_slice(1 << self.rng.random_range(4..14)).blocks);
        let mut loader = CheckpointLoader::new(at, Layout::new(512, None), ID_WINDOW);
        blocks.iter().for_each(|block| loader.load(block).unwrap());
        if let Some(loaded) = loader.finish().filter(|_| self.rng.random_bool(0.5)) {
            *state = loaded;
        }
        let hash =
            |it: &RaftGroupState| BuildHasherDefault::<DefaultHasher>::default().hash_one(it);
        assert_eq!(hash(state), hash(&self.cluster.leader(at).state), "replicas differ");
    }

    fn get(&mut self) {
        let word = KEYS.choose(&mut self.rng).unwrap();
        let state = &self.cluster.leader(notation::partition_of(word).unwrap()).state;
        let key = notation::row_key(word).unwrap();
        if let LocalRead::Found(row) = state.get(&key, state.position(), Default::default()) {
            assert_eq!(row.map(|it| it.value).as_ref(), self.values().get(&key_of(word)), "{word}");
        }
    }

    fn values(&self) -> &Values {
        self.history.last().unwrap()
    }

    fn run_serially(&mut self, call: usize) {
        let mut values = self.values().clone();
        let Call { batch, committed, outcome, is_too_old, .. } = &mut self.calls[call];
        assert_eq!(committed.replace(self.history.len()), None, "applied twice: {batch:?}");
        assert!(!*is_too_old, "it committed after it was too old: {batch:?}");
        assert_eq!(*outcome, None, "it committed after its abort: {batch:?}");
        assert!(batch.conditions.iter().all(|it| holds(it, &values)), "{batch:?} on {values:?}");
        for write in batch.writes.iter().filter(|it| is_judged(&it.key)) {
            match &write.mutation {
                Mutation::Put { value, .. } => _ = values.insert(write.key.clone(), value.clone()),
                Mutation::Delete => _ = values.remove(&write.key),
                Mutation::Add(add) | Mutation::Escrow(add) => {
                    let sum = number(values.get(&write.key)) + add.delta;
                    assert!(add.bounds().contains(&sum), "{batch:?} on {values:?}");
                    values.insert(write.key.clone(), sum.to_string().into());
                }
            }
        }
        self.history.push(values);
    }

    fn take_outputs(&mut self) {
        let now = self.cluster.time();
        for output in std::mem::take(&mut self.cluster.outputs) {
            match output {
                ClusterOutput::Sent(envelope) => self.network.push(envelope),
                ClusterOutput::Replied(call, Response::Final(outcome)) => {
                    self.check_outcome(&self.calls[call], &outcome);
                    assert_eq!(*self.calls[call].outcome.get_or_insert(outcome.clone()), outcome);
                }
                ClusterOutput::Replied(call, Response::Unknown(UnknownOutcome::TooOld)) => {
                    let Call { batch, is_too_old, .. } = &mut self.calls[call];
                    let may_be = match &batch.id {
                        Some(RequestId::Generated(id)) => now >= id.created() + ID_WINDOW,
                        Some(RequestId::Chosen { first_sent: Some(sent), keep, .. }) => {
                            now > *sent + *keep
                        }
                        _ => false,
                    };
                    assert!(may_be, "{batch:?} is too old at {now:?}");
                    *is_too_old = true
                }
                ClusterOutput::Replied(..) | ClusterOutput::Published(..) => {}
            }
        }
    }

    fn check_outcome(&self, Call { batch, began, committed, .. }: &Call, outcome: &FinalOutcome) {
        assert_eq!(committed.is_some(), outcome.is_ok(), "{batch:?} got {outcome:?}");
        let ever = |was: &dyn Fn(&Values) -> bool| self.history[*began..].iter().any(was);
        let is_true = match outcome {
            Ok(receipt) => {
                let [before, after] = [1, 0].map(|back| &self.history[committed.unwrap() - back]);
                let read = receipt.reads.iter().map(|row| row.as_ref().map(|it| &it.value));
                let mut written = batch.writes.iter().zip(&receipt.writes);
                read.eq(batch.reads.iter().map(|key| before.get(key)))
                    && receipt.events.len() == batch.events.len()
                    && written.all(|(write, result)| match result {
                        WriteResult::Counter { value, .. } => {
                            *value == number(after.get(&write.key))
                        }
                        _ => true,
                    })
            }
            Err(AbortReason::ConditionFailed { condition, found }) => {
                let condition = &batch.conditions[*condition as usize];
                let Condition::Key { key, .. } = condition else { unreachable!() };
                ever(&|values| {
                    !holds(condition, values)
                        && match found {
                            FoundState::Present { value: Some(it), .. } => {
                                values.get(key) == Some(it)
                            }
                            _ => values.contains_key(key) == (*found != FoundState::Absent),
                        }
                })
            }
            Err(AbortReason::OutOfBounds { write, current }) => {
                let write = &batch.writes[*write as usize];
                let (Mutation::Add(add) | Mutation::Escrow(add)) = write.mutation else { panic!() };
                !add.bounds().contains(&(current + add.delta))
                    && ever(&|values| number(values.get(&write.key)) == *current)
            }
            Err(AbortReason::ReadsTooLarge) => {
                let most = |key| {
                    self.history[*began..].iter().filter_map(|it| it.get(key)).map(Bytes::len).max()
                };
                batch.id.is_some()
                    && batch.reads.iter().filter_map(most).sum::<usize>()
                        > limits::STORED_OUTCOME_BYTES
            }
            Err(reason) => matches!(reason, AbortReason::Cancelled | AbortReason::Dropped),
        };
        assert!(is_true, "{batch:?} got {outcome:?} in {:?}", &self.history[*began..]);
    }

    /// Ends the faults, and sends each batch again that has no outcome.
    fn settle(&mut self) {
        let (now, since) = (self.cluster.time(), Version(0));
        let time = TimeBounds { earliest: now, latest: now };
        let known = Retime { basis: TimeBasis::default(), time, since, older_ms: 0, newer_ms: 0 };
        partitions()
            .for_each(|at| self.cluster.propose(at, RaftGroupCommand::Retime(known.into())));
        self.run_without_faults();
        for call in 0..self.calls.len() {
            let Call { batch, committed, outcome, .. } = &mut self.calls[call];
            if outcome.is_none() {
                // A batch that only reads has no ID, and so runs again.
                committed.take_if(|_| batch.id.is_none());
                self.send(call, AddLocking::Shared, false);
            }
        }
        self.run_without_faults();
        for Call { batch, outcome, is_too_old, .. } in &self.calls {
            assert!(outcome.is_some() || *is_too_old, "{batch:?} starved");
        }
        for at in partitions() {
            self.checkpoint(at);
            let stats = self.cluster.leader(at).state.stats();
            assert_eq!((stats.intents, stats.records, stats.torn_batches), (0, 0, 0));
        }
    }

    fn run_without_faults(&mut self) {
        for _ in 0..80 {
            self.cluster.now += Duration::from_millis(40);
            partitions().for_each(|at| self.cluster.tick(LeaderId::Leader(at)));
            for _ in 0..30 {
                self.take_outputs();
                for envelope in std::mem::take(&mut self.network) {
                    self.cluster.deliver(LeaderId::Leader(envelope.to), envelope);
                }
                for at in partitions() {
                    (0..self.cluster.leader(at).tail.len()).for_each(|_| self.commit(at));
                }
            }
        }
    }

    /// Checks the order of the events and of the changes.
    fn check_order(&self) {
        for events in self.events.values() {
            for (nth, first) in events.iter().map(|&it| &self.calls[it]).enumerate() {
                let later = events[nth..].iter().map(|&it| &self.calls[it]);
                for second in later.filter(|it| it.committed < first.committed) {
                    let (first, second) = (&first.batch, &second.batch);
                    for key in first.writes.iter().map(|write| &write.key) {
                        let is_shared = second.writes.iter().any(|it| it.key == *key);
                        let is_free = !is_shared || only_adds(first, key) && only_adds(second, key);
                        assert!(is_free, "{first:?} overtook {second:?}");
                    }
                }
            }
        }
        let published = self.events.values().map(Vec::len).sum::<usize>();
        let committed = self.calls.iter().filter(|it| it.committed.is_some());
        assert_eq!(published, committed.map(|it| it.batch.events.len()).sum::<usize>());
        for word in KEYS.iter().filter(|it| it.starts_with("watched")) {
            let key = key_of(word);
            let mut serial: Vec<_> = self.history.iter().map(|it| it.get(&key)).collect();
            let changes = self.changes.get(&key.bytes).into_iter().flatten();
            let changed = changes.map(|change| match &change.kind {
                ChangeKind::Put { value, .. } => Some(value),
                _ => None,
            });
            let mut changed: Vec<_> = [None].into_iter().chain(changed).collect();
            serial.dedup();
            changed.dedup();
            assert_eq!(changed, serial);
        }
        for pair in self.changes.values().flat_map(|changes| changes.windows(2)) {
            match pair[1].kind {
                ChangeKind::Expire { .. } => assert_eq!(pair[0].version, pair[1].version),
                _ => assert!(pair[0].version < pair[1].version),
            }
        }
    }
}

fn key_of(word: &str) -> Key {
    notation::batch(&format!("read {word}")).unwrap().reads.remove(0)
}

fn is_judged(key: &Key) -> bool {
    KEYS.iter().chain(&LARGE).any(|word| key.bytes.ends_with(format!("/{word}").as_bytes()))
}

/// Whether the batch adds to the key with a lock that others may share, and does not look at it.
fn only_adds(batch: &Batch, key: &Key) -> bool {
    let shares = |mutation: &Mutation| match mutation {
        Mutation::Add(add) => !add.is_bounded(),
        other => matches!(other, Mutation::Escrow(_)),
    };
    batch.keys().filter(|it| *it == key).count() == 1
        && batch.writes.iter().any(|it| it.key == *key && shares(&it.mutation))
}

fn holds(condition: &Condition, values: &Values) -> bool {
    match condition {
        Condition::Key { key, expect: Expect::Value(value) } => values.get(key) == Some(value),
        Condition::Key { key, expect: Expect::Absent } => !values.contains_key(key),
        other => unreachable!("{other:?}"),
    }
}

fn number(value: Option<&Bytes>) -> i64 {
    value.map_or(0, |it| str::from_utf8(it).unwrap().parse().unwrap())
}
