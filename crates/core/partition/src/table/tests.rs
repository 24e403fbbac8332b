//! Checks a table against a plain map, with enough inserts and deletes to cause compaction.

use std::collections::BTreeMap;

use kore_model::{Layout, TableId, Version};
use kore_time::DeletionDelays;
use proptest::prelude::*;

use super::*;
use crate::CheckpointSlice;
use crate::checkpoint::Item;
use crate::codec::Reader;

const UNSEEN: Option<fn(RowRef) -> bool> = None;

type Rows = BTreeMap<Vec<u8>, Row>;

#[derive(Clone, Debug)]
enum Step {
    Put {
        len: usize,
        ttl: Option<u64>,
    },
    Delete,
    /// Expires rows, except for the step's keys, which count as locked.
    Expire {
        limit: usize,
    },
    Save {
        limit: usize,
    },
    MarkAllDirty,
}

/// Each step applies to every `n`th key of a range.
fn steps() -> impl Strategy<Value = Vec<(Step, u16, u16, usize)>> {
    let len = prop::sample::select(vec![0, 30, 700, 5000]);
    let step = prop_oneof![
        6 => (len, prop::option::of(0..8u64)).prop_map(|(len, ttl)| Step::Put { len, ttl }),
        4 => Just(Step::Delete),
        3 => (0..400usize).prop_map(|limit| Step::Expire { limit }),
        3 => (1..600usize).prop_map(|limit| Step::Save { limit }),
        1 => Just(Step::MarkAllDirty),
    ];
    prop::collection::vec((step, 0..300u16, 0..300u16, 1..4usize), 0..40)
}

fn rows(table: &Table) -> Rows {
    let keys = table.index.values().map(|slot_id| table.store.get(slot_id).key);
    keys.map(|key| (key.to_vec(), table.read(key).unwrap())).collect()
}

fn save(table: &mut Table, loaded: &mut Table) {
    table.save(None, |change| {
        loaded.load(change, None);
        true
    });
}

#[test]
fn a_checkpoint_keeps_a_locked_row_though_a_later_one_has_expired() {
    let (mut table, mut loaded) =
        (Table::new(Layout::new(1, None)), Table::new(Layout::new(1, None)));
    for (n, key) in (1..).zip([b"locked", b"unused"]) {
        table.put(RowRef { key, version: Version(n), expires: Some(Timestamp(n)), value: b"" });
    }
    save(&mut table, &mut loaded);
    assert_eq!(
        table.expire(Timestamp(3), DeletionDelays::NONE, 2, |key, _| key != b"locked", UNSEEN),
        1
    );
    save(&mut table, &mut loaded);
    assert!(rows(&loaded).into_keys().eq([b"locked"]));
}

proptest! {
    #[test]
    fn a_table_and_its_checkpoint_have_the_rows_of_a_map(steps in steps()) {
        let (mut table, mut loaded, mut map) = (Table::new(Layout::new(1, None)), Table::new(Layout::new(1, None)), Rows::new());
        let mut versions = (1..).map(Version);
        for (now, (step, first, count, n)) in (1..).map(Timestamp).zip(steps) {
            let keys: Vec<_> =
                (first..first + count).step_by(n).map(|key| key.to_be_bytes().to_vec()).collect();
            match step {
                Step::Put { len, ttl } => for (key, version) in keys.into_iter().zip(&mut versions) {
                    let (value, expires) = (vec![key[1]; len], ttl.map(|ttl| Timestamp(now.0 + ttl)));
                    table.put(RowRef { key: &key, version, expires, value: &value });
                    map.insert(key, Row { value: value.into(), version, expires });
                },
                Step::Delete => for key in keys {
                    table.delete(&key);
                    map.remove(&key);
                },
                Step::Expire { limit } => {
                    let may_expire = |key: &[u8]| keys.binary_search(&key.to_vec()).is_err();
                    let mut due: Vec<_> = (map.iter().filter(|(key, _)| may_expire(key)))
                        .filter_map(|(key, row)| Some((row.expires?, row.version, key.clone())))
                        .filter(|(time, ..)| *time <= now)
                        .collect();
                    due.sort();
                    prop_assert_eq!(table.has_expired(now, |row| may_expire(row.key)), !due.is_empty());
                    prop_assert_eq!(table.expire(now, DeletionDelays::NONE, limit, |key, _| may_expire(key), UNSEEN), due.len().min(limit));
                    for (.., key) in due.iter().take(limit) { map.remove(key); }
                }
                Step::Save { mut limit } => _ = table.save(None, |change| {
                    loaded.load(change, None);
                    limit -= 1;
                    limit > 0
                }),
                Step::MarkAllDirty => {
                    table.mark_all_dirty();
                    loaded = Table::new(Layout::new(1, None));
                }
            }
            prop_assert!(rows(&table) == map);
            prop_assert!(table.dirty_count() > 0 || rows(&loaded) == map);
            prop_assert!(table.dirty_count() > 0 || loaded.bytes() == table.bytes());
            prop_assert_eq!(loaded.dirty_count(), 0);
        }
    }
}

