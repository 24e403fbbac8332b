//! What a partition's log holds. Each entry is one [`Stamp`] and any number of commands.

use std::sync::Arc;

use derive_more::Display;
use kore_model::{PartitionId, Receipt, Rejection, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Collection, Participant, Results, Share};

/// The leader's bounds on the true time. Lifetimes start from `latest` and end by `earliest`, so
/// doubt about the time only ever makes them longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

/// One try at committing a batch, by the leader that its home had in `term`.
#[derive(
    Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[display("{home}.{term}.{sequence}")]
pub struct Attempt {
    pub home: PartitionId,
    pub term: u64,
    pub sequence: u64,
}

/// The lesser is the older, and wins conflicts. A batch keeps it through its attempts, so each
/// becomes the oldest in the end. A wrong clock costs only fairness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
pub struct Position(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Away from home: lock a share, check it and vote.
    Prepare { attempt: Attempt, priority: Priority, share: Arc<Share> },
    /// At home: the one command that decides a batch.
    Decide(Decide),
    /// At home: the events away from home have these offsets, so the batch's keys may open.
    Complete { attempt: Attempt, placed: Results },
    /// Away from home: settle the intent made at `position`. An attempt that can never commit is
    /// aborted with none, wherever its intent was made.
    Resolve { attempt: Attempt, position: Option<Position>, decision: Decision },
    /// At home: every participant has applied these records.
    Forget(Vec<Attempt>),
    /// Delete rows and request IDs whose time has come.
    Expire,
    /// Close a table or a stream to new batches, and free it if no intent still needs it.
    Drop(Collection),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decide {
    pub attempt: Attempt,
    pub priority: Priority,
    pub share: Arc<Share>,
    /// What the votes came to.
    pub tally: Result<Results, Rejection>,
    /// Those that hold an intent for the attempt.
    pub participants: Vec<Participant>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Decision {
    /// Drop the intent, and leave no trace.
    Abort,
    /// Committed: apply the share, but keep what it put or deleted closed, and its ID too, for
    /// events on other partitions may not have their offsets yet.
    Place,
    /// Committed: apply the share and release it. The ID's partition gets the receipt to keep.
    Commit(Option<Receipt>),
    /// To the ID's partition: keep this answer, and drop the rest.
    Reject(Rejection),
}
