//! Request IDs, which ensure that a batch is applied at most once, however often it is sent.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AbortReason, Invalid, PartitionId, Timestamp};

/// Identifies a batch across its retries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestId {
    /// An ID that a client library or a node generated. Once it is older than the cluster's ID
    /// window, it is never run again.
    Generated(GeneratedId),
    /// An ID that the application chose. It has no creation time, so after `keep` it is new again.
    Chosen {
        name: Bytes,
        /// If set, it is hashed in place of `name` to choose the partition that remembers the ID.
        /// It is part of the ID: the same name with another routing key, or with none, is another
        /// ID.
        routing_key: Option<Bytes>,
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

/// How far the clock that gave a time of the first send may be ahead of the one that judges it.
pub(crate) const CLOCK_SKEW_MAX: Duration = Duration::from_secs(10);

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
    /// Returns a chosen ID with no routing key.
    pub fn chosen(name: Bytes, keep: Duration) -> Self {
        Self::Chosen { name, routing_key: None, keep }
    }

    /// How long ago a batch was first sent. A time in the future is from a wrong clock, so the batch may
    /// then have any age.
    pub fn age(first_sent: Timestamp, now: Timestamp) -> Duration {
        if first_sent - now > CLOCK_SKEW_MAX { Duration::MAX } else { now - first_sent }
    }

    /// Like [`Self::age`], if `first_sent` is by another clock, which may be fast without that showing.
    pub fn age_by_another_clock(first_sent: Timestamp, now: Timestamp) -> Duration {
        Self::age(first_sent, now).max(now + CLOCK_SKEW_MAX - first_sent)
    }

    /// Whether a batch that was first sent `age` ago may have committed and been forgotten, although a
    /// look-up of its ID finds this abort. With no age, any cancellation may have come too late. A
    /// generated ID holds its own age, so the cluster reports it as too old instead.
    pub fn may_hide_a_commit(&self, abort: &AbortReason, age: Option<Duration>) -> bool {
        let Self::Chosen { keep, .. } = *self else { return false };
        age.map_or(*abort == AbortReason::Cancelled, |age| age >= keep)
    }

    /// Whether a call with this timeout could run a batch that was first sent `age` ago after its ID has
    /// been forgotten. The caller must then cancel the ID in place of sending the batch. The first half of
    /// a short time to keep still counts as safe, or no such batch could be sent at all.
    fn is_too_old_to_send(&self, age: Duration, timeout: Duration) -> bool {
        let Self::Chosen { keep, .. } = *self else { return false };
        age >= keep - timeout.saturating_add(crate::limits::COPY_DELAY).min(keep / 2)
    }

    /// Whether a retry must cancel its ID, by an [age by another clock](Self::age_by_another_clock).
    pub fn is_too_old_to_send_by_another_clock(&self, age: Duration, timeout: Duration) -> bool {
        self.may_hide_a_commit(&AbortReason::Cancelled, Some(age))
            || self.is_too_old_to_send(age.saturating_sub(CLOCK_SKEW_MAX), timeout)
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
