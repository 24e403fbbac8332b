//! Checks every order in which a few batches can run, with a few faults among them.
//!
//! What is checked is the real `RaftGroupState` and `TxnLeader`. Messages arrive in any order, and any one
//! log commits at any pace while the others keep up. A scenario allows so many faults beyond that,
//! of any kind. `KORE_EXTRA_FAULTS=1` allows each one more, and takes far longer.

mod backup;
mod promises;
mod scenarios;
mod world;

use std::collections::HashSet;
use std::time::Duration;

use kore_commit::BatchPlan;
use kore_model::{Batch, GeneratedId, PartitionId, RaftGroupId, RequestId, Timestamp};
use stateright::{Checker, HasDiscoveries, Model, Property};

use self::promises::{Outcome, Promise};
use self::world::{Step, World};
use crate::cluster::partitions;
use crate::notation;

/// The order of the batches is their age: the first is the oldest.
#[derive(Default)]
struct Scenario {
    batches: Vec<Batch>,
    /// The copies that are sent at the start: which batch, and to what home.
    sends: Vec<(usize, RaftGroupId)>,
    /// For each batch, the leader that coordinates it in place of its home's, if any.
    coordinators: Vec<Option<RaftGroupId>>,
    /// The batches keep to this many, from the first.
    partitions: usize,
    faults: u8,
    /// For the copies that are sent at the start.
    timeout: Option<Duration>,
    /// Whether Raft group 0 starts with a deposed leader beside its own.
    has_deposed: bool,
    /// How many of `sends` have run to their ends before the search begins.
    earlier: usize,
    /// What can come of running the batches one at a time.
    serial: HashSet<Outcome>,
}

impl Scenario {
    fn new(partitions: usize, faults: u8) -> Self {
        #[expect(clippy::disallowed_methods, reason = "this sizes the search, not the model")]
        let extra = std::env::var("KORE_EXTRA_FAULTS").map_or(0, |it| it.parse().expect("a count"));
        Self { partitions, faults: faults + extra, ..Self::default() }
    }

    /// A batch, with the Raft group that remembers its ID.
    fn send(mut self, home: u32, id: u32, parts: &str) -> Self {
        let id = GeneratedId::new(Timestamp(0), PartitionId(id), self.batches.len() as u64);
        let batch = notation::batch(parts).expect("the batch is well formed");

        self.batches.push(Batch {
            home: Some(PartitionId(home)),
            ..batch.with_id(RequestId::Generated(id))
        });
        self.coordinators.push(None);
        self.copy_to(home)
    }

    /// Has the last batch, and its retries, coordinated by another Raft group's leader.
    fn via(mut self, coordinator: u32) -> Self {
        *self.coordinators.last_mut().expect("a batch is sent") = Some(RaftGroupId(coordinator));
        self
    }

    /// Sends the last batch to one more home.
    fn copy_to(mut self, home: u32) -> Self {
        self.sends.push((self.batches.len() - 1, RaftGroupId(home)));
        self
    }

    /// Runs the batches so far first. Their coordinators then rely on watermarks.
    fn then(self) -> Self {
        Self { earlier: self.sends.len(), ..self }
    }

    fn after_an_election(self) -> Self {
        Self { has_deposed: true, ..self }
    }

    fn timeout(self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self }
    }

    fn home(&self, batch: usize) -> RaftGroupId {
        notation::CATALOG
            .layout()
            .group_of(self.batches[batch].home.expect("a batch is sent to a home"))
    }

    fn plan(&self, batch: usize, home: RaftGroupId) -> BatchPlan {
        let batch = Batch { home: Some(home.first_partition()), ..self.batches[batch].clone() };
        BatchPlan::new(&notation::CATALOG, &batch).expect("the batch is valid")
    }

    fn check(mut self) {
        self.serial = promises::serial_outcomes(&self);
        #[expect(clippy::disallowed_methods, reason = "this sizes the search, not the model")]
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{} states, {} steps deep", checker.unique_state_count(), checker.max_depth());
        if let Some(path) = checker.discovery(KEPT) {
            let broken = path.last_state().broken;
            panic!("{broken:?} is broken by these steps: {:#?}", path.into_actions());
        }
        checker.assert_properties();
    }
}

const KEPT: &str = "every promise is kept";

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let start = |slow| {
            let mut world = World { slow: Some(slow), ..World::new(self) };
            if self.has_deposed {
                world.cluster.elect(RaftGroupId(0), 0);
            }
            for (nth, &(batch, home)) in self.sends.iter().enumerate() {
                world.submit(self, batch, home, self.timeout);
                if nth < self.earlier {
                    promises::run_to_completion(self, &mut world);
                }
            }
            world
        };
        partitions().take(self.partitions).map(start).collect()
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.is_healed && world.broken.is_none() {
            steps.extend(world.steps());
            if world.faults < self.faults {
                steps.extend(world.possible_faults(self));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let (mut next, is_pause) = (world.clone(), matches!(step, Step::Pause(..)));
        next.take(self, step);
        next.drop_idle_votes();
        next.require(Promise::AllOrNone, promises::is_all_or_none(self, &next));
        // A pause in which no timer did anything is left out.
        (!is_pause || next.steps() != world.steps() || next.callers != world.callers)
            .then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, world: &World| world.broken.is_none()),
            Property::sometimes("a run is judged to its end", |_, world: &World| world.is_healed),
        ]
    }
}
