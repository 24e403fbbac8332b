//! Bounds the values that a set of leaders has read for batches whose homes are elsewhere.
//!
//! Every replica of a participant keeps those values until the batch ends, and so does home. But home
//! cannot know their size in advance, so the participant's leader looks it up before it logs a
//! Prepare.
//!
//! Batches that each get room on some Raft groups, and none on others, all try again, and could
//! starve. So the oldest has a reserve.

use std::ops::Add;

use kore_model::limits::READ_BYTES;
use kore_partition::Priority;

/// Home has counted this much already, for the part itself.
pub(crate) const UNCOUNTED_BYTES: usize = crate::plan::PART_BYTES;
/// Sub-batches that read no more than this have a reserve, which larger ones cannot take.
pub(crate) const SMALL_BYTES: usize = 4 << 10;
/// The most that larger ones may take on one Raft group.
const PARTITION_BYTES_MAX: usize = 8 << 20;

/// What one leader, or several, have read as participants, or are about to.
#[derive(Clone, Copy, Debug, Default)]
pub struct HeldReads {
    pub(crate) bytes: usize,
    /// The oldest batch among those whose reads are not small.
    pub(crate) oldest: Option<Priority>,
}

/// The room for read values that all of a shard's leaders share.
#[derive(Clone, Copy, Debug)]
pub struct ReadBudget {
    limit: usize,
    used: HeldReads,
}

impl HeldReads {
    /// Whether there is room for a large read. A batch that is older than all the others may pass
    /// `limit` by as much as one batch may read.
    fn admits(self, priority: Priority, limit: usize) -> bool {
        let is_oldest = self.oldest.is_none_or(|oldest| priority <= oldest);
        self.bytes <= limit + if is_oldest { READ_BYTES } else { 0 }
    }
}

impl Add for HeldReads {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let oldest = self.oldest.into_iter().chain(other.oldest).min();
        Self { bytes: self.bytes + other.bytes, oldest }
    }
}

impl ReadBudget {
    /// `held` has each leader's [`crate::TxnLeader::held_reads`]. The limit is raised to what one
    /// batch may read, or that batch could wait for itself.
    pub fn new(limit: usize, held: impl IntoIterator<Item = HeldReads>) -> Self {
        let used = held.into_iter().fold(HeldReads::default(), HeldReads::add);
        Self { limit: limit.max(READ_BYTES), used }
    }

    /// Whether a large read may be refused. `used` only rises, so it is then time to count again.
    pub fn is_full(&self) -> bool {
        self.used.bytes > self.limit
    }

    /// Takes `bytes` for a Raft group that has `held` already, if there is room.
    pub fn take(&mut self, bytes: usize, priority: Priority, held: HeldReads) -> bool {
        let is_large = bytes > SMALL_BYTES;
        let has_room = if is_large {
            self.used.admits(priority, self.limit) && held.admits(priority, PARTITION_BYTES_MAX)
        } else {
            self.used.bytes <= self.limit + 2 * READ_BYTES + self.limit / 4
        };
        if has_room {
            self.used = self.used + HeldReads { bytes, oldest: is_large.then_some(priority) };
        }
        has_room
    }
}
