//! Limits go by what the leader has logged, and never by what a copy takes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{
    Bundle, Compaction, Compression, Event, EventAges, EventLogId, EventSizes, Offset, Retention,
    Term, TierChange, TierUpdate, Timestamp,
};
use kore_storage::{Disk, EventStore, EventStoreConfig, MemoryDisk, StoreTime, StreamLimits};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::compression::bundle_of;
use crate::events::{FIRST, STREAM};

/// An event takes a little more than this, unless it is compressed.
const VALUE_BYTES: usize = 1000;
const LIMIT: u64 = 50_000;
const LIMITED: Retention = Retention { bytes: Some(LIMIT), ..Retention::FOR_EVER };
const QUOTA: StreamLimits =
    StreamLimits { retention: Retention::FOR_EVER, share: Some(LIMIT), was_ever_compacted: false };

/// A replica whose log accepts every command at once.
pub struct Replica {
    pub disk: MemoryDisk,
    pub store: EventStore,
}

impl Replica {
    pub fn on(disk: MemoryDisk, compresses: bool) -> Self {
        let config = EventStoreConfig { compresses, extent_bytes: 4000, ..Default::default() };
        let store = EventStore::open(Arc::new(disk.clone()), config).unwrap();
        store.update_tier(FIRST, &TierUpdate::Leading(Term(1)));
        Self { disk, store }
    }

    pub fn new(compresses: bool) -> Self {
        Self::on(MemoryDisk::new(), compresses)
    }

    pub fn write(&self, keys: impl IntoIterator<Item = u64>, has_values: bool) {
        for key in keys {
            let mut event = Event::new(format!("{key:0100}"), vec![0; VALUE_BYTES]);
            event.value.take_if(|_| !has_values);
            self.store.append(STREAM, FIRST, self.offsets().end, Timestamp(0), &[event]).unwrap();
        }
        self.store.sync(STREAM, FIRST).unwrap();
    }

    pub fn offsets(&self) -> Range<Offset> {
        self.store.retained_offsets(STREAM, FIRST)
    }

    /// Runs the passes that are due.
    pub fn compact(&self, retention: Retention) {
        for pass in self.store.plan_compaction(StoreTime::default(), |_| Some(retention)) {
            let mut pass = pass.unwrap();
            while pass.step(Timestamp(1)).unwrap().is_some() {}
        }
    }

    fn logged(&self) -> EventSizes {
        self.store.with_objects(STREAM, FIRST, |list| list.sizes().clone())
    }

    fn hear(&self, logged: EventSizes) {
        self.store.update_tier(FIRST, &TierUpdate::Measured(STREAM, logged.into()));
    }

    /// One pass of retention, as the leader.
    fn lead(&self, limits: impl Into<StreamLimits>) {
        let limits = limits.into();
        let plan = self.store.plan_retention(StoreTime::default(), |_| Some(limits), |_, _| true);
        let mut plan = plan.unwrap();
        for (_, command) in plan.take_reports().into_iter().chain(plan.confirmed(|_| true)) {
            match command.change {
                TierChange::Expire(offset) => self.store.delete_before(STREAM, FIRST, offset),
                TierChange::Measure(_, new) => self.hear(self.logged().followed_by(&new)),
                other => panic!("it has no tier, but proposed {other:?}"),
            }
        }
        self.store.maintain().unwrap();
    }

    /// A new replica, which does not compress what it copies.
    fn copy(&self) -> Self {
        let copy = Self::new(false);
        copy.hear(self.logged());
        copy.backfill_from(self);
        assert!(copy.store.stream_sizes()[&STREAM] > 2 * LIMIT);
        copy
    }

    fn backfill_from(&self, peer: &Self) {
        self.store.extend_to(STREAM, FIRST, peer.offsets().end);
        while let Some(mut hole) = self.store.holes().pop() {
            let read = peer.store.read(STREAM, FIRST, hole.offsets.start, usize::MAX);
            let batches = read.unwrap().unwrap().record_batches.concat();
            self.store.fill(&mut hole, batches.into()).unwrap();
        }
        self.store.sync(STREAM, FIRST).unwrap();
    }

