//! Reads the pages of several partitions at once, for a caller that wants every row.
//!
//! The partitions take turns, and each fills its page before its turn ends. So the same rows come in
//! the same order, unless a page takes half of the client's timeout.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::RemoteHandle;
use kore_model::{Scan, ScanDetail, ScanSpan};
use tokio::time::Instant;

use super::{ScanCursor, TablePage, WIDTH_MAX, whole};
use crate::{Client, Error};

const RENEWAL_GAP: Duration = Duration::from_secs(1);

/// A scan that is under way. Dropping it ends its calls.
pub(super) struct ReadAhead {
    client: Client,
    scan: Arc<Scan>,
    /// The start of the scan, with its snapshot.
    start: ScanCursor,
    /// The partitions that have not been begun.
    waiting: Range<u32>,
    turns: VecDeque<Turn>,
    renewed: Instant,
}

/// The next page of a walk over some partitions.
struct Turn {
    cursor: ScanCursor,
    partitions: Range<u32>,
    asked: Instant,
    page: RemoteHandle<Result<TablePage, Error>>,
}

impl ReadAhead {
    pub async fn begin(client: Client, scan: Scan) -> Result<Self, Error> {
        let (all, mut start) = (client.partitions_of(&scan), ScanCursor::default());
        start.check(&scan, &all)?;
        let mut is_serial = all.len() == 1
            || scan.span == ScanSpan::RaftGroup
            || scan.query.index.is_some()
            || scan.is_merged(&client.map().catalog);
        if !is_serial {
            // This takes the snapshot. Our map may be too old to say that the table is ordered.
            let probe = start.apply_to(&scan, 1).with_detail(ScanDetail::Keys);
            let page = client.read_page(probe).await?;
            start =
                ScanCursor { snapshot: page.snapshot, scan_digest: whole(&scan).digest(), ..start };
            is_serial = page.is_merged;
        }
        let waiting = if is_serial { 0..0 } else { all.clone() };
        let (scan, turns, renewed) = (scan.into(), VecDeque::new(), Instant::now());
        let mut ahead = Self { client, scan, start, waiting, turns, renewed };
        match is_serial {
            true => ahead.ask(ahead.start.clone(), all),
            false => (0..WIDTH_MAX).for_each(|_| ahead.begin_partition()),
        }
        Ok(ahead)
    }

    pub async fn next(mut self) -> Result<Option<(TablePage, Self)>, Error> {
        let Some(Turn { cursor, partitions, asked, page }) = self.turns.pop_front() else {
            return Ok(None);
        };
        // A slow caller must not get a failure from long ago, or one that it caused by blocking the thread.
        let is_old = asked.elapsed() > self.client.timeout / 2;
        let mut page = match page.await {
            Err(_) if is_old => self.client.walk(&self.scan, cursor, partitions.clone()).await?,
            page => page?,
        };
        let partition = partitions.start;
        match page.next.take() {
            Some(cursor) => self.ask(cursor, partitions),
            None => self.begin_partition(),
        }
        self.renew_lease(partition).await;
        Ok(Some((page, self)))
    }

    /// A slow caller may take pages that were read ahead for longer than the snapshot's lease, while the
    /// nodes hear nothing. So this asks for a partition's count, which reads no rows.
    async fn renew_lease(&mut self, partition: u32) {
        let is_needed = self.start.snapshot.is_some() && !self.turns.is_empty();
        if is_needed && self.renewed.elapsed() >= RENEWAL_GAP {
            let count = Scan::new(self.scan.table.clone()).with_detail(ScanDetail::Count);
            // If the snapshot is gone, the next page that needs it says so.
            _ = self.client.read_page(self.start.start_of(partition).apply_to(&count, 0)).await;
            self.renewed = Instant::now();
        }
    }

    fn begin_partition(&mut self) {
        if let Some(partition) = self.waiting.next() {
            self.ask(self.start.start_of(partition), partition..partition + 1);
        }
    }

    fn ask(&mut self, cursor: ScanCursor, partitions: Range<u32>) {
        let (client, scan) = (self.client.clone(), self.scan.clone());
        let (from, range) = (cursor.clone(), partitions.clone());
        let (task, page) = async move { client.walk(&scan, from, range).await }.remote_handle();
        tokio::spawn(task);
        self.turns.push_back(Turn { cursor, partitions, asked: Instant::now(), page });
    }
}
