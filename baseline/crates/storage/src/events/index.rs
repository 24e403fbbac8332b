//! Where a stream partition's written record batches are: a sparse index by offset and by time.

use kore_model::{Offset, Timestamp};

use super::EventStoreConfig;
use super::tail::Held;

/// Whole record batches that lie together in one segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extent {
    /// The segment's first offset, which names it.
    pub segment: Offset,
    /// In the segment's file.
    pub at: u64,
    pub len: usize,
    pub first: Offset,
    pub end: Offset,
    /// As for its last [`Held`].
    pub latest: Timestamp,
}

/// Extents in order, with no gaps.
#[derive(Debug, Default)]
pub struct Index(Vec<Extent>);

impl Extent {
    /// Where the record batch after this extent goes.
    pub fn followed_by(&self, held: &Held, config: &EventStoreConfig) -> Self {
        let at = self.at + self.len as u64;
        let (segment, at) =
            if at < config.segment_bytes { (self.segment, at) } else { (held.first, 0) };
        let Held { first, end, latest, .. } = *held;
        Self { segment, at, len: held.bytes.len(), first, end, latest }
    }

    /// Grows to cover `next` as well, which directly follows it in its segment.
    pub fn absorb(&mut self, next: &Self) {
        *self = Self { len: self.len + next.len, end: next.end, latest: next.latest, ..*self };
    }
}

impl Index {
    /// An empty extent at offset 0, if nothing has been written.
    pub fn last(&self) -> Extent {
        self.0.last().copied().unwrap_or_default()
    }

    pub fn push(&mut self, next: Extent, config: &EventStoreConfig) {
        match self.0.last_mut() {
            Some(last) if last.segment == next.segment && last.len < config.extent_bytes => {
                last.absorb(&next);
            }
            _ => self.0.push(next),
        }
    }

    /// What to read for `max_bytes` from `from` on, as far as one segment has them.
    pub fn covering(&self, from: Offset, max_bytes: usize) -> Option<Extent> {
        let (&first, later) = self.0[self.0.partition_point(|e| e.end <= from)..].split_first()?;
        let mut covering = first;
        for next in later {
            // All of the first extent but its last record batch may come before `from`.
            if next.segment != first.segment || covering.len - first.len >= max_bytes {
                break;
            }
            covering.absorb(next);
        }
        Some(covering)
    }

    /// The first extent with an event at or after `time`.
    pub fn reaching(&self, time: Timestamp) -> Option<Extent> {
        self.0.get(self.0.partition_point(|extent| extent.latest < time)).copied()
    }
}
