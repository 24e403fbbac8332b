//! The batch, which is Kore's transaction: one request that checks, reads, writes and publishes.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Name, Offset, OffsetCommit, PartitionId, RequestId, StreamPartition, Timestamp, Version,
};

/// An atomic write across any tables, streams and partitions. Its conditions and reads see the
/// state just before its own writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Makes retries safe. Only a read-only batch can run without one.
    pub id: Option<RequestId>,
    /// The partition that decides the batch, in place of the default of [`crate::Catalog::home`].
    /// The choice affects only speed.
    pub home: Option<PartitionId>,
    /// The batch is aborted unless all of these hold.
    pub conditions: Vec<Condition>,
    pub reads: Vec<Key>,
    /// At most one write for each key.
    pub writes: Vec<Write>,
    pub events: Vec<Append>,
    /// Consumer-group offsets that commit together with the rest of the batch.
    pub offset_commits: Vec<OffsetCommit>,
    /// See [`Self::with_traceparent`].
    pub traceparent: Option<Box<str>>,
    /// A program has built some of `offset_commits` itself, so the node checks them against their partitions' ends.
    #[doc(hidden)]
    #[serde(skip)]
    pub checks_offsets: bool,
    /// Takes the place of `events`, in a batch that a node runs for a Kafka producer. It has no form on
    /// the wire.
    #[doc(hidden)]
    #[serde(skip)]
    pub bundle: Option<Box<crate::BundleAppend>>,
}

/// A key in a named table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub table: Name,
    pub bytes: Bytes,
    /// If set, it is hashed in place of `bytes` to choose the partition. It is part of the key's
    /// identity: the same bytes with another routing key, or with none, name another row.
    pub routing_key: Option<Bytes>,
}

/// Something that must be true for a batch to commit: that a key is in some state, or that a stream
/// partition's next event would get some offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Key { key: Key, expect: Expect },
    NextOffset { stream: Name, partition: StreamPartition, offset: Offset },
}

/// The state that a condition expects of a key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expect {
    Absent,
    Present,
    Version(Version),
    Value(Bytes),
}

/// A change to one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub key: Key,
    pub mutation: Mutation,
}

/// What a [`Write`] does to its key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mutation {
    /// Sets the value. The key lives for at least `ttl`, or never expires if there is none.
    Put {
        value: Bytes,
        ttl: Option<Duration>,
    },
    Delete,
    Add(Add),
    /// A bounded add that runs concurrently with other adds, and so returns no sum.
    Escrow(Add),
}

/// Adds to a counter, which is a value that holds a signed 64-bit integer as decimal text. An
/// absent key counts as 0, and an existing key keeps its expiry time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Add {
    pub delta: i64,
    /// The batch is aborted if the sum would be below this.
    pub floor: Option<i64>,
    /// The batch is aborted if the sum would be above this.
    pub ceiling: Option<i64>,
}

/// Appends one event to a stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub stream: Name,
    /// Overrides the partition that the event's key would choose.
    pub partition: Option<StreamPartition>,
    pub event: Event,
}

/// An event, which Kafka calls a record. As in Kafka, an absent key or value differs from an empty
/// one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    pub key: Option<Bytes>,
    pub value: Option<Bytes>,
    pub headers: Vec<Header>,
    /// When the event was created, by its producer's clock. This is Kafka's timestamp. `None`
    /// stands for the time of the commit, and a consumer sees `None` whenever the two are equal.
    pub created: Option<Timestamp>,
}

/// A name and a value attached to an event. Names may repeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    pub name: String,
    pub value: Option<Bytes>,
}

impl Key {
    pub fn new(table: impl Into<Name>, bytes: impl Into<Bytes>) -> Self {
        Self { table: table.into(), bytes: bytes.into(), routing_key: None }
    }

    /// Gives the key a routing key, which puts it on the partition that `routing_key` hashes to.
    pub fn routed_by(self, routing_key: impl Into<Bytes>) -> Self {
        Self { routing_key: Some(routing_key.into()), ..self }
    }

    /// Returns the bytes under which the key's row is stored, or `None` if they are just
    /// [`Self::bytes`].
    #[inline]
    pub fn qualified(&self) -> Option<Bytes> {
        crate::routing::qualify(self.routing_key.as_deref(), &self.bytes)
    }
}

