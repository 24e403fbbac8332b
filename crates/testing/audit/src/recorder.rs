//! Turns operations into calls of the public client, and writes down each call and its answer.

use std::time::Duration;

use kore_client::{
    AbortReason, Add, Append, Batch, Client, Error, Event, Expect, FinalOutcome, FoundState,
    Inspection, Key, Outcome, Record, Row, StreamPartition, UnknownOutcome, Version, WriteResult,
};
use parking_lot::Mutex;

use crate::history::{
    Answer, Call, Cell, Edit, History, Op, Published, Seen, Verb, Written, bounds, now,
};

pub const TABLE: &str = "audit";
pub const STREAM: &str = "audit-events";
pub const CHANGES: &str = "audit-changes";

#[derive(Default)]
pub struct Recorder(pub Mutex<History>);

impl Recorder {
    /// Records an operation before any copy of it is sent.
    pub fn declare(&self, op: Op) -> (usize, Batch) {
        let number = {
            let mut history = self.0.lock();
            history.ops.push(op.clone());
            history.ops.len() - 1
        };
        (number, batch(number, &op))
    }

    pub async fn get(&self, client: &Client, cell: Cell) -> Option<Option<Seen>> {
        let (number, _) = self.declare(Op { reads: vec![cell], ..Op::default() });
        let start = now();
        let row = client.get(key(cell)).await.ok().map(|row| row.as_ref().map(seen));
        let answer = row.map_or(Answer::Unknown, Answer::read);
        let call = Call { verb: Verb::Get, start, end: now(), answer, is_replay: false };
        self.0.lock().ops[number].calls.push(call);
        row
    }

    pub async fn send(&self, client: &Client, number: usize, batch: &Batch, verb: Verb) -> Answer {
        let id = || batch.id.clone().expect("the workload gives an ID to each batch that writes");
        let start = now();
        let (answer, is_replay) = match verb {
            Verb::Get | Verb::Remote | Verb::Forwarded | Verb::FastGet => unreachable!("{verb:?}"),
            Verb::Commit | Verb::Reuse => {
                let report = client.commit_with_report(batch.clone()).await;
                let answer = match report.outcome {
                    Outcome::Committed(receipt) => answer(Ok(receipt)),
                    Outcome::Aborted(reason) => answer(Err(reason)),
                    Outcome::NotAttempted(_) => Answer::Refused,
                    Outcome::Unknown(UnknownOutcome::TooOld) => Answer::TooOld,
                    Outcome::Unknown(_) => Answer::Unknown,
                };
                (answer, report.is_replay)
            }
            Verb::Inspect => match client.inspect(id()).await {
                Ok(Inspection::Committed(receipt)) => (answer(Ok(receipt)), true),
                Ok(Inspection::Aborted(reason)) => (answer(Err(reason)), true),
                Ok(Inspection::NoOutcome) => (Answer::NoOutcome, true),
                Ok(Inspection::Forgotten) => (Answer::TooOld, true),
                Err(_) => (Answer::Unknown, true),
            },
            Verb::Cancel => match client.cancel(id()).await {
                Ok(outcome) => (answer(outcome), true),
                Err(Error::Unknown(UnknownOutcome::TooOld)) => (Answer::TooOld, true),
                Err(_) => (Answer::Unknown, true),
            },
        };
        let call = Call { verb, start, end: now(), answer: answer.clone(), is_replay };
        self.0.lock().ops[number].calls.push(call);
        answer
    }
}

