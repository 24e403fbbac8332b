//! The cluster map, and the identifiers and settings in it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use derive_more::{Display, From};
use kore_model::{
    Catalog, Collection, Invalid, Layout, Name, NodeId, PartitionId, RaftGroupId, Reservations,
    limits,
};
use serde::{Deserialize, Serialize};

use crate::{ClusterMember, ClusterVersion, Founder, NodeKeys, Placement, Tears, Users};

/// A cluster of more nodes than this is *large*. See [`ClusterMap::is_large`].
const SMALL_NODES_MAX: usize = 64;
/// How many nodes each node of a large cluster passes a new map on to. Four hops reach 4,680.
const RELAY_FAN_OUT: usize = 8;

/// Identifies a cluster. It is drawn at random at bootstrap.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct ClusterId(pub u64);

/// Identifies a cluster's objects in its tier. It is drawn at random when the tier is turned on.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct TierId(pub u64);

impl TierId {
    /// That of a cluster that was restored straight into its tier. Its machines must all agree on it.
    pub const RESTORED: Self = Self(0);
}

/// Identifies a data directory. It is drawn at random when the directory is made, so an emptied
/// directory gets a new one.
#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[display("{_0:016x}")]
pub struct DiskId(pub u64);

/// Identifies the control group, or a Raft group that holds partitions.
#[derive(
    Clone, Copy, Debug, Display, From, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum GroupId {
    #[display("the control group")]
    Control,
    #[display("Raft group {_0}")]
    #[serde(rename = "Partition")]
    Data(RaftGroupId),
}

/// The settings that are fixed at bootstrap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSettings {
    pub partitions: u32,
    /// The replication factor. A cluster with fewer nodes keeps one replica on each.
    pub replicas: u32,
    /// Partitions are placed once this many nodes have joined.
    pub nodes: u32,
    /// How long a generated request ID is remembered.
    pub id_window: Duration,
    /// How long a node may be silent before its replicas are rebuilt on other nodes.
    pub replace_after: Duration,
    /// How many Raft groups hold the partitions. With `None`, each partition is one.
    #[serde(default)]
    pub raft_groups: Option<u32>,
}

/// All of a cluster's metadata, at one version.
///
/// It is stored [tagged](kore_tagged), so a new field of it or of any part needs `#[serde(default)]`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster: ClusterId,
    /// It rises with every change. Two maps of the same version are equal.
    pub version: u64,
    pub settings: ClusterSettings,
    pub members: BTreeMap<NodeId, ClusterMember>,
    /// The members with IDs up to this one were in the first map.
    pub last_founder: NodeId,
    /// The members that are not retired, in the order that decides which may share a Raft group.
    pub ring: Vec<NodeId>,
    /// The placement of the control group.
    pub control: Placement,
    /// Whether an operator has chosen the control group's voters.
    pub voters_are_chosen: bool,
    /// The placement of each other Raft group. It is empty until enough nodes have joined.
    #[serde(rename = "partitions")]
    pub placements: Vec<Placement>,
    pub catalog: Catalog,
    /// The tables and streams whose drop may not yet be in every Raft group's log. Their names are
    /// not free.
    pub dropping: BTreeMap<Collection, Name>,
    /// The reservation of each epoch of this map's history. Only nodes have them.
    #[serde(default)]
    pub reservations: Reservations,
    /// The last ID given to a table or a stream. An ID up to this one that is not in the catalog
    /// has been dropped.
    pub last_name_id: u32,
    /// The tokens of the latest changes, for detecting duplicates.
    pub recent_tokens: VecDeque<u64>,
    /// The users. Only nodes have them: a client's copy of the map has none.
    pub users: Users,
    /// An operator has declared that no disk is ever replaced with an old copy. A restarted replica
    /// then needs only a quorum of its peers, as in plain Raft.
    pub trusts_disks: bool,
    /// If there are no `founders`: the address that each had in the first map, if it has moved since.
    pub first_addresses: BTreeMap<NodeId, String>,
    /// The retired members that an operator declared lost. They can never come back.
    pub lost: BTreeSet<NodeId>,
    /// The release by whose rules the control group's entries apply.
    pub cluster_version: ClusterVersion,
    /// It is ahead only in a log of version 3 or earlier, while an operator's upgrade is under way.
    pub target_cluster_version: ClusterVersion,
    /// The cluster version in the first map.
    pub first_cluster_version: ClusterVersion,
    /// Only nodes have this and the next.
    #[serde(default)]
    pub node_keys: NodeKeys,
    #[serde(default)]
    pub tears: Tears,
    /// Set if old events may be in an object store. It then never changes.
    #[serde(default)]
    pub tier: Option<TierId>,
    /// Only nodes and backups have this.
    #[serde(default)]
    pub standby: crate::StandbyState,
    /// See [`Self::first`]. Only nodes have them, and none of a cluster that an earlier release founded.
    #[serde(default)]
    pub founders: Vec<Founder>,
    /// Only nodes have them.
    #[serde(default)]
    pub undated_tokens: crate::UndatedTokens,
}

