//! Bounds the offset rows that consumer groups may add while a replica is near its memory limit.
//!
//! Consumers must keep committing then, and a coordinator does not know which rows exist. So each
//! row is counted once, when it is first written near the limit, against a fixed allowance.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use kore_model::group::{GroupRequest, MemberEpoch};
use kore_model::{Catalog, Name, StreamPartition};

/// What a row takes besides its names and its metadata, with its entry here.
const ROW_BYTES: usize = 128;

/// The rows that have been written since a node came near its limit.
#[derive(Default)]
pub struct OffsetAllowance {
    /// The most that each row has been counted for, by its hash.
    counted: HashMap<u64, usize>,
    hasher: RandomState,
    bytes: usize,
}

impl OffsetAllowance {
    /// Counts the rows that the request may add, unless they would pass `bytes_max`.
    pub fn admit(
        &mut self,
        group: &Name,
        request: &GroupRequest,
        catalog: &Catalog,
        bytes_max: usize,
    ) -> bool {
        let row =
            |stream: &Name, partition: Option<StreamPartition>, rows: usize, metadata: usize| {
                let bytes = stream.len() + rows * (ROW_BYTES + group.len()) + metadata;
                (self.hasher.hash_one((group, stream, partition)), bytes)
            };
        let rows: Vec<_> = match request {
            GroupRequest::CommitOffsets { offsets, .. } => offsets
                .iter()
                .map(|(at, offset)| row(&at.stream, Some(at.partition), 1, offset.metadata.len()))
                .collect(),
            // A native member commits in its own batches, so its rows are counted as it joins.
            GroupRequest::Heartbeat(beat) if beat.known_generation == Default::default() => {
                let stream = &beat.subscription.stream;
                let partitions = catalog.streams.get(stream).map_or(0, |it| it.partitions);
                vec![row(stream, None, partitions as usize, 0)]
            }
            // A group that has no offset still has a row, which stays if the group becomes dormant.
            GroupRequest::Join(join) if join.member.is_empty() => {
                vec![row(&Name::default(), None, 1, group.len() + join.protocol_type.len())]
            }
            GroupRequest::IncrementalHeartbeat(beat) if beat.epoch == MemberEpoch::Join => {
                vec![row(&Name::default(), None, 1, group.len())]
            }
            _ => return true,
        };
        let growth = |(row, bytes): &(u64, usize)| {
            bytes.saturating_sub(self.counted.get(row).copied().unwrap_or(0))
        };
        if self.bytes + rows.iter().map(growth).sum::<usize>() > bytes_max {
            return false;
        }
        for (row, bytes) in rows {
            let counted = self.counted.entry(row).or_default();
            self.bytes += bytes.saturating_sub(*counted);
            *counted = bytes.max(*counted);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use kore_model::group::{ClientInfo, JoinGroup};

    use super::*;

    #[test]
    fn kafka_groups_that_join_and_never_commit_are_bounded_too() {
        let join = GroupRequest::Join(JoinGroup {
            member: "".into(),
            instance: None,
            client: ClientInfo::default(),
            session_timeout: Duration::from_secs(5),
            rebalance_timeout: Duration::from_secs(5),
            protocol_type: "consumer".into(),
            protocols: Vec::new(),
            needs_id: true,
            can_skip_assignment: true,
        });
        let (mut allowance, catalog) = (OffsetAllowance::default(), Catalog::new(1));
        let mut admit = |n: usize| allowance.admit(&n.to_string().into(), &join, &catalog, 10_000);
        assert!(!(0..10_000 / ROW_BYTES).all(&mut admit));
        assert!(admit(0), "a group is counted once");
    }
}
