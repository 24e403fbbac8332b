//! The calls that go to a partition's leader.

use serde::{Deserialize, Serialize};

use crate::{Batch, Doubt, Key, Name, Offset, Outcome, Refusal, Row, StreamPartition, Verdict};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Batch(Batch),
    /// Linearizable. To get several keys at one instant, send a batch of reads.
    Get(Key),
    /// The offset of the next event. Linearizable.
    EndOffset {
        stream: Name,
        partition: StreamPartition,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// To a batch.
    Verdict(Verdict),
    /// To a get.
    Row(Option<Row>),
    /// To a request for the end offset.
    Offset(Offset),
    /// To a change of members or names, which is in the cluster's map from this version on.
    Changed {
        map_version: u64,
    },
    Refused(Refusal),
    Unknown(Doubt),
}

impl From<Outcome> for Response {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed(receipt) => Self::Verdict(Ok(receipt)),
            Outcome::Rejected(rejection) => Self::Verdict(Err(rejection)),
            Outcome::Refused(refusal) => Self::Refused(refusal),
            Outcome::Unknown(doubt) => Self::Unknown(doubt),
        }
    }
}
