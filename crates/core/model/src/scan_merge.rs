//! Makes one page in the order of a whole table, from pages of all its Raft groups.
//!
//! It first finds the page's keys. Keys are hashed, so each group has about an equal share of them, and
//! is asked for a little more than that. Only a group that may have more of them is asked again.
//!
//! It then reads the rows, from the groups that have those keys. With large values, every group would
//! otherwise send a full page.

use std::collections::BTreeMap;
use std::mem::take;

use bytes::Bytes;

use crate::{
    Layout, PartitionId, Scan, ScanDetail, ScanPage, ScanSpan, ScannedRow, limits, unqualify,
};

/// A page of [`ScanSpan::Table`] that is being gathered. It names a group by its first partition.
#[derive(Clone, Debug)]
pub struct PageMerge {
    scan: Scan,
    /// The next request of each group that has more rows.
    unfinished: BTreeMap<PartitionId, Scan>,
    /// The first rows of those seen, each with its group.
    rows: Vec<(PartitionId, ScannedRow)>,
    is_full: bool,
    /// The page, without its rows. It is done unless one has been left out.
    page: ScanPage,
    /// Once the keys are found, the cursor after each group's last one.
    ends: Option<BTreeMap<PartitionId, Bytes>>,
}

impl PageMerge {
    /// The scan must be live, or name its snapshot.
    pub fn new(scan: Scan, layout: Layout) -> Self {
        let routed =
            scan.routing_key.as_ref().map(|it| layout.group_of(layout.partition_of_key(it)));
        let groups = || layout.groups().filter(|&it| routed.unwrap_or(it) == it);
        let limit = (2 * scan.rows_max() / groups().count() + 4) as u32;
        let scan_digest = scan.digest();
        let scan = Scan { span: ScanSpan::RaftGroup, ..scan };
        let first = |partition| Scan { partition, limit, detail: ScanDetail::Keys, ..scan.clone() };
        let groups = groups().map(|group| group.first_partition());
        let unfinished = groups.map(|it| (it, first(it))).collect();
        let page = ScanPage { is_done: true, is_merged: true, scan_digest, ..ScanPage::default() };
        Self { scan, unfinished, rows: Vec::new(), is_full: false, page, ends: None }
    }

    /// The requests of the next round. With none, the page is complete.
    pub fn requests(&self) -> impl Iterator<Item = &Scan> {
        let last = self.rows.last().filter(|_| self.is_full);
        self.unfinished
            .values()
            .filter(move |it| last.is_none_or(|(_, row)| it.is_ahead(row.position())))
    }

    /// Takes the answer to the request that names this partition.
    pub fn add(&mut self, partition: PartitionId, mut answer: ScanPage) {
        let Some(next) = self.unfinished.get_mut(&partition) else { return };
        (next.cursor, next.limit) = (answer.cursor, next.limit.saturating_mul(8));
        // A live table may have changed since its keys were read.
        if let Some(end) = self.ends.as_ref().map(|ends| unqualify(&ends[&partition])) {
            answer.rows.retain(|row| self.scan.compare(row.position(), end).is_le());
            answer.is_done |= !next.is_ahead(end);
        }
        if answer.is_done {
            self.unfinished.remove(&partition);
        }
        self.page.snapshot = answer.snapshot;
        self.page.are_expiries_in_doubt |= answer.are_expiries_in_doubt;
        self.rows.extend(answer.rows.into_iter().map(|row| (partition, row)));
        self.keep_first_rows();
    }

    /// Call this after each round's answers. If it `is_late`, it looks for no more keys, and the page
    /// ends at the last one that every group has reached.
    pub fn end_round(&mut self, is_late: bool) {
        let earliest = self.requests().reduce(|a, b| {
            if b.cursor.is_empty() || !a.is_ahead(unqualify(&b.cursor)) { b } else { a }
        });
        if self.ends.is_some() || (earliest.is_some() && !is_late) {
            return;
        }
        if let Some(request) = earliest.cloned() {
            self.rows.retain(|(_, row)| !request.is_ahead(row.position()));
            self.page.cursor = request.cursor;
        }
        self.page.is_done &= take(&mut self.unfinished).is_empty();
        self.ask_for_rows();
    }

    /// The last round must have ended, and left no request.
    pub fn finish(self) -> ScanPage {
        let rows: Vec<_> = self.rows.into_iter().map(|(_, row)| row).collect();
        ScanPage { count: rows.len() as u64, rows, ..self.page }
    }

    fn keep_first_rows(&mut self) {
        self.rows.sort_by(|a, b| self.scan.compare(a.1.position(), b.1.position()));
        let (mut count, mut bytes) = (0, 0);
        self.rows.retain(|(_, row)| {
            let fits = count < self.scan.rows_max() && bytes < limits::SCAN_BYTES;
            // A look-up's row has its indexed values as its key, and its real key as its routing key.
            let key_bytes = row.key.len() + row.routing_key.as_ref().map_or(0, |it| it.len());
            (count, bytes) = (count + 1, bytes + key_bytes + value_bytes(row, &self.scan));
            self.page.is_done &= fits;
            fits
        });
        self.is_full = count >= self.scan.rows_max() || bytes >= limits::SCAN_BYTES;
        if let Some((_, last)) = self.rows.last().filter(|_| self.is_full) {
            self.page.cursor = last.cursor();
            self.page.is_done &= self.ends.is_none() || self.unfinished.is_empty();
        }
    }

