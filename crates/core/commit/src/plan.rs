//! Validating a batch, and splitting it into sub-batches.
//!
//! The thread that plans a batch encodes all its sub-batches into one buffer, and notes the little
//! that a coordinator must know of each. The coordinator never decodes them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use kore_model::forgetting::FORGETTING;
use kore_model::start_offsets::START_OFFSETS;
use kore_model::transaction::TransactionTable;
use kore_model::{
    Batch, Catalog, Collection, Condition, Expect, GroupTable, Invalid, Key, Layout, Mutation,
    Name, NotAttempted, PRODUCERS, PartitionCommit, PartitionId, RaftGroupId, RequestId, StreamId,
    StreamInfo, limits,
};
use kore_partition::{
    AddLocking, BatchPart, ChangeRef, IdLifetime, KeyRef, RaftGroupState, RequestIdPart, RowKey,
    SubBatch, SubBatchHeader,
};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::coordinator::BATCH_BYTES_MAX;

/// What even an empty part or header counts for in admission control. A part is expensive because
/// its lock takes longer to acquire and release for each other batch that shares it. So only a few
/// wide batches may run at once.
pub(crate) const PART_BYTES: usize = 256;
const HEADER_BYTES: usize = 32;
/// Enough to encode a typical part or sub-batch header, not counting keys and values.
const FRAMING_BYTES: usize = 32;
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
    /// Whether it would add a row, an event or a stored outcome that counts against the limits.
    pub adds: bool,
}

/// A batch's parts, each with its Raft group and its number.
pub(crate) type Parts<'a> = SmallVec<[(RaftGroupId, (u32, BatchPart<'a>)); 8]>;

/// The stored form of those keys of a batch for which it differs from the given one. See
/// [`Key::qualified`].
type Qualified<'a> = BTreeMap<&'a Key, Bytes>;

/// What a plan is made from, beside its parts.
pub(crate) struct Split {
    pub home: RaftGroupId,
    pub home_partition: PartitionId,
    pub id_at: Option<RaftGroupId>,
    pub header: SubBatchHeader,
    pub adds: AddLocking,
    pub bytes: usize,
}

/// The offset commit for one stream partition, with the bytes that its two [`BatchPart`]s borrow.
struct OffsetCommitParts {
    group: RaftGroupId,
    key: Bytes,
    owner: Bytes,
    partition_commit: PartitionCommit,
}

impl BatchPlan {
    /// Validates the batch against the limits and the catalog, and splits it.
    pub fn new(catalog: &Catalog, batch: &Batch) -> Result<Self, Invalid> {
        Self::with_options(catalog, batch, AddLocking::Shared)
    }

    /// Like [`Self::new`], and says how escrow adds lock. To share their locks they need
    /// [`ChangeRef::ExactEscrow`], which an older cluster version does not allow. Nor does it allow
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
        let offset_commits = OffsetCommitParts::all(catalog, batch)?;
        let qualified: Qualified =
            batch.keys().filter_map(|key| Some((key, key.qualified()?))).collect();
        let (layout, home_partition) = (catalog.layout(), catalog.home(batch)?);
        let (home, mut parts) = (layout.group_of(home_partition), Parts::new());
        locate_parts(catalog, stored, &qualified, &mut parts)?;
        for (number, commit) in (0..).zip(&offset_commits) {
            commit.add(number, &mut parts);
        }
        let id_at = batch.id.as_ref().map(|id| catalog.partition_of_id(id)).transpose()?;
        let id_at = id_at.map(|partition| layout.group_of(partition));
        let mut sub_batches = Vec::with_capacity(stored_size + (batch.parts() + 1) * FRAMING_BYTES);
        let id = batch.id.as_ref().map(|id| request_id_part(catalog, id, batch, &mut sub_batches));
        let keeps_reads = id.is_some() && !batch.reads.is_empty();
        let read_limit = limits::READ_BYTES.min(size + limits::STORED_OUTCOME_BYTES) as u32;
        let header = SubBatchHeader { id, read_limit: keeps_reads.then_some(read_limit) };

