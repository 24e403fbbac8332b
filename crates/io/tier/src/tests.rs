//! What a replica uploads, deletes and reads, with a real event store and a store in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{ClusterId, TierId};
use kore_model::{
    CutId, Event, EventAges, Instant, Offset, PartitionId, Retention, StreamId, Term, TierChange,
    TierCommand, TierObject, TierUpdate, Timestamp,
};
use kore_storage::{EventStore, EventStoreConfig, MemoryDisk, ReadMiss, StoreTime};
use object_store::ObjectStoreExt;
use object_store::limit::LimitStore;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use crate::{
    Found, LogConditions, LogContext, LogKeeper, NewObject, NodeConditions, ObjectName, Request,
    TierLog, TierReader, TierRoot, TierSettings,
};

const STREAM: StreamId = StreamId(1);
const PARTITION: PartitionId = PartitionId(0);
const ROOT: TierRoot = TierRoot { cluster: ClusterId(1), tier: TierId(2) };
const LOG: TierLog = TierLog { root: ROOT, stream: STREAM, partition: PARTITION };
/// An object has ten events or spans 100 s, and a chunk has three.
const SETTINGS: TierSettings = TierSettings {
    local_age: Duration::from_secs(400),
    object_bytes: 10_000,
    chunk_bytes: 3000,
    inventory_period: Duration::from_secs(3600),
};
/// No span is over yet.
const SOON: Timestamp = Timestamp(50_000);
/// Every span is over, but no event is old enough to leave the disk.
const AFTER_SPANS: Timestamp = Timestamp(200_000);
const LATER: Timestamp = Timestamp(1_000_000);

/// A leader whose log accepts a command at once or never, and its store.
struct Replica {
    events: EventStore,
    keeper: LogKeeper,
    store: BTreeMap<ObjectName, NewObject>,
    now: Instant,
    term: Term,
    logs_commands: bool,
}

impl Replica {
    /// Event `n` commits at `n` seconds, and takes about 1,000 bytes of a segment.
    fn with(offsets: impl Iterator<Item = u64>, segment_bytes: u64) -> Self {
        let config = EventStoreConfig {
            segment_bytes,
            extent_bytes: 512,
            compresses: false,
            ..Default::default()
        };
        let events = EventStore::open(Arc::new(MemoryDisk::default()), config).unwrap();
        events.use_tier(SETTINGS.local_limits());
        events.update_tier(PARTITION, &TierUpdate::Leading(Term(1)));
        let mut ages = EventAges::default();
        ages.push(LATER, LATER, 0);
        events.set_ages(PARTITION, ages);
        for n in offsets {
            let event = Event::new("key", vec![n as u8; 980]);
            events.append(STREAM, PARTITION, Offset(n), Timestamp(1000 * n), &[event]).unwrap();
        }
        events.sync(STREAM, PARTITION).unwrap();
        Self {
            events,
            keeper: LogKeeper::default(),
            store: BTreeMap::new(),
            now: Instant(0),
            term: Term(1),
            logs_commands: true,
        }
    }

    /// Does all that falls due within a few seconds.
    fn work(&mut self, date: Timestamp) {
        let node = NodeConditions { settings: SETTINGS, date, is_short_of_disk: false };
        let (term, retention) = (Some(self.term), Retention::FOR_EVER);
        let conditions = LogConditions { node, log: LOG, term, retention, is_taken: true };
        for _ in 0..100 {
            self.now = self.now + Duration::from_millis(100);
            let cx = LogContext { conditions, events: &self.events, now: self.now };
            let request = self.keeper.begin(&cx, true).unwrap();
            let reads = matches!(request, Some(Request::ReadBack { .. }));
            match request {
                None => continue,
                Some(Request::Put(new)) => _ = self.store.insert((&new.object).into(), new),
                Some(Request::Delete(names)) => self.store.retain(|it, _| !names.contains(it)),
                Some(Request::Head(_) | Request::ReadBack { .. } | Request::List) => {}
            }
            let found = self.store.iter().filter(|(_, it)| !reads || it.is_intact());
            let found: Found = found.map(|(&name, it)| (name, it.contents.len() as u64)).collect();
            let command = self.keeper.finish(&cx, Some(found)).unwrap();
            command.into_iter().filter(|_| self.logs_commands).for_each(|it| self.apply(it));
        }
    }

