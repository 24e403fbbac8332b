//! Applying a Decide at a batch's home. One command evaluates home's sub-batch, applies it and
//! creates the transaction record.
//!
//! Home votes last, in log order. So it holds no lock across a round trip, its events get their
//! offsets only as they commit, and a hot key runs at the speed of one log. See
//! `journal/commit-protocol.md`.

use std::mem::take;

use kore_model::AbortReason;
use kore_model::hint::{cold_path, unlikely};

use crate::evaluate::EvalError;
use crate::intent::{IntentState, WaitDie};
use crate::intent_ring::IntentId;
use crate::output::Outputs;
use crate::sub_batch::SubBatchRef;
use crate::txn_record::Phase;
use crate::{
    ApplyOutput, Attempt, DecideCommand, DecideResult, Duplicate, PackedReceipt, PartResults,
    Participants, RaftGroupCommand, RaftGroupState, TxnRecord, Unfinished, Vote, Voter,
};

impl RaftGroupState {
    /// `votes` is the command's tail. Returns `None` if the batch has committed, and its results
    /// have been gathered. The caller must clear those.
    #[inline(always)]
    pub(crate) fn decide(
        &mut self,
        decide: &DecideCommand,
        votes: Result<&PartResults, &AbortReason>,
        sub_batch: &SubBatchRef,
        out: &mut Outputs,
    ) -> Option<Box<DecideResult>> {
        let (attempt, id) = (decide.attempt, sub_batch.id());
        // Rule 1: once a later term has begun, home may already have reported this attempt as
        // aborted.
        if attempt.term != self.term {
            return ends(DecideResult::Conflict);
        }
        let reserved = self.intents.find(attempt);
        // Rule 4: check the request ID before the votes, because a retry of a committed batch fails
        // its own conditions.
        if let Some(id) = &id
            && let Some(duplicate) = self.judge_id(id)
        {
            self.release_any(reserved);
            // If it is not, the ID is too old, and an earlier copy of the batch may still commit.
            let is_settled = self.is_settled(id, &duplicate);
            return ends(if is_settled {
                DecideResult::Duplicate(duplicate)
            } else {
                DecideResult::Conflict
            });
        }
        if self.fence_stops(sub_batch, decide.voters) {
            self.release_any(reserved);
            return ends(DecideResult::Conflict);
        }
        match self.wait_die(reserved, &decide.priority, sub_batch) {
            WaitDie::Proceed => {}
            WaitDie::Die => return ends(DecideResult::Conflict),
            // Queueing takes a second Decide, and a remote coordinator sends only one.
            WaitDie::Wait if attempt.is_remote() => return ends(DecideResult::Conflict),
            WaitDie::Wait => return ends(self.queue_decide(decide, reserved, sub_batch)),
        }
        let away = match votes {
            Ok(away) => away,
            Err(reason) => {
                let error = self.weigh_vote_against(reason, sub_batch);
                return ends(self.decide_against(decide, reserved, sub_batch, error));
            }
        };
        let own = match self.evaluate(id.as_ref(), sub_batch, self.precheck(sub_batch)) {
            Ok(own) => own,
            Err(error) => return ends(self.decide_against(decide, reserved, sub_batch, error)),
        };
        if own.read_bytes() + away.read_bytes() > sub_batch.read_bytes_max() {
            let error = AbortReason::ReadsTooLarge.into();
            return ends(self.decide_against(decide, reserved, sub_batch, error));
        }

        let is_applied = self.apply_sub_batch(sub_batch, &own, None, out);
        let (results, mut has_events, mut has_id) = (&mut self.spares.results, false, false);
        for voter in decide.voters {
            let participant = voter.participant();
            for (number, written) in voter.writes().iter(participant.position) {
                results.add_write(number, written);
            }
            has_events |= participant.has_events;
            has_id |= participant.has_id;
        }
        results.add(away);
        results.add(&own);
        if unlikely(!is_applied || has_events) {
            let unapplied = (!is_applied).then_some(own);
            return ends(self.await_offsets(decide, reserved, sub_batch, unapplied));
        }
        own.discard();
        results.sort();
        if !decide.voters.is_empty() {
            let phase = Phase::Resolving(
                has_id.then(|| Ok(PackedReceipt::of_outcome(results.pack())).into()),
            );
            let (committed, participants) = (Some(self.commit_time()), participants_of(decide));
            self.insert_record(attempt, TxnRecord { participants, phase, committed });
        }
        self.release_any(reserved);
        if let Some(id) = &id {
            self.note_start();
            self.request_ids.remember(id, self.spares.results.pack(), self.time_bounds);
        }
        None
    }

    #[inline(always)]
    fn release_any(&mut self, intent: Option<IntentId>) {
        if let Some(id) = intent {
            cold_path();
            self.release(id);
        }
    }

    #[cold]
    fn queue_decide(
        &mut self,
        decide: &DecideCommand,
        reserved: Option<IntentId>,
        sub_batch: &SubBatchRef,
    ) -> DecideResult {
        assert!(reserved.is_none(), "{} has one intent here at a time", decide.attempt);
        self.enqueue_decide(decide, sub_batch);
        DecideResult::Queued
    }

    fn enqueue_decide(&mut self, decide: &DecideCommand, sub_batch: &SubBatchRef) -> IntentId {
        let position = self.position_for(decide.attempt);
        self.enqueue((decide.attempt, position), decide.priority, None, sub_batch)
    }

