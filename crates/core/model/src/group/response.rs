//! The responses of a consumer group's coordinator.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use super::{
    ClientInfo, EventRetry, HeartbeatResult, IncrementalDetails, StreamPartitionRef, StreamPattern,
};
use crate::{Catalog, CommittedOffset, Generation, Invalid, Name, NotAttempted, StreamPartition};

/// The result of a [`super::GroupRequest`].
pub type GroupResult = Result<GroupResponse, GroupError>;

/// The response to a [`super::GroupRequest`] that succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupResponse {
    Done,
    /// The response to a native member's heartbeat.
    Assigned(Assignment),
    /// A static member has not joined, because this one has its instance. To take that over, it must
    /// ask again, which the sender of a late join never does.
    InstanceHeld(Name),
    /// The response to an incremental member's heartbeat, unless it leaves.
    Reconciled(HeartbeatResult),
    Joined(JoinGroupResult),
    Synced(SyncGroupResult),
    /// A partition that has no committed offset is left out.
    Offsets(Vec<(StreamPartitionRef, CommittedOffset)>),
    Described(GroupDescription),
    Listed(Vec<GroupSummary>),
    /// A Kafka member's offsets are committed, but for those of these partitions, which are another's.
    /// The error is the one that its protocol has for them.
    CommittedExcept(Vec<StreamPartitionRef>, GroupError),
}

/// Why a [`super::GroupRequest`] failed.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum GroupError {
    /// [`NotAttempted::NotLeader`] means that the node is not the group's coordinator.
    #[error(transparent)]
    NotAttempted(#[from] NotAttempted),
    #[error("the group's coordinator could not find out in time whether the change was written")]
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
    #[error("the stream has been dropped and created again since the client's map")]
    StreamReplaced,
    #[error("the group's members are of another kind, or read other partitions of the stream")]
    Incompatible,
    #[error("a session's timeout is between half a second and half an hour")]
    InvalidTimeout,
    #[error("the group has members")]
    NotEmpty,
    #[error("the member's epoch is not current, so it must give up its partitions and join again")]
    MemberFenced,
    #[error("the member does not have these partitions in this epoch")]
    StaleMemberEpoch,
    #[error("a member that has not left has this instance ID")]
    InstanceInUse,
    #[error("the pattern is not valid: {0}")]
    InvalidPattern(String),
    /// It is for the coordinator's own node, and reaches no client.
    #[error("send the heartbeat again, with the matches of these patterns")]
    Unmatched(Vec<StreamPattern>),
}

/// The partitions that a native member owns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The generation in which this assignment last changed.
    pub generation: Generation,
    /// Each partition, with the generation in which it was assigned to this member.
    pub partitions: BTreeMap<StreamPartition, Generation>,
}

/// The response to Kafka's JoinGroup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinGroupResult {
    pub member: Name,
    pub generation: Generation,
    pub protocol_type: Name,
    pub protocol: Name,
    pub leader: Name,
    /// Tells the leader not to assign partitions. It is set when a static leader returns to a group
    /// that needs no rebalance (KIP-814).
    pub skip_assignment: bool,
    /// Only the leader gets these.
    pub members: Vec<JoinedMember>,
}

/// One member and its subscription metadata, as the group's leader is told of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinedMember {
    pub member: Name,
    pub instance: Option<Name>,
    pub metadata: Bytes,
}

/// The response to Kafka's SyncGroup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncGroupResult {
    pub protocol_type: Name,
    pub protocol: Name,
    pub assignment: Bytes,
}

/// A group's entry in a list of groups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupSummary {
    pub group: Name,
    pub state: GroupState,
    /// The protocol type of its latest members, which is [`Self::NATIVE`] for native ones.
    pub protocol_type: Name,
    pub members: u32,
}

/// Where a group is in a rebalance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupState {
    #[default]
    Empty,
    /// The coordinator is waiting for Kafka members to join (Kafka's `PreparingRebalance`).
    Joining,
    /// Partitions are moving to new owners (Kafka's `CompletingRebalance`).
    Assigning,
    Stable,
}

/// A group and its members, for an operator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupDescription {
    pub summary: GroupSummary,
    pub generation: Generation,
    /// The name of the assignment strategy.
    pub protocol: Name,
    pub members: Vec<MemberDescription>,
    /// The streams that it has read, and for each how many partitions it knows of.
    pub streams: BTreeMap<Name, u32>,
}

impl GroupDescription {
    /// The partitions that wait for an event which their owner is retrying.
    pub fn retries(&self) -> impl Iterator<Item = (&StreamPartitionRef, &EventRetry)> {
        self.members.iter().flat_map(|member| {
            member.partitions.iter().filter_map(|it| Some((it, member.retries.get(&it.partition)?)))
        })
    }

    /// Every partition of each stream that the group has read, and that no member reads now.
    pub fn unread_partitions(&self, catalog: &Catalog) -> Vec<StreamPartitionRef> {
        let owned = self.members.iter().flat_map(|it| &it.partitions);
        let read = BTreeSet::from_iter(owned.map(|it| &it.stream));
        let unread = self.streams.iter().filter(|(stream, _)| !read.contains(stream));
        let partitions = unread.flat_map(|(stream, &known)| {
            // The stream may have gained partitions since the group last had a member.
            let count = catalog.stream(stream).map_or(known, |it| it.partitions.max(known));
            (0..count).map(|it| StreamPartitionRef {
                stream: stream.clone(),
                partition: StreamPartition(it),
            })
        });
        partitions.collect()
    }
}

/// One member and the partitions that it owns.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberDescription {
    pub member: Name,
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub partitions: Vec<StreamPartitionRef>,
    /// The events that a native member is retrying, by their partition in its one stream.
    pub retries: BTreeMap<StreamPartition, EventRetry>,
    /// A Kafka member's encoded subscription.
    pub metadata: Bytes,
    /// A Kafka member's encoded assignment.
    pub assignment: Bytes,
    pub incremental: Option<IncrementalDetails>,
}

impl GroupSummary {
    /// The protocol type of native members.
    pub const NATIVE: Name = Name::new_static("kore");
    /// The protocol type of Kafka's members with `group.protocol=consumer`.
    pub const INCREMENTAL: Name = Name::new_static("kip-848");
}

impl GroupError {
    /// Whether the same request could succeed later, or at another node.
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
