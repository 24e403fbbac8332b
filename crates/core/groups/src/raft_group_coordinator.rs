//! The coordinator of one Raft group's consumer groups, for one term in which this node leads it.
//!
//! It loads with one batch, which reads every group and writes the Raft group's *epoch row*. Each
//! of its later batches is conditional on that row's version. So once another coordinator has
//! loaded, on any node, this one is fenced: none of its batches in flight can commit.
//!
//! A coordinator that cannot tell whether a batch committed unloads. The next one starts from the
//! rows.
//!
//! When slots run short, the groups that have been empty for longest become *dormant*: they give up
//! their slots and are not listed, but keep their committed offsets. So a group that has no slot is
//! looked for by its name before any request to it is served. See `journal/idle-groups.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult};
use kore_model::{
    Batch, CommittedOffset, Expect, GroupTable, Invalid, Key, Name, NotAttempted, Offset,
    PartitionId, RaftGroupId, Receipt, Response, Row, Term, Version, WriteResult,
};
use rand_chacha::ChaCha8Rng;

use crate::generations::RetiredGenerations;
use crate::group::Group;
use crate::io::BatchPurpose;
use crate::pacing::{self, RowsInFlight, TickRoom};
use crate::store::GroupStore;
use crate::{
    Effect, GroupBatchTag, GroupCaller, OffsetExpiry, TICK, UnusedGroup, footprint, limits,
};

/// Coordinates the consumer groups whose rows are on one Raft group.
#[derive(Debug)]
pub struct RaftGroupCoordinator {
    pub term: Term,
    /// Distinguishes it from this node's other loads of the Raft group.
    pub incarnation: u64,
    raft_group: RaftGroupId,
    /// The version of the epoch row that it wrote, or `None` while it is loading.
    epoch: Option<Version>,
    /// For how long no request had come to this leader, when it began to load.
    silence: Duration,
    /// The operations that arrived while it was loading.
    waiting: Vec<(GroupCaller, Operation)>,
    /// What they could add, by their users.
    waiting_bytes: BTreeMap<Option<Name>, usize>,
    stores: BTreeMap<Name, GroupStore>,
    /// Whether any group has ever been dormant here.
    has_dormant: bool,
    retired: RetiredGenerations,
    /// The requests that wait while their group's dormant row is read.
    waking: BTreeMap<Name, Vec<(GroupCaller, GroupRequest, Option<Name>)>>,
    unanswered: BTreeSet<GroupCaller>,
}

/// What a caller wants of a Raft group's coordinator.
#[derive(Debug)]
pub enum Operation {
    /// A group, a request to it, and the user who sent that.
    Request(Name, Box<GroupRequest>, Option<Name>),
    List,
}

/// The context of one input to the coordinator.
pub struct CoordinatorContext<'a> {
    pub map: &'a ClusterMap,
    pub rng: &'a mut ChaCha8Rng,
    pub effects: &'a mut Vec<Effect>,
    pub in_flight: &'a mut RowsInFlight,
    /// Whether the input is a request whose group has been found to have room for its new partitions.
    pub may_grow: bool,
}

/// The coordinator must unload, and give this reason to the callers whose operations it had not
/// begun.
pub struct Unloaded(pub NotAttempted);

/// The key of the epoch row. Its bytes are stored on disk, so they cannot change.
fn epoch_key() -> Key {
    Key::new(GroupTable::Groups.name(), "the seal")
}

/// The numbers of a Raft group's group rows. Rows cannot be scanned, so a load reads every slot.
fn slots(map: &ClusterMap) -> std::ops::Range<u32> {
    0..limits::slots_per_raft_group(map.layout())
}

