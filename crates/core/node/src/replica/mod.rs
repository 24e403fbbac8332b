//! One node's replica of one Raft group. It turns proposals into committed entries, and does not
//! know what they mean. Only a leader proposes, and only into its own log.
//!
//! [`RaftGroup`] wraps the `raft` library, and each file here adds one mechanism to it:
//!
//! - Replication: `fast_path`, `persistence`, `followers`, `pacing` and `in_sync`.
//! - Leadership: `election`, `leader_transfer`, and `read_index` for linearizable reads.
//! - Compaction: `truncation` lets old entries go, and `snapshot` serves followers that need them.
//! - A follower at its disk or memory limit: `room`.
//! - Disks that may have lost data, and a majority that is gone for good: `recovery`.
//!
//! Terms and indexes are plain integers in here, as they are in the library. Everywhere else they
//! are a [`Term`] or a [`LogIndex`].
//!
//! See `journal/consensus-library.md`.

mod election;
mod fast_path;
mod followers;
mod in_sync;
mod invariants;
mod leader_transfer;
mod log;
mod pacing;
mod persistence;
mod raft_internals;
mod read_index;
mod recovery;
mod room;
mod snapshot;
mod truncation;

use std::collections::{BTreeMap, VecDeque};
use std::mem::ManuallyDrop;
use std::ops::Range;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::{LogEnd, LogIndex, NodeId, Term};
use kore_partition::rare;
use kore_time::Checkers;
use raft::eraftpb::{self, EntryType, MessageType};
use raft::{INVALID_ID, Raft, StateRole};

pub(crate) use self::election::RAFT_TICK;
use self::election::{ELECTION_TICKS, Election, HEARTBEAT_TICKS};
use self::in_sync::InSync;
use self::leader_transfer::LeaderTransfer;
pub(crate) use self::log::LogStorage;
use self::pacing::LogSamples;
use self::recovery::Recovery;
pub(crate) use self::recovery::{AWAY_TICKS, Salvage};
use self::room::GroupLimits;
use self::snapshot::RestoringPeer;

use self::persistence::PendingSync;
use self::read_index::ReadIndexState;
use crate::context::{Context, Interval};
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::message::{Eligibility, Message, RaftMessage, is_response};
use crate::record::{LogEntry, LogId, Membership, TermHistory, epoch};
use crate::wal::ChunkId;
use crate::{Effect, LocalReplicaStatus, WalPosition};

/// One node's replica of one Raft group: the library's state machine, and what Kore adds to it.
pub(crate) struct RaftGroup {
    group: GroupId,
    raft: Raft<LogStorage>,
    recovery: Recovery,
    limits: GroupLimits,
    election: Election,
    leader_transfer: LeaderTransfer,
    read_index: ReadIndexState,
    checkers: Checkers,
    in_sync: InSync,
    log_samples: LogSamples,
    /// What waits for each unsynced chunk of the write-ahead log (WAL), oldest first.
    unsynced: VecDeque<PendingSync>,
    /// The highest index at which an entry or a snapshot has been synced. Only assertions use it.
    highest_synced_index: u64,
    /// The membership that a restart would bring back, until this chunk is synced.
    old_membership: Option<(Membership, ChunkId)>,
    /// Limits how often the fast path takes up the commit index and writes it to the WAL.
    commit_interval: Interval,
    /// The bytes that we have appended as follower since we last took up the leader's commit index.
    deferred_commit_bytes: usize,
    /// The followers for which old entries are being read from the WAL, each with the value that
    /// `needs_from` had when its read began.
    reading_for: BTreeMap<u64, WalPosition>,
    /// Entries before this index may lie in a damaged part of the WAL.
    readable_from: u64,
    restoring_peers: BTreeMap<NodeId, RestoringPeer>,
    /// The count of moves in each peer's last message. See [`Self::knows_of_move`].
    peer_moves: BTreeMap<NodeId, u32>,
    /// The last entry in the group's state. See [`Self::set_state_log_id`].
    state_log_id: LogId,
    /// The membership and the term history in the group's state. See [`Self::note_loaded_state`].
    state_membership: Option<Membership>,
    state_history: TermHistory,
    /// See [`Self::apply_only_synced`].
    applies_only_synced: bool,
    /// The index that the group's checkpoint on this disk reaches.
    checkpoint_index: u64,
    /// See [`Self::set_state_bytes`].
    state_bytes: u64,
    row_bytes: u64,
    /// See [`Self::is_log_uncounted`].
    is_log_uncounted: bool,
    /// The WAL position before which we need nothing, apart from reads under way.
    needs_from: WalPosition,
    /// See [`Self::replicated_to_all`].
    replicated_to_all: u64,
    /// See [`Self::keep_for_backups`].
    backups_need_from: u64,
    /// The applied index at the last tick. A follower that has matched it is up to date.
    applied_by_last_tick: u64,
    /// The leader and the term that we last reported in an [`Effect::Leader`].
    announced: (Option<NodeId>, Term),
}

