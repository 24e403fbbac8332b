//! The heartbeat of Kafka's consumer group protocol (KIP-848), in which the coordinator assigns
//! partitions. Kore calls its members *incremental*, because "consumer" already names too much.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClientInfo, GroupError, StreamPartitionRef};
use crate::{Generation, Name, StreamId, StreamPartition};

/// Partitions, by their streams' IDs.
pub type PartitionSet = BTreeSet<(StreamId, StreamPartition)>;

/// Kafka's ConsumerGroupHeartbeat. A field that is `None` has not changed since the last one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IncrementalHeartbeat {
    pub member: Name,
    pub epoch: MemberEpoch,
    /// A static member's `group.instance.id`.
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub rack: Option<Name>,
    /// It is used only when the member joins.
    pub timing: SessionTiming,
    /// The member is removed if it takes longer than this to release a revoked partition.
    pub rebalance_timeout: Option<Duration>,
    pub streams: Option<BTreeSet<Name>>,
    /// An empty pattern ends a subscription by pattern.
    pub pattern: Option<StreamPattern>,
    pub assignor: Option<Assignor>,
    /// The partitions that the member is using.
    pub owned: Option<PartitionSet>,
    /// The node adds these when the coordinator asks for them, with [`GroupError::Unmatched`].
    pub matches: PatternMatches,
}

/// What a heartbeat's member epoch says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MemberEpoch {
    #[default]
    Join,
    /// The latest epoch that the member has been told.
    At(Generation),
    Leave,
    /// A static member is stopping, and its instance keeps its place for one session.
    LeaveForNow,
}

/// A group's settings for its members' heartbeats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionTiming {
    pub session_timeout: Duration,
    pub heartbeat_interval: Duration,
}

/// A subscription to every stream whose whole name matches, and which the user may read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamPattern {
    /// It is in RE2's syntax.
    pub regex: Name,
    /// `None` if the subscriber may read everything.
    pub user: Option<Name>,
}

/// The names that some patterns match in one version of the cluster map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PatternMatches {
    pub map_version: u64,
    pub streams: BTreeMap<StreamPattern, Result<Vec<Name>, GroupError>>,
}

/// How the coordinator divides partitions among members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Assignor {
    /// Evens out the members' numbers of partitions, and moves as few as it can.
    #[default]
    Uniform,
    /// Gives each member a range of each stream, so that equal streams are co-partitioned.
    Range,
}

/// The response to an [`IncrementalHeartbeat`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeartbeatResult {
    pub epoch: Generation,
    pub heartbeat_interval: Duration,
    /// The partitions that the member may use, unless it knows them already.
    pub assignment: Option<PartitionSet>,
}

/// What ConsumerGroupDescribe shows of a member, beyond what members of every kind have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IncrementalDetails {
    /// `None` while a static member is away.
    pub epoch: Option<Generation>,
    pub rack: Option<Name>,
    /// Members that subscribe alike share this.
    pub streams: Arc<BTreeSet<Name>>,
    pub regex: Option<Name>,
    /// The partitions that it will have once the rebalance is over.
    pub target: Vec<StreamPartitionRef>,
}

impl Assignor {
    pub const ALL: [Self; 2] = [Self::Uniform, Self::Range];

    /// Its name in `group.remote.assignor`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Range => "range",
        }
    }
}
