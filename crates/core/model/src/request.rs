//! The calls that go to a partition's leader.

use serde::{Deserialize, Serialize};

use crate::{
    Batch, UnknownOutcome, Key, Name, Offset, Outcome, NotAttempted, Row, StreamPartition,
    TermReport, UnconfirmedRead, FinalOutcome,
};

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
    Final(FinalOutcome),
    /// To a get.
    Row(Option<Row>),
    /// To a request for the end offset.
    Offset(Offset),
    /// To a change of members or names, which is in the cluster's map from this version on.
    Changed {
        map_version: u64,
    },
    NotAttempted(NotAttempted),
    Unknown(UnknownOutcome),
    /// To a get that its client has offered to confirm.
    Unconfirmed(Box<UnconfirmedRead>),
    /// To the question by which it does so.
    Term(Box<TermReport>),
}

impl Response {
    /// The part of it, if any, that must be given its processes before it leaves the node.
    pub fn term_report_mut(&mut self) -> Option<&mut TermReport> {
        match self {
            Self::Unconfirmed(read) => Some(&mut read.leader),
            Self::Term(report) => Some(report),
            _ => None,
        }
    }
}

impl From<Outcome> for Response {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Committed(receipt) => Self::Final(Ok(receipt)),
            Outcome::Aborted(reason) => Self::Final(Err(reason)),
            Outcome::NotAttempted(reason) => Self::NotAttempted(reason),
            Outcome::Unknown(unknown) => Self::Unknown(unknown),
        }
    }
}
