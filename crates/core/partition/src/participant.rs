//! Applying a Prepare and a Resolve at a participant, which is any Raft group of a batch other than
//! its home.

use kore_model::hint::{cold_path, unlikely};
use kore_model::{FinalOutcome, Timestamp};

use crate::evaluate::EvalError;
use crate::intent::{Intent, IntentState, WaitDie};
use crate::intent_ring::IntentId;
use crate::locks::{Lock, LockMode};
use crate::output::Outputs;
use crate::prefetch::Footprint;
use crate::sub_batch::SubBatchRef;
use crate::{
    Ack, ApplyOutput, ApplyPosition, Attempt, Decision, PartResults, PrepareCommand,
    RaftGroupState, ResolveCommand, SubBatch, Unfinished, Vote, rare,
};

/// What has become of a Prepare.
pub(crate) enum Prepared {
    /// The attempt has this intent, which has the vote unless it waits for a lock.
    Held(IntentId),
    Refused(Box<Vote>),
}

impl RaftGroupState {
    /// The vote of the attempt's intent, if it has voted and is not yet applied.
    pub fn pending_vote(&self, attempt: Attempt) -> Option<&Vote> {
        self.intents.get(attempt)?.pending_vote()
    }

    /// The position of the attempt's intent, if its sub-batch is applied and it still holds locks.
    pub fn applied_intent_position(&self, attempt: Attempt) -> Option<ApplyPosition> {
        let intent = self.intents.get(attempt)?;
        matches!(intent.state, IntentState::Applied(_)).then_some(intent.position)
    }

    /// Locks and evaluates the sub-batch.
    #[inline(always)]
    pub(crate) fn prepare(
        &mut self,
        prepare: &PrepareCommand,
        sub_batch: &SubBatchRef,
        footprint: &Option<Footprint>,
    ) -> Prepared {
        let &PrepareCommand { attempt, ref priority, .. } = prepare;
        if let Some(id) = self.intents.find(attempt) {
            cold_path();
            return Prepared::Held(id);
        }
        let precheck = self.precheck(sub_batch);
        if unlikely(precheck.depends_on_time(sub_batch) && !prepare.is_checked) {
            return Prepared::Refused(Vote::Conflict.into());
        }
        let request_id = sub_batch.id();
        if let Some(id) = &request_id
            && let Some(duplicate) = self.judge_id(id)
        {
            let is_settled = self.is_settled(id, &duplicate);
            let vote = if is_settled { Vote::Duplicate(duplicate) } else { Vote::Conflict };
            return Prepared::Refused(vote.into());
        }
        // Nothing changes the locks between here and where the intent takes them.
        let vacancy = sub_batch.sole_lock().and_then(|target| self.intents.vacancy(target));
        let action = match vacancy {
            Some(_) => WaitDie::Proceed,
            None => self.wait_die(None, priority, sub_batch),
        };
        if unlikely(action == WaitDie::Die) {
            return Prepared::Refused(Box::new(Vote::Conflict));
        }
        let position = self.position_for(attempt);
        let ttl_start = prepare.begins_ttl.then_some(self.time_bounds.latest);
        if unlikely(action == WaitDie::Wait) {
            return Prepared::Held(self.enqueue(
                (attempt, position),
                *priority,
                ttl_start,
                sub_batch,
            ));
        }
        let results = match self.evaluate(request_id.as_ref(), sub_batch, precheck) {
            Ok(results) => results,
            Err(error) => {
                cold_path();
                let id = self.enqueue((attempt, position), *priority, ttl_start, sub_batch);
                return Prepared::Refused(self.vote_against(id, sub_batch, error).into());
            }
        };
        if prepare.begins_ttl {
            self.note_start();
        }
        let (since, shared) = (self.time_bounds.earliest, sub_batch.to_shared());
        let id = self.intents.push_with(
            attempt,
            footprint,
            #[inline(always)]
            || {
                let state = IntentState::Voted(Vote::Yes { position, results });
                Intent { position, since, priority: *priority, sub_batch: shared, state, ttl_start }
            },
        );
        match vacancy {
            Some(vacancy) => self.intents.occupy(id, vacancy),
            None => self.lock_all(id, sub_batch),
        }
        Prepared::Held(id)
    }

