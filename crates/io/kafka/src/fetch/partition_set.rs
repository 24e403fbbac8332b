//! The partitions of one fetch session, and the watchers that report their new events.

use std::time::Duration;

use anyhow::anyhow;
use futures::future::{pending, select_all};
use kafka_protocol::messages::FetchRequest;
use kore_control::{ClusterMap, Permission, Right};
use kore_model::limits;
use tokio::time::Instant;

use super::partition::{FetchContext, FetchPartition, SessionPartition};
use super::response::{PartitionResponse, TopicRef};
use crate::error::CloseReason;
use crate::session_budget::SessionClaim;
use crate::topic_partition::{Denial, Topic};
use crate::{Broker, BrokerBackend, PartitionWatcher, TopicPartition};

/// How often every partition is read again, so that clients learn what retention has deleted.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// How often partitions that are no longer requested are removed. A client leaves a partition out
/// whenever it has buffered enough of it, so removing it at once would be wasteful.
const PRUNE_INTERVAL: Duration = Duration::from_secs(60);
/// The memory that one partition takes, including its part of a watcher.
const PARTITION_BYTES: usize = size_of::<SessionPartition>() + 64;

/// The partitions that a connection has fetched recently.
pub struct PartitionSet<H: BrokerBackend> {
    /// The partitions, sorted by stream and partition number.
    partitions: Vec<SessionPartition>,
    /// One watcher for each stream.
    watchers: Vec<H::Watcher>,
    /// The partition that last did not fit in a response. It is read first, so that it cannot
    /// starve.
    first_to_read: usize,
    /// The time of the last refresh, and the backend's change count then.
    last_refresh: (Instant, u64),
    last_prune: Instant,
    claim: SessionClaim,
}

impl<H: BrokerBackend> Default for PartitionSet<H> {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            partitions: Vec::new(),
            watchers: Vec::new(),
            first_to_read: 0,
            last_refresh: (now, 0),
            last_prune: now,
            claim: SessionClaim::default(),
        }
    }
}

impl<H: BrokerBackend> PartitionSet<H> {
    /// Marks every partition to be read again if the cluster has changed, since any of them may
    /// have left this node or lost its leader. If a stream has been dropped or may no longer be
    /// read, it empties the set and returns false.
    pub fn refresh(&mut self, backend: &H, map: &ClusterMap, changes: u64) -> bool {
        if self.last_refresh.1 == changes && self.last_refresh.0.elapsed() < REFRESH_INTERVAL {
            return true;
        }
        let still_exists = |SessionPartition { topic_partition: it, .. }: &SessionPartition| {
            Topic::named(map, &it.name).is_ok_and(|topic| topic.stream.id == it.stream)
        };
        let is_valid = self.partitions.iter().all(still_exists) && self.is_readable(backend);
        if !is_valid {
            *self = Self::default();
        }
        self.partitions.iter_mut().for_each(|partition| partition.refresh(backend));
        self.last_refresh = (Instant::now(), changes);
        is_valid
    }

    /// Whether the user still has the right to read all these partitions.
    pub fn is_readable(&self, backend: &H) -> bool {
        let mut streams =
            self.partitions.chunk_by(|a, b| a.topic_partition.stream == b.topic_partition.stream);
        streams.all(|partitions| {
            backend.allows(Permission::stream(Right::Read, &partitions[0].topic_partition.name))
        })
    }

