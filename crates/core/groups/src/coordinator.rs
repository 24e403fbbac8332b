//! The coordinator of all the consumer groups on the Raft groups that one node leads.
//!
//! A Raft group's consumer groups are loaded when they are first needed, so a cluster with none
//! does no work. No member has been heard from until then, so its session counts from the term's start.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{GroupError, GroupRequest};
use kore_model::{Name, NotAttempted, RaftGroupId, Term};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::footprint::{self, Growth};
use crate::pacing::RowsInFlight;
use crate::raft_group_coordinator::{
    CoordinatorContext, Operation, RaftGroupCoordinator, Unloaded,
};
use crate::{CoordinatorView, Effect, GroupBatchTag, GroupCaller, Input, limits};

/// A group may gain this many partitions however many rows are in flight. The limit on all groups' memory
/// bounds those.
const FEW_PARTITIONS: usize = 512;

/// One node's group coordinator. It is a pure state machine: see [`Input`] and [`Effect`].
#[derive(Debug)]
pub struct GroupCoordinator {
    partitions: LoadedRaftGroups,
    rng: ChaCha8Rng,
    in_flight: RowsInFlight,
}

/// The Raft groups whose consumer groups are loaded, or are being loaded.
#[derive(Debug, Default)]
struct LoadedRaftGroups {
    loaded: BTreeMap<RaftGroupId, RaftGroupCoordinator>,
    /// The term in which each was last unloaded, and how far into that.
    unloaded: BTreeMap<RaftGroupId, (Term, Duration)>,
    last_incarnation: u64,
    /// The limit on the memory of all the groups together.
    bytes_max: Option<usize>,
}

impl GroupCoordinator {
    pub fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self { partitions: LoadedRaftGroups::default(), rng, in_flight: RowsInFlight::default() }
    }

    /// Limits the groups' memory. A member that would take them beyond it is refused as busy.
    pub fn with_bytes_max(mut self, bytes: usize) -> Self {
        self.partitions.bytes_max = Some(bytes);
        self
    }

    /// Whether nothing is loaded, so that it needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.partitions.loaded.is_empty()
    }

    /// Handles one input, and appends what is to be done to `effects`.
    pub fn step(&mut self, view: &CoordinatorView, input: Input, effects: &mut Vec<Effect>) {
        let Self { partitions, rng, in_flight } = self;
        let cx =
            &mut CoordinatorContext { map: view.map, rng, effects, in_flight, may_grow: false };
        match input {
            Input::Request { caller, group, request, user } => match limits::check_group(&group) {
                Ok(()) => {
                    let raft_group =
                        view.map.layout().group_of(view.map.catalog.partition_of_group(&group));
                    partitions.serve(
                        view,
                        raft_group,
                        caller,
                        Operation::Request(group, request.into(), user),
                        cx,
                    );
                }
                Err(error) => cx.effects.push(Effect::Reply(caller, Err(error))),
            },
            Input::List { caller, raft_group } => {
                partitions.serve(view, raft_group, caller, Operation::List, cx);
            }
            Input::BatchDone(
                GroupBatchTag { raft_group, incarnation, purpose, bytes, .. },
                response,
            ) => {
                cx.in_flight.end(bytes);
                let coordinator = partitions
                    .loaded
                    .get_mut(&raft_group)
                    .filter(|it| it.incarnation == incarnation);
                if let Some(Err(unloaded)) =
                    coordinator.map(|it| it.on_batch_done(purpose, response, cx))
                {
                    partitions.unload(view, raft_group, unloaded, cx);
                }
            }
            Input::CaughtUp(group) => {
                let raft_group =
                    view.map.layout().group_of(view.map.catalog.partition_of_group(&group.name));
                if let Some(coordinator) = partitions.loaded.get_mut(&raft_group) {
                    coordinator.on_caught_up(&group, cx);
                }
            }
            Input::Tick => {
                for raft_group in partitions.loaded.keys().copied().collect::<Vec<_>>() {
                    _ = partitions.check_leadership(view, raft_group, cx);
                }
                let room = &mut cx.in_flight.room_for_tick();
                partitions
                    .loaded
                    .values_mut()
                    .for_each(|coordinator| coordinator.tick(view.expiry, room, cx));
            }
        }
    }
}

