//! Validating a batch, and splitting it into sub-batches.
//!
//! The thread that plans a batch writes all its sub-batches into one buffer, and notes the little
//! that a coordinator must know of each. The coordinator never decodes them.

mod fingerprint;
mod locate;
mod split;
mod transaction;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use kore_model::forgetting::FORGETTING;
use kore_model::start_offsets::START_OFFSETS;
use kore_model::transaction::TransactionTable;
use kore_model::{
    Batch, Catalog, Collection, Condition, Expect, GroupTable, Invalid, Layout, Mutation,
    NotAttempted, PartitionId, RaftGroupId, RequestId, StreamId, limits,
};
use kore_partition::{
    AddLocking, BatchPart, IdLifetime, RaftGroupState, RequestIdPart, RowKey, SubBatch,
    SubBatchHeader, SubBatchRef,
};
use smallvec::SmallVec;

use self::fingerprint::request_id_part;
use self::locate::{Locator, StoredKeys};
use self::split::{Parts, Split};
use crate::coordinator::BATCH_BYTES_MAX;

/// What even an empty part or header counts for in admission control. A part is expensive because
/// its lock takes longer to acquire and release for each other batch that shares it. So only a few
/// wide batches may run at once.
pub(crate) const PART_BYTES: usize = 256;
const HEADER_BYTES: usize = 32;
/// Enough to encode a typical part or sub-batch header, not counting keys and values.
const FRAMING_BYTES: usize = 40;
/// The largest batch for a remote coordinator. Home limits such batches only by number, so each
/// must be small.
const REMOTE_BYTES_MAX: usize = 16 << 10;

/// A valid batch, split into one encoded sub-batch for each of its Raft groups.
#[derive(Clone, Debug, Hash)]
pub struct BatchPlan {
    sub_batches: Bytes,
    /// Home's sub-batch.
    pub(crate) own: SubBatchMeta,
    /// The participants' sub-batches, in order of Raft group.
    pub(crate) away: SmallVec<[SubBatchMeta; 2]>,
    pub(crate) id: Option<RequestIdPart>,
    /// If set, the batch does not run. Its caller gets this, unless its ID has an outcome.
    pub(crate) refusal: Option<Box<NotAttempted>>,
    has_reads: bool,
    pub(crate) read_bytes_max: usize,
    /// What it counts for against the limit on bytes in flight.
    pub(crate) bytes: usize,
    /// The partition by which the batch was routed to its home.
    pub(crate) home_partition: PartitionId,
}

/// Where one Raft group's sub-batch is in a plan's buffer, and what it contains.
#[derive(Clone, Debug, Hash)]
pub(crate) struct SubBatchMeta {
    pub group: RaftGroupId,
    at: Range<u32>,
    pub has_id: bool,
    pub has_events: bool,
    /// Whether it puts a row with a TTL that counts from the commit.
    pub begins_ttl: bool,
    /// Whether it would add a row, an event or a stored outcome that counts against the limits.
    pub adds: bool,
}

impl BatchPlan {
    /// Validates the batch against the limits and the catalog, and splits it.
    pub fn new(catalog: &Catalog, batch: &Batch) -> Result<Self, Invalid> {
        Self::with_options(catalog, batch, AddLocking::Shared)
    }

