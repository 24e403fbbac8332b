//! One Raft group's part of a look-up, and the maintenance of the secondary indexes that it reads.
//!
//! - A live part waits for the earlier intents that write a row into its range or out of it, and for
//!   its expired rows to be deleted. It says when the entries that it examined last changed, from which
//!   [`kore_model::LookUp`] tells whether all the groups' parts are of one instant.
//! - A part of a snapshot takes the entries as candidates, tombstones included, and keeps those that the
//!   snapshot's rows have.
//!
//! Indexes are no part of the replicated state. See `journal/indexes.md`.

use std::ops::Bound::{Excluded, Included};

use bytes::Bytes;
use kore_model::query::CompiledQuery;
use kore_model::{
    CompiledIndex, IndexDefinition, IndexDefinitions, IndexRange, IndexSize, IndexStamp, Instant,
    Membership, Name, Row, Scan, ScanDetail, ScanPage, ScanView, ScannedRow, TableId, entry_key,
    limits, unqualify,
};

use crate::intent::IntentState;
use crate::snapshots::Snapshot;
use crate::table::{OrderedKey, RowRef, SecondaryIndex, Table, parsing_steps};
use crate::{
    ApplyPosition, BatchPart, ChangeRef, Collection, PageRead, RaftGroupState, ReadTime, Vote,
};

/// A part that asks only for keys gets values up to this size too, which usually saves a round.
const SMALL_VALUE_BYTES: usize = 1 << 10;
/// Passing over this many tombstones counts as one step.
const TOMBSTONES_PER_STEP: usize = 32;

impl RaftGroupState {
    /// Gives the table exactly these indexes, and takes about `steps_max` steps of building them.
    /// Returns how many. `new_build` must give a number that no other index has.
    pub fn keep_indexes(
        &mut self,
        table: TableId,
        definitions: &IndexDefinitions,
        (now, steps_max): (Instant, usize),
        new_build: impl FnMut() -> u64,
    ) -> usize {
        let Some(table) = self.tables.get_mut(&table) else { return 0 };
        table.follow_definitions(definitions, &mut self.dropped_orders, now, new_build);
        table.build_indexes(steps_max)
    }

    /// How far the index has come, and what it takes.
    pub fn index_size(
        &self,
        table: TableId,
        name: &Name,
        definition: &IndexDefinition,
    ) -> IndexSize {
        let Some(table) = self.tables.get(&table) else { return IndexSize::default() };
        let size = find_index(table, name, definition).map(|it| it.size()).unwrap_or_default();
        IndexSize { unvisited: table.len() as u64 - size.visited(), ..size }
    }

    /// About how much memory the table's secondary indexes take.
    pub fn index_bytes(&self, table: TableId) -> usize {
        let indexes = self.tables.get(&table).map_or(&[][..], Table::secondary_indexes);
        indexes.iter().map(|it| it.size().bytes as usize).sum()
    }

    /// Reads this group's part of a look-up, which is live or names its snapshot. The other arguments
    /// are as for [`Self::scan`].
    pub fn look_up(
        &self,
        id: TableId,
        (name, definition): (&Name, &IndexDefinition),
        scan: &Scan,
        began: ApplyPosition,
        time: ReadTime,
    ) -> PageRead {
        if self.has_dropped(Collection::Table(id)) {
            return PageRead::Dropped;
        }
        let table = self.tables.get(&id);
        let index = table.and_then(|it| find_index(it, name, definition));
        if table.is_some() && !index.is_some_and(SecondaryIndex::is_whole) {
            return PageRead::Unbuilt;
        }
        let query = scan.query.compile().expect("the scan has been checked");
        // A group that has never had a row of the table has no index.
        let empty = index.is_none().then(|| definition.compile().expect("the map's are checked"));
        let compiled = index.map(|it| &it.compiled).or(empty.as_ref()).expect("it has either");
        let range = compiled.range(query.filter(), scan);
        let snapshot = match scan.view {
            ScanView::Snapshot(it) if !self.has_snapshot((it, id)) => return PageRead::Expired,
            ScanView::Snapshot(it) => match self.ready_snapshot((it, id)) {
                Some(it) if index.is_some_and(|index| index.covers(it.mark)) => Some(it),
                Some(_) => return PageRead::Expired,
                None => return PageRead::Wait,
            },
            _ if self.is_writing_range(id, compiled, scan, &range, began) => {
                return PageRead::Wait;
            }
            _ => None,
        };
        let stamp = IndexStamp {
            definition: definition.digest(),
            build: index.map_or(0, |it| it.build),
            changes: index.map_or(0, SecondaryIndex::changes),
            last_change: index.map_or(0, SecondaryIndex::forgotten_change),
        };
        let page = ScanPage { index_stamp: Some(stamp), is_done: true, ..ScanPage::default() };
        match table.zip(index) {
            Some((table, index)) => {
                read_part(table, index, snapshot, (scan, &query, &range), time, page)
            }
            None => PageRead::Found(page, 0),
        }
    }

