//! Applying a Prepare and a Resolve at a participant, which is any Raft group of a batch other than
//! its home.

use kore_model::FinalOutcome;

use crate::evaluate::EvalError;
use crate::intent::{Intent, IntentState, WaitDie};
use crate::locks::Lock;
use crate::output::Outputs;
use crate::sub_batch::SubBatchRef;
use crate::{
    Ack, ApplyPosition, Attempt, Decision, PartResults, Priority, RaftGroupCommand, RaftGroupState,
    SubBatch, Vote, rare,
};

/// How a Prepare uses its entry's time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PrepareKind {
    /// No quorum had checked that time when the entry was made.
    pub is_unchecked: bool,
    /// The sub-batch's TTLs [begin](crate::ttl_start) with its vote.
    pub begins_ttl: bool,
}

impl RaftGroupState {
    /// The vote of the attempt's intent, if it has voted and is not yet applied.
    pub fn pending_vote(&self, attempt: Attempt) -> Option<&Vote> {
        match &self.intents.get(attempt)?.state {
            IntentState::Voted(vote) => Some(vote),
            _ => None,
        }
    }

    /// The position of the attempt's intent, if its sub-batch is applied and it still holds locks.
    pub fn applied_intent_position(&self, attempt: Attempt) -> Option<ApplyPosition> {
        let intent = self.intents.get(attempt)?;
        matches!(intent.state, IntentState::Applied(_)).then_some(intent.position)
    }

    /// Locks and evaluates the sub-batch. Returns `None` if it has to wait for a lock.
    pub(crate) fn prepare(
        &mut self,
        attempt: Attempt,
        priority: Priority,
        sub_batch: &SubBatchRef,
        kind: PrepareKind,
    ) -> Option<Vote> {
        if self.has_intent(attempt) {
            return self.pending_vote(attempt).cloned();
        }
        let precheck = &self.precheck(sub_batch);
        if precheck.depends_on_time && kind.is_unchecked {
            return Vote::Conflict.into();
        }
        if let Some(id) = &sub_batch.id()
            && let Some(duplicate) = self.judge_id(id)
        {
            let is_settled = self.is_settled(id, &duplicate);
            return Some(if is_settled { Vote::Duplicate(duplicate) } else { Vote::Conflict });
        }
        let action = self.wait_die(attempt, priority, sub_batch);
        if action == WaitDie::Die {
            return Some(Vote::Conflict);
        }
        let ttl_start = kind.begins_ttl.then_some(self.time_bounds.latest);
        let intent = Intent { ttl_start, ..self.enqueue(attempt, priority, sub_batch) };
        if action == WaitDie::Wait {
            self.intents.put(attempt, intent);
            return None;
        }
        let evaluated = self.evaluate(attempt, sub_batch, precheck);
        Some(self.vote(attempt, intent, sub_batch, evaluated))
    }

    /// Casts the vote of an intent that holds its locks, and keeps only the locks that the vote needs.
    #[inline(always)]
    pub(crate) fn vote(
        &mut self,
        attempt: Attempt,
        mut intent: Intent,
        sub_batch: &SubBatchRef,
        evaluated: Result<PartResults, EvalError>,
    ) -> Vote {
        let position = intent.position;
        let vote = match evaluated {
            Ok(results) => Vote::Yes { position, results },
            Err(EvalError::Abort(reason)) => {
                Vote::No { position: sub_batch.id().map(|_| position), reason }
            }
            Err(EvalError::Duplicate(duplicate)) => Vote::Duplicate(duplicate),
            Err(EvalError::Conflict) => Vote::Conflict,
            Err(EvalError::InDoubt) => Vote::InDoubt,
        };
        match vote {
            Vote::Yes { .. } => {
                if let Some(start) = &mut intent.ttl_start {
                    // The intent may have waited for its locks.
                    *start = self.time_bounds.latest;
                    self.note_start();
                }
            }
            Vote::No { position: Some(_), .. } => {
                let id = sub_batch.id().map(Lock::of_id);
                self.unlock(attempt, sub_batch.locks().filter(|&lock| Some(lock) != id));
                intent.sub_batch = SubBatch::id_only(sub_batch.id());
            }
            _ => {
                self.unlock(attempt, sub_batch.locks());
                return vote;
            }
        }
        intent.state = IntentState::Voted(vote.clone());
        self.intents.put(attempt, intent);
        vote
    }

