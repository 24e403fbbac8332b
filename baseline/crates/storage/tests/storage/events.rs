//! The event store gives back what it was given, from memory or from disk, in bounded memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use bytes::Bytes;
use kore_model::{Event, Offset, PartitionId, StreamId, Timestamp};
use kore_records::{Record, RecordBatch};
use kore_storage::{Error, EventStore, EventStoreConfig, Fetched, MemoryDisk, Result};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::log::noise;

const TINY: EventStoreConfig =
    EventStoreConfig { memory_bytes: 4000, segment_bytes: 2000, extent_bytes: 500 };
const STREAM: StreamId = StreamId(1);
const FIRST: PartitionId = PartitionId(0);

fn open() -> (MemoryDisk, EventStore) {
    let disk = MemoryDisk::new();
    (disk.clone(), EventStore::open(Arc::new(disk), TINY).unwrap())
}

fn event(partition: PartitionId, offset: u64) -> Event {
    Event::new(partition.to_string(), noise(offset, offset as usize * 37 % 150))
}

fn append(store: &EventStore, partition: PartitionId, count: u64, time: u64) -> Result<()> {
    let first = store.end(STREAM, partition);
    let events: Vec<_> = (first.0..first.0 + count).map(|at| event(partition, at)).collect();
    store.append(STREAM, partition, first, Timestamp(time), &events)
}

fn filled() -> (MemoryDisk, EventStore) {
    let (disk, store) = open();
    (0..100).for_each(|time| append(&store, FIRST, 1, time).unwrap());
    (disk, store)
}

/// Holds a read to all that it promises.
fn check(fetched: &Fetched, partition: PartitionId, from: Offset, max_bytes: usize) -> Vec<Record> {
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
    /// Times are drawn freely, so they fall as well as rise.
    #[test]
    fn every_offset_and_time_is_found(
        appends in vec((0..3_usize, 0..5_u64, 0..20_u64, any::<bool>(), 0..8), 0..150),
        max_bytes in prop_oneof![Just(0), 0..3000_usize, Just(usize::MAX)],
    ) {
        let (disk, store) = open();
        let mut times = [const { Vec::new() }; 3];
        for (step, (partition, count, skew, sweep, room)) in (0..).zip(appends) {
            disk.set_full(room == 0);
            let appended = append(&store, PartitionId(partition as u32), count, step + skew);
            times[partition].extend((0..count).map(|_| Timestamp(step + skew)));
            if count > 0 && appended.is_ok() {
                prop_assert!(store.held_bytes() <= TINY.memory_bytes);
            }
            let outcome = appended.and_then(|()| if sweep { store.sweep() } else { Ok(()) });
            prop_assert!(matches!((outcome, room), (Ok(()), _) | (Err(Error::Full), 0)));
        }
        for (partition, times) in (0..).map(PartitionId).zip(times) {
            for from in (0..times.len() as u64 + 2).map(Offset) {
                let fetched = store.read(STREAM, partition, from, max_bytes).unwrap();
                prop_assert_eq!(fetched.end, Offset(times.len() as u64));
                for record in check(&fetched, partition, from, max_bytes) {
                    prop_assert_eq!(record.time, times[record.offset.0 as usize]);
                }
            }
            for time in (0..175).map(Timestamp) {
                let expected = times.iter().position(|&at| at >= time).map(|at| Offset(at as u64));
                prop_assert_eq!(store.offset_at(STREAM, partition, time).unwrap(), expected);
            }
        }
    }
}

#[test]
fn consumers_of_the_tail_share_one_buffer_and_others_need_the_disk() {
    let (_, store) = filled();
    let read = |from| store.read_from_memory(STREAM, FIRST, Offset(from), 1000);
    let address = || read(99).unwrap().record_batches[0].as_ptr();
    assert_eq!(address(), address());
    assert_eq!(read(0), None);
    assert_eq!(read(100).unwrap().record_batches, [] as [Bytes; 0]);
}

#[test]
fn a_full_disk_is_reported_and_loses_nothing() {
    let (disk, store) = filled();
    disk.set_full(true);
    let outcomes: Vec<_> = (0..100).map(|time| append(&store, FIRST, 1, time)).collect();
    assert!(matches!((&outcomes[99], store.sweep()), (Err(Error::Full), Err(Error::Full))));
    disk.set_full(false);
    append(&store, FIRST, 1, 0).unwrap();
    assert!(store.held_bytes() <= TINY.memory_bytes);
    for from in (0..=200).map(Offset) {
        assert_eq!(check(&store.read(STREAM, FIRST, from, 0).unwrap(), FIRST, from, 0).len(), 1);
    }
}

#[test]
fn any_flipped_bit_in_a_file_is_an_error() {
    let (disk, store) = filled();
    let (path, size) = disk.files().remove(0);
    let read = || store.read(STREAM, FIRST, Offset(0), usize::MAX);
    for bit in 0..size * 8 {
        disk.flip_bit(&path, bit);
        assert!(matches!(read(), Err(Error::Corrupt { .. })), "bit {bit}");
        disk.flip_bit(&path, bit);
    }
    disk.truncate(&path, size - 1);
    assert!(matches!(read(), Err(Error::Corrupt { .. })));
    disk.delete(&path);
    assert!(matches!(read(), Err(Error::Missing { .. })));
}

#[test]
fn removing_gives_back_files_and_memory_and_spares_the_neighbours() {
    let (disk, store) = open();
    let (one, ten) = (PartitionId(1), PartitionId(10));
    for partition in [one, ten].repeat(50) {
        append(&store, partition, 1, 0).unwrap();
    }
    store.remove(STREAM, one);
    store.sweep().unwrap();
    assert_eq!(store.end(STREAM, one), Offset(0));
    assert!(!check(&store.read(STREAM, ten, Offset(0), 0).unwrap(), ten, Offset(0), 0).is_empty());
    store.remove(STREAM, ten);
    store.sweep().unwrap();
    assert_eq!((store.held_bytes(), disk.files()), (0, Vec::new()));
}

#[test]
fn a_store_starts_empty() {
    let (disk, _) = filled();
    let store = EventStore::open(Arc::new(disk.clone()), TINY).unwrap();
    assert_eq!((store.end(STREAM, FIRST), disk.files()), (Offset(0), Vec::new()));
}

#[test]
fn appenders_readers_and_a_sweeper_run_at_once() {
    const EVENTS: u64 = 6000;
    let (store, done) = (&open().1, AtomicBool::new(false));
    let consume = |partition| {
        let mut from = Offset(0);
        while from.0 < EVENTS {
            let fetched = store.read(STREAM, partition, from, 700).unwrap();
            for record in check(&fetched, partition, from, 700) {
                let found = store.offset_at(STREAM, partition, record.time).unwrap();
                assert_eq!(found, Some(Offset(record.time.0 * 2)));
            }
            from = fetched.next;
            thread::yield_now();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(SeqCst) {
                store.sweep().unwrap();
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
