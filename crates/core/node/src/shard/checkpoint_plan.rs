//! Decides where a checkpoint goes, and which segments it lets go. See `journal/checkpoint-segments.md`.
//!
//! Segments are dropped when nearly all of their rows and request IDs are gone, or else when that is
//! cheaper than the rewrite that the files' size would call for.

use kore_partition::{CHECKPOINT_SEGMENTS_MAX, RaftGroupState};

/// Segments begin once the base has this fraction of the state in rows that are gone. So a table that
/// only grows has none, and its rows are written once.
const FIRST_AT_WASTE: usize = 32;
/// A segment is full at this fraction of the state.
const SEGMENTS_PER_STATE: usize = 8;
/// A state of fewer slices than this is only ever rewritten.
const STATE_SLICES_MIN: usize = 4;
/// Segments are dropped once at most this fraction of them survives...
const SURVIVORS_WHEN_DUE: usize = 32;
/// ...or this fraction, if that saves a rewrite. Both then write half a byte for each that they free.
const SURVIVORS_WHEN_LARGE: usize = 3;
/// Deletions from the base wait for the next drop until they take this fraction of the state in memory.
const DELETIONS_PER_STATE: usize = 64;

/// The sizes that a plan goes by.
#[derive(Clone, Copy, Debug)]
pub(super) struct FileSizes {
    pub bytes: usize,
    /// The part of `bytes` that a rewrite would free.
    pub waste: usize,
    /// Above this, the files must shrink.
    pub bytes_max: usize,
    pub slice: usize,
}

/// What one checkpoint does besides saving the changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SegmentPlan {
    pub starts_segment: bool,
    /// It begins with a promotion, and ends by dropping this many segments.
    pub drops: Option<usize>,
}

impl SegmentPlan {
    /// Returns `None` if the files must be rewritten. Unless they `may_shrink`, they only grow.
    pub fn new(state: &RaftGroupState, files: FileSizes, may_shrink: bool) -> Option<Self> {
        let (state_bytes, mut sizes) = (state.bytes(), state.checkpoint_segments().sizes());
        let count = sizes.len();
        let is_due = match sizes.next_back() {
            None => files.waste > state_bytes / FIRST_AT_WASTE + files.slice,
            Some(head) => head >= (state_bytes / SEGMENTS_PER_STATE).max(files.slice),
        };
        let starts_segment = is_due
            && count < CHECKPOINT_SEGMENTS_MAX
            && state_bytes >= STATE_SLICES_MIN * files.slice;
        if !may_shrink {
            return Some(Self { starts_segment, drops: None });
        }
        let full = if starts_segment { count } else { count.saturating_sub(1) };
        let drops = droppable(state, full, files.bytes.saturating_sub(files.bytes_max))?;
        let has_deletions =
            state.unpromoted_deletion_bytes() > state_bytes / DELETIONS_PER_STATE + files.slice;
        Some(Self { starts_segment, drops: (drops > 0 || has_deletions).then_some(drops) })
    }
}

/// How many of the `full` oldest segments to drop. It is `None` if that cannot free `excess` bytes.
fn droppable(state: &RaftGroupState, full: usize, excess: usize) -> Option<usize> {
    let sizes = || state.checkpoint_segments().sizes().take(full);
    let share = if excess > 0 { SURVIVORS_WHEN_LARGE } else { SURVIVORS_WHEN_DUE };
    let limit = sizes().sum::<usize>() / share;
    let (mut bytes, mut surviving, mut best) = (0, 0, (excess == 0).then_some(0));
    for (nth, size) in sizes().enumerate() {
        bytes += size;
        surviving += state.surviving_bytes(nth, limit - surviving);
        if surviving > limit {
            break;
        }
        let share = if best.is_some() { SURVIVORS_WHEN_DUE } else { SURVIVORS_WHEN_LARGE };
        if surviving <= bytes / share && bytes - surviving >= excess {
            best = Some(nth + 1);
        }
    }
    best
}
