//! A replica's work on checkpoints: writing its own, serving it to peers as a snapshot, and
//! fetching and installing theirs. See `journal/catch-up.md`.

use kore_model::{EventLogId, EventsChange, LogIndex, NodeId, Resource};
use kore_partition::rare;

use super::applier::Applier;
use super::raft_group_replica::RaftGroupReplica;
use super::snapshot_transfer::{SnapshotTransfer, TransferThrottle};
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::memory::MemoryBudget;
use crate::message::{StateSummary, TransferCursor, TransferMessage};
use crate::record::{LogId, SnapshotMeta};
use crate::{CheckpointCursor, CheckpointTask, Effect, SnapshotChunk};

/// The most of the log that a rewrite withholds from writers as it begins.
const WITHHELD_LOG: f64 = 0.2;

/// A peer's request for chunks. See [`TransferMessage::Fetch`].
struct Fetch {
    index: LogIndex,
    from: Option<TransferCursor>,
    window: usize,
    rewinds: bool,
    room: usize,
    must_keep: bool,
}

/// How many more checkpoints and snapshot transfers a shard may start. They are limited because
/// each holds a slice or a backlog in memory.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CheckpointPermits {
    pub checkpoints: usize,
    pub transfers: usize,
}

impl CheckpointPermits {
    /// Counts the permits that are not in use. A shard with more Raft groups has more, because each
    /// group is then smaller. A transfer loads a state beside the old one, so all but one must fit
    /// in the shard's part of the memory that the node can spare.
    pub fn left<'a>(
        replicas: impl ExactSizeIterator<Item = &'a RaftGroupReplica>,
        cx: &Context,
    ) -> Self {
        let limit = 4 + replicas.len() / 64;
        let (mut saving, mut fetching, mut largest) = (0, 0, 1);
        for replica in replicas {
            saving += usize::from(replica.checkpoints.is_busy());
            fetching += usize::from(replica.is_fetching_snapshot());
            largest = largest.max(replica.applier.state.memory_bytes());
        }
        let fitting = cx.state.limits.memory.spare_share() / largest;
        Self {
            checkpoints: limit.saturating_sub(saving),
            transfers: fitting.clamp(1, limit).saturating_sub(fetching),
        }
    }
}

