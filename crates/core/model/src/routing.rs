//! Maps a key, an event, a request ID or a whole request to its partition.
//!
//! Clients and servers must agree on these functions, and they can never change, because they say
//! where existing data is. See `journal/routing-keys.md`.

use bytes::Bytes;

use crate::transaction::TransactionRequest;
use crate::{
    Append, Batch, Catalog, Condition, Invalid, Key, PartitionId, Request, RequestId, StreamInfo,
    StreamPartition,
};

/// The first byte of the stored form of a key that has a routing key. It never occurs in UTF-8.
const ESCAPE: u8 = 0xff;

/// The default partitioner of Kafka's Java client. No byte of a key is special.
pub(crate) fn hash_to_partition(key: &[u8], partitions: u32) -> u32 {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & 0x7fff_ffff) % partitions
}

/// Returns the stored form of a name and its routing key, which no other such pair has. Returns
/// `None` if the name is stored as it is, which is the usual case.
///
/// Two routing keys may hash to the same partition. If only the name were stored, their keys would
/// be the same row in some clusters and different rows in others.
#[inline]
pub(crate) fn qualify(routing_key: Option<&[u8]>, name: &[u8]) -> Option<Bytes> {
    let mut stored = Vec::with_capacity(qualified_len(routing_key, name)?);
    write_qualified(routing_key, name, &mut stored);
    Some(stored.into())
}

/// The size of what [`qualify`] returns.
#[inline]
fn qualified_len(routing_key: Option<&[u8]>, name: &[u8]) -> Option<usize> {
    (routing_key.is_some() || name.first() == Some(&ESCAPE))
        .then(|| 1 + size_of::<u32>() + routing_key.map_or(0, <[u8]>::len) + name.len())
}

#[inline(never)]
fn write_qualified(routing_key: Option<&[u8]>, name: &[u8], out: &mut Vec<u8>) {
    let Some(len) = qualified_len(routing_key, name) else { return };
    out.reserve(len);
    out.push(ESCAPE);
    out.extend_from_slice(&routing_key.map_or(0, |key| key.len() as u32 + 1).to_be_bytes());
    out.extend_from_slice(routing_key.unwrap_or_default());
    out.extend_from_slice(name);
}

impl Key {
    /// The size of [`Self::qualified`].
    #[inline]
    pub fn qualified_len(&self) -> Option<usize> {
        qualified_len(self.routing_key.as_deref(), &self.bytes)
    }

    /// Appends [`Self::qualified`], if the key has that.
    #[inline]
    pub fn write_qualified(&self, out: &mut Vec<u8>) {
        if self.qualified_len().is_some() {
            write_qualified(self.routing_key.as_deref(), &self.bytes, out);
        }
    }
}

/// Splits a stored key into the key's bytes and its routing key. It is the inverse of
/// [`Key::qualified`]. Bytes that no key is stored under are returned as they are.
pub fn unqualify(stored: &[u8]) -> (&[u8], Option<&[u8]>) {
    let split = || {
        let (length, rest) = stored.strip_prefix(&[ESCAPE])?.split_first_chunk()?;
        match u32::from_be_bytes(*length).checked_sub(1) {
            None => Some((rest, None)),
            Some(length) => {
                let (routing_key, name) = rest.split_at_checked(length as usize)?;
                Some((name, Some(routing_key)))
            }
        }
    };
    split().unwrap_or((stored, None))
}

impl StreamInfo {
    pub fn partition_of_key(&self, key: &[u8]) -> StreamPartition {
        StreamPartition(hash_to_partition(key, self.partitions))
    }

    /// Returns the event's stream partition. An event with no key is hashed by its value, which
    /// spreads events well and sends a retry to the same partition.
    pub fn partition_of(&self, append: &Append) -> StreamPartition {
        let key = append.event.key.as_deref().or(append.event.value.as_deref());
        append.partition.unwrap_or_else(|| self.partition_of_key(key.unwrap_or_default()))
    }
}

impl Catalog {
    pub fn partition_of_key(&self, key: &[u8]) -> PartitionId {
        self.layout().partition_of_key(key)
    }

    /// Returns a table key's partition, from its routing key if it has one, and otherwise from its
    /// bytes.
    pub fn partition_of_row(&self, key: &Key) -> PartitionId {
        self.partition_of_key(key.routing_key.as_ref().unwrap_or(&key.bytes))
    }

    /// Returns the partition that stores a consumer group. Its leader is the group's coordinator.
    pub fn partition_of_group(&self, group: &str) -> PartitionId {
        self.partition_of_key(group.as_bytes())
    }

    /// Returns the partition that remembers the request ID. It depends only on the ID, so a second
    /// batch with the same ID always finds the first.
    pub fn partition_of_id(&self, id: &RequestId) -> Result<PartitionId, Invalid> {
        match id {
            RequestId::Generated(id) => self.existing(id.partition()),
            RequestId::Chosen { name, routing_key, .. } => {
                Ok(self.partition_of_key(routing_key.as_ref().unwrap_or(name)))
            }
        }
    }

    /// Returns the digest under which the cluster remembers the request ID. A cluster with no number of
    /// Raft groups has digests that do not say their partition.
    pub fn digest_of(&self, id: &RequestId) -> u128 {
        match self.raft_groups.and_then(|_| self.partition_of_id(id).ok()) {
            Some(partition) => crate::place_digest(id.digest(), partition),
            None => id.digest(),
        }
    }

