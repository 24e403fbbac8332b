//! Compressed segments take less disk, and no reader can tell them from plain ones.

use std::sync::Arc;
use std::time::Duration;

use kore_model::{
    Bundle, Compaction, Compression, Event, EventLogId, Offset, Retention, Timestamp,
};
use kore_storage::{Disk, EventStore, EventStoreConfig, MemoryDisk, StoreTime};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::events::{FIRST, STREAM};
use crate::log::noise;

struct Replica {
    disk: MemoryDisk,
    store: EventStore,
}

impl Replica {
    fn new(compresses: bool) -> Self {
        Self::on(MemoryDisk::new(), compresses)
    }

    fn on(disk: MemoryDisk, compresses: bool) -> Self {
        let config = EventStoreConfig { extent_bytes: 8000, compresses, ..Default::default() };
        Self::with_config(disk, config)
    }

    fn with_config(disk: MemoryDisk, config: EventStoreConfig) -> Self {
        Self { store: EventStore::open(Arc::new(disk.clone()), config).unwrap(), disk }
    }

    /// With one payment in each record batch, all on disk and none in memory.
    fn with_payments(count: u64, compresses: bool) -> Self {
        let replica = Self::new(compresses);
        (0..count).for_each(|nth| replica.append(nth, &[payment(nth)]));
        replica.restart(compresses)
    }

    fn append(&self, time: u64, events: &[Event]) {
        let first = self.store.end(STREAM, FIRST);
        self.store.append(STREAM, FIRST, first, Timestamp(time), events).unwrap();
    }

    fn restart(self, compresses: bool) -> Self {
        self.store.sync(STREAM, FIRST).unwrap();
        self.disk.crash(0);
        Self::on(self.disk, compresses)
    }

    fn read(&self, from: u64, max_bytes: usize) -> Option<(Vec<u8>, Offset)> {
        let found = self.store.read(STREAM, FIRST, Offset(from), max_bytes).unwrap().ok()?;
        Some((found.record_batches.concat(), found.next))
    }

    fn replay(&self) -> Vec<u8> {
        let (mut all, mut from) = (Vec::new(), Offset(0));
        while from < self.store.end(STREAM, FIRST) {
            let (page, next) = self.read(from.0, 20_000).unwrap();
            (all, from) = ([all, page].concat(), next);
        }
        all
    }

    fn compact(&self) {
        let compaction = Compaction { max_lag: Duration::from_millis(1), ..Compaction::default() };
        let retention = Retention { compaction: Some(compaction), ..Retention::FOR_EVER };
        let now = StoreTime::steady(Timestamp(10_000));
        self.store.maintain().unwrap();
        let mut pass =
            self.store.plan_compaction(now, |_| Some(retention)).next().unwrap().unwrap();
        while pass.step(now.date).unwrap().is_some() {}
    }

    fn size(&self) -> u64 {
        self.store.stream_sizes()[&STREAM]
    }
}

fn payment(nth: u64) -> Event {
    let (merchant, amount) = (nth * 7919 % 500, nth * 104_729 % 10_000);
    let value = format!(
        r#"{{"type":"payment.captured","schema":"payments/v3/event.json","order":"order-{nth}",
        "amount":{{"value":{amount},"currency":"GBP","exponent":2}},"card":{{"scheme":"visa",
        "funding":"debit"}},"risk":{{"decision":"approve","rules":["velocity","geo","device"]}}}}"#
    );
    Event::new(format!("merchant-{merchant}"), value)
}

