//! Incremental checkpoints, written while the Raft group goes on applying entries.
//!
//! Dirty rows and request IDs are written one slice at a time. One that changes again is written
//! again, and the later copy wins. The slice that leaves nothing dirty also takes the rest of the
//! state, which is small, and ends with a [`CheckpointEnd`]. The blocks up to that item hold
//! exactly the state at one log index.
//!
//! The next checkpoint appends only what has changed since. So the state is never copied in memory,
//! and the group never pauses for longer than one slice. See `journal/checkpoints.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;
use std::mem::take;
use std::time::Duration;

use kore_model::{
    EndOffsets, EventLogId, Layout, LogIndex, Offset, RaftGroupId, Reservations, StreamId, TableId,
    Term, Timestamp,
};
use kore_time::{DeletionDelays, Starts};
use serde::{Deserialize, Serialize};

use crate::checkpoint_segments::{BlockSizes, SegmentId};
use crate::codec::{Codec, Reader};
use crate::entry::MALFORMED;
use crate::event_ages::EventAging;
use crate::intent::Intent;
use crate::intent_ring::Intents;
use crate::locks::{Lock, LockMode, LockTarget};
use crate::record_ring::Records;
use crate::request_ids::{FirstSends, ForgottenIds, IdRule, OutcomeRun, RequestIdDelta};
use crate::table::{Expiry, RowRef, RowRun, Table, TableDelta};
use crate::time::Timeline;
use crate::{
    ApplyPosition, Attempt, Collection, CommitTime, EpochStart, RaftGroupState, TimeBounds,
    TxnRecord,
};

/// A block is closed at this size, so only a large item makes it outgrow its capacity.
const BLOCK_BYTES: usize = BLOCK_CAPACITY - (4 << 10);
/// A block's initial capacity. It is small enough for the allocator to reuse for other things.
const BLOCK_CAPACITY: usize = 64 << 10;
/// The length of a run of rows is padded to a varint of this size, so that it can grow in place.
const RUN_LENGTH_BYTES: usize = 4;

