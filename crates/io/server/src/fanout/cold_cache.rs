//! The large pages that were read from the disk last.
//!
//! Readers of one partition tend to fall behind together. If each read for itself, the disk's pace
//! would be divided among them, and none would ever catch up. So the foremost reads, and those
//! behind it find the page here.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kore_model::{Offset, StreamId, StreamPartition};
use kore_wire::Page;

/// Two seconds of a very hot partition.
const BYTES_MAX: usize = 64 << 20;
/// A smaller page is the last of its file, or of a quiet partition. This keeps a search short.
const PAGE_BYTES_MIN: usize = 128 << 10;
/// An operator can make a partition forget its last events, and the shelf is not told.
const LIFETIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct ColdCache {
    /// Oldest first.
    pages: VecDeque<(Instant, StreamId, Page)>,
    bytes: usize,
}

impl ColdCache {
    /// One that has the event at `offset`.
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

    pub fn put(&mut self, stream: StreamId, page: &Page, now: Instant) {
        if page.batches.len() >= PAGE_BYTES_MIN {
            self.bytes += page.batches.len();
            self.pages.push_back((now, stream, page.clone()));
        }
        while let Some((cached_at, _, oldest)) = self.pages.front()
            && (self.bytes > BYTES_MAX || now >= *cached_at + LIFETIME)
        {
            self.bytes -= oldest.batches.len();
            self.pages.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_page_is_found_by_any_of_its_events_until_it_expires_or_is_evicted() {
        let (stream, partition, now) = (StreamId(1), StreamPartition(0), Instant::now());
        let (mut cache, batches) = (ColdCache::default(), Bytes::from(vec![0; BYTES_MAX / 2]));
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
