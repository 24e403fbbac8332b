//! The context that is passed to every function of a worker, and the state that it lends them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_commit::{BatchPlan, ReadBudget};
use kore_control::{ClusterMap, GroupId, Placement};
use kore_model::{Collection, Instant, NodeId, NotAttempted, RaftGroupId, Resource, Response};
use kore_partition::TimeBounds;
use kore_time::NodeTime;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::outbox::{Outbox, is_small};
use crate::shard::LeaderRoutes;
use crate::state::{
    CatchUpBudget, DiskTrust, ExportBudget, Limits, LogFill, LogGauge, PeerHealth, ScanBudget,
    SweepBudget, returned_groups,
};
use crate::wal::{LOG_BYTES_PER_ROW_BYTE, REWRITE_AGE, REWRITE_SIZES, WalLocation, WorkerWal};
use crate::{
    Caller, Effect, Envelope, Input, LocalEnvelope, LocalReplicaStatus, NodeConfig, Now,
    RewriteRoom, TICK, TransferStats, WorkerId, WorkerStatus,
};

/// A node counts as catching up for between half of this and all of it after it was last sent old
/// entries.
const CATCH_UP_PAUSE: Duration = Duration::from_secs(1);
/// Roughly the size of one command in the log.
const LOG_BYTES_PER_INPUT: u64 = 256;

/// What a worker knows of its node and of the cluster. The system worker keeps each shard's copy up
/// to date with [`LocalMessage`]s.
#[derive(Debug)]
pub(crate) struct WorkerState {
    pub config: NodeConfig,
    pub worker: WorkerId,
    pub map: Arc<ClusterMap>,
    /// See [`LocalMessage::MapCurrent`].
    pub map_current_as_of: Instant,
    /// What a group had dropped while the latest map still named it.
    pub lost_drops: BTreeSet<Collection>,
    /// `None` until our clock has been compared with a peer's.
    pub clock: Option<NodeTime>,
    pub disk: DiskTrust,
    pub limits: Limits,
    pub transfer_stats: TransferStats,
    /// Whether this shard is fetching any snapshot.
    pub is_fetching_snapshot: bool,
    /// The shards that are, as each last said.
    pub fetching_shards: BTreeSet<WorkerId>,
    /// The node counts as catching up until this instant. See [`Context::note_catching_up`].
    pub catching_up_until: Instant,
    pub catch_up: CatchUpBudget,
    pub is_stopping: bool,
    pub site_lease_ends: kore_control::LeaseEnd,
    /// What all the node's replicas lately kept for continuous backups.
    pub backup_log_bytes: usize,
    /// Whether this iteration ends in [`crate::Worker::relay`].
    pub is_mid_round: bool,
    pub health: PeerHealth,
    /// How many jobs and peer messages this worker has been given.
    pub inputs: u64,
    pub wal: WorkerWal,
    pub log_gauge: LogGauge,
    pub outbox: Outbox,
    pub routes: LeaderRoutes,
    pub rng: ChaCha8Rng,
    pub scan_budget: ScanBudget,
    pub export_budget: ExportBudget,
    pub look_up_budget: ScanBudget,
    pub sweep_budget: SweepBudget,
    pub read_budget: ReadBudget,
}

/// What a worker's functions need besides their own state: the time, the worker's view of the
/// cluster, and the list of effects for the driver.
pub(crate) struct Context<'a> {
    pub now: Now,
    pub state: &'a mut WorkerState,
    pub effects: &'a mut Vec<Effect>,
}

/// A periodic timer. It is due once in each period, and skips the periods that it misses.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Interval {
    next: Instant,
}

