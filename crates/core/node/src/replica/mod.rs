//! One node's replica of one Raft group. It turns proposals into committed entries, and does not
//! know what they mean.
//!
//! Only a leader proposes, and only into its own log.

mod anchor;
mod election;
mod epoch;
mod flow;
mod followers;
mod handover;
mod in_sync;
mod inquiry;
mod lineage;
mod log;
mod message;
mod pacing;
mod probation;
mod roll_call;
mod roster;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kore_control::GroupId;
use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, Raft, StateRole};

use self::anchor::RestoringPeer;
pub(crate) use self::anchor::{Anchor, Summary};
pub(crate) use self::election::RAFT_TICK;
use self::election::{ELECTION_TICKS, Election, HEARTBEAT_TICKS};
pub(crate) use self::epoch::Gap;
use self::handover::{Fitness, Handover};
use self::in_sync::InSync;
pub(crate) use self::log::Log;
use self::message::RaftMessage;
pub(crate) use self::message::{LogEntry, Message};
pub(crate) use self::pacing::CatchUpBudget;
use self::pacing::LogSamples;
use self::probation::Probation;
pub(crate) use self::probation::Tip;
use self::roll_call::RollCall;
use self::roster::Roster;
use self::writing::Unsynced;
use crate::envelope::PeerMessage;
use crate::local_message::LocalMessage;
use crate::context::{Interval, Context};
use crate::wal::Chunk;
use crate::{Effect, ReplicaStatus};

pub(crate) struct Replica {
    group: GroupId,
    raft: Raft<Log>,
    probation: Option<Probation>,
    /// See [`Self::note_arrival`].
    arrival: Option<u32>,
    /// The end of our log when voters last left the roster. We have sent them nothing later.
    parted_at: Tip,
    election: Election,
    handover: Handover,
    roll_call: RollCall,
    in_sync: InSync,
    log_samples: LogSamples,
    unsynced: VecDeque<Unsynced>,
    /// The one that a restart would bring back, until this chunk is synced.
    old_roster: Option<(Roster, Chunk)>,
    commits: Interval,
    /// Of the entries that we have accepted since we last heeded the commit index.
    unheeded_bytes: usize,
    /// The followers for which old entries are being read, and `needs_from` when that began.
    reading_for: BTreeMap<u64, u64>,
    /// Entries before this one may lie in a damaged part of the write-ahead log.
    readable_from: u64,
    restoring_peers: BTreeMap<NodeId, RestoringPeer>,
    /// See [`Self::set_state_tip`].
    state_tip: Tip,
    /// See [`Self::set_state_roster`].
    state_roster: Option<Roster>,
    /// Where our committed entries part from a leader's log.
    diverged: Option<Gap>,
    /// See [`Self::apply_only_synced`].
    applies_only_synced: bool,
    saved: u64,
    needs_from: u64,
    /// A follower that has as much is abreast of us.
    applied_by_last_tick: u64,
    announced: (Option<NodeId>, u64),
}

/// What has come out of the group. The entries must be applied before anything else is asked.
pub(crate) struct Harvest {
    /// The log has skipped to this index, and the group's state there, if it is small, is this.
    pub skipped: Option<(u64, Bytes)>,
    /// For [`Replica::entry`].
    pub committed: Range<u64>,
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32)
}