    /// Applies a request to the set. Returns an error response for each partition that does not
    /// exist or that the user may not read.
    pub fn update(
        &mut self,
        broker: &Broker<H>,
        map: &ClusterMap,
        denial: Denial,
        request: &FetchRequest,
        is_full: bool,
    ) -> Result<Vec<PartitionResponse>, CloseReason> {
        if is_full {
            self.partitions.iter_mut().for_each(SessionPartition::cancel);
        }
        for forgotten in &request.forgotten_topics_data {
            let topic = Topic::find(map, Some(&forgotten.topic), forgotten.topic_id);
            for topic_partition in
                forgotten.partitions.iter().filter_map(|&it| topic.ok()?.topic_partition(it).ok())
            {
                if let Some(partition) = self.find(&topic_partition) {
                    partition.cancel();
                }
            }
        }
        let (mut unknown_partitions, mut new) = (Vec::new(), Vec::new());
        for asked in &request.topics {
            limits::check_name_size(&asked.topic).map_err(|why| anyhow!(why))?;
            let topic = Topic::find(map, Some(&asked.topic), asked.topic_id);
            let unknown = |_| TopicRef { name: asked.topic.as_str().into(), id: asked.topic_id };
            let topic_ref = topic.map_or_else(unknown, TopicRef::of);
            let topic = topic.and_then(|it| broker.authorize(Right::Read, it.name).and(Ok(it)));
            for it in &asked.partitions {
                let requested = FetchPartition::new(it.fetch_offset, it.partition_max_bytes);
                // No map has a negative partition.
                let denial = if it.partition < 0 { Denial::Sure } else { denial };
                match topic.and_then(|topic| topic.topic_partition(it.partition)) {
                    Ok(topic_partition) => match self.find(&topic_partition) {
                        Some(partition) => partition.set_request(requested),
                        None => new.push(SessionPartition::new(
                            &broker.backend,
                            topic_ref.clone(),
                            topic_partition,
                            requested,
                        )),
                    },
                    Err(code) => unknown_partitions.push(PartitionResponse::failed(
                        topic_ref.clone(),
                        it.partition,
                        denial.code(code),
                    )),
                }
            }
        }
        if self.last_prune.elapsed() > PRUNE_INTERVAL
            && !self.partitions.iter().all(SessionPartition::is_requested)
        {
            self.partitions.retain(SessionPartition::is_requested);
            (self.last_prune, self.claim) = (Instant::now(), SessionClaim::default());
        } else if new.is_empty() {
            return Ok(unknown_partitions);
        }
        self.partitions.append(&mut new);
        broker.session_budget.grow_to(
            &mut self.claim,
            self.partitions.len() * PARTITION_BYTES,
            broker.backend.user(),
        )?;
        self.rebuild_watchers(&broker.backend);
        Ok(unknown_partitions)
    }

    /// Reads each partition that may have new events. Returns false if the response is full.
    pub async fn fill(&mut self, cx: &mut FetchContext<'_, H>) -> bool {
        let mut has_room = true;
        for nth in (self.first_to_read..self.partitions.len()).chain(0..self.first_to_read) {
            let partition = &mut self.partitions[nth];
            let watcher = &self.watchers[partition.watcher_index];
            partition.needs_read |= watcher.take_changed(partition.index_in_watcher);
            if partition.needs_read && !has_room {
                partition.refresh(&cx.broker.backend);
            } else if partition.needs_read
                && !(cx.may_hold_pages() && partition.fill(watcher, cx).await)
            {
                (self.first_to_read, has_room) = (nth, false);
            }
        }
        has_room
    }

    /// Waits until any watcher reports new events.
    pub async fn changed(&self) {
        match &self.watchers[..] {
            [] => pending().await,
            [only] => only.changed().await,
            several => {
                drop(select_all(several.iter().map(|watcher| Box::pin(watcher.changed()))).await)
            }
        }
    }

    pub fn take_responses(&mut self, is_full: bool) -> impl Iterator<Item = PartitionResponse> {
        self.partitions.iter_mut().filter_map(move |partition| partition.take_response(is_full))
    }

    fn find(&mut self, topic_partition: &TopicPartition) -> Option<&mut SessionPartition> {
        let nth = self.partitions.binary_search_by_key(
            &(topic_partition.stream, topic_partition.partition),
            SessionPartition::sort_key,
        );
        self.partitions.get_mut(nth.ok()?)
    }

    fn rebuild_watchers(&mut self, backend: &H) {
        self.partitions.sort_by_key(SessionPartition::sort_key);
        self.partitions.dedup_by_key(|partition| partition.sort_key());
        (self.watchers, self.first_to_read) = (Vec::new(), 0);
        for partitions in self
            .partitions
            .chunk_by_mut(|a, b| a.topic_partition.stream == b.topic_partition.stream)
        {
            for (index_in_watcher, partition) in partitions.iter_mut().enumerate() {
                (partition.watcher_index, partition.index_in_watcher) =
                    (self.watchers.len(), index_in_watcher);
            }
            let cluster_partitions = partitions
                .iter()
                .map(|partition| partition.topic_partition.cluster_partition)
                .collect();
            self.watchers
                .push(backend.watch(partitions[0].topic_partition.stream, cluster_partitions));
        }
    }
}