/// What a group has ready to apply. The caller must apply it before it uses the group again.
pub(crate) struct CommittedEntries {
    /// The index of a snapshot that has just been installed, and the state that came with it. Only
    /// the control group's state is small enough to come with a snapshot.
    pub snapshot: Option<(LogIndex, Bytes)>,
    indexes: Range<u64>,
}

impl CommittedEntries {
    /// The indexes of the entries, which [`RaftGroup::entry`] returns.
    pub fn indexes(&self) -> impl Iterator<Item = LogIndex> + use<> {
        self.indexes.clone().map(LogIndex)
    }
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32)
}

impl RaftGroup {
    /// Opens a replica on a replayed or empty log. It starts on probation.
    pub fn new(
        group: GroupId,
        mut log: LogStorage,
        checkpoint_index: LogIndex,
        cx: &Context,
    ) -> Self {
        let placement = cx.state.map.placement(group).expect("the group is placed");
        let is_newcomer = log.end_replay() || (log.is_blank() && placement.moves > 0);
        log.membership.get_or_insert_with(|| Membership::of(&placement.founders));
        let recovery = Recovery::new(group, is_newcomer, &log, placement, cx);
        let config = raft::Config {
            id: cx.id().0.into(),
            applied: log.applied,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            pre_vote: true,
            check_quorum: true,
            // The next append or heartbeat tells followers of a commit soon enough.
            skip_bcast_commit: true,
            max_size_per_msg: 1 << 20,
            max_inflight_msgs: 256,
            ..Default::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            group,
            highest_synced_index: log.last(),
            raft: Raft::new(&config, log, &logger).expect("the settings are valid"),
            recovery,
            limits: GroupLimits::default(),
            election: Election::default(),
            leader_transfer: LeaderTransfer::default(),
            read_index: ReadIndexState::default(),
            checkers: Checkers::new(cx.now.instant),
            in_sync: InSync::default(),
            log_samples: LogSamples::default(),
            unsynced: VecDeque::new(),
            old_membership: None,
            commit_interval: Interval::default(),
            deferred_commit_bytes: 0,
            reading_for: BTreeMap::new(),
            readable_from: 0,
            restoring_peers: BTreeMap::new(),
            peer_moves: BTreeMap::new(),
            state_log_id: LogId::default(),
            state_membership: None,
            state_history: TermHistory::default(),
            applies_only_synced: false,
            checkpoint_index: checkpoint_index.0,
            state_bytes: 0,
            row_bytes: 0,
            is_log_uncounted: false,
            needs_from: WalPosition(0),
            replicated_to_all: 0,
            backups_need_from: if group == GroupId::Control { u64::MAX } else { 0 },
            applied_by_last_tick: 0,
            announced: (None, Term(0)),
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.leader_id).filter(|&id| id != INVALID_ID).map(node_id)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether we have won the pre-vote, and so are likely to lead in a moment.
    pub fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    /// Our term, if we lead and have applied an entry of this term, and so every earlier entry.
    pub fn established_term(&self) -> Option<Term> {
        let applied = || self.raft.store().log_id_at(self.raft.raft_log.applied);
        (self.is_leader() && applied()?.term == self.raft.term).then_some(self.term())
    }

    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// The last entry of the log, committed or not.
    pub fn log_end(&self) -> LogEnd {
        let LogId { term, index } = self.last_log_id();
        LogEnd { term: Term(term), index: LogIndex(index) }
    }

    pub fn applied_index(&self) -> LogIndex {
        LogIndex(self.applied())
    }

    fn applied(&self) -> u64 {
        self.raft.store().applied
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.raft.store().bytes_in_memory()
    }

    /// Whether we lead, and Raft is not transferring leadership.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_none()
    }

