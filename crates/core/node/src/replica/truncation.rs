//! Log compaction: lets a group's old entries go, so that the node's shared WAL can be trimmed.
//!
//! A *truncation point* is a WAL record from which a group's log can be replayed with nothing
//! before it. One is written after each checkpoint, and again whenever the last one grows old, so a
//! quiet group does not pin the WAL. Nor does a lagging follower: once its entries are gone, it
//! gets a [snapshot](super::snapshot).
//!
//! Checkpoints and trimming aim for the WAL's *usual size*. Only entries that another replica lacks, or
//! that a backup has yet to store, are kept beyond it, up to the WAL's *budget*. Followers keep them
//! too, because any of them may lead next. Speed depends on this choice, and safety never does.
//!
//! The *age* of a record is the fraction of the budget that the node has written since. See
//! `journal/checkpoints.md` and `journal/small-log.md`.

use std::collections::VecDeque;

use kore_model::LogIndex;
use kore_partition::rare;
use raft::eraftpb::HardState;

use super::RaftGroup;
use crate::WalPosition;
use crate::context::Context;
use crate::record::{LogEntry, LogId, TruncationPoint};
use crate::wal::{ChunkId, REWRITE_AGE, WalLocation, WalRecord};

/// Entries that a checkpoint covers are kept until they reach this age. Those that nobody needs go at
/// this fraction of the usual size.
const RETAIN_AGE_MAX: f64 = 0.75;

impl RaftGroup {
    /// The index that the group's checkpoint on this disk reaches.
    pub fn checkpoint_index(&self) -> LogIndex {
        LogIndex(self.checkpoint_index)
    }

    pub fn set_checkpoint_index(&mut self, index: LogIndex) {
        self.checkpoint_index = index.0;
        self.is_log_uncounted &= self.is_restoring();
    }

    /// Whether entries that no checkpoint covers keep the WAL from being trimmed to its budget.
    pub fn pins_log(&self, cx: &Context) -> bool {
        self.age(self.truncation_index() + 1, cx) > RETAIN_AGE_MAX
    }

    /// The bytes of the WAL that a checkpoint of all our entries would let go, at most.
    pub fn pinned_bytes(&self, cx: &Context) -> usize {
        (self.age(self.truncation_index() + 1, cx) * cx.log_budget()) as usize
    }

    /// The bytes of the WAL that our entries up to `index` keep from being trimmed.
    pub fn log_bytes_held_through(&self, index: LogIndex, cx: &Context) -> u64 {
        let log = self.raft.store();
        let first =
            log.location(log.first()).filter(|_| log.first() <= index.0.min(self.applied()));
        first.map_or(0, |location| cx.state.wal.age(location))
    }

    /// Lets go of all committed entries, as if we had installed a later snapshot.
    pub fn skip_committed(&mut self, cx: &mut Context) {
        assert!(self.is_log_uncounted, "entries that we helped to commit need a checkpoint first");
        self.truncate_at(self.applied(), false, cx);
    }

    /// How many bytes the node has logged since the first entry that no checkpoint covers.
    pub fn logged_since_checkpoint(&self, cx: &Context) -> f64 {
        self.age(self.checkpoint_index + 1, cx) * cx.log_budget()
    }

    /// The size of the WAL that this group's checkpoints and trimming aim for.
    pub fn usual_log_bytes(&self, cx: &Context) -> f64 {
        cx.usual_log_bytes(self.row_bytes)
    }

    /// Keeps the entries from `index` on, because a restart reads them back for a backup or a standby.
    pub fn keep_for_backups(&mut self, index: LogIndex) {
        self.backups_need_from = index.0;
    }

    /// An index that every replica's log has reached. A leader sends it with its heartbeats.
    pub(super) fn replicated_to_all(&self, cx: &Context) -> u64 {
        // A new leader has matched nothing with a replica that is away.
        self.replicated_to_all.max(if self.is_leader() { self.replicated(cx) } else { 0 })
    }

    /// Moves the truncation point up to the checkpoint, if that lets entries go.
    pub fn truncate_to_checkpoint(&mut self, cx: &mut Context) {
        let index = self.checkpoint_index.min(self.applied());
        if index > self.truncation_index() {
            self.truncate_at(index, false, cx);
        }
    }

    /// The position before which the WAL has nothing that this replica needs.
    pub fn needs_from(&self) -> WalPosition {
        self.reading_for.values().copied().fold(self.needs_from, WalPosition::min)
    }

    /// Prepares the replica to migrate to another worker. All that it has written must be synced.
    pub fn make_locations_absolute(&mut self, cx: &Context) {
        for location in self.raft.mut_store().locations_mut() {
            *location = cx.state.wal.absolute(*location);
        }
    }

    /// Lets go of old entries, and rewrites old records that are still needed, so that `needs_from`
    /// can advance.
    pub(super) fn release_log(&mut self, cx: &mut Context) {
        self.release(true, cx);
    }

    /// The same between two ticks, when the log has grown. It rewrites no entry, since that would make
    /// the log grow again.
    pub fn release_log_early(&mut self, cx: &mut Context) {
        self.release(false, cx);
    }

