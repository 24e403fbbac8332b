//! Makes one page of a look-up, as of one instant, from the parts of all Raft groups. It only says which
//! requests to send, so the server and the simulator run the same rounds. See `journal/indexes.md`.
//!
//! Each part comes with an [`IndexStamp`]. An attempt compares those with stamps that arrived *before it
//! began*. If no part's entries have changed since then, each part is what its group held when the attempt
//! began. A batch that had committed by then had voted on all its groups, and a part waits for such votes.
//! So the page has exactly those batches, and no writer was paused for it. Otherwise the next attempt has
//! newer stamps. Only a range that keeps changing needs a snapshot.
//!
//! A part's row has its entry's values as its key, and the [rest](entry_key) as its routing key. So a
//! [`PageMerge`] puts the rows in the index's order.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    IndexDefinition, Invalid, Layout, NotAttempted, PageMerge, PartitionId, Scan, ScanDetail,
    ScanPage, ScanView, ScannedRow, SnapshotId, entry_key, limits, unqualify,
};

/// An attempt takes a round trip, and a snapshot may wait two seconds for its turn.
const ATTEMPTS_MAX: u32 = 8;

/// Where one replica's index stood when it gave a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexStamp {
    /// The [`IndexDefinition::digest`].
    pub definition: u32,
    /// Names the replica's copy of the index, whose changes the next two count.
    pub build: u64,
    pub changes: u64,
    /// The entries that the part examined have had no later change than this.
    pub last_change: u64,
}

/// The latest stamp from each Raft group, by its first partition. A node keeps them between look-ups, so
/// that one attempt is usually enough.
pub type IndexStamps = BTreeMap<PartitionId, IndexStamp>;

/// A page of a look-up that is being gathered.
#[derive(Clone, Debug)]
pub struct LookUp {
    /// The caller's scan, with its cursor as the groups take it.
    scan: Scan,
    definition: u32,
    layout: Layout,
    merge: PageMerge,
    /// The stamps that had arrived when this attempt began.
    earlier: IndexStamps,
    latest: IndexStamps,
    has_changed: bool,
    attempts: u32,
}

/// What follows a round of a [`LookUp`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookUpProgress {
    NextRound,
    /// Take a snapshot of the table, and pass it to [`LookUp::read_snapshot`].
    NeedsSnapshot,
    Complete,
}

impl LookUp {
    /// `stamps` must have arrived before this call.
    pub fn new(
        mut scan: Scan,
        definition: &IndexDefinition,
        layout: Layout,
        stamps: IndexStamps,
    ) -> Result<Self, Invalid> {
        limits::check_scan(&scan)?;
        let definition = definition.digest();
        if !scan.cursor.is_empty() {
            let why =
                "that cursor is of an earlier index with this name, so start the look-up again";
            let rest = scan.cursor.strip_prefix(&cursor_prefix(definition));
            scan.cursor = scan.cursor.slice_ref(rest.ok_or(Invalid::Malformed(why.into()))?);
        }
        let (merge, earlier) = (new_merge(&scan, ScanView::Live, layout), stamps.clone());
        let (latest, has_changed, attempts) = (stamps, false, 1);
        Ok(Self { scan, definition, layout, merge, earlier, latest, has_changed, attempts })
    }

    /// The requests of the next round.
    pub fn requests(&self) -> impl Iterator<Item = &Scan> {
        self.merge.requests()
    }

    /// Takes the answer to the request that names this partition. It fails if the group has another
    /// definition, because one of the two maps is behind.
    pub fn add(&mut self, partition: PartitionId, part: ScanPage) -> Result<(), NotAttempted> {
        let stamp = part.index_stamp.filter(|it| it.definition == self.definition);
        let stamp = stamp.ok_or(NotAttempted::IndexBuilding { partition })?;
        let is_unchanged = (self.earlier.get(&partition))
            .is_some_and(|it| it.build == stamp.build && stamp.last_change <= it.changes);
        self.has_changed |= !is_unchanged && self.scan.view == ScanView::NewSnapshot;
        self.latest.insert(partition, stamp);
        self.merge.add(partition, part);
        Ok(())
    }

