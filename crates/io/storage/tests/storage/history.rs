//! Events outlast crashes, and what a replica lacks is a hole: never a gap, and never "dropped".

use std::sync::Arc;
use std::time::Duration;

use kore_model::{CutId, Event, EventAges, Offset, PartitionId, Retention, Timestamp};
use kore_storage::{
    BadSector, Disk, Error, EventStore, EventStoreConfig, Hole, MemoryDisk, ReadMiss, Result,
    StoreTime,
};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::events::{FIRST, STREAM, TINY, check, event, steady_ages};
use crate::interleaved::InterleavedDisk;

/// Where record batches begin in a segment, after its header and index.
const BATCHES_AT: u64 = 44 << 10;
const FOR_EVER: Retention =
    Retention { age: Duration::from_secs(1 << 30), bytes: None, compaction: None };

/// For a test that puts bytes at exact positions in a segment.
fn uncompressed() -> EventStoreConfig {
    EventStoreConfig { compresses: false, ..EventStoreConfig::default() }
}

/// One replica of a log whose events come in pairs, each pair at the time of its first offset.
struct Replica {
    disk: MemoryDisk,
    store: EventStore,
}

impl Replica {
    fn on(disk: MemoryDisk) -> Self {
        Self { store: EventStore::open(Arc::new(disk.clone()), TINY).unwrap(), disk }
    }

    /// With events up to `end` on disk, and none in memory.
    fn with(end: u64) -> Self {
        let replica = Self::on(MemoryDisk::new());
        replica.publish(0, end).unwrap();
        replica.store.sync(STREAM, FIRST).unwrap();
        replica.restart(0)
    }

    fn restart(&self, seed: u64) -> Self {
        self.disk.crash(seed);
        Self::on(self.disk.clone())
    }

    fn publish(&self, from: u64, end: u64) -> Result<()> {
        (from..end).step_by(2).try_for_each(|at| {
            let events = [event(FIRST, at), event(FIRST, at + 1)];
            self.store.append(STREAM, FIRST, Offset(at), Timestamp(at), &events)
        })
    }

    fn apply_retention(&self, now: u64, retention: Retention) -> Result<()> {
        self.store.set_ages(FIRST, steady_ages());
        self.store.apply_retention(StoreTime::steady(Timestamp(now)), |_| Some(retention))
    }

    fn backfill(&self, peer: &Self, pages: usize) -> Result<()> {
        for _ in 0..pages {
            let Some(mut hole) = self.store.holes().into_iter().next() else { break };
            let read = |it: &Self| it.store.read(STREAM, FIRST, hole.offsets.start, 700);
            match read(self)?.or(read(peer)?) {
                Ok(fetched) => {
                    self.store.fill(&mut hole, fetched.record_batches.concat().into())?
                }
                Err(ReadMiss::Dropped { first }) => _ = self.store.skip_dropped(&mut hole, first),
                Err(ReadMiss::Missing) => break,
            }
        }
        Ok(())
    }

    /// Checks the event at `offset`, if it is there.
    fn find(&self, offset: u64) -> Option<ReadMiss> {
        let found = self.store.read(STREAM, FIRST, Offset(offset), 0).unwrap();
        found.map(|it| assert!(!check(&it, FIRST, Offset(offset), 0).is_empty())).err()
    }

    fn has(&self, mut offsets: std::ops::Range<u64>) -> bool {
        offsets.all(|offset| self.find(offset).is_none())
    }

    fn first_kept(&self) -> u64 {
        match self.store.read(STREAM, FIRST, Offset(0), 0).unwrap() {
            Err(ReadMiss::Dropped { first }) => first.0,
            _ => 0,
        }
    }

    fn missing(&self) -> u64 {
        self.store.missing_events().values().sum()
    }

    fn scrub(&self) {
        self.store.scrub(700).for_each(|step| _ = step.unwrap());
    }
}

#[derive(Clone, Debug)]
enum Step {
    Publish(u64),
    /// Goes on from a peer's checkpoint.
    Skip(u64),
    Backfill(usize),
    Flush,
    Checkpoint,
    ApplyRetention,
}

fn step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (1..20_u64).prop_map(|pairs| Step::Publish(2 * pairs)),
        1 => (1..20_u64).prop_map(|pairs| Step::Skip(2 * pairs)),
        2 => (1..9_usize).prop_map(Step::Backfill),
        2 => Just(Step::Flush),
        3 => Just(Step::Checkpoint),
        2 => Just(Step::ApplyRetention),
    ]
}

