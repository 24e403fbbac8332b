//! The last committed index of each recent term, much like Kafka's leader-epoch cache.
//!
//! It tells a follower how much of its log is committed, when the leader has truncated that part of
//! its own. One leader wrote all the entries of a term, in order. So if one of them is committed,
//! so is every earlier entry of that term, in whichever log it is found.
//!
//! It also tells a replica whether a later epoch's log has all that it committed. So old terms are
//! not just dropped, but *folded* into one. That is done only when an entry has been committed in
//! its own term. By Leader Completeness, the log then has every entry that the same epoch has
//! committed in an earlier term.

use std::collections::BTreeMap;

use kore_model::Term;
use kore_partition::first_term;
use serde::{Deserialize, Serialize};

use super::entry::{EpochGap, LogId, epoch};

/// How many terms of an epoch are kept. A follower that has missed more than this cannot learn from
/// them how much of its log is committed.
const TERMS_MAX: usize = 64;
/// In place of an index: the log has all that was committed of this term, and of the earlier ones of
/// its epoch.
const FOLDED: u64 = 0;

/// For each of the latest terms of each epoch, the index of its last entry that is known to be
/// committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TermHistory(BTreeMap<u64, u64>);

impl TermHistory {
    /// Returns whether the entry's term is new.
    pub fn note(&mut self, LogId { term, index }: LogId) -> bool {
        let terms = self.0.len();
        let last = self.0.entry(term).or_insert(index);
        *last = if *last == FOLDED || index == FOLDED { FOLDED } else { index.max(*last) };
        self.0.len() > terms
    }

    pub fn merge(&mut self, other: &Self) {
        other.last_entries().for_each(|entry| _ = self.note(entry));
    }

    /// Folds the oldest terms of the epoch of `latest`, in which an entry of that very term has been
    /// committed. The epoch's first term stays, because it marks a gap.
    pub fn fold(&mut self, latest: u64) {
        let terms = self.0.range(first_term(epoch(latest)).0..=latest);
        let terms: Vec<_> = terms.map(|(&term, _)| term).collect();
        if let Some(excess @ 1..) = terms.len().checked_sub(TERMS_MAX) {
            terms[1..=excess].iter().for_each(|term| _ = self.0.remove(term));
            self.0.insert(terms[excess + 1], FOLDED);
        }
    }

    /// The history as it was when this entry was the last.
    pub fn up_to(&self, entry: LogId) -> Self {
        let earlier = self.0.range(..entry.term).map(|(&term, &index)| (term, index));
        Self(earlier.chain([(entry.term, entry.index)]).collect())
    }

    /// The history up to the last entry that both are known to have.
    pub fn shared_with(&self, other: &Self) -> Self {
        let in_both = |(&term, &ours): (&u64, &u64)| {
            Some(LogId { term, index: ours.min(*other.0.get(&term)?) }).filter(|it| it.index > 0)
        };
        self.0.iter().rev().find_map(in_both).map(|it| self.up_to(it)).unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this committed entry is known to be in the log. Index 0 counts as being in every log.
    pub fn contains(&self, entry: LogId) -> bool {
        entry.index == 0
            || self.0.get(&entry.term).is_some_and(|&last| entry.index <= last)
            || self.has_folded(entry.term)
    }

    /// Whether the log has this very entry, which may never have been committed in its own epoch.
    pub fn has_exactly(&self, entry: LogId) -> bool {
        self.0.get(&entry.term).is_some_and(|&last| (1..=last).contains(&entry.index))
    }

    /// A term from before our first of its epoch belongs to another beginning of that epoch.
    fn has_folded(&self, term: u64) -> bool {
        let is_of_epoch = |&(&other, _): &(&u64, &u64)| epoch(other) == epoch(term);
        let has_begun = self.0.range(..=term).next_back().filter(is_of_epoch).is_some();
        (has_begun || epoch(term) == 0)
            && self.0.range(term..).take_while(is_of_epoch).any(|(_, &index)| index == FOLDED)
    }

    /// The first term of the last epoch, if the log has had this entry since before that began.
    pub fn continues_from(&self, entry: LogId) -> Option<Term> {
        let gaps = self.gaps();
        let is_kept = self.contains(entry) && !gaps.iter().any(|gap| gap.contains(entry));
        gaps.last().map(EpochGap::next_term).filter(|first| is_kept && entry.term < first.0)
    }

    /// The places where one epoch follows another, oldest first.
    pub fn gaps(&self) -> Vec<EpochGap> {
        let pairs =
            std::iter::once(LogId::default()).chain(self.last_entries()).zip(self.last_entries());
        let gaps = pairs.filter(|(after, next)| epoch(after.term) < epoch(next.term));
        gaps.map(|(after, next)| EpochGap { after, next_term: next.term }).collect()
    }

    /// The last known entry of each term, oldest first. A folded term has index 0.
    pub fn last_entries(&self) -> impl Iterator<Item = LogId> {
        self.0.iter().map(|(&term, &index)| LogId { term, index })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEXT_TERM: u64 = (1 << 40) + 7;

    /// Each term has one entry, which is committed in that term.
    fn history(terms: impl Iterator<Item = u64>) -> TermHistory {
        let mut history = TermHistory::default();
        for (term, index) in terms.zip(1..) {
            history.note(LogId { term, index });
            history.fold(term);
        }
        history
    }

    /// A replica discards its copy unless the leader's history contains its last committed entry.
    #[test]
    fn a_replica_that_missed_many_elections_around_a_gap_can_be_verified() {
        let history = history((1..1000).chain(NEXT_TERM..NEXT_TERM + 1000));
        assert!((1..1000).all(|term| history.contains(LogId { term, index: term })));
        assert!(history.contains(LogId { term: NEXT_TERM + 5, index: 1005 }));
        let lost = [(998, 999), (999, 1000), (1000, 1000), (NEXT_TERM - 1, 1000)];
        assert!(!lost.iter().any(|&(term, index)| history.contains(LogId { term, index })));
    }

    /// A trusted log ends with entries that never committed. Another replica may have committed an
    /// entry of an earlier term in their place, as in figure 8 of the Raft paper.
    #[test]
    fn terms_that_only_a_later_epoch_has_committed_are_not_folded() {
        let mut history = history(1..3);
        (4..200).for_each(|term| _ = history.note(LogId { term, index: term - 1 }));
        history.note(LogId { term: NEXT_TERM, index: 199 });
        history.fold(NEXT_TERM);
        assert!(!history.contains(LogId { term: 3, index: 3 }));
    }

    #[test]
    fn a_merge_keeps_what_was_folded() {
        let mut ours = history(1..39);
        ours.merge(&history(1..101));
        assert!(ours.has_folded(38) && !ours.has_folded(39));
    }

    #[test]
    fn a_gap_outlasts_any_number_of_later_terms() {
        let history = history((1..100).chain(NEXT_TERM..NEXT_TERM + 100));
        let after = LogId { term: 99, index: 99 };
        assert_eq!(history.gaps(), [EpochGap { after, next_term: NEXT_TERM }]);
        assert_eq!(history.last_entries().count(), 2 * TERMS_MAX);
    }
}
