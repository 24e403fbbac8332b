//! What replicas say to each other, in our own encoding: Raft's own parser must not meet bytes
//! from the network (RUSTSEC-2024-0437).

use bytes::Bytes;
use kore_model::NodeId;
use raft::eraftpb::{self, Entry, EntryType, MessageType};
use serde::{Deserialize, Serialize};

use super::anchor::Summary;
use super::flow::{Accepted, Next};
use super::handover::Fitness;
use super::inquiry::Report;
use super::lineage::Lineage;
use super::probation::Poll;
use super::roll_call::Call;
use crate::Urgency;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Next(Next),
    Accepted(Accepted),
    Raft(Box<RaftMessage>),
    Poll(Poll),
    Report(Report),
    RollCall(Call),
    Present(Call),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: u64,
    pub index: u64,
    /// If so the payload is a [`super::Roster`], and otherwise the group's own business.
    pub is_roster: bool,
    pub payload: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: Kind,
    pub(super) term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    entries: Vec<LogEntry>,
    summary: Option<Box<Summary>>,
    /// Of the sender.
    pub(super) fitness: Fitness,
    /// Of the sender's log, if it leads and its log has a [gap](super::Gap).
    pub(super) term_history: Lineage,
}

/// The kinds that cross the network. Proposals are not among them: a Decide that was forwarded
/// could be appended in a term that is not its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
    Skip,
}

const KINDS: [(Kind, MessageType); 10] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
    (Kind::Skip, MessageType::MsgSnapshot),
];

pub(super) fn is_answer(kind: MessageType) -> bool {
    matches!(
        kind,
        MessageType::MsgAppendResponse
            | MessageType::MsgHeartbeatResponse
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVoteResponse
    )
}

impl Message {
    /// If it is an append, how far its leader had committed.
    pub fn append_commit(&self) -> Option<u64> {
        match self {
            Self::Raft(message) => (message.kind == Kind::Append).then_some(message.commit),
            Self::Next(next) => Some(next.commit),
            _ => None,
        }
    }

    pub fn urgency(&self) -> Urgency {
        let Self::Raft(message) = self else { return Urgency::Now };
        match message.kind {
            Kind::Heartbeat | Kind::HeartbeatResponse => Urgency::Later,
            // It only tells of the commit index, or probes a follower that is behind.
            Kind::Append if message.entries.is_empty() => Urgency::Soon,
            _ => Urgency::Now,
        }
    }

    /// Where it would have us skip to, if it would.
    pub fn skip(&self) -> Option<&Summary> {
        if let Self::Raft(message) = self { message.summary.as_deref() } else { None }
    }
}

impl LogEntry {
    /// What the entry has for the group's state.
    pub fn business(&self) -> Option<&[u8]> {
        (!self.is_roster && !self.payload.is_empty()).then_some(&self.payload)
    }
}

impl From<Entry> for LogEntry {
    fn from(entry: Entry) -> Self {
        let is_roster = entry.entry_type == EntryType::EntryConfChangeV2;
        let payload = if is_roster { entry.context } else { entry.data };
        Self { term: entry.term, index: entry.index, is_roster, payload }
    }
}

impl From<LogEntry> for Entry {
    fn from(LogEntry { term, index, is_roster, payload }: LogEntry) -> Self {
        let entry = Self { term, index, ..Self::default() };
        if is_roster {
            Self { entry_type: EntryType::EntryConfChangeV2, context: payload, ..entry }
        } else {
            Self { data: payload, ..entry }
        }
    }
}

impl RaftMessage {
    pub(super) fn new(message: eraftpb::Message, fitness: Fitness, term_history: Lineage) -> Self {
        let kind = KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type);
        Self {
            kind: kind.expect("only a leader proposes").0,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            entries: message.entries.into_iter().map(LogEntry::from).collect(),
            summary: message.snapshot.as_ref().map(|snapshot| Box::new(snapshot.into())),
            fitness,
            term_history,
            context: message.context,
        }
    }

    pub fn into_raft(self, from: NodeId, to: NodeId) -> eraftpb::Message {
        eraftpb::Message {
            msg_type: KINDS[self.kind as usize].1,
            from: from.0.into(),
            to: to.0.into(),
            term: self.term,
            log_term: self.log_term,
            index: self.index,
            commit: self.commit,
            commit_term: self.commit_term,
            reject: self.reject,
            reject_hint: self.reject_hint,
            context: self.context,
            entries: self.entries.into_iter().map(Entry::from).collect(),
            snapshot: self.summary.map(|summary| (*summary).into()).into(),
            ..Default::default()
        }
    }
}