    /// Like [`Self::new`], and says how escrow adds lock. To share their locks they need
    /// [`kore_partition::ChangeRef::ExactEscrow`], which an older cluster version does not allow. Nor does it allow
    /// [`AddLocking::Held`].
    pub fn with_options(
        catalog: &Catalog,
        batch: &Batch,
        escrow: AddLocking,
    ) -> Result<Self, Invalid> {
        let size = limits::check_batch(batch)?;
        // The fingerprint and the limit on reads are of the batch as it was sent, without its trace.
        let traced = batch.with_traced_events();
        let (stored, stored_size) = traced.as_ref().map_or((batch, size), |(it, size)| (it, *size));
        let bytes = stored_size + batch.parts() * PART_BYTES + stored.headers() * HEADER_BYTES;
        if batch.id.is_none() && !batch.is_read_only() {
            return Err(Invalid::Malformed("a batch that writes needs a request ID".into()));
        }
        let (layout, stored_keys) = (catalog.layout(), StoredKeys::of(catalog, batch)?);
        let mut parts = Parts::default();
        let first_log = Locator::new(catalog, &stored_keys, escrow).locate(stored, &mut parts)?;
        let home_partition = match first_log.filter(|_| batch.home.is_none()) {
            Some(log) => log.partition,
            None => catalog.home(batch)?,
        };
        let home = layout.group_of(home_partition);
        let id_at = batch.id.as_ref().map(|id| catalog.partition_of_id(id)).transpose()?;
        let id_at = id_at.map(|partition| layout.group_of(partition));
        let mut sub_batches = Vec::with_capacity(stored_size + (batch.parts() + 1) * FRAMING_BYTES);
        let id = batch.id.as_ref().map(|id| request_id_part(catalog, id, batch, &mut sub_batches));
        let keeps_reads = id.is_some() && !batch.reads.is_empty();
        let read_limit = limits::READ_BYTES.min(size + limits::STORED_OUTCOME_BYTES) as u32;
        let header = SubBatchHeader { id, read_limit: keeps_reads.then_some(read_limit) };

        // Rule 6: events away from home get their offsets after the commit. Until then no other
        // batch may depend on these counters, or its events could be published first.
        let has_events_away = parts.has_events_outside(home);
        let held = if escrow == AddLocking::Shared { AddLocking::Held } else { escrow };
        let mut adds = if has_events_away { held } else { AddLocking::Shared };
        if escrow != AddLocking::Shared
            && batch.writes.iter().any(|it| matches!(it.mutation, Mutation::Escrow(_)))
        {
            adds = AddLocking::Exclusive;
        }
        let mut plan = Split { home, home_partition, id_at, header, adds, bytes }
            .write(&mut parts, sub_batches);
        if !is_cleanup(batch) {
            plan.metas_mut().for_each(|meta| meta.adds |= meta.has_id);
        }
        plan.has_reads = !batch.reads.is_empty();
        Ok(plan)
    }

    fn metas_mut(&mut self) -> impl Iterator<Item = &mut SubBatchMeta> {
        self.away.iter_mut().chain([&mut self.own])
    }

    /// A plan that reads one key under a lock, for a get that met pending adds.
    pub fn read(layout: Layout, key: RowKey) -> Self {
        let home_partition = layout.partition_of_stored_key(&key.bytes);
        let (home, mut parts) = (layout.group_of(home_partition), Parts::default());
        parts.push(home, 0, BatchPart::Read((&key).into()));
        let split = Split { bytes: key.bytes.len(), ..Split::at(home, home_partition) };
        Self { has_reads: true, ..split.write(&mut parts, Vec::new()) }
    }

    /// A plan that aborts the request ID unless it has an outcome already. It takes the ID's lock
    /// like any batch, so exactly one of it and a batch with that ID stores the outcome.
    pub fn cancel(catalog: &Catalog, id: &RequestId) -> Result<Self, Invalid> {
        limits::check_id(id)?;
        let home_partition = catalog.partition_of_id(id)?;
        let home = catalog.layout().group_of(home_partition);
        let id = RequestIdPart::cancellation(catalog, id);
        let mut plan = Split::at(home, home_partition).write_id(id, home);
        // The ID may be kept for years, so it is refused when memory is short, as a row is.
        plan.own.adds = true;
        Ok(plan)
    }

    /// A plan that changes nothing, and only looks up the outcome of this plan's generated ID.
    pub fn lookup(&self) -> Self {
        if self.refusal.is_some() {
            return self.clone();
        }
        let (
            Some(id @ RequestIdPart { lifetime: IdLifetime::Generated { created }, .. }),
            Some(at),
        ) = (self.id, self.id_group())
        else {
            panic!("only a generated ID is looked up");
        };
        let id = RequestIdPart { lifetime: IdLifetime::Lookup { created }, ..id };
        let plan = Split::at(self.home(), self.home_partition).write_id(id, at);
        Self { bytes: plan.sub_batches.len(), ..plan }
    }

    /// A plan that logs nothing, and asks the Raft group of this plan's request ID for its outcome.
    /// If there is none, the caller gets `refusal`. Returns `None` if the plan has no ID.
    pub fn refused(&self, refusal: NotAttempted) -> Option<Self> {
        Some(Self::outcome_or(
            refusal,
            self.id?,
            self.id_group()?,
            self.home(),
            self.home_partition,
        ))
    }

