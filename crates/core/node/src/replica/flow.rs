//! An entry's usual journey: to the end of a follower's log, which is just behind it, and back as
//! an acknowledgement.
//!
//! Nearly every entry goes so, and the library's messages, which can say anything, would cost more
//! than applying it. These two are abbreviations of an append and its answer. They do to Raft's
//! state just what those would, and in any case but the usual one they are spelt out and given to
//! the library. What has committed is always for the library to say.

use std::time::Duration;

use bytes::Bytes;
use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::{self, Entry, MessageType};
use raft::{ProgressState, StateRole};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Fitness, LogEntry, Message, Replica, Tip, node_id};
use crate::context::Context;

/// How often a follower heeds its leader's commit index, and any replica writes it down. Nobody
/// waits for a follower to apply, and it is far cheaper to do that for many entries together.
const COMMIT_PERIOD: Duration = Duration::from_millis(25);
/// But not so many that applying them makes a long turn.
const UNHEEDED_BYTES_MAX: usize = 16 << 10;

/// An append of one entry, which has the leader's term, as does the entry before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Next {
    tip: Tip,
    pub(super) commit: u64,
    payload: Bytes,
}

/// The follower has synced the log as far as this entry, which is of its leader's term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Accepted {
    tip: Tip,
    fitness: Fitness,
}

impl Next {
    fn into_entry(self) -> LogEntry {
        let Tip { term, index } = self.tip;
        LogEntry { term, index, is_roster: false, payload: self.payload }
    }
}

impl Replica {
    pub fn propose(&mut self, payload: Vec<u8>, cx: &mut Context) {
        assert!(self.can_propose());
        let (id, last, payload) = (self.raft.id, self.tip(), Bytes::from(payload));
        cx.state.catch_up.note_proposed(payload.len());
        if !self.is_calm() {
            return self.append(Entry { data: payload, ..Entry::default() });
        }
        assert_eq!(last.term, self.raft.term, "a leader opens its term with an entry");
        let tip = Tip { index: last.index + 1, ..last };
        let next = Next { tip, commit: self.raft.raft_log.committed, payload };
        let mut behind = SmallVec::<[u64; 4]>::new();
        for (&follower, progress) in self.raft.mut_prs().iter_mut().filter(|it| *it.0 != id) {
            let is_abreast = progress.state == ProgressState::Replicate
                && progress.next_idx == tip.index
                && !progress.is_paused();
            if is_abreast {
                progress.update_state(tip.index);
                cx.send(node_id(follower), self.group, Message::Next(next.clone()).into());
            } else {
                behind.push(follower);
            }
        }
        self.extend(next.into_entry(), cx);
        behind.into_iter().for_each(|follower| self.raft.send_append(follower));
        if self.commits.is_due(cx.now.instant, COMMIT_PERIOD) {
            self.update_ballot(cx);
        }
    }

    /// Proposes by way of the library.
    pub(super) fn append(&mut self, entry: Entry) {
        assert!(self.raft.append_entry(&mut [entry]), "the uncommitted log has no limit");
        self.raft.bcast_append();
    }

    pub(super) fn accept(&mut self, leader: NodeId, next: Next, cx: &mut Context) {
        let Next { tip, commit, .. } = next;
        let before = Tip { index: tip.index.saturating_sub(1), ..tip };
        let is_usual = self.raft.state == StateRole::Follower
            && (self.leader(), self.raft.term) == (Some(leader), tip.term)
            && self.is_proven()
            && !cx.is_disk_hung()
            && self.is_calm()
            && self.tip() == before;
        if !is_usual {
            if self.contradicts_commit(before) {
                // The leader's next heartbeat has its term history.
                return;
            }
            rare!("an entry arrived out of the usual course");
            let mut message = self.spell(MessageType::MsgAppend, leader, before);
            (message.log_term, message.commit) = (before.term, commit);
            message.entries.push(next.into_entry().into());
            return self.step(message, cx);
        }
        self.raft.election_elapsed = 0;
        self.unheeded_bytes += next.payload.len();
        self.extend(next.into_entry(), cx).accepted = Some((leader, tip));
        let is_far_behind = self.unheeded_bytes > UNHEEDED_BYTES_MAX;
        if is_far_behind || self.commits.is_due(cx.now.instant, COMMIT_PERIOD) {
            self.unheeded_bytes = 0;
            self.raft.raft_log.commit_to(commit.min(tip.index));
            self.update_ballot(cx);
        }
    }

