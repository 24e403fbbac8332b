//! Applies committed entries to a Raft group's state, which may be ahead of the log or behind it.
//!
//! A checkpoint can be newer than the log, and entries are then skipped until the log has caught
//! up. The log can also start after the state ends. Entries then wait in a backlog until a snapshot
//! from a peer closes the gap (`journal/catch-up.md`).
//!
//! The event store can be ahead of the state too. When the state enters a new epoch, the store's
//! later events may come from entries that were lost, so they are truncated first. A leader of the
//! new epoch can also commit older entries that the lost history had overwritten, so the store is
//! truncated before those too (`journal/trust-disk.md`).

use std::collections::VecDeque;

use kore_model::{EndOffsets, EventLogId, EventsChange, LogIndex, NO_EPOCH, Term};
use kore_partition::{ApplyOutput, ApplyRole, RaftGroupState, epoch, first_term};

use super::entry;
use super::publishing::PublishingLogs;
use crate::record::{EpochGap, LogEntry, LogId, TermHistory};
use crate::replica::RaftGroup;
use crate::{Corrupt, Effect};

/// A Raft group's state, with the committed entries that cannot be applied to it yet.
pub(super) struct Applier {
    pub state: RaftGroupState,
    /// Consecutive entries, up to the last that was committed.
    pub backlog: VecDeque<LogEntry>,
    pub backlog_bytes: usize,
    role: ApplyRole,
    /// The epoch of the replica's current term.
    current_epoch: u64,
    /// The last epoch for which the store was truncated ahead of the state's entering it.
    truncated_epoch: u64,
    /// See [`Self::adopt_epoch`].
    adopted: Option<Term>,
    is_epoch_unnamed: bool,
    /// Whether the state was found behind its log, on a disk that has been in no epoch but the first. The
    /// store may then have far more than the state knows of.
    pub has_first_epoch_events: bool,
    /// The term in which the state was last given its term history.
    recorded_term: Term,
    publishing: PublishingLogs,
}

impl Applier {
    pub fn new(state: RaftGroupState) -> Self {
        Self {
            state,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            role: ApplyRole::Follower,
            current_epoch: 0,
            truncated_epoch: 0,
            adopted: None,
            is_epoch_unnamed: false,
            has_first_epoch_events: false,
            recorded_term: Term(0),
            publishing: PublishingLogs::default(),
        }
    }

    /// Notes the replica's current term. Call it before applying entries that were committed in it.
    pub fn note_current_term(&mut self, term: Term) {
        self.current_epoch = epoch(term);
    }

    /// Notes whether a leader waits for the results of the next entries.
    pub fn note_leadership(&mut self, is_leader: bool) {
        self.role = if is_leader { ApplyRole::Leader } else { ApplyRole::Follower };
    }

    /// The last entry that the state has applied.
    pub fn last_applied(&self) -> LogId {
        Self::last_applied_of(&self.state)
    }

    pub fn last_applied_of(state: &RaftGroupState) -> LogId {
        LogId::new(state.term(), state.index())
    }

    /// The index that a snapshot must reach to close the gap between the state and the backlog, if
    /// there is a gap. `applied` is the last index that Raft has handed over.
    pub fn gap(&self, applied: LogIndex) -> Option<LogIndex> {
        let backlog = self.backlog.front().zip(self.backlog.back());
        let backlog = backlog.filter(|(_, last)| last.index() == applied);
        let needed = backlog.map_or(applied, |(first, _)| LogIndex(first.index().0 - 1));
        (self.state.index() < needed).then_some(needed)
    }

