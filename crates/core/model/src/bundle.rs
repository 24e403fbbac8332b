//! Events that travel through the log as one part. See `journal/bundles.md`.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Name, StreamPartition, Timestamp};

/// Consecutive events for one stream partition, still encoded as the records of a Kafka record batch.
/// Only a node makes one, and only of records that it has decoded and checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bundle<R = Bytes> {
    /// The number of events, which is at least 1.
    pub count: u32,
    /// What the records' timestamps are relative to.
    pub base_timestamp: Timestamp,
    pub max_timestamp: Timestamp,
    pub compression: Compression,
    pub records: R,
}

/// Appends a bundle to a stream partition. Its receipt has only the first event's offset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BundleAppend {
    pub stream: Name,
    pub partition: StreamPartition,
    pub bundle: Bundle,
}

/// The codec of a record batch, in the order of Kafka's IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

impl<R> Bundle<R> {
    /// The same bundle, with its records held in another way.
    pub fn with_records<T>(&self, records: T) -> Bundle<T> {
        let Self { count, base_timestamp, max_timestamp, compression, .. } = *self;
        Bundle { count, base_timestamp, max_timestamp, compression, records }
    }
}

impl Compression {
    pub fn from_id(number: u16) -> Option<Self> {
        [Self::None, Self::Gzip, Self::Snappy, Self::Lz4, Self::Zstd]
            .get(usize::from(number))
            .copied()
    }
}
