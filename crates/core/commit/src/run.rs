//! One batch in its coordinator's hands, through as many attempts as it takes.
//!
//! An attempt may be given up at any time except while its Decide is in the log, or has
//! committed. Until then nothing of the batch has shown, and nothing ever will.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use kore_model::{UnknownOutcome, Instant, Invalid, PartitionId, NotAttempted, AbortReason, Response};
use kore_partition::{
    Attempt, PartitionCommand, Decide, Decision, IdLifetime, Participant, Participants, Priority,
    Duplicate, PartResults, DecideResult, SubBatch, Vote, rare,
};
use smallvec::SmallVec;

use crate::coordinator::{BUSY, INTERRUPTED};
use crate::message::Reminder;
use crate::plan::Portion;
use crate::{TxnAction, TxnContext, Message, BatchPlan};

/// How long an attempt may hold keys on some partitions while it waits for another. It grows
/// with each such failure, so that a slow cluster still commits.
const PATIENCE: Duration = Duration::from_millis(500);
/// Most conflicts are with a batch that is a moment from done, so the first retries do not rest.
const EAGER_RETRIES: u32 = 2;
/// A remote coordinator sends a batch home after this many conflicts, for only there can it queue.
const REMOTE_CONFLICTS_MAX: u32 = 5;
/// How long a remote coordinator waits for the result of a Decide, either of which may be lost.
const DECIDE_TIMEOUT: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_millis(40);

#[derive(Clone, Debug, Hash)]
pub(crate) struct Run<C> {
    pub plan: BatchPlan,
    /// With their deadlines. A retry of a batch in flight joins it.
    pub callers: SmallVec<[(C, Instant); 1]>,
    pub attempt: Attempt,
    /// Of the values in this attempt's votes.
    pub read_bytes: usize,
    pub priority: Priority,
    stage: Stage,
    /// Of this attempt: one for each share away from home.
    votes: SmallVec<[Option<Vote>; 2]>,
    /// An earlier attempt may have committed, so the batch can no longer be refused.
    pub is_in_doubt: bool,
    /// Whether it counts against the window of a session with a remote home.
    pub is_in_window: bool,
    conflicts: u32,
    timeouts: u32,
    /// It failed to vote last time. It is asked alone, so that an outage there locks nothing
    /// elsewhere.
    suspect: Option<PartitionId>,
}

#[derive(Clone, Debug, Hash)]
enum Stage {
    Resting {
        until: Instant,
    },
    Voting {
        reminder: Reminder,
        until: Instant,
    },
    /// The Decide is in the log.
    Deciding,
    /// The Decide has been sent to home.
    Sent {
        until: Instant,
    },
    /// The Decide did nothing but queue for home's locks.
    Queued {
        until: Instant,
    },
    /// Committed, and waiting for the offsets of events away from home.
    Placing,
}

/// What the coordinator is to do with a run.
#[must_use]
pub(crate) enum Next {
    Continue,
    /// Its attempt has been given up, and it needs a new one now.
    Retry,
    /// It has met conflict after conflict, and will want a new attempt in a while.
    Rest,
    /// Its Decide is for its session to send to home.
    Send(Box<Decide>),
    Answer(Response),
}

impl<C> Run<C> {
    pub fn new(plan: BatchPlan, priority: Priority, caller: C, deadline: Instant) -> Self {
        Self {
            plan,
            callers: smallvec::smallvec![(caller, deadline)],
            attempt: priority.first,
            read_bytes: 0,
            priority,
            stage: Stage::Resting { until: Instant::default() },
            votes: SmallVec::new(),
            is_in_doubt: false,
            is_in_window: priority.first.is_remote(),
            conflicts: 0,
            timeouts: 0,
            suspect: None,
        }
    }

    /// Whether its Decide has committed, or may.
    pub fn is_irrevocable(&self) -> bool {
        matches!(self.stage, Stage::Deciding | Stage::Sent { .. } | Stage::Placing)
    }