proptest! {
    #[test]
    fn every_read_and_search_has_the_same_answer_as_without_compression(
        appends in vec((1..9_u64, 0..3_u64, 0..40), 1..60),
        max_bytes in prop_oneof![Just(0), 0..30_000_usize, Just(usize::MAX)],
    ) {
        let [plain, packed] = [false, true].map(|compresses| {
            let (replica, mut now) = (Replica::new(compresses), 0);
            for &(count, lapse, kind) in &appends {
                now += lapse;
                let event = |n| if kind == 0 { Event::new("", noise(n, 3000)) } else { payment(n) };
                replica.append(now, &Vec::from_iter((now..now + count).map(event)));
            }
            replica.restart(!compresses)
        });
        for from in 0..plain.store.end(STREAM, FIRST).0 + 2 {
            prop_assert_eq!(packed.read(from, max_bytes), plain.read(from, max_bytes));
            let search = |it: &Replica| it.store.offset_at(STREAM, FIRST, Timestamp(from)).unwrap();
            prop_assert_eq!(search(&packed), search(&plain));
        }
    }
}

#[test]
fn json_shrinks_though_each_record_batch_has_one_event() {
    let [plain, packed] = [false, true].map(|it| Replica::with_payments(5000, it));
    let on_disk = packed.disk.files().iter().map(|(_, size)| size).sum::<u64>();
    assert!(packed.size() < on_disk && on_disk < plain.size() / 7, "{on_disk} of {}", plain.size());
}

/// Twenty events with random values of 300 bytes in each record batch, with extents of the usual size.
fn with_random_values(count: u64, compresses: bool) -> Replica {
    let config = EventStoreConfig { compresses, ..Default::default() };
    let replica = Replica::with_config(MemoryDisk::new(), config);
    let event = |nth| Event::new(format!("a-rather-busy-merchant-{}", nth % 3), noise(nth, 300));
    for first in (0..count).step_by(20) {
        replica.append(first, &Vec::from_iter((first..first + 20).map(event)));
    }
    replica.restart(compresses)
}

#[test]
fn random_values_are_stored_with_little_framing_and_read_as_they_were() {
    let [plain, packed] = [false, true].map(|it| with_random_values(1000, it));
    assert!(plain.size() > 335_000 && packed.size() < 320_000, "{}", packed.size());
    assert!(packed.replay() == plain.replay());
}

#[test]
fn damage_to_random_values_costs_one_record_batch_and_is_never_served() {
    let [plain, packed] = [false, true].map(|it| with_random_values(1000, it));
    let (path, at) = place_of(&packed, 510);
    packed.disk.open(&path).unwrap().write_at(at, b"x!").unwrap();
    packed.store.scrub(10_000).for_each(|step| _ = step.unwrap());
    let lost = (0..1000).filter(|&from| {
        packed.read(from, 0).inspect(|it| assert_eq!(*it, plain.read(from, 0).unwrap())).is_none()
    });
    assert_eq!(lost.count(), 20);
}

/// The file that has the `nth` random value, and the position of the value's hundredth byte.
fn place_of(replica: &Replica, nth: u64) -> (String, u64) {
    let (path, size) = replica.disk.files().remove(0);
    let bytes = replica.disk.open(&path).unwrap().read(0, size as usize).unwrap();
    let part = &noise(nth, 300)[100..116];
    let at = bytes.windows(part.len()).position(|it| it == part).unwrap();
    (path, at as u64)
}

fn random_event(nth: u64) -> Event {
    Event::new(format!("merchant-{}", nth % 3), noise(nth, 300))
}

/// One random value in each record batch. An extent has two runs of about ten.
fn with_lone_random_values(count: u64, compresses: bool) -> Replica {
    let config = EventStoreConfig { extent_bytes: 3500, compresses, ..Default::default() };
    let replica = Replica::with_config(MemoryDisk::new(), config);
    (0..count).for_each(|nth| replica.append(nth, &[random_event(nth)]));
    replica.restart(compresses)
}

#[test]
fn random_values_need_no_header_each_though_they_commit_one_by_one() {
    let [plain, packed] = [false, true].map(|compresses| {
        let replica = Replica::with_config(
            MemoryDisk::new(),
            EventStoreConfig { compresses, ..Default::default() },
        );
        (0..1000).for_each(|nth| replica.append(nth, &[random_event(nth)]));
        replica.restart(compresses)
    });
    assert!(plain.size() >= 380_000 && packed.size() < 325_000, "{}", packed.size());
    assert!(packed.replay() == plain.replay());
}

