//! The newest record batches of a stream partition, in memory.
//!
//! They have no gaps, and reach to the end. One is evicted only after it has been written.

use std::collections::VecDeque;

use bytes::Bytes;
use kore_model::{Offset, Timestamp};

use super::Fetched;

#[derive(Clone, Debug)]
pub struct Held {
    pub first: Offset,
    pub end: Offset,
    /// The latest time of this record batch or any before it. Unlike their own, it never falls.
    pub latest: Timestamp,
    pub bytes: Bytes,
}

#[derive(Debug, Default)]
pub struct Tail {
    held: VecDeque<Held>,
    end: Offset,
    latest: Timestamp,
}

impl Held {
    /// The memory that it takes.
    pub fn cost(&self) -> usize {
        self.bytes.len() + size_of::<Self>()
    }
}

impl Tail {
    pub fn end(&self) -> Offset {
        self.end
    }

    /// Returns its cost.
    pub fn push(&mut self, count: usize, time: Timestamp, bytes: Bytes) -> usize {
        let first = self.end;
        self.end = Offset(first.0 + count as u64);
        self.latest = self.latest.max(time);
        let held = Held { first, end: self.end, latest: self.latest, bytes };
        let cost = held.cost();
        self.held.push_back(held);
        cost
    }

    /// From the record batch that holds `offset` on.
    pub fn since(&self, offset: Offset) -> impl Iterator<Item = &Held> {
        self.held.range(self.held.partition_point(|held| held.end <= offset)..)
    }

    /// `None` if `from` has been evicted.
    pub fn read(&self, from: Offset, max_bytes: usize) -> Option<Fetched> {
        if from < self.held.front().map_or(self.end, |held| held.first) {
            return None;
        }
        let mut fetched = Fetched { record_batches: Vec::new(), next: from, end: self.end };
        let mut total = 0;
        for held in self.since(from) {
            total += held.bytes.len();
            if total > max_bytes && !fetched.record_batches.is_empty() {
                break;
            }
            fetched.record_batches.push(held.bytes.clone());
            fetched.next = held.end;
        }
        Some(fetched)
    }

    /// The first offset at or after `time`, given that no evicted event is.
    pub fn offset_at(&self, time: Timestamp) -> Option<Offset> {
        self.held.get(self.held.partition_point(|held| held.latest < time)).map(|held| held.first)
    }

    /// Hands over those before `offset`, to be freed once no lock is held.
    pub fn evict(&mut self, offset: Offset) -> Vec<Held> {
        let count = self.held.partition_point(|held| held.end <= offset);
        if count == 0 {
            return Vec::new();
        }
        let kept = self.held.split_off(count);
        std::mem::replace(&mut self.held, kept).into()
    }
}
