//! What a partition's log records about the events that are in the *tier*, which is an object
//! store. See `docs/tiered-history.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{EventLogId, Offset, StreamId, Term, Timestamp};

/// One immutable object, which holds consecutive record batches of one stream partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TierObject {
    pub first: Offset,
    pub end: Offset,
    /// The first term of the epoch in which it was written.
    pub first_term: u64,
    /// The checksum of its index, which has the checksums of all its chunks.
    pub checksum: u64,
    /// The size of its record batches. The index follows them.
    pub bytes: u64,
    pub chunks: u32,
    pub last_commit_time: Timestamp,
    /// No event in it has a greater timestamp.
    pub max_timestamp: Timestamp,
}

/// A leader's change to the list of one stream partition's objects. A late or repeated one does
/// nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TierCommand {
    pub log: EventLogId,
    pub change: TierChange,
}

/// What a [`TierCommand`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TierChange {
    /// The object is durable in the store. It is listed unless it overlaps a listed one, or begins
    /// before the stream's start offset.
    Add(TierObject),
    /// A confirmed retention has passed the objects before this offset, so it becomes the start offset.
    Expire(Offset),
}

/// What a replica tells its node's event store about one partition's objects.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TierUpdate {
    /// The state has been replaced, and these are now all of the stream's objects.
    Replaced(StreamId, Vec<TierObject>),
    Added(StreamId, Box<TierObject>),
    /// This node's checkpoint lists objects for these offsets. No other local event may give way to
    /// the tier, because `kore cluster recover` may continue from that checkpoint alone.
    Saved(StreamId, Vec<Range<Offset>>),
    /// This replica leads in this term, and its stored events are now those of its log's history.
    Leading(Term),
}

impl TierObject {
    pub fn offsets(&self) -> Range<Offset> {
        self.first..self.end
    }
}