    /// Applies the entry if it is the next one, keeps it in the backlog if it is a later one, and
    /// ignores it otherwise.
    pub fn apply(
        &mut self,
        entry: &LogEntry,
        effects: &mut Vec<Effect>,
        mut observe: impl FnMut(ApplyOutput, &RaftGroupState),
    ) -> Result<(), Corrupt> {
        // Replay also meets the entries of a diverged log that was later discarded.
        if entry.term() < self.state.term() {
            return Ok(());
        }
        if self.backlog.back().is_some_and(|last| last.index().next() != entry.index()) {
            self.drop_backlog_through(LogIndex::MAX);
        }
        if entry.index() == self.state.index().next() {
            if self.has_former_events() {
                self.truncate_events(effects);
            }
            if self.adopted.take().is_some() || self.has_former_events() {
                self.announce_epoch(self.state.term(), effects);
            }
            if self.current_epoch.max(epoch(entry.term())) > epoch(self.state.term()) {
                self.state.note_committed_in_epoch();
                self.has_first_epoch_events = false;
            }
            if self.current_epoch > self.truncated_epoch.max(epoch(entry.term())) {
                self.truncated_epoch = self.current_epoch;
                self.truncate_events(effects);
            }
            self.enter_term(entry.term(), effects);
            let (first, mut has_published) = (effects.len(), false);
            entry::apply(
                self.role,
                entry,
                &mut self.state,
                effects,
                #[inline(always)]
                |output, state| {
                    has_published |= matches!(output, ApplyOutput::RecordBatchEnded);
                    observe(output, state)
                },
            )?;
            if has_published {
                self.publishing.begin(effects, first);
            }
            self.publishing.end_finished(&self.state, effects);
            assert_eq!(self.state.index(), entry.index(), "an entry advances the state by one");
        } else if entry.index() > self.state.index() {
            self.backlog_bytes += entry.payload.len();
            self.backlog.push_back(entry.clone());
        }
        Ok(())
    }

    /// Truncates the stored events if `term` begins a new epoch. Call it before the state enters
    /// that term.
    pub fn enter_term(&mut self, term: Term, effects: &mut Vec<Effect>) {
        if epoch(term) > epoch(self.state.term()) {
            self.truncate_events(effects);
            self.announce_epoch(term, effects);
        }
    }

    /// Lets the replicas of a later epoch read our events, since their history has our state, or else
    /// the events before `shared`. That holds until the state changes. `term` is the first of that
    /// epoch.
    pub fn adopt_epoch(
        &mut self,
        term: Term,
        shared: Option<&EndOffsets>,
        effects: &mut Vec<Effect>,
    ) {
        if self.adopted.replace(term) != Some(term) && epoch(term) > epoch(self.state.term()) {
            match shared {
                Some(ends) => self.keep_shared_events(ends, effects),
                None => self.truncate_events(effects),
            }
            self.announce_epoch(term, effects);
            self.name_epoch(|| Some(term), effects);
        }
    }

    /// Handles the log record at which a diverged replica started over. Resets the state if it is
    /// from before that record, and returns whether it did.
    pub fn reset_if_diverged(
        &mut self,
        gap: EpochGap,
        empty: RaftGroupState,
        effects: &mut Vec<Effect>,
    ) -> bool {
        self.drop_backlog_through(LogIndex::MAX);
        let has_diverged = self.state.term() < gap.next_term();
        if has_diverged {
            self.start_over(gap, &TermHistory::default().up_to(gap.after), empty, effects);
        }
        has_diverged
    }

    /// Drops the state, the backlog and the stored events.
    pub fn reset(&mut self, empty: RaftGroupState, effects: &mut Vec<Effect>) {
        self.replace_with_empty(empty);
        self.truncate_events(effects);
        self.announce_epoch(Term(0), effects);
    }

    pub fn replace_with_empty(&mut self, empty: RaftGroupState) {
        let Self { current_epoch, has_first_epoch_events, .. } = *self;
        *self = Self { current_epoch, has_first_epoch_events, ..Self::new(empty) };
    }

    /// Drops the backlog up to `index`.
    pub fn drop_backlog_through(&mut self, index: LogIndex) {
        let passed = self.backlog.partition_point(|entry| entry.index() <= index);
        let bytes = self.backlog.drain(..passed).map(|entry| entry.payload.len());
        self.backlog_bytes -= bytes.sum::<usize>();
    }