impl RaftGroupCoordinator {
    /// `home` is the partition of the request that needs it loaded.
    pub fn load(
        raft_group: RaftGroupId,
        home: PartitionId,
        term: Term,
        incarnation: u64,
        silence: Duration,
        cx: &mut CoordinatorContext,
    ) -> Self {
        let coordinator = Self {
            term,
            incarnation,
            raft_group,
            epoch: None,
            silence,
            waiting: Vec::new(),
            waiting_bytes: BTreeMap::new(),
            stores: BTreeMap::new(),
            has_dormant: false,
            retired: RetiredGenerations::default(),
            waking: BTreeMap::new(),
            unanswered: BTreeSet::new(),
        };
        let batch = slots(cx.map).map(GroupStore::key).fold(Batch::new(), Batch::read);
        let batch = batch
            .read(RetiredGenerations::key())
            .read(GroupStore::any_dormant_key())
            .put(epoch_key(), "");
        coordinator.run_at(home, BatchPurpose::Load, batch, cx);
        coordinator
    }

    pub fn unload(self, Unloaded(reason): Unloaded, effects: &mut Vec<Effect>) {
        let waiting = self.waiting.into_iter().map(|(caller, _)| (caller, reason.clone().into()));
        let begun = self.unanswered.into_iter().map(|caller| (caller, GroupError::UnknownOutcome));
        effects.extend(
            waiting.chain(begun).map(|(caller, reason)| Effect::Reply(caller, Err(reason))),
        );
    }

    pub fn group(&self, name: &Name) -> Option<&Group> {
        self.stores.get(name)?.group()
    }

    pub fn user_of(&self, group: &Name) -> Option<&Name> {
        self.stores.get(group)?.user.as_ref()
    }

    /// About the memory that its groups take, with the requests that wait for it to load. It counts
    /// only those of `user`, if there is one.
    pub fn bytes(&self, user: Option<&Name>) -> usize {
        let stored = self.stores.values().map(|store| (&store.user, &store.bytes));
        let all = stored.chain(&self.waiting_bytes);
        all.filter(|(of, _)| user.is_none() || of.as_ref() == user).map(|(_, bytes)| bytes).sum()
    }

    /// Whether the Raft group has refused a batch that must be tried again. More would only pile
    /// up.
    pub fn is_refusing(&self) -> bool {
        self.stores.values().any(GroupStore::is_refused)
    }

    pub fn serve(
        &mut self,
        caller: GroupCaller,
        operation: Operation,
        cx: &mut CoordinatorContext,
    ) {
        if self.epoch.is_none() {
            if let Operation::Request(_, request, user) = &operation {
                *self.waiting_bytes.entry(user.clone()).or_default() +=
                    footprint::growth(None, request, cx.map).bytes();
            }
            return self.waiting.push((caller, operation));
        }
        self.unanswered.insert(caller);
        match operation {
            Operation::List => {
                let groups = self.stores.values().filter_map(GroupStore::group).map(Group::summary);
                self.reply(caller, Ok(GroupResponse::Listed(groups.collect())), cx);
            }
            Operation::Request(group, request, user)
                if self.has_dormant && !self.stores.contains_key(&group) =>
            {
                if !self.waking.contains_key(&group) {
                    let batch = Batch::new().read(GroupStore::dormant_key(&group));
                    self.run(&group, BatchPurpose::Wake(group.clone()), batch, cx);
                }
                self.waking.entry(group).or_default().push((caller, *request, user));
            }
            Operation::Request(group, request, user) => {
                self.handle_request(caller, group, *request, user, cx)
            }
        }
    }

