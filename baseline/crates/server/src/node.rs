//! What the threads of a running node share.

use std::sync::Arc;

use kore_control::{ClusterMap, GroupId};
use kore_model::{Instant, NodeId, PartitionId, Response};
use kore_node::{Config, Incarnation, Job, WorkerId};
use kore_storage::EventStore;
use tokio::sync::oneshot;

use crate::api::ReplyTo;
use crate::bells::Bells;
use crate::threads::{Charge, Inbox};
use crate::view::View;

pub struct Node {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// By [`WorkerId`].
    pub inboxes: Vec<Inbox>,
    pub view: View,
    pub events: EventStore,
    pub bells: Arc<Bells>,
}

impl Node {
    pub fn new(config: &Config, map: ClusterMap, events: EventStore) -> Self {
        Self {
            id: config.id,
            incarnation: config.incarnation,
            inboxes: (0..=config.shards).map(|_| Inbox::default()).collect(),
            bells: Arc::new(Bells::new(map.settings.partitions)),
            view: View::new(map),
            events,
        }
    }

    pub fn worker_of(&self, group: GroupId) -> WorkerId {
        WorkerId::of(group, self.inboxes.len() - 1)
    }

    pub fn inbox(&self, worker: WorkerId) -> &Inbox {
        &self.inboxes[worker.0]
    }

    pub fn inbox_of(&self, job: &Job) -> &Inbox {
        self.inbox(self.worker_of(job.group()))
    }

    /// Runs the job on this node alone.
    pub async fn run(&self, job: Job, charge: Charge, deadline: Instant) -> Response {
        let (sender, response) = oneshot::channel();
        match self.inbox_of(&job).offer(job, charge, deadline, ReplyTo::Task(sender)) {
            Ok(()) => response.await.expect("every job gets a reply"),
            Err(refusal) => Response::Refused(refusal),
        }
    }

    pub fn has_replica(&self, map: &ClusterMap, group: GroupId) -> bool {
        map.placement(group).is_some_and(|placement| placement.replicas.contains(&self.id))
    }

    /// Whether the partitions have been placed, and each replica here knows of a leader.
    pub fn is_ready(&self) -> bool {
        let map = self.view.map();
        let partitions = (0..map.settings.partitions).map(|p| PartitionId(p).into());
        let mut groups = partitions.chain([GroupId::Control]);
        map.is_formed()
            && groups.all(|g| !self.has_replica(&map, g) || self.view.leader(g).is_some())
    }
}