    fn restart(&self) -> Self {
        let restarted = Self::on(self.disk.copy(), false);
        restarted.hear(self.logged());
        restarted
    }

    /// The replica after an upgrade, if an earlier release had written its segments.
    fn upgraded(&self) -> Self {
        Self::on(as_of_an_earlier_release(&self.disk), false)
    }

    fn is_named(&self, retention: Retention) -> bool {
        self.store.has_uncounted_events(STREAM, retention)
    }

    fn is_full(&self) -> bool {
        self.store.quota_sizes(|_| Some(LIMIT))[&STREAM] >= LIMIT
    }

    fn kept(&self) -> u64 {
        self.offsets().end.0 - self.offsets().start.0
    }
}

pub fn compacted(bytes: Option<u64>) -> Retention {
    Retention { bytes, compaction: Some(Compaction::default()), ..Retention::FOR_EVER }
}

/// A copy of the disk whose segments have the numbers that an earlier release gave them. A header repeats
/// its file's number, and the index is chained to it. So the segments must be open: recovery rebuilds theirs.
fn as_of_an_earlier_release(disk: &MemoryDisk) -> MemoryDisk {
    let disk = disk.copy();
    for (path, _) in disk.files() {
        let [log, number, first, "open"] = Vec::from_iter(path.split('.'))[..] else { panic!() };
        let file = disk.open(&path).unwrap();
        let page = file.read(0, 4096).unwrap();
        let (mut id, salt): ((u32, u32, u64, u64), _) =
            postcard::take_from_bytes(&page[12..]).unwrap();
        assert_eq!(id.2.to_string(), number);
        id.2 &= !(1 << 35);
        let mut body = postcard::to_stdvec(&id).unwrap();
        let old_len = u32::from_le_bytes(page[8..12].try_into().unwrap()) as usize;
        body.extend(&salt[..old_len - (page.len() - 12 - salt.len())]);
        let header = [&page[..8], &(body.len() as u32).to_le_bytes(), &body].concat();
        let checksum = xxhash_rust::xxh3::xxh3_64(&header).to_le_bytes();
        file.write_at(0, &[&header[..], &checksum].concat()).unwrap();
        file.sync().unwrap();
        disk.rename(&path, &format!("{log}.{}.{first}.open", id.2)).unwrap();
    }
    disk
}

/// Copies that have and have not restarted, each of events that were and were not measured first.
fn copies(limits: StreamLimits) -> Vec<Replica> {
    let of = |is_measured| {
        let original = Replica::new(true);
        original.write(0..200, true);
        if is_measured {
            original.lead(limits);
        }
        let copy = original.copy();
        [copy.restart(), copy]
    };
    [true, false].into_iter().flat_map(of).collect()
}

#[test]
fn a_copy_that_takes_more_than_the_limit_deletes_nothing_until_new_events_push_it_out() {
    for copy in copies(LIMITED.into()) {
        (0..3).for_each(|_| copy.lead(LIMITED));
        assert_eq!(copy.kept(), 200);
        copy.write(0..100, true);
        copy.lead(LIMITED);
        assert!((43..50).contains(&copy.kept()), "{} are left", copy.kept());
    }
}

#[test]
fn a_copy_that_takes_more_than_the_quota_is_not_full_until_new_events_fill_it() {
    for copy in copies(QUOTA) {
        copy.lead(QUOTA);
        assert!(!copy.is_full());
        copy.write(0..1, true);
        assert!(!copy.is_full());
        copy.write(0..43, true);
        assert!(copy.is_full());
        copy.lead(QUOTA);
        assert!(copy.is_full());
    }
}

