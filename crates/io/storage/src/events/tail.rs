//! The record batches that a series was given last, in memory.
//!
//! An append encodes into the open *block*, and as a rule touches nothing else. Whoever wants to
//! read first *cuts* off what has gathered there, as a [`Run`] that all readers share. So a
//! consumer that keeps up gets one run for each read, and a tail that nobody reads has few.
//!
//! - Runs are in order, though a jump ahead leaves a gap. One is evicted only after it is written.
//! - Memory is counted by the block, and its first run bears the cost. A block is closed before
//!   its runs are written, so that they are evicted together.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::BytesMut;
use kore_model::{Event, Offset, Timestamp};

use super::FetchedEvents;
use super::record_set::Run;

/// A new block is this part of what the tail holds, so a quiet series leaves little unused.
const BLOCKS_PER_TAIL: usize = 4;
const BLOCK_BYTES_MAX: usize = 32 << 10;

/// The memory that all tails take.
#[derive(Debug, Default)]
pub struct Usage {
    pub held: AtomicUsize,
    pub unwritten: AtomicUsize,
}

#[derive(Debug)]
pub struct Tail {
    /// The end of the series, which may be past the last that is held.
    pub end: Offset,
    block: BytesMut,
    /// The offsets of what is in `block`, and the cost that no run bears yet.
    uncut: Range<Offset>,
    uncut_cost: usize,
    runs: VecDeque<(Run, usize)>,
    /// How many of `runs` are in segments too.
    written: usize,
    cost: usize,
    unwritten_cost: usize,
    usage: Arc<Usage>,
}

impl Tail {
    pub fn new(end: Offset, usage: Arc<Usage>) -> Self {
        let (block, runs) = Default::default();
        let (uncut_cost, written, cost, unwritten_cost) = (0, 0, 0, 0);
        Self { end, block, uncut: end..end, uncut_cost, runs, written, cost, unwritten_cost, usage }
    }

    pub fn push(&mut self, first: Offset, time: Timestamp, events: &[Event]) {
        if first != self.uncut.end {
            let last = self.cut().back();
            assert!(last.is_none_or(|(run, _)| run.offsets.end <= first), "offsets only rise");
            self.uncut = first..first;
        }
        let len = kore_records::encoded_len(time, events);
        if self.block.capacity() - self.block.len() < len {
            self.open_block((self.cost / BLOCKS_PER_TAIL).min(BLOCK_BYTES_MAX).max(len));
        }
        kore_records::encode(first, time, events, &mut self.block);
        self.uncut.end = Offset(first.0 + events.len() as u64);
        self.end = self.end.max(self.uncut.end);
    }

    /// `None` if there is an event at `from`, and it is not held.
    pub fn read(&mut self, from: Offset, max_bytes: usize) -> Option<FetchedEvents> {
        let mut fetched = FetchedEvents { record_batches: Vec::new(), next: from, end: self.end };
        if from >= self.end {
            return Some(fetched);
        }
        let (runs, mut room) = (self.cut(), max_bytes);
        let start = match runs.back() {
            Some((last, _)) if last.offsets.contains(&from) => runs.len() - 1,
            _ => runs.partition_point(|(run, _)| run.offsets.end <= from),
        };
        for (run, _) in runs.range(start..) {
            let follows = run.offsets.contains(&fetched.next);
            let part = follows.then(|| run.part(fetched.next, room, fetched.next == from));
            let Some(Run { offsets, bytes }) = part.flatten() else { break };
            (fetched.next, room) = (offsets.end, room.saturating_sub(bytes.len()));
            fetched.record_batches.push(bytes);
        }
        (fetched.next > from).then_some(fetched)
    }

    /// The first offset that is held and is at or after `time`, or else the end.
    pub fn offset_at(&mut self, time: Timestamp) -> Offset {
        let (end, runs) = (self.end, self.cut());
        let begins_early = |run: &Run| run.batches().next().is_some_and(|it| it.batch.time < time);
        let start = runs.partition_point(|(run, _)| begins_early(run)).saturating_sub(1);
        let mut batches = runs.range(start..).flat_map(|(run, _)| run.batches());
        batches.find(|held| held.batch.time >= time).map_or(end, |held| held.batch.first)
    }

    /// Ends the open block, so that all that is held may be written. Returns where that ends.
    pub fn close_block(&mut self) -> Option<Offset> {
        let end = self.cut().back().map(|(run, _)| run.offsets.end);
        self.block = BytesMut::new();
        end
    }

    pub fn unwritten(&mut self) -> impl Iterator<Item = &Run> {
        let written = self.written;
        self.cut().range(written..).map(|(run, _)| run)
    }

    pub fn unwritten_offsets(&self) -> Vec<Range<Offset>> {
        let runs = self.runs.range(self.written..).map(|(run, _)| &run.offsets);
        let mut joined = Vec::<Range<Offset>>::new();
        for offsets in runs.chain([&self.uncut]).filter(|it| !it.is_empty()) {
            match joined.last_mut() {
                Some(last) if last.end == offsets.start => last.end = offsets.end,
                _ => joined.push(offsets.clone()),
            }
        }
        joined
    }

    pub fn unwritten_cost(&self) -> usize {
        self.unwritten_cost
    }

    /// So many of the first of [`Self::unwritten`] have been.
    pub fn mark_written(&mut self, runs: usize) {
        let cost = self.runs.range(self.written..).take(runs).map(|(_, cost)| cost).sum();
        self.written += runs;
        self.unwritten_cost -= cost;
        self.usage.unwritten.fetch_sub(cost, Relaxed);
    }

    /// Hands over those that have been written, to be freed once no lock is held.
    pub fn evict(&mut self) -> Self {
        let mut evicted = Self::new(self.end, self.usage.clone());
        if self.written > 0 {
            let kept = self.runs.split_off(std::mem::take(&mut self.written));
            evicted.runs = std::mem::replace(&mut self.runs, kept);
            evicted.cost = std::mem::replace(&mut self.cost, self.unwritten_cost) - self.cost;
        }
        evicted
    }

    fn open_block(&mut self, bytes: usize) {
        self.cut();
        self.block = BytesMut::with_capacity(bytes);
        self.uncut_cost += bytes;
        self.cost += bytes;
        self.unwritten_cost += bytes;
        self.usage.held.fetch_add(bytes, Relaxed);
        self.usage.unwritten.fetch_add(bytes, Relaxed);
    }

    /// Returns the runs, which now have all that is held.
    fn cut(&mut self) -> &VecDeque<(Run, usize)> {
        if !self.uncut.is_empty() {
            let run = Run { offsets: self.uncut.clone(), bytes: self.block.split().freeze() };
            self.runs.push_back((run, std::mem::take(&mut self.uncut_cost)));
            self.uncut.start = self.uncut.end;
        }
        &self.runs
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.usage.held.fetch_sub(self.cost, Relaxed);
        self.usage.unwritten.fetch_sub(self.unwritten_cost, Relaxed);
    }
}
