//! The cluster's members, and the changes to them.
//!
//! A node is retired only when its disk is gone, it holds no replica, or an operator declares it
//! lost. A node that is merely silent may have the only other copy of the newest writes, so it
//! remains a member, and may come back.

use std::collections::BTreeSet;

use kore_model::{Invalid, NodeId, RaftGroupId, Timestamp, limits};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, ClusterVersion, DiskId, NodeVersions};

const LABEL_BYTES_MAX: usize = 300;

/// A node, as the cluster map records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMember {
    pub disk: DiskId,
    /// `host:port`, for clients and peers alike. It is empty if another member has moved there, or
    /// if this one was removed.
    pub address: String,
    /// `host:port`, for Kafka's clients. It may change when the node restarts.
    pub kafka: Option<String>,
    /// Its failure domain. Nodes that are likely to fail together have the same rack.
    pub rack: String,
    pub state: NodeState,
    /// Since when it has not answered the planner, if it is silent.
    pub silent_since: Option<Timestamp>,
    /// From cluster version 4 on, both are the cluster's version.
    pub versions: NodeVersions,
}

/// Whether a node is in service, or how far it has got in leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Active,
    /// Its replicas move to other nodes, and it is given none.
    Draining,
    /// It is draining, and is retired once it has no replicas.
    Removing,
    /// It has been removed, or another disk has taken its place. It never comes back.
    Retired,
}

impl ClusterMember {
    pub fn new(disk: DiskId, address: impl Into<String>, rack: impl Into<String>) -> Self {
        let (address, rack) = (address.into(), rack.into());
        let (state, versions) = (NodeState::Active, NodeVersions::only(ClusterVersion::FIRST));
        Self { disk, address, kafka: None, rack, state, silent_since: None, versions }
    }

    pub fn is_retired(&self) -> bool {
        self.state == NodeState::Retired
    }

    /// Whether it may be given replicas.
    pub fn is_available(&self) -> bool {
        self.state == NodeState::Active && self.silent_since.is_none()
    }

    fn check(&self) -> Result<(), Invalid> {
        if !(1..=LABEL_BYTES_MAX).contains(&self.address.len()) {
            return Err(Invalid::Malformed("an address is `host:port`".into()));
        }
        self.check_rack()
    }

    /// Checks the size of the rack's name.
    pub fn check_rack(&self) -> Result<(), Invalid> {
        if self.rack.len() > LABEL_BYTES_MAX {
            return Err(Invalid::Malformed("the name of the rack is too long".into()));
        }
        Ok(())
    }
}

impl ClusterMap {
    pub(crate) fn join(&mut self, member: ClusterMember) -> Result<(), Invalid> {
        member.check()?;
        let known = self.node_with_disk(member.disk);
        if known.is_some_and(|node| !self.may_rejoin(node)) {
            return Ok(());
        } else if self.node_at(&member.address).is_some() {
            return Err(Invalid::Malformed("another member has this address".into()));
        }
        let new = known.unwrap_or(self.next_node());
        if let Some(old) = self.members.get_mut(&new) {
            (old.state, old.silent_since) = (NodeState::Active, None);
            self.write_address(new, member.address);
        } else {
            self.members.insert(new, member);
        }
        self.ring.insert(self.ring_position_for(new), new);
        self.place_when_ready();
        Ok(())
    }

    /// Retires the member at the new member's address, and gives the new one its replicas. A disk
    /// that was a member before gets its old node ID back, since its logs belong to that node. A removal
    /// goes on, and so does a drain that has replicas left to move.
    pub(crate) fn replace(
        &mut self,
        member: ClusterMember,
        members: &[NodeId],
    ) -> Result<(), Invalid> {
        member.check()?;
        let new = self.node_with_disk(member.disk).unwrap_or(self.next_node());
        let is_free = |it: &ClusterMember| it.is_retired() && it.address == member.address;
        if !self.members.get(&new).is_none_or(is_free) || self.lost.contains(&new) {
            return Ok(());
        }
        let Some(old) = self.node_at(&member.address).filter(|_| members == self.ring) else {
            return Err(Invalid::Malformed("the members have changed meanwhile".into()));
        };
        let is_drained = self.members[&old].state == NodeState::Draining
            && !self.groups().any(|(_, placement)| placement.is_held_by(old));
        let inherits = self.cluster_version >= ClusterVersion::INHERITED_DRAINS && !is_drained;
        let state = if inherits { self.members[&old].state } else { NodeState::Active };
        let member = self.members.entry(new).or_insert(member);
        (member.state, member.silent_since) = (state, None);
        let forgets = self.forgets_replaced_voters();
        for placement in self.placements.iter_mut().chain([&mut self.control]) {
            if forgets {
                placement.leaving.retain(|node| *node != old);
            }
            placement.replace(old, new);
        }
        self.ring.iter_mut().filter(|node| **node == old).for_each(|node| *node = new);
        self.members.entry(old).and_modify(|old| old.state = NodeState::Retired);
        self.place_when_ready();
        Ok(())
    }

    /// A directory is marked with the target when it joins, and a node that is too old stops.
    pub(crate) fn newcomer(&self, disk: DiskId, address: String, rack: String) -> ClusterMember {
        let versions = NodeVersions::only(self.target_cluster_version);
        ClusterMember { versions, ..ClusterMember::new(disk, address, rack) }
    }

    fn next_node(&self) -> NodeId {
        NodeId(self.members.keys().last().map_or(1, |last| last.0 + 1))
    }

