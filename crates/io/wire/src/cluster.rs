//! Translates metadata changes, a node's view of the cluster, and a node's status.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kore_control::{
    ClusterId, ClusterMap, ClusterVersion, FirstSend, Footprint, GroupId, MetadataChange,
    MetadataProposal, NodeCapacity, ReplicaReport, StreamChange,
};
use kore_model::{
    Bottleneck, ClockState, ClockStatus, Invalid, Layout, LogIndex, NodeId, PartitionId,
    RecoveryStatus, Slowness, StreamId, Term, Timestamp, limits,
};
use prost::Message;
use serde::Serialize;

use crate::CallOptions;
use crate::field::{each, group, group_number, millis, node_numbers, nodes, required};
use crate::map::encode_map;
use crate::map::node_state;
use crate::pb::{self, alter_cluster_request};

/// A metadata change is validated only once it is in the control group's log, so its size is
/// limited beforehand to keep that log small.
const REQUEST_BYTES_MAX: usize = 4 << 10;

/// A request to change the cluster's metadata.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AlterCluster {
    /// If its token is 0, the node chooses one.
    pub proposal: MetadataProposal,
    pub options: CallOptions,
}

/// One node's view of the cluster. It may be behind other nodes' views.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterDescription {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// `None` unless it is newer than the map that the client has.
    pub map: Option<Arc<ClusterMap>>,
    pub leaders: Vec<Leadership>,
    /// Cluster time, once the node knows it.
    pub time: Option<Timestamp>,
}

/// The leader of one Raft group, as a node knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Leadership {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: Term,
}

/// The state of one node and of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct NodeStatus {
    pub node: NodeId,
    pub replicas: Vec<ReplicaStatus>,
    /// User and system CPU time since the process started.
    pub cpu: Duration,
    pub peak_rss_bytes: u64,
    /// The process's resident memory.
    pub memory: ResourceUsage,
    /// The size of the data directory.
    pub disk: ResourceUsage,
    pub clocks: ClockStatus,
    /// Bytes of snapshots received from peers since the process started.
    pub transferred_bytes: u64,
    pub transfers_finished: u64,
    /// Snapshot transfers that discarded what they had received, and started again.
    pub transfers_restarted: u64,
    /// A write to the node's log has waited for over two seconds.
    pub disk_is_hung: bool,
    pub disk_is_full: bool,
    /// The node has been told to stop, and is transferring its leaderships.
    pub is_stopping: bool,
    /// The peers from which it expects heartbeats, and has had none for two seconds.
    pub silent_peers: Vec<NodeId>,
    /// Set while the node leads nothing because it has been much slower than its peers.
    pub slowness: Option<Slowness>,
    /// The version of its map, or 0 while a power cut could still take that map from it.
    #[serde(skip)]
    pub synced_map_version: u64,
    /// When the node's certificate or its authority's expires, if that is near.
    pub certificate_expires: Option<kore_model::Timestamp>,
    /// `None` if the node was started without `--tier`.
    pub tier: Option<crate::TierStatus>,
    /// The tables and streams that each take a tenth or more of the data directory, largest first.
    /// It is empty until that takes half of its limit.
    #[serde(skip)]
    pub largest: Vec<(kore_model::Collection, u64)>,
    /// The streams that have reached the node's share of their quotas.
    pub full_streams: Vec<StreamId>,
    /// The streams that have events on the node which their limits in bytes do not count.
    pub uncounted_streams: Vec<StreamId>,
}

/// Use of memory or disk, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ResourceUsage {
    pub used: u64,
    pub limit: u64,
    /// The node is near the limit, and refuses batches that would add data to it.
    pub is_near: bool,
}

