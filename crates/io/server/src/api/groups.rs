//! Drives the pure [`GroupCoordinator`]: gives it requests and ticks, runs its batches and delivers
//! its replies.
//!
//! The coordinator has no task of its own. Whoever has an input takes the lock and carries out the
//! effects, none of which blocks. See `docs/groups.md` and `journal/groups.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use kore_budget::{ClientMemory, FairPermit, FairPool, LogLimit};
use kore_groups::{
    CoordinatorView, Effect, GROUP_BATCH_TIMEOUT, GroupBatchTag, GroupCaller, GroupCoordinator,
    Input, OffsetExpiry, TICK, UnusedGroup,
};
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult, GroupSummary};
use kore_model::{Batch, Catalog, Name, NotAttempted, PartitionId, RaftGroupId, Resource};
use kore_node::Job;
use parking_lot::Mutex;
use slab::Slab;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tracing::warn;

use super::offset_allowance::{OffsetAllowance, Rows};
use super::offset_fetches::OffsetFetches;
use super::pattern_matcher::PatternMatcher;
use crate::disk::gauges::ResourceGauges;
use crate::os::clock;
use crate::peer::forwarder::Forwarder;
use crate::security::Principal;
use crate::shared::inbox::{BUSY, RequestCost};
use crate::shared::node::Node;

/// The most calls that may wait, which is usually one for each member. More are refused as busy.
const CALLERS_MAX: usize = 1 << 16;
/// About how many bytes one row adds to a coordinator's batch.
const PART_BYTES: usize = 64;
const POOL_BYTES_MIN: usize = 32 << 20;
const POOL_BYTES_MAX: usize = 2 << 30;
/// An offset commit with longer metadata counts as adding data, and is refused near the memory
/// limit.
const SHORT_METADATA_BYTES: usize = 256;
/// Descriptions take turns as if each were a fetch of this many offsets.
const DESCRIBED_ROWS: usize = 256;
/// How long a check of an unused group's lag waits for its turn.
const LAG_CHECK_WAIT: Duration = Duration::from_secs(10);

/// Serves the consumer groups that this node coordinates, for native and Kafka clients alike.
pub struct GroupService {
    node: Arc<Node>,
    forwarder: Arc<Forwarder>,
    /// Lets one group's lag be checked at a time.
    lag_checks: Semaphore,
    gauges: Arc<ResourceGauges>,
    runtime: Handle,
    offsets_retention: Duration,
    /// The limit on the groups' memory, and on the offsets that they add near the node's limit.
    bytes_max: usize,
    allowance: Mutex<Option<OffsetAllowance>>,
    fetches: OffsetFetches,
    descriptions: OffsetFetches,
    patterns: PatternMatcher,
    /// See [`CALLERS_MAX`].
    calls: FairPool,
    state: Mutex<State>,
    this: Weak<Self>,
}

struct State {
    coordinator: GroupCoordinator,
    callers: Slab<(oneshot::Sender<GroupResult>, FairPermit)>,
    is_ticking: bool,
}

/// A call still runs if its future is dropped after the first poll.
impl GroupService {
    pub fn new(
        node: Arc<Node>,
        forwarder: Arc<Forwarder>,
        gauges: Arc<ResourceGauges>,
        runtime: Handle,
        memory: &ClientMemory,
        offsets_retention: Duration,
    ) -> Arc<Self> {
        // Groups get half of the pool, because each is stored twice: by its coordinator, and as a
        // row.
        let bytes_max = memory.pool_bytes(POOL_BYTES_MIN, POOL_BYTES_MAX) / 2;
        let coordinator = GroupCoordinator::new(rand::random()).with_bytes_max(bytes_max);
        let state = Mutex::new(State { coordinator, callers: Slab::new(), is_ticking: false });
        Arc::new_cyclic(|this| Self {
            patterns: PatternMatcher::new(node.view.clone()),
            node,
            forwarder,
            lag_checks: Semaphore::new(1),
            gauges,
            runtime,
            offsets_retention,
            bytes_max,
            allowance: Mutex::default(),
            fetches: OffsetFetches::new(),
            descriptions: OffsetFetches::new(),
            calls: FairPool::new(CALLERS_MAX),
            state,
            this: this.clone(),
        })
    }