impl LoadedRaftGroups {
    fn serve(
        &mut self,
        view: &CoordinatorView,
        raft_group: RaftGroupId,
        caller: GroupCaller,
        operation: Operation,
        cx: &mut CoordinatorContext,
    ) {
        let term = match self.check_leadership(view, raft_group, cx) {
            Ok(term) => term,
            Err(reason) => return cx.effects.push(Effect::Reply(caller, Err(reason.into()))),
        };
        self.loaded.entry(raft_group).or_insert_with(|| {
            self.last_incarnation += 1;
            let home = match &operation {
                Operation::Request(group, ..) => cx.map.catalog.partition_of_group(group),
                Operation::List => raft_group.first_partition(),
            };
            let unloaded = self.unloaded.get(&raft_group).filter(|it| it.0 == term);
            let silence = (view.time_led)(raft_group)
                .saturating_sub(unloaded.map_or(Duration::ZERO, |it| it.1));
            RaftGroupCoordinator::load(raft_group, home, term, self.last_incarnation, silence, cx)
        });
        if let Operation::Request(group, request, user) = &operation
            && let Err(refusal) = self.admit(view, raft_group, group, request, user.as_ref(), cx)
        {
            return cx.effects.push(Effect::Reply(caller, Err(refusal)));
        }
        self.loaded.get_mut(&raft_group).expect("it is loaded").serve(caller, operation, cx);
    }

    /// Checks that there is room for what the request asks. It notes in `cx` whether the group's new
    /// streams and partitions have room as well.
    fn admit(
        &self,
        view: &CoordinatorView,
        raft_group: RaftGroupId,
        name: &Name,
        request: &GroupRequest,
        user: Option<&Name>,
        cx: &mut CoordinatorContext,
    ) -> Result<(), GroupError> {
        let coordinator = &self.loaded[&raft_group];
        let (group, is_full) = (coordinator.group(name), cx.in_flight.is_full());
        let must_wait =
            |partitions| partitions > FEW_PARTITIONS && (is_full || coordinator.is_refusing());
        let take_room = |growth: Growth| {
            if must_wait(growth.partitions)
                || !self.has_room(raft_group, name, growth.bytes(), user)
            {
                return Err(limits::BUSY);
            } else if growth.partitions + growth.name_bytes > 0 {
                (view.grow)(name, growth.on_replica(name, group))?;
            }
            Ok(())
        };
        if *request == GroupRequest::Delete && must_wait(limits::STREAM_PARTITIONS) {
            return Err(limits::BUSY);
        }
        let asked = footprint::growth(group, request, cx.map);
        let Some(group) = group else { return take_room(asked) };
        let pending = footprint::pending_growth(group, request, cx.map);
        cx.may_grow = take_room(asked + pending).is_ok();
        if !cx.may_grow {
            take_room(asked)?;
            if !must_wait((asked + pending).partitions) {
                cx.effects.push(Effect::WarnOfNoRoom(name.clone()));
            }
        }
        Ok(())
    }

    fn has_room(
        &self,
        raft_group: RaftGroupId,
        name: &Name,
        growth: usize,
        user: Option<&Name>,
    ) -> bool {
        let coordinator = self.loaded.get(&raft_group);
        let group = coordinator.and_then(|coordinator| coordinator.group(name));
        let Some(bytes_max) = self.bytes_max.filter(|_| growth > 0) else { return true };
        let bytes_of = |user| growth + self.loaded.values().map(|it| it.bytes(user)).sum::<usize>();
        let total = bytes_of(None);
        let is_below_ceiling = total <= footprint::ceiling(group, growth, bytes_max);
        match coordinator.and_then(|it| it.user_of(name)).or(user) {
            None => is_below_ceiling,
            user => footprint::is_within_share(bytes_of(user), total, bytes_max, is_below_ceiling),
        }
    }

    /// Unloads the Raft group if the term in which it was loaded is over. Returns the term in which
    /// this node leads it now.
    fn check_leadership(
        &mut self,
        view: &CoordinatorView,
        raft_group: RaftGroupId,
        cx: &mut CoordinatorContext,
    ) -> Result<Term, NotAttempted> {
        let led = (view.term_led)(raft_group);
        if self.loaded.get(&raft_group).is_some_and(|coordinator| Ok(coordinator.term) != led) {
            let reason = led.clone().err().unwrap_or(NotAttempted::unavailable(raft_group));
            self.unload(view, raft_group, Unloaded(reason), cx);
        }
        led
    }

    fn unload(
        &mut self,
        view: &CoordinatorView,
        raft_group: RaftGroupId,
        reason: Unloaded,
        cx: &mut CoordinatorContext,
    ) {
        let coordinator = self.loaded.remove(&raft_group).expect("it is loaded");
        self.unloaded.insert(raft_group, (coordinator.term, (view.time_led)(raft_group)));
        coordinator.unload(reason, cx.effects);
    }
}
