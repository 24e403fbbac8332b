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
    Attempt, Decide, DecideResult, Decision, Duplicate, IdLifetime, PartResults, Participant,
    Participants, Priority, RaftGroupCommand, SubBatch, Vote, rare,
};
use smallvec::SmallVec;

use crate::congestion::LATE_AFTER;
use crate::coordinator::{BUSY, INTERRUPTED};
use crate::message::ResendTimer;
use crate::plan::SubBatchMeta;
use crate::{BatchPlan, Message, TxnAction, TxnContext};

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
    pub plan: BatchPlan,
    /// The callers that wait for it, with their deadlines. A retry of a batch in flight joins it
    /// here.
    pub callers: SmallVec<[(C, Instant); 1]>,
    pub attempt: Attempt,
    /// The size of the values that this attempt's votes have read.
    pub read_bytes: usize,
    pub priority: Priority,
    stage: Stage,
    /// This attempt's votes, in the order of `plan.away`. A conflict stands for a participant that
    /// had no room for its reads.
    votes: SmallVec<[Option<Vote>; 2]>,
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

/// How far the current attempt has got.
#[derive(Clone, Debug, Hash)]
enum Stage {
    /// There is no current attempt.
    Backoff { until: Instant },
    /// The Prepares have been sent.
    Voting { resend_timer: ResendTimer, until: Instant },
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
    Send(Box<Decide>),
    /// It is finished. Send this to all its callers.
    Answer(Response),
}

