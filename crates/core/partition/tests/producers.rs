//! A Kafka producer's row and the row of its offsets expire together, on every replica.

use std::time::Duration;

use kore_model::{
    Event, Layout, PRODUCERS_ID, RaftGroupId, StreamId, StreamPartition, Term, Timestamp,
};
use kore_partition::{
    Attempt, BatchPart, ChangeRef, CheckpointLoader, Decide, EntryBuilder, KeyRef, Priority,
    RaftGroupCommand, RaftGroupState, SessionId, SubBatch, SubBatchHeader, TimeBounds,
};

const ID: RaftGroupId = RaftGroupId(0);
const TTL: Duration = Duration::from_secs(24 * 3600);

fn apply(state: &mut RaftGroupState, now: Timestamp, command: &RaftGroupCommand) {
    let entry = EntryBuilder::new(command).finish(TimeBounds { earliest: now, latest: now });
    state.apply(Term(1), &entry.into(), |_, _| {}).unwrap();
}

/// Puts the producer's row, with a record batch of this many events.
fn produce(state: &mut RaftGroupState, now: Timestamp, producer: u8, events: usize) {
    let attempt = Attempt { home: ID, term: Term(1), session: SessionId::HOME, sequence: now.0 };
    let (key, event) = (KeyRef { table: PRODUCERS_ID, bytes: &[producer] }, Event::default());
    let put = BatchPart::Write(key, ChangeRef::Put { value: &[0; 30], ttl: Some(TTL) });
    let append = BatchPart::Event(StreamId(1), StreamPartition(0), (&event).into());
    let parts = [vec![(0, put)], vec![(0, append); events]].concat();
    let decide = Decide {
        attempt,
        priority: Priority { arrived: now, first: attempt },
        sub_batch: SubBatch::new(SubBatchHeader::default(), &parts),
        votes: Ok(Default::default()),
        participants: Default::default(),
    };
    apply(state, now, &RaftGroupCommand::Decide(decide));
}

fn rows_left_next_day(mut state: RaftGroupState) -> usize {
    apply(&mut state, Timestamp(1000) + TTL, &RaftGroupCommand::Sweep);
    state.stats().keys
}

#[test]
fn both_rows_expire_after_a_gap_has_replaced_only_one() {
    let mut state = RaftGroupState::new(ID, Layout::new(512, None), Duration::ZERO);
    produce(&mut state, Timestamp(1), 0, 1);
    produce(&mut state, Timestamp(2), 0, 0);
    assert_eq!(rows_left_next_day(state), 0);
}

#[test]
fn both_rows_expire_at_a_replica_that_has_restarted() {
    let mut state = RaftGroupState::new(ID, Layout::new(512, None), Duration::ZERO);
    for now in 1..200 {
        produce(&mut state, Timestamp(now), (now * now % 23) as u8, 1);
    }
    let mut loader = CheckpointLoader::new(ID, Layout::new(512, None), Duration::ZERO);
    state.unsaved_blocks().iter().for_each(|block| loader.load(block).unwrap());
    assert_eq!([state, loader.finish().unwrap()].map(rows_left_next_day), [0, 0]);
}
