//! What a follower takes at its disk or memory limit, and what its leader does for it. A full disk
//! counts as the limit, so that new data cannot use up the room that the log owns.
//!
//! Such a follower falls behind, so it never sees the deletes that would make room. Three things get
//! it out again:
//!
//! - Its leader offers it snapshots, and it installs one that is smaller than its own state.
//! - Its leader tells it which events have been deleted, in a [`StateSummary`].
//! - If the group has no quorum without it, it passes its limit, as far as the machine has room.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{EventLogId, LogIndex, NodeId, Offset};
use raft::eraftpb::{self, MessageType};

use super::election::CHECK_TICKS;
use super::{RaftGroup, node_id};
use crate::context::Context;
use crate::local_message::LocalMessage;
use crate::memory::MemoryBudget;
use crate::message::{Message, OFFER, Room, StateSummary};
use crate::{Effect, WorkerId};

/// How long a Raft group stays in its node's pressure reports once its leader has ceased to need
/// it.
const NEEDED_TTL: Duration = Duration::from_millis(500);

/// A follower at its memory limit takes old entries if it lacks no more than this many, in messages of
/// no more than this size. A restart alone makes it miss the entries of an election.
const FEW_ENTRIES: u64 = 32;
const FEW_ENTRIES_BYTES: usize = 8 << 10;

/// How the replicas of one group stand with their nodes' limits.
#[derive(Debug, Default)]
pub(super) struct GroupLimits {
    peers_at_limit: BTreeMap<NodeId, Room>,
    /// Whether our leader's last heartbeat said that it has no quorum without us.
    is_needed: bool,
    /// Whether we have had no memory for old entries since we last had any, or kept up.
    has_refused_entries: bool,
}

impl GroupLimits {
    /// Records what came with a peer's message.
    pub fn note_room(&mut self, peer: NodeId, room: Room) {
        match room {
            Room::BelowLimits => self.peers_at_limit.remove(&peer),
            Room::PastLimit | Room::Held => self.peers_at_limit.insert(peer, room),
        };
    }

    /// Records what came with our leader's heartbeat.
    pub fn note_heartbeat(&mut self, is_needed: bool) {
        self.is_needed = is_needed;
    }
}

impl RaftGroup {
    /// Whether to take `bytes` of entries from a leader whose commit index is `commit`.
    ///
    /// A follower that has kept up takes them at its memory limit, and at its disk limit if the group
    /// refuses new data. They are then deletes and elections.
    pub fn admit_entries(&mut self, commit: LogIndex, bytes: usize, cx: &Context) -> bool {
        let has_kept_up = !self.is_behind(commit);
        let fits = has_kept_up || cx.state.limits.memory.may_spend(self.memory_room(0, cx));
        let lacks_little =
            commit.0 <= self.last_log_id().index + FEW_ENTRIES && bytes <= FEW_ENTRIES_BYTES;
        self.limits.has_refused_entries =
            !fits && (self.limits.has_refused_entries || !lacks_little);
        !self.limits.has_refused_entries
            && (!self.is_held_by_disk_limit(cx)
                || (has_kept_up && cx.limiting_node(self.group).is_some()))
    }

    /// Whether a leader with this commit index has committed an entry that we lack.
    pub fn is_behind(&self, commit: LogIndex) -> bool {
        commit > self.last_log_id().index()
    }

    /// Whether the node is at its disk limit or on a full disk, and this replica may not go on. It may
    /// if its leader needs it and the group refuses new data, unless both are the case.
    pub fn is_held_by_disk_limit(&self, cx: &Context) -> bool {
        let limits = &cx.state.limits;
        limits.lacks_disk()
            && !(self.limits.is_needed
                && !(limits.is_disk_full && limits.is_at_disk_limit)
                && cx.limiting_node(self.group).is_some())
    }

    /// Whether the group has no leader that we know of, or one that has no quorum without us.
    pub fn may_hold_up_group(&self) -> bool {
        self.leader().is_none() || (self.limits.is_needed && !self.is_leader())
    }

    /// Whether to ignore a message because our log is stalled. One that only waits for room still
    /// answers heartbeats, which promise nothing, so that its leader can go on serving reads.
    pub(super) fn is_stalled_for(kind: MessageType, cx: &Context) -> bool {
        cx.is_disk_hung() && !(cx.state.limits.is_disk_full && kind == MessageType::MsgHeartbeat)
    }

    /// Asks for the room that is kept for elections, if the message is a candidate's. A stalled log then
    /// moves again, in time for the candidate's next try.
    pub(super) fn ask_for_room_to_vote(&self, kind: MessageType, cx: &mut Context) {
        if cx.state.limits.is_disk_full
            && matches!(kind, MessageType::MsgRequestPreVote | MessageType::MsgRequestVote)
            && self.leader().is_none()
        {
            cx.effects.push(Effect::VoteNeedsRoom);
        }
    }