    pub(super) fn acknowledge(&self, leader: NodeId, tip: Tip, cx: &mut Context) {
        self.send(leader, Message::Accepted(Accepted { tip, fitness: self.fitness(cx) }), cx);
    }

    pub(super) fn count(&mut self, follower: NodeId, accepted: Accepted, cx: &Context) {
        let (Accepted { tip, fitness }, last) = (accepted, self.raft.raft_log.last_index());
        let is_usual = self.can_propose()
            && self.raft.term == tip.term
            && fitness >= Fitness::Slow
            && self.restoring_peers.is_empty()
            && !self.raft.has_pending_conf()
            && self.is_proven()
            && !cx.is_disk_hung();
        let progress = self.raft.mut_prs().get_mut(follower.0.into()).filter(|it| {
            it.state == ProgressState::Replicate && it.next_idx > last && !it.is_paused()
        });
        let Some(progress) = progress.filter(|_| is_usual) else {
            self.hear(follower, fitness, cx);
            return self.step(self.spell(MessageType::MsgAppendResponse, follower, tip), cx);
        };
        progress.recent_active = true;
        if progress.maybe_update(tip.index) {
            progress.ins.free_to(tip.index);
            if tip.index > self.raft.raft_log.committed {
                self.raft.maybe_commit();
            }
        }
    }

    fn spell(&self, kind: MessageType, from: NodeId, Tip { term, index }: Tip) -> eraftpb::Message {
        let (from, to) = (from.0.into(), self.raft.id);
        eraftpb::Message { msg_type: kind, from, to, term, index, ..Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kore_control::{ClusterId, ClusterMap, DiskId, GroupId, ClusterMember, ClusterSettings};

    use super::*;
    use crate::replica::Log;
    use crate::context::WorkerState;
    use crate::{NodeConfig, DiskState, Incarnation, Now, WorkerId};

    /// It takes a lost append and a probe that cut nothing off, which the simulator seldom finds.
    #[test]
    fn an_entry_does_not_follow_one_that_an_earlier_leader_left_in_its_place() {
        let members =
            (1..=3).map(|disk| ClusterMember::new(DiskId(disk), "unused:1", "")).collect();
        let map =
            Arc::new(ClusterMap::bootstrap(ClusterId(1), ClusterSettings::default(), members));
        let config = NodeConfig {
            boot: None,
            previous: None,
            id: NodeId(3),
            incarnation: Incarnation(1),
            disk: DiskState::New,
            shards: 1,
            seed: 0,
            log_cache_bytes: 0,
            log_bytes: 1,
            slice_bytes: 1,
            jobs_per_iteration: 1,
            queued_bytes: 128 << 20,
            hot_batches_per_second: 1,
            transfer_bytes_per_second: 1,
        };
        let now = Now { instant: Default::default(), wall: Default::default() };
        let node = &mut WorkerState::new(&config, WorkerId::SYSTEM, map);
        let cx = &mut Context { now, state: node, effects: &mut Vec::new() };
        let mut follower = Replica::new(GroupId::Control, Log::default(), 0, cx);
        assert!(follower.advance(cx).is_none() && follower.is_proven());

        let stale = Tip { term: 1, index: 1 };
        let mut append =
            follower.spell(MessageType::MsgAppend, NodeId(1), Tip { index: 0, ..stale });
        append.entries.push(Entry { term: 1, index: 1, ..Entry::default() });
        let heartbeat =
            follower.spell(MessageType::MsgHeartbeat, NodeId(2), Tip { term: 2, index: 0 });
        for message in [append, heartbeat] {
            follower.step(message, cx);
            follower.advance(cx);
        }
        let next = Next { tip: Tip { term: 2, index: 2 }, commit: 2, payload: Bytes::new() };
        follower.accept(NodeId(2), next, cx);
        assert_eq!((follower.leader(), follower.tip()), (Some(NodeId(2)), stale));
    }
}
