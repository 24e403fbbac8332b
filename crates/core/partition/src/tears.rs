//! Notices a torn batch: one whose home says that it committed, with an intent that this log never
//! made. Only a majority of disks that went back in time can do that, such as snapshots taken a
//! moment apart. Nothing can mend it, but an operator must hear of it.
//!
//! A Resolve that finds no intent is usually a late duplicate. It is provably not one if it names a
//! position that has yet to be given out, or that went to something else. A log goes back only
//! across a restart, and so a new term. So it is enough to remember a term's first intents.
//!
//! This is not replicated state. No command depends on it, and no checkpoint has it.

use std::hash::{Hash, Hasher};

use kore_model::Layout;

use crate::{ApplyPosition, Attempt};

/// About two seconds' worth on a Raft group of a busy cluster.
const REMEMBERED_PER_PARTITION: usize = 1024;

/// The torn batches that one replica has noticed since it was loaded.
#[derive(Clone, Debug)]
pub(crate) struct TearDetector {
    pub count: usize,
    /// Names the latest, alike on every replica and in every replay.
    pub latest: Option<u64>,
    /// `intents` has the first intents after this position, with their attempts' sequence numbers.
    after: Option<ApplyPosition>,
    intents: Vec<(ApplyPosition, u64)>,
    intents_max: usize,
}

impl TearDetector {
    pub fn new(layout: Layout) -> Self {
        let intents_max = REMEMBERED_PER_PARTITION * layout.partitions_per_group();
        Self { count: 0, latest: None, after: None, intents: Vec::new(), intents_max }
    }

    pub fn on_new_term(&mut self, position: ApplyPosition) {
        if self.after.is_none() || self.intents.len() == self.intents_max {
            self.after = Some(position);
            self.intents.clear();
        }
    }

    #[inline(always)]
    pub fn on_intent(&mut self, attempt: Attempt, position: ApplyPosition) {
        if self.intents.len() < self.intents_max && self.after.is_some() {
            self.intents.push((position, attempt.sequence));
        }
    }

    /// Whether the attempt certainly never had an intent at `named`. `last` is the last position
    /// given out.
    pub fn was_never_made(
        &self,
        attempt: Attempt,
        named: ApplyPosition,
        last: ApplyPosition,
    ) -> bool {
        let known_through = self.intents.get(self.intents_max - 1).map_or(last, |intent| intent.0);
        let is_known = self.after.is_some_and(|after| after < named && named <= known_through);
        named > last
            || (is_known && self.intents.binary_search(&(named, attempt.sequence)).is_err())
    }
}

impl Hash for TearDetector {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

#[cfg(test)]
mod tests {
    use kore_model::{RaftGroupId, Term, Timestamp};

    use super::*;
    use crate::{Decision, Priority, RaftGroupState, SessionId, SubBatch, Vote};

    fn attempt(sequence: u64) -> Attempt {
        Attempt { home: RaftGroupId(0), term: Term(1), session: SessionId::HOME, sequence }
    }

    fn prepare(state: &mut RaftGroupState, sequence: u64) -> ApplyPosition {
        let priority = Priority { arrived: Timestamp(0), first: attempt(sequence) };
        match state.prepare_checked(attempt(sequence), priority, &SubBatch::id_only(None)) {
            Some(Vote::Yes { position, .. }) => position,
            other => panic!("{other:?}"),
        }
    }

    /// Returns how many tears the Raft group has noticed so far.
    fn commit(state: &mut RaftGroupState, sequence: u64, position: ApplyPosition) -> usize {
        state.resolve_now(attempt(sequence), Some(position), &Decision::Commit(None));
        state.stats().torn_batches
    }

    #[test]
    fn a_commit_of_an_intent_that_was_lost_is_noticed_and_a_duplicate_is_not() {
        let mut state =
            RaftGroupState::new(RaftGroupId(1), Layout::new(512, None), Default::default());
        state.apply_empty(Term(1));
        let mut old_disk = state.clone();
        let [first, second] = [1, 2].map(|sequence| prepare(&mut state, sequence));
        assert_eq!([(); 2].map(|()| commit(&mut state, 1, first)), [0, 0]);

        old_disk.apply_empty(Term(2));
        assert_eq!(commit(&mut old_disk, 1, first), 1);
        // New batches take the lost intent's position before its Resolve comes.
        (3..2000).for_each(|sequence| _ = prepare(&mut old_disk, sequence));
        assert_eq!(commit(&mut old_disk, 2, second), 2);
        let late = prepare(&mut old_disk, 2000);
        assert_eq!([(); 2].map(|()| commit(&mut old_disk, 2000, late)), [2, 2]);
    }

    #[test]
    fn a_raft_group_notices_tears_as_far_back_as_each_of_its_partitions_would() {
        let mut state =
            RaftGroupState::new(RaftGroupId(1), Layout::new(512, Some(48)), Default::default());
        state.apply_empty(Term(1));
        let mut old_disk = state.clone();
        (1..5000).for_each(|sequence| _ = prepare(&mut state, sequence));
        let lost = prepare(&mut state, 5000);

        old_disk.apply_empty(Term(2));
        (5001..12_000).for_each(|sequence| _ = prepare(&mut old_disk, sequence));
        assert_eq!(commit(&mut old_disk, 5000, lost), 1);
    }
}
