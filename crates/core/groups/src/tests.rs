//! A whole coordinator stays within its memory, however many groups have work at once.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use kore_control::{
    ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, MetadataChange,
    MetadataProposal, StreamChange,
};
use kore_model::group::{
    GroupError, GroupHeartbeat, GroupRequest, GroupResponse, GroupResult, GroupSubscription,
    IncrementalHeartbeat, MemberEpoch, SessionTiming, Start, StreamPartitionRef,
};
use kore_model::transaction::{TransactionKey, TransactionTable};
use kore_model::{
    AbortReason, Batch, CommittedOffset, Condition, Expect, FoundState, Generation, GroupTable,
    Key, Mutation, Name, NodeId, NotAttempted, Offset, RaftGroupId, Receipt, Resource, Response,
    Retention, Row, StreamPartition, Term, Version, WriteResult,
};

use crate::{CoordinatorView, Effect, GroupBatchTag, GroupCaller, GroupCoordinator, Input};

const PARTITIONS: usize = 512;
const BYTES_MAX: usize = 4 << 20;
const ROWS_MAX: usize = 50_000;

/// A coordinator and its rows. Its batches finish only when they are told to.
struct Rig {
    coordinator: GroupCoordinator,
    map: ClusterMap,
    rows: HashMap<RaftGroupId, HashMap<Key, Bytes>>,
    running: Vec<(GroupBatchTag, Batch)>,
    replies: Vec<GroupResult>,
    most_rows_in_flight: usize,
    is_near_limit: bool,
}

fn stream(nth: usize) -> Name {
    format!("s{nth}").into()
}

impl Rig {
    fn with_streams(count: usize) -> Self {
        let founders = vec![ClusterMember::new(DiskId(1), "a:1", "")];
        let settings =
            ClusterSettings { partitions: PARTITIONS as u32, replicas: 1, ..Default::default() };
        let mut rig = Self {
            coordinator: GroupCoordinator::new(0).with_bytes_max(BYTES_MAX),
            map: ClusterMap::bootstrap(ClusterId(1), settings, founders),
            rows: HashMap::new(),
            running: Vec::new(),
            replies: Vec::new(),
            most_rows_in_flight: 0,
            is_near_limit: false,
        };
        (0..count).for_each(|nth| rig.create(nth, None));
        rig
    }

    fn alter(&mut self, change: MetadataChange) {
        self.map.apply(MetadataProposal::new(self.map.version, change)).unwrap();
    }

    fn create(&mut self, nth: usize, partitions: Option<u32>) {
        let retention = Retention::default();
        self.alter(MetadataChange::CreateStream { name: stream(nth), partitions, retention });
    }

    fn step(&mut self, input: Input) {
        let refusal = NotAttempted::NearLimit { node: NodeId(1), resource: Resource::Memory };
        let room = if self.is_near_limit { Err(refusal) } else { Ok(()) };
        let view = CoordinatorView {
            map: &self.map,
            term_led: &|_| Ok(Term(1)),
            time_led: &|_| Default::default(),
            expiry: None,
            grow: &|_, _| room.clone(),
        };
        let mut effects = Vec::new();
        self.coordinator.step(&view, input, &mut effects);
        for effect in effects {
            match effect {
                Effect::Reply(_, reply) => self.replies.push(reply),
                Effect::RunBatch(tag, batch) => self.running.push((tag, batch)),
                _ => {}
            }
        }
    }

    fn finish_batches(&mut self) {
        let rows = self.running.iter().map(|(_, batch)| batch.parts()).sum();
        self.most_rows_in_flight = self.most_rows_in_flight.max(rows);
        while !self.running.is_empty() {
            self.finish_batch();
        }
    }

    fn finish_batch(&mut self) {
        let (tag, batch) = self.running.pop().unwrap();
        let row = |value: &Bytes| Row { value: value.clone(), version: Version(1), expires: None };
        let rows = self.rows.entry(tag.raft_group).or_default();
        let fails = |it: &Condition| matches!(it, Condition::Key { key, expect: Expect::Absent } if rows.contains_key(key));
        if let Some(at) = batch.conditions.iter().position(fails) {
            let found = FoundState::Present { version: Version(1), value: None };
            let failed = AbortReason::ConditionFailed { condition: at as u32, found };
            return self.step(Input::BatchDone(tag, Response::Final(Err(failed))));
        }
        let reads = batch.reads.iter().map(|key| rows.get(key).map(row)).collect();
        let writes = vec![WriteResult::Version(Version(1)); batch.writes.len()];
        for write in batch.writes {
            match write.mutation {
                Mutation::Put { value, .. } => rows.insert(write.key, value),
                _ => rows.remove(&write.key),
            };
        }
        let receipt = Receipt { reads, writes, events: Vec::new() };
        self.step(Input::BatchDone(tag, Response::Final(Ok(receipt))));
    }

