//! The transaction record, in which home keeps an attempt's outcome until every participant has
//! applied it.
//!
//! This is presumed abort. An attempt with no record either has not committed, or has been applied
//! everywhere and forgotten. In both cases, an intent that still asks about it must be aborted.

use kore_model::{AbortReason, FinalOutcome, RaftGroupId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{ApplyPosition, CommitTime, Decision, PackedReceipt, PartResults};

/// The participants of one attempt.
pub type Participants = SmallVec<[Participant; 2]>;

/// A Raft group other than home that holds an intent for an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Participant {
    pub group: RaftGroupId,
    /// The position of the intent that voted.
    pub position: ApplyPosition,
    /// Whether its sub-batch has the request ID.
    pub has_id: bool,
    pub has_events: bool,
}

/// Home's record of an attempt that has been decided, and that some participant may not have
/// applied yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TxnRecord {
    pub participants: Participants,
    pub(crate) phase: Phase,
    /// It is an item of its own in a checkpoint, and those of earlier releases lack it.
    #[serde(skip)]
    pub committed: Option<CommitTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// The batch has committed. These are all its results but the offsets of events on other
    /// Raft groups.
    AwaitingOffsets(Box<PartResults>),
    /// The batch has its final outcome. The record keeps that only if a participant must store it
    /// under the request ID.
    Resolving(Option<Box<Result<PackedReceipt, AbortReason>>>),
}

impl TxnRecord {
    /// The record of a final outcome. It has no participants if none need be told.
    #[inline]
    pub fn resolving(
        mut participants: Participants,
        outcome: &FinalOutcome,
        committed: Option<CommitTime>,
    ) -> Self {
        if outcome.is_err() {
            participants.retain(|participant| participant.has_id);
        }
        let kept = participants.iter().any(|participant| participant.has_id);
        let phase = Phase::Resolving(kept.then(|| {
            Box::new(outcome.as_ref().map(PackedReceipt::from).map_err(AbortReason::clone))
        }));
        Self { participants, phase, committed }
    }

    pub fn is_awaiting_offsets(&self) -> bool {
        matches!(self.phase, Phase::AwaitingOffsets(_))
    }

    /// The decision for the intent at `position` of `group`. Rule 3: any intent
    /// but the one that voted is aborted.
    pub fn decision(&self, group: RaftGroupId, position: ApplyPosition) -> Decision {
        let voted = |p: &&Participant| p.group == group && p.position == position;
        let Some(participant) = self.participants.iter().find(voted) else {
            return Decision::Abort;
        };
        match &self.phase {
            // A participant with no events gets this too if it asks, so that its keys can be read.
            Phase::AwaitingOffsets(_) => Decision::AssignOffsets,
            Phase::Resolving(outcome) => match outcome.as_deref() {
                Some(Err(reason)) => Decision::RecordAbort(reason.clone()),
                Some(Ok(receipt)) if participant.has_id => Decision::Commit(Some(receipt.clone())),
                _ => Decision::Commit(None),
            },
        }
    }
}
