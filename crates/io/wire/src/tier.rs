//! A node's report on its use of the tier.

use std::time::Duration;

use serde::Serialize;

use crate::pb;

/// The first four fields count the stream partitions that the node leads, so those of all nodes add
/// up to the cluster's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct TierStatus {
    pub objects: u64,
    pub stored_bytes: u64,
    /// About how much has yet to be uploaded.
    pub pending_bytes: u64,
    /// The longest that a stream partition has had an upload due, without catching up.
    pub overdue: Duration,
    /// Counted since the process started.
    pub uploaded_bytes: u64,
    pub read_bytes: u64,
    /// Why a request to the store failed, if one did in the last few seconds. Or else an object that the
    /// store has lost.
    pub failure: Option<String>,
    /// Whether the store answered the last probe, and is the cluster's.
    pub is_usable: bool,
    /// Those of its replicas' missing events that are in objects which it has yet to see, or to list in a
    /// checkpoint.
    pub unverified_events: u64,
    /// Whether the store records that this node is of the original cluster, and of no copy.
    pub is_confirmed: bool,
}

impl TierStatus {
    /// The `failure` of a node that does all but delete objects, until an operator confirms its cluster.
    pub const UNCONFIRMED: &str = "the cluster may be a copy, so no object is deleted";
}

impl From<TierStatus> for pb::TierStatus {
    fn from(status: TierStatus) -> Self {
        Self {
            objects: status.objects,
            stored_bytes: status.stored_bytes,
            pending_bytes: status.pending_bytes,
            overdue_ms: status.overdue.as_millis().try_into().unwrap_or(u64::MAX),
            uploaded_bytes: status.uploaded_bytes,
            read_bytes: status.read_bytes,
            failure: status.failure,
            is_usable: status.is_usable,
            unverified_events: status.unverified_events,
            is_confirmed: status.is_confirmed,
        }
    }
}

impl From<pb::TierStatus> for TierStatus {
    fn from(status: pb::TierStatus) -> Self {
        Self {
            objects: status.objects,
            stored_bytes: status.stored_bytes,
            pending_bytes: status.pending_bytes,
            overdue: Duration::from_millis(status.overdue_ms),
            uploaded_bytes: status.uploaded_bytes,
            read_bytes: status.read_bytes,
            failure: status.failure,
            is_usable: status.is_usable,
            unverified_events: status.unverified_events,
            is_confirmed: status.is_confirmed,
        }
    }
}