    fn handle_request(
        &mut self,
        caller: GroupCaller,
        group: Name,
        request: GroupRequest,
        user: Option<Name>,
        cx: &mut CoordinatorContext,
    ) {
        use GroupRequest::{CommitOffsets, Heartbeat, IncrementalHeartbeat, Join, PrepareOffsets};
        let user = user.filter(|_| {
            matches!(
                request,
                Join(_)
                    | Heartbeat(_)
                    | IncrementalHeartbeat(_)
                    | CommitOffsets { .. }
                    | PrepareOffsets { .. }
            )
        });
        match request {
            // Run a batch even if there is nothing to read. Only its condition on the epoch row
            // shows that no other coordinator has committed an offset.
            GroupRequest::FetchOffsets(of) => {
                let store = self.stores.get(&group);
                let (stream_partitions, reads) =
                    store.map(|it| it.offset_keys(of, cx.map)).unwrap_or_default();
                self.run(
                    &group,
                    BatchPurpose::Read(caller, stream_partitions),
                    Batch { reads, ..Batch::new() },
                    cx,
                );
            }
            request => match self.store_for(&group, user.as_ref(), cx.map) {
                Ok(store) => {
                    store.user = store.user.take().or(user);
                    store.handle_request(caller, request, cx.may_grow, cx.map, cx.rng);
                    self.drain_store(&group, cx);
                }
                Err(full) => self.reply(caller, Err(self.no_slot(full).into()), cx),
            },
        }
    }

    pub fn on_batch_done(
        &mut self,
        purpose: BatchPurpose,
        response: Response,
        cx: &mut CoordinatorContext,
    ) -> Result<(), Unloaded> {
        let unavailable = Unloaded(NotAttempted::unavailable(self.raft_group));
        match (purpose, response) {
            (BatchPurpose::Load, Response::Final(Ok(receipt))) => self.on_loaded(receipt, cx),
            (BatchPurpose::Load, Response::NotAttempted(reason))
            | (_, Response::NotAttempted(reason @ NotAttempted::NotLeader { .. })) => {
                return Err(Unloaded(reason));
            }
            (BatchPurpose::Save(group), Response::Final(Ok(receipt))) => {
                self.update_store(&group, |it| it.on_committed(&receipt.reads), cx)
            }
            // No retry could succeed, so the group must go back to what its rows say.
            (
                BatchPurpose::Save(_),
                Response::NotAttempted(NotAttempted::Invalid(
                    Invalid::TooLarge { .. } | Invalid::UnknownStream(_),
                )),
            ) => {
                return Err(unavailable);
            }
            (BatchPurpose::Save(group), Response::NotAttempted(_)) => {
                self.update_store(&group, GroupStore::on_not_attempted, cx)
            }
            (BatchPurpose::Read(caller, stream_partitions), Response::Final(Ok(receipt))) => {
                let rows = stream_partitions.into_iter().zip(receipt.reads);
                let saved = rows.filter_map(|(read, row)| {
                    let first = read.is_added.then(|| CommittedOffset::at(Offset(0)));
                    Some((read.of, row.map(|it| CommittedOffset::decode(&it.value)).or(first)?))
                });
                self.reply(caller, Ok(GroupResponse::Offsets(saved.collect())), cx);
            }
            // A stream is unknown if our map was from before its drop. Its name may be in use again.
            (
                BatchPurpose::Read(caller, _),
                Response::Unknown(_)
                | Response::NotAttempted(NotAttempted::Invalid(Invalid::UnknownStream(_))),
            ) => {
                self.reply(caller, Err(unavailable.0.into()), cx);
            }
            (BatchPurpose::Read(caller, _), Response::NotAttempted(reason)) => {
                self.reply(caller, Err(reason.into()), cx);
            }
            (BatchPurpose::CheckForOffsets(group), Response::Final(Ok(receipt))) => {
                if self.stores.contains_key(&group) {
                    self.update_store(&group, |it| it.on_offset_check(&receipt.reads), cx);
                }
            }
            (
                BatchPurpose::CheckForOffsets(_),
                Response::NotAttempted(_) | Response::Unknown(_),
            ) => {}
            (BatchPurpose::Wake(group), Response::Final(Ok(mut receipt))) => {
                self.on_dormant_row(&group, Ok(receipt.reads.pop().flatten()), cx);
            }
            (BatchPurpose::Wake(group), Response::NotAttempted(_) | Response::Unknown(_)) => {
                self.on_dormant_row(&group, Err(unavailable.0), cx);
            }
            _ => return Err(unavailable),
        }
        Ok(())
    }