fn batch(number: usize, op: &Op) -> Batch {
    let mut batch = Batch::new();
    for &(cell, version) in &op.expects {
        let expect = version.map_or(Expect::Absent, |it| Expect::Version(Version(it)));
        batch = batch.expect(key(cell), expect);
    }
    batch.reads = op.reads.iter().copied().map(key).collect();
    let bounded = |delta| Add {
        delta,
        floor: Some(*bounds(delta).start()),
        ceiling: Some(*bounds(delta).end()),
    };
    for &(cell, edit) in &op.writes {
        let (key, value) = (key(cell), payload(number as i64));
        batch = match edit {
            Edit::Put => batch.put(key, value),
            Edit::PutFor(ttl) => batch.put_with_ttl(key, value, Duration::from_micros(ttl)),
            Edit::Delete => batch.delete(key),
            Edit::Add(delta) => batch.add(key, Add::unbounded(delta)),
            Edit::Bounded(delta) => batch.add(key, bounded(delta)),
            Edit::Escrow(delta) => batch.escrow(key, bounded(delta)),
        };
    }
    for (index, &partition) in op.events.iter().enumerate() {
        let event = Event::new(index.to_string(), payload(number as i64));
        let partition = Some(StreamPartition(partition));
        batch.events.push(Append { stream: STREAM.into(), partition, event });
    }
    batch
}

pub fn answer(outcome: FinalOutcome) -> Answer {
    let written = |result: &WriteResult| match *result {
        WriteResult::Version(version) => Written { version: Some(version.0), sum: None },
        WriteResult::Counter { version, value } => {
            Written { version: Some(version.0), sum: Some(value) }
        }
        WriteResult::Added => Written { version: None, sum: None },
    };
    match outcome {
        Ok(receipt) => Answer::Committed {
            reads: receipt.reads.iter().map(|row| row.as_ref().map(seen)).collect(),
            writes: receipt.writes.iter().map(written).collect(),
            offsets: receipt.events.iter().map(|it| (it.partition.0, it.offset.0)).collect(),
        },
        Err(AbortReason::ConditionFailed { condition, found: FoundState::Absent }) => {
            Answer::ConditionFailed { condition: condition as usize, found: None }
        }
        Err(AbortReason::ConditionFailed {
            condition,
            found: FoundState::Present { version, .. },
        }) => Answer::ConditionFailed { condition: condition as usize, found: Some(version.0) },
        Err(AbortReason::OutOfBounds { write, .. }) => {
            Answer::OutOfBounds { write: write as usize }
        }
        Err(AbortReason::Cancelled) => Answer::Cancelled,
        Err(other) => Answer::Inexplicable(other.to_string()),
    }
}

pub fn key(cell: Cell) -> Key {
    let name = match cell {
        Cell::Register(n) => format!("register/{n}"),
        Cell::Claim(n) => format!("claim/{n}"),
        Cell::Timer(n) => format!("timer/{n}"),
        Cell::Account(n) => format!("account/{n}"),
        Cell::Total(n) => format!("total/{n}"),
    };
    Key::new(TABLE, name)
}

pub fn cell(key: &[u8]) -> Option<Cell> {
    let (kind, n) = str::from_utf8(key).ok()?.split_once('/')?;
    let kind = match kind {
        "register" => Cell::Register,
        "claim" => Cell::Claim,
        "timer" => Cell::Timer,
        "account" => Cell::Account,
        "total" => Cell::Total,
        _ => return None,
    };
    n.parse().ok().map(kind)
}

/// Bytes that only this operation sends. A few are too large for a remote coordinator.
fn payload(number: i64) -> String {
    format!("{number} ").repeat(if number % 1000 == 7 { 3000 } else { 8 })
}

/// A counter's sum or a payload's operation, or -1 if the bytes are damaged.
pub fn value(bytes: &[u8]) -> i64 {
    let text = String::from_utf8_lossy(bytes);
    match text.split_once(' ') {
        None => text.parse().unwrap_or(-1),
        Some((first, _)) => first.parse().ok().filter(|it| payload(*it) == text).unwrap_or(-1),
    }
}

pub fn seen(row: &Row) -> Seen {
    Seen { version: row.version.0, value: value(&row.value) }
}

pub fn published(record: &Record) -> Published {
    let field = |bytes: &Option<_>| bytes.as_deref().map_or(-1, value);
    let (op, index) = (field(&record.event.value), field(&record.event.key) as usize);
    Published { offset: record.offset.0, time_ms: record.time.0, op, index }
}
