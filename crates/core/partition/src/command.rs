//! The commands in a Raft group's log, and the identifiers that they carry.
//!
//! Each entry holds one [`crate::TimeBounds`] and any number of commands.

use std::fmt;

use derive_more::Display;
use kore_model::{AbortReason, CutId, RaftGroupId, Reservations, Term, TierCommand, Timestamp};
use kore_time::legacy::Retime;
use kore_time::{Confirm, Leap};
use serde::{Deserialize, Serialize};

use crate::{
    Collection, CommitTime, Decide, PackedReceipt, PartResults, SnapshotCommand, SubBatch,
};

/// Identifies one try at committing a batch. Only the leader that `home` had in `term` can decide
/// it.
#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[display("{home}.{term}.{session}{sequence}")]
pub struct Attempt {
    pub home: RaftGroupId,
    pub term: Term,
    pub session: SessionId,
    /// The coordinator numbers its attempts from 1.
    pub sequence: u64,
}

/// Identifies a coordinator within one term of a home. It is either home's own leader, or one
/// leader of another Raft group (a remote coordinator). The low 16 bits are that group, and the
/// high 16 count its sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub(crate) u32);

impl Attempt {
    /// Whether its coordinator is the leader of a Raft group other than its home.
    pub fn is_remote(self) -> bool {
        self.session != SessionId::HOME
    }

    /// The Raft group whose leader coordinates the attempt.
    pub fn coordinator(self) -> RaftGroupId {
        if self.is_remote() { RaftGroupId(self.session.0 % SessionId::STEP) } else { self.home }
    }
}

impl SessionId {
    /// The session of home's own leader.
    pub const HOME: Self = Self(0);
    const STEP: u32 = 1 << 16;

    /// The first session that a home gives to a leader of `coordinator`.
    pub fn first(coordinator: RaftGroupId) -> Self {
        Self(Self::STEP + coordinator.0 % Self::STEP)
    }

    /// The session for that Raft group's next leader, or `None` after 65,535 sessions.
    pub fn next(self) -> Option<Self> {
        self.0.checked_add(Self::STEP).map(Self)
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.0 / Self::STEP, self.0 % Self::STEP) {
            (0, _) => Ok(()),
            (count, coordinator) => write!(f, "p{coordinator}#{count}."),
        }
    }
}

/// A batch's age, for wait-die. The lesser priority is the older, and wins conflicts. A batch keeps
/// its priority across attempts, so it becomes the oldest in the end. A wrong clock affects only
/// fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Priority {
    pub arrived: Timestamp,
    /// The batch's first attempt, which breaks ties.
    pub first: Attempt,
}

/// A value of the counter that numbers a Raft group's intents and row versions as they are applied.
/// It is finer than a log index. It distinguishes an intent from a second one that a duplicated
/// Prepare of the same attempt makes later.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
)]
pub struct ApplyPosition(pub u64);

/// One command in a Raft group's log, in its owned form. A Prepare, a Decide, a Resolve or a Forget is
/// logged as a [`crate::BatchCommand`]. Their variants here are the layouts of earlier releases: no node makes one,
/// and only `legacy_command` looks into one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RaftGroupCommand {
    /// At a participant: lock the sub-batch, evaluate it and vote.
    Prepare { attempt: Attempt, priority: Priority, sub_batch: SubBatch },
    /// At home: decide the batch. This is its commit point.
    Decide(Decide),
    /// At home: record the offsets of the batch's events on other Raft groups. After this, the
    /// batch's locks may be released.
    Complete { attempt: Attempt, offsets: PartResults },
    /// At a participant: apply home's decision to the intent made at `position`. With no position,
    /// it aborts any intent of an attempt that can never commit.
    Resolve { attempt: Attempt, position: Option<ApplyPosition>, decision: Decision },
    /// At home: delete these transaction records, which every participant has applied.
    Forget(Vec<Attempt>),
    /// What leaders logged before [`Self::Sweep`]. It passes over every row that is locked.
    Expire,
    /// Refuse new batches on a table or stream, and free it unless an intent still needs it.
    Drop(Collection),
    /// Change nothing, and mark the state that a backup will copy. It has an entry to itself.
    Cut(CutId),
    /// What leaders logged before [`Self::SweepWithin`]. It has the widest limits.
    Sweep,
    /// What leaders logged before [`Self::Leap`].
    Retime(Box<Retime>),
    /// Take the map's reservations, and drop what was numbered after any that they lack.
    SetReservations(Reservations),
    /// Change no row, and tell every replica what to do about table snapshots.
    Snapshot(Box<SnapshotCommand>),
    /// Follow a leap of cluster time, or a change in what is known of it. It has an entry to itself.
    Leap(Box<Leap>),
    /// A majority of the nodes has agreed with the times at which some lifetimes began.
    Confirm(Confirm),
    /// A Prepare whose entry's time no quorum has checked. It is a conflict if its vote would depend on that time.
    UncheckedPrepare { attempt: Attempt, priority: Priority, sub_batch: SubBatch },
    /// List an object of the tier, or unlist those that have expired.
    Tier(Box<TierCommand>),
    /// Mark a cut of a continuous backup, which may fence the group. It has an entry to itself.
    RestorePoint(kore_model::RestorePoint),
    /// Change the fence of this group alone.
    Fence(kore_model::FenceChange),
    /// Either kind of Prepare, if it puts a row with a TTL. The row's lifetime begins with the vote.
    TtlPrepare { attempt: Attempt, priority: Priority, sub_batch: SubBatch, is_checked: bool },
    /// The Resolve of such an intent, with the time from which its TTLs count.
    TtlResolve {
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
        committed: CommitTime,
    },
    /// Delete the rows and request IDs that have expired, as far as the leader's limits allow.
    SweepWithin(crate::SweepLimits),
}

/// What home tells a participant to do with its intent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// The attempt is aborted: drop the intent, and leave no trace. The batch may be tried again.
    Abort,
    /// The batch has committed: apply the sub-batch, and report its events' offsets. Keep the locks
    /// on the request ID and on its keys, because its events on other
    /// Raft groups may have no offsets yet.
    AssignOffsets,
    /// The batch has committed: apply the sub-batch and release its locks. The Raft group of the
    /// request ID also gets the receipt to store.
    Commit(Option<PackedReceipt>),
    /// The batch's final outcome is an abort: store the reason under the request ID, and drop the
    /// intent. Only the Raft group of the request ID is sent this.
    RecordAbort(AbortReason),
}

impl Decision {
    /// Whether the batch has committed.
    pub fn is_commit(&self) -> bool {
        matches!(self, Self::Commit(_) | Self::AssignOffsets)
    }
}
