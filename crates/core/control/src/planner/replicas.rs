//! Moves Raft groups between copysets. In order of priority, it moves them off nodes that are dead
//! or draining, out of copysets that the ring no longer has, and from fuller nodes to emptier ones.
//!
//! Each move of the last kind lowers the sum of the squares of the nodes' replica counts, so
//! balancing terminates.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kore_model::NodeId;

use super::capacity::NodeRoom;
use super::view::PlannerView;
use crate::placement::MOVING_MAX;
use crate::{GroupId, Placement, PlacementChange};

/// The most replicas that may be moving to one node at once. The node throttles their bytes itself.
const INCOMING_MAX: usize = 32;
/// Nodes count as balanced when they differ by no more than this many replicas, or by the mean
/// divided by [`TOLERANCE_DIVISOR`]. Where the mean is under [`FEW_REPLICAS`], they may differ by only one.
const TOLERANCE_MIN: usize = 2;
const TOLERANCE_DIVISOR: usize = 12;
const FEW_REPLICAS: usize = 8;

/// Builds one plan of replica moves.
struct ReplicaBalancer<'a> {
    view: &'a PlannerView<'a>,
    copysets: Vec<Vec<NodeId>>,
    /// The load of each available node, as it will be after the moves planned so far.
    loads: BTreeMap<NodeId, NodeLoad>,
    room: NodeRoom<'a>,
    moves: BTreeMap<GroupId, PlacementChange>,
    /// How many earlier moves are under way. One that is stuck does not count, or it could hold up
    /// all repair.
    under_way: usize,
}

/// A node's counts of replicas, of preferred leaderships, and of replicas that are moving to it.
#[derive(Clone, Copy, Default)]
struct NodeLoad {
    replicas: usize,
    leads: usize,
    incoming: usize,
}

pub(super) fn plan<'a>(view: &'a PlannerView, room: NodeRoom<'a>) -> Vec<PlacementChange> {
    let PlannerView { map, available, .. } = view;
    let size = available.len().min(map.settings.replicas as usize);
    let mut balancer = ReplicaBalancer::new(view, room, map.copysets(available, size));
    // No Raft group is ever left with fewer replicas.
    let partitions = || {
        let groups = map.groups().filter(|(group, _)| *group != GroupId::Control);
        groups.filter(|(_, placement)| placement.replicas.len() <= size)
    };

    let must_move = |it: &Placement| it.replicas.iter().any(|&node| view.must_be_vacated(node));
    let mut urgent: Vec<_> = partitions().filter(|(_, it)| must_move(it)).collect();
    urgent.retain(|&(group, _)| view.has_leader(group));
    urgent.sort_by_key(|&(group, _)| view.copies(group));
    urgent.iter().for_each(|&(group, _)| balancer.move_to_nearest(group));

    if urgent.is_empty() && view.all_holders_answer() {
        // This drops no copy, because a replica leaves only once all that stay are complete.
        let short = partitions().filter(|(_, it)| it.replicas.len() < size);
        let short = short.filter(|&(group, _)| view.waits_only_for_data(group));
        short.for_each(|(group, _)| balancer.move_to_nearest(group));
    }
    if urgent.is_empty() && view.all_holders_answer() && map.nodes_awaiting_a_rack().is_empty() {
        let sorted = |nodes: &Vec<NodeId>| nodes.iter().copied().collect::<BTreeSet<_>>();
        let copysets: BTreeSet<_> = balancer.copysets.iter().map(sorted).collect();
        let stable = partitions().filter(|&(group, _)| view.is_stable(group));
        let (placed, misplaced): (Vec<_>, Vec<_>) =
            stable.partition(|(_, it)| copysets.contains(&sorted(&it.replicas)));
        misplaced.iter().for_each(|&(group, _)| balancer.move_to_lightest(group));
        balancer.even_out(placed.into_iter().map(|(group, _)| group));
    }
    balancer.moves.into_values().collect()
}

/// The Raft groups that must leave a node, and that no copyset has room for.
pub(super) fn waiting_for_room<'a>(view: &'a PlannerView, room: NodeRoom<'a>) -> Vec<GroupId> {
    let PlannerView { map, available, .. } = view;
    let size = available.len().min(map.settings.replicas as usize);
    let balancer = ReplicaBalancer::new(view, room, map.copysets(available, size));
    let waits = |&(group, it): &(GroupId, &Placement)| {
        group != GroupId::Control
            && it.replicas.len() <= size
            && it.replicas.iter().any(|&node| view.must_be_vacated(node))
            && !balancer.copysets.is_empty()
            && balancer.copysets_with_room(group).next().is_none()
    };
    map.groups().filter(waits).map(|(group, _)| group).collect()
}

impl<'a> ReplicaBalancer<'a> {
    fn new(view: &'a PlannerView, room: NodeRoom<'a>, copysets: Vec<Vec<NodeId>>) -> Self {
        let loads = view.available.iter().map(|&node| (node, NodeLoad::default())).collect();
        let under_way = view.map.groups().filter(|&(group, _)| view.is_move_advancing(group));
        let under_way = under_way.count();
        let mut balancer = Self { view, copysets, loads, room, moves: BTreeMap::new(), under_way };
        for (group, placement) in view.map.groups().filter(|it| it.0 != GroupId::Control) {
            placement.replicas.iter().for_each(|&node| balancer.count(node, |it| it.replicas += 1));
            balancer.count(placement.replicas[0], |it| it.leads += 1);
            // With no complete copy to fetch from, they may never finish, and would hold up others.
            if view.copies(group) > 0 || !view.waits_only_for_data(group) {
                view.newcomers(group).for_each(|node| balancer.count(node, |it| it.incoming += 1));
            }
        }
        balancer
    }

