//! One batch in its coordinator's hands, through as many attempts as it takes.
//!
//! An attempt may be given up at any time except while its Decide is in the log, or has
//! committed. Until then nothing of the batch has shown, and nothing ever will.

use std::sync::Arc;
use std::time::Duration;

use kore_model::{Doubt, Instant, Invalid, PartitionId, Refusal, Rejection, Response, limits};
use kore_partition::{
    Attempt, Command, Decide, Decision, Participant, Priority, Repeat, Results, Ruling, Vote, rare,
};
use smallvec::SmallVec;

use crate::message::Reminder;
use crate::{Action, Context, Message, Plan};

/// How long an attempt may hold keys on some partitions while it waits for another. It grows
/// with each such failure, so that a slow cluster still commits.
const PATIENCE: Duration = Duration::from_millis(500);
/// Most conflicts are with a batch that is a moment from done, so the first retries do not rest.
const EAGER_RETRIES: u32 = 2;
const REST_MAX: Duration = Duration::from_millis(40);

#[derive(Clone, Debug)]
pub(crate) struct Run<C> {
    pub plan: Plan,
    /// With their deadlines. A retry of a batch in flight joins it.
    pub callers: SmallVec<[(C, Instant); 1]>,
    pub attempt: Attempt,
    priority: Priority,
    stage: Stage,
    conflicts: u32,
    timeouts: u32,
    /// It failed to vote last time. It is asked alone, so that an outage there locks nothing
    /// elsewhere.
    suspect: Option<PartitionId>,
}

#[derive(Clone, Debug)]
enum Stage {
    Resting {
        until: Instant,
    },
    /// One vote for each share away from home.
    Voting {
        votes: Vec<Option<Vote>>,
        reminder: Reminder,
        until: Instant,
    },
    /// The Decide is in the log.
    Deciding(Decide),
    /// The Decide did nothing but queue for home's locks.
    Queued {
        decide: Decide,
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
    Answer(Response),
}

impl<C> Run<C> {
    pub fn new(plan: Plan, priority: Priority, caller: C, deadline: Instant) -> Self {
        Self {
            plan,
            callers: smallvec::smallvec![(caller, deadline)],
            attempt: priority.first,
            priority,
            stage: Stage::Resting { until: Instant::default() },
            conflicts: 0,
            timeouts: 0,
            suspect: None,
        }
    }

    /// Whether its Decide has committed, or may.
    pub fn is_irrevocable(&self) -> bool {
        matches!(self.stage, Stage::Deciding(_) | Stage::Placing)
    }

    pub fn is_resting(&self) -> bool {
        matches!(self.stage, Stage::Resting { .. })
    }

    pub fn begin(&mut self, attempt: Attempt, cx: &mut Context<C>) {
        self.attempt = attempt;
        if self.plan.away.is_empty() {
            return self.decide(Vec::new(), cx);
        }
        let votes = vec![None; self.plan.away.len()];
        let (reminder, until) = (Reminder::new(cx.now), cx.now + self.patience());
        self.stage = Stage::Voting { votes, reminder, until };
        self.ask(false, cx);
    }

    pub fn count(&mut self, from: PartitionId, vote: Vote, cx: &mut Context<C>) -> Next {
        let patience = self.patience();
        let Stage::Voting { votes, until, .. } = &mut self.stage else { return Next::Continue };
        let voter = self.plan.away.binary_search_by_key(&from, |(partition, _)| *partition);
        let Some(slot) = voter.ok().map(|at| &mut votes[at]).filter(|slot| slot.is_none()) else {
            return Next::Continue;
        };
        match vote {
            Vote::Conflict => return self.conflict(cx),
            Vote::Repeat(repeat) => return self.repeated(repeat, cx),
            Vote::Yes { .. } | Vote::No { .. } => *slot = Some(vote),
        }
        // Even a No waits for the rest: the request ID's vote may yet outrank it.
        if votes.iter().all(Option::is_some) {
            let votes = votes.drain(..).flatten().collect();
            self.suspect = None;
            self.decide(votes, cx);
        } else if self.suspect.take().is_some() {
            *until = cx.now + patience;
            self.ask(false, cx);
        }
        Next::Continue
    }

    pub fn ruled(&mut self, ruling: Ruling, cx: &mut Context<C>) -> Next {
        match (std::mem::replace(&mut self.stage, Stage::Placing), ruling) {
            (_, Ruling::Verdict(verdict)) => {
                if verdict.is_err() {
                    self.abort_away(|has_id| !has_id, cx);
                }
                return Next::Answer(Response::Verdict(verdict));
            }
            (_, Ruling::Repeat(repeat)) => return self.repeated(repeat, cx),
            (_, Ruling::Conflict) => return self.conflict(cx),
            (_, Ruling::Placing) => {}
            (Stage::Deciding(decide), Ruling::Queued) => {
                self.stage = Stage::Queued { decide, until: cx.now + self.patience() };
            }
            (Stage::Queued { decide, .. }, Ruling::Reserved) => self.propose(decide, cx),
            (stage, Ruling::Queued | Ruling::Reserved) => self.stage = stage,
        }
        Next::Continue
    }

