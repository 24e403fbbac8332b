//! Answers the requests of `kore backup`. Steps go to the shards, and files are read on the
//! runtime's blocking threads. See [`kore_backup::protocol`].

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use kore_backup::protocol::{LeaseTicket, NodeRequest, NodeResponse, stored};
use kore_control::{ClusterMap, Grantor, MetadataChange, MetadataProposal, StandbyChange};
use kore_model::{CutRequest, CutResponse, RaftGroupId, Response};
use kore_node::{Input, Job, WorkerId};
use kore_wire::{AlterCluster, CallOptions};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tracing::warn;

use super::Api;
use crate::disk::checkpointer;
use crate::os::clock;
use crate::shared::inbox::RequestCost;
use crate::shared::node::Node;

/// Each read holds a few megabytes, and one of the threads that consumers' reads need too.
const READS_MAX: usize = 4;
/// A continuous backup and the machines of its standby take turns.
const CALLERS_MAX: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(1);

/// What a node keeps between a backup's requests.
pub struct BackupService {
    reads: Semaphore,
    /// The connections on which the last requests came.
    pub last_reader: LastCaller,
    /// The same, of the requests that need the right to fence.
    pub last_fencer: LastCaller,
    /// A random number, which the tickets that still count have.
    issuer: AtomicU64,
}

#[derive(Default)]
pub struct LastCaller(Mutex<VecDeque<SocketAddr>>);

impl Default for BackupService {
    fn default() -> Self {
        let (last_reader, last_fencer) = Default::default();
        Self {
            reads: Semaphore::new(READS_MAX),
            last_reader,
            last_fencer,
            issuer: AtomicU64::new(rand::random()),
        }
    }
}

impl LastCaller {
    /// Whether the request must be audited. A backup makes thousands, so only the first from each
    /// connection is.
    pub fn is_new(&self, from: Option<SocketAddr>) -> bool {
        let (Some(from), mut known) = (from, self.0.lock()) else { return true };
        let is_new = !known.contains(&from);
        if is_new {
            known.truncate(CALLERS_MAX - 1);
            known.push_front(from);
        }
        is_new
    }
}

impl Api {
    /// The caller must have checked that the user has `read:backup`, and `admin:backup` if the request needs it.
    pub(super) async fn backup(&self, request: NodeRequest) -> NodeResponse {
        match request {
            NodeRequest::Map => match self.latest_map().await {
                Some(map) => NodeResponse::Map(map.into()),
                None => NodeResponse::Unavailable,
            },
            NodeRequest::Steps(steps) if steps.len() > self.node.view.map().placements.len() => {
                NodeResponse::Unavailable
            }
            NodeRequest::Steps(steps) => {
                let run = |(group, step)| self.run_step(group, step);
                NodeResponse::Steps(join_all(steps.into_iter().map(run)).await)
            }
            NodeRequest::Standby(change) => self.change_standby(change).await,
            NodeRequest::Ticket => {
                let issuer = self.backups.issuer.load(Relaxed);
                NodeResponse::Ticket(LeaseTicket { issuer, issued: clock::instant() })
            }
            NodeRequest::GrantLease(ticket, _)
                if ticket.issuer != self.backups.issuer.load(Relaxed) =>
            {
                NodeResponse::Unavailable
            }
            NodeRequest::GrantLease(LeaseTicket { issued, .. }, grantor) => {
                let grant =
                    Input::GrantSiteLease { as_of: issued, grantor: grantor.clone().into() };
                self.node.inboxes[WorkerId::SYSTEM.0].post([grant]);
                match grantor {
                    Grantor::Follower(it) => {
                        self.change_standby(StandbyChange::RequireLease(it)).await
                    }
                    _ if self.node.view.map().standby.admitting(&grantor).is_some() => {
                        NodeResponse::Done
                    }
                    Grantor::Standby { .. } => NodeResponse::Unavailable,
                }
            }
            NodeRequest::NeedsLease(id) => {
                NodeResponse::NeedsLease(self.node.view.map().standby.lease(id).is_some())
            }
            NodeRequest::ReadFile(read) => {
                let one_block =
                    move |node: &Node, from| checkpointer::read(read.group, from, 1, node);
                self.read_files(move |node| read.answer(|from| one_block(node, from))).await
            }
            NodeRequest::HoldEvents(hold) => {
                hold.answer(&self.node.events, self.node.view.time_for_backups())
            }
            NodeRequest::Stored(partition) => {
                self.read_files(move |node| stored(&node.events, partition)).await
            }
            NodeRequest::ReadEvents(read) => {
                let began = clock::instant();
                let local = self.read_files(move |node| {
                    read.answer(&node.events).unwrap_or_else(|error| {
                        warn!(%error, "cannot read events for a backup");
                        NodeResponse::Unavailable
                    })
                });
                let (stream, partition) = (read.stream, read.partition);
                let page = |from, bytes| self.fanout.tier_batches(stream, partition, from, bytes);
                read.answer_from_tier(&self.node.events, local.await, page, || {
                    clock::instant() - began
                })
                .await
            }
        }
    }

    async fn latest_map(&self) -> Option<ClusterMap> {
        let proposal = MetadataProposal::new(0, MetadataChange::Barrier);
        let options = CallOptions { timeout: TIMEOUT, ..None.into() };
        let barrier = self.propose(AlterCluster { proposal, options }, RequestCost::of(0)).await;
        let (Response::Changed { map_version }, map) = (barrier, self.node.view.map()) else {
            return None;
        };
        (map.version >= map_version).then(|| ClusterMap::clone(&map))
    }

    async fn change_standby(&self, change: StandbyChange) -> NodeResponse {
        if matches!(change, StandbyChange::Exists(false) | StandbyChange::ForgetLease(_)) {
            // A backup that read the store before this must not bring the standby back.
            self.backups.issuer.store(rand::random(), Relaxed);
        }
        if self.node.view.map().standby.has(&change) {
            return NodeResponse::Done;
        }
        let proposal = MetadataProposal::new(0, MetadataChange::Standby(change));
        let options = CallOptions { timeout: TIMEOUT, direct: true, ..None.into() };
        match self.propose(AlterCluster { proposal, options }, RequestCost::of(0)).await {
            Response::Changed { .. } => NodeResponse::Done,
            _ => NodeResponse::Unavailable,
        }
    }

    async fn run_step(&self, group: RaftGroupId, step: CutRequest) -> CutResponse {
        let Ok(job) = Job::cut(&self.node.view.map(), group, step) else {
            return CutResponse::Refused;
        };
        match self.node.run(job, RequestCost::of(0), clock::instant() + TIMEOUT).await {
            Response::Cut(response) => *response,
            _ => CutResponse::Refused,
        }
    }

    async fn read_files(
        &self,
        read: impl FnOnce(&Node) -> NodeResponse + Send + 'static,
    ) -> NodeResponse {
        let (_permit, node) = (self.backups.reads.acquire().await, self.node.clone());
        self.runtime.spawn_blocking(move || read(&node)).await.expect("a panic ends the process")
    }
}
