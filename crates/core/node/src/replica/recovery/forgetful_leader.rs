//! Notices a leader that lacks an entry which this replica has committed, though no operator has begun
//! a new [epoch](super::divergence). Only a majority of old disks can elect one, as when all the voters
//! go back to before a move, and their learner does not.
//!
//! Each side then has acknowledged writes that the other lacks, so nothing here acts on it. The status
//! says that a majority has lost data, and the operator chooses which log goes on.

use tracing::error;

use crate::message::Message;
use crate::record::{LogId, epoch};
use crate::replica::RaftGroup;

impl RaftGroup {
    pub(in crate::replica) fn check_leaders_memory(&mut self, message: &Message) {
        let (log, Message::Raft(message)) = (&self.raft.raft_log, message) else { return };
        let is_forgotten = |theirs: LogId| {
            // The term of an entry that has been trimmed reads as 0.
            log.term(theirs.index).is_ok_and(|ours| ours != 0 && ours != theirs.term)
        };
        let mut committed = message.appended_log_ids().take_while(|it| it.index <= log.committed);
        if message.term >= self.raft.term
            && committed.any(is_forgotten)
            && epoch(message.term) == epoch(log.commit_info().1)
            && self.recovery.forgetful_leader.replace(message.term).is_none()
        {
            error!("the leader of {} lacks entries that this replica has committed", self.group);
        }
    }

    /// Whether such a leader has been heard, and no operator has begun an epoch since.
    pub(super) fn has_forgetful_leader(&self) -> bool {
        self.recovery.forgetful_leader.is_some_and(|term| epoch(term) == epoch(self.raft.term))
    }
}
