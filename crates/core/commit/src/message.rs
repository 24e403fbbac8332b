//! The messages between leaders, in the form that can be kept. See `letter` for their bytes.

use kore_model::{PartitionId, Term};
use kore_partition::{
    Ack, ApplyPosition, Attempt, CommitTime, DecideResult, Decision, ForgetCommand, Priority,
    RequestIdPart, SessionId, SubBatch, Vote,
};
use serde::{Deserialize, Serialize};

use crate::Watermark;

/// A message of the commit protocol, from one Raft group's leader to another's. Any may be lost,
/// delayed or duplicated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Asks a participant to lock and evaluate its sub-batch.
    Prepare { attempt: Attempt, priority: Priority, sub_batch: SubBatch },
    /// The answer to a Prepare.
    Vote { attempt: Attempt, vote: Vote, watermark: Watermark },
    /// Tells a participant the decision for its intent, and the time in home's record.
    Resolve {
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
        committed: Option<CommitTime>,
        wants_ack: bool,
    },
    /// The answer to a Resolve that wants one.
    Ack { attempt: Attempt, ack: Ack },
    /// Asks home for the decision on an old intent. If there is one yet, the answer is a Resolve.
    Inquire { attempt: Attempt, position: ApplyPosition },
    /// Asks a home for a session. `term` is the remote coordinator's term in its own Raft group.
    Open { term: Term },
    /// The answer to an Open. If there is no session, the coordinator's batches must go to their
    /// home.
    Opened { coordinator_term: Term, term: Term, session: Option<SessionId>, window: u32 },
    /// Asks home to log this command, which decides the attempt.
    Decide { attempt: Attempt, head: DecideHead, command: Vec<u8> },
    /// The result of a Decide. `window` is how many batches the coordinator may now have in flight.
    Decided { attempt: Attempt, result: DecideResult, window: u32, committed: Option<CommitTime> },
    /// The answer to a Decide from an earlier term of home. Its coordinator needs a new session.
    Reopen { attempt: Attempt },
    /// From a remote coordinator to home: every participant has applied these records.
    AllResolved(Vec<ForgetCommand>),
    /// Asks for a request ID's outcome, without logging anything. The answer is a Vote: a duplicate
    /// if there is an outcome, and otherwise a conflict.
    LookUp { attempt: Attempt, id: RequestIdPart },
    /// The answer to a Prepare that was not logged, because the participant had no room for the
    /// values that it would read.
    NoRoom { attempt: Attempt },
    /// From a remote coordinator to home: this attempt and the session's earlier ones have begun. Home's
    /// node can then have its time checked before their Decides come.
    Begun { attempt: Attempt },
}

/// What a remote coordinator sends with a Decide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DecideHead {
    /// It numbers the session's Decides.
    pub(crate) serial: u64,
    /// The coordinator has finished with every attempt whose sequence number is below this.
    pub(crate) floor: u64,
    /// The partition that brought the batch to its home.
    pub(crate) partition: PartitionId,
}

impl Message {
    /// The bytes of keys and values that it carries, or `None` if it may carry values that were read.
    #[inline]
    pub fn payload_bytes(&self) -> Option<usize> {
        match self {
            Self::Prepare { sub_batch, .. } => Some(sub_batch.len()),
            Self::Decide { command, .. } => Some(command.len()),
            Self::Vote { vote: Vote::Yes { results, .. }, .. } => {
                (results.read_bytes() == 0).then_some(0)
            }
            Self::Resolve { decision: Decision::Commit(Some(receipt)), .. }
            | Self::Decided { result: DecideResult::Final(Ok(receipt)), .. } => {
                receipt.reads.is_empty().then_some(0)
            }
            Self::Vote { vote: Vote::No { .. } | Vote::Duplicate(_), .. }
            | Self::Resolve { decision: Decision::RecordAbort(_), .. }
            | Self::Decided { .. } => None,
            _ => Some(0),
        }
    }

    /// Whether no caller waits for it.
    #[inline]
    pub fn is_unawaited(&self) -> bool {
        matches!(
            self,
            Self::Resolve { decision: Decision::Commit(None), .. }
                | Self::Ack { ack: Ack::Resolved, .. }
                | Self::AllResolved(_)
        )
    }
}
