//! Keeps the planner from giving a node more than its memory and its disk hold.
//!
//! A partition that no node has room for stays where it is, one copy short if need be. That is
//! better than a repair which takes the last copies past their limits.

use std::collections::BTreeMap;

use kore_model::NodeId;

use super::view::PlannerView;
use crate::GroupId;

/// No move takes a node past this percentage of a limit. It is where a node stops being near its
/// limit, so no move causes writes to be refused.
const FULL_PERCENT: u64 = 80;

/// An amount of memory and an amount of disk, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    pub memory: u64,
    pub disk: u64,
}

/// What a node reports of its limits, and of what it and each of its replicas take.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeCapacity {
    pub limit: Footprint,
    pub used: Footprint,
    pub replicas: BTreeMap<GroupId, Footprint>,
}

/// The room that each node will have left after the moves that are under way or planned. A node that
/// has reported no capacity has room for anything.
pub(super) struct NodeRoom<'a> {
    view: &'a PlannerView<'a>,
    capacities: &'a BTreeMap<NodeId, NodeCapacity>,
    left: BTreeMap<NodeId, Footprint>,
}

impl Footprint {
    fn less(self, other: Self) -> Self {
        let memory = self.memory.saturating_sub(other.memory);
        Self { memory, disk: self.disk.saturating_sub(other.disk) }
    }
}

impl<'a> NodeRoom<'a> {
    pub fn new(view: &'a PlannerView, capacities: &'a BTreeMap<NodeId, NodeCapacity>) -> Self {
        let left = capacities.iter().map(|(&node, NodeCapacity { limit, used, .. })| {
            let [memory, disk] = [limit.memory, limit.disk].map(|it| it / 100 * FULL_PERCENT);
            (node, Footprint { memory, disk }.less(*used))
        });
        let mut room = Self { view, capacities, left: left.collect() };
        for (group, _) in view.map.groups() {
            view.newcomers(group).for_each(|node| room.take(group, node));
        }
        room
    }

    /// Whether the node has room for a replica of the group.
    pub fn fits(&self, group: GroupId, node: NodeId) -> bool {
        let is_enough = |&left| self.needed(group, node).less(left) == Footprint::default();
        self.left.get(&node).is_none_or(is_enough)
    }

    pub fn take(&mut self, group: GroupId, node: NodeId) {
        let needed = self.needed(group, node);
        self.left.entry(node).and_modify(|left| *left = left.less(needed));
    }

    /// The size of the smallest complete replica, less what the node already has of the group.
    fn needed(&self, group: GroupId, node: NodeId) -> Footprint {
        let size_on = |node| self.capacities.get(&node)?.replicas.get(&group).copied();
        let voters = self.view.placement(group).holders().filter(|holder| {
            let report = self.view.report(*holder, group);
            report.is_some_and(|it| it.is_complete && it.voters.contains(holder))
        });
        let size = voters.filter_map(size_on).min_by_key(|size| size.disk);
        size.unwrap_or_default().less(size_on(node).unwrap_or_default())
    }
}