proptest! {
    /// Each process ends at some step of the disk, with or without a power cut, and the next goes
    /// on from the last checkpoint.
    #[test]
    fn no_crash_takes_what_was_synced_or_drops_what_must_be_kept(
        lives in vec((vec(step(), 0..14), 0..120_u64, any::<Option<u64>>()), 1..5),
        age in prop_oneof![Just(1 << 30), 20..200_u64],
        reuses_files: bool,
    ) {
        let retention = Retention { age: Duration::from_millis(age), bytes: None, compaction: None };
        let (peer, mut replica) = (Replica::with(2200), Replica::on(MemoryDisk::new()));
        let (mut checkpointed, mut holes, mut end) = (0, Vec::<Hole>::new(), 0);
        for (steps, disk_steps, power_cut) in lives {
            replica.disk.halt_after(disk_steps);
            let mut next = end;
            let Replica { disk, store } = &replica;
            if reuses_files {
                store.reuse_files();
            }
            _ = steps.into_iter().try_for_each(|step| match step {
                Step::Publish(count) => {
                    (next, end) = (next + count, next + count);
                    replica.publish(next - count, next)
                }
                Step::Skip(count) => {
                    (next, end) = (next + count, next + count);
                    store.extend_to(STREAM, FIRST, Offset(next));
                    Ok(())
                }
                Step::Backfill(pages) => replica.backfill(&peer, pages),
                Step::Flush => store.flush_if_due(),
                Step::Checkpoint => store.sync(STREAM, FIRST).map(|()| {
                    (checkpointed, holes) = (next, store.holes());
                }),
                Step::ApplyRetention => replica.apply_retention(next, retention),
            });
            power_cut.map_or_else(|| disk.resume(), |seed| disk.crash(seed));

            replica = Replica::on(disk.clone());
            replica.store.extend_to(STREAM, FIRST, Offset(checkpointed));
            replica.publish(checkpointed, end).unwrap();
            let first = replica.first_kept();
            prop_assert!(first <= (end + 1).saturating_sub(age));
            let was_missing = |at: u64| holes.iter().any(|it| it.offsets.contains(&Offset(at)));
            for at in first..end {
                let found = replica.find(at);
                prop_assert!(found.is_none() || (found == Some(ReadMiss::Missing) && was_missing(at)));
            }
        }
        replica.backfill(&peer, usize::MAX).unwrap();
        replica.apply_retention(0, retention).unwrap();
        let replica = replica.restart(0);
        prop_assert_eq!(replica.store.take_damage().len(), 0);
        prop_assert!(replica.has(replica.first_kept()..checkpointed));
    }
}

#[test]
fn history_is_kept_though_the_checkpoint_is_lost() {
    let replica = Replica::with(200);
    let files = replica.disk.files();
    replica.publish(0, 50).unwrap();
    assert!(replica.has(0..200));
    assert_eq!((replica.disk.files(), replica.store.held_bytes()), (files, 0));
}

#[test]
fn new_events_replace_those_that_a_log_which_lost_its_end_no_longer_has() {
    let (replica, new) = (Replica::with(200), [event(PartitionId(9), 50)]);
    replica.publish(0, 50).unwrap();
    replica.store.append(STREAM, FIRST, Offset(50), Timestamp(1000), &new).unwrap();
    replica.store.sync(STREAM, FIRST).unwrap();
    let replica = replica.restart(0);
    let read = |from| replica.store.read(STREAM, FIRST, Offset(from), 9000).unwrap().unwrap();
    assert!(replica.has(0..50) && read(48).next == Offset(50));
    assert_eq!(check(&read(50), PartitionId(9), Offset(50), 0).len(), 1);
    assert_eq!((replica.store.end(STREAM, FIRST), replica.missing()), (Offset(51), 0));
}