    /// Has the Raft group's new data refused if our leader needs us at the disk limit, or on a full
    /// disk. What room the log has is then kept for elections and deletes. Other nodes may not see
    /// why: the third replica may be restoring, or be cut off from the leader alone. Call it every
    /// Raft tick.
    pub fn report_if_needed(&self, cx: &mut Context) {
        let is_led = self.leader().is_some() && !self.is_leader();
        if cx.state.limits.lacks_disk()
            && self.limits.is_needed
            && let Some(group) = self.group.data_group().filter(|_| is_led)
        {
            let until = cx.now.instant + NEEDED_TTL;
            cx.send_local(WorkerId::SYSTEM, LocalMessage::NoRoomFor(group, until));
        }
    }

    /// The bytes of memory that catching up may take, if it then frees `replaced`.
    pub fn memory_room(&self, replaced: usize, cx: &Context) -> usize {
        self.room_in(&cx.state.limits.memory, replaced)
    }

    /// The same for any budget.
    pub fn room_in(&self, memory: &MemoryBudget, replaced: usize) -> usize {
        memory.room(if self.limits.is_needed { usize::MAX } else { replaced })
    }

    /// The control group is small, so its replica always catches up.
    pub(super) fn room(&self, cx: &Context) -> Room {
        let is_held = || self.is_held_by_disk_limit(cx) || self.lacks_memory(cx);
        if !cx.state.limits.lacks_disk() && cx.state.limits.memory.room(0) > 0 {
            Room::BelowLimits
        } else if self.group.data_group().is_some() && is_held() {
            Room::Held
        } else {
            Room::PastLimit
        }
    }

    /// Whether we have refused old entries, and still have no memory for them.
    pub(super) fn lacks_memory(&self, cx: &Context) -> bool {
        self.limits.has_refused_entries && self.memory_room(0, cx) == 0
    }

    pub(super) fn takes_no_old_entries(&self, follower: NodeId) -> bool {
        self.limits.peers_at_limit.get(&follower) == Some(&Room::Held)
    }

    /// Whether the voters that are up, whole and below their limits are no quorum without this one.
    pub(super) fn needs(&self, follower: NodeId, cx: &Context) -> bool {
        // The map goes on calling a node silent for as long as the control group cannot commit.
        let is_back = |node| {
            self.in_sync.has_answered(node, cx.now.instant)
                && !cx.state.health.silent_peers.contains(&node)
        };
        let is_sound = |node: NodeId| {
            node == cx.id()
                || !((cx.is_down(node) && !is_back(node))
                    || self.in_sync.is_unanswered(node, cx.now.instant)
                    || self.restoring_peers.contains_key(&node)
                    || self.limits.peers_at_limit.contains_key(&node))
        };
        let membership = self.membership();
        [&membership.voters, &membership.outgoing].into_iter().any(|voters| {
            let others = voters.iter().filter(|&&node| node != follower && is_sound(node));
            voters.contains(&follower) && others.count() <= voters.len() / 2
        })
    }

    /// Sends a snapshot to each follower that has fallen behind at a limit, even if the log still has
    /// its entries, since those would begin with the puts.
    pub(super) fn offer_snapshots(&self, cx: &mut Context) {
        for follower in self.followers_where(|it| self.is_behind_at_limit(it)) {
            let (msg_type, to, term) =
                (MessageType::MsgSnapshot, follower.0.into(), self.raft.term);
            let mut message = eraftpb::Message { msg_type, to, term, ..Default::default() };
            message.set_snapshot(self.raft.store().snapshot_meta().into());
            message.set_context(OFFER.into());
            self.send_raft([message], cx);
        }
    }

    /// Sends a summary of our state to the followers that may be waiting for room, if we lead. Call
    /// it every Raft tick.
    pub fn send_summaries(
        &self,
        start_offsets: impl Iterator<Item = (EventLogId, Offset)>,
        cx: &mut Context,
    ) {
        if self.established_term().is_none() || !self.election.ticks.is_multiple_of(CHECK_TICKS) {
            return;
        }
        let followers = self.followers_where(|it| {
            self.is_behind_at_limit(it) || self.restoring_peers.contains_key(&it)
        });
        if !followers.is_empty() {
            let summary = Box::new(StateSummary {
                term: self.raft.term,
                applied: self.state_log_id,
                bytes: self.state_bytes as usize,
                start_offsets: start_offsets.collect(),
            });
            followers
                .into_iter()
                .for_each(|to| self.send(to, Message::Summary(summary.clone()), cx));
        }
    }

    /// Whether the summary is from the leader that we follow, and so of our own history.
    pub fn is_from_leader(&self, from: NodeId, summary: &StateSummary) -> bool {
        self.leader() == Some(from) && summary.term == self.raft.term
    }

    /// One that is restoring does not count, since each new snapshot would put off its transfer's end.
    fn is_behind_at_limit(&self, follower: NodeId) -> bool {
        self.takes_no_old_entries(follower)
            && !self.is_caught_up(follower)
            && !self.restoring_peers.contains_key(&follower)
    }

    fn followers_where(&self, test: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let members = self.raft.prs().iter().map(|(&id, _)| node_id(id));
        let mut followers: Vec<_> = members.filter(|&it| test(it)).collect();
        followers.sort_unstable();
        followers
    }
}