    /// Replaces the state with one loaded from a checkpoint, and applies the backlog to it.
    pub fn replace(&mut self, state: RaftGroupState, effects: &mut Vec<Effect>) {
        let mut publishing = std::mem::take(&mut self.publishing);
        publishing.begin_unfinished(&state, effects);
        // This comes before the offsets, or what is in the tier would look like a hole for a moment.
        super::tier::announce_objects(&state, effects);
        effects.extend(entry::event_ages(&state, state.event_ages()));
        let offsets = state.layout().split_offsets(state.id(), state.next_offsets());
        effects.extend(offsets.map(|(partition, next_offsets)| {
            Effect::Events(EventsChange::Resume { partition, next_offsets })
        }));
        for (EventLogId { stream, partition }, offset) in state.start_offsets() {
            effects.push(Effect::Events(EventsChange::DeleteBefore { stream, partition, offset }));
        }
        publishing.end_finished(&state, effects);
        let fresh = Self { current_epoch: self.current_epoch, publishing, ..Self::new(state) };
        let backlog = std::mem::replace(self, fresh).backlog;
        match self.has_former_events() {
            true => self.leave_epoch(effects),
            false => self.announce_epoch(self.state.term(), effects),
        }
        for entry in backlog {
            self.apply(&entry, effects, |_, _| {}).expect("a leader wrote it");
        }
    }

    /// Marks the store as of no epoch, because its events are not those of the empty state.
    pub fn leave_epoch(&self, effects: &mut Vec<Effect>) {
        self.mark_events(NO_EPOCH, effects);
    }

    fn mark_events(&self, epoch: u64, effects: &mut Vec<Effect>) {
        let partitions = self.state.partitions();
        effects.extend(
            partitions.map(|partition| Effect::Events(EventsChange::Epoch { partition, epoch })),
        );
    }

    /// Marks the store with the lowest term of the epoch. No peer fills a hole from it until
    /// [`Self::name_epoch`] has said at which term the epoch began.
    fn announce_epoch(&mut self, term: Term, effects: &mut Vec<Effect>) {
        self.is_epoch_unnamed = epoch(term) > 0;
        self.mark_events(first_term(epoch(term)).0, effects);
    }

    /// Marks the store with the first term of its epoch, if that has yet to be done and `first` knows
    /// it.
    pub fn name_epoch(&mut self, first: impl FnOnce() -> Option<Term>, effects: &mut Vec<Effect>) {
        if let Some(Term(epoch)) = self.is_epoch_unnamed.then(first).flatten() {
            self.is_epoch_unnamed = false;
            self.mark_events(epoch, effects);
        }
    }

    /// Gives the state its term history once in each term, as soon as the log has it.
    pub fn record_history(&mut self, raft: &mut RaftGroup) {
        let term = self.state.term();
        if self.recorded_term != term
            && let Some(history) = raft.history_for_state()
        {
            self.recorded_term = term;
            if self.last_divergence().is_none() {
                self.state.set_former_history(Vec::new());
            }
            self.state.set_term_history(history);
            raft.set_epoch_starts(self.state.epoch_starts());
        }
    }

    /// Drops the stored events that the state has not published, and what retention knew of their ages.
    pub fn truncate_events(&self, effects: &mut Vec<Effect>) {
        let state = &self.state;
        let offsets = state.layout().split_offsets(state.id(), state.next_offsets());
        effects.extend(offsets.map(|(partition, next_offsets)| {
            Effect::Events(EventsChange::Truncate { partition, next_offsets })
        }));
        effects.extend(entry::event_ages(state, state.event_ages()));
    }

    /// Drops all the stored events but those before `ends`.
    pub fn keep_shared_events(&self, ends: &EndOffsets, effects: &mut Vec<Effect>) {
        let ends = self.state.layout().split_offsets(self.state.id(), ends);
        effects.extend(
            ends.map(|(partition, ends)| {
                Effect::Events(EventsChange::KeepShared { partition, ends })
            }),
        );
    }
}
