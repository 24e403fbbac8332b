//! The context that is passed to every function of a worker, and the state that it lends them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_commit::{BatchPlan, ReadBudget};
use kore_control::{ClusterMap, GroupId, Placement};
use kore_model::{Instant, NodeId, NotAttempted, PartitionId, Resource, Response};
use kore_partition::TimeBounds;
use kore_time::NodeTime;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::memory::{MemoryBudget, MemoryRoom};
use crate::replica::CatchUpBudget;
use crate::shard::ScanBudget;
use crate::system::{DiskEvidence, Pressure, returned_groups};
use crate::wal::{WalLocation, WorkerWal};
use crate::{
    Caller, DiskState, Effect, Envelope, Epoch, Incarnation, Input, LocalEnvelope, NodeConfig, Now,
    RewriteRoom, TICK, TransferStats, WorkerId,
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
    /// `None` until our clock has been compared with a peer's.
    pub clock: Option<NodeTime>,
    /// Whether the disk is new, or an operator has declared that it is to be trusted.
    pub is_disk_trusted: bool,
    pub disk: Arc<DiskEvidence>,
    /// The groups that the node founded, and may have left and been given again.
    pub returned: BTreeSet<GroupId>,
    /// The processes of this node that peers had accepted before this one.
    pub accepted_before: BTreeSet<Epoch>,
    /// The last two incarnations of each peer that this process has heard, the latest first. Both
    /// are the same if it has heard only one.
    pub met: BTreeMap<NodeId, [Incarnation; 2]>,
    /// Damage to the WAL may have taken the node's last map, and no peer has shown otherwise yet.
    pub may_have_lost_map: bool,
    /// See [`LocalMessage::MapChecked`]. A new disk has forgotten no move, and a single node has none.
    pub is_map_checked: bool,
    pub is_disk_full: bool,
    pub is_at_disk_limit: bool,
    pub rewrite_room: RewriteRoom,
    pub memory: MemoryBudget,
    /// The nodes that are near a limit, this one included.
    pub near_limit: BTreeMap<NodeId, Pressure>,
    pub transfer_stats: TransferStats,
    /// Whether this shard is fetching any snapshot.
    pub is_fetching_snapshot: bool,
    /// The shards that are, as each last said.
    pub fetching_shards: BTreeSet<WorkerId>,
    /// The node counts as catching up until this instant. See [`Context::note_catching_up`].
    pub catching_up_until: Instant,
    pub catch_up: CatchUpBudget,
    pub is_stopping: bool,
    /// The peers that do not answer the failure detector's pings.
    pub silent_peers: BTreeSet<NodeId>,
    /// The nodes that are demoted for being slow, among this node and its neighbours.
    pub slow_nodes: Vec<NodeId>,
    /// No neighbour's heartbeats reach this node, so clients may not reach it either.
    pub is_unreachable: bool,
    /// How many jobs and peer messages this worker has been given.
    pub inputs: u64,
    pub wal: WorkerWal,
    pub rng: ChaCha8Rng,
    pub scan_budget: ScanBudget,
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
            map,
            clock: None,
            is_disk_trusted: config.disk == DiskState::New,
            disk: Arc::default(),
            returned: BTreeSet::new(),
            accepted_before: BTreeSet::new(),
            met: BTreeMap::new(),
            may_have_lost_map: false,
            is_map_checked: config.disk == DiskState::New || config.is_single_node,
            is_disk_full: false,
            is_at_disk_limit: false,
            rewrite_room: RewriteRoom::Ample,
            memory: MemoryBudget::new(MemoryRoom::UNLIMITED, config.shards),
            near_limit: BTreeMap::new(),
            transfer_stats: TransferStats::default(),
            is_fetching_snapshot: false,
            fetching_shards: BTreeSet::new(),
            catching_up_until: Instant::default(),
            catch_up: CatchUpBudget::default(),
            is_stopping: false,
            silent_peers: BTreeSet::new(),
            slow_nodes: Vec::new(),
            is_unreachable: false,
            inputs: 0,
            wal: WorkerWal::default(),
            rng,
            scan_budget: ScanBudget::default(),
            read_budget: ReadBudget::new(0, []),
        }
    }

    /// A rough count of the work that this worker has done, by which nodes compare their loads. The
    /// bytes logged count too, because a hot partition packs many commands into each message.
    pub fn work(&self) -> u64 {
        self.inputs + self.wal.written() / LOG_BYTES_PER_INPUT
    }

    /// Whether the disk is known to lack something that an earlier incarnation acted on: the machine
    /// has shown that, or a peer has accepted a later process than the disk knows of.
    pub fn is_disk_old(&self) -> bool {
        self.disk.is_old || self.has_been_succeeded()
    }

    /// The same, unless an earlier incarnation has since ended the group's probation.
    pub fn is_old_in(&self, group: GroupId) -> bool {
        (self.disk.is_old && !self.disk.caught_up.contains(&group)) || self.has_been_succeeded()
    }

    fn has_been_succeeded(&self) -> bool {
        let is_unknown = |epoch: &Epoch| {
            Some(*epoch) > self.config.previous && Some(epoch.incarnation) != self.disk.writer
        };
        self.accepted_before.iter().any(is_unknown)
    }

    /// Whether a peer may have met a process of this node that came after our predecessor, though
    /// the disk knows of that process. It would hide any clone that came in between.
    pub fn may_have_missed_an_incarnation(&self) -> bool {
        let predecessor = self.disk.predecessor;
        let is_last = self.config.previous.map(|it| it.incarnation) == predecessor;
        let is_another = |epoch: &Epoch| Some(epoch.incarnation) != predecessor;
        !is_last && self.accepted_before.iter().any(is_another)
    }

    /// Updates this view from another worker's message.
    pub fn learn(&mut self, message: &LocalMessage) {
        match message {
            LocalMessage::Map(map) => {
                self.returned.extend(returned_groups(self.config.id, &self.map, map));
                self.map = Arc::clone(map)
            }
            LocalMessage::Clock(clock) => self.clock = Some(**clock),
            LocalMessage::PeerSilent(peer) => _ = self.silent_peers.insert(*peer),
            LocalMessage::PeerHeard(peer) => _ = self.silent_peers.remove(peer),
            LocalMessage::Met(peer, latest) => {
                let met = self.met.entry(*peer).or_insert([*latest; 2]);
                *met = [*latest, met[0]];
            }
            LocalMessage::TrustDisk => self.is_disk_trusted = true,
            LocalMessage::NearLimit(node, pressure) if pressure.short_of.is_some() => {
                _ = self.near_limit.insert(*node, pressure.clone())
            }
            LocalMessage::NearLimit(node, _) => _ = self.near_limit.remove(node),
            LocalMessage::CatchingUp(until) => {
                self.catching_up_until = self.catching_up_until.max(*until)
            }
            LocalMessage::Fetching(shard, true) => _ = self.fetching_shards.insert(*shard),
            LocalMessage::Fetching(shard, false) => _ = self.fetching_shards.remove(shard),
            LocalMessage::SlowNodes(nodes) => self.slow_nodes.clone_from(nodes),
            LocalMessage::Unreachable(is_it) => self.is_unreachable = *is_it,
            LocalMessage::DiskEvidence(evidence) => {
                self.returned.clone_from(&evidence.returned);
                self.disk = Arc::clone(evidence)
            }
            LocalMessage::MapInDoubt => self.may_have_lost_map = true,
            LocalMessage::MapConfirmed => self.may_have_lost_map = false,
            LocalMessage::MapChecked => self.is_map_checked = true,
            LocalMessage::Halt
            | LocalMessage::Halted
            | LocalMessage::NoRoomFor(..)
            | LocalMessage::MigrationDone(_)
            | LocalMessage::LoadProbe { .. }
            | LocalMessage::LoadReport { .. }
            | LocalMessage::PeerDown(_)
            | LocalMessage::Elected(..)
            | LocalMessage::Leaderless(_)
            | LocalMessage::ProbationEnded(_)
            | LocalMessage::TrustApplied
            | LocalMessage::Proven { .. } => {}
        }
    }
}

