//! The transaction record: home's memory of a verdict, until every participant has applied it.
//!
//! An attempt with no record has not committed, or has been applied everywhere and forgotten.
//! Either way an intent that still asks about it is to be aborted.

use kore_model::{PartitionId, FinalOutcome};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Decision, ApplyPosition, PartResults};

pub type Participants = SmallVec<[Participant; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Participant {
    pub partition: PartitionId,
    pub position: ApplyPosition,
    pub has_id: bool,
    pub has_events: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TxnRecord {
    pub participants: Participants,
    pub(crate) phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// Committed, with every result but the offsets of events away from home.
    AwaitingOffsets(Box<PartResults>),
    /// The verdict is kept only if a participant has the request ID to store it under.
    Resolving(Option<Box<FinalOutcome>>),
}

impl TxnRecord {
    /// It has no participants if nobody need be told.
    pub fn resolving(mut participants: Participants, outcome: &FinalOutcome) -> Self {
        participants.retain(|participant| outcome.is_ok() || participant.has_id);
        let kept = participants.iter().any(|participant| participant.has_id);
        Self { participants, phase: Phase::Resolving(kept.then(|| outcome.clone().into())) }
    }

    pub fn is_awaiting_offsets(&self) -> bool {
        matches!(self.phase, Phase::AwaitingOffsets(_))
    }

    /// What to do with the intent at `position` of `partition`, or `None` to keep it for now.
    pub fn decision(&self, partition: PartitionId, position: ApplyPosition) -> Option<Decision> {
        let voted = |p: &&Participant| p.partition == partition && p.position == position;
        let Some(participant) = self.participants.iter().find(voted) else {
            return Some(Decision::Abort);
        };
        match &self.phase {
            Phase::AwaitingOffsets(_) => participant.has_events.then_some(Decision::AssignOffsets),
            Phase::Resolving(outcome) => Some(match outcome.as_deref() {
                Some(Err(reason)) => Decision::RecordAbort(reason.clone()),
                Some(Ok(receipt)) if participant.has_id => Decision::Commit(Some(receipt.clone())),
                _ => Decision::Commit(None),
            }),
        }
    }
}
