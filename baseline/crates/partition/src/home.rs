//! A batch at its home, where one command checks home's share, applies it and makes the record.
//!
//! Home's share is judged last and in log order, so it holds no lock across a round trip, and
//! its events get their offsets only as they commit. A hot key runs at the speed of its log.

use std::mem::take;
use std::sync::Arc;

use kore_model::{Rejection, Verdict, limits};

use crate::evaluate::Obstacle;
use crate::intent::Turn;
use crate::record::Phase;
use crate::{Attempt, Decide, Output, Participant, Partition, Record, Results, Ruling};

impl Partition {
    pub(crate) fn decide(&mut self, decide: Decide, out: &mut Vec<Output>) -> Ruling {
        let Decide { attempt, priority, share, tally, participants } = decide;
        // Once a later term has begun, home may already have called this attempt aborted.
        if attempt.term != self.term {
            return Ruling::Conflict;
        }
        // Ahead of the tally, for a retry of a committed batch fails its own conditions.
        if let Some(repeat) = share.id.and_then(|id| self.repeat(&id)) {
            self.release(attempt);
            return Ruling::Repeat(repeat);
        }
        match self.turn(attempt, priority, &share) {
            Turn::Go => {}
            Turn::Die => return Ruling::Conflict,
            Turn::Wait => {
                self.enqueue(attempt, priority, share);
                return Ruling::Queued;
            }
        }
        let judged = tally.map_err(Obstacle::Rejection).and_then(|away| {
            let own = self.evaluate(attempt, &share)?;
            if own.read_bytes() + away.read_bytes() > limits::READ_BYTES {
                return Err(Rejection::ReadsTooLarge.into());
            }
            Ok((own, away))
        });
        let verdict = match judged {
            Ok((mut results, away)) => {
                results.merge(self.perform(&share, &results, out));
                results.merge(away);
                if participants.iter().any(|participant| participant.has_events) {
                    // A reservation has a position that a late abort could still name.
                    if self.has_intent(attempt) {
                        self.intent_mut(attempt).position = self.advance();
                    } else {
                        self.enqueue(attempt, priority, Arc::clone(&share));
                    }
                    self.keep_closed(attempt, Results::default());
                    let record = Record { participants, phase: Phase::Placing(results) };
                    self.records.insert(attempt, record);
                    return Ruling::Placing;
                }
                Ok(results.into_receipt())
            }
            Err(Obstacle::Rejection(rejection)) => Err(rejection),
            Err(Obstacle::Repeat(_) | Obstacle::Conflict) => {
                self.release(attempt);
                return Ruling::Conflict;
            }
        };
        self.release(attempt);
        // A rejection is kept too, or a copy still on its way could commit after it.
        if let Some(id) = &share.id {
            self.request_ids.remember(id, &verdict, self.stamp);
        }
        self.record(attempt, participants, verdict)
    }

    /// Does nothing the second time.
    pub(crate) fn complete(&mut self, attempt: Attempt, placed: Results) -> Option<Ruling> {
        let record = self.records.get_mut(&attempt)?;
        let Phase::Placing(results) = &mut record.phase else { return None };
        let (mut results, participants) = (take(results), take(&mut record.participants));
        results.merge(placed);
        let verdict = Ok(results.into_receipt());
        self.settle(attempt, Some(&verdict));
        Some(self.record(attempt, participants, verdict))
    }

    fn record(
        &mut self,
        attempt: Attempt,
        participants: Vec<Participant>,
        verdict: Verdict,
    ) -> Ruling {
        let record = Record::settling(participants, &verdict);
        if !record.participants.is_empty() {
            self.records.insert(attempt, record);
        }
        Ruling::Verdict(verdict)
    }
}
