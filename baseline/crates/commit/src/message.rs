//! What leaders say to each other, and what they ask of their node.

use std::sync::Arc;
use std::time::Duration;

use kore_model::{Instant, PartitionId, Response};
use kore_partition::{Ack, Attempt, Command, Decision, Partition, Position, Priority, Share, Vote};
use serde::{Deserialize, Serialize};

/// Any of these may be lost, late or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Prepare {
        attempt: Attempt,
        priority: Priority,
        share: Arc<Share>,
    },
    Vote {
        attempt: Attempt,
        vote: Vote,
    },
    Resolve {
        attempt: Attempt,
        position: Option<Position>,
        decision: Decision,
    },
    Ack {
        attempt: Attempt,
        ack: Ack,
    },
    /// Asks home what became of an old intent. The answer, if there is one yet, is a Resolve.
    Inquire {
        attempt: Attempt,
        position: Position,
    },
}

/// `C` is the node's name for a caller.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action<C> {
    /// Append this to our own log, in order, in this term or never.
    Propose(Command),
    /// To the leader of a partition, which may be our own. `again` hints that an earlier one went
    /// unanswered, so the route may be wrong.
    Send {
        to: PartitionId,
        message: Message,
        again: bool,
    },
    Reply {
        caller: C,
        response: Response,
    },
}

/// What a leader may look at, and where it puts what it wants done.
pub struct Context<'a, C> {
    pub now: Instant,
    pub partition: &'a Partition,
    pub actions: &'a mut Vec<Action<C>>,
}

impl<C> Context<'_, C> {
    pub(crate) fn propose(&mut self, command: Command) {
        self.actions.push(Action::Propose(command));
    }

    pub(crate) fn send(&mut self, to: PartitionId, message: Message) {
        self.actions.push(Action::Send { to, message, again: false });
    }

    pub(crate) fn reply(&mut self, caller: C, response: Response) {
        self.actions.push(Action::Reply { caller, response });
    }
}

/// When to say something again. The gaps double, so that a slow cluster is not made slower.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reminder {
    at: Instant,
    gap: Duration,
}

impl Reminder {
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