impl GroupId {
    pub fn data_group(self) -> Option<RaftGroupId> {
        match self {
            Self::Control => None,
            Self::Data(group) => Some(group),
        }
    }
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            partitions: 512,
            raft_groups: None,
            replicas: 3,
            nodes: 1,
            id_window: Duration::from_secs(60),
            replace_after: Duration::from_secs(300),
        }
    }
}

impl ClusterSettings {
    /// How many Raft groups a new cluster gets, unless its operator chooses. Fewer make each batch
    /// cheaper, and more let the cluster grow further. See `journal/raft-groups.md`.
    pub fn usual_raft_groups(partitions: u32, nodes: u32) -> u32 {
        nodes.saturating_mul(3).max(48).min(partitions)
    }

    pub fn layout(&self) -> Layout {
        Layout::new(self.partitions, self.raft_groups)
    }
    pub fn check(&self) -> Result<(), Invalid> {
        let problem = if !(1..=limits::PARTITIONS).contains(&self.partitions) {
            "a cluster has 1 to 65,536 partitions"
        } else if !(1..=self.partitions).contains(&self.layout().group_count()) {
            "a cluster has at least one Raft group, and no more than it has partitions"
        } else if ![1, 3, 5].contains(&self.replicas) {
            "a partition has 1, 3 or 5 replicas"
        } else if !(Duration::from_secs(1)..=limits::LIFETIME).contains(&self.id_window) {
            "request IDs are remembered for at least a second"
        } else if self.replace_after < Duration::from_secs(1) {
            "a node is replaced after a second at the soonest"
        } else {
            return Ok(());
        };
        Err(Invalid::Malformed(problem.into()))
    }
}

impl ClusterMap {
    /// The first map of a cluster. The founders become nodes 1, 2 and so on, and up to five of them
    /// form the control group.
    pub fn bootstrap(
        cluster: ClusterId,
        settings: ClusterSettings,
        founders: Vec<ClusterMember>,
    ) -> Self {
        assert!(!founders.is_empty(), "a cluster needs a founder");
        let members: BTreeMap<_, _> = (1..).map(NodeId).zip(founders).collect();
        let voters = if members.len() >= 5 { 5 } else { 3 };
        let mut map = Self {
            cluster,
            version: 1,
            settings,
            ring: members.keys().copied().collect(),
            control: Placement::new(Vec::new()),
            voters_are_chosen: false,
            last_founder: NodeId(members.len() as u32),
            founders: members.values().map(Founder::from).collect(),
            members,
            placements: Vec::new(),
            catalog: Catalog {
                raft_groups: settings.raft_groups,
                ..Catalog::new(settings.partitions)
            },
            dropping: BTreeMap::new(),
            reservations: Reservations::default(),
            last_name_id: 0,
            recent_tokens: VecDeque::new(),
            undated_tokens: Default::default(),
            users: Users::default(),
            trusts_disks: false,
            standby: Default::default(),
            first_addresses: BTreeMap::new(),
            lost: BTreeSet::new(),
            node_keys: NodeKeys::default(),
            tier: None,
            tears: Tears::default(),
            cluster_version: ClusterVersion::latest(),
            target_cluster_version: ClusterVersion::latest(),
            first_cluster_version: ClusterVersion::latest(),
        };
        map.control = Placement::new(map.interleave(&map.ring).into_iter().take(voters).collect());
        map.place_when_ready();
        map.founded_at(ClusterVersion::latest())
    }

    /// Whether enough nodes have joined for the partitions to be placed.
    pub fn is_formed(&self) -> bool {
        !self.placements.is_empty()
    }

    pub fn layout(&self) -> Layout {
        self.settings.layout()
    }

    /// The Raft group that holds the partition.
    pub fn group_of(&self, partition: PartitionId) -> GroupId {
        self.layout().group_of(partition).into()
    }

    /// The group's partitions, in order. The control group has none.
    pub fn partitions_of(&self, group: GroupId) -> impl Iterator<Item = PartitionId> + use<> {
        let layout = self.layout();
        group.data_group().into_iter().flat_map(move |it| layout.partitions_of(it))
    }

    pub fn placement(&self, group: GroupId) -> Option<&Placement> {
        match group {
            GroupId::Control => Some(&self.control),
            GroupId::Data(group) => self.placements.get(group.0 as usize),
        }
    }

