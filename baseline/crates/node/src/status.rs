//! What a worker tells an operator.

use std::time::Duration;

use kore_control::GroupId;
use kore_model::NodeId;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    pub replicas: Vec<ReplicaStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub last_index: u64,
    pub applied_index: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The replica takes no part until it has heard from these, as its disk may be an old one.
    pub waiting_for: Vec<NodeId>,
    pub keys: u64,
    pub request_ids: u64,
    /// Shares of batches that hold locks here, or wait for them.
    pub intents: u64,
    pub oldest_intent: Option<Duration>,
    /// Committed batches that some other partition has yet to apply.
    pub records: u64,
}