    /// Like [`Self::refused`], for a batch whose names no longer resolve. The fingerprint is of the
    /// names themselves, so the batch can still be told from another under its ID. If it has no home
    /// any more, `sent_to` stands in.
    pub fn unresolved(
        catalog: &Catalog,
        batch: &Batch,
        id: &RequestId,
        sent_to: PartitionId,
        refusal: NotAttempted,
    ) -> Result<Self, Invalid> {
        let (layout, home) = (catalog.layout(), catalog.home(batch).unwrap_or(sent_to));
        let id_at = layout.group_of(catalog.partition_of_id(id)?);
        let id = request_id_part(catalog, id, batch, &mut Vec::new());
        Ok(Self::outcome_or(refusal, id, id_at, layout.group_of(home), home))
    }

    fn outcome_or(
        refusal: NotAttempted,
        id: RequestIdPart,
        id_at: RaftGroupId,
        home: RaftGroupId,
        home_partition: PartitionId,
    ) -> Self {
        let empty = Split::at(home, home_partition).write(&mut Parts::default(), Vec::new());
        let away = smallvec::smallvec![SubBatchMeta { group: id_at, ..empty.own.clone() }];
        Self { away, id: Some(id), refusal: Some(refusal.into()), ..empty }
    }

    /// A plan for a group coordinator's own batch, on the [`GroupTable`]s of one Raft group. It is
    /// never resent, so it needs no request ID. It counts as adding nothing, because groups have
    /// their own limits, and must keep working when memory or disk is short.
    pub fn of_groups(home: RaftGroupId, home_partition: PartitionId, batch: &Batch) -> Self {
        let mut tables = BTreeMap::from(GroupTable::ALL.map(|table| (table.name(), table.id())));
        tables.insert(TransactionTable::TOKENS, TransactionTable::Tokens.id());
        let catalog = Catalog { tables, ..Catalog::new(1) };
        // The groups' keys are stored as they are given, as in an offset commit.
        let as_given = StoredKeys::default();
        let mut parts = Parts::default();
        (Locator::new(&catalog, &as_given, AddLocking::Exclusive).locate(batch, &mut parts))
            .expect("it names only the groups' tables");
        parts.move_all_to(home);
        let header = SubBatchHeader { id: None, read_limit: Some(u32::MAX) };
        let mut plan =
            Split { header, ..Split::at(home, home_partition) }.write(&mut parts, Vec::new());
        (plan.own.adds, plan.has_reads, plan.bytes) = (false, true, plan.sub_batches.len());
        plan
    }

    /// What it counts for in admission control.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Also counts the values that it would now read at its home, whose state this is.
    pub fn count_own_reads(&mut self, home: &RaftGroupState) {
        // A group's coordinator has limits of its own.
        if self.has_reads && self.read_bytes_max <= limits::READ_BYTES {
            let bytes = home.bytes_to_read(&self.sub_batch_ref(&self.own)).unwrap_or(0);
            // This may not make a valid batch too large to run.
            self.bytes += bytes.min(BATCH_BYTES_MAX.saturating_sub(self.bytes));
        }
    }

    /// Whether it is a client's batch that has reads, and no other part and no request ID.
    #[inline]
    pub fn only_reads(&self) -> bool {
        self.has_reads
            && self.id.is_none()
            && self.read_bytes_max <= limits::READ_BYTES
            && self.parts().all(|(_, (_, part))| matches!(part, BatchPart::Read(_)))
    }

    /// The keys that it reads, each with its Raft group and its place in the receipt.
    pub fn reads(&self) -> impl Iterator<Item = (RaftGroupId, u32, RowKey)> {
        self.parts().filter_map(|(group, (place, part))| {
            let BatchPart::Read(key) = part else { return None };
            Some((
                group,
                place,
                RowKey { table: key.table, bytes: Bytes::copy_from_slice(key.bytes) },
            ))
        })
    }

