//! The cluster's map.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use derive_more::{Display, From};
use kore_model::{Catalog, Invalid, NodeId, PartitionId, limits};
use serde::{Deserialize, Serialize};

use crate::placement::{self, Placement};

/// Drawn at random when a cluster is founded.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct ClusterId(pub u64);

/// Drawn at random when a data directory is made, so that an emptied one can be told apart.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[display("{_0:016x}")]
pub struct DiskId(pub u64);

/// A Raft group.
#[derive(
    Clone, Copy, Debug, Display, From, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum GroupId {
    #[display("the control group")]
    Control,
    #[display("partition {_0}")]
    Partition(PartitionId),
}

/// Fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub partitions: u32,
    /// Copies of each partition. A cluster of fewer nodes keeps one on each.
    pub replicas: u32,
    /// Partitions are placed once this many nodes have joined.
    pub nodes: u32,
    /// How long a minted request ID is remembered.
    pub id_window: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub disk: DiskId,
    /// `host:port`, for clients and peers alike.
    pub address: String,
    /// An empty disk has joined in its place. It is gone for good.
    pub retired: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub cluster: ClusterId,
    /// Rises with every amendment. Two maps of one version are equal.
    pub version: u64,
    pub settings: Settings,
    pub members: BTreeMap<NodeId, Member>,
    /// Members up to this number were in the first map.
    pub last_founder: NodeId,
    pub control: Placement,
    /// By partition. Empty until enough nodes have joined.
    pub partitions: Vec<Placement>,
    pub catalog: Catalog,
    /// The last number given to a table or a stream. One at or below it that is not in the
    /// catalog has been dropped.
    pub last_name_id: u32,
    /// The tokens of the latest amendments, by which a repeated one is known.
    pub recent_tokens: VecDeque<u64>,
}

impl GroupId {
    pub fn partition(self) -> Option<PartitionId> {
        match self {
            Self::Control => None,
            Self::Partition(partition) => Some(partition),
        }
    }
}

impl Default for Settings {
    fn default() -> Self {
        Self { partitions: 512, replicas: 3, nodes: 1, id_window: Duration::from_secs(60) }
    }
}

impl Settings {
    pub fn check(&self) -> Result<(), Invalid> {
        let problem = if !(1..=limits::PARTITIONS).contains(&self.partitions) {
            "a cluster has 1 to 65,536 partitions"
        } else if ![1, 3, 5].contains(&self.replicas) {
            "a partition has 1, 3 or 5 replicas"
        } else if !(Duration::from_secs(1)..=limits::LIFETIME).contains(&self.id_window) {
            "request IDs are remembered for at least a second"
        } else {
            return Ok(());
        };
        Err(Invalid::Malformed(problem.into()))
    }
}

impl ClusterMap {
    /// The first map of a cluster. The founders become nodes 1, 2 and so on, and the first
    /// five at most are the control group.
    pub fn found(cluster: ClusterId, settings: Settings, founders: Vec<(DiskId, String)>) -> Self {
        assert!(!founders.is_empty(), "a cluster needs a founder");
        let members: BTreeMap<_, _> = (1..)
            .zip(founders)
            .map(|(id, (disk, address))| (NodeId(id), Member { disk, address, retired: false }))
            .collect();
        let voters = if members.len() >= 5 { 5 } else { 3 };
        let mut map = Self {
            cluster,
            version: 1,
            settings,
            control: Placement::new(members.keys().copied().take(voters).collect()),
            last_founder: NodeId(members.len() as u32),
            members,
            partitions: Vec::new(),
            catalog: Catalog::new(settings.partitions),
            last_name_id: 0,
            recent_tokens: VecDeque::new(),
        };
        map.place_when_ready();
        map
    }

    /// The first map, from which the control group's log starts.
    pub fn first(&self) -> Self {
        let founders = self.members.range(..=self.last_founder).map(|(_, member)| member);
        let founders = founders.map(|member| (member.disk, member.address.clone()));
        Self::found(self.cluster, self.settings, founders.collect())
    }

    pub fn is_formed(&self) -> bool {
        !self.partitions.is_empty()
    }

    pub fn placement(&self, group: GroupId) -> Option<&Placement> {
        match group {
            GroupId::Control => Some(&self.control),
            GroupId::Partition(partition) => self.partitions.get(partition.0 as usize),
        }
    }

    /// The members that have not been retired.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.members.iter().filter(|(_, member)| !member.retired).map(|(&id, member)| (id, member))
    }

    pub fn node_with_disk(&self, disk: DiskId) -> Option<NodeId> {
        self.members.iter().find(|(_, member)| member.disk == disk).map(|(&id, _)| id)
    }

    pub fn is_retired(&self, node: NodeId) -> bool {
        self.members.get(&node).is_some_and(|member| member.retired)
    }

    /// The nodes that share a group with `node`. Heartbeats go to these alone, so that their
    /// number does not grow with the fleet. A node with no group leans on the control group.
    pub fn neighbours(&self, node: NodeId) -> BTreeSet<NodeId> {
        let groups = self.partitions.iter().chain([&self.control]);
        let shared = groups.filter(|placement| placement.replicas.contains(&node));
        let mut neighbours: BTreeSet<_> = shared.flat_map(|p| &p.replicas).copied().collect();
        if neighbours.len() <= 1 {
            neighbours.extend(&self.control.replicas);
        }
        neighbours.remove(&node);
        neighbours
    }

    pub(crate) fn place_when_ready(&mut self) {
        let nodes: Vec<NodeId> = self.nodes().map(|(id, _)| id).collect();
        if !self.is_formed() && nodes.len() >= self.settings.nodes as usize {
            self.partitions = placement::spread(&nodes, &self.settings);
        }
    }
}