    /// Whether an intent made at or before `began` has voted to change a row that is in the range, or
    /// will be. Its batch may be visible on another group already.
    fn is_writing_range(
        &self,
        table: TableId,
        index: &CompiledIndex,
        scan: &Scan,
        range: &IndexRange,
        began: ApplyPosition,
    ) -> bool {
        let mut entry = Vec::new();
        let mut is_in_range = |key: &[u8], value: &[u8]| {
            index.write_values(value, &mut entry) == Membership::Indexed && {
                entry_key::write(key, &mut entry);
                range.contains(&entry) && is_selected(scan, key)
            }
        };
        let earlier = self.intents.values().filter(|it| {
            it.position <= began && matches!(it.state, IntentState::Voted(Vote::Yes { .. }))
        });
        earlier.flat_map(|it| it.sub_batch.open().parts()).any(|(_, part)| match part {
            BatchPart::Write(key, change) if key.table == table => {
                let old = self.row(key).map(|it| it.value);
                let new =
                    if let ChangeRef::Put { value, .. } = change { Some(value) } else { None };
                old.into_iter().chain(new).any(|value| is_in_range(key.bytes, value))
            }
            _ => false,
        })
    }
}

fn find_index<'a>(
    table: &'a Table,
    name: &Name,
    definition: &IndexDefinition,
) -> Option<&'a SecondaryIndex> {
    table.secondary_indexes().iter().find(|it| it.name == *name && it.definition == *definition)
}

fn is_selected(scan: &Scan, stored: &[u8]) -> bool {
    let (key, routing_key) = unqualify(stored);
    scan.matches(key, routing_key)
}

/// Fills the page from the snapshot's rows, or else from the table's present ones.
fn read_part(
    table: &Table,
    index: &SecondaryIndex,
    snapshot: Option<&Snapshot>,
    (scan, query, range): (&Scan, &CompiledQuery, &IndexRange),
    time: ReadTime,
    mut page: ScanPage,
) -> PageRead {
    let mut entries = index.range((Included(&range.first), Excluded(&range.end)));
    let (mut steps, mut tombstones, mut page_bytes) = (0, 0, 0);
    let (mut last, mut last_change, mut values) = (None, 0, Vec::new());
    while let Some((bytes, entry)) =
        if scan.is_reversed { entries.next_back() } else { entries.next() }
    {
        let is_full = page.rows.len() == scan.rows_max() || page_bytes >= limits::SCAN_BYTES;
        if is_full || steps + tombstones / TOMBSTONES_PER_STEP >= RaftGroupState::SCAN_STEPS_MAX {
            page.is_done = false;
            break;
        }
        let position @ (entry_values, written) = bytes.split_at(entry.split.into());
        let key = &*entry_key::stored(written);
        last = Some(position);
        if !is_selected(scan, key) {
            steps += 1;
            continue;
        }
        last_change = last_change.max(entry.change);
        let ordered = snapshot.map(|it| (it, OrderedKey::new(key, table.layout())));
        let row = match &ordered {
            Some((snapshot, key)) => snapshot.row(key, table).map(|(row, _)| row).filter(|row| {
                index.compiled.write_values(row.value, &mut values) == Membership::Indexed
                    && values == entry_values
            }),
            None if entry.is_tombstone => {
                tombstones += 1;
                continue;
            }
            None => Some(table.get(key).expect("an entry that is no tombstone has a row")),
        };
        steps += row.map_or(1, parsing_steps);
        let Some(row) = row.filter(|row| query.matches(row.value)) else { continue };
        if snapshot.is_none() && time.is_overdue(row) {
            return PageRead::Overdue(steps);
        }
        let fields = query.project(row.value);
        let row = entry_row(
            position,
            RowRef { value: fields.as_deref().unwrap_or(row.value), ..row },
            scan,
        );
        page_bytes += bytes.len() + row.row.value.len();
        page.rows.push(row);
    }
    page.cursor = last.map_or(scan.cursor.clone(), |(values, key)| IndexRange::cursor(values, key));
    page.index_stamp.iter_mut().for_each(|it| it.last_change = it.last_change.max(last_change));
    PageRead::Found(page, steps + tombstones / TOMBSTONES_PER_STEP)
}

