//! The streams in which a group may have committed offsets. Rows cannot be scanned, so the offsets
//! are found through this list.
//!
//! Offsets are keyed by stream ID, so a new stream with an old name starts with none.

use std::collections::{BTreeMap, BTreeSet};

use kore_control::ClusterMap;
use kore_model::group::StreamPartitionRef;
use kore_model::limits::at_most;
use kore_model::{Invalid, Name, StreamId, StreamPartition};
use serde::{Deserialize, Serialize};

use crate::limits;

/// A [`StreamPartitionRef`] with the stream's ID instead of its name.
pub type StreamPartitionId = (StreamId, StreamPartition);

/// The streams in which a group may have committed offsets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TrackedStreams(BTreeMap<StreamId, TrackedStream>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct TrackedStream {
    name: Name,
    partitions: u32,
}

impl TrackedStreams {
    /// Adds the stream's first `partitions` partitions. Returns whether any is new.
    pub fn track(&mut self, id: StreamId, name: &Name, partitions: u32) -> Result<bool, Invalid> {
        let gained = partitions.saturating_sub(self.partitions_of(id));
        if gained == 0 {
            return Ok(false);
        }
        at_most(
            "the number of partitions of a group's streams",
            self.partition_count() + gained as usize,
            limits::STREAM_PARTITIONS,
        )?;
        self.0.insert(id, TrackedStream { name: name.clone(), partitions });
        Ok(true)
    }

    /// Removes and returns the streams that have been dropped. A stream that is newer than `map`
    /// stays.
    pub fn take_dropped(&mut self, map: &ClusterMap) -> Self {
        let is_dropped = |id: &StreamId, tracked: &TrackedStream| {
            let named = map.catalog.streams.get(&tracked.name);
            id.number() <= map.last_name_id && named.is_none_or(|stream| stream.id != *id)
        };
        let dropped = self.0.iter().filter(|(id, tracked)| is_dropped(id, tracked));
        let dropped: BTreeMap<_, _> = dropped.map(|(id, it)| (*id, it.clone())).collect();
        self.0.retain(|id, _| !dropped.contains_key(id));
        Self(dropped)
    }

    pub fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn partition_count(&self) -> usize {
        self.0.values().map(|it| it.partitions as usize).sum()
    }

    pub fn name_bytes(&self) -> usize {
        self.0.values().map(|it| it.name.len()).sum()
    }

    /// Adds the partitions that these streams have gained.
    pub fn add_later_partitions(&mut self, map: &ClusterMap) {
        for (id, tracked) in &mut self.0 {
            let stream = map.catalog.streams.get(&tracked.name).filter(|it| it.id == *id);
            tracked.partitions = tracked.partitions.max(stream.map_or(0, |it| it.partitions));
        }
    }

    pub fn stream_partitions(&self) -> impl Iterator<Item = StreamPartitionId> {
        self.0
            .iter()
            .flat_map(|(&id, it)| (0..it.partitions).map(move |p| (id, StreamPartition(p))))
    }

    pub fn partitions_of(&self, stream: StreamId) -> u32 {
        self.0.get(&stream).map_or(0, |it| it.partitions)
    }

    pub fn partition_counts(&self) -> BTreeMap<Name, u32> {
        self.0.values().map(|it| (it.name.clone(), it.partitions)).collect()
    }

    pub fn has(&self, stream: StreamId) -> bool {
        self.0.contains_key(&stream)
    }

    /// The IDs of those partitions that belong to these streams.
    pub fn find(&self, stream_partitions: &[StreamPartitionRef]) -> BTreeSet<StreamPartitionId> {
        let by_name: BTreeMap<_, _> =
            self.0.iter().map(|(&id, it)| (&it.name, (id, it.partitions))).collect();
        let find = |stream_partition: &StreamPartitionRef| {
            let &(id, partitions) = by_name.get(&stream_partition.stream)?;
            (stream_partition.partition.0 < partitions).then_some((id, stream_partition.partition))
        };
        stream_partitions.iter().filter_map(find).collect()
    }

    pub fn name(&self, (stream, partition): StreamPartitionId) -> Option<StreamPartitionRef> {
        Some(StreamPartitionRef { stream: self.0.get(&stream)?.name.clone(), partition })
    }
}