#[test]
fn events_that_fit_as_first_stored_stay_though_an_unpacked_copy_leads_after_the_upgrade() {
    let [original, unpacked] = [true, false].map(Replica::new);
    [&original, &unpacked].iter().for_each(|it| it.write(0..40, true));
    let start_after = |first_leader: &Replica| {
        let upgraded = first_leader.upgraded();
        upgraded.lead(LIMITED);
        let next_leader = original.upgraded();
        next_leader.hear(upgraded.logged());
        next_leader.write(40..60, true);
        next_leader.lead(LIMITED);
        next_leader.offsets().start
    };
    assert_eq!(start_after(&original), Offset(0));
    assert_eq!(start_after(&unpacked), Offset(0));
}

#[test]
fn events_that_their_producer_compressed_best_stay_though_a_copy_leads_after_the_upgrade() {
    let original = Replica::new(true);
    write_well_compressed_bundles(&original);
    let limit = Retention { bytes: Some(2 * original.store.stream_sizes()[&STREAM]), ..LIMITED };
    let start_under = |old: &Replica| {
        let leader = old.upgraded();
        leader.lead(limit);
        leader.write(0..2500, true);
        leader.lead(limit);
        leader.offsets().start
    };
    assert_eq!(start_under(&original), Offset(0));
    assert_eq!(start_under(&original.copy()), Offset(0));
}

/// A replica with well compressed bundles, and a limit that is twice what they take.
fn half_full_of_bundles() -> (Replica, Retention) {
    let original = Replica::new(true);
    write_well_compressed_bundles(&original);
    let bytes = Some(2 * original.store.stream_sizes()[&STREAM]);
    (original, Retention { bytes, ..LIMITED })
}

#[test]
fn a_copy_keeps_what_the_original_would_though_its_bundles_are_a_small_part_of_it() {
    let original = Replica::new(true);
    write_noise(&original, 2, 5000);
    write_well_compressed_bundles(&original);
    write_noise(&original, 400, 5000);
    let limit = Retention { bytes: Some(2 * original.store.stream_sizes()[&STREAM]), ..LIMITED };
    let start_under = |old: &Replica| {
        let leader = old.upgraded();
        leader.lead(limit);
        leader.write(0..2500, true);
        leader.lead(limit);
        leader.offsets().start
    };
    assert_eq!(start_under(&original), Offset(0));
    assert_eq!(start_under(&original.copy()), Offset(0));
}

#[test]
fn a_restored_copy_keeps_what_its_producer_compressed_best_until_later_events_fill_the_limit() {
    let (original, limit) = half_full_of_bundles();
    let restored_to = original.offsets().end;
    let leader = original.copy().restart();
    leader.lead(limit);
    leader.write(0..3500, true);
    leader.lead(limit);
    assert_eq!(leader.offsets().start, Offset(0));
    // The uncounted events must not stop the writes that push them out.
    let share = limit.bytes.unwrap() * 5 / 4;
    assert!(leader.store.quota_sizes(|_| Some(share))[&STREAM] < share);
    leader.write(0..5000, true);
    leader.lead(limit);
    assert!(leader.offsets().start >= restored_to);
}

#[test]
fn a_lower_limit_keeps_a_restored_copy_that_would_fit_it_as_first_stored() {
    let (original, limit) = half_full_of_bundles();
    let leader = original.copy().restart();
    leader.lead(Retention::FOR_EVER);
    leader.lead(limit);
    assert_eq!(leader.offsets().start, Offset(0));
}

#[test]
fn a_copy_that_restarts_before_its_last_events_are_measured_does_not_count_them() {
    let original = Replica::new(true);
    original.write(0..10, true);
    original.lead(LIMITED);
    original.write(10..200, true);
    let leader = original.copy().restart();
    leader.lead(LIMITED);
    assert_eq!(leader.kept(), 200);
}

#[test]
fn a_damaged_extent_of_an_earlier_release_counts_as_nothing_and_deletes_nothing() {
    let old = Replica::new(false);
    old.write(0..200, true);
    let (path, size) = old.upgraded().disk.files().remove(0);
    for byte in (0..size).step_by(1999) {
        let leader = old.upgraded();
        leader.disk.flip_bit(&path, 8 * byte);
        (0..3).for_each(|_| leader.lead(LIMITED));
        leader.write(200..220, true);
        leader.lead(LIMITED);
        assert_eq!(leader.kept(), 220, "byte {byte}");
        assert_eq!(leader.logged().end(), Offset(220), "byte {byte}");
    }
}

