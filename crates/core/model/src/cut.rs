//! The steps by which a backup takes a *cut*, and reads each Raft group's state as of that cut.
//!
//! A cut is one position in each Raft group's log. It is taken in two rounds. The first asks every
//! leader where its log ends. The second, which begins only when all have answered, has each leader
//! append a Cut command, and a leader refuses if its log no longer ends there. So at some instant
//! between the rounds, every log held exactly the entries before its Cut. See `docs/backup.md`.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{EndOffsets, Invalid, LogIndex, NotAttempted, Term};

/// Identifies one try at taking a cut. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CutId(pub u64);

/// Identifies an unbroken chain of restore points. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SeriesId(pub u64);

/// A continuous backup's cut. Replicas keep no state for it, but the entries that follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestorePoint {
    pub series: SeriesId,
    pub id: CutId,
    /// The point up to which the backup has stored the log. The first of a series names itself.
    pub stored: CutId,
    pub fence: Option<FenceChange>,
}

/// Identifies one request to promote a standby. A location's first is drawn at random, and the rest count on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PromotionId(pub u64);

impl PromotionId {
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    /// Whether `other` is this request, or an earlier one of the same location.
    pub fn supersedes(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0) < 1 << 20
    }
}

/// Stops a cluster's commits for a promotion, or ends that for it and for those that it supersedes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FenceChange {
    Raise(PromotionId),
    Lift(PromotionId),
}

impl FenceChange {
    /// What a request that meets a fence is told.
    pub fn refusal() -> NotAttempted {
        let why = "this cluster serves nothing more, because its standby is taking over: use that";
        Invalid::Malformed(why.into()).into()
    }

    /// `fenced_for` has the promotions whose fences are up.
    pub fn apply_to(self, fenced_for: &mut Vec<PromotionId>) {
        let (Self::Raise(id) | Self::Lift(id)) = self;
        fenced_for.retain(|&earlier| !id.supersedes(earlier));
        fenced_for.extend((self == Self::Raise(id)).then_some(id));
    }

    pub fn is_applied_to(self, fenced_for: &[PromotionId]) -> bool {
        match self {
            Self::Raise(id) => fenced_for.contains(&id),
            Self::Lift(id) => !fenced_for.iter().any(|&it| id.supersedes(it)),
        }
    }
}

/// The last entry of a leader's log, committed or not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: Term,
    pub index: LogIndex,
}

/// A backup's request to one replica of a Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutRequest {
    /// Write a checkpoint that reaches this index, or else the last one applied, so that little is
    /// left to copy from memory at the cut.
    Checkpoint(Option<LogIndex>),
    /// The first round: say where the log ends, and propose nothing for this long.
    Pause(Duration),
    /// The second round: append the Cut if the log still ends at `after`, and end the pause.
    Cut { id: CutId, after: LogEnd },
    /// End the pause without a Cut.
    Resume,
    /// Describe the state at the cut, and keep it for a while longer.
    Describe { id: CutId, after: LogEnd },
    /// Read the blocks that follow the checkpoint file's, from number `first` on.
    ReadDelta { id: CutId, incarnation: u64, first: u32 },
    /// Stop keeping the state at the cut.
    Release(CutId),
    /// Like [`Self::Cut`], for a continuous backup.
    Mark { point: RestorePoint, after: LogEnd },
    /// Read the blocks of the entries between two restore points, from number `first` on.
    ReadLog { from: CutId, to: CutId, first: u32 },
    /// Change this group's fence, with no cut. It is done once the replica has applied that.
    Fence(FenceChange),
}

impl CutRequest {
    pub fn changes_fence(&self) -> bool {
        match self {
            Self::Fence(_) => true,
            Self::Mark { point, .. } => point.fence.is_some(),
            Self::Checkpoint(_)
            | Self::Pause(_)
            | Self::Cut { .. }
            | Self::Resume
            | Self::Describe { .. }
            | Self::ReadDelta { .. }
            | Self::Release(_)
            | Self::ReadLog { .. } => false,
        }
    }
}

/// A replica's answer to a [`CutRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutResponse {
    Done,
    /// The checkpoint has yet to reach this index.
    Checkpointing(LogIndex),
    Paused(LogEnd),
    /// The replica does not lead, its log has grown, or it will never have the state at that cut.
    Refused,
    /// The replica has yet to apply its log as far as the cut.
    Behind,
    State(CutState),
    /// Some blocks, or none if `first` is past the last.
    Delta(Vec<Bytes>),
    /// Some blocks of entries, and whether none follows them.
    Log {
        blocks: Vec<Bytes>,
        is_last: bool,
    },
    /// The replica has not kept the entries after that restore point.
    Gone,
}

/// Where one replica keeps the state at a cut: in the start of its checkpoint file, and in a
/// *delta* of further blocks in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutState {
    /// The replica's process. Another may have another file.
    pub incarnation: u64,
    /// The size of the blocks that count, from the start of the file.
    pub file_bytes: u64,
    pub delta_bytes: u64,
    pub next_offsets: EndOffsets,
    /// The term at which the log entered the cut's epoch, or 0 for epoch 0.
    pub first_term: Term,
}
