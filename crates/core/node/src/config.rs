//! What a node is told when it starts.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::{Instant, NodeId};
use serde::{Deserialize, Serialize};

use crate::Incarnation;

pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub id: NodeId,
    pub incarnation: Incarnation,
    /// Of the last process that the data directory knows of: see [`crate::Epochs::previous`].
    pub previous: Option<crate::Epoch>,
    pub disk: DiskState,
    /// `None` if the machine does not say, and every start is then taken for a reboot.
    pub boot: Option<Boot>,
    /// How many workers share the partitions: at least 1. It may differ from run to run.
    pub shards: usize,
    /// For all of the node's chance.
    pub seed: u64,
    /// Bytes of applied entries that each shard keeps in memory for followers that lag. Older
    /// ones are read back from the write-ahead log.
    pub log_cache_bytes: usize,
    /// The size to which checkpoints and trimming keep the write-ahead log. A larger log means
    /// less checkpointing, a longer restart, and longer before a follower needs a transfer.
    pub log_bytes: u64,
    /// How much of a checkpoint is made, or sent, at a time. 256 KiB takes well under 1 ms.
    pub slice_bytes: usize,
    /// How many of clients' jobs a shard starts in one turn. The rest wait for the next.
    pub jobs_per_iteration: usize,
    /// The bytes of clients' jobs that may wait in each shard. As many may be in flight there, and
    /// twice as many if a few partitions have taken the room and the others then use their shares.
    pub queued_bytes: usize,
    /// A partition that decides this many batches with participants each second is announced as hot.
    pub hot_batches_per_second: u32,
    /// The most that the node receives of peers' checkpoints.
    pub transfer_bytes_per_second: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskState {
    /// This very process made the node's identity, so there is nothing to have forgotten.
    New,
    /// The log read back sound. It may still be an old copy.
    Intact,
    /// The log was cut short at damage, in this run or an earlier one that did not get as far as
    /// [`crate::Effect::Repaired`].
    Damaged,
}

/// One boot of the machine. Its uptime measures a stop between two runs without a wall clock.
#[derive(Clone, Copy, Debug)]
pub struct Boot {
    pub id: u64,
    /// How long the machine had been up `at` this instant.
    pub uptime: Duration,
    pub at: Instant,
}

impl Boot {
    pub(crate) fn uptime_at(self, now: Instant) -> Duration {
        self.uptime + (now - self.at)
    }
}

/// The system worker is worker 0, and the shards follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId(pub usize);

impl WorkerId {
    pub const SYSTEM: Self = Self(0);

    /// The worker that hosts the group's replica when the node starts.
    pub fn of(group: GroupId, shards: usize) -> Self {
        let Some(partition) = group.partition() else { return Self::SYSTEM };
        // Nodes lead partitions in turn, so a remainder could give one shard all a node's leaders.
        // Multiples of the golden ratio spread evenly, whatever the stride.
        let fraction = partition.0.wrapping_mul(0x9e37_79b9);
        Self(1 + ((u64::from(fraction) * shards as u64) >> 32) as usize)
    }
}