impl Replica {
    /// `saved` is the index that the group's checkpoint reaches.
    pub fn new(group: GroupId, mut log: Log, saved: u64, cx: &Context) -> Self {
        let placement = cx.state.map.placement(group).expect("the group is placed");
        let is_newcomer = log.end_replay() || (log.is_blank() && placement.moves > 0);
        log.roster.get_or_insert_with(|| Roster::of(&placement.founders));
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
            raft: Raft::new(&config, log, &logger).expect("the settings are valid"),
            probation: Some(Probation::new(is_newcomer, cx)),
            parted_at: Tip::default(),
            arrival: None,
            election: Election::default(),
            handover: Handover::default(),
            roll_call: RollCall::default(),
            in_sync: InSync::default(),
            log_samples: LogSamples::default(),
            unsynced: VecDeque::new(),
            old_roster: None,
            commits: Interval::default(),
            unheeded_bytes: 0,
            reading_for: BTreeMap::new(),
            readable_from: 0,
            restoring_peers: BTreeMap::new(),
            state_tip: Tip::default(),
            state_roster: None,
            diverged: None,
            applies_only_synced: false,
            saved,
            needs_from: 0,
            applied_by_last_tick: 0,
            announced: (None, 0),
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.leader_id).filter(|&id| id != INVALID_ID).map(node_id)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    /// Whether a majority is likely to make us leader in a moment.
    pub fn is_candidate(&self) -> bool {
        self.raft.state == StateRole::Candidate
    }

    /// Our term, if we lead and have applied an entry of it, and so all of earlier terms.
    pub fn established_term(&self) -> Option<u64> {
        (self.is_leader() && self.raft.apply_to_current_term()).then_some(self.raft.term)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn applied(&self) -> u64 {
        self.raft.store().applied
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.raft.store().bytes_in_memory()
    }

    /// Not while leadership is being handed over.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.raft.lead_transferee.is_none()
    }

    /// One that has just been harvested.
    pub fn entry(&self, index: u64) -> &LogEntry {
        self.raft.store().in_memory(index)
    }

    pub fn receive(&mut self, from: NodeId, message: Message, cx: &mut Context) {
        if self.check_divergence(&message) {
            return;
        }
        match message {
            Message::Next(next) => self.accept(from, next, cx),
            Message::Accepted(accepted) => self.count(from, accepted, cx),
            Message::Raft(message) => {
                self.hear(from, message.fitness, cx);
                let message = message.into_raft(from, cx.id());
                let reach = message.index.saturating_add(message.entries.len() as u64);
                if message.msg_type == MessageType::MsgAppend && reach < message.commit {
                    cx.note_catching_up();
                }
                self.step(message, cx);
            }
            Message::Poll(poll) => self.answer_poll(from, poll, cx),
            Message::Report(report) => self.take_report(from, report, cx),
            Message::RollCall(call) => self.answer_roll_call(from, call, cx),
            Message::Present(call) => self.note_present(from, call),
        }
    }

    /// Due every [`RAFT_TICK`]. When `crowded`, followers that lag are left to the disk.
    pub fn tick(&mut self, crowded: bool, cx: &mut Context) {
        if cx.is_disk_hung() && self.is_leader() && self.roster().electors().count() > 1 {
            rare!("a leader stood down for its hung disk");
            let term = self.raft.term;
            self.raft.become_follower(term, INVALID_ID);
        }
        self.release_log(cx);
        self.poll(cx);
        self.handover.age(self.raft.lead_transferee.is_some());
        self.tick_election(cx);
        self.in_sync.tick(self.tip().index, cx.now.instant);
        self.applied_by_last_tick = self.applied();
        self.withhold_old_entries(cx);
        self.evict(crowded, cx);
    }

    /// Frees the entries that have been applied, unless a follower still needs them. The sooner that
    /// is, the likelier their memory is still in the cache for the next.
    pub fn evict(&mut self, crowded: bool, cx: &Context) {
        let unwanted = self.applied().min(if crowded { u64::MAX } else { self.replicated(cx) });
        while self.raft.mut_store().evict(unwanted).is_some() {}
    }

