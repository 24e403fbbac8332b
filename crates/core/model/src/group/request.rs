//! The requests that a consumer group's coordinator serves.
//!
//! A *native* member uses Kore's own protocol. A *classic* member uses Kafka's classic group
//! protocol, and an *incremental* one uses that of KIP-848.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CommittedOffset, Generation, Name, Offset, StreamId, StreamPartition, Timestamp};

/// A request for a group's coordinator.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupRequest {
    /// A native member's heartbeat.
    Heartbeat(GroupHeartbeat),
    /// Kafka's ConsumerGroupHeartbeat.
    IncrementalHeartbeat(Box<super::IncrementalHeartbeat>),
    /// Kafka's JoinGroup. The response waits until the other members have joined too.
    Join(JoinGroup),
    /// Kafka's SyncGroup. The response waits until the group's leader has sent the assignments.
    Sync(SyncGroup),
    /// Kafka's Heartbeat.
    ClassicHeartbeat(MemberIdentity),
    /// Removes a member. A static member may be identified by its instance ID alone.
    Leave {
        member: Name,
        instance: Option<Name>,
    },
    /// Commits offsets for a Kafka member, or for anyone while the group has no members.
    CommitOffsets {
        identity: Option<MemberIdentity>,
        offsets: Vec<(StreamPartitionRef, CommittedOffset)>,
        /// Whether a native client sent it. A group that it creates is then native, and never expires.
        is_native: bool,
    },
    /// Deletes committed offsets that no member is using.
    DeleteOffsets(Vec<StreamPartitionRef>),
    /// Reads the committed offsets of these partitions, or of all if `None`. The read is
    /// linearizable.
    FetchOffsets(Option<Vec<StreamPartitionRef>>),
    Describe,
    /// Deletes the group and its committed offsets, unless it has members.
    Delete,
    /// Checks that a Kafka member may commit offsets, which a transaction will do later. The group
    /// then knows of these partitions, and counts as used.
    PrepareOffsets {
        identity: Option<MemberIdentity>,
        partitions: Vec<StreamPartitionRef>,
        /// The group's [`super::GroupSettings::accepts_unnamed_offsets`].
        accepts_unnamed: bool,
    },
}

/// One partition of one stream, like Kafka's `TopicPartition`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamPartitionRef {
    pub stream: Name,
    pub partition: StreamPartition,
}

/// A member's client ID and host, which are shown to operators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub id: Name,
    pub host: Name,
}

/// Joins a native member to a group, or keeps it there. This is a long poll: the response waits for
/// up to [`Self::max_wait`] unless the member's assignment has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupHeartbeat {
    /// A random ID that the member chooses. After [`super::GroupError::UnknownMember`] it never
    /// uses that ID again.
    pub member: Name,
    pub client: ClientInfo,
    pub subscription: GroupSubscription,
    /// The member is removed if it sends no heartbeat for this long.
    pub session_timeout: Duration,
    /// The member is removed if it takes longer than this to release a revoked partition.
    pub release_timeout: Duration,
    /// The generation of the latest assignment that the member has received. Zero asks to join.
    pub known_generation: Generation,
    /// The generation of the latest assignment that the member has applied. It has released every
    /// partition that is not in that assignment.
    pub acked_generation: Generation,
    /// The name of a static member, which stays the same when its process restarts. A member that
    /// joins with it replaces the member that had it, and takes over its partitions.
    pub instance: Option<Name>,
    /// For a static member that joins: the only member whose instance it may take, or an empty name.
    /// If any other has it, the response is [`super::GroupResponse::InstanceHeld`]. `None` stands
    /// for any member.
    pub replaces: Option<Name>,
    /// The member was removed, and joins again. It may take no other member's instance.
    pub is_rejoin: bool,
    /// For how long its application has been outside a poll.
    pub idle: Duration,
    pub retries: BTreeMap<StreamPartition, EventRetry>,
    /// Where the group starts in each partition that has no committed offset, if the member joins
    /// while no other reads the stream.
    pub start: Start,
    /// The offsets that `start` stands for. The coordinator's node looks them up.
    pub start_offsets: BTreeMap<StreamPartition, Offset>,
}

/// Where to start reading a stream partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Offset(Offset),
    /// The first event at or after this time, or the end if there is none.
    Time(Timestamp),
    End,
}

impl Start {
    /// The oldest event that is still kept.
    pub const OLDEST: Self = Self::Time(Timestamp(0));
}

impl GroupHeartbeat {
    /// Returns how long the coordinator delays a response that changes nothing. That sets the rate
    /// of a member's heartbeats.
    pub fn max_wait(session_timeout: Duration) -> Duration {
        (session_timeout / 4).min(Duration::from_secs(1))
    }
}

/// An event that a native member has failed at, and will try again. It is only shown to operators.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EventRetry {
    pub offset: Offset,
    /// How many attempts have failed.
    pub attempts: u32,
    /// Why the last one failed.
    pub error: Name,
}

impl EventRetry {
    /// How much of the error the coordinator keeps.
    pub const ERROR_BYTES: usize = 256;
}

/// The partitions that a native member wants its group to read. All members that subscribe to one
/// stream must give the same partitions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupSubscription {
    pub stream: Name,
    /// The stream that a joining member takes the name for, if it wants that checked.
    pub stream_id: Option<StreamId>,
    /// If empty, all of the stream's partitions.
    pub partitions: Vec<StreamPartition>,
}

/// Identifies a Kafka member, and the generation that it believes is current.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberIdentity {
    pub member: Name,
    /// A static member's `group.instance.id`, which stays the same across its restarts.
    pub instance: Option<Name>,
    pub generation: Generation,
}

impl MemberIdentity {
    /// A consumer that assigns itself partitions has a negative generation, and with KIP-848 a member ID too.
    pub fn claims_membership(&self) -> bool {
        self.generation.0 as i32 >= 0
    }
}

/// Kafka's JoinGroup request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinGroup {
    /// Empty for a new member.
    pub member: Name,
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub session_timeout: Duration,
    /// How long a rebalance waits for this member to join.
    pub rebalance_timeout: Duration,
    pub protocol_type: Name,
    /// The member's assignment strategies, most preferred first.
    pub protocols: Vec<GroupProtocol>,
    /// Whether a new member must first be given an ID and join again, so that its retries create no
    /// further members (KIP-394).
    pub needs_id: bool,
    /// Whether the client understands [`super::JoinGroupResult::skip_assignment`].
    pub can_skip_assignment: bool,
}

/// An assignment strategy, with the metadata that the group's leader needs about this member to use
/// it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupProtocol {
    pub name: Name,
    pub metadata: Bytes,
}

/// Kafka's SyncGroup request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncGroup {
    pub identity: MemberIdentity,
    pub protocol_type: Option<Name>,
    pub protocol: Option<Name>,
    /// Only the group's leader sends these.
    pub assignments: Vec<MemberAssignment>,
}

/// What a Kafka group's leader assigns to one member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberAssignment {
    pub member: Name,
    pub assignment: Bytes,
    /// The partitions that `assignment` encodes, if the group uses the consumer protocol.
    pub partitions: Vec<StreamPartitionRef>,
}