proptest! {
    /// The index is built a little at a time, between writes that move rows to other pages.
    #[test]
    fn an_ordered_index_has_the_keys_with_its_prefix(steps in steps(), prefix in 0..3u8) {
        let (mut table, mut versions) = (Table::new(Layout::new(1, None)), (1..).map(Version));
        let prefix = &[prefix][..usize::from(prefix < 2)];
        for (now, (step, first, count, n)) in (1..).map(Timestamp).zip(steps) {
            let keys = (first..first + count).step_by(n).map(u16::to_be_bytes);
            match step {
                Step::Put { len, ttl } => for (key, version) in keys.zip(&mut versions) {
                    let expires = ttl.map(|ttl| Timestamp(now.0 + ttl));
                    table.put(RowRef { key: &key, version, expires, value: &vec![0; len] });
                },
                Step::Delete => keys.for_each(|key| _ = table.delete(&key)),
                Step::Expire { limit } => _ = table.expire(now, DeletionDelays::NONE, limit, |_, _| true, UNSEEN),
                Step::Save { limit } => _ = table.build_order(Sorting::ByPartition, prefix, limit / 4),
                Step::MarkAllDirty => _ = table.release_order(count.into()),
            }
            let mut finished = table.clone();
            finished.build_order(Sorting::ByPartition, prefix, usize::MAX);
            let scan = kore_model::Scan::new("").with_prefix(prefix.to_vec());
            let range = KeyRange::new(&scan, scan.partition, table.layout());
            let indexed = finished.keys_in(&range).unwrap();
            let indexed = indexed.map(|key| key.stored().to_vec());
            let wanted = rows(&table).into_keys().filter(|key| key.starts_with(prefix));
            prop_assert!(indexed.eq(wanted));
        }
    }
}

proptest! {
    /// The index is built a little at a time, between writes that move rows to other slots.
    #[test]
    fn a_secondary_index_has_exactly_the_rows_with_its_field(steps in steps()) {
        let (mut table, mut versions) = (Table::new(Layout::new(1, None)), (1..).map(Version));
        let definitions = [("i".into(), kore_model::IndexDefinition::on(["/n"]))].into();
        let mut dropped = DroppedOrders::default();
        for (now, (step, first, count, n)) in (1..).map(Timestamp).zip(steps) {
            let instant = kore_model::Instant::default() + std::time::Duration::from_millis(300 * now.0);
            table.follow_definitions(&definitions, &mut dropped, instant, || now.0);
            let keys = (first..first + count).step_by(n).map(u16::to_be_bytes);
            match step {
                Step::Put { len, ttl } => for (key, version) in keys.zip(&mut versions) {
                    let (expires, name) = (ttl.map(|ttl| Timestamp(now.0 + ttl)), ["n", "n", "m"][n - 1]);
                    let value = format!("{{\"{name}\":{}}}{}", count % 3, " ".repeat(len));
                    table.put(RowRef { key: &key, version, expires, value: value.as_bytes() });
                },
                Step::Delete => keys.for_each(|key| _ = table.delete(&key)),
                Step::Expire { limit } if n == 1 => table.move_expiries(|_| 1 << (limit % 20)),
                Step::Expire { limit } => _ = table.expire(now, DeletionDelays::NONE, limit, |_, _| true, UNSEEN),
                Step::Save { limit } => _ = table.build_indexes(limit / 4),
                Step::MarkAllDirty => table.follow_definitions(&BTreeMap::new(), &mut dropped, instant, || 0),
            }
            let mut finished = table.clone();
            finished.follow_definitions(&definitions, &mut dropped, instant, || 0);
            finished.build_indexes(usize::MAX);
            let (index, all) = (&finished.secondary_indexes()[0], rows(&table));
            let entries = index.range((std::ops::Bound::Unbounded, std::ops::Bound::Unbounded));
            let indexed = entries.filter(|it| !it.1.is_tombstone).map(|(bytes, it)| kore_model::entry_key::stored(&bytes[it.split.into()..]));
            let mut wanted = Vec::from_iter(all.iter().filter(|it| it.1.value[2] == b'n'));
            wanted.sort_by_key(|it| it.1.value[5]);
            prop_assert!(indexed.eq(wanted.iter().map(|it| &it.0[..])));
            prop_assert_eq!((index.size().rows, index.size().visited()), (wanted.len() as u64, all.len() as u64));
        }
    }
}

