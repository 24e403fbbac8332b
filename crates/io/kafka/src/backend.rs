//! All that the protocol needs of the node that it runs on.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{MetadataChange, ClusterMap, Permission};
use kore_model::group::{GroupResult, GroupSummary};
use kore_model::{
    Invalid, Name, NodeId, Offset, PartitionId, NotAttempted, Request, Response, StreamId,
    Timestamp,
};
use kore_wire::{Leadership, Page, Start};

use crate::TopicPartition;

/// It acts for one user. [`Self::call`], [`Self::alter_cluster`], [`Self::call_coordinator`] and [`Self::groups`] check
/// that user's rights themselves. Before reading events, the protocol must call [`Self::authorize`].
pub trait BrokerBackend: Send + Sync + 'static {
    type Watcher: PartitionWatcher;

    fn id(&self) -> NodeId;

    /// `None` where there is no security.
    fn user(&self) -> Option<&str>;

    /// A refusal goes to the audit log.
    fn authorize(&self, needed: Permission<'_>) -> Result<(), Invalid>;

    /// For leaving things out of a list, which is no refusal.
    fn allows(&self, needed: Permission<'_>) -> bool;

    /// Waits until the user's quotas have room for a request of this size.
    fn throttle(&self, request_bytes: usize) -> impl Future<Output = ()> + Send;

    /// Counts events that have been read against the user's quota.
    fn count_read(&self, bytes: usize);

    /// Cluster time, which unlike a wall clock does not jump.
    fn now(&self) -> Timestamp;

    fn map(&self) -> Arc<ClusterMap>;

    /// A map with every amendment made before the call, unless the control group is too slow.
    fn latest_map(&self) -> impl Future<Output = Option<Arc<ClusterMap>>> + Send;

    /// As far as this node's replica knows.
    fn leader(&self, partition: PartitionId) -> Option<NodeId>;

    /// What a node, this one or another, believes of the groups that it has replicas of.
    fn leaders_known_to(&self, of: NodeId) -> impl Future<Output = Option<Vec<Leadership>>> + Send;

    /// It rises after each change to the map or to a leader.
    fn change_count(&self) -> u64;

    /// Runs the request wherever its leader is. A batch that needs an ID is given one.
    fn call(&self, request: Request, timeout: Duration) -> impl Future<Output = Response> + Send;

    fn alter_cluster(
        &self,
        change: MetadataChange,
        timeout: Duration,
    ) -> impl Future<Output = Response> + Send;

    /// Asks this node's coordinator, which answers only for the groups that are its own.
    fn call_coordinator(
        &self,
        group: Name,
        request: kore_model::group::GroupRequest,
    ) -> impl Future<Output = GroupResult> + Send;

    /// Those that this node coordinates, unless some of them have yet to be loaded.
    fn groups(&self) -> impl Future<Output = Option<Vec<GroupSummary>>> + Send;

    /// From the first offset that this node's replica has not dropped, to its end.
    fn retained_offsets(&self, topic_partition: &TopicPartition) -> Range<Offset>;

    /// Like the start of [`Self::retained_offsets`], but if this replica lacks those events, it first learns
    /// from the others how many of them have been dropped.
    fn earliest(
        &self,
        topic_partition: &TopicPartition,
    ) -> impl Future<Output = Result<Offset, NotAttempted>> + Send;

    /// An offset from `from` on, before which this replica's index shows every event's timestamp to
    /// be older than `timestamp`.
    fn skip_older(
        &self,
        topic_partition: &TopicPartition,
        from: Offset,
        timestamp: Timestamp,
    ) -> impl Future<Output = Offset> + Send;

    /// From this node's replica. The page has at least one record batch, if there is any.
    fn read(
        &self,
        topic_partition: &TopicPartition,
        from: Start,
        max_bytes: usize,
    ) -> impl Future<Output = Result<Page, NotAttempted>> + Send;

    /// The page that all who tail the bell's `nth` partition share, unless `from` is too far back.
    fn cached_page(
        &self,
        watcher: &Self::Watcher,
        nth: usize,
        topic_partition: &TopicPartition,
        from: Offset,
    ) -> Option<Page>;

    /// Every partition starts out marked.
    fn watch(&self, stream: StreamId, partitions: Vec<PartitionId>) -> Self::Watcher;
}

/// Marks those of its partitions that get new events, and then rings.
pub trait PartitionWatcher: Send + Sync {
    fn changed(&self) -> impl Future<Output = ()> + Send;

    /// Clears the mark of the `nth` partition. Read the partition afterwards, not before.
    fn take_changed(&self, nth: usize) -> bool;
}