    pub fn tick(&mut self, cx: &mut Context<C>) -> Next {
        let holds_keys_elsewhere = self.suspect.is_none() && self.plan.away.len() > 1;
        match &self.stage {
            Stage::Resting { until } if cx.now >= *until => return Next::Retry,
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

    /// Why it has not committed yet.
    pub fn hindrance(&self) -> Refusal {
        match self.unheard().filter(|_| self.conflicts == 0 || self.suspect.is_some()) {
            Some(partition) => Refusal::Unavailable { partition: Some(partition) },
            None => Refusal::Contended,
        }
    }

    /// Frees what the attempt holds. Should a message be lost, the intent's inquiry does it.
    pub fn give_up(&self, cx: &mut Context<C>) {
        if matches!(self.stage, Stage::Queued { .. }) {
            cx.send(self.plan.home, self.abort());
        }
        if !self.is_resting() {
            self.abort_away(|_| true, cx);
        }
    }

    fn ask(&self, again: bool, cx: &mut Context<C>) {
        let Stage::Voting { votes, .. } = &self.stage else { return };
        for ((to, share), vote) in self.plan.away.iter().zip(votes) {
            if vote.is_none() && self.suspect.is_none_or(|suspect| suspect == *to) {
                let (attempt, priority, share) = (self.attempt, self.priority, Arc::clone(share));
                let message = Message::Prepare { attempt, priority, share };
                cx.actions.push(Action::Send { to: *to, message, again });
            }
        }
    }

    fn decide(&mut self, votes: Vec<Vote>, cx: &mut Context<C>) {
        let mut participants = Vec::with_capacity(votes.len());
        let mut results = Results::default();
        let mut refusal = None;
        for (&(partition, ref share), vote) in self.plan.away.iter().zip(votes) {
            let position = match vote {
                Vote::Yes { position, results: theirs } => {
                    results.merge(theirs);
                    Some(position)
                }
                Vote::No { position, rejection } => {
                    refusal.get_or_insert(rejection);
                    position
                }
                Vote::Repeat(_) | Vote::Conflict => unreachable!("these end the voting"),
            };
            let (has_id, has_events) = (share.id.is_some(), !share.events.is_empty());
            participants.extend(position.map(|position| Participant {
                partition,
                position,
                has_id,
                has_events,
            }));
        }
        let too_large = results.read_bytes() > limits::READ_BYTES;
        let (tally, share) = match refusal.or(too_large.then_some(Rejection::ReadsTooLarge)) {
            None => (Ok(results), Arc::clone(&self.plan.own)),
            Some(rejection) => (Err(rejection), Arc::new(self.plan.own.id_alone())),
        };
        let (attempt, priority) = (self.attempt, self.priority);
        self.propose(Decide { attempt, priority, share, tally, participants }, cx);
    }

    fn propose(&mut self, decide: Decide, cx: &mut Context<C>) {
        cx.propose(Command::Decide(decide.clone()));
        self.stage = Stage::Deciding(decide);
    }

    /// Never reported to the caller as a failed condition, for the batch in the way may abort.
    fn conflict(&mut self, cx: &mut Context<C>) -> Next {
        self.abort_away(|_| true, cx);
        self.conflicts += 1;
        let Some(doublings) = self.conflicts.checked_sub(EAGER_RETRIES + 1) else {
            return Next::Retry;
        };
        let rest = Duration::from_millis(1 << doublings.min(10)).min(REST_MAX);
        self.stage = Stage::Resting { until: cx.now + rest };
        Next::Continue
    }

    fn repeated(&self, repeat: Repeat, cx: &mut Context<C>) -> Next {
        rare!("the log recognised a repeated request ID");
        self.abort_away(|_| true, cx);
        Next::Answer(answer_to(repeat))
    }

    fn abort_away(&self, chosen: impl Fn(bool) -> bool, cx: &mut Context<C>) {
        for (to, _) in self.plan.away.iter().filter(|(_, share)| chosen(share.id.is_some())) {
            cx.send(*to, self.abort());
        }
    }

    fn abort(&self) -> Message {
        Message::Resolve { attempt: self.attempt, position: None, decision: Decision::Abort }
    }

    /// A partition that has been asked, and has not voted.
    fn unheard(&self) -> Option<PartitionId> {
        let Stage::Voting { votes, .. } = &self.stage else { return None };
        let silent = self.plan.away.iter().zip(votes).find(|(_, vote)| vote.is_none());
        self.suspect.or(silent.map(|((partition, _), _)| *partition))
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.timeouts.min(4))
    }
}

pub(crate) fn answer_to(repeat: Repeat) -> Response {
    match repeat {
        Repeat::Answered(verdict) => Response::Verdict(verdict),
        Repeat::Reused => Response::Refused(Invalid::IdReused.into()),
        Repeat::TooOld => Response::Unknown(Doubt::TooOld),
    }
}
