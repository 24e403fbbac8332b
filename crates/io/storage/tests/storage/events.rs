//! The event store gives back what it was given, from memory or from disk, in bounded memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use bytes::Bytes;
use kore_model::{Event, EventAges, Offset, PartitionId, StreamId, Timestamp};
use kore_records::{Record, RecordBatch};
use kore_storage::{
    Error, EventStore, EventStoreConfig, FetchedEvents, MemoryDisk, Result, StoreTime,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::log::noise;

pub const TINY: EventStoreConfig = EventStoreConfig {
    memory_bytes: 4000,
    segment_bytes: 2000,
    extent_bytes: 500,
    compresses: true,
};
pub const STREAM: StreamId = StreamId(1);
pub const FIRST: PartitionId = PartitionId(0);

pub fn open() -> (MemoryDisk, EventStore) {
    let disk = MemoryDisk::new();
    (disk.clone(), EventStore::open(Arc::new(disk), TINY).unwrap())
}

/// Every event was committed at its date.
pub fn steady_ages() -> EventAges {
    let mut ages = EventAges::default();
    ages.push(Timestamp(u64::MAX), Timestamp(u64::MAX), 0);
    ages
}

pub fn event(partition: PartitionId, offset: u64) -> Event {
    Event::new(partition.to_string(), noise(offset, offset as usize * 37 % 150))
}

pub fn append(store: &EventStore, partition: PartitionId, count: u64, time: u64) -> Result<()> {
    let first = store.end(STREAM, partition);
    let events: Vec<_> = (first.0..first.0 + count).map(|at| event(partition, at)).collect();
    store.append(STREAM, partition, first, Timestamp(time), &events)
}

fn filled() -> (MemoryDisk, EventStore) {
    let (disk, store) = open();
    (0..100).for_each(|time| append(&store, FIRST, 1, time).unwrap());
    (disk, store)
}

/// Reads, and checks the result against the contract of `read`.
pub fn check(
    fetched: &FetchedEvents,
    partition: PartitionId,
    from: Offset,
    max_bytes: usize,
) -> Vec<Record> {
    let bytes = Bytes::from(fetched.record_batches.concat());
    if bytes.is_empty() {
        assert!(from >= fetched.end && fetched.next == from);
        return Vec::new();
    }
    let header = RecordBatch::peek(&bytes).unwrap();
    assert!((header.first..header.end()).contains(&from));
    assert!(bytes.len() <= max_bytes.max(header.len) && fetched.next <= fetched.end);
    let records: Vec<_> = kore_records::decode(bytes).map(Result::unwrap).collect();
    assert!(records.iter().map(|record| record.offset.0).eq(header.first.0..fetched.next.0));
    assert!(records.iter().all(|record| record.event == event(partition, record.offset.0)));
    records
}

proptest! {
    #[test]
    fn every_offset_and_time_is_found(
        appends in vec((0..3_usize, 0..5_u64, 0..3_u64, any::<bool>(), 0..8), 0..150),
        max_bytes in prop_oneof![Just(0), 0..3000_usize, Just(usize::MAX)],
    ) {
        let (disk, store) = open();
        let mut times = [const { Vec::new() }; 3];
        let mut now = 0;
        for (partition, count, lapse, flush_if_due, room) in appends {
            now += lapse;
            disk.set_full(room == 0);
            let appended = append(&store, PartitionId(partition as u32), count, now);
            times[partition].extend((0..count).map(|_| Timestamp(now)));
            if count > 0 && appended.is_ok() {
                prop_assert!(store.held_bytes() <= TINY.memory_bytes);
            }
            let outcome = appended.and_then(|()| if flush_if_due { store.flush_if_due() } else { Ok(()) });
            prop_assert!(matches!((outcome, room), (Ok(()), _) | (Err(Error::Full), 0)));
        }
        for (partition, times) in (0..).map(PartitionId).zip(times) {
            for from in (0..times.len() as u64 + 2).map(Offset) {
                let fetched = store.read(STREAM, partition, from, max_bytes).unwrap().unwrap();
                prop_assert_eq!(fetched.end, Offset(times.len() as u64));
                for record in check(&fetched, partition, from, max_bytes) {
                    prop_assert_eq!(record.time, times[record.offset.0 as usize]);
                }
            }
            for time in (0..now + 2).map(Timestamp) {
                let expected = times.iter().position(|&at| at >= time);
                let expected = Offset(expected.unwrap_or(times.len()) as u64);
                prop_assert_eq!(store.offset_at(STREAM, partition, time).unwrap(), Ok(expected));
            }
        }
    }
}

#[test]
fn consumers_of_the_tail_share_one_buffer_and_others_need_the_disk() {
    let (_, store) = filled();
    let read = |from| store.read_from_memory(STREAM, FIRST, Offset(from), 1000).map(Result::unwrap);
    let address = || read(99).unwrap().record_batches[0].as_ptr();
    assert_eq!(address(), address());
    assert_eq!(read(0), None);
    assert_eq!(read(100).unwrap().record_batches, [] as [Bytes; 0]);
}

#[test]
fn a_flush_writes_the_fullest_log_and_its_newest_events_stay_in_memory() {
    let (disk, quiet) = (MemoryDisk::new(), PartitionId(1));
    let config = EventStoreConfig { memory_bytes: 1 << 20, ..EventStoreConfig::default() };
    let store = EventStore::open(Arc::new(disk.clone()), config).unwrap();
    append(&store, quiet, 1, 0).unwrap();
    for end in (100..30_000).step_by(100) {
        append(&store, FIRST, 100, 0).unwrap();
        store.flush_if_due().unwrap();
        let recent = Offset(end - end.min(1500));
        assert!(store.read_from_memory(STREAM, FIRST, recent, 0).is_some(), "at {end}");
        assert!(store.held_bytes() < config.memory_bytes * 7 / 8, "appends never have to evict");
    }
    assert!(disk.files().iter().map(|(path, _)| &path[..11]).eq(["events/1-0."]));
}

#[test]
fn a_full_disk_is_reported_and_loses_nothing() {
    let (disk, store) = filled();
    disk.set_full(true);
    let outcomes: Vec<_> = (0..100).map(|time| append(&store, FIRST, 1, time)).collect();
    assert!(matches!((&outcomes[99], store.flush_if_due()), (Err(Error::Full), Err(Error::Full))));
    disk.set_full(false);
    append(&store, FIRST, 1, 0).unwrap();
    assert!(store.held_bytes() <= TINY.memory_bytes);
    for from in (0..=200).map(Offset) {
        assert_eq!(
            check(&store.read(STREAM, FIRST, from, 0).unwrap().unwrap(), FIRST, from, 0).len(),
            1
        );
    }
}

#[test]
fn removing_gives_back_files_and_memory_and_spares_the_neighbours() {
    let (disk, store) = open();
    let (one, ten) = (PartitionId(1), PartitionId(10));
    for partition in [one, ten].repeat(50) {
        append(&store, partition, 1, 0).unwrap();
    }
    store.remove_partition(one);
    store.apply_retention(StoreTime::steady(Timestamp(0)), |_| None).unwrap();
    assert_eq!(store.end(STREAM, one), Offset(0));
    assert!(
        !check(&store.read(STREAM, ten, Offset(0), 0).unwrap().unwrap(), ten, Offset(0), 0)
            .is_empty()
    );
    store.remove_partition(ten);
    store.apply_retention(StoreTime::steady(Timestamp(0)), |_| None).unwrap();
    assert_eq!((store.held_bytes(), disk.files()), (0, Vec::new()));
}

#[test]
fn the_index_passes_over_older_timestamps_and_over_no_others() {
    let (disk, store) = open();
    let timestamp = |offset: u64| Timestamp(offset * 7919 % 1000);
    for offset in 0..300 {
        let event = Event { created: Some(timestamp(offset)), ..event(FIRST, offset) };
        store.append(STREAM, FIRST, Offset(offset), Timestamp(offset), &[event]).unwrap();
    }
    store.sync(STREAM, FIRST).unwrap();
    store.apply_retention(StoreTime::steady(Timestamp(0)), |_| None).unwrap();
    for store in [store, EventStore::open(Arc::new(disk), TINY).unwrap()] {
        for (from, asked) in
            [0, 41, 299].into_iter().flat_map(|from| (900..=1000).map(move |it| (from, it)))
        {
            let due = (from..300).find(|&it| timestamp(it).0 >= asked).unwrap_or(300);
            let stop = store.skip_older(STREAM, FIRST, Offset(from), Timestamp(asked)).0;
            // It may stop at the start of an extent, which has at most eight of these events.
            let is_near = |to: u64| to < stop + 8 || (stop == from && from > 0);
            assert!((from..=due).contains(&stop) && is_near(due), "{stop} for {due}");
        }
    }
}

#[test]
fn appenders_readers_and_a_flush_thread_run_at_once() {
    const EVENTS: u64 = 6000;
    let (store, done) = (&open().1, AtomicBool::new(false));
    let consume = |partition| {
        let mut from = Offset(0);
        while from.0 < EVENTS {
            let fetched = store.read(STREAM, partition, from, 700).unwrap().unwrap();
            for record in check(&fetched, partition, from, 700) {
                let found = store.offset_at(STREAM, partition, record.time).unwrap();
                assert_eq!(found, Ok(Offset(record.time.0 * 2)));
            }
            from = fetched.next;
            thread::yield_now();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(SeqCst) {
                store.flush_if_due().unwrap();
                thread::yield_now();
            }
        });
        let consumers = [0, 1, 2].map(PartitionId).map(|partition| {
            scope.spawn(move || {
                (0..EVENTS / 2).for_each(|t| append(store, partition, 2, t).unwrap())
            });
            scope.spawn(move || consume(partition))
        });
        let outcomes = consumers.map(|consumer| consumer.join());
        done.store(true, SeqCst);
        assert!(outcomes.iter().all(Result::is_ok));
    });
}