#[test]
fn damage_anywhere_among_random_values_is_found_and_costs_only_the_record_batches_it_touches() {
    const COUNT: u64 = 30;
    let [plain, whole] = [false, true].map(|it| with_lone_random_values(COUNT, it));
    assert!(whole.size() < plain.size() * 9 / 10, "they are not packed");
    let places = Vec::from_iter((0..COUNT).map(|nth| place_of(&whole, nth).1));
    let (path, size) = whole.disk.files().remove(0);
    let flips = (size - whole.size()..size).step_by(5).map(|at| (at, 1));
    let holes = (size - whole.size()..size).step_by(97).flat_map(|at| [(at, 512), (at, 4096)]);
    for (start, len) in flips.chain(holes) {
        let (replica, end) = (Replica::on(whole.disk.copy(), true), size.min(start + len));
        match len {
            1 => replica.disk.flip_bit(&path, start * 8 + start % 8),
            _ => {
                let ones = vec![0xff; (end - start) as usize];
                replica.disk.open(&path).unwrap().write_at(start, &ones).unwrap();
            }
        }
        replica.store.scrub(10_000).for_each(|step| _ = step.unwrap());
        assert!(len > 1 || replica.store.take_damage().len() == 1, "byte {start}");
        let lost = Vec::from_iter((0..COUNT).filter(|&from| {
            let found = replica.read(from, 0);
            found.inspect(|it| assert_eq!(*it, plain.read(from, 0).unwrap())).is_none()
        }));
        // A record batch has under 30 bytes before its value, and three after it.
        let is_touched =
            |&nth: &u64| start < places[nth as usize] + 203 && places[nth as usize] - 130 < end;
        assert!(
            lost.iter().all(is_touched) && (len > 1 || lost.len() <= 1),
            "{start}+{len}: {lost:?}"
        );
    }
}

#[test]
fn random_values_are_salvaged_though_the_header_of_their_segment_is_lost_too() {
    let replica = with_lone_random_values(30, true);
    let (path, at) = place_of(&replica, 14);
    [0, at].into_iter().for_each(|byte| replica.disk.flip_bit(&path, byte * 8));
    replica.store.scrub(10_000).for_each(|step| _ = step.unwrap());
    assert!((0..30).filter(|&from| replica.read(from, 0).is_none()).eq([14]));
}

#[test]
fn no_power_cut_takes_a_random_value_that_was_synced_or_keeps_a_torn_one() {
    let plain = with_lone_random_values(90, false);
    for (steps, seed) in (0..).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let (replica, mut synced) = (Replica::new(true), 0);
        replica.disk.halt_after(steps);
        while synced < 90 {
            (synced..synced + 30).for_each(|nth| replica.append(nth, &[random_event(nth)]));
            if replica.store.sync(STREAM, FIRST).is_err() {
                break;
            }
            synced += 30;
        }
        replica.disk.crash(seed);
        let replica = Replica::on(replica.disk, true);
        let end = replica.store.end(STREAM, FIRST).0;
        assert!(end >= synced && (0..end).all(|it| replica.read(it, 0) == plain.read(it, 0)));
        if synced == 90 {
            return assert!(replica.size() < plain.size() * 9 / 10, "they are not packed");
        }
    }
}

#[test]
fn damage_costs_one_run_and_a_plain_replica_repairs_it() {
    let [plain, packed] = [false, true].map(|it| Replica::with_payments(1000, it));
    let (path, size) = packed.disk.files().into_iter().next().unwrap();
    packed.disk.open(&path).unwrap().write_at(size - packed.size() / 2, b"x!").unwrap();
    packed.store.scrub(10_000).for_each(|step| _ = step.unwrap());
    let lost = (0..1000).filter(|&from| {
        packed.read(from, 0).inspect(|it| assert_eq!(*it, plain.read(from, 0).unwrap())).is_none()
    });
    assert!((1..50).contains(&lost.count()));

    while let Some(mut hole) = packed.store.holes().pop() {
        let (page, _) = plain.read(hole.offsets.start.0, 50_000).unwrap();
        packed.store.fill(&mut hole, page.into()).unwrap();
    }
    let packed = packed.restart(true);
    assert!(packed.replay() == plain.replay());
    assert!(packed.size() < plain.size() / 7, "{} of {}", packed.size(), plain.size());
}