        // Rule 6: events away from home get their offsets after the commit. Until then no other
        // batch may depend on these counters, or its events could be published first.
        let has_events_away = parts.iter().any(|(at, (_, part))| *at != home && part.is_event());
        let held = if escrow == AddLocking::Shared { AddLocking::Held } else { escrow };
        let mut adds = if has_events_away { held } else { AddLocking::Shared };
        for (_, (_, part)) in &mut parts {
            if let BatchPart::Write(key, ChangeRef::Escrow(add)) = *part {
                match escrow {
                    AddLocking::Shared => {
                        *part = BatchPart::Write(key, ChangeRef::ExactEscrow(add))
                    }
                    AddLocking::Exclusive | AddLocking::Held => adds = AddLocking::Exclusive,
                }
            }
        }
        let mut plan = Split { home, home_partition, id_at, header, adds, bytes }
            .encode(&mut parts, sub_batches);
        let is_outcome_counted = !is_cleanup(batch);
        plan.metas_mut().for_each(|meta| meta.adds |= meta.has_id && is_outcome_counted);
        plan.has_reads = !batch.reads.is_empty();
        Ok(plan)
    }

    pub(crate) fn metas_mut(&mut self) -> impl Iterator<Item = &mut SubBatchMeta> {
        self.away.iter_mut().chain([&mut self.own])
    }

    /// A plan that reads one key under a lock, for a get that met pending adds.
    pub fn read(layout: Layout, key: RowKey) -> Self {
        let home_partition = layout.partition_of_stored_key(&key.bytes);
        let home = layout.group_of(home_partition);
        let (header, mut sub_batches) = (SubBatchHeader::default(), Vec::new());
        let own = SubBatchMeta::encode(
            home,
            header,
            [&(0, BatchPart::Read((&key).into()))],
            &mut sub_batches,
        );
        let (read_bytes_max, bytes) = (header.read_bytes_max(), key.bytes.len());
        Self {
            sub_batches: sub_batches.into(),
            home_partition,
            own,
            away: SmallVec::new(),
            id: None,
            refusal: None,
            has_reads: true,
            read_bytes_max,
            bytes,
        }
    }

    /// A plan that aborts the request ID unless it has an outcome already. It takes the ID's lock
    /// like any batch, so exactly one of it and a batch with that ID stores the outcome.
    pub fn cancel(catalog: &Catalog, id: &RequestId) -> Result<Self, Invalid> {
        limits::check_id(id)?;
        let (home_partition, id) =
            (catalog.partition_of_id(id)?, Some(RequestIdPart::cancellation(catalog, id)));
        let home = catalog.layout().group_of(home_partition);
        let (header, mut sub_batches) = (SubBatchHeader { id, read_limit: None }, Vec::new());
        // The ID may be kept for years, so it is refused when memory is short, as a row is.
        let own = SubBatchMeta::encode(home, header, [], &mut sub_batches);
        Ok(Self {
            sub_batches: sub_batches.into(),
            home_partition,
            own: SubBatchMeta { adds: true, ..own },
            away: SmallVec::new(),
            id,
            refusal: None,
            has_reads: false,
            read_bytes_max: header.read_bytes_max(),
            bytes: PART_BYTES,
        })
    }

    /// A plan that changes nothing, and only looks up the outcome of this plan's generated ID.
    pub fn lookup(&self) -> Self {
        if self.refusal.is_some() {
            return self.clone();
        }
        let Some(id @ RequestIdPart { lifetime: IdLifetime::Generated { created }, .. }) = self.id
        else {
            panic!("only a generated ID is looked up");
        };
        let id = Some(RequestIdPart { lifetime: IdLifetime::Lookup { created }, ..id });
        let mut sub_batches = Vec::new();
        let mut id_only = |meta: &SubBatchMeta| {
            let header = SubBatchHeader { id: id.filter(|_| meta.has_id), read_limit: None };
            SubBatchMeta::encode(meta.group, header, [], &mut sub_batches)
        };
        let (own, home_partition) = (id_only(&self.own), self.home_partition);
        let away = self.away.iter().filter(|meta| meta.has_id).map(id_only).collect();
        let (read_bytes_max, bytes) =
            (SubBatchHeader::default().read_bytes_max(), sub_batches.len());
        Self {
            sub_batches: sub_batches.into(),
            home_partition,
            own,
            away,
            id,
            refusal: None,
            has_reads: false,
            read_bytes_max,
            bytes,
        }
    }

    /// A plan that logs nothing, and asks the Raft group of this plan's request ID for its outcome.
    /// If there is none, the caller gets `refusal`. Returns `None` if the plan has no ID.
    pub fn refused(&self, refusal: NotAttempted) -> Option<Self> {
        let id_at = self.away.iter().chain([&self.own]).find(|meta| meta.has_id)?.group;
        Some(Self::outcome_or(refusal, self.id?, id_at, self.home(), self.home_partition))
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
        let (header, mut sub_batches) = (SubBatchHeader::default(), Vec::new());
        let own = SubBatchMeta::encode(home, header, [], &mut sub_batches);
        Self {
            sub_batches: sub_batches.into(),
            home_partition,
            away: smallvec::smallvec![SubBatchMeta { group: id_at, ..own.clone() }],
            own,
            id: Some(id),
            refusal: Some(refusal.into()),
            has_reads: false,
            read_bytes_max: header.read_bytes_max(),
            bytes: PART_BYTES,
        }
    }

    /// A plan for a group coordinator's own batch, on the [`GroupTable`]s of one Raft group. It is
    /// never resent, so it needs no request ID. It counts as adding nothing, because groups have
    /// their own limits, and must keep working when memory or disk is short.
    pub fn of_groups(home: RaftGroupId, home_partition: PartitionId, batch: &Batch) -> Self {
        let mut tables = BTreeMap::from(GroupTable::ALL.map(|table| (table.name(), table.id())));
        tables.insert(TransactionTable::TOKENS, TransactionTable::Tokens.id());
        // The groups' keys are stored as they are given, as in an offset commit.
        let none = Qualified::new();
        let (catalog, mut parts) = (Catalog { tables, ..Catalog::new(1) }, Parts::new());
        locate_parts(&catalog, batch, &none, &mut parts).expect("it names only the groups' tables");
        let (header, mut sub_batches) =
            (SubBatchHeader { id: None, read_limit: Some(u32::MAX) }, Vec::new());
        let own = SubBatchMeta::encode(
            home,
            header,
            parts.iter().map(|(_, part)| part),
            &mut sub_batches,
        );
        let own = SubBatchMeta { adds: false, ..own };
        let (read_bytes_max, bytes) = (header.read_bytes_max(), sub_batches.len());
        Self {
            sub_batches: sub_batches.into(),
            home_partition,
            own,
            away: SmallVec::new(),
            id: None,
            refusal: None,
            has_reads: true,
            read_bytes_max,
            bytes,
        }
    }

    /// What it counts for in admission control.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Also counts the values that it would now read at its home, whose state this is.
    pub fn count_own_reads(&mut self, home: &RaftGroupState) {
        // A group's coordinator has limits of its own.
        if self.has_reads && self.read_bytes_max <= limits::READ_BYTES {
            let bytes = home.bytes_to_read(&self.sub_batch(&self.own)).unwrap_or(0);
            // This may not make a valid batch too large to run.
            self.bytes += bytes.min(BATCH_BYTES_MAX.saturating_sub(self.bytes));
        }
    }

    /// A table or stream that it uses, and whose drop is in this Raft group's log.
    pub fn first_dropped(&self, state: &RaftGroupState) -> Option<Collection> {
        let mut all = self.away.iter().chain([&self.own]);
        all.find_map(|it| state.dropped_part_of(&self.sub_batch(it)))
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
            self.sub_batch(meta).grown_streams().find_map(|it| find(meta.group, it))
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

    pub(crate) fn sub_batch(&self, meta: &SubBatchMeta) -> SubBatch {
        SubBatch::encoded(&self.sub_batches, meta.at.start as usize..meta.at.end as usize)
    }
}