impl<C> InflightBatch<C> {
    pub fn new(plan: BatchPlan, priority: Priority, caller: C, deadline: Instant) -> Self {
        Self {
            plan,
            callers: smallvec::smallvec![(caller, deadline)],
            attempt: priority.first,
            read_bytes: 0,
            priority,
            stage: Stage::Backoff { until: Instant::default() },
            votes: SmallVec::new(),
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
        let Stage::Voting { until, .. } = self.stage else { return None };
        Some(now + self.vote_timeout() - until)
    }

    /// Whether it waits for home's answer to its Decide.
    pub fn is_sent(&self) -> bool {
        matches!(self.stage, Stage::Sent { .. })
    }

    /// Whether that answer is so late that home seems overloaded.
    pub fn is_answer_late(&self, now: Instant) -> bool {
        matches!(self.stage, Stage::Sent { until } if now + DECIDE_TIMEOUT >= until + LATE_AFTER)
    }

    pub fn is_backing_off(&self) -> bool {
        matches!(self.stage, Stage::Backoff { .. })
    }

    /// Whether an attempt begun now could only lose a conflict for one of home's locks.
    pub fn would_die_at_home(&self, attempt: Attempt, cx: &TxnContext<C>) -> bool {
        let own = self.sub_batch(&self.plan.own);
        !attempt.is_remote() && cx.state.would_die(attempt, self.priority, &own, |_| true)
    }

    /// Backs off in place of an attempt, and so sends and logs nothing.
    pub fn skip(&mut self, attempt: Attempt, now: Instant) -> NextStep {
        rare!("a doomed attempt was skipped");
        self.attempt = attempt;
        self.count_conflict(now);
        self.back_off(now)
    }

    /// Begins an attempt. A batch on one Raft group needs no votes, so its Decide is proposed at
    /// once.
    pub fn begin(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        self.attempt = attempt;
        if self.plan.away.is_empty() {
            return self.propose(cx);
        }
        self.votes.clear();
        self.votes.resize_with(self.plan.away.len(), || None);
        let (resend_timer, until) = (ResendTimer::new(cx.now), cx.now + self.vote_timeout());
        self.stage = Stage::Voting { resend_timer, until };
        self.send_prepares(false, cx);
    }

    /// Counts a vote. The values that it read are held here and go into the Decide, so they must
    /// fit in `room` bytes.
    pub fn on_vote(
        &mut self,
        from: RaftGroupId,
        mut vote: Vote,
        room: usize,
        cx: &mut TxnContext<C>,
    ) -> NextStep {
        let Some(index) = self.awaited_vote(from) else { return NextStep::Continue };
        if let Vote::Yes { position, ref results } = vote {
            let read = results.read_bytes();
            if self.read_bytes + read > self.plan.read_bytes_max {
                let position = self.plan.away[index].has_id.then_some(position);
                vote = Vote::No { position, reason: AbortReason::ReadsTooLarge };
            } else if read > room {
                self.abort_attempt(cx);
                return NextStep::Answer(BUSY);
            } else {
                self.read_bytes += read;
            }
        }
        if let (Vote::Conflict, Some(refusal)) = (&vote, &self.plan.refusal) {
            return NextStep::Answer(Response::NotAttempted((**refusal).clone()));
        }
        let slot = &mut self.votes[index];
        match vote {
            Vote::Conflict => return self.on_conflict(cx),
            Vote::InDoubt => return self.on_doubt(from, cx),
            Vote::Duplicate(duplicate) => return self.on_duplicate(duplicate, cx),
            Vote::Yes { .. } | Vote::No { .. } => *slot = Some(vote),
        }
        self.count_votes(cx)
    }

    /// Handles a participant that had no room for what it would read. That ends the attempt only
    /// once the others have voted, since one of them may abort the batch.
    pub fn on_no_room(&mut self, from: RaftGroupId, cx: &mut TxnContext<C>) -> NextStep {
        let Some(index) = self.awaited_vote(from) else { return NextStep::Continue };
        self.votes[index] = Some(Vote::Conflict);
        self.count_votes(cx)
    }

    /// The participant's place in `votes`, if its vote is still wanted.
    fn awaited_vote(&self, from: RaftGroupId) -> Option<usize> {
        let Stage::Voting { .. } = self.stage else { return None };
        let index = self.plan.away.binary_search_by_key(&from, |away| away.group);
        index.ok().filter(|&at| self.votes[at].is_none())
    }

    /// The reason of the first vote against. The attempt can then only abort.
    fn abort_reason(&self) -> Option<&AbortReason> {
        self.votes.iter().flatten().find_map(|vote| match vote {
            Vote::No { reason, .. } => Some(reason),
            _ => None,
        })
    }

    /// Does without the participants that had no room, if the batch aborts anyway. Returns false if
    /// the attempt cannot be decided without them.
    fn settle_missing_reads(&mut self) -> bool {
        let reason = self.abort_reason().cloned();
        for (away, vote) in self.plan.away.iter().zip(&mut self.votes) {
            if matches!(vote, Some(Vote::Conflict)) {
                let Some(reason) = reason.clone() else { return false };
                // Rules 4 and 5: the Raft group of the request ID must still vote. It is asked
                // again, for the ID alone.
                *vote = (!away.has_id).then_some(Vote::No { position: None, reason });
            }
        }
        true
    }

    fn count_votes(&mut self, cx: &mut TxnContext<C>) -> NextStep {
        // Rule 4: even after a No, wait for the other votes. The Raft group of the request ID may
        // yet report a duplicate, which takes precedence.
        if self.votes.iter().all(Option::is_some) {
            self.suspect = None;
            if !self.settle_missing_reads() {
                return self.on_conflict(cx);
            }
            if self.votes.iter().any(Option::is_none) {
                self.send_prepares(false, cx);
                return NextStep::Continue;
            }
            if self.attempt.is_remote() {
                self.stage = Stage::Sent { until: cx.now + DECIDE_TIMEOUT };
                return NextStep::Send(self.build_decide().into());
            }
            self.propose(cx);
        } else if self.suspect.take().is_some() {
            let vote_timeout = self.vote_timeout();
            if let Stage::Voting { until, .. } = &mut self.stage {
                *until = cx.now + vote_timeout;
            }
            self.send_prepares(false, cx);
        }
        NextStep::Continue
    }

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
            Stage::Voting { until, .. } if cx.now >= *until && holds_keys_elsewhere => {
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
        let Stage::Voting { until, .. } = self.stage else { return None };
        if now >= until { self.missing_vote() } else { self.suspect }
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
        for (away, vote) in self.plan.away.iter().zip(&self.votes) {
            let is_asked = self.suspect.is_none_or(|suspect| suspect == away.group);
            if vote.is_none() && is_asked && is_selected(away.group) {
                let (attempt, priority) = (self.attempt, self.priority);
                let message = match self.plan.id.filter(|_| self.plan.refusal.is_some()) {
                    Some(id) => Message::LookUp { attempt, id },
                    None if away.has_id && self.abort_reason().is_some() => {
                        let sub_batch = SubBatch::id_only(self.plan.id);
                        Message::Prepare { attempt, priority, sub_batch }
                    }
                    None => Message::Prepare { attempt, priority, sub_batch: self.sub_batch(away) },
                };
                cx.actions.push(TxnAction::Send { to: away.group, message, is_resend });
            }
        }
    }

    fn sub_batch(&self, meta: &SubBatchMeta) -> SubBatch {
        let sub_batch = self.plan.sub_batch(meta);
        if self.shares_adds { sub_batch } else { sub_batch.with_exclusive_adds() }
    }

    fn propose(&mut self, cx: &mut TxnContext<C>) {
        cx.propose(RaftGroupCommand::Decide(self.build_decide()));
        self.stage = Stage::Deciding;
    }

    /// The participants that hold an intent, according to their votes.
    pub fn participants(&self) -> Participants {
        let voted = self.plan.away.iter().zip(self.votes.iter().flatten());
        let participant = |(&SubBatchMeta { group, has_id, has_events, .. }, vote): (_, &Vote)| {
            let position = match *vote {
                Vote::Yes { position, .. } => position,
                Vote::No { position, .. } => position?,
                Vote::Duplicate(_) | Vote::Conflict | Vote::InDoubt => {
                    unreachable!("these end the voting")
                }
            };
            Some(Participant { group, position, has_id, has_events })
        };
        voted.filter_map(participant).collect()
    }

    /// Combines the votes into a Decide. After a No, home's sub-batch is cut down to the request
    /// ID.
    fn build_decide(&self) -> Decide {
        let (mut results, mut first_reason) = (PartResults::default(), None);
        for vote in self.votes.iter().flatten() {
            match vote {
                Vote::Yes { results: theirs, .. } => results.merge(theirs),
                Vote::No { reason, .. } => _ = first_reason.get_or_insert(reason),
                Vote::Duplicate(_) | Vote::Conflict | Vote::InDoubt => {
                    unreachable!("these end the voting")
                }
            }
        }
        let (combined, sub_batch) = match first_reason {
            None => (Ok(results), self.sub_batch(&self.plan.own)),
            Some(reason) => (Err(reason.clone()), SubBatch::id_only(self.plan.id_at_home())),
        };
        let (attempt, priority) = (self.attempt, self.priority);
        Decide { attempt, priority, sub_batch, votes: combined, participants: self.participants() }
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
        Message::Resolve { attempt, position: None, decision, committed: None }
    }

    /// A participant that has been sent a Prepare, and has not voted.
    fn missing_vote(&self) -> Option<RaftGroupId> {
        let Stage::Voting { .. } = self.stage else { return None };
        let missing = self.plan.away.iter().zip(&self.votes).find(|(_, vote)| vote.is_none());
        self.suspect.or(missing.map(|(away, _)| away.group))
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

pub(crate) fn response_to_duplicate(duplicate: Duplicate) -> Response {
    match duplicate {
        Duplicate::Final(outcome) => Response::Replayed(outcome),
        Duplicate::Reused => Response::NotAttempted(Invalid::IdReused.into()),
        Duplicate::FromFuture => Response::NotAttempted(Invalid::IdFromFuture.into()),
        Duplicate::TooOld => Response::Unknown(UnknownOutcome::TooOld),
    }
}