/// The state of one replica of a Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: Term,
    pub last_index: LogIndex,
    pub applied_index: LogIndex,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The replica's disk may be an old copy, so it takes no part in Raft until it has heard from
    /// these nodes.
    pub waiting_for: Vec<NodeId>,
    /// The replica follows the log, but is still fetching the snapshot that precedes it.
    pub restoring: bool,
    /// The replica has restarted, and may not campaign until it has caught up.
    pub on_probation: bool,
    /// The replica is behind, and its node has no memory for what it would have to load.
    pub lacks_memory: bool,
    /// On a leader: some keys may have expired in a pause or a stop, so requests for them wait.
    pub has_keys_in_doubt: bool,
    /// On a leader: the numbers of the tables and streams that its map names and its log has dropped.
    pub refused_numbers: Vec<u32>,
    /// The learners that it may yet make voters, even if their processes have ended.
    pub promotable_learners: Vec<NodeId>,
    /// The replica is the leader, and accepts requests.
    pub serving: bool,
    /// On a leader: the voters that have not responded for a second.
    pub silent_voters: Vec<NodeId>,
    /// On a leader: the voters that are over a second behind.
    pub lagging_voters: Vec<NodeId>,
    /// Events that the replica should have, and has yet to copy from other replicas.
    pub missing_events: u64,
    /// The size of its rows and request IDs.
    pub bytes: u64,
    pub keys: u64,
    pub request_ids: u64,
    /// Sub-batches that hold locks on this partition, or wait for them.
    pub intents: u64,
    pub oldest_intent: Option<Duration>,
    pub torn_batches: u64,
    /// The group commits nothing, because a standby is taking over.
    pub is_fenced: bool,
    /// Transaction records: committed batches that another partition has yet to apply.
    pub records: u64,
    /// The group's `Placement::moves` in the replica's copy of the map.
    pub moves: u32,
    /// Requests that it has served as leader, including those from other partitions.
    pub requests: u64,
    pub recovery: RecoveryStatus,
}

impl NodeStatus {
    /// Returns what the placement planner needs to know about the node's room. A replica's size on
    /// disk is an estimate: its rows, and an equal share of the node's events and log.
    pub fn capacity(&self) -> NodeCapacity {
        let partitions = || self.replicas.iter().filter(|it| it.group != GroupId::Control);
        let rest = self.disk.used.saturating_sub(partitions().map(|it| it.bytes).sum());
        let share = rest / partitions().count().max(1) as u64;
        let size = |it: &ReplicaStatus| Footprint {
            memory: kore_model::limits::memory_bytes(it.bytes, it.keys + it.request_ids),
            disk: it.bytes + share,
        };
        NodeCapacity {
            limit: Footprint { memory: self.memory.limit, disk: self.disk.limit },
            used: Footprint { memory: self.memory.used, disk: self.disk.used },
            replicas: partitions().map(|it| (it.group, size(it))).collect(),
        }
    }

    /// Returns what the placement planner needs to know about each replica.
    pub fn conditions(self) -> BTreeMap<GroupId, ReplicaReport> {
        let condition = |replica: ReplicaStatus| ReplicaReport {
            leads: replica.leader == Some(self.node),
            moves: replica.moves,
            has_learners: !replica.learners.is_empty(),
            is_complete: replica.is_complete(),
            is_demoted: self.slowness.is_some(),
            requests: replica.requests,
            voters: replica.voters,
            incoming_voters: replica.recovery.incoming_voters,
            promotable_learners: replica.promotable_learners,
        };
        self.replicas.into_iter().map(|replica| (replica.group, condition(replica))).collect()
    }
}

impl ReplicaStatus {
    /// Whether the replica takes part in Raft, and has all of its group's state and events.
    pub fn is_complete(&self) -> bool {
        self.waiting_for.is_empty() && !self.restoring && self.missing_events == 0
    }
}

