//! Makes one page in the order of a whole table, from pages of all its Raft groups.
//!
//! Keys are hashed, so each group has about an equal share of the next rows, and is first asked for
//! a little more than that. Only a group that may have more of them is asked again.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{Layout, PartitionId, Scan, ScanPage, ScanSpan, ScannedRow, limits, unqualify};

/// A page of [`ScanSpan::Table`] that is being gathered. It never holds more than two pages' rows.
#[derive(Clone, Debug)]
pub struct PageMerge {
    scan: Scan,
    /// The next request of each group that has more rows, by its first partition.
    unfinished: BTreeMap<PartitionId, Scan>,
    /// The first rows of those seen. It is done unless one has been left out.
    page: ScanPage,
    is_full: bool,
}

impl PageMerge {
    /// The scan must be live, or name its snapshot.
    pub fn new(scan: Scan, layout: Layout) -> Self {
        let limit = 2 * scan.rows_max() as u32 / layout.group_count() + 4;
        let first =
            |partition| Scan { partition, limit, span: ScanSpan::RaftGroup, ..scan.clone() };
        let partitions = layout.groups().map(|group| group.first_partition());
        let unfinished = partitions.map(|it| (it, first(it))).collect();
        let page = ScanPage { is_done: true, is_merged: true, ..ScanPage::default() };
        Self { scan, unfinished, page, is_full: false }
    }

    /// The requests whose answers it lacks. With none, the page is complete.
    pub fn requests(&self) -> impl Iterator<Item = &Scan> {
        let last = self.page.rows.last().filter(|_| self.is_full);
        self.unfinished
            .values()
            .filter(move |it| last.is_none_or(|row| it.is_ahead(row.position())))
    }

    /// Takes the answer to the request that names this partition.
    pub fn add(&mut self, partition: PartitionId, answer: ScanPage) {
        let Some(next) = self.unfinished.get_mut(&partition) else { return };
        (next.cursor, next.limit) = (answer.cursor, next.limit.saturating_mul(8));
        if answer.is_done {
            self.unfinished.remove(&partition);
        }
        let page = &mut self.page;
        page.snapshot = answer.snapshot;
        page.are_expiries_in_doubt |= answer.are_expiries_in_doubt;
        page.rows.extend(answer.rows);
        page.rows.sort_by(|a, b| self.scan.compare(a.position(), b.position()));
        let (mut count, mut bytes) = (0, 0);
        page.rows.retain(|row| {
            let fits = count < self.scan.rows_max() && bytes < limits::SCAN_BYTES;
            (count, bytes) = (count + 1, bytes + row.key.len() + row.row.value.len());
            page.is_done &= fits;
            fits
        });
        self.is_full = count >= self.scan.rows_max() || bytes >= limits::SCAN_BYTES;
    }

    /// If some requests are left, the page ends where the first of them would begin.
    pub fn finish(self) -> ScanPage {
        let earliest = self.requests().reduce(|a, b| {
            if b.cursor.is_empty() || !a.is_ahead(unqualify(&b.cursor)) { b } else { a }
        });
        let (earliest, mut page) = (earliest.cloned(), self.page);
        page.is_done &= self.unfinished.is_empty();
        page.cursor = match earliest {
            Some(request) => {
                page.rows.retain(|row| !request.is_ahead(row.position()));
                request.cursor
            }
            None => page.rows.last().map_or_else(Bytes::new, ScannedRow::cursor),
        };
        page.count = page.rows.len() as u64;
        page
    }
}