    fn tick(&mut self, times: usize) {
        for _ in 0..times {
            self.step(Input::Tick);
            self.finish_batches();
        }
    }

    fn send(&mut self, nth: u64, request: GroupRequest) {
        let group = format!("g{nth}").into();
        self.step(Input::Request { caller: GroupCaller(nth), group, request, user: None });
    }

    fn ask(&mut self, nth: u64, request: GroupRequest) -> GroupResult {
        self.send(nth, request);
        self.finish_batches();
        self.replies.pop().unwrap()
    }

    /// Starts a new coordinator, and has it load every Raft group.
    fn fail_over(&mut self) {
        self.coordinator = GroupCoordinator::new(0).with_bytes_max(BYTES_MAX);
        for raft_group in self.map.layout().groups() {
            self.step(Input::List { caller: GroupCaller(0), raft_group });
            self.finish_batches();
        }
    }

    fn commit(&mut self, group: u64, streams: usize) {
        let offsets =
            last_partitions(streams).into_iter().map(|it| (it, CommittedOffset::at(Offset(1))));
        self.ask(
            group,
            GroupRequest::CommitOffsets {
                is_native: false,
                identity: None,
                offsets: offsets.collect(),
            },
        )
        .unwrap();
    }

    /// A heartbeat of the group's only member, which subscribes to the first eight streams.
    fn beat(&mut self, group: u64, epoch: MemberEpoch) -> GroupResult {
        let minute = Duration::from_secs(60);
        let heartbeat = IncrementalHeartbeat {
            member: "only".into(),
            epoch,
            streams: (epoch == MemberEpoch::Join).then(|| (0..8).map(stream).collect()),
            timing: SessionTiming { session_timeout: minute, heartbeat_interval: minute },
            ..IncrementalHeartbeat::default()
        };
        self.ask(group, GroupRequest::IncrementalHeartbeat(heartbeat.into()))
    }

    fn count(&self, table: GroupTable) -> usize {
        self.rows.values().flat_map(HashMap::keys).filter(|it| it.table == table.name()).count()
    }
}

fn last_partitions(streams: usize) -> Vec<StreamPartitionRef> {
    let partition = StreamPartition(PARTITIONS as u32 - 1);
    (0..streams).map(|nth| StreamPartitionRef { stream: stream(nth), partition }).collect()
}

#[test]
fn idle_groups_are_checked_a_few_at_a_time_and_only_those_with_no_offset_go() {
    let mut rig = Rig::with_streams(5);
    for group in 0..100 {
        rig.commit(group, 5);
        // An even group keeps only the offset that is checked last.
        rig.ask(group, GroupRequest::DeleteOffsets(last_partitions(4 + group as usize % 2)))
            .unwrap();
    }
    rig.fail_over();
    rig.tick(700);
    assert!(rig.most_rows_in_flight < ROWS_MAX, "{}", rig.most_rows_in_flight);
    for group in 0..100 {
        assert_eq!(rig.ask(group, GroupRequest::Describe).is_ok(), group % 2 == 0);
    }
}

#[test]
fn offsets_of_dropped_streams_are_deleted_a_few_at_a_time_even_across_a_failover() {
    let mut rig = Rig::with_streams(5);
    (0..100).for_each(|group| rig.commit(group, 5));
    (1..5).for_each(|nth| rig.alter(MetadataChange::DropStream { name: stream(nth) }));
    rig.tick(1);
    // These rewrite or delete rows of groups whose turn has yet to come.
    rig.map.dropping.clear();
    rig.create(1, None);
    (0..50).for_each(|group| rig.commit(group, 2));
    (50..60).for_each(|group| drop(rig.ask(group, GroupRequest::Delete).unwrap()));
    rig.fail_over();
    rig.tick(20);
    assert!(rig.most_rows_in_flight < ROWS_MAX, "{}", rig.most_rows_in_flight);
    assert_eq!(rig.count(GroupTable::Offsets), 2 * 50 + 40);
}

#[test]
fn groups_that_are_deleted_at_once_take_turns() {
    let mut rig = Rig::with_streams(2);
    (0..100).for_each(|group| rig.commit(group, 2));
    for _ in 0..10 {
        (0..100).for_each(|group| rig.send(group, GroupRequest::Delete));
        rig.finish_batches();
    }
    assert!(rig.most_rows_in_flight < ROWS_MAX, "{}", rig.most_rows_in_flight);
    assert_eq!(rig.count(GroupTable::Offsets), 0);
}