    fn apply(&self, (_, command): (Term, TierCommand)) {
        match command.change {
            TierChange::Add(new) => {
                self.events.update_tier(PARTITION, &TierUpdate::Added(STREAM, new.into()))
            }
            TierChange::Expire(offset) => self.events.delete_before(STREAM, PARTITION, offset),
            TierChange::Measure(from, sizes) => {
                assert_eq!(from, Offset(0));
                self.events.update_tier(PARTITION, &TierUpdate::Measured(STREAM, sizes.into()))
            }
            TierChange::Regain { from, end } => {
                let mut gaps = self.events.accepted_gaps(STREAM, PARTITION);
                assert_eq!(gaps[0].start, from);
                gaps[0].start = end;
                gaps.retain(|it| !it.is_empty());
                self.events.update_tier(PARTITION, &TierUpdate::Accepted(STREAM, gaps))
            }
            TierChange::Recount { .. } => unreachable!("the leader has measured all that it has"),
            TierChange::Evict(to) => {
                self.events.update_tier(PARTITION, &TierUpdate::Evicted(STREAM, to))
            }
        }
    }

    fn checkpoint(&self) {
        let offsets = self.listed().iter().map(TierObject::offsets).collect();
        self.events.update_tier(PARTITION, &TierUpdate::Saved(STREAM, offsets));
    }

    /// The commands that retention gives, if its settings are confirmed.
    fn expire(&self, retention: Retention, is_confirmed: bool) -> Vec<(Term, TierCommand)> {
        let (now, limits) = (StoreTime::steady(LATER), |_| Some(retention.into()));
        let mut plan = self.events.plan_retention(now, limits, |_, _| true).unwrap();
        plan.take_reports().into_iter().for_each(|it| self.apply(it));
        plan.confirmed(|_| is_confirmed)
    }

    fn listed(&self) -> Vec<TierObject> {
        self.events
            .with_objects(STREAM, PARTITION, |list| list.from(list.start()).copied().collect())
    }

    fn stored(&self) -> Vec<(u64, u64)> {
        self.store.keys().map(|it| (it.first.0, it.end.0)).collect()
    }

    fn first_local(&self) -> Option<u64> {
        let end = self.events.end(STREAM, PARTITION).0;
        (0..end).find(|&n| self.events.bytes_in(STREAM, PARTITION, &(Offset(n)..Offset(n + 1))) > 0)
    }

    fn missing(&self) -> u64 {
        self.events.missing_events().into_values().sum()
    }
}

fn for_seconds(seconds: u64) -> Retention {
    Retention { age: Duration::from_secs(seconds), ..Retention::FOR_EVER }
}

#[test]
fn replicas_with_other_segments_cut_the_same_objects_by_size_and_then_by_time() {
    let [mut one, mut other] =
        [4000, 1 << 20].map(|segment_bytes| Replica::with(0..25, segment_bytes));
    one.work(SOON);
    assert_eq!(one.stored(), [(0, 10), (10, 20)]);
    one.work(LATER);
    assert_eq!(one.stored(), [(0, 10), (10, 20), (20, 25)]);
    other.work(LATER);
    assert_eq!(other.listed(), one.listed());
}

#[test]
fn a_hole_stops_no_upload_and_is_uploaded_once_it_is_filled() {
    let mut replica = Replica::with((0..4).chain(8..25), 4000);
    replica.work(LATER);
    assert_eq!(replica.stored(), [(0, 4), (8, 18), (18, 25)]);
    let peer = Replica::with(0..25, 1 << 20).events.read(STREAM, PARTITION, Offset(4), usize::MAX);
    let batches = peer.unwrap().unwrap().record_batches.concat();
    replica.events.fill(&mut replica.events.holes()[0], batches.into()).unwrap();
    replica.work(LATER);
    assert_eq!(replica.stored(), [(0, 4), (4, 8), (8, 18), (18, 25)]);
}