#[test]
fn events_that_are_measured_a_few_at_a_time_count_exactly_what_they_take() {
    let replica = Replica::new(false);
    for offset in 0..100 {
        let event = Event::new("key", vec![0; offset * offset % 700]);
        replica.store.append(STREAM, FIRST, Offset(offset as u64), Timestamp(0), &[event]).unwrap();
        replica.store.write_stream(STREAM).unwrap();
        replica.lead(QUOTA);
        assert_eq!(replica.logged().bytes(), replica.store.stream_sizes()[&STREAM]);
    }
}

#[test]
fn an_earlier_releases_events_are_named_and_stay_under_any_limit_until_later_events_fill_it() {
    let old = Replica::new(false);
    write_noise(&old, 200, VALUE_BYTES);
    let leader = old.upgraded();
    leader.lead(Retention { bytes: Some(1), ..LIMITED });
    leader.write(0..40, true);
    leader.lead(LIMITED);
    assert_eq!(leader.kept(), 240);
    assert!(leader.is_named(LIMITED) && !leader.is_named(Retention::FOR_EVER));
    leader.write(0..10, true);
    leader.lead(LIMITED);
    assert!((43..50).contains(&leader.kept()), "{} are left", leader.kept());
    assert!(!leader.is_named(LIMITED));
}

#[test]
fn an_earlier_releases_events_fill_a_quota_unless_a_limit_waits_for_later_events() {
    let old = Replica::new(false);
    old.write(0..50, true);
    let leader = old.upgraded();
    leader.lead(QUOTA);
    assert!(leader.is_full());
    let retention = Retention { bytes: Some(LIMIT * 3 / 4), ..LIMITED };
    while leader.offsets().start == Offset(0) {
        leader.lead(StreamLimits { retention, ..QUOTA });
        assert!(!leader.is_full());
        leader.write([0], true);
    }
}

#[test]
fn events_that_are_as_first_stored_count_though_they_were_not_measured_before_a_restart() {
    let replica = Replica::new(false);
    replica.write(0..200, true);
    let leader = replica.restart();
    leader.lead(LIMITED);
    assert!((43..50).contains(&leader.kept()) && !leader.is_named(LIMITED));
}

#[test]
fn a_copy_that_follows_a_replicas_own_events_is_not_counted_with_them() {
    let (original, replica) = (Replica::new(true), Replica::new(false));
    original.write(0..200, true);
    replica.write(0..10, true);
    replica.backfill_from(&original);
    replica.lead(LIMITED);
    assert_eq!(replica.kept(), 200);
}

#[test]
fn a_limit_deletes_no_live_key_and_a_quota_counts_them() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    for round in 0..3 {
        replica.write(round * 200..(round + 1) * 200, true);
        // The first pass comes before any size is logged.
        replica.compact(retention);
        replica.lead(retention);
        assert_eq!(replica.offsets().start, Offset(0));
        assert!(replica.is_named(retention) && replica.is_full());
    }
}

#[test]
fn a_replica_that_does_not_lead_deletes_nothing_by_itself() {
    let replica = Replica::new(false);
    for _ in 0..10 {
        replica.write(0..50, true);
        replica.store.follow_retention(|_| Some(LIMITED)).unwrap();
    }
    assert_eq!(replica.kept(), 500);
}

#[test]
fn live_keys_that_fit_their_limit_stay_however_late_compaction_runs() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    replica.write(0..30, true);
    for _ in 0..50 {
        replica.write(20..30, true);
        replica.lead(retention);
    }
    assert_eq!(replica.offsets().start, Offset(0));
    replica.compact(retention);
    replica.lead(retention);
    assert_eq!(replica.offsets().start, Offset(0));
    assert!(replica.store.stream_sizes()[&STREAM] < 2 * LIMIT, "the limit has made a pass due");
}

