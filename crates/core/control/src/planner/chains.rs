//! Finds chains of leadership transfers, for a node that no single transfer can relieve.
//!
//! A node can pass a leader only to its few neighbours on the ring. Where each leads only a few groups,
//! those neighbours may all have one fewer than it has, while a node further on has two fewer. In a
//! chain, each node in between takes one group and passes another on. See `journal/placement.md`.

use std::collections::{BTreeSet, VecDeque};

use kore_model::NodeId;

use super::loads::{LeaderLoads, Transfers as Chain};

/// The most transfers in one chain.
const LINKS_MAX: usize = 12;

impl LeaderLoads<'_> {
    /// Chains that share no node, from the busiest nodes first. Each leaves every node that it gives a
    /// group to lighter, by `gap`, than its first node was. So balancing terminates.
    pub fn chains(&self, gap: f64) -> impl Iterator<Item = Chain> {
        let mut sources: Vec<_> = self.loads.iter().collect();
        sources.sort_by(|a, b| b.1.total_cmp(a.1));
        let mut used = BTreeSet::new();
        sources.into_iter().filter_map(move |(&source, load)| {
            let chain = self.shortest_from(source, load - gap, &used)?;
            used.extend(chain.iter().map(|&(_, node)| node).chain([source]));
            Some(chain)
        })
    }

    /// Finds a chain from `source` that leaves all its other nodes under `ceiling`, and counts it as done.
    /// Its groups cannot be passed on again.
    pub fn take_chain(&mut self, source: NodeId, ceiling: f64) -> Option<Chain> {
        let (chain, mut from) = (self.shortest_from(source, ceiling, &BTreeSet::new())?, source);
        for &(group, to) in &chain {
            for (_, weight) in self.led.entry(from).or_default().extract_if(.., |it| it.0 == group)
            {
                self.loads.entry(from).and_modify(|load| *load -= weight);
                self.loads.entry(to).and_modify(|load| *load += weight);
            }
            from = to;
        }
        Some(chain)
    }

    fn shortest_from(
        &self,
        source: NodeId,
        ceiling: f64,
        used: &BTreeSet<NodeId>,
    ) -> Option<Chain> {
        let mut seen = BTreeSet::from([source]);
        // Each node is queued with how far it would be over the ceiling.
        let mut queue =
            VecDeque::from_iter((!used.contains(&source)).then_some((source, 0.0, Chain::new())));
        while let Some((node, excess, chain)) = queue.pop_front() {
            let groups = self.led.get(&node).into_iter().flatten();
            for &(group, weight) in groups.filter(|(_, weight)| *weight > excess) {
                for (target, load) in self.targets(group) {
                    if used.contains(&target) || !seen.insert(target) {
                        continue;
                    }
                    let chain = [&chain[..], &[(group, target)]].concat();
                    if load + weight < ceiling && self.can_carry(target, load + weight) {
                        return Some(chain);
                    } else if chain.len() < LINKS_MAX {
                        queue.push_back((target, load + weight - ceiling, chain));
                    }
                }
            }
        }
        None
    }
}
