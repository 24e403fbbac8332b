//! Keeps the planner from giving a node more than its memory and its disk hold.
//!
//! A Raft group that no node has room for stays where it is, one copy short if need be. That is
//! better than a repair which takes the last copies past their limits.

use std::collections::BTreeMap;

use kore_model::NodeId;

use super::view::PlannerView;
use crate::GroupId;

/// No move takes a node past this percentage of a limit. It is where a node stops being near its
/// limit, so no move causes writes to be refused.
const FULL_PERCENT: u64 = 80;

/// A move that only balances waits while the group's nodes have this much to send for other moves.
/// Receivers pace themselves, but thirty that fetch from three nodes would leave those no time to serve.
const SENDING_BYTES_MAX: u64 = 2 << 30;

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
    /// The bytes that newcomers have yet to fetch of each node's groups.
    sending: BTreeMap<NodeId, u64>,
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
        let mut room = Self { view, capacities, left: left.collect(), sending: BTreeMap::new() };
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
        for sender in self.senders(group) {
            *self.sending.entry(sender).or_default() += needed.disk;
        }
    }

    /// Whether the nodes that hold the group could send one more copy without harm to their clients.
    pub fn may_send(&self, group: GroupId) -> bool {
        self.senders(group).all(|it| self.sending.get(&it).is_none_or(|&it| it < SENDING_BYTES_MAX))
    }

    /// The voters that have a complete copy.
    fn senders(&self, group: GroupId) -> impl Iterator<Item = NodeId> + use<'a> {
        let view = self.view;
        view.placement(group).holders().filter(move |holder| {
            let report = view.report(*holder, group);
            report.is_some_and(|it| it.is_complete && it.voters.contains(holder))
        })
    }

    /// The size of the smallest complete replica, less what the node already has of the group.
    fn needed(&self, group: GroupId, node: NodeId) -> Footprint {
        let size_on = |node| self.capacities.get(&node)?.replicas.get(&group).copied();
        let size = self.senders(group).filter_map(size_on).min_by_key(|size| size.disk);
        size.unwrap_or_default().less(size_on(node).unwrap_or_default())
    }
}
