//! Lets checkpoints shed their short-lived rows and request IDs without writing the rest again. See
//! `journal/checkpoint-segments.md`.
//!
//! Checkpoints go to a *base*, and later to a queue of *segments*. To drop the oldest segments, the
//! group first *promotes* what only they have: it appends their surviving rows and IDs to the base,
//! and their deletions of what the base has.
//!
//! - Nothing here reads a clock. A row survives for as long as the state has it, even past its TTL.
//! - The segments keep every change until they are dropped. So a promotion tells nothing new to a
//!   reader that is already among them.
//! - A promotion passes over dirty rows. So a checkpoint must end between it and the drop, and no
//!   earlier checkpoint is exact afterwards.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

use crate::checkpoint::Item;
use crate::{CheckpointSlice, RaftGroupState};

/// The most segments that a group may have.
pub const CHECKPOINT_SEGMENTS_MAX: usize = 32;

/// Numbers the segments that follow one base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SegmentId(pub u64);

/// The size of some blocks, and what it would be if rows and request IDs were not in runs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BlockSizes {
    pub stored: usize,
    pub plain: usize,
}

/// The segments of a group's checkpoints.
#[derive(Clone, Debug, Default)]
pub struct CheckpointSegments {
    /// Each with the size of its blocks, oldest first.
    all: VecDeque<(SegmentId, BlockSizes)>,
    base: BlockSizes,
    drops: usize,
}

impl BlockSizes {
    fn plus(self, other: Self) -> Self {
        Self { stored: self.stored + other.stored, plain: self.plain + other.plain }
    }
}

impl Hash for CheckpointSegments {
    /// Replicas write their checkpoints differently.
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl CheckpointSegments {
    /// The size of each one's blocks, oldest first.
    pub fn sizes(&self) -> impl DoubleEndedIterator<Item = usize> + ExactSizeIterator {
        self.all.iter().map(|(_, sizes)| sizes.stored)
    }

    /// How much larger the base and the segments would be if rows and request IDs were not in runs.
    /// Only with this added can their size be compared with the state's.
    pub fn elided_bytes(&self) -> usize {
        let all = self.all.iter().fold(self.base, |sum, &(_, sizes)| sum.plus(sizes));
        all.plain.saturating_sub(all.stored)
    }

    /// How often segments have been dropped since the base was new.
    pub fn drops(&self) -> usize {
        self.drops
    }

    /// The segment that checkpoints go to, or `None` for the base.
    pub(crate) fn head(&self) -> Option<SegmentId> {
        self.all.back().map(|&(id, _)| id)
    }

    /// The head, if it has yet to get the item that opens it.
    pub(crate) fn unopened(&self) -> Option<SegmentId> {
        self.all.back().filter(|(_, sizes)| sizes.stored == 0).map(|&(id, _)| id)
    }

    pub(crate) fn push(&mut self, id: SegmentId) {
        self.all.push_back((id, BlockSizes::default()));
    }

    pub(crate) fn add_bytes(&mut self, added: BlockSizes) {
        let sizes = self.all.back_mut().map_or(&mut self.base, |(_, sizes)| sizes);
        *sizes = sizes.plus(added);
    }

    pub(crate) fn count_drop(&mut self) {
        self.drops += 1;
    }
}

impl RaftGroupState {
    pub fn checkpoint_segments(&self) -> &CheckpointSegments {
        &self.segments
    }

    /// Sends the next checkpoints to a new segment. Call it only between checkpoints.
    pub fn start_checkpoint_segment(&mut self) {
        assert!(self.segments.all.len() < CHECKPOINT_SEGMENTS_MAX, "rows tell only so many apart");
        self.segments.push(SegmentId(self.segments.head().map_or(0, |it| it.0 + 1)));
    }

    /// About how much a promotion would write of the `nth` oldest segment. It may stop counting
    /// above `limit`.
    pub fn surviving_bytes(&self, nth: usize, limit: usize) -> usize {
        let (id, _) = self.segments.all[nth];
        self.tables.values().fold(self.request_ids.surviving_bytes(id), |bytes, table| {
            bytes + limit.checked_sub(bytes).map_or(0, |left| table.surviving_bytes(id, left))
        })
    }

    /// The memory taken by the deletions that the next promotion will write.
    pub fn unpromoted_deletion_bytes(&self) -> usize {
        self.tables.totals().unpromoted_deletion_bytes
            + self.request_ids.unpromoted_deletion_bytes()
    }

    /// Writes about `budget` bytes of what the base needs to replace the `count` oldest segments.
    /// Returns whether that was all.
    pub fn promotion_slice(&mut self, count: usize, budget: usize) -> (CheckpointSlice, bool) {
        let dropped = Vec::from_iter(self.segments.all.iter().take(count).map(|&(id, _)| id));
        let mut slice = CheckpointSlice::default();
        let is_last = self.tables.iter_mut().all(|(&id, table)| {
            table.promote(&dropped, |change| slice.push(&Item::of_table(id, change)) < budget)
        }) && self
            .request_ids
            .promote(&dropped, |it| slice.push(&Item::RequestId(it)) < budget);
        self.segments.base = self.segments.base.plus(slice.sizes());
        (slice, is_last)
    }

    /// Forgets the `count` oldest segments, once they have been promoted and a checkpoint has then
    /// ended at `index`. Returns their size, and the block that ends the promotion.
    pub fn drop_checkpoint_segments(
        &mut self,
        count: usize,
        index: kore_model::LogIndex,
    ) -> (usize, CheckpointSlice) {
        assert!(count < self.segments.all.len(), "the last checkpoint is in the last segment");
        let mut slice = CheckpointSlice::default();
        slice.push(&Item::ExactFrom(index));
        self.segments.count_drop();
        (self.segments.all.drain(..count).map(|(_, sizes)| sizes.stored).sum(), slice)
    }
}