#[test]
fn deleted_keys_and_their_tombstones_push_out_no_live_key_when_a_limit_is_set() {
    let replica = Replica::new(false);
    replica.write(0..1000, true);
    replica.store.compact_soon(STREAM);
    replica.compact(compacted(None));
    replica.lead(compacted(None));
    replica.write(30..1000, false);
    for _ in 0..3 {
        replica.lead(compacted(Some(LIMIT)));
        replica.compact(compacted(Some(LIMIT)));
    }
    assert!(replica.store.stream_sizes()[&STREAM] > 2 * LIMIT, "the tombstones are still there");
    assert_eq!(replica.offsets().start, Offset(0));
}

fn write_well_compressed_bundles(original: &Replica) {
    let first = original.offsets().end.0;
    // The noise repeats at a distance that only the producer's window spans.
    let mut noise = vec![0; 550_000];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut noise);
    for offset in (0..8).map(|it| first + 28 * it) {
        let event =
            |(n, value): (u64, &[u8])| Event::new(format!("{}", offset + n % 7), Vec::from(value));
        let events = Vec::from_iter((0..28).zip(noise.chunks(noise.len() / 4).cycle()).map(event));
        let plain = bundle_of(&events, false);
        let records = zstd::encode_all(&plain.records[..], 5).unwrap().into();
        let bundle = Bundle { compression: Compression::Zstd, records, ..plain };
        let log = EventLogId { stream: STREAM, partition: FIRST };
        original.store.append_bundle(log, Offset(offset), Timestamp(0), &bundle).unwrap();
    }
    original.store.sync(STREAM, FIRST).unwrap();
}

/// Writes events of one key, which do not compress.
fn write_noise(replica: &Replica, events: u64, value_bytes: usize) {
    let first = replica.offsets().end.0;
    for offset in first..first + events {
        let mut noise = vec![0; value_bytes];
        ChaCha8Rng::seed_from_u64(offset).fill_bytes(&mut noise);
        let events = [Event::new("key", noise)];
        replica.store.append(STREAM, FIRST, Offset(offset), Timestamp(0), &events).unwrap();
    }
    replica.store.sync(STREAM, FIRST).unwrap();
}

#[test]
fn events_that_compaction_has_removed_do_not_count_once_it_is_turned_off() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    replica.write(0..5, true);
    for _ in 0..20 {
        replica.store.compact_soon(STREAM);
        replica.compact(retention);
        replica.write([5; 10], true);
        replica.lead(retention);
    }
    replica.write([5], true);
    replica.lead(LIMITED);
    assert_eq!(replica.offsets().start, Offset(0));
    assert!(replica.is_named(LIMITED));
    replica.write(0..100, true);
    replica.lead(LIMITED);
    assert!((43..50).contains(&replica.kept()) && !replica.is_named(LIMITED));
}

#[test]
fn a_leader_that_has_yet_to_copy_compacted_events_does_not_count_them() {
    let (old, limits) =
        (Replica::new(false), StreamLimits { was_ever_compacted: true, ..LIMITED.into() });
    old.write((0..5).chain([5; 200]), true);
    old.lead(compacted(Some(LIMIT)));
    old.compact(compacted(Some(LIMIT)));
    assert!(old.store.stream_sizes()[&STREAM] < LIMIT);
    let leader = Replica::new(false);
    leader.hear(old.logged());
    leader.store.extend_to(STREAM, FIRST, old.offsets().end);
    leader.lead(limits);
    assert_eq!(leader.offsets().start, Offset(0));
    leader.write(0..100, true);
    leader.lead(limits);
    assert!((43..50).contains(&leader.kept()), "{} are left", leader.kept());
}

