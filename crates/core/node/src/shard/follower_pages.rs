//! Serves the pages of a table snapshot at a replica that does not lead.
//!
//! A snapshot never changes, so any replica that holds it gives the same rows, and needs no quorum. A
//! leader that has restarted or loaded a peer's state has none, and its node asks the others.

use kore_model::{Instant, ScanView};
use kore_partition::ReadTime;

use super::leader_state::BUSY;
use super::partition_replica::PartitionReplica;
use super::reads::PendingRead;
use super::scans::{PendingScan, SCANS_MAX};
use crate::Caller;
use crate::context::Context;
use crate::job::{JobBody, ReadQuery};

impl PartitionReplica {
    /// Whether the job asks for a page of a snapshot that we can read.
    pub fn holds_snapshot_for(&self, body: &JobBody) -> bool {
        let JobBody::Read(ReadQuery::Scan(table, scan)) = body else { return false };
        let partition = &self.applier.partition;
        matches!(scan.view, ScanView::Snapshot(id) if partition.can_read_snapshot((id, *table)))
    }

    pub fn admit_follower_page(
        &mut self,
        caller: Caller,
        query: ReadQuery,
        deadline: Instant,
        cx: &mut Context,
    ) {
        if self.follower_pages.len() >= SCANS_MAX {
            return cx.refuse(caller, BUSY);
        }
        let read = PendingRead { caller, query, deadline, is_unconfirmed: false };
        let page = PendingScan::new(read, &self.applier.partition, ReadTime::default());
        self.follower_pages.push(page);
        self.serve_follower_pages(cx);
    }

    /// Answers as many as the shard's budget for scans allows.
    pub fn serve_follower_pages(&mut self, cx: &mut Context) {
        if !self.follower_pages.is_empty() {
            self.refuse_follower_pages(cx.now.instant, cx);
            self.scanner.serve(&mut self.follower_pages, &mut self.applier.partition, cx);
        }
    }

    /// Refuses those whose deadlines are at or before `time`.
    pub fn refuse_follower_pages(&mut self, time: Instant, cx: &mut Context) {
        for page in self.follower_pages.extract_if(.., |page| page.read.deadline <= time) {
            cx.refuse(page.read.caller, BUSY);
        }
    }
}
