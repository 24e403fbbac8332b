//! Lists, describes, resets and deletes groups, whether their members are native or Kafka's.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use kore_model::group::{
    EventRetry, GroupDescription, GroupResponse, GroupSummary, StreamPartitionRef,
};
use kore_model::{
    CommittedOffset, Name, NotAttempted, Offset, PartitionId, StreamPartition, UnknownOutcome,
};
use kore_wire::{Fetch, GroupList, NativeGroupRequest, ReadPosition, Start};

use crate::{Client, Error};

/// This is enough to ask 512 partitions in two round trips.
const LOOKUPS_IN_FLIGHT: usize = 256;

/// A group's members, and its progress in each partition.
#[derive(Clone, Debug)]
pub struct GroupStatus {
    pub description: GroupDescription,
    /// The partitions that have a committed offset or an owner, and all those of a stream that the
    /// group has read and that no member reads now.
    pub partitions: BTreeMap<StreamPartitionRef, GroupPartitionStatus>,
}

/// A group's progress in one stream partition.
#[derive(Clone, Debug, Default)]
pub struct GroupPartitionStatus {
    pub committed: Option<Offset>,
    /// The end offset, read after the committed offset. `None` if the partition did not respond.
    pub end: Option<Offset>,
    /// The offset of the oldest event. It is looked up only if there is no committed offset.
    pub oldest: Option<Offset>,
    /// The member that owns the partition.
    pub member: Option<Name>,
    /// The event that the partition waits for, if that member is retrying one.
    pub retry: Option<EventRetry>,
}

impl GroupPartitionStatus {
    /// Returns the number of events past the committed offset, or of all that are kept if there is none.
    /// It is `None` if a lookup that it needs has failed.
    pub fn lag(&self) -> Option<u64> {
        match self.end? {
            Offset(0) => Some(0),
            Offset(end) => Some(end.saturating_sub(self.committed.or(self.oldest)?.0)),
        }
    }
}

impl GroupStatus {
    /// Returns the total lag, or `None` if any partition did not respond.
    pub fn lag(&self) -> Option<u64> {
        self.partitions.values().map(GroupPartitionStatus::lag).sum()
    }
}

impl Client {
    /// Lists all groups. It fails if any partition does not respond.
    pub async fn groups(&self) -> Result<Vec<GroupSummary>, Error> {
        let GroupList { groups, partitions } = self.list_groups().await;
        let mut all = (0..self.map().catalog.partitions).map(PartitionId);
        match all.find(|partition| partitions.binary_search(partition).is_err()) {
            None => Ok(groups),
            partition => Err(NotAttempted::Unavailable { partition }.into()),
        }
    }

    /// Returns the group's members, committed offsets and lag.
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
        for (partition_ref, retry) in description.retries() {
            partitions.entry(partition_ref.clone()).or_default().retry = Some(retry.clone());
        }
        for partition_ref in description.unread_partitions(&self.map().catalog) {
            partitions.entry(partition_ref).or_default();
        }
        let ends = stream::iter(partitions).map(async |(partition_ref, status)| {
            let end =
                self.end_offset(partition_ref.stream.clone(), partition_ref.partition).await.ok();
            let mut oldest = None;
            if status.committed.is_none() && end > Some(Offset(0)) {
                let fetch = Fetch::new(
                    partition_ref.stream.clone(),
                    partition_ref.partition,
                    Start::OLDEST,
                );
                oldest = self.fetch(Fetch { max_bytes: 1, ..fetch }).await.ok().map(|it| it.first);
            }
            (partition_ref, GroupPartitionStatus { end, oldest, ..status })
        });
        Ok(GroupStatus {
            description,
            partitions: ends.buffer_unordered(LOOKUPS_IN_FLIGHT).collect().await,
        })
    }

    /// Reads the group's committed offsets, linearizably. A group that does not exist has none.
    pub async fn committed_offsets(
        &self,
        group: impl Into<Name>,
    ) -> Result<BTreeMap<StreamPartitionRef, Offset>, Error> {
        self.committed_offsets_of(&group.into(), Vec::new()).await
    }

    /// Sets the group's committed offset in every partition of the stream, forward or back, and
    /// returns the new offsets. It fails while the group has members. It creates a group that does
    /// not exist.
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

    /// Like [`Self::reset_group`], but only for these partitions.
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

    /// Deletes the group and its committed offsets. It fails while the group has members.
    pub async fn delete_group(&self, group: impl Into<Name>) -> Result<(), Error> {
        Ok(self.call_group(&group.into(), NativeGroupRequest::Delete).await.map(drop)?)
    }

    /// Returns the offset that each position stands for now. An offset past the end becomes the
    /// end.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_of_a_partition_with_no_offset_is_unknown_if_its_oldest_event_is() {
        let lag = |oldest, end| {
            GroupPartitionStatus { oldest, end: Some(Offset(end)), ..Default::default() }.lag()
        };
        assert_eq!([lag(None, 9), lag(Some(Offset(7)), 9), lag(None, 0)], [None, Some(2), Some(0)]);
    }
}