#[test]
fn an_object_is_deleted_only_if_it_can_never_be_listed() {
    let mut replica = Replica::with(0..25, 4000);
    replica.work(SOON);
    let (&first, new) = replica.store.first_key_value().unwrap();
    assert_eq!(LOG.parse(&LOG.path(first)), Some(first));
    let of_deposed_leader = ObjectName { end: Offset(12), ..first };
    let of_later_leader = ObjectName { first: Offset(20), end: Offset(25), ..first };
    let of_later_epoch = ObjectName { end: Offset(7), first_term: 1 << 20, ..first };
    let others = [of_deposed_leader, of_later_leader, of_later_epoch].map(|it| (it, new.clone()));
    replica.store.extend(others);
    replica.events.delete_before(STREAM, PARTITION, Offset(10));
    replica.work(SOON);
    assert_eq!(replica.stored(), [(0, 7), (10, 20), (20, 25)]);
}

#[test]
fn an_unlisted_object_stays_while_it_may_have_the_last_copy_of_events() {
    let mut replica = Replica::with((0..10).chain(14..40), 4000);
    replica.work(SOON);
    let (&first, new) = replica.store.first_key_value().unwrap();
    let of_deposed_leader = ObjectName { first: Offset(10), end: Offset(20), ..first };
    replica.store.insert(of_deposed_leader, new.clone());
    replica.events.delete_before(STREAM, PARTITION, Offset(10));
    replica.work(SOON);
    assert_eq!(replica.stored()[..2], [(10, 20), (14, 24)]);
}

#[test]
fn a_leader_deletes_its_own_upload_as_soon_as_a_rival_is_listed() {
    let mut replica = Replica::with(0..15, 4000);
    replica.work(SOON);
    replica.logs_commands = false;
    replica.work(AFTER_SPANS);
    assert_eq!((replica.stored(), replica.listed().len()), (vec![(0, 10), (10, 15)], 1));
    let event = [Event::new("key", "value")];
    replica.events.append(STREAM, PARTITION, Offset(15), Timestamp(15_000), &event).unwrap();
    replica.events.sync(STREAM, PARTITION).unwrap();
    replica.logs_commands = true;
    replica.work(AFTER_SPANS);
    assert_eq!(replica.stored(), [(0, 10), (10, 16)]);
}

#[test]
fn a_segment_gives_way_only_once_a_checkpoint_lists_its_objects_and_leaves_no_hole() {
    let mut replica = Replica::with(0..25, 4000);
    replica.work(SOON);
    replica.checkpoint();
    replica.work(AFTER_SPANS);
    assert_eq!(replica.first_local(), Some(0), "the events are too recent");
    replica.work(LATER);
    assert_eq!((replica.first_local(), replica.missing()), (Some(20), 0));
    let events = &replica.events;
    assert_eq!(events.retained_offsets(STREAM, PARTITION), Offset(0)..Offset(25));
    assert_eq!(events.holes(), []);
}

#[test]
fn a_segment_whose_object_has_vanished_stays_and_is_uploaded_again() {
    let mut replica = Replica::with(0..25, 4000);
    replica.work(AFTER_SPANS);
    replica.checkpoint();
    replica.store.pop_first();
    replica.work(LATER);
    assert_eq!((replica.stored().len(), replica.first_local()), (3, None));
}

#[test]
fn a_segment_whose_object_is_damaged_stays_until_that_is_uploaded_again() {
    let mut replica = Replica::with(0..25, 4000);
    replica.work(AFTER_SPANS);
    replica.checkpoint();
    for (new, at) in replica.store.values_mut().zip([1, 50, 5000]) {
        let mut damaged = new.contents.to_vec();
        damaged[new.contents.len() - at] ^= 1;
        new.contents = damaged.into();
        assert!(!new.is_intact());
    }
    replica.work(LATER);
    assert!(replica.store.values().all(NewObject::is_intact));
    assert_eq!(replica.first_local(), None);
}