impl From<AlterCluster> for pb::AlterClusterRequest {
    fn from(AlterCluster { proposal, options }: AlterCluster) -> Self {
        use alter_cluster_request::{Change as Kind, ChooseVoters, CreateStream, SetNodeState};
        let change = match proposal.change {
            MetadataChange::Barrier => Kind::Barrier(pb::Unit {}),
            MetadataChange::SetNodeState { node, state: node_state } => {
                Kind::SetNodeState(SetNodeState {
                    node: node.0,
                    state: pb::NodeState::from(node_state).into(),
                })
            }
            MetadataChange::ChooseVoters(voters) => {
                Kind::ChooseVoters(ChooseVoters { nodes: node_numbers(&voters) })
            }
            MetadataChange::CreateTable { name } => Kind::CreateTable(name.into()),
            MetadataChange::CreateTableWithChanges { table, stream, retention } => {
                Kind::CreateTableWithChanges(alter_cluster_request::CreateTableWithChanges {
                    table: table.into(),
                    stream: stream.into(),
                    retention: Some(retention.into()),
                })
            }
            MetadataChange::CreateOrderedTable { table, changes } => {
                let (stream, retention) = changes.map(|it| (it.0.into(), it.1.into())).unzip();
                let table = table.into();
                Kind::CreateOrderedTable(alter_cluster_request::CreateOrderedTable {
                    table,
                    stream,
                    retention,
                })
            }
            MetadataChange::CreateIndex { table, name, definition } => {
                let (table, index) = (table.into(), Some((name, definition).into()));
                Kind::CreateIndex(alter_cluster_request::CreateIndex { table, index })
            }
            MetadataChange::DropIndex { table, name } => {
                let (table, name) = (table.into(), name.into());
                Kind::DropIndex(alter_cluster_request::DropIndex { table, name })
            }
            MetadataChange::DropTable { name } => Kind::DropTable(name.into()),
            MetadataChange::CreateStream { name, partitions, retention } => {
                let retention = Some(retention.into());
                Kind::CreateStream(CreateStream {
                    name: name.into(),
                    partitions,
                    retention,
                    configs: None,
                })
            }
            MetadataChange::CreateTopic { name, partitions, retention, configs } => {
                let (retention, configs) = (Some(retention.into()), Some(configs.into()));
                Kind::CreateStream(CreateStream {
                    name: name.into(),
                    partitions,
                    retention,
                    configs,
                })
            }
            MetadataChange::AlterStream { name, change } => {
                Kind::AlterStream(alter_cluster_request::AlterStream {
                    name: name.into(),
                    partitions: change.partitions,
                    retention: change.retention.map(Into::into),
                    configs: change.configs.map(Into::into),
                    if_revision: change.if_revision,
                })
            }
            MetadataChange::DropStream { name } => Kind::DropStream(name.into()),
            MetadataChange::DropTopic { name, id } => {
                Kind::DropTopic(alter_cluster_request::DropTopic { name: name.into(), id: id.0 })
            }
            MetadataChange::AlterUser { name, change } => Kind::AlterUser((name, change).into()),
            MetadataChange::DeclareLost(lost) => {
                Kind::DeclareLost(alter_cluster_request::DeclareLost { nodes: node_numbers(&lost) })
            }
            MetadataChange::TrustDisks(is_on) => Kind::TrustDisks(is_on),
            MetadataChange::ClearTears => Kind::ClearTornBatches(pb::Unit {}),
            MetadataChange::RaiseClusterVersion(to) => Kind::RaiseClusterVersion(to.0),
            // Only nodes may propose these. They become an empty request, which is invalid.
            MetadataChange::Join { .. }
            | MetadataChange::Replace { .. }
            | MetadataChange::Advertise { .. }
            | MetadataChange::ReportVersions { .. }
            | MetadataChange::Upgrade(_)
            | MetadataChange::FreeName { .. }
            | MetadataChange::ReportKey { .. }
            | MetadataChange::EnableTier(_)
            | MetadataChange::Standby(_)
            | MetadataChange::RecordTear { .. }
            | MetadataChange::Restore(_)
            | MetadataChange::Rebase(_)
            | MetadataChange::Supersede(_)
            | MetadataChange::ReserveNumbers { .. }
            | MetadataChange::SetAddress { .. }
            | MetadataChange::SetRack { .. }
            | MetadataChange::RecordLiveness(_)
            | MetadataChange::StartMoves(_)
            | MetadataChange::FinishMoves(_) => return Self::default(),
        };
        let map_version = if let FirstSend::After(it) = proposal.first_send { it } else { 0 };
        let (options, change) = (Some(options.into()), Some(change));
        Self { change_id: proposal.token, options, map_version, change }
    }
}

