//! What leaders say to each other, and what they ask of their node.

use std::time::Duration;

use kore_model::{Instant, PartitionId, Response};
use kore_partition::{
    Ack, Attempt, PartitionCommand, Decide, Decision, Partition, ApplyPosition, Priority,
    DecideResult, SessionId, SubBatch, Vote,
};
use serde::{Deserialize, Serialize};

/// Any of these may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Prepare {
        attempt: Attempt,
        priority: Priority,
        sub_batch: SubBatch,
    },
    Vote {
        attempt: Attempt,
        vote: Vote,
    },
    Resolve {
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
    },
    Ack {
        attempt: Attempt,
        ack: Ack,
    },
    /// Asks home what became of an old intent. The answer, if there is one yet, is a Resolve.
    Inquire {
        attempt: Attempt,
        position: ApplyPosition,
    },
    /// From a remote coordinator, which leads its own partition in `term`, to a home.
    Open {
        term: u64,
    },
    /// The answer. With no session, the coordinator's batches must be sent to their home.
    Opened {
        coordinator_term: u64,
        term: u64,
        session: Option<SessionId>,
        window: u32,
    },
    /// Asks home to log this. `serial` counts the session's Decides, and the coordinator has finished
    /// with every attempt before `floor`.
    Decide {
        decide: Box<Decide>,
        serial: u64,
        floor: u64,
    },
    /// What came of that, and how many batches the coordinator may now run at once.
    Decided {
        attempt: Attempt,
        result: DecideResult,
        window: u32,
    },
    /// Instead of that: the attempt is of an earlier term, so its coordinator needs a new session.
    Reopen {
        attempt: Attempt,
    },
    /// From a remote coordinator: every participant has applied these records.
    AllResolved(Vec<Attempt>),
}

/// `C` is the node's name for a caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TxnAction<C> {
    /// Append this to our own log, in order, in this term or never.
    Propose(PartitionCommand),
    /// To the leader of a partition, which may be our own. `is_resend` hints that an earlier one went
    /// unanswered, so the route may be wrong.
    Send {
        to: PartitionId,
        message: Message,
        is_resend: bool,
    },
    Reply {
        caller: C,
        response: Response,
    },
    /// Refuse the batch: home is short of room, and the votes of `late` are overdue. Only the node
    /// can tell whether that partition is down or merely busy.
    Refuse {
        caller: C,
        late: PartitionId,
    },
}

/// What a leader may look at, and where it puts what it wants done.
pub struct TxnContext<'a, C> {
    pub now: Instant,
    pub partition: &'a Partition,
    pub actions: &'a mut Vec<TxnAction<C>>,
}

impl<C> TxnContext<'_, C> {
    pub(crate) fn propose(&mut self, command: PartitionCommand) {
        self.actions.push(TxnAction::Propose(command));
    }

    pub(crate) fn send(&mut self, to: PartitionId, message: Message) {
        self.actions.push(TxnAction::Send { to, message, is_resend: false });
    }

    pub(crate) fn reply(&mut self, caller: C, response: Response) {
        self.actions.push(TxnAction::Reply { caller, response });
    }
}

/// When to say something again. The gaps double, so that a slow cluster is not made slower.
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

    /// If so, it is set for the next time.
    pub fn is_due(&mut self, now: Instant) -> bool {
        let due = now >= self.at;
        if due {
            *self = Self { at: now + self.gap, gap: (self.gap * 2).min(Self::GAP_MAX) };
        }
        due
    }
}
