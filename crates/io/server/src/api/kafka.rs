//! Implements [`BrokerBackend`], through which `kore_kafka` serves the Kafka protocol on this node.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kore_control::{ClusterMap, MetadataChange, MetadataProposal, Permission, Right};
use kore_kafka::{BrokerBackend, QuotaClass, StagingRequest, TopicPartition};
use kore_model::group::{GroupResult, GroupSummary};
use kore_model::transaction::TransactionRequest;
use kore_model::{
    Batch, Invalid, KeyClaim, Name, NodeId, NotAttempted, Offset, PartitionId, Request, Response,
    StreamId, Timestamp,
};
use kore_wire::{AlterCluster, CallOptions, Fetch, Leadership, Page, Start};
use tokio::time::{sleep, timeout};

use super::Api;
use super::offset_allowance::Rows;
use crate::fanout::cursor::ReadCursor;
use crate::fanout::kafka_watcher::KafkaWatcher;
use crate::security::{Authorizer, Principal};
use crate::shared::inbox::RequestCost;

/// The timeout for a request to another node. For Kafka's clients, stale metadata is better than
/// late.
const PEER_TIMEOUT: Duration = Duration::from_millis(500);
/// No client waits for a status.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A replica gives up on catching up a little before this.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a record waits for its stream's key placement, before its producer is told to retry.
const CLAIM_WAIT: Duration = Duration::from_secs(1);

/// The node's API, with the principal that one Kafka connection has logged in as.
pub struct KafkaBackend(pub Arc<Api>, pub Principal);

impl KafkaBackend {
    /// Runs a request that has been authorized.
    async fn run(&self, mut request: Request, timeout: Duration) -> Response {
        if let Request::Transaction(step) = &mut request {
            let map = self.map();
            step.sender = map.members.get(&self.id()).map(|it| it.disk.0);
            if let Ok(home) = map.catalog.route_transaction(&step.request)
                && let TransactionRequest::Batch(batch) = &mut step.request
            {
                batch.id = Some(self.0.generate_id(home));
            }
        }
        let size = match &request {
            Request::Batch(kore_model::Batch { bundle: Some(it), .. }) => it.bundle.records.len(),
            Request::Batch(batch) => batch.events.iter().map(|it| it.event.size()).sum(),
            Request::Transaction(step) => step.request.value_bytes(),
            _ => 0,
        };
        let options = CallOptions::new(timeout);
        let response = self
            .0
            .respond(&Principal::UNCHECKED, &mut request, options, &mut None, RequestCost::of(size))
            .await;
        response.map_or_else(Response::NotAttempted, Response::ignoring_replay)
    }
}

impl BrokerBackend for KafkaBackend {
    type Watcher = KafkaWatcher;

    fn id(&self) -> NodeId {
        self.0.node.id
    }

    fn user(&self) -> Option<&str> {
        self.1.user()
    }

    fn authorize(&self, needed: Permission<'_>) -> Result<(), Invalid> {
        self.0.node.auth.authorize(&self.1, needed)
    }

    fn allows(&self, needed: Permission<'_>) -> bool {
        self.0.node.auth.allows(&self.1, needed)
    }

    async fn throttle(&self, request_bytes: usize, class: QuotaClass) {
        let charge = match class {
            QuotaClass::Fetch => Authorizer::charge_fetch,
            QuotaClass::GroupCall => Authorizer::charge_group_call,
            QuotaClass::Other => Authorizer::charge,
        };
        // A node that is out of touch holds the request until it closes the connection.
        while let Err(why) = charge(&self.0.node.auth, &self.1, request_bytes) {
            sleep(if let NotAttempted::Busy { retry_after } = why {
                retry_after
            } else {
                PEER_TIMEOUT
            })
            .await;
        }
    }

    fn bulk_share(&self) -> usize {
        self.0.node.bulk.share()
    }

    async fn wait_to_send(&self, bytes: usize) {
        self.0.node.bulk.send(bytes).await
    }

    fn overload_pause(&self) -> Duration {
        self.0.node.own_share().pause()
    }

    fn count_read(&self, bytes: usize) {
        self.0.node.auth.charge_read(&self.1, bytes);
    }

    fn now(&self) -> Timestamp {
        self.0.node.view.now()
    }

    fn map(&self) -> Arc<ClusterMap> {
        self.0.node.view.map()
    }

    fn was_never_in_touch(&self) -> bool {
        let map = self.map();
        let mut placements = map.layout().groups().filter_map(|it| map.placement(it.into()));
        self.0.node.view.elections() == 0 && placements.any(|it| it.is_held_by(self.id()))
    }

    async fn latest_map(&self) -> Option<Arc<ClusterMap>> {
        timeout(PEER_TIMEOUT, self.0.forwarder.latest_map(PEER_TIMEOUT)).await.ok()?
    }