    /// Call this after each round's answers. If it `is_late`, the page may end early.
    pub fn end_round(&mut self, is_late: bool) -> LookUpProgress {
        if self.has_changed && self.attempts == ATTEMPTS_MAX {
            return LookUpProgress::NeedsSnapshot;
        }
        if std::mem::take(&mut self.has_changed) {
            (self.earlier, self.attempts) = (self.latest.clone(), self.attempts + 1);
            self.merge = new_merge(&self.scan, ScanView::Live, self.layout);
            return LookUpProgress::NextRound;
        }
        self.merge.end_round(is_late);
        match self.requests().next() {
            Some(_) => LookUpProgress::NextRound,
            None => LookUpProgress::Complete,
        }
    }

    /// Begins again, in a snapshot that was asked for after the look-up began.
    pub fn read_snapshot(&mut self, id: SnapshotId) {
        (self.scan.view, self.has_changed) = (ScanView::Snapshot(id), false);
        self.merge = new_merge(&self.scan, self.scan.view, self.layout);
    }

    /// The stamps for the next look-up in this index.
    pub fn stamps(&self) -> &IndexStamps {
        &self.latest
    }

    /// It must be [complete](LookUpProgress::Complete).
    pub fn finish(self) -> ScanPage {
        let mut page = self.merge.finish();
        for ScannedRow { key, routing_key, row, .. } in &mut page.rows {
            let written = routing_key.take().unwrap_or_default();
            let stored = Bytes::from(entry_key::stored(&written).into_owned());
            let (bytes, route) = unqualify(&stored);
            (*key, *routing_key) = (stored.slice_ref(bytes), route.map(|it| stored.slice_ref(it)));
            if self.scan.detail == ScanDetail::Keys {
                row.value = Bytes::new();
            }
        }
        let cursor = [&cursor_prefix(self.definition)[..], &page.cursor].concat().into();
        ScanPage { cursor, scan_digest: self.scan.digest(), snapshot: None, ..page }
    }
}

/// Release 0.3.0 had its entries in another order, and began a cursor with the digest itself.
fn cursor_prefix(definition: u32) -> [u8; 4] {
    (!definition).to_be_bytes()
}

fn new_merge(scan: &Scan, view: ScanView, layout: Layout) -> PageMerge {
    PageMerge::new(Scan { view, ..scan.clone() }, layout)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_counts_only_beside_an_earlier_stamp_of_its_own_build() {
        let (definition, partition) = (IndexDefinition::on(["/a"]), PartitionId(0));
        let earlier =
            IndexStamp { definition: definition.digest(), build: 1, changes: 5, last_change: 0 };
        let progress = |stamp, rounds| {
            let (scan, stamps) = (Scan::new("t").using_index("i"), [(partition, earlier)].into());
            let mut look_up = LookUp::new(scan, &definition, Layout::new(1, None), stamps).ok()?;
            let part = ScanPage { index_stamp: Some(stamp), is_done: true, ..ScanPage::default() };
            let round =
                |_| look_up.add(partition, part.clone()).ok().map(|()| look_up.end_round(false));
            (0..rounds).map(round).collect::<Option<Vec<_>>>()
        };
        let [again, complete] = [LookUpProgress::NextRound, LookUpProgress::Complete];
        let unchanged = IndexStamp { changes: 9, last_change: 5, ..earlier };
        assert_eq!(progress(unchanged, 1), Some(vec![complete]));
        assert_eq!(
            progress(IndexStamp { last_change: 6, ..unchanged }, 2),
            Some(vec![again, complete])
        );
        assert_eq!(progress(IndexStamp { build: 2, ..unchanged }, 2), Some(vec![again, complete]));
        assert_eq!(progress(IndexStamp { definition: !earlier.definition, ..unchanged }, 1), None);
    }
}
