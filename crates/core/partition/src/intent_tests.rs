//! What a participant makes of the intents that are undecided at a scan or at a checkpoint, and of the
//! commands of earlier releases.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;
use kore_model::{
    Add, CopyDate, Layout, RaftGroupId, Row, Scan, ScanSpan, ScanView, SnapshotId, TableId, Term,
    Timestamp,
};

use crate::{
    ApplyPosition, Attempt, BatchPart, ChangeRef, CheckpointLoader, Decide, Decision, EntryBuilder,
    IdLifetime, KeyRef, PageRead, Participant, PrepareCommand, Priority, RaftGroupCommand,
    RaftGroupState, ReadTime, RequestIdPart, SessionId, SnapshotCommand, SubBatch, SubBatchHeader,
    TimeBounds, Vote, settling_entries,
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

    let [mut away, home] = [away, home].map(|state| reloaded(&state));
    for entry in &settling_entries(vec![away.clone().into_in_flight(), home.into_in_flight()])[0] {
        away.apply(Term(1), entry, |_, _| {}).unwrap();
    }
    assert_eq!(read(&mut away, ScanView::Live).unwrap().expires, Some(Timestamp(1000) + ttl));
}

#[test]
fn the_lowest_open_position_is_that_of_the_oldest_intent_even_after_a_checkpoint() {
    let (mut state, add) = (empty(AWAY), ChangeRef::Add(Add::unbounded(1)));
    // A checkpoint has the intents in the order of their attempts.
    let made = [2, 0, 1].map(|sequence| (sequence, prepare(&mut state, sequence, add)));
    let mut state = reloaded(&state);
    for (sequence, position) in made {
        assert_eq!(state.lowest_open_position(), position);
        let (position, decision) = (Some(position), Decision::Commit(None));
        apply(
            &mut state,
            0,
            &RaftGroupCommand::Resolve { attempt: attempt(sequence), position, decision },
        );
    }
    assert_eq!(state.lowest_open_position().0, state.position().0 + 1);
}

#[test]
fn an_earlier_releases_plain_prepare_begins_its_ttl_only_at_the_resolve() {
    let (mut state, ttl) = (empty(AWAY), Duration::from_secs(60));
    let key = key();
    let key = KeyRef { table: TABLE, bytes: key.as_bytes() };
    let put = BatchPart::Write(key, ChangeRef::Put { value: b"held", ttl: Some(ttl) });
    let (attempt, sub_batch) = (attempt(0), SubBatch::new(SubBatchHeader::default(), &[(0, put)]));
    let priority = Priority { arrived: Timestamp(0), first: attempt };
    apply_legacy(&mut state, 0, &RaftGroupCommand::Prepare { attempt, priority, sub_batch })
        .unwrap();
    let (position, decision) = (Some(ApplyPosition(1)), Decision::Commit(None));
    apply_legacy(&mut state, 9000, &RaftGroupCommand::Resolve { attempt, position, decision })
        .unwrap();
    assert_eq!(read(&mut state, ScanView::Live).unwrap().expires, Some(Timestamp(9000) + ttl));
}

#[test]
fn an_earlier_releases_forget_deletes_only_the_records_that_it_lists() {
    let mut home = empty(HOME);
    let voter =
        Participant { group: AWAY, position: ApplyPosition(1), has_id: false, has_events: false };
    for attempt in (1..7).map(attempt) {
        let decide = Decide {
            attempt,
            priority: Priority { arrived: Timestamp(0), first: attempt },
            sub_batch: SubBatch::id_only(None),
            votes: Ok(Default::default()),
            participants: [voter].into_iter().collect(),
        };
        apply_legacy(&mut home, 0, &RaftGroupCommand::Decide(decide)).unwrap();
    }
    let of_later_term = Attempt { term: Term(2), ..attempt(3) };
    let listed = vec![attempt(1), attempt(2), of_later_term, attempt(5), attempt(4)];
    apply_legacy(&mut home, 0, &RaftGroupCommand::Forget(listed)).unwrap();
    assert_eq!(Vec::from_iter(home.recorded()), [attempt(3), attempt(6)]);

    let of_no_group = Attempt { home: RaftGroupId(1 << 16), ..attempt(3) };
    assert!(apply_legacy(&mut home, 0, &RaftGroupCommand::Forget(vec![of_no_group])).is_err());
}

/// Applies the command in the layout in which earlier releases logged it.
fn apply_legacy(
    state: &mut RaftGroupState,
    now: u64,
    command: &RaftGroupCommand,
) -> postcard::Result<()> {
    let mut entry = EntryBuilder::empty(0);
    crate::encode(command, entry.commands());
    let time = TimeBounds { earliest: Timestamp(now), latest: Timestamp(now) };
    state.apply(Term(1), &entry.finish(time).into(), |_, _| {})
}

fn reloaded(state: &RaftGroupState) -> RaftGroupState {
    let mut loader = CheckpointLoader::new(state.id(), layout(), Duration::ZERO);
    state.unsaved_blocks().iter().for_each(|block| loader.load(block).unwrap());
    loader.finish().unwrap()
}

/// The one key of these tests.
fn key() -> String {
    let is_away =
        |key: &String| layout().partition_of_key(key.as_bytes()) == AWAY.first_partition();
    (0..).map(|number| format!("key/{number}")).find(is_away).unwrap()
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

/// Votes for a change to that key.
fn prepare(state: &mut RaftGroupState, sequence: usize, change: ChangeRef) -> ApplyPosition {
    let key = key();
    let write = BatchPart::Write(KeyRef { table: TABLE, bytes: key.as_bytes() }, change);
    let (first, sub_batch) =
        (attempt(sequence), SubBatch::new(SubBatchHeader::default(), &[(0, write)]));
    let priority = Priority { arrived: Timestamp(0), first };
    let (is_checked, begins_ttl, sub_batch) =
        (true, sub_batch.open().begins_ttl(), sub_batch.bytes());
    let mut entry = EntryBuilder::empty(0);
    PrepareCommand { attempt: first, priority, is_checked, begins_ttl, sub_batch }
        .write(entry.commands());
    state.apply(Term(1), &entry.finish(TimeBounds::default()).into(), |_, _| {}).unwrap();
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
