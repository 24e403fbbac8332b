//! Whatever is applied between its slices, a checkpoint loads as the state at its end.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use bytes::Bytes;
use kore_model::forgetting::{FORGETTING_ID, Forget, ForgetOrder};
use kore_model::{
    Catalog, CopyDate, Layout, Mutation, RaftGroupId, TableId, Term, Timestamp, Version,
};
use kore_partition::{
    ApplyPosition, Attempt, BatchPart, CHECKPOINT_SEGMENTS_MAX, CheckpointLoader, Decide,
    EntryBuilder, IdLifetime, LocalRead, PartResults, Participants, Priority, RaftGroupCommand,
    RaftGroupState, RequestIdPart, RowKey, SubBatch, SubBatchHeader, TimeBounds,
};
use kore_time::legacy::Retime;
use proptest::prelude::*;

const ID: RaftGroupId = RaftGroupId(0);
const WINDOW: Duration = Duration::from_secs(1);
const KEYS: u8 = 24;

#[derive(Clone, Debug)]
enum Step {
    Put { key: u8, len: usize, ttl: bool, chosen: bool },
    Delete { key: u8 },
    Expire { after_ms: u64 },
    Retime { by_ms: i64, since: u64 },
    Save { budget: usize, plan: Plan, restarts: bool },
    StartFullCheckpoint,
}

/// What a checkpoint does, if this is its first slice.
#[derive(Clone, Copy, Debug, Default)]
struct Plan {
    starts_segment: bool,
    /// It drops this many segments, or as many as it can.
    drops: Option<usize>,
}

type Blocks = Vec<Vec<u8>>;

/// A group's checkpoint files, written as a shard writes them.
#[derive(Default)]
struct Files {
    base: Blocks,
    segments: Vec<Blocks>,
    promoted: Blocks,
    /// What is left to do of the checkpoint that is under way.
    plan: Option<Plan>,
    is_promoting: bool,
}

impl Files {
    fn blocks(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.base.iter().chain(self.segments.iter().flatten())
    }

    /// Writes one slice, and returns whether that ended a checkpoint.
    fn save(&mut self, state: &mut RaftGroupState, budget: usize, next: Plan) -> bool {
        let plan = self.plan.get_or_insert_with(|| {
            let count = self.segments.len();
            let starts_segment =
                next.starts_segment && !self.base.is_empty() && count < CHECKPOINT_SEGMENTS_MAX;
            let most = (count > 0).then(|| count - usize::from(!starts_segment));
            let drops = next.drops.zip(most).map(|(wanted, most)| wanted.min(most));
            self.is_promoting = drops.is_some();
            Plan { starts_segment, drops }
        });
        if let Some(count) = plan.drops.filter(|_| self.is_promoting) {
            let (slice, is_last) = state.promotion_slice(count, budget);
            self.promoted.extend(slice.blocks);
            self.is_promoting = !is_last;
            return false;
        }
        if std::mem::take(&mut plan.starts_segment) {
            state.start_checkpoint_segment();
            self.segments.push(Vec::new());
        }
        let slice = state.checkpoint_slice(budget);
        self.segments.last_mut().unwrap_or(&mut self.base).extend(slice.blocks);
        if let Some(count) = self.plan.take_if(|_| slice.is_complete).and_then(|it| it.drops) {
            let (bytes, last) = state.drop_checkpoint_segments(count, state.index());
            assert_eq!(
                bytes,
                self.segments.drain(..count).flatten().map(|it| it.len()).sum::<usize>()
            );
            self.base.extend(self.promoted.drain(..).chain(last.blocks));
        }
        slice.is_complete
    }
}

fn load<'a>(blocks: impl IntoIterator<Item = &'a Vec<u8>>) -> Option<RaftGroupState> {
    let mut loader = CheckpointLoader::new(ID, Layout::new(512, None), WINDOW);
    blocks.into_iter().for_each(|block| loader.load(block).unwrap());
    loader.finish()
}

/// Covers the rows and the request IDs, with their order and the times until which they are kept.
fn hash(state: &RaftGroupState) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(state)
}

