//! The catalog, which maps the names of tables and streams to their IDs. See `journal/names.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Invalid, PartitionId, StreamId, StreamPartition, TableId};

/// The name of a table, stream, group, member or user. It is cheap to clone.
pub type Name = smol_str::SmolStr;

/// The built-in table that holds the sequence numbers of idempotent Kafka producers. No user can
/// create a table with this name, and the IDs of users' tables never reach its ID.
pub const PRODUCERS: &str = "$producers";
const PRODUCERS_ID: TableId = TableId(1 << 30);

/// The cluster's tables and streams. It is all that is needed to find a request's partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// How many partitions the cluster has. It never changes, and is at least 1.
    pub partitions: u32,
    pub tables: BTreeMap<Name, TableId>,
    pub streams: BTreeMap<Name, StreamInfo>,
}

/// A stream's entry in the [`Catalog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInfo {
    pub id: StreamId,
    /// The stream spans `partitions` consecutive partitions of the cluster, starting at `first` and
    /// wrapping around. A stream that spans all of them starts at 0.
    pub first: PartitionId,
    pub partitions: u32,
    pub retention: Retention,
}

/// The ID of a table or of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Collection {
    Table(TableId),
    Stream(StreamId),
}

/// How much of a stream is retained. The oldest events are removed once either limit is passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age: Duration,
    /// The limit for each stream partition.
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
        let built_in = || (name == PRODUCERS).then_some(PRODUCERS_ID);
        let found = self.tables.get(name).copied().or_else(built_in);
        found.ok_or_else(|| Invalid::UnknownTable(name.clone()))
    }

    pub fn stream(&self, name: &Name) -> Result<&StreamInfo, Invalid> {
        self.streams.get(name).ok_or_else(|| Invalid::UnknownStream(name.clone()))
    }

    /// Returns the cluster's partition whose Raft log holds this stream partition.
    pub fn raft_partition(
        &self,
        stream: &StreamInfo,
        partition: StreamPartition,
    ) -> Result<PartitionId, Invalid> {
        if partition.0 >= stream.partitions {
            let (partition, count) = (partition.0, stream.partitions);
            return Err(Invalid::UnknownPartition { partition, count });
        }
        Ok(PartitionId((stream.first.0 + partition.0) % self.partitions))
    }
}
