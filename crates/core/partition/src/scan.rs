//! Scanning a table's rows in key order, one bounded page at a time.
//!
//! - A cursor is the last key that a page examined, so it is valid at any replica and at any time.
//!   A key that exists for a whole scan is therefore returned exactly once.
//! - A live page waits for the earlier intents that write a key that it may return, as a get does.
//!   It also waits until the rows that it would show and that have expired are deleted, and until no
//!   counter that it would show has an add that has overtaken another.
//! - A page of a [snapshot](crate::snapshots) waits only until the snapshot is complete. The scan
//!   waited for expired rows before the snapshot was taken.
//! - No call does more than [`RaftGroupState::SCAN_STEPS_MAX`] steps. While the table's ordered index is
//!   being built, pages are empty, and the client's next request goes on building it.
//!
//! The index is no part of the replicated state. See `journal/scans.md`.

use std::collections::BTreeSet;

use bytes::Bytes;
use itertools::{Either, Itertools};
use kore_model::query::{CompiledQuery, Totals};
use kore_model::{Layout, Row, Scan, ScanDetail, ScanPage, ScanView, ScannedRow, TableId};
use kore_model::{PartitionId, ScanSpan, limits, unqualify};

use crate::intent::IntentState;
use crate::snapshots::{Snapshot, SnapshotKey, delta_of, writes_to};
use crate::table::{KeyRange, OrderedKey, RowRef, Sorting, Table};
use crate::totals::STEP_BYTES;
use crate::{ApplyPosition, BatchPart, Collection, RaftGroupState, ReadTime, SubBatch};

/// What a scan pays to add a key to the index of a table that is too large for the cache.
const SORT_STEPS: usize = 4;

pub(crate) const QUERY_IS_CHECKED: &str = "a scan is checked before it reaches a shard";

/// The result of trying to read a page from the applied state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PageRead {
    /// The page, and the steps that it took.
    Found(ScanPage, usize),
    /// After these steps it met a row that has expired, and must wait for a sweep.
    Overdue(usize),
    /// An intent from before the scan began is unresolved.
    Wait,
    /// Only later intents are unresolved. A new snapshot of one partition needs a moment with none,
    /// because another Raft group may order a batch before one that voted here earlier. So does a
    /// live page that has met an overtaken add after these steps.
    Unquiet(usize),
    /// The replica does not hold the snapshot.
    Expired,
    /// The table has been dropped.
    Dropped,
    /// The replica's secondary index is not yet whole.
    Unbuilt,
}

impl RaftGroupState {
    /// The most rows that one call indexes, examines or releases: about a millisecond of work.
    pub const SCAN_STEPS_MAX: usize = 2048;

    /// Reads one page. `began` is as for [`Self::get`], and `time` is the leader's time then. If
    /// this finds the first page of a new snapshot, the present state is that snapshot.
    pub fn scan(
        &mut self,
        id: TableId,
        scan: &Scan,
        began: ApplyPosition,
        time: ReadTime,
    ) -> PageRead {
        if self.has_dropped(Collection::Table(id)) {
            return PageRead::Dropped;
        }
        if let Some(obstacle) = self.obstacle(id, scan, began, time) {
            return obstacle;
        }
        let Some(table) = self.tables.get_mut(&id) else {
            return PageRead::Found(ScanPage { is_done: true, ..ScanPage::default() }, 0);
        };
        let price = if table.len() > Self::SCAN_STEPS_MAX { SORT_STEPS } else { 1 };
        let keys_max = Self::SCAN_STEPS_MAX / price;
        let steps = match scan.counts_whole_table() {
            true => 0,
            false => price * table.build_order(Sorting::of(scan), &scan.prefix, keys_max),
        };
        let table = &self.tables[&id];
        match scan.view {
            ScanView::Snapshot(snapshot) => {
                read_page(table, self.ready_snapshot((snapshot, id)), scan, steps, |_, _| None)
            }
            _ => {
                let overtaken = self.overtaken_counters(id);
                read_page(table, None, scan, steps, |row, steps| match time.is_overdue(row) {
                    true => Some(PageRead::Overdue(steps)),
                    false => overtaken.contains(row.key).then_some(PageRead::Unquiet(steps)),
                })
            }
        }
    }

    /// The keys that have been written since an unresolved add to them voted. Adds that share a lock are applied in any
    /// order, so the sum may then have a later add and lack one that was acknowledged before it.
    fn overtaken_counters(&self, table: TableId) -> BTreeSet<&[u8]> {
        let voted = self.intents.values().filter(|it| matches!(it.state, IntentState::Voted(_)));
        let keys = voted.flat_map(|intent| {
            intent.sub_batch.open().parts().filter_map(move |(_, part)| match part {
                BatchPart::Write(key, change)
                    if key.table == table && delta_of(change).is_some() =>
                {
                    (self.row(key)?.version.0 > intent.position.0).then_some(key.bytes)
                }
                _ => None,
            })
        });
        keys.collect()
    }

