//! Request IDs, by which a batch is applied at most once however often it is sent.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Invalid, PartitionId, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RequestId {
    /// Made by a client library. Once older than the cluster's window it is never run again.
    Minted(MintedId),
    /// Chosen by the caller. It has no age, so after `keep` it is simply new again.
    Chosen { name: Bytes, keep: Duration },
}

/// From the top: a zero bit, 47 bits of creation time, 16 of partition and 64 of chance.
///
/// The partition is where the ID is remembered. Naming the batch's home costs no extra work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MintedId(pub u128);

/// Set in the digest of every chosen ID, so that none can equal a minted one.
const CHOSEN_BIT: u128 = 1 << 127;

impl MintedId {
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
    /// A fixed-size stand-in, unique in practice even against a caller who seeks a collision.
    pub fn digest(&self) -> u128 {
        match self {
            Self::Minted(id) => id.0 & !CHOSEN_BIT,
            Self::Chosen { name, .. } => {
                let hash = blake3::hash(name);
                let half = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
                u128::from_be_bytes(*half) | CHOSEN_BIT
            }
        }
    }
}

impl fmt::Display for MintedId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for MintedId {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let id = u128::from_str_radix(text, 16).ok().filter(|_| text.len() == 32);
        id.map(Self).ok_or_else(|| Invalid::Malformed("a minted ID has 32 hex digits".into()))
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Minted(id) => id.fmt(f),
            Self::Chosen { name, .. } => name.escape_ascii().fmt(f),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minted_id_keeps_its_parts() {
        let id = MintedId::new(Timestamp(1_800_000_000_000), PartitionId(4095), u64::MAX);
        assert_eq!(id.created(), Timestamp(1_800_000_000_000));
        assert_eq!(id.partition(), PartitionId(4095));
        assert_eq!(id.to_string().parse(), Ok(id));
    }
}
