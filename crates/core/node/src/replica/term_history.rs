//! Tells a follower how much of its log is committed, when the leader's no longer reaches it.
//!
//! One leader wrote all the entries of a term, in order. So if one of them is committed, so is any
//! earlier entry of that term, in whichever log it is found.

use std::collections::BTreeMap;

use kore_partition::epoch;
use serde::{Deserialize, Serialize};

use super::LogId;
use super::divergence::EpochGap;

/// A follower that has slept through more leaders than this learns nothing.
const TERMS_MAX: usize = 64;

/// For each of the latest terms, the index of its last entry that is known to be committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct TermHistory(BTreeMap<u64, u64>);

impl TermHistory {
    pub fn note(&mut self, committed: LogId) {
        let last = self.0.entry(committed.term).or_default();
        *last = committed.index.max(*last);
        if self.0.len() > TERMS_MAX {
            self.forget_oldest();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the entry is known to be in the log. Every log has the place before its first entry.
    pub fn contains(&self, entry: LogId) -> bool {
        entry.index == 0 || self.0.get(&entry.term).is_some_and(|&last| entry.index <= last)
    }

    /// Whether the log may have entries of this term, though none is known.
    pub fn may_have_forgotten(&self, term: u64) -> bool {
        self.0.len() >= TERMS_MAX && !self.0.contains_key(&term)
    }

    /// Where one epoch follows another, oldest first.
    pub fn gaps(&self) -> Vec<EpochGap> {
        let pairs =
            std::iter::once(LogId::default()).chain(self.last_entries()).zip(self.last_entries());
        let gaps = pairs.filter(|(after, next)| epoch(after.term) < epoch(next.term));
        gaps.map(|(after, next)| EpochGap { after, next_term: next.term }).collect()
    }

    /// The terms on both sides of a gap are kept for ever, as a replica may return at any time.
    fn forget_oldest(&mut self) {
        let terms = || self.0.keys().copied();
        let mut triples = std::iter::once(0).chain(terms()).zip(terms()).zip(terms().skip(1));
        if let Some(((_, term), _)) = triples.find(|&((a, _), z)| epoch(a) == epoch(z)) {
            self.0.remove(&term);
        }
    }

    /// Oldest first.
    pub fn last_entries(&self) -> impl Iterator<Item = LogId> {
        self.0.iter().map(|(&term, &index)| LogId { term, index })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_outlasts_any_number_of_later_terms() {
        let (mut term_history, next_term) = (TermHistory::default(), 1 << 40);
        for (term, index) in (1..100).chain(next_term..next_term + 100).zip(1..) {
            term_history.note(LogId { term, index });
        }
        assert_eq!(
            term_history.gaps(),
            [EpochGap { after: LogId { term: 99, index: 99 }, next_term }]
        );
        assert_eq!(term_history.last_entries().count(), TERMS_MAX);
    }
}
