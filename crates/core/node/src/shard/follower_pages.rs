//! Serves the pages of a table snapshot at a replica that does not lead.
//!
//! A snapshot never changes, so any replica that holds it gives the same rows. A leader that has
//! restarted or loaded a peer's state has none, and its node asks the others. Only its own confirmed
//! read shows that the table has not been dropped, so a client's pages go to the leader first.

use kore_model::{Instant, NotAttempted, Scan, ScanView, TableId};
use kore_partition::ReadTime;

use super::leader_state::BUSY;
use super::raft_group_replica::RaftGroupReplica;
use super::reads::PendingRead;
use super::scans::{PendingScan, SCANS_MAX};
use crate::Caller;
use crate::context::Context;
use crate::job::ReadQuery;

impl RaftGroupReplica {
    pub fn admit_follower_page(
        &mut self,
        caller: Caller,
        table: TableId,
        scan: Box<Scan>,
        deadline: Instant,
        cx: &mut Context,
    ) {
        let state = &self.applier.state;
        if !matches!(scan.view, ScanView::Snapshot(id) if state.can_read_snapshot((id, table))) {
            return cx.refuse(caller, NotAttempted::not_leader(self.id(), self.raft.leader()));
        }
        if self.follower_pages.len() >= SCANS_MAX {
            return cx.refuse(caller, BUSY);
        }
        let query = ReadQuery::Scan(table, scan);
        let read = PendingRead { caller, query, deadline, is_unconfirmed: false };
        let page = PendingScan::new(read, state, ReadTime::default());
        self.follower_pages.push(page);
        self.serve_follower_pages(cx);
    }

    /// Answers as many as the shard's budget for scans allows.
    pub fn serve_follower_pages(&mut self, cx: &mut Context) {
        if !self.follower_pages.is_empty() {
            self.refuse_follower_pages(cx.now.instant, cx);
            self.scanner.serve(&mut self.follower_pages, &mut self.applier.state, cx);
        }
    }

    /// The budget has room again. Returns whether the replica leads, and has scans that wait.
    pub fn resume_scans(&mut self, cx: &mut Context) -> bool {
        self.serve_follower_pages(cx);
        self.leadership.state.as_ref().is_some_and(|it| !it.reads.scans.is_empty())
    }

    /// Refuses those whose deadlines are at or before `time`.
    pub fn refuse_follower_pages(&mut self, time: Instant, cx: &mut Context) {
        for page in self.follower_pages.extract_if(.., |page| page.read.deadline <= time) {
            cx.refuse(page.read.caller, BUSY);
        }
    }
}
