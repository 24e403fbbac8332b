//! A replica's part in a backup: taking the cut, and keeping the state at the cut until it has been
//! copied. [`kore_model::CutRequest`] has the steps, and `journal/backup.md` has the reasons.
//!
//! - A leader appends a Cut only directly after the entry that it reported in the first round. That
//!   alone makes the cut consistent. The pause only makes it likely that the log has not grown.
//! - Every replica that applies the Cut keeps the state, so a backup outlives the loss of a node.
//! - One that replays the Cut after a restart, or gets it on probation, keeps nothing. Its log start
//!   offsets may be from after the cut, and the backup would take them for those at the cut.
//! - The state is the checkpoint file as it then was, and the changes that the file lacked. So no
//!   table is copied in memory, and the shard does nothing while the file is read.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{CutId, CutRequest, CutResponse, CutState, EndOffsets, Instant, LogEnd};
use kore_partition::{EntryBuilder, RaftGroupCommand, RaftGroupState, epoch, first_term};

use super::raft_group_replica::RaftGroupReplica;
use crate::context::Context;
use crate::record::LogId;

/// The longest that a backup may hold up a group's writes.
const PAUSE_MAX: Duration = Duration::from_secs(2);
/// The state at a cut is dropped if nobody asks about it for this long, because the backup has
/// probably died.
const LEASE: Duration = Duration::from_secs(60);
/// One answer takes no further block of a delta once it is this large.
const ANSWER_BYTES: usize = 2 << 20;

/// The state at a cut, less what is in the checkpoint file.
pub(super) struct HeldCut {
    id: CutId,
    file_bytes: usize,
    delta: Vec<Bytes>,
    next_offsets: EndOffsets,
    pub expires: Instant,
}

/// The last pause that a backup has asked for. Writes then run for as long as it lasted, so no
/// sequence of requests can stop them.
#[derive(Debug, Default)]
pub(super) struct CutPause {
    began: Instant,
    ends: Instant,
}

impl CutPause {
    /// Begins a pause if one is allowed, or ends it if `span` is zero. Returns when writes may go on.
    /// A cut is sound without a pause, and only less likely to succeed.
    fn ask_for(&mut self, span: Duration, now: Instant) -> Instant {
        if span.is_zero() {
            self.ends = self.ends.min(now);
        } else if now >= self.ends + (self.ends - self.began) {
            *self = Self { began: now, ends: now + span.min(PAUSE_MAX) };
        }
        self.ends
    }
}

impl HeldCut {
    /// `file_bytes` counts every block that the group has given out for its present file.
    pub fn new(id: CutId, state: &RaftGroupState, file_bytes: usize, now: Instant) -> Self {
        Self {
            id,
            file_bytes,
            delta: state.unsaved_blocks().into_iter().map(Bytes::from).collect(),
            next_offsets: state.next_offsets().clone(),
            expires: now + LEASE,
        }
    }
}

