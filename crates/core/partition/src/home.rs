//! Applying a Decide at a batch's home. One command evaluates home's sub-batch, applies it and
//! creates the transaction record.
//!
//! Home votes last, in log order. So it holds no lock across a round trip, its events get their
//! offsets only as they commit, and a hot key runs at the speed of one log. See
//! `journal/commit-protocol.md`.

use std::mem::take;

use kore_model::{AbortReason, FinalOutcome};

use crate::evaluate::EvalError;
use crate::intent::{Intent, IntentState, WaitDie};
use crate::output::Outputs;
use crate::sub_batch::SubBatchRef;
use crate::txn_record::Phase;
use crate::{
    Attempt, CommitTime, Decide, DecideResult, Duplicate, PartResults, Participants,
    RaftGroupCommand, RaftGroupState, TxnRecord, Vote,
};

impl RaftGroupState {
    /// The partition that brought the batch to this group as its home: that of the first event, or else of
    /// the first write. It is a guess if the batch named its home.
    pub fn home_of(&self, sub_batch: &crate::SubBatch) -> kore_model::PartitionId {
        let (mut appended, mut written) = (None, None);
        sub_batch.open().try_for_each_part(
            #[inline(always)]
            |_, part| {
                match *part {
                    crate::BatchPart::Write(key, _) => _ = written.get_or_insert(key),
                    _ if part.is_event() => appended = part.event_log(self.id),
                    _ => {}
                }
                appended.is_none().then_some(())
            },
        );
        (appended.map(|log| log.partition))
            .or_else(|| written.map(|key| self.layout.partition_of_stored_key(key.bytes)))
            .unwrap_or(self.id.first_partition())
    }

    pub(crate) fn decide(
        &mut self,
        decide: &mut Decide<&[u8]>,
        sub_batch: &SubBatchRef,
        out: &mut Outputs,
    ) -> DecideResult {
        let Decide { attempt, priority, ref votes, ref mut participants, .. } = *decide;
        let participants = take(participants);
        // Rule 1: once a later term has begun, home may already have reported this attempt as
        // aborted.
        if attempt.term != self.term {
            return DecideResult::Conflict;
        }
        // Rule 4: check the request ID before the votes, because a retry of a committed batch fails
        // its own conditions.
        if let Some(id) = &sub_batch.id()
            && let Some(duplicate) = self.judge_id(id)
        {
            self.release(attempt);
            // If it is not, the ID is too old, and an earlier copy of the batch may still commit.
            let is_settled = self.is_settled(id, &duplicate);
            return if is_settled {
                DecideResult::Duplicate(duplicate)
            } else {
                DecideResult::Conflict
            };
        }
        if self.fence_stops(sub_batch, &participants) {
            self.release(attempt);
            return DecideResult::Conflict;
        }
        match self.wait_die(attempt, priority, sub_batch) {
            WaitDie::Proceed => {}
            WaitDie::Die => return DecideResult::Conflict,
            // Queueing takes a second Decide, and a remote coordinator sends only one.
            WaitDie::Wait if attempt.is_remote() => return DecideResult::Conflict,
            WaitDie::Wait => {
                let intent = self.enqueue(attempt, priority, sub_batch);
                self.intents.put(attempt, intent);
                return DecideResult::Queued;
            }
        }
        // Another copy of a late one may have committed, so a vote against it is no outcome.
        let on_abort = |reason: &AbortReason| match sub_batch.id() {
            Some(id) if self.is_misdated(&id) => EvalError::Duplicate(Duplicate::TooOld),
            Some(id) if id.lifetime.is_from_future(self.time()) => Duplicate::FromFuture.into(),
            Some(id) if self.may_be_too_old(&id) => EvalError::InDoubt,
            _ => EvalError::Abort(reason.clone()),
        };
        let evaluated = votes.as_ref().map_err(on_abort).and_then(|away| {
            let own = self.evaluate(attempt, sub_batch, &self.precheck(sub_batch))?;
            if own.read_bytes() + away.read_bytes() > sub_batch.read_bytes_max() {
                return Err(AbortReason::ReadsTooLarge.into());
            }
            Ok((own, away))
        });
        let outcome = match evaluated {
            Ok((mut own, away)) => {
                let offsets = self.apply_sub_batch(sub_batch, &own, None, out);
                let (is_unfinished, offsets) = (offsets.is_none(), offsets.unwrap_or_default());
                if is_unfinished || participants.iter().any(|participant| participant.has_events) {
                    let intent = match self.intents.take(attempt) {
                        // Take a new position, because a late abort could still name the
                        // reservation's.
                        Some(reserved) => Intent { position: self.next_position(), ..reserved },
                        None => self.enqueue(attempt, priority, sub_batch),
                    };
                    if is_unfinished {
                        // Completes publish the rest. Reads wait for this as for a participant's vote.
                        let vote = Vote::Yes { position: intent.position, results: own.clone() };
                        self.intents
                            .put(attempt, Intent { state: IntentState::Voted(vote), ..intent });
                    } else {
                        self.hold_write_locks(attempt, intent, PartResults::default());
                    }
                    own.merge(&offsets);
                    own.merge(away);
                    let phase = Phase::AwaitingOffsets(own.into());
                    let record =
                        TxnRecord { participants, phase, committed: Some(self.commit_time()) };
                    self.insert_record(attempt, record);
                    return DecideResult::AwaitingOffsets;
                }
                Ok(PartResults::receipt(&[&own, &offsets, away], take(&mut self.spares.receipt)))
            }
            Err(EvalError::Abort(reason)) => Err(reason),
            Err(EvalError::Duplicate(duplicate)) => {
                self.release(attempt);
                return DecideResult::Duplicate(duplicate);
            }
            Err(EvalError::Conflict) => {
                self.release(attempt);
                return DecideResult::Conflict;
            }
            Err(EvalError::InDoubt) => {
                self.release(attempt);
                return DecideResult::InDoubt;
            }
        };
        self.release(attempt);
        // Rule 5: store an abort too. Otherwise a delayed copy of the batch could commit after the
        // caller had been told that it aborted.
        if let Some(id) = &sub_batch.id() {
            self.remember(id, &outcome);
        }
        let committed = (!participants.is_empty()).then(|| self.commit_time());
        self.record_outcome(attempt, participants, outcome, committed)
    }

