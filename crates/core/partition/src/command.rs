//! What a partition's log holds. Each entry is one [`TimeBounds`] and any number of commands.

use std::fmt;

use derive_more::Display;
use kore_model::{PartitionId, Receipt, AbortReason, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Collection, Participants, PartResults, SubBatch};

/// The leader's bounds on the true time. Lifetimes start from `latest` and end by `earliest`, so
/// doubt about the time only ever makes them longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TimeBounds {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

/// One try at committing a batch. Only the leader that its home had in `term` can decide it.
#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[display("{home}.{term}.{session}{sequence}")]
pub struct Attempt {
    pub home: PartitionId,
    pub term: u64,
    pub session: SessionId,
    /// Counted by its coordinator.
    pub sequence: u64,
}

/// Names a coordinator within one term of a home: either home's own leader, or one leader of
/// another partition. That partition is in the low half, and the high half counts its sessions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(u32);

impl Attempt {
    /// Whether it is coordinated by the leader of some other partition than its home.
    pub fn is_remote(self) -> bool {
        self.session != SessionId::HOME
    }

    pub fn coordinator(self) -> PartitionId {
        if self.is_remote() { PartitionId(self.session.0 % SessionId::STEP) } else { self.home }
    }
}

impl SessionId {
    pub const HOME: Self = Self(0);
    const STEP: u32 = 1 << 16;

    pub fn first(coordinator: PartitionId) -> Self {
        Self(Self::STEP + coordinator.0 % Self::STEP)
    }

    /// For the same partition's next leader. `None` after 65,535 of them.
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

/// The lesser is the older, and wins conflicts. A batch keeps it through its attempts, so each
/// becomes the oldest in the end. A wrong clock costs only fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Priority {
    pub arrived: Timestamp,
    pub first: Attempt,
}

/// A place in a partition's log, finer than an entry. It tells an intent from one that a repeated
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

/// `S` is a share, or its bytes where they lie in an entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartitionCommand<S = SubBatch> {
    /// Away from home: lock a share, check it and vote.
    Prepare { attempt: Attempt, priority: Priority, sub_batch: S },
    /// At home: the one command that decides a batch.
    Decide(Decide<S>),
    /// At home: the events away from home have these offsets, so the batch's keys may open.
    Complete { attempt: Attempt, offsets: PartResults },
    /// Away from home: settle the intent made at `position`. An attempt that can never commit is
    /// aborted with none, wherever its intent was made.
    Resolve { attempt: Attempt, position: Option<ApplyPosition>, decision: Decision },
    /// At home: every participant has applied these records.
    Forget(Vec<Attempt>),
    /// Delete rows and request IDs whose time has come.
    Expire,
    /// Close a table or a stream to new batches, and free it if no intent still needs it.
    Drop(Collection),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decide<S = SubBatch> {
    pub attempt: Attempt,
    pub priority: Priority,
    pub sub_batch: S,
    /// What the votes came to.
    pub votes: Result<PartResults, AbortReason>,
    /// Those that hold an intent for the attempt.
    pub participants: Participants,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// Drop the intent, and leave no trace.
    Abort,
    /// Committed: apply the share, but keep what it put or deleted closed, and its ID too, for
    /// events on other partitions may not have their offsets yet.
    AssignOffsets,
    /// Committed: apply the share and release it. The ID's partition gets the receipt to keep.
    Commit(Option<Receipt>),
    /// To the ID's partition: keep this answer, and drop the rest.
    RecordAbort(AbortReason),
}
