//! The messages between the replicas of a group. They have Kore's own encoding, because the
//! library's Protobuf parser must not see bytes from the network (RUSTSEC-2024-0437).

use std::time::Duration;

use bytes::Bytes;
use kore_model::{EventLogId, LogIndex, NodeId, Offset, Term};
use kore_partition::EpochStart;
use kore_time::FollowerTime;
use raft::eraftpb::{self, Entry, MessageType};
use serde::{Deserialize, Serialize};

use super::recovery::{RecoveryRequest, RecoveryResponse, SalvageRequest, SalvageResponse};
use crate::Epoch;
use crate::record::{LogEntry, LogId, SnapshotMeta, TermHistory};

/// Marks a snapshot that its receiver can do without, because the leader may still have the entries.
pub(crate) const OFFER: &[u8] = b"offer";

/// A message from one replica of a group to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    FastAppend(FastAppend),
    FastAppendAck(FastAppendAck),
    Raft(Box<RaftMessage>),
    RecoveryRequest(RecoveryRequest),
    RecoveryResponse(RecoveryResponse),
    ReadIndex(ReadIndexId),
    /// It has the time that cluster time has certainly reached, if the sender knows one. It also has
    /// the sender's last entry, and the least age of the commands up to there.
    ReadIndexAck(ReadIndexId, Option<FollowerTime>, (LogId, Duration)),
    SalvageRequest(SalvageRequest),
    SalvageResponse(Box<SalvageResponse>),
    /// A leader's committed history, and where its epochs began, for a holder that is no longer in the
    /// group.
    History(Box<(TermHistory, Vec<EpochStart>)>),
    /// Answers a `RecoveryRequest`: the sender has nothing of the group, by its map of this version.
    NoReplica(u64),
    Summary(Box<StateSummary>),
}

kore_partition::codec_enums! {
    enum Eligibility { 7 => Eligible {} }
    enum Message {
        0 => FastAppend { 0: append },
        1 => FastAppendAck { 0: ack },
        5 => ReadIndex { 0: request },
        6 => ReadIndexAck { 0: request, 1: time, 2: log_age },
    }
}

kore_partition::codec_structs! {
    struct FastAppend { log_id, commit, payload }
    struct FastAppendAck { log_id, eligibility }
    struct LogId { term, index }
    struct ReadIndexId { term, round }
}

/// An append of one entry. That entry and the one before it both have the leader's term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FastAppend {
    pub log_id: LogId,
    pub commit: u64,
    pub payload: Bytes,
}

/// Says that the follower has synced its log up to this entry, which has its leader's term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FastAppendAck {
    pub log_id: LogId,
    pub eligibility: Eligibility,
}

/// Identifies one round of ReadIndex. The acknowledgement echoes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReadIndexId {
    pub term: Term,
    pub round: u64,
}

/// How well a replica could lead, worst first. A replica sends it with its Raft messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Eligibility {
    /// It has installed a snapshot, and has yet to save the checkpoint for it.
    Restoring,
    /// It is on probation, its disk is hung, or its node is stopping.
    Ineligible,
    /// Its node is at its disk limit.
    AtLimit,
    /// Nobody seems able to connect to its node, or that lacks the site lease or the time. It may still
    /// lead if no other replica can, since the fault may be with all of its neighbours.
    Unreachable,
    /// Its disk is full or near its limit, so it may soon serve only reads.
    NearDiskLimit,
    /// Its node is much slower than its peers.
    Slow,
    /// Its node is catching up or overloaded, or its shard is loading other groups. It is given no
    /// more groups to lead.
    Loading,
    Eligible,
}

/// How a replica stands with its node's limits. It is sent apart from the eligibility, because a
/// replica that has restarted is on probation for as long as it is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Room {
    BelowLimits,
    /// The node is at a limit, but the replica catches up all the same.
    PastLimit,
    /// It takes no old entries.
    Held,
}

/// What a leader's state has freed, for a follower that may have no room for the entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StateSummary {
    pub term: u64,
    pub applied: LogId,
    pub bytes: usize,
    pub start_offsets: Vec<(EventLogId, Offset)>,
}

