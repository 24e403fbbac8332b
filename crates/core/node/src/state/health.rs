//! What a worker knows of which nodes are silent or slow.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId};

use crate::local_message::LocalMessage;
use crate::message::LinkReport;

/// A node counts as dead once the map has shown it as silent for this long. A planned stop drops a dead
/// voter, which then cannot stand in for the stopped node, so one that only restarts must not count.
const DEAD_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct PeerHealth {
    /// The nodes that the map shows as silent, and from when each counts as dead. It is `None` until the
    /// worker has its first map.
    dead_from: Option<BTreeMap<NodeId, Instant>>,
    /// The peers that do not answer the failure detector's pings.
    pub silent_peers: BTreeSet<NodeId>,
    /// The nodes that are demoted for being slow, among this node and its neighbours.
    pub slow_nodes: Vec<NodeId>,
    /// This node's own work fills its link, or lately did.
    pub is_overloaded: bool,
    /// No neighbour's heartbeats reach this node, so clients may not reach it either.
    pub is_unreachable: bool,
    /// The round trip to the nearest neighbour, in whole milliseconds.
    pub round_trip: Duration,
    /// How long a sync takes on the second slowest disk among this node's and its neighbours'. A quorum can do
    /// without the slowest.
    pub quorum_sync: Duration,
    /// See [`LocalMessage::Links`].
    pub links: Arc<[(NodeId, LinkReport)]>,
    /// See [`crate::BulkRate::limit`].
    pub bulk_limit: Option<u64>,
}

impl PeerHealth {
    pub fn link_of(&self, neighbour: NodeId) -> LinkReport {
        self.links.iter().find(|it| it.0 == neighbour).map(|it| it.1).unwrap_or_default()
    }

    pub fn is_dead(&self, node: NodeId, now: Instant) -> bool {
        self.dead_from.as_ref().and_then(|it| it.get(&node)).is_some_and(|&from| now >= from)
    }

    /// The map's own times will not do, because they restart whenever one of many silent nodes returns.
    /// A silence in the first map is older than this process.
    pub fn follow_map(&mut self, map: &ClusterMap, now: Instant) {
        let from = |node| match &self.dead_from {
            Some(known) => known.get(&node).copied().unwrap_or(now + DEAD_AFTER),
            None => now,
        };
        let silent = map.nodes().map(|(node, _)| node).filter(|&node| map.is_silent(node));
        self.dead_from = Some(silent.map(|node| (node, from(node))).collect());
    }

    pub fn learn(&mut self, message: &LocalMessage) {
        match message {
            LocalMessage::PeerSilent(peer) => _ = self.silent_peers.insert(*peer),
            LocalMessage::PeerHeard(peer) => _ = self.silent_peers.remove(peer),
            LocalMessage::SlowNodes(nodes) => self.slow_nodes.clone_from(nodes),
            LocalMessage::Overloaded(is_it) => self.is_overloaded = *is_it,
            LocalMessage::Unreachable(is_it) => self.is_unreachable = *is_it,
            LocalMessage::RoundTrip(time) => self.round_trip = *time,
            LocalMessage::QuorumSync(time) => self.quorum_sync = *time,
            LocalMessage::Links(links) => self.links = links.clone(),
            LocalMessage::BulkLimit(limit) => self.bulk_limit = *limit,
            _ => {}
        }
    }
}
