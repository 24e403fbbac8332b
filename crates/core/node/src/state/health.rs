//! What a worker knows of which nodes are silent or slow.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use kore_model::NodeId;

use crate::local_message::LocalMessage;
use crate::message::LinkReport;

#[derive(Debug, Default)]
pub(crate) struct PeerHealth {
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
