//! Where the blocks of one write to a Raft group's checkpoints go. See `journal/checkpoint-segments.md`.

/// A group's checkpoints are a *base* file, followed by any number of *segments*. They are read in
/// that order, as one sequence of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckpointTarget {
    /// The file that the last checkpoint went to, or the one that has been begun since.
    Head,
    /// A new base, which replaces all the files when its first checkpoint is complete.
    NewBase,
    /// A new segment, after the last complete checkpoint.
    NewSegment,
    /// The end of the base, while there are segments. The blocks count only from the next
    /// [`Self::BaseDropping`] on.
    Base,
    /// The same, after a complete checkpoint. The base then durably takes the place of this many of the
    /// oldest segments, which are not all.
    BaseDropping(usize),
}