#[test]
fn compaction_leaves_the_same_events_and_keeps_them_compressed() {
    let [plain, packed] = [false, true].map(|compresses| {
        let replica = Replica::with_payments(2000, compresses);
        replica.compact();
        replica.restart(compresses)
    });
    assert_eq!(kore_records::decode(packed.replay().into()).count(), 500);
    assert!(packed.replay() == plain.replay());
    assert!(packed.size() < plain.size() / 7, "{} of {}", packed.size(), plain.size());
}

#[test]
fn an_append_that_has_to_flush_does_not_compress() {
    let config = EventStoreConfig { memory_bytes: 20_000, ..Default::default() };
    let disk = MemoryDisk::new();
    let replica =
        Replica { store: EventStore::open(Arc::new(disk.clone()), config).unwrap(), disk };
    (0..1000).for_each(|nth| replica.append(nth, &[payment(nth)]));
    assert!(replica.size() >= Replica::with_payments(1000, false).size());
}

pub fn bundle_of(events: &[Event], is_compressed: bool) -> Bundle {
    let (mut batch, base_timestamp) = (Vec::new(), Timestamp(50));
    kore_records::encode(Offset(0), base_timestamp, events, &mut batch);
    let header = kore_records::RecordBatch::peek(&batch).unwrap();
    let plain = batch.split_off(kore_records::RecordBatch::HEADER_BYTES);
    let (compression, records) = match kore_compression::shrink(&plain).filter(|_| is_compressed) {
        Some(shrunk) => (Compression::Zstd, shrunk.into()),
        None => (Compression::None, plain.into()),
    };
    Bundle {
        count: header.count,
        base_timestamp,
        max_timestamp: header.max_timestamp,
        compression,
        records,
    }
}

proptest! {
    #[test]
    fn bundles_read_like_their_events_from_memory_and_from_disk_and_after_a_replay(
        appends in vec((1..20_u64, 0..3), 1..20),
        max_bytes in prop_oneof![Just(0), 0..30_000_usize, Just(usize::MAX)],
    ) {
        let write = |replica: &Replica, bundles: bool| {
            let (mut first, log) = (Offset(0), EventLogId { stream: STREAM, partition: FIRST });
            for (time, &(count, kind)) in (45..).map(Timestamp).zip(&appends) {
                let event = |n| Event { created: Some(Timestamp(n * 7 % 100)), ..payment(n) };
                let events = Vec::from_iter((first.0..first.0 + count).map(event));
                match bundles && kind > 0 {
                    true => replica.store.append_bundle(log, first, time, &bundle_of(&events, kind > 1)),
                    false => replica.store.append(STREAM, FIRST, first, time, &events),
                }
                .unwrap();
                first.0 += count;
            }
        };
        let (plain, mut bundled) = (Replica::new(false), Replica::new(true));
        write(&plain, false);
        for _ in 0..2 {
            write(&bundled, true);
            prop_assert!(bundled.replay() == plain.replay());
            for from in 0..plain.store.end(STREAM, FIRST).0 {
                let (page, next) = bundled.read(from, max_bytes).unwrap();
                prop_assert!(page.len() <= max_bytes.max(plain.read(from, 0).unwrap().0.len()));
                prop_assert_eq!(plain.read(from, page.len()), Some((page, next)));
                let search = |it: &Replica| it.store.offset_at(STREAM, FIRST, Timestamp(from)).unwrap();
                prop_assert_eq!(search(&bundled), search(&plain));
            }
            bundled = bundled.restart(true);
        }
    }
}

