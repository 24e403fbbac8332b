//! Keeps catching up from taking more memory than the node has, and readers from taking what writers need.
//!
//! The driver measures memory several times a second. Between two readings the shards together load
//! at most half of the room that was left, so they stop in time however fast their peers send.

/// The bytes that a node may still take, as of one reading of its memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryRoom {
    /// Until it is a little short of refusing writes. Work that can wait or be refused takes no more.
    pub spare: u64,
    /// Until it is at its memory limit. This is negative once it is past that.
    pub below_limit: i64,
    /// Until the machine or the cgroup runs out.
    pub in_machine: u64,
}

impl MemoryRoom {
    pub const UNLIMITED: Self =
        Self { spare: u64::MAX, below_limit: i64::MAX, in_machine: u64::MAX };
    pub const NONE: Self = Self { spare: 0, below_limit: 0, in_machine: 0 };
}

/// The last reading, and what this shard has loaded since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MemoryBudget {
    room: MemoryRoom,
    shards: usize,
    spent: usize,
}

impl MemoryBudget {
    pub fn new(room: MemoryRoom, shards: usize) -> Self {
        Self { room, shards, spent: 0 }
    }

    /// The bytes that the node may take, if it may pass its limit by `excess` meanwhile.
    pub fn room(&self, excess: usize) -> usize {
        let allowed = i128::from(self.room.below_limit) + excess as i128;
        allowed.clamp(0, self.room.in_machine.into()) as usize
    }

    /// See [`MemoryRoom::spare`].
    pub fn spare(&self) -> usize {
        self.room.spare as usize
    }

    /// One shard's part of [`Self::spare`].
    pub fn spare_share(&self) -> usize {
        self.spare() / self.shards
    }

    /// As much of `bytes` as the machine has room for, whatever the limit.
    pub fn within_machine(&self, bytes: usize) -> usize {
        self.room(usize::MAX).min(bytes)
    }

    /// The budget if the machine had `bytes` more, and the limit were as it is.
    pub fn with_more_in_machine(mut self, bytes: usize) -> Self {
        self.room.in_machine = self.room.in_machine.saturating_add(bytes as u64);
        self
    }

    /// Whether this shard has any of its share of `room` left.
    pub fn may_spend(&self, room: usize) -> bool {
        self.spent.saturating_mul(2 * self.shards) < room
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent = self.spent.saturating_add(bytes);
    }
}
