//! The fast path for replication: one entry goes to the end of an up-to-date follower's log, and an
//! acknowledgement comes back.
//!
//! Nearly every entry takes this path, and the library's general messages would cost more than
//! applying the entry does. [`FastAppend`] and [`FastAppendAck`] are compact forms of `MsgAppend`
//! and its response, and change Raft's state exactly as those would. In any other case, the
//! receiver expands them and gives them to the library. On the leader, only the library decides
//! what has committed.
//!
//! See `journal/usual-journey.md`.

use std::time::Duration;

use bytes::Bytes;
use kore_model::NodeId;
use kore_partition::rare;
use raft::StateRole;
use raft::eraftpb::{self, Entry, MessageType};

use super::{RaftGroup, raft_internals};
use crate::context::Context;
use crate::envelope::PeerMessage;
use crate::message::{Eligibility, FastAppend, FastAppendAck, Message};
use crate::record::{LogEntry, LogId};

/// How often a follower takes up its leader's commit index, and how often any replica writes that
/// to the WAL. No request waits for a follower to apply, and applying many entries together is far
/// cheaper.
const COMMIT_PERIOD: Duration = Duration::from_millis(25);
/// A follower takes up the commit index sooner after this many bytes, so that applying them does
/// not hold up its worker.
const DEFERRED_COMMIT_BYTES_MAX: usize = 16 << 10;

impl FastAppend {
    fn into_entry(self) -> LogEntry {
        let LogId { term, index } = self.log_id;
        LogEntry { term, index, is_membership: false, payload: self.payload }
    }
}

impl RaftGroup {
    /// Appends an entry to the leader's log, and sends it to the followers.
    pub fn propose(&mut self, payload: Vec<u8>, cx: &mut Context) {
        assert!(self.can_propose());
        let (last, payload) = (self.last_log_id(), Bytes::from(payload));
        cx.state.catch_up.note_proposed(payload.len());
        self.log_samples.note_proposed(payload.len());
        if self.has_ready() {
            return self.append(Entry { data: payload, ..Entry::default() });
        }
        assert_eq!(last.term, self.raft.term, "a leader opens its term with an entry");
        let log_id = LogId { index: last.index + 1, ..last };
        let fast_append = FastAppend { log_id, commit: self.raft.raft_log.committed, payload };
        let message = Message::FastAppend(fast_append).into();
        let send = |to| cx.send_copy(to, self.group, &message);
        let behind =
            raft_internals::send_to_up_to_date_followers(&mut self.raft, log_id.index, send);
        let PeerMessage::Replica(Message::FastAppend(fast_append)) = message else {
            unreachable!("it was made just above")
        };
        self.extend(fast_append.into_entry(), cx);
        for follower in behind {
            self.raft.send_append(follower);
        }
        if self.commit_interval.is_due(cx.now.instant, COMMIT_PERIOD) {
            self.update_hard_state(cx);
        }
    }

    /// Appends and sends an entry through the library, without the fast path.
    pub(super) fn append(&mut self, entry: Entry) {
        assert!(self.raft.append_entry(&mut [entry]), "the uncommitted log has no limit");
        self.raft.bcast_append();
    }

    pub fn receive_fast_append(
        &mut self,
        leader: NodeId,
        fast_append: FastAppend,
        cx: &mut Context,
    ) {
        let FastAppend { log_id, commit, .. } = fast_append;
        let before = LogId { index: log_id.index.saturating_sub(1), ..log_id };
        let is_fast = self.raft.state == StateRole::Follower
            && (self.leader(), self.raft.term) == (Some(leader), log_id.term)
            && self.is_proven()
            && !cx.is_disk_hung()
            && !self.has_ready()
            && self.last_log_id() == before;
        if !is_fast {
            if self.contradicts_commit(before) {
                // We have diverged. The term history in the leader's next heartbeat will show
                // where.
                return;
            }
            rare!("a fast append took the slow path");
            let mut message = self.raft_message(MessageType::MsgAppend, leader, before);
            (message.log_term, message.commit) = (before.term, commit);
            message.entries.push(fast_append.into_entry().into());
            return self.step(message, cx);
        }
        raft_internals::reset_election_timer(&mut self.raft);
        self.deferred_commit_bytes += fast_append.payload.len();
        self.extend(fast_append.into_entry(), cx).fast_ack = Some((leader, log_id));
        let is_far_behind = self.deferred_commit_bytes > DEFERRED_COMMIT_BYTES_MAX;
        if is_far_behind || self.commit_interval.is_due(cx.now.instant, COMMIT_PERIOD) {
            self.deferred_commit_bytes = 0;
            raft_internals::commit_to(&mut self.raft, commit.min(log_id.index));
            self.update_hard_state(cx);
        }
    }

