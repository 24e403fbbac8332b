//! One partition of a fetch session.

use std::ops::Range;

use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use kore_budget::FairPermit;
use kore_control::ClusterMap;
use kore_model::{Invalid, NodeId, NotAttempted, Offset, StreamId, StreamPartition};
use kore_records::RecordBatch;
use kore_wire::{Page, Start};
use tokio::time::Instant;

use super::lacking::{LackingRead, LackingReads, ReadBasis};
use super::response::{PartitionResponse, TopicRef};
use crate::leaders::live_replicas;
use crate::response::UNCOUNTED_BYTES;
use crate::{Broker, BrokerBackend, PartitionWatcher, TopicPartition};

/// What a fetch session remembers about one partition, and what the current fetch has read from it.
pub struct SessionPartition {
    pub topic_partition: TopicPartition,
    topic_ref: TopicRef,
    /// The index of its watcher in the session, and its own index in that watcher.
    pub watcher_index: usize,
    pub index_in_watcher: usize,
    /// Whether a read might find something that the last one did not.
    pub needs_read: bool,
    /// What the client last asked for. It applies until the client changes or cancels it.
    requested: FetchPartition,
    is_requested: bool,
    /// The log start offset, and the highest log end offset seen so far.
    retained: Range<Offset>,
    /// The log start offset and the high watermark in the last response.
    last_reported: Option<Range<Offset>>,
    /// Whether this node was the leader when the partition last had nothing to read.
    was_leader: bool,
    /// Where the client's last page ended. A read from anywhere else is a new reader's.
    goes_on_from: Option<Offset>,
    lacking_read: Option<Box<LackingRead>>,
    /// Whether the last such read failed.
    has_failed: bool,
    data: PartitionData,
}

/// What a client asks of one partition: an offset and a limit in bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FetchPartition {
    from: Offset,
    max_bytes: usize,
}

/// What the current fetch has read from one partition.
#[derive(Default)]
struct PartitionData {
    batches: Vec<Bytes>,
    bytes: usize,
    next: Option<Offset>,
    error: Option<Code>,
    preferred_replica: Option<NodeId>,
}

/// The state that all partitions share during one fetch.
pub struct FetchContext<'a, H> {
    pub broker: &'a Broker<H>,
    pub map: &'a ClusterMap,
    /// The client's `client.rack`.
    pub rack: Option<&'a str>,
    /// Whether the client can be sent to any follower. One that names a rack wants to stay in it.
    pub may_deal: bool,
    /// The most bytes of record batches that the response may have.
    pub room: usize,
    pub bytes_read: usize,
    pub has_errors: bool,
    /// After this, the fetch waits for no more replicas to catch up.
    pub catch_up_deadline: Instant,
    pub lacking_reads: &'a LackingReads,
    /// How long the fetch waits while it has nothing to say.
    pub deadline_if_empty: Instant,
    /// How much of `bytes_read` the permits cover.
    pub bytes_held: usize,
    pub permits: &'a mut Vec<FairPermit>,
}

impl<H: BrokerBackend> FetchContext<'_, H> {
    /// Claims memory for the pages that have been read. Without that, the fetch must answer now.
    pub fn may_hold_pages(&mut self) -> bool {
        let more = self.bytes_read - self.bytes_held;
        if more > UNCOUNTED_BYTES {
            let Some(permit) = self.broker.held_pages.take(self.broker.backend.user(), more) else {
                return false;
            };
            self.permits.push(permit);
            self.bytes_held = self.bytes_read;
        }
        true
    }
}

impl FetchPartition {
    /// A negative offset is out of range, like any that is past the end.
    pub fn new(from: i64, max_bytes: i32) -> Self {
        Self { from: Offset(from as u64), max_bytes: max_bytes.max(0) as usize }
    }
}

impl SessionPartition {
    pub fn new(
        backend: &impl BrokerBackend,
        topic_ref: TopicRef,
        topic_partition: TopicPartition,
        requested: FetchPartition,
    ) -> Self {
        let retained = backend.retained_offsets(&topic_partition);
        let was_leader = backend.leader(topic_partition.cluster_partition) == Some(backend.id());
        Self {
            topic_partition,
            topic_ref,
            watcher_index: 0,
            index_in_watcher: 0,
            needs_read: true,
            requested,
            is_requested: true,
            retained,
            last_reported: None,
            was_leader,
            goes_on_from: None,
            lacking_read: None,
            has_failed: false,
            data: PartitionData::default(),
        }
    }

    pub fn sort_key(&self) -> (StreamId, StreamPartition) {
        (self.topic_partition.stream, self.topic_partition.partition)
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested
    }

    pub fn set_request(&mut self, requested: FetchPartition) {
        self.needs_read |= requested != self.requested;
        (self.requested, self.is_requested) = (requested, true);
    }