    fn parts(&self) -> impl Iterator<Item = (RaftGroupId, (u32, BatchPart<'_>))> {
        let all = self.away.iter().chain([&self.own]);
        all.flat_map(|meta| self.sub_batch_ref(meta).parts().map(|part| (meta.group, part)))
    }

    /// A table or stream that it uses, and whose drop is in this Raft group's log.
    pub fn first_dropped(&self, state: &RaftGroupState) -> Option<Collection> {
        if !state.has_any_dropped() {
            return None;
        }
        let mut all = self.away.iter().chain([&self.own]);
        all.find_map(|it| state.dropped_part_of(&self.sub_batch_ref(it)))
    }

    /// Whether this participant's sub-batch puts a row with a TTL that counts from the commit.
    #[inline]
    pub(crate) fn begins_ttl_at(&self, group: RaftGroupId) -> bool {
        self.away.iter().any(|it| it.group == group && it.begins_ttl)
    }

    /// A dropped stream of which this batch of a group's coordinator reads or sets a committed offset.
    pub fn dropped_stream_of_offsets(&self, state: &RaftGroupState) -> Option<StreamId> {
        // Any other batch that writes has a request ID.
        self.id.is_none().then(|| state.dropped_stream_of_offsets(&self.sub_batch(&self.own)))?
    }

    pub fn home_partition(&self) -> PartitionId {
        self.home_partition
    }

    pub fn home(&self) -> RaftGroupId {
        self.own.group
    }

    /// Whether the leader of `group` may be its remote coordinator.
    pub fn can_be_coordinated_by(&self, group: RaftGroupId) -> bool {
        self.bytes <= REMOTE_BYTES_MAX
            && !self.has_reads
            && self.away.iter().any(|away| away.group == group)
            && self.away.iter().all(|away| !away.has_events)
    }

    /// The Raft groups to which the batch would add a row, an event or a stored outcome.
    pub fn adds_to(&self) -> impl Iterator<Item = RaftGroupId> {
        self.away.iter().chain([&self.own]).filter(|it| it.adds).map(|it| it.group)
    }

    /// Calls `find` for each stream that the batch would grow in each group, until it finds something.
    pub fn find_in_grown_streams<T>(
        &self,
        find: impl Fn(RaftGroupId, StreamId) -> Option<T>,
    ) -> Option<T> {
        self.away.iter().chain([&self.own]).filter(|it| it.adds).find_map(|meta| {
            self.sub_batch_ref(meta).grown_streams().find_map(|it| find(meta.group, it))
        })
    }

    /// The Raft group that stores the batch's outcome, if it has a request ID.
    pub fn id_group(&self) -> Option<RaftGroupId> {
        self.away.iter().chain([&self.own]).find(|it| it.has_id).map(|it| it.group)
    }

    pub fn id(&self) -> Option<&RequestIdPart> {
        self.id.as_ref()
    }

    pub(crate) fn id_at_home(&self) -> Option<RequestIdPart> {
        self.id.filter(|_| self.own.has_id)
    }

    /// Like [`Self::sub_batch`], without a count of references.
    #[inline]
    pub(crate) fn sub_batch_ref(&self, meta: &SubBatchMeta) -> SubBatchRef<'_> {
        SubBatchRef::open(self.sub_batch_bytes(meta), &self.sub_batches)
            .expect("it was written here")
    }

    #[inline]
    pub(crate) fn sub_batch_bytes(&self, meta: &SubBatchMeta) -> &[u8] {
        &self.sub_batches[meta.at.start as usize..meta.at.end as usize]
    }

    pub(crate) fn sub_batch(&self, meta: &SubBatchMeta) -> SubBatch {
        SubBatch::encoded(&self.sub_batches, meta.at.start as usize..meta.at.end as usize)
    }
}

/// Whether a node near its limit may still store the batch's outcome. Deletes make room, and
/// consumers must go on. But the outcome must hold no value, and last only for the ID window.
fn is_cleanup(batch: &Batch) -> bool {
    let returns_value =
        |it: &Condition| matches!(it, Condition::Key { expect: Expect::Absent, .. });
    let deletes = batch.writes.iter().any(|write| {
        write.mutation == Mutation::Delete
            || [START_OFFSETS, FORGETTING].contains(&&*write.key.table)
    });
    (deletes || !batch.offset_commits.is_empty())
        && matches!(batch.id, Some(RequestId::Generated(_)))
        && batch.reads.is_empty()
        && !batch.conditions.iter().any(returns_value)
}
