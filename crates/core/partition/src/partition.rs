//! The state of a Raft group, and its accessors.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use kore_model::transaction::{TransactionTable, stream_of_row};
use kore_model::{
    EndOffsets, Event, EventLogId, FinalOutcome, Layout, LogIndex, Offset, PartitionId,
    RaftGroupId, Reservations, Row, StreamId, TableId, Term, Timestamp,
};
use kore_time::{DeletionDelays, Starts};

use crate::changes::PendingChanges;
use crate::event_ages::EventAging;
use crate::intent::IntentState;
use crate::intent_ring::Intents;
use crate::locks::Lock;
use crate::output::{Outputs, Spares};
use crate::record_ring::Records;
use crate::request_ids::{RequestIds, pack};
use crate::snapshots::Snapshots;
use crate::table::{DroppedOrders, RowRef, Table, Tables};
use crate::tears::TearDetector;
use crate::tier::is_about_events;
use crate::time::Timeline;
use crate::unload::LoadedSize;
use crate::{
    ApplyOutput, ApplyPosition, Attempt, BatchPart, ChangeRef, Collection, Duplicate, EpochStart,
    KeyRef, RequestIdPart, SubBatch, TimeBounds, TxnRecord, Vote, rare,
};

/// The replicated state of one Raft group, with the data of all its partitions. It changes only by applying committed entries.
#[derive(Clone, Debug, Hash)]
pub struct RaftGroupState {
    pub(crate) id: RaftGroupId,
    pub(crate) layout: Layout,
    /// The index and term of the entry being applied, or of the last one.
    pub(crate) index: LogIndex,
    pub(crate) term: Term,
    /// That entry's time bounds, except that `earliest` decreases only by a leap.
    pub(crate) time_bounds: TimeBounds,
    pub(crate) timeline: Option<Timeline>,
    pub(crate) starts: Option<Starts>,
    pub(crate) delays: DeletionDelays,
    /// The last position given out, to an intent or as a row's version.
    pub(crate) position: ApplyPosition,
    pub(crate) tables: Tables,
    pub(crate) next_offsets: EndOffsets,
    pub(crate) event_aging: EventAging,
    pub(crate) dropped: BTreeSet<Collection>,
    pub(crate) reservations: Reservations,
    pub(crate) fenced_for: Vec<kore_model::PromotionId>,
    /// It is set by the first Fence. The entries of earlier releases met a fence that stopped reads too.
    pub(crate) fence_passes_reads: bool,
    pub(crate) request_ids: RequestIds,
    pub(crate) intents: Intents,
    /// The queued intents that the current command may have unblocked.
    pub(crate) wake_candidates: BTreeSet<Attempt>,
    pub(crate) records: Records,
    /// See [`Self::membership`].
    pub(crate) membership: Vec<u8>,
    /// See [`Self::term_history`].
    pub(crate) term_history: Vec<u8>,
    pub(crate) epoch_starts: Vec<EpochStart>,
    /// See [`Self::former_history`].
    pub(crate) former_history: Vec<u8>,
    pub(crate) changes: PendingChanges,
    pub(crate) spares: Spares,
    pub(crate) dropped_orders: DroppedOrders,
    pub(crate) tears: TearDetector,
    pub(crate) snapshots: Snapshots,
    pub(crate) segments: crate::CheckpointSegments,
    /// See [`Self::unload`].
    pub(crate) unloaded: Option<LoadedSize>,
}

/// Counts of what a Raft group holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RaftGroupStats {
    /// The size of the rows and request IDs, which is about that of a full checkpoint.
    pub bytes: usize,
    pub keys: usize,
    pub request_ids: usize,
    pub intents: usize,
    /// When the oldest intent was made.
    pub oldest_intent: Option<Timestamp>,
    pub records: usize,
    /// The batches that this replica has found to be torn by an old disk, since it was loaded.
    pub torn_batches: usize,
}

