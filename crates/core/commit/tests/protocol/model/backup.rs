//! Checks a backup's cut against every order of a few batches, with a fault among them.
//!
//! The backup asks each leader where its log ends, and then has each append a Cut if it still ends
//! there. Nothing pauses, so this also shows that safety does not depend on the pause. Once every
//! Raft group is cut, the states are restored with no message in flight, and run to the end.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use kore_model::{Event, FinalOutcome, RaftGroupId, Term};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::world::{Step, World, fingerprint};
use super::{Scenario, promises};
use crate::cluster::{ClusterOutput, LeaderId, Replica, partitions};

const SOUND: &str = "the restored cluster is as of one instant";

struct BackupModel {
    scenario: Scenario,
    /// Whether the second batch is sent only once the first has been acknowledged.
    is_chained: bool,
    /// Whether a leader refuses a Cut if its log has grown.
    checks_log_end: bool,
}

#[derive(Clone, Debug, Hash, PartialEq)]
struct State {
    world: World,
    /// How many of the batches have been sent. Each may be sent at any point of the backup.
    sent: usize,
    /// The outcomes that callers had when the backup began.
    acknowledged: Vec<Option<FinalOutcome>>,
    log_ends: BTreeMap<RaftGroupId, (Term, u64)>,
    /// Each Raft group as it will be restored, with its events.
    cuts: BTreeMap<RaftGroupId, RaftGroupCut>,
    /// `None` until every Raft group has been cut.
    is_sound: Option<bool>,
}

#[derive(Clone, Debug)]
struct RaftGroupCut(Arc<Replica>, Vec<Event>);

impl Hash for RaftGroupCut {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.0, &self.1).hash(state);
    }
}

impl PartialEq for RaftGroupCut {
    fn eq(&self, other: &Self) -> bool {
        fingerprint(self) == fingerprint(other)
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Cluster(Step),
    Send,
    AskLogEnd(RaftGroupId),
    Cut(RaftGroupId),
}

impl State {
    fn log_end(&self, id: RaftGroupId) -> (Term, u64) {
        let Replica { state, tail, .. } = self.world.cluster.leader(id);
        (state.term(), state.index().0 + tail.len() as u64)
    }

    /// The state after all that the leader has proposed, under the leader of a later term.
    fn cut(&mut self, id: RaftGroupId) {
        let mut cluster = self.world.cluster.clone();
        cluster.elect(id, cluster.leader(id).tail.len());
        let mut events = self.world.streams.get(&id).cloned().unwrap_or_default();
        for output in cluster.outputs {
            if let ClusterOutput::Published(_, _, event) = output {
                events.push(event);
            }
        }
        self.cuts.insert(id, RaftGroupCut(cluster.leaders[&LeaderId::Leader(id)].clone(), events));
    }
}

impl BackupModel {
    fn new(mut scenario: Scenario) -> Self {
        scenario.sends.clear();
        Self { scenario, is_chained: false, checks_log_end: true }
    }

    fn chained(scenario: Scenario) -> Self {
        Self { is_chained: true, ..Self::new(scenario) }
    }

    /// Returns the steps to a restored cluster that is not sound, if there are any.
    fn check(mut self) -> Option<Vec<Action>> {
        self.scenario.serial = promises::serial_outcomes(&self.scenario);
        let checker = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_dfs().join();
        println!("{} states", checker.unique_state_count());
        let counterexample = checker.discovery(SOUND).map(|path| path.into_actions());
        if counterexample.is_none() {
            checker.assert_properties();
        }
        counterexample
    }

