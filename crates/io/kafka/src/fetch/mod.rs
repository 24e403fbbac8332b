//! Fetch requests, which any replica serves from the record batches that it has stored.
//!
//! Each connection has one *fetch session*, which remembers the partitions last requested and
//! watches them for new events. So a fetch reads only the partitions that have changed, whether or
//! not the client uses Kafka's incremental fetch sessions. A client that does use them sends only
//! what has changed, and is sent only the partitions with something to report.

mod in_step;
mod lacking;
mod partition;
mod partition_set;
mod response;

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::FetchRequest;
use kore_budget::{FairPermit, MemoryClaim};
use kore_control::ClusterMap;
use kore_model::{Name, limits};
use tokio::time::{Instant, timeout_at};

pub use self::in_step::LaggingFollowers;
use self::lacking::LackingReads;
use self::partition::FetchContext;
use self::partition_set::PartitionSet;
use self::response::FetchResponse;
use crate::error::CloseReason;
use crate::request::{RequestHead, millis};
use crate::response::EncodedResponse;
use crate::session_budget::SMALL_BYTES;
use crate::topic_partition::Topic;
use crate::{Broker, BrokerBackend};

const RESPONSE_BYTES_MAX: usize = 8 << 20;
/// A response may take this fraction of what is free in the first half of the response budget. So
/// responses shrink as unread ones pile up.
const SPARE_BUDGET_DIVISOR: usize = 16;
/// A fetch that has an error waits this long, because some clients retry at once.
const ERROR_DELAY: Duration = Duration::from_millis(20);
/// How long one fetch may spend on replicas that have yet to catch up, over all its partitions.
const CATCH_UP_TIME: Duration = Duration::from_secs(2);
/// No node's rack has a longer name.
const RACK_BYTES_MAX: usize = 300;
/// The first version whose response can name a preferred read replica.
const PREFERRED_REPLICA_VERSION: i16 = 11;
/// The session epochs that make a request a full fetch, rather than an incremental one.
const OPENS_SESSION: i32 = 0;
const WANTS_NO_SESSION: i32 = -1;

/// What one connection remembers between its fetches.
pub struct FetchSession<H: BrokerBackend> {
    /// The session's ID and the epoch of its next request, if the client knows of it.
    id_and_epoch: Option<(i32, i32)>,
    partitions: PartitionSet<H>,
    lacking_reads: LackingReads,
}

/// The part of a request that is kept while the fetch waits.
struct FetchParams {
    deadline: Instant,
    min_bytes: usize,
    max_bytes: usize,
    rack: Option<Name>,
    may_deal: bool,
}

impl<H: BrokerBackend> Default for FetchSession<H> {
    fn default() -> Self {
        Self {
            id_and_epoch: None,
            partitions: PartitionSet::default(),
            lacking_reads: LackingReads::default(),
        }
    }
}

