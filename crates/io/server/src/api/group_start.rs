//! Looks up the offsets that a joining member's start stands for, since the group's partition does not
//! know them. The coordinator decides which to commit. See `journal/group-start.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_client::Error;
use kore_model::group::{
    GroupError, GroupHeartbeat, GroupRequest, GroupResponse, GroupSubscription, StreamPartitionRef,
};
use kore_model::{Generation, Name, NotAttempted, Offset, StreamPartition};
use kore_wire::{ReadPosition, Start};

use super::Api;
use crate::security::Principal;

impl Api {
    /// Leaves out the partitions that have a committed offset, so that a group that has begun needs
    /// none of their leaders to admit a member. It fails on any node but the group's coordinator.
    pub(super) async fn start_offsets(
        &self,
        principal: &Principal,
        group: &Name,
        beat: &GroupHeartbeat,
        timeout: Duration,
    ) -> Result<BTreeMap<StreamPartition, Offset>, GroupError> {
        if beat.known_generation != Generation(0) || beat.start == Start::OLDEST {
            return Ok(BTreeMap::new());
        }
        let GroupSubscription { stream, partitions, .. } = &beat.subscription;
        let mut fresh = BTreeSet::from_iter(partitions.iter().copied());
        if fresh.is_empty() {
            let count = self.node.view.map().catalog.stream(stream)?.partitions;
            fresh.extend((0..count).map(StreamPartition));
        }
        let named = |&partition| StreamPartitionRef { stream: stream.clone(), partition };
        let fetch = GroupRequest::FetchOffsets(Some(fresh.iter().map(named).collect()));
        if let GroupResponse::Offsets(committed) =
            self.groups.request(principal, group.clone(), fetch).await?
        {
            let valid = committed.iter().filter(|(_, it)| it.valid_offset().is_some());
            valid.for_each(|(of, _)| _ = fresh.remove(&of.partition));
        }
        let starts =
            fresh.into_iter().map(|partition| ReadPosition { partition, start: beat.start });
        let client = self.forwarder.client().with_timeout(timeout);
        client.resolve_offsets(stream, starts.collect()).await.map_err(|error| match error {
            Error::NotAttempted(invalid @ NotAttempted::Invalid(_)) => invalid.into(),
            _ => NotAttempted::Unavailable { partition: None }.into(),
        })
    }
}