#[test]
fn a_backup_s_hold_keeps_deleted_events_until_it_is_released_or_lapses() {
    for is_released in [true, false] {
        let (disk, cut) = (MemoryDisk::new(), kore_model::CutId(1));
        let store = EventStore::open(Arc::new(disk), EventStoreConfig::default()).unwrap();
        store.append(STREAM, FIRST, Offset(0), Timestamp(0), &[Event::new("k", "v")]).unwrap();
        store.hold_events(STREAM, FIRST, cut, Offset(1), Timestamp(0));
        store.delete_before(STREAM, FIRST, Offset(1));
        store.sync(STREAM, FIRST).unwrap();
        let is_kept = |now| {
            store.apply_retention(StoreTime::steady(Timestamp(now)), |_| None).unwrap();
            store.stored_bytes(STREAM, FIRST) > 0
        };
        assert_eq!(store.renew_holds(cut, Timestamp(50_000)), [(STREAM, FIRST, Offset(0))]);
        assert!(is_kept(100_000) && store.read(STREAM, FIRST, Offset(0), 1).unwrap().is_err());
        if is_released {
            store.release_holds(cut);
        }
        assert!(!is_kept(if is_released { 100_000 } else { 120_000 }));
    }
}

/// Forty events of 1 MB, as ten batches publish if one log entry resolves them all.
fn large_events() -> Vec<Event> {
    (0..40).map(|n| Event::new("key", vec![n; 1_000_000])).collect()
}