/// The row as a part gives it. See [`kore_model::LookUp`].
fn entry_row((values, key): (&[u8], &[u8]), row: RowRef, scan: &Scan) -> ScannedRow {
    let has_value = scan.detail == ScanDetail::Rows || row.value.len() <= SMALL_VALUE_BYTES;
    let value = if has_value { Bytes::copy_from_slice(row.value) } else { Bytes::new() };
    ScannedRow {
        key: Bytes::copy_from_slice(values),
        routing_key: Some(Bytes::copy_from_slice(key)),
        row: Row { value, version: row.version, expires: row.expires },
        value_bytes: row.value.len() as u32,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::{Layout, RaftGroupId, ScanSpan, SnapshotId, Timestamp, Version};

    use super::*;

    const TABLE: TableId = TableId(1);

    /// Row `a` has the field 1 and expires at time 10, and row `b` has 2.
    fn two_rows() -> RaftGroupState {
        let mut state = RaftGroupState::new(RaftGroupId(0), Layout::new(1, None), Duration::ZERO);
        for (key, value, expires) in
            [(b"a", br#"{"n":1}"#, Some(Timestamp(10))), (b"b", br#"{"n":2}"#, None)]
        {
            state.table_mut(TABLE).put(RowRef { key, version: Version(1), expires, value });
        }
        tick(&mut state, 0);
        state
    }

    fn tick(state: &mut RaftGroupState, second: u64) {
        let definitions = [("i".into(), IndexDefinition::on(["/n"]))].into();
        let now = Instant::default() + Duration::from_secs(second);
        state.keep_indexes(TABLE, &definitions, (now, usize::MAX), || 7);
    }

    fn read(state: &RaftGroupState, view: ScanView, condition: &str, now: u64) -> PageRead {
        let scan = Scan::new("t").using_index("i").matching(condition.parse().unwrap());
        let scan = Scan { view, span: ScanSpan::RaftGroup, ..scan };
        let time = ReadTime { now: Timestamp(now), ..ReadTime::default() };
        state.look_up(
            TABLE,
            (&"i".into(), &IndexDefinition::on(["/n"])),
            &scan,
            state.position(),
            time,
        )
    }

    /// The number of its rows, and its last change.
    fn summary(read: PageRead) -> Option<(usize, u64)> {
        let PageRead::Found(page, _) = read else { return None };
        Some((page.rows.len(), page.index_stamp?.last_change))
    }

    #[test]
    fn a_part_waits_for_an_expired_row_only_if_it_would_show_it() {
        let state = two_rows();
        assert_eq!(summary(read(&state, ScanView::Live, "/n > 0", 9)), Some((2, 0)));
        assert!(matches!(read(&state, ScanView::Live, "/n > 0", 10), PageRead::Overdue(_)));
        assert_eq!(summary(read(&state, ScanView::Live, "/n > 1", 10)), Some((1, 0)));
    }

    #[test]
    fn without_a_snapshot_a_tombstone_is_freed_within_two_seconds() {
        let mut state = two_rows();
        let bytes = state.index_bytes(TABLE);
        state.table_mut(TABLE).delete(b"b");
        (1..=2).for_each(|second| tick(&mut state, second));
        assert_eq!(state.index_bytes(TABLE), bytes / 2);
    }

    #[test]
    fn a_freed_tombstone_still_counts_as_a_change_and_ends_earlier_snapshots() {
        let (mut state, snapshot) = (two_rows(), ScanView::Snapshot(SnapshotId(1)));
        state.take_local_snapshot((SnapshotId(1), TABLE));
        let bytes = state.index_bytes(TABLE);
        state.table_mut(TABLE).delete(b"b");
        assert_eq!(summary(read(&state, ScanView::Live, "/n = 1", 0)), Some((1, 0)));
        assert_eq!(summary(read(&state, ScanView::Live, "/n = 2", 0)), Some((0, 1)));
        assert_eq!(summary(read(&state, snapshot, "/n = 2", 0)), Some((1, 1)));
        (1..=9).for_each(|second| tick(&mut state, second));
        assert_eq!(summary(read(&state, snapshot, "/n = 2", 0)), Some((1, 1)), "a cut may be slow");
        tick(&mut state, 10);
        assert_eq!(state.index_bytes(TABLE), bytes / 2);
        assert_eq!(summary(read(&state, ScanView::Live, "/n = 2", 0)), Some((0, 1)));
        assert_eq!(read(&state, snapshot, "/n = 2", 0), PageRead::Expired);
    }
}
