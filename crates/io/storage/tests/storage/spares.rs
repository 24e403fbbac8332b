//! The files of deleted segments become new segments, and nothing of their old events is left.

use std::ops::Range;
use std::sync::Arc;

use kore_model::{Event, Offset, PartitionId, Timestamp};
use kore_storage::{
    BadSector, Disk, EventStore, EventStoreConfig, MemoryDisk, ReadMiss, RealDisk, Result,
};

use crate::events::STREAM;
use crate::interleaved::InterleavedDisk;

/// The two logs have record batches of one size at the same offsets. So each one that is left in a reused
/// file lies just where a true one would.
const OLD: PartitionId = PartitionId(0);
const NEW: PartitionId = PartitionId(1);
/// A segment takes ten events, and their record batches begin here.
const BATCHES_AT: u64 = 44 << 10;
const CONFIG: EventStoreConfig = EventStoreConfig {
    memory_bytes: 1 << 20,
    segment_bytes: 5000,
    extent_bytes: 1000,
    compresses: false,
};

fn event(partition: PartitionId) -> Event {
    Event::new("", vec![b'a' + partition.0 as u8; 442])
}

fn open(disk: &(impl Disk + Clone + 'static)) -> EventStore {
    let store = EventStore::open(Arc::new(disk.clone()), CONFIG).unwrap();
    store.set_salt(Some(7));
    store
}

fn publish(store: &EventStore, partition: PartitionId, offsets: Range<u64>) -> Result<()> {
    for offset in offsets.map(Offset) {
        store.append(STREAM, partition, offset, Timestamp(1), &[event(partition)])?;
    }
    store.sync(STREAM, partition)
}

fn delete(store: &EventStore, before: u64) -> Result<()> {
    store.delete_before(STREAM, OLD, Offset(before));
    store.maintain()
}

/// The next segment that `OLD` deletes has the offsets of the next that `NEW` begins, from 10 to 20.
/// No event is in memory.
fn prepared(open: impl Fn() -> EventStore) -> EventStore {
    let store = open();
    publish(&store, OLD, 0..25).unwrap();
    publish(&store, NEW, 0..10).unwrap();
    delete(&store, 10).unwrap();
    let store = open();
    store.reuse_files();
    store
}

fn read(store: &EventStore, partition: PartitionId, offset: u64) -> Result<Event, ReadMiss> {
    let found = store.read(STREAM, partition, Offset(offset), 0).unwrap()?;
    let mut records = kore_records::decode(found.record_batches.concat().into());
    Ok(records.next().unwrap().unwrap().event)
}

fn spares(disk: &dyn Disk) -> Vec<String> {
    let names = disk.list("events").unwrap().into_iter().filter(|it| it.ends_with(".spare"));
    names.map(|it| format!("events/{it}")).collect()
}

fn bytes_on(disk: &MemoryDisk) -> u64 {
    disk.files().iter().map(|(_, size)| size).sum()
}

#[test]
fn no_power_cut_during_a_reuse_loses_an_event_or_brings_one_back() {
    for (steps, seed) in (0..).flat_map(|steps| (0..40).map(move |seed| (steps, seed))) {
        let (disk, mut synced) = (MemoryDisk::new(), 10);
        let store = prepared(|| open(&disk));
        disk.halt_after(steps);
        let mut work = || {
            delete(&store, 20)?;
            assert!(!spares(&disk).is_empty() || disk.sync_directory("").is_err());
            for end in [13, 16, 24] {
                publish(&store, NEW, synced..end)?;
                synced = end;
            }
            while store.release_spare_room()? {}
            Result::<()>::Ok(())
        };
        let is_done = work().is_ok();
        disk.crash(seed);

        let store = open(&disk);
        store.scrub(usize::MAX).for_each(|step| _ = step.unwrap());
        let damage = store.take_damage();
        assert!(damage.is_empty() && spares(&disk).is_empty(), "{steps}, {seed}: {damage:?}");
        // The log's replay gives what was not synced. Whatever the store has recovered stays.
        publish(&store, NEW, synced..24).unwrap();
        assert!((0..24).all(|at| read(&store, NEW, at) == Ok(event(NEW))), "{steps}, {seed}");
        let kept = store.retained_offsets(STREAM, OLD).start.0..25;
        assert!(kept.into_iter().all(|at| read(&store, OLD, at) == Ok(event(OLD))));
        if is_done && seed == 39 {
            return assert!(steps > 20);
        }
    }
}

#[test]
fn a_spare_holds_no_deleted_event_on_a_real_disk_either() {
    let root = tempfile::tempdir().unwrap();
    let disks: [Arc<dyn Disk>; 2] =
        [Arc::new(MemoryDisk::new()), Arc::new(RealDisk::open(root.path()).unwrap())];
    for disk in disks {
        let probe = disk.create("probe").unwrap();
        let can_blank = probe.blank().unwrap();
        let store = prepared(|| EventStore::open(disk.clone(), CONFIG).unwrap());
        delete(&store, 20).unwrap();
        assert_eq!(spares(&*disk).len(), usize::from(can_blank));
        for spare in spares(&*disk) {
            let bytes = disk.open(&spare).unwrap().read(0, 1 << 20).unwrap();
            assert!(bytes.len() as u64 > BATCHES_AT && bytes.iter().all(|&it| it == 0));
        }
        publish(&store, NEW, 10..15).unwrap();
        assert!(spares(&*disk).is_empty(), "the new segment has taken it");
        let store = EventStore::open(disk, CONFIG).unwrap();
        assert_eq!(store.end(STREAM, NEW), Offset(15));
        assert!((0..15).all(|at| read(&store, NEW, at) == Ok(event(NEW))));
    }
}

#[test]
fn a_reader_whose_file_becomes_another_segment_gets_none_of_that_one_s_events() {
    let disk = InterleavedDisk::default();
    let store = Arc::new(prepared(|| open(&disk)));
    let other_thread = store.clone();
    disk.before_read(BATCHES_AT, move || {
        delete(&other_thread, 20).and_then(|()| publish(&other_thread, NEW, 10..20)).unwrap()
    });
    assert_eq!(read(&store, OLD, 10), Err(ReadMiss::Dropped { first: Offset(20) }));
    assert!(store.take_damage().is_empty());
}

#[test]
fn spares_are_bounded_and_all_room_in_advance_is_given_back() {
    let [(plain, _), (disk, store)] = [false, true].map(|reuses| {
        let disk = MemoryDisk::new();
        let store = open(&disk);
        if reuses {
            store.reuse_files();
        }
        publish(&store, OLD, 0..305).unwrap();
        (1..=3).for_each(|nth| delete(&store, nth * 100).unwrap());
        publish(&store, OLD, 305..312).unwrap();
        publish(&store, NEW, 0..3).unwrap();
        (disk, store)
    });
    assert!((1..=8).contains(&spares(&disk).len()));
    assert!(store.release_spare_room().unwrap(), "one call does not keep its caller for long");
    while store.release_spare_room().unwrap() {}
    // The two open segments end at a page boundary.
    assert!(spares(&disk).is_empty() && bytes_on(&disk) < bytes_on(&plain) + 2 * 4096);
    let reused = disk.files().into_iter().find(|(path, _)| path.ends_with(".310.open"));
    assert_eq!(reused.unwrap().1, BATCHES_AT + 4096);
    delete(&store, 310).unwrap();
    assert!(spares(&disk).is_empty() && read(&open(&disk), OLD, 311) == Ok(event(OLD)));
}

#[test]
fn a_file_with_a_bad_sector_is_not_reused_if_that_is_known_and_stops_no_write_if_not() {
    for is_known in [true, false] {
        let disk = MemoryDisk::new();
        let store = prepared(|| open(&disk));
        let (path, _) = disk.files().into_iter().find(|it| it.0.contains(".10.20.")).unwrap();
        disk.break_sector(&path, 0, BadSector::Permanent);
        assert!(!is_known || read(&store, OLD, 10).is_ok() && store.take_damage().len() == 1);
        delete(&store, 20).unwrap();
        assert!(!is_known || spares(&disk).is_empty());
        publish(&store, NEW, 10..20).unwrap();
        assert!((0..20).all(|at| read(&open(&disk), NEW, at) == Ok(event(NEW))));
    }
}