/// One of the library's messages, with what Kore adds to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    kind: MessageKind,
    pub term: u64,
    log_term: u64,
    /// In a heartbeat, an index that every replica's log has reached.
    index: u64,
    commit: u64,
    commit_term: u64,
    reject: bool,
    reject_hint: u64,
    context: Bytes,
    entries: Vec<LogEntry>,
    snapshot: Option<Box<SnapshotMeta>>,
    /// The size of the sender's state, if the message is a snapshot.
    pub snapshot_bytes: u64,
    /// Whether the leader has no quorum without the receiver, if the message is a heartbeat.
    pub is_needed: bool,
    pub room: Room,
    /// The group's count of moves, by the sender's map.
    pub moves: u32,
    /// How well the sender could lead.
    pub eligibility: Eligibility,
    /// The sender's term history, if it leads and its log has an [epoch gap](crate::record::EpochGap).
    pub term_history: TermHistory,
    /// The holders and [their epochs](crate::Envelope::holder_epochs), if the message is a vote, or has
    /// a snapshot or a change of membership.
    pub holders: Box<[(NodeId, Option<Epoch>)]>,
}

/// The kinds of message that cross the network. Proposals are never forwarded, because a forwarded
/// Decide could be appended in a term that is not its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum MessageKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
    InstallSnapshot,
}

const KINDS: [(MessageKind, MessageType); 10] = [
    (MessageKind::Append, MessageType::MsgAppend),
    (MessageKind::AppendResponse, MessageType::MsgAppendResponse),
    (MessageKind::Heartbeat, MessageType::MsgHeartbeat),
    (MessageKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (MessageKind::PreVote, MessageType::MsgRequestPreVote),
    (MessageKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (MessageKind::Vote, MessageType::MsgRequestVote),
    (MessageKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (MessageKind::TimeoutNow, MessageType::MsgTimeoutNow),
    (MessageKind::InstallSnapshot, MessageType::MsgSnapshot),
];

pub(crate) fn is_response(kind: MessageType) -> bool {
    matches!(
        kind,
        MessageType::MsgAppendResponse
            | MessageType::MsgHeartbeatResponse
            | MessageType::MsgRequestPreVoteResponse
            | MessageType::MsgRequestVoteResponse
    )
}

impl Message {
    /// The leader's commit index, if this is an append.
    pub fn append_commit(&self) -> Option<LogIndex> {
        let commit = match self {
            Self::Raft(message) => (message.kind == MessageKind::Append).then_some(message.commit),
            Self::FastAppend(append) => Some(append.commit),
            _ => None,
        };
        commit.map(LogIndex)
    }

    pub fn is_like(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Raft(ours), Self::Raft(theirs)) => ours.kind == theirs.kind,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }

    /// The bytes of the entries in an append.
    pub fn entry_bytes(&self) -> usize {
        match self {
            Self::Raft(message) => message.entries.iter().map(|entry| entry.payload.len()).sum(),
            Self::FastAppend(append) => append.payload.len(),
            _ => 0,
        }
    }

    pub fn is_empty_append(&self) -> bool {
        matches!(self, Self::Raft(it) if it.kind == MessageKind::Append && it.entries.is_empty())
    }

    pub fn is_heartbeat(&self) -> bool {
        use MessageKind::{Heartbeat, HeartbeatResponse};
        matches!(self, Self::Raft(message) if matches!(message.kind, Heartbeat | HeartbeatResponse))
    }

    /// The snapshot's metadata, if this message asks us to install one.
    pub fn snapshot(&self) -> Option<&SnapshotMeta> {
        if let Self::Raft(message) = self { message.snapshot.as_deref() } else { None }
    }

    /// Whether this is a snapshot that we need install only if it frees room.
    pub fn is_offer(&self) -> bool {
        matches!(self, Self::Raft(message) if message.context == OFFER)
    }

    /// The size of the state, if this message asks us to install a snapshot.
    pub fn snapshot_bytes(&self) -> Option<usize> {
        let Self::Raft(message) = self else { return None };
        message.snapshot.as_ref().map(|_| message.snapshot_bytes as usize)
    }
}

impl RaftMessage {
    /// The entries that the message shows its sender's log to have, if it is an append.
    pub fn appended_log_ids(&self) -> impl Iterator<Item = LogId> {
        let entries = self.entries.iter().map(|it| LogId::new(it.term(), it.index()));
        let all = [LogId { term: self.log_term, index: self.index }].into_iter().chain(entries);
        all.filter(|_| matches!(self.kind, MessageKind::Append))
    }

    pub fn new(
        message: eraftpb::Message,
        eligibility: Eligibility,
        term_history: TermHistory,
    ) -> Self {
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
            snapshot: message.snapshot.as_ref().map(|snapshot| Box::new(snapshot.into())),
            snapshot_bytes: 0,
            is_needed: false,
            room: Room::BelowLimits,
            moves: 0,
            eligibility,
            term_history,
            holders: Box::default(),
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
            snapshot: self.snapshot.map(|meta| (*meta).into()).into(),
            ..Default::default()
        }
    }
}
