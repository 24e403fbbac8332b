//! Snapshots.

use std::time::Duration;

use bytes::Bytes;
use kore_model::{Instant, NodeId};
use kore_partition::rare;
use raft::ProgressState;
use raft::eraftpb::{MessageType, Snapshot};
use serde::{Deserialize, Serialize};

use super::term_history::TermHistory;
use super::{LogId, Membership, RaftGroup, TruncationPoint, raft_internals};
use crate::context::Context;
use crate::wal::ChunkId;

/// A peer that is restoring keeps others from skipping only while it answers, and only for so long.
/// Nothing may commit meanwhile, and it may never finish: its disk may be full, or keep failing.
const RESTORING_SILENCE_MAX: Duration = Duration::from_secs(1);
const RESTORING_WAIT_MAX: Duration = Duration::from_secs(20);

/// A peer whose last message said that it is restoring.
#[derive(Clone, Copy, Debug)]
pub(super) struct RestoringPeer {
    pub since: Instant,
    pub last_heard: Instant,
}

/// What stands for the entries up to `applied`, apart from a checkpoint. Raft's snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotMeta {
    pub(super) applied: LogId,
    pub(super) term_history: TermHistory,
    pub(super) membership: Membership,
    pub(super) state: Bytes,
}

impl From<SnapshotMeta> for Snapshot {
    fn from(meta: SnapshotMeta) -> Self {
        let mut snapshot = Self::default();
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (meta.applied.index, meta.applied.term);
        metadata.set_conf_state((&meta.membership).into());
        snapshot.data = postcard::to_stdvec(&meta).expect("memory has no limit").into();
        snapshot
    }
}

impl From<&Snapshot> for SnapshotMeta {
    fn from(snapshot: &Snapshot) -> Self {
        postcard::from_bytes(&snapshot.data).expect("it was made from a summary")
    }
}

impl RaftGroup {
    /// Whether our disk lacks the state before our log. Such a replica follows, but
    /// neither leads nor counts towards a commit, and no other replica is let go on the strength of it.
    pub fn is_restoring(&self) -> bool {
        self.checkpoint_index < self.truncation_index()
    }

    /// For a group with no checkpoint: its whole state, to go in anchors and summaries.
    pub fn set_state(&mut self, state: Bytes) {
        self.raft.mut_store().state = state;
    }

    /// A peer that is restoring can neither lead nor help us to commit. So it may be the
    /// only one to tell us that we may apply as far as it needs.
    pub fn learn_committed(&mut self, log_id: LogId) {
        raft_internals::commit_if_present(&mut self.raft, log_id);
    }

    /// Commits all that we hold of what `meta` stands for, and returns whether that is applied.
    /// We may have acknowledged it, and be the only one besides the leader to have it.
    pub fn commit_covered_entries(&mut self, meta: &SnapshotMeta) -> bool {
        for committed in meta.term_history.last_entries() {
            if let Some(ours) = self.raft.store().last_within(committed) {
                self.learn_committed(LogId { term: committed.term, index: ours.index });
            }
        }
        self.raft.raft_log.committed == self.applied()
    }

    /// A replica that has skipped cannot lead, so a majority of the voters should be left that can.
    /// That is only a precaution: whoever skips has first saved all that it helped to commit.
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

    pub(super) fn install_snapshot(&mut self, meta: SnapshotMeta, cx: &mut Context) -> ChunkId {
        rare!("a follower installed a snapshot");
        let log = self.raft.mut_store();
        log.restart(meta.applied);
        log.restore_meta(meta.clone());
        self.write_truncation_point(
            TruncationPoint { base: meta.applied, discards_suffix: true, meta },
            cx,
        )
    }

    /// A follower that is restoring will pass over the entries that its checkpoint turns out to
    /// cover, and never have their events from its log. So none may commit on the strength of it.
    pub(super) fn is_excluded_from_quorum(&self, follower: NodeId, term: u64) -> bool {
        self.is_leader() && term == self.raft.term && self.restoring_peers.contains_key(&follower)
    }

    /// A follower skips only when it has room for a transfer, and Raft would wait for ever.
    pub(super) fn retry_snapshots(&mut self) {
        let waiting = self.raft.prs().iter().filter(|(_, it)| it.state == ProgressState::Snapshot);
        for follower in waiting.map(|(&follower, _)| follower).collect::<Vec<_>>() {
            self.step_local(MessageType::MsgSnapStatus, follower);
        }
    }
}