#[test]
fn compaction_does_not_inflate_bundles_because_a_few_events_do_not_shrink() {
    let (replica, log) = (Replica::new(true), EventLogId { stream: STREAM, partition: FIRST });
    for nth in 0..100 {
        let value = if nth % 25 == 0 { noise(nth, 20_000) } else { vec![b'x'; 20_000].into() };
        let event = Event { created: Some(Timestamp(7)), ..Event::new(nth.to_string(), value) };
        let bundle = bundle_of(&[event], true);
        replica.store.append_bundle(log, Offset(nth), Timestamp(nth), &bundle).unwrap();
    }
    let replica = replica.restart(true);
    let (events, size) = (replica.replay(), replica.size());
    replica.compact();
    assert!(replica.size() < 2 * size, "{size} bytes became {}", replica.size());
    assert!(kore_records::decode(replica.replay().into()).eq(kore_records::decode(events.into())));
}

#[test]
fn with_compression_turned_off_a_rewritten_segment_stays_bounded_and_indexed() {
    let config =
        EventStoreConfig { extent_bytes: 1 << 10, segment_bytes: 1 << 20, ..Default::default() };
    let replica = Replica::with_config(MemoryDisk::new(), config);
    (0..3000).for_each(|nth| replica.append(nth, &[Event::new(nth.to_string(), vec![b'x'; 2000])]));
    replica.store.sync(STREAM, FIRST).unwrap();
    let replica =
        Replica::with_config(replica.disk, EventStoreConfig { compresses: false, ..config });
    let events = replica.replay();
    replica.compact();
    assert!(kore_records::decode(replica.replay().into()).eq(kore_records::decode(events.into())));

    let (path, size) = replica.disk.files().into_iter().max_by_key(|it| it.1).unwrap();
    replica.disk.flip_bit(&path, size * 8 - 1);
    replica.read(2000, 0).unwrap();
    assert!(replica.store.holes().is_empty(), "a read of one event went to the file's end");
    assert!(replica.size() < 3 * config.segment_bytes, "{}", replica.size());
}

#[test]
fn replicas_that_are_each_damaged_in_another_run_repair_each_other() {
    let whole = Replica::with_payments(1000, false).replay();
    let replicas = [2, 3, 4].map(|part| {
        let replica = Replica::with_payments(1000, true);
        let (path, size) = replica.disk.files().into_iter().next().unwrap();
        replica.disk.flip_bit(&path, (size - replica.size() / part) * 8);
        replica.store.scrub(10_000).for_each(|step| _ = step.unwrap());
        assert!(!replica.store.holes().is_empty());
        replica
    });
    for replica in &replicas {
        while let Some(mut hole) = replica.store.holes().pop() {
            let page = replicas.iter().find_map(|it| it.read(hole.offsets.start.0, 50_000));
            replica.store.fill(&mut hole, page.unwrap().0.into()).unwrap();
        }
    }
    assert!(replicas.into_iter().all(|it| it.restart(true).replay() == whole));
}

proptest! {
    #[test]
    fn a_trim_and_a_new_history_may_each_begin_inside_a_run(start in 0..40_u64, end in 40..80_u64) {
        let [plain, packed] = [false, true].map(|compresses| {
            let replica = Replica::with_payments(80, compresses);
            replica.store.append(STREAM, FIRST, Offset(end), Timestamp(90), &[payment(900)]).unwrap();
            replica.store.delete_before(STREAM, FIRST, Offset(start));
            replica.store.maintain().unwrap();
            replica.restart(compresses)
        });
        prop_assert_eq!(packed.store.retained_offsets(STREAM, FIRST), Offset(start)..Offset(end + 1));
        for from in 0..92 {
            prop_assert_eq!(packed.read(from, 3000), plain.read(from, 3000));
            let search = |it: &Replica| it.store.offset_at(STREAM, FIRST, Timestamp(from)).unwrap();
            prop_assert_eq!(search(&packed), search(&plain));
        }
    }
}
