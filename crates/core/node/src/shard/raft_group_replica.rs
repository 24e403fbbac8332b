//! One Raft group on one node: its Raft log, its state, and its leader state while it leads.

use kore_model::{EventsChange, Instant, LogIndex, NodeId, RaftGroupId};
use kore_partition::{ApplyOutput, RaftGroupState, epoch};

use super::RecoveredRaftGroup;
use super::applier::Applier;
use super::backup_log::BackupLog;
use super::checkpoint_scheduler::CheckpointScheduler;
use super::checkpoints::CheckpointPermits;
use super::departure::Departure;
use super::leader_state::BUSY;
use super::leadership::Leadership;
use super::rebuild::RebuildRecord;
use super::scans::{PendingScan, Scanner};
use super::snapshot_steps::SnapshotSteps;
use super::snapshot_streams::SnapshotStreams;
use super::snapshot_transfer::SnapshotTransfer;
use super::tears::{TearReports, is_torn};
use super::unloading::OwnFileRead;
use crate::context::{Context, Interval};
use crate::message::{self, FastAppend};
use crate::record::LogId;
use crate::replica::{CommittedEntries, RAFT_TICK, RaftGroup};
use crate::state::LogFill;
use crate::{DiskState, Effect, LocalReplicaStatus};

/// This node's replica of one Raft group.
pub(super) struct RaftGroupReplica {
    pub raft: RaftGroup,
    pub applier: Applier,
    pub checkpoints: CheckpointScheduler,
    pub backup_log: BackupLog,
    pub transfer: Option<Box<SnapshotTransfer>>,
    pub snapshot_streams: SnapshotStreams,
    pub own_file_read: Option<Box<OwnFileRead>>,
    /// An entry at which the leader's state was smaller than one that we have no room to save.
    pub smaller_state: Option<LogId>,
    /// The entry that the backlog follows, if the log has let go of it.
    pub backlog_base: Option<LogId>,
    /// The last snapshot that we were offered and had no memory for.
    oversized_snapshot: Option<LogIndex>,
    pub rebuild: RebuildRecord,
    pub departure: Option<Box<Departure>>,
    /// The group's founders, by the map with which the replica was opened.
    pub founders: Vec<NodeId>,
    /// The end of the log when probation ended. An earlier process may have applied any entry up to
    /// there, so nothing is kept for a Cut among them.
    recovered_to: LogIndex,
    tear_reports: TearReports,
    /// The first step of [`Self::start_over`] has begun.
    pub is_writing_empty_checkpoint: bool,
    pub leadership: Leadership,
    pub scanner: Box<Scanner>,
    pub follower_pages: Vec<PendingScan>,
    pub snapshot_steps: Box<SnapshotSteps>,
    pub cut_pause: super::cut::CutPause,
    /// The bytes applied recently. The count is halved at each Raft tick.
    pub load: usize,
    pub raft_timer: Interval,
    /// Whether the shard is to call [`Self::process_ready`] at the end of the iteration.
    pub is_ready: bool,
}

impl RaftGroupReplica {
    pub fn new(
        RecoveredRaftGroup { mut applier, log, checkpoint, salvage, backup_log, .. }: RecoveredRaftGroup,
        cx: &mut Context,
    ) -> Self {
        let id = applier.state.id();
        let saved = checkpoint.map_or(LogIndex(0), |(index, _)| index);
        let mut raft = RaftGroup::new(id.into(), log, saved, cx);
        raft.note_loaded_state(&applier.state);
        raft.set_salvage(salvage);
        // Damage may have cost us the log that the backlog came from. If that were full, we would
        // take no entry, and no snapshot would come to empty it.
        if applier.backlog.back().is_some_and(|last| last.index() > raft.applied_index()) {
            applier.drop_backlog_through(LogIndex::MAX);
        }
        let is_sound = cx.state.config.disk == DiskState::Intact && !cx.state.disk.is_old();
        applier.has_first_epoch_events =
            is_sound && epoch(raft.term()) == 0 && applier.gap(raft.applied_index()).is_some();
        Self {
            recovered_to: raft.log_end().index,
            tear_reports: TearReports::default(),
            raft,
            applier,
            checkpoints: CheckpointScheduler::new(checkpoint.map(|(_, bytes)| bytes), cx),
            backup_log: backup_log.after_replay(cx.now.instant),
            transfer: None,
            snapshot_streams: SnapshotStreams::default(),
            own_file_read: None,
            smaller_state: None,
            backlog_base: None,
            oversized_snapshot: None,
            rebuild: RebuildRecord::default(),
            departure: None,
            founders: cx.state.map.placements[id.0 as usize].founders.clone(),
            is_writing_empty_checkpoint: false,
            leadership: Leadership::default(),
            scanner: Box::default(),
            follower_pages: Vec::new(),
            snapshot_steps: Box::default(),
            cut_pause: Default::default(),
            load: 0,
            raft_timer: Interval::staggered(id, cx.now.instant, RAFT_TICK),
            is_ready: false,
        }
    }

