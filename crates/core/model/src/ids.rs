//! Newtypes for numbers that must not be mixed up.

use derive_more::Display;
use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);
    };
}

number! {
    /// A member of the cluster, counted from 1. It identifies a data directory, so a node whose
    /// directory was emptied comes back as a new member.
    NodeId(u32)
}

number! {
    /// One of the cluster's partitions, counted from 0. [`crate::Layout`] gives its Raft group.
    PartitionId(u32)
}
number! {
    /// One of the Raft groups that hold the partitions, counted from 0.
    RaftGroupId(u32)
}

number! {
    /// A Raft term. A group has at most one leader in each term.
    Term(u64)
}

number! {
    /// An entry's place in a Raft log, counted from 1. Unlike an [`Offset`], it also counts entries
    /// that consumers never see.
    LogIndex(u64)
}

number! {
    /// A table's ID. It is never used again after a drop, though the table's name may be.
    TableId(u32)
}

number! {
    /// A stream's ID. It is never used again after a drop, though the stream's name may be.
    StreamId(u32)
}

number! {
    /// A partition of a stream, in the stream's own numbering from 0.
    /// [`crate::Catalog::cluster_partition`] maps it to a [`PartitionId`].
    StreamPartition(u32)
}

number! {
    /// An event's position in a stream partition. Offsets start at 0 and have no gaps.
    Offset(u64)
}

number! {
    /// Identifies one write to a key. A key's versions only rise, even across deletion and expiry,
    /// but they are not consecutive.
    Version(u64)
}

number! {
    /// A consumer group's generation, which rises when its assignment of partitions changes.
    Generation(u32)
}

impl LogIndex {
    /// An index beyond every entry.
    pub const MAX: Self = Self(u64::MAX);

    /// The index of the entry after this one.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// By how many entries this index is ahead of `other`, or 0 if it is not.
    pub fn ahead_of(self, other: Self) -> u64 {
        self.0.saturating_sub(other.0)
    }
}
