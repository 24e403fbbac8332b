//! What nodes report to an operator who recovers from the loss of a majority. See
//! `journal/lost-majority.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::Serialize;

use crate::{LogIndex, NodeId, RaftGroupId, StreamId, StreamPartition, TableId, Term};

/// In place of an epoch, it marks the stored events of a replica that has diverged and is starting over.
/// No peer reads them, and no peer fills their holes.
pub const NO_EPOCH: u64 = u64::MAX;

/// What a replica could contribute if its group had to be rebuilt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RecoveryStatus {
    /// The last entry from which it could go on alone.
    pub last_entry: (Term, LogIndex),
    /// During joint consensus, the new voters. The group needs a majority of them too.
    pub incoming_voters: Vec<NodeId>,
    /// Its log is known to lack what it once held.
    pub is_incomplete: bool,
    /// It has heard from all its peers, and waits because a majority's logs are incomplete.
    pub has_lost_majority: bool,
    /// It has begun to rebuild the group.
    pub is_rebuilding: bool,
}

/// What one partition holds of a batch that has yet to be settled everywhere.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsettledPart {
    /// Names the batch's attempt, as the nodes' logs do.
    pub batch: String,
    pub group: RaftGroupId,
    pub state: UnsettledState,
}

/// An intent, or the transaction record of a committed batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UnsettledState {
    Intent { writes: Vec<(TableId, Bytes)>, events: Vec<(StreamId, StreamPartition)> },
    Committed { participants: Vec<RaftGroupId> },
}

/// A batch that was under way on a rebuilt partition, and how two-phase commit settles it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UnsettledBatch {
    /// Whether its home still had its record. If not, its intents are aborted.
    pub is_committed: bool,
    /// The rebuilt participants that had no intent for a committed batch. Each had either applied
    /// its part or lost it.
    pub unconfirmed: Vec<RaftGroupId>,
    /// What its intents would write.
    pub writes: BTreeSet<(TableId, Bytes)>,
    pub events: BTreeSet<(StreamId, StreamPartition)>,
}

impl UnsettledBatch {
    /// Gathers the parts by batch. A part may be listed by several replicas.
    pub fn gather(
        parts: &[UnsettledPart],
        rebuilt: &BTreeSet<RaftGroupId>,
    ) -> BTreeMap<String, Self> {
        let intents = parts.iter().filter(|it| matches!(it.state, UnsettledState::Intent { .. }));
        let intents: BTreeSet<_> = intents.map(|it| (&it.batch, it.group)).collect();
        let mut batches = BTreeMap::<_, Self>::new();
        for part in parts {
            let batch = batches.entry(part.batch.clone()).or_default();
            match &part.state {
                UnsettledState::Intent { writes, events } => {
                    batch.writes.extend(writes.iter().cloned());
                    batch.events.extend(events);
                }
                UnsettledState::Committed { participants } => {
                    let is_unconfirmed = |it: &RaftGroupId| {
                        rebuilt.contains(it) && !intents.contains(&(&part.batch, *it))
                    };
                    batch.is_committed = true;
                    batch.unconfirmed =
                        participants.iter().copied().filter(is_unconfirmed).collect();
                }
            }
        }
        batches
    }

    /// Whether it may be torn. A batch with no record may have committed on other partitions, if a
    /// rebuilt one lost its Decide or its Resolve.
    pub fn is_in_doubt(&self) -> bool {
        !self.is_committed || !self.unconfirmed.is_empty()
    }
}