    /// Answers only for a group that this node coordinates, and forwards nothing.
    pub async fn request(
        &self,
        principal: &Principal,
        group: Name,
        request: GroupRequest,
    ) -> GroupResult {
        self.node.view.check_site()?;
        self.check_room(&group, &request)?;
        let _turn = match &request {
            GroupRequest::FetchOffsets(of) => {
                Some(self.fetches.turn(&group, of.as_ref().map_or(usize::MAX, Vec::len)).await)
            }
            GroupRequest::Describe => Some(self.descriptions.turn(&group, DESCRIBED_ROWS).await),
            _ => None,
        };
        let user = principal.share().map(Name::from);
        let partition = self.node.view.borrow_map().catalog.partition_of_group(&group);
        let call = |request| {
            let (group, user) = (group.clone(), user.clone());
            self.call(principal.share(), |caller| Input::Request { caller, group, request, user })
        };
        let mut result = match request {
            GroupRequest::IncrementalHeartbeat(beat) => {
                let call = |beat| call(GroupRequest::IncrementalHeartbeat(beat));
                Box::pin(self.patterns.heartbeat(&group, user.as_ref(), beat, call)).await
            }
            request => call(request).await,
        };
        if let Err(GroupError::NotAttempted(refusal)) = &mut result {
            refusal.name_partition(partition, self.node.layout);
        }
        result
    }

    /// Checks that every replica has room for the offset rows that the request may add.
    fn check_room(&self, group: &Name, request: &GroupRequest) -> Result<(), NotAttempted> {
        self.near_limit(group, |allowance, catalog| {
            let has_long_metadata = matches!(request, GroupRequest::CommitOffsets { offsets, .. }
                if offsets.iter().any(|(_, it)| it.metadata.len() > SHORT_METADATA_BYTES));
            !has_long_metadata && allowance.admit(group, request, catalog, self.bytes_max)
        })
    }

    /// Checks that every replica has room for these rows to grow from one size to another.
    pub(super) fn grow(
        &self,
        rows: Rows,
        name: &str,
        bytes: Range<usize>,
    ) -> Result<(), NotAttempted> {
        self.near_limit(name, |allowance, _| allowance.grow(rows, name, bytes, self.bytes_max))
    }

    /// Asks `admit`, if a replica of the group or transactional ID is near its memory limit.
    fn near_limit(
        &self,
        group: &str,
        admit: impl FnOnce(&mut OffsetAllowance, &Catalog) -> bool,
    ) -> Result<(), NotAttempted> {
        let mut allowance = self.allowance.lock();
        let mut short = self.node.view.short_of_memory();
        short.extend(self.gauges.read().memory.is_near.then_some(self.node.id));
        if short.is_empty() {
            *allowance = None;
            return Ok(());
        }
        let map = self.node.view.borrow_map();
        let placement = map.placement(map.group_of(map.catalog.partition_of_group(group)));
        let Some(node) =
            short.into_iter().find(|&node| placement.is_some_and(|it| it.is_held_by(node)))
        else {
            return Ok(());
        };
        let has_room = admit(allowance.get_or_insert_default(), &map.catalog);
        has_room.then_some(()).ok_or(NotAttempted::NearLimit { node, resource: Resource::Memory })
    }