    /// Applies home's decision. Rule 11: this cannot fail, because the Prepare ruled out every
    /// failure, and the locks have been held since.
    pub(crate) fn resolve(
        &mut self,
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: Decision,
        out: &mut Outputs,
    ) -> Option<Ack> {
        let is_commit = matches!(decision, Decision::Commit(_) | Decision::AssignOffsets);
        let ours = |at: &ApplyPosition| position.is_none_or(|position| position == *at);
        let Some(intent) = &mut self.intents.take_if(attempt, |it| ours(&it.position)) else {
            rare!("a resolve found its intent gone");
            let is_lost = |named| self.tears.was_never_made(attempt, named, self.position);
            if is_commit && position.is_some_and(is_lost) {
                rare!("a participant had lost the intent of a committed batch");
                self.report_tear(
                    attempt,
                    "it committed at its home, and our log has lost its part",
                );
            }
            // Even a torn batch is acknowledged. Otherwise home would hold its record for ever.
            return match decision {
                Decision::Commit(_) | Decision::RecordAbort(_) => Some(Ack::Resolved),
                // Usually this is a late duplicate, and home has logged the offsets and ignores the
                // answer. But a trusted disk may have lost the intent, and then without an answer
                // home would hold the batch's locks for ever.
                Decision::AssignOffsets => Some(Ack::OffsetsAssigned(PartResults::default())),
                Decision::Abort => None,
            };
        };
        if is_commit && matches!(intent.state, IntentState::Voted(Vote::No { .. })) {
            // The log lost our vote for the batch, and the intent has voted again. It now has only
            // the request ID, which must still get the outcome, or a retry would run again.
            self.report_tear(attempt, "it committed at its home, and our log has lost its vote");
            intent.state = IntentState::Applied(PartResults::default());
        }
        let sub_batch = &intent.sub_batch.open();
        match decision {
            Decision::Abort => {
                if self.has_begun_to_apply(intent) {
                    // This happens only if home continued from a trusted disk that had lost
                    // entries. A participant cannot check whether it did.
                    rare!("a home had lost the record of a committed batch");
                    self.report_tear(
                        attempt,
                        "we applied our part, and its home has lost the record",
                    );
                }
                self.unlock(attempt, sub_batch.locks());
                None
            }
            // An old disk lost the entry that gave the intent its locks, and our vote with it.
            _ if matches!(intent.state, IntentState::Queued) => {
                self.report_tear(
                    attempt,
                    "it committed at its home, and our log has lost its vote",
                );
                self.unlock(attempt, sub_batch.locks());
                self.resolve(attempt, position, decision, out)
            }
            Decision::AssignOffsets => {
                let Some(offsets) = self.apply_intent(intent, sub_batch, out) else {
                    let again = RaftGroupCommand::Resolve { attempt, position, decision };
                    return self.leave_unfinished(attempt, intent, again, out);
                };
                self.hold_write_locks(attempt, intent.clone(), offsets.clone());
                Some(Ack::OffsetsAssigned(offsets))
            }
            Decision::Commit(receipt) => {
                // No step is left, unless an old disk has lost some that home was told of.
                while self.apply_intent(intent, sub_batch, out).is_none() {}
                self.finish_intent(attempt, sub_batch, receipt.map(Ok).as_ref());
                Some(Ack::Resolved)
            }
            Decision::RecordAbort(reason) => {
                self.finish_intent(attempt, sub_batch, Some(&Err(reason)));
                Some(Ack::Resolved)
            }
        }
    }

    fn report_tear(&mut self, attempt: Attempt, why: &str) {
        self.tears.count += 1;
        self.tears.latest = Some(attempt.term.0.rotate_left(32) ^ attempt.sequence);
        let group = self.id;
        tracing::error!(%group, "batch {attempt} is torn: {why}. Only old disks can do that");
    }

    /// Applies an intent's sub-batch unless that has been done, and returns its events' offsets.
    /// Returns `None` if it has more staged rows to publish.
    #[inline(always)]
    pub(crate) fn apply_intent(
        &mut self,
        Intent { state, position, ttl_start, .. }: &Intent,
        sub_batch: &SubBatchRef,
        out: &mut Outputs,
    ) -> Option<PartResults> {
        match state {
            IntentState::Voted(Vote::Yes { results, .. }) => {
                let offsets = self.apply_sub_batch(sub_batch, results, *ttl_start, out)?;
                self.note_applied(*position, sub_batch);
                Some(offsets)
            }
            IntentState::Applied(offsets) => Some(offsets.clone()),
            _ => panic!("a batch committed without our vote: {state:?}"),
        }
    }

