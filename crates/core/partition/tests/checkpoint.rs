//! Whatever is applied between its slices, a checkpoint loads as the state at its end.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kore_model::forgetting::{FORGETTING_ID, Forget, ForgetOrder};
use kore_model::{
    Catalog, CopyDate, Layout, Mutation, RaftGroupId, TableId, Term, Timestamp, Version,
};
use kore_partition::{
    ApplyPosition, Attempt, BatchPart, CheckpointLoader, Decide, EntryBuilder, IdLifetime,
    LocalRead, PartResults, Participants, Priority, RaftGroupCommand, RaftGroupState,
    RequestIdPart, RowKey, SubBatch, SubBatchHeader, TimeBounds,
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
    Save { budget: usize },
    StartFullCheckpoint,
}

fn step() -> impl Strategy<Value = Step> {
    let len = prop_oneof![0..20usize, 30_000..30_010usize];
    prop_oneof![
        8 => (0..KEYS, len, any::<bool>(), any::<bool>())
            .prop_map(|(key, len, ttl, chosen)| Step::Put { key, len, ttl, chosen }),
        3 => (0..KEYS).prop_map(|key| Step::Delete { key }),
        2 => (0..900u64).prop_map(|after_ms| Step::Expire { after_ms }),
        1 => (-900..900i64, 0..100u64).prop_map(|(by_ms, since)| Step::Retime { by_ms, since }),
        5 => prop_oneof![1..200usize, Just(1 << 20)].prop_map(|budget| Step::Save { budget }),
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
        let mut state = RaftGroupState::new(ID, Layout::new(512, None), WINDOW);
        let (mut blocks, mut ids, mut lasting) = (Vec::new(), Vec::new(), BTreeMap::new());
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
                    RaftGroupCommand::Retime(Retime { basis, time, since, older_ms, newer_ms: by_ms }.into())
                }
                Step::StartFullCheckpoint => {
                    state.start_full_checkpoint();
                    blocks.clear();
                    continue;
                }
                Step::Save { budget } => {
                    // A backup takes the blocks so far, even in the middle of a checkpoint.
                    let mut loader = CheckpointLoader::new(ID, Layout::new(512, None), WINDOW);
                    let unsaved = state.unsaved_blocks();
                    blocks.iter().chain(&unsaved).for_each(|block: &Vec<u8>| loader.load(block).unwrap());
                    let copy = loader.finish().unwrap();
                    prop_assert_eq!(copy.stats(), state.stats());
                    prop_assert!((0..KEYS).all(|key| value(&copy, key) == value(&state, key)));
                    prop_assert!(ids.iter().all(|id| copy.duplicate(id) == state.duplicate(id)));

                    let slice = state.checkpoint_slice(budget);
                    blocks.extend(slice.blocks);
                    let mut loader = CheckpointLoader::new(ID, Layout::new(512, None), WINDOW);
                    blocks.iter().for_each(|block| loader.load(block).unwrap());
                    let loaded = loader.finish();
                    prop_assert_eq!(loaded.is_some(), slice.is_complete);
                    if let Some(loaded) = loaded {
                        prop_assert_eq!(loaded.stats(), state.stats());
                        prop_assert!((0..KEYS).all(|key| value(&loaded, key) == value(&state, key)));
                        prop_assert!(ids.iter().all(|id| loaded.duplicate(id) == state.duplicate(id)));
                        // It goes on from the same blocks, as after a restart.
                        state = loaded;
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
    }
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