    /// Writes and sends what Raft has ready. Call it until it returns `None`.
    pub fn advance(&mut self, cx: &mut Context) -> Option<Harvest> {
        self.weigh_evidence(cx);
        self.skip_to_state(cx);
        if self.is_leader() {
            self.lend_to_laggards(cx);
        }
        let skip = if self.is_calm() { None } else { self.write_and_send(cx) };
        let committed = self.applied() + 1..self.applicable() + 1;
        if skip.is_none() && committed.is_empty() {
            if self.is_leader() {
                self.read_for_laggards(cx);
            }
            self.announce(cx);
            return None;
        }
        for index in committed.clone() {
            let &LogEntry { term, is_roster, ref payload, .. } = self.entry(index);
            if is_roster {
                let old = self.roster().clone();
                self.adopt(postcard::from_bytes(payload).expect("a leader wrote it"));
                // Or a restart would bring back the old roster, whose majority may be gone by then.
                let chunk = self.write_ballot(self.raft.hard_state(), cx);
                self.remember_roster(old, chunk);
            }
            self.raft.mut_store().note_applied(Tip { term, index });
        }
        self.report_applied();
        Some(Harvest { skipped: skip.map(|it| (it.applied.index, it.state)), committed })
    }

    /// All but what the group's entries mean.
    pub fn status(&self, cx: &Context) -> ReplicaStatus {
        let (voters, learners) = self.lasting_roster().outline();
        ReplicaStatus {
            group: self.group,
            leader: self.leader(),
            term: self.raft.term,
            last_index: self.tip().index,
            applied_index: self.applied(),
            voters,
            learners,
            waiting_for: self.waiting_for(cx),
            restoring: self.is_restoring(),
            on_probation: !self.is_proven(),
            serving: self.established_term().is_some(),
            silent_voters: self.silent_voters(cx),
            lagging_voters: self.lagging_voters(),
            bytes: 0,
            keys: 0,
            request_ids: 0,
            intents: 0,
            oldest_intent: None,
            records: 0,
            moves: cx.state.map.placement(self.group).map_or(0, |placement| placement.moves),
            requests: 0,
        }
    }

    fn step(&mut self, mut message: eraftpb::Message, cx: &Context) {
        let from = node_id(message.from);
        let floor = self.probation.as_ref().map(|probation| probation.floor);
        if floor == Some(None) || cx.is_disk_hung() {
            return;
        }
        if let MessageType::MsgHeartbeatResponse | MessageType::MsgAppendResponse = message.msg_type
            && message.term == self.raft.term
        {
            self.in_sync.note_answer(from, cx.now.instant);
        }
        let is_canvass = matches!(
            message.msg_type,
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
        );
        // Probation no longer asks a voter that has left, so it could hold a vote that is forgotten.
        // One that knows of a later commit than we have applied may have joined since.
        if is_canvass && !self.roster().has_voter(from) && message.commit <= self.applied() {
            return;
        }
        let tip = Tip { term: message.log_term, index: message.index };
        if message.msg_type == MessageType::MsgRequestPreVote && self.outranks(from, tip, cx) {
            return;
        }
        match message.msg_type {
            _ if is_canvass && floor.flatten() > Some(tip) => {
                return rare!("a replica on probation denied a short log its vote");
            }
            MessageType::MsgTimeoutNow
                if self.fitness(cx) < Fitness::Spent || self.is_ahead_of_disk() =>
            {
                return;
            }
            // The leader goes by what we once acknowledged, which we may have forgotten. Only an
            // entry of its own term shows how far our log is the same as its.
            MessageType::MsgHeartbeat => {
                let tip = self.tip();
                let shared = if tip.term == message.term { tip.index } else { 0 };
                message.commit = message.commit.min(shared);
            }
            MessageType::MsgAppendResponse if self.is_uncounted(from, message.term) => {
                return self.keep_sending(&message);
            }
            MessageType::MsgAppendResponse if message.reject => {
                self.doubt_progress(from, message.reject_hint);
            }
            // Raft finds out that appends were lost by sending another now, so it must be able to
            // even if the follower's next entries have left memory.
            MessageType::MsgHeartbeatResponse => self.raft.mut_store().borrowed = Some(Vec::new()),
            _ => {}
        }
        // A newcomer learns of the group from its leader, but a stranger's answer means nothing.
        if !message::is_answer(message.msg_type) || self.raft.prs().get(message.from).is_some() {
            self.raft.step(message).expect("only a proposal can fail");
        }
        self.raft.mut_store().borrowed = None;
        self.mend_progress(from);
    }

