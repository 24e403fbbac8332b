//! What must hold in every state of the model, and at the end of every run.
//!
//! Every path reaches a quiescent state, because faults are few and only a timer wakes a batch that
//! is backing off. From each such state, [`heal`] plays out one fair future and checks it.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use kore_model::{
    Batch, Event, EventLogId, EventOffset, FinalOutcome, Key, Mutation, RaftGroupId, Row,
};
use kore_partition::{LocalRead, RowKey};

use super::Scenario;
use super::world::{Step, World};
use crate::cluster::{LeaderId, partitions};
use crate::notation::{CATALOG, STREAM, TABLE};

const TICK: Duration = Duration::from_millis(50);
/// A coordinator's vote timeout. A deadlock would last this long.
const WITHOUT_TIMEOUTS: Duration = Duration::from_millis(500);
const HEALING_MAX: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// Once any part of a batch shows, no reader finds another part missing.
    AllOrNone,
    /// Each event is published once, and at the next offset.
    EachEventOnce,
    RetriesAgree,
    NotAttemptedMeansNotRun,
    /// Every caller is answered, every retry gets a final outcome, and no intent or record remains.
    NothingIsLeftStuck,
    /// Outcomes, values and the order of events are those of running the batches one at a time.
    Serializable,
    /// With no faults, the oldest batch needs only one attempt. It is the first that is sent to
    /// Raft group 0.
    TheOldestNeverAborts,
    /// With no faults, all batches finish before any could time out.
    NoWaitsInACycle,
}

/// How a run ended, but for versions, which depend on how many attempts were made.
#[derive(PartialEq, Eq, Hash)]
pub struct Outcome {
    outcomes: Vec<Option<ReceiptSummary>>,
    values: Vec<Option<Bytes>>,
    streams: BTreeMap<RaftGroupId, Vec<Event>>,
}

/// What a committed batch read, and where its events went.
type ReceiptSummary = (Vec<Option<Bytes>>, Vec<EventOffset>);

pub fn is_all_or_none(scenario: &Scenario, world: &World) -> bool {
    let is_atomic = |batch| !shows(world, batch) || !lacks(world, batch);
    scenario.batches.iter().all(is_atomic)
}

pub fn heal(scenario: &Scenario, world: &mut World) {
    partitions().for_each(|group| world.resign_deposed(group));
    let took = run_to_completion(scenario, world);
    world.require(Promise::NoWaitsInACycle, world.faults > 0 || took < WITHOUT_TIMEOUTS);
    for (number, batch) in scenario.batches.iter().enumerate() {
        let was_not_attempted = world.callers[number].maybe_attempted == 0;
        world
            .require(Promise::NotAttemptedMeansNotRun, !(was_not_attempted && shows(world, batch)));
    }
    world.faults += 1;
    for batch in 0..scenario.batches.len() {
        world.submit(scenario, batch, scenario.home(batch), None);
    }
    run_to_completion(scenario, world);
    let outcome = outcome(scenario, world);
    world.require(Promise::NothingIsLeftStuck, outcome.is_some());
    world.require(Promise::Serializable, outcome.is_some_and(|it| scenario.serial.contains(&it)));
    *world = World { is_healed: true, broken: world.broken, ..World::new(scenario) };
}

pub fn serial_outcomes(scenario: &Scenario) -> HashSet<Outcome> {
    let mut worlds = vec![World::new(scenario)];
    for _ in &scenario.batches {
        worlds = worlds.iter().flat_map(|world| run_one_more(scenario, world)).collect();
    }
    worlds.iter().map(|world| outcome(scenario, world).expect("a lone batch finishes")).collect()
}

fn run_one_more(scenario: &Scenario, world: &World) -> impl Iterator<Item = World> {
    let unsent = (0..scenario.batches.len()).filter(|&it| world.callers[it].outcome.is_none());
    unsent.map(|batch| {
        let mut world = world.clone();
        world.submit(scenario, batch, scenario.home(batch), None);
        run_to_completion(scenario, &mut world);
        world
    })
}

/// Delivers, commits and ticks until all is done. Returns when the last caller was answered.
pub fn run_to_completion(scenario: &Scenario, world: &mut World) -> Duration {
    let leaders: Vec<_> = partitions().map(LeaderId::Leader).collect();
    let (mut elapsed, mut answered) = (Duration::ZERO, None);
    while elapsed < HEALING_MAX {
        while let Some(step) = world.steps().into_iter().find(|step| *step != Step::Heal) {
            world.take(scenario, step);
        }
        if world.callers.iter().all(|caller| caller.unanswered == 0) {
            let answered = *answered.get_or_insert(elapsed);
            let mut all_stats = partitions().map(|it| world.cluster.leader(it).state.stats());
            if all_stats.all(|stats| stats.intents + stats.records == 0) {
                return answered;
            }
        }
        world.pause(&leaders, TICK);
        elapsed += TICK;
    }
    world.require(Promise::NothingIsLeftStuck, false);
    elapsed
}

/// `None` if a batch has no final outcome.
fn outcome(scenario: &Scenario, world: &World) -> Option<Outcome> {
    let summarize = |outcome: &FinalOutcome| {
        let receipt = outcome.clone().ok()?;
        Some((receipt.reads.into_iter().map(value).collect(), receipt.events))
    };
    let outcomes = world.callers.iter().map(|caller| caller.outcome.as_ref().map(summarize));
    let writes = scenario.batches.iter().flat_map(|batch| &batch.writes);
    let values = writes.map(|write| get(world, &write.key).map(value));
    let (outcomes, values) = (outcomes.collect::<Option<_>>()?, values.collect::<Option<_>>()?);
    Some(Outcome { outcomes, values, streams: world.streams.clone() })
}

/// Whether a consumer or a get could see some part of the batch. No two put the same value.
pub fn shows(world: &World, batch: &Batch) -> bool {
    let is_put = |key, change: &Mutation| match (change, get(world, key)) {
        (Mutation::Put { value, .. }, Some(Some(row))) => row.value == value,
        _ => false,
    };
    batch.events.iter().any(|append| is_published(world, &append.event))
        || batch.writes.iter().any(|write| is_put(&write.key, &write.mutation))
}

/// Whether a read would find some part of the batch missing. No batch deletes.
fn lacks(world: &World, batch: &Batch) -> bool {
    let mut unpublished = batch.events.iter().filter(|it| !is_published(world, &it.event));
    batch.writes.iter().any(|write| get(world, &write.key) == Some(None))
        || unpublished.any(|append| {
            let group = RaftGroupId(append.partition.expect("the notation names it").0);
            let state = &world.cluster.leader(group).state;
            state.end_offset(
                EventLogId { stream: STREAM, partition: state.id().first_partition() },
                state.position(),
            ) != LocalRead::Wait
        })
}

fn is_published(world: &World, event: &Event) -> bool {
    world.streams.values().any(|stream| stream.contains(event))
}

/// `None` if a get that began now would have to wait.
fn get(world: &World, key: &Key) -> Option<Option<Row>> {
    let state = &world
        .cluster
        .leader(CATALOG.layout().group_of(CATALOG.partition_of_key(&key.bytes)))
        .state;
    match state.get(
        &RowKey { table: TABLE, bytes: key.bytes.clone() },
        state.position(),
        Default::default(),
    ) {
        LocalRead::Found(row) => Some(row),
        LocalRead::Wait | LocalRead::Lock | LocalRead::Dropped(_) => None,
    }
}

fn value(row: Option<Row>) -> Option<Bytes> {
    row.map(|row| row.value)
}