    /// Whether the map already has this Kafka address for the node.
    pub fn advertises(&self, node: NodeId, kafka: &str) -> bool {
        self.members.get(&node).is_some_and(|it| it.kafka.as_deref().unwrap_or_default() == kafka)
    }

    pub(crate) fn advertise(&mut self, node: NodeId, kafka: String) -> Result<(), Invalid> {
        self.member(node)?;
        limits::at_most("an address's size in bytes", kafka.len(), LABEL_BYTES_MAX)?;
        self.members
            .entry(node)
            .and_modify(|member| member.kafka = Some(kafka).filter(|it| !it.is_empty()));
        Ok(())
    }

    /// Moves a member. Another that had the address cannot be there any more, and is left with
    /// none until it reports its own. So no two members ever share one.
    pub(crate) fn set_address(&mut self, node: NodeId, address: String) -> Result<(), Invalid> {
        ClusterMember { address: address.clone(), ..self.member(node)?.clone() }.check()?;
        let displaced = self.node_at(&address).map(|other| (other, String::new()));
        for (node, address) in displaced.into_iter().chain([(node, address)]) {
            self.write_address(node, address);
        }
        Ok(())
    }

    /// Moves a member to another rack, and to the place on the ring that suits it. The planner then moves
    /// the replicas. See `journal/changing-racks.md`.
    pub(crate) fn set_rack(&mut self, node: NodeId, rack: String) -> Result<(), Invalid> {
        let old = self.member(node)?;
        if old.rack == rack {
            return Ok(());
        }
        let member = ClusterMember { rack, ..old.clone() };
        member.check_rack()?;
        self.members.insert(node, member);
        self.ring.retain(|other| *other != node);
        self.ring.insert(self.ring_position_for(node), node);
        self.even_out_ring();
        Ok(())
    }

    /// The active nodes that have no rack, if any other has one. They would count as one rack, so the
    /// first few nodes to get racks would be given most of the replicas.
    pub fn nodes_awaiting_a_rack(&self) -> Vec<NodeId> {
        let active = self.nodes().filter(|(_, it)| it.state == NodeState::Active);
        let (without, with): (Vec<_>, Vec<_>) = active.partition(|(_, it)| it.rack.is_empty());
        without.into_iter().map(|(node, _)| node).filter(|_| !with.is_empty()).collect()
    }

    fn write_address(&mut self, node: NodeId, address: String) {
        let member = self.members.get_mut(&node).expect("it is a member");
        let old = std::mem::replace(&mut member.address, address);
        if node <= self.last_founder && self.founders.is_empty() {
            self.first_addresses.entry(node).or_insert(old);
        }
    }

    pub(crate) fn set_node_state(&mut self, node: NodeId, state: NodeState) -> Result<(), Invalid> {
        let holds_any = self.groups().any(|(_, placement)| placement.is_held_by(node));
        match (self.member(node)?.state, state) {
            (NodeState::Removing, NodeState::Retired) if !holds_any => {
                self.ring.retain(|other| *other != node);
                // Otherwise it would pass for replaced once another member had its address.
                if self.cluster_version >= ClusterVersion::REJOINING {
                    self.write_address(node, String::new());
                }
            }
            (_, NodeState::Retired) => {
                return Err(Invalid::Malformed("only an emptied node can be retired".into()));
            }
            (NodeState::Active, NodeState::Draining | NodeState::Removing) if holds_any => {
                self.check_removable(node)?;
            }
            _ => {}
        }
        self.members.entry(node).and_modify(|member| member.state = state);
        self.revoke_keys_of_former_members();
        self.place_when_ready();
        Ok(())
    }

    pub(crate) fn choose_voters(&mut self, voters: Vec<NodeId>) -> Result<(), Invalid> {
        if !voters.is_empty() {
            let distinct: BTreeSet<_> = voters.iter().collect();
            if ![3, 5].contains(&voters.len()) || distinct.len() < voters.len() {
                return Err(Invalid::Malformed("the control group has 3 or 5 voters".into()));
            }
            for &node in &voters {
                if !self.member(node)?.is_available() {
                    return Err(Invalid::NodeUnavailable(node));
                }
            }
            self.control.move_to(voters.clone());
        }
        self.voters_are_chosen = !voters.is_empty();
        Ok(())
    }

    /// Checks that draining the node would cost no group its majority, and would leave enough
    /// nodes.
    fn check_removable(&self, node: NodeId) -> Result<(), Invalid> {
        let is_silent = |node: &NodeId| self.members[node].silent_since.is_some();
        for (group, placement) in self.groups().filter(|(_, it)| it.replicas.contains(&node)) {
            let others = || placement.replicas.iter().filter(|other| **other != node);
            let left = others().filter(|other| !is_silent(other)).count();
            if others().any(is_silent) && left <= placement.replicas.len() / 2 {
                let partition = group.data_group().map(RaftGroupId::first_partition);
                return Err(Invalid::CostsMajority { partition });
            }
        }
        let left = self.nodes().filter(|&(other, it)| other != node && it.is_available()).count();
        let copies = self.placements.iter().map(|placement| placement.replicas.len());
        let needed = copies.fold(self.control.replicas.len().min(3), usize::max);
        if left < needed {
            return Err(Invalid::TooFewNodes { left: left as u32, needed: needed as u32 });
        }
        Ok(())
    }

    fn member(&self, node: NodeId) -> Result<&ClusterMember, Invalid> {
        let member = self.members.get(&node).filter(|member| !member.is_retired());
        member.ok_or(Invalid::UnknownNode(node))
    }
}
