//! What replicas say to each other, in our own encoding: Raft's own parser must not meet bytes
//! from the network (RUSTSEC-2024-0437).

use bytes::Bytes;
use kore_model::NodeId;
use raft::eraftpb::{self, Entry, EntryType, MessageType};
use serde::{Deserialize, Serialize};

use super::probation::{Poll, Report};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Raft(RaftMessage),
    Poll(Poll),
    Report(Report),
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
    term: u64,
    log_term: u64,
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    entries: Vec<LogEntry>,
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
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (Kind::PreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::Vote, MessageType::MsgRequestVote),
    (Kind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

impl From<&Entry> for LogEntry {
    fn from(entry: &Entry) -> Self {
        let is_roster = entry.entry_type == EntryType::EntryConfChangeV2;
        let payload = if is_roster { &entry.context } else { &entry.data };
        Self { term: entry.term, index: entry.index, is_roster, payload: payload.clone() }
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

impl From<eraftpb::Message> for RaftMessage {
    fn from(message: eraftpb::Message) -> Self {
        let kind = KINDS.iter().find(|(_, theirs)| *theirs == message.msg_type);
        Self {
            kind: kind.expect("only a leader proposes or reads, and no log is trimmed").0,
            term: message.term,
            log_term: message.log_term,
            index: message.index,
            commit: message.commit,
            commit_term: message.commit_term,
            reject: message.reject,
            reject_hint: message.reject_hint,
            entries: message.entries.iter().map(LogEntry::from).collect(),
            context: message.context,
        }
    }
}

impl RaftMessage {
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
            ..Default::default()
        }
    }
}