    /// Whether it has met another batch's lock, and can still be given up.
    pub fn waits_for_lock(&self) -> bool {
        matches!(self.stage, Stage::Queued { .. }) || (self.conflicts > 0 && !self.is_irrevocable())
    }

    /// Whether it has just stopped counting against its session's window. A batch that waits long for
    /// a vote does, or one partition's outage would stop all the session's batches.
    pub fn leave_window(&mut self, now: Instant) -> bool {
        self.is_in_window && self.overdue(now).is_some() && take(&mut self.is_in_window)
    }

    /// Whether it waits for home's answer to its Decide.
    pub fn is_sent(&self) -> bool {
        matches!(self.stage, Stage::Sent { .. })
    }

    pub fn is_resting(&self) -> bool {
        matches!(self.stage, Stage::Resting { .. })
    }

    pub fn begin(&mut self, attempt: Attempt, cx: &mut TxnContext<C>) {
        self.attempt = attempt;
        if self.plan.away.is_empty() {
            return self.propose(cx);
        }
        self.votes.clear();
        self.votes.resize_with(self.plan.away.len(), || None);
        let (reminder, until) = (Reminder::new(cx.now), cx.now + self.patience());
        self.stage = Stage::Voting { reminder, until };
        self.ask(false, cx);
    }

    /// What a vote has read is held here and goes into our log, so it must fit in `room`.
    pub fn count(
        &mut self,
        from: PartitionId,
        mut vote: Vote,
        room: usize,
        cx: &mut TxnContext<C>,
    ) -> Next {
        let patience = self.patience();
        let Stage::Voting { until, .. } = &mut self.stage else { return Next::Continue };
        let voter = self.plan.away.binary_search_by_key(&from, |away| away.partition);
        let Some(voter) = voter.ok().filter(|&at| self.votes[at].is_none()) else {
            return Next::Continue;
        };
        if let Vote::Yes { position, ref results } = vote {
            let read = results.read_bytes();
            if self.read_bytes + read > self.plan.read_bytes_max {
                let position = self.plan.away[voter].has_id.then_some(position);
                vote = Vote::No { position, rejection: AbortReason::ReadsTooLarge };
            } else if read > room {
                self.give_up(cx);
                return Next::Answer(BUSY);
            } else {
                self.read_bytes += read;
            }
        }
        let slot = &mut self.votes[voter];
        match vote {
            Vote::Conflict => return self.conflict(cx),
            Vote::Duplicate(repeat) => return self.repeated(repeat, cx),
            Vote::Yes { .. } | Vote::No { .. } => *slot = Some(vote),
        }
        // Even a No waits for the rest: the request ID's vote may yet outrank it.
        if self.votes.iter().all(Option::is_some) {
            self.suspect = None;
            if self.attempt.is_remote() {
                self.stage = Stage::Sent { until: cx.now + DECIDE_TIMEOUT };
                return Next::Send(self.decide().into());
            }
            self.propose(cx);
        } else if self.suspect.take().is_some() {
            *until = cx.now + patience;
            self.ask(false, cx);
        }
        Next::Continue
    }

    pub fn ruled(&mut self, ruling: DecideResult, cx: &mut TxnContext<C>) -> Next {
        match (std::mem::replace(&mut self.stage, Stage::Placing), ruling) {
            (_, DecideResult::Verdict(verdict)) => {
                if verdict.is_err() {
                    self.abort_away(|has_id| !has_id, cx);
                }
                return Next::Answer(Response::Final(verdict));
            }
            (_, DecideResult::Duplicate(repeat)) => return self.repeated(repeat, cx),
            (_, DecideResult::Conflict) => return self.conflict(cx),
            (_, DecideResult::Placing) => {}
            (Stage::Deciding, DecideResult::Queued) => {
                self.stage = Stage::Queued { until: cx.now + self.patience() };
            }
            (Stage::Queued { .. }, DecideResult::Reserved) => self.propose(cx),
            (stage, DecideResult::Queued | DecideResult::Reserved) => self.stage = stage,
        }
        Next::Continue
    }

