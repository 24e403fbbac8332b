//! The requests that a partition's leader serves, and the responses that a node gives.

use serde::{Deserialize, Serialize};

use crate::{
    Batch, FinalOutcome, Key, Name, NotAttempted, Offset, Outcome, Row, StreamPartition,
    TermReport, UnconfirmedRead, UnknownOutcome,
};

/// A request for a partition's leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Batch(Batch),
    /// Reads one key, linearizably. To read several keys at one instant, send a batch of reads.
    Get(Key),
    /// Reads the offset that the next event will get, linearizably.
    EndOffset {
        stream: Name,
        partition: StreamPartition,
    },
}

/// The response to a [`Request`], or to a change of the cluster's metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The batch committed or was aborted.
    Final(FinalOutcome),
    /// The result of a get.
    Row(Option<Row>),
    /// The result of a request for the end offset.
    Offset(Offset),
    /// The metadata change is in every cluster map of this version or later.
    Changed {
        map_version: u64,
    },
    NotAttempted(NotAttempted),
    Unknown(UnknownOutcome),
    /// The result of a get that the client has offered to confirm.
    Unconfirmed(Box<UnconfirmedRead>),
    /// A follower's term, with which the client confirms such a get.
    Term(Box<TermReport>),
}

impl Response {
    /// Returns the report, if any, whose incarnations must be set before the response leaves the
    /// node.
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