#[test]
fn a_new_replica_is_whole_only_once_it_has_seen_the_objects_and_saved_their_list() {
    let (mut old, mut new) = (Replica::with(0..30, 4000), Replica::with(0..0, 4000));
    old.work(LATER);
    new.events.update_tier(PARTITION, &TierUpdate::Replaced(STREAM, old.listed()));
    new.events.extend_to(STREAM, PARTITION, Offset(30));
    new.checkpoint();
    assert_eq!((new.missing(), new.events.holes()), (30, vec![]));

    let last = old.store.pop_last();
    new.store = old.store;
    new.work(LATER);
    assert_eq!((new.missing(), &new.events.holes()[0].offsets), (10, &(Offset(20)..Offset(30))));
    new.store.extend(last);
    new.work(LATER);
    assert_eq!(new.missing(), 0);
    let at = |time| new.events.offset_at(STREAM, PARTITION, Timestamp(time)).unwrap();
    assert_eq!([at(29_000), at(29_001)], [Err(ReadMiss::Missing), Ok(Offset(30))]);

    new.events.update_tier(PARTITION, &TierUpdate::Saved(STREAM, vec![Offset(0)..Offset(10)]));
    assert_eq!(new.missing(), 20);
}

#[test]
fn retention_unlists_whole_objects_and_only_once_it_is_confirmed() {
    let mut replica = Replica::with(0..30, 4000);
    replica.work(LATER);
    assert_eq!(replica.expire(Retention::FOR_EVER, true), []);
    replica.checkpoint();
    replica.work(LATER);
    let keeping = |bytes| Retention { bytes: Some(bytes), ..Retention::FOR_EVER };
    let bytes = replica.listed()[0].bytes;
    for (retention, is_confirmed, kept) in [
        (keeping(2 * bytes + 1), true, 3),
        (keeping(2 * bytes), false, 3),
        (keeping(2 * bytes), true, 2),
        (for_seconds(975), true, 1),
    ] {
        replica.expire(retention, is_confirmed).into_iter().for_each(|it| replica.apply(it));
        replica.work(LATER);
        assert_eq!(replica.store.len(), kept, "{retention:?}");
    }
}

#[test]
fn events_that_left_the_disk_before_they_were_measured_count_as_nothing() {
    let (mut old, upgraded) = (Replica::with(0..30, 4000), Replica::with(0..0, 4000));
    old.work(LATER);
    upgraded.events.update_tier(PARTITION, &TierUpdate::Replaced(STREAM, old.listed()));
    upgraded.events.extend_to(STREAM, PARTITION, Offset(30));
    assert_eq!(upgraded.expire(Retention::FOR_EVER, true), []);
    // Their objects take thirty times as much, but do not show what a disk had taken.
    let retention = Retention { bytes: Some(1000), ..Retention::FOR_EVER };
    assert_eq!(upgraded.expire(retention, true), []);

    let (time, later) = (Timestamp(30_000), [Event::new("key", vec![0; 1000])]);
    upgraded.events.append(STREAM, PARTITION, Offset(30), time, &later).unwrap();
    upgraded.events.sync(STREAM, PARTITION).unwrap();
    let limits = |_| Some(retention.into());
    let plan = upgraded.events.plan_retention(StoreTime::steady(LATER), limits, |_, _| true);
    let changes = plan.unwrap().confirmed(|_| true).into_iter().map(|(_, it)| it.change);
    assert_eq!(Vec::from_iter(changes), [TierChange::Expire(Offset(30))]);
}

#[test]
fn a_leaders_own_log_start_offset_is_never_proposed() {
    let mut replica = Replica::with(0..30, 4000);
    // An earlier release has deleted these events here, and not on the other replicas.
    let mut hole = replica.events.hole(STREAM, PARTITION, Offset(0)..Offset(30));
    replica.events.skip_dropped(&mut hole, Offset(4));
    replica.work(SOON);
    assert_eq!(replica.stored(), [(4, 14), (14, 24)]);
    let mut hole = replica.events.hole(STREAM, PARTITION, Offset(4)..Offset(30));
    replica.events.skip_dropped(&mut hole, Offset(28));
    assert_eq!(replica.expire(Retention::FOR_EVER, true), []);
    replica.work(LATER);
    assert_eq!(replica.stored(), [(4, 14), (14, 24), (28, 30)]);
    assert_eq!(replica.events.with_objects(STREAM, PARTITION, |list| list.start()), Offset(0));
}

