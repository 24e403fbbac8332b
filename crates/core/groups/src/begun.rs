//! The partitions that a native group's former members have read.
//!
//! A member that starts at the oldest event commits no start. Without this record, the next member to
//! find the group empty would commit its own, past all that waits. See `journal/group-start.md`.

use std::collections::BTreeMap;

use kore_model::{StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::streams::{StreamPartitionId, TrackedStreams};

/// One bit for each partition of each stream.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BegunPartitions(BTreeMap<StreamId, Vec<u8>>);

impl BegunPartitions {
    pub fn insert(&mut self, (stream, partition): StreamPartitionId) {
        let (bits, (byte, bit)) = (self.0.entry(stream).or_default(), place(partition));
        bits.resize(bits.len().max(byte + 1), 0);
        bits[byte] |= bit;
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, (stream, partition): StreamPartitionId) -> bool {
        let (byte, bit) = place(partition);
        let bits = self.0.get_mut(&stream).and_then(|it| it.get_mut(byte));
        bits.filter(|it| **it & bit != 0).map(|it| *it ^= bit).is_some()
    }

    pub fn contains(&self, (stream, partition): StreamPartitionId) -> bool {
        let (byte, bit) = place(partition);
        self.0.get(&stream).and_then(|it| it.get(byte)).is_some_and(|it| it & bit != 0)
    }

    pub fn keep_only(&mut self, streams: &TrackedStreams) {
        self.0.retain(|&stream, _| streams.has(stream));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }
}

fn place(partition: StreamPartition) -> (usize, u8) {
    (partition.0 as usize / 8, 1 << (partition.0 % 8))
}
