//! The answers that settle nothing: refusals and doubts.

use std::time::Duration;

use kore_model::{Doubt, Invalid, NodeId, Offset, PartitionId, Refusal};

use crate::field::{millis, required};
use crate::pb::{self, Unit, invalid, refusal};

impl From<Refusal> for pb::Refusal {
    fn from(refusal: Refusal) -> Self {
        use refusal::Reason;
        let reason = match refusal {
            Refusal::NotLeader { partition, leader } => Reason::NotLeader(refusal::NotLeader {
                partition: partition.map(|partition| partition.0),
                leader: leader.map(|node| node.0),
            }),
            Refusal::Busy { retry_after } => {
                Reason::Busy(refusal::Busy { retry_after_ms: millis(retry_after) })
            }
            Refusal::Contended => Reason::Contended(Unit {}),
            Refusal::Unavailable { partition } => Reason::Unavailable(refusal::Unavailable {
                partition: partition.map(|partition| partition.0),
            }),
            Refusal::DiskFull => Reason::DiskFull(Unit {}),
            Refusal::Invalid(invalid) => Reason::Invalid(invalid.into()),
        };
        Self { reason: Some(reason) }
    }
}

impl TryFrom<pb::Refusal> for Refusal {
    type Error = Invalid;

    fn try_from(refusal: pb::Refusal) -> Result<Self, Invalid> {
        use refusal::Reason;
        Ok(match required(refusal.reason, "a refusal's reason")? {
            Reason::NotLeader(refusal::NotLeader { partition, leader }) => Self::NotLeader {
                partition: partition.map(PartitionId),
                leader: leader.map(NodeId),
            },
            Reason::Busy(busy) => {
                Self::Busy { retry_after: Duration::from_millis(busy.retry_after_ms) }
            }
            Reason::Contended(_) => Self::Contended,
            Reason::Unavailable(refusal::Unavailable { partition }) => {
                Self::Unavailable { partition: partition.map(PartitionId) }
            }
            Reason::DiskFull(_) => Self::DiskFull,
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
            Invalid::Malformed(why) => Reason::Malformed(why),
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
            Reason::Malformed(why) => Self::Malformed(why),
        }
    }
}

impl From<Doubt> for pb::Doubt {
    fn from(doubt: Doubt) -> Self {
        match doubt {
            Doubt::TimedOut => Self::TimedOut,
            Doubt::Interrupted => Self::Interrupted,
            Doubt::TooOld => Self::TooOld,
        }
    }
}

pub fn doubt(number: i32) -> Result<Doubt, Invalid> {
    let doubt = match pb::Doubt::try_from(number) {
        Ok(pb::Doubt::TimedOut) => Some(Doubt::TimedOut),
        Ok(pb::Doubt::Interrupted) => Some(Doubt::Interrupted),
        Ok(pb::Doubt::TooOld) => Some(Doubt::TooOld),
        Ok(pb::Doubt::Unspecified) | Err(_) => None,
    };
    required(doubt, "the reason for a doubt")
}
