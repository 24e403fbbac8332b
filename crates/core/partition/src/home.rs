//! A batch at its home, where one command checks home's share, applies it and makes the record.
//!
//! Home's share is judged last and in log order, so it holds no lock across a round trip, and
//! its events get their offsets only as they commit. A hot key runs at the speed of its log.

use std::mem::take;

use kore_model::{AbortReason, FinalOutcome};

use crate::evaluate::Obstacle;
use crate::intent::{Intent, Turn};
use crate::output::Outputs;
use crate::record::Phase;
use crate::share::ShareRef;
use crate::{Attempt, Decide, Participants, Partition, TxnRecord, PartResults, DecideResult};

impl Partition {
    pub(crate) fn decide(
        &mut self,
        decide: Decide<&[u8]>,
        share: &ShareRef,
        out: &mut Outputs,
    ) -> DecideResult {
        let Decide { attempt, priority, tally, participants, .. } = decide;
        // Once a later term has begun, home may already have called this attempt aborted.
        if attempt.term != self.term {
            return DecideResult::Conflict;
        }
        // Ahead of the tally, for a retry of a committed batch fails its own conditions.
        if let Some(repeat) = share.id.and_then(|id| self.repeat(&id)) {
            self.release(attempt);
            return DecideResult::Duplicate(repeat);
        }
        match self.turn(attempt, priority, share) {
            Turn::Go => {}
            Turn::Die => return DecideResult::Conflict,
            // Queueing takes a second Decide, and a remote coordinator sends only one.
            Turn::Wait if attempt.is_remote() => return DecideResult::Conflict,
            Turn::Wait => {
                let intent = self.enqueue(attempt, priority, share);
                self.intents.put(attempt, intent);
                return DecideResult::Queued;
            }
        }
        let judged = tally.map_err(Obstacle::Rejection).and_then(|away| {
            let own = self.evaluate(attempt, share)?;
            if own.read_bytes() + away.read_bytes() > share.read_bytes_max {
                return Err(AbortReason::ReadsTooLarge.into());
            }
            Ok((own, away))
        });
        let verdict = match judged {
            Ok((mut own, away)) => {
                let placed = self.perform(share, &own, out);
                if participants.iter().any(|participant| participant.has_events) {
                    let intent = match self.intents.take(attempt) {
                        // A reservation has a position that a late abort could still name.
                        Some(reserved) => Intent { position: self.advance(), ..reserved },
                        None => self.enqueue(attempt, priority, share),
                    };
                    self.keep_closed(attempt, intent, PartResults::default());
                    own.merge(&placed);
                    own.merge(&away);
                    let record = TxnRecord { participants, phase: Phase::Placing(own.into()) };
                    self.records.insert(attempt, record);
                    return DecideResult::Placing;
                }
                Ok(PartResults::receipt(&[&own, &placed, &away]))
            }
            Err(Obstacle::Rejection(rejection)) => Err(rejection),
            Err(Obstacle::Duplicate(repeat)) => {
                self.release(attempt);
                return DecideResult::Duplicate(repeat);
            }
            Err(Obstacle::Conflict) => {
                self.release(attempt);
                return DecideResult::Conflict;
            }
        };
        self.release(attempt);
        // A rejection is kept too, or a copy still on its way could commit after it.
        if let Some(id) = &share.id {
            self.request_ids.remember(id, &verdict, self.stamp);
        }
        self.keep_record(attempt, participants, verdict)
    }

    /// Does nothing the second time.
    pub(crate) fn complete(
        &mut self,
        attempt: Attempt,
        placed: PartResults,
    ) -> Option<DecideResult> {
        let record = self.records.get_mut(&attempt)?;
        let Phase::Placing(results) = &mut record.phase else { return None };
        let verdict = Ok(PartResults::receipt(&[results, &placed]));
        let participants = take(&mut record.participants);
        let intent = self.intents.take(attempt).expect("home's share was kept closed");
        self.settle(attempt, &intent.share.open(), Some(&verdict));
        Some(self.keep_record(attempt, participants, verdict))
    }

    fn keep_record(
        &mut self,
        attempt: Attempt,
        participants: Participants,
        verdict: FinalOutcome,
    ) -> DecideResult {
        let record = TxnRecord::settling(participants, &verdict);
        if !record.participants.is_empty() {
            self.records.insert(attempt, record);
        }
        DecideResult::Verdict(verdict)
    }
}
