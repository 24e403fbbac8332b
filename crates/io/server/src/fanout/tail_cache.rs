//! Caches the newest pages of one stream partition for all who tail it.
//!
//! After each wake-up, the first reader to arrive reads the event store and caches the page. The
//! others share it. So the shard that appends contends with only one reader for the store's lock,
//! however many there are, and the readers' offsets fall into step. See `journal/fan-out.md`.
//!
//! - The pages are consecutive.
//! - Unless the cache is stale, a wake-up is still to come for every event after its last page.
//! - A page is dropped at the second sweep after it was cached, so a stalled reader pins none.
//! - A truncation drops all pages, because they may be of a history that was lost. So does a deletion
//!   of any of their events.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use kore_model::Offset;
use kore_wire::Page;
use parking_lot::Mutex;

/// The newest pages of one stream partition.
#[derive(Default)]
pub struct TailCache {
    /// Whether the event store may have events beyond the last page.
    is_stale: AtomicBool,
    /// The event store's count of truncations before the pages were read. It changes under their lock.
    truncations: AtomicU64,
    /// Each page, with whether it has survived a sweep.
    pages: Mutex<VecDeque<(Page, bool)>>,
}

impl TailCache {
    /// Returns the page that begins at `first`, which is empty if there are no new events, or
    /// `None` if the reader is too far behind. `read` gives a page from the event store, if that
    /// has it in memory, and `truncations` is the store's count of them. `start` gives its first offset.
    pub fn page(
        &self,
        first: Offset,
        truncations: u64,
        start: impl FnOnce() -> Offset,
        read: impl Fn(Offset) -> Option<Page>,
    ) -> Option<Page> {
        let mut pages = self.pages.lock();
        if self.truncations.swap(truncations, Ordering::Relaxed) != truncations {
            pages.clear();
        }
        if pages.front().is_some_and(|(oldest, _)| first < oldest.first) {
            return None;
        }
        if pages.is_empty() || self.is_stale.load(Ordering::Acquire) {
            if pages.front().is_some_and(|(oldest, _)| oldest.first < start()) {
                pages.clear();
            }
            let read = |from| {
                self.is_stale.swap(false, Ordering::AcqRel);
                let page = read(from);
                if page.as_ref().is_none_or(|page| page.next < page.end) {
                    self.mark_stale();
                }
                page
            };
            let following = pages.back().and_then(|(last, _)| read(last.next));
            let page = match following {
                Some(page) if first < page.next || page.next >= page.end => page,
                // The cached pages are far behind this reader, so start again at its offset.
                _ => {
                    pages.clear();
                    read(first)?
                }
            };
            if !page.is_empty() {
                assert!(
                    pages.back().is_none_or(|(last, _)| last.next == page.first),
                    "the cached pages must be consecutive"
                );
                pages.push_back((page, false));
            } else if pages.is_empty() {
                return Some(page);
            }
        }
        let (last, _) = pages.back()?;
        let (page, _) = pages.iter().rfind(|(page, _)| page.first <= first)?;
        Some(Page { end: last.end, ..page.rest_from(first) })
    }

    pub fn mark_stale(&self) {
        self.is_stale.store(true, Ordering::Release);
    }

    /// Drops the pages that were already here at the previous sweep.
    pub fn sweep(&self) {
        self.pages.lock().retain_mut(|(_, is_old)| !std::mem::replace(is_old, true));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::ops::Range;

    use kore_model::{Event, StreamPartition, Timestamp};

    use super::*;

    /// A cache in front of a store whose pages have at most ten events.
    #[derive(Default)]
    struct Fixture {
        tail_cache: TailCache,
        end: u64,
        truncations: u64,
        reads: Cell<u32>,
    }

    impl Fixture {
        fn append(&mut self, count: u64) {
            self.end += count;
            self.tail_cache.mark_stale();
        }

        fn page(&self, first: u64) -> Option<Range<u64>> {
            let page = self.tail_cache.page(
                Offset(first),
                self.truncations,
                Offset::default,
                |first| Some(self.read(first)),
            )?;
            let offsets = kore_records::decode(page.batches).map(|record| record.unwrap().offset.0);
            assert!(offsets.eq(page.first.0..page.next.0), "it has exactly its own events");
            Some(page.first.0..page.next.0)
        }

        fn read(&self, first: Offset) -> Page {
            self.reads.set(self.reads.get() + 1);
            let (next, mut batches) = (self.end.clamp(first.0, first.0 + 10), Vec::new());
            for offset in (first.0..next).map(Offset) {
                kore_records::encode(offset, Timestamp(0), &[Event::default()], &mut batches);
            }
            let (partition, next, end) = (StreamPartition(0), Offset(next), Offset(self.end));
            Page { partition, first, next, end, batches: batches.into() }
        }
    }

    #[test]
    fn a_page_from_before_a_truncation_is_not_served_after_it() {
        let mut fixture = Fixture::default();
        fixture.append(8);
        assert_eq!(fixture.page(0), Some(0..8));
        (fixture.end, fixture.truncations) = (3, 1);
        fixture.append(2);
        assert_eq!(fixture.page(3), Some(3..5));
    }

    #[test]
    fn readers_share_one_read_for_each_wake_up_and_fall_into_step() {
        let mut fixture = Fixture::default();
        fixture.append(3);
        assert_eq!([0, 0, 3].map(|first| fixture.page(first)), [0..3, 0..3, 3..3].map(Some));
        fixture.append(4);
        assert_eq!(
            [5, 3, 0, 9].map(|first| fixture.page(first)),
            [5..7, 3..7, 0..3, 9..9].map(Some)
        );
        assert_eq!(fixture.reads.get(), 2);
    }

    #[test]
    fn a_burst_is_cached_page_by_page_with_no_further_wake_up() {
        let mut fixture = Fixture::default();
        fixture.append(25);
        assert_eq!([0, 10, 20].map(|first| fixture.page(first)), [0..10, 10..20, 20..25].map(Some));
    }

    #[test]
    fn a_reader_who_is_far_behind_gives_way_to_one_who_is_not() {
        let mut fixture = Fixture::default();
        fixture.append(100);
        assert_eq!(
            [0, 95, 10].map(|first| fixture.page(first)),
            [Some(0..10), Some(95..100), None]
        );
    }

    #[test]
    fn a_page_outlasts_one_sweep() {
        let mut fixture = Fixture::default();
        for first in [0, 1] {
            fixture.append(1);
            assert_eq!([fixture.page(first), fixture.page(0)], [first..first + 1, 0..1].map(Some));
            fixture.tail_cache.sweep();
        }
        assert_eq!([fixture.page(0), fixture.page(1)], [None, Some(1..2)]);
    }
}
