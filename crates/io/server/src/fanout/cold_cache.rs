//! Caches the large pages that were most recently read from disk.
//!
//! Readers of one partition tend to fall behind together. If each read the disk for itself, they
//! would divide its throughput, and none would catch up. With this cache, only the reader in front
//! reads the disk, and those behind it find the page here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kore_model::{Offset, StreamId, StreamPartition};
use kore_wire::Page;

/// The cache holds about two seconds of a very hot partition's events, or less under a small memory
/// limit.
pub const BYTES_MAX: usize = 64 << 20;
/// Smaller pages are not cached, which keeps the linear search short. Such a page is the last of
/// its segment, or belongs to a quiet partition.
const PAGE_BYTES_MIN: usize = 128 << 10;
/// Pages expire, because compaction and retention do not invalidate the cache.
pub const LIFETIME: Duration = Duration::from_secs(2);

/// The pages most recently read from disk, bounded in total size and in age.
#[derive(Debug)]
pub struct ColdCache {
    /// Each page with the time at which it was cached, oldest first.
    pages: VecDeque<(Instant, StreamId, Page)>,
    bytes: usize,
    capacity: usize,
    /// The event store's count of truncations before the pages were read.
    truncations: u64,
}

impl ColdCache {
    pub fn new(capacity: usize) -> Self {
        Self { pages: VecDeque::new(), bytes: 0, capacity, truncations: 0 }
    }

    /// Returns the cache for a reader that has seen this count of truncations. A new count empties it.
    /// There is none for an old count, because that reader's page may be of a history that was lost.
    pub fn at(&mut self, truncations: u64) -> Option<&mut Self> {
        if truncations > self.truncations {
            *self = Self { truncations, ..Self::new(self.capacity) };
        }
        (truncations == self.truncations).then_some(self)
    }

    /// Returns a page that holds the event at `offset`, if one is cached and has not expired.
    pub fn find(
        &self,
        stream: StreamId,
        partition: StreamPartition,
        offset: Offset,
        now: Instant,
    ) -> Option<Page> {
        let mut fresh =
            self.pages.iter().rev().take_while(|(cached_at, ..)| now < *cached_at + LIFETIME);
        let has_offset =
            |page: &Page| page.partition == partition && (page.first..page.next).contains(&offset);
        fresh
            .find(|(_, its_stream, page)| *its_stream == stream && has_offset(page))
            .map(|(.., page)| page.clone())
    }

    /// Caches the page if it is large enough, and evicts those that are too old or no longer fit.
    pub fn put(&mut self, stream: StreamId, page: &Page, now: Instant) {
        if page.batches.len() >= PAGE_BYTES_MIN {
            self.bytes += page.batches.len();
            self.pages.push_back((now, stream, page.clone()));
        }
        self.evict(now);
    }

    /// Drops the pages that are too old or no longer fit.
    pub fn evict(&mut self, now: Instant) {
        while let Some((cached_at, _, oldest)) = self.pages.front()
            && (self.bytes > self.capacity || now >= *cached_at + LIFETIME)
        {
            self.bytes -= oldest.batches.len();
            self.pages.pop_front();
        }
        assert!(self.bytes <= self.capacity, "eviction must bring the cache within its bound");
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_page_is_found_by_any_of_its_events_until_it_expires_or_is_evicted() {
        let (stream, partition, now) = (StreamId(1), StreamPartition(0), Instant::now());
        let (mut cache, batches) = (ColdCache::new(BYTES_MAX), Bytes::from(vec![0; BYTES_MAX / 2]));
        for [first, next] in [[0, 10], [10, 20], [20, 30]].map(|it| it.map(Offset)) {
            let page = Page { partition, first, next, end: next, batches: batches.clone() };
            cache.put(stream, &page, now);
        }
        let find = |stream, at, now| Some(cache.find(stream, partition, Offset(at), now)?.first.0);
        assert_eq!(
            [9, 10, 29, 30].map(|at| find(stream, at, now)),
            [None, Some(10), Some(20), None]
        );
        assert_eq!([find(StreamId(2), 10, now), find(stream, 10, now + LIFETIME)], [None, None]);
    }
}
