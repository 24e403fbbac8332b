//! When to ask which node to describe the cluster.
//!
//! - Surveys go in rounds that grow apart while trouble lasts, however many calls are waiting.
//! - A round asks one node that seems well, for news, and one suspect, to see if it is back.
//! - A node has one survey open at most, and an untroubled client sends none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use rand::Rng;

use super::backoff::backoff;
use super::router::Router;

/// A connection that cannot answer a survey in this time is given up for dead.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);
/// Trouble after this long without any is new trouble, and gets quick rounds again.
const CALM: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Surveys {
    wanted: BTreeSet<NodeId>,
    /// When each node was last asked.
    asked: BTreeMap<NodeId, Instant>,
    open: BTreeSet<NodeId>,
    round: u32,
    next_round: Instant,
}

impl Surveys {
    /// Offers nodes for the next round. Whoever still needs news after it must offer them again.
    pub fn want(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.wanted.extend(nodes);
    }

    /// The nodes to ask now.
    pub fn start(&mut self, now: Instant, router: &Router, rng: &mut impl Rng) -> Vec<NodeId> {
        if self.wanted.is_empty() || now < self.next_round {
            return Vec::new();
        }
        self.round = if now > self.next_round + CALM { 0 } else { self.round.saturating_add(1) };
        self.next_round = now + backoff(self.round, rng);

        let wanted = std::mem::take(&mut self.wanted);
        // Chance breaks ties, or every client would ask the same node first.
        let mut stalest = |suspect| {
            let free = wanted.difference(&self.open).copied();
            free.filter(|&node| router.is_suspect(node) == suspect)
                .min_by_key(|node| (self.asked.get(node), rng.random::<u32>()))
        };
        let nodes: Vec<NodeId> = [stalest(false), stalest(true)].into_iter().flatten().collect();
        self.asked.extend(nodes.iter().map(|&node| (node, now)));
        self.open.extend(&nodes);
        nodes
    }

    /// Ends the node's open survey, and says when it began.
    pub fn close(&mut self, node: NodeId) -> Option<Instant> {
        self.open.remove(&node).then(|| self.asked[&node])
    }

    pub fn open_since(&self, node: NodeId) -> Option<Instant> {
        self.open.contains(&node).then(|| self.asked[&node])
    }

    pub fn overdue(&self, now: Instant) -> Option<NodeId> {
        self.open.iter().copied().find(|node| now >= self.asked[node] + SURVEY_TIMEOUT)
    }

    pub fn next_round(&self) -> Instant {
        self.next_round
    }

    pub fn alarm(&self) -> Option<Instant> {
        let timeouts = self.open.iter().map(|node| self.asked[node] + SURVEY_TIMEOUT);
        timeouts.chain((!self.wanted.is_empty()).then_some(self.next_round)).min()
    }
}
