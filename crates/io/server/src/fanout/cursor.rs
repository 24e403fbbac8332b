//! Reads pages of events from this node's replicas: from memory if they are there, else from disk.

use std::time::Duration;

use kore_budget::LogLimit;
use kore_control::ClusterMap;
use kore_model::{
    EventLogId, Invalid, Name, NotAttempted, Offset, PartitionId, StreamId, StreamPartition,
};
use kore_storage::{Error, EventLookup, FetchedEvents, Hole, ReadMiss};
use kore_wire::{Page, ReadPosition, Start};
use tokio::time::{Instant, sleep};
use tracing::warn;

use super::Fanout;
use super::tail_cache::TailCache;
use crate::shared::node::Node;

/// The size limit for a page of the tail cache.
const CACHED_PAGE_BYTES: usize = 256 << 10;
/// How long a read of a compacted stream waits for its replica to hear how far its peers have purged.
/// A new replica, or the replica of a new stream, needs under half a second.
const PURGES_TIMEOUT: Duration = Duration::from_secs(1);
const PURGES_POLL: Duration = Duration::from_millis(20);

/// A consumer's position in one stream partition.
#[derive(Clone, Debug)]
pub struct ReadCursor {
    pub name: Name,
    pub stream: StreamId,
    pub partition: StreamPartition,
    /// The Raft partition whose log holds this stream partition.
    pub cluster_partition: PartitionId,
    /// Where the next page starts. After the first page, this is always an offset.
    pub at: Start,
}

impl ReadCursor {
    pub fn new(map: &ClusterMap, name: &Name, from: ReadPosition) -> Result<Self, Invalid> {
        let (stream, ReadPosition { partition, start }) = (map.catalog.stream(name)?, from);
        let cluster_partition = map.catalog.cluster_partition(stream, partition)?;
        Ok(Self { name: name.clone(), stream: stream.id, partition, cluster_partition, at: start })
    }

    pub fn log(&self) -> EventLogId {
        EventLogId { stream: self.stream, partition: self.cluster_partition }
    }

    pub fn position(&self) -> ReadPosition {
        ReadPosition { partition: self.partition, start: self.at }
    }

    /// A cursor at the start of a hole. Returns `None` if the map does not have the hole's stream.
    pub fn at_hole(map: &ClusterMap, hole: &Hole) -> Option<Self> {
        let (name, stream) = map.catalog.streams.iter().find(|(_, it)| it.id == hole.stream)?;
        let all = map.catalog.partitions;
        let partition = StreamPartition((all + hole.partition.0 - stream.first.0) % all);
        Self::new(map, name, ReadPosition { partition, start: Start::Offset(hole.offsets.start) })
            .ok()
    }

    /// Returns the next page from the tail cache, if the cursor is among the partition's newest
    /// events. The cursor does not advance.
    pub fn cached_page(&self, node: &Node, tail_cache: &TailCache) -> Option<Page> {
        let Start::Offset(first) = self.at else { return None };
        if self.may_miss_deletion(node, first) {
            return None;
        }
        let start = || node.events.retained_offsets(self.stream, self.cluster_partition).start;
        let page = tail_cache.page(first, node.events.truncations(), start, |first| {
            let found = node.events.read_from_memory(
                self.stream,
                self.cluster_partition,
                first,
                CACHED_PAGE_BYTES,
            );
            Some(to_page(self.partition, first, found?.ok()?))
        })?;
        let (cached_end, page) = (page.end, node.readable_part(self.log(), page));
        // A reader that is told of more events asks again at once, and waits for no wake-up.
        if page.end > cached_end {
            tail_cache.mark_stale();
        }
        Some(page)
    }

    /// Like [`Self::next_stored_page`], but with no part of a transaction that is still being published.
    pub async fn next_page(
        &mut self,
        fanout: &Fanout,
        max_bytes: usize,
    ) -> Result<Option<Page>, NotAttempted> {
        let page = self.next_stored_page(fanout, max_bytes).await?;
        let page = page.map(|it| fanout.node.readable_part(self.log(), it));
        Ok(page.inspect(|it| self.at = Start::Offset(it.next)))
    }