/// Reads all the events, and checks that no page is too large for a client.
fn read_in_pages(store: &EventStore) -> Vec<Event> {
    let (mut events, mut next) = (Vec::new(), Offset(0));
    while next < store.end(STREAM, FIRST) {
        let fetched = store.read(STREAM, FIRST, next, 1 << 20).unwrap().unwrap();
        let bytes = Bytes::from(fetched.record_batches.concat());
        assert!(bytes.len() < 8 << 20, "a page has {} bytes", bytes.len());
        let records = kore_records::decode(bytes).map(|it| it.unwrap());
        events.extend(records.filter(|it| it.offset >= next).map(|it| it.event));
        next = fetched.next;
    }
    events
}

#[test]
fn events_that_are_published_together_fit_in_pages_and_a_replay_completes_them() {
    let (disk, events) = (Arc::new(MemoryDisk::new()), large_events());
    let open = || EventStore::open(disk.clone(), EventStoreConfig::default()).unwrap();
    // A crash keeps only the first two record batches.
    let store = open();
    store.append(STREAM, FIRST, Offset(0), Timestamp(1), &events[..10]).unwrap();
    store.sync(STREAM, FIRST).unwrap();
    drop(store);
    let store = open();
    store.append(STREAM, FIRST, Offset(0), Timestamp(1), &events).unwrap();
    assert!(read_in_pages(&store) == events);
}

#[test]
fn an_oversized_record_batch_on_disk_is_read_in_parts_and_not_replayed() {
    let (disk, events) = (Arc::new(MemoryDisk::new()), large_events());
    let open = || EventStore::open(disk.clone(), EventStoreConfig::default()).unwrap();
    let (store, mut oversized) = (open(), Vec::new());
    kore_records::encode(Offset(0), Timestamp(1), &events, &mut oversized);
    store.extend_to(STREAM, FIRST, Offset(40));
    store.fill(&mut store.holes()[0], oversized.into()).unwrap();
    store.sync(STREAM, FIRST).unwrap();
    drop(store);
    let store = open();
    store.append(STREAM, FIRST, Offset(0), Timestamp(1), &events).unwrap();
    assert!(read_in_pages(&store) == events);
}