    /// Gives Raft one of the messages that it takes from its own node.
    fn prompt(&mut self, kind: MessageType, about: u64) {
        // Of them all only the report of a skip reads this, and we report only failures.
        let reject = true;
        let message =
            eraftpb::Message { msg_type: kind, from: about, reject, ..Default::default() };
        self.raft.step(message).expect("only a proposal can fail");
    }

    fn hear(&mut self, peer: NodeId, fitness: Fitness, cx: &Context) {
        let (now, earlier) = (cx.now.instant, self.restoring_peers.remove(&peer));
        if fitness == Fitness::Restoring {
            let since = earlier.map_or(now, |it| it.since);
            self.restoring_peers.insert(peer, RestoringPeer { since, last_heard: now });
        }
        self.roll_call.is_wary |= fitness == Fitness::Unfit;
        self.handover.hear(peer, fitness);
    }

    fn roster(&self) -> &Roster {
        self.raft.store().roster.as_ref().expect("a replica starts with a roster")
    }

    fn adopt(&mut self, roster: Roster) {
        if !self.roster().outgoing.is_empty() {
            self.parted_at = self.tip();
        }
        let change = self.roster().change_to(&roster);
        self.raft.apply_conf_change(&change).expect("each roster follows from the last");
        self.raft.mut_store().roster = Some(roster);
        // Raft would go on leading a group that it has left.
        let raft = &mut self.raft;
        if raft.state != StateRole::Follower && !raft.promotable() {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    fn announce(&mut self, cx: &mut Context) {
        // Clients take the control leader's map for the latest, so it must first have caught up.
        let is_early =
            self.group == GroupId::Control && self.is_leader() && self.established_term().is_none();
        let (leader, term) = (self.leader().filter(|_| !is_early), self.raft.term);
        if std::mem::replace(&mut self.announced, (leader, term)) != (leader, term) {
            cx.effects.push(Effect::Leader { group: self.group, leader, term });
            if let Some((partition, leader)) = self.group.partition().zip(leader) {
                self.handover.conclude();
                if leader == cx.id() && self.in_sync.is_busy(self.tip().index) {
                    self.broadcast_election(cx);
                }
                cx.send_to_shards(&LocalMessage::Elected(partition, leader));
            } else if let Some(partition) = self.group.partition() {
                cx.send_to_shards(&LocalMessage::Leaderless(partition));
            }
        }
    }

    /// Tells the nodes without a replica, whose coordinators and clients would otherwise wait for
    /// their timers. Only the old leader knew who was sending, but to a busy partition nearly all do.
    fn broadcast_election(&self, cx: &mut Context) {
        rare!("a new leader told the whole cluster");
        let nodes = cx.state.map.nodes().map(|(node, _)| node);
        let others: Vec<_> = nodes.filter(|&node| !cx.is_holder(node, self.group)).collect();
        for node in others {
            cx.send(node, self.group, PeerMessage::Elected { term: self.raft.term });
        }
    }

    fn send_raft(&self, messages: impl IntoIterator<Item = eraftpb::Message>, cx: &mut Context) {
        for message in messages {
            if message.msg_type == MessageType::MsgSnapshot
                && !self.may_skip(node_id(message.to), cx)
            {
                continue;
            }
            let as_leader = matches!(
                message.msg_type,
                MessageType::MsgAppend | MessageType::MsgHeartbeat | MessageType::MsgSnapshot
            );
            let to = node_id(message.to);
            let term_history = if as_leader { self.term_history() } else { Default::default() };
            let message = RaftMessage::new(message, self.fitness(cx), term_history);
            self.send(to, Message::Raft(message.into()), cx);
        }
    }

    fn send(&self, to: NodeId, message: Message, cx: &mut Context) {
        cx.send(to, self.group, message.into());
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
        let mut voter = Replica::new(GroupId::Control, Log::default(), 0, cx);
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