    /// Releases the sub-batch's locks, and stores the outcome if it has the request ID.
    pub(crate) fn finish_intent(
        &mut self,
        attempt: Attempt,
        sub_batch: &SubBatchRef,
        outcome: Option<&FinalOutcome>,
    ) {
        self.unlock(attempt, sub_batch.locks());
        if let Some(id) = &sub_batch.id() {
            let outcome = outcome.expect("the ID's partition is told the outcome");
            self.remember(id, outcome);
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Layout, Term};
    use kore_model::{RaftGroupId, TableId, Timestamp};

    use super::*;
    use crate::locks::LockTarget;
    use crate::part::ExpectRef;
    use crate::{BatchPart, IdLifetime, KeyRef, RequestIdPart, SubBatchHeader};

    /// The hash of a lock is not secret, so a client can make a key collide with its own ID.
    #[test]
    fn a_vote_against_frees_a_key_that_collides_with_the_id() {
        let lifetime = IdLifetime::Generated { created: Timestamp(0) };
        let id = RequestIdPart { digest: [0; 16], fingerprint: [0; 8], lifetime };
        let key = KeyRef { table: TableId(1), bytes: &0xfc68_cca3_6bd4_aac8_u64.to_le_bytes() };
        assert_eq!(LockTarget::row(key), Lock::of_id(id).target);
        let header = SubBatchHeader { id: Some(id), read_limit: None };
        let sub_batch = SubBatch::new(header, &[(0, BatchPart::Expect(key, ExpectRef::Present))]);

        let mut state =
            RaftGroupState::new(RaftGroupId(1), Layout::new(512, None), Default::default());
        let attempt = Attempt {
            home: RaftGroupId(0),
            term: Term(1),
            session: crate::SessionId::HOME,
            sequence: 1,
        };
        let priority = Priority { arrived: Timestamp(0), first: attempt };
        let vote = state.prepare(attempt, priority, &sub_batch.open(), PrepareKind::default());
        assert!(matches!(vote, Some(Vote::No { .. })));
        state.resolve(attempt, None, Decision::Abort, &mut Outputs::new());
        assert!(state.locks.is_empty());
    }

    /// After `recover` or `trust-disk`, the log may lack the entry at which the intent voted for
    /// the batch. It then votes again, and perhaps against.
    #[test]
    fn a_commit_of_an_intent_that_has_voted_against_is_a_tear_and_keeps_its_outcome() {
        for assigns_offsets in [false, true] {
            let lifetime = IdLifetime::Generated { created: Timestamp(0) };
            let id = RequestIdPart { digest: [0; 16], fingerprint: [0; 8], lifetime };
            let key = KeyRef { table: TableId(1), bytes: b"order" };
            let header = SubBatchHeader { id: Some(id), read_limit: None };
            let parts = [(0, BatchPart::Expect(key, ExpectRef::Present))];
            let mut state = RaftGroupState::new(
                RaftGroupId(1),
                Layout::new(512, None),
                std::time::Duration::from_secs(60),
            );
            let (home, session) = (RaftGroupId(0), crate::SessionId::HOME);
            let attempt = Attempt { home, term: Term(1), session, sequence: 1 };
            let priority = Priority { arrived: Timestamp(0), first: attempt };
            let vote = state.prepare(
                attempt,
                priority,
                &SubBatch::new(header, &parts).open(),
                PrepareKind::default(),
            );
            let Some(Vote::No { position, .. }) = vote else { panic!("{vote:?}") };

            let mut resolve = |it| state.resolve(attempt, position, it, &mut Outputs::new());
            if assigns_offsets {
                assert!(matches!(resolve(Decision::AssignOffsets), Some(Ack::OffsetsAssigned(_))));
            }
            let commit = Decision::Commit(Some(Default::default()));
            assert!(matches!(resolve(commit), Some(Ack::Resolved)));
            assert!(state.locks.is_empty() && state.tears.count == 1);
            assert!(state.duplicate(&id).is_some(), "a retry would run again");
        }
    }
}