impl Split {
    /// Encodes one sub-batch for each Raft group into `sub_batches`.
    pub fn encode(self, parts: &mut Parts, mut sub_batches: Vec<u8>) -> BatchPlan {
        let Self { home, home_partition, id_at, header, adds, bytes } = self;
        let mut groups = SmallVec::<[_; 8]>::from_iter(parts.iter().map(|(at, _)| *at));
        groups.extend(id_at.into_iter().chain([home]));
        groups.sort_unstable();
        groups.dedup();
        // The sort is stable, because a sub-batch's parts must keep the batch's order.
        parts.sort_by_key(|(at, _)| *at);
        let (mut remaining, mut own, mut away) = (&parts[..], None, SmallVec::new());
        for group in groups {
            let parts;
            (parts, remaining) =
                remaining.split_at(remaining.partition_point(|(at, _)| *at == group));
            let id = header.id.filter(|_| id_at == Some(group));
            let (header, parts) = (SubBatchHeader { id, ..header }, parts.iter().map(|it| &it.1));
            let meta = SubBatchMeta::encode_with(group, header, parts, adds, &mut sub_batches);
            if group == home {
                own = Some(meta);
            } else {
                away.push(meta);
            }
        }
        BatchPlan {
            sub_batches: sub_batches.into(),
            home_partition,
            own: own.expect("home has a sub-batch"),
            away,
            id: header.id,
            refusal: None,
            has_reads: false,
            read_bytes_max: header.read_bytes_max(),
            bytes,
        }
    }
}

