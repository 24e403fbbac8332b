//! Makes the totals of a whole scan, from the pages of all its Raft groups.
//!
//! A large table takes longer than a caller waits. So all that has been added up goes into the page's
//! cursor, and any node can go on from there.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::query::Totals;
use crate::{Invalid, Layout, PartitionId, Scan, ScanPage, ScanSpan, ScanView};

/// A merged page of [`crate::ScanDetail::Totals`] that is being gathered.
#[derive(Clone, Debug)]
pub struct TotalsMerge {
    scan: Scan,
    /// The first partition of each Raft group, or else that of the scan's routing key.
    partitions: Vec<PartitionId>,
    progress: Progress,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Progress {
    /// Those of the groups that are done.
    totals: Totals,
    /// How many groups have been begun.
    begun: usize,
    unfinished: Vec<GroupProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GroupProgress {
    partition: PartitionId,
    cursor: Bytes,
    totals: Totals,
}

impl TotalsMerge {
    /// The most groups that are asked at once.
    pub const WIDTH: usize = 48;

    /// Without a routing key, the scan must be live or name its snapshot.
    pub fn new(scan: Scan, layout: Layout) -> Result<Self, Invalid> {
        let partitions = match &scan.routing_key {
            Some(key) => vec![layout.partition_of_key(key)],
            None => layout.groups().map(|it| it.first_partition()).collect(),
        };
        let totals = Totals::new(scan.query.sums.len());
        let progress = match &scan.cursor[..] {
            [] => Progress { totals, begun: 0, unfinished: Vec::new() },
            cursor => postcard::from_bytes(cursor)
                .ok()
                .filter(|it: &Progress| it.unfinished.len() <= Self::WIDTH)
                .ok_or_else(|| Invalid::Malformed("that is not a scan's cursor".into()))?,
        };
        let mut merge = Self { scan, partitions, progress };
        while merge.progress.unfinished.len() < Self::WIDTH && merge.begin_next().is_some() {}
        Ok(merge)
    }

    /// The next request of each group that has been begun. With none, the totals are complete.
    pub fn requests(&self) -> impl Iterator<Item = Scan> {
        self.progress.unfinished.iter().map(|it| self.request(it))
    }

    /// Takes the answer to the request that names this partition, and returns the request that follows.
    pub fn add(&mut self, partition: PartitionId, answer: ScanPage) -> Option<Scan> {
        let Progress { totals, unfinished, .. } = &mut self.progress;
        let at = unfinished.iter().position(|it| it.partition == partition)?;
        let group = &mut unfinished[at];
        if answer.is_restarted {
            group.totals = Totals::new(self.scan.query.sums.len());
        }
        // A group that has never had a row of the table gives none.
        group.totals.add(&answer.totals.unwrap_or_default());
        group.cursor = answer.cursor;
        self.scan.view = answer.snapshot.map_or(self.scan.view, ScanView::Snapshot);
        if !answer.is_done {
            return Some(self.request(&self.progress.unfinished[at]));
        }
        totals.add(&unfinished.remove(at).totals);
        self.begin_next()
    }

    pub fn finish(self) -> ScanPage {
        let is_done = self.progress.unfinished.is_empty();
        ScanPage {
            cursor: postcard::to_stdvec(&self.progress).expect("memory has no limit").into(),
            scan_digest: self.scan.digest(),
            is_done,
            is_merged: true,
            snapshot: if let ScanView::Snapshot(id) = self.scan.view { Some(id) } else { None },
            totals: is_done.then_some(self.progress.totals),
            ..ScanPage::default()
        }
    }

    fn begin_next(&mut self) -> Option<Scan> {
        let partition = *self.partitions.get(self.progress.begun)?;
        let totals = Totals::new(self.scan.query.sums.len());
        let group = GroupProgress { partition, cursor: Bytes::new(), totals };
        let request = self.request(&group);
        self.progress.begun += 1;
        self.progress.unfinished.push(group);
        Some(request)
    }

    fn request(&self, GroupProgress { partition, cursor, .. }: &GroupProgress) -> Scan {
        let (partition, cursor) = (*partition, cursor.clone());
        let is_routed = self.scan.routing_key.is_some();
        let span = if is_routed { ScanSpan::Partition } else { ScanSpan::RaftGroup };
        Scan { partition, cursor, span, ..self.scan.clone() }
    }
}
