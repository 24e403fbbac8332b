//! Measures the event store on a real disk, with the events of the order benchmark.
//!
//! `cargo run --release -p kore-storage --example event_costs -- PARTITIONS EVENTS_PER_APPEND`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kore_model::{Event, Offset, PartitionId, StreamId, Timestamp};
use kore_storage::{EventStore, EventStoreConfig, RealDisk};

const EVENTS: u32 = 2_000_000;
const STREAM: StreamId = StreamId(0);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers = std::env::args().skip(1).map(|argument| argument.parse::<u32>());
    let [partitions, per_append] = numbers.collect::<Result<Vec<_>, _>>()?[..] else {
        return Err("give the number of partitions, and of events in each append".into());
    };
    let root = tempfile::tempdir()?;
    let disk = Arc::new(RealDisk::open(root.path())?);
    let store = EventStore::open(disk.clone(), EventStoreConfig::default())?;
    let events = vec![Event::new("merchant-12345", vec![7; 300]); per_append as usize];

    let [mut append, mut tail, mut flush, mut read, mut decode] = [Duration::ZERO; 5];
    let (mut ends, mut peak_bytes) = (vec![Offset(0); partitions as usize], 0);
    for round in 0..u64::from(EVENTS / per_append / partitions) {
        timed(&mut append, || {
            let mut all = (0..).map(PartitionId).zip(&ends);
            all.try_for_each(|(at, &end)| store.append(STREAM, at, end, Timestamp(round), &events))
        })?;
        timed(&mut tail, || {
            for (at, end) in (0..).map(PartitionId).zip(&mut ends) {
                let found = store.read_from_memory(STREAM, at, *end, 1 << 20);
                *end = found.and_then(Result::ok).expect("just added").next;
            }
        });
        peak_bytes = store.held_bytes().max(peak_bytes);
        timed(&mut flush, || store.flush_if_due())?;
    }
    let [mut sync, mut open] = [Duration::ZERO; 2];
    timed(&mut sync, || (0..partitions).try_for_each(|at| store.sync(STREAM, PartitionId(at))))?;
    let store = timed(&mut open, || EventStore::open(disk, EventStoreConfig::default()))?;
    let mut bytes = 0;
    for (at, &end) in (0..).map(PartitionId).zip(&ends) {
        let mut from = Offset(0);
        while from < end {
            let fetched = timed(&mut read, || store.read(STREAM, at, from, 1 << 20))?;
            let fetched = fetched.expect("all is kept");
            bytes += fetched.record_batches.iter().map(|batch| batch.len()).sum::<usize>();
            let records = fetched.record_batches.into_iter().flat_map(kore_records::decode);
            timed(&mut decode, || records.for_each(|record| drop(black_box(record))));
            from = fetched.next;
        }
    }

    let total = ends.iter().map(|end| end.0 as u32).sum::<u32>();
    let [append, tail, flush, read, decode] =
        [append, tail, flush, read, decode].map(|t| t / total);
    println!(
        "per event: {} bytes, append {append:?}, tail {tail:?}, flush {flush:?}, read {read:?}, \
         decode {decode:?}; peak {} MiB; in all: sync {sync:?}, open {open:?}",
        bytes / total as usize,
        peak_bytes >> 20
    );
    Ok(())
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = work();
    *total += started.elapsed();
    result
}
