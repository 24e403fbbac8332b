//! What one node says to another.

use std::sync::Arc;

use kore_control::{ClusterMap, GroupId};
use kore_model::{NodeId, PartitionId};
use serde::{Deserialize, Serialize};

use crate::steward::Heartbeat;
use crate::{Corrupt, replica};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub(crate) group: GroupId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Between the replicas of a group.
    Replica(replica::Message),
    /// Between the leaders of two partitions.
    Commit(Letter),
    /// Between stewards.
    Heartbeat(Heartbeat),
    Map(Arc<ClusterMap>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub from: PartitionId,
    /// The node that wrote it, and so leads `from`.
    pub author: NodeId,
    /// A follower passes a letter to its leader, but only once.
    pub relayed: bool,
    pub message: kore_commit::Message,
}

impl Envelope {
    /// Well above the largest batch together with all that it may read.
    pub const BYTES_MAX: usize = 32 << 20;

    pub fn group(&self) -> GroupId {
        self.group
    }

    /// The commit protocol's message, if that is what this carries.
    pub fn commit_message(&self) -> Option<&kore_commit::Message> {
        match &self.body {
            Body::Commit(letter) => Some(&letter.message),
            _ => None,
        }
    }

    /// Appends to `out`. The driver marks where it ends.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("memory has no limit");
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Corrupt> {
        Ok(postcard::from_bytes(bytes)?)
    }
}
