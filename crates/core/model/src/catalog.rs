//! The catalog, which maps the names of tables and streams to their IDs. See `journal/names.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::forgetting::{FORGETTING, FORGETTING_ID};
use crate::group::{GROUP_SETTINGS, GROUP_SETTINGS_ID};
use crate::start_offsets::{START_OFFSETS, START_OFFSETS_ID};
use crate::{EventLogId, Invalid, Layout, PartitionId, StreamId, StreamPartition, TableId, limits};

/// The name of a table, stream, group, member or user. It is cheap to clone.
pub type Name = smol_str::SmolStr;

/// The built-in table that holds the sequence numbers of idempotent Kafka producers. No user can
/// create a table with this name, and the IDs of users' tables never reach its ID.
pub const PRODUCERS: &str = "$producers";
/// The start of a producer's row describes only its last record batch, so a retry can rebuild it.
pub const PRODUCER_ROW_HEAD_BYTES: usize = 14;
pub const PRODUCERS_ID: TableId = TableId(1 << 30);

/// The cluster's tables and streams. It is all that is needed to find a request's partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// How many partitions the cluster has. It never changes, and is at least 1.
    pub partitions: u32,
    pub tables: BTreeMap<Name, TableId>,
    pub streams: BTreeMap<Name, StreamInfo>,
    /// Only the streams that have any.
    pub topic_configs: BTreeMap<StreamId, TopicConfigs>,
    /// How many Raft groups hold the partitions. A cluster from before they could share one has `None`.
    #[serde(default)]
    pub raft_groups: Option<u32>,
    /// The tables whose replicas keep their keys in order.
    #[serde(default)]
    pub ordered_tables: BTreeSet<TableId>,
    /// The secondary indexes of the tables that have any.
    #[serde(default)]
    pub indexes: BTreeMap<TableId, crate::IndexDefinitions>,
}

/// The settings that Kafka's clients have given a stream, as they wrote them. They are kept so that
/// tools read back what they set. Those that Kore's storage acts on are also in its [`Retention`].
pub type TopicConfigs = BTreeMap<Name, Name>;

/// A stream's entry in the [`Catalog`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInfo {
    pub id: StreamId,
    /// The stream spans `partitions` consecutive partitions of the cluster, starting at `first` and
    /// wrapping around. A stream that spans all of them starts at 0, unless it has grown.
    pub first: PartitionId,
    pub partitions: u32,
    pub retention: Retention,
    /// The version of the map in which the stream was created, or last altered.
    pub revision: u64,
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
    /// If set, an event is also removed once a later one on its partition has the same key.
    pub compaction: Option<Compaction>,
}

/// When a compacted stream removes events. Those that remain keep their offsets, so its offsets
/// have gaps. See `crates/io/storage/README.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// How long a *tombstone*, which is an event with a key and no value, outlasts the events that
    /// it replaced. This is Kafka's `delete.retention.ms`.
    pub tombstone_age: Duration,
    /// A younger event is not compacted.
    pub min_lag: Duration,
    /// An older event is compacted, however little that frees.
    pub max_lag: Duration,
}

const DAY: Duration = Duration::from_secs(24 * 3600);

impl Retention {
    pub const FOR_EVER: Self = Self { age: limits::LIFETIME, bytes: None, compaction: None };
}

impl Default for Retention {
    fn default() -> Self {
        Self { age: 7 * DAY, ..Self::FOR_EVER }
    }
}

impl Default for Compaction {
    fn default() -> Self {
        Self { tombstone_age: DAY, min_lag: Duration::ZERO, max_lag: 7 * DAY }
    }
}

impl Catalog {
    /// Kore adds this to a stream's [`TopicConfigs`] for good when its compaction is turned off. Kafka's
    /// clients are not shown it.
    pub const WAS_COMPACTED: &str = "kore.was.compacted";

    pub fn new(partitions: u32) -> Self {
        let (tables, streams, topic_configs, ordered_tables, indexes) = Default::default();
        let raft_groups = None;
        Self { partitions, tables, streams, topic_configs, raft_groups, ordered_tables, indexes }
    }

    pub fn layout(&self) -> Layout {
        Layout::new(self.partitions, self.raft_groups)
    }

    pub fn table(&self, name: &Name) -> Result<TableId, Invalid> {
        let built_in = || match name.as_str() {
            GROUP_SETTINGS => Some(GROUP_SETTINGS_ID),
            PRODUCERS => Some(PRODUCERS_ID),
            START_OFFSETS => Some(START_OFFSETS_ID),
            FORGETTING => Some(FORGETTING_ID),
            _ => None,
        };
        let found = self.tables.get(name.as_str()).copied().or_else(built_in);
        found.ok_or_else(|| Invalid::UnknownTable(name.clone()))
    }

    pub fn is_ordered(&self, table: &Name) -> bool {
        self.tables.get(table).is_some_and(|id| self.ordered_tables.contains(id))
    }

    pub fn stream(&self, name: &Name) -> Result<&StreamInfo, Invalid> {
        self.streams.get(name.as_str()).ok_or_else(|| Invalid::UnknownStream(name.clone()))
    }

    /// Every table and stream, with its name.
    pub fn collections(&self) -> impl Iterator<Item = (&Name, Collection)> {
        let tables = self.tables.iter().map(|(name, &id)| (name, Collection::Table(id)));
        tables.chain(self.streams.iter().map(|(name, it)| (name, Collection::Stream(it.id))))
    }

    /// Whether the stream is compacted or has been, so that some replicas may have purged tombstones.
    pub fn was_ever_compacted(&self, stream: &StreamInfo) -> bool {
        let configs = || self.topic_configs.get(&stream.id);
        stream.retention.compaction.is_some()
            || configs().is_some_and(|it| it.contains_key(Self::WAS_COMPACTED))
    }

    pub fn retentions(&self) -> BTreeMap<StreamId, Retention> {
        self.streams.values().map(|it| (it.id, it.retention)).collect()
    }

    pub fn event_log(
        &self,
        stream: &StreamInfo,
        partition: StreamPartition,
    ) -> Result<EventLogId, Invalid> {
        Ok(EventLogId { stream: stream.id, partition: self.cluster_partition(stream, partition)? })
    }

    /// Returns the cluster's partition that holds this stream partition.
    pub fn cluster_partition(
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
