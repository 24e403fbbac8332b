//! Scans of a whole table, made of the pages of one partition after another.
//!
//! A small table has a few rows on each of hundreds of partitions, and a large one has many pages on
//! each. So the walk asks one partition at a time while pages come back full, and more at once while
//! they do not. See `docs/tables.md` for what a scan promises.

mod read_ahead;

use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use kore_model::query::Totals;
use kore_model::{
    Invalid, NodeId, NotAttempted, PartitionId, Request, Response, Scan, ScanDetail, ScanPage,
    ScanSpan, ScanView, ScannedRow, SnapshotId, limits,
};
use kore_wire::CallOptions;
use tokio::time::Instant;

use self::read_ahead::ReadAhead;
use crate::{Client, Error};

/// The most partitions that one scan asks at once.
const WIDTH_MAX: usize = 16;

/// Where a scan of a whole table goes on. Its text can be kept, and parsed in another process. It
/// names the scan's snapshot, and so expires with that, unless the scan is live.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanCursor {
    partition: PartitionId,
    after: Bytes,
    /// It is `None` at the start, and throughout a live scan.
    snapshot: Option<SnapshotId>,
    /// The [`Scan::digest`] of the scan that it continues, as of partition 0.
    scan_digest: u32,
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
    /// Reads every row that the scan matches, on all partitions, as of one instant unless the scan is
    /// [live](Scan::live). Keys are in order within each [span](ScanSpan).
    /// To copy rows with their TTLs, use [`Self::scan_pages`], which says if those times are in doubt.
    pub fn scan(&self, scan: Scan) -> impl Stream<Item = Result<ScannedRow, Error>> + use<> {
        self.scan_pages(scan).map_ok(|page| stream::iter(page.rows).map(Ok)).try_flatten()
    }

    /// Reads the same rows as [`Self::scan`], in pages that have no cursors. It reads ahead, on several
    /// partitions at once, whose pages take turns.
    pub fn scan_pages(&self, scan: Scan) -> impl Stream<Item = Result<TablePage, Error>> + use<> {
        let client = self.clone();
        let begun = stream::once(ReadAhead::begin(client, scan));
        begun.map_ok(|it| stream::try_unfold(it, ReadAhead::next)).try_flatten()
    }

    /// Reads up to [`Scan::limit`] rows from `cursor` on, across partitions. The default cursor is
    /// the start of the table. The scan's own partition and cursor are ignored.
    pub async fn scan_page(&self, scan: &Scan, cursor: ScanCursor) -> Result<TablePage, Error> {
        self.walk(scan, cursor, self.partitions_of(scan)).await
    }

    /// Reads a page of these partitions.
    async fn walk(
        &self,
        scan: &Scan,
        cursor: ScanCursor,
        partitions: Range<u32>,
    ) -> Result<TablePage, Error> {
        if scan.is_look_up() {
            return self.look_up_page(scan, cursor).await;
        }
        let began = Instant::now();
        cursor.check(scan, &partitions)?;
        let mut at = match cursor.partition.0 < partitions.start {
            true => cursor.start_of(partitions.start),
            false => cursor,
        };
        at.scan_digest = whole(scan).digest();
        let first = at.clone();
        let (mut rows, mut bytes, mut width) = (Vec::new(), 0, 1);
        let mut are_expiries_in_doubt = false;
        while at.partition.0 < partitions.end {
            let room = scan.rows_max() - rows.len();
            // A cursor has its snapshot only once a page has been read.
            let is_late = began.elapsed() > self.timeout / 2 && at != first;
            if room == 0 || bytes >= limits::SCAN_BYTES || is_late {
                return Ok(TablePage { rows, next: Some(at), are_expiries_in_doubt });
            }
            // The width is 1 at first, so these have the snapshot that the first page takes.
            let later = (at.partition.0 + 1..partitions.end).map(|it| at.start_of(it));
            let cursors = [at.clone()].into_iter().chain(later).take(width);
            let pages = cursors.map(|from| self.read_page(from.apply_to(scan, room)));
            width = WIDTH_MAX.min(2 * width);
            for page in try_join_all(pages).await? {
                are_expiries_in_doubt |= page.are_expiries_in_doubt;
                let is_long = page.is_merged
                    || (!page.is_done && !page.rows.is_empty())
                    || 2 * page.rows.len() > room;
                let is_finished = at.advance(page, scan, &mut rows, &mut bytes);
                width = if is_long { 1 } else { width };
                if !is_finished || rows.len() == scan.rows_max() || bytes >= limits::SCAN_BYTES {
                    break;
                }
            }
        }
        Ok(TablePage { rows, next: None, are_expiries_in_doubt })
    }

    /// Counts the rows that the scan matches, as of one instant unless it is [live](Scan::live).
    /// With no prefix and no routing key, this reads no rows.
    pub async fn count(&self, scan: &Scan) -> Result<TableSize, Error> {
        let scan = &scan.clone().with_detail(ScanDetail::Count);
        let count_from = |mut at: ScanCursor| async move {
            let mut size = TableSize::default();
            loop {
                let page = self.read_page(at.apply_to(scan, 0)).await?;
                size = size.plus(TableSize { rows: page.count, stored_bytes: page.stored_bytes });
                if at.pass(&page) {
                    return Ok::<_, Error>((size, at));
                }
            }
        };
        let (start, partitions) = (ScanCursor::default(), self.partitions_of(scan));
        start.check(scan, &partitions)?;
        // The first partition's first page takes the snapshot.
        let (first, next) = count_from(start.start_of(partitions.start)).await?;
        let rest = stream::iter(partitions.skip(1)).map(|it| count_from(next.start_of(it)));
        let add = |sum: TableSize, (size, _)| std::future::ready(Ok(sum.plus(size)));
        rest.buffer_unordered(WIDTH_MAX).try_fold(first, add).await
    }

    /// Counts the rows that the scan matches, and adds up the numbers at each of these JSON Pointers,
    /// as of one instant unless the scan is [live](Scan::live). No row leaves its node.
    pub async fn totals(&self, scan: &Scan, sums: &[&str]) -> Result<Totals, Error> {
        let mut scan = scan.clone().with_detail(ScanDetail::Totals);
        scan.query.sums.extend(sums.iter().map(|&it| it.into()));
        scan.partition = PartitionId(self.partitions_of(&scan).start);
        (scan.span, scan.cursor) = (ScanSpan::Table, Bytes::new());
        loop {
            let page = self.read_page(scan.clone()).await?;
            if let Some(totals) = page.totals {
                return Ok(totals);
            }
            scan.view = page.snapshot.map_or(scan.view, ScanView::Snapshot);
            scan.cursor = page.cursor;
        }
    }

    /// Takes a snapshot of all partitions of the scan's table, and returns the scan bound to it.
    /// Every scan and count with its [`Scan::view`] is then of the same instant.
    pub async fn snapshot(&self, scan: Scan) -> Result<Scan, Error> {
        let first = Scan::new(scan.table.clone()).with_lease(scan.snapshot_lease());
        let page = self.read_page(first.with_detail(ScanDetail::Count)).await?;
        let id = page.snapshot.expect("`read_page` has checked that");
        Ok(Scan { view: ScanView::Snapshot(id), ..scan })
    }

    /// Reads one page of one partition. To scan partitions in parallel as of one instant, pass a scan
    /// from [`Self::snapshot`]. Any other that is not live takes a snapshot of this partition alone,
    /// and its later pages must name [`ScanPage::snapshot`].
    pub async fn scan_partition(&self, mut scan: Scan) -> Result<ScanPage, Error> {
        if scan.view == ScanView::NewSnapshot {
            scan.view = ScanView::NewPartitionSnapshot;
        }
        self.read_page(Scan { span: ScanSpan::Partition, ..scan }).await
    }

    /// Asks one node's own replica for a page, with no retry. Returns `None` if it gives no answer in time.
    /// That replica may lag, so the caller must know that the table has not been dropped.
    pub async fn scan_at(&self, node: NodeId, scan: Scan, timeout: Duration) -> Option<Response> {
        let options = CallOptions { direct: true, unconfirmed: true, ..CallOptions::new(timeout) };
        let page = async { self.driver.grpc(node).await?.scan(scan, options).await.ok() };
        tokio::time::timeout(timeout, page).await.ok()?
    }

    /// It sends one request, because two would be of two instants.
    async fn look_up_page(&self, scan: &Scan, cursor: ScanCursor) -> Result<TablePage, Error> {
        let scan_digest = scan.digest();
        if cursor != ScanCursor::default() {
            scan.check_digest(cursor.scan_digest)?;
        }
        // The partition's leader merges the page, so this spreads that work.
        let partition = PartitionId(rand::random_range(self.partitions_of(scan)));
        let page = self.read_page(Scan { partition, cursor: cursor.after, ..scan.clone() }).await?;
        let next = ScanCursor { after: page.cursor, scan_digest, ..ScanCursor::default() };
        let (rows, next) = (page.rows, (!page.is_done).then_some(next));
        Ok(TablePage { rows, next, are_expiries_in_doubt: page.are_expiries_in_doubt })
    }

    async fn read_page(&self, scan: Scan) -> Result<ScanPage, Error> {
        let needs_cut = scan.needs_cut();
        match self.call(Request::Scan(scan.into()), self.timeout).await {
            Response::Scanned(page) if !needs_cut || page.snapshot.is_some() => Ok(*page),
            // A scan changes nothing, so its outcome is never unknown.
            Response::Unknown(_) => Err(NotAttempted::Unavailable { partition: None }.into()),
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

/// The scan without its own partition, which a walk ignores.
fn whole(scan: &Scan) -> Scan {
    Scan { partition: PartitionId(0), ..scan.clone() }
}

impl TableSize {
    fn plus(self, other: Self) -> Self {
        Self { rows: self.rows + other.rows, stored_bytes: self.stored_bytes + other.stored_bytes }
    }
}

impl ScanCursor {
    fn start_of(&self, partition: u32) -> Self {
        Self { partition: PartitionId(partition), after: Bytes::new(), ..*self }
    }

    /// A scan cannot become a snapshot halfway, and must not stop being one unnoticed.
    fn check(&self, scan: &Scan, partitions: &Range<u32>) -> Result<(), Error> {
        let why = match (scan.view, self.snapshot) {
            _ if self.partition.0 >= partitions.end => "that cursor is past the end of this scan",
            (ScanView::NewPartitionSnapshot, _) => {
                "only `scan_partition` reads one partition alone"
            }
            (ScanView::Live, Some(_)) => "that is the cursor of a snapshot, and this scan is live",
            _ if *self == Self::default() => return Ok(()),
            (ScanView::NewSnapshot | ScanView::Snapshot(_), None) => {
                "that is the cursor of a live scan, so ask for a live scan to go on from it"
            }
            (ScanView::Snapshot(ours), Some(its)) if ours != its => {
                "that is the cursor of another snapshot"
            }
            _ => return Ok(whole(scan).check_digest(self.scan_digest)?),
        };
        Err(NotAttempted::from(Invalid::Malformed(why.into())).into())
    }

    fn apply_to(&self, scan: &Scan, limit: usize) -> Scan {
        let (partition, cursor) = (self.partition, self.after.clone());
        let view = self.snapshot.map_or(scan.view, ScanView::Snapshot);
        Scan { partition, cursor, limit: limit as u32, view, ..scan.clone() }
    }

    /// Moves as many of the page's rows to `rows` as a page's limits allow, and moves past them.
    /// Returns whether that finished the partition.
    fn advance(
        &mut self,
        mut page: ScanPage,
        scan: &Scan,
        rows: &mut Vec<ScannedRow>,
        bytes: &mut usize,
    ) -> bool {
        let fits = |it: &&ScannedRow| {
            let has_room = *bytes < limits::SCAN_BYTES;
            *bytes += it.key.len() + it.row.value.len();
            has_room
        };
        let room = page.rows.iter().take(scan.rows_max() - rows.len()).take_while(fits).count();
        if page.rows.len() > room {
            page.rows.truncate(room);
            (page.cursor, page.is_done) = (page.rows[room - 1].cursor(), false);
        }
        rows.append(&mut page.rows);
        self.pass(&page)
    }

    /// Moves past the page, and returns whether that finished the partition.
    fn pass(&mut self, page: &ScanPage) -> bool {
        self.snapshot = page.snapshot;
        match page.is_done {
            true if page.is_merged => *self = self.start_of(u32::MAX),
            true => *self = self.start_of(self.partition.0 + 1),
            false => self.after = page.cursor.clone(),
        }
        page.is_done
    }
}

impl fmt::Display for ScanCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { partition, after, snapshot, scan_digest } = self;
        let snapshot = snapshot.map(|SnapshotId(id)| format!("{id:x}")).unwrap_or_default();
        let fields = format!("{partition}.{after:x}.{snapshot}.{scan_digest:x}");
        // Without a checksum, a garbled position would skip rows unnoticed.
        write!(f, "{fields}.{:08x}", murmur2::murmur2(fields.as_bytes(), 0))
    }
}

impl FromStr for ScanCursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let parse = || {
            let [partition, hex, snapshot, digest, _] = *Vec::from_iter(text.split('.')) else {
                return None;
            };
            let byte = |at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            let cursor = Self {
                partition: PartitionId(partition.parse().ok()?),
                after: (0..hex.len()).step_by(2).map(byte).collect::<Option<_>>()?,
                snapshot: u64::from_str_radix(snapshot, 16).ok().map(SnapshotId),
                scan_digest: u32::from_str_radix(digest, 16).ok()?,
            };
            (cursor.to_string() == text).then_some(cursor)
        };
        parse().ok_or_else(|| Invalid::Malformed("that is not a scan's cursor".into()))
    }
}
