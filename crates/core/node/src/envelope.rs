//! What one node says to another.

use std::sync::Arc;

use derive_more::From;
use kore_control::{ClusterMap, GroupId};
use kore_model::{Collection, Instant, NodeId, PartitionId, Resource};
use serde::{Deserialize, Serialize};

use crate::shard::TransferMessage;
use crate::system::NodeHeartbeat;
use crate::{Corrupt, CheckpointCursor, replica};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) group: GroupId,
    pub(crate) body: PeerMessage,
}

#[derive(Clone, Debug, From, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Between the replicas of a group.
    #[from]
    Replica(replica::Message),
    /// Between the leaders of two partitions.
    Txn(TxnMessage),
    /// Between the hosts of a partition.
    Transfer(TransferMessage),
    /// Between system workers.
    Heartbeat(Box<NodeHeartbeat>),
    Map(Arc<ClusterMap>),
    /// Between the drivers of two system workers: see [`crate::LinkEvent::Ended`].
    Flushed(u64),
    /// From a partition's leader to the control group: these drops are in its log.
    Dropped(PartitionId, Vec<Collection>),
    /// From a system worker to all others: its node is near this limit, or is no longer near any.
    PressureReport(Option<Resource>),
    /// Between system workers: a heartbeat is overdue, and the answer to that.
    Ping,
    Pong,
    /// Between the drivers of two nodes' shards.
    RttProbe(RttProbe),
    /// From a busy partition's new leader to the nodes that have no replica of it.
    Elected {
        term: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TxnMessage {
    pub from: PartitionId,
    /// The node that wrote it, and so leads `from`.
    pub origin: NodeId,
    /// A follower passes a letter to its leader, but only once.
    pub relayed: bool,
    pub message: kore_commit::Message,
}

/// Measures the round trip of a connection, like TCP's timestamps.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RttProbe {
    /// By the sender's clock.
    pub sent: Instant,
    /// When the last probe that came the other way was sent, plus the time since it arrived.
    pub echo: Option<Instant>,
}

impl Envelope {
    /// Well above the largest batch together with all that it may read.
    pub const BYTES_MAX: usize = 32 << 20;

    /// Says that the sender has synced its log as far as the chunk at `position`.
    pub fn of_flush(position: u64) -> Self {
        Self { group: GroupId::Control, body: PeerMessage::Flushed(position) }
    }

    pub fn flushed(&self) -> Option<u64> {
        if let PeerMessage::Flushed(position) = self.body { Some(position) } else { None }
    }

    pub fn of_probe(probe: RttProbe) -> Self {
        Self { group: GroupId::Control, body: PeerMessage::RttProbe(probe) }
    }

    pub fn probe(&self) -> Option<RttProbe> {
        if let PeerMessage::RttProbe(probe) = self.body { Some(probe) } else { None }
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, PeerMessage::Heartbeat(_))
    }

    /// The commit protocol's message, if that is what this carries.
    pub fn commit_message(&self) -> Option<&kore_commit::Message> {
        match &self.body {
            PeerMessage::Txn(txn) => Some(&txn.message),
            _ => None,
        }
    }

    /// Where in its file the piece of a checkpoint ends, if that is what this carries.
    pub fn snapshot_chunk_end(&self) -> Option<CheckpointCursor> {
        match &self.body {
            PeerMessage::Transfer(TransferMessage::Chunk { next, .. }) => Some(next.cursor),
            _ => None,
        }
    }

    /// Appends to `out`. The driver marks where it ends.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("memory has no limit");
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self, Corrupt> {
        Self::take(&mut bytes)
    }

    /// Decodes the first of several that lie back to back, and moves past it.
    pub fn take(bytes: &mut &[u8]) -> Result<Self, Corrupt> {
        let envelope;
        (envelope, *bytes) = postcard::take_from_bytes(bytes)?;
        Ok(envelope)
    }

    /// The group of one that is still encoded.
    pub fn peek_group(bytes: &[u8]) -> Result<GroupId, Corrupt> {
        Ok(postcard::from_bytes(bytes)?)
    }
}
