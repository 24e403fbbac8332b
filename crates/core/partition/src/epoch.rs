//! The high bits of a Raft term are its *epoch*.
//!
//! A log enters a new epoch when an operator lets it continue from a disk that may be out of date
//! (`kore cluster trust-disk`). Committed entries may be missing just before that point. See
//! `journal/trust-disk.md`.

use kore_model::{EndOffsets, LogIndex, Term};
use serde::{Deserialize, Serialize};

use crate::RaftGroupState;

/// A group that holds a million elections also enters the next epoch, though it has lost nothing.
const EPOCH_SHIFT: u32 = 20;

/// How many [`EpochStart`]s a Raft group keeps. Each has an offset for every stream, and an epoch has two.
const STARTS_MAX: usize = 32;

/// Where a Raft group stood when its log entered a new epoch. Any history that has the same entry
/// has the same events before these offsets.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct EpochStart {
    /// The term and the index of the last entry before the epoch, or of an earlier one.
    pub after: (Term, LogIndex),
    pub next_offsets: EndOffsets,
}

impl RaftGroupState {
    /// The starts of the latest epochs, oldest first.
    pub fn epoch_starts(&self) -> &[EpochStart] {
        &self.epoch_starts
    }

    /// What a replica that has started over knows of the history that it left, or no bytes. The Raft
    /// group does not interpret it.
    pub fn former_history(&self) -> &[u8] {
        &self.former_history
    }

    pub fn set_former_history(&mut self, history: Vec<u8>) {
        self.former_history = history;
    }

    /// Call it before the first entry that is applied in a term of a later epoch. That may be the uncommitted
    /// end of a trusted log, which no other history need have. All before it was committed in its own epoch.
    /// Replicas may do this at different entries.
    pub fn note_committed_in_epoch(&mut self) {
        if self.epoch_starts.last().is_none_or(|it| epoch(it.after.0) < epoch(self.term)) {
            self.note_epoch_start();
        }
    }

    /// A start whose entry was committed in epoch 0, and so is in the history of every replica that has been in no other.
    pub fn committed_in_first_epoch(&self) -> Option<&EpochStart> {
        let [first, second, ..] = &self.epoch_starts[..] else { return None };
        (epoch(second.after.0) == 0).then_some(first)
    }

    pub(crate) fn note_epoch_start(&mut self) {
        if self.epoch_starts.len() == STARTS_MAX {
            self.epoch_starts.remove(0);
        }
        let next_offsets = self.next_offsets.clone();
        self.epoch_starts.push(EpochStart { after: (self.term, self.index), next_offsets });
    }
}

/// The epoch of a term. It is 0 in a group for which no disk was ever trusted.
pub fn epoch(term: Term) -> u64 {
    term.0 >> EPOCH_SHIFT
}

/// The lowest term of an epoch.
pub fn first_term(epoch: u64) -> Term {
    Term(epoch << EPOCH_SHIFT)
}
