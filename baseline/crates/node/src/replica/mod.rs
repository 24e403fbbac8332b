//! One node's replica of one Raft group. It turns proposals into committed entries, and does not
//! know what they mean.
//!
//! - No vote and no acknowledgement leaves before what it promises is synced.
//! - Only a leader proposes, and only into its own log.

mod election;
mod followers;
mod log;
mod message;
mod probation;
mod roster;

use std::collections::{BTreeSet, VecDeque};

use kore_control::GroupId;
use kore_model::NodeId;
use kore_partition::rare;
use raft::eraftpb::{self, MessageType};
use raft::{INVALID_ID, RawNode, ReadState, Ready, StateRole};

pub(crate) use self::election::RAFT_TICK;
use self::election::{ELECTION_TICKS, Election, HEARTBEAT_TICKS};
pub(crate) use self::log::Log;
pub(crate) use self::message::{LogEntry, Message};
use self::probation::{Probation, Tip};
use self::roster::Roster;
use crate::envelope::Body;
use crate::turn::Turn;
use crate::wal::{Chunk, Record};
use crate::{Effect, ReplicaStatus};

pub(crate) struct Replica {
    group: GroupId,
    raft: RawNode<Log>,
    probation: Option<Probation>,
    election: Election,
    unsynced: VecDeque<Unsynced>,
    /// The followers for which old entries are being read.
    reading_for: BTreeSet<u64>,
    /// Entries stay in memory for a tick after they are applied, in case we are soon to lead.
    applied_by_last_tick: u64,
    announced: (Option<NodeId>, u64),
}

/// What waits for a chunk of the write-ahead log.
struct Unsynced {
    chunk: Chunk,
    ready: u64,
    messages: Vec<eraftpb::Message>,
}

/// What has come out of the group. The entries must be applied before anything else is asked.
#[derive(Default)]
pub(crate) struct Harvest {
    pub committed: Vec<LogEntry>,
    pub confirmed: Vec<ReadState>,
}

fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id as u32)
}

impl Replica {
    pub fn new(group: GroupId, mut log: Log, turn: &Turn) -> Self {
        let founders = &turn.node.map.placement(group).expect("the group is placed").founders;
        log.roster.get_or_insert_with(|| Roster::of(founders));
        let config = raft::Config {
            id: turn.id().0.into(),
            applied: log.ballot.commit,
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
            raft: RawNode::new(&config, log, &logger).expect("the settings are valid"),
            probation: Some(Probation::new(turn)),
            election: Election::default(),
            unsynced: VecDeque::new(),
            reading_for: BTreeSet::new(),
            applied_by_last_tick: 0,
            announced: (None, 0),
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.raft.raft.leader_id).filter(|&id| id != INVALID_ID).map(node_id)
    }

    pub fn is_leader(&self) -> bool {
        self.raft.raft.state == StateRole::Leader
    }

    /// Our term, if we lead and have applied an entry of it, and so all of earlier terms.
    pub fn established_term(&self) -> Option<u64> {
        (self.is_leader() && self.raft.raft.apply_to_current_term()).then_some(self.raft.raft.term)
    }

    pub fn applied(&self) -> u64 {
        self.raft.raft.raft_log.applied
    }

    pub fn bytes_in_memory(&self) -> usize {
        self.raft.store().bytes_in_memory()
    }

    /// Not while leadership is being handed over.
    pub fn can_propose(&self) -> bool {
        self.is_leader() && self.raft.raft.lead_transferee.is_none()
    }

    pub fn propose(&mut self, payload: Vec<u8>) {
        assert!(self.can_propose());
        self.raft.propose(Vec::new(), payload).expect("a leader takes proposals");
    }

    /// Asks a majority whether we still lead. `round` must be new within the term.
    pub fn confirm_lead(&mut self, round: u64) {
        assert!(self.established_term().is_some());
        self.raft.read_index(round.to_le_bytes().into());
    }

    pub fn receive(&mut self, from: NodeId, message: Message, turn: &mut Turn) {
        match message {
            Message::Raft(message) => self.step(message.into_raft(from, turn.id()), turn),
            Message::Poll(poll) => self.answer_poll(from, poll, turn),
            Message::Report(report) => self.take_report(from, report, turn),
        }
    }

    /// Due every [`RAFT_TICK`]. When `crowded`, followers that lag are left to the disk.
    pub fn tick(&mut self, crowded: bool, turn: &mut Turn) {
        if turn.is_stalled() && self.is_leader() {
            rare!("a leader stood down for its hung disk");
            let term = self.raft.raft.term;
            self.raft.raft.become_follower(term, INVALID_ID);
        }
        self.poll(turn);
        self.tick_election(turn);
        let applied = self.applied();
        let lingered = std::mem::replace(&mut self.applied_by_last_tick, applied);
        let unwanted = if crowded { applied } else { lingered.min(self.replicated(turn)) };
        while self.raft.mut_store().evict(unwanted).is_some() {}
    }

    pub fn synced(&mut self, chunk: Chunk, turn: &mut Turn) {
        while self.unsynced.front().is_some_and(|waiting| waiting.chunk <= chunk) {
            let Unsynced { ready, messages, .. } = self.unsynced.pop_front().expect("it is there");
            self.raft.on_persist_ready(ready);
            self.send_raft(messages, turn);
        }
    }

