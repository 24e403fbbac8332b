//! What a node is told when it starts.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::NodeId;

use crate::Incarnation;

pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct Config {
    pub id: NodeId,
    pub incarnation: Incarnation,
    pub disk: DiskState,
    /// How many workers share the partitions: at least 1. It may differ from run to run.
    pub shards: usize,
    /// For all of the node's chance.
    pub seed: u64,
    /// Bytes of applied entries that each shard keeps in memory for followers that lag. Older
    /// ones are read back from the write-ahead log.
    pub log_cache_bytes: usize,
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

/// The steward is worker 0, and the shards follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WorkerId(pub usize);

impl WorkerId {
    pub const STEWARD: Self = Self(0);

    /// The worker that hosts the group's replica.
    pub fn of(group: GroupId, shards: usize) -> Self {
        group.partition().map_or(Self::STEWARD, |partition| Self(1 + partition.0 as usize % shards))
    }
}
