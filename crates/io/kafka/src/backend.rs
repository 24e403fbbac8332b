//! What the Kafka protocol needs from the node that it runs on.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kore_control::{ClusterMap, MetadataChange, Permission};
use kore_model::group::{GroupResult, GroupSummary};
use kore_model::{
    Batch, Invalid, KeyClaim, Name, NodeId, NotAttempted, Offset, PartitionId, Request, Response,
    StreamId, Timestamp,
};
use kore_wire::{Leadership, NodeStatus, Page, Start};

use crate::TopicPartition;

/// The node, acting for one user.
///
/// [`Self::call`], [`Self::alter_cluster`], [`Self::call_coordinator`] and [`Self::groups`] check
/// that user's rights themselves. Before reading events, the caller must use [`Self::authorize`].
pub trait BrokerBackend: Send + Sync + 'static {
    type Watcher: PartitionWatcher;

    fn id(&self) -> NodeId;

    /// The user's name, or `None` if security is off.
    fn user(&self) -> Option<&str>;

    /// Checks a permission, and records a failure in the audit log.
    fn authorize(&self, needed: Permission<'_>) -> Result<(), Invalid>;

    /// Checks a permission without auditing. It is for filtering lists.
    fn allows(&self, needed: Permission<'_>) -> bool;

    /// Waits until the user's quotas have room for a request of this size.
    fn throttle(&self, request_bytes: usize, class: QuotaClass) -> impl Future<Output = ()> + Send;

    /// The most bytes of events that the node's link has room for in one response.
    fn bulk_share(&self) -> usize;

    /// Waits until the node's link has room for these bytes of events.
    fn wait_to_send(&self, bytes: usize) -> impl Future<Output = ()> + Send;

    /// How long a producer must pause after each request. It is zero unless the node is overloaded.
    fn overload_pause(&self) -> Duration;

    /// Counts events that have been read against the user's quota.
    fn count_read(&self, bytes: usize);

    /// Cluster time, which unlike a wall clock does not jump.
    fn now(&self) -> Timestamp;

    /// This node's copy of the cluster map, which may be stale.
    fn map(&self) -> Arc<ClusterMap>;

    /// Returns a map with every metadata change committed before the call, or `None` if the control
    /// group is too slow.
    fn latest_map(&self) -> impl Future<Output = Option<Arc<ClusterMap>>> + Send;

    /// Whether this node has replicas, but has heard from no leader since it started.
    fn was_never_in_touch(&self) -> bool;

    /// The partition's leader, as far as this node's replica knows.
    fn leader(&self, partition: PartitionId) -> Option<NodeId>;

    /// The leaders that node `of` knows for the Raft groups that it has replicas of. It may be this
    /// node. Returns `None` if that node does not answer.
    fn leaders_known_to(&self, of: NodeId) -> impl Future<Output = Option<Vec<Leadership>>> + Send;

    /// The status of that node, which may be this one, or `None` if it does not answer soon.
    fn status_of(&self, node: NodeId) -> BoxFuture<'static, Option<NodeStatus>>;

    /// A counter that rises after each change to the map or to a leader.
    fn change_count(&self) -> u64;

    /// Runs the request wherever its leader is. A batch that needs an ID is given one.
    fn call(&self, request: Request, timeout: Duration) -> impl Future<Output = Response> + Send;

    /// Commits a batch on Kore's own tables, if the user has the `needed` right. The audit log
    /// records it as `action`.
    fn commit_as_admin(
        &self,
        needed: Permission<'_>,
        action: String,
        batch: Batch,
        timeout: Duration,
    ) -> impl Future<Output = Response> + Send;

    fn alter_cluster(
        &self,
        change: MetadataChange,
        timeout: Duration,
    ) -> impl Future<Output = Response> + Send;

    /// Tries to record that Kafka's producers place these keys of the stream, unless native batches do. It
    /// waits briefly for this node's map to show which.
    fn claim_keys(&self, to: &TopicPartition, claim: KeyClaim) -> impl Future<Output = ()> + Send;

    /// Sends a request to this node's group coordinator, which serves only the groups that it owns.
    fn call_coordinator(
        &self,
        group: Name,
        request: kore_model::group::GroupRequest,
    ) -> impl Future<Output = GroupResult> + Send;

    /// The groups that this node coordinates, or `None` while some are still being loaded.
    fn groups(&self) -> impl Future<Output = Option<Vec<GroupSummary>>> + Send;

    /// Waits briefly until this node's replica has all that its leader had before the call.
    fn catch_up(
        &self,
        topic_partition: &TopicPartition,
    ) -> impl Future<Output = Result<(), NotAttempted>> + Send;

    /// Whether the replica has caught up before, and may still serve a reader that only goes on.
    fn has_caught_up(&self, topic_partition: &TopicPartition) -> bool;

    /// The range from the log start offset of this node's replica to its high watermark, which is within no
    /// transaction.
    fn retained_offsets(&self, topic_partition: &TopicPartition) -> Range<Offset>;

    /// Checks that the partition's replicas have room for a transaction's record batch.
    fn admit_staging(
        &self,
        to: &TopicPartition,
        request: StagingRequest,
    ) -> Result<(), NotAttempted>;

    /// See [`kore_transactions::TransactionHost::may_grow`].
    fn may_grow_transaction(&self, id: &str, bytes: Range<usize>) -> bool;

    /// Has that node's replica catch up, and waits briefly for that.
    fn catch_up_replica(
        &self,
        topic_partition: &TopicPartition,
        replica: NodeId,
    ) -> impl Future<Output = ()> + Send;

    /// The earliest date that an event can have if it was committed at or after `time`.
    fn earliest_date(&self, topic_partition: &TopicPartition, time: Timestamp) -> Timestamp;

    /// The size of the events in this node's replica.
    fn stored_bytes(&self, topic_partition: &TopicPartition) -> u64;

    /// The size of this node's data directory, and the limit on it.
    fn disk_usage(&self) -> (u64, u64);

    /// The earliest offset that can be fetched. If this replica has a hole at its log start, it
    /// first asks the other replicas how much of it retention has deleted.
    fn earliest(
        &self,
        topic_partition: &TopicPartition,
    ) -> impl Future<Output = Result<Offset, NotAttempted>> + Send;

    /// Returns an offset from `from` on, such that this replica's index shows every event in
    /// between to be older than `timestamp`.
    fn skip_older(
        &self,
        topic_partition: &TopicPartition,
        from: Offset,
        timestamp: Timestamp,
    ) -> impl Future<Output = Offset> + Send;

    /// Reads from this node's memory or disk, unless they lack the events. The page has at least one
    /// record batch, if there is any.
    fn read_local(
        &self,
        topic_partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> impl Future<Output = Option<Page>> + Send;

    /// Reads from the tier or from a peer what [`Self::read_local`] lacks. It may take seconds.
    fn read_lacking(
        &self,
        topic_partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> BoxFuture<'static, Result<Page, NotAttempted>>;

    /// Reads a page from wherever it is.
    fn read(
        &self,
        topic_partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Page, NotAttempted>> + Send {
        async move {
            match self.read_local(topic_partition, from, max_bytes).await {
                Some(page) => Ok(page),
                None => self.read_lacking(topic_partition, from, max_bytes).await,
            }
        }
    }

    /// Returns the page at `from` from the tail cache of the watcher's `nth` partition, or `None`
    /// if `from` is too far behind.
    fn cached_page(
        &self,
        watcher: &Self::Watcher,
        nth: usize,
        topic_partition: &TopicPartition,
        from: Offset,
    ) -> Option<Page>;

    /// The follower that should serve the watcher's `nth` partition, because this node leads it and
    /// sends too much. It goes by the pages that the watcher has been told of.
    fn better_replica(
        &self,
        watcher: &Self::Watcher,
        nth: usize,
        topic_partition: &TopicPartition,
    ) -> Option<NodeId>;

    /// Starts watching these partitions of a stream. Each starts out marked as changed.
    fn watch(&self, stream: StreamId, partitions: Vec<PartitionId>) -> Self::Watcher;
}

/// Marks those of its partitions that get new events, and wakes the fetch that is waiting for them.
pub trait PartitionWatcher: Send + Sync {
    /// Waits until some partition has been marked as changed.
    fn changed(&self) -> impl Future<Output = ()> + Send;

    /// Returns and clears the mark of the `nth` partition. Read the partition after this call, or
    /// an append in between would be missed.
    fn take_changed(&self, nth: usize) -> bool;

    /// Records that a consumer which could be sent to a follower gets this page of the `nth` partition.
    fn note_page(&self, nth: usize, page: &Page);
}

/// Which of a user's earlier bytes a request waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QuotaClass {
    Fetch,
    /// A consumer needs it to keep its place in its group, or its offsets.
    GroupCall,
    Other,
}

/// Asks for room to stage one record batch.
#[derive(Clone, Copy, Debug)]
pub struct StagingRequest {
    /// When its transaction began, and its producer's ID to break a tie.
    pub seniority: (Timestamp, i64),
    /// What the transaction will then have staged through this connection.
    pub bytes: usize,
}
