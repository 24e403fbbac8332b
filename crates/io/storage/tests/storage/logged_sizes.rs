//! Limits go by what the leader has logged, and never by what a copy takes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_model::{
    Bundle, Compaction, Compression, Event, EventAges, EventLogId, LoggedSizes, Offset, Retention,
    SizedRange, Term, TierChange, TierUpdate, Timestamp,
};
use kore_storage::{EventStore, EventStoreConfig, MemoryDisk, StoreTime, StreamLimits};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::compression::bundle_of;
use crate::events::{FIRST, STREAM};

/// An event takes a little more than this, unless it is compressed.
const VALUE_BYTES: usize = 1000;
const LIMIT: u64 = 50_000;
const LIMITED: Retention = Retention { bytes: Some(LIMIT), ..Retention::FOR_EVER };
const QUOTA: StreamLimits = StreamLimits { retention: Retention::FOR_EVER, share: Some(LIMIT) };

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

    fn logged(&self) -> Option<LoggedSizes> {
        self.store.with_objects(STREAM, FIRST, |list| list.sizes().cloned())
    }

    fn hear(&self, logged: LoggedSizes) {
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
                TierChange::Measure(from, new) => {
                    let old = self.logged().unwrap_or_default();
                    self.hear(LoggedSizes {
                        sizes: old.sizes.split(from).0.followed_by(&new),
                        ..old
                    });
                }
                other => panic!("it has no tier, but proposed {other:?}"),
            }
        }
        self.store.maintain().unwrap();
    }

    /// A new replica, which does not compress what it copies.
    fn copy(&self) -> Self {
        let copy = Self::new(false);
        self.logged().into_iter().for_each(|it| copy.hear(it));
        copy.store.extend_to(STREAM, FIRST, self.offsets().end);
        while let Some(mut hole) = copy.store.holes().pop() {
            let read = self.store.read(STREAM, FIRST, hole.offsets.start, usize::MAX);
            copy.store
                .fill(&mut hole, read.unwrap().unwrap().record_batches.concat().into())
                .unwrap();
        }
        copy.store.sync(STREAM, FIRST).unwrap();
        assert!(copy.store.stream_sizes()[&STREAM] > 2 * LIMIT);
        copy
    }

    fn restart(&self, logged: Option<LoggedSizes>) -> Self {
        let restarted = Self::on(self.disk.copy(), false);
        logged.into_iter().for_each(|it| restarted.hear(it));
        restarted
    }

    /// Settles the sizes of an earlier release's events, as the leader.
    fn ask(&self, peers: &[&Self], limit: Retention) {
        (0..2).for_each(|_| self.lead(limit));
        let [question] = &self.store.take_size_questions()[..] else { panic!("it asks once") };
        let answers = peers.iter().map(|it| it.store.answer_size_question(question).unwrap());
        self.store.settle_sizes(question, &Vec::from_iter(answers)).unwrap();
        self.lead(limit);
        assert!(self.logged().unwrap().sizes.found().is_empty());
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

/// A backfilled copy and a restored one, each of events that were and were not measured first.
fn copies(limits: StreamLimits) -> Vec<Replica> {
    let of = |is_measured| {
        let original = Replica::new(true);
        original.write(0..200, true);
        if is_measured {
            original.lead(limits);
        }
        let (copy, logged) = (original.copy(), original.logged().unwrap_or_default());
        [copy.restart(Some(LoggedSizes { restored_to: Offset(200), ..logged })), copy]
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
fn events_that_an_earlier_release_kept_stay_until_their_limit_is_lowered() {
    let old = Replica::new(false);
    // They do not compress, so they are far over the limit however they are counted.
    write_noise(&old, 200, VALUE_BYTES);
    let upgraded = old.restart(None);
    (0..3).for_each(|_| upgraded.lead(LIMITED));
    assert_eq!(upgraded.kept(), 200);
    upgraded.lead(Retention { bytes: Some(LIMIT / 10), ..LIMITED });
    assert!((20..30).contains(&upgraded.kept()), "{} are left", upgraded.kept());
}

#[test]
fn events_that_fit_as_first_stored_stay_though_an_unpacked_copy_leads_after_the_upgrade() {
    let [original, unpacked] = [true, false].map(Replica::new);
    [&original, &unpacked].iter().for_each(|it| it.write(0..40, true));
    let start_after = |first_leader: &Replica| {
        let upgraded = first_leader.restart(None);
        upgraded.lead(LIMITED);
        let next_leader = original.restart(upgraded.logged());
        next_leader.write(40..60, true);
        next_leader.lead(LIMITED);
        next_leader.offsets().start
    };
    assert_eq!(start_after(&original), Offset(0));
    assert_eq!(start_after(&unpacked), Offset(0));
}

#[test]
fn an_unpacked_copy_that_goes_on_leading_keeps_what_fitted_and_still_obeys_its_limit() {
    let unpacked = Replica::new(false);
    unpacked.write(0..200, true);
    let restored = LoggedSizes { restored_to: Offset(200), ..Default::default() };
    for leader in [None, Some(restored)].map(|it| unpacked.restart(it)) {
        leader.lead(LIMITED);
        leader.write(200..220, true);
        leader.lead(LIMITED);
        assert_eq!(leader.kept(), 220);
        leader.disk.set_full(true);
        leader.lead(Retention { bytes: Some(LIMIT / 5), ..LIMITED });
        assert!((9..13).contains(&leader.kept()), "{} are left", leader.kept());
    }
}

#[test]
fn events_that_their_producer_compressed_best_stay_though_a_copy_leads_after_the_upgrade() {
    let original = Replica::new(true);
    write_well_compressed_bundles(&original);
    let limit = Retention { bytes: Some(2 * original.store.stream_sizes()[&STREAM]), ..LIMITED };
    let start_under = |old: &Replica| {
        let leader = old.restart(None);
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
fn once_the_replicas_have_answered_a_copy_keeps_what_the_original_would_and_no_more() {
    let (original, limit) = half_full_of_bundles();
    let [copy, lacking] = [original.copy(), Replica::new(true)];
    lacking.store.extend_to(STREAM, FIRST, original.offsets().end);
    lacking.write(0..1, true);
    let starts_under = |old: &Replica, peers: &[&Replica]| {
        let leader = old.restart(None);
        leader.ask(peers, limit);
        [2500, 2500, 1500].map(|events| {
            leader.write(0..events, true);
            leader.lead(limit);
            leader.offsets().start
        })
    };
    let starts = starts_under(&original, &[]);
    assert!(starts[0] == Offset(0) && starts[1] > Offset(0), "{starts:?}");
    assert_eq!(starts_under(&copy, &[&copy, &original]), starts);
    assert_eq!(starts_under(&original, &[&copy, &lacking, &Replica::new(true)]), starts);
}

#[test]
fn a_copy_keeps_what_the_original_would_though_no_replica_that_answers_has_the_original() {
    let (original, limit) = half_full_of_bundles();
    let [copy, empty] = [original.copy(), Replica::new(true)];
    for peers in [&[][..], &[&copy, &copy], &[&copy, &empty]] {
        let leader = copy.restart(None);
        leader.ask(peers, limit);
        leader.write(0..2500, true);
        leader.lead(limit);
        assert_eq!(leader.offsets().start, Offset(0));
        leader.write(0..6000, true);
        leader.lead(limit);
        assert!(leader.offsets().start >= original.offsets().end, "the limit still applies");
    }
}

#[test]
#[should_panic(expected = "known issue 5501")]
fn a_copy_keeps_what_the_original_would_though_its_bundles_are_in_no_sample() {
    let original = Replica::new(true);
    // A replica samples one in 16 of its extents, and the bundles lie between the first two samples.
    write_noise(&original, 2, 5000);
    write_well_compressed_bundles(&original);
    write_noise(&original, 400, 5000);
    let limit = Retention { bytes: Some(2 * original.store.stream_sizes()[&STREAM]), ..LIMITED };
    let start_under = |old: &Replica| {
        let leader = old.restart(None);
        leader.ask(&[], limit);
        leader.write(0..2500, true);
        leader.lead(limit);
        leader.offsets().start
    };
    assert_eq!(start_under(&original), Offset(0));
    assert_eq!(start_under(&original.copy()), Offset(0), "known issue 5501");
}

#[test]
#[should_panic(expected = "known issue 5503")]
fn a_full_stream_keeps_to_its_limit_after_an_upgrade_though_its_producer_did_not_compress() {
    let start_after = |created| {
        let old = Replica::new(true);
        for offset in 0..50 {
            let mut noise = vec![0; 20_000];
            ChaCha8Rng::seed_from_u64(offset).fill_bytes(&mut noise);
            let events = [Event { created, ..Event::new("key", noise) }];
            old.store.append(STREAM, FIRST, Offset(offset), Timestamp(0), &events).unwrap();
        }
        old.store.sync(STREAM, FIRST).unwrap();
        let limit = Retention { bytes: Some(old.store.stream_sizes()[&STREAM]), ..LIMITED };
        let leader = old.restart(None);
        leader.ask(&[&old, &old], limit);
        write_noise(&leader, 35, 20_000);
        leader.lead(limit);
        leader.offsets().start
    };
    assert!(start_after(None) > Offset(0));
    // Kafka's events have a time of creation.
    assert!(start_after(Some(Timestamp(1))) > Offset(0), "known issue 5503");
}

#[test]
fn a_restored_copy_keeps_what_its_producer_compressed_best_until_later_events_fill_the_limit() {
    let (original, limit) = half_full_of_bundles();
    let restored_to = original.offsets().end;
    let leader = original.copy().restart(Some(LoggedSizes { restored_to, ..Default::default() }));
    leader.lead(limit);
    leader.write(0..3500, true);
    leader.lead(limit);
    assert_eq!(leader.offsets().start, Offset(0));
    // What it keeps in doubt must not stop the writes that end the doubt.
    let share = limit.bytes.unwrap() * 5 / 4;
    assert!(leader.store.quota_sizes(|_| Some(share))[&STREAM] < share);
    leader.write(0..5000, true);
    leader.lead(limit);
    assert!(leader.offsets().start >= restored_to);
}

#[test]
fn new_keys_push_out_no_live_key_whose_size_is_an_estimate_though_a_pass_has_run() {
    let (original, limit) = half_full_of_bundles();
    let (leader, retention) = (original.copy().restart(None), compacted(limit.bytes));
    leader.lead(retention);
    for _ in 0..4 {
        leader.write(1000..6000, true);
        leader.lead(retention);
        leader.compact(retention);
        leader.lead(retention);
        assert_eq!(leader.offsets().start, Offset(0));
    }
}

#[test]
#[should_panic(expected = "known issue 5100")]
fn a_lower_limit_keeps_a_restored_copy_that_would_fit_it_as_first_stored() {
    let (original, limit) = half_full_of_bundles();
    let restored_to = original.offsets().end;
    let leader = original.copy().restart(Some(LoggedSizes { restored_to, ..Default::default() }));
    leader.lead(Retention::FOR_EVER);
    leader.lead(limit);
    assert_eq!(leader.offsets().start, Offset(0), "known issue 5100");
}

#[test]
fn a_copy_that_restarts_before_its_last_events_are_measured_counts_them_as_if_compressed() {
    let original = Replica::new(true);
    original.write(0..10, true);
    original.lead(LIMITED);
    original.write(10..200, true);
    let leader = original.copy().restart(original.logged());
    leader.lead(LIMITED);
    assert_eq!(leader.kept(), 200);
}

#[test]
fn a_sample_that_does_not_compress_does_not_count_for_its_neighbours() {
    let old = Replica::new(false);
    // Each has an extent of its own, so that every other sample is noise.
    for _ in 0..8 {
        write_noise(&old, 1, VALUE_BYTES);
        (0..19).for_each(|_| old.write(0..3, true));
    }
    let leader = old.restart(None);
    leader.lead(Retention::FOR_EVER);
    leader.lead(Retention { bytes: Some(2 * LIMIT), ..LIMITED });
    assert_eq!(leader.offsets().start, Offset(0));
}

#[test]
fn a_damaged_extent_of_a_copy_counts_as_nothing_and_deletes_nothing() {
    let old = Replica::new(false);
    old.write(0..200, true);
    let (path, size) = old.disk.files().remove(0);
    for byte in (0..size).step_by(1999) {
        let leader = old.restart(None);
        leader.disk.flip_bit(&path, 8 * byte);
        (0..3).for_each(|_| leader.lead(LIMITED));
        leader.write(200..220, true);
        leader.lead(LIMITED);
        assert_eq!(leader.kept(), 220, "byte {byte}");
        assert_eq!(leader.logged().unwrap().sizes.end(), Offset(220), "byte {byte}");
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
        assert_eq!(replica.logged().unwrap().sizes.bytes(), replica.store.stream_sizes()[&STREAM]);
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
    assert!(replica.logged().unwrap().sizes.bytes() < 2 * LIMIT);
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

#[test]
fn keys_that_a_transaction_adds_and_deletes_push_out_no_live_key_while_it_is_published() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    let log = kore_model::EventLogId { stream: STREAM, partition: FIRST };
    replica.write(0..30, true);
    replica.store.set_publishing(log, true);
    for has_values in [true, false] {
        replica.write(30..200, has_values);
        replica.store.set_publishing(log, has_values);
        replica.lead(retention);
        replica.compact(retention);
        replica.lead(retention);
        assert_eq!(replica.offsets().start, Offset(0));
    }
}

#[test]
fn live_keys_that_exceed_their_limit_are_deleted_from_the_oldest() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    for round in 0..3 {
        replica.write(round * 200..(round + 1) * 200, true);
        replica.lead(retention);
        replica.compact(retention);
        replica.lead(retention);
        assert!((40..50).contains(&replica.kept()), "{} are left", replica.kept());
    }
}

#[test]
fn a_limit_frees_a_full_disk_by_the_live_keys_alone() {
    let (replica, retention) = (Replica::new(false), compacted(Some(LIMIT)));
    replica.write(0..200, true);
    // Ten keys, whose replaced events take several pages.
    replica.write((0..3000).map(|it| 200 + it % 10), true);
    replica.disk.set_full(true);
    // These tombstones stay in memory.
    for key in 190..200 {
        let event = [Event { value: None, ..Event::new(format!("{key:0100}"), "") }];
        replica.store.append(STREAM, FIRST, replica.offsets().end, Timestamp(0), &event).unwrap();
    }
    replica.lead(retention);
    for mut pass in
        replica.store.plan_compaction(StoreTime::default(), |_| Some(retention)).flatten()
    {
        while let Ok(Some(_)) = pass.step(Timestamp(1)) {}
    }
    replica.lead(retention);
    let live = 10 + 190u64.saturating_sub(replica.offsets().start.0);
    assert!((43..50).contains(&live), "{live} keys are left");
}

#[test]
fn a_limit_applies_to_live_keys_that_are_too_young_to_be_compacted() {
    let (replica, mut retention) = (Replica::new(false), compacted(Some(LIMIT)));
    retention.compaction.as_mut().unwrap().min_lag = Duration::from_secs(3600);
    replica.write(0..200, true);
    replica.lead(retention);
    replica.compact(retention);
    replica.lead(retention);
    assert!((43..50).contains(&replica.kept()), "{} are left", replica.kept());
}

#[test]
fn live_keys_count_what_they_take_once_they_are_compacted_and_compressed() {
    let [replica, twin] = [(); 2].map(|()| Replica::new(true));
    for it in [&replica, &twin] {
        it.write((0..2000).chain((0..8000).map(|it| 1000 + it % 1000)), true);
    }
    twin.store.compact_soon(STREAM);
    twin.compact(compacted(None));
    let start_with = |limit| {
        replica.lead(compacted(Some(limit)));
        // The logged sizes stay as they are, because only the count runs.
        let mut passes =
            replica.store.plan_compaction(StoreTime::default(), |_| Some(compacted(Some(limit))));
        let mut count = passes.next().unwrap().unwrap();
        while count.step(Timestamp(1)).unwrap().is_some() {}
        replica.lead(compacted(Some(limit)));
        replica.offsets().start.0
    };
    let bytes = twin.store.stream_sizes()[&STREAM];
    assert_eq!(start_with(bytes), 0);
    assert!(start_with(bytes / 4) > 0);
}

#[test]
fn live_keys_that_fit_as_first_stored_stay_under_a_leader_that_compresses_less() {
    let original = Replica::new(true);
    // Three in four events are replaced, in every range.
    original.write((1..2000).flat_map(|it| [it; 4]), true);
    original.lead(compacted(Some(u64::MAX)));
    let logged = original.logged().unwrap();
    let limit = logged.sizes.bytes() / 2;
    let (replica, retention) = (original.restart(Some(logged)), compacted(Some(limit)));
    for _ in 0..5 {
        replica.write((0..limit / VALUE_BYTES as u64).map(|_| 0), true);
        replica.lead(retention);
        replica.compact(retention);
        replica.lead(retention);
        assert_eq!(replica.offsets().start, Offset(0));
    }
    let lower = compacted(Some(limit / 4));
    replica.lead(lower);
    replica.compact(lower);
    replica.lead(lower);
    assert!(replica.offsets().start > Offset(0));
}

/// A follower compacts the events, of which a quarter are live, and restarts before it leads.
fn keeps_live_keys_after_a_pass_that_was_never_logged(original: &Replica, compresses: bool) {
    let limit = original.logged().unwrap().sizes.bytes() / 2;
    let restart = |replica: &Replica| {
        let restarted = Replica::on(replica.disk.copy(), compresses);
        restarted.hear(original.logged().unwrap());
        restarted
    };
    let replica = restart(original);
    replica.store.compact_soon(STREAM);
    for _ in 0..2 {
        replica.compact(compacted(Some(limit)));
        replica.store.sync(STREAM, FIRST).unwrap();
    }
    assert!(replica.store.stream_sizes()[&STREAM] > 2 * limit);
    let replica = restart(&replica);
    let start_with = |limit| {
        replica.lead(compacted(Some(limit)));
        replica.compact(compacted(Some(limit)));
        replica.lead(compacted(Some(limit)));
        replica.offsets().start
    };
    assert_eq!(start_with(limit), Offset(0));
    assert!(start_with(limit / 8) > Offset(0));
}

#[test]
fn live_keys_stay_under_a_leader_that_compresses_less_and_restarts_before_it_logs_its_pass() {
    for first in [compacted(Some(u64::MAX)), Retention { bytes: Some(u64::MAX), ..LIMITED }] {
        let original = Replica::new(true);
        original.write((1..2000).flat_map(|it| [it; 4]), true);
        original.lead(first);
        keeps_live_keys_after_a_pass_that_was_never_logged(&original, false);
    }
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

#[test]
fn live_keys_stay_though_their_producer_compressed_them_far_better_than_a_node_does() {
    let original = Replica::new(true);
    write_well_compressed_bundles(&original);
    original.lead(compacted(Some(u64::MAX)));
    for compresses in [true, false] {
        keeps_live_keys_after_a_pass_that_was_never_logged(&original, compresses);
    }
}

#[test]
fn live_keys_of_a_producer_that_was_in_no_sample_stay_once_compaction_is_turned_on() {
    let replica = Replica::new(true);
    replica.write([0], true);
    write_well_compressed_bundles(&replica);
    replica.lead(Retention::FOR_EVER);
    let retention = compacted(Some(replica.logged().unwrap().sizes.bytes() / 2));
    replica.lead(retention);
    replica.compact(retention);
    replica.lead(retention);
    assert_eq!(replica.offsets().start, Offset(0));
}

#[test]
fn unsampled_live_keys_stay_among_larger_replaced_events_on_a_copy_and_after_a_restart() {
    for restarts in [false, true] {
        let mut original = Replica::new(true);
        original.write([0], true);
        write_well_compressed_bundles(&original);
        let limit = original.store.stream_sizes()[&STREAM] / 2;
        write_noise(&original, 200, 100_000);
        if restarts {
            original = Replica::on(original.disk.copy(), true);
            original.hear(LoggedSizes::default());
        }
        original.lead(Retention::FOR_EVER);
        let leader = Replica::on(original.copy().disk.copy(), true);
        // Many later events would merge the bundles' ranges with those that compress far worse.
        let logged = original.logged().unwrap();
        let later =
            SizedRange { end: Offset(u64::MAX), bytes: 1 << 40, ..logged.sizes.ranges()[0] };
        let merged = logged.sizes.followed_by(&[later].into_iter().collect());
        leader.hear(LoggedSizes { sizes: merged.split(logged.sizes.end()).0, ..logged });
        let start_with = |limit| {
            for _ in 0..3 {
                leader.compact(compacted(Some(limit)));
                leader.lead(compacted(Some(limit)));
            }
            leader.offsets().start
        };
        assert_eq!(start_with(limit), Offset(0));
        assert!(start_with(limit / 3) > Offset(0));
    }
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
fn a_pass_lowers_the_logged_sizes_of_a_stream_that_is_never_quiet() {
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