impl WorkerState {
    pub fn new(config: &NodeConfig, worker: WorkerId, map: Arc<ClusterMap>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        rng.set_stream(worker.0 as u64);
        Self {
            config: config.clone(),
            worker,
            routes: LeaderRoutes::new(map.layout().group_count()),
            map,
            map_current_as_of: Instant::default(),
            lost_drops: BTreeSet::new(),
            clock: None,
            disk: DiskTrust::new(config),
            limits: Limits::new(config),
            transfer_stats: TransferStats::default(),
            is_fetching_snapshot: false,
            fetching_shards: BTreeSet::new(),
            catching_up_until: Instant::default(),
            catch_up: CatchUpBudget::default(),
            is_stopping: false,
            site_lease_ends: Default::default(),
            backup_log_bytes: 0,
            is_mid_round: false,
            health: PeerHealth::default(),
            inputs: 0,
            wal: WorkerWal::default(),
            log_gauge: LogGauge::default(),
            outbox: Outbox::default(),
            rng,
            scan_budget: ScanBudget::default(),
            export_budget: ExportBudget::default(),
            look_up_budget: ScanBudget::default(),
            sweep_budget: SweepBudget::default(),
            read_budget: ReadBudget::new(0, []),
        }
    }

    /// A rough count of the work that this worker has done, by which nodes compare their loads. The
    /// bytes logged count too, because a hot group packs many commands into each message.
    pub fn work(&self) -> u64 {
        self.inputs + self.wal.written() / LOG_BYTES_PER_INPUT
    }

    /// Updates this view from another worker's message.
    pub fn learn(&mut self, message: &LocalMessage) {
        self.disk.learn(message);
        self.limits.learn(message);
        self.health.learn(message);
        self.log_gauge.learn(message, self.worker);
        match message {
            LocalMessage::Map(map) => {
                self.disk.returned.extend(returned_groups(self.config.id, &self.map, map));
                self.map = Arc::clone(map)
            }
            LocalMessage::MapCurrent(as_of) => self.map_current_as_of = *as_of,
            LocalMessage::Clock(clock) => self.clock = Some(**clock),
            LocalMessage::BackupLogBytes(bytes) => self.backup_log_bytes = *bytes,
            LocalMessage::SiteLease(ends) => self.site_lease_ends = *ends,
            LocalMessage::CatchingUp(until) => {
                self.catching_up_until = self.catching_up_until.max(*until)
            }
            LocalMessage::Fetching(shard, true) => _ = self.fetching_shards.insert(*shard),
            LocalMessage::Fetching(shard, false) => _ = self.fetching_shards.remove(shard),
            _ => {}
        }
    }

    /// Cluster time, if requests may be served by it.
    pub fn known_time(&self) -> Option<&NodeTime> {
        self.clock.as_ref().filter(|it| !it.is_in_doubt())
    }
}

