//! The state that all threads of a running node share.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU16};
use std::time::Duration;

use kore_control::{ClusterMap, GroupId};
use kore_model::{
    Instant, Invalid, Layout, NodeId, NotAttempted, PartitionId, RaftGroupId, Response, Share,
    Term, TierCommand,
};
use kore_node::{Input, Job, NodeConfig, WorkerId};
use kore_storage::{Checkpoints, EventStore, WalReader};
use kore_wire::{ClusterDescription, pb};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tracing::warn;

use super::bulk::BulkBudget;
use super::inbox::{Inbox, RequestCost, Submission};
use super::load::NodeLoad;
use super::network_delay::NetworkDelay;
use super::responses::ReplyTo;
use super::staging_limit::StagingLimit;
use super::upgrade::UpgradeState;
use super::withheld::WithheldOffsets;
use crate::cluster::hot_partitions::HotPartitions;
use crate::cluster::shares::NodeShares;
use crate::cluster::view::LocalView;
use crate::os::clock;
use crate::security::{Authorizer, Security};
use crate::shared::flush_record::FlushRecordFile;

/// How long [`Node::current_map`] waits. It allows for an election in the control group.
const CURRENT_MAP_TIMEOUT: Duration = Duration::from_secs(4);
const CURRENT_MAP_PAUSE_MAX: Duration = Duration::from_millis(100);

/// A running node, as the threads around its workers see it: their inboxes, its stores, and its
/// view of the cluster.
pub struct Node {
    pub id: NodeId,
    pub layout: Layout,
    /// The address of the last peer to say that this node is retired.
    pub retired_by: watch::Sender<Option<String>>,
    /// The node has printed `ready`.
    pub was_ready: AtomicBool,
    /// Indexed by [`WorkerId`].
    pub inboxes: &'static [Inbox],
    /// The worker of each Raft group. After a migration it may be one that forwards to the right
    /// worker.
    workers: Box<[AtomicU16]>,
    pub view: Arc<LocalView>,
    pub hot_partitions: HotPartitions,
    pub shares: NodeShares,
    pub load: Arc<NodeLoad>,
    pub bulk: Arc<BulkBudget>,
    pub security: Arc<Security>,
    pub auth: Authorizer,
    pub events: EventStore,
    pub(super) withheld: Box<[WithheldOffsets]>,
    pub checkpoints: Checkpoints,
    pub is_disk_full: AtomicBool,
    /// The neighbours that are heard, but accept no new connection from this node.
    pub undialable_peers: Mutex<Vec<NodeId>>,
    /// Each shard's last [`kore_node::Effect::ReserveMemory`].
    pub reserved_memory: Mutex<BTreeMap<WorkerId, u64>>,
    pub staging: Mutex<StagingLimit>,
    /// The node has been asked to stop, and is transferring its leaderships.
    pub is_stopping: AtomicBool,
    /// Notified once the workers have halted, and recorded that.
    pub stopped: Notify,
    /// Notified once every replica has been past probation.
    pub proven: Notify,
    /// Notified at each [`kore_node::Effect::Trusted`].
    pub trusted: Notify,
    /// Gets each [`kore_node::Effect::ClocksJudged`].
    pub clocks_accepted: watch::Sender<bool>,
    /// See [`kore_node::DiskLocation::has_moved`].
    pub has_moved: AtomicBool,
    pub flush_record: Option<Arc<FlushRecordFile>>,
    pub network_delay: NetworkDelay,
    pub log: Option<WalReader>,
    pub upgrade: UpgradeState,
}

impl Node {
    pub fn new(
        config: &NodeConfig,
        map: ClusterMap,
        events: EventStore,
        checkpoints: Checkpoints,
        security: Arc<Security>,
    ) -> io::Result<Self> {
        let inboxes = (0..=config.shards).map(WorkerId).map(Inbox::new);
        let layout = map.layout();
        let workers = layout.groups().map(|id| WorkerId::of(id.into(), config.shards).0 as u16);
        let view = Arc::new(LocalView::new(map));
        Ok(Self {
            withheld: layout
                .groups()
                .flat_map(|it| layout.partitions_of(it))
                .map(|_| WithheldOffsets::new())
                .collect(),
            workers: workers.map(AtomicU16::new).collect(),
            id: config.id,
            layout,
            retired_by: watch::Sender::new(None),
            was_ready: false.into(),
            // They are leaked, so that each call in flight can refer to one without a reference
            // count.
            inboxes: inboxes.collect::<io::Result<Vec<_>>>()?.leak(),
            auth: Authorizer::new(security.clone(), view.clone()),
            view,
            hot_partitions: HotPartitions::default(),
            shares: NodeShares::default(),
            load: Arc::default(),
            bulk: Arc::default(),
            security,
            events,
            checkpoints,
            is_disk_full: false.into(),
            undialable_peers: Mutex::default(),
            staging: Mutex::default(),
            reserved_memory: Mutex::default(),
            is_stopping: false.into(),
            stopped: Notify::new(),
            proven: Notify::new(),
            trusted: Notify::new(),
            clocks_accepted: watch::Sender::new(false),
            has_moved: false.into(),
            flush_record: None,
            log: None,
            upgrade: UpgradeState::default(),
            network_delay: NetworkDelay::default(),
        })
    }

    /// The lowest share among the Raft groups that this node leads.
    pub fn own_share(&self) -> Share {
        self.shares.lowest(clock::instant(), |it| self.view.leader(it.into()) == Some(self.id))
    }

    /// About how much of the write-ahead log a start would replay.
    pub fn log_bytes(&self) -> u64 {
        self.log.as_ref().map_or(0, WalReader::bytes)
    }