/// A number that a caller has left out arrives as 0, so no 0 may delete anything.
fn asked_retention(asked: pb::Retention) -> Result<kore_model::Retention, Invalid> {
    let mut retention = kore_model::Retention::from(asked);
    if retention.age.is_zero() || retention.bytes == Some(0) {
        let why = "a retention needs an age, and neither that nor its size may be 0, which would \
                   delete every event; to keep nothing, give an age of 1 ms";
        return Err(Invalid::Malformed(why.into()));
    }
    if let Some(it) = retention.compaction.as_mut().filter(|it| it.tombstone_age.is_zero()) {
        it.tombstone_age = kore_model::Compaction::default().tombstone_age;
    }
    Ok(retention)
}

impl TryFrom<pb::AlterClusterRequest> for AlterCluster {
    type Error = Invalid;

    fn try_from(request: pb::AlterClusterRequest) -> Result<Self, Invalid> {
        limits::at_most(
            "a metadata change's size in bytes",
            request.encoded_len(),
            REQUEST_BYTES_MAX,
        )?;
        use alter_cluster_request::{Change as Kind, CreateStream};
        let change = match required(request.change, "the metadata change")? {
            Kind::Barrier(_) => MetadataChange::Barrier,
            Kind::DeclareLost(lost) => MetadataChange::DeclareLost(nodes(lost.nodes)),
            Kind::RaiseClusterVersion(to) => {
                MetadataChange::RaiseClusterVersion(ClusterVersion(to))
            }
            Kind::ClearTornBatches(_) => MetadataChange::ClearTears,
            Kind::TrustDisks(is_on) => MetadataChange::TrustDisks(is_on),
            Kind::SetNodeState(set) => MetadataChange::SetNodeState {
                node: NodeId(set.node),
                state: node_state(set.state)?,
            },
            Kind::ChooseVoters(voters) => MetadataChange::ChooseVoters(nodes(voters.nodes)),
            Kind::CreateTable(name) => MetadataChange::CreateTable { name: name.into() },
            Kind::CreateTableWithChanges(create) => MetadataChange::CreateTableWithChanges {
                table: create.table.into(),
                stream: create.stream.into(),
                retention: create.retention.map(asked_retention).transpose()?.unwrap_or_default(),
            },
            Kind::CreateOrderedTable(create) => {
                let retention =
                    create.retention.map(asked_retention).transpose()?.unwrap_or_default();
                let changes = create.stream.map(|stream| (stream.into(), retention));
                MetadataChange::CreateOrderedTable { table: create.table.into(), changes }
            }
            Kind::CreateIndex(create) => {
                let (name, definition) = required(create.index, "the index")?.try_into()?;
                MetadataChange::CreateIndex { table: create.table.into(), name, definition }
            }
            Kind::DropIndex(drop) => {
                MetadataChange::DropIndex { table: drop.table.into(), name: drop.name.into() }
            }
            Kind::DropTable(name) => MetadataChange::DropTable { name: name.into() },
            Kind::CreateStream(CreateStream { name, partitions, retention, configs }) => {
                let (name, retention) =
                    (name.into(), retention.map(asked_retention).transpose()?.unwrap_or_default());
                match configs.map(Into::into) {
                    Some(configs) => {
                        MetadataChange::CreateTopic { name, partitions, retention, configs }
                    }
                    None => MetadataChange::CreateStream { name, partitions, retention },
                }
            }
            Kind::AlterStream(alter) => {
                let change = StreamChange {
                    partitions: alter.partitions,
                    retention: alter.retention.map(asked_retention).transpose()?,
                    configs: alter.configs.map(Into::into),
                    if_revision: alter.if_revision,
                };
                MetadataChange::AlterStream { name: alter.name.into(), change }
            }
            Kind::DropStream(name) => MetadataChange::DropStream { name: name.into() },
            Kind::DropTopic(topic) => {
                MetadataChange::DropTopic { name: topic.name.into(), id: StreamId(topic.id) }
            }
            Kind::AlterUser(alter) => {
                let (name, change) = alter.try_into()?;
                MetadataChange::AlterUser { name, change }
            }
        };
        let first_send = match request.map_version {
            0 => FirstSend::Undated,
            version => FirstSend::After(version),
        };
        let proposal = MetadataProposal { token: request.change_id, change, first_send };
        Ok(Self { proposal, options: request.options.into() })
    }
}