    pub(super) fn send_fast_append_ack(&self, leader: NodeId, log_id: LogId, cx: &mut Context) {
        self.assert_ack_is_synced(log_id.index);
        let ack = FastAppendAck { log_id, eligibility: self.eligibility(cx) };
        self.send_plain(leader, Message::FastAppendAck(ack), cx);
    }

    pub fn receive_fast_append_ack(&mut self, follower: NodeId, ack: FastAppendAck, cx: &Context) {
        let FastAppendAck { log_id, eligibility } = ack;
        let is_fast = self.can_propose()
            && self.raft.term == log_id.term
            && eligibility >= Eligibility::Slow
            && self.restoring_peers.is_empty()
            && !self.raft.has_pending_conf()
            && self.is_proven()
            && !cx.is_disk_hung();
        if !(is_fast && raft_internals::try_note_ack(&mut self.raft, follower, log_id.index)) {
            self.note_eligibility(follower, eligibility, cx);
            // The next heartbeat has it acknowledge again, in full.
            if self.awaits_epochs_of(follower) {
                return;
            }
            self.step(self.raft_message(MessageType::MsgAppendResponse, follower, log_id), cx);
        }
    }

    /// The library's form of a message that `from` has sent us.
    fn raft_message(
        &self,
        kind: MessageType,
        from: NodeId,
        LogId { term, index }: LogId,
    ) -> eraftpb::Message {
        let (from, to) = (from.0.into(), self.raft.id);
        eraftpb::Message { msg_type: kind, from, to, term, index, ..Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::LogIndex;
    use std::sync::Arc;

    use kore_control::{ClusterId, ClusterMap, ClusterMember, ClusterSettings, DiskId, GroupId};

    use super::*;
    use crate::context::WorkerState;
    use crate::replica::LogStorage;
    use crate::{DiskState, Incarnation, NodeConfig, Now, WorkerId};

    /// This case needs a lost append and a probe that truncates nothing, which the simulator seldom
    /// finds.
    #[test]
    fn an_entry_does_not_follow_one_that_an_earlier_leader_left_in_its_place() {
        let members =
            (1..=3).map(|disk| ClusterMember::new(DiskId(disk), "unused:1", "")).collect();
        let map =
            Arc::new(ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), members));
        let config = NodeConfig {
            boot: None,
            previous: None,
            last_flush: None,
            may_have_original: false,
            is_single_node: false,
            id: NodeId(3),
            incarnation: Incarnation(1),
            disk: DiskState::New,
            shards: 1,
            seed: 0,
            log_cache_bytes: 0,
            log_bytes: 1,
            usual_log_bytes: u64::MAX,
            slice_bytes: 1,
            jobs_per_iteration: 1,
            queued_bytes: 128 << 20,
            hot_batches_per_second: 1,
            transfer_bytes_per_second: 1,
            transfer_window_bytes: 12 << 20,
            backlog_bytes: 1 << 20,
            has_few_neighbours: false,
        };
        let now =
            Now { instant: Default::default(), wall: Default::default(), is_synchronised: false };
        let node = &mut WorkerState::new(&config, WorkerId::SYSTEM, map);
        let cx = &mut Context { now, state: node, effects: &mut Vec::new() };
        let mut follower = RaftGroup::new(GroupId::Control, LogStorage::default(), LogIndex(0), cx);
        assert!(follower.advance(cx).is_none() && follower.is_proven());

        let stale = LogId { term: 1, index: 1 };
        let mut append =
            follower.raft_message(MessageType::MsgAppend, NodeId(1), LogId { index: 0, ..stale });
        append.entries.push(Entry { term: 1, index: 1, ..Entry::default() });
        let heartbeat = follower.raft_message(
            MessageType::MsgHeartbeat,
            NodeId(2),
            LogId { term: 2, index: 0 },
        );
        for message in [append, heartbeat] {
            follower.step(message, cx);
            follower.advance(cx);
        }
        let fast_append =
            FastAppend { log_id: LogId { term: 2, index: 2 }, commit: 2, payload: Bytes::new() };
        follower.receive_fast_append(NodeId(2), fast_append, cx);
        assert_eq!((follower.leader(), follower.last_log_id()), (Some(NodeId(2)), stale));
    }
}