#[test]
fn an_expired_object_stays_while_a_backup_holds_its_events() {
    let mut replica = Replica::with(0..30, 4000);
    replica.work(LATER);
    replica.events.hold_events(STREAM, PARTITION, CutId(1), Offset(30), LATER);
    replica.expire(for_seconds(975), true).into_iter().for_each(|it| replica.apply(it));
    replica.work(LATER);
    assert_eq!((replica.listed().len(), replica.store.len()), (1, 3));
    let readable =
        replica.events.with_objects(STREAM, PARTITION, |it| it.readable_from(Offset(0)).count());
    assert_eq!(readable, 3, "the backup cannot find the objects that it holds");
    replica.events.release_holds(CutId(1));
    replica.expire(for_seconds(975), true);
    replica.work(LATER);
    assert_eq!(replica.stored(), [(20, 30)]);
}

#[test]
fn a_leader_that_never_applied_a_cut_deletes_no_object_while_that_backup_runs() {
    let mut replica = Replica::with(0..30, 4000);
    replica.work(LATER);
    replica.expire(for_seconds(975), true).into_iter().for_each(|it| replica.apply(it));
    assert_eq!(replica.events.renew_holds(CutId(1), LATER), []);
    replica.now = replica.now + SETTINGS.inventory_period;
    replica.work(LATER);
    assert_eq!(replica.store.len(), 3);
    replica.events.release_holds(CutId(1));
    replica.work(LATER);
    assert_eq!(replica.stored(), [(20, 30)]);
}

#[test]
fn a_new_replica_relies_on_an_object_that_peers_still_have_only_once_it_has_read_that_back() {
    let (mut old, mut new) = (Replica::with(0..30, 4000), Replica::with(0..0, 4000));
    old.work(AFTER_SPANS);
    let limits = |_| Some(Retention::FOR_EVER.into());
    let plan = old.events.plan_retention(StoreTime::steady(LATER), limits, |_, _| true);
    new.events.update_tier(PARTITION, &TierUpdate::Replaced(STREAM, old.listed()));
    plan.unwrap().take_reports().into_iter().for_each(|it| new.apply(it));
    new.events.extend_to(STREAM, PARTITION, Offset(30));
    new.checkpoint();
    new.store = old.store.clone();
    damage(new.store.values_mut().next().unwrap());
    // That is long enough for several listings, which show the right size.
    for _ in 0..3 {
        new.work(LATER);
        assert_eq!((new.missing(), &new.events.holes()[0].offsets), (10, &(Offset(0)..Offset(10))));
    }
    new.store = old.store;
    new.work(LATER);
    assert_eq!(new.missing(), 0);
}

#[test]
fn an_object_that_returns_intact_ends_its_accepted_gap_and_a_second_loss_is_reported() {
    let (mut old, mut replica) = (Replica::with(0..30, 4000), Replica::with(0..0, 4000));
    old.work(LATER);
    replica.events.update_tier(PARTITION, &TierUpdate::Replaced(STREAM, old.listed()));
    replica.events.extend_to(STREAM, PARTITION, Offset(30));
    replica.events.update_tier(PARTITION, &TierUpdate::Evicted(STREAM, Offset(30)));
    replica.checkpoint();
    replica.store = old.store;
    let lose = |replica: &mut Replica| {
        replica.events.doubt_object(STREAM, PARTITION, Offset(0), false);
        let lost = replica.store.pop_first().unwrap();
        replica.work(LATER);
        assert_eq!(replica.missing(), 10);
        lost
    };
    let accepted = |replica: &mut Replica| {
        replica.work(LATER);
        replica.expire(Retention::FOR_EVER, true);
        replica.events.accepted_gaps(STREAM, PARTITION)
    };
    let ((name, intact), gap) = (lose(&mut replica), Vec::from_iter([Offset(0)..Offset(10)]));
    let accept = TierUpdate::Accepted(STREAM, gap.clone());
    replica.events.update_tier(PARTITION, &accept);
    assert_eq!((accepted(&mut replica), replica.missing()), (gap.clone(), 0));

    damage(replica.store.entry(name).or_insert(intact.clone()));
    assert_eq!(accepted(&mut replica), gap, "an object of the right size is not enough");
    replica.store.insert(name, intact);
    assert_eq!(accepted(&mut replica), []);
    lose(&mut replica);
}

fn damage(new: &mut NewObject) {
    let mut damaged = new.contents.to_vec();
    damaged[100] ^= 1;
    new.contents = damaged.into();
}