    /// Serves the requests that waited to learn whether their group is dormant.
    fn on_dormant_row(
        &mut self,
        group: &Name,
        row: Result<Option<Row>, NotAttempted>,
        cx: &mut CoordinatorContext,
    ) {
        let woken = row.and_then(|row| {
            let Some(row) = row else { return Ok(()) };
            let slot = self.free_slot(cx.map).map_err(|full| self.no_slot(full))?;
            self.stores.insert(group.clone(), GroupStore::wake(slot, &row.value));
            self.drain_store(group, cx);
            Ok(())
        });
        for (caller, request, user) in self.waking.remove(group).unwrap_or_default() {
            match &woken {
                Ok(()) => self.handle_request(caller, group.clone(), request, user, cx),
                Err(why) => self.reply(caller, Err(why.clone().into()), cx),
            }
        }
    }

    pub fn on_caught_up(&mut self, group: &UnusedGroup, cx: &mut CoordinatorContext) {
        if let Some(store) = self.stores.get_mut(&group.name) {
            store.expire(group, cx.map, cx.rng);
            self.drain_store(&group.name, cx);
        }
    }

    /// Keeps a quarter of the slots free, as far as there are empty groups.
    fn free_slots(&mut self, map: &ClusterMap) {
        let awake = self.stores.values().filter(|it| !it.is_dormant()).count();
        let excess = awake.saturating_sub(slots(map).len() / 4 * 3);
        if excess > 0 {
            let idle = self.stores.values_mut().filter(|it| it.idle_time().is_some());
            let mut idle: Vec<_> = idle.collect();
            idle.sort_by_key(|it| Reverse(it.idle_time()));
            self.has_dormant |= !idle.is_empty();
            idle.into_iter().take(excess).for_each(GroupStore::make_dormant);
        }
    }

    pub fn tick(
        &mut self,
        expiry: Option<OffsetExpiry>,
        room: &mut TickRoom,
        cx: &mut CoordinatorContext,
    ) {
        self.free_slots(cx.map);
        let is_refusing = self.is_refusing();
        for group in self.stores.keys().cloned().collect::<Vec<_>>() {
            let store =
                self.stores.get_mut(&group).expect("only draining its own store removes it");
            store.tick(cx.map, cx.rng);
            cx.effects.extend(expiry.and_then(|it| store.check_expiry(it)).map(Effect::CheckLag));
            let has_room = room.is_left() && !is_refusing;
            if has_room && store.may_delete_dropped() {
                room.spend(&group, store.delete_dropped(cx.map, cx.rng));
            } else if has_room && let Some(reads) = store.begin_offset_check() {
                room.spend(&group, reads.len());
                self.run(
                    &group,
                    BatchPurpose::CheckForOffsets(group.clone()),
                    Batch { reads, ..Batch::new() },
                    cx,
                );
            }
            self.drain_store(&group, cx);
        }
    }

    fn on_loaded(&mut self, mut receipt: Receipt, cx: &mut CoordinatorContext) {
        let [WriteResult::Version(epoch)] = receipt.writes[..] else {
            panic!("it wrote only the epoch row")
        };
        (self.epoch, self.waiting_bytes) = (Some(epoch), BTreeMap::new());
        self.has_dormant = receipt.reads.pop().flatten().is_some();
        if let Some(row) = receipt.reads.pop().flatten() {
            self.retired = RetiredGenerations::decode(&row.value);
        }
        let rows = (0..).zip(receipt.reads);
        self.stores
            .extend(rows.filter_map(|(slot, row)| Some(GroupStore::load(slot, &row?.value))));
        for group in Vec::from_iter(self.stores.keys().cloned()) {
            let store =
                self.stores.get_mut(&group).expect("only draining its own store removes it");
            store.begin_sessions(self.silence, cx.map, cx.rng);
            self.drain_store(&group, cx);
        }
        for (caller, operation) in take(&mut self.waiting) {
            self.serve(caller, operation, cx);
        }
    }

