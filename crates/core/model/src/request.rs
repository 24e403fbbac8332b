//! The requests that a partition's leader serves, and the responses that a node gives.

use serde::{Deserialize, Serialize};

use crate::transaction::TransactionStep;
use crate::{
    Batch, CutResponse, FinalOutcome, Key, Name, NotAttempted, Offset, Outcome, RequestId, Row,
    Scan, ScanPage, SnapshotAnswer, SnapshotRequest, StreamPartition, TermReport, UnconfirmedRead,
    UnknownOutcome,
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
    /// Looks up the outcome of a request ID, linearizably, and changes nothing.
    Inspect(RequestId),
    /// Aborts the request ID unless it has an outcome already, and returns its final outcome.
    Cancel(RequestId),
    /// Reads one page of a table's rows on one partition.
    Scan(Box<Scan>),
    /// A step of taking or keeping a table snapshot. Only nodes send it.
    Snapshot(Box<SnapshotRequest>),
    /// A step of a Kafka transaction. Only nodes send it.
    Transaction(Box<TransactionStep>),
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
    /// The final outcome that another request with the same ID brought about. This one changed
    /// nothing. Of all the responses for one ID, at most one is [`Self::Final`].
    Replayed(FinalOutcome),
    /// The inspected request ID has no outcome so far. It may still get one.
    NoOutcome,
    /// The result of a scan.
    Scanned(Box<ScanPage>),
    /// A replica's answer to a backup. No other client gets it.
    Cut(Box<CutResponse>),
    /// The answer to a step of a table snapshot.
    Snapshot(Box<SnapshotAnswer>),
}

impl Request {
    /// The request ID that it runs under, or asks about.
    pub fn id_mut(&mut self) -> Option<&mut RequestId> {
        match self {
            Self::Batch(batch) => batch.id.as_mut(),
            Self::Inspect(id) | Self::Cancel(id) => Some(id),
            Self::Get(_)
            | Self::EndOffset { .. }
            | Self::Scan(_)
            | Self::Snapshot(_)
            | Self::Transaction(_) => None,
        }
    }
}

impl Response {
    pub fn is_replayed(&self) -> bool {
        matches!(self, Self::Replayed(_))
    }

    /// Turns [`Self::Replayed`] into [`Self::Final`], for a caller to whom they are the same.
    pub fn ignoring_replay(self) -> Self {
        match self {
            Self::Replayed(outcome) => Self::Final(outcome),
            other => other,
        }
    }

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