/// About ten pairs of a row that goes and one that stays have the same 32 bits of hash.
#[test]
fn a_sweep_tells_apart_rows_whose_keys_have_the_same_hash() {
    let (mut table, count) = (Table::new(Layout::new(8, Some(2))), 400_000_u64);
    for nth in 0..count {
        let (key, expires) = (
            &xxhash_rust::xxh3::xxh3_128(&nth.to_le_bytes()).to_le_bytes(),
            Some(Timestamp(nth / (count / 2))),
        );
        table.put(RowRef { key, version: Version(nth), expires, value: b"" });
    }
    table.expire(Timestamp(0), DeletionDelays::NONE, usize::MAX, |_, _| true, UNSEEN);
    assert_eq!(table.len() as u64, count / 2);
    assert!(table.index.values().all(|it| table.store.get(it).expires == Some(Timestamp(1))));
    table.expire(Timestamp(1), DeletionDelays::NONE, usize::MAX, |_, _| true, UNSEEN);
    assert!((0..8).all(|it| table.sizes().of(kore_model::PartitionId(it)) == (0, 0)));
}

proptest! {
    /// So many rows come and go that they move between pages, and their places must move with them.
    #[test]
    fn a_base_and_its_last_segments_have_the_rows_of_the_table(steps in steps()) {
        let (mut table, mut versions) = (Table::new(Layout::new(1, None)), (1..).map(Version));
        let mut base = table.clone();
        let mut segments = std::collections::VecDeque::<(SegmentId, CheckpointSlice)>::new();
        for (now, (step, first, count, n)) in (1..).map(Timestamp).zip(steps) {
            let keys = (first..first + count).step_by(n).map(u16::to_be_bytes);
            match step {
                Step::Put { len, ttl } => for (key, version) in keys.zip(&mut versions) {
                    let expires = ttl.map(|ttl| Timestamp(now.0 + ttl));
                    table.put(RowRef { key: &key, version, expires, value: &vec![0; len.min(700)] });
                },
                Step::Delete => keys.for_each(|key| _ = table.delete(&key)),
                Step::Expire { limit } => _ = table.expire(now, DeletionDelays::NONE, limit, |_, _| true, UNSEEN),
                Step::Save { .. } | Step::MarkAllDirty => {}
            }
            let dropped = Vec::from_iter(segments.drain(..segments.len().saturating_sub(n)).map(|it| it.0));
            table.promote(&dropped, |change| {
                base.load(change, None);
                true
            });
            let (id, mut slice) = (SegmentId(now.0), CheckpointSlice::default());
            table.save(Some(id), |change| slice.push(&Item::of_table(TableId(0), change)) > 0);
            segments.push_back((id, slice));

            let mut loaded = base.clone();
            for (id, slice) in &segments {
                let bytes = slice.blocks.concat();
                let mut items = Reader(&bytes);
                while let Some(item) = items.read() {
                    let change = match item {
                        Item::Rows(_, rows) => {
                            let (mut run, mut rows) = (RowRun::default(), Reader(rows));
                            while let Some(row) = run.read(&mut rows) {
                                loaded.load(TableDelta::Row(row), Some(*id));
                            }
                            continue;
                        }
                        Item::Tombstone(_, key) => TableDelta::Tombstone(key),
                        Item::Expired(_, last) => TableDelta::Expired(last),
                        other => panic!("{other:?} is not a table's"),
                    };
                    loaded.load(change, Some(*id));
                }
            }
            prop_assert!(rows(&loaded) == rows(&table));
        }
    }
}
