//! What a participant makes of the intents that are undecided at a scan or at a checkpoint.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use kore_model::{
    Add, CopyDate, Layout, RaftGroupId, Row, Scan, ScanSpan, ScanView, SnapshotId, TableId, Term,
    Timestamp,
};

use crate::{
    ApplyPosition, Attempt, BatchPart, ChangeRef, CheckpointLoader, Decide, Decision, EntryBuilder,
    IdLifetime, KeyRef, PageRead, Participant, Priority, RaftGroupCommand, RaftGroupState,
    ReadTime, RequestIdPart, SessionId, SnapshotCommand, SubBatch, SubBatchHeader, TimeBounds,
    Vote, settling_entries,
};

const HOME: RaftGroupId = RaftGroupId(1);
const AWAY: RaftGroupId = RaftGroupId(0);
const TABLE: TableId = TableId(1);

#[test]
fn a_version_names_one_sum_in_the_table_and_in_every_snapshot() {
    let deltas = [1, -1, -1, 5];
    for order in (0..deltas.len()).permutations(deltas.len()) {
        let mut state = empty(AWAY);
        let mut positions = Vec::new();
        for (sequence, delta) in deltas.into_iter().enumerate() {
            positions.push(prepare(&mut state, sequence, ChangeRef::Add(Add::unbounded(delta))));
        }
        let mut views = Vec::new();
        for (id, committed) in (0..).map(SnapshotId).zip(positions.iter().copied().powerset()) {
            let take = SnapshotCommand::Take(id, vec![(TABLE, Duration::ZERO)]);
            apply(&mut state, 0, &RaftGroupCommand::Snapshot(take.into()));
            state.take_snapshots(id, [TABLE]);
            state.settle_snapshots(id, &committed);
            views.push(id);
        }
        for &sequence in &order {
            let (position, decision) = (Some(positions[sequence]), Decision::Commit(None));
            let resolve =
                RaftGroupCommand::Resolve { attempt: attempt(sequence), position, decision };
            apply(&mut state, 0, &resolve);
            let present = SnapshotId(views.len() as u64);
            state.take_local_snapshot((present, TABLE));
            views.push(present);
        }
        let mut values = BTreeMap::new();
        for row in views.into_iter().filter_map(|id| read(&mut state, ScanView::Snapshot(id))) {
            let first = values.entry(row.version).or_insert(row.value.clone());
            assert_eq!(*first, row.value, "at version {}, in the order {order:?}", row.version);
        }
    }
}

#[test]
fn a_live_page_shows_no_sum_that_lacks_an_earlier_add() {
    let (mut state, began) = (empty(AWAY), ApplyPosition(0));
    let scan = Scan { span: ScanSpan::RaftGroup, ..Scan::default().live() };
    let positions = [(0, 100), (1, -100)].map(|(sequence, delta)| {
        prepare(&mut state, sequence, ChangeRef::Add(Add::unbounded(delta)))
    });
    let pages = [1, 0].map(|sequence| {
        let (position, decision) = (Some(positions[sequence]), Decision::Commit(None));
        let resolve = RaftGroupCommand::Resolve { attempt: attempt(sequence), position, decision };
        apply(&mut state, 0, &resolve);
        match state.scan(TABLE, &scan, began, ReadTime::default()) {
            PageRead::Found(page, _) => Some(page.rows[0].row.value.clone()),
            _ => None,
        }
    });
    assert_eq!(pages, [None, Some("0".into())]);
}

