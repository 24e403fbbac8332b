//! Bounds what consumer groups and open transactions may add while a replica is near its memory limit.
//!
//! Consumers must keep committing then, and a coordinator does not know which rows exist. So each
//! row is counted once, when it is first written near the limit, against a fixed allowance.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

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

/// Rows whose size is known, and that are written even near the limit.
#[derive(Clone, Copy, Hash)]
pub enum Rows {
    OfGroup,
    OfTransaction,
}

impl OffsetAllowance {
    /// Counts what the rows grow by beyond their greatest size so far, unless that would pass `bytes_max`.
    pub fn grow(&mut self, rows: Rows, name: &str, bytes: Range<usize>, bytes_max: usize) -> bool {
        let key = self.hasher.hash_one((rows, name));
        let growth = match self.counted.get(&key) {
            Some(&greatest) if bytes.end <= greatest => return true,
            Some(&greatest) => bytes.end - greatest,
            None => ROW_BYTES + bytes.len(),
        };
        let fits = self.bytes + growth <= bytes_max;
        if fits {
            self.bytes += growth;
            self.counted.insert(key, bytes.end);
        }
        fits
    }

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
            GroupRequest::PrepareOffsets { partitions, .. } => {
                let group = row(&Name::default(), None, 1, 0);
                partitions
                    .iter()
                    .map(|at| row(&at.stream, Some(at.partition), 1, 0))
                    .chain([group])
                    .collect()
            }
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