impl Mutation {
    pub fn add(add: Add, is_escrow: bool) -> Self {
        if is_escrow { Self::Escrow(add) } else { Self::Add(add) }
    }
}

impl Add {
    pub fn unbounded(delta: i64) -> Self {
        Self { delta, floor: None, ceiling: None }
    }

    /// The sums that it allows.
    pub fn bounds(&self) -> RangeInclusive<i64> {
        self.floor.unwrap_or(i64::MIN)..=self.ceiling.unwrap_or(i64::MAX)
    }

    pub fn is_bounded(&self) -> bool {
        self.floor.is_some() || self.ceiling.is_some()
    }
}

impl Event {
    pub fn new(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { key: Some(key.into()), value: Some(value.into()), ..Self::default() }
    }

    /// Returns the size in bytes of the key, the value and the headers.
    pub fn size(&self) -> usize {
        let len = |bytes: &Option<Bytes>| bytes.as_ref().map_or(0, Bytes::len);
        let headers = self.headers.iter().map(|header| header.name.len() + len(&header.value));
        len(&self.key) + len(&self.value) + headers.sum::<usize>()
    }
}

impl Batch {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn with_id(mut self, id: RequestId) -> Self {
        self.id = Some(id);
        self
    }

    /// Its ID's time to keep, if that ID is [undated](RequestId::undated).
    pub fn undated_keep(&self) -> Option<Duration> {
        let Some(RequestId::Chosen { first_sent: None, keep, .. }) = self.id else { return None };
        Some(keep)
    }

    /// Whether it is the batch that a node runs for a Kafka producer.
    pub fn is_of_producer(&self) -> bool {
        matches!(&self.writes[..], [row] if row.key.table == crate::PRODUCERS)
    }

    pub fn expect(mut self, key: Key, expect: Expect) -> Self {
        self.conditions.push(Condition::Key { key, expect });
        self
    }

    pub fn read(mut self, key: Key) -> Self {
        self.reads.push(key);
        self
    }

    pub fn write(mut self, key: Key, mutation: Mutation) -> Self {
        self.writes.push(Write { key, mutation });
        self
    }

    pub fn put(self, key: Key, value: impl Into<Bytes>) -> Self {
        self.write(key, Mutation::Put { value: value.into(), ttl: None })
    }

    pub fn put_with_ttl(self, key: Key, value: impl Into<Bytes>, ttl: Duration) -> Self {
        self.write(key, Mutation::Put { value: value.into(), ttl: Some(ttl) })
    }

    pub fn delete(self, key: Key) -> Self {
        self.write(key, Mutation::Delete)
    }

    pub fn add(self, key: Key, add: Add) -> Self {
        self.write(key, Mutation::Add(add))
    }

    /// Adds to a counter within bounds, without waiting for other adds and without learning the sum.
    pub fn escrow(self, key: Key, add: Add) -> Self {
        self.write(key, Mutation::Escrow(add))
    }

    pub fn append(mut self, stream: impl Into<Name>, event: Event) -> Self {
        self.events.push(Append { stream: stream.into(), partition: None, event });
        self
    }

    /// Adds a consumer group's offsets to the batch.
    pub fn commit_offsets(mut self, commit: OffsetCommit) -> Self {
        self.offset_commits.push(commit);
        self
    }

    /// Returns the keys of the conditions, reads and writes. A key may appear more than once.
    #[inline]
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        let checked = self.conditions.iter().filter_map(|condition| match condition {
            Condition::Key { key, .. } => Some(key),
            Condition::NextOffset { .. } => None,
        });
        checked.chain(&self.reads).chain(self.writes.iter().map(|write| &write.key))
    }

    /// Counts the conditions, reads, writes, events and committed offsets.
    #[inline]
    pub fn parts(&self) -> usize {
        let offsets: usize = self.offset_commits.iter().map(|it| it.partitions.len()).sum();
        self.conditions.len()
            + self.reads.len()
            + self.writes.len()
            + self.events.len()
            + offsets
            + usize::from(self.bundle.is_some())
    }

    /// Counts the headers of all events.
    pub fn headers(&self) -> usize {
        self.events.iter().map(|append| append.event.headers.len()).sum()
    }

    pub fn is_read_only(&self) -> bool {
        self.writes.is_empty()
            && self.events.is_empty()
            && self.bundle.is_none()
            && self.offset_commits.is_empty()
    }
}
