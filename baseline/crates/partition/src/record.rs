//! The transaction record: home's memory of a verdict, until every participant has applied it.
//!
//! An attempt with no record has not committed, or has been applied everywhere and forgotten.
//! Either way an intent that still asks about it is to be aborted.

use kore_model::{PartitionId, Verdict};
use serde::{Deserialize, Serialize};

use crate::{Decision, Position, Results};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participant {
    pub partition: PartitionId,
    pub position: Position,
    pub has_id: bool,
    pub has_events: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub participants: Vec<Participant>,
    pub(crate) phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Committed, with every result but the offsets of events away from home.
    Placing(Results),
    /// The verdict is kept only if a participant has the request ID to store it under.
    Settling(Option<Verdict>),
}

impl Record {
    pub(crate) fn settling(mut participants: Vec<Participant>, verdict: &Verdict) -> Self {
        participants.retain(|participant| verdict.is_ok() || participant.has_id);
        let kept = participants.iter().any(|participant| participant.has_id);
        Self { participants, phase: Phase::Settling(kept.then(|| verdict.clone())) }
    }

    pub fn is_placing(&self) -> bool {
        matches!(self.phase, Phase::Placing(_))
    }

    /// What to do with the intent at `position` of `partition`, or `None` to keep it for now.
    pub fn decision(&self, partition: PartitionId, position: Position) -> Option<Decision> {
        let voted = |p: &&Participant| p.partition == partition && p.position == position;
        let Some(participant) = self.participants.iter().find(voted) else {
            return Some(Decision::Abort);
        };
        match &self.phase {
            Phase::Placing(_) => participant.has_events.then_some(Decision::Place),
            Phase::Settling(Some(Err(rejection))) => Some(Decision::Reject(rejection.clone())),
            Phase::Settling(Some(Ok(receipt))) if participant.has_id => {
                Some(Decision::Commit(Some(receipt.clone())))
            }
            Phase::Settling(_) => Some(Decision::Commit(None)),
        }
    }
}