impl RaftGroupReplica {
    /// Whether the replica is fetching a snapshot. A stuck transfer does not count, so that it does
    /// not keep a permit from the others.
    pub fn is_fetching_snapshot(&self) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| !transfer.is_stuck())
    }

    /// Starts a snapshot transfer if the state is behind the log, and makes room for it. Call it every
    /// Raft tick.
    pub fn advance_restore(&mut self, permits: &mut CheckpointPermits, cx: &mut Context) {
        self.release_for_backups(cx);
        if self.raft.has_diverged() {
            return;
        }
        if self.departure.is_some() {
            return self.raft.rewrite_backlog(
                &self.applier.backlog,
                self.applier.backlog_bytes,
                cx,
            );
        }
        self.raft
            .set_state_bytes(self.applier.state.bytes(), self.applier.state.request_id_bytes());
        self.raft.send_summaries(self.applier.state.start_offsets(), cx);
        self.raft.report_if_needed(cx);
        self.skip_entries_without_room(cx);
        if self.has_room_to_restore(cx) {
            self.smaller_state = None;
        }
        if self.entry_to_fetch().is_some() && !self.must_reload() {
            self.start_transfer(permits, cx);
        } else {
            self.transfer = None;
        }
        self.unload_or_reload(cx);
        if self.transfer.as_ref().is_some_and(|transfer| transfer.is_stuck()) {
            self.raft.rewrite_backlog(&self.applier.backlog, self.applier.backlog_bytes, cx);
        }
    }

    /// Starts a checkpoint if one is due.
    pub fn start_checkpoint(&mut self, permits: &mut CheckpointPermits, cx: &mut Context) {
        if self.raft.has_diverged() {
            return;
        }
        let may_begin = permits.checkpoints > 0 && self.has_room_to_restore(cx);
        let state = &mut self.applier.state;
        let is_due =
            may_begin && !state.is_unloaded() && self.checkpoints.is_due(state, &self.raft, cx);
        self.raft.apply_only_synced(is_due || self.checkpoints.is_busy());
        // A leader keeps its turn while it waits for its log to be synced.
        permits.checkpoints -= usize::from(is_due);
        if is_due && !self.raft.is_state_ahead_of_disk(state.index()) {
            self.checkpoints.begin(state, &self.raft, cx);
        }
    }

    /// How much of the WAL the replica holds, if it can free that with no help from a peer and no more
    /// room on the disk.
    pub fn freeable_log_bytes(&self, cx: &Context) -> u64 {
        let can_save = self.gap().is_none()
            && !(self.raft.has_diverged() || self.applier.state.is_unloaded())
            && !self.checkpoints.has_given_up()
            && self.has_room_to_restore(cx);
        if !can_save {
            return 0;
        }
        let (state, log_bytes) = (&self.applier.state, cx.state.limits.log_bytes);
        let held = self.raft.log_bytes_held_through(state.index(), cx);
        let Some(left) = self.checkpoints.rewrite_left(state) else { return held };
        // A follower that stopped for so long would fall behind its leader's log. The snapshot that it
        // then needed would end in the same rewrite, so it would never catch up.
        if state.bytes() as u64 > log_bytes && !self.raft.is_leader() && !cx.is_disk_scarce() {
            return 0;
        }
        // The log's last part is given out as the rewrite goes on, so writers slow down and do not stop.
        let withheld = left * (state.bytes() as f64).min(WITHHELD_LOG * log_bytes as f64);
        held.max(self.raft.pinned_bytes(cx) as u64 + withheld as u64)
    }

    /// By how much the checkpoint file must still grow, at least.
    pub fn unsaved_bytes(&self) -> usize {
        let state = &self.applier.state;
        state.bytes().saturating_sub(self.checkpoints.largest_file_bytes(state))
    }

    /// Whether we may install a snapshot of this size. It must fit within the memory limit or free a
    /// tenth of our state, and at the disk limit it must free disk.
    pub fn has_room_for_state(&self, bytes: usize, is_offer: bool, cx: &Context) -> bool {
        // An offer may arrive just as we pass the limit for a leader that needs us. Its entries are
        // then far quicker.
        let must_free_disk =
            self.raft.is_held_by_disk_limit(cx) || is_offer && cx.state.limits.is_at_disk_limit;
        self.has_memory_for_state(bytes, cx)
            && (!must_free_disk || self.exceeds_by_a_tenth(bytes, cx))
    }

    pub fn has_memory_for_state(&self, bytes: usize, cx: &Context) -> bool {
        let (ours, memory) = (self.applier.state.bytes(), self.memory_once_unloaded(cx));
        bytes < self.raft.room_in(&memory, ours).max(memory.within_machine(ours - ours / 10))
    }

    /// The budget that there would be without our rows in memory.
    pub fn memory_once_unloaded(&self, cx: &Context) -> MemoryBudget {
        let state = &self.applier.state;
        let freed = if state.is_unloaded() { 0 } else { state.memory_bytes() };
        cx.state.limits.memory.with_more_in_machine(freed)
    }

    fn exceeds_by_a_tenth(&self, bytes: usize, cx: &Context) -> bool {
        let ours = self.applier.state.bytes();
        bytes + cx.state.config.slice_bytes.max(ours / 10) < ours
    }

    /// Frees what our leader has freed, as far as that needs no entry, if we are at the disk limit.
    pub fn receive_summary(&mut self, from: NodeId, summary: &StateSummary, cx: &mut Context) {
        if !cx.state.limits.lacks_disk() || !self.raft.is_from_leader(from, summary) {
            return;
        }
        let state = &self.applier.state;
        for &(log, start) in &summary.start_offsets {
            // A later epoch may go on from our state, and give the offsets beyond it to other events.
            let offset = start.min(state.next_offset(log));
            if offset > state.start_offset(log).unwrap_or_default() {
                let EventLogId { stream, partition } = log;
                cx.effects.push(Effect::Events(EventsChange::DeleteBefore {
                    stream,
                    partition,
                    offset,
                }));
            }
        }
        // Our log stays as it is. It is as if the last transfer had ended at a later checkpoint.
        if !self.has_room_to_restore(cx)
            && self.exceeds_by_a_tenth(summary.bytes, cx)
            && !self.is_fetching_snapshot()
        {
            self.smaller_state = Some(summary.applied);
        }
    }

    /// False if a fetched state has yet to be saved, and would take a node at its disk limit further
    /// than the old file and the log that it replaces. It then stays in memory until there is room.
    fn has_room_to_restore(&self, cx: &Context) -> bool {
        let freed = || self.checkpoints.file_bytes() + self.raft.pinned_bytes(cx);
        !self.raft.is_held_by_disk_limit(cx)
            || !self.raft.is_restoring()
            || self.gap().is_some()
            || self.applier.state.bytes() <= freed()
    }

    /// Whether the backlog has all the memory that it may. The replica then takes no more entries.
    pub fn is_backlog_full(&self, cx: &Context) -> bool {
        self.applier.backlog_bytes > cx.state.config.backlog_bytes
    }

    /// Drops the entries that have piled up since a snapshot was installed, if memory or the disk
    /// has no room for them. The transfer keeps what it has loaded, and goes on to a later
    /// checkpoint in the same file, which has each row once however often it was written.
    ///
    /// If they only pin the log, they leave the log and stay in memory. No commit has counted on them.
    fn skip_entries_without_room(&mut self, cx: &mut Context) {
        let needs_memory = self.applier.backlog_bytes > cx.state.config.slice_bytes
            && self.transfer.as_ref().is_some_and(|transfer| transfer.lacks_memory());
        let is_short = cx.is_disk_scarce() || cx.is_short_of(cx.id(), Resource::Memory);
        let pins_log = self.raft.pins_log(cx);
        let lacks_room = self.is_backlog_full(cx) || needs_memory || (is_short && pins_log);
        if self.raft.is_log_uncounted() && lacks_room {
            rare!("a restoring replica dropped its backlog");
            self.raft.skip_committed(cx);
            self.applier.drop_backlog_through(LogIndex::MAX);
        } else if self.raft.is_log_uncounted() && pins_log && self.gap().is_some() {
            self.backlog_base = self.gap_entry();
            self.raft.skip_committed(cx);
        } else if self.is_backlog_full(cx) && self.raft.is_led_from_later_epoch() {
            // We can take no checkpoint of that epoch until our log has entered it. The log keeps
            // these entries.
            self.applier.drop_backlog_through(LogIndex::MAX);
        }
    }

    /// Prepares to install a snapshot's metadata, and returns whether the replica is ready to.
    ///
    /// Installing discards our log, so every committed entry in it must first be in our checkpoint.
    /// Another replica that has installed a snapshot may have no other source for those entries.
    pub fn prepare_to_install_snapshot(
        &mut self,
        snapshot: &SnapshotMeta,
        permits: &mut CheckpointPermits,
        cx: &Context,
    ) -> bool {
        // A backlog from an earlier epoch is of no use: every checkpoint may have passed it.
        let has_backlog = self.gap().is_some_and(|index| index < self.raft.applied_index())
            && !self.raft.is_log_uncounted()
            && !self.raft.is_of_later_epoch(snapshot);
        if !self.raft.commit_covered_entries(snapshot) || has_backlog {
            return false;
        }
        if self.raft.checkpoint_index() < self.applier.state.index() {
            self.checkpoints.make_urgent();
            return false;
        }
        // New entries pile up in the backlog until the transfer is done, so it must be able to
        // start now.
        self.start_transfer(permits, cx)
    }

    /// Starts a transfer if there is none and a permit is free. Returns whether one is now under
    /// way.
    fn start_transfer(&mut self, permits: &mut CheckpointPermits, cx: &Context) -> bool {
        if self.transfer.is_none() && permits.transfers > 0 {
            permits.transfers -= 1;
            self.transfer = Some(SnapshotTransfer::new(self.applier.state.id(), cx).into());
        }
        self.transfer.is_some()
    }

    pub fn advance_transfer(&mut self, throttle: &TransferThrottle, cx: &mut Context) {
        let entry = self.transfer.as_ref().and_then(|_| self.entry_to_fetch());
        let room = entry.map_or(0, |_| self.room_for_transfer(&cx.state.limits.memory));
        if let Some((transfer, entry)) = self.transfer.as_mut().zip(entry) {
            let is_needed = self.raft.may_hold_up_group();
            transfer.request_chunks(entry, self.raft.leader(), room, is_needed, throttle, cx);
        }
    }

    pub fn on_checkpoint_written(&mut self, cx: &mut Context) {
        let is_ahead = self.raft.is_state_ahead_of_disk(self.applier.state.index());
        assert!(
            !is_ahead || self.raft.has_diverged() || !self.raft.is_leader(),
            "a leader's checkpoint is ahead of its log"
        );
        self.checkpoints.written(&mut self.applier.state, &mut self.raft, cx);
    }

    /// The disk has no room for a new checkpoint file.
    pub fn on_checkpoint_refused(&mut self, cx: &mut Context) {
        rare!("a checkpoint did not fit on the disk");
        self.checkpoints.refused(cx);
        // A replica that is starting over must write its empty checkpoint again.
        self.is_writing_empty_checkpoint = false;
    }

    /// Schedules a new file in place of a damaged one. Memory still has everything that the file
    /// had, unless the state is unloaded.
    pub fn lose_checkpoint(&mut self, cx: &mut Context) {
        rare!("a checkpoint was found damaged");
        self.restart_if_unloaded(cx);
        self.checkpoints.invalidate_file();
        self.checkpoints.make_due();
        self.raft.set_checkpoint_index(LogIndex(0));
    }

    /// Serves a peer's request for a chunk, or takes the answer to ours. Once the whole snapshot
    /// has arrived, it replaces the Raft group's state.
    pub fn receive_transfer(
        &mut self,
        peer: NodeId,
        message: TransferMessage,
        throttle: &mut TransferThrottle,
        cx: &mut Context,
    ) {
        if self.raft.has_diverged() {
            return;
        }
        if let TransferMessage::Fetch { min_entry, from, window, rewinds, room, must_keep } =
            message
        {
            self.raft.learn_committed(min_entry);
            let fetch = Fetch { index: min_entry.index(), from, window, rewinds, room, must_keep };
            return self.serve_snapshot(peer, fetch, cx);
        }
        let entry = self.entry_to_fetch();
        let Some((transfer, entry)) = self.transfer.as_mut().zip(entry) else { return };
        match transfer.receive(peer, message, entry.index(), throttle, cx) {
            Some(state) if !self.raft.can_follow_from(Applier::last_applied_of(&state)) => {
                rare!("a peer's checkpoint was of another history");
                transfer.try_another(cx);
            }
            Some(mut state) => {
                rare!("a partition was restored from a peer");
                (self.transfer, self.smaller_state) = (None, None);
                self.raft.note_loaded_state(&state);
                self.applier.prepare_for(&mut state, cx.effects);
                self.applier.replace(state, cx.effects);
                self.checkpoints.invalidate_file();
                self.own_file_read = None;
            }
            None => self.advance_transfer(throttle, cx),
        }
    }

    /// Sends a peer what the driver has read for it from our checkpoint file.
    pub fn send_snapshot_chunk(
        &mut self,
        to: NodeId,
        from: Option<CheckpointCursor>,
        chunk: Option<SnapshotChunk>,
        cx: &mut Context,
    ) {
        let (group, stream) = (self.applier.state.id().into(), self.snapshot_streams.to(to));
        let incarnation = cx.state.config.incarnation;
        let position = |cursor| TransferCursor { incarnation, cursor };
        let is_wanted = stream.end_read(from);
        let message = match (chunk, from.map(position)) {
            _ if !is_wanted => return self.read_next_chunk(to, cx),
            (Some(SnapshotChunk { blocks, next }), from) if !blocks.is_empty() => {
                stream.note_sent(next);
                self.read_next_chunk(to, cx);
                cx.effects.push(Effect::SnapshotSent(blocks.iter().map(|it| it.len()).sum()));
                TransferMessage::Chunk { from, blocks, next: position(next) }
            }
            // The chunks in flight may be all that the peer needs.
            _ if !stream.is_idle() => return,
            (None, Some(from)) => TransferMessage::FileReplaced(from),
            _ => TransferMessage::NotReady,
        };
        cx.send(to, group, PeerMessage::Transfer(message));
    }

    fn read_next_chunk(&mut self, to: NodeId, cx: &mut Context) {
        let stream = self.snapshot_streams.to(to);
        if let Some((from, max_bytes)) =
            stream.begin_read(cx.state.config.slice_bytes, cx.now.instant)
        {
            let task = CheckpointTask::Read { to, from, max_bytes };
            cx.effects.push(Effect::Checkpoint { group: self.applier.state.id(), task });
        }
    }

    /// Answers a peer that needs a snapshot which includes the entry at `index`. It is sent the
    /// checkpoints that we have while we write the one that it needs.
    fn serve_snapshot(&mut self, to: NodeId, fetch: Fetch, cx: &mut Context) {
        let Fetch { index, from, window, rewinds, room, must_keep } = fetch;
        let group = self.applier.state.id();
        let stale = from.filter(|from| from.incarnation != cx.state.config.incarnation);
        let (is_applied, is_saved) =
            (self.applier.state.index() >= index, self.raft.checkpoint_index() >= index);
        if is_applied && !is_saved {
            self.checkpoints.make_due();
        }
        let cannot_save = !is_saved && (cx.state.limits.is_disk_full || cx.is_disk_hung());
        // Without a leader we get no more entries, as when the group has removed us.
        let is_behind = !is_applied && (from.is_none() || self.raft.leader().is_none());
        let read = from.map_or(0, |it| it.cursor.offset as usize);
        let answer = if let Some(position) = stale {
            TransferMessage::FileReplaced(position)
        } else if cannot_save || is_behind {
            TransferMessage::Behind
        } else if from.is_none() && self.applier.state.memory_bytes() > room {
            TransferMessage::TooLarge
        } else if from.is_none() && self.checkpoints.shrinks_to(room, &self.applier.state, cx) {
            TransferMessage::NotReady
        } else if self.checkpoints.pin_file_for_peer(read, must_keep, &self.applier.state, cx) {
            self.snapshot_streams.to(to).acknowledge(from.map(|it| it.cursor), window, rewinds);
            return self.read_next_chunk(to, cx);
        } else {
            TransferMessage::NotReady
        };
        cx.send(to, group.into(), PeerMessage::Transfer(answer));
    }

    /// The entry that a fetched state must include, if we need one.
    fn entry_to_fetch(&self) -> Option<LogId> {
        let smaller = self.smaller_state.filter(|it| it.index() > self.applier.state.index());
        self.gap_entry().or(smaller)
    }

    fn gap_entry(&self) -> Option<LogId> {
        let index = self.gap()?;
        let skipped = self.backlog_base.filter(|it| it.index() == index);
        Some(skipped.unwrap_or_else(|| self.raft.committed_log_id(index)))
    }

    fn gap(&self) -> Option<LogIndex> {
        self.applier.gap(self.raft.applied_index())
    }
}