    fn ask_for_rows(&mut self) {
        let ends = self.ends.insert(BTreeMap::new());
        if self.rows.iter().all(|(_, row)| value_bytes(row, &self.scan) <= row.row.value.len()) {
            return;
        }
        self.is_full = false;
        for (partition, row) in take(&mut self.rows) {
            let new = || Scan { partition, limit: 0, ..self.scan.clone() };
            self.unfinished.entry(partition).or_insert_with(new).limit += 1;
            ends.insert(partition, row.cursor());
        }
    }
}

/// What the row's value will take in the scan's page.
fn value_bytes(row: &ScannedRow, scan: &Scan) -> usize {
    if scan.detail == ScanDetail::Rows { row.value_bytes as usize } else { 0 }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;
    use crate::{Catalog, Row, Version};

    static ZEROES: [u8; 100_000] = [0; 100_000];

    /// A table whose keys are single bytes, on eight groups.
    struct Table {
        draws: u64,
        value_bytes: usize,
        /// Whether the odd keys come and go, values change their size, and pages end early.
        is_changing: bool,
        sent_bytes: usize,
    }

    impl Table {
        fn draw(&mut self, below: usize) -> usize {
            self.draws += 1;
            xxh3_64(&self.draws.to_le_bytes()) as usize % below
        }

        fn answer(&mut self, scan: &Scan, layout: Layout) -> ScanPage {
            let mut page = ScanPage { cursor: scan.cursor.clone(), ..ScanPage::default() };
            for key in (0..100).map(|it| [if scan.is_reversed { 99 - it } else { it }]) {
                if layout.partition_of_key(&key) != scan.partition || !scan.is_ahead((&key, None)) {
                    continue;
                }
                if page.rows.len() == scan.rows_max() || (self.is_changing && self.draw(8) == 0) {
                    return page;
                }
                page.cursor = key.to_vec().into();
                if self.is_changing && key[0] % 2 == 1 && self.draw(2) == 0 {
                    continue;
                }
                let len = self.value_bytes >> if self.is_changing { self.draw(4) } else { 0 };
                let value = &ZEROES[..if scan.detail == ScanDetail::Rows { len } else { 0 }];
                self.sent_bytes += value.len();
                let row = Row { value: value.into(), version: Version(1), expires: None };
                let key = page.cursor.clone();
                page.rows.push(ScannedRow { key, routing_key: None, row, value_bytes: len as u32 });
            }
            ScanPage { is_done: true, ..page }
        }

        fn scan(&mut self, mut scan: Scan) -> Vec<u8> {
            let (layout, mut keys) = (Catalog::new(8).layout(), Vec::new());
            loop {
                let mut merge = PageMerge::new(scan.clone(), layout);
                while merge.requests().next().is_some() {
                    for request in Vec::from_iter(merge.requests().cloned()) {
                        merge.add(request.partition, self.answer(&request, layout));
                    }
                    merge.end_round(self.is_changing && self.draw(4) == 0);
                }
                let page = merge.finish();
                assert!(page.rows.len() <= scan.rows_max() && keys.len() <= 100);
                assert!(page.rows.iter().all(|it| it.row.value.len() == it.value_bytes as usize));
                keys.extend(page.rows.iter().map(|it| it.key[0]));
                if page.is_done {
                    return keys;
                }
                scan.cursor = page.cursor;
            }
        }
    }

    #[test]
    fn the_groups_send_each_value_once() {
        let value_bytes = ZEROES.len();
        let mut table = Table { draws: 0, value_bytes, is_changing: false, sent_bytes: 0 };
        assert_eq!(table.scan(Scan::new("orders")), Vec::from_iter(0..100));
        assert_eq!(table.sent_bytes, 100 * value_bytes);
    }

    #[test]
    fn a_key_that_exists_throughout_comes_once_and_in_order_while_others_change() {
        let mut table = Table { draws: 0, value_bytes: 0, is_changing: true, sent_bytes: 0 };
        for _ in 0..2000 {
            table.value_bytes = [0, 4, 20_000, ZEROES.len()][table.draw(4)];
            let (limit, is_reversed) = (table.draw(80) as u32, table.draw(2) == 0);
            let mut keys = table.scan(Scan { limit, is_reversed, ..Scan::new("orders") });
            if is_reversed {
                keys.reverse();
            }
            assert!(keys.is_sorted_by(|a, b| a < b), "{keys:?}");
            assert_eq!(keys.iter().filter(|&key| key % 2 == 0).count(), 50, "{keys:?}");
        }
    }
}
