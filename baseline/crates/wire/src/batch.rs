//! Batches and their parts.

use std::time::Duration;

use kore_model::{
    Add, Append, Batch, Change, Condition, Event, Expect, Header, Invalid, Key, MintedId, Offset,
    PartitionId, RequestId, StreamPartition, Version, Write,
};

use crate::field::{each, millis, required, try_each};
use crate::pb::{self, Unit, condition, key_condition, request_id, write};

impl From<Batch> for pb::Batch {
    fn from(batch: Batch) -> Self {
        Self {
            id: batch.id.map(Into::into),
            home: batch.home.map(|home| home.0),
            conditions: each(batch.conditions),
            reads: each(batch.reads),
            writes: each(batch.writes),
            events: each(batch.events),
        }
    }
}

impl TryFrom<pb::Batch> for Batch {
    type Error = Invalid;

    fn try_from(batch: pb::Batch) -> Result<Self, Invalid> {
        Ok(Self {
            id: batch.id.map(TryInto::try_into).transpose()?,
            home: batch.home.map(PartitionId),
            conditions: try_each(batch.conditions)?,
            reads: each(batch.reads),
            writes: try_each(batch.writes)?,
            events: try_each(batch.events)?,
        })
    }
}

impl From<RequestId> for pb::RequestId {
    fn from(id: RequestId) -> Self {
        let kind = match id {
            RequestId::Minted(MintedId(id)) => {
                request_id::Kind::Minted(pb::MintedId { high: (id >> 64) as u64, low: id as u64 })
            }
            RequestId::Chosen { name, keep } => {
                request_id::Kind::Chosen(pb::ChosenId { name, keep_ms: millis(keep) })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::RequestId> for RequestId {
    type Error = Invalid;

    fn try_from(id: pb::RequestId) -> Result<Self, Invalid> {
        Ok(match required(id.kind, "a request ID")? {
            request_id::Kind::Minted(pb::MintedId { high, low }) => {
                Self::Minted(MintedId(u128::from(high) << 64 | u128::from(low)))
            }
            request_id::Kind::Chosen(pb::ChosenId { name, keep_ms }) => {
                Self::Chosen { name, keep: Duration::from_millis(keep_ms) }
            }
        })
    }
}

impl From<Key> for pb::Key {
    fn from(key: Key) -> Self {
        Self { table: key.table.into(), bytes: key.bytes }
    }
}

impl From<pb::Key> for Key {
    fn from(key: pb::Key) -> Self {
        Self::new(key.table, key.bytes)
    }
}

impl From<Condition> for pb::Condition {
    fn from(condition: Condition) -> Self {
        let kind = match condition {
            Condition::Key { key, expect } => condition::Kind::Key(pb::KeyCondition {
                key: Some(key.into()),
                expect: Some(match expect {
                    Expect::Absent => key_condition::Expect::Absent(Unit {}),
                    Expect::Present => key_condition::Expect::Present(Unit {}),
                    Expect::Version(version) => key_condition::Expect::Version(version.0),
                    Expect::Value(value) => key_condition::Expect::Value(value),
                }),
            }),
            Condition::NextOffset { stream, partition, offset } => {
                condition::Kind::NextOffset(pb::NextOffsetCondition {
                    stream: stream.into(),
                    partition: partition.0,
                    offset: offset.0,
                })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::Condition> for Condition {
    type Error = Invalid;

    fn try_from(condition: pb::Condition) -> Result<Self, Invalid> {
        Ok(match required(condition.kind, "a condition")? {
            condition::Kind::Key(pb::KeyCondition { key, expect }) => Self::Key {
                key: required(key, "a condition's key")?.into(),
                expect: match required(expect, "what a condition expects")? {
                    key_condition::Expect::Absent(_) => Expect::Absent,
                    key_condition::Expect::Present(_) => Expect::Present,
                    key_condition::Expect::Version(version) => Expect::Version(Version(version)),
                    key_condition::Expect::Value(value) => Expect::Value(value),
                },
            },
            condition::Kind::NextOffset(next) => Self::NextOffset {
                stream: next.stream.into(),
                partition: StreamPartition(next.partition),
                offset: Offset(next.offset),
            },
        })
    }
}

impl From<Write> for pb::Write {
    fn from(write: Write) -> Self {
        let change = match write.change {
            Change::Put { value, ttl } => {
                write::Change::Put(pb::Put { value, ttl_ms: ttl.map(millis) })
            }
            Change::Delete => write::Change::Delete(Unit {}),
            Change::Add(Add { delta, floor, ceiling }) => {
                write::Change::Add(pb::Add { delta, floor, ceiling })
            }
        };
        Self { key: Some(write.key.into()), change: Some(change) }
    }
}

impl TryFrom<pb::Write> for Write {
    type Error = Invalid;

    fn try_from(write: pb::Write) -> Result<Self, Invalid> {
        let change = match required(write.change, "a write's change")? {
            write::Change::Put(pb::Put { value, ttl_ms }) => {
                Change::Put { value, ttl: ttl_ms.map(Duration::from_millis) }
            }
            write::Change::Delete(_) => Change::Delete,
            write::Change::Add(pb::Add { delta, floor, ceiling }) => {
                Change::Add(Add { delta, floor, ceiling })
            }
        };
        Ok(Self { key: required(write.key, "a write's key")?.into(), change })
    }
}

impl From<Append> for pb::Append {
    fn from(append: Append) -> Self {
        Self {
            stream: append.stream.into(),
            partition: append.partition.map(|partition| partition.0),
            event: Some(append.event.into()),
        }
    }
}

impl TryFrom<pb::Append> for Append {
    type Error = Invalid;

    fn try_from(append: pb::Append) -> Result<Self, Invalid> {
        Ok(Self {
            stream: append.stream.into(),
            partition: append.partition.map(StreamPartition),
            event: required(append.event, "an append's event")?.into(),
        })
    }
}

impl From<Event> for pb::Event {
    fn from(Event { key, value, headers }: Event) -> Self {
        let header = |Header { name, value }| pb::Header { name, value };
        Self { key, value, headers: headers.into_iter().map(header).collect() }
    }
}

impl From<pb::Event> for Event {
    fn from(pb::Event { key, value, headers }: pb::Event) -> Self {
        let header = |pb::Header { name, value }| Header { name, value };
        Self { key, value, headers: headers.into_iter().map(header).collect() }
    }
}
