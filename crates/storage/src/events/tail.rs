//! The record batches that a series was given last, in memory.
//!
//! They are in order, though a jump ahead leaves a gap. One is evicted only after it is written.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;

use super::Fetched;

#[derive(Clone, Debug)]
pub struct Held {
    pub batch: RecordBatch,
    pub bytes: Bytes,
}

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
    held: VecDeque<Held>,
    /// How many of `held` are in segments too.
    written: usize,
    /// The offsets of the rest, and their cost.
    unwritten: VecDeque<Range<Offset>>,
    unwritten_cost: usize,
    usage: Arc<Usage>,
}

impl Held {
    /// The memory that it takes.
    fn cost(&self) -> usize {
        self.bytes.len() + size_of::<Self>()
    }
}

impl Tail {
    pub fn new(end: Offset, usage: Arc<Usage>) -> Self {
        let (held, unwritten) = Default::default();
        Self { end, held, written: 0, unwritten, unwritten_cost: 0, usage }
    }

    pub fn push(&mut self, held: Held) {
        let (first, end, cost) = (held.batch.first, held.batch.end(), held.cost());
        assert!(self.held.back().is_none_or(|last| last.batch.end() <= first), "offsets only rise");
        match self.unwritten.back_mut() {
            Some(run) if run.end == first => run.end = end,
            _ => self.unwritten.push_back(first..end),
        }
        self.end = self.end.max(end);
        self.held.push_back(held);
        self.unwritten_cost += cost;
        self.usage.held.fetch_add(cost, Relaxed);
        self.usage.unwritten.fetch_add(cost, Relaxed);
    }

    /// `None` if there is an event at `from`, and it is not held.
    pub fn read(&self, from: Offset, max_bytes: usize) -> Option<Fetched> {
        let mut fetched = Fetched { record_batches: Vec::new(), next: from, end: self.end };
        let mut total = 0;
        for held in self.held.range(self.held.partition_point(|it| it.batch.end() <= from)..) {
            total += held.bytes.len();
            if held.batch.first > fetched.next || (total > max_bytes && fetched.next > from) {
                break;
            }
            fetched.record_batches.push(held.bytes.clone());
            fetched.next = held.batch.end();
        }
        (fetched.next > from || from >= self.end).then_some(fetched)
    }

    /// The first offset that is held and is at or after `time`, or else the end.
    pub fn offset_at(&self, time: Timestamp) -> Offset {
        let found = self.held.get(self.held.partition_point(|held| held.batch.time < time));
        found.map_or(self.end, |held| held.batch.first)
    }

    pub fn unwritten(&self) -> impl Iterator<Item = &Held> {
        self.held.range(self.written..)
    }

    pub fn unwritten_offsets(&self) -> Vec<Range<Offset>> {
        self.unwritten.iter().cloned().collect()
    }

    pub fn unwritten_cost(&self) -> usize {
        self.unwritten_cost
    }

    /// These were the first of [`Self::unwritten`].
    pub fn mark_written(&mut self, piece: &[Held]) {
        let Some(end) = piece.last().map(|last| last.batch.end()) else { return };
        self.written += piece.len();
        self.unwritten.retain_mut(|run| {
            run.start = run.start.max(end);
            !run.is_empty()
        });
        let cost = piece.iter().map(Held::cost).sum();
        self.unwritten_cost -= cost;
        self.usage.unwritten.fetch_sub(cost, Relaxed);
    }

    /// Hands over those that have been written, to be freed once no lock is held.
    pub fn evict(&mut self) -> Self {
        let mut evicted = Self::new(self.end, self.usage.clone());
        if self.written > 0 {
            let kept = self.held.split_off(std::mem::take(&mut self.written));
            evicted.held = std::mem::replace(&mut self.held, kept);
        }
        evicted
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.usage.held.fetch_sub(self.held.iter().map(Held::cost).sum(), Relaxed);
        self.usage.unwritten.fetch_sub(self.unwritten_cost, Relaxed);
    }
}
