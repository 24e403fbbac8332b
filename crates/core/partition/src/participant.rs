//! A batch away from its home: Prepare, then Resolve.

use kore_model::FinalOutcome;

use crate::evaluate::Obstacle;
use crate::intent::{Intent, State, Turn};
use crate::locks::Lock;
use crate::output::Outputs;
use crate::share::ShareRef;
use crate::{
    Ack, Attempt, Decision, Partition, ApplyPosition, Priority, PartResults, SubBatch, Vote, epoch,
    rare,
};

impl Partition {
    /// The vote that the attempt's intent stands for, if it has voted and is not yet applied.
    pub fn standing_vote(&self, attempt: Attempt) -> Option<&Vote> {
        match &self.intents.get(attempt)?.state {
            State::Voted(vote) => Some(vote),
            _ => None,
        }
    }

    /// The position of the attempt's intent, if its share is applied and its keys are still closed.
    pub fn placed_at(&self, attempt: Attempt) -> Option<ApplyPosition> {
        let intent = self.intents.get(attempt)?;
        matches!(intent.state, State::Placed(_)).then_some(intent.position)
    }

    pub(crate) fn prepare(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        share: &ShareRef,
    ) -> Option<Vote> {
        if self.has_intent(attempt) {
            return self.standing_vote(attempt).cloned();
        }
        if let Some(repeat) = share.id.and_then(|id| self.repeat(&id)) {
            return Some(Vote::Duplicate(repeat));
        }
        let turn = self.turn(attempt, priority, share);
        if turn == Turn::Die {
            return Some(Vote::Conflict);
        }
        let intent = self.enqueue(attempt, priority, share);
        if turn == Turn::Wait {
            self.intents.put(attempt, intent);
            return None;
        }
        Some(self.vote(attempt, intent, share))
    }

    /// Judges an intent that has its locks, and keeps as much of it as the vote needs.
    pub(crate) fn vote(&mut self, attempt: Attempt, mut intent: Intent, share: &ShareRef) -> Vote {
        let position = intent.position;
        let vote = match self.evaluate(attempt, share) {
            Ok(results) => Vote::Yes { position, results },
            Err(Obstacle::Rejection(rejection)) => {
                Vote::No { position: share.id.map(|_| position), rejection }
            }
            Err(Obstacle::Duplicate(repeat)) => Vote::Duplicate(repeat),
            Err(Obstacle::Conflict) => Vote::Conflict,
        };
        match vote {
            Vote::Yes { .. } => {}
            Vote::No { position: Some(_), .. } => {
                let id = share.id.map(Lock::of_id);
                self.unlock(attempt, share.locks().filter(|&lock| Some(lock) != id));
                intent.share = SubBatch::id_alone(share.id);
            }
            _ => {
                self.unlock(attempt, share.locks());
                return vote;
            }
        }
        intent.state = State::Voted(vote.clone());
        self.intents.put(attempt, intent);
        vote
    }

    /// Cannot fail: all that could go wrong was ruled out at Prepare, and locked since.
    pub(crate) fn resolve(
        &mut self,
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
        out: &mut Outputs,
    ) -> Option<Ack> {
        let ours = |at: &ApplyPosition| position.is_none_or(|position| position == *at);
        if self.intents.get(attempt).map(|intent| intent.position).filter(ours).is_none() {
            rare!("a resolve found its intent gone");
            return match decision {
                Decision::Commit(_) | Decision::Reject(_) => Some(Ack::Settled),
                // This is a late copy, and home has logged the offsets and ignores the answer. Or
                // else a trusted disk lost entries, and home would keep the batch's keys locked.
                Decision::Place => Some(Ack::Placed(PartResults::default())),
                Decision::Abort => None,
            };
        }
        let intent = self.intents.take(attempt).expect("it is there");
        let share = &intent.share.open();
        match decision {
            Decision::Abort => {
                if matches!(intent.state, State::Placed(_)) {
                    // Only a trusted disk can do that. Nothing here can tell whether one was.
                    rare!("a home had lost the record of a committed batch");
                    tracing::error!(
                        "batch {attempt} is torn: partition {} applied its share, and its home has \
                         since lost the record. Only a disk that forgot can do that",
                        self.id
                    );
                }
                self.unlock(attempt, share.locks());
                None
            }
            // The entry that gave the intent its locks was lost, and with it our vote.
            _ if matches!(intent.state, State::Queued) && epoch(self.term) > 0 => {
                self.unlock(attempt, share.locks());
                self.resolve(attempt, position, decision, out)
            }
            Decision::Place => {
                let placed = self.apply_intent(&intent.state, share, out);
                self.keep_closed(attempt, intent.clone(), placed.clone());
                Some(Ack::Placed(placed))
            }
            Decision::Commit(receipt) => {
                self.apply_intent(&intent.state, share, out);
                self.settle(attempt, share, receipt.map(Ok).as_ref());
                Some(Ack::Settled)
            }
            Decision::Reject(rejection) => {
                self.settle(attempt, share, Some(&Err(rejection)));
                Some(Ack::Settled)
            }
        }
    }

    /// Applies an intent's share unless that has been done, and returns its offsets.
    fn apply_intent(&mut self, state: &State, share: &ShareRef, out: &mut Outputs) -> PartResults {
        match state {
            State::Voted(Vote::Yes { results, .. }) => self.perform(share, results, out),
            State::Placed(placed) => placed.clone(),
            _ => panic!("a batch committed without our vote: {state:?}"),
        }
    }

    /// Unlocks the share, and keeps the verdict if it has the request ID.
    pub(crate) fn settle(
        &mut self,
        attempt: Attempt,
        share: &ShareRef,
        verdict: Option<&FinalOutcome>,
    ) {
        self.unlock(attempt, share.locks());
        if let Some(id) = &share.id {
            let verdict = verdict.expect("the ID's partition is told the verdict");
            self.request_ids.remember(id, verdict, self.stamp);
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{PartitionId, TableId, Timestamp};

    use super::*;
    use crate::locks::Target;
    use crate::part::ExpectRef;
    use crate::{SubBatchHeader, IdLifetime, RequestIdPart, KeyRef, BatchPart};

    /// The hash of a lock is not secret, so a client can make a key collide with its own ID.
    #[test]
    fn a_vote_against_frees_a_key_that_collides_with_the_id() {
        let lifetime = IdLifetime::Minted { created: Timestamp(0) };
        let id = RequestIdPart { digest: [0; 16], fingerprint: [0; 8], lifetime };
        let key = KeyRef { table: TableId(1), bytes: &0xfc68_cca3_6bd4_aac8_u64.to_le_bytes() };
        assert_eq!(Target::row(key), Lock::of_id(id).target);
        let head = SubBatchHeader { id: Some(id), read_limit: None };
        let share = SubBatch::new(head, &[(0, BatchPart::Expect(key, ExpectRef::Present))]);

        let mut partition = Partition::new(PartitionId(1), Default::default());
        let attempt =
            Attempt { home: PartitionId(0), term: 1, session: crate::SessionId::HOME, sequence: 1 };
        let priority = Priority { arrived: Timestamp(0), first: attempt };
        let vote = partition.prepare(attempt, priority, &share.open());
        assert!(matches!(vote, Some(Vote::No { .. })));
        partition.resolve(attempt, None, Decision::Abort, &mut Outputs::new());
        assert!(partition.locks.is_empty());
    }
}