impl RaftGroupReplica {
    pub fn answer_cut_request(&mut self, request: CutRequest, cx: &mut Context) -> CutResponse {
        let (now, our_incarnation) = (cx.now.instant, cx.state.config.incarnation.0);
        let has_foreign_map = self.has_foreign_map(cx);
        match request {
            CutRequest::Checkpoint(index) => {
                let index = index.unwrap_or(self.applier.state.index());
                // The file is pinned only afterwards. Otherwise frequent backups would keep it from
                // ever being compacted.
                if self.raft.checkpoint_index() >= index && self.checkpoints.pin_file(now) {
                    return CutResponse::Done;
                }
                self.checkpoints.make_due();
                CutResponse::Checkpointing(index)
            }
            CutRequest::Pause(span) if self.can_cut() && !has_foreign_map => {
                self.pause_for_cut(span, now);
                CutResponse::Paused(self.raft.log_end())
            }
            CutRequest::Pause(_) => CutResponse::Refused,
            CutRequest::Cut { id, after } => self.append_cut(&RaftGroupCommand::Cut(id), after, cx),
            CutRequest::Mark { point, .. } if self.applier.state.delays_point(point) => {
                self.pause_for_cut(Duration::ZERO, now);
                CutResponse::Refused
            }
            CutRequest::Mark { point, after } => {
                self.append_cut(&RaftGroupCommand::RestorePoint(point), after, cx)
            }
            CutRequest::Fence(change) if self.applier.state.has_fence(change) => CutResponse::Done,
            CutRequest::Fence(change) if self.can_cut() => {
                let time = self.time_for_cut(cx);
                self.raft
                    .propose(EntryBuilder::new(&RaftGroupCommand::Fence(change)).finish(time), cx);
                CutResponse::Behind
            }
            CutRequest::Fence(_) => CutResponse::Refused,
            CutRequest::ReadLog { from, to, first } => self.backup_log.read(from, to, first),
            CutRequest::Resume => {
                self.pause_for_cut(Duration::ZERO, now);
                CutResponse::Done
            }
            CutRequest::Describe { id, after } => {
                let state = &self.applier.state;
                let applied = LogEnd { term: state.term(), index: state.index() };
                let entered = self.raft.first_term_of_epoch(LogId::new(after.term, after.index));
                match self.renew_cut(id, now) {
                    Some(cut) => CutResponse::State(CutState {
                        incarnation: our_incarnation,
                        file_bytes: cut.file_bytes as u64,
                        delta_bytes: cut.delta.iter().map(|block| block.len() as u64).sum(),
                        next_offsets: cut.next_offsets.clone(),
                        first_term: entered.unwrap_or(first_term(epoch(after.term))),
                    }),
                    None if applied <= after => CutResponse::Behind,
                    None => CutResponse::Refused,
                }
            }
            CutRequest::ReadDelta { id, incarnation, first } => {
                match self.renew_cut(id, now).filter(|_| incarnation == our_incarnation) {
                    Some(cut) => {
                        let mut bytes = 0;
                        let blocks = cut.delta.iter().skip(first as usize).take_while(|block| {
                            bytes += block.len();
                            bytes - block.len() < ANSWER_BYTES
                        });
                        CutResponse::Delta(blocks.cloned().collect())
                    }
                    None => CutResponse::Refused,
                }
            }
            CutRequest::Release(id) => {
                self.checkpoints.cut.take_if(|cut| cut.id == id);
                CutResponse::Done
            }
        }
    }

    pub fn can_cut(&self) -> bool {
        self.bytes_in_flight().is_some()
            && self.raft.can_propose()
            && self.raft.transferee().is_none()
    }

    /// Drops what is kept for backups that have died. A node's backup logs together take at most a
    /// quarter of the memory that would otherwise be free.
    pub fn release_for_backups(&mut self, cx: &Context) {
        self.checkpoints.cut.take_if(|cut| cut.expires <= cx.now.instant);
        let groups = self.applier.state.layout().group_count() as usize;
        let is_short = cx.is_short_of(cx.id(), kore_model::Resource::Memory);
        let free = if is_short { 0 } else { cx.state.limits.memory.room(0) };
        // A busy group may use what the others leave.
        let shares = if cx.state.backup_log_bytes > free / 3 { groups } else { 1 };
        self.backup_log.trim(free / (3 * shares), cx.now.instant);
        self.raft.keep_for_backups(self.backup_log.first_index());
    }

    fn append_cut(
        &mut self,
        cut: &RaftGroupCommand,
        after: LogEnd,
        cx: &mut Context,
    ) -> CutResponse {
        if !self.can_cut() {
            return CutResponse::Refused;
        }
        self.pause_for_cut(Duration::ZERO, cx.now.instant);
        if self.raft.log_end() != after {
            return CutResponse::Refused;
        }
        let time = self.time_for_cut(cx);
        self.raft.propose(EntryBuilder::new(cut).finish(time), cx);
        CutResponse::Done
    }

    fn pause_for_cut(&mut self, span: Duration, now: Instant) {
        let end = self.cut_pause.ask_for(span, now);
        self.set_pause(end.max(now));
    }

    fn renew_cut(&mut self, id: CutId, now: Instant) -> Option<&HeldCut> {
        let cut = self.checkpoints.cut.as_mut().filter(|cut| cut.id == id)?;
        cut.expires = now + LEASE;
        Some(cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_that_keeps_asking_for_pauses_leaves_writes_half_of_the_time() {
        let mut pause = CutPause::default();
        let times = (0..12_000).map(|millis| Instant::default() + Duration::from_millis(millis));
        let paused = times.filter(|&now| now < pause.ask_for(Duration::MAX, now));
        assert_eq!(paused.count(), 6000);
    }
}
