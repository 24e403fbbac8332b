//! A batch away from its home: Prepare, then Resolve.

use std::sync::Arc;

use kore_model::Verdict;

use crate::evaluate::Obstacle;
use crate::intent::{State, Turn};
use crate::locks::Lock;
use crate::{
    Ack, Attempt, Decision, Output, Partition, Position, Priority, Results, Share, Vote, rare,
};

impl Partition {
    /// The vote that the attempt's intent stands for, if it has voted and is not yet applied.
    pub fn standing_vote(&self, attempt: Attempt) -> Option<&Vote> {
        match &self.intents.get(&attempt)?.state {
            State::Voted(vote) => Some(vote),
            _ => None,
        }
    }

    pub(crate) fn prepare(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        share: Arc<Share>,
    ) -> Option<Vote> {
        if self.has_intent(attempt) {
            return self.standing_vote(attempt).cloned();
        }
        if let Some(repeat) = share.id.and_then(|id| self.repeat(&id)) {
            return Some(Vote::Repeat(repeat));
        }
        let turn = self.turn(attempt, priority, &share);
        if turn == Turn::Die {
            return Some(Vote::Conflict);
        }
        self.enqueue(attempt, priority, share);
        (turn == Turn::Go).then(|| self.vote(attempt))
    }

    /// Judges a share that has its locks, and keeps as much as the vote needs.
    pub(crate) fn vote(&mut self, attempt: Attempt) -> Vote {
        let intent = &self.intents[&attempt];
        let (position, share) = (intent.position, Arc::clone(&intent.share));
        let vote = match self.evaluate(attempt, &share) {
            Ok(results) => Vote::Yes { position, results },
            Err(Obstacle::Rejection(rejection)) => {
                Vote::No { position: share.id.map(|_| position), rejection }
            }
            Err(Obstacle::Repeat(repeat)) => Vote::Repeat(repeat),
            Err(Obstacle::Conflict) => Vote::Conflict,
        };
        match vote {
            Vote::Yes { .. } => self.intent_mut(attempt).state = State::Voted(vote.clone()),
            Vote::No { position: Some(_), .. } => {
                let id_alone = Arc::new(share.id_alone());
                let is_id = |lock: &Lock| id_alone.locks().any(|id| id.target == lock.target);
                self.unlock(attempt, share.locks().filter(|lock| !is_id(lock)));
                let intent = self.intent_mut(attempt);
                (intent.share, intent.state) = (id_alone, State::Voted(vote.clone()));
            }
            _ => drop(self.release(attempt)),
        }
        vote
    }

    /// Cannot fail: all that could go wrong was ruled out at Prepare, and locked since.
    pub(crate) fn resolve(
        &mut self,
        attempt: Attempt,
        position: Option<Position>,
        decision: Decision,
        out: &mut Vec<Output>,
    ) -> Option<Ack> {
        let ours = |at: &Position| position.is_none_or(|position| position == *at);
        if self.intents.get(&attempt).map(|intent| intent.position).filter(ours).is_none() {
            rare!("a resolve found its intent gone");
            let is_final = matches!(decision, Decision::Commit(_) | Decision::Reject(_));
            return is_final.then_some(Ack::Settled);
        }
        match decision {
            Decision::Abort => {
                let state = self.release(attempt).map(|intent| intent.state);
                assert!(!matches!(state, Some(State::Placed(_))), "{attempt} had committed");
                None
            }
            Decision::Place => {
                let placed = self.apply_intent(attempt, out);
                self.keep_closed(attempt, placed.clone());
                Some(Ack::Placed(placed))
            }
            Decision::Commit(receipt) => {
                self.apply_intent(attempt, out);
                self.settle(attempt, receipt.map(Ok).as_ref());
                Some(Ack::Settled)
            }
            Decision::Reject(rejection) => {
                self.settle(attempt, Some(&Err(rejection)));
                Some(Ack::Settled)
            }
        }
    }

    /// Applies the intent's share unless that has been done, and returns its offsets.
    fn apply_intent(&mut self, attempt: Attempt, out: &mut Vec<Output>) -> Results {
        let intent = self.intent_mut(attempt);
        match std::mem::replace(&mut intent.state, State::Reserved) {
            State::Voted(Vote::Yes { results, .. }) => {
                let share = Arc::clone(&intent.share);
                self.perform(&share, &results, out)
            }
            State::Placed(placed) => placed,
            state => panic!("{attempt} committed without our vote: {state:?}"),
        }
    }

    /// Releases the intent, and keeps the verdict if its share has the request ID.
    pub(crate) fn settle(&mut self, attempt: Attempt, verdict: Option<&Verdict>) {
        if let Some(id) = self.release(attempt).and_then(|intent| intent.share.id) {
            let verdict = verdict.expect("the ID's partition is told the verdict");
            self.request_ids.remember(&id, verdict, self.stamp);
        }
    }
}
