//! What can be asked of a group's coordinator.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Generation, Name, CommittedOffset, StreamPartition};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    /// All that a native member ever says, but for leaving.
    Heartbeat(GroupHeartbeat),
    /// From a Kafka member, as are the next two. Held until the others have joined too.
    Join(JoinGroup),
    /// Held until the leader has said who gets what.
    Sync(SyncGroup),
    ClassicHeartbeat(MemberIdentity),
    /// A static member may be named by its instance alone.
    Leave {
        member: Name,
        instance: Option<Name>,
    },
    /// By a Kafka member, or by anyone while the group has no members.
    CommitOffsets {
        identity: Option<MemberIdentity>,
        offsets: Vec<(StreamPartitionRef, CommittedOffset)>,
    },
    /// Removes positions that no member is using.
    DeleteOffsets(Vec<StreamPartitionRef>),
    /// Those of these lanes, or all. Linearizable.
    FetchOffsets(Option<Vec<StreamPartitionRef>>),
    Describe,
    /// With its positions, unless it has members.
    Delete,
}

/// One partition of one stream.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamPartitionRef {
    pub stream: Name,
    pub partition: StreamPartition,
}

/// Who a member is, for an operator to read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub id: Name,
    pub host: Name,
}

/// Joins a group, or stays in it. The answer is held for a while unless there is news.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupHeartbeat {
    /// Drawn at random by the member, and never used again once it has been told that it is unknown.
    pub member: Name,
    pub client: ClientInfo,
    pub subscription: GroupSubscription,
    /// For how long the member may be silent.
    pub session_timeout: Duration,
    /// For how long it may keep a partition that it has been told to release.
    pub release_timeout: Duration,
    /// Of the last assignment that it has heard of. Zero asks to join.
    pub known_generation: Generation,
    /// Of an assignment outside which it now holds nothing.
    pub acked_generation: Generation,
}

impl GroupHeartbeat {
    /// For how long an answer with no news is held. That sets the pace of a member's heartbeats.
    pub fn max_wait(session_timeout: Duration) -> Duration {
        (session_timeout / 4).min(Duration::from_secs(1))
    }
}

/// The members of a group that follow one stream must all follow the same partitions of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupSubscription {
    pub stream: Name,
    /// Empty for all.
    pub partitions: Vec<StreamPartition>,
}

/// By which a Kafka member is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberIdentity {
    pub member: Name,
    /// A static member's own name for itself, which outlasts its restarts.
    pub instance: Option<Name>,
    pub generation: Generation,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinGroup {
    /// Empty for a newcomer.
    pub member: Name,
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub session_timeout: Duration,
    /// For how long the others wait for it in a rebalance.
    pub rebalance_timeout: Duration,
    pub protocol_type: Name,
    /// The most wanted first.
    pub protocols: Vec<GroupProtocol>,
    /// Whether a newcomer is to be given its ID first, so that its retries make no more members.
    pub needs_id: bool,
    pub can_skip_assignment: bool,
}

/// A way of assigning, with what the leader needs to know of this member to use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupProtocol {
    pub name: Name,
    pub metadata: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncGroup {
    pub identity: MemberIdentity,
    pub protocol_type: Option<Name>,
    pub protocol: Option<Name>,
    /// From the leader.
    pub assignments: Vec<MemberAssignment>,
}

/// What a leader gives to one member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberAssignment {
    pub member: Name,
    pub assignment: Bytes,
    /// What those bytes say, if they are a consumer's.
    pub partitions: Vec<StreamPartitionRef>,
}