    pub fn cancel(&mut self) {
        (self.is_requested, self.last_reported) = (false, None);
    }

    /// Refreshes the partition's start and end offsets, and marks it to be read.
    pub fn refresh(&mut self, backend: &impl BrokerBackend) {
        let Range { start, end } = backend.retained_offsets(&self.topic_partition);
        (self.retained, self.needs_read) = (start..end.max(self.retained.end), true);
    }

    /// Reads what it can for the current fetch. Returns false if there are events that did not fit.
    pub async fn fill<H: BrokerBackend>(
        &mut self,
        watcher: &H::Watcher,
        cx: &mut FetchContext<'_, H>,
    ) -> bool {
        if !self.is_requested || self.data.error.is_some() {
            return true;
        }
        if self.data.batches.is_empty() && self.data.preferred_replica.is_none() {
            self.data.preferred_replica = self.preferred_read_replica(watcher, cx);
        }
        let fits = if self.data.preferred_replica.is_some() {
            Ok(true)
        } else {
            self.read(watcher, cx).await
        };
        self.data.error = fits.err().filter(|_| self.data.batches.is_empty());
        cx.has_errors |= fits.is_err() || self.data.preferred_replica.is_some();
        fits.unwrap_or(true)
    }

    /// Takes the partition's part of the response. An incremental fetch omits a partition that has
    /// nothing new to report.
    pub fn take_response(&mut self, is_full: bool) -> Option<PartitionResponse> {
        let PartitionData { batches, error, preferred_replica, .. } =
            std::mem::take(&mut self.data);
        self.lacking_read
            .take_if(|_| !self.is_requested || error.is_some() || preferred_replica.is_some());
        let has_content = !batches.is_empty() || error.is_some() || preferred_replica.is_some();
        // Read again next time: only the client's next offset shows whether it has consumed these
        // records.
        self.needs_read |= has_content;
        let offsets = Some(self.retained.clone());
        let is_unchanged = !is_full && !has_content && self.last_reported == offsets;
        if !self.is_requested || is_unchanged {
            return None;
        }
        self.last_reported = offsets;
        let (topic_ref, partition) =
            (self.topic_ref.clone(), self.topic_partition.partition.0 as i32);
        let retained =
            self.last_reported.clone().filter(|_| error != Some(Code::NotLeaderOrFollower));
        Some(PartitionResponse {
            topic_ref,
            partition,
            error,
            retained,
            preferred_replica,
            batches,
        })
    }

    /// The replica to which this node redirects the client: one in its rack, or else one that sends
    /// less. Only a leader redirects, and only for an offset that it has. Java's client does not believe
    /// a follower that calls an offset out of range, and comes back to hear it from the leader.
    fn preferred_read_replica<H: BrokerBackend>(
        &self,
        watcher: &H::Watcher,
        cx: &FetchContext<H>,
    ) -> Option<NodeId> {
        let (Broker { backend, .. }, map) = (cx.broker, cx.map);
        let is_in_step = |&node: &NodeId| {
            !cx.broker.is_lagging(map, self.topic_partition.cluster_partition, node)
        };
        let Some(rack) = cx.rack else {
            let is_live = self.goes_on_from == Some(self.requested.from);
            let better =
                || backend.better_replica(watcher, self.index_in_watcher, &self.topic_partition);
            return (cx.may_deal && is_live).then(better).flatten().filter(is_in_step);
        };
        let is_in_client_rack = |node: &NodeId| {
            map.members.get(node).is_some_and(|it| it.rack == rack && it.kafka.is_some())
        };
        let Range { start, end } = backend.retained_offsets(&self.topic_partition);
        let may_redirect = backend.leader(self.topic_partition.cluster_partition)
            == Some(backend.id())
            && (start..=end).contains(&self.requested.from)
            && !is_in_client_rack(&backend.id());
        live_replicas(map, self.topic_partition.cluster_partition)
            .find(|node| may_redirect && is_in_client_rack(node) && is_in_step(node))
    }

