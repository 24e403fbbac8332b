//! Finds the neighbours that are heard over their old connections, but accept no new ones.
//!
//! Heartbeats cannot show that, and an idle cluster opens no connection. Yet it needs new ones as
//! soon as a leader changes. So the node dials one neighbour in each period, and its status counts
//! one that keeps failing as silent. See `journal/broken-links.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use kore_model::NodeId;
use kore_node::WorkerId;
use tokio::time::sleep;

use super::handshake::{self, Hello};
use crate::shared::node::Node;

const PERIOD: Duration = Duration::from_secs(1);
/// A neighbour that has stopped falls silent well within this time, and is reported for that.
const FAILING_MIN: Duration = Duration::from_secs(5);

/// Probes for ever, and keeps [`Node::undialable_peers`] up to date.
pub async fn run(node: Arc<Node>) {
    let (mut last, mut failing_since) = (node.id, BTreeMap::<NodeId, Instant>::new());
    loop {
        sleep(PERIOD).await;
        let mut peers = node.view.map().neighbours(node.id);
        last = peers.iter().copied().min_by_key(|&peer| (peer <= last, peer)).unwrap_or(last);
        peers.retain(|peer| *peer == last || failing_since.contains_key(peer));
        let began = Instant::now();
        let probe = async |peer| (!accepts_connections(peer, &node).await).then_some(peer);
        let mut failed =
            Vec::from_iter(join_all(peers.into_iter().map(probe)).await.into_iter().flatten());
        if !failed.is_empty() {
            let silent = node.inbox(WorkerId::SYSTEM).status().await.silent_peers;
            failed.retain(|peer| !silent.contains(peer));
        }
        let since = |peer| (peer, failing_since.get(&peer).copied().unwrap_or(began));
        failing_since = failed.into_iter().map(since).collect();
        let lasting = failing_since.iter().filter(|(_, since)| began - **since >= FAILING_MIN);
        *node.undialable_peers.lock() = lasting.map(|(&peer, _)| peer).collect();
    }
}

async fn accepts_connections(peer: NodeId, node: &Node) -> bool {
    let map = node.view.map();
    let known = map.members.get(&peer).zip(node.view.addresses.of(&map, peer));
    let Some((member, address)) = known else { return true };
    handshake::dial(&node.security, &address, &Hello::GetEpoch(member.disk)).await.is_ok()
}
