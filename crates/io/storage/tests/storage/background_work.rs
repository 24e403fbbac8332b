//! The work of a drop, and of an idle store, does not grow with the number of partition logs.

use std::collections::BTreeMap;
use std::sync::Arc;

use kore_model::{
    Event, Offset, PartitionId, Retention, StreamId, Term, TierChange, TierCommand, TierUpdate,
    Timestamp,
};
use kore_storage::{Disk, EventStore, EventStoreConfig, MemoryDisk, StoreTime};

const STREAMS: u32 = 50;
const PARTITIONS: u32 = 40;

fn append(store: &EventStore, stream: u32, partition: u32, offset: u64) {
    let (id, events) = (PartitionId(partition), [Event::new("key", "value")]);
    store.append(StreamId(stream), id, Offset(offset), Timestamp(1), &events).unwrap();
}

/// Every log has one event in a segment, and nothing is left to do.
fn settled() -> EventStore {
    settled_on(Arc::new(MemoryDisk::new()))
}

fn settled_on(disk: Arc<MemoryDisk>) -> EventStore {
    let store = EventStore::open(disk, EventStoreConfig::default()).unwrap();
    for stream in 1..=STREAMS {
        for partition in 0..PARTITIONS {
            append(&store, stream, partition, 0);
            store.sync(StreamId(stream), PartitionId(partition)).unwrap();
        }
    }
    store.maintain().unwrap();
    store
}

fn visits(store: &EventStore, work: impl FnOnce()) -> u64 {
    let before = store.visits();
    work();
    store.visits() - before
}

#[test]
fn a_removal_visits_only_the_logs_that_it_removes() {
    let store = settled();
    assert_eq!(visits(&store, || store.remove(StreamId(1), PartitionId(0))), 0);
    assert_eq!(
        visits(&store, || store.remove_streams(|id| id == StreamId(2))),
        u64::from(PARTITIONS)
    );
    assert_eq!(visits(&store, || store.remove_partition(PartitionId(1))), u64::from(STREAMS - 1));
    let ends = [(1, 0), (2, 7), (9, 1), (9, 7)]
        .map(|(stream, partition)| store.end(StreamId(stream), PartitionId(partition)).0);
    assert_eq!(ends, [0, 0, 0, 1]);
}

#[test]
fn an_idle_store_visits_no_log() {
    let (store, retention) = (settled(), |_| Some(Retention::default()));
    let idle = || {
        store.remove_streams(|_| false);
        store.maintain().unwrap();
        assert_eq!((store.holes(), store.missing_events()), Default::default());
        assert_eq!(store.plan_compaction(StoreTime::steady(Timestamp(2)), retention).count(), 0);
        assert!(
            store
                .agree_on_purges(StoreTime::steady(Timestamp(2)), retention, |_| Vec::new())
                .is_empty()
        );
    };
    assert_eq!(visits(&store, idle), 0);
}

#[test]
fn a_hole_in_a_settled_log_is_reported_until_it_is_gone() {
    let store = settled();
    store.extend_to(StreamId(1), PartitionId(0), Offset(3));
    append(&store, 2, 1, 5);
    store.maintain().unwrap();
    assert_eq!(store.missing_events(), BTreeMap::from([(PartitionId(0), 2), (PartitionId(1), 4)]));
    for mut hole in store.holes() {
        assert!(store.skip_dropped(&mut hole, Offset(5)));
    }
    store.maintain().unwrap();
    assert_eq!(visits(&store, || assert_eq!(store.holes(), [])), 0);
}

#[test]
fn a_settled_log_that_loses_a_file_has_a_hole() {
    let disk = Arc::new(MemoryDisk::new());
    let store = settled_on(disk.clone());
    disk.remove(&format!("events/{}", disk.list("events").unwrap()[0])).unwrap();
    store.scrub(1 << 20).for_each(|step| _ = step.unwrap());
    assert_eq!(store.missing_events().into_values().sum::<u64>(), 1);
}

