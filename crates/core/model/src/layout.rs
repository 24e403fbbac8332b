//! Assigns partitions to Raft groups.
//!
//! A *partition* is what users see: keys hash to one, and each has its own offsets in a stream. A
//! *Raft group* is the unit of state: it has one log, one state machine and one leader for all its
//! partitions. Nothing else converts between the two.
//!
//! Partitions are dealt round-robin, so a narrow stream's consecutive partitions fall in different
//! groups. Like the hash of keys, that can never change, because it says where existing data is.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::routing::hash_to_partition;
use crate::{Offset, PartitionId, RaftGroupId, StreamId, unqualify};

/// A cluster's numbers of partitions and of Raft groups. They are fixed when it is founded or restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Layout {
    partitions: u32,
    raft_groups: u32,
}

/// One stream's events on one partition, which have one sequence of offsets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EventLogId {
    pub stream: StreamId,
    pub partition: PartitionId,
}

/// The offset that the next event of each log will get.
pub type EndOffsets = BTreeMap<EventLogId, Offset>;

/// By stream and then by partition, in one comparison. Each event's offset is looked up by this order.
impl Ord for EventLogId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let key = |log: &Self| u64::from(log.stream.0) << 32 | u64::from(log.partition.0);
        key(self).cmp(&key(other))
    }
}

impl PartialOrd for EventLogId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl RaftGroupId {
    /// The group's lowest partition, in any layout. It stands for the group where only a partition can
    /// be named, as in the clients' protocol and in data from before groups had several.
    pub fn first_partition(self) -> PartitionId {
        PartitionId(self.0)
    }
}

impl Layout {
    /// With no number of groups, each partition is a group.
    pub const fn new(partitions: u32, raft_groups: Option<u32>) -> Self {
        match raft_groups {
            Some(raft_groups) => Self { partitions, raft_groups },
            None => Self { partitions, raft_groups: partitions },
        }
    }

    pub fn partition_count(self) -> u32 {
        self.partitions
    }

    pub fn group_count(self) -> u32 {
        self.raft_groups
    }

    /// The most partitions that one group has.
    pub fn partitions_per_group(self) -> usize {
        self.partitions.div_ceil(self.raft_groups) as usize
    }

    pub fn groups(self) -> impl Iterator<Item = RaftGroupId> + Clone {
        (0..self.raft_groups).map(RaftGroupId)
    }

    pub fn group_of(self, partition: PartitionId) -> RaftGroupId {
        RaftGroupId(partition.0 % self.raft_groups)
    }

    /// The group's partitions, in order.
    pub fn partitions_of(self, group: RaftGroupId) -> impl Iterator<Item = PartitionId> + Clone {
        (group.0..self.partitions).step_by(self.raft_groups as usize).map(PartitionId)
    }

    /// The partition's place among those of its group, from 0.
    pub fn rank(self, partition: PartitionId) -> usize {
        (partition.0 / self.raft_groups) as usize
    }

    pub fn partition_of_key(self, key: &[u8]) -> PartitionId {
        PartitionId(hash_to_partition(key, self.partitions))
    }

    /// The partition of the row that is stored under these bytes. See [`crate::Key::qualified`].
    pub fn partition_of_stored_key(self, stored: &[u8]) -> PartitionId {
        let (key, routing_key) = unqualify(stored);
        self.partition_of_key(routing_key.unwrap_or(key))
    }

    /// The [rank](Self::rank) of a row's partition. It needs no hash if each group has only one.
    pub fn rank_of_stored_key(self, stored: &[u8]) -> usize {
        match self.raft_groups < self.partitions {
            true => self.rank(self.partition_of_stored_key(stored)),
            false => 0,
        }
    }

    /// Splits a group's offsets into those of each of its partitions, even of one that has none.
    pub fn split_offsets(
        self,
        group: RaftGroupId,
        offsets: &EndOffsets,
    ) -> impl Iterator<Item = (PartitionId, BTreeMap<StreamId, Offset>)> + use<> {
        let mut split = Vec::from_iter(self.partitions_of(group).map(|it| (it, BTreeMap::new())));
        for (log, &offset) in offsets {
            if let Some((_, streams)) = split.get_mut(self.rank(log.partition)) {
                streams.insert(log.stream, offset);
            }
        }
        split.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Catalog, Key};

    #[test]
    fn each_partition_is_in_exactly_one_group() {
        for groups in [1, 5, 48, 512] {
            let layout = Layout::new(512, Some(groups));
            let mut all = Vec::new();
            for group in layout.groups() {
                assert_eq!(layout.partitions_of(group).next(), Some(group.first_partition()));
                for (rank, partition) in layout.partitions_of(group).enumerate() {
                    assert_eq!((layout.group_of(partition), layout.rank(partition)), (group, rank));
                    assert!(rank < layout.partitions_per_group());
                    all.push(partition.0);
                }
            }
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(0..512));
        }
    }

    #[test]
    fn a_stored_key_hashes_to_the_partition_to_which_its_key_is_routed() {
        let key = |bytes: &'static [u8]| Key::new("t", bytes);
        for key in [key(b"a"), key(b"\xffa"), key(b"a").routed_by("b"), key(b"a").routed_by("")] {
            let stored = key.qualified().unwrap_or(key.bytes.clone());
            let found = Layout::new(512, Some(48)).partition_of_stored_key(&stored);
            assert_eq!(found, Catalog::new(512).partition_of_row(&key));
        }
    }
}