    /// The group's store. A group that does not exist gets one too, which is dropped again if the
    /// request creates nothing.
    fn store_for(
        &mut self,
        group: &Name,
        user: Option<&Name>,
        map: &ClusterMap,
    ) -> Result<&mut GroupStore, Invalid> {
        if !self.stores.contains_key(group) {
            let slot = self.free_slot(map)?;
            if user.is_some() {
                let own = self.stores.values().filter(|store| store.user.as_ref() == user).count();
                let free = slots(map).len().saturating_sub(self.stores.len());
                limits::check_share_of_slots(own, free)?;
            }
            self.stores.insert(group.clone(), GroupStore::new(slot, group.clone()));
        }
        let store = self.stores.get_mut(group).expect("it has one now");
        store.retired = store.retired.max(self.retired);
        Ok(store)
    }

    /// The refusal of a group that has no slot. An empty group is about to give up its own.
    fn no_slot(&self, full: Invalid) -> NotAttempted {
        let mut groups = self.stores.values().filter_map(GroupStore::group);
        match groups.any(|it| it.members.is_empty()) {
            true => NotAttempted::Busy { retry_after: TICK },
            false => full.into(),
        }
    }

    fn free_slot(&self, map: &ClusterMap) -> Result<u32, Invalid> {
        let taken: BTreeSet<u32> = self.stores.values().map(|store| store.slot).collect();
        slots(map).find(|slot| !taken.contains(slot)).ok_or_else(|| {
            let (what, limit) =
                ("the number of groups on one partition".into(), taken.len() as u64);
            Invalid::TooLarge { what, size: limit + 1, limit }
        })
    }

    fn update_store(
        &mut self,
        group: &Name,
        update: impl FnOnce(&mut GroupStore),
        cx: &mut CoordinatorContext,
    ) {
        update(self.stores.get_mut(group).expect("a store stays while it saves"));
        self.drain_store(group, cx);
    }

    /// Runs the batch and sends the replies that the group's store has ready.
    fn drain_store(&mut self, group: &Name, cx: &mut CoordinatorContext) {
        let store = self.stores.get_mut(group).expect("it has just been used");
        let (batch, replies) = (store.take_batch(), store.take_replies());
        if store.is_vacant() {
            self.retired = self.retired.max(store.retired);
            self.stores.remove(group);
        }
        if let Some(batch) = batch {
            self.run(group, BatchPurpose::Save(group.clone()), batch, cx);
        }
        for (caller, reply) in replies {
            self.reply(caller, reply, cx);
        }
    }

    fn run(&self, group: &str, purpose: BatchPurpose, batch: Batch, cx: &mut CoordinatorContext) {
        self.run_at(cx.map.catalog.partition_of_group(group), purpose, batch, cx);
    }

    fn run_at(
        &self,
        home: PartitionId,
        purpose: BatchPurpose,
        mut batch: Batch,
        cx: &mut CoordinatorContext,
    ) {
        if let Some(version) = self.epoch {
            batch = batch.expect(epoch_key(), Expect::Version(version));
        }
        // Loads are few, and fetches of offsets take turns.
        let bytes = match &purpose {
            BatchPurpose::Save(group) | BatchPurpose::CheckForOffsets(group) => {
                pacing::bytes_of_rows(group, batch.parts())
            }
            BatchPurpose::Load | BatchPurpose::Read(..) | BatchPurpose::Wake(_) => 0,
        };
        cx.in_flight.begin(bytes);
        let tag = GroupBatchTag {
            raft_group: self.raft_group,
            home,
            incarnation: self.incarnation,
            purpose,
            bytes,
        };
        cx.effects.push(Effect::RunBatch(tag, batch));
    }

    fn reply(&mut self, caller: GroupCaller, reply: GroupResult, cx: &mut CoordinatorContext) {
        assert!(self.unanswered.remove(&caller), "a caller gets one reply");
        cx.effects.push(Effect::Reply(caller, reply));
    }
}
