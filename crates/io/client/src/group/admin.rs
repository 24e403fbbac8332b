//! Listing, describing, resetting and deleting groups, be their members native or Kafka's.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use kore_model::group::{GroupResponse, GroupDescription, StreamPartitionRef, GroupSummary};
use kore_model::{
    UnknownOutcome, Name, Offset, PartitionId, NotAttempted, CommittedOffset, StreamPartition,
};
use kore_wire::{Fetch, GroupList, NativeGroupRequest, ReadPosition, Start};

use crate::{Client, Error};

/// Enough to ask 512 partitions in two round trips.
const LOOKUPS_IN_FLIGHT: usize = 256;

#[derive(Clone, Debug)]
pub struct GroupStatus {
    pub description: GroupDescription,
    /// Those that have a position or a holder.
    pub partitions: BTreeMap<StreamPartitionRef, GroupPartitionStatus>,
}

#[derive(Clone, Debug, Default)]
pub struct GroupPartitionStatus {
    pub committed: Option<Offset>,
    /// Read after the position. `None` if the partition did not answer.
    pub end: Option<Offset>,
    pub member: Option<Name>,
}

impl GroupPartitionStatus {
    /// How many events lie beyond the position, or beyond offset 0 if there is none.
    pub fn lag(&self) -> Option<u64> {
        Some(self.end?.0.saturating_sub(self.committed.unwrap_or_default().0))
    }
}

impl GroupStatus {
    pub fn lag(&self) -> Option<u64> {
        self.partitions.values().map(GroupPartitionStatus::lag).sum()
    }
}

impl Client {
    pub async fn groups(&self) -> Result<Vec<GroupSummary>, Error> {
        let GroupList { groups, partitions } = self.list_groups().await;
        let mut all = (0..self.map().catalog.partitions).map(PartitionId);
        match all.find(|partition| partitions.binary_search(partition).is_err()) {
            None => Ok(groups),
            partition => Err(NotAttempted::Unavailable { partition }.into()),
        }
    }

    /// Its members, its positions and its lag.
    pub async fn describe_group(&self, group: impl Into<Name>) -> Result<GroupStatus, Error> {
        let group = group.into();
        let GroupResponse::Described(description) =
            self.call_group(&group, NativeGroupRequest::Describe).await?
        else {
            return Err(UnknownOutcome::Interrupted.into());
        };
        let mut partitions = BTreeMap::<StreamPartitionRef, GroupPartitionStatus>::new();
        for (partition_ref, committed) in self.committed_offsets(group).await? {
            partitions.entry(partition_ref).or_default().committed = Some(committed);
        }
        for member in &description.members {
            for partition_ref in &member.partitions {
                partitions.entry(partition_ref.clone()).or_default().member =
                    Some(member.member.clone());
            }
        }
        let ends = stream::iter(partitions).map(async |(partition_ref, status)| {
            let end =
                self.end_offset(partition_ref.stream.clone(), partition_ref.partition).await.ok();
            (partition_ref, GroupPartitionStatus { end, ..status })
        });
        Ok(GroupStatus {
            description,
            partitions: ends.buffer_unordered(LOOKUPS_IN_FLIGHT).collect().await,
        })
    }

    /// Linearizable. A group that does not exist has none.
    pub async fn committed_offsets(
        &self,
        group: impl Into<Name>,
    ) -> Result<BTreeMap<StreamPartitionRef, Offset>, Error> {
        self.committed_offsets_of(&group.into(), Vec::new()).await
    }

    /// Moves the group's position in every partition of the stream, forwards or back, and returns
    /// where to. It is denied while the group has members, and creates one that does not exist.
    pub async fn reset_group(
        &self,
        group: impl Into<Name>,
        stream: impl Into<Name>,
        start: Start,
    ) -> Result<BTreeMap<StreamPartition, Offset>, Error> {
        let stream = stream.into();
        let partitions = self.stream(&stream).await?.partitions;
        let all = (0..partitions).map(|p| ReadPosition { partition: StreamPartition(p), start });
        let offsets = self.resolve_offsets(&stream, all.collect()).await?;
        self.set_committed_offsets(group, stream, &offsets).await?;
        Ok(offsets)
    }

    /// Like [`Self::reset_group`], for just these partitions.
    pub async fn set_committed_offsets(
        &self,
        group: impl Into<Name>,
        stream: Name,
        offsets: &BTreeMap<StreamPartition, Offset>,
    ) -> Result<(), Error> {
        let committed = |(&partition, &offset)| {
            (StreamPartitionRef { stream: stream.clone(), partition }, CommittedOffset::at(offset))
        };
        let reset = NativeGroupRequest::ResetOffsets(offsets.iter().map(committed).collect());
        Ok(self.call_group(&group.into(), reset).await.map(drop)?)
    }

    /// With its positions. It is denied while the group has members.
    pub async fn delete_group(&self, group: impl Into<Name>) -> Result<(), Error> {
        Ok(self.call_group(&group.into(), NativeGroupRequest::Delete).await.map(drop)?)
    }

    /// The offsets that these starts come to now. One past the end counts as the end.
    pub async fn resolve_offsets(
        &self,
        stream: &Name,
        starts: Vec<ReadPosition>,
    ) -> Result<BTreeMap<StreamPartition, Offset>, Error> {
        let lookups = stream::iter(starts).map(|ReadPosition { partition, start }| async move {
            let offset = match start {
                Start::End => self.end_offset(stream.clone(), partition).await?,
                Start::Offset(it) => it.min(self.end_offset(stream.clone(), partition).await?),
                Start::Time(_) => {
                    let fetch =
                        Fetch { max_bytes: 1, ..Fetch::new(stream.clone(), partition, start) };
                    self.fetch(fetch).await?.first
                }
            };
            Ok((partition, offset))
        });
        lookups.buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect().await
    }

    pub(super) async fn committed_offsets_of(
        &self,
        group: &Name,
        partitions: Vec<StreamPartitionRef>,
    ) -> Result<BTreeMap<StreamPartitionRef, Offset>, Error> {
        match self.call_group(group, NativeGroupRequest::FetchOffsets(partitions)).await? {
            GroupResponse::Offsets(committed) => {
                Ok(committed.into_iter().map(|(at, it)| (at, it.offset)).collect())
            }
            _ => Err(UnknownOutcome::Interrupted.into()),
        }
    }
}