    /// Reads the next page and advances the cursor. The page is empty if the replica has no events
    /// there yet. Returns `None` if the cursor is in a hole, or at events that may be stale. Fails
    /// only if it is before the replica's start.
    pub async fn next_stored_page(
        &mut self,
        fanout: &Fanout,
        max_bytes: usize,
    ) -> Result<Option<Page>, NotAttempted> {
        let Self { stream, partition, cluster_partition, at, .. } = *self;
        let (node, mut deadline) = (&fanout.node, None);
        loop {
            let first = match at {
                Start::Offset(offset) => offset,
                Start::End => node.readable_end(self.log()),
                Start::Time(time) => {
                    let (shared, time) =
                        (node.clone(), node.events.earliest_date(cluster_partition, time));
                    let find = move || {
                        or_missing(shared.events.offset_at(stream, cluster_partition, time))
                    };
                    let Ok(offset) = fanout.cold_reader.search(find).await else { return Ok(None) };
                    offset
                }
            };
            if self.may_miss_deletion(node, first) {
                let deadline = *deadline.get_or_insert_with(|| Instant::now() + PURGES_TIMEOUT);
                if node.events.awaits_peers_purges(stream, cluster_partition)
                    && Instant::now() < deadline
                {
                    sleep(PURGES_POLL).await;
                    continue;
                } else if self.may_miss_deletion(node, first) {
                    // It is asked again, because the peers may have answered just now.
                    return Ok(None);
                }
            }
            let found =
                match node.events.read_from_memory(stream, cluster_partition, first, max_bytes) {
                    Some(found) => found.map(|fetched| to_page(partition, first, fetched)),
                    None => self.cold_page(fanout, first, max_bytes).await,
                };
            match found {
                Ok(page) => {
                    self.at = Start::Offset(page.next);
                    return Ok(Some(page));
                }
                Err(ReadMiss::Missing) => return Ok(None),
                Err(ReadMiss::Dropped { first: kept }) if matches!(at, Start::Offset(_)) => {
                    return Err(Invalid::OffsetDropped { asked: first, first: kept }.into());
                }
                // Retention dropped the offset just after we had looked it up, so look again.
                Err(ReadMiss::Dropped { .. }) => {}
            }
        }
    }

    fn may_miss_deletion(&self, node: &Node, first: Offset) -> bool {
        self.was_ever_compacted(node)
            && node.events.may_miss_deletion(self.stream, self.cluster_partition, first)
    }

    fn was_ever_compacted(&self, node: &Node) -> bool {
        let map = node.view.borrow_map();
        map.catalog.streams.get(&self.name).is_some_and(|it| map.catalog.was_ever_compacted(it))
    }

    /// Reads a page from disk. A cached page may start earlier or be larger, so it is trimmed.
    async fn cold_page(
        &self,
        fanout: &Fanout,
        first: Offset,
        max_bytes: usize,
    ) -> EventLookup<Page> {
        let node = &fanout.node;
        let (Self { stream, partition, cluster_partition, .. }, shared) =
            (self.clone(), node.clone());
        let read = move || {
            let found = or_missing(shared.events.read(stream, cluster_partition, first, max_bytes));
            found.map(|fetched| to_page(partition, first, fetched))
        };
        let truncations = node.events.truncations();
        let page = fanout.cold_reader.page((stream, partition), first, truncations, read).await?;
        Ok(Page {
            end: node.events.end(stream, cluster_partition),
            ..page.rest_from(first).within(max_bytes)
        })
    }
}

/// Treats a failed read as a hole, because another replica may have the events.
pub(super) fn or_missing<T>(read: Result<EventLookup<T>, Error>) -> EventLookup<T> {
    read.unwrap_or_else(|error| {
        static LIMIT: LogLimit = LogLimit::new();
        if let Some(skipped) = LIMIT.admit() {
            warn!(%error, skipped, "cannot read events");
        }
        Err(ReadMiss::Missing)
    })
}

fn to_page(partition: StreamPartition, first: Offset, fetched: FetchedEvents) -> Page {
    let FetchedEvents { record_batches, next, end } = fetched;
    let batches = match <[_; 1]>::try_from(record_batches) {
        Ok([only]) => only,
        Err(several) => several.concat().into(),
    };
    Page { partition, first, next, end, batches }
}
