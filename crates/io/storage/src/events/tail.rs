//! The newest record batches of a partition log, in memory.
//!
//! An append encodes into the open *block*, and usually touches nothing else. A reader first
//! *freezes* the block's pending bytes into a [`RecordSet`] that all readers share. So a consumer
//! that keeps up gets one set for each read, and a tail that nobody reads has few sets.
//!
//! - Sets are in offset order, with a gap wherever the log jumped ahead. A set is evicted only
//!   after it is written.
//! - Memory is counted by the block, and charged to the block's first set. A block is closed before
//!   its sets are written, so that they are evicted together.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytes::BytesMut;
use kore_model::{Event, Offset, Timestamp};

use super::FetchedEvents;
use super::record_set::RecordSet;
use super::streams::CountedBytes;

/// A new block's size is the tail's size divided by this, so a quiet log wastes little memory.
const BLOCKS_PER_TAIL: usize = 4;
pub const BLOCK_BYTES_MAX: usize = 32 << 10;
/// About one small event. The CPU fetches ahead of a longer copy by itself.
pub const PREFETCHED_BYTES: usize = 448;

/// The memory that all tails take.
#[derive(Debug, Default)]
pub struct TailMemory {
    pub held: AtomicUsize,
    pub unwritten: AtomicUsize,
    /// All that they have ever allocated.
    pub allocated: AtomicU64,
}

/// The record batches of one partition log that are in memory. What an append touches comes first.
#[derive(Debug)]
#[repr(C)]
pub struct MemoryTail {
    /// The log end offset, which may be past the last event in memory.
    pub end: Offset,
    block: BytesMut,
    /// The offsets of the events in `block`, which are in no set yet.
    pending: Range<Offset>,
    /// Allocated bytes that the next set will be charged for.
    pending_bytes: usize,
    /// Each set, with the allocated bytes that it is charged for.
    sets: VecDeque<(RecordSet, usize)>,
    /// How many of the first `sets` have been written to segments.
    written: usize,
    allocated_bytes: usize,
    unwritten_bytes: CountedBytes,
    usage: Arc<TailMemory>,
}

impl MemoryTail {
    pub fn new(end: Offset, usage: Arc<TailMemory>, unwritten_bytes: CountedBytes) -> Self {
        Self {
            end,
            block: BytesMut::new(),
            pending: end..end,
            pending_bytes: 0,
            sets: VecDeque::new(),
            written: 0,
            allocated_bytes: 0,
            unwritten_bytes,
            usage,
        }
    }

    pub fn push(&mut self, first: Offset, time: Timestamp, events: &[Event]) {
        let len = kore_records::encoded_len(time, events);
        kore_records::encode(first, time, events, self.room_for(first, events.len() as u64, len));
    }

    /// Begins to load the memory that the next append will fill.
    pub fn prefetch_room(&mut self) {
        let room = self.block.spare_capacity_mut();
        kore_model::prefetch(&room[..room.len().min(PREFETCHED_BYTES)]);
    }

    /// A packed record batch gets a set of its own, so that a reader need not search for it.
    pub fn push_packed(&mut self, first: Offset, count: u64, packed: &[u8]) {
        self.freeze_pending();
        self.room_for(first, count, packed.len()).extend_from_slice(packed);
        self.freeze_pending();
    }

    /// Returns the block to which the caller must add one record batch of `count` events and `len` bytes.
    fn room_for(&mut self, first: Offset, count: u64, len: usize) -> &mut BytesMut {
        if first != self.pending.end {
            let last = self.freeze_pending().back();
            assert!(last.is_none_or(|(set, _)| set.offsets.end <= first), "offsets only rise");
            self.pending = first..first;
        }
        if self.block.capacity() - self.block.len() < len {
            self.open_block((self.allocated_bytes / BLOCKS_PER_TAIL).min(BLOCK_BYTES_MAX).max(len));
        }
        self.pending.end = Offset(first.0 + count);
        self.end = self.end.max(self.pending.end);
        &mut self.block
    }

    /// Returns `None` if the event at `from` exists but is not in memory.
    pub fn read(&mut self, from: Offset, max_bytes: usize) -> Option<FetchedEvents> {
        let mut fetched = FetchedEvents { record_batches: Vec::new(), next: from, end: self.end };
        if from >= self.end {
            return Some(fetched);
        }
        let (sets, mut room) = (self.freeze_pending(), max_bytes);
        let start = match sets.back() {
            Some((last, _)) if last.offsets.contains(&from) => sets.len() - 1,
            _ => sets.partition_point(|(set, _)| set.offsets.end <= from),
        };
        for (set, _) in sets.range(start..) {
            let follows = set.offsets.contains(&fetched.next);
            let slice_from =
                follows.then(|| set.slice_from(fetched.next, room, fetched.next == from));
            let Some(RecordSet { offsets, bytes }) = slice_from.flatten() else { break };
            (fetched.next, room) = (offsets.end, room.saturating_sub(bytes.len()));
            fetched.record_batches.push(bytes);
        }
        (fetched.next > from).then_some(fetched)
    }

