//! Translates batches and their parts.

use std::time::Duration;

use kore_model::{
    Add, Append, Batch, Condition, Event, Expect, GeneratedId, Generation, Header, Invalid, Key,
    Mutation, Offset, OffsetCommit, PartitionCommit, PartitionId, RequestId, StreamPartition,
    Timestamp, Version, Write,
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
            offset_commits: each(batch.offset_commits),
            traceparent: batch.traceparent.unwrap_or_default().into(),
            checks_offsets: batch.checks_offsets,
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
            offset_commits: each(batch.offset_commits),
            traceparent: None,
            checks_offsets: batch.checks_offsets,
            bundle: None,
        }
        .with_traceparent(&batch.traceparent))
    }
}

impl From<RequestId> for pb::RequestId {
    fn from(id: RequestId) -> Self {
        let kind = match id {
            RequestId::Generated(GeneratedId(id)) => request_id::Kind::Generated(pb::GeneratedId {
                high: (id >> 64) as u64,
                low: id as u64,
            }),
            RequestId::Chosen { name, routing_key, first_sent, keep } => {
                request_id::Kind::Chosen(pb::ChosenId {
                    name,
                    routing_key,
                    keep_ms: millis(keep),
                    first_sent_ms: first_sent.map(|it| it.0),
                    undated: first_sent.is_none(),
                })
            }
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<pb::RequestId> for RequestId {
    type Error = Invalid;

    fn try_from(id: pb::RequestId) -> Result<Self, Invalid> {
        Ok(match required(id.kind, "a request ID")? {
            request_id::Kind::Generated(pb::GeneratedId { high, low }) => {
                Self::Generated(GeneratedId(u128::from(high) << 64 | u128::from(low)))
            }
            request_id::Kind::Chosen(id) if id.first_sent_ms.is_some() == id.undated => {
                return Err(Invalid::Malformed(
                    "a chosen ID needs `first_sent_ms`, the time of its batch's first send, which every \
                     retry repeats. Or set `undated` in its place: a retry after `keep_ms` is then \
                     applied again"
                        .into(),
                ));
            }
            request_id::Kind::Chosen(id) => Self::Chosen {
                name: id.name,
                routing_key: id.routing_key,
                first_sent: id.first_sent_ms.map(Timestamp),
                keep: Duration::from_millis(id.keep_ms),
            },
        })
    }
}

impl From<Key> for pb::Key {
    fn from(key: Key) -> Self {
        Self { table: key.table.into(), bytes: key.bytes, routing_key: key.routing_key }
    }
}

impl From<pb::Key> for Key {
    fn from(key: pb::Key) -> Self {
        Self { table: key.table.into(), bytes: key.bytes, routing_key: key.routing_key }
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
        let change = match write.mutation {
            Mutation::Put { value, ttl } => {
                write::Mutation::Put(pb::Put { value, ttl_ms: ttl.map(millis) })
            }
            Mutation::Delete => write::Mutation::Delete(Unit {}),
            Mutation::Add(Add { delta, floor, ceiling }) => {
                write::Mutation::Add(pb::Add { delta, floor, ceiling, escrow: false })
            }
            Mutation::Escrow(Add { delta, floor, ceiling }) => {
                write::Mutation::Add(pb::Add { delta, floor, ceiling, escrow: true })
            }
        };
        Self { key: Some(write.key.into()), mutation: Some(change) }
    }
}

impl TryFrom<pb::Write> for Write {
    type Error = Invalid;

    fn try_from(write: pb::Write) -> Result<Self, Invalid> {
        let change = match required(write.mutation, "a write's change")? {
            write::Mutation::Put(pb::Put { value, ttl_ms }) => {
                Mutation::Put { value, ttl: ttl_ms.map(Duration::from_millis) }
            }
            write::Mutation::Delete(_) => Mutation::Delete,
            write::Mutation::Add(pb::Add { delta, floor, ceiling, escrow }) => {
                Mutation::add(Add { delta, floor, ceiling }, escrow)
            }
        };
        Ok(Self { key: required(write.key, "a write's key")?.into(), mutation: change })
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
    fn from(Event { key, value, headers, created }: Event) -> Self {
        let header = |Header { name, value }| pb::Header { name, value };
        let created_ms = created.map(|time| time.0);
        Self { key, value, headers: headers.into_iter().map(header).collect(), created_ms }
    }
}

impl From<pb::Event> for Event {
    fn from(pb::Event { key, value, headers, created_ms }: pb::Event) -> Self {
        let header = |pb::Header { name, value }| Header { name, value };
        let created = created_ms.map(Timestamp);
        Self { key, value, headers: headers.into_iter().map(header).collect(), created }
    }
}

impl From<OffsetCommit> for pb::OffsetCommit {
    fn from(OffsetCommit { group, member, stream, partitions }: OffsetCommit) -> Self {
        let (group, member, stream) = (group.into(), member.into(), stream.into());
        Self { group, member, stream, partitions: each(partitions) }
    }
}

impl From<pb::OffsetCommit> for OffsetCommit {
    fn from(
        pb::OffsetCommit { group, member, stream, partitions: advances }: pb::OffsetCommit,
    ) -> Self {
        let (group, member, stream) = (group.into(), member.into(), stream.into());
        Self { group, member, stream, partitions: each(advances) }
    }
}

impl From<PartitionCommit> for pb::PartitionCommit {
    fn from(PartitionCommit { partition, generation, expected, offset }: PartitionCommit) -> Self {
        let expected = expected.map(|expected| expected.0);
        Self { partition: partition.0, generation: generation.0, expected, offset: offset.0 }
    }
}

impl From<pb::PartitionCommit> for PartitionCommit {
    fn from(
        pb::PartitionCommit { partition, generation, expected: from, offset: to }: pb::PartitionCommit,
    ) -> Self {
        let (partition, generation) = (StreamPartition(partition), Generation(generation));
        Self { partition, generation, expected: from.map(Offset), offset: Offset(to) }
    }
}
