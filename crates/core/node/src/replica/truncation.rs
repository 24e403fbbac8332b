//! Lets go of old entries, and lets a follower that needs them skip them.
//!
//! An *anchor* is a record from which a group's log can be replayed with nothing before it. One
//! is written after each checkpoint, and again whenever the last grows old, so a quiet group does
//! not pin the write-ahead log. Nor does a follower: if its entries are gone, the leader tells it
//! to *skip* to the present. It then takes the live tail at once, while its host fetches the state
//! that it skipped. So however fast the log grows, one transfer is enough.

use std::collections::VecDeque;

use kore_partition::rare;
use raft::eraftpb::HardState;
use serde::{Deserialize, Serialize};

use super::{LogEntry, LogId, RaftGroup, SnapshotMeta};
use crate::context::Context;
use crate::wal::{ChunkId, WalLocation, WalRecord, REWRITE_AGE};

/// The share of the log's budget for which entries that a checkpoint has are kept for laggards.
const RETAIN_AGE_MAX: f64 = 0.75;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TruncationPoint {
    /// The entries up to this one are no longer the log's to keep.
    pub(super) base: LogId,
    /// Whether the later entries that we had are void too: skipped, or about to be written again.
    pub(super) discards_suffix: bool,
    pub(super) meta: SnapshotMeta,
}

impl RaftGroup {
    /// The index that the group's checkpoint on this disk reaches.
    pub fn checkpoint_index(&self) -> u64 {
        self.checkpoint_index
    }

    pub fn set_checkpoint_index(&mut self, index: u64) {
        self.checkpoint_index = index;
    }

    /// How much of the log's budget has gone by since the first entry that is not yet saved.
    pub fn uncheckpointed_age(&self, cx: &Context) -> f64 {
        self.age(self.checkpoint_index + 1, cx)
    }

    /// Moves the anchor up to the checkpoint, if that lets entries go.
    pub fn truncate_to_checkpoint(&mut self, cx: &mut Context) {
        let index = self.checkpoint_index.min(self.applied());
        if index > self.truncation_index() {
            self.truncate_at(index, false, cx);
        }
    }

    /// The position before which the write-ahead log has nothing that we need.
    pub fn needs_from(&self) -> u64 {
        self.reading_for.values().copied().fold(self.needs_from, u64::min)
    }

    /// Readies it for another worker. All that it has written must be synced.
    pub fn make_locations_absolute(&mut self, cx: &Context) {
        self.raft.mut_store().locations_mut().for_each(|it| *it = cx.state.wal.absolute(*it));
    }

    /// Lets go of what has grown old, and writes again what is old but still needed.
    pub(super) fn release_log(&mut self, cx: &mut Context) {
        let Some((_, truncation)) = self.raft.store().truncation else {
            return self.needs_from = cx.state.wal.end();
        };
        // Until the new anchor is synced, the old one is needed.
        let Some(position) = cx.state.wal.position(truncation) else { return };
        self.forget_old_entries(cx);
        let log = self.raft.store();
        let first = log.location(log.first()).and_then(|first| cx.state.wal.position(first));
        self.needs_from = position.min(first.unwrap_or(u64::MAX));
        if self.is_quiescent() {
            self.renew_truncation_point(truncation, cx);
        }
    }

    /// Keeps the entries that wait for a transfer from pinning the log, while nobody serves it. Each
    /// time, more than their own size has gone by, so they cannot keep the disk busy themselves.
    pub fn rewrite_backlog(
        &mut self,
        backlog: &VecDeque<LogEntry>,
        bytes: usize,
        cx: &mut Context,
    ) {
        let (first, share) =
            (self.truncation_index() + 1, bytes as f64 / cx.state.config.log_bytes as f64);
        let ends = backlog.front().zip(backlog.back());
        let is_all = ends.is_some_and(|(a, z)| (a.index, z.index) == (first, self.applied()));
        if is_all && self.is_quiescent() && self.age(first, cx) > RETAIN_AGE_MAX + 2.0 * share {
            rare!("entries that wait for a transfer were written again");
            self.rewrite_entries(backlog.iter().cloned().collect(), cx);
        }
    }

    /// The committed entry at `index`, which must not have been forgotten.
    pub fn committed_log_id(&self, index: u64) -> LogId {
        self.raft.store().log_id_at(index).expect("the entry is still in the log")
    }

    fn forget_old_entries(&mut self, cx: &Context) {
        let truncated_at = self.raft.store().first()..=self.truncation_index();
        if let Some(last) =
            truncated_at.take_while(|&index| self.age(index, cx) > RETAIN_AGE_MAX).last()
        {
            let base = self.committed_log_id(last);
            self.raft.mut_store().forget(base);
        }
    }

    fn renew_truncation_point(&mut self, truncation: WalLocation, cx: &mut Context) {
        let (truncated_at, covered) =
            (self.truncation_index(), self.checkpoint_index.min(self.applied()));
        let next_is_stale = self.age(truncated_at + 1, cx) > REWRITE_AGE;
        if next_is_stale && truncated_at == self.applied() {
            rare!("entries that cannot commit were written again");
            self.rewrite_entries(Vec::new(), cx);
        } else if (next_is_stale && covered > truncated_at) || cx.wal_age(truncation) > REWRITE_AGE
        {
            self.truncate_at(truncated_at.max(covered), false, cx);
        }
    }

    /// Writes anew all the entries after the anchor. Those that are `applied` have left memory.
    fn rewrite_entries(&mut self, mut applied: Vec<LogEntry>, cx: &mut Context) {
        let base = self.committed_log_id(self.truncation_index());
        self.truncate_at(base.index, true, cx);
        applied.extend(self.raft.store().unapplied().cloned());
        self.raft.mut_store().restart(base);
        applied.into_iter().for_each(|entry| _ = self.write_entry(entry, cx));
        // Replay goes by a ballot that follows the entries.
        self.write_hard_state(self.raft.store().hard_state.clone(), cx);
    }

    /// How much of the log's budget has gone by since the entry, if we have it.
    fn age(&self, index: u64, cx: &Context) -> f64 {
        self.raft.store().location(index).map_or(0.0, |location| cx.wal_age(location))
    }

    pub(super) fn truncation_index(&self) -> u64 {
        self.raft.store().truncation.map_or(0, |(index, _)| index)
    }

    /// Whether the log that we store is Raft's whole log, and nothing committed is unapplied.
    fn is_quiescent(&self) -> bool {
        !self.has_ready() && self.raft.raft_log.committed == self.applied()
    }

    fn truncate_at(&mut self, index: u64, discards_suffix: bool, cx: &mut Context) {
        let log = self.raft.store();
        let base = self.committed_log_id(index);
        self.write_truncation_point(
            TruncationPoint { base, discards_suffix, meta: log.snapshot_meta() },
            cx,
        );
    }

    /// With the ballot, as the last one written may be trimmed along with the last anchor.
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
