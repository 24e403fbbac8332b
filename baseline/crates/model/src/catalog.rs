//! The names of tables and streams.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Invalid, PartitionId, StreamId, StreamPartition, TableId};

pub type Name = smol_str::SmolStr;

/// All that is needed to say which partition a request belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// How many partitions the cluster has. It never changes, and is at least 1.
    pub partitions: u32,
    pub tables: BTreeMap<Name, TableId>,
    pub streams: BTreeMap<Name, Stream>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stream {
    pub id: StreamId,
    /// The stream spans `partitions` consecutive partitions of the cluster from `first`,
    /// wrapping around. One that spans all starts at 0.
    pub first: PartitionId,
    pub partitions: u32,
    pub retention: Retention,
}

/// How much of a stream must be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age: Duration,
    /// For each stream partition.
    pub bytes: Option<u64>,
}

impl Default for Retention {
    fn default() -> Self {
        Self { age: Duration::from_secs(7 * 24 * 3600), bytes: None }
    }
}

impl Catalog {
    pub fn new(partitions: u32) -> Self {
        Self { partitions, tables: BTreeMap::new(), streams: BTreeMap::new() }
    }

    pub fn table(&self, name: &Name) -> Result<TableId, Invalid> {
        self.tables.get(name).copied().ok_or_else(|| Invalid::UnknownTable(name.clone()))
    }

    pub fn stream(&self, name: &Name) -> Result<&Stream, Invalid> {
        self.streams.get(name).ok_or_else(|| Invalid::UnknownStream(name.clone()))
    }

    /// The partition whose log carries this stream partition.
    pub fn locate(
        &self,
        stream: &Stream,
        partition: StreamPartition,
    ) -> Result<PartitionId, Invalid> {
        if partition.0 >= stream.partitions {
            let (partition, count) = (partition.0, stream.partitions);
            return Err(Invalid::UnknownPartition { partition, count });
        }
        Ok(PartitionId((stream.first.0 + partition.0) % self.partitions))
    }
}
