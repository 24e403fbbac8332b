//! Decides which streams are *full* on one node. See `journal/stream-quotas.md`.
//!
//! A node sees only its own disk. So it enforces its share of each quota, which is in proportion to
//! the stream's partitions that it holds.

use std::collections::{BTreeMap, BTreeSet};

use kore_model::{NodeId, StreamId, StreamInfo, StreamPartition};

use crate::ClusterMap;

/// Above this percentage of the disk limit, a stream with no quota may take only half of the limit.
/// The rest of the way to the limit is left for the other streams. If there are none, nothing is.
const CROWDED_PERCENT: u64 = 75;

/// One node's share of each quota, by one version of the map.
#[derive(Clone, Debug, Default)]
pub struct QuotaShares {
    /// Only for the streams of which the node holds a partition.
    shares: BTreeMap<StreamId, u64>,
    has_several_streams: bool,
}

impl QuotaShares {
    pub fn new(map: &ClusterMap, node: NodeId) -> Self {
        let share = |stream: &StreamInfo| {
            let quota = map.catalog.quota(stream.id)?;
            let held = (0..stream.partitions)
                .filter_map(|it| map.catalog.cluster_partition(stream, StreamPartition(it)).ok())
                .filter_map(|it| map.placement(map.group_of(it)))
                .filter(|it| it.is_held_by(node))
                .count();
            let share = u128::from(quota) * held as u128 / u128::from(stream.partitions);
            (held > 0).then_some((stream.id, share as u64))
        };
        let shares = map.catalog.streams.values().filter_map(share).collect();
        Self { shares, has_several_streams: map.catalog.streams.len() > 1 }
    }

    pub fn get(&self, stream: StreamId) -> Option<u64> {
        self.shares.get(&stream).copied()
    }

    /// Whether the stream has no quota, and there is another to leave room for.
    pub fn has_default(&self, stream: StreamId) -> bool {
        self.has_several_streams && self.get(stream).is_none()
    }

    /// Whether any stream can be full on a node that uses so much of its disk limit.
    pub fn can_any_be_full(&self, used: u64, limit: u64) -> bool {
        !self.shares.is_empty() || self.default_share(used, limit).is_some()
    }

    /// `sizes` are what each stream takes on the node.
    pub fn full_streams(
        &self,
        sizes: &BTreeMap<StreamId, u64>,
        used: u64,
        limit: u64,
    ) -> BTreeSet<StreamId> {
        let is_full = |stream: &StreamId| {
            let share = self.get(*stream).or(self.default_share(used, limit));
            share.is_some_and(|share| sizes.get(stream).copied().unwrap_or(0) >= share)
        };
        sizes.keys().chain(self.shares.keys()).copied().filter(is_full).collect()
    }

    fn default_share(&self, used: u64, limit: u64) -> Option<u64> {
        (self.has_several_streams && is_crowded(used, limit)).then_some(limit / 2)
    }
}

pub(crate) fn is_crowded(used: u64, limit: u64) -> bool {
    used > limit / 100 * CROWDED_PERCENT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_with_no_quota_is_full_only_with_half_of_a_crowded_disk() {
        let (large, small) = (StreamId(1), StreamId(2));
        let sizes = [(large, 600), (small, 100)].into();
        let none = QuotaShares { shares: [].into(), has_several_streams: true };
        assert_eq!(none.full_streams(&sizes, 740, 1000), [].into());
        assert_eq!(none.full_streams(&sizes, 760, 1000), [large].into());
        let own = QuotaShares { shares: [(large, 800), (small, 100)].into(), ..none };
        assert_eq!(own.full_streams(&sizes, 760, 1000), [small].into());
    }
}
