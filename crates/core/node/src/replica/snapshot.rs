//! Sends and installs snapshots, for a follower that needs entries which its leader has truncated.
//!
//! Unlike Raft's InstallSnapshot, the message carries only metadata. The follower installs that at
//! once, and takes new entries from then on. Meanwhile it is *restoring*: its shard fetches the
//! data, which is a peer's checkpoint (`shard/snapshot_transfer.rs`), and installs that
//! (`shard/checkpoints.rs`). If the entries outgrow its memory or its disk meanwhile, it drops
//! them, and goes on to fetch the peer's later checkpoints from the same file. So one transfer is
//! enough, however fast the log grows.
//!
//! - A follower installs a snapshot only after it has checkpointed all that it helped to commit.
//! - A replica that is restoring neither leads nor counts towards a commit.
//!
//! See `journal/catch-up.md`.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{Instant, NodeId};
use kore_partition::rare;
use raft::ProgressState;
use raft::eraftpb::MessageType;

use super::{RaftGroup, raft_internals};
use crate::context::Context;
use crate::record::{LogId, SnapshotMeta, TruncationPoint};
use crate::wal::ChunkId;

/// A restoring peer delays snapshots for other voters only while it answers within this time.
const RESTORING_SILENCE_MAX: Duration = Duration::from_secs(1);
/// Nor does it delay them for longer than this. The group may be unable to commit meanwhile, and
/// the peer may never finish: its disk may be full, or keep failing.
const RESTORING_WAIT_MAX: Duration = Duration::from_secs(20);

/// A peer whose last message said that it is restoring.
#[derive(Clone, Copy, Debug)]
pub(super) struct RestoringPeer {
    pub since: Instant,
    pub last_heard: Instant,
}

impl RaftGroup {
    /// Whether our disk lacks the state up to the start of our log. Such a replica follows, but
    /// neither leads nor counts towards a commit, and the planner does not count it as a copy.
    pub fn is_restoring(&self) -> bool {
        self.checkpoint_index < self.truncation_index()
    }

    /// Whether we have been restoring ever since a snapshot emptied our log. No commit has then
    /// counted on our copy of any entry in it. A restart forgets this, because a replica that has
    /// lost its checkpoint is restoring too, and has helped to commit its log.
    pub fn is_log_uncounted(&self) -> bool {
        self.is_log_uncounted
    }

    /// Sets the state that snapshots and truncation points carry. The control group uses this,
    /// because it has no checkpoint file.
    pub fn set_state(&mut self, state: Bytes) {
        self.raft.mut_store().state = state;
    }

    /// Sets the size of the Raft group's state, which is sent with each snapshot, and of the request IDs in it.
    pub fn set_state_bytes(&mut self, bytes: usize, id_bytes: usize) {
        (self.state_bytes, self.row_bytes) = (bytes as u64, bytes.saturating_sub(id_bytes) as u64);
    }

    /// Commits up to an entry that a restoring peer knows to be committed. The peer needs a
    /// checkpoint that includes this entry. It can neither lead nor help to commit, so the group
    /// may have no leader to tell us that the entry is committed.
    pub fn learn_committed(&mut self, log_id: LogId) {
        raft_internals::commit_if_present(&mut self.raft, log_id);
    }

    /// Commits those of our entries that the snapshot shows to be committed, and returns whether
    /// they are all applied. Installing it discards our log, and we may be the only replica besides
    /// the leader that has them.
    pub fn commit_covered_entries(&mut self, meta: &SnapshotMeta) -> bool {
        for committed in meta.term_history.last_entries() {
            if let Some(ours) = self.raft.store().last_within(committed) {
                self.learn_committed(LogId { term: committed.term, index: ours.index });
            }
        }
        self.raft.raft_log.committed == self.applied()
    }

    /// Whether the follower may be sent a snapshot now. A restoring replica cannot lead, so a
    /// quorum of voters should be left that can. This is only a precaution, because a follower
    /// checkpoints all that it helped to commit before it installs one.
    pub(super) fn may_send_snapshot(&self, follower: NodeId, cx: &Context) -> bool {
        let (voters, now) = (&self.membership().voters, cx.now.instant);
        let may_finish_soon = |peer: &&RestoringPeer| {
            now - peer.last_heard < RESTORING_SILENCE_MAX && now - peer.since < RESTORING_WAIT_MAX
        };
        let restoring = voters.iter().filter_map(|voter| self.restoring_peers.get(voter));
        let others = restoring.filter(may_finish_soon).count();
        !voters.contains(&follower)
            || self.restoring_peers.contains_key(&follower)
            || others < ((voters.len() - 1) / 2).max(1)
    }

    /// Replaces our log with the snapshot's metadata. Returns the chunk of the WAL that records it.
    pub(super) fn install_snapshot(&mut self, meta: SnapshotMeta, cx: &mut Context) -> ChunkId {
        rare!("a follower installed a snapshot");
        let log = self.raft.mut_store();
        log.restart(meta.applied);
        log.restore_meta(meta.clone());
        let chunk = self.write_truncation_point(
            TruncationPoint { base: meta.applied, discards_suffix: true, meta },
            cx,
        );
        self.is_log_uncounted = self.is_restoring();
        chunk
    }

    /// Whether the follower's acknowledgements must not count towards a commit, because it is
    /// restoring. It will skip the entries that its fetched checkpoint turns out to cover, and so
    /// never get their events from its log.
    pub(super) fn is_excluded_from_quorum(&self, follower: NodeId, term: u64) -> bool {
        self.is_leader() && term == self.raft.term && self.restoring_peers.contains_key(&follower)
    }

    /// Reports every snapshot in flight as failed, so that the library sends it again. A follower
    /// ignores a snapshot until it is ready for the transfer, and the library would wait for ever.
    pub(super) fn retry_snapshots(&mut self) {
        let waiting = self.raft.prs().iter().filter(|(_, it)| it.state == ProgressState::Snapshot);
        for follower in waiting.map(|(&follower, _)| follower).collect::<Vec<_>>() {
            self.step_local(MessageType::MsgSnapStatus, follower);
        }
    }
}
