//! One batch at its coordinator, through as many attempts as it takes.
//!
//! The coordinator may abort an attempt at any time until it has proposed or sent the Decide.
//! Nothing of an aborted attempt is ever visible.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use kore_model::{
    AbortReason, Instant, Invalid, NotAttempted, RaftGroupId, Response, UnknownOutcome,
};
use kore_partition::{
    ApplyPosition, Attempt, DecideCommand, DecideResult, Decision, Duplicate, IdLifetime,
    PartResults, Participant, Participants, PlainWrites, Priority, SubBatch, SubBatchRef, Vote,
    Voter, rare,
};
use smallvec::SmallVec;

use crate::congestion::LATE_AFTER;
use crate::coordinator::{BUSY, INTERRUPTED};
use crate::letter::write_prepare;
use crate::plan::SubBatchMeta;
use crate::resends::ResendTimer;
use crate::{
    BatchPlan, CommandKind, DecideHead, Delivery, LETTER_PAYLOAD_MAX, Message, TimeCheck,
    TxnContext,
};

/// How long an attempt may hold locks on some Raft groups while it waits for another. It doubles
/// with each timeout, so that a slow cluster still commits.
const VOTE_TIMEOUT: Duration = Duration::from_millis(500);
/// The number of retries without backoff. Most conflicts are with a batch that is about to finish.
const EAGER_RETRIES: u32 = 2;
/// After this many conflicts, a remote coordinator redirects the batch to its home, because only
/// there can its Decide queue for locks.
const REMOTE_CONFLICTS_MAX: u32 = 5;
/// After this long of conflicts, a batch's adds lock exclusively. Otherwise there might always be
/// pending adds on which its bounds depend, or whose bounds depend on it.
const SHARED_ADDS_TIMEOUT: Duration = Duration::from_millis(500);
/// But they do so in only one of this many attempts. Most conflicts are then with another batch's
/// exclusive lock. If each loser went on locking exclusively, a counter's adds would take turns for
/// good.
const EXCLUSIVE_ADDS_PERIOD: u32 = 8;
/// How long a remote coordinator waits for the result of a Decide. Either message may be lost.
const DECIDE_TIMEOUT: Duration = Duration::from_secs(1);
const BACKOFF_MAX: Duration = Duration::from_millis(40);
const DOUBT_BACKOFF: Duration = Duration::from_millis(100);

/// A batch that its coordinator has started, and not yet answered.
#[derive(Clone, Debug, Hash)]
pub(crate) struct InflightBatch<C> {
    pub plan: Box<BatchPlan>,
    /// The callers that wait for it, with their deadlines. A retry of a batch in flight joins it
    /// here.
    pub callers: SmallVec<[(C, Instant); 1]>,
    pub attempt: Attempt,
    /// The size of the values that this attempt's votes have read.
    pub read_bytes: usize,
    pub priority: Priority,
    stage: Stage,
    /// The check of our time that began with this attempt, and for which its Decide waits.
    check: TimeCheck,
    /// This attempt's votes, in the order of `plan.away`.
    answers: SmallVec<[Answer; 2]>,
    /// What those votes have said beyond their answers.
    tally: Option<Box<Tally>>,
    /// An earlier attempt may have committed, so the caller must not be told "not attempted".
    pub is_in_doubt: bool,
    /// Whether it counts against the window of a session with a remote home.
    pub is_in_window: bool,
    conflicts: u32,
    first_conflict: Option<Instant>,
    /// The conflicts since [`SHARED_ADDS_TIMEOUT`] passed.
    late_conflicts: u32,
    shares_adds: bool,
    timeouts: u32,
    /// A participant that did not vote in time. The next attempt prepares it first, and alone, so
    /// that an outage there locks nothing elsewhere.
    suspect: Option<RaftGroupId>,
    /// A Raft group that could not say whether something of the batch has expired.
    doubtful: Option<RaftGroupId>,
}

/// What one participant has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Answer {
    Awaited,
    /// It had no room for its reads.
    NoRoom,
    Yes(ApplyPosition, PlainWrites),
    /// It has an intent only if it has the request ID.
    No(Option<ApplyPosition>),
}

