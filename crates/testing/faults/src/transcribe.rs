//! Translates Kore's requests and responses to the checker's types.

use kore_check::record::{self, Answer, Log, Seat, Text};
use kore_model::{
    AbortReason, Batch, Catalog, Condition, Expect, FoundState, Invalid, Key, Mutation, Name,
    NotAttempted, Receipt, Request, RequestId, Response, Row, StreamPartition, UnknownOutcome,
    WriteResult,
};
use smol_str::{ToSmolStr, format_smolstr};

use crate::payload::{event_label, label};
use crate::recorder::micros;

pub fn request(request: &Request, catalog: &Catalog) -> record::Request {
    match request {
        Request::Batch(sent) => record::Request::Batch(batch(sent, catalog).into()),
        Request::Get(wanted) => record::Request::Get(key(wanted)),
        Request::EndOffset { stream, partition } => record::Request::End(log(stream, *partition)),
        Request::Inspect(_)
        | Request::Cancel(_)
        | Request::Scan(_)
        | Request::Snapshot(_)
        | Request::Transaction(_) => {
            unreachable!("the history has no such calls")
        }
    }
}

pub fn answer(response: &Response) -> Answer {
    match response {
        Response::Final(Ok(given)) | Response::Replayed(Ok(given)) => {
            Answer::Committed(receipt(given).into())
        }
        Response::Final(Err(given)) | Response::Replayed(Err(given)) => {
            Answer::Aborted(abort_reason(given))
        }
        Response::Row(found) => Answer::Row(found.as_ref().map(row)),
        Response::Offset(end) => Answer::End(end.0),
        Response::NotAttempted(NotAttempted::Invalid(Invalid::IdReused)) => Answer::IdReused,
        Response::NotAttempted(refusal) => Answer::Refused(refusal.to_smolstr()),
        Response::Unknown(UnknownOutcome::TooOld) => Answer::TooOld,
        Response::Unknown(_) => Answer::Unknown,
        Response::Changed { .. } => Answer::Aborted(record::AbortReason::Other("changed".into())),
        Response::Unconfirmed(_)
        | Response::Term(_)
        | Response::Cut(_)
        | Response::Snapshot(_)
        | Response::NoOutcome
        | Response::Scanned(_) => Answer::Aborted(record::AbortReason::Other("unconfirmed".into())),
    }
}

pub fn log(stream: &Name, partition: StreamPartition) -> Log {
    Log(stream.clone(), partition.0)
}

pub fn seat(group: &Name, stream: &Name, partition: StreamPartition) -> Seat {
    Seat(group.clone(), log(stream, partition))
}

fn key(key: &Key) -> Text {
    let (table, bytes) = (&key.table, key.bytes.escape_ascii());
    match &key.routing_key {
        Some(routing_key) => format_smolstr!("{table}:{bytes}@{}", routing_key.escape_ascii()),
        None => format_smolstr!("{table}:{bytes}"),
    }
}

pub fn batch(batch: &Batch, catalog: &Catalog) -> record::Batch {
    let mut partitions: Vec<u32> =
        batch.writes.iter().map(|write| catalog.partition_of_row(&write.key).0).collect();
    let mut events = Vec::new();
    for append in &batch.events {
        let stream = &catalog.streams[&append.stream];
        let partition = stream.partition_of(append);
        partitions
            .extend(catalog.cluster_partition(stream, partition).map(|partition| partition.0));
        events.push((log(&append.stream, partition), event_label(&append.event)));
    }
    record::Batch {
        id: batch.id.as_ref().map(ToSmolStr::to_smolstr),
        generated: match batch.id {
            Some(RequestId::Generated(id)) => Some(id.created().0 * 1000),
            _ => None,
        },
        partitions,
        conditions: batch.conditions.iter().map(condition).collect(),
        reads: batch.reads.iter().map(key).collect(),
        writes: batch
            .writes
            .iter()
            .map(|write| (key(&write.key), change(&write.mutation)))
            .collect(),
        events,
        ..record::Batch::default()
    }
}

fn condition(condition: &Condition) -> record::Condition {
    use record::Condition::{Absent, NextOffset, Present, Value, Version};
    match condition {
        Condition::Key { key: of, expect } => match expect {
            Expect::Absent => Absent(key(of)),
            Expect::Present => Present(key(of)),
            Expect::Version(version) => Version(key(of), version.0),
            Expect::Value(value) => Value(key(of), label(value)),
        },
        Condition::NextOffset { stream, partition, offset } => {
            NextOffset(log(stream, *partition), offset.0)
        }
    }
}

fn change(change: &Mutation) -> record::Change {
    match change {
        Mutation::Put { value, ttl } => {
            record::Change::Put { value: label(value), ttl: ttl.map(micros) }
        }
        Mutation::Delete => record::Change::Delete,
        Mutation::Add(add) | Mutation::Escrow(add) => {
            let escrow = matches!(change, Mutation::Escrow(_));
            record::Change::Add { delta: add.delta, floor: add.floor, ceiling: add.ceiling, escrow }
        }
    }
}

fn row(row: &Row) -> record::Row {
    record::Row { value: label(&row.value), version: row.version.0 }
}

fn receipt(receipt: &Receipt) -> record::Receipt {
    let written = |written: &WriteResult| match *written {
        WriteResult::Version(version) => record::Written { version: Some(version.0), sum: None },
        WriteResult::Counter { version, value } => {
            record::Written { version: Some(version.0), sum: Some(value) }
        }
        WriteResult::Added => record::Written::default(),
    };
    record::Receipt {
        reads: receipt.reads.iter().map(|found| found.as_ref().map(row)).collect(),
        writes: receipt.writes.iter().map(written).collect(),
        events: receipt.events.iter().map(|placed| (placed.partition.0, placed.offset.0)).collect(),
    }
}

fn abort_reason(abort_reason: &AbortReason) -> record::AbortReason {
    use record::AbortReason::{Absent, Fenced, NextOffset, Other, OutOfBounds, Present};
    match *abort_reason {
        AbortReason::ConditionFailed { condition, ref found } => {
            let condition = condition as usize;
            match found {
                FoundState::Absent => Absent { condition },
                FoundState::Present { version, value } => {
                    Present { condition, version: version.0, value: value.as_deref().map(label) }
                }
                FoundState::NextOffset(offset) => NextOffset { condition, offset: offset.0 },
            }
        }
        AbortReason::OutOfBounds { write, current } => {
            OutOfBounds { write: write as usize, current }
        }
        AbortReason::Fenced { .. } | AbortReason::OffsetMoved { .. } => Fenced,
        _ => Other(abort_reason.to_smolstr()),
    }
}