    /// The placement of the partition's group. The cluster must be [formed](Self::is_formed).
    pub fn placement_of(&self, partition: PartitionId) -> &Placement {
        &self.placements[self.layout().group_of(partition).0 as usize]
    }

    /// The partitions in order, once they have been placed.
    pub fn partitions(&self) -> impl Iterator<Item = (PartitionId, &Placement)> {
        let all = (0..self.settings.partitions).map(PartitionId);
        all.map_while(|it| Some((it, self.placement(self.group_of(it))?)))
    }

    /// The groups that hold partitions in order, and then the control group.
    pub fn groups(&self) -> impl Iterator<Item = (GroupId, &Placement)> {
        let data_groups = (0..).map(|it| RaftGroupId(it).into()).zip(&self.placements);
        data_groups.chain([(GroupId::Control, &self.control)])
    }

    /// The nodes that run a replica of any group.
    pub fn holders(&self) -> BTreeSet<NodeId> {
        self.groups().flat_map(|(_, placement)| placement.holders()).collect()
    }

    /// The members that have not been retired.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &ClusterMember)> {
        self.members
            .iter()
            .filter(|(_, member)| !member.is_retired())
            .map(|(&id, member)| (id, member))
    }

    pub fn node_with_disk(&self, disk: DiskId) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.disk == disk).map(|(&id, _)| id)
    }

    /// The member that has this address now.
    pub fn node_at(&self, address: &str) -> Option<NodeId> {
        let found = self.nodes().find(|(_, member)| member.address == address);
        found.map(|(id, _)| id).filter(|_| !address.is_empty())
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(ClusterMember::is_retired)
    }

    /// Whether so many nodes with replicas are silent that a network fault is the likelier cause.
    /// None is then replaced, because copying all that they hold would overload the rest.
    pub fn is_mass_silence(&self) -> bool {
        self.is_mass_silence_with(|_| false)
    }

    /// The same, counting also the nodes that are absent but not yet recorded as silent.
    pub(crate) fn is_mass_silence_with(&self, is_absent: impl Fn(NodeId) -> bool) -> bool {
        let holders = self.holders();
        let silent = holders.iter().filter(|&&node| self.is_silent(node) || is_absent(node));
        silent.count() > (self.nodes().count() / 4).max(1)
    }

    /// The nodes that exchange heartbeats and maps with `node`. They are those that share a group
    /// with it, so their number does not grow with the cluster, and those next to it on the ring,
    /// so that a new map reaches every node. A node with no group also has the control group's
    /// nodes, or in a large cluster, where they could not bear that, two more from the ring.
    pub fn neighbours(&self, node: NodeId) -> BTreeSet<NodeId> {
        let shared = self.groups().filter(|(_, placement)| placement.is_held_by(node));
        let mut neighbours: BTreeSet<_> = shared.flat_map(|(_, it)| it.holders()).collect();
        if neighbours.len() <= 1 && self.is_large() {
            neighbours.extend(self.ring_neighbours(node, 2));
        } else if neighbours.len() <= 1 {
            neighbours.extend(&self.control.replicas);
        }
        neighbours.extend(self.ring_neighbours(node, 1));
        neighbours.remove(&node);
        neighbours
    }

    /// Whether the cluster has so many nodes that none should keep in touch with all the others.
    /// See `journal/thousand.md`.
    pub fn is_large(&self) -> bool {
        self.ring.len() > SMALL_NODES_MAX
    }

    /// The nodes to which `node` passes this map on. From neighbour to neighbour, a map would take
    /// hundreds of hops round a large ring. So the nodes that are not silent also form a tree,
    /// whose root is the control group's leader.
    pub fn relay_targets(&self, node: NodeId, leads_control: bool) -> Vec<NodeId> {
        if !self.is_large() {
            return Vec::new();
        }
        let tree = || self.nodes().filter(|it| it.1.silent_since.is_none()).map(|(id, _)| id);
        let own = tree().position(|it| it == node).map(|at| at + 1);
        let parents = leads_control.then_some(0).into_iter().chain(own);
        let children = |parent| tree().skip(parent * RELAY_FAN_OUT).take(RELAY_FAN_OUT);
        parents.flat_map(children).filter(|&it| it != node).collect()
    }

    /// Whether the control group has recorded the node as silent.
    pub fn is_silent(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| member.silent_since.is_some())
    }

    /// The best guess at the group's leader: the first of its replicas that is not silent.
    pub fn likely_leader(&self, group: GroupId) -> Option<NodeId> {
        let replicas = &self.placement(group)?.replicas;
        replicas.iter().find(|&&node| !self.is_silent(node)).or(replicas.first()).copied()
    }
}
