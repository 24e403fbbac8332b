//! What a group's coordinator says.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use super::{StreamPartitionRef, ClientInfo};
use crate::{Generation, Invalid, Name, NotAttempted, CommittedOffset, StreamPartition};

pub type GroupResult = Result<GroupResponse, GroupError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupResponse {
    Done,
    /// To a heartbeat.
    Assigned(Assignment),
    Joined(JoinGroupResult),
    Synced(SyncGroupResult),
    /// A lane that has none is left out.
    Offsets(Vec<(StreamPartitionRef, CommittedOffset)>),
    Described(GroupDescription),
    Listed(Vec<GroupSummary>),
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum GroupError {
    /// [`NotAttempted::NotLeader`] comes from a node that does not coordinate the group.
    #[error(transparent)]
    NotAttempted(#[from] NotAttempted),
    #[error("the group's coordinator could not find out in time whether the change was saved")]
    UnknownOutcome,
    #[error("a group's name has 1 to 249 bytes")]
    InvalidName,
    #[error("there is no such group")]
    UnknownGroup,
    #[error("the group has no such member")]
    UnknownMember,
    #[error("join again, as `{0}`")]
    MemberIdRequired(Name),
    #[error("the group has moved on to another generation")]
    StaleGeneration,
    #[error("the group is rebalancing")]
    Rebalancing,
    #[error("another process has joined as this instance")]
    InstanceReplaced,
    #[error("the group's members are of another kind, or follow other partitions of the stream")]
    Incompatible,
    #[error("a session's timeout is between half a second and half an hour")]
    InvalidTimeout,
    #[error("the group has members")]
    NotEmpty,
}

/// What a native member is to hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// In which it last changed.
    pub generation: Generation,
    /// With the generation in which each was given.
    pub partitions: BTreeMap<StreamPartition, Generation>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinGroupResult {
    pub member: Name,
    pub generation: Generation,
    pub protocol_type: Name,
    pub protocol: Name,
    pub leader: Name,
    /// For a static leader that has come back to a group that needs no rebalance.
    pub skip_assignment: bool,
    /// For the leader.
    pub members: Vec<JoinedMember>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinedMember {
    pub member: Name,
    pub instance: Option<Name>,
    pub metadata: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncGroupResult {
    pub protocol_type: Name,
    pub protocol: Name,
    pub assignment: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupSummary {
    pub group: Name,
    pub state: GroupState,
    /// That of its latest members, which for native ones is [`Self::NATIVE`].
    pub protocol_type: Name,
    pub members: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupState {
    #[default]
    Empty,
    /// Kafka members are being waited for.
    Joining,
    /// Partitions are on their way to new holders.
    Assigning,
    Stable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupDescription {
    pub summary: GroupSummary,
    pub generation: Generation,
    /// How partitions are assigned.
    pub protocol: Name,
    pub members: Vec<MemberDescription>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberDescription {
    pub member: Name,
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub partitions: Vec<StreamPartitionRef>,
    /// A Kafka member's, as is the next.
    pub metadata: Bytes,
    pub assignment: Bytes,
}

impl GroupSummary {
    pub const NATIVE: Name = Name::new_static("kore");
}

impl GroupError {
    /// Whether the very same request could succeed in a moment, or at another node.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::NotAttempted(reason) => reason.is_retryable(),
            other => *other == Self::UnknownOutcome,
        }
    }
}

impl From<Invalid> for GroupError {
    fn from(invalid: Invalid) -> Self {
        Self::NotAttempted(invalid.into())
    }
}
