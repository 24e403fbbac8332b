//! Translates a driver's requests to the model, and the Rust client's results back.

use std::fmt::Debug;
use std::time::Duration;

use bytes::Bytes;
use kore_client::{Committed, ConsumerRecord, Error};
use kore_model::{self as model, AbortReason, Expect, FoundState, Mutation, NotAttempted};

use crate::messages::{
    Batch, Condition, Event, EventOffset, Failure, FailureKind, Header, Id, Key, Receipt, Record,
    Row, ScannedRow, Write, WriteResult,
};

impl From<Key> for model::Key {
    fn from(Key { table, key, routing_key }: Key) -> Self {
        Self { table: table.into(), bytes: key.into(), routing_key: routing_key.map(Into::into) }
    }
}

impl TryFrom<Batch> for model::Batch {
    type Error = model::Invalid;

    fn try_from(batch: Batch) -> Result<Self, model::Invalid> {
        Ok(Self {
            id: batch.id.map(TryInto::try_into).transpose()?,
            conditions: batch.conditions.into_iter().map(Into::into).collect(),
            reads: batch.reads.into_iter().map(Into::into).collect(),
            writes: batch.writes.into_iter().map(Into::into).collect(),
            events: batch.events.into_iter().map(Into::into).collect(),
            ..Self::new().with_traceparent(&batch.traceparent.unwrap_or_default())
        })
    }
}

impl TryFrom<Id> for model::RequestId {
    type Error = model::Invalid;

    fn try_from(id: Id) -> Result<Self, model::Invalid> {
        Ok(match id {
            Id::Generated { generated } => Self::Generated(generated.parse()?),
            Id::Chosen { chosen, keep_ms, first_sent_ms } => Self::Chosen {
                name: chosen.into(),
                routing_key: None,
                first_sent: first_sent_ms.map(model::Timestamp),
                keep: Duration::from_millis(keep_ms),
            },
        })
    }
}

impl From<Condition> for model::Condition {
    fn from(condition: Condition) -> Self {
        let (key, expect) = match condition {
            Condition::Absent { key } => (key, Expect::Absent),
            Condition::Present { key } => (key, Expect::Present),
            Condition::Version { key, version } => (key, Expect::Version(model::Version(version))),
            Condition::Value { key, value } => (key, Expect::Value(value.into())),
            Condition::NextOffset { stream, partition, offset } => {
                let (partition, offset) =
                    (model::StreamPartition(partition), model::Offset(offset));
                return Self::NextOffset { stream: stream.into(), partition, offset };
            }
        };
        Self::Key { key: key.into(), expect }
    }
}

impl From<Write> for model::Write {
    fn from(write: Write) -> Self {
        let (key, mutation) = match write {
            Write::Put { key, value, ttl_ms } => {
                (key, Mutation::Put { value: value.into(), ttl: ttl_ms.map(Duration::from_millis) })
            }
            Write::Delete { key } => (key, Mutation::Delete),
            Write::Add { key, delta, floor, ceiling } => {
                (key, Mutation::Add(model::Add { delta, floor, ceiling }))
            }
        };
        Self { key: key.into(), mutation }
    }
}

impl From<Event> for model::Append {
    fn from(Event { stream, partition, key, value, headers }: Event) -> Self {
        let header = |Header { name, value }| model::Header { name, value: value.map(Into::into) };
        let event = model::Event {
            key: key.map(Into::into),
            value: value.map(Into::into),
            headers: headers.into_iter().map(header).collect(),
            created: None,
        };
        Self { stream: stream.into(), partition: partition.map(model::StreamPartition), event }
    }
}

impl From<model::Row> for Row {
    fn from(row: model::Row) -> Self {
        Self { value: text(row.value), version: row.version.0 }
    }
}

impl From<model::Receipt> for Receipt {
    fn from(receipt: model::Receipt) -> Self {
        let write = |result| match result {
            model::WriteResult::Version(version) => {
                WriteResult { version: Some(version.0), sum: None }
            }
            model::WriteResult::Counter { version, value } => {
                WriteResult { version: Some(version.0), sum: Some(value) }
            }
            model::WriteResult::Added => WriteResult::default(),
        };
        let event =
            |it: model::EventOffset| EventOffset { partition: it.partition.0, offset: it.offset.0 };
        Self {
            reads: receipt.reads.into_iter().map(|row| row.map(Into::into)).collect(),
            writes: receipt.writes.into_iter().map(write).collect(),
            events: receipt.events.into_iter().map(event).collect(),
            replayed: None,
        }
    }
}

impl From<Committed> for Receipt {
    fn from(committed: Committed) -> Self {
        Self { replayed: Some(committed.is_replay), ..committed.receipt.into() }
    }
}

impl From<model::ScannedRow> for ScannedRow {
    fn from(scanned: model::ScannedRow) -> Self {
        Self { key: text(scanned.key), value: text(scanned.row.value) }
    }
}

impl From<ConsumerRecord> for Record {
    fn from(ConsumerRecord { partition, record }: ConsumerRecord) -> Self {
        let header = |it: model::Header| Header { name: it.name, value: it.value.map(text) };
        Self {
            partition: partition.0,
            offset: record.offset.0,
            time_ms: record.time.0,
            key: record.event.key.map(text),
            value: record.event.value.map(text),
            headers: record.event.headers.into_iter().map(header).collect(),
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let (kind, reason) = match &error {
            Error::Aborted(reason) => (FailureKind::Aborted, case(reason)),
            Error::NotAttempted(NotAttempted::Invalid(why)) => {
                (FailureKind::NotAttempted, case(why))
            }
            Error::NotAttempted(reason) => (FailureKind::NotAttempted, case(reason)),
            Error::Unknown(reason) => (FailureKind::Unknown, case(reason)),
            Error::Group(reason) => (FailureKind::NotAttempted, case(reason)),
            other => (FailureKind::Other, case(other)),
        };
        let mut failure =
            Self { kind, reason, message: Some(error.to_string()), ..Self::default() };
        match error {
            Error::Aborted(AbortReason::ConditionFailed { condition, found }) => {
                (failure.index, failure.found) = (Some(condition), Some(case(&found)));
                match found {
                    FoundState::Absent => {}
                    FoundState::Present { version, value } => {
                        (failure.version, failure.value) = (Some(version.0), value.map(text));
                    }
                    FoundState::NextOffset(offset) => failure.offset = Some(offset.0),
                }
            }
            Error::Aborted(AbortReason::OutOfBounds { write, current }) => {
                (failure.index, failure.current) = (Some(write), Some(current));
            }
            _ => {}
        }
        failure
    }
}

/// Returns the variant's name in snake case, which is that of its `oneof` case in `proto/`.
fn case(variant: &impl Debug) -> String {
    let mut name = String::new();
    for letter in format!("{variant:?}").chars().take_while(char::is_ascii_alphabetic) {
        if letter.is_ascii_uppercase() && !name.is_empty() {
            name.push('_');
        }
        name.push(letter.to_ascii_lowercase());
    }
    name
}

fn text(bytes: Bytes) -> String {
    String::from_utf8_lossy(&bytes).into()
}
