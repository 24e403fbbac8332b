//! Carries out what two-phase commit asks of its node: commands go into the pending entries, and
//! letters into the run for their destination.

use std::time::Duration;

use kore_commit::{
    CommandKind, Delivery, HeldReads, LETTER_PAYLOAD_MAX, Message, TimeCheck, TxnContext, TxnHost,
    Writer,
};
use kore_model::{NodeId, NotAttempted, RaftGroupId, Response};
use kore_partition::{ApplyPosition, Attempt, Priority, RaftGroupCommand, RaftGroupState};

use super::entry::PendingEntries;
use super::hot_partition::HotPartitionDetector;
use super::leader_state::BUSY;
use super::rounds::Rounds;
use super::time::LeaderTime;
use super::vote_window::VoteWindow;
use crate::Caller;
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::letter::{LetterSource, TxnMessage};

/// The client that waits for a batch. A get that needs a lock runs as a batch too, but is answered
/// with a row.
#[derive(Clone, Copy, Debug)]
pub(super) enum Requester {
    Batch(Caller),
    Get(Caller),
}

/// The part of a leader's state to which two-phase commit writes.
pub(super) struct LeaderOutput {
    pub entries: PendingEntries,
    pub time: LeaderTime,
    pub rounds: Rounds,
    pub hot_detector: HotPartitionDetector,
    pub vote_window: VoteWindow,
    /// The latest attempt for each remote home that has yet to be told of it.
    unannounced: Vec<Attempt>,
}

/// The node, for one call to a leader.
pub(super) struct LeaderHost<'a, 'b> {
    pub output: &'a mut LeaderOutput,
    pub reservation: u64,
    pub state: &'a RaftGroupState,
    pub cx: &'a mut Context<'b>,
}

impl LeaderOutput {
    pub fn new(state: &RaftGroupState) -> Self {
        Self {
            entries: PendingEntries::default(),
            time: LeaderTime::new(state),
            rounds: Rounds::default(),
            hot_detector: HotPartitionDetector::default(),
            vote_window: VoteWindow::default(),
            unannounced: Vec::new(),
        }
    }

    /// Whether there is a new command, a ReadIndex to begin or a home to tell of new attempts.
    #[inline]
    pub fn has_work(&self) -> bool {
        self.entries.has_new() || self.rounds.is_wanted() || !self.unannounced.is_empty()
    }

    pub fn propose(&mut self, command: RaftGroupCommand, cx: &Context) {
        let round = self.time.round_for_others(&mut self.rounds, cx.now.instant);
        self.entries.push(&command, round, self.rounds.confirmed(), cx.now.instant);
    }
}

impl LeaderHost<'_, '_> {
    #[inline(always)]
    pub fn context(&mut self) -> TxnContext<'_, Requester> {
        TxnContext { now: self.cx.now.instant, state: self.state, host: self }
    }

    /// Tells remote homes of the attempts that have begun since the last call.
    pub fn announce_all(&mut self) {
        while let Some(attempt) = self.output.unannounced.pop() {
            self.post(attempt.home, Delivery::Awaited, &|out| {
                Message::Begun { attempt }.write(out)
            });
        }
    }

    /// Sends the held votes whose checks have ended.
    pub fn release_votes(&mut self) {
        for (check, to, vote) in self.output.time.take_held_votes(&self.output.rounds) {
            self.send_checked(to, vote, check);
        }
    }

    #[inline(always)]
    pub fn source(&self) -> LetterSource {
        let (from, origin) = (self.state.id(), self.cx.id());
        LetterSource { from, origin, relayed: false, reservation: self.reservation }
    }

    #[cold]
    fn post_copy(&mut self, node: NodeId, to: RaftGroupId, is_unawaited: bool, letter: Writer) {
        let source = self.source();
        self.cx
            .run_for(node, is_unawaited)
            .into_iter()
            .for_each(|run| source.enclose(to, run, letter));
    }

    #[cold]
    #[inline(never)]
    fn send_rare(&mut self, to: RaftGroupId, message: Message, is_resend: bool) {
        let source = self.source();
        let (node, detour) = match message {
            Message::Inquire { .. } if is_resend && to != source.from => {
                super::routes::choose_for_inquire(to, self.cx)
            }
            _ => super::routes::choose_path(source.from, to, is_resend, self.cx),
        };
        let body = PeerMessage::Txn(TxnMessage { source, message });
        if let Some(detour) = detour {
            self.cx.send(detour, to.into(), body.clone());
        }
        if let Some(node) = node {
            self.cx.send(node, to.into(), body);
        }
    }
}

