//! Writes Raft's entries, snapshots and hard state to the WAL, and holds back the messages that
//! depend on them. This takes the place of the library's `Ready` loop.
//!
//! - No vote and no acknowledgement is sent before what it promises is synced.
//! - The library is told that an entry is stable when it is written, and persisted when it is
//!   synced. Only then does our copy count towards a commit.
//! - A leader on a shard applies what its followers have committed without it, so its own disk
//!   delays no request. Any other entry is applied only once it is synced here.
//!
//! See `journal/usual-journey.md`.

use kore_model::{LogIndex, NodeId};
use kore_partition::rare;
use raft::eraftpb::{HardState, Message, MessageType};

use super::{RaftGroup, raft_internals};
use crate::context::Context;
use crate::record::{LogEntry, LogId, Membership, SnapshotMeta};
use crate::wal::{ChunkId, WalRecord};

/// What must be done once one chunk of the WAL is synced.
pub(super) struct PendingSync {
    chunk: ChunkId,
    /// The index of a snapshot that the chunk installs.
    snapshot: Option<u64>,
    /// The last entry in the chunk, after any snapshot.
    log_id: Option<LogId>,
    /// The highest index in the chunk, even if that entry has since been overwritten.
    highest_index: u64,
    /// The leader to which we owe a [fast-path](super::fast_path) acknowledgement, and for which
    /// entry.
    pub fast_ack: Option<(NodeId, LogId)>,
    /// The library's votes and acknowledgements that must wait for the chunk.
    messages: Vec<Message>,
}

impl RaftGroup {
    /// Handles the sync of `chunk` and all before it, and sends the messages that waited for them.
    pub fn synced(&mut self, chunk: ChunkId, cx: &mut Context) {
        self.old_membership.take_if(|(_, until)| *until <= chunk);
        while self.unsynced.front().is_some_and(|waiting| waiting.chunk <= chunk) {
            let PendingSync { snapshot, log_id, highest_index, fast_ack, messages, .. } =
                self.unsynced.pop_front().expect("it is there");
            self.highest_synced_index = self.highest_synced_index.max(highest_index);
            if let Some(index) = snapshot {
                self.raft.on_persist_snap(index);
                self.report_applied();
            }
            if let Some(LogId { term, index }) = log_id {
                self.raft.on_persist_entries(index, term);
                self.report_applied();
            }
            if !messages.is_empty() {
                self.send_raft(messages, cx);
            }
            if let Some((leader, log_id)) = fast_ack {
                self.send_fast_append_ack(leader, log_id, cx);
            }
        }
    }

    /// Whether Raft has anything to write or send. If not, our storage holds its whole log.
    pub(super) fn has_ready(&self) -> bool {
        let unstable = &self.raft.raft_log.unstable;
        !self.raft.msgs.is_empty()
            || !unstable.entries.is_empty()
            || unstable.snapshot.is_some()
            || self.has_new_term_or_vote()
    }

    /// Writes and sends all that Raft has ready. Returns the snapshot that was installed, if any.
    pub(super) fn write_and_send(&mut self, cx: &mut Context) -> Option<SnapshotMeta> {
        let snapshot = self.raft.snap().map(SnapshotMeta::from);
        if let Some(meta) = snapshot.clone() {
            let index = meta.applied.index;
            let old = self.membership().clone();
            let chunk = self.install_snapshot(meta, cx);
            self.checkers.note_command(cx.now.instant);
            self.keep_old_membership(old, chunk);
            let waiting = self.wait_for(chunk);
            (waiting.snapshot, waiting.log_id) = (Some(index), None);
            waiting.highest_index = waiting.highest_index.max(index);
            raft_internals::mark_snapshot_stored(&mut self.raft, index);
        }
        let entries = raft_internals::take_unstable_entries(&mut self.raft);
        let has_written = snapshot.is_some() || !entries.is_empty();
        for entry in entries {
            self.extend(entry.into(), cx);
        }
        if has_written || self.has_new_term_or_vote() {
            self.update_hard_state(cx);
        }
        // Hold messages back until all that we have written is synced. A leader's messages and
        // heartbeat responses go at once, because they promise nothing about our disk.
        let is_leader = self.is_leader();
        let mut messages = raft_internals::take_messages(&mut self.raft);
        if let Some(waiting) = self.unsynced.back_mut().filter(|_| !is_leader) {
            let is_promise = |it: &mut Message| it.msg_type != MessageType::MsgHeartbeatResponse;
            waiting.messages.extend(messages.extract_if(.., is_promise));
        }
        self.send_raft(messages, cx);
        snapshot
    }