    /// Returns an entry that [`Self::advance`] has just reported as committed.
    pub fn entry(&self, index: LogIndex) -> &LogEntry {
        self.raft.store().in_memory(index.0)
    }

    /// Handles a message from another replica of the group.
    pub fn receive(&mut self, from: NodeId, message: Message, cx: &mut Context) {
        if self.check_divergence(&message, None) {
            return;
        }
        self.check_leaders_memory(&message);
        match message {
            Message::FastAppend(append) => self.receive_fast_append(from, append, cx),
            Message::FastAppendAck(ack) => self.receive_fast_append_ack(from, ack, cx),
            Message::Raft(message) => {
                self.note_eligibility(from, message.eligibility, cx);
                self.limits.note_room(from, message.room);
                self.peer_moves.insert(from, message.moves);
                let is_needed = message.is_needed;
                let message = message.into_raft(from, cx.id());
                if message.msg_type == MessageType::MsgHeartbeat && message.term >= self.raft.term {
                    self.limits.note_heartbeat(is_needed);
                    self.replicated_to_all = message.index;
                }
                self.ask_for_room_to_vote(message.msg_type, cx);
                let last_in_message = message.index.saturating_add(message.entries.len() as u64);
                if message.msg_type == MessageType::MsgAppend && last_in_message < message.commit {
                    cx.note_catching_up();
                }
                self.step(message, cx);
            }
            Message::RecoveryRequest(request) => self.answer_recovery_request(from, request, cx),
            Message::RecoveryResponse(response) => self.note_recovery_response(from, response, cx),
            Message::NoReplica(map_version) => self.note_no_replica(from, map_version),
            Message::SalvageRequest(request) => self.answer_salvage_request(from, request, cx),
            Message::SalvageResponse(response) => self.note_salvage_response(from, *response),
            // Only a data group has events, and its shard takes these.
            Message::History(_) | Message::Summary(_) => {}
            Message::ReadIndex(request) => self.answer_read_index(from, request, cx),
            Message::ReadIndexAck(request, time, log_age) => {
                self.receive_read_index_ack(from, request, time, log_age, cx)
            }
        }
    }

    /// Must be called every [`RAFT_TICK`]. See [`Self::evict`] for `is_cache_full`.
    pub fn tick(&mut self, is_cache_full: bool, cx: &mut Context) {
        if cx.is_disk_hung() && self.is_leader() && self.membership().all_voters().count() > 1 {
            rare!("a leader stepped down for its hung disk");
            let term = self.raft.term;
            self.raft.become_follower(term, INVALID_ID);
        }
        self.release_log(cx);
        if self.recovery.has_departed() {
            return self.evict(true, cx);
        }
        self.send_recovery_requests(cx);
        self.leader_transfer.tick(self.raft.lead_transferee.is_some());
        self.tick_election(cx);
        self.in_sync.tick(self.last_log_id().index, self.is_leader(), cx.now.instant);
        self.applied_by_last_tick = self.applied();
        self.withhold_old_entries(cx);
        self.evict(is_cache_full, cx);
    }

    /// Frees the applied entries that no follower needs. If `is_cache_full`, frees all applied
    /// entries, and lagging followers are served from the WAL. Memory that is freed early is likely
    /// to be still in the CPU's cache when the next entry takes it.
    pub fn evict(&mut self, is_cache_full: bool, cx: &Context) {
        let unwanted =
            self.applied().min(if is_cache_full { u64::MAX } else { self.replicated(cx) });
        while self.raft.mut_store().evict(unwanted).is_some() {}
    }

