//! Keeps the state of a discarded replica from being taken for that of its successor.
//!
//! A Raft group can leave a node and come back, and a recovery or a trusted disk may have begun an
//! epoch from a shorter log in between. Replay meets the old replica's entries first.
//!
//! - A state that was built from those entries alone is dropped at the record of the discard.
//! - A state from a checkpoint stays, because the file may have been written afterwards. It is
//!   dropped if the new log turns out to have a gap where that state ends.
//!
//! A replica that has diverged discards its log too, but empties its checkpoint first. So a checkpoint is
//! newer than every such record, and no entry from before one may be applied to it.

use kore_model::LogIndex;
use kore_partition::{RaftGroupState, check_entry, rare};

use super::RecoveredRaftGroup;
use crate::context::WorkerState;
use crate::record::{EpochGap, LogEntry};
use crate::replica::LogStorage;
use crate::{Corrupt, Effect};

/// What replay has yet to do to a checkpoint that the replica wrote after it started over. It is void if
/// the record of a divergence follows.
#[derive(Default)]
pub(super) struct DeferredReplay {
    is_discarded: bool,
    entries: Vec<LogEntry>,
    truncated_at: LogIndex,
}

impl RecoveredRaftGroup {
    /// Takes the record of a discard.
    pub(super) fn replay_discard(&mut self, state: &WorkerState, effects: &mut Vec<Effect>) {
        (self.log, self.backup_log) = (LogStorage::default(), Default::default());
        match &mut self.deferred {
            Some(it) => *it = DeferredReplay { is_discarded: true, ..Default::default() },
            None => self.discard_state(state, effects),
        }
    }

    fn discard_state(&mut self, state: &WorkerState, effects: &mut Vec<Effect>) {
        self.applier.drop_backlog_through(LogIndex::MAX);
        self.applier.state.set_former_history(Vec::new());
        let has_checkpoint = self.checkpoint.is_some_and(|(index, _)| index > LogIndex(0));
        if !has_checkpoint && self.applier.state.index() > LogIndex(0) {
            self.drop_state(state, effects);
        }
        self.skipped = has_checkpoint.then(Vec::new);
    }

    /// Takes the record at which a replica that had diverged started over.
    pub(super) fn replay_divergence(
        &mut self,
        gap: EpochGap,
        state: &WorkerState,
        effects: &mut Vec<Effect>,
    ) {
        if let Some(deferred) = &mut self.deferred {
            *deferred = DeferredReplay::default();
        } else if self.applier.reset_if_diverged(gap, self.empty_state(state), effects) {
            (self.checkpoint, self.skipped) = (None, None);
        }
    }

    /// Takes the entries that the log's last record has shown to be committed, and where it truncated the log.
    pub(super) fn replay_committed(
        &mut self,
        entries: Vec<LogEntry>,
        truncated_at: LogIndex,
        state: &WorkerState,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        if let Some(deferred) = &mut self.deferred {
            // They are applied as the replica opens, which cannot fail.
            entries.iter().filter_map(LogEntry::command_bytes).try_for_each(check_entry)?;
            deferred.entries.extend(entries);
            deferred.truncated_at = deferred.truncated_at.max(truncated_at);
            return Ok(());
        }
        self.replay_entries(entries, state, effects)?;
        self.applier.drop_backlog_through(truncated_at);
        Ok(())
    }

    /// Call it after the log's last record.
    pub(super) fn finish_replay(&mut self, state: &WorkerState, effects: &mut Vec<Effect>) {
        let Some(deferred) = self.deferred.take() else { return };
        if deferred.is_discarded {
            self.discard_state(state, effects);
        }
        self.replay_committed(deferred.entries, deferred.truncated_at, state, effects)
            .expect("each entry has been checked");
    }

    fn replay_entries(
        &mut self,
        mut entries: Vec<LogEntry>,
        state: &WorkerState,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Corrupt> {
        let is_stale = |_: &mut _| self.log.has_gap_at(self.applier.last_applied());
        if let Some(skipped) = self.skipped.take_if(is_stale) {
            self.drop_state(state, effects);
            self.checkpoint = None;
            effects.extend(Effect::discard(self.applier.state.id(), state.map.layout()));
            entries.splice(..0, skipped);
        }
        for entry in entries {
            let before = self.applier.state.index();
            self.applier.apply(&entry, effects, |_, _| {})?;
            self.backup_log.replay(&entry, state);
            self.skipped.take_if(|_| self.applier.state.index() > before);
            // They are of use only from the first on. Otherwise a snapshot must make up for them.
            let is_next = |it: &&mut Vec<_>| entry.index().0 == it.len() as u64 + 1;
            if let Some(skipped) = self.skipped.as_mut().filter(is_next) {
                skipped.push(entry);
            }
        }
        Ok(())
    }

    fn drop_state(&mut self, state: &WorkerState, effects: &mut Vec<Effect>) {
        rare!("replay dropped the state of a discarded replica");
        self.applier.reset(self.empty_state(state), effects);
    }

    fn empty_state(&self, state: &WorkerState) -> RaftGroupState {
        let id = self.applier.state.id();
        RaftGroupState::new(id, state.map.layout(), state.map.settings.id_window)
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{RaftGroupId, Term};
    use kore_partition::{EntryBuilder, RaftGroupCommand, TimeBounds};

    use super::*;
    use crate::WorkerId;
    use crate::fixture::worker_state;

    #[test]
    fn a_deferred_entry_that_cannot_be_decoded_fails_the_replay_and_does_not_panic() {
        let (state, effects) = (&worker_state(WorkerId(1)), &mut Vec::new());
        let sound = EntryBuilder::new(&RaftGroupCommand::Sweep).finish(TimeBounds::default());
        let spoilt = [0x7f, 0x81, 0xff].map(|byte| [&sound[..], &[byte]].concat());
        for payload in [sound.clone(), sound[..5].to_vec()].into_iter().chain(spoilt) {
            let mut recovered = RecoveredRaftGroup::empty(RaftGroupId(0), state);
            recovered.deferred = Some(DeferredReplay::default());
            let entry = LogEntry::of_command(Term(1), LogIndex(1), payload.clone().into());
            let replayed = recovered.replay_committed(vec![entry], LogIndex(0), state, effects);
            recovered.finish_replay(state, effects);
            assert_eq!(replayed.is_ok(), payload == sound, "{payload:?}");
            assert_eq!(recovered.applier.state.index().0, u64::from(payload == sound));
        }
    }
}
