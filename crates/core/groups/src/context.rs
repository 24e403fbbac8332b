//! The context of one request or tick in a group, and the changes that it makes.

use kore_control::ClusterMap;
use kore_model::group::{GroupResult, StreamPartitionRef};
use kore_model::transaction::ThreadRow;
use kore_model::{CommittedOffset, Generation, Invalid, Name, Offset, StreamPartition};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::GroupCaller;
use crate::streams::{StreamPartitionId, TrackedStreams};

/// The state of a group that does not depend on its members.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GroupMetadata {
    pub generation: Generation,
    pub streams: TrackedStreams,
}

/// What a group's members may use and change while they handle one request or tick.
pub struct GroupContext<'a> {
    pub map: &'a ClusterMap,
    pub rng: &'a mut ChaCha8Rng,
    pub metadata: &'a mut GroupMetadata,
    /// Whether there is room for the streams and partitions that have appeared since the members subscribed.
    pub may_grow: bool,
    pub changes: Changes,
}

/// The changes that one request or tick made. The replies may be sent once the rest is saved.
#[derive(Debug, Default)]
pub struct Changes {
    /// Whether the group's row, and so perhaps its owner rows, must be written.
    pub is_changed: bool,
    /// The offsets to commit, or with `None` to delete.
    pub offsets: Vec<(StreamPartitionId, Option<CommittedOffset>)>,
    /// The offsets to commit in those partitions that have none.
    pub starts: Vec<(StreamPartitionId, Offset)>,
    /// Those of `offsets` that no member committed, or that a request deleted.
    pub resets: Vec<StreamPartitionId>,
    /// The rows of Kafka Streams' threads, each with whether it is to exist. The last word counts.
    pub threads: Vec<(ThreadRow, bool)>,
    pub replies: Vec<(GroupCaller, GroupResult)>,
}

impl GroupContext<'_> {
    pub fn mark_changed(&mut self) {
        self.changes.is_changed = true;
    }

    pub fn next_generation(&mut self) -> Generation {
        self.mark_changed();
        self.metadata.generation.0 += 1;
        self.metadata.generation
    }

    /// Queues a reply. Does nothing if there is no caller.
    pub fn reply(&mut self, to: impl Into<Option<GroupCaller>>, reply: GroupResult) {
        self.changes.replies.extend(to.into().map(|caller| (caller, reply)));
    }

    /// Adds the stream to the group's streams if it is new, or else the partitions up to `last` that
    /// it has gained.
    ///
    /// Offset 0 is committed in each of those. A member hears of a new partition later than writers
    /// do, so it would skip events if it applied its own start there.
    pub fn track(&mut self, name: &Name, last: StreamPartition) -> Result<(), Invalid> {
        let stream = self.map.catalog.stream(name)?;
        let known = self.metadata.streams.partitions_of(stream.id);
        let count = if known == 0 { stream.partitions } else { stream.partitions.min(last.0 + 1) };
        self.changes.is_changed |= self.metadata.streams.track(stream.id, name, count)?;
        if known > 0 {
            let first =
                |it| ((stream.id, StreamPartition(it)), Some(CommittedOffset::at(Offset(0))));
            self.changes.offsets.extend((known..count).map(first));
        }
        Ok(())
    }

    pub fn track_partition(
        &mut self,
        stream_partition: &StreamPartitionRef,
    ) -> Result<StreamPartitionId, Invalid> {
        let stream = *self.map.catalog.stream(&stream_partition.stream)?;
        self.map.catalog.cluster_partition(&stream, stream_partition.partition)?;
        self.track(&stream_partition.stream, stream_partition.partition)?;
        Ok((stream.id, stream_partition.partition))
    }

    /// Deletes every committed offset in these streams.
    pub fn delete_offsets_of(&mut self, streams: &TrackedStreams) {
        for stream_partition in streams.stream_partitions() {
            self.mark_changed();
            self.changes.offsets.push((stream_partition, None));
        }
    }
}