#[test]
fn a_hole_is_missing_to_reads_and_to_searches_until_it_is_filled_and_synced() {
    let (peer, replica) = (Replica::with(300), Replica::with(100));
    replica.store.extend_to(STREAM, FIRST, Offset(200));
    replica.publish(200, 300).unwrap();
    let search = |time| replica.store.offset_at(STREAM, FIRST, Timestamp(time)).unwrap();
    assert_eq!(
        [99, 100, 199, 200].map(|at| replica.find(at).is_some()),
        [false, true, true, false]
    );
    assert_eq!([98, 202].map(search), [Ok(Offset(98)), Ok(Offset(202))]);
    assert_eq!([99, 150, 200].map(search), [Err(ReadMiss::Missing); 3]);

    // What was published is durable only once it is synced. Backfilled events are synced by
    // `apply_retention`.
    replica.store.sync(STREAM, FIRST).unwrap();
    replica.backfill(&peer, usize::MAX).unwrap();
    assert_eq!((search(149), replica.missing()), (Ok(Offset(150)), 100));
    replica.apply_retention(0, FOR_EVER).unwrap();
    assert_eq!(replica.missing(), 0);
    assert!(replica.restart(1).has(0..300));
}

#[test]
fn a_fill_takes_nothing_that_is_damaged_or_out_of_place() {
    let (peer, replica) = (Replica::with(10), Replica::with(0));
    replica.store.extend_to(STREAM, FIRST, Offset(10));
    let page = |from| peer.store.read(STREAM, FIRST, Offset(from), 0).unwrap().unwrap();
    let mut flipped = page(0).record_batches.concat();
    *flipped.last_mut().unwrap() ^= 1;
    for bytes in [flipped, page(2).record_batches.concat()] {
        replica.store.fill(&mut replica.store.holes()[0], bytes.into()).unwrap();
    }
    assert_eq!((replica.missing(), replica.disk.files()), (10, Vec::new()));
}

#[test]
fn any_damage_to_a_segment_is_found_by_the_scrub_and_repaired() {
    let whole = Replica::with(60);
    let (path, size) = whole.disk.files().remove(0);
    let repaired_after = |damage: &dyn Fn(&MemoryDisk)| {
        let replica = Replica::on(whole.disk.copy());
        damage(&replica.disk);
        replica.scrub();
        assert_eq!(replica.store.take_damage().len(), 1);
        replica.backfill(&whole, usize::MAX).unwrap();
        replica.apply_retention(0, FOR_EVER).unwrap();
        assert!(replica.disk.files().iter().all(|(name, _)| *name != path));
        assert!(replica.missing() == 0 && replica.restart(0).has(0..60));
    };
    for byte in (0..23).chain(4096..4096 + 80).chain(BATCHES_AT..size) {
        repaired_after(&|disk| disk.flip_bit(&path, byte * 8 + byte % 8));
    }
    repaired_after(&|disk| disk.truncate(&path, size - 1));
    repaired_after(&|disk| disk.delete(&path));
}

#[test]
fn two_replicas_damaged_in_different_places_repair_each_other() {
    let replicas = [Replica::with(60), Replica::with(60)];
    for (replica, place) in replicas.iter().zip([100, 1900]) {
        replica.disk.flip_bit(&replica.disk.files()[0].0, (BATCHES_AT + place) * 8);
        replica.scrub();
    }
    replicas[0].backfill(&replicas[1], usize::MAX).unwrap();
    replicas[1].backfill(&replicas[0], usize::MAX).unwrap();
    assert!(replicas.iter().all(|replica| replica.store.holes().is_empty() && replica.has(0..60)));
}

/// Sixty events in one segment. In `open`, each pair is an extent of the index, as each was synced.
/// In `closed`, an extent has several pairs.
fn one_segment() -> [Replica; 2] {
    [true, false].map(|is_open| {
        let config = EventStoreConfig { segment_bytes: 1 << 20, extent_bytes: 3000, ..TINY };
        let config = EventStoreConfig { compresses: false, ..config };
        let disk = MemoryDisk::new();
        let store = EventStore::open(Arc::new(disk.clone()), config).unwrap();
        let replica = Replica { disk, store };
        for at in (0..60).step_by(2) {
            replica.publish(at, at + 2).unwrap();
            if is_open || at == 58 {
                replica.store.sync(STREAM, FIRST).unwrap();
            }
        }
        let replica = replica.restart(0);
        if !is_open {
            replica.apply_retention(0, FOR_EVER).unwrap();
        }
        assert_eq!(replica.disk.files().len(), 1);
        replica
    })
}

