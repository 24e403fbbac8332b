//! A Raft group's part in a rebuild: it makes its state and its log fit together, and lists the
//! batches that were under way. The rest is in `replica/recovery/rebuild.rs`.

use std::collections::BTreeSet;

use kore_control::RebuildOrder;
use kore_model::{LogIndex, RaftGroupId, UnsettledPart};

use super::raft_group_replica::RaftGroupReplica;
use crate::context::Context;

/// What a replica keeps of a rebuild.
#[derive(Debug, Default)]
pub(super) enum RebuildRecord {
    #[default]
    NotRebuilt,
    /// The replica is being rebuilt, or has yet to lead since.
    Pending,
    /// What was unsettled when it began to lead. Two-phase commit settles all that at once.
    Unsettled(Vec<UnsettledPart>),
}

impl RaftGroupReplica {
    pub fn begin_rebuild(&mut self, order: RebuildOrder, cx: &Context) {
        if self.raft.begin_rebuild(order, cx) {
            self.rebuild = RebuildRecord::Pending;
        }
    }

    pub fn advance_rebuild(&mut self, cx: &mut Context) {
        self.raft.set_state_log_id(self.applier.last_applied());
        // The entries that wait in the backlog for a snapshot are of no use without it.
        // A fetched state is saved first, since the only voter could not lead until then.
        if !(self.is_state_behind_log()
            || self.raft.is_state_ahead_of_log()
            || self.raft.is_restoring())
        {
            self.raft.advance_rebuild(cx);
        } else if self.raft.checkpoint_index() < self.applier.state.index() {
            self.checkpoints.make_urgent();
        } else if self.raft.is_at_rest() && !self.checkpoints.is_busy() && !self.must_reload() {
            self.transfer = None;
            self.applier.drop_backlog_through(LogIndex::MAX);
            self.raft.note_loaded_state(&self.applier.state);
            self.raft.restart_log_at_state(cx);
        }
    }

    /// Must be called when the replica begins to lead, before it proposes anything.
    pub fn record_unsettled(&mut self) {
        if let RebuildRecord::Pending = self.rebuild {
            self.rebuild = RebuildRecord::Unsettled(self.applier.state.unsettled(|_| true));
        }
    }

    /// Our parts of the batches that depend on the `rebuilt` Raft groups. If ours is one of those,
    /// that is known only once it has been rebuilt here.
    pub fn unsettled(&self, rebuilt: &BTreeSet<RaftGroupId>) -> Vec<UnsettledPart> {
        match &self.rebuild {
            _ if !rebuilt.contains(&self.id()) => {
                self.applier.state.unsettled(|group| rebuilt.contains(&group))
            }
            RebuildRecord::Unsettled(parts) => parts.clone(),
            RebuildRecord::NotRebuilt | RebuildRecord::Pending => Vec::new(),
        }
    }

    pub fn is_state_behind_log(&self) -> bool {
        self.applier.gap(self.raft.applied_index()).is_some()
    }
}
