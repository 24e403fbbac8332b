//! Which partition a key, an event, a request ID or a whole request belongs to.
//!
//! Clients and servers must agree on all of this for ever: it says where data already is.

use crate::{
    Append, Batch, Catalog, Condition, Invalid, PartitionId, Request, RequestId, Stream,
    StreamPartition,
};

/// Kafka's default partitioner, applied to the key's `{tag}` if it has one.
fn spread(key: &[u8], partitions: u32) -> u32 {
    (murmur2::murmur2(tag(key).unwrap_or(key), murmur2::KAFKA_SEED) & 0x7fff_ffff) % partitions
}

/// What lies between the first `{` and the next `}`, unless that is nothing.
fn tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..rest.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}

impl Stream {
    pub fn partition_of_key(&self, key: &[u8]) -> StreamPartition {
        StreamPartition(spread(key, self.partitions))
    }

    /// An event with no key goes by its value: that spreads well, and a retry goes the same way.
    pub fn partition_of(&self, append: &Append) -> StreamPartition {
        let key = append.event.key.as_deref().or(append.event.value.as_deref());
        append.partition.unwrap_or_else(|| self.partition_of_key(key.unwrap_or_default()))
    }
}

impl Catalog {
    pub fn partition_of_key(&self, key: &[u8]) -> PartitionId {
        PartitionId(spread(key, self.partitions))
    }

    /// Where the request ID is remembered. It depends on nothing but the ID, so that a second
    /// batch under the same ID meets the first.
    pub fn partition_of_id(&self, id: &RequestId) -> Result<PartitionId, Invalid> {
        match id {
            RequestId::Minted(id) => self.existing(id.partition()),
            RequestId::Chosen { name, .. } => Ok(self.partition_of_key(name)),
        }
    }

    /// The partition that coordinates the batch: the one it names, else that of its first
    /// event, write, read or condition. Home's share takes no locks, so it suits the hot key.
    pub fn home(&self, batch: &Batch) -> Result<PartitionId, Invalid> {
        if let Some(home) = batch.home {
            return self.existing(home);
        }
        if let Some(append) = batch.events.first() {
            let stream = self.stream(&append.stream)?;
            return self.locate(stream, stream.partition_of(append));
        }
        if let Some(key) = batch.writes.first().map(|write| &write.key).or(batch.reads.first()) {
            return Ok(self.partition_of_key(&key.bytes));
        }
        match batch.conditions.first() {
            Some(Condition::Key { key, .. }) => Ok(self.partition_of_key(&key.bytes)),
            Some(Condition::NextOffset { stream, partition, .. }) => {
                self.locate(self.stream(stream)?, *partition)
            }
            None => Err(Invalid::Malformed("the batch is empty".into())),
        }
    }

    /// The partition whose leader answers the request.
    pub fn route(&self, request: &Request) -> Result<PartitionId, Invalid> {
        match request {
            Request::Batch(batch) => self.home(batch),
            Request::Get(key) => Ok(self.partition_of_key(&key.bytes)),
            Request::EndOffset { stream, partition } => {
                self.locate(self.stream(stream)?, *partition)
            }
        }
    }

    fn existing(&self, partition: PartitionId) -> Result<PartitionId, Invalid> {
        if partition.0 < self.partitions {
            return Ok(partition);
        }
        Err(Invalid::UnknownPartition { partition: partition.0, count: self.partitions })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_hash_as_in_kafka() {
        for (key, hash) in
            [("21", -973_932_308_i32), ("foobar", -790_332_482), ("abc", 479_470_107)]
        {
            assert_eq!(spread(key.as_bytes(), 512), (hash & 0x7fff_ffff) as u32 % 512);
        }
    }

    #[test]
    fn a_tag_routes_for_its_key() {
        assert_eq!(spread(b"balance/{m7}/eur", 4096), spread(b"m7", 4096));
        assert_eq!(tag(b"a{}b{c}"), None);
        assert_eq!(tag(b"a}b{c"), None);
    }
}