#[derive(Clone, Debug, Default, Hash)]
struct Tally {
    /// The results that are not plain.
    results: PartResults,
    /// The first of `plan.away` that voted against, and why. The attempt can then only abort.
    against: Option<(usize, AbortReason)>,
}

/// How far the current attempt has got.
#[derive(Clone, Debug, Hash)]
enum Stage {
    /// There is no current attempt.
    Backoff { until: Instant },
    /// The Prepares have been sent.
    Voting { resend_timer: ResendTimer, since: Instant },
    /// The Decide has been proposed to our own log.
    Deciding,
    /// The Decide has been sent to home.
    Sent { until: Instant },
    /// The Decide was applied, but only queued for home's locks.
    Queued { until: Instant },
    /// The batch has committed, and waits for the offsets of its events on other Raft groups.
    AwaitingOffsets,
}

/// What the coordinator must do next with a batch.
#[must_use]
pub(crate) enum NextStep {
    Continue,
    /// Its attempt has been aborted. Begin another now.
    Retry,
    /// It has met repeated conflicts, and will ask for another attempt after its backoff.
    BackOff,
    /// Send its Decide to home, through the session.
    Send,
    /// It is finished. Send this to all its callers.
    Answer(Response),
}

impl<C> InflightBatch<C> {
    #[inline(always)]
    pub fn new(plan: Box<BatchPlan>, priority: Priority, caller: C, deadline: Instant) -> Self {
        Self {
            plan,
            callers: SmallVec::from_buf([(caller, deadline)]),
            attempt: priority.first,
            read_bytes: 0,
            priority,
            stage: Stage::Backoff { until: Instant::default() },
            check: TimeCheck::default(),
            answers: SmallVec::new(),
            tally: None,
            is_in_doubt: false,
            is_in_window: priority.first.is_remote(),
            conflicts: 0,
            first_conflict: None,
            late_conflicts: 0,
            shares_adds: true,
            timeouts: 0,
            suspect: None,
            doubtful: None,
        }
    }

    /// Whether its Decide has committed, or may.
    pub fn is_irrevocable(&self) -> bool {
        matches!(self.stage, Stage::Deciding | Stage::Sent { .. } | Stage::AwaitingOffsets)
    }

    /// Whether it has conflicted with another batch's lock, and can still be aborted.
    pub fn waits_for_lock(&self) -> bool {
        matches!(self.stage, Stage::Queued { .. }) || (self.conflicts > 0 && !self.is_irrevocable())
    }