impl Context<'_> {
    /// This node's ID.
    pub fn id(&self) -> NodeId {
        self.state.config.id
    }

    /// Bounds on cluster time, or `None` until our clock has been compared with a peer's.
    pub fn cluster_time(&self) -> Option<TimeBounds> {
        self.state.clock.map(|clocks| clocks.at(self.now.instant))
    }

    /// Whether a write to the log has waited so long that the disk counts as hung.
    pub fn is_disk_hung(&self) -> bool {
        self.state.wal.is_stalled(self.now.instant)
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
        if self.state.near_limit.is_empty() && !self.state.is_disk_full {
            return None;
        }
        // A batch that adds nothing, such as a delete, is always let through.
        plan.adds_to().next()?;
        let near = plan.adds_to().find_map(|partition| self.limiting_node(partition.into()));
        let near = near.map(|(node, resource)| NotAttempted::NearLimit { node, resource });
        near.or(self.state.is_disk_full.then_some(NotAttempted::DiskFull))
    }

    pub fn is_short_of(&self, node: NodeId, resource: Resource) -> bool {
        self.state.near_limit.get(&node).is_some_and(|it| it.short_of == Some(resource))
    }

    /// Whether the node should give back what disk it can.
    pub fn is_disk_scarce(&self) -> bool {
        self.state.rewrite_room == RewriteRoom::Scarce || self.is_near_disk_limit()
    }

    /// Whether the node is near its disk limit, or at it.
    pub fn is_near_disk_limit(&self) -> bool {
        self.state.is_at_disk_limit
            || self.state.rewrite_room == RewriteRoom::Lacking
            || self.is_short_of(self.id(), Resource::Disk)
    }

    /// The fraction of the log's budget that the node has written since the record.
    pub fn wal_age(&self, location: WalLocation) -> f64 {
        self.state.wal.age(location) as f64 / self.log_budget()
    }

    /// How many bytes of log to keep. A node keeps less if it needs the room to catch up, or to
    /// rewrite a checkpoint file.
    pub fn log_budget(&self) -> f64 {
        let needs_room =
            self.state.is_at_disk_limit || self.state.rewrite_room == RewriteRoom::Lacking;
        self.state.config.log_bytes as f64 / if needs_room { 8.0 } else { 1.0 }
    }

    /// Sends a message to a peer, unless the peer has been retired from the cluster.
    pub fn send(&mut self, to: NodeId, group: GroupId, body: PeerMessage) {
        if !self.state.map.is_retired(to) {
            self.effects.push(Effect::Send { to, envelope: Envelope { group, body } });
        }
    }

    pub fn send_local(&mut self, worker: WorkerId, message: LocalMessage) {
        self.effects.push(Effect::SendLocal { to: worker, envelope: LocalEnvelope(message) });
    }

    pub fn send_to_shards(&mut self, message: &LocalMessage) {
        for shard in 1..=self.state.config.shards {
            self.send_local(WorkerId(shard), message.clone());
        }
    }

    /// Hands an input to the shard to which its partition has migrated.
    pub fn forward(&mut self, to: WorkerId, input: Input) {
        self.effects.push(Effect::Forward { to, input: input.into() });
    }

    pub fn reply(&mut self, caller: Caller, response: Response) {
        self.effects.push(Effect::Reply { caller, response });
    }

    /// Tells the caller that its request was not attempted.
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
    /// One replica that is near its disk limit is enough if it reports the partition as full.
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
            let full = self.state.near_limit.get(node).map(|it| &it.full_partitions);
            full.zip(group.partition()).is_some_and(|(full, partition)| full.contains(&partition))
        };
        if let Some(node) = self.holders(group).find(|it| is_short(it) && is_full(it)) {
            return Some((node, Resource::Disk));
        }
        let is_at_limit =
            |node| self.state.near_limit.get(node).is_some_and(|it| it.is_at_disk_limit);
        let at_limit = replicas.iter().find(|&node| is_at_limit(node))?;
        let without_room = replicas.iter().filter(|&it| is_short(it) || self.is_down(*it));
        (without_room.count() > can_spare).then_some((*at_limit, Resource::Disk))
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.state.silent_peers.contains(&node) || self.state.map.is_silent(node)
    }

    pub fn holders(&self, group: GroupId) -> impl Iterator<Item = NodeId> {
        self.state.map.placement(group).into_iter().flat_map(Placement::holders)
    }
}

impl Interval {
    /// A timer whose phase depends on the partition, so that the periodic work of many partitions
    /// does not fall in one long iteration.
    pub fn staggered(partition: PartitionId, now: Instant, period: Duration) -> Self {
        let ticks = (period.as_micros() / TICK.as_micros()) as u32;
        Self { next: now + TICK * (partition.0 % ticks) }
    }

    pub fn is_due(&mut self, now: Instant, period: Duration) -> bool {
        let due = now >= self.next;
        if due {
            self.next = (self.next + period).max(now + period / 2);
        }
        due
    }
}