    /// Reads one page, and returns whether it fitted. The first record batch of a response is sent
    /// whatever its size, so that no limit can block a consumer.
    async fn read<H: BrokerBackend>(
        &mut self,
        watcher: &H::Watcher,
        cx: &mut FetchContext<'_, H>,
    ) -> Result<bool, Code> {
        let backend = &cx.broker.backend;
        if !self.topic_partition.is_held_by(backend.id(), cx.map) {
            return Err(Code::NotLeaderOrFollower);
        }
        let mut from = self.data.next.unwrap_or(self.requested.from);
        if self.goes_on_from != Some(from) || !backend.has_caught_up(&self.topic_partition) {
            if Instant::now() > cx.catch_up_deadline
                || Box::pin(backend.catch_up(&self.topic_partition)).await.is_err()
            {
                return Err(Code::NotLeaderOrFollower);
            }
            self.goes_on_from = Some(from);
            self.refresh(backend);
        }
        let room = cx.room.saturating_sub(cx.bytes_read);
        let room = room.min(self.requested.max_bytes.saturating_sub(self.data.bytes));
        let cached =
            backend.cached_page(watcher, self.index_in_watcher, &self.topic_partition, from);
        let mut page = match cached {
            Some(page) if page.batches.len() <= room => Some(page),
            // The future is boxed because it is large, and few reads need it.
            _ => Box::pin(self.read_page(cx, from, room)).await?,
        };
        // KafkaJS does not advance past a response that has no records, so read on to the next one.
        while let Some(passed) =
            page.take_if(|it| !it.is_empty() && it.next < it.end && is_compacted_away(it))
        {
            from = passed.next;
            let read =
                Box::pin(backend.read(&self.topic_partition, Start::Offset(from), room)).await;
            self.refresh(backend);
            page = Some(read.map_err(code_of_failed_read)?);
        }
        let Some(page) = page else { return Ok(true) };
        let is_too_large = page.batches.len() > room && cx.bytes_read > 0;
        self.lacking_read.take_if(|_| !is_too_large);
        self.retained.end = self.retained.end.max(page.end);
        if page.is_empty() {
            self.check_idle(cx.broker, cx.map, from).await?;
            self.needs_read = false;
            return Ok(true);
        } else if is_too_large {
            return Ok(false);
        }
        if cx.may_deal {
            watcher.note_page(self.index_in_watcher, &page);
        }
        self.needs_read = page.next < page.end;
        (self.data.next, self.goes_on_from) = (Some(page.next), Some(page.next));
        self.data.bytes += page.batches.len();
        cx.bytes_read += page.batches.len();
        self.data.batches.push(page.batches);
        Ok(true)
    }

    /// Returns `None` while the page is being read in the background.
    async fn read_page<H: BrokerBackend>(
        &mut self,
        cx: &mut FetchContext<'_, H>,
        from: Offset,
        room: usize,
    ) -> Result<Option<Page>, Code> {
        let backend = &cx.broker.backend;
        let local = backend.read_local(&self.topic_partition, Start::Offset(from), room).await;
        self.refresh(backend);
        if local.is_some() {
            return Ok(local);
        }
        let is_retained = from >= self.retained.start;
        let basis = ReadBasis { from, is_retained, changes: backend.change_count() };
        self.lacking_read.take_if(|it| !it.is_valid(basis));
        let read = self.lacking_read.get_or_insert_with(|| {
            let (partition, bytes) = (&self.topic_partition, cx.room.min(self.requested.max_bytes));
            cx.lacking_reads.start(cx.broker, partition, basis, bytes, self.has_failed).into()
        });
        let Some(page) = read.page() else {
            let awaited_until = read.awaited_until.min(cx.catch_up_deadline);
            cx.deadline_if_empty = cx.deadline_if_empty.max(awaited_until);
            return Ok(None);
        };
        self.has_failed = page.is_err();
        self.refresh(backend);
        page.map(Some).map_err(code_of_failed_read)
    }

    /// Decides whether a read that found nothing should wait, or return an error.
    ///
    /// - A replica with no leader may be cut off, and would wait for ever. So would one that has stalled.
    /// - A follower learns of commits late, so a former leader tells its client once to refresh its
    ///   metadata.
    /// - A lagging replica must not call an offset out of range, because the client would then
    ///   reset its position. It asks the leader first.
    async fn check_idle<H: BrokerBackend>(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        from: Offset,
    ) -> Result<(), Code> {
        let leader = broker.backend.leader(self.topic_partition.cluster_partition);
        let was_leader =
            std::mem::replace(&mut self.was_leader, leader == Some(broker.backend.id()));
        let is_lagging =
            broker.is_lagging(map, self.topic_partition.cluster_partition, broker.backend.id());
        if leader.is_none() || is_lagging || (was_leader && !self.was_leader) {
            return Err(Code::NotLeaderOrFollower);
        }
        if from > self.retained.end {
            self.retained.end = Box::pin(broker.end_offset(&self.topic_partition)).await?;
        }
        if from > self.retained.end { Err(Code::OffsetOutOfRange) } else { Ok(()) }
    }
}

fn code_of_failed_read(reason: NotAttempted) -> Code {
    match reason {
        NotAttempted::Invalid(Invalid::OffsetDropped { .. }) => Code::OffsetOutOfRange,
        _ => Code::NotLeaderOrFollower,
    }
}

/// Whether compaction has removed every record of the page.
fn is_compacted_away(page: &Page) -> bool {
    RecordBatch::peek(&page.batches).is_ok_and(|it| it.compacted.is_some())
        && page.records().next().is_none()
}