impl Context<'_> {
    /// This node's ID.
    pub fn id(&self) -> NodeId {
        self.state.config.id
    }

    /// Why we may serve no client, if the standby is taking over or may have.
    pub fn site_refusal(&self) -> Option<NotAttempted> {
        self.state
            .map
            .standby
            .refusal(self.state.site_lease_ends, || (self.now.instant, self.now.wall))
    }

    /// Whether we must change no data, for that reason.
    pub fn defers_to_standby(&self) -> bool {
        self.state.map.standby.is_fenced() || self.has_site_lease_lapsed()
    }

    pub fn has_site_lease_lapsed(&self) -> bool {
        self.state
            .map
            .standby
            .has_lapsed(self.state.site_lease_ends, || (self.now.instant, self.now.wall))
    }

    /// A request may have begun under the lease, and then waited through a promotion. A fence hides no
    /// outcome while the lease lasts, since a standby that has taken over by then has them all.
    #[cold]
    fn withhold_for_standby(&self, response: Response) -> Response {
        match response {
            Response::Final(_) | Response::Replayed(_) if self.has_site_lease_lapsed() => {
                Response::Unknown(kore_model::UnknownOutcome::Interrupted)
            }
            Response::Row(_)
            | Response::Unconfirmed(_)
            | Response::NoOutcome
            | Response::Scanned(_)
            | Response::Snapshot(_) => self.site_refusal().map_or(response, Response::NotAttempted),
            response => response,
        }
    }

    pub fn status(&self, replicas: Vec<LocalReplicaStatus>) -> WorkerStatus {
        WorkerStatus {
            replicas,
            transfer_stats: self.state.transfer_stats,
            disk_is_hung: self.is_disk_hung(),
            disk_is_full: self.state.limits.is_disk_full,
            is_stopping: self.state.is_stopping,
            silent_peers: Vec::new(),
            synced_map_version: None,
            slowness: None,
            unsettled: Vec::new(),
        }
    }

    /// Bounds on cluster time, or `None` until our clock has been compared with a peer's.
    pub fn cluster_time(&self) -> Option<TimeBounds> {
        self.state.clock.map(|clocks| clocks.at(self.now.instant))
    }

    /// Whether a write to the log has waited so long that the disk counts as hung.
    pub fn is_disk_hung(&self) -> bool {
        self.state.wal.is_stalled(self.now.instant)
    }

    /// How long a command may have to wait for disks, judging by our own log and our neighbours' reports.
    pub fn disk_wait(&self) -> Duration {
        self.state.wal.oldest_unsynced_wait(self.now.instant).max(self.state.health.quorum_sync)
    }

    /// Tells every shard that this node is catching up. Its threads and its disk are then busy, so
    /// it is given no leadership, even of groups in which it has already caught up.
    pub fn note_catching_up(&mut self) {
        if self.state.catching_up_until < self.now.instant + CATCH_UP_PAUSE / 2 {
            self.state.catching_up_until = self.now.instant + CATCH_UP_PAUSE;
            self.send_to_shards(&LocalMessage::CatchingUp(self.state.catching_up_until));
        }
    }

    /// The nodes that should hold the group.
    pub fn replicas(&self, group: GroupId) -> &[NodeId] {
        self.state.map.placement(group).map_or(&[], |placement| &placement.replicas)
    }

    /// Whether the map gives this node a replica of the group, which may be one that is leaving.
    pub fn holds(&self, group: GroupId) -> bool {
        self.is_holder(self.id(), group)
    }

    pub fn is_holder(&self, node: NodeId, group: GroupId) -> bool {
        self.holders(group).any(|holder| holder == node)
    }

    /// The other members that hold the group. One whose address has an empty directory counts until
    /// it is retired, because its disk may only be late.
    pub fn peers(&self, group: GroupId) -> Vec<NodeId> {
        let is_peer = |&node: &NodeId| node != self.id() && !self.state.map.is_retired(node);
        self.holders(group).filter(is_peer).collect()
    }

    /// The reason to refuse the batch, if it would add data to a node that is near its limit on
    /// memory or disk. See `journal/limits.md`.
    pub fn refusal_for_limits(&self, plan: &BatchPlan) -> Option<NotAttempted> {
        if let Some(refusal) = self.refusal_for_quotas(plan) {
            return Some(refusal);
        }
        if self.state.limits.near_limit.is_empty() && !self.state.limits.is_disk_full {
            return None;
        }
        // A batch that adds nothing, such as a delete, is always let through.
        plan.adds_to().next()?;
        let near = plan.adds_to().find_map(|group| self.limiting_node(group.into()));
        let near = near.map(|(node, resource)| NotAttempted::NearLimit { node, resource });
        near.or(self.state.limits.is_disk_full.then_some(NotAttempted::DiskFull))
    }

    /// The reason to refuse the batch, if it would add to a stream that is full on so many of a
    /// group's replicas that the live rest are no majority. See `journal/stream-quotas.md`.
    fn refusal_for_quotas(&self, plan: &BatchPlan) -> Option<NotAttempted> {
        let full = Some(&self.state.limits.full_streams).filter(|it| !it.is_empty())?;
        plan.find_in_grown_streams(|group, stream| {
            let replicas = self.replicas(group.into());
            let is_full = |node: &NodeId| full.contains(&(*node, stream));
            let node = replicas.iter().copied().find(is_full)?;
            let mut without_room = replicas.iter().filter(|&it| is_full(it) || self.is_down(*it));
            without_room.nth(replicas.len().saturating_sub(1) / 2)?;
            let stream = self.state.map.catalog.stream_name(stream)?.clone();
            Some(NotAttempted::StreamFull { node, stream })
        })
    }

    pub fn is_short_of(&self, node: NodeId, resource: Resource) -> bool {
        self.state.limits.near_limit.get(&node).is_some_and(|it| it.short_of == Some(resource))
    }

    /// False if the node refuses writes for want of memory, or is about to. It then gives back what it can.
    pub fn has_spare_memory(&self) -> bool {
        self.state.limits.memory.spare() > 0 && !self.is_short_of(self.id(), Resource::Memory)
    }

    /// Whether the node should give back what disk it can.
    pub fn is_disk_scarce(&self) -> bool {
        self.state.limits.rewrite_room == RewriteRoom::Scarce || self.is_near_disk_limit()
    }

    /// Whether the node is near its disk limit, or at it.
    pub fn is_near_disk_limit(&self) -> bool {
        self.state.limits.is_at_disk_limit
            || self.state.limits.rewrite_room == RewriteRoom::Lacking
            || self.is_short_of(self.id(), Resource::Disk)
    }

    /// The fraction of the log's budget that the node has written since the record.
    pub fn wal_age(&self, location: WalLocation) -> f64 {
        self.state.wal.age(location) as f64 / self.log_budget()
    }

    /// Whether a record of about this many `bytes`, which is still needed, is to be written again.
    pub fn is_rewrite_due(&self, location: WalLocation, bytes: usize) -> bool {
        let age = self.state.wal.age(location);
        age as f64 > REWRITE_AGE * self.usual_log_bytes(0) && age > (REWRITE_SIZES * bytes) as u64
    }

    /// How many bytes of log to keep while nobody is behind, for a group with rows of this size.
    pub fn usual_log_bytes(&self, row_bytes: u64) -> f64 {
        let bytes = self.state.config.usual_log_bytes.max(LOG_BYTES_PER_ROW_BYTE * row_bytes);
        let short = crate::SHORT_LOG_BYTES.min(self.state.config.usual_log_bytes / 4);
        let bytes = if self.state.limits.restarts_soon { short } else { bytes };
        self.log_budget().min(bytes as f64)
    }

    /// The most bytes of log to keep. A node keeps less if it needs the room to catch up, or to
    /// rewrite a checkpoint file.
    pub fn log_budget(&self) -> f64 {
        let needs_room = self.state.limits.is_at_disk_limit
            || self.state.limits.rewrite_room == RewriteRoom::Lacking;
        let most = self.state.config.log_bytes / if needs_room { 8 } else { 1 };
        most.min(self.state.limits.log_bytes) as f64
    }

    /// How near the log is to its size. On a full disk no checkpoint may end, so nothing waits for one.
    /// New data is refused there, and the deletes that make room must get through.
    pub fn log_fill(&self) -> LogFill {
        let WorkerState { limits, log_gauge, wal, .. } = &*self.state;
        if limits.is_disk_full { LogFill::Roomy } else { log_gauge.fill(wal, limits.log_bytes) }
    }

    /// Sends a message to a peer, unless the peer has been retired from the cluster.
    #[inline(never)]
    pub fn send(&mut self, to: NodeId, group: GroupId, body: PeerMessage) {
        if !self.send_in_run(to, group, &body) {
            self.effects.push(Effect::Send { to, envelope: Envelope { group, body } });
        }
    }

    /// Like [`Self::send`], for the messages of every entry and read. It is inlined, so that only the code
    /// for the caller's kind of message is left.
    #[inline(always)]
    pub fn send_copy(&mut self, to: NodeId, group: GroupId, body: &PeerMessage) {
        if !self.send_in_run(to, group, body) {
            self.send(to, group, body.clone());
        }
    }

    /// Returns false if the message has yet to be sent.
    #[inline(always)]
    fn send_in_run(&mut self, to: NodeId, group: GroupId, body: &PeerMessage) -> bool {
        if group == GroupId::Control || !is_small(body) {
            self.state.outbox.close(to, self.effects);
            return self.state.map.is_retired(to);
        }
        if let Some(run) = self.run_for(to, body.is_unawaited()) {
            body.encode(group, run);
        }
        true
    }

    /// The buffer to which the caller must append one small envelope for the peer, unless that has been retired.
    #[inline(always)]
    pub fn run_for(&mut self, to: NodeId, is_unawaited: bool) -> Option<&mut Vec<u8>> {
        let WorkerState { map, outbox, .. } = self.state;
        let at = outbox
            .find(to)
            .or_else(|| (!map.is_retired(to)).then(|| outbox.open(to, self.effects)))?;
        Some(outbox.extend(at, is_unawaited))
    }

    pub fn send_local(&mut self, worker: WorkerId, message: LocalMessage) {
        self.effects.push(Effect::SendLocal { to: worker, envelope: LocalEnvelope(message) });
    }

    pub fn send_to_shards(&mut self, message: &LocalMessage) {
        for shard in 1..=self.state.config.shards {
            self.send_local(WorkerId(shard), message.clone());
        }
    }

    /// Hands an input to the shard to which its group has migrated.
    #[cold]
    pub fn forward(&mut self, to: WorkerId, input: Input) {
        self.effects.push(Effect::Forward { to, input: input.into() });
    }

    pub fn reply(&mut self, caller: Caller, mut response: Response) {
        if self.defers_to_standby() {
            response = self.withhold_for_standby(response);
        }
        self.effects.push(Effect::Reply { caller, response });
    }

    /// Tells the caller that its request was not attempted.
    #[cold]
    pub fn refuse(&mut self, caller: Caller, refusal: NotAttempted) {
        self.reply(caller, Response::NotAttempted(refusal));
    }

    /// A node whose limit forbids the group to grow. Any one replica that is short of memory
    /// counts, because a node that runs out is killed. A node that runs out of disk only falls
    /// behind, so the group may grow while a majority has room.
    ///
    /// A replica at its disk limit takes entries only while its group may not grow. So once there is
    /// one, a replica that is down counts as having no room, or not even deletes could commit.
    ///
    /// One replica that is near its disk limit is enough if it reports the group as full.
    pub fn limiting_node(&self, group: GroupId) -> Option<(NodeId, Resource)> {
        if let Some(node) = self.holders(group).find(|&it| self.is_short_of(it, Resource::Memory)) {
            return Some((node, Resource::Memory));
        }
        let replicas = self.replicas(group);
        let can_spare = replicas.len().saturating_sub(1) / 2;
        let is_short = |node: &NodeId| self.is_short_of(*node, Resource::Disk);
        if let Some(&node) = replicas.iter().filter(|&it| is_short(it)).nth(can_spare) {
            return Some((node, Resource::Disk));
        }
        let is_full = |node: &NodeId| {
            let full = self.state.limits.near_limit.get(node).map(|it| &it.full_groups);
            full.zip(group.data_group())
                .is_some_and(|(full, raft_group)| full.contains(&raft_group))
        };
        if let Some(node) = self.holders(group).find(|it| is_short(it) && is_full(it)) {
            return Some((node, Resource::Disk));
        }
        let is_at_limit =
            |node| self.state.limits.near_limit.get(node).is_some_and(|it| it.is_at_disk_limit);
        let at_limit = replicas.iter().find(|&node| is_at_limit(node))?;
        let without_room = replicas.iter().filter(|&it| is_short(it) || self.is_down(*it));
        (without_room.count() > can_spare).then_some((*at_limit, Resource::Disk))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.state.health.silent_peers.contains(&node) || self.state.map.is_silent(node)
    }

    pub fn holders(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.state.map.placement(group).into_iter().flat_map(Placement::holders)
    }
}

impl Interval {
    /// A timer whose phase depends on the group, so that the periodic work of many groups
    /// does not fall in one long iteration.
    pub fn staggered(group: RaftGroupId, now: Instant, period: Duration) -> Self {
        let ticks = (period.as_micros() / TICK.as_micros()) as u32;
        Self { next: now + TICK * (group.0 % ticks) }
    }

    pub fn is_due(&mut self, now: Instant, period: Duration) -> bool {
        let due = now >= self.next;
        if due {
            self.next = (self.next + period).max(now + period / 2);
        }
        due
    }
}