    pub fn tick(&mut self, cx: &mut TxnContext<C>) -> Next {
        let holds_keys_elsewhere = self.suspect.is_none() && self.plan.away.len() > 1;
        match &self.stage {
            Stage::Resting { until } if cx.now >= *until => return Next::Retry,
            Stage::Sent { until } if cx.now >= *until => {
                rare!("a remote Decide got no answer");
                return Next::Answer(INTERRUPTED);
            }
            Stage::Voting { until, .. } if cx.now >= *until && holds_keys_elsewhere => {
                rare!("a vote did not come in time");
                (self.suspect, self.timeouts) = (self.unheard(), self.timeouts + 1);
                self.give_up(cx);
                return Next::Retry;
            }
            Stage::Queued { until, .. } if cx.now >= *until && !self.plan.away.is_empty() => {
                rare!("a home entry queued for too long");
                self.timeouts += 1;
                self.give_up(cx);
                self.stage = Stage::Resting { until: cx.now + REST_MAX };
            }
            _ => {}
        }
        if let Stage::Voting { reminder, .. } = &mut self.stage
            && reminder.is_due(cx.now)
        {
            self.ask(true, cx);
        }
        Next::Continue
    }

    /// Its home has a new leader, who will decide no attempt of an earlier term. If the last one may
    /// have committed, the next is a retry like a caller's, which the request ID makes safe.
    pub fn end_session(&mut self, cx: &mut TxnContext<C>) -> Next {
        if !self.is_irrevocable() {
            self.give_up(cx);
            return Next::Retry;
        }
        self.is_in_doubt = true;
        match self.plan.id.map(|id| id.lifetime) {
            Some(IdLifetime::Minted { .. } | IdLifetime::Lookup { .. }) => Next::Retry,
            // A chosen ID may have been kept for less time than this took.
            Some(IdLifetime::Chosen { .. }) | None => Next::Answer(INTERRUPTED),
        }
    }

    /// Asks again for those of its missing votes that are to come from `moved`.
    pub fn ask_anew(&self, moved: &BTreeSet<PartitionId>, cx: &mut TxnContext<C>) {
        if let Stage::Voting { .. } = self.stage {
            self.ask_some(|partition| moved.contains(&partition), false, cx);
        }
    }

    /// Why it has not committed yet.
    pub fn hindrance(&self) -> NotAttempted {
        match self.unheard().filter(|_| self.conflicts == 0 || self.suspect.is_some()) {
            Some(partition) => NotAttempted::Unavailable { partition: Some(partition) },
            None => NotAttempted::Contended,
        }
    }

    /// A partition whose vote it has waited too long for.
    pub fn overdue(&self, now: Instant) -> Option<PartitionId> {
        let Stage::Voting { until, .. } = self.stage else { return None };
        if now >= until { self.unheard() } else { self.suspect }
    }

    /// Frees what the attempt holds. Should a message be lost, the intent's inquiry does it.
    pub fn give_up(&self, cx: &mut TxnContext<C>) {
        if matches!(self.stage, Stage::Queued { .. }) {
            cx.send(self.plan.home(), self.abort());
        }
        if !self.is_resting() {
            self.abort_away(|_| true, cx);
        }
    }

    fn ask(&self, again: bool, cx: &mut TxnContext<C>) {
        self.ask_some(|_| true, again, cx);
    }

    fn ask_some(&self, chosen: impl Fn(PartitionId) -> bool, again: bool, cx: &mut TxnContext<C>) {
        for (away, vote) in self.plan.away.iter().zip(&self.votes) {
            let is_asked = self.suspect.is_none_or(|suspect| suspect == away.partition);
            if vote.is_none() && is_asked && chosen(away.partition) {
                let (attempt, priority) = (self.attempt, self.priority);
                let message = Message::Prepare { attempt, priority, share: self.plan.share(away) };
                cx.actions.push(TxnAction::Send { to: away.partition, message, again });
            }
        }
    }

