//! Scans of a whole table, made of the pages of one partition after another.
//!
//! A small table has a few rows on each of hundreds of partitions, and a large one has many pages on
//! each. So the walk asks one partition at a time while pages come back full, and more at once while
//! they do not. See `docs/tables.md` for what a scan promises.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use kore_model::{
    Invalid, Key, PartitionId, Request, Response, Scan, ScanDetail, ScanPage, ScannedRow, limits,
};
use tokio::time::Instant;

use crate::{Client, Error};

/// The most partitions that one scan asks at once.
const WIDTH_MAX: usize = 16;

/// Where a scan of a whole table goes on. Its text can be kept, and parsed in another process.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanCursor {
    partition: PartitionId,
    after: Bytes,
}

/// Some rows of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TablePage {
    pub rows: Vec<ScannedRow>,
    /// It is `None` after the last page. A page that is short, or even empty, need not be the last.
    pub next: Option<ScanCursor>,
    /// See [`ScanPage::are_expiries_in_doubt`].
    pub are_expiries_in_doubt: bool,
}

/// How many rows a scan matches, and how much memory they take on one replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableSize {
    pub rows: u64,
    pub stored_bytes: u64,
}

impl Client {
    /// Reads every row that the scan matches, on all partitions. A key that exists throughout comes
    /// exactly once. The scan is not a snapshot, and keys are in order only within a partition.
    /// To copy rows with their TTLs, use [`Self::scan_page`], which says if those times are in doubt.
    pub fn scan(&self, scan: Scan) -> impl Stream<Item = Result<ScannedRow, Error>> + use<> {
        let client = self.clone();
        let pages = stream::try_unfold(Some(ScanCursor::default()), move |cursor| {
            let (client, scan) = (client.clone(), scan.clone());
            async move {
                let Some(cursor) = cursor else { return Ok::<_, Error>(None) };
                let TablePage { rows, next, .. } = client.scan_page(&scan, cursor).await?;
                Ok(Some((stream::iter(rows).map(Ok), next)))
            }
        });
        pages.try_flatten()
    }

    /// Reads up to [`Scan::limit`] rows from `cursor` on, across partitions. The default cursor is
    /// the start of the table. The scan's own partition and cursor are ignored.
    pub async fn scan_page(&self, scan: &Scan, cursor: ScanCursor) -> Result<TablePage, Error> {
        let (partitions, began) = (self.partitions_of(scan), Instant::now());
        let mut at = match cursor.partition.0 < partitions.start {
            true => ScanCursor::start_of(partitions.start),
            false => cursor,
        };
        let (mut rows, mut bytes, mut width) = (Vec::new(), 0, 1);
        let mut are_expiries_in_doubt = false;
        while at.partition.0 < partitions.end {
            let room = scan.rows_max() - rows.len();
            if room == 0 || bytes >= limits::SCAN_BYTES || began.elapsed() > self.timeout / 2 {
                return Ok(TablePage { rows, next: Some(at), are_expiries_in_doubt });
            }
            let later = (at.partition.0 + 1..partitions.end).map(ScanCursor::start_of);
            let cursors = [at.clone()].into_iter().chain(later).take(width);
            let pages = cursors.map(|from| self.scan_partition(from.apply_to(scan, room)));
            width = WIDTH_MAX.min(2 * width);
            for page in try_join_all(pages).await? {
                are_expiries_in_doubt |= page.are_expiries_in_doubt;
                let is_long = !page.is_done && !page.rows.is_empty();
                let is_finished = at.advance(page, scan, &mut rows, &mut bytes);
                width = if is_long { 1 } else { width };
                if !is_finished || rows.len() == scan.rows_max() || bytes >= limits::SCAN_BYTES {
                    break;
                }
            }
        }
        Ok(TablePage { rows, next: None, are_expiries_in_doubt })
    }

    /// Counts the rows that the scan matches. With no prefix and no routing key, this reads no rows.
    pub async fn count(&self, scan: &Scan) -> Result<TableSize, Error> {
        let scan = &scan.clone().with_detail(ScanDetail::Count);
        let count_one = |partition| async move {
            let (mut at, mut size) = (ScanCursor::start_of(partition), TableSize::default());
            loop {
                let page = self.scan_partition(at.apply_to(scan, 0)).await?;
                size = size.plus(TableSize { rows: page.count, stored_bytes: page.stored_bytes });
                if page.is_done {
                    return Ok(size);
                }
                at.after = page.cursor;
            }
        };
        let sizes = stream::iter(self.partitions_of(scan)).map(count_one);
        let add = |sum: TableSize, size| std::future::ready(Ok(sum.plus(size)));
        sizes.buffer_unordered(WIDTH_MAX).try_fold(TableSize::default(), add).await
    }

    /// Reads one page of one partition. Use it to scan partitions in parallel.
    pub async fn scan_partition(&self, scan: Scan) -> Result<ScanPage, Error> {
        match self.call(Request::Scan(scan.into()), self.timeout).await {
            Response::Scanned(page) => Ok(*page),
            other => Err(Error::from_unexpected(other)),
        }
    }

    /// The partitions on which the scan can match a row.
    fn partitions_of(&self, scan: &Scan) -> Range<u32> {
        let catalog = &self.map().catalog;
        match scan.routing_key.as_ref().map(|key| catalog.partition_of_key(key)) {
            Some(PartitionId(only)) => only..only + 1,
            None => 0..catalog.partitions,
        }
    }
}

impl TableSize {
    fn plus(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, stored_bytes: self.stored_bytes + other.stored_bytes }
    }
}

impl ScanCursor {
    fn start_of(partition: u32) -> Self {
        Self { partition: PartitionId(partition), after: Bytes::new() }
    }

    fn apply_to(&self, scan: &Scan, limit: usize) -> Scan {
        let (partition, cursor) = (self.partition, self.after.clone());
        Scan { partition, cursor, limit: limit as u32, ..scan.clone() }
    }

    /// Moves as many of the page's rows to `rows` as the scan's limit allows, and moves past them.
    /// Returns whether that finished the partition.
    fn advance(
        &mut self,
        mut page: ScanPage,
        scan: &Scan,
        rows: &mut Vec<ScannedRow>,
        bytes: &mut usize,
    ) -> bool {
        let room = scan.rows_max() - rows.len();
        if page.rows.len() > room {
            page.rows.truncate(room);
            let ScannedRow { key, routing_key, .. } = page.rows[room - 1].clone();
            let last = Key { routing_key, ..Key::new("", key) };
            (page.cursor, page.is_done) = (last.qualified().unwrap_or(last.bytes), false);
        }
        *bytes += page.rows.iter().map(|it| it.key.len() + it.row.value.len()).sum::<usize>();
        rows.append(&mut page.rows);
        match page.is_done {
            true => *self = Self::start_of(self.partition.0 + 1),
            false => self.after = page.cursor,
        }
        page.is_done
    }
}

impl fmt::Display for ScanCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.", self.partition)?;
        self.after.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl FromStr for ScanCursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parse = || {
            let (partition, hex) = text.split_once('.')?;
            let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            let after = (0..hex.len()).step_by(2).map(byte).collect::<Option<_>>()?;
            Some(Self { partition: PartitionId(partition.parse().ok()?), after })
        };
        parse().ok_or_else(|| Invalid::Malformed("that is not a scan's cursor".into()))
    }
}
