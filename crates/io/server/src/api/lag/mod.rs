//! Measures the lag of the consumer groups that this node coordinates.
//!
//! Lag is measured only on demand. Groups share one read of each stream partition's end offset, and
//! the result is cached for long enough to keep those reads rare.

mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use kore_model::group::{GroupRequest, GroupResponse, GroupSummary, StreamPartitionRef};
use kore_model::{Name, Offset, Request, Response, StreamPartition};
use kore_wire::{CallOptions, Fetch, Start};
use tokio::sync::Mutex;
use tokio::time::timeout;

use self::stalls::{PartitionLag, Stalls};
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
    /// The partitions that wait for an event which a member is retrying.
    pub partitions_retrying: u32,
    /// The longest that any one partition has been seen to lag at its present offset.
    pub stalled: Duration,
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
    stalls: Stalls,
}

/// Where a group goes on in each partition of each of its streams. A partition that does not count has none.
type Offsets = BTreeMap<Name, Vec<Option<Start>>>;

/// How many partitions of each stream a group is retrying.
type Retrying = BTreeMap<Name, u32>;

impl Api {
    pub(super) async fn group_lags(&self) -> Arc<[GroupLag]> {
        let mut last = self.lags.0.lock().await;
        if last.expiry.is_none_or(|it| it <= Instant::now()) {
            *last = self.measure_lags(&mut last).await;
        }
        last.lags.clone()
    }

    /// Measures as many groups as there is time for. The others keep their figures, and go first next time.
    async fn measure_lags(&self, last: &mut Measurement) -> Measurement {
        let listed = timeout(STEP_TIMEOUT, self.groups.list_by_partition()).await;
        if let Ok(listed) = &listed {
            last.stalls.keep_only(listed.iter().flat_map(|(_, it)| it).map(|it| &it.group));
        }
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
        let mut partitions = BTreeMap::new();
        for (stream, offsets) in committed.iter().flat_map(|(_, it, _)| it) {
            for (partition, start) in counted(stream, offsets) {
                *partitions.entry(partition).or_default() |= start == Start::OLDEST;
            }
        }
        let cache_time = CACHE_TIME_MIN.max(CACHE_TIME_PER_READ * partitions.len() as u32);
        let bounds = stream::iter(partitions).map(|(it, is_unread)| self.bounds_of(it, is_unread));
        let bounds: BTreeMap<_, _> = gather(bounds).await;

        let waiting = BTreeSet::from_iter(groups[begun..].iter().map(|it| &it.group));
        let mut lags =
            Vec::from_iter(last.lags.iter().filter(|it| waiting.contains(&it.group)).cloned());
        for (GroupSummary { group, members, .. }, streams, retrying) in committed {
            for (stream, offsets) in streams {
                let lag_of = |(of, position): (StreamPartitionRef, Start)| {
                    let events = match (bounds.get(&of), position) {
                        (Some(&Range { end, .. }), Start::Offset(start))
                        | (Some(&Range { start, end }), _) => Some(end.0.saturating_sub(start.0)),
                        (None, _) => None,
                    };
                    PartitionLag { partition: of.partition, position, events }
                };
                let each = Vec::from_iter(counted(&stream, &offsets).map(lag_of));
                let events = each.iter().filter_map(|it| it.events).sum();
                let partitions_unanswered =
                    each.iter().filter(|it| it.events.is_none()).count() as u32;
                let stalled = last.stalls.note(&group, &stream, &each, Instant::now());
                let group = group.clone();
                let partitions_retrying = retrying.get(&stream).copied().unwrap_or(0);
                lags.push(GroupLag {
                    group,
                    stream,
                    members,
                    events,
                    partitions_unanswered,
                    partitions_retrying,
                    stalled,
                });
            }
        }
        let last_group = groups[..begun].last().map_or(&last.last_group, |it| &it.group).clone();
        let (expiry, stalls) = (Some(Instant::now() + cache_time), take(&mut last.stalls));
        Measurement { expiry, lags: lags.into(), last_group, stalls }
    }

    /// Returns the group's committed offsets. An assigned or unread partition that has none counts from
    /// its oldest event.
    async fn committed_offsets(
        &self,
        group: GroupSummary,
    ) -> Option<(GroupSummary, Offsets, Retrying)> {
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
        let mut retrying = Retrying::new();
        for (of, _) in description.retries() {
            *retrying.entry(of.stream.clone()).or_default() += 1;
        }
        let unread = description.unread_partitions(&map.catalog);
        let assigned = description.members.into_iter().flat_map(|member| member.partitions);
        assigned.chain(unread).for_each(|it| set(it, Start::OLDEST));
        for page in all.chunks(PAGE_ROWS) {
            let fetch = GroupRequest::FetchOffsets(Some(page.to_vec()));
            let Ok(Ok(GroupResponse::Offsets(committed))) = ask(fetch).await else { return None };
            for (of, committed) in committed {
                set(of, committed.valid_offset().map_or(Start::OLDEST, Start::Offset));
            }
        }
        Some((group, offsets, retrying))
    }

    /// The start takes a read of an event, so it is left at 0 unless some group has no offset here.
    async fn bounds_of(
        &self,
        partition: StreamPartitionRef,
        is_unread: bool,
    ) -> Option<(StreamPartitionRef, Range<Offset>)> {
        let mut request =
            Request::EndOffset { stream: partition.stream.clone(), partition: partition.partition };
        let options = CallOptions::new(STEP_TIMEOUT);
        let Ok(Response::Offset(end)) = self
            .respond(&Principal::UNCHECKED, &mut request, options, &mut None, RequestCost::of(0))
            .await
        else {
            return None;
        };
        let mut start = Offset(0);
        if is_unread && end > start {
            let oldest = Fetch::new(partition.stream.clone(), partition.partition, Start::OLDEST);
            let page = self.fanout.fetch(&Principal::UNCHECKED, Fetch { max_bytes: 1, ..oldest });
            start = Box::pin(page).await.ok()?.first;
        }
        Some((partition, start..end))
    }
}

fn partitions_of(stream: &Name) -> impl Iterator<Item = StreamPartitionRef> {
    (0..).map(|it| StreamPartitionRef { stream: stream.clone(), partition: StreamPartition(it) })
}

/// The partitions that count towards a group's lag in the stream, and their offsets.
fn counted(
    stream: &Name,
    offsets: &[Option<Start>],
) -> impl Iterator<Item = (StreamPartitionRef, Start)> {
    partitions_of(stream).zip(offsets).filter_map(|(of, &offset)| Some((of, offset?)))
}

/// Runs the requests concurrently, and collects the results that come within [`STEP_TIMEOUT`].
async fn gather<T, C: Default + Extend<T>>(
    requests: impl futures::Stream<Item: Future<Output = Option<T>>>,
) -> C {
    let responses = requests.buffer_unordered(READS_IN_FLIGHT).filter_map(ready);
    responses.take_until(tokio::time::sleep(STEP_TIMEOUT)).collect().await
}