#[test]
fn any_bad_sector_in_a_segment_is_repaired_whether_it_is_met_at_a_start_or_later() {
    for (whole, is_met_at_start) in one_segment().iter().flat_map(|it| [(it, false), (it, true)]) {
        let (path, size) = whole.disk.files().remove(0);
        for byte in (0..size).step_by(512) {
            let mut replica = Replica::on(whole.disk.copy());
            replica.disk.break_sector(&path, byte, BadSector::Permanent);
            if is_met_at_start {
                replica = replica.restart(0);
            }
            replica.store.extend_to(STREAM, FIRST, Offset(60));
            for _ in 0..2 {
                replica.scrub();
                replica.backfill(whole, usize::MAX).unwrap();
                replica.apply_retention(0, FOR_EVER).unwrap();
            }
            assert!(replica.missing() == 0 && replica.restart(0).has(0..60), "byte {byte}");
        }
    }
}

#[test]
fn events_go_to_a_new_segment_if_the_end_of_the_last_cannot_be_read() {
    let (peer, replica) = (Replica::with(200), Replica::with(0));
    let mut next = 0;
    while replica.disk.files().is_empty() {
        replica.publish(next, next + 2).unwrap();
        replica.store.flush_if_due().unwrap();
        next += 2;
    }
    let (path, size) = replica.disk.files().pop().unwrap();
    replica.disk.break_sector(&path, size - 1, BadSector::Permanent);
    replica.publish(next, 200).unwrap();
    replica.store.sync(STREAM, FIRST).unwrap();
    replica.scrub();
    replica.backfill(&peer, usize::MAX).unwrap();
    replica.apply_retention(0, FOR_EVER).unwrap();
    assert!(replica.restart(0).has(0..200));
}

#[test]
fn a_segment_that_is_quarantined_and_backfilled_during_a_sync_is_not_put_back() {
    let (peer, disk) = (Arc::new(Replica::with(200)), InterleavedDisk::default());
    let store = EventStore::open(Arc::new(disk.clone()), TINY).unwrap();
    let replica = Arc::new(Replica { disk: disk.inner.clone(), store });
    replica.publish(0, 200).unwrap();
    replica.store.flush_if_due().unwrap();
    // The sync finds the first segment damaged. While it is busy with the second, a backfill
    // replaces the start of the first.
    disk.before_open(".0.open", |path| Err(Error::Unreadable { path: path.into(), at: 0 }));
    let (filling, from) = (replica.clone(), peer.clone());
    disk.before_open(".open", move |_| filling.backfill(&from, 1));
    replica.apply_retention(0, FOR_EVER).unwrap();
    assert_eq!(replica.store.take_damage().len(), 1);
    assert!(!replica.store.holes().is_empty(), "the damaged segment counts as intact again");

    replica.backfill(&peer, usize::MAX).unwrap();
    replica.store.sync(STREAM, FIRST).unwrap();
    assert!(replica.missing() == 0 && replica.has(0..200) && replica.restart(0).has(0..200));
}

#[test]
fn a_flipped_bit_costs_a_replica_no_more_than_the_record_batch_that_has_it() {
    let [_, whole] = one_segment();
    let (path, size) = whole.disk.files().remove(0);
    for byte in (0..23).chain(4096..4096 + 64).chain((BATCHES_AT..size).step_by(3)) {
        let replica = Replica::on(whole.disk.copy());
        replica.disk.flip_bit(&path, byte * 8 + byte % 8);
        let is_lost = |&at: &u64| match replica.store.read(STREAM, FIRST, Offset(at), usize::MAX) {
            Ok(Ok(fetched)) => check(&fetched, FIRST, Offset(at), usize::MAX).is_empty(),
            _ => true,
        };
        let lost = (0..60).step_by(2).filter(is_lost).count();
        assert_eq!(lost, usize::from(byte >= BATCHES_AT), "byte {byte}");
    }
}

#[test]
fn replicas_that_are_all_damaged_within_one_page_repair_each_other() {
    let [_, whole] = one_segment();
    let path = whole.disk.files().remove(0).0;
    for is_unreadable in [false, true] {
        let replicas = [100, 1600].map(|place| {
            let replica = Replica::on(whole.disk.copy());
            match is_unreadable {
                true => replica.disk.break_sector(&path, BATCHES_AT + place, BadSector::Permanent),
                false => replica.disk.flip_bit(&path, (BATCHES_AT + place) * 8),
            }
            replica.scrub();
            replica
        });
        assert!((0..60).all(|at| replicas.iter().any(|replica| replica.find(at).is_none())));
        replicas[0].backfill(&replicas[1], usize::MAX).unwrap();
        replicas[1].backfill(&replicas[0], usize::MAX).unwrap();
        assert!(replicas.iter().all(|it| it.store.holes().is_empty() && it.has(0..60)));
    }
}