    pub fn id(&self) -> RaftGroupId {
        self.applier.state.id()
    }

    /// Gives a peer's message to Raft. A snapshot or an append that we cannot take yet is dropped,
    /// and the leader will send it again.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: message::Message,
        permits: &mut CheckpointPermits,
        cx: &mut Context,
    ) {
        let former = self.applier.last_former_entry();
        if self.listening_raft().is_none_or(|raft| raft.check_divergence(&message, former)) {
            return;
        }
        if let message::Message::History(history) = &message {
            return self.applier.lend_events(history, cx.effects);
        }
        if let message::Message::Summary(summary) = &message {
            return self.receive_summary(from, summary, cx);
        }
        if let Some((snapshot, bytes)) = message.snapshot().zip(message.snapshot_bytes()) {
            let fits = self.has_memory_for_state(bytes, cx);
            self.oversized_snapshot = (!fits).then(|| snapshot.applied.index());
        }
        let must_wait = match message.snapshot() {
            _ if message
                .snapshot_bytes()
                .is_some_and(|it| !self.has_room_for_state(it, message.is_offer(), cx)) =>
            {
                true
            }
            Some(snapshot) => !self.prepare_to_install_snapshot(snapshot, permits, cx),
            None => false,
        };
        let bytes = message.entry_bytes();
        if !must_wait && message.append_commit().is_none_or(|it| self.admit_append(it, bytes, cx)) {
            self.raft.receive(from, message, cx);
        }
    }

    /// Like [`Self::receive`], for the append that nearly every entry comes in.
    #[inline]
    pub fn receive_fast_append(&mut self, from: NodeId, append: FastAppend, cx: &mut Context) {
        if self.listening_raft().is_some()
            && self.admit_append(LogIndex(append.commit), append.payload.len(), cx)
        {
            self.raft.receive_fast_append(from, append, cx);
        }
    }

    /// The Raft group, ready for a peer's message. One that has diverged or departed takes none.
    #[inline]
    pub fn listening_raft(&mut self) -> Option<&mut RaftGroup> {
        self.raft.set_state_log_id(self.applier.last_applied());
        Some(&mut self.raft).filter(|raft| !raft.has_diverged() && self.departure.is_none())
    }

    /// Whether there is room for `bytes` of entries from a leader with this commit index. If so, takes it.
    fn admit_append(&mut self, commit: LogIndex, bytes: usize, cx: &mut Context) -> bool {
        let must_wait = self.is_backlog_full(cx)
            || (cx.log_fill() == LogFill::Full && bytes > 0)
            || !self.raft.admit_entries(commit, bytes, cx);
        if !must_wait {
            if self.raft.is_behind(commit) {
                cx.state.limits.memory.spend(bytes);
            }
            cx.state.log_gauge.note_accepted(bytes);
        }
        !must_wait
    }

    /// Runs the timers. Returns whether the replica now has work for [`Self::process_ready`].
    pub fn tick(&mut self, cx: &mut Context) -> bool {
        self.raft.retry_read_index(cx);
        let raft_has_work = self.raft.tick_fast_election(cx) | self.advance_snapshot_steps(cx);
        self.serve_follower_pages(cx);
        self.scanner.tick(&mut self.applier.state, cx);
        self.tear_reports.tick(&self.applier.state, cx);
        raft_has_work | self.tick_leadership(cx)
    }

    /// Serves reads, proposes, replicates and applies, and repeats that until nothing more can
    /// happen without another input.
    pub fn process_ready(&mut self, cx: &mut Context) {
        if self.raft.has_diverged() && !self.start_over(cx) {
            return;
        }
        if self.raft.is_rebuilding() {
            self.advance_rebuild(cx);
        }
        loop {
            self.lead(cx);
            self.raft.set_state_log_id(self.applier.last_applied());
            let state = self.applier.last_applied();
            self.applier.name_epoch(|| self.raft.first_term_of_epoch(state), cx.effects);
            self.applier.record_history(&mut self.raft);
            // What follows a truncation is new, though the log once went further.
            let end = self.raft.log_end().index;
            self.recovered_to =
                if self.raft.is_proven() { self.recovered_to.min(end) } else { end };
            let Some(ready) = self.raft.advance(cx) else { return };
            self.apply_committed(ready, cx);
            self.raft.evict(false, cx);
        }
    }

    fn apply_committed(&mut self, ready: CommittedEntries, cx: &mut Context) {
        let now = cx.now.instant;
        if let Some((index, _)) = ready.snapshot {
            self.applier.drop_backlog_through(index);
        }
        self.applier.note_current_term(self.raft.term());
        self.applier.note_leadership(self.leadership.state.is_some());
        for index in ready.indexes() {
            let entry = self.raft.entry(index);
            self.load += entry.payload.len();
            if let Some(transfer) = &mut self.transfer {
                transfer.note_committed(entry.payload.len(), cx);
            }
            let (mut cut, mut snapshot) = (None, None);
            // The leader's answers follow the entry's events.
            let effects = &mut self.leadership.answers;
            let leader_cx = &mut Context { now: cx.now, state: cx.state, effects };
            let applied = self.applier.apply(
                entry,
                cx.effects,
                #[inline(always)]
                |output, state| match output {
                    ApplyOutput::Cut(_) if entry.index() <= self.recovered_to => {}
                    ApplyOutput::Cut(id) => {
                        self.checkpoints.hold_cut(id, state, now);
                        let ends = state.layout().split_offsets(state.id(), state.next_offsets());
                        cut = Some(ends.map(move |(partition, next_offsets)| {
                            Effect::Events(EventsChange::Cut { id, partition, next_offsets })
                        }));
                    }
                    ApplyOutput::Snapshot(command) => snapshot = Some(command),
                    output => {
                        if let Some(leader_state) = &mut self.leadership.state {
                            leader_state.observe(output, state, leader_cx);
                        }
                    }
                },
            );
            applied.expect("a leader wrote it");
            if let Some(cut) = cut {
                cx.effects.extend(cut);
            }
            cx.effects.append(&mut self.leadership.answers);
            self.backup_log.take(entry, now);
            if let Some(command) = snapshot {
                self.on_snapshot_command(&command, cx);
            }
        }
    }

    pub fn status(&self, cx: &Context) -> LocalReplicaStatus {
        let stats = self.applier.state.stats();
        let now = cx.cluster_time().map(|time| time.earliest);
        let (mut status, state) = (self.raft.status(cx), &self.applier.state);
        if self.is_state_behind_log() {
            status.recovery.last_entry = (state.term(), state.index());
        }
        status.lacks_memory |= self.oversized_snapshot.is_some_and(|it| it > status.last_index)
            || self.transfer.as_ref().is_some_and(|transfer| transfer.lacks_memory());
        LocalReplicaStatus {
            bytes: stats.bytes as u64,
            keys: stats.keys as u64,
            table_bytes: state.table_bytes(),
            index_sizes: super::indexes::sizes(state, cx),
            request_ids: stats.request_ids as u64,
            intents: stats.intents as u64,
            oldest_intent: now.zip(stats.oldest_intent).map(|(now, since)| now - since),
            torn_batches: if is_torn(state, &cx.state.map) {
                stats.torn_batches.max(1) as u64
            } else {
                0
            },
            is_fenced: state.is_fenced() || cx.defers_to_standby(),
            records: stats.records as u64,
            bytes_in_flight: self.bytes_in_flight().unwrap_or(0) as u64,
            requests: self.leadership.requests,
            serving: self.leadership.state.is_some(),
            has_keys_in_doubt: (self.leadership.state.as_ref())
                .is_some_and(|it| it.has_keys_in_doubt(state, cx)),
            refused_numbers: (self.leadership.state.iter())
                .flat_map(|it| it.drops.refused_numbers(state, &cx.state.map))
                .collect(),
            ..status
        }
    }

    /// Answers everyone who still waits, and drops the replica.
    pub fn close(mut self, cx: &mut Context) {
        self.snapshot_steps.refuse(Instant(u64::MAX), &BUSY, cx);
        self.refuse_follower_pages(Instant(u64::MAX), cx);
        self.end_leadership(cx);
    }

    /// Discards the state, the checkpoint and the log of a replica that has diverged. Its events stay,
    /// since [some may be shared](super::shared_events). Returns whether that is done.
    ///
    /// The checkpoint is first replaced with an empty one, and synced. If a crash could bring it
    /// back beside the new log, replay would apply new entries to it.
    fn start_over(&mut self, cx: &mut Context) -> bool {
        self.update_leader_state(cx);
        if self.checkpoints.is_busy() || self.checkpoints.waits_for_room(cx) {
            return false;
        }
        (self.checkpoints, self.transfer) = (CheckpointScheduler::new(None, cx), None);
        self.own_file_read = None;
        self.is_writing_empty_checkpoint = !self.is_writing_empty_checkpoint;
        if self.is_writing_empty_checkpoint {
            let empty = RaftGroupState::new(
                self.id(),
                cx.state.map.layout(),
                cx.state.map.settings.id_window,
            );
            let (gap, leaders) = self.raft.divergence().expect("it has diverged");
            self.applier.start_over(*gap, leaders, empty, cx.effects);
            self.checkpoints.begin(&mut self.applier.state, &self.raft, cx);
            return false;
        }
        self.raft.discard_diverged(LogIndex(0), cx);
        true
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;

    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};

    #[test]
    fn a_backlog_that_has_outlived_its_log_holds_no_entry_back() {
        let state = &mut worker_state(WorkerId(1));
        let mut recovered = RecoveredRaftGroup::empty(RaftGroupId(0), state);
        let data = vec![0; state.config.backlog_bytes + 1].into();
        let entry = Entry { term: 1, index: 5, data, ..Entry::default() }.into();
        recovered.applier.apply(&entry, &mut Vec::new(), |_, _| {}).unwrap();
        let cx = &mut Context { now: NOW, state, effects: &mut Vec::new() };
        assert!(!RaftGroupReplica::new(recovered, cx).is_backlog_full(cx));
    }
}
