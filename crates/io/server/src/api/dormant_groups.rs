//! Lists dormant groups, which no coordinator knows of, so that an operator can find and delete them.
//!
//! Kafka's ListGroups and the metrics leave them out. Their users describe each group, which would wake it.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use kore_groups::DORMANT_PREFIX;
use kore_model::group::{GroupState, GroupSummary};
use kore_model::{Instant, Name, RaftGroupId, Response, Scan, ScanDetail, ScanSpan};
use kore_node::Job;
use kore_wire::GroupList;

use super::Api;
use crate::os::clock;
use crate::shared::inbox::RequestCost;

/// There may be millions, so a node lists only about this many. Deleting those shows the next.
const LISTED_MAX: usize = 8192;
const SCANS_MAX: usize = 16;
const PAGE_ROWS: u32 = 256;

impl Api {
    /// Adds the dormant groups of the list's partitions, as far as they are found within `timeout`.
    pub(super) async fn add_dormant_groups(&self, list: &mut GroupList, timeout: Duration) {
        let led =
            BTreeSet::from_iter(list.partitions.iter().map(|&it| self.node.layout.group_of(it)));
        let (found, deadline) = (AtomicUsize::new(0), clock::instant() + timeout);
        let scans = stream::iter(led).map(|it| self.dormant_groups_of(it, &found, deadline));
        let mut names = BTreeSet::from_iter(scans.buffer_unordered(SCANS_MAX).concat().await);
        for awake in &list.groups {
            names.remove(&awake.group);
        }
        list.groups.extend(names.into_iter().map(|group| GroupSummary {
            group,
            state: GroupState::Empty,
            protocol_type: Name::new_static("dormant"),
            members: 0,
        }));
    }

    async fn dormant_groups_of(
        &self,
        group: RaftGroupId,
        found: &AtomicUsize,
        deadline: Instant,
    ) -> Vec<Name> {
        let scan = Scan::new("").live().with_prefix(DORMANT_PREFIX).with_detail(ScanDetail::Keys);
        let mut scan = Scan { span: ScanSpan::RaftGroup, ..scan };
        let mut names = Vec::new();
        while found.load(Relaxed) < LISTED_MAX && clock::instant() < deadline {
            let job =
                Job::scan_of_groups(self.node.layout, group, scan.clone().with_limit(PAGE_ROWS));
            let Response::Scanned(page) = self.node.run(job, RequestCost::of(0), deadline).await
            else {
                break;
            };
            found.fetch_add(page.rows.len(), Relaxed);
            let keys = page.rows.iter().map(|it| &it.key[DORMANT_PREFIX.len()..]);
            names.extend(keys.map(|it| Name::from(String::from_utf8_lossy(it))));
            if page.is_done {
                break;
            }
            scan.cursor = page.cursor;
        }
        names
    }
}