impl RaftGroupState {
    /// An empty Raft group that remembers generated request IDs for `id_window`.
    pub fn new(id: RaftGroupId, layout: Layout, id_window: Duration) -> Self {
        Self {
            id,
            layout,
            index: LogIndex(0),
            term: Term(0),
            time_bounds: TimeBounds::default(),
            timeline: None,
            starts: None,
            delays: DeletionDelays::default(),
            position: ApplyPosition::default(),
            tables: Tables::default(),
            next_offsets: BTreeMap::new(),
            event_aging: EventAging::default(),
            dropped: BTreeSet::new(),
            reservations: Reservations::default(),
            fenced_for: Vec::new(),
            fence_passes_reads: false,
            request_ids: RequestIds::new(id_window),
            intents: Intents::default(),
            wake_candidates: BTreeSet::new(),
            records: Records::default(),
            membership: Vec::new(),
            term_history: Vec::new(),
            epoch_starts: Vec::new(),
            former_history: Vec::new(),
            changes: PendingChanges::default(),
            spares: Spares::default(),
            dropped_orders: DroppedOrders::default(),
            tears: TearDetector::new(layout),
            snapshots: Snapshots::default(),
            segments: Default::default(),
            unloaded: None,
        }
    }

    pub fn id(&self) -> RaftGroupId {
        self.id
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The group's partitions, in order.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> + use<> {
        self.layout.partitions_of(self.id)
    }

    /// The index of the last entry applied.
    pub fn index(&self) -> LogIndex {
        self.index
    }

    /// The term of the last entry applied.
    pub fn term(&self) -> Term {
        self.term
    }

    /// The last log entry that changed the Raft group's membership, or no bytes. The state does
    /// not interpret it. It is kept so that a replica can restart from a checkpoint alone.
    pub fn membership(&self) -> &[u8] {
        &self.membership
    }

    pub fn set_membership(&mut self, entry: &[u8]) {
        self.membership = entry.into();
    }

    /// Where the log's earlier terms ended, or no bytes. Like the membership, it is kept only for a
    /// replica that must restart from a checkpoint alone.
    pub fn term_history(&self) -> &[u8] {
        &self.term_history
    }

    pub fn set_term_history(&mut self, history: Vec<u8>) {
        self.term_history = history;
    }

    /// The last position given out. Every later intent gets a higher one.
    pub fn position(&self) -> ApplyPosition {
        self.position
    }

    pub fn record(&self, attempt: Attempt) -> Option<&TxnRecord> {
        self.records.get(attempt)
    }

    /// The attempts that have transaction records, in order.
    pub fn recorded(&self) -> impl Iterator<Item = Attempt> {
        self.records.iter().map(|(attempt, _)| attempt)
    }

    pub fn next_offsets(&self) -> &EndOffsets {
        &self.next_offsets
    }

    /// Why a batch with this request ID must not run, if there is a reason. The answer stays true,
    /// so even a stale replica may give it. A chosen ID with new dates has none until it is logged.
    pub fn duplicate(&self, id: &RequestIdPart) -> Option<Duplicate> {
        self.stored_duplicate(id).filter(|duplicate| {
            self.is_settled(id, duplicate) && self.request_ids.lasts(id, duplicate)
        })
    }

    /// Like [`Self::duplicate`], but it may say "too old" of a batch that can still commit.
    #[inline(always)]
    pub(crate) fn stored_duplicate(&self, id: &RequestIdPart) -> Option<Duplicate> {
        self.request_ids.duplicate(id, self.time(), self.highest_time())
    }

    /// Like [`Self::stored_duplicate`], for the ID of a command that is being applied.
    #[inline(always)]
    pub(crate) fn judge_id(&mut self, id: &RequestIdPart) -> Option<Duplicate> {
        self.request_ids.judge(id, self.time(), self.highest_time())
    }

    /// Whether a caller may be told this. "Too old" says that the batch will not commit now, which
    /// is not known while a copy that voted in time holds the ID's lock.
    pub(crate) fn is_settled(&self, id: &RequestIdPart, duplicate: &Duplicate) -> bool {
        !matches!(duplicate, Duplicate::TooOld | Duplicate::KeepUnstated) || !self.is_deciding(id)
    }

