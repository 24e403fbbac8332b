//! Saves the old events of a replica that has diverged, because it may have their last copy.
//!
//! If it has the last entry before its leader's gap, then both histories are the same up to there.
//! The leader's state says at which offsets that was ([`EpochStart`]).
//!
//! - A replica that starts over leaves its events in place, and its empty checkpoint names the gap
//!   and the terms before it. Nobody reads them until a snapshot says which to keep. If the leader's
//!   log has every entry, it has every event too, and the first entry drops them all.
//! - A replica that is leaving the group gets the offsets with the leader's history, even if it is
//!   starting over.

use kore_model::Term;
use kore_partition::{EpochStart, RaftGroupState, rare};

use super::applier::Applier;
use crate::Effect;
use crate::record::{EpochGap, LogId, TermHistory};

impl Applier {
    /// Replaces a state that has diverged at `gap` with an empty one. Returns whether the stored
    /// events are to stay.
    pub fn start_over(&mut self, gap: EpochGap, mut empty: RaftGroupState) -> bool {
        let is_shared = self.former_gap() == Some(gap) || self.has_applied(gap.after);
        if is_shared {
            let former = (gap, self.history_of_events().up_to(gap.after));
            empty.set_former_history(postcard::to_stdvec(&former).expect("memory has no limit"));
        }
        self.replace_with_empty(empty);
        is_shared
    }

    /// The gap at which the state diverged, if it is still empty and has left its events in place.
    pub fn former_gap(&self) -> Option<EpochGap> {
        postcard::from_bytes(self.state.former_history()).ok()
    }

    /// Drops the stored events that may not be in the history of a snapshot that is to be installed.
    pub fn prepare_for(&mut self, snapshot: &RaftGroupState, effects: &mut Vec<Effect>) {
        if self.former_gap().is_none() {
            return self.enter_term(snapshot.term(), effects);
        }
        // The leader may have committed nothing since the gap, and then all of its snapshot is shared.
        let whole = (Self::last_applied_of(snapshot), snapshot.next_offsets());
        let starts = snapshot.epoch_starts().iter().map(|it| (last_entry(it), &it.next_offsets));
        let shared = starts.chain([whole]).rfind(|&(entry, _)| self.has_applied(entry));
        let mut ends = shared.map(|(_, ends)| ends.clone()).unwrap_or_default();
        ends.retain(|log, _| snapshot.next_offsets().contains_key(log));
        if !ends.is_empty() {
            rare!("a replica that had diverged kept its shared events");
        }
        self.keep_shared_events(&ends, effects);
    }

    /// Lets the group read our events, though we have left it and will not enter its epoch.
    pub fn lend_events(
        &mut self,
        (history, starts): &(TermHistory, Vec<EpochStart>),
        effects: &mut Vec<Effect>,
    ) {
        let state = self.last_applied();
        // Every history continues from the empty state of a replica that is starting over.
        let former = self.former_gap().map(|gap| gap.after);
        if let Some(term) = history.continues_from(state).filter(|_| former.is_none()) {
            return self.adopt_epoch(term, None, effects);
        }
        let first: Option<Term> = history.gaps().last().map(EpochGap::next_term);
        let Some(term) = first.filter(|&term| self.state.term() < term) else { return };
        if let Some(start) = starts.iter().rfind(|it| self.has_applied(last_entry(it))) {
            self.adopt_epoch(term, Some(&start.next_offsets), effects);
        }
    }

    /// Whether the stored events include those of this very entry, and of all before it.
    fn has_applied(&self, entry: LogId) -> bool {
        self.history_of_events().has_exactly(entry)
    }

    /// The entries that the stored events are known to come from.
    fn history_of_events(&self) -> TermHistory {
        // The empty checkpoint of an earlier release has only the gap.
        let (last, recorded) = match postcard::take_from_bytes(self.state.former_history()) {
            Ok((EpochGap { after, .. }, terms)) => (after, terms),
            Err(_) => (self.last_applied(), self.state.term_history()),
        };
        let mut history: TermHistory = postcard::from_bytes(recorded).unwrap_or_default();
        history.merge(&self.replayed_terms);
        history.note(last);
        history
    }
}

fn last_entry(&EpochStart { after: (term, index), .. }: &EpochStart) -> LogId {
    LogId::new(term, index)
}
