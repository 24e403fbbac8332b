//! Chooses which of the parallel connections (*lanes*) between two nodes an envelope takes, and
//! which shard reads each. See `journal/packets.md`.
//!
//! On a wide cluster all shards share one lane to each peer, and the peers are divided among the
//! shards to read. With few peers and many shards, that would leave a couple of threads to read
//! everything. So there are enough lanes for each shard to read about two connections. On three
//! nodes each shard has its own lane, and Raft messages arrive at the thread that they are for.

use kore_model::NodeId;
use kore_node::WorkerId;

use crate::shared::inbox::Inbox;
use crate::shared::node::Node;
use crate::shared::peer_connection::PeerLane;

impl PeerLane {
    pub(super) fn of(shard: WorkerId, node: &Node) -> Self {
        Self::Shared(((shard.0 - 1) % count(node)) as u8)
    }

    /// The shard that reads this lane from `peer`. It is one of those that write to the lane.
    pub(super) fn reader(self, peer: NodeId, node: &Node) -> &'static Inbox {
        let (shards, peer) = (node.shards(), peer.0 as usize);
        let Self::Shared(lane) = self else { return &shards[peer % shards.len()] };
        let lanes = count(node);
        &shards[usize::from(lane) % lanes + lanes * (peer % (shards.len() / lanes))]
    }
}

/// Whether each shard has a lane to itself.
pub fn is_lane_per_shard(node: &Node) -> bool {
    count(node) == node.shards().len()
}

fn count(node: &Node) -> usize {
    let (shards, peers) = (node.shards().len(), node.view.borrow_map().ring.len().max(2) - 1);
    (2 * shards / peers).clamp(1, shards.min(u8::MAX.into()))
}