/// Only earlier releases logged such a copy, and their logs must replay as they did.
#[test]
fn an_entry_with_the_date_of_a_copy_runs_only_near_that_date() {
    for (date, runs) in [(0, false), (100_000, true), (200_500, true), (202_000, false)] {
        let (mut home, date) = (empty(HOME), CopyDate::new(0, Timestamp(date)));
        let lifetime = IdLifetime::Dated { keep: Duration::from_secs(3600), date };
        let id = RequestIdPart { digest: [0xff; 16], fingerprint: [0; 8], lifetime };
        let decide = Decide {
            attempt: attempt(0),
            priority: Priority { arrived: Timestamp(0), first: attempt(0) },
            sub_batch: SubBatch::id_only(Some(id)),
            votes: Ok(Default::default()),
            participants: Default::default(),
        };
        apply(&mut home, 200_000, &RaftGroupCommand::Decide(decide));
        assert_eq!(home.duplicate(&id).is_some(), runs, "{date:?}");
    }
}

#[test]
fn a_batch_that_is_settled_from_checkpoints_keeps_the_time_of_its_commit() {
    let (mut away, mut home, ttl) = (empty(AWAY), empty(HOME), Duration::from_secs(60));
    let position = prepare(&mut away, 0, ChangeRef::Put { value: b"held", ttl: Some(ttl) });
    let voter = Participant { group: AWAY, position, has_id: false, has_events: false };
    let decide = Decide {
        attempt: attempt(0),
        priority: Priority { arrived: Timestamp(0), first: attempt(0) },
        sub_batch: SubBatch::id_only(None),
        votes: Ok(Default::default()),
        participants: [voter].into_iter().collect(),
    };
    apply(&mut home, 1000, &RaftGroupCommand::Decide(decide));
    apply(&mut away, 9000, &RaftGroupCommand::Sweep);

    let [mut away, home] = [away, home].map(|state| {
        let mut loader = CheckpointLoader::new(state.id(), layout(), Duration::ZERO);
        state.unsaved_blocks().iter().for_each(|block| loader.load(block).unwrap());
        loader.finish().unwrap()
    });
    for entry in &settling_entries(vec![away.clone().into_in_flight(), home.into_in_flight()])[0] {
        away.apply(Term(1), entry, |_, _| {}).unwrap();
    }
    assert_eq!(read(&mut away, ScanView::Live).unwrap().expires, Some(Timestamp(1000) + ttl));
}

fn layout() -> Layout {
    Layout::new(2, None)
}

fn empty(id: RaftGroupId) -> RaftGroupState {
    RaftGroupState::new(id, layout(), Duration::ZERO)
}

fn attempt(sequence: usize) -> Attempt {
    Attempt { home: HOME, term: Term(1), session: SessionId::HOME, sequence: sequence as u64 }
}

fn apply(state: &mut RaftGroupState, now: u64, command: &RaftGroupCommand) {
    let time = TimeBounds { earliest: Timestamp(now), latest: Timestamp(now) };
    state.apply(Term(1), &EntryBuilder::new(command).finish(time).into(), |_, _| {}).unwrap();
}

/// Votes for a change to the one key of these tests.
fn prepare(state: &mut RaftGroupState, sequence: usize, change: ChangeRef) -> ApplyPosition {
    let is_away =
        |key: &String| layout().partition_of_key(key.as_bytes()) == AWAY.first_partition();
    let key = (0..).map(|number| format!("key/{number}")).find(is_away).unwrap();
    let write = BatchPart::Write(KeyRef { table: TABLE, bytes: key.as_bytes() }, change);
    let (first, sub_batch) =
        (attempt(sequence), SubBatch::new(SubBatchHeader::default(), &[(0, write)]));
    let priority = Priority { arrived: Timestamp(0), first };
    apply(state, 0, &RaftGroupCommand::prepare(first, priority, sub_batch));
    let Some(&Vote::Yes { position, .. }) = state.pending_vote(first) else { panic!("no vote") };
    position
}

fn read(state: &mut RaftGroupState, view: ScanView) -> Option<Row> {
    let scan = Scan { view, span: ScanSpan::RaftGroup, ..Scan::default() };
    match state.scan(TABLE, &scan, state.position(), ReadTime::default()) {
        PageRead::Found(mut page, _) if page.is_done => page.rows.pop().map(|it| it.row),
        other => panic!("{other:?}"),
    }
}
