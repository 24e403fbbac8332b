//! What the replicas of a compacted stream tell each other, so that none purges a tombstone which
//! another still needs.

use serde::{Deserialize, Serialize};

use crate::{Offset, PartitionId, StreamId};

/// How far one replica has compacted one stream partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionProgress {
    pub stream: StreamId,
    pub partition: PartitionId,
    /// The partition's epoch. Another epoch may have other events at the same offsets.
    pub epoch: u64,
    /// The replica has no hole before this offset, and no event that one before it replaces.
    pub clean_to: Offset,
    /// It has purged no tombstone from here on, and will not until its peers agree.
    pub purged_to: Offset,
    /// In a question, how far the receiver should compact. An answer has `None`.
    pub wanted: Option<Offset>,
}