    /// Builds part of the indexes that an ordered table keeps, and returns the steps that it took.
    pub fn keep_order(&mut self, table: TableId) -> usize {
        let Some(table) = self.tables.get_mut(&table) else { return 0 };
        // Both begin together, so that one pass over the rows fills both.
        let mut build = |sorting, steps_max| table.build_order(sorting, &[], steps_max);
        build(Sorting::ByRoutingKey, 0);
        let steps = build(Sorting::ByPartition, Self::SCAN_STEPS_MAX);
        steps + build(Sorting::ByRoutingKey, Self::SCAN_STEPS_MAX.saturating_sub(steps))
    }

    /// Whether the scan's page would add no key to the table's ordered index.
    pub fn is_sorted_for(&self, table: TableId, scan: &Scan) -> bool {
        self.tables.get(&table).is_none_or(|it| it.is_sorted(Sorting::of(scan), &scan.prefix))
    }

    /// About how much memory the table's ordered index takes.
    pub fn scan_index_bytes(&self, table: TableId) -> usize {
        self.tables.get(&table).map_or(0, Table::order_bytes)
    }

    /// Frees part of the table's ordered index, and returns whether all of it is gone.
    pub fn release_scan_index(&mut self, table: TableId) -> bool {
        self.tables.get_mut(&table).is_none_or(|rows| rows.release_order(Self::SCAN_STEPS_MAX))
    }

    /// Frees part of the dropped tables' indexes, and returns whether there was anything to free.
    pub fn release_dropped_indexes(&mut self) -> bool {
        self.dropped_orders.release(Self::SCAN_STEPS_MAX)
    }

    /// Why no page of the snapshot can be read now, if none can.
    pub(crate) fn snapshot_obstacle(&self, key @ (_, table): SnapshotKey) -> Option<PageRead> {
        match self.has_snapshot(key) {
            _ if self.has_dropped(Collection::Table(table)) => Some(PageRead::Dropped),
            true => self.ready_snapshot(key).is_none().then_some(PageRead::Wait),
            false => Some(PageRead::Expired),
        }
    }

    /// Why the page cannot be read now, if there is a reason that takes no steps to find.
    fn obstacle(
        &self,
        id: TableId,
        scan: &Scan,
        began: ApplyPosition,
        time: ReadTime,
    ) -> Option<PageRead> {
        if let ScanView::Snapshot(snapshot) = scan.view {
            return self.snapshot_obstacle((snapshot, id));
        }
        let is_live = scan.view == ScanView::Live;
        match self.writers_of(id, |key| is_wanted(scan, key, self.layout)).min() {
            Some(oldest) if oldest <= began => return Some(PageRead::Wait),
            Some(_) if !is_live => return Some(PageRead::Unquiet(0)),
            _ => {}
        }
        // A live page looks at its own rows as it reads them. A count waits for those of the whole group,
        // so that one count clears the way for a snapshot.
        let is_overdue = |row: RowRef| {
            time.is_overdue(row)
                && (scan.counts_whole_table() || is_wanted(scan, row.key, self.layout))
        };
        let table = self.tables.get(&id).filter(|_| !is_live || scan.counts_whole_table())?;
        table.has_expired(time.latest(), is_overdue).then_some(PageRead::Overdue(0))
    }
}

impl SubBatch {
    /// Whether it writes a key of the table that the scan has yet to pass.
    pub fn writes_into(&self, table: TableId, scan: &Scan, layout: Layout) -> bool {
        writes_to(self, table, |key| is_wanted(scan, key, layout))
    }
}

fn is_wanted(scan: &Scan, stored: &[u8], layout: Layout) -> bool {
    let key @ (bytes, routing_key) = unqualify(stored);
    scan.matches(bytes, routing_key)
        && scan.is_ahead(key)
        && (scan.span == ScanSpan::RaftGroup
            || layout.rank_of_stored_key(stored) == layout.rank(scan.partition))
}

/// The partitions of this group on which the scan can match a row.
fn partitions_of(scan: &Scan, layout: Layout) -> impl Iterator<Item = PartitionId> {
    let routed = scan.routing_key.as_ref().map(|key| layout.partition_of_key(key));
    layout.partitions_of(layout.group_of(scan.partition)).filter(move |&it| {
        (scan.span == ScanSpan::RaftGroup || it == scan.partition) && routed.unwrap_or(it) == it
    })
}

/// The keys to examine, in the scan's order, or `None` if the index is incomplete.
///
/// A snapshot may have any key that has changed since, even if the table lacks it. A late write has
/// saved an old row too, so those include its key.
fn candidates<'a>(
    table: &'a Table,
    has_snapshot: bool,
    scan: &'a Scan,
) -> Option<impl Iterator<Item = &'a OrderedKey>> {
    let mut runs = Vec::new();
    for partition in partitions_of(scan, table.layout()) {
        let range = KeyRange::new(scan, partition, table.layout());
        runs.push(Either::Left(table.keys_in(&range)?));
        let changed = table.old_rows().filter(|_| has_snapshot);
        runs.extend(changed.map(|it| Either::Right(it.keys_in(&range))));
    }
    let runs = runs.into_iter().map(|mut run| {
        std::iter::from_fn(move || if scan.is_reversed { run.next_back() } else { run.next() })
    });
    let precedes = |a: &&OrderedKey, b: &&OrderedKey| {
        scan.compare(unqualify(a.stored()), unqualify(b.stored())).is_lt()
    };
    Some(runs.kmerge_by(precedes).dedup().filter(|key| scan.is_ahead(unqualify(key.stored()))))
}