    fn propose(&mut self, cx: &mut TxnContext<C>) {
        cx.propose(PartitionCommand::Decide(self.decide()));
        self.stage = Stage::Deciding;
    }

    /// Those that hold an intent, by their votes.
    pub fn participants(&self) -> Participants {
        let voters = self.plan.away.iter().zip(self.votes.iter().flatten());
        let participant = |(&Portion { partition, has_id, has_events, .. }, vote): (_, &Vote)| {
            let position = match *vote {
                Vote::Yes { position, .. } => position,
                Vote::No { position, .. } => position?,
                Vote::Duplicate(_) | Vote::Conflict => unreachable!("these end the voting"),
            };
            Some(Participant { partition, position, has_id, has_events })
        };
        voters.filter_map(participant).collect()
    }

    /// What the votes come to.
    fn decide(&self) -> Decide {
        let (mut results, mut refusal) = (PartResults::default(), None);
        for vote in self.votes.iter().flatten() {
            match vote {
                Vote::Yes { results: theirs, .. } => results.merge(theirs),
                Vote::No { rejection, .. } => _ = refusal.get_or_insert(rejection),
                Vote::Duplicate(_) | Vote::Conflict => unreachable!("these end the voting"),
            }
        }
        let (tally, share) = match refusal {
            None => (Ok(results), self.plan.share(&self.plan.own)),
            Some(rejection) => (Err(rejection.clone()), SubBatch::id_alone(self.plan.id_at_home())),
        };
        let (attempt, priority) = (self.attempt, self.priority);
        Decide { attempt, priority, share, tally, participants: self.participants() }
    }

    /// Never reported to the caller as a failed condition, for the batch in the way may abort.
    fn conflict(&mut self, cx: &mut TxnContext<C>) -> Next {
        self.abort_away(|_| true, cx);
        self.conflicts += 1;
        if self.attempt.is_remote() && self.conflicts == REMOTE_CONFLICTS_MAX {
            return Next::Answer(send_home(self.plan.home()));
        }
        let Some(doublings) = self.conflicts.checked_sub(EAGER_RETRIES + 1) else {
            return Next::Retry;
        };
        let rest = Duration::from_millis(1 << doublings.min(10)).min(REST_MAX);
        self.stage = Stage::Resting { until: cx.now + rest };
        Next::Rest
    }

    fn repeated(&self, repeat: Duplicate, cx: &mut TxnContext<C>) -> Next {
        rare!("the log recognised a repeated request ID");
        self.abort_away(|_| true, cx);
        Next::Answer(answer_to(repeat))
    }

    fn abort_away(&self, chosen: impl Fn(bool) -> bool, cx: &mut TxnContext<C>) {
        for away in self.plan.away.iter().filter(|away| chosen(away.has_id)) {
            cx.send(away.partition, self.abort());
        }
    }

    fn abort(&self) -> Message {
        Message::Resolve { attempt: self.attempt, position: None, decision: Decision::Abort }
    }

    /// A partition that has been asked, and has not voted.
    fn unheard(&self) -> Option<PartitionId> {
        let Stage::Voting { .. } = self.stage else { return None };
        let silent = self.plan.away.iter().zip(&self.votes).find(|(_, vote)| vote.is_none());
        self.suspect.or(silent.map(|(away, _)| away.partition))
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.timeouts.min(4))
    }
}

/// Tells the caller of a remote coordinator to send the batch to its home instead.
pub(crate) fn send_home(home: PartitionId) -> Response {
    rare!("a remote coordinator sent a batch home");
    Response::NotAttempted(NotAttempted::NotLeader { partition: Some(home), leader: None })
}

pub(crate) fn answer_to(repeat: Duplicate) -> Response {
    match repeat {
        Duplicate::Answered(verdict) => Response::Final(verdict),
        Duplicate::Reused => Response::NotAttempted(Invalid::IdReused.into()),
        Duplicate::FromFuture => Response::NotAttempted(Invalid::IdFromFuture.into()),
        Duplicate::TooOld => Response::Unknown(UnknownOutcome::TooOld),
    }
}