    /// Writes and sends what Raft has ready, and returns what may be applied. The caller must
    /// repeat it until it returns `None`.
    pub fn advance(&mut self, cx: &mut Context) -> Option<CommittedEntries> {
        if !self.is_rebuilding() && !self.recovery.has_departed() {
            self.advance_probation(cx);
            self.begin_epoch_if_restored(cx);
            self.install_own_checkpoint(cx);
        }
        if self.is_leader() {
            self.catch_up_from_memory(cx);
        }
        let snapshot = if self.has_ready() { self.write_and_send(cx) } else { None };
        self.assert_indexes_are_ordered();
        let committed = self.applied() + 1..self.apply_limit() + 1;
        if snapshot.is_none() && committed.is_empty() {
            if self.is_leader() {
                self.catch_up_from_disk(cx);
            }
            self.announce_leader(cx);
            return None;
        }
        for index in committed.clone() {
            let &LogEntry { term, is_membership, ref payload, .. } = self.entry(LogIndex(index));
            if is_membership {
                let old = self.membership().clone();
                self.apply_membership(postcard::from_bytes(payload).expect("a leader wrote it"));
                self.raft.mut_store().membership_since = LogId { term, index };
                // Record the commit index. Otherwise a restart would bring back the old membership,
                // whose quorum may be gone by then.
                let chunk = self.write_hard_state(self.raft.hard_state(), cx);
                self.keep_old_membership(old, chunk);
            }
            if self.raft.mut_store().note_applied(LogId { term, index }) && term == self.raft.term {
                self.raft.mut_store().term_history.fold(term);
            }
        }
        self.report_applied();
        Some(CommittedEntries {
            snapshot: snapshot.map(|it| (it.applied.index(), it.state)),
            indexes: committed,
        })
    }

    /// Whether the group is in its usual state, with nothing to write, send or apply. Most appends,
    /// acknowledgements and syncs leave it so, and [`Self::advance`] need not follow those.
    pub fn is_steady(&self) -> bool {
        let next = self.raft.store().last() + 1;
        self.apply_limit() <= self.applied()
            && !self.has_ready()
            && self.is_proven()
            && !(self.has_diverged() || self.is_rebuilding())
            && self.transferee().is_none()
            && self.state_log_id.index == self.applied()
            && self.announced == (self.leader(), self.term())
            && (!self.is_leader()
                || self
                    .raft
                    .prs()
                    .iter()
                    .all(|(&id, it)| id == self.raft.id || it.next_idx == next))
    }

    /// The replica's status. The caller fills in the figures that describe the applied state.
    pub fn status(&self, cx: &Context) -> LocalReplicaStatus {
        let (voters, learners) = self.durable_membership().voters_and_learners();
        LocalReplicaStatus {
            group: self.group,
            leader: self.leader(),
            term: self.term(),
            last_index: self.last_log_id().index(),
            applied_index: self.applied_index(),
            voters,
            learners,
            promotable_learners: self.promotable_learners(cx),
            waiting_for: self.waiting_for(cx),
            restoring: self.is_restoring(),
            on_probation: !self.is_proven(),
            lacks_memory: self.lacks_memory(cx),
            has_keys_in_doubt: false,
            refused_numbers: Vec::new(),
            serving: self.established_term().is_some(),
            silent_voters: self.silent_voters(cx),
            lagging_voters: self.lagging_voters(),
            bytes: 0,
            keys: 0,
            table_bytes: Vec::new(),
            index_sizes: Vec::new(),
            request_ids: 0,
            intents: 0,
            oldest_intent: None,
            torn_batches: 0,
            is_fenced: false,
            records: 0,
            bytes_in_flight: 0,
            moves: self.moves(cx),
            requests: 0,
            recovery: self.recovery_status(cx),
        }
    }

