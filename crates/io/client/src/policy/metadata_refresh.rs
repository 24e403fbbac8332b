//! Decides when to refresh the cluster's metadata, and from which node.
//!
//! - Refreshes go in rounds, with a backoff that grows while a failure lasts, however many calls
//!   are waiting.
//! - A round asks one healthy node for the leaders, and every suspect that a call needs, to see if it
//!   is back. A firewall's restart can break the connections to all nodes together.
//! - When a node dies, every client's connection to it breaks at once. So the first round only
//!   tries the suspects again, and the second is delayed: by then, clients with other calls will have
//!   received leader updates. The delay is counted from the break, because in a large cluster a
//!   client may not need the node until later.
//! - A call that needs the latest map is not a failure, and does not wait for a round.
//! - Each node has at most one refresh in flight, and a client that sees no failures sends almost
//!   none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kore_model::{Instant, NodeId};
use rand::Rng;

use super::backoff::backoff;
use super::router::Router;

/// A connection that has a refresh in flight, and gives no byte for this long, is closed as dead.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// After this long without a round, the backoff starts from the beginning again.
const BACKOFF_RESET_AFTER: Duration = Duration::from_millis(500);
/// The shortest time between urgent refreshes from one node.
const URGENT_GAP: Duration = Duration::from_millis(5);
/// The rounds of [`backoff`] at which refreshes start, wait for leader updates, and level off. A
/// refresh costs as much as several calls, and all of a cluster's clients tend to want one at the
/// same moment.
const FIRST_ROUND: u32 = 2;
const LEADER_UPDATE_ROUND: u32 = 4;
const SLOWEST_ROUND: u32 = 5;

/// Rate-limits a client's metadata refreshes.
#[derive(Debug, Default)]
pub struct RefreshScheduler {
    /// The candidates for the next round.
    requested: BTreeSet<NodeId>,
    urgent: Option<NodeId>,
    /// A connection that has broken since the last round, and when it broke.
    broken: Option<(NodeId, Instant)>,
    /// When each node was last asked.
    asked: BTreeMap<NodeId, Instant>,
    /// When each refresh that is in flight times out.
    in_flight: BTreeMap<NodeId, Instant>,
    round: u32,
    last_round: Instant,
    next_round: Instant,
}

impl RefreshScheduler {
    /// Adds candidates for the next round. A caller that still needs a refresh after that round
    /// must add them again.
    pub fn request(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.requested.extend(nodes);
    }

    /// Goes to the longest backoff. It is for failures that may be overload, which frequent
    /// refreshes would make worse.
    pub fn slow_down(&mut self, now: Instant) {
        (self.round, self.next_round) = (SLOWEST_ROUND, self.next_round.max(now));
    }

    pub fn note_break(&mut self, now: Instant, node: NodeId) {
        self.broken = Some((node, now));
    }

    pub fn extend_timeouts(&mut self, now: Instant) {
        for timeout in self.in_flight.values_mut() {
            *timeout = now + REFRESH_TIMEOUT;
        }
    }

    /// Refreshes from the node without waiting for a round, unless it has only just been asked.
    /// Returns when to check again.
    pub fn request_urgently(&mut self, now: Instant, node: NodeId) -> Instant {
        let allowed = self.asked.get(&node).map_or(now, |&asked| asked + URGENT_GAP);
        self.urgent = (allowed <= now).then_some(node);
        allowed
    }

    /// Returns the nodes to ask now.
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
        let free = requested.into_iter().filter(|node| !self.in_flight.contains_key(node));
        let (mut nodes, healthy): (Vec<_>, Vec<_>) = free.partition(|&it| router.is_suspect(it));
        if let Some((node, broke)) = self.broken.take()
            && is_new
            && nodes.contains(&node)
            && let updates_due = broke + backoff(LEADER_UPDATE_ROUND, rng)
            && now < updates_due
        {
            self.next_round = updates_due;
            return nodes;
        }
        // Ties are broken at random, or else every client would ask the same node first.
        let staleness = |node: &NodeId| (self.asked.get(node), rng.random::<u32>());
        nodes.extend(healthy.into_iter().min_by_key(staleness));
        nodes
    }

    /// Ends the node's refresh, if one is in flight, and returns when it began.
    pub fn finish(&mut self, node: NodeId) -> Option<Instant> {
        self.in_flight.remove(&node).map(|_| self.asked[&node])
    }

    pub fn in_flight_since(&self, node: NodeId) -> Option<Instant> {
        self.in_flight.contains_key(&node).then(|| self.asked[&node])
    }

    /// A refresh may wait behind a large call or response, so it lasts while the node is heard.
    pub fn overdue(&mut self, now: Instant, router: &Router) -> Option<NodeId> {
        for (&node, timeout) in &mut self.in_flight {
            *timeout = (router.last_heard(node) + REFRESH_TIMEOUT).max(*timeout);
        }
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