/// An event whose record batch, if it is the last there, ends with a forged one for `offset`.
fn with_forgery(offset: u64, padding: usize) -> Event {
    let mut value = vec![1; padding];
    kore_records::encode(Offset(offset), Timestamp(0), &[Event::new("", "forged")], &mut value);
    // Both end with a count of no headers.
    value.pop();
    Event::new("", value)
}

fn values_at(store: &EventStore, offset: u64) -> Vec<Event> {
    let found = store.read(STREAM, FIRST, Offset(offset), 0).unwrap();
    let bytes = found.map(|it| it.record_batches.concat()).unwrap_or_default();
    kore_records::decode(bytes.into()).map(|it| it.unwrap().event).collect()
}

#[test]
fn a_bad_sector_makes_no_event_of_a_forged_record_batch() {
    let events = [Event::new("", "first"), with_forgery(1, 1000), Event::new("", "last")];
    for salt in [Some(7), None] {
        let (disk, config) = (MemoryDisk::new(), uncompressed());
        let open = || EventStore::open(Arc::new(disk.clone()), config).unwrap();
        let store = open();
        store.set_salt(salt);
        for (offset, event) in (0..).zip(events.chunks(1)) {
            store.append(STREAM, FIRST, Offset(offset), Timestamp(0), event).unwrap();
        }
        store.sync(STREAM, FIRST).unwrap();
        // The forgery begins where a true record batch did, so a backfill would ask for it.
        disk.break_sector(&disk.files()[0].0, BATCHES_AT, BadSector::Permanent);
        let store = open();
        assert_eq!(values_at(&store, 1), [], "{salt:?}");

        // Without a salt, the last cannot be told from a forgery.
        let lost = if salt.is_some() { 2 } else { 3 };
        assert_eq!(values_at(&store, 2), events[lost..]);
        let unreadable = Vec::from([Offset(0)..Offset(lost as u64); 1]);
        assert_eq!(store.unreadable(FIRST), [(STREAM, unreadable)]);
    }
}

#[test]
fn a_torn_write_makes_no_event_of_a_record_batch_that_is_forged_at_a_page_boundary() {
    let (mut was_aligned, first) = (false, [Event::new("", "first")]);
    for (padding, salt) in (3900..4000).flat_map(|it| [(it, Some(7)), (it, None)]) {
        let (disk, config) = (MemoryDisk::new(), uncompressed());
        let open = |disk: &MemoryDisk| EventStore::open(Arc::new(disk.clone()), config).unwrap();
        let store = open(&disk);
        store.set_salt(salt);
        store.append(STREAM, FIRST, Offset(0), Timestamp(0), &first).unwrap();
        store.append(STREAM, FIRST, Offset(1), Timestamp(0), &[with_forgery(1, padding)]).unwrap();
        store.sync(STREAM, FIRST).unwrap();
        // A power cut has taken the index, and one sector of the second record batch.
        let file = disk.open(&disk.files()[0].0).unwrap();
        [4096, BATCHES_AT + 512].iter().for_each(|&at| file.write_at(at, &[0; 512]).unwrap());
        let page = file.read(BATCHES_AT + 4096, 4096).unwrap();
        was_aligned |= kore_records::RecordBatch::verify(&page).is_ok();
        assert_eq!(values_at(&open(&disk), 1), [], "{padding} {salt:?}");
    }
    assert!(was_aligned);
}

#[test]
fn a_truncation_cuts_a_damaged_segment_too() {
    for (whole, is_found_first) in one_segment().iter().flat_map(|it| [(it, false), (it, true)]) {
        let path = whole.disk.files().remove(0).0;
        for byte in [4096, BATCHES_AT] {
            let replica = Replica::on(whole.disk.copy());
            replica.disk.break_sector(&path, byte + 100, BadSector::Permanent);
            if is_found_first {
                replica.scrub();
            }
            replica.store.truncate(FIRST, &[(STREAM, Offset(40))].into()).unwrap();
            for replica in [&replica, &Replica::on(replica.disk.copy())] {
                // Other events have taken those offsets, and this replica has yet to get them.
                replica.store.extend_to(STREAM, FIRST, Offset(60));
                assert!(replica.has(30..40));
                assert!((40..60).all(|at| replica.find(at) == Some(ReadMiss::Missing)));
            }
        }
    }
}