#[test]
fn new_streams_and_partitions_are_assigned_only_as_far_as_there_is_room() {
    let (mut rig, first) = (Rig::with_streams(0), MemberEpoch::At(Generation(1)));
    (0..4).for_each(|nth| rig.create(nth, Some(1)));
    (0..20).for_each(|group| drop(rig.beat(group, MemberEpoch::Join).unwrap()));
    for nth in 0..4 {
        let change = StreamChange { partitions: Some(PARTITIONS as u32), ..Default::default() };
        rig.alter(MetadataChange::AlterStream { name: stream(nth), change });
        rig.create(4 + nth, None);
    }
    (0..20).for_each(|group| drop(rig.beat(group, first).unwrap()));
    assert!(rig.count(GroupTable::Owners) * 64 <= BYTES_MAX, "{}", rig.count(GroupTable::Owners));

    (0..19).for_each(|group| drop(rig.beat(group, MemberEpoch::Leave).unwrap()));
    rig.beat(19, first).unwrap();
    assert_eq!(rig.count(GroupTable::Owners), 8 * PARTITIONS, "the last gets its turn");
}

#[test]
fn near_the_limit_a_group_gains_partitions_only_if_its_replicas_have_room() {
    let (mut rig, first) = (Rig::with_streams(1), MemberEpoch::At(Generation(1)));
    rig.beat(0, MemberEpoch::Join).unwrap();
    rig.is_near_limit = true;
    rig.create(1, None);
    let refusal = rig.beat(1, MemberEpoch::Join);
    assert!(matches!(refusal, Err(GroupError::NotAttempted(NotAttempted::NearLimit { .. }))));
    rig.beat(0, first).unwrap();
    rig.beat(0, MemberEpoch::Join).unwrap();
    assert_eq!(rig.count(GroupTable::Owners), PARTITIONS);
}

#[test]
fn a_group_that_has_had_members_takes_unnamed_offsets_only_by_its_setting() {
    let mut rig = Rig::with_streams(1);
    let takes = |rig: &mut Rig| {
        [false, true].map(|accepts_unnamed| {
            let partitions = last_partitions(1);
            let request =
                GroupRequest::PrepareOffsets { identity: None, partitions, accepts_unnamed };
            rig.ask(0, request).inspect_err(|it| assert_eq!(*it, GroupError::UnknownMember)).is_ok()
        })
    };
    rig.commit(0, 1);
    assert_eq!(takes(&mut rig), [true, true]);
    rig.beat(0, MemberEpoch::Join).unwrap();
    assert_eq!(takes(&mut rig), [false, true]);
    rig.beat(0, MemberEpoch::Leave).unwrap();
    rig.commit(0, 1);
    rig.fail_over();
    assert_eq!(takes(&mut rig), [false, true]);

    // Enough other groups on its Raft group make it dormant.
    rig.tick(2);
    let home = |rig: &Rig, nth| {
        rig.map.layout().group_of(rig.map.catalog.partition_of_group(&format!("g{nth}")))
    };
    let dormant = crate::store::GroupStore::dormant_key("g0");
    for nth in 1.. {
        if rig.rows[&home(&rig, 0)].contains_key(&dormant) {
            break;
        } else if home(&rig, nth) == home(&rig, 0) {
            rig.commit(nth, 1);
            rig.tick(1);
        }
    }
    rig.fail_over();
    assert_eq!(takes(&mut rig), [false, true]);
    rig.ask(0, GroupRequest::Delete).unwrap();
    assert_eq!(takes(&mut rig), [true, true]);
}

/// A native member's join, whose start stands for this offset in the first partition.
fn join(at: u64) -> GroupRequest {
    GroupRequest::Heartbeat(GroupHeartbeat {
        retries: Default::default(),
        member: "m".into(),
        client: Default::default(),
        subscription: GroupSubscription { stream: stream(0), stream_id: None, partitions: vec![] },
        session_timeout: Duration::from_secs(5),
        release_timeout: Duration::from_secs(5),
        known_generation: Generation(0),
        acked_generation: Generation(0),
        instance: None,
        replaces: None,
        is_rejoin: false,
        idle: Duration::ZERO,
        start: Start::End,
        start_offsets: [(StreamPartition(0), Offset(at))].into(),
    })
}

