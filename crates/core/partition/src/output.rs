//! The outputs of applying a command. Every replica publishes the events, and only the leader acts
//! on the rest.

use std::hash::{Hash, Hasher};

use kore_model::{
    AbortReason, CutId, Event, EventAges, EventLogId, FinalOutcome, Offset, TierUpdate, Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::receipt_parts::ReceiptParts;
use crate::time::BasisDigest;
use crate::{
    ApplyPosition, Attempt, Decision, Duplicate, PartResults, RaftGroupCommand, ResolveCommand,
    SnapshotCommand, SubBatch,
};

/// The outputs of one command.
pub(crate) type Outputs = Vec<ApplyOutput>;

/// What applying an entry works with. Its buffers are used again, because an allocation usually waits for memory.
/// It is no part of the state.
#[derive(Clone, Debug, Default)]
pub(crate) struct Spares {
    pub outputs: Outputs,
    pub results: ReceiptParts,
    pub basis: BasisDigest,
    /// The sub-batches that the entry has applied. To drop one is an atomic operation, which waits until the
    /// rows before it are in the cache. So they are dropped together, and those waits overlap.
    pub resolved: Vec<SubBatch>,
}

impl Spares {
    /// A larger buffer is freed.
    const ITEMS_MAX: usize = 8;

    /// The room for sub-batches that is kept between entries.
    const RESOLVED_MAX: usize = 64;

    #[inline]
    pub fn end_entry(&mut self, outputs: Outputs) {
        self.resolved.clear();
        self.resolved.shrink_to(Self::RESOLVED_MAX);
        if outputs.capacity() <= Self::ITEMS_MAX {
            self.outputs = outputs;
        }
    }
}

impl Hash for Spares {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// Something that happened as a command was applied.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ApplyOutput {
    /// A Prepare was applied. If there is no vote, the intent is queued, and votes once it has its
    /// locks.
    Prepared { attempt: Attempt, vote: Option<Vote> },
    /// A Decide or a Complete was applied, or a queued Decide got its locks.
    Decided { attempt: Attempt, result: DecideResult },
    /// A Resolve was applied. [`crate::Decision::Abort`] is not acknowledged.
    Resolved { attempt: Attempt, ack: Option<Ack> },
    /// An event got its offset, and is to be appended to the event store.
    Published { log: EventLogId, offset: Offset, time: Timestamp, event: Event },
    /// The same for the events of a bundle.
    PublishedBundle {
        log: EventLogId,
        first: Offset,
        time: Timestamp,
        bundle: Box<kore_model::Bundle>,
    },
    /// The events so far must not share a record batch with later ones. A small entry can publish
    /// megabytes of staged rows, and a reader must be able to fetch any record batch whole.
    RecordBatchEnded,
    /// This Resolve or Complete published only some of a transaction, and is to be proposed again.
    Unfinished(Unfinished),
    /// A dropped stream was freed, and its events are to be deleted.
    Unpublished { log: EventLogId },
    /// The event store is to be told of a new object of the tier, or of new sizes.
    Tiered { log: EventLogId, update: TierUpdate },
    /// A Cut was applied. Every replica keeps the state as it is now.
    Cut(CutId),
    /// A RestorePoint was applied. Every replica keeps the entries that follow.
    RestorePoint(kore_model::RestorePoint),
    /// The stream's events before `offset` are to be deleted.
    DeletedBefore { log: EventLogId, offset: Offset },
    /// More of the events have begun to age.
    EventsAged(EventAges),
    /// A Leap was applied.
    Leapt,
    /// A sweep stopped at its limit, so more may be due.
    SweepCutShort,
    /// A command about table snapshots was applied. Every replica acts on it.
    Snapshot(Box<SnapshotCommand>),
}

/// The command that publishes the next step of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unfinished {
    /// A Resolve with [`Decision::AssignOffsets`], for the intent at this position.
    Resolve(Attempt, Option<ApplyPosition>),
    Complete(Box<RaftGroupCommand>),
}

impl Unfinished {
    /// Appends the command as an entry holds it.
    pub fn append_to(&self, out: &mut Vec<u8>) {
        match *self {
            Self::Resolve(attempt, position) => {
                ResolveCommand::write(attempt, position, &Decision::AssignOffsets, None, out)
            }
            Self::Complete(ref command) => command.append_to(out),
        }
    }
}

/// A participant's answer to a Prepare.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Vote {
    /// The intent at `position` holds the sub-batch, and nothing can now stop it from being
    /// applied.
    Yes { position: ApplyPosition, results: PartResults },
    /// The batch must abort. If this Raft group has the request ID, the intent at `position` keeps
    /// the ID locked until the abort is recorded.
    No { position: Option<ApplyPosition>, reason: AbortReason },
    /// The request ID determines the response, whatever the other votes say.
    Duplicate(Duplicate),
    /// An older batch holds a conflicting lock. This says nothing about the conditions, because
    /// that batch may still abort.
    Conflict,
    /// The same, but the batch waits for time: a row or its ID may have expired in a doubt.
    InDoubt,
}

/// The result of applying a Decide or a Complete at home.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DecideResult {
    /// The batch has its final outcome. There is a transaction record if any participant must be
    /// told.
    Final(FinalOutcome),
    /// The batch has committed and has a record, but its events on other Raft groups need offsets
    /// before the caller is answered.
    AwaitingOffsets,
    /// The command did nothing, because the request ID determines the response.
    Duplicate(Duplicate),
    /// The command did nothing, because of a lock conflict or because the attempt's term is over.
    Conflict,
    /// The command only queued for its locks, behind younger batches.
    Queued,
    /// The queued command has got its locks. The coordinator must propose it again.
    Reserved,
    /// The command did nothing, because a row or the request ID may have expired in a doubt.
    InDoubt,
}

/// A participant's answer to a Resolve.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ack {
    /// The sub-batch has been applied, and its events have these offsets.
    OffsetsAssigned(PartResults),
    /// The intent is gone for good.
    Resolved,
}