#[tokio::test]
async fn an_object_that_a_reader_finds_damaged_is_uploaded_again() {
    let (mut replica, store) = (Replica::with(0..10, 4000), Arc::new(InMemory::new()));
    replica.work(AFTER_SPANS);
    let (&name, new) = replica.store.iter_mut().next().unwrap();
    damage(new);
    store.put(&LOG.path(name), new.contents.clone().into()).await.unwrap();
    let reader = TierReader::new(store, tokio::runtime::Handle::current(), 1 << 20);
    assert!(reader.read(&replica.events, &LOG, Offset(0), 1).await.is_err());
    replica.work(AFTER_SPANS);
    assert!(replica.store[&name].is_intact());
}

#[tokio::test]
async fn a_reader_finds_every_offset_and_time_and_refuses_any_flipped_bit() {
    let (mut replica, store) = (Replica::with(0..25, 4000), Arc::new(InMemory::new()));
    replica.work(LATER);
    let uploaded = Vec::from_iter(replica.store.values().cloned());
    for NewObject { object, contents } in &uploaded {
        store.put(&LOG.path(object), contents.clone().into()).await.unwrap();
    }
    let new_reader = || TierReader::new(store.clone(), tokio::runtime::Handle::current(), 1 << 20);
    let (reader, events) = (new_reader(), &replica.events);
    for n in 0..25 {
        let local = replica.events.read(STREAM, PARTITION, Offset(n), 1).unwrap().unwrap();
        let read = reader.read(events, &LOG, Offset(n), 1).await.unwrap();
        assert_eq!(read, Some((local.record_batches[0].clone(), Offset(n + 1))));
        let time = Timestamp((1000 * n).saturating_sub(1));
        assert_eq!(reader.offset_at(events, &LOG, time).await.unwrap(), Some(Offset(n)));
        let skipped = reader.skip_older(events, &LOG, Offset(0), time).await.unwrap();
        assert!((n.saturating_sub(2)..=n).contains(&skipped.0), "{skipped} for {n}");
    }
    assert_eq!(reader.read(events, &LOG, Offset(25), 1).await.unwrap(), None);

    let NewObject { object, contents } = &uploaded[0];
    for at in (0..contents.len()).rev().step_by(37) {
        let mut damaged = contents.to_vec();
        damaged[at] ^= 1;
        store.put(&LOG.path(object), damaged.into()).await.unwrap();
        let (reader, mut failures) = (new_reader(), 0);
        for n in 0..10 {
            failures += u32::from(reader.read(events, &LOG, Offset(n), 1 << 20).await.is_err());
        }
        assert!(failures > 0, "a flip at byte {at} went unnoticed");
    }
}

#[tokio::test]
async fn a_large_read_fetches_the_next_chunks_before_they_are_asked_for() {
    let (mut replica, store) = (Replica::with(0..10, 4000), Arc::new(InMemory::new()));
    replica.work(LATER);
    let (name, NewObject { contents, .. }) = replica.store.pop_first().unwrap();
    for (max_bytes, is_read_ahead) in [(1, false), (1 << 20, true)] {
        store.put(&LOG.path(name), contents.clone().into()).await.unwrap();
        let reader = TierReader::new(store.clone(), tokio::runtime::Handle::current(), 1 << 20);
        reader.read(&replica.events, &LOG, Offset(0), max_bytes).await.unwrap();
        // The runtime has one thread, and this store answers at once.
        tokio::task::yield_now().await;
        store.delete(&LOG.path(name)).await.unwrap();
        let last = reader.read(&replica.events, &LOG, Offset(9), 1).await;
        assert_eq!(last.is_ok(), is_read_ahead);
    }
}

#[tokio::test(start_paused = true)]
async fn reading_ahead_makes_no_request_time_out_on_a_slow_link() {
    replay_through_link(Duration::from_millis(700), 1).await;
}

/// The clock is simulated, so this counts round trips.
#[tokio::test(start_paused = true)]
async fn a_store_that_takes_over_a_second_for_any_request_is_still_read_ahead() {
    let (latency, began) = (Duration::from_millis(1200), tokio::time::Instant::now());
    replay_through_link(latency, 1000).await;
    let round_trips = began.elapsed().div_duration_f64(latency);
    assert!(round_trips < 30.0, "it took {round_trips} round trips");
}

