//! What a leader asks of its node. It writes letters and commands straight into the node's buffers.

use std::time::Duration;

use kore_model::{Instant, PartitionId, RaftGroupId, Response};
use kore_partition::{ApplyPosition, Attempt, Priority, RaftGroupCommand, RaftGroupState};

use crate::{HeldReads, Message, ReadBudget};

/// The number of a round in which a quorum checks the leader's time. Rounds end in order, and the
/// default has ended already.
pub type TimeCheck = u64;

/// Appends one letter to a buffer.
pub type Writer<'a> = &'a dyn Fn(&mut Vec<u8>);

/// What the node must know of a command that it does not read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    Prepare,
    /// It has the partition that brought the batch here, if the batch has participants.
    Decide(Option<PartitionId>),
    /// No caller waits for one that `is_plain`. It has its intent's position, unless it only drops that.
    Resolve {
        applies: Option<ApplyPosition>,
        is_plain: bool,
    },
    Forget,
    /// A Resolve that publishes the next step of a transaction. It overtakes no command.
    NextStep,
}

/// The same of a letter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Awaited,
    /// No caller waits for it.
    Unawaited,
    /// An earlier letter got no answer, so the cached leader may be wrong.
    Resent,
}

/// The node, as one leader sees it. `C` identifies a caller.
pub trait TxnHost<C> {
    /// The buffer to which one command is to be appended. That enters our log once `check` has ended, either in this term or never.
    /// Commands keep their order, except that one may overtake those that wait for later checks.
    fn log(&mut self, kind: CommandKind, check: TimeCheck) -> &mut Vec<u8>;

    /// Logs a rare command, which overtakes none.
    fn propose(&mut self, command: RaftGroupCommand);

    /// Sends a small letter to the leader of a Raft group, which may be our own.
    fn post(&mut self, to: RaftGroupId, delivery: Delivery, letter: Writer);

    /// The same for any message. A large one stays in the buffers that it shares until it can be sent.
    fn send(&mut self, to: RaftGroupId, message: Message, is_resend: bool);

    fn reply(&mut self, caller: C, response: Response);

    /// Refuses the batch, because the coordinator is short of capacity and the votes of `late` are
    /// overdue. The node chooses the reason, since only it can tell whether that Raft group is down
    /// or busy.
    fn refuse(&mut self, caller: C, late: RaftGroupId);

    /// Takes from the [`ReadBudget`] that our shard's leaders share, if there is room.
    fn take_reads(&mut self, bytes: usize, priority: Priority, held: HeldReads) -> bool {
        ReadBudget::new(0, []).take(bytes, priority, held)
    }

    /// Asks for a check that begins after now.
    fn check_time(&mut self) -> TimeCheck {
        TimeCheck::default()
    }

    /// Whether the vote for the intent at `position` may be sent with no more ado, because `check` has ended.
    fn is_checked(&mut self, _position: ApplyPosition, _check: TimeCheck) -> bool {
        true
    }

    /// Sends any vote whose Prepare asked for `check`. Either the vote or its Resolve must wait for that.
    fn send_checked(&mut self, to: RaftGroupId, vote: Message, _check: TimeCheck) {
        self.send(to, vote, false);
    }

    /// At a remote coordinator: the attempt's home is to be sent [`Message::Begun`].
    fn announce(&mut self, _: Attempt) {}

    /// At its home: that has come.
    fn on_begun(&mut self, _: Attempt) {}

    /// A check that begins, or began, after the remote attempt did. It is never less than the last.
    fn check_since_begun(&mut self, _: Attempt) -> TimeCheck {
        TimeCheck::default()
    }

    /// How much of a command's time is due to the disks, and so shows no queue.
    fn disk_wait(&self) -> Duration {
        Duration::ZERO
    }

    /// A vote has come after this `wait`, with so many of our own batches in flight.
    fn on_vote(&mut self, _wait: Duration, _in_flight: usize) {}
}

/// The context of one call to a leader.
pub struct TxnContext<'a, C> {
    pub now: Instant,
    pub state: &'a RaftGroupState,
    pub host: &'a mut dyn TxnHost<C>,
}

impl<C> TxnContext<'_, C> {
    pub(crate) fn send(&mut self, to: RaftGroupId, message: Message) {
        self.host.send(to, message, false);
    }

    pub(crate) fn reply(&mut self, caller: C, response: Response) {
        self.host.reply(caller, response);
    }
}

/// A request to the host that tests use, which is a list of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TxnAction<C> {
    /// The bytes of one command.
    Propose(Vec<u8>),
    Send {
        to: RaftGroupId,
        message: Message,
    },
    Reply {
        caller: C,
        response: Response,
    },
    Refuse {
        caller: C,
        late: RaftGroupId,
    },
}

impl<C> TxnHost<C> for Vec<TxnAction<C>> {
    fn log(&mut self, _: CommandKind, _: TimeCheck) -> &mut Vec<u8> {
        self.push(TxnAction::Propose(Vec::new()));
        let Some(TxnAction::Propose(command)) = self.last_mut() else { unreachable!() };
        command
    }

    fn propose(&mut self, command: RaftGroupCommand) {
        self.push(TxnAction::Propose(written(&|out| command.append_to(out))));
    }

    fn post(&mut self, to: RaftGroupId, _: Delivery, letter: Writer) {
        self.send(to, Message::read(&written(letter)).expect("we wrote it"), false);
    }

    fn send(&mut self, to: RaftGroupId, message: Message, _: bool) {
        self.push(TxnAction::Send { to, message });
    }

    fn reply(&mut self, caller: C, response: Response) {
        self.push(TxnAction::Reply { caller, response });
    }

    fn refuse(&mut self, caller: C, late: RaftGroupId) {
        self.push(TxnAction::Refuse { caller, late });
    }
}

pub(crate) fn written(write: Writer) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(&mut bytes);
    bytes
}