impl ClusterDescription {
    pub fn encode(self, layout: Layout) -> pb::ClusterDescription {
        let Self { cluster, node, map, leaders, time } = self;
        let map = map.as_deref().map(encode_map).unwrap_or_default();
        pb::ClusterDescription {
            cluster: cluster.0,
            node: node.0,
            map,
            leaders: Leadership::encode_all(leaders, layout),
            time_ms: time.map(|time| time.0),
        }
    }
}

impl TryFrom<pb::ClusterDescription> for ClusterDescription {
    type Error = Invalid;

    fn try_from(description: pb::ClusterDescription) -> Result<Self, Invalid> {
        Ok(Self {
            cluster: ClusterId(description.cluster),
            node: NodeId(description.node),
            map: description.decoded_map()?.map(ClusterMap::try_from).transpose()?.map(Arc::new),
            leaders: Leadership::decode_all(description.leaders),
            time: description.time_ms.map(Timestamp),
        })
    }
}

impl Leadership {
    /// Gives each partition an entry of its own, because clients route by partition.
    pub fn encode_all(all: Vec<Self>, layout: Layout) -> Vec<pb::Leadership> {
        let mut encoded = Vec::with_capacity(all.len() * layout.partitions_per_group());
        for Self { group, leader, term } in all {
            let (partition, leader) = (group_number(group), leader.map(|node| node.0));
            let first = pb::Leadership { partition, leader, term: term.0, is_repeat: false };
            encoded.push(first);
            encoded.extend(other_partitions(group, layout).map(|it| pb::Leadership {
                partition: Some(it.0),
                is_repeat: true,
                ..first
            }));
        }
        encoded
    }

    pub fn decode_all(all: Vec<pb::Leadership>) -> Vec<Self> {
        let decode = |pb::Leadership { partition, leader, term, .. }| Self {
            group: group(partition),
            leader: leader.map(NodeId),
            term: Term(term),
        };
        all.into_iter().filter(|it| !it.is_repeat).map(decode).collect()
    }
}

impl NodeStatus {
    /// Gives each partition an entry of its own, because a client that knows only partitions takes one
    /// with no entry for lost. The repeats have no counts, so that sums over all entries are right.
    pub fn encode(self, layout: Layout) -> pb::NodeStatus {
        let mut encoded = pb::NodeStatus::from(self);
        let repeats = Vec::from_iter(encoded.replicas.iter().flat_map(|first| {
            other_partitions(group(first.partition), layout).map(|it| pb::ReplicaStatus {
                partition: Some(it.0),
                is_repeat: true,
                keys: 0,
                request_ids: 0,
                intents: 0,
                txn_records: 0,
                bytes: 0,
                missing_events: 0,
                requests: 0,
                torn_batches: 0,
                ..first.clone()
            })
        }));
        encoded.replicas.extend(repeats);
        encoded
    }
}

/// The group's partitions after its first.
fn other_partitions(group: GroupId, layout: Layout) -> impl Iterator<Item = PartitionId> {
    group.data_group().into_iter().flat_map(move |it| layout.partitions_of(it).skip(1))
}

