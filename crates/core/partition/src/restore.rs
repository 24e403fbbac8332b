//! Checks that the states in a backup belong to one cut, and makes each the start of a new log.
//!
//! A restored cluster is in the position of one that lost power everywhere at the cut. Its intents
//! and transaction records are kept, and the usual recovery commits or aborts each batch.

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use kore_model::{LogIndex, RaftGroupId, Row, ScannedRow, TableId, unqualify};

use crate::intent::IntentState;
use crate::table::{RowRef, TableDelta};
use crate::{ApplyPosition, Attempt, RaftGroupState};

/// The index at which a restored state stands in its new log.
pub const RESTORED_INDEX: LogIndex = LogIndex(1);

/// What one Raft group's state says about the others.
#[derive(Debug)]
pub struct CutSummary {
    position: ApplyPosition,
    recorded: BTreeSet<Attempt>,
    /// The intents that voted for the attempts in `recorded`.
    voters: Vec<(Attempt, RaftGroupId, ApplyPosition)>,
    /// The attempts that have been applied here, and whose home must still have a record.
    applied: Vec<Attempt>,
}

/// A batch that committed according to one Raft group's state, and is missing from another's.
#[derive(Debug, PartialEq, Eq)]
pub struct TornBatch {
    pub attempt: Attempt,
    pub missing_from: RaftGroupId,
}

impl RaftGroupState {
    /// Turns the state at a cut into the first state of a new Raft group. The term is kept, so the
    /// group's first leader has a later term than every attempt in the cut, and may abort those that
    /// have no record. That leader is of a new epoch, which skips the versions that the old cluster
    /// gave out after the cut.
    pub fn into_restored(mut self) -> Self {
        self.leave_cluster();
        self.start_full_checkpoint();
        self
    }

    /// Like [`Self::into_restored`], but the state's checkpoint file stays valid.
    pub fn leave_cluster(&mut self) {
        self.index = RESTORED_INDEX;
        self.fenced_for.clear();
        self.membership.clear();
        self.term_history.clear();
        self.epoch_starts.clear();
        self.reservations.0.clear();
        self.forget_tier();
    }

    /// The table's rows that have not expired, in no order. The state must be [restored](Self::into_restored).
    pub fn restored_rows(&self, table: TableId) -> impl Iterator<Item = ScannedRow> {
        let all = self.tables.get(&table).into_iter().flat_map(|rows| rows.unsaved());
        let scanned = all.map(|change| {
            let TableDelta::Row(RowRef { key, version, expires, value }) = change else {
                unreachable!("it has no checkpoint")
            };
            let (key, routing_key) = unqualify(key);
            ScannedRow {
                key: Bytes::copy_from_slice(key),
                routing_key: routing_key.map(Bytes::copy_from_slice),
                row: Row { value: Bytes::copy_from_slice(value), version, expires },
                value_bytes: value.len() as u32,
            }
        });
        let end = |row: &Row| Some(self.delays.end_of(row.expires?, row.version));
        scanned.filter(move |it| end(&it.row).is_none_or(|end| self.time() < end))
    }

    pub fn cut_summary(&self) -> CutSummary {
        let voters = self.records.iter().flat_map(|(attempt, record)| {
            record.participants.iter().map(move |it| (attempt, it.group, it.position))
        });
        let intents = self.intents.sorted();
        let applied = intents.filter(|(_, it)| matches!(it.state, IntentState::Applied(_)));
        CutSummary {
            position: self.position,
            recorded: self.recorded().collect(),
            voters: voters.collect(),
            applied: applied.map(|(attempt, _)| attempt).collect(),
        }
    }
}

impl CutSummary {
    /// Looks for proof that these states, one for each Raft group in order, are not of one cut. A
    /// batch leaves such proof only until it is resolved, so finding none proves nothing.
    pub fn find_torn_batch(all: &[Self]) -> Option<TornBatch> {
        let of = |group: RaftGroupId| all.get(group.0 as usize);
        let unprepared = (all.iter().flat_map(|it| &it.voters))
            .filter(|&&(_, voter, position)| of(voter).is_none_or(|it| it.position < position))
            .map(|&(attempt, voter, _)| TornBatch { attempt, missing_from: voter });
        let undecided = (all.iter().flat_map(|it| &it.applied))
            .filter(|attempt| of(attempt.home).is_none_or(|it| !it.recorded.contains(attempt)))
            .map(|&attempt| TornBatch { attempt, missing_from: attempt.home });
        unprepared.chain(undecided).next()
    }
}

impl fmt::Display for TornBatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "batch {} committed, and partition {} lacks it", self.attempt, self.missing_from)
    }
}