/// Few keys go through many checkpoints, so that they have copies in the base and in several segments.
fn step_among_segments() -> impl Strategy<Value = Step> {
    let plan = (prop::bool::weighted(0.6), prop::option::weighted(0.5, 0..3usize))
        .prop_map(|(starts_segment, drops)| Plan { starts_segment, drops });
    let budget = prop_oneof![1..60usize, Just(1 << 20)];
    prop_oneof![
        60 => (0..8u8, 0..20usize, any::<bool>(), any::<bool>())
            .prop_map(|(key, len, ttl, chosen)| Step::Put { key, len, ttl, chosen }),
        15 => (0..8u8).prop_map(|key| Step::Delete { key }),
        30 => (0..600u64).prop_map(|after_ms| Step::Expire { after_ms }),
        6 => (-900..900i64, 0..100u64).prop_map(|(by_ms, since)| Step::Retime { by_ms, since }),
        140 => (budget, plan, prop::bool::weighted(0.2))
            .prop_map(|(budget, plan, restarts)| Step::Save { budget, plan, restarts }),
        1 => Just(Step::StartFullCheckpoint),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let len = prop_oneof![0..20usize, 30_000..30_010usize];
    prop_oneof![
        8 => (0..KEYS, len, any::<bool>(), any::<bool>())
            .prop_map(|(key, len, ttl, chosen)| Step::Put { key, len, ttl, chosen }),
        3 => (0..KEYS).prop_map(|key| Step::Delete { key }),
        2 => (0..900u64).prop_map(|after_ms| Step::Expire { after_ms }),
        1 => (-900..900i64, 0..100u64).prop_map(|(by_ms, since)| Step::Retime { by_ms, since }),
        5 => prop_oneof![1..200usize, Just(1 << 20)].prop_map(|budget| Step::Save { budget, plan: Plan::default(), restarts: true }),
        1 => Just(Step::StartFullCheckpoint),
    ]
}

fn row_key(key: u8) -> RowKey {
    RowKey { table: TableId(u32::from(key % 2)), bytes: vec![key].into() }
}

fn write(sequence: u64, key: u8, change: Mutation, id: RequestIdPart) -> RaftGroupCommand {
    decide(sequence, BatchPart::Write((&row_key(key)).into(), (&change).into()), id)
}

fn decide(sequence: u64, part: BatchPart, id: RequestIdPart) -> RaftGroupCommand {
    let attempt =
        Attempt { home: ID, term: Term(1), session: kore_partition::SessionId::HOME, sequence };
    let sub_batch = SubBatch::new(SubBatchHeader { id: Some(id), read_limit: None }, &[(0, part)]);
    RaftGroupCommand::Decide(Decide {
        attempt,
        priority: Priority { arrived: Timestamp(0), first: attempt },
        sub_batch,
        votes: Ok(PartResults::default()),
        participants: Participants::new(),
    })
}

fn value(state: &RaftGroupState, key: u8) -> Option<(Bytes, Option<Timestamp>)> {
    let LocalRead::Found(row) = state.get(&row_key(key), ApplyPosition(0), Default::default())
    else {
        panic!("no locks")
    };
    row.map(|row| (row.value, row.expires))
}

proptest! {
    #[test]
    fn a_checkpoint_loads_as_the_state_at_its_end(steps in prop::collection::vec(step(), 0..150)) {
        check_loading(steps)?;
    }

    #[test]
    fn a_checkpoint_loads_as_the_state_at_its_end_whichever_segments_are_dropped(
        steps in prop::collection::vec(step_among_segments(), 0..300),
    ) {
        check_loading(steps)?;
    }
}

fn check_loading(steps: Vec<Step>) -> Result<(), TestCaseError> {
    let mut hashes = BTreeMap::new();
    let mut state = RaftGroupState::new(ID, Layout::new(512, None), WINDOW);
    let (mut files, mut ids, mut lasting) = (Files::default(), Vec::new(), BTreeMap::new());
    let mut now = Timestamp(1_000_000);
    let mut created = now;
    for (sequence, step) in (0u64..).zip(steps) {
        // IDs are dated by a time that is never set back.
        created = created.max(now);
        let mut id = |chosen: bool| {
            // Chosen IDs come round again, before and after they are forgotten.
            let (digest, lifetime) = match chosen {
                true => (u128::MAX - u128::from(sequence % 5), IdLifetime::Chosen { keep: WINDOW }),
                false => (sequence.into(), IdLifetime::Generated { created }),
            };
            let id = RequestIdPart { digest: digest.to_be_bytes(), fingerprint: [0; 8], lifetime };
            ids.push(id);
            id
        };
        let command = match step {
            Step::Put { key, len, ttl, chosen } => {
                let (value, id) = (Bytes::from(vec![sequence as u8; len]), id(chosen));
                if state.duplicate(&id).is_none() {
                    lasting.insert(key, (!ttl).then(|| Some((value.clone(), None))));
                }
                write(sequence, key, Mutation::Put { value, ttl: ttl.then_some(WINDOW) }, id)
            }
            Step::Delete { key } => {
                lasting.insert(key, Some(None));
                write(sequence, key, Mutation::Delete, id(false))
            }
            Step::Expire { after_ms } => {
                now.0 += after_ms;
                RaftGroupCommand::Sweep
            }
            Step::Retime { by_ms, since } => {
                now = now.moved(by_ms);
                let (time, since) = (TimeBounds { earliest: now, latest: now }, Version(since));
                let (basis, older_ms) = (Default::default(), by_ms.min(0));
                RaftGroupCommand::Retime(
                    Retime { basis, time, since, older_ms, newer_ms: by_ms }.into(),
                )
            }
            Step::StartFullCheckpoint => {
                state.start_full_checkpoint();
                files = Files::default();
                continue;
            }
            Step::Save { budget, plan, restarts } => {
                // A backup takes the blocks so far, even in the middle of a checkpoint.
                let copy = load(files.blocks().chain(&state.unsaved_blocks())).unwrap();
                prop_assert_eq!(copy.stats(), state.stats());
                prop_assert!((0..KEYS).all(|key| value(&copy, key) == value(&state, key)));
                prop_assert!(ids.iter().all(|id| copy.duplicate(id) == state.duplicate(id)));

                let blocks_before = files.blocks().count();
                let is_complete = files.save(&mut state, budget, plan);
                let loaded = load(files.blocks());
                if is_complete || files.blocks().count() > blocks_before {
                    prop_assert_eq!(loaded.is_some(), is_complete);
                }
                if let Some(loaded) = loaded.filter(|_| is_complete) {
                    hashes.insert(state.index(), hash(&loaded));
                    let sizes = state.checkpoint_segments().sizes();
                    prop_assert!(loaded.checkpoint_segments().sizes().eq(sizes));
                    prop_assert_eq!(hash(&loaded), hash(&state));
                    prop_assert_eq!(loaded.stats(), state.stats());
                    prop_assert!((0..KEYS).all(|key| value(&loaded, key) == value(&state, key)));
                    prop_assert!(ids.iter().all(|id| loaded.duplicate(id) == state.duplicate(id)));
                    // It goes on from the same blocks, as after a restart.
                    if restarts {
                        state = loaded;
                    }
                }
                continue;
            }
        };
        let entry = EntryBuilder::new(&command).finish(TimeBounds { earliest: now, latest: now });
        state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
        for (&key, expected) in &lasting {
            prop_assert!(expected.as_ref().is_none_or(|it| *it == value(&state, key)));
        }
    }
    // A peer may stop at any checkpoint that its loader takes for complete.
    for count in 1..files.blocks().count() {
        if let Some(loaded) = load(files.blocks().take(count)) {
            prop_assert_eq!(Some(&hash(&loaded)), hashes.get(&loaded.index()));
        }
    }
    Ok(())
}

proptest! {
    /// One replica starts again from each checkpoint that it completes, and the other never does.
    #[test]
    fn replicas_forget_the_same_ids(steps in prop::collection::vec((0..10, 0..8u64), 0..150)) {
        let minutes = |count: u64| Duration::from_secs(60 * count);
        let mut replicas = [(); 2].map(|()| RaftGroupState::new(ID, Layout::new(512, None), minutes(2)));
        let (mut blocks, mut ids, mut now) = (Vec::new(), Vec::new(), Timestamp(1 << 40));
        for (sequence, (kind, number)) in (0u64..).zip(steps) {
            let (digest, lifetime) = match kind {
                2 if sequence % 2 == 0 => {
                    let date = CopyDate::new(0, now.moved(-60_001));
                    (u128::MAX / 2 + u128::from(sequence), IdLifetime::Dated { keep: minutes(1 + number), date })
                }
                1 => {
                    let first_sent = now.moved(60_000 * (sequence as i64 % 3 - 1));
                    (u128::MAX - u128::from(sequence % 5), IdLifetime::FirstSent { first_sent, keep: minutes(1 + number) })
                }
                0..3 => (u128::MAX - u128::from(sequence % 20), IdLifetime::Chosen { keep: minutes(1 + number) }),
                _ => (sequence.into(), IdLifetime::Generated { created: now }),
            };
            let id = RequestIdPart { digest: digest.to_be_bytes(), fingerprint: [0; 8], lifetime };
            ids.push(id);
            let command = match kind {
                0..3 => decide(sequence, BatchPart::Read((&row_key(0)).into()), id),
                3 => write(sequence, 0, Mutation::Put { value: vec![7; 100].into(), ttl: None }, id),
                4 | 5 => {
                    let what = if kind == 4 { Forget::Values } else { Forget::Ids };
                    let order = ForgetOrder { what, kept_longer_than: minutes(number) };
                    let put = order.batches(&Catalog::new(1)).remove(0).writes.remove(0);
                    let key = RowKey { table: FORGETTING_ID, bytes: put.key.bytes };
                    decide(sequence, BatchPart::Write((&key).into(), (&put.mutation).into()), id)
                }
                6 | 7 => {
                    now = now + minutes(number) / 4;
                    RaftGroupCommand::Sweep
                }
                _ => {
                    blocks.extend(replicas[0].checkpoint_slice(8 << (2 * number)).blocks);
                    let mut loader = CheckpointLoader::new(ID, Layout::new(512, None), minutes(2));
                    blocks.iter().for_each(|block: &Vec<u8>| loader.load(block).unwrap());
                    if let Some(loaded) = loader.finish() {
                        replicas[0] = loaded;
                    }
                    RaftGroupCommand::Sweep
                }
            };
            let entry = Bytes::from(EntryBuilder::new(&command).finish(TimeBounds { earliest: now, latest: now }));
            replicas.iter_mut().for_each(|it| it.apply(Term(1), &entry, |_, _| {}).unwrap());
            prop_assert_eq!(replicas[0].stats(), replicas[1].stats());
            prop_assert!(ids.iter().all(|id| replicas[0].duplicate(id) == replicas[1].duplicate(id)));
        }
    }
}

#[test]
fn a_slice_takes_no_more_rows_for_their_keys_being_alike() {
    let mut state = RaftGroupState::new(ID, Layout::new(512, None), WINDOW);
    let now = Timestamp(1_000_000);
    for sequence in 0..100 {
        let key = RowKey { table: TableId(0), bytes: format!("{sequence:1000}").into() };
        let (digest, lifetime) = (u128::from(sequence), IdLifetime::Generated { created: now });
        let id = RequestIdPart { digest: digest.to_be_bytes(), fingerprint: [0; 8], lifetime };
        let put = Mutation::Put { value: Bytes::new(), ttl: None };
        let command = decide(sequence, BatchPart::Write((&key).into(), (&put).into()), id);
        let entry = EntryBuilder::new(&command).finish(TimeBounds { earliest: now, latest: now });
        state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
    }
    let slices = std::iter::repeat_with(|| state.checkpoint_slice(10_000));
    let sizes = Vec::from_iter(slices.take_while(|it| !it.is_complete).map(|it| it.bytes));
    assert!(sizes.len() >= 9 && sizes.iter().all(|&it| it < 2500), "{sizes:?}");
}
