//! The oracle can fail: each kind of violation, planted in a history that is otherwise sound.

use std::time::Duration;

use kore_model::{
    Add, Batch, Catalog, Event, EventOffset, Expect, GeneratedId, Key, NotAttempted, Offset,
    PartitionId, Receipt, Request, RequestId, Response, Retention, Row, StreamId, StreamInfo,
    StreamPartition, Timestamp, UnknownOutcome, Version, WriteResult,
};

use super::{History, Judgement, OperationId};
use crate::{FOR_EVER, STREAM, Shape, TABLE, Time, wall_clock};

/// Its times are in milliseconds.
struct Story(History);

impl Story {
    fn new() -> Self {
        let mut history = History::new(&Shape::plain(3, 1));
        let retention = Retention::default();
        let stream = StreamInfo {
            id: StreamId(1),
            first: PartitionId(0),
            partitions: 1,
            retention,
            revision: 0,
        };
        history.named(&Catalog { streams: [(STREAM.into(), stream)].into(), ..Catalog::new(1) });
        Self(history)
    }

    fn call(&mut self, request: Request, from: u64, to: u64, answer: Response) -> OperationId {
        let id = self.0.begin(request);
        self.again(id, from, to, answer).unwrap();
        id
    }

    fn again(&mut self, id: OperationId, from: u64, to: u64, answer: Response) -> Judgement {
        self.0.called(id);
        let copy = self.0.arrived(id, Time::from_millis(from));
        self.0.answered(copy, Time::from_millis(to), &answer)
    }

    fn batch(&mut self, batch: Batch, from: u64, to: u64, answer: Response) -> OperationId {
        let id = RequestId::undated(self.0.next_id().label(0), FOR_EVER);
        self.call(Request::Batch(batch.with_id(id)), from, to, answer)
    }

