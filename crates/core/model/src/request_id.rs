//! Request IDs, which ensure that a batch is applied at most once, however often it is sent.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Invalid, PartitionId, Timestamp};

/// Identifies a batch across its retries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestId {
    /// An ID that a client library or a node generated. Once it is older than the cluster's ID
    /// window, it is never run again.
    Generated(GeneratedId),
    /// An ID that the application chose. Its partition remembers it until `first_sent + keep`, and
    /// never runs it after that.
    Chosen {
        name: Bytes,
        /// If set, it is hashed in place of `name` to choose the partition that remembers the ID.
        /// It is part of the ID: the same name with another routing key, or with none, is another
        /// ID.
        routing_key: Option<Bytes>,
        /// When the batch was first sent. Every retry must give the same time. Without one the ID is
        /// [undated](Self::undated).
        first_sent: Option<Timestamp>,
        keep: Duration,
    },
}

/// A generated request ID. From the most significant bit, it has a zero bit, 47 bits of creation
/// time, 16 bits of partition and 64 random bits.
///
/// The partition is the one that remembers the ID. The batch's home is the cheapest choice, because
/// it takes part in the batch anyway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GeneratedId(pub u128);

/// This bit is set in the digest of every chosen ID, so that none can equal a generated ID.
const CHOSEN_BIT: u128 = 1 << 127;

/// Where a generated ID has its partition, and so does a [placed](place_digest) digest.
const PARTITION_BITS: u128 = 0xffff << 64;

/// Writes a request ID's partition into its digest, so that a restore can move the ID to another Raft
/// group. A generated ID's digest stays as it is.
pub fn place_digest(digest: u128, partition: PartitionId) -> u128 {
    digest & !PARTITION_BITS | u128::from(partition.0) << 64 & PARTITION_BITS
}

impl GeneratedId {
    pub fn new(created: Timestamp, partition: PartitionId, random: u64) -> Self {
        let partition = u128::from(partition.0 & 0xffff);
        Self((u128::from(created.0) << 80 | partition << 64 | u128::from(random)) & !CHOSEN_BIT)
    }

    pub fn created(self) -> Timestamp {
        Timestamp(((self.0 & !CHOSEN_BIT) >> 80) as u64)
    }

    pub fn partition(self) -> PartitionId {
        PartitionId(u32::from((self.0 >> 64) as u16))
    }
}

impl RequestId {
    /// Returns a chosen ID with no routing key. Note `first_sent` once, before the batch is first sent,
    /// and store it with the name if the program may restart. A retry that gives the same time is never
    /// applied again: once `keep` has passed since then, it is too old.
    pub fn chosen(name: Bytes, first_sent: impl Into<Timestamp>, keep: Duration) -> Self {
        Self::Chosen { name, routing_key: None, first_sent: Some(first_sent.into()), keep }
    }

    /// Returns a chosen ID with no time of its first send. **It is new again `keep` after its batch ran,**
    /// and a retry is then applied a second time. It cannot be cancelled, and `keep` must be at least
    /// [`crate::limits::UNDATED_KEEP_MIN`].
    pub fn undated(name: Bytes, keep: Duration) -> Self {
        Self::Chosen { name, routing_key: None, first_sent: None, keep }
    }

    /// Returns a fixed-size digest of the ID. It is unique in practice, even against a caller who
    /// looks for a collision.
    pub fn digest(&self) -> u128 {
        match self {
            Self::Generated(id) => id.0 & !CHOSEN_BIT,
            Self::Chosen { name, routing_key, .. } => {
                let qualified = crate::routing::qualify(routing_key.as_deref(), name);
                let hash = blake3::hash(qualified.as_ref().unwrap_or(name));
                let half = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
                u128::from_be_bytes(*half) | CHOSEN_BIT
            }
        }
    }
}

impl fmt::Display for GeneratedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for GeneratedId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        id.map(Self).ok_or_else(|| Invalid::Malformed("a generated ID has 32 hex digits".into()))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Generated(id) => id.fmt(f),
            Self::Chosen { name, .. } => name.escape_ascii().fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generated_id_keeps_its_parts() {
        let id = GeneratedId::new(Timestamp(1_800_000_000_000), PartitionId(4095), u64::MAX);
        assert_eq!(id.created(), Timestamp(1_800_000_000_000));
        assert_eq!(id.partition(), PartitionId(4095));
        assert_eq!(id.to_string().parse(), Ok(id));
    }
}
