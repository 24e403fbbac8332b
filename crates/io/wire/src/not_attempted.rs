//! Translates the two outcomes that are not final: not attempted and unknown.

use std::time::Duration;

use kore_model::{Invalid, NodeId, NotAttempted, Offset, PartitionId, Resource, UnknownOutcome};

use crate::field::{millis, required};
use crate::pb::not_attempted::near_limit;
use crate::pb::{self, Unit, invalid, not_attempted};

impl From<NotAttempted> for pb::NotAttempted {
    fn from(value: NotAttempted) -> Self {
        use not_attempted::Reason;
        let reason = match value {
            NotAttempted::NotLeader { partition, leader } => {
                Reason::NotLeader(not_attempted::NotLeader {
                    partition: partition.map(|partition| partition.0),
                    leader: leader.map(|node| node.0),
                })
            }
            NotAttempted::Busy { retry_after } => {
                Reason::Busy(not_attempted::Busy { retry_after_ms: millis(retry_after) })
            }
            NotAttempted::Contended => Reason::Contended(Unit {}),
            NotAttempted::Unavailable { partition } => {
                Reason::Unavailable(not_attempted::Unavailable {
                    partition: partition.map(|partition| partition.0),
                    ..Default::default()
                })
            }
            NotAttempted::ClocksInDoubt { partition } => {
                Reason::Unavailable(not_attempted::Unavailable {
                    partition: Some(partition.0),
                    clocks_in_doubt: value.to_string(),
                    ..Default::default()
                })
            }
            NotAttempted::EventsMissing { partition }
            | NotAttempted::TierUnreadable { partition } => {
                Reason::Unavailable(not_attempted::Unavailable {
                    partition: Some(partition.0),
                    events_missing: value.to_string(),
                    ..Default::default()
                })
            }
            NotAttempted::IndexBuilding { partition } => {
                Reason::Unavailable(not_attempted::Unavailable {
                    partition: Some(partition.0),
                    index_building: value.to_string(),
                    ..Default::default()
                })
            }
            NotAttempted::DiskFull => Reason::DiskFull(Unit {}),
            NotAttempted::NearLimit { node, resource } => {
                let resource = match resource {
                    Resource::Memory => near_limit::Resource::Memory,
                    Resource::Disk => near_limit::Resource::Disk,
                };
                Reason::NearLimit(not_attempted::NearLimit {
                    node: node.0,
                    resource: resource.into(),
                    ..Default::default()
                })
            }
            NotAttempted::StreamFull { node, ref stream } => {
                Reason::NearLimit(not_attempted::NearLimit {
                    node: node.0,
                    resource: near_limit::Resource::Disk.into(),
                    full_stream: stream.to_string(),
                    detail: value.to_string(),
                })
            }
            NotAttempted::Invalid(invalid) => Reason::Invalid(invalid.into()),
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::NotAttempted> for NotAttempted {
    type Error = Invalid;

    fn try_from(value: pb::NotAttempted) -> Result<Self, Invalid> {
        use not_attempted::Reason;
        Ok(match required(value.reason, "the reason for not attempting a request")? {
            Reason::NotLeader(not_attempted::NotLeader { partition, leader }) => Self::NotLeader {
                partition: partition.map(PartitionId),
                leader: leader.map(NodeId),
            },
            Reason::Busy(busy) => {
                Self::Busy { retry_after: Duration::from_millis(busy.retry_after_ms) }
            }
            Reason::Contended(_) => Self::Contended,
            Reason::Unavailable(not_attempted::Unavailable {
                partition,
                clocks_in_doubt,
                events_missing,
                index_building,
            }) => match partition.map(PartitionId) {
                Some(partition) if !clocks_in_doubt.is_empty() => Self::ClocksInDoubt { partition },
                Some(partition)
                    if events_missing == Self::TierUnreadable { partition }.to_string() =>
                {
                    Self::TierUnreadable { partition }
                }
                Some(partition) if !events_missing.is_empty() => Self::EventsMissing { partition },
                Some(partition) if !index_building.is_empty() => Self::IndexBuilding { partition },
                partition => Self::Unavailable { partition },
            },
            Reason::DiskFull(_) => Self::DiskFull,
            Reason::NearLimit(near) if !near.full_stream.is_empty() => {
                Self::StreamFull { node: NodeId(near.node), stream: near.full_stream.into() }
            }
            Reason::NearLimit(near) => Self::NearLimit {
                node: NodeId(near.node),
                resource: match near.resource() {
                    near_limit::Resource::Memory => Resource::Memory,
                    near_limit::Resource::Disk => Resource::Disk,
                },
            },
            Reason::Invalid(invalid) => {
                Self::Invalid(required(invalid.reason, "what is invalid")?.into())
            }
        })
    }
}

impl From<Invalid> for pb::Invalid {
    fn from(invalid: Invalid) -> Self {
        use invalid::Reason;
        let reason = match invalid {
            Invalid::TooLarge { what, size, limit } => {
                Reason::TooLarge(invalid::TooLarge { what, size, limit })
            }
            Invalid::UnknownTable(name) => Reason::UnknownTable(name.into()),
            Invalid::UnknownStream(name) => Reason::UnknownStream(name.into()),
            Invalid::UnknownPartition { partition, count } => {
                Reason::UnknownPartition(invalid::UnknownPartition { partition, count })
            }
            Invalid::AlreadyExists(name) => Reason::AlreadyExists(name.into()),
            Invalid::IdReused => Reason::IdReused(Unit {}),
            Invalid::IdFromFuture => Reason::IdFromFuture(Unit {}),
            Invalid::OffsetDropped { asked, first } => {
                Reason::OffsetDropped(invalid::OffsetDropped { asked: asked.0, first: first.0 })
            }
            Invalid::UnknownNode(node) => Reason::UnknownNode(node.0),
            Invalid::NodeUnavailable(node) => Reason::NodeUnavailable(node.0),
            Invalid::TooFewNodes { left, needed } => {
                Reason::TooFewNodes(invalid::TooFewNodes { left, needed })
            }
            Invalid::CostsMajority { partition } => Reason::CostsMajority(invalid::CostsMajority {
                partition: partition.map(|partition| partition.0),
            }),
            Invalid::Malformed(why) => Reason::Malformed(why),
            Invalid::SnapshotExpired => Reason::SnapshotExpired(Unit {}),
            Invalid::Unauthenticated => Reason::Unauthenticated(Unit {}),
            Invalid::PermissionDenied { user, needs } => {
                Reason::PermissionDenied(invalid::PermissionDenied { user: user.into(), needs })
            }
        };
        Self { reason: Some(reason) }
    }
}

impl From<invalid::Reason> for Invalid {
    fn from(reason: invalid::Reason) -> Self {
        use invalid::Reason;
        match reason {
            Reason::TooLarge(invalid::TooLarge { what, size, limit }) => {
                Self::TooLarge { what, size, limit }
            }
            Reason::UnknownTable(name) => Self::UnknownTable(name.into()),
            Reason::UnknownStream(name) => Self::UnknownStream(name.into()),
            Reason::UnknownPartition(invalid::UnknownPartition { partition, count }) => {
                Self::UnknownPartition { partition, count }
            }
            Reason::AlreadyExists(name) => Self::AlreadyExists(name.into()),
            Reason::IdReused(_) => Self::IdReused,
            Reason::IdFromFuture(_) => Self::IdFromFuture,
            Reason::OffsetDropped(invalid::OffsetDropped { asked, first }) => {
                Self::OffsetDropped { asked: Offset(asked), first: Offset(first) }
            }
            Reason::UnknownNode(node) => Self::UnknownNode(NodeId(node)),
            Reason::NodeUnavailable(node) => Self::NodeUnavailable(NodeId(node)),
            Reason::TooFewNodes(invalid::TooFewNodes { left, needed }) => {
                Self::TooFewNodes { left, needed }
            }
            Reason::CostsMajority(invalid::CostsMajority { partition }) => {
                Self::CostsMajority { partition: partition.map(PartitionId) }
            }
            Reason::Malformed(why) => Self::Malformed(why),
            Reason::SnapshotExpired(_) => Self::SnapshotExpired,
            Reason::Unauthenticated(_) => Self::Unauthenticated,
            Reason::PermissionDenied(invalid::PermissionDenied { user, needs }) => {
                Self::PermissionDenied { user: user.into(), needs }
            }
        }
    }
}

impl From<UnknownOutcome> for pb::UnknownOutcome {
    fn from(unknown_outcome: UnknownOutcome) -> Self {
        match unknown_outcome {
            UnknownOutcome::TimedOut => Self::TimedOut,
            UnknownOutcome::Interrupted => Self::Interrupted,
            UnknownOutcome::TooOld => Self::TooOld,
        }
    }
}

pub fn unknown_outcome(number: i32) -> Result<UnknownOutcome, Invalid> {
    let unknown_outcome = match pb::UnknownOutcome::try_from(number) {
        Ok(pb::UnknownOutcome::TimedOut) => Some(UnknownOutcome::TimedOut),
        Ok(pb::UnknownOutcome::Interrupted) => Some(UnknownOutcome::Interrupted),
        Ok(pb::UnknownOutcome::TooOld) => Some(UnknownOutcome::TooOld),
        Ok(pb::UnknownOutcome::Unspecified) | Err(_) => None,
    };
    required(unknown_outcome, "the reason for an unknown outcome")
}