/// The lost history published the events from 40 on, and deleted those before 10.
#[test]
fn a_store_that_keeps_shared_events_forgets_the_rest_of_a_lost_history() {
    let replica = Replica::with(50);
    replica.publish(50, 60).unwrap();
    replica.store.delete_before(STREAM, FIRST, Offset(10));
    replica.store.maintain().unwrap();
    replica.store.keep_shared(FIRST, &[(STREAM, Offset(40))].into()).unwrap();
    for replica in [&replica, &Replica::on(replica.disk.copy())] {
        assert_eq!(replica.store.retained_offsets(STREAM, FIRST), Offset(0)..Offset(40));
        replica.publish(45, 50).unwrap();
        assert!(replica.has(10..40) && replica.has(45..50));
        assert!((40..45).all(|at| replica.find(at) == Some(ReadMiss::Missing)));
    }
}

#[test]
fn a_file_of_another_partition_is_not_served() {
    let replica = Replica::with(60);
    for (path, _) in replica.disk.files() {
        replica.disk.rename(&path, &path.replace("/1-0.", "/1-7.")).unwrap();
    }
    let (store, other) = (Replica::on(replica.disk).store, PartitionId(7));
    store.extend_to(STREAM, other, Offset(60));
    assert!((0..60).all(|at| store.read(STREAM, other, Offset(at), 0).unwrap().is_err()));
}

#[test]
fn retention_by_time_keeps_the_young_and_frees_even_a_partition_that_has_gone_cold() {
    let (replica, age) = (Replica::with(0), Duration::from_millis(80));
    let retention = Retention { age, bytes: None, compaction: None };
    for now in (10..=400).step_by(10) {
        replica.publish(now - 10, now).unwrap();
        replica.apply_retention(now, retention).unwrap();
        assert!(replica.has(now.saturating_sub(80)..now) && replica.first_kept() + 110 >= now);
    }
    replica.apply_retention(500, retention).unwrap();
    let replica = replica.restart(0);
    assert_eq!(replica.find(399), Some(ReadMiss::Dropped { first: Offset(400) }));
    assert_eq!(replica.store.offset_at(STREAM, FIRST, Timestamp(0)).unwrap(), Ok(Offset(400)));
    assert!(matches!(replica.disk.files()[..], [(_, 0)]));
}

#[test]
fn retention_by_bytes_keeps_the_limit_and_little_more_even_on_a_full_disk() {
    let replica = Replica::with(400);
    replica.disk.set_full(true);
    replica.apply_retention(0, Retention { bytes: Some(10_000), ..FOR_EVER }).unwrap();
    let kept: u64 = replica.disk.files().iter().map(|(_, size)| size - BATCHES_AT).sum();
    assert!((10_000..13_000).contains(&kept) && replica.has(replica.first_kept()..400));
}

const LOW_LIMIT: Retention = Retention { bytes: Some(100_000), ..FOR_EVER };
const MANY: u64 = 20_000;

impl Replica {
    fn with_usual_segments(disk: MemoryDisk) -> Self {
        let config = EventStoreConfig { extent_bytes: 4000, ..uncompressed() };
        Self { store: EventStore::open(Arc::new(disk.clone()), config).unwrap(), disk }
    }

    /// All its events are in one open segment, which is many times [`LOW_LIMIT`].
    fn with_one_large_segment() -> Self {
        let replica = Self::with_usual_segments(MemoryDisk::new());
        replica.publish(0, MANY).unwrap();
        replica.store.sync(STREAM, FIRST).unwrap();
        assert!(replica.disk.files().len() == 1 && replica.bytes_on_disk() > 1_000_000);
        replica
    }

    fn bytes_on_disk(&self) -> u64 {
        self.disk.files().iter().map(|(_, size)| size.saturating_sub(BATCHES_AT)).sum()
    }

    fn assert_keeps_the_low_limit(&self) {
        let kept = self.bytes_on_disk();
        assert!((100_000..110_000).contains(&kept), "{kept} bytes are left");
        self.scrub();
        assert!(self.has(self.first_kept()..MANY) && self.missing() == 0);
    }
}

#[test]
fn a_lower_limit_in_bytes_frees_a_large_segment_with_no_new_event_whenever_the_power_fails() {
    for disk_steps in 0.. {
        let replica = Replica::with_one_large_segment();
        replica.disk.halt_after(disk_steps);
        if replica.apply_retention(0, LOW_LIMIT).is_ok() && replica.disk.files().len() == 2 {
            return replica.assert_keeps_the_low_limit();
        }
        replica.disk.crash(disk_steps);
        let replica = Replica::with_usual_segments(replica.disk.clone());
        assert!(replica.has(replica.first_kept()..MANY) && replica.missing() == 0);
        replica.apply_retention(0, LOW_LIMIT).unwrap();
        replica.store.sync(STREAM, FIRST).unwrap();
        replica.assert_keeps_the_low_limit();
    }
}