    fn is_restore_sound(&self, state: &State) -> bool {
        let (scenario, mut world) = (&self.scenario, World::new(&self.scenario));
        (world.cluster.now, world.faults) = (state.world.cluster.now, 1);
        for (&id, RaftGroupCut(replica, events)) in &state.cuts {
            world.cluster.leaders.insert(LeaderId::Leader(id), replica.clone());
            world.streams.extend((!events.is_empty()).then(|| (id, events.clone())));
        }
        for (caller, outcome) in world.callers.iter_mut().zip(&state.acknowledged) {
            (caller.maybe_attempted, caller.outcome) = (1, outcome.clone());
        }
        promises::run_to_completion(scenario, &mut world);
        let has: Vec<_> = scenario.batches.iter().map(|it| promises::shows(&world, it)).collect();
        let mut acknowledged = state.acknowledged.iter().zip(&has);
        let is_whole = promises::is_all_or_none(scenario, &world)
            && acknowledged.all(|(outcome, &has)| has || !matches!(outcome, Some(Ok(_))))
            && !(self.is_chained && has[1] && !has[0]);
        // Every batch is then sent again, which checks the request IDs.
        promises::heal(scenario, &mut world);
        is_whole && world.broken.is_none()
    }
}

impl Model for BackupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |world| State {
            world,
            sent: 0,
            acknowledged: Vec::new(),
            log_ends: BTreeMap::new(),
            cuts: BTreeMap::new(),
            is_sound: None,
        };
        self.scenario.init_states().into_iter().map(start).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_void = |(&id, &end): (&RaftGroupId, &(Term, u64))| {
            self.checks_log_end && !state.cuts.contains_key(&id) && state.log_end(id) != end
        };
        if state.is_sound.is_some() || state.log_ends.iter().any(is_void) {
            return;
        }
        let mut steps = Vec::new();
        self.scenario.actions(&state.world, &mut steps);
        let is_early = |step: &Step| matches!(*step, Step::Retry(batch) if batch >= state.sent);
        steps.retain(|step| *step != Step::Heal && !is_early(step));
        actions.extend(steps.into_iter().map(Action::Cluster));
        let must_wait =
            self.is_chained && state.sent > 0 && state.world.callers[0].outcome.is_none();
        if state.sent < self.scenario.batches.len() && !must_wait {
            actions.push(Action::Send);
        }
        let all = || partitions().take(self.scenario.partitions);
        actions.extend(all().filter(|it| !state.log_ends.contains_key(it)).map(Action::AskLogEnd));
        if state.log_ends.len() == self.scenario.partitions {
            actions.extend(all().filter(|it| !state.cuts.contains_key(it)).map(Action::Cut));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Cluster(step) => next.world = self.scenario.next_state(&state.world, step)?,
            Action::Send => {
                next.world.submit(&self.scenario, state.sent, self.scenario.home(state.sent), None);
                next.sent += 1;
            }
            Action::AskLogEnd(id) => {
                if next.log_ends.is_empty() {
                    next.acknowledged =
                        next.world.callers.iter().map(|it| it.outcome.clone()).collect();
                }
                next.log_ends.insert(id, state.log_end(id));
            }
            Action::Cut(id) => next.cut(id),
        }
        if next.cuts.len() == self.scenario.partitions {
            let is_sound = Some(self.is_restore_sound(&next));
            next = State { is_sound, ..self.init_states().remove(0) };
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SOUND, |_, state: &State| state.is_sound != Some(false)),
            Property::sometimes("a cut is restored", |_, state: &State| state.is_sound.is_some()),
        ]
    }
}

fn one_batch(faults: u8) -> Scenario {
    Scenario::new(2, faults).send(0, 1, "if order@1 absent, put order@1 paid, emit paid@0")
}

/// They share no Raft group, so no message between groups says that one came first.
fn two_unrelated_batches() -> Scenario {
    Scenario::new(2, 1).send(0, 0, "emit paid@0").send(1, 1, "put shipped@1 yes")
}

#[test]
fn a_cut_tears_no_batch() {
    assert_eq!(BackupModel::new(one_batch(1)).check(), None);
}

#[test]
fn a_cut_tears_no_batch_of_a_remote_coordinator() {
    assert_eq!(BackupModel::new(one_batch(1).via(1)).check(), None);
}

#[test]
fn a_cut_tears_no_batch_with_events_away() {
    let scenario = Scenario::new(2, 1).send(0, 1, "put order@0 paid, emit paid@0, emit copied@1");
    assert_eq!(BackupModel::new(scenario).check(), None);
}

#[test]
fn a_cut_of_three_partitions_keeps_rivals_in_order() {
    let scenario = Scenario::new(3, 0)
        .send(0, 2, "if claim@1 absent, put claim@1 ann, emit ann@0")
        .send(2, 2, "if claim@1 absent, put claim@1 bob, emit bob@2");
    assert_eq!(BackupModel::new(scenario).check(), None);
}

#[test]
fn a_cut_keeps_the_order_that_only_a_client_knows() {
    assert_eq!(BackupModel::chained(two_unrelated_batches()).check(), None);
}

#[test]
fn a_cut_without_the_check_tears_a_batch() {
    let model = BackupModel { checks_log_end: false, ..BackupModel::new(one_batch(0)) };
    assert!(model.check().is_some());
}

/// So does a cut that follows the commit protocol's messages, as Chandy and Lamport's does. There
/// are none here, so it may fall anywhere.
#[test]
fn a_cut_without_the_check_keeps_an_effect_and_loses_its_cause() {
    let model =
        BackupModel { checks_log_end: false, ..BackupModel::chained(two_unrelated_batches()) };
    assert!(model.check().is_some());
}
