//! Bounds the values that a group of leaders has read for batches whose homes are elsewhere.
//!
//! Every replica of a participant keeps those values until the batch ends, and so does home. But home
//! cannot know their size in advance, so the participant's leader looks it up before it logs a
//! Prepare. See `journal/bug-182-reads-on-many-partitions.md`.

use kore_model::limits::READ_BYTES;

/// Home has counted this much already, for the part itself.
pub(crate) const UNCOUNTED_BYTES: usize = crate::plan::PART_BYTES;
/// Sub-batches that read no more than this have a reserve, which larger ones cannot take.
const SMALL_BYTES: usize = 4 << 10;
/// The most that larger ones may take on one partition.
const PARTITION_BYTES_MAX: usize = 8 << 20;

/// The room for read values that all of a shard's leaders share.
#[derive(Clone, Copy, Debug)]
pub struct ReadBudget {
    limit: usize,
    used: usize,
}

impl ReadBudget {
    /// `used` is the sum of each leader's [`crate::TxnLeader::read_bytes`]. The limit is raised to
    /// what one batch may read, or that batch could wait for itself.
    pub fn new(limit: usize, used: usize) -> Self {
        Self { limit: limit.max(READ_BYTES), used }
    }

    /// Whether a large read would be refused. `used` only rises, so it is then time to count again.
    pub fn is_full(&self) -> bool {
        self.used > self.limit
    }

    /// Takes `bytes` for a partition that has `held` already, if there is room.
    pub(crate) fn take(&mut self, bytes: usize, held: usize) -> bool {
        let has_room = match bytes {
            ..=SMALL_BYTES => self.used <= self.limit + READ_BYTES + self.limit / 4,
            _ => !self.is_full() && held < PARTITION_BYTES_MAX,
        };
        self.used += if has_room { bytes } else { 0 };
        has_room
    }
}