    #[inline(always)]
    pub(crate) fn vote_of(&self, prepared: Prepared) -> Option<Vote> {
        match prepared {
            Prepared::Held(id) => match self.intents[id].pending_vote()? {
                &Vote::Yes { position, ref results } => {
                    Some(Vote::Yes { position, results: results.clone() })
                }
                vote => Some(vote.clone()),
            },
            Prepared::Refused(vote) => Some(*vote),
        }
    }

    /// Casts the vote of an intent that has waited for its locks. Its TTLs begin only now.
    pub(crate) fn vote_after_waiting(&mut self, id: IntentId, results: PartResults) -> Vote {
        let Intent { position, ttl_start, .. } = self.intents.get_mut(id);
        let vote = Vote::Yes { position: *position, results };
        if let Some(start) = ttl_start {
            *start = self.time_bounds.latest;
            self.note_start();
        }
        self.intents.set_state(id, IntentState::Voted(vote.clone()));
        vote
    }

    /// Casts any other vote, and keeps only the lock that the vote needs.
    #[cold]
    pub(crate) fn vote_against(
        &mut self,
        id: IntentId,
        sub_batch: &SubBatchRef,
        error: EvalError,
    ) -> Vote {
        let position = sub_batch.id().map(|_| self.intents[id].position);
        let vote = match error {
            EvalError::Abort(reason) => Vote::No { position, reason },
            EvalError::Duplicate(duplicate) => Vote::Duplicate(duplicate),
            EvalError::Conflict => Vote::Conflict,
            EvalError::InDoubt => Vote::InDoubt,
        };
        if let Vote::No { position: Some(_), .. } = vote {
            let kept = sub_batch.id().map(Lock::of_id);
            self.unlock(id, sub_batch.locks().filter(|&lock| Some(lock) != kept));
            self.intents.get_mut(id).sub_batch = SubBatch::id_only(sub_batch.id());
            self.intents.set_state(id, IntentState::Voted(vote.clone()));
        } else {
            self.release(id);
        }
        vote
    }

    /// Applies home's decision. Rule 11: this cannot fail, because the Prepare ruled out every
    /// failure, and the locks have been held since.
    #[inline(always)]
    pub(crate) fn resolve(
        &mut self,
        resolve: &ResolveCommand,
        likely: Option<IntentId>,
        decision: &Decision,
        out: &mut Outputs,
    ) -> Option<Ack> {
        let Decision::Commit(receipt) = decision else {
            return self.resolve_otherwise(resolve, decision, out);
        };
        let has_voted = |&id: &IntentId| {
            self.intents.get_at(id, &resolve.attempt).is_some_and(|it| it.has_voted_for(resolve))
        };
        let Some(id) = likely.filter(has_voted).or_else(|| self.find_for(resolve, decision)) else {
            return self.resolve_without_intent(resolve, decision);
        };
        let Intent { position, sub_batch: shared, state, mut ttl_start, .. } =
            self.intents.take(id);
        self.start_ttls_at(resolve, &mut ttl_start);
        let sub_batch = &shared.open();
        match sub_batch.sole_lock() {
            Some(target) => self.unlock(id, [Lock { target, mode: LockMode::Replace }]),
            None => self.unlock_all(id, sub_batch),
        }
        // No step is left, unless an old disk has lost some that home was told of.
        while unlikely(!self.apply_in_state(&state, position, ttl_start, sub_batch, out)) {}
        state.discard();
        self.spares.results.clear();
        if let Some(id) = &sub_batch.id() {
            let receipt = receipt.as_ref().expect("the ID's partition is told the outcome");
            self.note_start();
            self.request_ids.remember(id, receipt.outcome_bytes(), self.time_bounds);
        }
        self.spares.resolved.push(shared);
        Some(Ack::Resolved)
    }