#[test]
fn a_settled_log_deletes_the_files_before_its_new_start() {
    let disk = Arc::new(MemoryDisk::new());
    let store = settled_on(disk.clone());
    let before = disk.list("events").unwrap();
    store.delete_before(StreamId(1), PartitionId(0), Offset(1));
    store.maintain().unwrap();
    let after = disk.list("events").unwrap();
    assert_eq!(before.iter().filter(|it| !after.contains(it)).count(), 1);
}

/// Memory covers the hole for a while, but a record batch that overlaps a segment is never written.
#[test]
fn a_hole_that_a_replayed_batch_does_not_fill_is_reported_again() {
    let (store, peer, stream, partition) = (settled(), settled(), StreamId(1), PartitionId(0));
    let events = vec![Event::new("key", "value"); 9];
    peer.append(stream, partition, Offset(1), Timestamp(1), &events).unwrap();
    let batch = peer.read(stream, partition, Offset(1), 1 << 20).unwrap().unwrap().record_batches;
    store.extend_to(stream, partition, Offset(10));
    let mut later_half = store.hole(stream, partition, Offset(5)..Offset(10));
    store.fill(&mut later_half, batch.concat().into()).unwrap();
    store.append(stream, partition, Offset(1), Timestamp(1), &events).unwrap();
    (0..2).for_each(|_| store.maintain().unwrap());
    assert_eq!(store.holes(), []);

    store.sync(stream, partition).unwrap();
    assert_eq!(store.missing_events(), BTreeMap::from([(partition, 4)]));
}

#[test]
fn retention_visits_quiet_logs_in_turn_and_changed_ones_at_once() {
    let (store, all) = (settled(), u64::from(STREAMS * PARTITIONS));
    let pass = |age| {
        let retention = |_| Some(Retention { age, ..Retention::default() }.into());
        let now = StoreTime::steady(Timestamp(2));
        for (_, partition) in store.stream_partitions() {
            store.update_tier(partition, &TierUpdate::Leading(Term(1)));
        }
        visits(&store, || {
            let plan = store.plan_retention(now, retention, |_, _| true).unwrap();
            for (_, TierCommand { log, change }) in plan.confirmed(|_| true) {
                let TierChange::Expire(offset) = change else { panic!("{change:?}") };
                store.delete_before(log.stream, log.partition, offset);
            }
        })
    };
    let week = Retention::default().age;
    assert_eq!(pass(week), all);
    let quiet = pass(week);
    assert!(quiet < all / 3, "{quiet} of {all}");
    append(&store, 1, 0, 1);
    assert_eq!(pass(week), quiet + u64::from(PARTITIONS));
    store.note_new_settings();
    assert_eq!(pass(week), all);

    // Only time passes.
    (0..4).for_each(|_| _ = pass(std::time::Duration::ZERO));
    let kept = |stream| store.retained_offsets(StreamId(stream), PartitionId(3));
    assert!((1..=STREAMS).all(|stream| kept(stream).is_empty()));
}

#[test]
fn events_reach_the_disk_at_the_pace_at_which_they_come_and_each_log_gets_its_turn() {
    const MEMORY_BYTES: usize = 400_000;
    let disk = Arc::new(MemoryDisk::new());
    let config = EventStoreConfig { memory_bytes: MEMORY_BYTES, ..EventStoreConfig::default() };
    let store = EventStore::open(disk.clone(), config).unwrap();
    for (offset, partition) in (0..200).flat_map(|it| (0..PARTITIONS).map(move |id| (it, id))) {
        append(&store, 1, partition, offset);
        let before = disk.files();
        store.flush_if_due().unwrap();
        let written = disk.files().into_iter().filter(|file| !before.contains(file)).count();
        assert!(written <= 2, "one event had {written} logs flushed");
        assert!(store.held_bytes() <= MEMORY_BYTES);
    }
    assert_eq!(disk.files().len(), PARTITIONS as usize);
}
