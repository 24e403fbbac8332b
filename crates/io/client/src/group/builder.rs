//! The settings with which a consumer joins its group.

use std::sync::Arc;
use std::time::Duration;

use kore_model::group::GroupError;
use kore_model::group::GroupSubscription;
use kore_model::{Batch, Name, OffsetCommit, PartitionCommit, StreamPartition};
use kore_wire::Start;

use super::Consumer;
use crate::{Client, CommitError, Committed, Error};

/// The settings of a [`Consumer`]. [`Client::consumer`] returns one.
#[derive(Clone, Debug)]
#[must_use = "nothing happens until `join`"]
pub struct ConsumerBuilder {
    pub(super) client: Client,
    pub(super) group: Name,
    pub(super) subscription: GroupSubscription,
    pub(super) name: Name,
    pub(super) instance: Option<Name>,
    pub(super) start: Start,
    pub(super) session_timeout: Duration,
    pub(super) release_timeout: Duration,
    pub(super) auto_commit_interval: Option<Duration>,
    pub(super) events_per_poll: usize,
}

impl Client {
    /// Prepares a member of `group`, which is created if it does not exist. The stream's partitions
    /// are divided among the members that read it.
    pub fn consumer(&self, group: impl Into<Name>, stream: impl Into<Name>) -> ConsumerBuilder {
        ConsumerBuilder {
            client: self.clone(),
            group: group.into(),
            subscription: GroupSubscription {
                stream: stream.into(),
                stream_id: None,
                partitions: Vec::new(),
            },
            name: "kore-client".into(),
            instance: None,
            start: Start::OLDEST,
            session_timeout: Duration::from_secs(10),
            release_timeout: Duration::from_secs(30),
            auto_commit_interval: None,
            events_per_poll: 500,
        }
    }
}

impl ConsumerBuilder {
    /// Sets the client ID that operators see.
    pub fn name(self, name: impl Into<Name>) -> Self {
        Self { name: name.into(), ..self }
    }

    /// Makes this a static member, like Kafka's `group.instance.id`. Give each process a name that
    /// stays the same when it restarts, such as its pod's. After a restart it then has its
    /// partitions back at once, and no other partition moves.
    ///
    /// If the process that had the name is still running, its commits are fenced, and its polls
    /// fail with [`crate::GroupError::InstanceReplaced`].
    pub fn instance(self, instance: impl Into<Name>) -> Self {
        Self { instance: Some(instance.into()), ..self }
    }

    /// Makes the group read only these partitions. All its members must give the same ones.
    pub fn partitions(mut self, partitions: impl IntoIterator<Item = StreamPartition>) -> Self {
        self.subscription.partitions = partitions.into_iter().collect();
        self
    }

    /// Sets where to start in a partition that has no committed offset, like Kafka's
    /// `auto.offset.reset`. The default is the oldest event. The start of the group's first member is
    /// committed before [`Self::join`] returns, and holds for all members.
    pub fn start(self, start: Start) -> Self {
        Self { start, ..self }
    }

    /// Sets how long after its process dies or freezes the member is removed. The default is 10
    /// seconds.
    pub fn session_timeout(self, session_timeout: Duration) -> Self {
        Self { session_timeout, ..self }
    }

    /// Sets how long a rebalance waits for the member's next poll before removing it. The default
    /// is 30 seconds. Without a rebalance, the other members wait ten times as long. A member that has been
    /// removed asks for as long as its polls have needed.
    pub fn release_timeout(self, release_timeout: Duration) -> Self {
        Self { release_timeout, ..self }
    }

    /// Commits offsets automatically, for at-least-once delivery. Each poll then marks the events
    /// of earlier polls as processed. Their offsets are committed this often, and before a
    /// partition is released.
    ///
    /// A commit that fails is logged, and tried again if that can help. If it cannot, the next poll
    /// returns its error. [`Consumer::poll_with_notices`] reports the other failures too.
    pub fn auto_commit_interval(self, period: Duration) -> Self {
        Self { auto_commit_interval: Some(period), ..self }
    }

    /// Sets the most events that [`Consumer::poll`] returns. The default is 500, which leaves room
    /// in one batch for several writes per event.
    pub fn events_per_poll(self, events: usize) -> Self {
        Self { events_per_poll: events.max(1), ..self }
    }

    /// Joins the group. Once the stream is dropped, polls fail, even if another gets its name.
    pub async fn join(self) -> Result<Consumer, Error> {
        self.client.clone().in_time(self.join_latest_stream()).await
    }

    /// Each of its steps has the client's timeout.
    pub(super) async fn join_latest_stream(self) -> Result<Consumer, Error> {
        self.client.latest_or_any_map().await?;
        let name = self.subscription.stream.clone();
        let config = Arc::new(self);
        let stream = config.client.stream_with(&name, StreamPartition(0)).await?;
        match Consumer::join(config.clone(), stream).await {
            // The control group did not answer, and the map that served instead was stale.
            Err(Error::Group(GroupError::StreamReplaced)) => {
                let stream = config.client.stream(&name).await?;
                Consumer::join(config, stream).await
            }
            joined => joined,
        }
    }

    pub(super) async fn commit(
        &self,
        batch: Batch,
        member: &Name,
        partitions: &[PartitionCommit],
    ) -> Result<Committed, CommitError> {
        self.client.commit_with(batch, Some(self.offset_commit(member, partitions.to_vec()))).await
    }

    pub(super) fn offset_commit(
        &self,
        member: &Name,
        partitions: Vec<PartitionCommit>,
    ) -> OffsetCommit {
        let (group, stream) = (self.group.clone(), self.subscription.stream.clone());
        OffsetCommit { group, member: member.clone(), stream, partitions }
    }
}
