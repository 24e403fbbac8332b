//! What the workers of one node tell each other.

use std::sync::Arc;

use kore_control::ClusterMap;
use kore_model::NodeId;

use crate::steward::Clock;
use crate::{Incarnation, WorkerId};

#[derive(Clone, Debug)]
pub struct Notice(pub(crate) News);

#[derive(Clone, Debug)]
pub(crate) enum News {
    /// From the steward, as are the next four.
    Map(Arc<ClusterMap>),
    Clock(Clock),
    /// The peer's process is known not to be running.
    Down(NodeId),
    /// An empty disk stands where the peer was.
    Blank(NodeId),
    /// This node's disk has forgotten nothing.
    Trusted,
    /// To the steward: by this map, every replica of the shard is past its probation.
    Proven {
        shard: WorkerId,
        map_version: u64,
    },
    /// To the steward: a replica has had dealings with this run of a peer.
    Met {
        peer: NodeId,
        incarnation: Incarnation,
    },
}