    /// Moves the group to the copyset that needs the fewest new copies.
    fn move_to_nearest(&mut self, group: GroupId) {
        if self.is_full() {
            return;
        }
        let from = &self.view.placement(group).replicas;
        let cost = |to: &&Vec<NodeId>| (difference(to, from).count(), self.weight(to, from));
        let nearest = self.copysets_with_room(group).min_by_key(cost).cloned();
        if let Some(to) = nearest {
            self.start(group, to);
        }
    }

    /// Moves the group to the copyset that balances the nodes best, unless one that needs fewer new
    /// copies does almost as well.
    fn move_to_lightest(&mut self, group: GroupId) {
        if self.is_full() || !self.room.may_send(group) {
            return;
        }
        let (from, tolerance) = (&self.view.placement(group).replicas, self.tolerance());
        let cost =
            |to: &&Vec<NodeId>| self.weight(to, &[]) + tolerance * difference(to, from).count();
        let lightest = self.copysets_with_room(group).min_by_key(cost).cloned();
        if let Some(to) = lightest {
            self.start(group, to);
        }
    }

    /// Takes one Raft group at a time from the heaviest copyset that has any to give.
    fn even_out(&mut self, groups: impl Iterator<Item = GroupId>) {
        let mut sources = BTreeMap::<Vec<NodeId>, Vec<GroupId>>::new();
        for group in groups {
            let mut nodes = self.view.placement(group).replicas.clone();
            nodes.sort_unstable();
            sources.entry(nodes).or_default().push(group);
        }
        let tolerance = self.tolerance();
        let counts = || self.loads.values().map(|load| load.replicas);
        let threshold = counts().min().unwrap_or(0) + tolerance;
        sources.retain(|nodes, _| nodes.iter().any(|node| self.loads[node].replicas > threshold));
        while let Some(from) = sources.keys().max_by_key(|it| self.weight(it, &[])).cloned()
            && !self.is_full()
        {
            let gain = |to: &Vec<NodeId>| {
                let relief = self.weight(&from, to).saturating_sub(self.weight(to, &from));
                relief.checked_div(difference(to, &from).count()).unwrap_or(0)
            };
            let group =
                sources.get_mut(&from).and_then(Vec::pop).filter(|&it| self.room.may_send(it));
            let candidates = group.into_iter().flat_map(|group| self.copysets_with_room(group));
            let candidates = candidates.filter(|to| gain(to) > tolerance);
            let best = candidates.min_by_key(|to| Reverse(gain(to))).cloned();
            if !group.zip(best).is_some_and(|(group, to)| self.start(group, to)) {
                sources.remove(&from);
            }
        }
    }

    /// The copysets in which every node that lacks the group has room for it.
    fn copysets_with_room(&self, group: GroupId) -> impl Iterator<Item = &Vec<NodeId>> {
        let from = &self.view.placement(group).replicas;
        let full = self.loads.keys().copied().filter(|&node| !self.room.fits(group, node));
        let full: Vec<_> = full.filter(|node| !from.contains(node)).collect();
        self.copysets.iter().filter(move |to| !full.iter().any(|node| to.contains(node)))
    }

    /// Plans the move. Returns false, and plans nothing, if a new replica's node already has too
    /// many incoming.
    fn start(&mut self, group: GroupId, mut to: Vec<NodeId>) -> bool {
        let Placement { replicas: from, moves, .. } = self.view.placement(group);
        if difference(&to, from).any(|node| self.loads[&node].incoming >= INCOMING_MAX) {
            return false;
        }
        to.sort_by_key(|node| (*node != from[0], self.loads[node].leads));
        difference(&to, from).for_each(|node| self.count(node, |it| it.incoming += 1));
        difference(&to, from).for_each(|node| self.room.take(group, node));
        from.iter().for_each(|&node| self.count(node, |it| it.replicas -= 1));
        to.iter().for_each(|&node| self.count(node, |it| it.replicas += 1));
        self.count(from[0], |it| it.leads -= 1);
        self.count(to[0], |it| it.leads += 1);
        self.moves.insert(group, PlacementChange { group, after: *moves, to });
        true
    }

    fn is_full(&self) -> bool {
        self.under_way + self.moves.len() >= MOVING_MAX
    }

    /// The number of replicas on those of `nodes` that are not among `others`.
    fn weight(&self, nodes: &[NodeId], others: &[NodeId]) -> usize {
        difference(nodes, others).map(|node| self.loads[&node].replicas).sum()
    }

    fn tolerance(&self) -> usize {
        let replicas: usize = self.loads.values().map(|load| load.replicas).sum();
        let mean = replicas / self.loads.len().max(1);
        if mean < FEW_REPLICAS { 1 } else { TOLERANCE_MIN.max(mean / TOLERANCE_DIVISOR) }
    }

    fn count(&mut self, node: NodeId, change: impl FnOnce(&mut NodeLoad)) {
        self.loads.entry(node).and_modify(change);
    }
}

fn difference(nodes: &[NodeId], others: &[NodeId]) -> impl Iterator<Item = NodeId> {
    nodes.iter().copied().filter(move |node| !others.contains(node))
}
