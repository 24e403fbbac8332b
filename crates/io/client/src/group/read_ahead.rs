//! The pages that a consumer has taken from its tail, and has yet to deliver.
//!
//! A paused partition's pages wait here, so that a short pause or a retry does not have to open the
//! tail again. Each partition's pages are in order, and begin at the consumer's position.

use std::collections::VecDeque;

use kore_model::{Offset, StreamPartition};
use kore_wire::Page;

use crate::Error;

/// At either limit the consumer drops these pages, and tails only the partitions that are not paused.
const PAGES_MAX: usize = 4096;
const BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct ReadAhead {
    pages: VecDeque<Page>,
    bytes: usize,
    /// What ended the tail. It comes after the pages that can be delivered.
    error: Option<Error>,
    /// What the last poll returned.
    delivered: Vec<Page>,
}

impl ReadAhead {
    /// Adds what the tail has yielded.
    pub fn push(&mut self, next: Result<Page, Error>) {
        match next {
            Ok(page) if page.is_empty() => {}
            Ok(page) => {
                self.bytes += page.batches.len();
                self.pages.push_back(page);
            }
            Err(error) => self.error = Some(error),
        }
    }

    /// Takes the first page of a partition that is not paused.
    pub fn take(&mut self, is_paused: impl Fn(StreamPartition) -> bool) -> Option<Page> {
        let index = self.pages.iter().position(|page| !is_paused(page.partition))?;
        self.pages.remove(index).inspect(|page| self.bytes -= page.batches.len())
    }

    pub fn take_error(&mut self) -> Option<Error> {
        self.error.take()
    }

    /// Drops every page, because one could not be decoded and those after it would follow a gap.
    pub fn fail(&mut self, error: Error) {
        (self.pages, self.bytes, self.error) = (VecDeque::new(), 0, Some(error));
    }

    /// Whether the tail may be asked for more.
    pub fn has_room(&self) -> bool {
        self.error.is_none() && self.pages.len() < PAGES_MAX && self.bytes < BYTES_MAX
    }

    /// Records that a poll returns the events before `end` of a page from [`Self::take`].
    pub fn deliver(&mut self, page: Page, end: Offset) {
        self.put_back(&page, end);
        self.delivered.push(Page { next: end, ..page });
    }

    /// Puts back what the last poll returned of the partition, from `offset` on.
    pub fn undeliver(&mut self, partition: StreamPartition, offset: Offset) {
        let pages: Vec<_> = self.delivered.extract_if(.., |it| it.partition == partition).collect();
        pages.iter().rev().for_each(|page| self.put_back(page, offset.max(page.first)));
    }

    /// Whether the last poll returned an event of the partition at `offset` or later.
    pub fn has_delivered(&self, partition: StreamPartition, offset: Offset) -> bool {
        let pages = self.delivered.iter().filter(|page| page.partition == partition);
        pages.flat_map(Page::records).flatten().any(|record| record.offset >= offset)
    }

    pub fn forget_delivered(&mut self) {
        self.delivered.clear();
    }

    fn put_back(&mut self, page: &Page, from: Offset) {
        if from < page.next {
            let rest = page.rest_from(from);
            self.bytes += rest.batches.len();
            self.pages.push_front(rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(partition: u32, first: u64, next: u64) -> Page {
        let (partition, first, next) = (StreamPartition(partition), Offset(first), Offset(next));
        Page { partition, first, next, end: next, batches: Default::default() }
    }

    #[test]
    fn events_that_are_put_back_come_again_in_order_once_their_partition_resumes() {
        let mut ahead = ReadAhead::default();
        for it in [page(0, 0, 2), page(0, 2, 5), page(1, 0, 3), page(0, 5, 9), page(1, 3, 4)] {
            ahead.push(Ok(it));
        }
        for end in [2, 5, 3, 7] {
            let page = ahead.take(|_| false).unwrap();
            ahead.deliver(page, Offset(end));
        }
        ahead.undeliver(StreamPartition(0), Offset(3));
        let mut drain = |paused| {
            let pages = std::iter::from_fn(|| ahead.take(|it| Some(it.0) == paused));
            Vec::from_iter(pages.map(|it| (it.partition.0, it.first.0, it.next.0)))
        };
        assert_eq!(drain(Some(0)), [(1, 3, 4)]);
        assert_eq!(drain(None), [(0, 3, 5), (0, 5, 7), (0, 7, 9)]);
    }
}