    /// Writes and sends what Raft has ready. Call it until it returns `None`.
    pub fn advance(&mut self, turn: &mut Turn) -> Option<Harvest> {
        self.weigh_evidence(turn);
        if !self.raft.has_ready() {
            if self.is_leader() {
                self.read_for_laggards(turn);
            }
            self.announce(turn);
            return None;
        }
        let mut ready = self.raft.ready();
        self.send_raft(ready.take_messages(), turn);
        let (committed, confirmed) = (ready.take_committed_entries(), ready.take_read_states());
        self.persist(ready, turn);
        let mut harvest = Harvest { committed: Vec::new(), confirmed };
        for entry in committed.iter().map(LogEntry::from) {
            if entry.is_roster {
                self.adopt(postcard::from_bytes(&entry.payload).expect("a leader wrote it"));
            } else {
                harvest.committed.push(entry);
            }
        }
        self.raft.advance_apply();
        Some(harvest)
    }

    /// All but what the group's entries mean.
    pub fn status(&self, turn: &Turn) -> ReplicaStatus {
        let roster = self.roster();
        ReplicaStatus {
            group: self.group,
            leader: self.leader(),
            term: self.raft.raft.term,
            last_index: self.tip().index,
            applied_index: self.applied(),
            voters: roster.voters.union(&roster.outgoing).copied().collect(),
            learners: roster.learners.iter().copied().collect(),
            waiting_for: self.waiting_for(turn),
            keys: 0,
            request_ids: 0,
            intents: 0,
            oldest_intent: None,
            records: 0,
        }
    }

    fn step(&mut self, mut message: eraftpb::Message, turn: &Turn) {
        let from = node_id(message.from);
        let floor = self.probation.as_ref().map(|probation| probation.floor);
        if floor == Some(None) || turn.is_stalled() {
            return;
        }
        match message.msg_type {
            MessageType::MsgRequestVote | MessageType::MsgRequestPreVote
                if floor.flatten() > Some(Tip { term: message.log_term, index: message.index }) =>
            {
                return rare!("a replica on probation denied a short log its vote");
            }
            MessageType::MsgTimeoutNow if !self.is_proven() => return,
            // The leader goes by what we once acknowledged, which we may have forgotten. Only an
            // entry of its own term shows how far our log is the same as its.
            MessageType::MsgHeartbeat => {
                let tip = self.tip();
                message.commit =
                    message.commit.min(tip.index * u64::from(tip.term == message.term));
            }
            MessageType::MsgAppendResponse if message.reject => {
                self.doubt_progress(from, message.reject_hint);
            }
            _ => {}
        }
        self.heard(from, turn);
        // It fails only for a sender that is not in the group.
        self.raft.step(message).ok();
        self.mend_progress(from);
    }

    fn persist(&mut self, mut ready: Ready, turn: &mut Turn) {
        let mut chunk = self.unsynced.back().map(|waiting| waiting.chunk);
        for entry in ready.take_entries() {
            let location = turn.node.wal.append(self.group, &Record::Entry((&entry).into()));
            self.raft.mut_store().append(entry, location);
            chunk = Some(location.chunk);
        }
        let ballot = self.raft.raft.hard_state();
        if ready.must_sync() && ballot != self.raft.store().ballot {
            let eraftpb::HardState { term, vote, commit, .. } = ballot;
            let location = turn.node.wal.append(self.group, &Record::Ballot { term, vote, commit });
            self.raft.mut_store().ballot = ballot;
            chunk = Some(location.chunk);
        }
        // The answer to a heartbeat promises nothing about the disk, and reads wait for it.
        let is_prompt = |it: &eraftpb::Message| it.msg_type == MessageType::MsgHeartbeatResponse;
        let mut messages = ready.take_persisted_messages();
        self.send_raft(messages.extract_if(.., |it| chunk.is_none() || is_prompt(it)), turn);
        let number = ready.number();
        self.raft.advance_append_async(ready);
        match chunk {
            Some(chunk) => self.unsynced.push_back(Unsynced { chunk, ready: number, messages }),
            None => self.raft.on_persist_ready(number),
        }
    }

    fn roster(&self) -> &Roster {
        self.raft.store().roster.as_ref().expect("a replica starts with a roster")
    }

    fn adopt(&mut self, roster: Roster) {
        let change = self.roster().change_to(&roster);
        self.raft.apply_conf_change(&change).expect("each roster follows from the last");
        self.raft.mut_store().roster = Some(roster);
    }

    fn announce(&mut self, turn: &mut Turn) {
        let (leader, term) = (self.leader(), self.raft.raft.term);
        if std::mem::replace(&mut self.announced, (leader, term)) != (leader, term) {
            turn.effects.push(Effect::Leader { group: self.group, leader, term });
        }
    }

    fn send_raft(&self, messages: impl IntoIterator<Item = eraftpb::Message>, turn: &mut Turn) {
        for message in messages {
            self.send(node_id(message.to), Message::Raft(message.into()), turn);
        }
    }

    fn send(&self, to: NodeId, message: Message, turn: &mut Turn) {
        turn.send(to, self.group, Body::Replica(message));
    }
}