    #[cold]
    #[inline(never)]
    fn resolve_otherwise(
        &mut self,
        resolve: &ResolveCommand,
        decision: &Decision,
        out: &mut Outputs,
    ) -> Option<Ack> {
        let Some(id) = self.find_for(resolve, decision) else {
            return self.resolve_without_intent(resolve, decision);
        };
        if *decision == Decision::AssignOffsets {
            return self.assign_offsets(resolve, id, out);
        }
        let intent = &self.release(id);
        if let Decision::RecordAbort(reason) = decision {
            self.finish_intent(intent, &Err(reason.clone()));
            return Some(Ack::Resolved);
        }
        if self.has_begun_to_apply(intent) {
            // This happens only if home continued from a trusted disk that had lost entries. A
            // participant cannot check whether it did.
            rare!("a home had lost the record of a committed batch");
            self.report_tear(
                resolve.attempt,
                "we applied our part, and its home has lost the record",
            );
        }
        None
    }

    /// The intent that is to take the decision.
    #[cold]
    fn find_for(&mut self, resolve: &ResolveCommand, decision: &Decision) -> Option<IntentId> {
        let id = self.intents.find(resolve.attempt)?;
        match &self.intents[id] {
            intent if intent.has_voted_for(resolve) => Some(id),
            intent if intent.is_named_by(resolve) => {
                self.check_for_lost_vote(resolve, decision, id)
            }
            _ => None,
        }
    }

    /// If an intent is told of a commit for which it has not voted, an old disk has lost the entry at which
    /// it did. Returns the intent, if it can still take the decision.
    #[cold]
    fn check_for_lost_vote(
        &mut self,
        resolve: &ResolveCommand,
        decision: &Decision,
        id: IntentId,
    ) -> Option<IntentId> {
        let why = "it committed at its home, and our log has lost its vote";
        match self.intents[id].state {
            IntentState::Queued if *decision != Decision::Abort => {
                self.report_tear(resolve.attempt, why);
                self.release(id);
                return None;
            }
            // It has voted again, and now has only the request ID. That must still get the outcome, or
            // a retry would run again.
            IntentState::Voted(Vote::No { .. }) if decision.is_commit() => {
                self.report_tear(resolve.attempt, why);
                self.intents.set_state(id, IntentState::Applied(PartResults::default()));
            }
            _ => {}
        }
        Some(id)
    }

    #[cold]
    #[inline(never)]
    fn resolve_without_intent(
        &mut self,
        &ResolveCommand { attempt, position, .. }: &ResolveCommand,
        decision: &Decision,
    ) -> Option<Ack> {
        rare!("a resolve found its intent gone");
        let is_lost = |named| self.tears.was_never_made(attempt, named, self.position);
        if decision.is_commit() && position.is_some_and(is_lost) {
            rare!("a participant had lost the intent of a committed batch");
            self.report_tear(attempt, "it committed at its home, and our log has lost its part");
        }
        // Even a torn batch is acknowledged. Otherwise home would hold its record for ever.
        match decision {
            Decision::Commit(_) | Decision::RecordAbort(_) => Some(Ack::Resolved),
            // Usually this is a late duplicate, and home has logged the offsets and ignores the
            // answer. But a trusted disk may have lost the intent, and then without an answer
            // home would hold the batch's locks for ever.
            Decision::AssignOffsets => Some(Ack::OffsetsAssigned(PartResults::default())),
            Decision::Abort => None,
        }
    }

    #[inline(never)]
    fn assign_offsets(
        &mut self,
        resolve: &ResolveCommand,
        id: IntentId,
        out: &mut Outputs,
    ) -> Option<Ack> {
        let intent = &mut self.intents[id].clone();
        self.start_ttls_at(resolve, &mut intent.ttl_start);
        self.intents.get_mut(id).ttl_start = intent.ttl_start;
        let sub_batch = &intent.sub_batch.open();
        if !self.apply_intent(intent, sub_batch, out) {
            out.push(ApplyOutput::Unfinished(Unfinished::Resolve(
                resolve.attempt,
                resolve.position,
            )));
            return None;
        }
        let offsets = self.spares.results.take();
        self.hold_write_locks(id, sub_batch, offsets.clone());
        Some(Ack::OffsetsAssigned(offsets))
    }