impl From<NodeStatus> for pb::NodeStatus {
    fn from(status: NodeStatus) -> Self {
        Self {
            node: status.node.0,
            replicas: each(status.replicas),
            cpu_us: status.cpu.as_micros().try_into().unwrap_or(u64::MAX),
            peak_rss_bytes: status.peak_rss_bytes,
            memory: Some(status.memory.into()),
            disk: Some(status.disk.into()),
            clocks: Some(status.clocks.into()),
            transferred_bytes: status.transferred_bytes,
            transfers_finished: status.transfers_finished,
            transfers_restarted: status.transfers_restarted,
            disk_is_hung: status.disk_is_hung,
            disk_is_full: status.disk_is_full,
            is_stopping: status.is_stopping,
            silent_peers: node_numbers(&status.silent_peers),
            certificate_expires_ms: status.certificate_expires.map(|it| it.0),
            largest: crate::sizes::encode(status.largest),
            uncounted_streams: status.uncounted_streams.iter().map(|it| it.0).collect(),
            full_streams: status.full_streams.iter().map(|it| it.0).collect(),
            synced_map_version: status.synced_map_version,
            tier: status.tier.map(Into::into),
            slowness: status.slowness.map(Into::into),
        }
    }
}

impl From<pb::NodeStatus> for NodeStatus {
    fn from(mut status: pb::NodeStatus) -> Self {
        status.replicas.retain(|it| !it.is_repeat);
        Self {
            node: NodeId(status.node),
            replicas: each(status.replicas),
            cpu: Duration::from_micros(status.cpu_us),
            peak_rss_bytes: status.peak_rss_bytes,
            memory: status.memory.unwrap_or_default().into(),
            disk: status.disk.unwrap_or_default().into(),
            clocks: status.clocks.unwrap_or_default().into(),
            transferred_bytes: status.transferred_bytes,
            transfers_finished: status.transfers_finished,
            transfers_restarted: status.transfers_restarted,
            disk_is_hung: status.disk_is_hung,
            disk_is_full: status.disk_is_full,
            is_stopping: status.is_stopping,
            silent_peers: nodes(status.silent_peers),
            certificate_expires: status.certificate_expires_ms.map(kore_model::Timestamp),
            largest: crate::sizes::decode(status.largest),
            uncounted_streams: status.uncounted_streams.into_iter().map(StreamId).collect(),
            full_streams: status.full_streams.into_iter().map(StreamId).collect(),
            synced_map_version: status.synced_map_version,
            tier: status.tier.map(Into::into),
            slowness: status.slowness.map(Into::into),
        }
    }
}

impl From<Slowness> for pb::Slowness {
    fn from(Slowness { bottleneck, measured, usual }: Slowness) -> Self {
        use pb::slowness::Bottleneck as Kind;
        let kind = match bottleneck {
            Bottleneck::Disk => Kind::Disk,
            Bottleneck::Cpu => Kind::Cpu,
            Bottleneck::Link => Kind::Link,
            Bottleneck::Loss => Kind::Loss,
        };
        Self { bottleneck: kind.into(), measured, usual }
    }
}

impl From<pb::Slowness> for Slowness {
    fn from(slowness: pb::Slowness) -> Self {
        use pb::slowness::Bottleneck as Kind;
        let bottleneck = match slowness.bottleneck() {
            Kind::Disk => Bottleneck::Disk,
            Kind::Cpu => Bottleneck::Cpu,
            Kind::Link => Bottleneck::Link,
            Kind::Loss => Bottleneck::Loss,
        };
        Self { bottleneck, measured: slowness.measured, usual: slowness.usual }
    }
}

impl From<ClockStatus> for pb::ClockStatus {
    fn from(ClockStatus { state, own_ahead_ms, median_ahead_ms }: ClockStatus) -> Self {
        use pb::clock_status::State;
        let state = match state {
            ClockState::Unknown => State::Unknown,
            ClockState::Following => State::Following,
            ClockState::Holding => State::Holding,
            ClockState::Unconfirmed => State::Unconfirmed,
            ClockState::Behind => State::Behind,
        };
        Self { state: state.into(), own_ahead_ms, median_ahead_ms }
    }
}

