//! Finds the offsets at which a member's partitions start.
//!
//! The configured start is turned into offsets before the member joins, and those are committed before
//! the join returns. So no later event is skipped, whatever is retried and whoever gets the partition.

use std::collections::BTreeMap;

use kore_model::group::StreamPartitionRef;
use kore_model::{Batch, Generation, Name, Offset, PartitionCommit, StreamInfo, StreamPartition};
use kore_wire::{ReadPosition, Start};

use super::ConsumerBuilder;
use crate::Error;

/// The committed offset of each newly assigned partition, if it has one.
pub(super) type StartOffsets = BTreeMap<StreamPartition, Option<Offset>>;
/// What the configured start stood for at the join, in each partition that had no committed offset.
pub(super) type FixedStarts = BTreeMap<StreamPartition, Offset>;

impl ConsumerBuilder {
    pub(super) async fn fix_starts(&self, info: &StreamInfo) -> Result<FixedStarts, Error> {
        if self.start == Start::OLDEST {
            return Ok(FixedStarts::new());
        }
        let (stream, wanted) = (&self.subscription.stream, &self.subscription.partitions);
        let committed = self.client.committed_offsets(self.group.clone()).await?;
        let is_fresh = |&partition: &_| {
            (wanted.is_empty() || wanted.contains(&partition))
                && !committed
                    .contains_key(&StreamPartitionRef { stream: stream.clone(), partition })
        };
        let fresh = (0..info.partitions).map(StreamPartition).filter(is_fresh);
        let starts = fresh.map(|partition| ReadPosition { partition, start: self.start }).collect();
        self.client.resolve_offsets(stream, starts).await
    }

    /// Fetches the committed offsets of these partitions. Where there is none, it commits the
    /// configured start. Otherwise the partition's next owner could resolve that start to a later
    /// offset, and skip events.
    pub(super) async fn fetch_start_offsets(
        &self,
        member: &Name,
        partitions: &BTreeMap<StreamPartition, Generation>,
        fixed: &FixedStarts,
    ) -> Result<StartOffsets, Error> {
        let stream = &self.subscription.stream;
        let partition_ref =
            |&partition: &_| StreamPartitionRef { stream: stream.clone(), partition };
        let committed = self
            .client
            .committed_offsets_of(&self.group, partitions.keys().map(partition_ref).collect())
            .await?;
        let mut start_offsets: StartOffsets =
            partitions.keys().map(|p| (*p, committed.get(&partition_ref(p)).copied())).collect();
        if self.start == Start::OLDEST {
            return Ok(start_offsets);
        }
        let fresh = start_offsets.iter().filter(|(_, committed)| committed.is_none());
        let (mut offsets, mut unfixed) = (FixedStarts::new(), Vec::new());
        for (&partition, _) in fresh {
            match fixed.get(&partition) {
                Some(&offset) => _ = offsets.insert(partition, offset),
                None => unfixed.push(ReadPosition { partition, start: self.start }),
            }
        }
        offsets.extend(self.client.resolve_offsets(stream, unfixed).await?);
        let commit = |(partition, offset)| PartitionCommit {
            partition,
            generation: partitions[&partition],
            expected: Some(Offset(0)),
            offset,
        };
        let commits: Vec<_> = offsets.into_iter().map(commit).collect();
        for chunk in commits.chunks(kore_model::limits::BATCH_PARTS) {
            self.commit(Batch::new(), member, chunk).await?;
        }
        start_offsets.extend(commits.iter().map(|it| (it.partition, Some(it.offset))));
        Ok(start_offsets)
    }
}