impl SubBatchMeta {
    fn encode<'a>(
        group: RaftGroupId,
        header: SubBatchHeader,
        parts: impl IntoIterator<Item = &'a (u32, BatchPart<'a>)> + Clone,
        sub_batches: &mut Vec<u8>,
    ) -> Self {
        Self::encode_with(group, header, parts, AddLocking::Shared, sub_batches)
    }

    fn encode_with<'a>(
        group: RaftGroupId,
        header: SubBatchHeader,
        parts: impl IntoIterator<Item = &'a (u32, BatchPart<'a>)> + Clone,
        locking: AddLocking,
        sub_batches: &mut Vec<u8>,
    ) -> Self {
        let has =
            |what: fn(&BatchPart<'a>) -> bool| parts.clone().into_iter().any(|it| what(&it.1));
        let (has_id, has_events, adds) =
            (header.id.is_some(), has(BatchPart::is_event), has(BatchPart::adds));
        let mut writer = kore_partition::SubBatchWriter::new(&header, locking, sub_batches);
        parts.into_iter().for_each(|(number, part)| writer.push(*number, part));
        let at = writer.finish();
        Self { group, at: at.start as u32..at.end as u32, has_id, has_events, adds }
    }
}

impl OffsetCommitParts {
    fn all(catalog: &Catalog, batch: &Batch) -> Result<Vec<Self>, Invalid> {
        let mut all = Vec::new();
        for commit in &batch.offset_commits {
            let stream = catalog.stream(&commit.stream)?;
            let group = catalog.layout().group_of(catalog.partition_of_group(&commit.group));
            for &partition_commit in &commit.partitions {
                catalog.cluster_partition(stream, partition_commit.partition)?;
                let key = GroupTable::key(&commit.group, stream.id, partition_commit.partition);
                let owner = GroupTable::owner(&commit.member, partition_commit.generation);
                all.push(Self { group, key, owner, partition_commit });
            }
        }
        Ok(all)
    }