    pub(crate) fn remember(&mut self, id: &RequestIdPart, outcome: &FinalOutcome) {
        self.note_start();
        self.request_ids.remember(id, &pack(outcome), self.time_bounds);
    }

    /// Whether a batch has voted under this request ID, and its outcome is not stored yet.
    pub fn is_deciding(&self, id: &RequestIdPart) -> bool {
        let mut states = self.intents.holders(Lock::of_id(*id).target).map(|(it, _)| &it.state);
        states.any(|it| matches!(it, IntentState::Voted(_) | IntentState::Applied(_)))
    }

    /// The tables and streams that hold something here.
    pub fn collections(&self) -> impl Iterator<Item = Collection> {
        let tables = self.tables.keys().copied().map(Collection::Table);
        tables.chain(self.next_offsets.keys().map(|log| log.stream).dedup().map(Collection::Stream))
    }

    /// How many tables and event logs it holds, and how many tables and streams it has dropped.
    pub fn name_counts(&self) -> [usize; 3] {
        [self.tables.len(), self.next_offsets.len(), self.dropped.len()]
    }

    /// Names the last torn batch that this replica has found since it was loaded.
    pub fn latest_tear(&self) -> Option<u64> {
        self.tears.latest
    }

    /// Whether the log has had a [`crate::RaftGroupCommand::Drop`] for it, so that no later batch can use it.
    pub fn has_dropped(&self, collection: Collection) -> bool {
        self.dropped.contains(&collection)
    }

    #[inline]
    pub fn has_any_dropped(&self) -> bool {
        !self.dropped.is_empty()
    }

    /// Something that the sub-batch, which may be for any Raft group, uses and this one has
    /// dropped.
    pub fn dropped_part_of(&self, sub_batch: &crate::SubBatchRef) -> Option<Collection> {
        if self.dropped.is_empty() {
            return None;
        }
        let mut parts = sub_batch.parts();
        parts.find_map(|(_, part)| match part {
            BatchPart::Write(row, ChangeRef::Put { .. })
                if row.table == TransactionTable::Staged.id() =>
            {
                self.dropped_stream_of(row).map(Collection::Stream)
            }
            _ => Some(part.collection()).filter(|&it| self.has_dropped(it)),
        })
    }

    /// The stream that one of Kore's own rows is for, if it has been dropped.
    pub(crate) fn dropped_stream_of(&self, row: KeyRef) -> Option<StreamId> {
        stream_of_row(row.table, row.bytes).filter(|&it| self.has_dropped(Collection::Stream(it)))
    }

    /// A dropped stream in which the sub-batch reads or puts a group's committed offset or owner.
    pub fn dropped_stream_of_offsets(&self, sub_batch: &SubBatch) -> Option<StreamId> {
        if self.dropped.is_empty() {
            return None;
        }
        sub_batch.open().parts().find_map(|(_, part)| match part {
            BatchPart::Read(row) | BatchPart::Write(row, ChangeRef::Put { .. }) => {
                self.dropped_stream_of(row)
            }
            _ => None,
        })
    }

    /// Whether a batch that uses it has this Raft group's vote, and so may commit even after its
    /// drop.
    pub fn has_vote_on(&self, collection: Collection) -> bool {
        self.intents.values().any(|intent| {
            matches!(intent.state, IntentState::Voted(Vote::Yes { .. }))
                && intent.sub_batch.open().parts().any(|(_, part)| part.collection() == collection)
        })
    }

    /// The size of the rows and request IDs, which is about that of a full checkpoint.
    pub fn bytes(&self) -> usize {
        if let Some(size) = self.unloaded {
            return size.bytes;
        }
        self.tables.totals().bytes + self.request_ids.bytes()
    }

    /// The part of [`Self::bytes`] that is request IDs and their outcomes.
    pub fn request_id_bytes(&self) -> usize {
        self.request_ids.bytes()
    }

    /// About how much memory the state takes.
    pub fn memory_bytes(&self) -> usize {
        if let Some(size) = self.unloaded {
            return size.memory_bytes;
        }
        let items = self.tables.totals().rows + self.request_ids.len();
        kore_model::limits::memory_bytes(self.bytes() as u64, items as u64) as usize
    }

