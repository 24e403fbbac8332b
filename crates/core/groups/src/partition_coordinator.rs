//! The coordinator of one partition's groups, for one term in which this node leads it.
//!
//! It loads with one batch, which reads every group and writes the partition's *epoch row*. Each of
//! its later batches is conditional on that row's version. So once another coordinator has loaded,
//! on any node, this one is fenced: none of its batches in flight can commit.
//!
//! A coordinator that cannot tell whether a batch committed unloads. The next one starts from the
//! rows.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use kore_control::ClusterMap;
use kore_model::group::{GroupError, GroupRequest, GroupResponse, GroupResult};
use kore_model::{
    Batch, CommittedOffset, Expect, GroupTable, Invalid, Key, Name, NotAttempted, PartitionId,
    Receipt, Response, Term, Version, WriteResult,
};
use rand_chacha::ChaCha8Rng;

use crate::group::Group;
use crate::io::BatchPurpose;
use crate::store::GroupStore;
use crate::{Effect, GroupBatchTag, GroupCaller, OffsetExpiry, footprint, limits};

/// Coordinates the groups whose rows are on one partition.
#[derive(Debug)]
pub struct PartitionCoordinator {
    pub term: Term,
    /// Distinguishes it from this node's other loads of the partition.
    pub incarnation: u64,
    partition: PartitionId,
    /// The version of the epoch row that it wrote, or `None` while it is loading.
    epoch: Option<Version>,
    /// The operations that arrived while it was loading.
    waiting: Vec<(GroupCaller, Operation)>,
    /// What they could add, by their users.
    waiting_bytes: BTreeMap<Option<Name>, usize>,
    stores: BTreeMap<Name, GroupStore>,
    unanswered: BTreeSet<GroupCaller>,
}

/// What a caller wants of a partition's coordinator.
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
}

/// The coordinator must unload, and give this reason to the callers whose operations it had not
/// begun.
pub struct Unloaded(pub NotAttempted);

/// The key of the epoch row. Its bytes are stored on disk, so they cannot change.
fn epoch_key() -> Key {
    Key::new(GroupTable::Groups.name(), "the seal")
}

/// The numbers of a partition's group rows. Rows cannot be scanned, so a load reads every slot.
fn slots(map: &ClusterMap) -> std::ops::Range<u32> {
    0..limits::groups_per_partition(map.catalog.partitions)
}