    fn add(&mut self, deltas: &[(&'static str, i64)], from: u64, to: u64) {
        let add = |batch: Batch, &(name, delta)| batch.add(key(name), Add::unbounded(delta));
        let added =
            Receipt { writes: vec![WriteResult::Added; deltas.len()], ..Receipt::default() };
        self.batch(deltas.iter().fold(Batch::new(), add), from, to, Response::Final(Ok(added)));
    }

    fn get(&mut self, name: &'static str, from: u64, to: u64, row: Option<Row>) {
        self.call(Request::Get(key(name)), from, to, Response::Row(row));
    }

    fn publish(&mut self, offset: u64, by: OperationId, at: u64) -> Judgement {
        let (stream_partition, at) = ((StreamId(1), PartitionId(0)), Time::from_millis(at));
        self.0.published(stream_partition, Offset(offset), Timestamp(0), &event(by), at).map(drop)
    }

    /// The search must come to an answer: giving up is neither.
    fn has_serial_order(&self) -> bool {
        let Err(violation) = self.0.judge() else { return true };
        assert!(violation.0.starts_with("there is no serial order"), "{violation}");
        false
    }

    fn is_sound(&self) -> bool {
        self.0.judge().is_ok()
    }
}

fn key(name: &'static str) -> Key {
    Key::new(TABLE, name)
}

fn event(of: OperationId) -> Event {
    Event::new("merchant", of.label(0))
}

fn row(value: &'static str, version: u64) -> Option<Row> {
    Some(Row { value: value.into(), version: Version(version), expires: None })
}

fn wrote(versions: &[u64], offsets: &[u64]) -> Response {
    let placed = |&offset| EventOffset { partition: StreamPartition(0), offset: Offset(offset) };
    Response::Final(Ok(Receipt {
        reads: Vec::new(),
        writes: versions.iter().map(|&version| WriteResult::Version(Version(version))).collect(),
        events: offsets.iter().map(placed).collect(),
    }))
}

#[test]
fn a_read_may_miss_a_write_only_until_that_is_acknowledged() {
    for (read_at, is_sound) in [(15, true), (25, false)] {
        let mut story = Story::new();
        story.batch(Batch::new().put(key("a"), "new"), 10, 20, wrote(&[1], &[]));
        story.get("a", read_at, 30, None);
        assert_eq!(story.is_sound(), is_sound);
    }
}

#[test]
fn half_of_a_batch_may_be_seen_only_old_then_new() {
    for (first, second, is_sound) in [(None, row("new", 1), true), (row("new", 1), None, false)] {
        let mut story = Story::new();
        let both = Batch::new().put(key("a"), "new").put(key("b"), "new");
        story.batch(both, 10, 90, wrote(&[1, 1], &[]));
        story.get("a", 20, 30, first);
        story.get("b", 40, 50, second);
        assert_eq!(story.is_sound(), is_sound);
    }
}

#[test]
fn write_skew_has_no_serial_order() {
    let mut story = Story::new();
    for (checked, put) in [("a", "b"), ("b", "a")] {
        assert!(story.is_sound());
        let batch = Batch::new().expect(key(checked), Expect::Absent).put(key(put), "mine");
        story.batch(batch, 10, 20, wrote(&[1], &[]));
    }
    assert!(!story.is_sound());
}

#[test]
fn a_sum_has_each_add_once_in_any_order() {
    for (sum, is_sound) in [("10", true), ("11", true), ("12", false)] {
        let mut story = Story::new();
        for delta in [1, 10] {
            let added = Receipt { writes: vec![WriteResult::Added], ..Receipt::default() };
            let batch = Batch::new().add(key("n"), Add::unbounded(delta));
            story.batch(batch, 10, 50, Response::Final(Ok(added)));
        }
        story.get("n", 20, 30, row(sum, 7));
        assert_eq!(story.is_sound(), is_sound);
    }
}

/// As after a long stall. Only the order of the adds to "read" matters, but those tie in the crowd.
#[test]
fn a_crowd_of_unread_adds_does_not_hide_the_order_of_the_rest() {
    for (first, second, total, is_sound) in [
        ("100", "101", "33", true),
        ("100", "11", "33", false),
        ("100", "102", "33", false),
        ("100", "101", "32", false),
    ] {
        let mut story = Story::new();
        [1, 10, 100].into_iter().for_each(|it| story.add(&[("read", it), ("unread", 1)], 10, 80));
        (0..30).for_each(|_| story.add(&[("unread", 1)], 10, 80));
        story.get("read", 20, 90, row(first, 7));
        story.get("read", 20, 90, row(second, 8));
        story.get("unread", 100, 110, row(total, 9));
        assert_eq!(story.has_serial_order(), is_sound, "{first}, {second}, {total}");
    }
}

/// The sound order is every second add, then the read, then the rest.
#[test]
fn a_read_amid_many_adds_is_sound_if_some_of_them_make_its_count() {
    for (excess, is_sound) in [(0, true), (1, false)] {
        let mut story = Story::new();
        (0..24).for_each(|bit| story.add(&[("n", 2 << bit)], 10, 80));
        let sum = (1..24).step_by(2).map(|bit| 2 << bit).sum::<i64>() + excess;
        let seen = Row { value: sum.to_string().into(), version: Version(7), expires: None };
        story.get("n", 20, 90, Some(seen));
        assert_eq!(story.has_serial_order(), is_sound);
    }
}

#[test]
fn adds_near_the_limit_of_a_counter_need_an_order_in_which_none_overflows() {
    for (lowered_at, is_sound) in [(20, true), (60, false)] {
        let mut story = Story::new();
        story.add(&[("n", i64::MAX - 5)], 0, 5);
        // Taking this one first, as it fits, would leave no room for the next.
        story.add(&[("n", 5)], 10, 45);
        story.add(&[("n", 3), ("order", 1)], 10, 50);
        story.add(&[("n", -3), ("order", 10)], lowered_at, 70);
        story.get("order", 20, 70, row("1", 7));
        assert_eq!(story.has_serial_order(), is_sound);
    }
}

#[test]
fn a_key_expires_late_and_for_good() {
    for (gone_at, returns, is_sound) in
        [(1200, false, true), (800, false, false), (1200, true, false)]
    {
        let mut story = Story::new();
        let lease = Batch::new().put_with_ttl(key("a"), "mine", Duration::from_secs(1));
        story.batch(lease, 100, 110, wrote(&[1], &[]));
        story.get("a", gone_at, gone_at + 1, None);
        story.get("a", 2000, 2001, row("mine", 1).filter(|_| returns));
        assert_eq!(story.is_sound(), is_sound);
    }
}

#[test]
fn a_batch_must_not_find_a_key_long_after_its_ttl() {
    for (sent, is_sound) in [(1500, true), (2500, false)] {
        let mut story = Story::new();
        let lease = Batch::new().put_with_ttl(key("a"), "mine", Duration::from_secs(1));
        story.batch(lease, 100, 110, wrote(&[1], &[]));
        let expires = Some(wall_clock(Time::from_millis(1105)));
        story.get("a", 200, 201, row("mine", 1).map(|row| Row { expires, ..row }));
        let work = Batch::new().expect(key("a"), Expect::Version(Version(1))).put(key("b"), "x");
        story.batch(work, sent, sent + 1, wrote(&[2], &[]));
        assert_eq!(story.is_sound(), is_sound);
    }
}

/// The row's own date agrees with the get, as it would if its TTL had begun again.
#[test]
fn a_ttl_has_begun_once_its_put_is_acknowledged() {
    for (answered, is_sound) in [(5000, true), (110, false)] {
        let mut story = Story::new();
        let lease = Batch::new().put_with_ttl(key("a"), "mine", Duration::from_secs(1));
        story.batch(lease, 100, answered, wrote(&[1], &[]));
        let expires = Some(wall_clock(Time::from_millis(6000)));
        story.get("a", 5100, 5101, row("mine", 1).map(|row| Row { expires, ..row }));
        assert_eq!(story.is_sound(), is_sound);
    }
}

#[test]
fn no_wrong_clock_excuses_running_an_id_after_its_window() {
    let mut shape = Shape { wrong_clock: true, ..Shape::plain(3, 1) };
    shape.settings.id_window = Duration::from_secs(1);
    for (sent, is_sound) in [(900, true), (2100, false)] {
        let mut story = Story(History::new(&shape));
        let id = RequestId::Generated(GeneratedId::new(wall_clock(Time::ZERO), PartitionId(0), 0));
        let batch = Batch::new().put(key("a"), "late").with_id(id);
        story.call(Request::Batch(batch), sent, sent + 1, wrote(&[1], &[]));
        assert_eq!(story.is_sound(), is_sound);
    }
}

#[test]
fn a_committed_batch_has_its_event_once_and_the_end_covers_it() {
    let mut story = Story::new();
    let batch = Batch::new().append(STREAM, event(story.0.next_id()));
    let id = story.batch(batch, 10, 20, wrote(&[], &[0]));
    assert!(!story.is_sound());
    story.publish(0, id, 19).unwrap();
    assert!(story.is_sound());

    let end = Request::EndOffset { stream: STREAM.into(), partition: StreamPartition(0) };
    story.call(end, 30, 40, Response::Offset(Offset(0)));
    assert!(!story.is_sound());
    assert!(story.again(id, 50, 60, wrote(&[], &[1])).is_err());
    assert!(story.publish(1, id, 59).is_err());
}

#[test]
fn an_unknown_batch_may_commit_and_a_refused_one_may_not() {
    let (unknown, refused) = (UnknownOutcome::TimedOut, NotAttempted::Contended);
    for (answer, is_sound) in
        [(Response::Unknown(unknown), true), (Response::NotAttempted(refused), false)]
    {
        let mut story = Story::new();
        let batch = Batch::new().append(STREAM, event(story.0.next_id()));
        let id = story.batch(batch, 10, 20, answer);
        story.publish(0, id, 30).unwrap();
        assert_eq!(story.is_sound(), is_sound);
    }
}
