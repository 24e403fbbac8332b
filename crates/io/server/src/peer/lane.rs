//! Chooses which of the parallel connections (*lanes*) between two nodes an envelope takes, and
//! which shard reads each. See `journal/packets.md`.
//!
//! On a wide cluster all shards share one lane to each peer, and the peers are divided among the
//! shards to read. With few peers and many shards, that would leave a couple of threads to read
//! everything. So there are enough lanes for each shard to read about two connections. On three
//! nodes each shard has its own lane, and Raft messages arrive at the thread that they are for.
//!
//! A wide cluster also keeps the messages between replicas apart from those of the commit protocol. A
//! follower of a hot group can have seconds of entries queued for it. It also coordinates batches for
//! that group, and the leader's answers to those must not wait behind the entries. Few of a node's
//! peers need both lanes, so they cost few packets.

use kore_model::NodeId;
use kore_node::{Envelope, WorkerId};

use crate::shared::inbox::Inbox;
use crate::shared::node::Node;
use crate::shared::peer_connection::PeerLane;

/// A cluster is wide if fewer than half of a node's peers are its neighbours.
const WIDE_NODES_MIN: usize = 10;

/// The lanes that one shard writes to.
#[derive(Clone, Copy)]
pub(super) struct ShardLanes {
    pub shared: PeerLane,
    pub replicas: PeerLane,
}

impl ShardLanes {
    /// They change with the cluster's size. That reorders envelopes once, as a new connection may.
    pub fn of(shard: WorkerId, node: &Node) -> Self {
        let number = ((shard.0 - 1) % count(node)) as u8;
        let (shared, is_wide) =
            (PeerLane::Shared(number), node.view.borrow_map().ring.len() >= WIDE_NODES_MIN);
        Self { shared, replicas: if is_wide { PeerLane::Replicas(number) } else { shared } }
    }

    pub fn for_envelope(self, envelope: &Envelope) -> PeerLane {
        match envelope.snapshot_chunk_end() {
            Some(_) => PeerLane::Bulk,
            None if envelope.is_between_replicas() => self.replicas,
            None => self.shared,
        }
    }
}

impl PeerLane {
    /// The shard that reads this lane from `peer`. It is one of those that write to the lane.
    pub(super) fn reader(self, peer: NodeId, node: &Node) -> &'static Inbox {
        let (shards, peer) = (node.shards(), peer.0 as usize);
        let (Self::Shared(lane) | Self::Replicas(lane)) = self else {
            return &shards[peer % shards.len()];
        };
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