    /// Records the offsets of the batch's events on other Raft groups, and releases home's locks. A
    /// duplicate of the command does nothing.
    pub(crate) fn complete(
        &mut self,
        attempt: Attempt,
        offsets: PartResults,
        out: &mut Outputs,
    ) -> Option<DecideResult> {
        self.records.get(&attempt).filter(|record| record.is_awaiting_offsets())?;
        let intent = self.intents.take(attempt).expect("home's intent still holds its write locks");
        if self.apply_intent(&intent, &intent.sub_batch.open(), out).is_none() {
            let again = RaftGroupCommand::Complete { attempt, offsets };
            return self.leave_unfinished(attempt, &intent, again, out);
        }
        let record = self.records.get_mut(&attempt)?;
        let Phase::AwaitingOffsets(results) = &mut record.phase else { return None };
        let outcome = Ok(PartResults::receipt(&[results, &offsets], Default::default()));
        let (participants, committed) = (take(&mut record.participants), record.committed);
        self.records.remove(&attempt);
        self.finish_intent(attempt, &intent.sub_batch.open(), Some(&outcome));
        Some(self.record_outcome(attempt, participants, outcome, committed))
    }

    /// Creates a transaction record if any participant must be told the outcome.
    fn record_outcome(
        &mut self,
        attempt: Attempt,
        participants: Participants,
        outcome: FinalOutcome,
        committed: Option<CommitTime>,
    ) -> DecideResult {
        let record = TxnRecord::resolving(participants, &outcome, committed);
        if !record.participants.is_empty() {
            self.insert_record(attempt, record);
        }
        DecideResult::Final(outcome)
    }

    fn insert_record(&mut self, attempt: Attempt, record: TxnRecord) {
        let mut record = Some(record);
        let mut new = || record.take().expect("it goes to one place");
        let Some(old) = self.records.insert_new(attempt, &mut new) else { return };
        // A remote coordinator's Decide is another node's input, so it must not be able to stop us.
        // The gate at home's leader admits only one for each attempt (rule 13).
        assert!(attempt.is_remote(), "{attempt} is decided once");
        *old = new();
    }
}