    pub fn group_of(&self, partition: PartitionId) -> GroupId {
        self.layout.group_of(partition).into()
    }

    pub fn worker_of(&self, group: GroupId) -> WorkerId {
        match group.data_group().and_then(|id| self.workers.get(id.0 as usize)) {
            Some(worker) => WorkerId(worker.load(Relaxed).into()),
            None => WorkerId::of(group, self.shards().len()),
        }
    }

    pub fn set_worker(&self, group: RaftGroupId, worker: WorkerId) {
        self.workers[group.0 as usize].store(worker.0 as u16, Relaxed);
    }

    /// Takes an operator's word that the disk has forgotten nothing, unless it may be a copy whose
    /// original could still go on without what it writes.
    pub fn trust_disk(&self, original_is_gone: bool) -> Result<(), Invalid> {
        let refuse = |reason: &str| {
            Err(Invalid::Malformed(format!(
                "the disk of node {} {reason}, so it may be a copy whose original could undo its \
                 writes. Start the nodes that it waits for. Or make sure that no other copy of it \
                 runs or will ever be started, and add --original-is-gone",
                self.id
            )))
        };
        if self.has_moved.load(Relaxed) && !original_is_gone {
            return refuse("has come from another machine, container or runtime directory");
        }
        if self.flush_record.as_ref().is_some_and(|it| it.void_copies(original_is_gone)) {
            return refuse("is in use by another process on its machine too");
        }
        warn!(original_is_gone, "an operator declares that this disk has forgotten nothing");
        self.inbox(WorkerId::SYSTEM).post([Input::TrustDisk]);
        Ok(())
    }

    /// Asks the control group whether the node's map is current. [`LocalView::map_current_at`] gives
    /// the answer. The question may be lost, so repeat it.
    pub fn check_map(&self) {
        self.inbox(WorkerId::SYSTEM).post([Input::CheckMap { asked: clock::instant() }]);
    }

    /// Returns a map that has every change acknowledged so far. It needs the control group, but
    /// writes nothing.
    pub async fn current_map(&self) -> Result<Arc<ClusterMap>, NotAttempted> {
        let began = clock::instant();
        let mut pause = Duration::from_millis(1);
        while clock::instant() - began < CURRENT_MAP_TIMEOUT {
            self.check_map();
            tokio::time::sleep(pause).await;
            if let Some(map) = self.view.map_current_at(began) {
                return Ok(map);
            }
            pause = (2 * pause).min(CURRENT_MAP_PAUSE_MAX);
        }
        Err(NotAttempted::Unavailable { partition: None })
    }

    /// Has each command proposed, if this node still leads its partition in that term.
    pub fn propose_for_tier(&self, commands: impl IntoIterator<Item = (Term, TierCommand)>) {
        for (term, command) in commands {
            let group = self.view.map().layout().group_of(command.log.partition);
            let worker = self.worker_of(group.into());
            self.inbox(worker).post([Input::Tier { group, term, command: command.into() }]);
        }
    }

    pub fn inbox(&self, worker: WorkerId) -> &'static Inbox {
        &self.inboxes[worker.0]
    }

    /// The inboxes of all workers but the system worker.
    pub fn shards(&self) -> &'static [Inbox] {
        &self.inboxes[1..]
    }

    pub fn inbox_of(&self, job: &Job) -> &Inbox {
        self.inbox(self.worker_of(job.group()))
    }

    /// Runs the job on this node's worker. It is never forwarded to another node.
    pub async fn run(&self, job: Job, cost: RequestCost, deadline: Instant) -> Response {
        let (sender, response) = oneshot::channel();
        let reply_to = ReplyTo::Task(sender);
        self.inbox_of(&job).submit([Submission { job, cost, deadline, reply_to }]);
        response.await.expect("every job gets a reply")
    }

    /// The term in which this node believes that it leads the partition.
    pub fn term_led(&self, partition: PartitionId) -> Result<Term, NotAttempted> {
        match self.view.leadership(self.group_of(partition)) {
            Some(known) if known.leader == Some(self.id) => Ok(known.term),
            other => {
                let leader = other.and_then(|known| known.leader);
                Err(NotAttempted::NotLeader { partition: Some(partition), leader })
            }
        }
    }

    /// Describes the cluster to a client. The map is included only if it is newer than
    /// `known_version`.
    pub fn describe(&self, known_version: u64) -> pb::ClusterDescription {
        // Read the leaders first, so that a claim to lead the control group comes with that
        // leader's map.
        let (leaders, map) = (self.view.leaders(), self.view.map());
        let (cluster, node, time) = (map.cluster, self.id, self.view.id_time());
        let rest = ClusterDescription { cluster, node, leaders, map: None, time };
        let map = (map.version > known_version).then(|| self.view.addresses.encode(map));
        pb::ClusterDescription { map: map.unwrap_or_default(), ..rest.encode(self.layout) }
    }

    pub fn has_replica(&self, map: &ClusterMap, group: GroupId) -> bool {
        map.placement(group)
            .is_some_and(|placement| placement.holders().any(|node| node == self.id))
    }

    /// Whether the partitions have been placed, and each replica here knows of a leader. One that is
    /// leaving need not, because it is sent no entries once it has lost its vote.
    pub fn is_ready(&self) -> bool {
        let map = self.view.map();
        let mut staying = map.groups().filter(|(_, it)| it.replicas.contains(&self.id));
        map.is_formed() && staying.all(|(group, _)| self.view.leader(group).is_some())
    }
}