#[test]
fn a_quota_admits_the_events_that_push_out_compacted_ones_once_compaction_is_turned_off() {
    let (replica, retention) =
        (Replica::new(false), Retention { bytes: Some(LIMIT * 3 / 4), ..LIMITED });
    replica.write((0..30).chain([0; 200]), true);
    replica.lead(compacted(retention.bytes));
    replica.compact(compacted(retention.bytes));
    replica.lead(StreamLimits { retention, ..QUOTA });
    assert!(replica.store.quota_sizes(|_| Some(LIMIT / 2))[&STREAM] >= LIMIT / 2);
    while replica.offsets().start == Offset(0) {
        assert!(!replica.is_full());
        replica.write([0], true);
        replica.lead(StreamLimits { retention, ..QUOTA });
    }
}

#[test]
fn a_new_leader_counts_no_part_of_a_compressed_run_that_was_partly_measured() {
    let (old, new) = (Replica::new(true), Replica::new(true));
    let mut noise = vec![0; 2000];
    ChaCha8Rng::seed_from_u64(0).fill_bytes(&mut noise);
    let append = |to: &Replica, value: &[u8]| {
        let events = [Event::new("key", Vec::from(value))];
        to.store.append(STREAM, FIRST, to.offsets().end, Timestamp(0), &events).unwrap();
    };
    [&old, &new].iter().for_each(|it| append(it, &noise));
    old.store.sync(STREAM, FIRST).unwrap();
    old.lead(LIMITED);
    // The new leader compresses these together with the noise.
    (0..10).for_each(|_| append(&new, &[0; 150]));
    new.store.sync(STREAM, FIRST).unwrap();
    let stored = new.store.stream_sizes()[&STREAM];
    assert!(stored < 3000, "{stored} bytes are not compressed");
    new.hear(old.logged());
    new.lead(LIMITED);
    assert_eq!(new.logged().end(), Offset(11));
    assert!(new.logged().bytes() <= stored, "{} of {stored} bytes count", new.logged().bytes());
}

#[test]
fn a_leader_logs_the_expiry_of_events_that_an_earlier_release_deleted_only_here() {
    let leader = Replica::new(false);
    leader.store.extend_to(STREAM, FIRST, Offset(20));
    leader.store.skip_dropped(&mut leader.store.holes().remove(0), Offset(20));
    let retention = Retention { age: Duration::from_secs(100), ..Retention::FOR_EVER };
    let expiries_at = |seconds: u64| {
        // Other streams of the partition go on getting events.
        let (now, mut ages) = (Timestamp(1000 * seconds), EventAges::default());
        ages.push(now, now, 0);
        leader.store.set_ages(FIRST, ages);
        let plan = leader.store.plan_retention(
            StoreTime::steady(now),
            |_| Some(retention.into()),
            |_, _| true,
        );
        Vec::from_iter(plan.unwrap().confirmed(|_| true).into_iter().map(|(_, it)| it.change))
    };
    // For all that it knows, the retention was raised, and another replica rightly keeps them.
    assert_eq!([0, 1000, 1099].map(expiries_at), [[], [], []]);
    assert_eq!(expiries_at(1101), [TierChange::Expire(Offset(20))]);
}

#[test]
fn a_follower_counts_the_events_of_which_its_leader_had_only_copies() {
    let follower = Replica::new(true);
    follower.write(0..200, true);
    let leader = follower.copy();
    leader.lead(LIMITED);
    follower.hear(leader.logged());
    assert!(leader.is_named(LIMITED));

    let limits = |_| Some(LIMITED.into());
    let plan = follower.store.plan_retention(StoreTime::default(), limits, |_, _| false);
    let reports = plan.unwrap().take_reports();
    let [(_, command)] = &reports[..] else { panic!("{reports:?}") };
    let TierChange::Recount { from, end, bytes } = command.change else { panic!("{command:?}") };
    leader.hear(leader.logged().recounted(Offset(0), from..end, bytes).unwrap());
    assert!(!leader.is_named(LIMITED));
    assert_eq!(leader.logged().bytes(), follower.store.stored_bytes(STREAM, FIRST));
    assert_eq!(leader.logged().recounted(Offset(0), from..end, bytes), None);
}
