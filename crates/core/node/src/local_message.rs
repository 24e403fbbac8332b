//! What the workers of one node tell each other.

use std::sync::Arc;

use kore_control::ClusterMap;
use kore_model::{Instant, NodeId, PartitionId, Resource};

use crate::WorkerId;
use crate::system::{NodeClocks, DiskTrust};

#[derive(Clone, Debug)]
pub struct LocalEnvelope(pub(crate) LocalMessage);

impl LocalEnvelope {
    /// Whether it comes periodically, and matters only by the worker's next input.
    pub fn is_routine(&self) -> bool {
        matches!(self.0, LocalMessage::Clock(_) | LocalMessage::LoadProbe { is_timed: false, .. })
    }
}

#[derive(Clone, Debug)]
pub(crate) enum LocalMessage {
    /// From the system worker, as are all up to `LoadProbe`.
    Map(Arc<ClusterMap>),
    Clock(NodeClocks),
    /// The peer's process is known not to be running.
    PeerDown(NodeId),
    /// The peer has stopped answering, until it is `PeerHeard`.
    PeerSilent(NodeId),
    PeerHeard(NodeId),
    /// An empty disk stands where the peer was.
    EmptyDisk(NodeId),
    /// The peer has been heard after all. It was the empty disk, still joining.
    PeerJoined(NodeId),
    Trust(DiskTrust),
    /// The attestors that could yet miss this run. It first comes ahead of the first map.
    PendingAttestors(Vec<NodeId>),
    /// The node is near this limit, or is no longer near any.
    NearLimit(NodeId, Option<Resource>),
    /// The nodes that are demoted for being slow, of this one and its neighbours.
    SlowNodes(Vec<NodeId>),
    /// Asks a shard to answer with `LoadReport`. Only a timed one wakes it.
    LoadProbe {
        sent: Instant,
        is_timed: bool,
    },
    /// To the system worker, with [`crate::context::WorkerState::work`].
    LoadReport {
        shard: WorkerId,
        sent: Instant,
        work: u64,
        logged_bytes: u64,
    },
    /// From a worker to all shards: the node counts as catching up until then.
    CatchingUp(Instant),
    /// From a shard to all: the partition has a new leader.
    Elected(PartitionId, NodeId),
    /// From a shard to all: its replica of the partition knows of no leader, or is gone.
    Leaderless(PartitionId),
    /// To the shard that ceded it.
    MigrationDone(PartitionId),
    /// To the system worker: by this map, every replica of the shard is past its probation.
    Proven {
        shard: WorkerId,
        map_version: u64,
    },
}
