//! The batch: everything that one commit checks, reads, writes and publishes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Name, Offset, PartitionId, RequestId, StreamPartition, Version};

/// Commits whole or not at all. Conditions and reads see the state just before the writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Makes retries safe. Only a batch that changes nothing can do without one.
    pub id: Option<RequestId>,
    /// The partition that coordinates the batch, if the default of [`crate::Catalog::home`] is
    /// not wanted. It affects speed alone.
    pub home: Option<PartitionId>,
    pub conditions: Vec<Condition>,
    pub reads: Vec<Key>,
    /// At most one for each key.
    pub writes: Vec<Write>,
    pub events: Vec<Append>,
}

/// A key in a named table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    pub table: Name,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Key { key: Key, expect: Expect },
    NextOffset { stream: Name, partition: StreamPartition, offset: Offset },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Expect {
    Absent,
    Present,
    Version(Version),
    Value(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub key: Key,
    pub change: Change,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Change {
    /// The key lives for at least `ttl`, or for ever.
    Put {
        value: Bytes,
        ttl: Option<Duration>,
    },
    Delete,
    Add(Add),
}

/// Adds to a counter: a value that is a signed 64-bit integer in decimal. An absent key counts
/// as 0, and a present one keeps its expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Add {
    pub delta: i64,
    /// The batch is rejected if the sum would be below this.
    pub floor: Option<i64>,
    /// The batch is rejected if the sum would be above this.
    pub ceiling: Option<i64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub stream: Name,
    /// Overrides the partition that the event's key would choose.
    pub partition: Option<StreamPartition>,
    pub event: Event,
}

/// An absent key or value differs from an empty one, as in Kafka.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Event {
    pub key: Option<Bytes>,
    pub value: Option<Bytes>,
    pub headers: Vec<Header>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    pub name: String,
    pub value: Option<Bytes>,
}

impl Key {
    pub fn new(table: impl Into<Name>, bytes: impl Into<Bytes>) -> Self {
        Self { table: table.into(), bytes: bytes.into() }
    }
}

impl Add {
    pub fn unbounded(delta: i64) -> Self {
        Self { delta, floor: None, ceiling: None }
    }

    pub fn is_bounded(&self) -> bool {
        self.floor.is_some() || self.ceiling.is_some()
    }
}

impl Event {
    pub fn new(key: impl Into<Bytes>, value: impl Into<Bytes>) -> Self {
        Self { key: Some(key.into()), value: Some(value.into()), headers: Vec::new() }
    }

    /// The bytes of its key, value and headers.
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

    pub fn expect(mut self, key: Key, expect: Expect) -> Self {
        self.conditions.push(Condition::Key { key, expect });
        self
    }

    pub fn read(mut self, key: Key) -> Self {
        self.reads.push(key);
        self
    }

    pub fn write(mut self, key: Key, change: Change) -> Self {
        self.writes.push(Write { key, change });
        self
    }

    pub fn put(self, key: Key, value: impl Into<Bytes>) -> Self {
        self.write(key, Change::Put { value: value.into(), ttl: None })
    }

    pub fn put_with_ttl(self, key: Key, value: impl Into<Bytes>, ttl: Duration) -> Self {
        self.write(key, Change::Put { value: value.into(), ttl: Some(ttl) })
    }

    pub fn delete(self, key: Key) -> Self {
        self.write(key, Change::Delete)
    }

    pub fn add(self, key: Key, add: Add) -> Self {
        self.write(key, Change::Add(add))
    }

    pub fn append(mut self, stream: impl Into<Name>, event: Event) -> Self {
        self.events.push(Append { stream: stream.into(), partition: None, event });
        self
    }

    pub fn is_read_only(&self) -> bool {
        self.writes.is_empty() && self.events.is_empty()
    }
}