    /// Returns the batch's home, which is the partition that decides it. That is the one that the
    /// batch names, or else that of its first event, write, read, offset commit or condition. The
    /// home holds no locks across a round trip, so it is the best place for a hot key.
    pub fn home(&self, batch: &Batch) -> Result<PartitionId, Invalid> {
        if let Some(home) = batch.home {
            return self.existing(home);
        }
        if let Some(append) = batch.events.first() {
            let stream = self.stream(&append.stream)?;
            return self.cluster_partition(stream, stream.partition_of(append));
        }
        if let Some(append) = &batch.bundle {
            return self.cluster_partition(self.stream(&append.stream)?, append.partition);
        }
        if let Some(key) = batch.writes.first().map(|write| &write.key).or(batch.reads.first()) {
            return Ok(self.partition_of_row(key));
        }
        if let Some(commit) = batch.offset_commits.first() {
            return Ok(self.partition_of_group(&commit.group));
        }
        match batch.conditions.first() {
            Some(Condition::Key { key, .. }) => Ok(self.partition_of_row(key)),
            Some(Condition::NextOffset { stream, partition, .. }) => {
                self.cluster_partition(self.stream(stream)?, *partition)
            }
            None => Err(Invalid::Malformed("the batch is empty".into())),
        }
    }

    /// Checks that each partition that the batch names exists. Routing looks only at the first.
    pub fn check_partitions(&self, batch: &Batch) -> Result<(), Invalid> {
        let check = |stream, partition| self.cluster_partition(self.stream(stream)?, partition);
        for append in &batch.events {
            append.partition.map(|it| check(&append.stream, it)).transpose()?;
        }
        for condition in &batch.conditions {
            if let Condition::NextOffset { stream, partition, .. } = condition {
                check(stream, *partition)?;
            }
        }
        for commit in &batch.offset_commits {
            commit
                .partitions
                .iter()
                .try_for_each(|it| check(&commit.stream, it.partition).map(drop))?;
        }
        batch.id.as_ref().map(|id| self.partition_of_id(id)).transpose().map(drop)
    }

    /// Returns the partition whose leader serves the request. A batch with no home, because its stream
    /// is unknown, goes to its ID's partition: it may be the retry of one that committed before a drop.
    pub fn route(&self, request: &Request) -> Result<PartitionId, Invalid> {
        match request {
            Request::Batch(batch) => (self.home(batch))
                .or_else(|unknown| self.partition_of_id(batch.id.as_ref().ok_or(unknown)?)),
            Request::Get(key) => Ok(self.partition_of_row(key)),
            Request::Inspect(id) | Request::Cancel(id) => self.partition_of_id(id),
            Request::Scan(scan) => self.existing(scan.partition),
            Request::Transaction(step) => self.route_transaction(&step.request),
            Request::Snapshot(request) => self.existing(request.group.first_partition()),
            Request::EndOffset { stream, partition } => {
                self.cluster_partition(self.stream(stream)?, *partition)
            }
        }
    }

    /// Like [`Self::route`], for a step of a Kafka transaction.
    pub fn route_transaction(&self, request: &TransactionRequest) -> Result<PartitionId, Invalid> {
        Ok(self.partition_of_key(match request {
            TransactionRequest::Batch(batch) => match batch.parts.first() {
                Some((key, _)) => &key.routing_key,
                None => return Err(Invalid::Malformed("the batch is empty".into())),
            },
            TransactionRequest::Get(key) => &key.routing_key,
            TransactionRequest::TermEpoch(routing_key) => routing_key,
            TransactionRequest::List { partition, .. } => return self.existing(*partition),
        }))
    }

    /// Returns the partition if the cluster has it.
    pub fn existing(&self, partition: PartitionId) -> Result<PartitionId, Invalid> {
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
            assert_eq!(hash_to_partition(key.as_bytes(), 512), (hash & 0x7fff_ffff) as u32 % 512);
        }
    }

    #[test]
    fn a_routing_key_places_a_key_and_a_chosen_id() {
        let catalog = Catalog::new(4096);
        let key = Key::new("accounts", "balance").routed_by("m7");
        assert_eq!(catalog.partition_of_row(&key), catalog.partition_of_key(b"m7"));
        let (name, routing_key) = ("refund".into(), Some("m7".into()));
        let id =
            RequestId::Chosen { name, routing_key, first_sent: None, keep: Default::default() };
        assert_eq!(catalog.partition_of_id(&id), Ok(catalog.partition_of_key(b"m7")));
    }

    #[test]
    fn different_keys_never_have_the_same_stored_form() {
        let plain = |bytes: Bytes| Key::new("t", bytes);
        let mut keys = vec![
            plain("abc".into()),
            plain("abc".into()).routed_by("abc"),
            plain("bc".into()).routed_by("a"),
            plain("c".into()).routed_by("ab"),
        ];
        // A caller may use as a key the very bytes under which another is stored.
        for nth in 0..8 {
            keys.extend(keys[nth].qualified().map(plain));
        }
        let stored = keys.iter().map(|key| key.qualified().unwrap_or(key.bytes.clone()));
        assert_eq!(stored.collect::<std::collections::BTreeSet<_>>().len(), keys.len());
        for key in keys {
            let stored = key.qualified().unwrap_or(key.bytes.clone());
            assert_eq!(unqualify(&stored), (&*key.bytes, key.routing_key.as_deref()));
        }
    }

    #[test]
    fn no_byte_of_a_key_is_special() {
        let connect = |id| format!(r#"{{"schema":{{"type":"int32"}},"payload":{id}}}"#);
        for key in (0..200).map(connect).chain(["balance/{m7}".into()]) {
            let kafka = murmur2::murmur2(key.as_bytes(), murmur2::KAFKA_SEED) & 0x7fff_ffff;
            assert_eq!(hash_to_partition(key.as_bytes(), 512), kafka % 512, "{key}");
        }
    }
}