    /// Passes a peer's message to the library, unless one of Kore's own rules forbids it.
    fn step(&mut self, mut message: eraftpb::Message, cx: &Context) {
        let from = node_id(message.from);
        if !self.recovery.may_count() || Self::is_stalled_for(message.msg_type, cx) {
            return;
        }
        if let MessageType::MsgHeartbeatResponse | MessageType::MsgAppendResponse = message.msg_type
            && message.term == self.raft.term
        {
            self.in_sync.note_answer(from, cx.now.instant);
        }
        let is_vote_request = matches!(
            message.msg_type,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
        );
        // Ignore vote requests from a node that is no longer a voter. A replica restored from an
        // old disk learns its forgotten terms only from current members. It may have voted for the
        // removed node in a term that none of them reports, and vote again in that term: with our
        // vote too, the term could have two leaders.
        //
        // Exception: a candidate whose commit index is past our applied index may be a new voter
        // that we have yet to hear of. See `journal/runs/review-of-groups.md`. So may one that has committed
        // in a later epoch, at any index, since our membership may be of a history that was lost.
        let is_ahead = message.commit > self.applied()
            || epoch(message.commit_term) > epoch(self.last_log_id().term);
        if is_vote_request && !self.membership().has_voter(from) && !is_ahead {
            return;
        }
        let log_id = LogId { term: message.log_term, index: message.index };
        if message.msg_type == MessageType::MsgRequestPreVote && self.outranks(from, log_id, cx) {
            return;
        }
        match message.msg_type {
            _ if is_vote_request && !self.recovery.may_vote_for(log_id) => {
                return rare!("a replica on probation denied a short log its vote");
            }
            MessageType::MsgTimeoutNow
                if self.eligibility(cx) < Eligibility::AtLimit || self.is_ahead_of_disk() =>
            {
                return;
            }
            // The leader bounds a heartbeat's commit index by what we once acknowledged, but an old
            // disk may have lost that. Only an entry of the leader's own term proves that our log
            // matches its log up to there.
            MessageType::MsgHeartbeat => {
                let log_id = self.last_log_id();
                let shared = if log_id.term == message.term { log_id.index } else { 0 };
                message.commit = message.commit.min(shared);
            }
            MessageType::MsgAppendResponse if self.is_excluded_from_quorum(from, message.term) => {
                return raft_internals::note_response_without_matching(&mut self.raft, &message);
            }
            MessageType::MsgAppendResponse if message.reject => {
                self.rewind_if_forgotten(from, message.reject_hint);
            }
            // Raft detects lost appends by sending another one now. Supplying no entries lets it
            // send an empty one, even if the follower's next entries have left memory.
            MessageType::MsgHeartbeatResponse => self.raft.mut_store().supplied = Some(Vec::new()),
            _ => {}
        }
        // Requests are taken from any node, because a new replica learns the membership from its
        // leader. Responses are taken only from members.
        if !is_response(message.msg_type) || self.raft.prs().get(message.from).is_some() {
            self.raft.step(message).expect("only a proposal can fail");
        }
        self.raft.mut_store().supplied = None;
        raft_internals::clamp_next_index(&mut self.raft, from);
    }

    /// Gives the library a local message, such as `MsgHup`. `peer` is the replica that it is about.
    fn step_local(&mut self, kind: MessageType, peer: u64) {
        // Only `MsgSnapStatus` reads this field, and we report only failed snapshots.
        let reject = true;
        let message = eraftpb::Message { msg_type: kind, from: peer, reject, ..Default::default() };
        self.raft.step(message).expect("only a proposal can fail");
    }

    /// Records the eligibility that came with a peer's message.
    fn note_eligibility(&mut self, peer: NodeId, eligibility: Eligibility, cx: &Context) {
        let (now, earlier) = (cx.now.instant, self.restoring_peers.remove(&peer));
        if eligibility == Eligibility::Restoring {
            let since = earlier.map_or(now, |it| it.since);
            self.restoring_peers.insert(peer, RestoringPeer { since, last_heard: now });
        }
        self.read_index.must_ask_all |= eligibility == Eligibility::Ineligible;
        self.leader_transfer.note_eligibility(peer, eligibility);
    }

    fn membership(&self) -> &Membership {
        self.raft.store().membership.as_ref().expect("a replica starts with a membership")
    }