    fn report_tear(&mut self, attempt: Attempt, why: &str) {
        self.tears.count += 1;
        self.tears.latest = Some(attempt.term.0.rotate_left(32) ^ attempt.sequence);
        let group = self.id;
        tracing::error!(%group, "batch {attempt} is torn: {why}. Only old disks can do that");
    }

    /// Applies an intent's sub-batch unless that has been done, and gathers its events' offsets.
    /// Returns false if it has more staged rows to publish.
    pub(crate) fn apply_intent(
        &mut self,
        Intent { state, position, ttl_start, .. }: &Intent,
        sub_batch: &SubBatchRef,
        out: &mut Outputs,
    ) -> bool {
        self.apply_in_state(state, *position, *ttl_start, sub_batch, out)
    }

    /// The same, for the fields of an intent that has been taken apart.
    #[inline(always)]
    fn apply_in_state(
        &mut self,
        state: &IntentState,
        position: ApplyPosition,
        ttl_start: Option<Timestamp>,
        sub_batch: &SubBatchRef,
        out: &mut Outputs,
    ) -> bool {
        match state {
            IntentState::Voted(Vote::Yes { results, .. }) => {
                if !self.apply_sub_batch(sub_batch, results, ttl_start, out) {
                    return false;
                }
                self.note_applied(position, sub_batch);
            }
            IntentState::Applied(offsets) => self.spares.results.add(offsets),
            _ => panic!("a batch committed without our vote: {state:?}"),
        }
        true
    }

    /// Stores the outcome of an intent that has been released, if it has the request ID.
    pub(crate) fn finish_intent(&mut self, intent: &Intent, outcome: &FinalOutcome) {
        if let Some(id) = &intent.sub_batch.open().id() {
            self.remember(id, outcome);
        }
    }
}

#[cfg(test)]
impl RaftGroupState {
    /// Prepares the sub-batch by the state's present time.
    pub(crate) fn prepare_checked(
        &mut self,
        attempt: Attempt,
        priority: crate::Priority,
        sub_batch: &SubBatch,
    ) -> Option<Vote> {
        let (is_checked, begins_ttl, open) = (true, false, &sub_batch.open());
        let sub_batch = sub_batch.bytes();
        let prepare = PrepareCommand { attempt, priority, is_checked, begins_ttl, sub_batch };
        let prepared = self.prepare(&prepare, open, &None);
        self.vote_of(prepared)
    }

    pub(crate) fn resolve_now(
        &mut self,
        attempt: Attempt,
        position: Option<ApplyPosition>,
        decision: &Decision,
    ) -> Option<Ack> {
        let mut bytes = Vec::new();
        ResolveCommand::write(attempt, position, decision, None, &mut bytes);
        self.resolve(&ResolveCommand::read(&bytes).unwrap().0, None, decision, &mut Outputs::new())
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Layout, Term};
    use kore_model::{RaftGroupId, TableId, Timestamp};

    use super::*;
    use crate::locks::LockTarget;
    use crate::part::ExpectRef;
    use crate::{BatchPart, IdLifetime, KeyRef, Priority, RequestIdPart, SubBatchHeader};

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
        let vote = state.prepare_checked(attempt, priority, &sub_batch);
        assert!(matches!(vote, Some(Vote::No { .. })));
        state.resolve_now(attempt, None, &Decision::Abort);
        assert!(!state.intents.has_locks());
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
            let vote = state.prepare_checked(attempt, priority, &SubBatch::new(header, &parts));
            let Some(Vote::No { position, .. }) = vote else { panic!("{vote:?}") };

            let mut resolve = |it| state.resolve_now(attempt, position, &it);
            if assigns_offsets {
                assert!(matches!(resolve(Decision::AssignOffsets), Some(Ack::OffsetsAssigned(_))));
            }
            let commit = Decision::Commit(Some((&kore_model::Receipt::default()).into()));
            assert!(matches!(resolve(commit), Some(Ack::Resolved)));
            assert!(!state.intents.has_locks() && state.tears.count == 1);
            assert!(state.duplicate(&id).is_some(), "a retry would run again");
        }
    }
}