impl From<pb::ClockStatus> for ClockStatus {
    fn from(status: pb::ClockStatus) -> Self {
        use pb::clock_status::State;
        let state = match status.state() {
            State::Unknown => ClockState::Unknown,
            State::Following => ClockState::Following,
            State::Holding => ClockState::Holding,
            State::Unconfirmed => ClockState::Unconfirmed,
            State::Behind => ClockState::Behind,
        };
        Self { state, own_ahead_ms: status.own_ahead_ms, median_ahead_ms: status.median_ahead_ms }
    }
}

impl From<ResourceUsage> for pb::ResourceUsage {
    fn from(ResourceUsage { used, limit, is_near }: ResourceUsage) -> Self {
        Self { used, limit, is_near }
    }
}

impl From<pb::ResourceUsage> for ResourceUsage {
    fn from(pb::ResourceUsage { used, limit, is_near }: pb::ResourceUsage) -> Self {
        Self { used, limit, is_near }
    }
}

impl From<ReplicaStatus> for pb::ReplicaStatus {
    fn from(replica: ReplicaStatus) -> Self {
        Self {
            partition: group_number(replica.group),
            leader: replica.leader.map(|node| node.0),
            term: replica.term.0,
            last_index: replica.last_index.0,
            applied_index: replica.applied_index.0,
            voters: node_numbers(&replica.voters),
            learners: node_numbers(&replica.learners),
            waiting_for: node_numbers(&replica.waiting_for),
            keys: replica.keys,
            request_ids: replica.request_ids,
            intents: replica.intents,
            restoring: replica.restoring,
            on_probation: replica.on_probation,
            lacks_memory: replica.lacks_memory,
            has_keys_in_doubt: replica.has_keys_in_doubt,
            refused_numbers: replica.refused_numbers,
            serving: replica.serving,
            silent_voters: node_numbers(&replica.silent_voters),
            lagging_voters: node_numbers(&replica.lagging_voters),
            promotable_learners: node_numbers(&replica.promotable_learners),
            missing_events: replica.missing_events,
            bytes: replica.bytes,
            oldest_intent_ms: replica.oldest_intent.map(millis),
            torn_batches: replica.torn_batches,
            is_fenced: replica.is_fenced,
            txn_records: replica.records,
            moves: replica.moves,
            requests: replica.requests,
            recovery: Some(replica.recovery.into()),
            is_repeat: false,
        }
    }
}

impl From<pb::ReplicaStatus> for ReplicaStatus {
    fn from(replica: pb::ReplicaStatus) -> Self {
        Self {
            group: group(replica.partition),
            leader: replica.leader.map(NodeId),
            term: Term(replica.term),
            last_index: LogIndex(replica.last_index),
            applied_index: LogIndex(replica.applied_index),
            voters: nodes(replica.voters),
            learners: nodes(replica.learners),
            waiting_for: nodes(replica.waiting_for),
            keys: replica.keys,
            request_ids: replica.request_ids,
            intents: replica.intents,
            restoring: replica.restoring,
            on_probation: replica.on_probation,
            lacks_memory: replica.lacks_memory,
            has_keys_in_doubt: replica.has_keys_in_doubt,
            refused_numbers: replica.refused_numbers,
            serving: replica.serving,
            silent_voters: nodes(replica.silent_voters),
            lagging_voters: nodes(replica.lagging_voters),
            promotable_learners: nodes(replica.promotable_learners),
            missing_events: replica.missing_events,
            bytes: replica.bytes,
            oldest_intent: replica.oldest_intent_ms.map(Duration::from_millis),
            torn_batches: replica.torn_batches,
            is_fenced: replica.is_fenced,
            records: replica.txn_records,
            recovery: replica.recovery.unwrap_or_default().into(),
            moves: replica.moves,
            requests: replica.requests,
        }
    }
}
