//! Copysets: the few sets of nodes that may hold a Raft group together. See `journal/placement.md`.
//!
//! The nodes are arranged in a ring, and each starts one copyset: itself and the next few nodes in
//! other racks. There are only as many copysets as nodes, so two failures seldom hit the same
//! group. A node keeps its position on the ring unless its rack changes, so a join or a failure changes only
//! the copysets around it.

use std::collections::BTreeMap;

use kore_model::NodeId;

use crate::{ClusterMap, NodeState, Placement};

impl ClusterMap {
    /// Places all groups, the first time that enough nodes are active.
    pub(crate) fn place_when_ready(&mut self) {
        let needed = self.settings.nodes.max(1) as usize;
        if self.is_formed() || self.ring.len() < needed {
            return;
        }
        let mut nodes = self.ring.clone();
        nodes.retain(|node| self.members[node].state == NodeState::Active);
        if nodes.len() < needed {
            return;
        }
        (self.ring, nodes) = (self.interleave(&self.ring), self.interleave(&nodes));
        let copysets = self.copysets(&nodes, nodes.len().min(self.settings.replicas as usize));
        let (groups, sets) = (self.layout().group_count() as usize, copysets.len());
        // The last lap of the ring is not a whole one. Where nodes have few groups, it must be
        // spread out, or the planner would begin by moving them.
        let (last_lap, is_large) = (groups % sets, self.is_large());
        let set_of = |group: usize| match group.checked_sub(groups - last_lap) {
            Some(nth) if is_large => nth * sets / last_lap,
            _ => group % sets,
        };
        let place = |group| Placement::new(copysets[set_of(group)].clone());
        self.placements = (0..groups).map(place).collect();
    }

    /// The copyset that each of `nodes` starts. They must be in the ring's order, and number at
    /// least `size`.
    pub(crate) fn copysets(&self, nodes: &[NodeId], size: usize) -> Vec<Vec<NodeId>> {
        let racks = self.racks(nodes);
        let room = |per_rack: usize| racks.values().map(move |rack| rack.len().min(per_rack));
        let per_rack = (1..size).find(|&it| room(it).sum::<usize>() >= size).unwrap_or(size);
        let copyset = |first: usize| {
            let mut set = Vec::with_capacity(size);
            for &node in nodes[first..].iter().chain(&nodes[..first]) {
                if set.len() == size {
                    break;
                } else if self.rack_mates(node, &set) < per_rack {
                    set.push(node);
                }
            }
            set
        };
        (0..nodes.len()).map(copyset).collect()
    }

    /// The position on the ring that is furthest from the other nodes of the node's rack. Of equal
    /// ones, it is the last.
    pub(crate) fn ring_position_for(&self, node: NodeId) -> usize {
        // Placing the partitions orders the ring afresh. Until then the search would be wasted, and
        // every node of a large cluster repeats it for every join.
        if self.is_large() && !self.is_formed() {
            return self.ring.len();
        }
        let reach = self.settings.replicas as usize;
        let is_in_other_rack = |other: &&NodeId| self.rack(**other) != self.rack(node);
        let clearance = |&gap: &usize| {
            let onward = self.ring[gap..].iter().chain(&self.ring[..gap]);
            let ahead = onward.clone().take(reach).take_while(is_in_other_rack).count();
            ahead.min(onward.rev().take(reach).take_while(is_in_other_rack).count())
        };
        (0..=self.ring.len()).max_by_key(clearance).unwrap_or(0)
    }

    /// Orders the ring afresh if that takes at least a quarter of its copysets off the busiest node.
    /// It moves many replicas.
    pub(crate) fn even_out_ring(&mut self) {
        let busiest = |ring: &[NodeId]| {
            let mut nodes = ring.to_vec();
            nodes.retain(|node| self.members[node].state == NodeState::Active);
            let copysets = self.copysets(&nodes, nodes.len().min(self.settings.replicas as usize));
            let mut counts = BTreeMap::<NodeId, usize>::new();
            copysets.into_iter().flatten().for_each(|node| *counts.entry(node).or_default() += 1);
            counts.into_values().max().unwrap_or(0)
        };
        let afresh = self.interleave(&self.ring);
        if 4 * busiest(&afresh) <= 3 * busiest(&self.ring) {
            self.ring = afresh;
        }
    }

    /// The two nodes that are `distance` places from this one, which is at most the ring's length.
    pub(crate) fn ring_neighbours(
        &self,
        node: NodeId,
        distance: usize,
    ) -> impl Iterator<Item = NodeId> {
        let (at, len) = (self.ring.iter().position(|other| *other == node), self.ring.len());
        at.into_iter()
            .flat_map(move |at| [at + distance, at + len - distance])
            .map(move |at| self.ring[at % len])
    }

    /// How many of `others` are in the node's rack, apart from itself.
    pub(crate) fn rack_mates(&self, node: NodeId, others: &[NodeId]) -> usize {
        others.iter().filter(|&&it| it != node && self.rack(it) == self.rack(node)).count()
    }

    /// Orders the nodes so that those of each rack are evenly spaced.
    pub(crate) fn interleave(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let mut spaced = Vec::new();
        for mut rack in self.racks(nodes).into_values() {
            rack.sort_unstable();
            let place = |nth: usize| (nth as f64 + 0.5) / rack.len() as f64;
            spaced.extend(rack.iter().enumerate().map(|(nth, &node)| (place(nth), node)));
        }
        spaced.sort_by(|a, b| a.0.total_cmp(&b.0));
        spaced.into_iter().map(|(_, node)| node).collect()
    }

    fn racks(&self, nodes: &[NodeId]) -> BTreeMap<&str, Vec<NodeId>> {
        let mut racks = BTreeMap::<_, Vec<_>>::new();
        nodes.iter().for_each(|&node| racks.entry(self.rack(node)).or_default().push(node));
        racks
    }

    fn rack(&self, node: NodeId) -> &str {
        &self.members[&node].rack
    }
}