/// One item of a block. The order of the variants is part of the format on disk.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Item<'a> {
    /// It is now written as a part of [`Self::Rows`].
    Row(TableId, #[serde(borrow)] RowRef<'a>),
    /// The row with this key has been deleted.
    Tombstone(TableId, #[serde(with = "serde_bytes")] &'a [u8]),
    RequestId(RequestIdDelta<'a>),
    Intent(Attempt, Intent),
    /// One entry of a lock's queue. They are written in the queue's order.
    Lock(LockTarget, Attempt, LockMode),
    TxnRecord(Attempt, TxnRecord),
    End(CheckpointEnd),
    /// Every row with this expiry or an earlier one has been deleted.
    Expired(TableId, Expiry),
    Membership(#[serde(with = "serde_bytes")] &'a [u8]),
    Timeline(Timeline),
    TermHistory(#[serde(with = "serde_bytes")] &'a [u8]),
    /// What [`Self::EpochStarts`] was while each group had one partition. It is only read.
    FirstPartitionEpochStarts(Vec<((Term, LogIndex), BTreeMap<StreamId, Offset>)>),
    FormerHistory(#[serde(with = "serde_bytes")] &'a [u8]),
    Reservations(Reservations),
    /// An operator has given up the chosen IDs that had more than this left.
    IdsGivenUp(Duration),
    EventAging(EventAging),
    Starts(Starts),
    Delays(DeletionDelays),
    /// It goes only with a term history.
    EpochStarts(Vec<EpochStart>),
    /// The next offsets of all partitions but the first, whose own are in the [`CheckpointEnd`].
    NextOffsets(EndOffsets),
    Fenced(kore_model::PromotionId),
    FencePassesReads,
    /// It follows the attempt's intent.
    TtlStart(Attempt, Timestamp),
    /// It follows the attempt's record.
    CommitTime(Attempt, CommitTime),
    /// It follows [`Self::EventAging`].
    EarlyDates(kore_model::EarlyDates),
    FirstSends(FirstSends),
    /// The first item of a segment.
    Segment(SegmentId),
    /// It ends a promotion. The checkpoints before this index lack what the dropped segments had.
    ExactFrom(LogIndex),
    /// A [`RowRun`].
    Rows(TableId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A [packed](OutcomeRun::pack) run of request IDs.
    Outcomes(#[serde(with = "serde_bytes")] &'a [u8]),
    /// It takes the place of [`Self::IdsGivenUp`] and [`Self::FirstSends`].
    ForgottenIds(ForgottenIds),
}

/// The block as cluster version 2 would have written it, for tests of the code that reads those.
#[doc(hidden)]
pub fn without_term_history(mut block: &[u8]) -> Vec<u8> {
    let mut kept = Vec::new();
    while let Ok((item, rest)) = postcard::take_from_bytes(block) {
        if !matches!(item, Item::TermHistory(_) | Item::EpochStarts(_) | Item::FormerHistory(_)) {
            kept.extend(&block[..block.len() - rest.len()]);
        }
        block = rest;
    }
    kept
}

/// What each item of the block is, and its size, for the meter of bytes.
#[doc(hidden)]
pub fn item_sizes(mut block: &[u8]) -> impl Iterator<Item = (&'static str, usize)> {
    std::iter::from_fn(move || {
        let (len, item);
        (len, (item, block)) = (block.len(), postcard::take_from_bytes(block).ok()?);
        let kind = match item {
            Item::Row(..) | Item::Rows(..) => "rows",
            Item::Tombstone(..) | Item::Expired(..) => "tombstones",
            Item::RequestId(_) | Item::Outcomes(_) => "request IDs",
            Item::Intent(..) | Item::Lock(..) | Item::TtlStart(..) => "intents",
            Item::TxnRecord(..) | Item::CommitTime(..) => "records",
            _ => "other",
        };
        Some((kind, len - block.len()))
    })
}

/// The last item of a checkpoint: its log position, and the state that is too small to track as
/// dirty.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointEnd {
    index: LogIndex,
    term: Term,
    time_bounds: TimeBounds,
    position: ApplyPosition,
    tables: BTreeSet<TableId>,
    /// Those of the group's first partition.
    next_offsets: BTreeMap<StreamId, Offset>,
    dropped: BTreeSet<Collection>,
}

/// The blocks that one call of [`RaftGroupState::checkpoint_slice`] produced.
#[derive(Debug, Default)]
pub struct CheckpointSlice {
    pub blocks: Vec<Vec<u8>>,
    /// Whether these blocks complete a checkpoint.
    pub is_complete: bool,
    /// Their size.
    pub bytes: usize,
    /// What they would take if rows and request IDs were not in runs.
    plain_bytes: usize,
    /// The run that ends the last block: its table, and where its bytes begin.
    run: Option<(TableId, usize, RowRun)>,
}

/// Rebuilds a Raft group from the blocks of its checkpoints.
#[derive(Debug)]
pub struct CheckpointLoader {
    state: RaftGroupState,
    /// Each checkpoint has all the intents, locks and records. They replace the Raft group's when
    /// its end is loaded.
    intents: Intents,
    records: Records,
    next_offsets: EndOffsets,
    reservations: Reservations,
    fenced_for: Vec<kore_model::PromotionId>,
    fence_passes_reads: bool,
    delays: DeletionDelays,
    former_history: Vec<u8>,
    /// See [`Item::ExactFrom`].
    exact_from: LogIndex,
    is_complete: bool,
}

impl<'a> Item<'a> {
    pub(crate) fn of_table(id: TableId, change: TableDelta<'a>) -> Self {
        match change {
            TableDelta::Expired(last) => Self::Expired(id, last),
            TableDelta::Tombstone(key) => Self::Tombstone(id, key),
            TableDelta::Row(row) => Self::Row(id, row),
        }
    }

    /// The size of a row or of request IDs, with nothing left out.
    #[inline(always)]
    fn plain_len(&self) -> Option<usize> {
        match self {
            Self::Row(_, row) => Some(2 + row.sized().len()),
            Self::RequestId(RequestIdDelta::Outcomes(run)) => Some(run.plain_len()),
            _ => None,
        }
    }
}

impl CheckpointSlice {
    /// Appends the item, and returns how much of its budget the slice has used. Rows count in full, because
    /// the time to write or load one does not shrink with it.
    #[inline(always)]
    pub(crate) fn push(&mut self, item: &Item) -> usize {
        if self.blocks.last().is_none_or(|block| block.len() >= BLOCK_BYTES) {
            self.blocks.push(Vec::with_capacity(BLOCK_CAPACITY));
            self.run = None;
        }
        let block = self.blocks.last_mut().expect("there is a block with room");
        let before = block.len();
        self.run.take_if(|run| !matches!(item, Item::Row(table, _) if *table == run.0));
        if let &Item::Row(table, row) = item {
            let (_, start, run) = self.run.get_or_insert_with(|| {
                Item::Rows(table, &[]).write(block);
                block.resize(block.len() - 1 + RUN_LENGTH_BYTES, 0);
                (table, block.len(), RowRun::default())
            });
            run.write(row, block);
            let len = padded_varint(block.len() - *start);
            block[*start - RUN_LENGTH_BYTES..*start].copy_from_slice(&len);
        } else if let Item::RequestId(RequestIdDelta::Outcomes(run)) = item {
            Item::Outcomes(&run.pack()).write(block);
        } else {
            item.write(block);
        }
        self.bytes += block.len() - before;
        self.plain_bytes += item.plain_len().unwrap_or(block.len() - before);
        self.bytes.max(self.plain_bytes)
    }

    pub(crate) fn sizes(&self) -> BlockSizes {
        BlockSizes { stored: self.bytes, plain: self.plain_bytes }
    }
}

fn padded_varint(number: usize) -> [u8; RUN_LENGTH_BYTES] {
    assert!(number < 1 << (7 * RUN_LENGTH_BYTES), "a row is far smaller than that");
    let more = |nth| if nth + 1 < RUN_LENGTH_BYTES { 0x80 } else { 0 };
    std::array::from_fn(|nth| (number >> (7 * nth)) as u8 | more(nth))
}

impl RaftGroupState {
    /// Marks everything as dirty, so that the next checkpoint needs no earlier blocks.
    pub fn start_full_checkpoint(&mut self) {
        self.tables.values_mut().for_each(Table::mark_all_dirty);
        self.request_ids.mark_all_dirty();
        self.segments = Default::default();
    }

    /// The number of changes that must be written before the checkpoint can end.
    pub fn dirty_count(&self) -> usize {
        self.tables.totals().dirty + self.request_ids.dirty_count()
    }

    /// Writes the next slice, of about `budget` bytes. Call it only between entries.
    pub fn checkpoint_slice(&mut self, budget: usize) -> CheckpointSlice {
        let (mut slice, is_last) = self.unfinished_slice(budget);
        if is_last {
            let before = slice.bytes;
            self.push_end(&mut slice);
            let added = slice.bytes - before;
            self.segments.add_bytes(BlockSizes { stored: added, plain: added });
        }
        slice
    }

    /// Like [`Self::checkpoint_slice`], but it never ends the checkpoint. It says whether it could have.
    pub fn unfinished_slice(&mut self, budget: usize) -> (CheckpointSlice, bool) {
        let (mut slice, head) = (CheckpointSlice::default(), self.segments.head());
        if let Some(id) = self.segments.unopened() {
            slice.push(&Item::Segment(id));
        }
        let is_last =
            self.tables.select_mut(.., |it| it.dirty_count() > 0).all(|(&id, table)| {
                table.save(head, |change| slice.push(&Item::of_table(id, change)) < budget)
            }) && self.request_ids.save(head, |it| slice.push(&Item::RequestId(it)) < budget);
        self.segments.add_bytes(slice.sizes());
        (slice, is_last)
    }

    /// The blocks that would complete a checkpoint now. Nothing is marked as saved, so the
    /// Raft group's own checkpoints go on as if this had not been called.
    pub fn unsaved_blocks(&self) -> Vec<Vec<u8>> {
        let mut slice = CheckpointSlice::default();
        for (&id, table) in self.tables.iter() {
            table.unsaved().for_each(|change| _ = slice.push(&Item::of_table(id, change)));
        }
        self.request_ids.unsaved().for_each(|change| _ = slice.push(&Item::RequestId(change)));
        self.push_end(&mut slice);
        slice.blocks
    }

    fn push_end(&self, slice: &mut CheckpointSlice) {
        self.assert_is_loaded();
        let intents = self.intents.sorted().flat_map(|(attempt, it)| {
            let ttl_start = it.ttl_start.map(|start| Item::TtlStart(attempt, start));
            once(Item::Intent(attempt, it.clone())).chain(ttl_start)
        });
        let locks = self.intents.lock_entries();
        let locks = locks.map(|(target, attempt, mode)| Item::Lock(target, attempt, mode));
        let records = self.records.iter().flat_map(|(attempt, it)| {
            let committed = it.committed.map(|time| Item::CommitTime(attempt, time));
            once(Item::TxnRecord(attempt, it.clone())).chain(committed)
        });
        let is_first = |(log, _): &(EventLogId, _)| log.partition == self.id.first_partition();
        let (first, others): (EndOffsets, _) =
            self.next_offsets.clone().into_iter().partition(is_first);
        if !others.is_empty() {
            slice.push(&Item::NextOffsets(others));
        }
        let end = Item::End(CheckpointEnd {
            index: self.index,
            term: self.term,
            time_bounds: self.time_bounds,
            position: self.position,
            tables: self.tables.keys().copied().collect(),
            next_offsets: first.into_iter().map(|(log, next)| (log.stream, next)).collect(),
            dropped: self.dropped.clone(),
        });
        if !self.membership.is_empty() {
            slice.push(&Item::Membership(&self.membership));
        }
        if !self.term_history.is_empty() {
            slice.push(&Item::TermHistory(&self.term_history));
            slice.push(&Item::EpochStarts(self.epoch_starts.clone()));
        }
        if !self.former_history.is_empty() {
            slice.push(&Item::FormerHistory(&self.former_history));
        }
        if !self.reservations.0.is_empty() {
            slice.push(&Item::Reservations(self.reservations.clone()));
        }
        match &self.request_ids.rule {
            IdRule::Current(forgotten) => _ = slice.push(&Item::ForgottenIds(forgotten.clone())),
            IdRule::Legacy(legacy) => {
                if let Some(over) = legacy.given_up_over {
                    slice.push(&Item::IdsGivenUp(over));
                }
                if legacy.first_sends != FirstSends::default() {
                    slice.push(&Item::FirstSends(legacy.first_sends));
                }
            }
        }
        if self.event_aging != EventAging::default() {
            slice.push(&Item::EventAging(self.event_aging.clone()));
        }
        if !self.early_dates().is_empty() {
            slice.push(&Item::EarlyDates(self.early_dates().clone()));
        }
        if self.fence_passes_reads {
            slice.push(&Item::FencePassesReads);
        }
        for &promotion in &self.fenced_for {
            slice.push(&Item::Fenced(promotion));
        }
        if !self.delays.is_empty() {
            slice.push(&Item::Delays(self.delays.clone()));
        }
        let timeline =
            self.timeline.map(Item::Timeline).into_iter().chain(self.starts.map(Item::Starts));
        for item in intents.chain(locks).chain(records).chain(timeline).chain([end]) {
            slice.push(&item);
        }
        slice.is_complete = true;
    }
}

impl CheckpointLoader {
    pub fn new(id: RaftGroupId, layout: Layout, id_window: Duration) -> Self {
        Self {
            state: RaftGroupState::new(id, layout, id_window),
            next_offsets: EndOffsets::new(),
            intents: Intents::default(),
            records: Records::default(),
            reservations: Reservations::default(),
            fenced_for: Vec::new(),
            fence_passes_reads: false,
            delays: DeletionDelays::default(),
            former_history: Vec::new(),
            exact_from: LogIndex(0),
            is_complete: true,
        }
    }

    /// Loads the next block. Blocks must come in the order in which they were written.
    pub fn load(&mut self, mut block: &[u8]) -> postcard::Result<()> {
        let mut sizes = BlockSizes { stored: block.len(), plain: 0 };
        while !block.is_empty() {
            let (item, rest): (Item, _) = postcard::take_from_bytes(block)?;
            let item_len = std::mem::replace(&mut block, rest).len() - rest.len();
            if !matches!(item, Item::Rows(..) | Item::Outcomes(_)) {
                sizes.plain += item.plain_len().unwrap_or(item_len);
            }
            self.is_complete = matches!(&item, Item::End(end) if end.index >= self.exact_from);
            let (segment, state) = (self.state.segments.head(), &mut self.state);
            let mut load = |table, change| state.table_mut(table).load(change, segment);
            match item {
                Item::Row(table, row) => load(table, TableDelta::Row(row)),
                Item::Rows(table, bytes) => {
                    let (mut run, mut from) = (RowRun::default(), Reader(bytes));
                    let rows = state.table_mut(table);
                    while !from.0.is_empty() {
                        let row = run.read(&mut from).ok_or(MALFORMED)?;
                        sizes.plain += Item::Row(table, row).plain_len().unwrap_or(0);
                        rows.load(TableDelta::Row(row), segment);
                    }
                }
                Item::Tombstone(table, key) => load(table, TableDelta::Tombstone(key)),
                Item::Expired(table, last) => load(table, TableDelta::Expired(last)),
                Item::RequestId(change) => state.request_ids.load(change, segment),
                Item::Outcomes(packed) => {
                    let run = OutcomeRun::unpack(packed).ok_or(MALFORMED)?;
                    sizes.plain += run.plain_len();
                    state.request_ids.load(RequestIdDelta::Outcomes(run), segment);
                }
                Item::Segment(id) => state.segments.push(id),
                Item::ExactFrom(index) => {
                    self.exact_from = index;
                    state.segments.count_drop();
                }
                Item::Intent(attempt, _) if self.intents.get(attempt).is_some() => {
                    return Err(MALFORMED);
                }
                Item::Intent(attempt, intent) => _ = self.intents.push(attempt, intent),
                Item::Lock(target, attempt, mode) => {
                    let id = self.intents.find(attempt).ok_or(MALFORMED)?;
                    self.intents.lock(id, Lock { target, mode });
                }
                Item::TxnRecord(attempt, record) => _ = self.records.insert(attempt, record),
                Item::TtlStart(attempt, start) => {
                    let id = self.intents.find(attempt).ok_or(MALFORMED)?;
                    self.intents.get_mut(id).ttl_start = Some(start);
                }
                Item::CommitTime(attempt, time) => {
                    self.records.get_mut(attempt).ok_or(MALFORMED)?.committed = Some(time)
                }
                Item::Membership(entry) => self.state.set_membership(entry),
                Item::TermHistory(history) => self.state.set_term_history(history.into()),
                Item::FirstPartitionEpochStarts(starts) => {
                    let start = |(after, offsets)| EpochStart {
                        after,
                        next_offsets: of_first_partition(state.id, offsets).collect(),
                    };
                    state.epoch_starts = starts.into_iter().map(start).collect();
                }
                Item::EpochStarts(starts) => self.state.epoch_starts = starts,
                Item::NextOffsets(offsets) => self.next_offsets = offsets,
                Item::FormerHistory(history) => self.former_history = history.into(),
                Item::Reservations(all) => self.reservations = all,
                Item::Timeline(timeline) => self.state.timeline = Some(timeline),
                Item::IdsGivenUp(over) => {
                    state.request_ids.legacy_mut().ok_or(MALFORMED)?.given_up_over = Some(over)
                }
                Item::FirstSends(it) => {
                    state.request_ids.legacy_mut().ok_or(MALFORMED)?.first_sends = it
                }
                Item::ForgottenIds(it) => state.request_ids.rule = IdRule::Current(it),
                Item::EventAging(aging) => self.state.event_aging = aging,
                Item::EarlyDates(dates) => self.state.event_aging.early = dates,
                Item::Starts(starts) => self.state.starts = Some(starts),
                Item::Delays(delays) => self.delays = delays,
                Item::FencePassesReads => self.fence_passes_reads = true,
                Item::Fenced(promotion) => self.fenced_for.push(promotion),
                Item::End(end) => self.load_end(end),
            }
        }
        self.state.segments.add_bytes(sizes);
        Ok(())
    }

    /// The log index of the state loaded so far, or `None` in the middle of a checkpoint.
    pub fn index(&self) -> Option<LogIndex> {
        self.is_complete.then_some(self.state.index)
    }

    /// About how much memory the state loaded so far takes.
    pub fn memory_bytes(&self) -> usize {
        self.state.memory_bytes()
    }

    /// Returns the Raft group, or `None` if the blocks stopped in the middle of a checkpoint.
    pub fn finish(self) -> Option<RaftGroupState> {
        self.is_complete.then_some(self.state)
    }

    fn load_end(&mut self, end: CheckpointEnd) {
        let state = &mut self.state;
        let mut tables = take(&mut state.tables).into_map();
        let rows = |id| (id, tables.remove(&id).unwrap_or_else(|| Table::new(state.layout)));
        state.tables = end.tables.into_iter().map(rows).collect();
        state.former_history = take(&mut self.former_history);
        (state.index, state.term) = (end.index, end.term);
        (state.time_bounds, state.position) = (end.time_bounds, end.position);
        self.next_offsets.extend(of_first_partition(state.id, end.next_offsets));
        (state.next_offsets, state.dropped) = (take(&mut self.next_offsets), end.dropped);
        state.intents = take(&mut self.intents);
        state.intents.sort();
        state.records = take(&mut self.records);
        state.reservations = take(&mut self.reservations);
        state.delays = take(&mut self.delays);
        state.fence_passes_reads = take(&mut self.fence_passes_reads);
        state.fenced_for = take(&mut self.fenced_for);
    }
}

fn of_first_partition(
    group: RaftGroupId,
    offsets: BTreeMap<StreamId, Offset>,
) -> impl Iterator<Item = (EventLogId, Offset)> {
    let partition = group.first_partition();
    offsets.into_iter().map(move |(stream, next)| (EventLogId { stream, partition }, next))
}