#[test]
fn a_lower_age_frees_the_old_part_of_a_segment_whenever_the_power_fails() {
    let retention = Retention { age: Duration::from_millis(MANY / 10), ..FOR_EVER };
    for disk_steps in 0.. {
        let mut replica = Replica::with_one_large_segment();
        let whole = replica.bytes_on_disk();
        replica.disk.halt_after(disk_steps);
        let is_done =
            replica.apply_retention(MANY, retention).is_ok() && replica.disk.files().len() <= 2;
        if !is_done {
            replica.disk.crash(disk_steps);
            replica = Replica::with_usual_segments(replica.disk.clone());
            replica.apply_retention(MANY, retention).unwrap();
            replica.store.sync(STREAM, FIRST).unwrap();
        }
        assert!(replica.has(MANY - MANY / 10..MANY) && replica.missing() == 0);
        assert!(replica.bytes_on_disk() < whole / 8, "{} of {whole}", replica.bytes_on_disk());
        if is_done {
            return;
        }
    }
}

#[test]
fn a_large_segment_is_not_shortened_while_a_backup_holds_it_or_no_copy_fits() {
    let (replica, cut) = (Replica::with_one_large_segment(), CutId(1));
    replica.store.hold_events(STREAM, FIRST, cut, Offset(MANY), Timestamp(0));
    replica.apply_retention(0, LOW_LIMIT).unwrap();
    assert!(replica.first_kept() > 0 && replica.bytes_on_disk() > 1_000_000);
    replica.store.release_holds(cut);
    replica.disk.set_full(true);
    replica.apply_retention(0, LOW_LIMIT).unwrap();
    assert!(replica.has(replica.first_kept()..MANY));
    replica.disk.set_full(false);
    replica.apply_retention(0, LOW_LIMIT).unwrap();
    replica.assert_keeps_the_low_limit();
}

#[test]
fn a_new_replica_calls_nothing_dropped_until_a_peer_or_its_own_retention_does() {
    let retention =
        Retention { age: Duration::from_millis(100), bytes: Some(1 << 20), compaction: None };
    let (peer, newcomer) = (Replica::with(300), Replica::with(0));
    newcomer.store.extend_to(STREAM, FIRST, Offset(280));
    newcomer.publish(280, 300).unwrap();
    for replica in [&peer, &newcomer] {
        replica.apply_retention(300, retention).unwrap();
    }
    assert_eq!((newcomer.find(0), newcomer.missing()), (Some(ReadMiss::Missing), 280));
    newcomer.backfill(&peer, 1).unwrap();
    assert_eq!(newcomer.first_kept(), peer.first_kept());
    newcomer.apply_retention(400, retention).unwrap();
    assert_eq!((newcomer.first_kept(), newcomer.missing()), (300, 0));
}

/// A move would otherwise end, and a restart then leave a hole that no peer can explain.
#[test]
fn skipped_events_count_as_missing_until_the_start_offset_is_saved() {
    let replica = Replica::with(0);
    replica.store.extend_to(STREAM, FIRST, Offset(20));
    replica.store.skip_dropped(&mut replica.store.holes().remove(0), Offset(20));
    assert_eq!((replica.store.holes().len(), replica.missing()), (0, 20));
    replica.store.maintain().unwrap();
    assert_eq!(replica.missing(), 0);
}

/// A peer is asked before a recovery, and its answer comes after it.
#[test]
fn an_answer_from_an_earlier_epoch_neither_fills_a_hole_nor_drops_it() {
    let (peer, replica) = (Replica::with(20), Replica::with(10));
    replica.store.extend_to(STREAM, FIRST, Offset(20));
    let mut hole = replica.store.holes().remove(0);
    let lost = peer.store.read(STREAM, FIRST, hole.offsets.start, 700).unwrap().unwrap();

    // The log needs no truncation, which would void the hole by itself.
    replica.store.set_epoch(FIRST, 7);
    replica.store.fill(&mut hole, lost.record_batches.concat().into()).unwrap();
    assert_eq!(replica.find(10), Some(ReadMiss::Missing));
    replica.store.skip_dropped(&mut hole, Offset(20));
    assert_eq!(replica.first_kept(), 0);

    replica.backfill(&peer, 20).unwrap();
    assert!(replica.has(0..20));
}

