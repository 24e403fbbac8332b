//! Measures the lag of the consumer groups that this node coordinates.
//!
//! Lag is measured only on demand. Groups share one read of each stream partition's end offset, and
//! the result is cached for long enough to keep those reads rare.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kore_model::group::{GroupRequest, GroupResponse, GroupSummary, StreamPartitionRef};
use kore_model::{Name, Offset, Request, Response};
use kore_wire::CallOptions;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::Api;
use crate::security::Principal;
use crate::shared::inbox::RequestCost;

const CACHE_TIME_MIN: Duration = Duration::from_secs(1);
/// A result is cached this long for each read that it took, which allows 200 reads a second.
const CACHE_TIME_PER_READ: Duration = Duration::from_millis(5);
const READS_IN_FLIGHT: usize = 256;
/// The timeout for each step of a measurement. Whatever has not answered by then is left out.
const STEP_TIMEOUT: Duration = Duration::from_millis(750);

/// One group's lag in one stream.
#[derive(Clone, Debug)]
pub struct GroupLag {
    pub group: Name,
    pub stream: Name,
    pub members: u32,
    /// Events beyond the committed offsets, in the partitions that answered.
    pub events: u64,
    pub partitions_unanswered: u32,
}

/// The last measurement, and when it expires.
#[derive(Default)]
pub struct LagCache(Mutex<Option<(Instant, Arc<[GroupLag]>)>>);

impl Api {
    pub(super) async fn group_lags(&self) -> Arc<[GroupLag]> {
        let mut cache = self.lags.0.lock().await;
        if let Some((_, lags)) = cache.as_ref().filter(|(expiry, _)| Instant::now() < *expiry) {
            return lags.clone();
        }
        let (lags, reads) = self.measure_lags().await;
        let cache_time = CACHE_TIME_MIN.max(CACHE_TIME_PER_READ * reads as u32);
        cache.insert((Instant::now() + cache_time, lags.into())).1.clone()
    }

    async fn measure_lags(&self) -> (Vec<GroupLag>, usize) {
        let listed = timeout(STEP_TIMEOUT, self.groups.list_by_partition()).await;
        let groups: Vec<_> = listed.into_iter().flatten().flat_map(|(_, groups)| groups).collect();
        let committed = stream::iter(groups).map(|group| self.committed_offsets(group));
        let committed: Vec<_> = gather(committed).await;

        // Read the ends after the committed offsets, so that no end is older than its offset.
        let partitions: BTreeSet<StreamPartitionRef> =
            committed.iter().flat_map(|(_, offsets)| offsets.keys().cloned()).collect();
        let reads = partitions.len();
        let ends: BTreeMap<_, _> = gather(stream::iter(partitions).map(|it| self.end_of(it))).await;

        let mut lags = Vec::<GroupLag>::new();
        for (GroupSummary { group, members, .. }, offsets) in committed {
            for (partition, offset) in offsets {
                if lags.last().is_none_or(|it| it.group != group || it.stream != partition.stream) {
                    let (group, stream) = (group.clone(), partition.stream.clone());
                    lags.push(GroupLag {
                        group,
                        stream,
                        members,
                        events: 0,
                        partitions_unanswered: 0,
                    });
                }
                let lag = lags.last_mut().expect("it was just pushed");
                match ends.get(&partition) {
                    Some(end) => lag.events += end.0.saturating_sub(offset.0),
                    None => lag.partitions_unanswered += 1,
                }
            }
        }
        (lags, reads)
    }

    /// Returns the group's committed offsets. An assigned partition that has none counts from
    /// offset 0.
    async fn committed_offsets(
        &self,
        group: GroupSummary,
    ) -> Option<(GroupSummary, BTreeMap<StreamPartitionRef, Offset>)> {
        let ask =
            |request| self.groups.request(&Principal::UNCHECKED, group.group.clone(), request);
        let Ok(GroupResponse::Described(description)) = ask(GroupRequest::Describe).await else {
            return None;
        };
        let Ok(GroupResponse::Offsets(committed)) = ask(GroupRequest::FetchOffsets(None)).await
        else {
            return None;
        };
        let assigned = description.members.into_iter().flat_map(|member| member.partitions);
        let mut offsets: BTreeMap<_, _> =
            assigned.map(|partition| (partition, Offset(0))).collect();
        offsets.extend(
            committed.into_iter().map(|(partition, committed)| (partition, committed.offset)),
        );
        Some((group, offsets))
    }

    async fn end_of(&self, partition: StreamPartitionRef) -> Option<(StreamPartitionRef, Offset)> {
        let mut request =
            Request::EndOffset { stream: partition.stream.clone(), partition: partition.partition };
        let options = CallOptions::new(STEP_TIMEOUT);
        match self
            .respond(&Principal::UNCHECKED, &mut request, options, &mut None, RequestCost::of(0))
            .await
        {
            Ok(Response::Offset(end)) => Some((partition, end)),
            _ => None,
        }
    }
}

/// Runs the requests concurrently, and collects the results that come within [`STEP_TIMEOUT`].
async fn gather<T, C: Default + Extend<T>>(
    requests: impl futures::Stream<Item: Future<Output = Option<T>>>,
) -> C {
    let responses = requests.buffer_unordered(READS_IN_FLIGHT).filter_map(std::future::ready);
    responses.take_until(tokio::time::sleep(STEP_TIMEOUT)).collect().await
}
