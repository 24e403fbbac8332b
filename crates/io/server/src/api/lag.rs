//! Measures the lag of the consumer groups that this node coordinates.
//!
//! Lag is measured only on demand. Groups share one read of each stream partition's end offset, and
//! the result is cached for long enough to keep those reads rare.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kore_model::group::{GroupRequest, GroupResponse, GroupSummary, StreamPartitionRef};
use kore_model::{Name, Offset, Request, Response, StreamPartition};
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
const GROUPS_IN_FLIGHT: usize = 8;
/// How many offsets one batch reads. One for all of a wide group's would take tens of megabytes.
const PAGE_ROWS: usize = 512;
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

/// The last measurement.
#[derive(Default)]
pub struct LagCache(Mutex<Measurement>);

#[derive(Default)]
struct Measurement {
    expiry: Option<Instant>,
    lags: Arc<[GroupLag]>,
    /// The last group that had its turn.
    last_group: Name,
}

/// A group's offset in each partition of each of its streams. A partition that does not count has none.
type Offsets = BTreeMap<Name, Vec<Option<Offset>>>;

impl Api {
    pub(super) async fn group_lags(&self) -> Arc<[GroupLag]> {
        let mut last = self.lags.0.lock().await;
        if last.expiry.is_none_or(|it| it <= Instant::now()) {
            *last = self.measure_lags(&last).await;
        }
        last.lags.clone()
    }

    /// Measures as many groups as there is time for. The others keep their figures, and go first next time.
    async fn measure_lags(&self, last: &Measurement) -> Measurement {
        let listed = timeout(STEP_TIMEOUT, self.groups.list_by_partition()).await;
        let mut groups = Vec::from_iter(listed.into_iter().flatten().flat_map(|(_, it)| it));
        groups.sort_by_key(|it| (it.group <= last.last_group, it.group.clone()));
        let (deadline, mut begun) = (Instant::now() + STEP_TIMEOUT, 0);
        let turns = stream::iter(groups.clone()).take_while(|_| ready(Instant::now() < deadline));
        let committed = turns.map(|group| {
            begun += 1;
            self.committed_offsets(group)
        });
        let committed: Vec<_> =
            committed.buffer_unordered(GROUPS_IN_FLIGHT).filter_map(ready).collect().await;

        // Read the ends after the committed offsets, so that no end is older than its offset.
        let mut partitions = BTreeSet::new();
        for (stream, offsets) in committed.iter().flat_map(|(_, it)| it) {
            partitions.extend(counted(stream, offsets).map(|(partition, _)| partition));
        }
        let cache_time = CACHE_TIME_MIN.max(CACHE_TIME_PER_READ * partitions.len() as u32);
        let ends: BTreeMap<_, _> = gather(stream::iter(partitions).map(|it| self.end_of(it))).await;

        let waiting = BTreeSet::from_iter(groups[begun..].iter().map(|it| &it.group));
        let mut lags =
            Vec::from_iter(last.lags.iter().filter(|it| waiting.contains(&it.group)).cloned());
        for (GroupSummary { group, members, .. }, streams) in committed {
            for (stream, offsets) in streams {
                let (mut events, mut partitions_unanswered) = (0, 0);
                for (partition, offset) in counted(&stream, &offsets) {
                    match ends.get(&partition) {
                        Some(end) => events += end.0.saturating_sub(offset.0),
                        None => partitions_unanswered += 1,
                    }
                }
                let group = group.clone();
                lags.push(GroupLag { group, stream, members, events, partitions_unanswered });
            }
        }
        let last_group = groups[..begun].last().map_or(&last.last_group, |it| &it.group).clone();
        Measurement { expiry: Some(Instant::now() + cache_time), lags: lags.into(), last_group }
    }

    /// Returns the group's committed offsets. An assigned or unread partition that has none counts from
    /// offset 0.
    async fn committed_offsets(&self, group: GroupSummary) -> Option<(GroupSummary, Offsets)> {
        let ask = |request| {
            let name = group.group.clone();
            timeout(STEP_TIMEOUT, self.groups.request(&Principal::UNCHECKED, name, request))
        };
        let Ok(Ok(GroupResponse::Described(description))) = ask(GroupRequest::Describe).await
        else {
            return None;
        };
        let (map, mut offsets, mut all) = (self.node.view.map(), Offsets::new(), Vec::new());
        for (stream, &known) in &description.streams {
            let count = map.catalog.stream(stream).map_or(known, |it| it.partitions.max(known));
            offsets.insert(stream.clone(), vec![None; count as usize]);
            all.extend(partitions_of(stream).take(count as usize));
        }
        let mut set = |of: StreamPartitionRef, offset| {
            let stream = offsets.get_mut(&of.stream);
            if let Some(it) = stream.and_then(|it| it.get_mut(of.partition.0 as usize)) {
                *it = Some(offset);
            }
        };
        let unread = description.unread_partitions(&map.catalog);
        let assigned = description.members.into_iter().flat_map(|member| member.partitions);
        assigned.chain(unread).for_each(|it| set(it, Offset(0)));
        for page in all.chunks(PAGE_ROWS) {
            let fetch = GroupRequest::FetchOffsets(Some(page.to_vec()));
            let Ok(Ok(GroupResponse::Offsets(committed))) = ask(fetch).await else { return None };
            committed.into_iter().for_each(|(of, committed)| set(of, committed.offset));
        }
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

fn partitions_of(stream: &Name) -> impl Iterator<Item = StreamPartitionRef> {
    (0..).map(|it| StreamPartitionRef { stream: stream.clone(), partition: StreamPartition(it) })
}

/// The partitions that count towards a group's lag in the stream, and their offsets.
fn counted(
    stream: &Name,
    offsets: &[Option<Offset>],
) -> impl Iterator<Item = (StreamPartitionRef, Offset)> {
    partitions_of(stream).zip(offsets).filter_map(|(of, &offset)| Some((of, offset?)))
}

/// Runs the requests concurrently, and collects the results that come within [`STEP_TIMEOUT`].
async fn gather<T, C: Default + Extend<T>>(
    requests: impl futures::Stream<Item: Future<Output = Option<T>>>,
) -> C {
    let responses = requests.buffer_unordered(READS_IN_FLIGHT).filter_map(ready);
    responses.take_until(tokio::time::sleep(STEP_TIMEOUT)).collect().await
}