async fn replay_through_link(wait_get_per_call: Duration, requests_at_once: usize) {
    let (mut replica, store) = (Replica::with(0..200, 4000), InMemory::new());
    replica.work(LATER);
    for (&name, new) in &replica.store {
        store.put(&LOG.path(name), new.contents.clone().into()).await.unwrap();
    }
    let link = ThrottleConfig { wait_get_per_call, ..Default::default() };
    let store = Arc::new(LimitStore::new(ThrottledStore::new(store, link), requests_at_once));
    let reader = TierReader::new(store, tokio::runtime::Handle::current(), 1 << 30);
    let mut next = Offset(0);
    while next < Offset(200) {
        (_, next) = reader.read(&replica.events, &LOG, next, 1 << 20).await.unwrap().unwrap();
    }
}

#[test]
fn an_object_that_is_damaged_after_its_segments_have_gone_is_found_with_no_reader() {
    finds_damage_within_eight_days(|_| {});
}

#[test]
fn a_damaged_object_is_found_though_no_leader_lasts_for_a_day() {
    finds_damage_within_eight_days(|replica| {
        let hours = (replica.now - Instant(0)).as_secs() / 3600;
        replica.term = Term(1 + hours / 19);
    });
}

fn finds_damage_within_eight_days(each_hour: impl Fn(&mut Replica)) {
    let (mut old, mut replica) = (Replica::with(0..30, 4000), Replica::with(0..0, 4000));
    old.work(LATER);
    replica.events.update_tier(PARTITION, &TierUpdate::Replaced(STREAM, old.listed()));
    replica.events.extend_to(STREAM, PARTITION, Offset(30));
    replica.store = old.store;
    replica.checkpoint();
    replica.work(LATER);
    assert_eq!((replica.first_local(), replica.missing()), (None, 0));
    replica.store.values_mut().step_by(2).for_each(damage);
    for hour in 0..8 * 24 {
        replica.now = replica.now + Duration::from_secs(3600);
        each_hour(&mut replica);
        replica.work(LATER + Duration::from_secs(3600 * hour));
    }
    let holes = replica.events.holes().into_iter().map(|it| it.offsets);
    assert_eq!(Vec::from_iter(holes), [Offset(0)..Offset(10), Offset(20)..Offset(30)]);
}

#[test]
fn a_backlog_of_slow_writes_becomes_an_object_for_each_day() {
    const HOUR: u64 = 3_600_000;
    let mut replica = Replica::with(0..0, 4000);
    for n in 0..48 {
        let event = [Event::new("key", "value")];
        replica.events.append(STREAM, PARTITION, Offset(n), Timestamp(n * HOUR), &event).unwrap();
    }
    replica.work(Timestamp(50 * HOUR));
    assert_eq!(replica.stored(), [(0, 25), (25, 48)]);
}

#[test]
fn the_list_of_a_quiet_stream_that_is_kept_for_ever_hardly_grows_after_its_first_year() {
    const DAY: u64 = 24 * 3_600_000;
    let mut replica = Replica::with(0..0, 4000);
    let counts = [0, 1, 2].map(|year| {
        for n in year * 365..(year + 1) * 365 {
            let (event, time) = ([Event::new("key", "value")], Timestamp(n * DAY));
            replica.events.append(STREAM, PARTITION, Offset(n), time, &event).unwrap();
            replica.events.sync(STREAM, PARTITION).unwrap();
            replica.work(Timestamp(time.0 + LATER.0));
        }
        replica.listed().len()
    });
    assert!(counts[2] - counts[1] < 365 / 12, "it has {counts:?} objects");
    assert!(replica.listed().last().unwrap().end > Offset(3 * 365 - 20));

    // A busy day's events leave at the usual time.
    let (event, time) = ([Event::new("key", vec![0; 980])], Timestamp(3 * 365 * DAY));
    for n in 3 * 365..3 * 365 + 5 {
        replica.events.append(STREAM, PARTITION, Offset(n), time, &event).unwrap();
    }
    replica.work(Timestamp(time.0 + LATER.0));
    assert_eq!(replica.listed().last().unwrap().end, Offset(3 * 365 + 5));
}
