//! The ways in which answers can be wrong.

use kore_model::{Offset, StreamPartition, Version};
use serde::Serialize;
use thiserror::Error;

#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize)]
#[serde(tag = "kind", rename_all = "kebab-case")]
pub enum Violation {
    #[error("the event acknowledged at {partition}@{offset} never reached {missed_by} group(s)")]
    LostEvent { partition: StreamPartition, offset: Offset, missed_by: usize },
    #[error("the event at {partition}@{offset} is a duplicate, or its batch did not commit")]
    StrayEvent { partition: StreamPartition, offset: Offset },
    #[error("the writer and the consumers disagree on what is at {partition}@{offset}")]
    WrongEvent { partition: StreamPartition, offset: Offset },
    #[error("an update was acknowledged at {partition}@{offset}, which holds another event")]
    OffsetTaken { partition: StreamPartition, offset: Offset },
    #[error("group {group} was given {partition}@{offset} when offset {expected} was next")]
    NotDense { group: usize, partition: StreamPartition, offset: Offset, expected: Offset },
    #[error("group {group} could read no further: {why}")]
    TailFailed { group: usize, why: String },
    #[error("an order's event is at {partition}@{offset}, and its previous one at {earlier}")]
    Reordered { partition: StreamPartition, offset: Offset, earlier: Offset },
    #[error("`{key}` should be {}, and is {}", at(*.expected), at(*.found))]
    WrongVersion { key: String, expected: Option<Version>, found: Option<Version> },
    #[error("`{key}` has the right version, but not the value or the TTL that was put")]
    WrongValue { key: String },
    #[error("the version of order {order:016x} went from {earlier} to {later}")]
    VersionFell { order: u64, earlier: Version, later: Version },
    #[error("merchant {merchant} was paid {expected}, and its balance is {found}")]
    WrongBalance { merchant: u32, expected: i64, found: String },
    #[error("a receipt does not fit its batch: {receipt}")]
    WrongReceipt { receipt: String },
    #[error("a batch that should have been {expected} was answered {answer}")]
    WrongAnswer { expected: String, answer: String },
}

fn at(version: Option<Version>) -> String {
    version.map_or("absent".into(), |version| format!("at version {version}"))
}