impl PartitionCoordinator {
    pub fn load(
        partition: PartitionId,
        term: Term,
        incarnation: u64,
        cx: &mut CoordinatorContext,
    ) -> Self {
        let coordinator = Self {
            term,
            incarnation,
            partition,
            epoch: None,
            waiting: Vec::new(),
            waiting_bytes: BTreeMap::new(),
            stores: BTreeMap::new(),
            unanswered: BTreeSet::new(),
        };
        let batch = slots(cx.map).map(GroupStore::key).fold(Batch::new(), Batch::read);
        coordinator.run(BatchPurpose::Load, batch.put(epoch_key(), ""), cx);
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

    pub fn serve(
        &mut self,
        caller: GroupCaller,
        operation: Operation,
        cx: &mut CoordinatorContext,
    ) {
        if self.epoch.is_none() {
            if let Operation::Request(_, request, user) = &operation {
                *self.waiting_bytes.entry(user.clone()).or_default() +=
                    footprint::growth(None, request);
            }
            return self.waiting.push((caller, operation));
        }
        self.unanswered.insert(caller);
        match operation {
            Operation::List => {
                let groups = self.stores.values().filter_map(GroupStore::group).map(Group::summary);
                self.reply(caller, Ok(GroupResponse::Listed(groups.collect())), cx);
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
        use GroupRequest::{CommitOffsets, Heartbeat, Join};
        let user =
            user.filter(|_| matches!(request, Join(_) | Heartbeat(_) | CommitOffsets { .. }));
        match request {
            // Run a batch even if there is nothing to read. Only its condition on the epoch row
            // shows that no other coordinator has committed an offset.
            GroupRequest::FetchOffsets(of) => {
                let store = self.stores.get(&group);
                let (stream_partitions, reads) =
                    store.map(|it| it.offset_keys(of, cx.map)).unwrap_or_default();
                self.run(
                    BatchPurpose::Read(caller, stream_partitions),
                    Batch { reads, ..Batch::new() },
                    cx,
                );
            }
            request => match self.store_for(&group, user.as_ref(), cx.map) {
                Ok(store) => {
                    store.user = store.user.take().or(user);
                    store.handle_request(caller, request, cx.map, cx.rng);
                    self.drain_store(&group, cx);
                }
                Err(full) => self.reply(caller, Err(full.into()), cx),
            },
        }
    }

    pub fn on_batch_done(
        &mut self,
        purpose: BatchPurpose,
        response: Response,
        cx: &mut CoordinatorContext,
    ) -> Result<(), Unloaded> {
        let unavailable = Unloaded(NotAttempted::Unavailable { partition: Some(self.partition) });
        match (purpose, response) {
            (BatchPurpose::Load, Response::Final(Ok(receipt))) => self.on_loaded(receipt, cx),
            (BatchPurpose::Load, Response::NotAttempted(reason))
            | (_, Response::NotAttempted(reason @ NotAttempted::NotLeader { .. })) => {
                return Err(Unloaded(reason));
            }
            (BatchPurpose::Save(group), Response::Final(Ok(_))) => {
                self.update_store(&group, GroupStore::on_saved, cx)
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
                let saved = rows.filter_map(|(stream_partition, row)| {
                    Some((stream_partition, CommittedOffset::decode(&row?.value)))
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
                if self.stores.contains_key(&group) && receipt.reads.iter().all(Option::is_none) {
                    self.update_store(&group, GroupStore::delete_if_idle, cx);
                }
            }
            (
                BatchPurpose::CheckForOffsets(_),
                Response::NotAttempted(_) | Response::Unknown(_),
            ) => {}
            _ => return Err(unavailable),
        }
        Ok(())
    }

    pub fn tick(&mut self, expiry: Option<OffsetExpiry>, cx: &mut CoordinatorContext) {
        for group in self.stores.keys().cloned().collect::<Vec<_>>() {
            let store =
                self.stores.get_mut(&group).expect("only draining its own store removes it");
            store.tick(cx.map, cx.rng);
            if let Some(expiry) = expiry {
                store.expire(expiry, cx.map, cx.rng);
            }
            if store.is_idle_check_due() {
                let reads = store.offset_keys(None, cx.map).1;
                self.run(
                    BatchPurpose::CheckForOffsets(group.clone()),
                    Batch { reads, ..Batch::new() },
                    cx,
                );
            }
            self.drain_store(&group, cx);
        }
    }

    fn on_loaded(&mut self, receipt: Receipt, cx: &mut CoordinatorContext) {
        let [WriteResult::Version(epoch)] = receipt.writes[..] else {
            panic!("it wrote only the epoch row")
        };
        (self.epoch, self.waiting_bytes) = (Some(epoch), BTreeMap::new());
        let rows = (0..).zip(receipt.reads);
        self.stores
            .extend(rows.filter_map(|(slot, row)| Some(GroupStore::load(slot, &row?.value))));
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
            let taken: BTreeSet<u32> = self.stores.values().map(|store| store.slot).collect();
            let slot = slots(map).find(|slot| !taken.contains(slot)).ok_or_else(|| {
                let (what, limit) =
                    ("the number of groups on one partition".into(), taken.len() as u64);
                Invalid::TooLarge { what, size: limit + 1, limit }
            })?;
            if user.is_some() {
                let own = self.stores.values().filter(|store| store.user.as_ref() == user).count();
                let free = slots(map).len().saturating_sub(taken.len());
                limits::check_share_of_slots(own, free)?;
            }
            self.stores.insert(group.clone(), GroupStore::new(slot, group.clone()));
        }
        Ok(self.stores.get_mut(group).expect("it has one now"))
    }

    fn update_store(
        &mut self,
        group: &Name,
        update: fn(&mut GroupStore),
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
            self.stores.remove(group);
        }
        if let Some(batch) = batch {
            self.run(BatchPurpose::Save(group.clone()), batch, cx);
        }
        for (caller, reply) in replies {
            self.reply(caller, reply, cx);
        }
    }

    fn run(&self, purpose: BatchPurpose, mut batch: Batch, cx: &mut CoordinatorContext) {
        if let Some(version) = self.epoch {
            batch = batch.expect(epoch_key(), Expect::Version(version));
        }
        let tag =
            GroupBatchTag { partition: self.partition, incarnation: self.incarnation, purpose };
        cx.effects.push(Effect::RunBatch(tag, batch));
    }

    fn reply(&mut self, caller: GroupCaller, reply: GroupResult, cx: &mut CoordinatorContext) {
        assert!(self.unanswered.remove(&caller), "a caller gets one reply");
        cx.effects.push(Effect::Reply(caller, reply));
    }
}