    /// The first offset in memory that was committed at or after `time`, or else the end.
    pub fn offset_at(&mut self, time: Timestamp) -> Offset {
        let (end, sets) = (self.end, self.freeze_pending());
        let begins_early =
            |set: &RecordSet| set.batches().next().is_some_and(|it| it.batch.time < time);
        let start = sets.partition_point(|(set, _)| begins_early(set)).saturating_sub(1);
        let mut batches = sets.range(start..).flat_map(|(set, _)| set.batches());
        batches.find(|it| it.batch.time >= time).map_or(end, |it| it.batch.first)
    }

    /// Closes the open block, so that everything in memory may be written. Returns the offset after
    /// the last event in memory.
    pub fn close_block(&mut self) -> Option<Offset> {
        let end = self.freeze_pending().back().map(|(set, _)| set.offsets.end);
        self.block = BytesMut::new();
        end
    }

    pub fn unwritten(&mut self) -> impl Iterator<Item = &RecordSet> {
        let written = self.written;
        self.freeze_pending().range(written..).map(|(set, _)| set)
    }

    /// The commit time of the first event that has not been written.
    pub fn oldest_unwritten(&mut self) -> Option<Timestamp> {
        self.unwritten().flat_map(RecordSet::batches).next().map(|it| it.batch.time)
    }

    pub fn unwritten_offsets(&self) -> Vec<Range<Offset>> {
        let sets = self.sets.range(self.written..).map(|(set, _)| &set.offsets);
        let mut joined = Vec::<Range<Offset>>::new();
        for offsets in sets.chain([&self.pending]).filter(|it| !it.is_empty()) {
            match joined.last_mut() {
                Some(last) if last.end == offsets.start => last.end = offsets.end,
                _ => joined.push(offsets.clone()),
            }
        }
        joined
    }

    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes.get() as usize
    }

    /// Records that the first `sets` of [`Self::unwritten`] have been written.
    pub fn mark_written(&mut self, sets: usize) {
        let allocated_bytes: usize = self
            .sets
            .range(self.written..)
            .take(sets)
            .map(|(_, allocated_bytes)| allocated_bytes)
            .sum();
        self.written += sets;
        assert!(self.written <= self.sets.len(), "only sets that are in memory can be written");
        self.unwritten_bytes.set(self.unwritten_bytes.get() - allocated_bytes as u64);
        self.usage.unwritten.fetch_sub(allocated_bytes, Relaxed);
    }

    /// Removes the sets that have been written and end by `end`. They are returned so that the caller
    /// can free them after it releases the lock.
    pub fn evict(&mut self, end: Offset) -> Self {
        let mut evicted = Self::new(self.end, self.usage.clone(), self.unwritten_bytes.sibling());
        let count = self.sets.partition_point(|(set, _)| set.offsets.end <= end).min(self.written);
        evicted.sets = self.sets.drain(..count).collect();
        evicted.allocated_bytes = evicted.sets.iter().map(|(_, bytes)| bytes).sum();
        self.allocated_bytes -= evicted.allocated_bytes;
        self.written -= count;
        if self.sets.len() < self.sets.capacity() / 4 {
            self.sets.shrink_to(2 * self.sets.len());
        }
        evicted
    }

    fn open_block(&mut self, bytes: usize) {
        self.freeze_pending();
        self.block = BytesMut::with_capacity(bytes);
        self.pending_bytes += bytes;
        self.allocated_bytes += bytes;
        self.unwritten_bytes.set(self.unwritten_bytes.get() + bytes as u64);
        self.usage.held.fetch_add(bytes, Relaxed);
        self.usage.allocated.fetch_add(bytes as u64, Relaxed);
        self.usage.unwritten.fetch_add(bytes, Relaxed);
    }

    /// Freezes the pending bytes into a set. Returns the sets, which now hold every event in
    /// memory.
    fn freeze_pending(&mut self) -> &VecDeque<(RecordSet, usize)> {
        if !self.pending.is_empty() {
            let set =
                RecordSet { offsets: self.pending.clone(), bytes: self.block.split().freeze() };
            self.sets.push_back((set, std::mem::take(&mut self.pending_bytes)));
            self.pending.start = self.pending.end;
        }
        &self.sets
    }
}

impl Drop for MemoryTail {
    fn drop(&mut self) {
        self.usage.held.fetch_sub(self.allocated_bytes, Relaxed);
        self.usage.unwritten.fetch_sub(self.unwritten_bytes(), Relaxed);
    }
}
