//! Numbers that must not be mixed up.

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
    /// A member of the cluster, counted from 1. It names a data directory: an emptied one comes
    /// back as a new member.
    NodeId(u32)
}

number! {
    /// One of the cluster's replicated logs, counted from 0.
    PartitionId(u32)
}

number! {
    /// A table. A dropped table's number is never used again, though its name may be.
    TableId(u32)
}

number! {
    /// A stream. A dropped stream's number is never used again, though its name may be.
    StreamId(u32)
}

number! {
    /// A stream's own numbering of the partitions that it spans, counted from 0.
    StreamPartition(u32)
}

number! {
    /// An event's place in a stream partition. Offsets start at 0 and have no gaps.
    Offset(u64)
}

number! {
    /// Names one write to a key. A key's versions only rise, even across deletion and expiry,
    /// but they are not consecutive.
    Version(u64)
}