/// The backfill's thread has checked the epoch, or the shard has yet to change it.
#[test]
fn an_answer_from_before_a_truncation_neither_fills_a_hole_nor_drops_it() {
    let shared = |end| [(STREAM, Offset(end))].into();
    type Truncation<'a> = &'a dyn Fn(&EventStore) -> Result<()>;
    let truncations: [Truncation; 3] = [
        &|store| store.truncate(FIRST, &shared(10)),
        &|store| store.keep_shared(FIRST, &shared(10)),
        &|store| store.truncate(FIRST, &shared(0)),
    ];
    for truncate in truncations {
        let (peer, replica) = (Replica::with(20), Replica::with(10));
        replica.store.extend_to(STREAM, FIRST, Offset(20));
        let mut hole = replica.store.holes().remove(0);
        let lost = peer.store.read(STREAM, FIRST, hole.offsets.start, 700).unwrap().unwrap();

        let before = replica.store.truncations();
        truncate(&replica.store).unwrap();
        replica.store.fill(&mut hole, lost.record_batches.concat().into()).unwrap();
        replica.store.extend_to(STREAM, FIRST, Offset(20));
        assert_eq!(replica.find(10), Some(ReadMiss::Missing));
        replica.store.skip_dropped(&mut hole, Offset(20));
        assert_eq!(replica.first_kept(), 0);
        assert!(replica.store.truncations() > before);

        replica.backfill(&peer, 20).unwrap();
        assert!(replica.has(0..20));
    }
}

const MINUTE: u64 = 60_000;
const HOUR: u64 = 60 * MINUTE;

/// Retention is an hour, so events that are ten minutes apart are in different segments.
impl Replica {
    fn commit(&self, offset: u64, date: u64) {
        self.start_at(0);
        let events = [event(FIRST, offset)];
        self.store.append(STREAM, FIRST, Offset(offset), Timestamp(date), &events).unwrap();
        self.store.sync(STREAM, FIRST).unwrap();
    }

    /// The dates have leapt far ahead.
    fn start_at(&self, age: u64) -> u64 {
        let retention = Retention { age: Duration::from_millis(HOUR), ..FOR_EVER };
        let now = StoreTime { date: Timestamp(1000 * HOUR), ..StoreTime::steady(Timestamp(age)) };
        self.store.apply_retention(now, |_| Some(retention)).unwrap();
        self.store.retained_offsets(STREAM, FIRST).start.0
    }
}

/// The leader dated the events as its machine woke from a pause of a hundred hours.
#[test]
fn a_segment_ages_as_its_log_says_at_a_replica_that_ran_on_restarted_or_backfilled_it() {
    let (mut ages, noted) = (EventAges::default(), |offset| 100 * HOUR + offset * MINUTE);
    let [steady, restarted, new] = [(); 3].map(|()| Replica::on(MemoryDisk::new()));
    for offset in 0..40 {
        let date = offset / 10 * 10 * MINUTE + offset;
        [&steady, &restarted].iter().for_each(|it| it.commit(offset, date));
        if offset % 10 == 9 {
            ages.note(Timestamp(date - 9), Timestamp(date + 1), Timestamp(noted(offset)));
        }
    }
    new.store.extend_to(STREAM, FIRST, Offset(40));
    new.start_at(0);
    new.backfill(&steady, 99).unwrap();
    for replica in [steady, restarted.restart(0), new] {
        assert_eq!(replica.start_at(999 * HOUR), 0, "its log has yet to say anything");
        replica.store.set_ages(FIRST, ages.clone());
        for end in [10, 20, 30, 40] {
            assert!(replica.start_at(noted(end - 1) + HOUR) < end);
            assert_eq!(replica.start_at(noted(end - 1) + HOUR + 2000), end);
        }
    }
}

#[test]
fn the_ages_of_a_history_that_was_lost_count_for_no_event() {
    let replica = Replica::on(MemoryDisk::new());
    replica.commit(0, MINUTE);
    replica.store.set_ages(FIRST, steady_ages());
    replica.store.keep_shared(FIRST, &[(STREAM, Offset(1))].into()).unwrap();
    assert_eq!(replica.start_at(999 * HOUR), 0);
}