    fn leader(&self, partition: PartitionId) -> Option<NodeId> {
        self.0.node.view.leader(self.0.node.group_of(partition))
    }

    async fn leaders_known_to(&self, of: NodeId) -> Option<Vec<Leadership>> {
        if of == self.id() {
            return Some(self.0.node.view.leaders());
        }
        let (map, client) = (self.map(), self.0.forwarder.client().with_timeout(PEER_TIMEOUT));
        client.leaders_at(&map.members.get(&of)?.address).await.ok()
    }

    fn status_of(&self, node: NodeId) -> BoxFuture<'static, Option<kore_wire::NodeStatus>> {
        let (api, map) = (self.0.clone(), self.map());
        Box::pin(async move {
            if node == api.node.id {
                return timeout(STATUS_TIMEOUT, api.status()).await.ok();
            }
            api.forwarder.client().with_timeout(STATUS_TIMEOUT).member_status(&map, node).await.ok()
        })
    }

    fn change_count(&self) -> u64 {
        self.0.node.view.changes()
    }

    async fn call(&self, request: Request, timeout: Duration) -> Response {
        // Internal rows are exempt: the broker itself adds the producers' rows, and keeps each
        // user's separate.
        let allowed = self.0.node.auth.authorize_each(&self.1, |check| {
            let check = |it| if Permission::is_internal(&it) { Ok(()) } else { check(it) };
            Permission::check_request(&request, check)
        });
        if let Err(why) = allowed {
            return Response::NotAttempted(why.into());
        }
        self.run(request, timeout).await
    }

    async fn commit_as_admin(
        &self,
        needed: Permission<'_>,
        action: String,
        batch: Batch,
        timeout: Duration,
    ) -> Response {
        let commit = self.run(Request::Batch(batch), timeout);
        let outcome = |response: &Response| match response {
            Response::Final(Ok(_)) => "done".into(),
            Response::Final(Err(why)) => format!("aborted: {why}"),
            Response::NotAttempted(why) => format!("not attempted: {why}"),
            _ => "unknown".into(),
        };
        let response = self.0.node.auth.audited(&self.1, needed, action, commit, outcome).await;
        response.unwrap_or_else(|why| Response::NotAttempted(why.into()))
    }

    async fn alter_cluster(&self, change: MetadataChange, timeout: Duration) -> Response {
        let (proposal, options) = (MetadataProposal::new(0, change), CallOptions::new(timeout));
        self.0.alter_cluster(&self.1, AlterCluster { proposal, options }, RequestCost::of(0)).await
    }

    async fn claim_keys(&self, to: &TopicPartition, claim: KeyClaim) {
        _ = timeout(
            CLAIM_WAIT,
            self.0.key_claims.settle_for_producers(&to.name, to.stream, &claim),
        )
        .await;
    }

    async fn call_coordinator(
        &self,
        group: Name,
        request: kore_model::group::GroupRequest,
    ) -> GroupResult {
        let Self(api, principal) = self;
        if request == kore_model::group::GroupRequest::Delete {
            return api
                .delete_group(
                    principal,
                    &group,
                    api.groups.request(principal, group.clone(), request),
                )
                .await;
        }
        api.node.auth.authorize_group(principal, &group, &request).map_err(NotAttempted::from)?;
        api.groups.request(principal, group, request).await
    }

    async fn groups(&self) -> Option<Vec<GroupSummary>> {
        let listed: BTreeMap<_, _> = self.0.groups.list_by_partition().await.into_iter().collect();
        let partitions = (0..self.map().settings.partitions).map(PartitionId);
        let mut led = partitions.filter(|&partition| self.0.node.term_led(partition).is_ok());
        let is_shown = |it: &GroupSummary| self.allows(Permission::group(Right::Read, &it.group));
        let is_whole = led.all(|it| listed.contains_key(&it));
        is_whole.then(|| listed.into_values().flatten().filter(is_shown).collect())
    }

    async fn catch_up(&self, partition: &TopicPartition) -> Result<(), NotAttempted> {
        self.0.fanout.catch_up(&cursor(partition, Start::End)).await?;
        self.0.node.view.check_site()
    }

    fn has_caught_up(&self, partition: &TopicPartition) -> bool {
        self.0.fanout.has_caught_up(&cursor(partition, Start::End))
            && self.0.node.view.check_site().is_ok()
    }

    fn retained_offsets(&self, partition: &TopicPartition) -> Range<Offset> {
        let (node, log) = (&self.0.node, partition.log());
        let Range { start, end } = node.events.retained_offsets(log.stream, log.partition);
        start..node.end_of_transactions(log).map_or(end, |it| it.max(start))
    }

    async fn catch_up_replica(&self, partition: &TopicPartition, replica: NodeId) {
        let fetch = Fetch::new(partition.name.clone(), partition.partition, Start::End);
        let client = self.0.forwarder.client();
        _ = timeout(REPLICA_TIMEOUT, client.fetch_from(replica, fetch)).await;
    }

    fn earliest_date(&self, partition: &TopicPartition, time: Timestamp) -> Timestamp {
        self.0.node.events.earliest_date(partition.cluster_partition, time)
    }

    fn admit_staging(
        &self,
        to: &TopicPartition,
        request: StagingRequest,
    ) -> Result<(), NotAttempted> {
        let map = self.map();
        let replicas = map
            .placement(map.group_of(to.cluster_partition))
            .into_iter()
            .flat_map(|it| it.holders());
        self.0.node.staging.lock().admit(replicas, request, std::time::Instant::now())
    }

    fn may_grow_transaction(&self, id: &str, bytes: Range<usize>) -> bool {
        self.0.groups.grow(Rows::OfTransaction, id, bytes).is_ok()
    }

    fn stored_bytes(&self, partition: &TopicPartition) -> u64 {
        self.0.node.events.stored_bytes(partition.stream, partition.cluster_partition)
    }

    fn disk_usage(&self) -> (u64, u64) {
        let disk = self.0.gauges.read().disk;
        (disk.used, disk.limit)
    }

    async fn earliest(&self, partition: &TopicPartition) -> Result<Offset, NotAttempted> {
        while let Some(hole) =
            self.0.node.events.leading_hole(partition.stream, partition.cluster_partition)
        {
            match self.read(partition, Start::Offset(hole.offsets.start), 0).await {
                Ok(_) => break,
                // The read has advanced the partition's start offset, so look again.
                Err(NotAttempted::Invalid(Invalid::OffsetDropped { first, .. }))
                    if first > hole.offsets.start => {}
                Err(why) => return Err(why),
            }
        }
        Ok(self.retained_offsets(partition).start)
    }

    async fn skip_older(
        &self,
        partition: &TopicPartition,
        from: Offset,
        timestamp: Timestamp,
    ) -> Offset {
        let (node, stream, cluster_partition) =
            (self.0.node.clone(), partition.stream, partition.cluster_partition);
        let from =
            self.0.fanout.skip_older_in_tier(stream, cluster_partition, from, timestamp).await;
        let skip = move || node.events.skip_older(stream, cluster_partition, from, timestamp);
        self.0.fanout.cold_reader.search(skip).await
    }

    async fn read_local(
        &self,
        partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> Option<Page> {
        let page = cursor(partition, from).next_page(&self.0.fanout, max_bytes).await;
        self.0.node.view.check_site().and(page).ok()?
    }

    fn read_lacking(
        &self,
        partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> BoxFuture<'static, Result<Page, NotAttempted>> {
        let (api, cursor) = (self.0.clone(), cursor(partition, from));
        Box::pin(async move {
            // The peers' word holds only for a hole that was found before they were asked.
            let hole = api.node.events.leading_hole(cursor.stream, cursor.cluster_partition);
            // These futures are boxed because they are large, and many reads may wait to begin.
            let page = Box::pin(api.fanout.read_lacking(&cursor, max_bytes)).await;
            // Clients rely on the log start offset in every response, so advance it at once.
            if let Err(NotAttempted::Invalid(Invalid::OffsetDropped { first, .. })) = page
                && let Some(mut hole) = hole.filter(|it| it.offsets.start < first)
            {
                Box::pin(api.fanout.skip_dropped(&cursor, &mut hole, first)).await?;
            }
            api.node.view.check_site().and(page)
        })
    }

    fn cached_page(
        &self,
        watcher: &KafkaWatcher,
        nth: usize,
        partition: &TopicPartition,
        from: Offset,
    ) -> Option<Page> {
        let cursor = cursor(partition, Start::Offset(from));
        let page = cursor.cached_page(&self.0.node, watcher.watcher.tail_cache(nth));
        page.filter(|_| self.0.node.view.check_site().is_ok())
    }

    fn better_replica(
        &self,
        watcher: &KafkaWatcher,
        nth: usize,
        partition: &TopicPartition,
    ) -> Option<NodeId> {
        watcher.better_replica(&self.0.fanout, nth, partition.cluster_partition)
    }

    fn watch(&self, stream: StreamId, partitions: Vec<PartitionId>) -> KafkaWatcher {
        KafkaWatcher::new(self.0.fanout.notifier.watch(stream, partitions))
    }
}

fn cursor(partition: &TopicPartition, at: Start) -> ReadCursor {
    let TopicPartition { name, stream, partition, cluster_partition } = partition.clone();
    ReadCursor { name, stream, partition, cluster_partition, at }
}