    /// Call it at each tick, so that the sizes take no time however many tables have ever been written.
    pub fn count_tables(&mut self) {
        self.tables.count();
    }

    /// The size of each table's rows.
    pub fn table_bytes(&self) -> Vec<(TableId, u64)> {
        self.tables.iter().map(|(&id, table)| (id, table.bytes() as u64)).collect()
    }

    pub fn stats(&self) -> RaftGroupStats {
        RaftGroupStats {
            bytes: self.bytes(),
            keys: self
                .tables
                .iter()
                .filter(|it| !is_about_events(*it.0))
                .map(|it| it.1.len())
                .sum(),
            request_ids: self.request_ids.len(),
            intents: self.intents.len(),
            oldest_intent: self.intents.values().map(|intent| intent.since).min(),
            records: self.records.len(),
            torn_batches: self.tears.count,
        }
    }

    #[inline(always)]
    pub(crate) fn next_position(&mut self) -> ApplyPosition {
        self.position.0 += 1;
        self.position
    }

    #[inline]
    pub(crate) fn row(&self, key: KeyRef) -> Option<RowRef<'_>> {
        self.tables.get(&key.table)?.get(key.bytes)
    }

    pub(crate) fn read(&self, key: KeyRef) -> Option<Row> {
        self.tables.get(&key.table)?.read(key.bytes)
    }

    /// The table's rows. It is created if the group has never had any.
    #[inline(always)]
    pub(crate) fn table_mut(&mut self, table: TableId) -> &mut Table {
        self.tables.get_or_create(table, self.layout)
    }

    pub fn next_offset(&self, log: EventLogId) -> Offset {
        self.next_offsets.get(&log).copied().unwrap_or_default()
    }

    #[inline(always)]
    pub(crate) fn publish(&mut self, log: EventLogId, event: Event, out: &mut Outputs) -> Offset {
        let (offset, time) = self.take_offsets(log, 1);
        out.push(ApplyOutput::Published { log, offset, time, event });
        offset
    }

    pub(crate) fn publish_bundle(
        &mut self,
        log: EventLogId,
        bundle: kore_model::Bundle,
        out: &mut Outputs,
    ) -> Offset {
        let (first, time) = self.take_offsets(log, bundle.count.into());
        out.push(ApplyOutput::PublishedBundle { log, first, time, bundle: bundle.into() });
        first
    }

    /// Returns the first offset for so many events, and their commit time.
    #[inline]
    fn take_offsets(&mut self, log: EventLogId, count: u64) -> (Offset, Timestamp) {
        self.note_start();
        let time = self.highest_time();
        self.event_aging.on_event(time);
        let next = match self.next_offsets.get_mut(&log) {
            Some(next) => next,
            None => self.next_offsets.entry(log).or_default(),
        };
        (std::mem::replace(next, Offset(next.0 + count)), time)
    }

    /// Refuses new batches on the table or stream. Frees it too, unless an intent still needs it:
    /// the leader then proposes the drop again later.
    pub(crate) fn drop_collection(&mut self, collection: Collection, out: &mut Outputs) {
        self.dropped.insert(collection);
        let mut sub_batches = self.intents.values().map(|intent| intent.sub_batch.open());
        if sub_batches
            .any(|sub_batch| sub_batch.parts().any(|(_, part)| part.collection() == collection))
        {
            rare!("a drop waited for intents");
            return;
        }
        drop(sub_batches);
        match collection {
            Collection::Table(table) => {
                if let Some(table) = self.tables.remove(&table) {
                    self.dropped_orders.add(table);
                }
            }
            Collection::Stream(stream) => {
                for log in self.partitions().map(|partition| EventLogId { stream, partition }) {
                    self.next_offsets.remove(&log);
                    self.forget_start_offset(log);
                    self.forget_gaps(log);
                    self.forget_objects(log);
                    self.forget_sizes(log);
                    out.push(ApplyOutput::Unpublished { log });
                }
            }
        }
    }
}