impl<H: BrokerBackend> FetchSession<H> {
    /// Serves one Fetch request. `claim` covers the request's memory, and is released before the
    /// wait. `may_deal` says whether this client may be sent to a follower that it has not asked for.
    pub async fn fetch(
        &mut self,
        broker: &Broker<H>,
        head: &RequestHead,
        request: FetchRequest,
        may_deal: bool,
        claim: MemoryClaim,
    ) -> Result<EncodedResponse, CloseReason> {
        let is_full = matches!(request.session_epoch, OPENS_SESSION | WANTS_NO_SESSION);
        // Read the counter before the map, so that no change goes unnoticed.
        let changes = broker.backend.change_count();
        let has_all = |map: &ClusterMap| {
            request.topics.iter().all(|it| {
                let last = it.partitions.iter().map(|it| it.partition).max().unwrap_or(0);
                let topic = Topic::find(map, Some(&it.topic), it.topic_id);
                topic.is_ok_and(|topic| topic.topic_partition(last).is_ok())
            })
        };
        let (map, denial) = broker.map_to_deny_by(has_all).await;
        let is_valid = self.partitions.refresh(&broker.backend, &map, changes);
        let id_and_epoch = self.id_and_epoch.take().filter(|_| is_valid);
        let session_not_found = || FetchResponse::failed(Code::FetchSessionIdNotFound).encode(head);
        if !is_full && id_and_epoch != Some((request.session_id, request.session_epoch)) {
            return session_not_found();
        }
        let mut responses = self.partitions.update(broker, &map, denial, &request, is_full)?;
        // A session cannot hold an unknown partition, so a client that names one must keep sending
        // full fetches.
        let has_unknown_partitions = !responses.is_empty();
        self.id_and_epoch = match request.session_epoch {
            _ if has_unknown_partitions && !is_full => return session_not_found(),
            _ if has_unknown_partitions => None,
            WANTS_NO_SESSION => None,
            OPENS_SESSION => Some((rand::random_range(1..=i32::MAX), 1)),
            epoch => Some((request.session_id, epoch.checked_add(1).unwrap_or(1))),
        };
        let params =
            FetchParams::of(request, may_deal && head.version >= PREFERRED_REPLICA_VERSION);
        drop(claim);
        let mut permits = Vec::new();
        let bytes =
            self.read_or_wait(broker, &map, params, has_unknown_partitions, &mut permits).await;
        broker.backend.wait_to_send(bytes).await;
        // A right may have been revoked during the wait.
        if !self.partitions.is_readable(&broker.backend) {
            *self = Self::default();
            return session_not_found();
        }
        broker.backend.count_read(bytes);
        responses.extend(self.partitions.take_responses(is_full));
        FetchResponse { error: None, session: self.id_and_epoch.map_or(0, |(id, _)| id), responses }
            .encode(head)
    }

    /// Reads, and waits for the watchers, until it has `min_bytes`, the response is full, memory is
    /// short, or the deadline passes. Returns how many bytes it read.
    async fn read_or_wait(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        params: FetchParams,
        has_errors: bool,
        permits: &mut Vec<FairPermit>,
    ) -> usize {
        let responses = &broker.memory.responses;
        let fair_share =
            (responses.limit() / 2).saturating_sub(responses.held()) / SPARE_BUDGET_DIVISOR;
        let room = params.max_bytes.min(fair_share.clamp(SMALL_BYTES / 2, RESPONSE_BYTES_MAX));
        let room = room.min(broker.backend.bulk_share());
        let (rack, error_deadline) = (params.rack.as_deref(), Instant::now() + ERROR_DELAY);
        let catch_up_deadline = Instant::now() + CATCH_UP_TIME;
        let mut cx = FetchContext {
            broker,
            map,
            rack,
            may_deal: params.may_deal,
            room,
            bytes_read: 0,
            has_errors,
            catch_up_deadline,
            lacking_reads: &self.lacking_reads,
            deadline_if_empty: params.deadline,
            bytes_held: 0,
            permits,
        };
        loop {
            let before = cx.bytes_read;
            if !self.partitions.fill(&mut cx).await
                || cx.bytes_read >= params.min_bytes
                || !cx.may_hold_pages()
            {
                return cx.bytes_read;
            }
            let deadline = match cx.bytes_read {
                _ if cx.has_errors => params.deadline.min(error_deadline),
                0 => cx.deadline_if_empty,
                _ => params.deadline,
            };
            let may_have_more = cx.bytes_read > before && Instant::now() < deadline;
            let (changed, ended) =
                (pin!(self.partitions.changed()), pin!(self.lacking_reads.ended()));
            if !may_have_more && timeout_at(deadline, select(changed, ended)).await.is_err() {
                return cx.bytes_read;
            }
        }
    }
}

impl FetchParams {
    fn of(request: FetchRequest, may_deal: bool) -> Self {
        let rack = request.rack_id.as_str();
        Self {
            deadline: Instant::now() + millis(request.max_wait_ms).min(limits::TIMEOUT),
            min_bytes: request.min_bytes.max(0) as usize,
            max_bytes: request.max_bytes.max(0) as usize,
            rack: (1..=RACK_BYTES_MAX).contains(&rack.len()).then(|| rack.into()),
            may_deal: may_deal && rack.is_empty(),
        }
    }
}
