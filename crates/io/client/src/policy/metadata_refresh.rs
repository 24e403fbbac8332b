//! When to ask which node to describe the cluster.
//!
//! - Surveys go in rounds that grow apart while trouble lasts, however many calls are waiting.
//! - A round asks one node that seems well, for news, and one suspect, to see if it is back.
//! - A node's death breaks every client's connection at one instant. So the first round only tries
//!   that node again, and the second waits: clients with other calls will have had the news by then.
//!   That wait runs from the break. In a large cluster a client may not miss the node until later.
//! - A call that needs the latest map is no sign of trouble, and waits for no round.
//! - A node has one survey open at most, and an untroubled client sends next to none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use rand::Rng;

use super::backoff::backoff;
use super::router::Router;

/// A connection that cannot answer a survey in this time is given up for dead.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// Trouble after this long without any is new trouble, and gets quick rounds again.
const BACKOFF_RESET_AFTER: Duration = Duration::from_millis(500);
const URGENT_GAP: Duration = Duration::from_millis(5);
/// Where on the curve of [`backoff`] the rounds start, and where it levels off. A survey costs
/// several calls' work, and all of a cluster's clients tend to want one at the same moment.
const FIRST_ROUND: u32 = 2;
const LEADER_UPDATE_ROUND: u32 = 4;
const SLOWEST_ROUND: u32 = 5;

#[derive(Debug, Default)]
pub struct RefreshScheduler {
    requested: BTreeSet<NodeId>,
    urgent: Option<NodeId>,
    /// Its connection broke then, which was since the last round.
    broken: Option<(NodeId, Instant)>,
    /// When each node was last asked.
    asked: BTreeMap<NodeId, Instant>,
    /// When each survey that is unanswered times out.
    in_flight: BTreeMap<NodeId, Instant>,
    round: u32,
    last_round: Instant,
    next_round: Instant,
}

impl RefreshScheduler {
    /// Offers nodes for the next round. Whoever still needs news after it must offer them again.
    pub fn request(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.requested.extend(nodes);
    }

    /// For trouble that may be overload, which quick rounds would only feed.
    pub fn slow_down(&mut self, now: Instant) {
        (self.round, self.next_round) = (SLOWEST_ROUND, self.next_round.max(now));
    }

    pub fn note_break(&mut self, now: Instant, node: NodeId) {
        self.broken = Some((node, now));
    }

    pub fn extend_timeouts(&mut self, now: Instant) {
        self.in_flight.values_mut().for_each(|timeout| *timeout = now + REFRESH_TIMEOUT);
    }

    /// Has the node asked without waiting for a round, unless it has only just been. Returns when
    /// to look again.
    pub fn request_urgently(&mut self, now: Instant, node: NodeId) -> Instant {
        let allowed = self.asked.get(&node).map_or(now, |&asked| asked + URGENT_GAP);
        self.urgent = (allowed <= now).then_some(node);
        allowed
    }

    /// The nodes to ask now.
    pub fn start(&mut self, now: Instant, router: &Router, rng: &mut impl Rng) -> Vec<NodeId> {
        let nodes = match self.urgent.take() {
            Some(node) => vec![node],
            None if self.requested.is_empty() || now < self.next_round => return Vec::new(),
            None => self.begin_round(now, router, rng),
        };
        self.asked.extend(nodes.iter().map(|&node| (node, now)));
        self.in_flight.extend(nodes.iter().map(|&node| (node, now + REFRESH_TIMEOUT)));
        nodes
    }

    fn begin_round(&mut self, now: Instant, router: &Router, rng: &mut impl Rng) -> Vec<NodeId> {
        let is_new = now > self.next_round + BACKOFF_RESET_AFTER;
        self.round = if is_new { FIRST_ROUND } else { SLOWEST_ROUND.min(self.round + 1) };
        (self.last_round, self.next_round) = (now, now + backoff(self.round, rng));

        let requested = std::mem::take(&mut self.requested);
        if let Some((node, broke)) = self.broken.take()
            && is_new
            && router.is_suspect(node)
            && requested.contains(&node)
            && let updates_due = broke + backoff(LEADER_UPDATE_ROUND, rng)
            && now < updates_due
        {
            self.next_round = updates_due;
            return vec![node];
        }
        // Chance breaks ties, or every client would ask the same node first.
        let mut stalest = |suspect| {
            let free = requested.iter().copied().filter(|node| !self.in_flight.contains_key(node));
            free.filter(|&node| router.is_suspect(node) == suspect)
                .min_by_key(|node| (self.asked.get(node), rng.random::<u32>()))
        };
        [stalest(false), stalest(true)].into_iter().flatten().collect()
    }

    /// Ends the node's open survey, and says when it began.
    pub fn finish(&mut self, node: NodeId) -> Option<Instant> {
        self.in_flight.remove(&node).map(|_| self.asked[&node])
    }

    pub fn in_flight_since(&self, node: NodeId) -> Option<Instant> {
        self.in_flight.contains_key(&node).then(|| self.asked[&node])
    }

    pub fn overdue(&self, now: Instant) -> Option<NodeId> {
        self.in_flight.iter().find(|&(_, &timeout)| now >= timeout).map(|(&node, _)| node)
    }

    pub fn last_round(&self) -> Instant {
        self.last_round
    }

    pub fn next_round(&self) -> Instant {
        self.next_round
    }

    pub fn next_timer(&self) -> Option<Instant> {
        let timeouts = self.in_flight.values().copied();
        timeouts.chain((!self.requested.is_empty()).then_some(self.next_round)).min()
    }
}
