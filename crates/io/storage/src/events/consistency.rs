//! Decides which record batches of a compacted stream can be kept in one log.
//!
//! Replicas compact on their own, and backfill from each other. Removing an event that a later one
//! replaces is safe in any mixture. *Purging* a tombstone is not: next to older events from a
//! replica that has not compacted them yet, it would bring a deleted key back. So each record batch
//! says how far it is *clean*, and whether it was purged, and a log keeps this invariant:
//!
//! - Every event that it serves is clean to the end of its last purged record batch.
//!
//! What falls short of that is *stale*. A stale segment is quarantined, and backfilled like a
//! damaged one. See `journal/compaction.md`.

use kore_model::{Offset, Timestamp};
use kore_records::RecordBatch;

use super::segment::EventSegment;

/// The [`kore_records::Compacted`] of all of a segment's record batches together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CompactedSegment {
    /// No event before this offset replaces any of its events.
    pub clean_to: Offset,
    /// The end of its last purged record batch, or 0.
    pub purged_to: Offset,
    /// The earliest such time of its record batches.
    pub tombstones_since: Option<Timestamp>,
}

impl CompactedSegment {
    /// Adds a record batch to what is known of those before it. Returns `None` if that one has not
    /// been compacted.
    pub fn with(before: Option<Self>, batch: &RecordBatch) -> Option<Self> {
        let compacted = batch.compacted?;
        let own = Self {
            clean_to: batch.clean_to(),
            purged_to: if compacted.is_purged { batch.end() } else { Offset(0) },
            tombstones_since: compacted.tombstones_since,
        };
        let before = before.unwrap_or(own);
        Some(Self {
            clean_to: own.clean_to.min(before.clean_to),
            purged_to: own.purged_to.max(before.purged_to),
            tombstones_since: own.tombstones_since.into_iter().chain(before.tombstones_since).min(),
        })
    }
}

impl EventSegment {
    pub fn clean_to(&self) -> Offset {
        self.summary.compacted.map_or(self.file_id.first, |it| it.clean_to)
    }

    /// Whether an event from `end` on may have replaced one of its own.
    pub fn is_compacted_past(&self, end: Offset) -> bool {
        self.summary.compacted.is_some_and(|it| it.clean_to > end)
    }

    /// A truncation lowers it, because new events take the offsets that were cut off.
    pub fn purged_to(&self) -> Offset {
        self.summary.compacted.map_or(Offset(0), |it| it.purged_to.min(self.summary.end))
    }
}

/// Whether the record batch may hold an event whose tombstone, before `purged_to`, is gone.
pub fn is_stale(batch: &RecordBatch, purged_to: Offset) -> bool {
    batch.clean_to() < purged_to
}

/// Whether any of these whole record batches is stale.
pub fn has_stale(mut bytes: &[u8], purged_to: Offset) -> bool {
    while purged_to > Offset(0)
        && let Ok(batch) = RecordBatch::peek(bytes)
    {
        if is_stale(&batch, purged_to) {
            return true;
        }
        bytes = bytes.get(batch.len..).unwrap_or_default();
    }
    false
}
