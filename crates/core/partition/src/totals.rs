//! Adds up a snapshot's rows in the order in which they are stored, which needs no index.
//!
//! A cursor is then a slot, and means nothing to another replica. So it names the replica's copy of
//! the snapshot, and a page that gets another's cursor starts again, and says so.

use kore_model::query::Totals;
use kore_model::{Scan, ScanDetail, ScanPage, ScanSpan, ScanView, TableId, unqualify};

use crate::scan::QUERY_IS_CHECKED;
use crate::snapshots::SnapshotKey;
use crate::table::RowRef;
use crate::{PageRead, RaftGroupState};

/// To read this much JSON takes about as long as a step of a scan.
pub(crate) const STEP_BYTES: usize = 256;
/// What visiting a slot counts for, besides its value.
const SLOT_BYTES: usize = 32;

/// The snapshot whose slots this scan reads, unless it reads rows in key order. It does that if it
/// wants only a part of an ordered table.
pub fn snapshot_to_add_up(scan: &Scan, table: TableId, is_ordered: bool) -> Option<SnapshotKey> {
    let ScanView::Snapshot(id) = scan.view else { return None };
    let is_whole = scan.prefix.is_empty() && !scan.is_bounded() && scan.routing_key.is_none();
    let is_of_group = scan.detail == ScanDetail::Totals && scan.span == ScanSpan::RaftGroup;
    (is_of_group && (is_whole || !is_ordered)).then_some((id, table))
}

impl RaftGroupState {
    /// Reads one page of the totals of a snapshot from [`snapshot_to_add_up`]. `random` names this
    /// replica's copy of it, unless that has a name already.
    pub fn add_up(&mut self, key: SnapshotKey, scan: &Scan, random: u64) -> PageRead {
        if let Some(obstacle) = self.snapshot_obstacle(key) {
            return obstacle;
        }
        let name = self.snapshots.name_copy(key, random).to_be_bytes();
        let own = scan.cursor.strip_prefix(&name).and_then(|it| it.try_into().ok());
        let (snapshot, table) =
            (self.ready_snapshot(key).expect("it is ready"), &self.tables[&key.1]);
        let query = scan.query.compile().expect(QUERY_IS_CHECKED);
        let (mut totals, mut bytes) = (Totals::new(scan.query.sums.len()), 0);
        let rows_max = if scan.limit == 0 { u64::MAX } else { scan.limit.into() };
        let next = snapshot.visit_rows(table, own.map_or(0, u64::from_be_bytes), |row| {
            bytes += SLOT_BYTES;
            let is_wanted = |it: &RowRef| {
                let (key, routing_key) = unqualify(it.key);
                scan.matches(key, routing_key)
            };
            if let Some(row) = row.filter(is_wanted) {
                query.add_to(&mut totals, row.value);
                bytes += if query.reads_values() { row.value.len() } else { 0 };
            }
            bytes < Self::SCAN_STEPS_MAX * STEP_BYTES && totals.rows + totals.left_out < rows_max
        });
        let page = ScanPage {
            cursor: [name, next.unwrap_or_default().to_be_bytes()].concat().into(),
            is_done: next.is_none(),
            is_restarted: own.is_none() && !scan.cursor.is_empty(),
            totals: Some(totals),
            ..ScanPage::default()
        };
        if page.is_restarted {
            crate::rare!("a sum started again at another replica");
        }
        PageRead::Found(page, bytes / STEP_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use kore_model::{Layout, RaftGroupId, SnapshotId, TotalsMerge, Version};
    use proptest::prelude::*;

    use super::*;

    const TABLE: TableId = TableId(1);
    const LAYOUT: fn() -> Layout = || Layout::new(1, None);

    /// Gives every `n`th key of a range a value of this size, or deletes those keys.
    type Change = (u16, u16, usize, Option<usize>);

    fn changes() -> impl Strategy<Value = Vec<Change>> {
        let size = prop::option::of(prop::sample::select(vec![0, 30, 700, 5000]));
        prop::collection::vec((0..300u16, 0..300u16, 1..4usize, size), 1..30)
    }

    /// Two replicas whose rows are in different slots, and the numbers in their rows.
    struct Replicas([RaftGroupState; 2], BTreeMap<u16, i64>);

    impl Replicas {
        fn apply(&mut self, (first, count, nth, size): Change, stamp: i64) {
            let keys = Vec::from_iter((first..first + count).step_by(nth));
            let number = |key: u16| stamp * 1000 + i64::from(key);
            for (replica, state) in self.0.iter_mut().enumerate() {
                let mut keys = keys.clone();
                keys.sort_by_key(|&key| if replica == 0 { key } else { !key });
                for key in keys {
                    let (table, bytes) = (state.table_mut(TABLE), format!("k{key}"));
                    let Some(size) = size else {
                        table.delete(bytes.as_bytes());
                        self.1.remove(&key);
                        continue;
                    };
                    let (value, version) = (format!("{:size$}", number(key)), Version(1));
                    table.put(RowRef {
                        key: bytes.as_bytes(),
                        version,
                        expires: None,
                        value: value.as_bytes(),
                    });
                    self.1.insert(key, number(key));
                }
            }
        }
    }

    proptest! {
        #[test]
        fn each_row_counts_once_while_rows_move_and_replicas_take_turns(
            before in changes(),
            during in changes(),
            takes_over in 0..12usize,
        ) {
            let new = |_| RaftGroupState::new(RaftGroupId(0), LAYOUT(), Duration::ZERO);
            let mut replicas = Replicas([0, 1].map(new), BTreeMap::new());
            let snapshot = |number| (SnapshotId(number), TABLE);
            for (number, change) in (100..).zip([(0, 1, 1, Some(0))].into_iter().chain(before)) {
                replicas.apply(change, number as i64);
                replicas.0.iter_mut().for_each(|it| it.take_local_snapshot(snapshot(number % 3)));
            }
            replicas.0.iter_mut().for_each(|it| it.take_local_snapshot(snapshot(3)));
            let expected = (replicas.1.len() as u64, replicas.1.values().sum::<i64>().into());

            let mut scan = Scan::new("t").with_detail(ScanDetail::Totals).with_limit(40);
            (scan.view, scan.query.sums) = (ScanView::Snapshot(SnapshotId(3)), vec!["".into()]);
            let mut merge = TotalsMerge::new(scan, LAYOUT()).unwrap();
            for (nth, &change) in during.iter().cycle().enumerate() {
                let Some(request) = merge.requests().next() else { break };
                replicas.apply(change, nth as i64);
                for state in &mut replicas.0 {
                    state.take_local_snapshot(snapshot(nth as u64 % 3));
                    state.collect_old_rows(TABLE, 200);
                }
                let replica = usize::from(nth >= takes_over);
                let read = replicas.0[replica].add_up(snapshot(3), &request, nth as u64);
                let PageRead::Found(page, _) = read else { panic!("{read:?}") };
                merge.add(request.partition, page);
            }
            let totals = merge.finish().totals.unwrap();
            prop_assert_eq!((totals.rows, totals.sums[0].total), expected);
        }
    }
}