    /// Whether it waits for a lock or an overdue vote, and can still be aborted.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.overdue(now).is_some() || self.waits_for_lock()
    }

    /// Stops counting the batch against its session's window if a vote is overdue, and returns
    /// whether it just did. Otherwise one Raft group's outage would stop all the session's batches.
    pub fn leave_window(&mut self, now: Instant) -> bool {
        self.is_in_window && self.overdue(now).is_some() && take(&mut self.is_in_window)
    }

    /// How long this attempt has waited for votes, if it still does.
    pub fn vote_wait(&self, now: Instant) -> Option<Duration> {
        let Stage::Voting { since, .. } = self.stage else { return None };
        Some(now - since)
    }

    /// Whether it waits for home's answer to its Decide.
    pub fn is_sent(&self) -> bool {
        matches!(self.stage, Stage::Sent { .. })
    }

    /// Whether that answer is so late that home seems overloaded.
    pub fn is_answer_late(&self, now: Instant, disk_wait: Duration) -> bool {
        let late_after = LATE_AFTER + disk_wait;
        matches!(self.stage, Stage::Sent { until } if now + DECIDE_TIMEOUT >= until + late_after)
    }

    pub fn is_awaiting_offsets(&self) -> bool {
        matches!(self.stage, Stage::AwaitingOffsets)
    }

    pub fn is_backing_off(&self) -> bool {
        matches!(self.stage, Stage::Backoff { .. })
    }

    /// Whether its new attempt could only lose a conflict for one of home's locks.
    pub fn would_die_at_home(&self, cx: &TxnContext<C>) -> bool {
        let would_die =
            |own: &SubBatchRef| cx.state.would_die(self.attempt, self.priority, own, |_| true);
        !self.attempt.is_remote() && would_die(&self.sub_batch(&self.plan.own).open())
    }

    /// Backs off in place of its new attempt, and so sends and logs nothing.
    pub fn skip(&mut self, now: Instant) -> NextStep {
        rare!("a doomed attempt was skipped");
        self.count_conflict(now);
        self.back_off(now)
    }

    /// Begins its new attempt. A batch on one Raft group needs no votes, so its Decide is proposed at
    /// once.
    #[inline]
    pub fn begin(&mut self, cx: &mut TxnContext<C>) {
        if self.plan.away.is_empty() {
            return self.propose(cx);
        }
        if self.attempt.is_remote() {
            cx.host.announce(self.attempt);
        } else {
            self.check = cx.host.check_time();
        }
        self.tally = None;
        self.answers.clear();
        self.plan.away.iter().for_each(|_| self.answers.push(Answer::Awaited));
        self.stage = Stage::Voting { resend_timer: ResendTimer::new(cx.now), since: cx.now };
        self.send_prepares(false, cx);
    }

    /// Counts a vote. The values that it read are held here and go into the Decide, so they must
    /// fit in `room` bytes.
    #[inline(always)]
    pub fn on_vote(
        &mut self,
        from: RaftGroupId,
        vote: Vote,
        room: usize,
        cx: &mut TxnContext<C>,
    ) -> NextStep {
        let Some(index) = self.awaited_vote(from) else { return NextStep::Continue };
        self.answers[index] = match vote {
            Vote::Yes { position, results } => match results.as_plain(position) {
                Some(writes) => Answer::Yes(position, writes),
                None if self.read_bytes + results.read_bytes() > self.plan.read_bytes_max => {
                    let position = self.plan.away[index].has_id.then_some(position);
                    self.count_against(index, position, AbortReason::ReadsTooLarge)
                }
                None if results.read_bytes() > room => {
                    self.abort_attempt(cx);
                    return NextStep::Answer(BUSY);
                }
                None => {
                    self.read_bytes += results.read_bytes();
                    self.tally.get_or_insert_default().results.merge(&results);
                    Answer::Yes(position, PlainWrites::default())
                }
            },
            Vote::No { position, reason } => self.count_against(index, position, reason),
            Vote::Conflict => match &self.plan.refusal {
                Some(refusal) => {
                    return NextStep::Answer(Response::NotAttempted((**refusal).clone()));
                }
                None => return self.on_conflict(cx),
            },
            Vote::InDoubt => return self.on_doubt(from, cx),
            Vote::Duplicate(duplicate) => return self.on_duplicate(duplicate, cx),
        };
        self.count_votes(cx)
    }

    #[cold]
    fn count_against(
        &mut self,
        index: usize,
        position: Option<ApplyPosition>,
        reason: AbortReason,
    ) -> Answer {
        let against = &mut self.tally.get_or_insert_default().against;
        if against.as_ref().is_none_or(|&(first, _)| index < first) {
            *against = Some((index, reason));
        }
        Answer::No(position)
    }

    /// Handles a participant that had no room for what it would read. That ends the attempt only
    /// once the others have voted, since one of them may abort the batch.
    pub fn on_no_room(&mut self, from: RaftGroupId, cx: &mut TxnContext<C>) -> NextStep {
        let Some(index) = self.awaited_vote(from) else { return NextStep::Continue };
        self.answers[index] = Answer::NoRoom;
        self.count_votes(cx)
    }

    /// The participant's place in `answers`, if its vote is still wanted.
    #[inline]
    fn awaited_vote(&self, from: RaftGroupId) -> Option<usize> {
        let Stage::Voting { .. } = self.stage else { return None };
        let index = self.plan.away.iter().position(|away| away.group == from);
        index.filter(|&at| matches!(self.answers[at], Answer::Awaited))
    }

    fn abort_reason(&self) -> Option<&AbortReason> {
        self.tally.as_ref()?.against.as_ref().map(|(_, reason)| reason)
    }

    /// Does without the participants that had no room, if the batch aborts anyway. Returns false if
    /// the attempt cannot be decided without them.
    #[cold]
    fn settle_missing_reads(&mut self) -> bool {
        let aborts = self.abort_reason().is_some();
        for (away, answer) in self.plan.away.iter().zip(&mut self.answers) {
            if aborts && *answer == Answer::NoRoom {
                // Rules 4 and 5: the Raft group of the request ID must still vote. It is asked
                // again, for the ID alone.
                *answer = if away.has_id { Answer::Awaited } else { Answer::No(None) };
            }
        }
        aborts
    }

    fn count_votes(&mut self, cx: &mut TxnContext<C>) -> NextStep {
        let is_awaited = |it: &Answer| matches!(it, Answer::Awaited);
        // Rule 4: even after a No, wait for the other votes. The Raft group of the request ID may
        // yet report a duplicate, which takes precedence.
        if self.answers.iter().any(is_awaited) {
            if self.suspect.take().is_some() {
                if let Stage::Voting { since, .. } = &mut self.stage {
                    *since = cx.now;
                }
                self.send_prepares(false, cx);
            }
            return NextStep::Continue;
        }
        self.suspect = None;
        if self.answers.iter().any(|it| matches!(it, Answer::NoRoom)) {
            if !self.settle_missing_reads() {
                return self.on_conflict(cx);
            }
            if self.answers.iter().any(is_awaited) {
                self.send_prepares(false, cx);
                return NextStep::Continue;
            }
        }
        if self.attempt.is_remote() {
            self.stage = Stage::Sent { until: cx.now + DECIDE_TIMEOUT };
            return NextStep::Send;
        }
        self.propose(cx);
        NextStep::Continue
    }

    #[inline]
    pub fn on_decide_result(&mut self, result: DecideResult, cx: &mut TxnContext<C>) -> NextStep {
        match (std::mem::replace(&mut self.stage, Stage::AwaitingOffsets), result) {
            (_, DecideResult::Final(outcome)) => {
                if outcome.is_err() {
                    self.abort_away(|has_id| !has_id, cx);
                }
                return NextStep::Answer(Response::Final(outcome));
            }
            (_, DecideResult::Duplicate(duplicate)) => return self.on_duplicate(duplicate, cx),
            (_, DecideResult::Conflict) => return self.on_conflict(cx),
            (_, DecideResult::InDoubt) => return self.on_doubt(self.plan.home(), cx),
            (_, DecideResult::AwaitingOffsets) => {}
            (Stage::Deciding, DecideResult::Queued) => {
                self.stage = Stage::Queued { until: cx.now + self.vote_timeout() };
            }
            (Stage::Queued { .. }, DecideResult::Reserved) => self.propose(cx),
            (stage, DecideResult::Queued | DecideResult::Reserved) => self.stage = stage,
        }
        NextStep::Continue
    }

    /// `may_resend` is asked before a Prepare is resent to a participant whose vote is overdue.
    pub fn tick(
        &mut self,
        may_resend: impl FnOnce(RaftGroupId) -> bool,
        cx: &mut TxnContext<C>,
    ) -> NextStep {
        let holds_keys_elsewhere = self.suspect.is_none() && self.plan.away.len() > 1;
        match &self.stage {
            Stage::Backoff { until } if cx.now >= *until => return NextStep::Retry,
            Stage::Sent { until } if cx.now >= *until => {
                rare!("a remote Decide got no answer");
                return NextStep::Answer(INTERRUPTED);
            }
            Stage::Voting { since, .. }
                if self.has_timed_out(*since, cx.now) && holds_keys_elsewhere =>
            {
                rare!("a vote did not come in time");
                (self.suspect, self.timeouts) = (self.missing_vote(), self.timeouts + 1);
                self.abort_attempt(cx);
                return NextStep::Retry;
            }
            Stage::Queued { until, .. } if cx.now >= *until && !self.plan.away.is_empty() => {
                rare!("a queued Decide timed out");
                self.timeouts += 1;
                self.abort_attempt(cx);
                self.stage = Stage::Backoff { until: cx.now + BACKOFF_MAX };
            }
            _ => {}
        }
        let overdue = self.overdue(cx.now);
        if let Stage::Voting { resend_timer, .. } = &mut self.stage
            && resend_timer.has_expired(cx.now)
            && overdue.is_none_or(may_resend)
            && resend_timer.is_due(cx.now)
        {
            self.send_prepares(true, cx);
        }
        NextStep::Continue
    }

    /// Handles a new leader at a remote home, which will decide no attempt of an earlier term. If
    /// the last attempt may have committed, the next one is like a caller's retry: the request ID
    /// makes it safe.
    pub fn end_session(&mut self, cx: &mut TxnContext<C>) -> NextStep {
        if !self.is_irrevocable() {
            self.abort_attempt(cx);
            return NextStep::Retry;
        }
        self.is_in_doubt = true;
        match self.plan.id.map(|id| id.lifetime) {
            Some(
                IdLifetime::Generated { .. }
                | IdLifetime::Lookup { .. }
                | IdLifetime::FirstSent { .. },
            ) => NextStep::Retry,
            // An undated ID may have expired meanwhile, so a retry could apply the batch twice.
            Some(IdLifetime::Chosen { .. } | IdLifetime::Dated { .. }) | None => {
                NextStep::Answer(INTERRUPTED)
            }
        }
    }

    /// Resends the Prepare to those of these Raft groups that have not voted.
    pub fn resend_prepares_to(&self, moved: &BTreeSet<RaftGroupId>, cx: &mut TxnContext<C>) {
        if let Stage::Voting { .. } = self.stage {
            self.send_prepares_where(|group| moved.contains(&group), false, cx);
        }
    }

    /// Why it has not committed yet, for a caller whose deadline has passed.
    pub fn blocked_reason(&self) -> NotAttempted {
        if let Some(refusal) = &self.plan.refusal {
            return (**refusal).clone();
        }
        match self.missing_vote().filter(|_| self.conflicts == 0 || self.suspect.is_some()) {
            Some(raft_group) => NotAttempted::unavailable(raft_group),
            None => self.doubtful.map_or(NotAttempted::Contended, |group| {
                NotAttempted::ClocksInDoubt { partition: group.first_partition() }
            }),
        }
    }

    /// A participant whose vote is overdue.
    pub fn overdue(&self, now: Instant) -> Option<RaftGroupId> {
        let Stage::Voting { since, .. } = self.stage else { return None };
        if self.has_timed_out(since, now) { self.missing_vote() } else { self.suspect }
    }

    /// Tells the attempt's Raft groups to drop its intents. If a message is lost, the participant's
    /// Inquire has the same effect.
    pub fn abort_attempt(&self, cx: &mut TxnContext<C>) {
        if matches!(self.stage, Stage::Queued { .. }) {
            cx.send(self.plan.home(), self.abort_message());
        }
        if !self.is_backing_off() {
            self.abort_away(|_| true, cx);
        }
    }

    fn send_prepares(&self, is_resend: bool, cx: &mut TxnContext<C>) {
        self.send_prepares_where(|_| true, is_resend, cx);
    }

    fn send_prepares_where(
        &self,
        is_selected: impl Fn(RaftGroupId) -> bool,
        is_resend: bool,
        cx: &mut TxnContext<C>,
    ) {
        let (attempt, priority) = (self.attempt, self.priority);
        for (away, answer) in self.plan.away.iter().zip(&self.answers) {
            let is_asked = self.suspect.is_none_or(|suspect| suspect == away.group);
            if !(matches!(answer, Answer::Awaited) && is_asked && is_selected(away.group)) {
                continue;
            }
            if let Some(id) = self.plan.refusal.as_ref().and(self.plan.id) {
                cx.host.send(away.group, Message::LookUp { attempt, id }, is_resend);
                continue;
            }
            let (changed, planned) =
                (self.changed_sub_batch(away), self.plan.sub_batch_bytes(away));
            if changed.is_some() || planned.len() > LETTER_PAYLOAD_MAX {
                let sub_batch = changed.unwrap_or_else(|| self.plan.sub_batch(away));
                let prepare = Message::Prepare { attempt, priority, sub_batch };
                cx.host.send(away.group, prepare, is_resend);
            } else {
                let delivery = if is_resend { Delivery::Resent } else { Delivery::Awaited };
                cx.host.post(away.group, delivery, &|out| {
                    write_prepare(attempt, priority, planned, away.begins_ttl, out);
                });
            }
        }
    }

    /// The sub-batch for this attempt, unless it is as planned. After a No, only the request ID is left.
    #[inline]
    fn changed_sub_batch(&self, meta: &SubBatchMeta) -> Option<SubBatch> {
        let is_own = meta.group == self.plan.home();
        if self.abort_reason().is_some() && (meta.has_id || is_own) {
            return Some(SubBatch::id_only(self.plan.id.filter(|_| meta.has_id)));
        }
        (!self.shares_adds).then(|| self.sub_batch(meta))
    }

    fn sub_batch(&self, meta: &SubBatchMeta) -> SubBatch {
        let sub_batch = self.plan.sub_batch(meta);
        if self.shares_adds { sub_batch } else { sub_batch.with_exclusive_adds() }
    }

    fn propose(&mut self, cx: &mut TxnContext<C>) {
        let is_alone = self.plan.away.is_empty();
        let check = if is_alone { cx.host.check_time() } else { self.check };
        let kind = CommandKind::Decide((!is_alone).then_some(self.plan.home_partition));
        self.write_decide(cx.host.log(kind, check));
        self.stage = Stage::Deciding;
    }

    /// Sends its Decide to a remote home.
    pub fn send_decide(&self, serial: u64, floor: u64, cx: &mut TxnContext<C>) {
        cx.host.post(self.attempt.home, Delivery::Awaited, &|out| {
            DecideHead { serial, floor, partition: self.plan.home_partition }.write(out);
            self.write_decide(out);
        });
    }

    /// The participants that hold an intent, according to their votes.
    #[inline]
    pub fn participants(&self) -> Participants {
        let mut participants = Participants::new();
        self.for_each_voter(|participant, _| participants.push(participant));
        participants
    }

    #[inline(always)]
    fn for_each_voter(&self, mut visit: impl FnMut(Participant, PlainWrites)) {
        for (away, &answer) in self.plan.away.iter().zip(&self.answers) {
            let &SubBatchMeta { group, has_id, has_events, .. } = away;
            let (position, writes) = match answer {
                Answer::Yes(position, writes) => (position, writes),
                Answer::No(Some(position)) => (position, PlainWrites::default()),
                Answer::No(None) => continue,
                Answer::Awaited | Answer::NoRoom => unreachable!("the voting has ended"),
            };
            visit(Participant { group, position, has_id, has_events }, writes);
        }
    }

    /// Combines the votes into a Decide.
    fn write_decide(&self, out: &mut Vec<u8>) {
        let mut voters = SmallVec::<[Voter; 4]>::new();
        self.for_each_voter(|participant, writes| voters.push(Voter::new(participant, writes)));
        let none = PartResults::default();
        let results = self.tally.as_ref().map_or(&none, |tally| &tally.results);
        let changed = self.changed_sub_batch(&self.plan.own);
        let own =
            changed.as_ref().map_or(self.plan.sub_batch_bytes(&self.plan.own), SubBatch::bytes);
        let votes = self.abort_reason().map_or(Ok(results), Err);
        DecideCommand::write(self.attempt, &self.priority, own, &voters, votes, out);
    }

    /// Aborts the attempt after a lock conflict. Rule 10: the caller never sees this as a failed
    /// condition, because the other batch may still abort.
    fn on_conflict(&mut self, cx: &mut TxnContext<C>) -> NextStep {
        self.abort_away(|_| true, cx);
        self.count_conflict(cx.now);
        if self.attempt.is_remote() && self.conflicts == REMOTE_CONFLICTS_MAX {
            return NextStep::Answer(redirect_to_home(self.plan.home()));
        }
        if self.conflicts > EAGER_RETRIES { self.back_off(cx.now) } else { NextStep::Retry }
    }

    /// A doubt may last for hours. No attempt begins just before the deadline, which would leave the
    /// caller with an unknown outcome in place of the reason.
    fn on_doubt(&mut self, group: RaftGroupId, cx: &mut TxnContext<C>) -> NextStep {
        self.doubtful = Some(group);
        let next = self.on_conflict(cx);
        if let (NextStep::BackOff, Stage::Backoff { until }) = (&next, &mut self.stage) {
            let deadline = self.callers.iter().map(|&(_, deadline)| deadline).min();
            let near = deadline.filter(|&it| it < cx.now + 3 * DOUBT_BACKOFF);
            *until = near.unwrap_or(cx.now) + DOUBT_BACKOFF;
        }
        next
    }

    fn count_conflict(&mut self, now: Instant) {
        self.conflicts += 1;
        let since = *self.first_conflict.get_or_insert(now);
        self.late_conflicts += u32::from(now - since >= SHARED_ADDS_TIMEOUT);
        self.shares_adds = self.late_conflicts % EXCLUSIVE_ADDS_PERIOD != 1;
    }

    fn back_off(&mut self, now: Instant) -> NextStep {
        let doublings = self.conflicts.saturating_sub(EAGER_RETRIES + 1);
        let backoff = Duration::from_millis(1 << doublings.min(10)).min(BACKOFF_MAX);
        self.stage = Stage::Backoff { until: now + backoff };
        NextStep::BackOff
    }

    fn on_duplicate(&self, duplicate: Duplicate, cx: &mut TxnContext<C>) -> NextStep {
        rare!("the log recognised a repeated request ID");
        self.abort_away(|_| true, cx);
        NextStep::Answer(response_to_duplicate(duplicate))
    }

    /// Aborts the attempt at the participants that `is_selected` picks, given whether they have the
    /// request ID.
    fn abort_away(&self, is_selected: impl Fn(bool) -> bool, cx: &mut TxnContext<C>) {
        for away in self.plan.away.iter().filter(|away| is_selected(away.has_id)) {
            cx.send(away.group, self.abort_message());
        }
    }

    fn abort_message(&self) -> Message {
        let (attempt, decision) = (self.attempt, Decision::Abort);
        Message::Resolve { attempt, position: None, decision, committed: None, wants_ack: false }
    }

    /// A participant that has been sent a Prepare, and has not voted.
    fn missing_vote(&self) -> Option<RaftGroupId> {
        let Stage::Voting { .. } = self.stage else { return None };
        let missing =
            self.plan.away.iter().zip(&self.answers).find(|(_, it)| **it == Answer::Awaited);
        self.suspect.or(missing.map(|(away, _)| away.group))
    }

    fn has_timed_out(&self, since: Instant, now: Instant) -> bool {
        now >= since + VOTE_TIMEOUT && now >= since + self.vote_timeout()
    }

    fn vote_timeout(&self) -> Duration {
        VOTE_TIMEOUT * (1 << self.timeouts.min(4))
    }
}

/// Tells the caller of a remote coordinator to send the batch to its home instead.
pub(crate) fn redirect_to_home(home: RaftGroupId) -> Response {
    rare!("a remote coordinator sent a batch home");
    Response::NotAttempted(NotAttempted::not_leader(home, None))
}

/// The response to a request whose ID stops it from running.
pub fn response_to_duplicate(duplicate: Duplicate) -> Response {
    match duplicate {
        Duplicate::Final(outcome) => Response::Replayed(outcome),
        Duplicate::Reused => Response::NotAttempted(Invalid::IdReused.into()),
        Duplicate::FromFuture => Response::NotAttempted(Invalid::IdFromFuture.into()),
        Duplicate::TooOld => Response::Unknown(UnknownOutcome::TooOld),
        Duplicate::KeepUnstated => {
            let why = "a batch with this first send may have run, and have been kept for less than the \
                       default of a day: send the Idempotency-Keep that the batch first had, or `24h` \
                       if it had none";
            Response::NotAttempted(Invalid::Malformed(why.into()).into())
        }
    }
}