    /// Writes the entry, and makes it the last one of the log, both in storage and in the library.
    pub(super) fn extend(&mut self, entry: LogEntry, cx: &mut Context) -> &mut PendingSync {
        let log_id = LogId { term: entry.term, index: entry.index };
        if entry.command_bytes().is_some() {
            self.checkers.note_command(cx.now.instant);
        }
        cx.state.wal.note_new_entry(entry.payload.len());
        let chunk = self.write_entry(entry, cx);
        raft_internals::mark_stored(&mut self.raft, log_id.index);
        let waiting = self.wait_for(chunk);
        waiting.log_id = Some(log_id);
        waiting.highest_index = waiting.highest_index.max(log_id.index);
        waiting
    }

    /// Writes the hard state, if it has changed.
    pub(super) fn update_hard_state(&mut self, cx: &mut Context) {
        let hard_state = self.raft.hard_state();
        if hard_state != self.raft.store().hard_state {
            let chunk = self.write_hard_state(hard_state, cx);
            self.wait_for(chunk);
        }
    }

    #[inline]
    pub(super) fn write_entry(&mut self, entry: LogEntry, cx: &mut Context) -> ChunkId {
        let record = WalRecord::Entry(entry);
        let location = cx.state.wal.append(self.group, &record);
        let WalRecord::Entry(entry) = record else { unreachable!("it was made just above") };
        self.raft.mut_store().append(entry, location);
        cx.state.wal.open_chunk()
    }

    pub(super) fn write_hard_state(&mut self, hard_state: HardState, cx: &mut Context) -> ChunkId {
        let HardState { term, vote, commit, .. } = hard_state;
        self.assert_term_does_not_fall(term);
        let location =
            cx.state.wal.append(self.group, &WalRecord::HardState { term, vote, commit });
        self.raft.mut_store().set_hard_state(hard_state, location);
        cx.state.wal.open_chunk()
    }

    /// The membership that we would have after a restart. Status reports this one, because the
    /// planner removes other replicas on the strength of it.
    pub(super) fn durable_membership(&self) -> &Membership {
        self.old_membership.as_ref().map_or(self.membership(), |(old, _)| old)
    }

    /// Records that `old` has been replaced, but that a restart would bring it back until `chunk`
    /// is synced.
    pub(super) fn keep_old_membership(&mut self, old: Membership, chunk: ChunkId) {
        let oldest = self.old_membership.take().map_or(old, |(older, _)| older);
        self.old_membership = Some((oldest, chunk));
    }

    /// The index of the last entry that may be applied now.
    ///
    /// A leader may apply committed entries that it has yet to sync. They are on a quorum of other
    /// disks, so no crash of ours can undo them. Replay is safe too, because whatever we write as a
    /// result of an entry comes after it in the same WAL. A change of membership waits for the
    /// sync, because the library must apply it in step with its log.
    #[inline]
    pub(super) fn apply_limit(&self) -> u64 {
        let log = &self.raft.raft_log;
        let may_run_ahead = self.group.data_group().is_some()
            && self.is_leader()
            && !self.raft.has_pending_conf()
            && !self.applies_only_synced;
        if may_run_ahead && log.committed > log.persisted.max(self.applied()) {
            rare!("a leader applied an entry before its own sync");
            return log.committed;
        }
        log.committed.min(log.persisted)
    }

