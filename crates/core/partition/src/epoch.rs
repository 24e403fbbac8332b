//! The high bits of a Raft term are its *epoch*.
//!
//! A log enters a new epoch when an operator lets it continue from a disk that may be out of date
//! (`kore cluster trust-disk`). Committed entries may be missing just before that point. See
//! `journal/trust-disk.md`.

use kore_model::Term;

/// A group that holds a million elections also enters the next epoch, though it has lost nothing.
const EPOCH_SHIFT: u32 = 20;

/// The epoch of a term. It is 0 in a group for which no disk was ever trusted.
pub fn epoch(term: Term) -> u64 {
    term.0 >> EPOCH_SHIFT
}

/// The lowest term of an epoch.
pub fn first_term(epoch: u64) -> Term {
    Term(epoch << EPOCH_SHIFT)
}