    /// Applies a committed change of membership.
    fn apply_membership(&mut self, membership: Membership) {
        if !self.membership().outgoing.is_empty() {
            self.recovery.note_removal(self.last_log_id());
        }
        let change = self.membership().change_to(&membership);
        self.raft.apply_conf_change(&change).expect("each membership follows from the last");
        self.raft.mut_store().membership = Some(membership);
        // The library would go on leading a group that it has been removed from.
        let raft = &mut self.raft;
        if raft.state != StateRole::Follower && !raft.promotable() {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    /// Tells the driver and the shards if the leader or the term has changed.
    fn announce_leader(&mut self, cx: &mut Context) {
        // Clients take the control leader's map for the latest. So a new control leader is not
        // announced until it has applied every earlier entry.
        let is_early =
            self.group == GroupId::Control && self.is_leader() && self.established_term().is_none();
        let (leader, term) = (self.leader().filter(|_| !is_early), self.term());
        if std::mem::replace(&mut self.announced, (leader, term)) != (leader, term) {
            cx.effects.push(Effect::Leader { group: self.group, leader, term });
            if let Some((raft_group, leader)) = self.group.data_group().zip(leader) {
                self.leader_transfer.finish();
                if leader == cx.id() && self.in_sync.is_busy(self.last_log_id().index) {
                    self.broadcast_election(cx);
                }
                cx.send_to_shards(&LocalMessage::Elected(raft_group, leader));
            } else if let Some(raft_group) = self.group.data_group() {
                cx.send_to_shards(&LocalMessage::Leaderless(raft_group));
            }
        }
    }

    /// Announces our election to the nodes that have no replica. Their coordinators and clients
    /// would otherwise wait for a timeout. Only the old leader knew which nodes were sending to it,
    /// but nearly all nodes send to a busy group.
    fn broadcast_election(&self, cx: &mut Context) {
        rare!("a new leader told the whole cluster");
        let nodes = cx.state.map.nodes().map(|(node, _)| node);
        let others: Vec<_> = nodes.filter(|&node| !cx.is_holder(node, self.group)).collect();
        for node in others {
            cx.send(node, self.group, PeerMessage::Elected { term: self.term() });
        }
    }

    fn send_raft(&self, messages: impl IntoIterator<Item = eraftpb::Message>, cx: &mut Context) {
        for mut message in messages {
            // The library leaves a heartbeat's index unused.
            if message.msg_type == MessageType::MsgHeartbeat {
                message.index = self.replicated_to_all(cx);
            }
            if message.msg_type == MessageType::MsgSnapshot
                && !self.may_send_snapshot(node_id(message.to), cx)
            {
                continue;
            }
            if message.msg_type == MessageType::MsgAppendResponse && !message.reject {
                // A later leader may have overwritten the entry before we ever wrote it.
                if message.term < self.raft.term {
                    continue;
                }
                self.assert_ack_is_synced(message.index);
            }
            let as_leader = matches!(
                message.msg_type,
                MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot
            );
            let to = node_id(message.to);
            let term_history = if as_leader { self.term_history() } else { Default::default() };
            let is_snapshot = message.msg_type == MessageType::MsgSnapshot;
            let is_needed = message.msg_type == MessageType::MsgHeartbeat && self.needs(to, cx);
            // Whoever comes to lead, or learns of new voters, may never have met a clone.
            let names_holders = is_snapshot
                || message.msg_type == MessageType::MsgRequestVoteResponse
                || message.entries.iter().any(|it| it.entry_type == EntryType::EntryConfChangeV2);
            let mut message = RaftMessage::new(message, self.eligibility(cx), term_history);
            if names_holders {
                message.holders = cx.holders(self.group).map(|node| (node, None)).collect();
            }
            message.moves = self.moves(cx);
            message.snapshot_bytes = if is_snapshot { self.state_bytes } else { 0 };
            (message.is_needed, message.room) = (is_needed, self.room(cx));
            self.send(to, Message::Raft(message.into()), cx);
        }
    }

    fn send(&self, to: NodeId, message: Message, cx: &mut Context) {
        cx.send(to, self.group, message.into());
    }

    /// The same for a frequent message that owns no memory, and so need not be dropped.
    #[inline(always)]
    fn send_plain(&self, to: NodeId, message: Message, cx: &mut Context) {
        cx.send_copy(to, self.group, &ManuallyDrop::new(message.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::WorkerId;
    use crate::fixture::{NOW, worker_state};

    /// Whether a voter of nodes 1 to 3, which has applied nothing, votes for the candidate.
    fn votes_for(candidate: u64, commit: u64) -> bool {
        let node = &mut worker_state(WorkerId::SYSTEM);
        let cx = &mut Context { now: NOW, state: node, effects: &mut Vec::new() };
        let mut voter = RaftGroup::new(GroupId::Control, LogStorage::default(), LogIndex(0), cx);
        assert!(voter.advance(cx).is_none() && voter.is_proven());
        let request = eraftpb::Message {
            msg_type: MessageType::MsgRequestVote,
            from: candidate,
            to: voter.raft.id,
            term: 2,
            log_term: 1,
            index: 5,
            commit,
            ..Default::default()
        };
        voter.step(request, cx);
        voter.raft.vote == candidate
    }

    #[test]
    fn a_candidate_that_has_left_gets_no_vote() {
        assert!(votes_for(1, 0));
        assert!(!votes_for(4, 0));
    }

    #[test]
    fn a_candidate_that_may_have_joined_since_gets_a_vote() {
        assert!(votes_for(4, 5));
    }
}