#[test]
fn a_start_does_not_replace_an_offset_that_commits_after_its_row_was_read() {
    let mut rig = Rig::with_streams(0);
    rig.create(0, Some(1));
    rig.fail_over();
    rig.replies.clear();
    rig.send(0, join(9));
    let is_start = |it: &Key| it.table == GroupTable::Offsets.name();
    let (partition, key) = loop {
        let (tag, batch) = rig.running.last().unwrap();
        match batch.writes.iter().find(|it| is_start(&it.key)) {
            Some(write) => break (tag.raft_group, write.key.clone()),
            None => rig.finish_batch(),
        }
    };
    let committed = CommittedOffset::at(Offset(4));
    rig.rows.entry(partition).or_default().insert(key, committed.encode().into());
    rig.finish_batches();
    rig.replies.pop().unwrap().unwrap_err();
    rig.tick(20);
    rig.ask(0, join(9)).unwrap();
    let first = StreamPartitionRef { stream: stream(0), partition: StreamPartition(0) };
    let found = rig.ask(0, GroupRequest::FetchOffsets(None));
    assert_eq!(found, Ok(GroupResponse::Offsets(vec![(first, committed)])));
}

#[test]
fn a_start_that_no_batch_could_hold_is_refused() {
    let GroupRequest::Heartbeat(mut beat) = join(0) else { unreachable!() };
    beat.start_offsets = (0..32_768).map(|it| (StreamPartition(it), Offset(0))).collect();
    let (mut rig, request) = (Rig::with_streams(1), GroupRequest::Heartbeat(beat));
    let group = "g".repeat(240).into();
    rig.step(Input::Request { caller: GroupCaller(0), group, request, user: None });
    rig.finish_batches();
    let refusal = rig.replies.pop().unwrap().unwrap_err().to_string();
    assert!(refusal.contains("the group's name"), "{refusal}");
}

/// The first request of each round is being saved, so one batch takes all the others.
#[test]
fn starts_resets_and_deletions_in_one_batch_keep_their_order() {
    let first = StreamPartitionRef { stream: stream(0), partition: StreamPartition(0) };
    let offsets = |at| vec![(first.clone(), CommittedOffset::at(Offset(at)))];
    let reset =
        |at| GroupRequest::CommitOffsets { is_native: false, identity: None, offsets: offsets(at) };
    let leave = || GroupRequest::Leave { member: "m".into(), instance: None };
    let mut rig = Rig::with_streams(0);
    rig.create(0, Some(1));
    rig.ask(0, reset(1)).unwrap();
    for (requests, expected) in [
        (vec![reset(2), GroupRequest::Delete, join(3), leave()], 3),
        (vec![reset(4), reset(5), join(6), leave()], 5),
        (vec![GroupRequest::Delete, join(7), leave(), reset(8)], 8),
        (vec![GroupRequest::Delete, join(9), leave(), join(10)], 9),
    ] {
        for (caller, request) in (0..).map(GroupCaller).zip(requests) {
            rig.step(Input::Request { caller, group: "g0".into(), request, user: None });
        }
        rig.finish_batches();
        assert!(rig.replies.drain(..).all(|reply| reply.is_ok()));
        let committed = rig.ask(0, GroupRequest::FetchOffsets(None));
        assert_eq!(committed, Ok(GroupResponse::Offsets(offsets(expected))));
    }
}

#[test]
fn a_group_that_is_deleted_leaves_a_row_only_if_it_has_had_members() {
    let mut rig = Rig::with_streams(1);
    let has_row = |rig: &Rig, group| {
        let key = TransactionKey::of_former_members(group).stored();
        rig.rows
            .values()
            .any(|it| it.contains_key(&Key::new(TransactionTable::TOKENS, key.clone())))
    };
    rig.beat(0, MemberEpoch::Join).unwrap();
    rig.beat(0, MemberEpoch::Leave).unwrap();
    let partitions = last_partitions(1);
    rig.ask(1, GroupRequest::PrepareOffsets { identity: None, partitions, accepts_unnamed: false })
        .unwrap();
    rig.tick(Duration::from_secs(70).div_duration_f64(crate::TICK) as usize);
    assert_eq!(
        [0, 1].map(|it| rig.ask(it, GroupRequest::Describe).err()),
        [Some(GroupError::UnknownGroup), Some(GroupError::UnknownGroup)]
    );
    assert_eq!(["g0", "g1"].map(|it| has_row(&rig, it)), [true, false]);
    rig.commit(0, 1);
    assert!(has_row(&rig, "g0"));
    rig.ask(0, GroupRequest::Delete).unwrap();
    assert!(has_row(&rig, "g0"));
    rig.beat(1, MemberEpoch::Join).and_then(|_| rig.beat(1, MemberEpoch::Leave)).unwrap();
    rig.ask(1, GroupRequest::Delete).unwrap();
    assert!(has_row(&rig, "g1"));
}