/// Reads the snapshot's rows, or else the table's present ones. `steps` have been taken already.
/// `obstacle` says why a row that is met after so many steps cannot be shown, if it cannot.
fn read_page(
    table: &Table,
    snapshot: Option<&Snapshot>,
    scan: &Scan,
    mut steps: usize,
    obstacle: impl Fn(RowRef, usize) -> Option<PageRead>,
) -> PageRead {
    let mut page = ScanPage { cursor: scan.cursor.clone(), ..ScanPage::default() };
    if scan.counts_whole_table() {
        let (rows, bytes) = snapshot.map_or(table.sizes(), |it| &it.sizes).of(scan.partition);
        (page.count, page.stored_bytes, page.is_done) = (rows as u64, bytes as u64, true);
        return PageRead::Found(page, steps);
    }
    let Some(keys) = candidates(table, snapshot.is_some(), scan) else {
        return PageRead::Found(page, steps);
    };
    let (mut last, mut page_bytes) = (None::<&OrderedKey>, 0);
    let query = scan.query.compile().expect(QUERY_IS_CHECKED);
    page.totals = (scan.detail == ScanDetail::Totals).then(|| Totals::new(scan.query.sums.len()));
    page.is_done = true;
    for key in keys {
        let is_full = page.rows.len() == scan.rows_max() || page_bytes >= limits::SCAN_BYTES;
        if is_full || steps >= RaftGroupState::SCAN_STEPS_MAX {
            page.is_done = false;
            break;
        }
        (last, steps) = (Some(key), steps + 1);
        let (bytes, routing_key) = unqualify(key.stored());
        if !scan.matches(bytes, routing_key) {
            continue;
        }
        let saved = snapshot.map(|it| (it, key.by_partition(table.layout())));
        let found = match &saved {
            Some((snapshot, key)) => snapshot.row(key, table),
            None => Some(table.get_with_size(key.stored()).expect("an indexed key has a row")),
        };
        let Some((row, size)) = found else { continue };
        if let Some(obstacle) = obstacle(row, steps) {
            return obstacle;
        }
        steps += if query.reads_values() { row.value.len() / STEP_BYTES } else { 0 };
        match &mut page.totals {
            Some(totals) => query.add_to(totals, row.value),
            None if query.matches(row.value) => {
                page_bytes += add_row(row, size, scan, &query, &mut page)
            }
            None => {}
        }
    }
    if let Some(last) = last {
        page.cursor = Bytes::copy_from_slice(last.stored());
    }
    PageRead::Found(page, steps)
}

/// Adds the row to the page, and returns how many bytes that took.
pub(crate) fn add_row(
    row: RowRef,
    stored_bytes: usize,
    scan: &Scan,
    query: &CompiledQuery,
    page: &mut ScanPage,
) -> usize {
    let (bytes, routing_key) = unqualify(row.key);
    page.count += 1;
    page.stored_bytes += stored_bytes as u64;
    let selected = query.project(row.value);
    let value_bytes = selected.as_ref().map_or(row.value.len(), Vec::len) as u32;
    let value = match scan.detail {
        ScanDetail::Count | ScanDetail::Totals => return 0,
        ScanDetail::Keys => Bytes::new(),
        ScanDetail::Rows => selected.map_or_else(|| Bytes::copy_from_slice(row.value), Bytes::from),
    };
    let size = row.key.len() + value.len();
    page.rows.push(ScannedRow {
        key: Bytes::copy_from_slice(bytes),
        routing_key: routing_key.map(Bytes::copy_from_slice),
        row: Row { value, version: row.version, expires: row.expires },
        value_bytes,
    });
    size
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{RaftGroupId, Version};

    use super::*;

    #[test]
    fn the_index_of_a_dropped_table_is_freed_in_steps() {
        let mut state = RaftGroupState::new(RaftGroupId(0), Layout::new(1, None), Duration::ZERO);
        for key in (0..5 * RaftGroupState::SCAN_STEPS_MAX).map(usize::to_be_bytes) {
            let row = RowRef { key: &key, value: &[], version: Version(1), expires: None };
            state.table_mut(TableId(1)).put(row);
            state.keep_order(TableId(1));
        }
        state.drop_collection(Collection::Table(TableId(1)), &mut Vec::new());
        let steps = (0..100).take_while(|_| state.release_dropped_indexes()).count();
        assert!((5..10).contains(&steps), "{steps}");
    }
}