    /// Another copy of a late batch may have committed, so a vote against it is no outcome.
    #[cold]
    fn weigh_vote_against(&self, reason: &AbortReason, sub_batch: &SubBatchRef) -> EvalError {
        match sub_batch.id() {
            Some(id) if self.is_misdated(&id) => EvalError::Duplicate(Duplicate::TooOld),
            Some(id) if id.lifetime.is_from_future(self.time()) => Duplicate::FromFuture.into(),
            Some(id) if self.may_be_too_old(&id) => EvalError::InDoubt,
            _ => EvalError::Abort(reason.clone()),
        }
    }

    #[cold]
    fn decide_against(
        &mut self,
        decide: &DecideCommand,
        reserved: Option<IntentId>,
        sub_batch: &SubBatchRef,
        error: EvalError,
    ) -> DecideResult {
        self.release_any(reserved);
        let outcome = match error {
            EvalError::Abort(reason) => Err(reason),
            EvalError::Duplicate(duplicate) => return DecideResult::Duplicate(duplicate),
            EvalError::Conflict => return DecideResult::Conflict,
            EvalError::InDoubt => return DecideResult::InDoubt,
        };
        // Rule 5: store an abort too. Otherwise a delayed copy of the batch could commit after the
        // caller had been told that it aborted.
        if let Some(id) = &sub_batch.id() {
            self.remember(id, &outcome);
        }
        let participants = participants_of(decide);
        let record = TxnRecord::resolving(participants, &outcome, Some(self.commit_time()));
        if !record.participants.is_empty() {
            self.insert_record(decide.attempt, record);
        }
        DecideResult::Final(outcome)
    }

    /// Keeps the gathered results and home's locks until a Complete. `unapplied` has home's own results
    /// if it has staged rows left to publish.
    #[inline(never)]
    fn await_offsets(
        &mut self,
        decide: &DecideCommand,
        reserved: Option<IntentId>,
        sub_batch: &SubBatchRef,
        unapplied: Option<PartResults>,
    ) -> DecideResult {
        let id = match reserved {
            // Take a new position, because a late abort could still name the reservation's.
            Some(id) => {
                let position = self.next_position();
                self.intents.renew(id, position);
                id
            }
            None => self.enqueue_decide(decide, sub_batch),
        };
        if let Some(results) = unapplied {
            // Completes publish the rest. Reads wait for this as for a participant's vote.
            let vote = Vote::Yes { position: self.intents[id].position, results };
            self.intents.set_state(id, IntentState::Voted(vote));
        } else {
            self.hold_write_locks(id, sub_batch, PartResults::default());
        }
        let phase = Phase::AwaitingOffsets(self.spares.results.take().into());
        let participants = participants_of(decide);
        let record = TxnRecord { participants, phase, committed: Some(self.commit_time()) };
        self.insert_record(decide.attempt, record);
        DecideResult::AwaitingOffsets
    }

    /// Records the offsets of the batch's events on other Raft groups, and releases home's locks. A
    /// duplicate of the command does nothing.
    pub(crate) fn complete(
        &mut self,
        attempt: Attempt,
        offsets: PartResults,
        out: &mut Outputs,
    ) -> Option<DecideResult> {
        self.records.get(attempt).filter(|record| record.is_awaiting_offsets())?;
        let id = self.intents.find(attempt).expect("home's intent still holds its write locks");
        let intent = &self.intents[id].clone();
        if !self.apply_intent(intent, &intent.sub_batch.open(), out) {
            let again = RaftGroupCommand::Complete { attempt, offsets };
            out.push(ApplyOutput::Unfinished(Unfinished::Complete(again.into())));
            return None;
        }
        let (record, results) = (self.records.get_mut(attempt)?, &mut self.spares.results);
        let Phase::AwaitingOffsets(earlier) = &record.phase else { return None };
        // The record already has home's own offsets.
        results.clear();
        results.add(earlier);
        results.add(&offsets);
        results.sort();
        let outcome = Ok(results.receipt());
        results.clear();
        *record = TxnRecord::resolving(take(&mut record.participants), &outcome, record.committed);
        if record.participants.is_empty() {
            self.records.forget(crate::ForgetCommand::only(attempt));
        }
        self.release(id);
        self.finish_intent(intent, &outcome);
        Some(DecideResult::Final(outcome))
    }

    #[inline(always)]
    fn insert_record(&mut self, attempt: Attempt, record: TxnRecord) {
        // A remote coordinator's Decide is another node's input, so it must not be able to stop us.
        // The gate at home's leader admits only one for each attempt (rule 13).
        let is_new = self.records.insert(attempt, record);
        assert!(is_new || attempt.is_remote(), "{attempt} is decided once");
    }
}

#[inline(always)]
fn participants_of(decide: &DecideCommand) -> Participants {
    match decide.voters {
        [only] => Participants::from_buf_and_len([only.participant(); 2], 1),
        [first, second] => Participants::from_buf([first.participant(), second.participant()]),
        voters => voters.iter().map(Voter::participant).collect(),
    }
}

/// A result other than a commit. It is boxed, so that a follower has nothing to drop after a commit.
#[cold]
fn ends(result: DecideResult) -> Option<Box<DecideResult>> {
    Some(result.into())
}
