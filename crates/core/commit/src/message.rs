//! The messages between leaders, and the actions that a leader asks of its node.

use std::time::Duration;

use kore_model::{Instant, RaftGroupId, Response, Term};
use kore_partition::{
    Ack, ApplyPosition, Attempt, CommitTime, Decide, DecideResult, Decision, Priority,
    RaftGroupCommand, RaftGroupState, RequestIdPart, SessionId, SubBatch, Vote,
};
use serde::{Deserialize, Serialize};

/// A message of the commit protocol, from one Raft group's leader to another's. Any may be lost,
/// delayed or duplicated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Asks a participant to lock and evaluate its sub-batch.
    Prepare { attempt: Attempt, priority: Priority, sub_batch: SubBatch },
    /// The answer to a Prepare.
    Vote { attempt: Attempt, vote: Vote },
    /// Tells a participant the decision for its intent, and the time in home's record.
    Resolve {
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
        committed: Option<CommitTime>,
    },
    /// The answer to a Resolve.
    Ack { attempt: Attempt, ack: Ack },
    /// Asks home for the decision on an old intent. If there is one yet, the answer is a Resolve.
    Inquire { attempt: Attempt, position: ApplyPosition },
    /// Asks a home for a session. `term` is the remote coordinator's term in its own Raft group.
    Open { term: Term },
    /// The answer to an Open. If there is no session, the coordinator's batches must go to their
    /// home.
    Opened { coordinator_term: Term, term: Term, session: Option<SessionId>, window: u32 },
    /// Asks home to propose this Decide. `serial` numbers the session's Decides. The coordinator
    /// has finished with every attempt whose sequence number is below `floor`.
    Decide { decide: Box<Decide>, serial: u64, floor: u64 },
    /// The result of a Decide. `window` is how many batches the coordinator may now have in flight.
    Decided { attempt: Attempt, result: DecideResult, window: u32, committed: Option<CommitTime> },
    /// The answer to a Decide from an earlier term of home. Its coordinator needs a new session.
    Reopen { attempt: Attempt },
    /// From a remote coordinator to home: every participant has applied these records.
    AllResolved(Vec<Attempt>),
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

kore_partition::codec_enums! {
    enum Message {
        0 => Prepare { attempt, priority, sub_batch },
        1 => Vote { attempt, vote },
        2 => Resolve { attempt, position, decision, committed },
        3 => Ack { attempt, ack },
        7 => Decide { decide, serial, floor },
        8 => Decided { attempt, result, window, committed },
        13 => Begun { attempt },
    }
}

impl Message {
    /// The bytes of keys and values that it carries, or `None` if it may carry values that were read.
    #[inline]
    pub fn payload_bytes(&self) -> Option<usize> {
        match self {
            Self::Prepare { sub_batch, .. } => Some(sub_batch.len()),
            Self::Decide { decide, .. } => decide.votes.is_ok().then(|| decide.sub_batch.len()),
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
}

/// Something that a leader asks its node to do. `C` identifies a caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TxnAction<C> {
    /// Append this to our own log, either in this term or never. One attempt's commands must keep their
    /// order, and so must the Decides of remote coordinators, and those that have no participants.
    Propose(RaftGroupCommand),
    /// Send this to the leader of a Raft group, which may be our own. `is_resend` means that an
    /// earlier message got no answer, so the cached leader may be wrong.
    Send {
        to: RaftGroupId,
        message: Message,
        is_resend: bool,
    },
    Reply {
        caller: C,
        response: Response,
    },
    /// Refuse the batch, because the coordinator is short of capacity and the votes of `late` are
    /// overdue. The node chooses the reason, since only it can tell whether that Raft group is down
    /// or busy.
    Refuse {
        caller: C,
        late: RaftGroupId,
    },
}

/// The context of one call to a leader: what it may read, and where it puts its actions.
pub struct TxnContext<'a, C> {
    pub now: Instant,
    pub state: &'a RaftGroupState,
    pub actions: &'a mut Vec<TxnAction<C>>,
}

impl<C> TxnContext<'_, C> {
    pub(crate) fn propose(&mut self, command: RaftGroupCommand) {
        self.actions.push(TxnAction::Propose(command));
    }

    pub(crate) fn send(&mut self, to: RaftGroupId, message: Message) {
        self.actions.push(TxnAction::Send { to, message, is_resend: false });
    }

    pub(crate) fn reply(&mut self, caller: C, response: Response) {
        self.actions.push(TxnAction::Reply { caller, response });
    }
}

/// When to resend a message. The interval doubles, so that resends do not make a slow cluster
/// slower.
#[derive(Clone, Copy, Debug, Hash)]
pub(crate) struct ResendTimer {
    at: Instant,
    gap: Duration,
}

impl ResendTimer {
    const GAP_MIN: Duration = Duration::from_millis(100);
    const GAP_MAX: Duration = Duration::from_millis(400);

    pub fn new(now: Instant) -> Self {
        Self { at: now + Self::GAP_MIN, gap: Self::GAP_MIN }
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now >= self.at
    }

    /// Whether it is time to resend. If so, the timer is set for the next resend.
    pub fn is_due(&mut self, now: Instant) -> bool {
        let due = self.has_expired(now);
        if due {
            *self = Self { at: now + self.gap, gap: (self.gap * 2).min(Self::GAP_MAX) };
        }
        due
    }
}
