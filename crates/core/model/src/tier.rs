//! What a partition's log records about stored events: their sizes, where they start, and which are
//! in the *tier*, which is an object store. See `docs/tiered-history.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{EventLogId, EventSizes, Offset, StreamId, Term, Timestamp};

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

/// A leader's change to that record, for one stream partition. A late or repeated one does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TierCommand {
    pub log: EventLogId,
    pub change: TierChange,
}

/// What a [`TierCommand`] does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TierChange {
    /// The object is durable in the store. It is listed unless it overlaps a listed one, or begins
    /// before the stream's start offset.
    Add(TierObject),
    /// A confirmed retention has passed the events before this offset, so it becomes the start offset.
    Expire(Offset),
    /// The sizes of the events from this offset on. They are logged if they follow the logged ones, or
    /// begin at 0 and so replace them all.
    Measure(Offset, EventSizes),
    /// The objects before this offset have been read back, and disks need no longer keep their events.
    /// A replica that lacks the events of any later object must read that back itself.
    Evict(Offset),
    /// The leader has read these events of an accepted gap, so they are no longer given up.
    Regain { from: Offset, end: Offset },
    /// Some replica has these events as first stored, and they take so much. That is logged if they are uncounted.
    Recount { from: Offset, end: Offset, bytes: u64 },
}

/// What a replica tells its node's event store about one partition's record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum TierUpdate {
    /// The state has been replaced, and these are now all of the stream's objects.
    Replaced(StreamId, Vec<TierObject>),
    Added(StreamId, Box<TierObject>),
    /// This node's checkpoint lists objects for these offsets. No other local event may give way to
    /// the tier, because `kore cluster recover` may continue from that checkpoint alone.
    Saved(StreamId, Vec<Range<Offset>>),
    Measured(StreamId, Box<EventSizes>),
    /// See [`TierChange::Evict`].
    Evicted(StreamId, Offset),
    /// These are now all the gaps that an operator has accepted, in order.
    Accepted(StreamId, Vec<Range<Offset>>),
    /// This replica leads in this term, and its stored events are now those of its log's history.
    Leading(Term),
}

impl TierObject {
    pub fn offsets(&self) -> Range<Offset> {
        self.first..self.end
    }
}
