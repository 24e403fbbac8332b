//! Moves partitions between copysets: off nodes that are dead or draining first, then out of sets
//! that the ring no longer has, and last to even out the nodes.
//!
//! Each move of the last kind lowers the sum of the squares of the nodes' counts, so they end.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use kore_model::NodeId;

use super::outlook::Outlook;
use crate::{GroupId, PlacementChange, Placement};

/// The replicas that a node may have on their way to it. It paces their bytes itself.
const ARRIVALS_MAX: usize = 32;
/// Nodes count as even when they differ by no more than this many replicas, or this part of the
/// mean.
const SLACK_MIN: usize = 2;
const SLACK_PART: usize = 12;

struct Mover<'a> {
    outlook: &'a Outlook<'a>,
    copysets: Vec<Vec<NodeId>>,
    /// Of the available nodes, as it will be after the moves so far.
    shares: BTreeMap<NodeId, Share>,
    moves: BTreeMap<GroupId, PlacementChange>,
}

#[derive(Clone, Copy, Default)]
struct Share {
    replicas: usize,
    leads: usize,
    arrivals: usize,
}

pub(super) fn plan(outlook: &Outlook) -> Vec<PlacementChange> {
    let Outlook { map, available, .. } = outlook;
    let size = available.len().min(map.settings.replicas as usize);
    let mut mover = Mover::new(outlook, map.copysets(available, size));
    // No partition is ever left with fewer replicas.
    let partitions = || {
        let groups = map.groups().filter(|(group, _)| *group != GroupId::Control);
        groups.filter(|(_, placement)| placement.replicas.len() <= size)
    };

    let must_move = |it: &Placement| it.replicas.iter().any(|&node| outlook.is_unwanted(node));
    let mut urgent: Vec<_> = partitions().filter(|(_, it)| must_move(it)).collect();
    urgent.retain(|&(group, _)| outlook.is_led(group));
    urgent.sort_by_key(|&(group, _)| outlook.copies(group));
    urgent.iter().for_each(|&(group, _)| mover.move_to_nearest(group));

    if urgent.is_empty() && outlook.is_calm() {
        let sorted = |nodes: &Vec<NodeId>| nodes.iter().copied().collect::<BTreeSet<_>>();
        let copysets: BTreeSet<_> = mover.copysets.iter().map(sorted).collect();
        let at_rest = partitions().filter(|&(group, _)| outlook.is_at_rest(group));
        let (placed, strays): (Vec<_>, Vec<_>) =
            at_rest.partition(|(_, it)| copysets.contains(&sorted(&it.replicas)));
        strays.iter().for_each(|&(group, _)| mover.move_to_lightest(group));
        mover.even_out(placed.into_iter().map(|(group, _)| group));
    }
    mover.moves.into_values().collect()
}

impl<'a> Mover<'a> {
    fn new(outlook: &'a Outlook, copysets: Vec<Vec<NodeId>>) -> Self {
        let shares = outlook.available.iter().map(|&node| (node, Share::default())).collect();
        let mut mover = Self { outlook, copysets, shares, moves: BTreeMap::new() };
        for (group, placement) in outlook.map.groups().filter(|it| it.0 != GroupId::Control) {
            placement.replicas.iter().for_each(|&node| mover.count(node, |it| it.replicas += 1));
            mover.count(placement.replicas[0], |it| it.leads += 1);
            outlook.newcomers(group).for_each(|node| mover.count(node, |it| it.arrivals += 1));
        }
        mover
    }

    /// To the copyset that needs the fewest new copies.
    fn move_to_nearest(&mut self, group: GroupId) {
        let from = &self.outlook.placement(group).replicas;
        let cost = |to: &&Vec<NodeId>| (apart(to, from).count(), self.weight(to, from));
        let nearest = self.copysets.iter().min_by_key(cost).cloned();
        nearest.into_iter().for_each(|to| _ = self.start(group, to));
    }

    /// To the copyset that leaves the nodes most even, unless a nearer one does almost as well.
    fn move_to_lightest(&mut self, group: GroupId) {
        let (from, slack) = (&self.outlook.placement(group).replicas, self.slack());
        let cost = |to: &&Vec<NodeId>| self.weight(to, &[]) + slack * apart(to, from).count();
        let lightest = self.copysets.iter().min_by_key(cost).cloned();
        lightest.into_iter().for_each(|to| _ = self.start(group, to));
    }

    /// Takes one partition at a time from the heaviest copyset that has any to give.
    fn even_out(&mut self, groups: impl Iterator<Item = GroupId>) {
        let mut sources = BTreeMap::<Vec<NodeId>, Vec<GroupId>>::new();
        for group in groups {
            let mut nodes = self.outlook.placement(group).replicas.clone();
            nodes.sort_unstable();
            sources.entry(nodes).or_default().push(group);
        }
        let slack = self.slack();
        let counts = || self.shares.values().map(|share| share.replicas);
        let ample = counts().min().unwrap_or(0) + slack;
        sources.retain(|nodes, _| nodes.iter().any(|node| self.shares[node].replicas > ample));
        while let Some(from) = sources.keys().max_by_key(|it| self.weight(it, &[])).cloned() {
            let gain = |to: &Vec<NodeId>| {
                let eased = self.weight(&from, to).saturating_sub(self.weight(to, &from));
                eased.checked_div(apart(to, &from).count()).unwrap_or(0)
            };
            let worthy = self.copysets.iter().filter(|to| gain(to) > slack);
            let best = worthy.min_by_key(|to| Reverse(gain(to))).cloned();
            let group = sources.get_mut(&from).and_then(Vec::pop);
            if !group.zip(best).is_some_and(|(group, to)| self.start(group, to)) {
                sources.remove(&from);
            }
        }
    }

    /// Returns false if a newcomer has too much on its way already.
    fn start(&mut self, group: GroupId, mut to: Vec<NodeId>) -> bool {
        let Placement { replicas: from, moves, .. } = self.outlook.placement(group);
        if apart(&to, from).any(|node| self.shares[&node].arrivals >= ARRIVALS_MAX) {
            return false;
        }
        to.sort_by_key(|node| (*node != from[0], self.shares[node].leads));
        apart(&to, from).for_each(|node| self.count(node, |it| it.arrivals += 1));
        from.iter().for_each(|&node| self.count(node, |it| it.replicas -= 1));
        to.iter().for_each(|&node| self.count(node, |it| it.replicas += 1));
        self.count(from[0], |it| it.leads -= 1);
        self.count(to[0], |it| it.leads += 1);
        self.moves.insert(group, PlacementChange { group, after: *moves, to });
        true
    }

    /// The replicas on those of `nodes` that are not among `others`.
    fn weight(&self, nodes: &[NodeId], others: &[NodeId]) -> usize {
        apart(nodes, others).map(|node| self.shares[&node].replicas).sum()
    }

    fn slack(&self) -> usize {
        let replicas: usize = self.shares.values().map(|share| share.replicas).sum();
        SLACK_MIN.max(replicas / self.shares.len().max(1) / SLACK_PART)
    }

    fn count(&mut self, node: NodeId, change: impl FnOnce(&mut Share)) {
        self.shares.entry(node).and_modify(change);
    }
}

fn apart(nodes: &[NodeId], others: &[NodeId]) -> impl Iterator<Item = NodeId> {
    nodes.iter().copied().filter(move |node| !others.contains(node))
}
