//! Reads a page in the order of a whole table, or its totals, by asking every Raft group.

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use kore_model::{
    Invalid, Layout, NotAttempted, PageMerge, PartitionId, Request, Response, Scan, ScanView,
    TotalsMerge, limits,
};
use tokio::time::Instant;

use super::Api;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

/// The most groups that are asked at once.
const WIDTH: usize = 48;
/// The memory that a merge reserves. It reads only the values that its page will have.
pub(super) const MERGE_BYTES: usize = 4 * limits::SCAN_BYTES;

impl Api {
    /// The caller's right has been checked. The groups are asked with the node's own.
    pub(super) async fn merged_page(
        &self,
        principal: &Principal,
        scan: Scan,
        layout: Layout,
        deadline: Instant,
    ) -> Result<Response, NotAttempted> {
        limits::check_scan(&scan)?;
        if scan.partition != PartitionId(0) && scan.routing_key.is_none() {
            let why = "a scan in the order of the whole table must name partition 0";
            return Err(Invalid::Malformed(why.into()).into());
        }
        if scan.view == ScanView::NewPartitionSnapshot {
            let why =
                "a scan in the order of the whole table cannot take a snapshot of one partition";
            return Err(Invalid::Malformed(why.into()).into());
        }
        let _permit = self.reserve_task(principal, RequestCost::of(MERGE_BYTES))?;
        // An index may take longer to build than the caller waits, so the page may end early.
        let last_round = deadline - (deadline - Instant::now()) / 2;
        let ask = |scan: Scan| async move {
            let (partition, request) = (scan.partition, Request::Scan(scan.into()));
            (partition, self.forwarder.forward(request, deadline - Instant::now()).await)
        };
        if scan.merges_totals() {
            let mut merge = TotalsMerge::new(Scan { limit: 0, ..scan }, layout)?;
            let mut answers = FuturesUnordered::from_iter(merge.requests().map(ask));
            while let Some((partition, answer)) = answers.next().await {
                let Response::Scanned(page) = answer else { return Ok(answer) };
                let next = merge.add(partition, *page);
                answers.extend(next.filter(|_| Instant::now() < last_round).map(ask));
            }
            return Ok(Response::Scanned(merge.finish().into()));
        }
        let mut merge = PageMerge::new(scan, layout);
        loop {
            let requests: Vec<_> = merge.requests().cloned().collect();
            let mut answers = stream::iter(requests).map(ask).buffer_unordered(WIDTH);
            while let Some((partition, answer)) = answers.next().await {
                let Response::Scanned(page) = answer else { return Ok(answer) };
                merge.add(partition, *page);
            }
            merge.end_round(Instant::now() >= last_round);
            if merge.requests().next().is_none() {
                return Ok(Response::Scanned(merge.finish().into()));
            }
        }
    }
}