    /// Lists the groups of each partition that this node leads and can answer for now.
    pub async fn list_by_partition(&self) -> Vec<(PartitionId, Vec<GroupSummary>)> {
        let (layout, map) = (self.node.layout, self.node.view.map());
        let led = layout.groups().filter(|it| self.node.term_led(it.first_partition()).is_ok());
        let list = async |raft_group| {
            (raft_group, self.call(None, |caller| Input::List { caller, raft_group }).await)
        };
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for (raft_group, listed) in join_all(led.map(list).collect::<Vec<_>>()).await {
            let Ok(GroupResponse::Listed(groups)) = listed else { continue };
            by_partition.extend(layout.partitions_of(raft_group).map(|it| (it, Vec::new())));
            for group in groups {
                by_partition
                    .entry(map.catalog.partition_of_group(&group.group))
                    .or_default()
                    .push(group);
            }
        }
        by_partition.into_iter().collect()
    }

    async fn call(
        &self,
        user: Option<&str>,
        input: impl FnOnce(GroupCaller) -> Input,
    ) -> GroupResult {
        let permit = self.calls.take(user, 1).ok_or(BUSY)?;
        let (sender, reply) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let caller = GroupCaller(state.callers.insert((sender, permit)) as u64);
            self.step(&mut state, input(caller));
        }
        reply.await.expect("every caller gets a reply")
    }

    fn step(&self, state: &mut State, input: Input) {
        let (map, mut effects) = (self.node.view.borrow_map(), Vec::new());
        let (_, age) = self.node.view.time();
        let expiry = age.map(|now| OffsetExpiry { now, retention: self.offsets_retention });
        let term_led = &|group: RaftGroupId| self.node.term_led(group.first_partition());
        let grow = &|group: &Name, bytes| self.grow(Rows::OfGroup, group, bytes);
        let time_led = &|group: RaftGroupId| self.node.view.age_of_leadership(group.into());
        let view = CoordinatorView { map: &map, term_led, time_led, expiry, grow };
        state.coordinator.step(&view, input, &mut effects);
        let this = || self.this.upgrade().expect("it is in use");
        for effect in effects {
            match effect {
                Effect::Reply(to, reply) => _ = state.callers.remove(to.0 as usize).0.send(reply),
                Effect::RunBatch(tag, batch) => drop(self.runtime.spawn(this().run(tag, batch))),
                Effect::WarnOfNoRoom(group) => {
                    static LIMIT: LogLimit = LogLimit::new();
                    if let Some(skipped) = LIMIT.admit() {
                        warn!(
                            ?group,
                            skipped, "a group's new partitions stay unassigned, for want of memory"
                        );
                    }
                }
                Effect::CheckLag(group) => {
                    self.runtime.spawn(this().check_lag(group));
                }
            }
        }
        if !state.is_ticking && !state.coordinator.is_idle() {
            state.is_ticking = true;
            self.runtime.spawn(this().tick());
        }
    }

    async fn run(self: Arc<Self>, tag: GroupBatchTag, batch: Batch) {
        let (job, cost) = (
            Job::for_group_coordinator(tag.raft_group, tag.home, &batch),
            batch.parts() * PART_BYTES,
        );
        let deadline = clock::instant() + GROUP_BATCH_TIMEOUT;
        let response = self.node.run(job, RequestCost::of(cost), deadline).await;
        self.step(&mut self.state.lock(), Input::BatchDone(tag, response));
    }

    /// A check that is skipped, or that some partition does not answer, is repeated later.
    async fn check_lag(self: Arc<Self>, group: UnusedGroup) {
        let Ok(_turn) = timeout(LAG_CHECK_WAIT, self.lag_checks.acquire()).await else { return };
        let status = self.forwarder.client().describe_group(group.name.clone()).await;
        if status.is_ok_and(|it| it.lag() == Some(0)) {
            self.step(&mut self.state.lock(), Input::CaughtUp(group));
        }
    }

    /// Ticks the coordinator until it is idle, so that a node without groups has no timer.
    async fn tick(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TICK).await;
            let mut state = self.state.lock();
            self.step(&mut state, Input::Tick);
            if state.coordinator.is_idle() {
                state.is_ticking = false;
                return;
            }
        }
    }
}
