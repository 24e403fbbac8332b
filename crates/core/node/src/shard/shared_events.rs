//! Saves the old events of a replica that has diverged, because it may have their last copy.
//!
//! If it has the last entry before its leader's gap, then both histories are the same up to there.
//! The leader's state says at which offsets that was ([`EpochStart`]).
//!
//! - A replica that starts over leaves its events in place, and its empty checkpoint names the entries
//!   that both it and its leader have. Nobody reads the events until a snapshot says which to keep. If
//!   the leader's log has every entry, it has every event too, and the first entry drops them all.
//! - It starts over again for a leader that lacks one of those entries. So no other history's event
//!   takes the place of one that the checkpoint names.
//! - A replica whose checkpoint is lost cannot name its events' entries. If it has only ever been in epoch 0,
//!   it keeps those that the snapshot shows to have been committed in that epoch.
//! - A replica that is leaving the group gets the offsets with the leader's history, even if it is
//!   starting over.

use kore_model::{LogIndex, Term};
use kore_partition::{EpochStart, RaftGroupState, rare};

use super::applier::Applier;
use crate::Effect;
use crate::record::{EpochGap, LogId, TermHistory};

impl Applier {
    /// Replaces a state that has diverged at `gap`, from a log with these terms, with an empty one.
    pub fn start_over(
        &mut self,
        gap: EpochGap,
        leaders: &TermHistory,
        mut empty: RaftGroupState,
        effects: &mut Vec<Effect>,
    ) {
        let latest = self.last_divergence().filter(|it| it.next_term > gap.next_term);
        let former = (latest.unwrap_or(gap), self.history_of_events().shared_with(leaders));
        empty.set_former_history(postcard::to_stdvec(&former).expect("memory has no limit"));
        self.replace_with_empty(empty);
        self.leave_epoch(effects);
    }

    /// The gap at which the replica started over, until its state is past all that it then discarded.
    pub fn last_divergence(&self) -> Option<EpochGap> {
        let gap = postcard::from_bytes(self.state.former_history()).ok();
        gap.filter(|it: &EpochGap| self.state.term() < it.next_term())
    }

    /// Whether the state is still empty, and has left its former events in place.
    pub fn has_former_events(&self) -> bool {
        self.state.index() == LogIndex(0) && self.last_divergence().is_some()
    }

    /// The last entry of which the empty state has left the events in place.
    pub fn last_former_entry(&self) -> Option<LogId> {
        self.has_former_events().then(|| self.history_of_events().last_entries().last())?
    }

    /// Drops the stored events that may not be in the history of a snapshot that is to be installed.
    pub fn prepare_for(&mut self, snapshot: &mut RaftGroupState, effects: &mut Vec<Effect>) {
        snapshot.set_former_history(self.state.former_history().into());
        let committed = snapshot.committed_in_first_epoch().filter(|_| self.has_first_epoch_events);
        let committed = committed.filter(|it| it.after.1 > self.state.index());
        if !self.has_former_events() && committed.is_none() {
            return self.enter_term(snapshot.term(), effects);
        }
        // The leader may have committed nothing since the gap, and then all of its snapshot is shared.
        let whole = (Self::last_applied_of(snapshot), snapshot.next_offsets());
        let starts = snapshot.epoch_starts().iter().map(|it| (last_entry(it), &it.next_offsets));
        let shared = starts.chain([whole]).rfind(|&(entry, _)| self.has_applied(entry));
        let shared = shared.or(committed.map(|it| (last_entry(it), &it.next_offsets)));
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
        if let Some(term) = history.continues_from(state).filter(|_| !self.has_former_events()) {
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
        let decode = |terms| postcard::from_bytes::<TermHistory>(terms);
        let former = postcard::take_from_bytes::<EpochGap>(self.state.former_history());
        if let Some((gap, terms)) = former.ok().filter(|_| self.has_former_events()) {
            // The empty checkpoint of an earlier release has only the gap.
            return decode(terms).unwrap_or_else(|_| TermHistory::default().up_to(gap.after));
        }
        let mut history = decode(self.state.term_history()).unwrap_or_default();
        history.note(self.last_applied());
        history
    }
}

fn last_entry(&EpochStart { after: (term, index), .. }: &EpochStart) -> LogId {
    LogId::new(term, index)
}