    fn add<'a>(&'a self, number: u32, parts: &mut Parts<'a>) {
        let row = |table: GroupTable| KeyRef { table: table.id(), bytes: &self.key };
        let owner = BatchPart::CheckOwner(row(GroupTable::Owners), &self.owner);
        let partition_commit = BatchPart::CommitOffset(
            row(GroupTable::Offsets),
            self.partition_commit.expected,
            self.partition_commit.offset,
        );
        parts.extend([owner, partition_commit].map(|part| (self.group, (number, part))));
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

/// Resolves the names in the batch's parts, and finds each part's Raft group.
fn locate_parts<'a>(
    catalog: &Catalog,
    batch: &'a Batch,
    qualified: &'a Qualified,
    parts: &mut Parts<'a>,
) -> Result<(), Invalid> {
    let layout = catalog.layout();
    let locate = |key: &'a Key| -> Result<_, Invalid> {
        let bytes = qualified.get(key).unwrap_or(&key.bytes);
        let group = layout.group_of(catalog.partition_of_row(key));
        Ok((group, KeyRef { table: catalog.table(&key.table)?, bytes }))
    };
    for (number, condition) in (0..).zip(&batch.conditions) {
        let (group, part) = match condition {
            Condition::Key { key, expect } => {
                let (group, row) = locate(key)?;
                (group, BatchPart::Expect(row, expect.into()))
            }
            Condition::NextOffset { stream, partition, offset } => {
                let stream = writable_stream(catalog, stream)?;
                let log = catalog.event_log(stream, *partition)?;
                (layout.group_of(log.partition), BatchPart::next_offset(log, *offset, layout))
            }
        };
        parts.push((group, (number, part)));
    }
    for (number, key) in (0..).zip(&batch.reads) {
        let (group, row) = locate(key)?;
        parts.push((group, (number, BatchPart::Read(row))));
    }
    for (number, write) in (0..).zip(&batch.writes) {
        let (group, row) = locate(&write.key)?;
        parts.push((group, (number, BatchPart::Write(row, (&write.mutation).into()))));
    }
    for (number, append) in (0..).zip(&batch.events) {
        let stream = writable_stream(catalog, &append.stream)?;
        let partition = stream.partition_of(append);
        let log = catalog.event_log(stream, partition)?;
        let event = BatchPart::event(log, partition, (&append.event).into(), layout);
        parts.push((layout.group_of(log.partition), (number, event)));
    }
    if let Some(append) = &batch.bundle {
        let log = catalog.event_log(writable_stream(catalog, &append.stream)?, append.partition)?;
        let part = (batch.events.len() as u32, BatchPart::bundle(log, append, layout));
        parts.push((layout.group_of(log.partition), part));
    }
    Ok(())
}

/// Finds a stream that a batch may append to, or hold at an offset. A change stream is neither: it
/// must have only its table's changes, and those take no lock on it.
pub(crate) fn writable_stream<'a>(
    catalog: &'a Catalog,
    name: &Name,
) -> Result<&'a StreamInfo, Invalid> {
    let stream = catalog.stream(name)?;
    if stream.id.changed_table().is_some() {
        return Err(Invalid::Malformed(format!("`{name}` is a change stream, and is read-only")));
    }
    Ok(stream)
}

/// Computes the request ID's digest and the batch's fingerprint. Leaves `scratch` empty.
fn request_id_part(
    catalog: &Catalog,
    id: &RequestId,
    batch: &Batch,
    scratch: &mut Vec<u8>,
) -> RequestIdPart {
    // The fingerprint leaves out the ID and the home, which do not change what the batch does.
    let body =
        (&batch.conditions, &batch.reads, &batch.writes, &batch.events, &batch.offset_commits);
    let body = match &batch.writes[..] {
        // For a Kafka producer, hash only the head of its row. That has a digest of the events,
        // without the fields that a retry may change.
        [row] if row.key.table == PRODUCERS => {
            let mut head = row.clone();
            if let kore_model::Mutation::Put { value, .. } = &mut head.mutation {
                value.truncate(kore_model::PRODUCER_ROW_HEAD_BYTES);
            }
            postcard::to_io(&head, scratch)
        }
        _ => postcard::to_io(&body, scratch),
    };
    let body = body.expect("memory has no limit");
    // The highest fingerprint is that of a cancellation.
    let fingerprint = xxh3_64(body).min(u64::MAX - 1).to_le_bytes();
    body.clear();
    RequestIdPart::new(catalog, id, fingerprint)
}