    /// Stops a leader from applying entries that it has yet to sync. This is on while it makes a
    /// checkpoint, which is a separate file and could survive a crash that loses those entries.
    pub fn apply_only_synced(&mut self, is_on: bool) {
        self.applies_only_synced = is_on;
    }

    /// Whether a state that has applied up to `index` holds an entry that we have yet to sync.
    pub fn is_state_ahead_of_disk(&self, index: LogIndex) -> bool {
        index.0.min(self.applied()) > self.raft.raft_log.persisted
    }

    /// Whether we have a snapshot that is not yet written, or have applied anything that is not yet
    /// synced.
    pub(super) fn is_ahead_of_disk(&self) -> bool {
        self.raft.snap().is_some() || self.applied() > self.raft.raft_log.persisted
    }

    /// Tells the library the applied index.
    pub(super) fn report_applied(&mut self) {
        // The library requires applied <= persisted. A leader never has a snapshot pending, so it
        // can always report the lesser of the two.
        if self.is_leader() || !self.is_ahead_of_disk() {
            self.raft.commit_apply(self.applied().min(self.raft.raft_log.persisted));
        }
    }

    fn has_new_term_or_vote(&self) -> bool {
        let written = &self.raft.store().hard_state;
        (self.raft.term, self.raft.vote) != (written.term, written.vote)
    }

    fn wait_for(&mut self, chunk: ChunkId) -> &mut PendingSync {
        if self.unsynced.back().is_none_or(|waiting| waiting.chunk != chunk) {
            self.unsynced.push_back(PendingSync {
                chunk,
                snapshot: None,
                log_id: None,
                highest_index: 0,
                fast_ack: None,
                messages: Vec::new(),
            });
        }
        self.unsynced.back_mut().expect("there is one now")
    }
}

#[cfg(test)]
mod tests {
    use kore_control::GroupId;
    use raft::eraftpb::Entry;

    use super::*;
    use crate::fixture::{NOW, worker_state};
    use crate::replica::LogStorage;
    use crate::{Effect, WorkerId};

    /// A follower that was paused gets the appends of two leaders in one iteration.
    #[test]
    fn an_entry_that_was_overwritten_before_it_was_written_is_not_acknowledged() {
        let node = &mut worker_state(WorkerId::SYSTEM);
        let cx = &mut Context { now: NOW, state: node, effects: &mut Vec::new() };
        let mut follower = RaftGroup::new(GroupId::Control, LogStorage::default(), LogIndex(0), cx);
        assert!(follower.advance(cx).is_none() && follower.is_proven());
        let to = follower.raft.id;
        let leaders: Vec<_> = (1..=3).filter(|&node| node != to).collect();
        let append = |term: u64, after: u64, last: u64| Message {
            msg_type: MessageType::MsgAppend,
            from: leaders[term as usize - 1],
            to,
            term,
            index: after,
            log_term: if after == 0 { 0 } else { term },
            entries: (after + 1..=last)
                .map(|index| Entry { term, index, ..Entry::default() })
                .collect(),
            ..Message::default()
        };
        follower.step(append(1, 0, 3), cx);
        follower.step(append(2, 0, 1), cx);
        follower.advance(cx);
        let chunk = cx.state.wal.open_chunk();
        cx.state.wal.close_chunk(cx.now.instant, cx.effects);
        follower.step(append(2, 1, 3), cx);
        follower.advance(cx);

        cx.effects.clear();
        follower.synced(chunk, cx);
        let sent = cx.effects.iter().filter_map(|effect| match effect {
            Effect::Send { to, .. } => Some(u64::from(to.0)),
            _ => None,
        });
        assert_eq!(sent.collect::<Vec<_>>(), [leaders[1]]);
    }
}