    fn release(&mut self, may_rewrite: bool, cx: &mut Context) {
        let Some((_, truncation)) = self.raft.store().truncation else {
            self.needs_from = cx.state.wal.end();
            return;
        };
        // The old truncation point is needed until the new one is synced.
        let Some(position) = cx.state.wal.position(truncation) else { return };
        self.forget_old_entries(cx);
        let log = self.raft.store();
        let first = log.location(log.first()).and_then(|first| cx.state.wal.position(first));
        self.needs_from = first.map_or(position, |first| first.min(position));
        if self.is_quiescent() {
            self.renew_truncation_point(truncation, may_rewrite, cx);
        }
    }

    /// Rewrites the committed entries that are waiting for a snapshot's data, so that they do not
    /// pin the WAL while no peer sends it. Between two rewrites the node has written more than
    /// twice their size, so the rewrites alone cannot keep the disk busy.
    pub fn rewrite_backlog(
        &mut self,
        backlog: &VecDeque<LogEntry>,
        bytes: usize,
        cx: &mut Context,
    ) {
        let (first, size) = (self.truncation_index() + 1, bytes as f64 / cx.log_budget());
        let ends = backlog.front().zip(backlog.back());
        let is_whole_backlog = ends.is_some_and(|(oldest, newest)| {
            (oldest.index, newest.index) == (first, self.applied())
        });
        if is_whole_backlog
            && self.is_quiescent()
            && self.age(first, cx) > RETAIN_AGE_MAX + 2.0 * size
        {
            rare!("entries that wait for a transfer were written again");
            self.rewrite_entries(backlog.iter().cloned().collect(), cx);
        }
    }

    /// The ID of the committed entry at `index`, which must still be in the log.
    pub fn committed_log_id(&self, index: LogIndex) -> LogId {
        self.raft.store().log_id_at(index.0).expect("the entry is still in the log")
    }

    fn forget_old_entries(&mut self, cx: &Context) {
        self.replicated_to_all = self.replicated_to_all(cx).min(self.raft.store().last());
        let needed_from = self.backups_need_from.min(self.replicated_to_all + 1);
        let usual = self.usual_log_bytes(cx) / cx.log_budget();
        let is_old = |&index: &u64| {
            self.age(index, cx) > RETAIN_AGE_MAX * if index < needed_from { usual } else { 1.0 }
        };
        let covered = self.raft.store().first()..=self.truncation_index();
        if let Some(last) = covered.take_while(is_old).last() {
            let base = self.committed_log_id(LogIndex(last));
            self.raft.mut_store().forget(base);
        }
    }

    fn renew_truncation_point(
        &mut self,
        truncation: WalLocation,
        may_rewrite: bool,
        cx: &mut Context,
    ) {
        let (truncated_at, covered) =
            (self.truncation_index(), self.checkpoint_index.min(self.applied()));
        let next_is_stale = self.age(truncated_at + 1, cx) > REWRITE_AGE;
        if may_rewrite && next_is_stale && truncated_at == self.applied() {
            rare!("entries that cannot commit were written again");
            self.rewrite_entries(Vec::new(), cx);
        } else if (next_is_stale && covered > truncated_at)
            || cx.is_rewrite_due(truncation, self.raft.store().state.len())
        {
            self.truncate_at(truncated_at.max(covered), false, cx);
        }
    }

    /// Writes all the entries after the truncation point to the WAL again. The caller provides
    /// those that are `applied`, because they may have left memory.
    fn rewrite_entries(&mut self, mut applied: Vec<LogEntry>, cx: &mut Context) {
        let base = self.committed_log_id(LogIndex(self.truncation_index()));
        self.truncate_at(base.index, true, cx);
        applied.extend(self.raft.store().unapplied().cloned());
        self.raft.mut_store().restart(base);
        for entry in applied {
            self.write_entry(entry, cx);
        }
        // Replay learns which entries are committed from a hard state that follows them.
        self.write_hard_state(self.raft.store().hard_state.clone(), cx);
    }

    /// The age of the entry, or 0 if we do not have it.
    fn age(&self, index: u64, cx: &Context) -> f64 {
        self.raft.store().location(index).map_or(0.0, |location| cx.wal_age(location))
    }

    pub(super) fn truncation_index(&self) -> u64 {
        self.raft.store().truncation.map_or(0, |(index, _)| index)
    }

    /// Whether storage holds Raft's whole log, and every committed entry is applied.
    pub(super) fn is_quiescent(&self) -> bool {
        !self.has_ready() && self.raft.raft_log.committed == self.applied()
    }

    fn truncate_at(&mut self, index: u64, discards_suffix: bool, cx: &mut Context) {
        let log = self.raft.store();
        let base = self.committed_log_id(LogIndex(index));
        self.write_truncation_point(
            TruncationPoint { base, discards_suffix, meta: log.snapshot_meta() },
            cx,
        );
    }

    /// Writes the hard state too, because the last copy of it may be trimmed along with the last
    /// truncation point.
    pub(super) fn write_truncation_point(
        &mut self,
        truncation: TruncationPoint,
        cx: &mut Context,
    ) -> ChunkId {
        let index = truncation.base.index;
        let location =
            cx.state.wal.append(self.group, &WalRecord::TruncationPoint(truncation.into()));
        self.raft.mut_store().truncation = Some((index, location));
        let commit = self.applied();
        self.write_hard_state(HardState { commit, ..self.raft.store().hard_state.clone() }, cx)
    }
}
