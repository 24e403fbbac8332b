//! What transactions need from the node that they run on, and how they fail.

use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use kore_model::group::{GroupError, GroupRequest, GroupResult, GroupSettings};
use kore_model::transaction::{TransactionBatch, TransactionKey, TransactionRequest};
use kore_model::{
    AbortReason, Expect, Invalid, Name, NotAttempted, Response, Row, StreamId, Timestamp,
};
use thiserror::Error;

use crate::Transaction;

/// How many gets are in flight at once.
const GETS_MAX: usize = 128;

/// The node on which a request is served.
pub trait TransactionHost: Sync {
    /// Cluster time. No error in it is unsafe that is under half of [`Self::head_ttl_margin`].
    fn now(&self) -> Timestamp;

    /// The cluster's ID, which a restore changes.
    fn cluster_id(&self) -> u64;

    /// Returns a producer ID that has never been used.
    fn new_producer_id(&self) -> i64;

    /// Whether the stream is known to have been dropped. One that is new to this node has not.
    fn has_dropped(&self, stream: StreamId) -> bool;

    /// Whether an open transaction's row may grow from one size to another even near a memory limit, so
    /// that the transaction can finish.
    fn may_grow(&self, _id: &str, _bytes: Range<usize>) -> bool {
        true
    }

    /// How long a head outlasts its transaction's timeout. It has the sequence number for the producer's
    /// next transaction. This is brief, because Flink can use a new producer for each.
    fn head_ttl_margin(&self) -> Duration {
        Duration::from_secs(3600)
    }

    /// Checks that the user may still write to the transaction's streams and groups.
    fn authorize_commit(&self, transaction: &Transaction) -> std::result::Result<(), Invalid>;

    /// Runs the request wherever its leader is. A batch is given a new request ID.
    fn call(&self, request: TransactionRequest) -> impl Future<Output = Response> + Send;

    fn call_group(
        &self,
        group: Name,
        request: GroupRequest,
    ) -> impl Future<Output = GroupResult> + Send;
}

/// Why a request failed.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum TransactionError {
    #[error("a newer producer has this transactional ID, or the transaction has been aborted")]
    Fenced,
    #[error("the transactional ID has expired")]
    UnknownId,
    #[error(
        "the cluster may have lost writes since the transaction began, so its outcome is unknown"
    )]
    OutcomeLost,
    #[error(
        "the offsets name no member, and group `{0}` has had members. {remedy}",
        remedy = GroupSettings::unnamed_offsets_remedy(.0)
    )]
    UnnamedOffsets(Name),
    #[error("the transaction is not in a state that allows this")]
    WrongState,
    #[error("this may be a late copy of a request, so send it again")]
    MayBeLate,
    #[error("an earlier record batch has yet to arrive")]
    Early,
    #[error("these records were not staged, and their sequence numbers have been passed")]
    OutOfOrder,
    #[error("other requests kept changing the transaction")]
    Contended,
    /// The request may or may not have taken effect, and should be sent again.
    #[error("a partition did not answer: {0}")]
    Unavailable(String),
    /// A node is short of memory or disk. The request may be sent again.
    #[error(transparent)]
    Refused(NotAttempted),
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error(transparent)]
    Group(#[from] GroupError),
}

pub(crate) type Result<T> = std::result::Result<T, TransactionError>;

impl From<Response> for TransactionError {
    fn from(response: Response) -> Self {
        match response {
            // Any other mistake is that of a node whose map or time is behind.
            Response::NotAttempted(NotAttempted::Invalid(
                invalid @ (Invalid::TooLarge { .. }
                | Invalid::Malformed(_)
                | Invalid::Unauthenticated),
            )) => invalid.into(),
            Response::NotAttempted(
                reason @ (NotAttempted::NearLimit { .. }
                | NotAttempted::StreamFull { .. }
                | NotAttempted::DiskFull),
            ) => Self::Refused(reason),
            Response::NotAttempted(reason) => Self::Unavailable(reason.to_string()),
            Response::Unknown(reason) => Self::Unavailable(reason.to_string()),
            other => Self::Unavailable(format!("{other:?}")),
        }
    }
}

pub(crate) async fn get(host: &impl TransactionHost, key: TransactionKey) -> Result<Option<Row>> {
    match host.call(TransactionRequest::Get(key)).await {
        Response::Row(row) => Ok(row),
        other => Err(other.into()),
    }
}

pub(crate) async fn get_all(
    host: &impl TransactionHost,
    keys: Vec<TransactionKey>,
) -> Result<Vec<Option<Row>>> {
    call_each(keys, |key| get(host, key)).await
}

/// Makes a call for each key, a bounded number at a time.
pub(crate) async fn call_each<K: Clone, T, F: Future<Output = Result<T>>>(
    keys: Vec<K>,
    call: impl Fn(K) -> F,
) -> Result<Vec<T>> {
    let mut found = Vec::new();
    for keys in keys.chunks(GETS_MAX) {
        found.extend(try_join_all(Vec::from_iter(keys.iter().cloned().map(&call))).await?);
    }
    Ok(found)
}

/// Runs a batch, and returns false if a row had changed since it was read.
pub(crate) async fn try_batch(
    host: &impl TransactionHost,
    batch: TransactionBatch,
) -> Result<bool> {
    match host.call(TransactionRequest::Batch(batch)).await {
        Response::Final(Ok(_)) => Ok(true),
        Response::Final(Err(AbortReason::ConditionFailed { .. })) => Ok(false),
        other => Err(other.into()),
    }
}

/// The condition that a row is still as it was read.
pub(crate) fn unchanged(row: &Option<Row>) -> Expect {
    row.as_ref().map_or(Expect::Absent, |row| Expect::Version(row.version))
}

pub(crate) fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("memory has no limit")
}