impl TxnHost<Requester> for LeaderHost<'_, '_> {
    fn log(&mut self, kind: CommandKind, mut check: TimeCheck) -> &mut Vec<u8> {
        let (LeaderOutput { entries, time, rounds, hot_detector, .. }, now) =
            (&mut *self.output, self.cx.now.instant);
        match kind {
            CommandKind::Decide(Some(partition)) => hot_detector.count(partition),
            CommandKind::Resolve { applies: Some(position), .. } => {
                check = time.round_for_resolve(position)
            }
            CommandKind::Forget | CommandKind::NextStep => {
                check = time.round_for_others(rounds, now)
            }
            _ => {}
        }
        time.note_awaited(check);
        entries.open(kind.into(), check, rounds.confirmed(), now)
    }

    fn propose(&mut self, command: RaftGroupCommand) {
        self.output.propose(command, self.cx);
    }

    fn post(&mut self, to: RaftGroupId, delivery: Delivery, letter: Writer) {
        let (source, is_resend) = (self.source(), delivery == Delivery::Resent);
        let (node, detour) = super::routes::choose_path(source.from, to, is_resend, self.cx);
        let is_unawaited = delivery == Delivery::Unawaited;
        if let Some(run) = node.and_then(|node| self.cx.run_for(node, is_unawaited)) {
            source.enclose(to, run, letter);
        }
        if let Some(detour) = detour {
            self.post_copy(detour, to, is_unawaited, letter);
        }
    }

    fn send(&mut self, to: RaftGroupId, message: Message, is_resend: bool) {
        if is_resend || message.payload_bytes().is_none_or(|it| it > LETTER_PAYLOAD_MAX) {
            return self.send_rare(to, message, is_resend);
        }
        let delivery = if message.is_unawaited() { Delivery::Unawaited } else { Delivery::Awaited };
        self.post(to, delivery, &|out| message.write(out));
    }

    fn reply(&mut self, caller: Requester, response: Response) {
        let (caller, response) = match (caller, response) {
            (Requester::Batch(caller), response) => (caller, response),
            (Requester::Get(caller), Response::Final(Ok(mut receipt))) => {
                (caller, Response::Row(receipt.reads.remove(0)))
            }
            (Requester::Get(caller), response @ Response::NotAttempted(_)) => (caller, response),
            // A get changes nothing, so its outcome is never unknown.
            (Requester::Get(caller), _) => {
                (caller, Response::NotAttempted(NotAttempted::unavailable(self.state.id())))
            }
        };
        self.cx.reply(caller, response);
    }

    fn refuse(&mut self, caller: Requester, late: RaftGroupId) {
        let (Requester::Batch(caller) | Requester::Get(caller)) = caller;
        let is_led = self.cx.state.routes.is_led(late, self.cx.now.instant);
        self.cx.refuse(caller, if is_led { BUSY } else { NotAttempted::unavailable(late) });
    }

    fn take_reads(&mut self, bytes: usize, priority: Priority, held: HeldReads) -> bool {
        self.cx.state.read_budget.take(bytes, priority, held)
    }

    fn is_checked(&mut self, position: ApplyPosition, check: TimeCheck) -> bool {
        self.output.time.is_checked(position, check, &self.output.rounds, self.cx)
    }

    fn check_time(&mut self) -> TimeCheck {
        self.output.rounds.want()
    }

    fn send_checked(&mut self, to: RaftGroupId, mut vote: Message, check: TimeCheck) {
        let LeaderOutput { time, rounds, .. } = self.output;
        if time.may_send(&mut vote, check, rounds, self.state, self.cx) {
            self.send(to, vote, false);
        } else {
            time.hold_vote(check, to, vote);
        }
    }

    fn announce(&mut self, attempt: Attempt) {
        let unannounced = &mut self.output.unannounced;
        match unannounced.iter_mut().find(|it| it.home == attempt.home) {
            Some(earlier) => *earlier = attempt,
            None => unannounced.push(attempt),
        }
    }

    fn on_begun(&mut self, attempt: Attempt) {
        self.output.time.note_begun(attempt, &mut self.output.rounds);
    }

    fn check_since_begun(&mut self, attempt: Attempt) -> TimeCheck {
        self.output.time.round_for_remote(attempt, &mut self.output.rounds)
    }

    fn disk_wait(&self) -> Duration {
        self.cx.disk_wait()
    }

    fn on_vote(&mut self, wait: Duration, in_flight: usize) {
        self.output.vote_window.on_vote(wait, in_flight, self.cx.now.instant);
    }
}
