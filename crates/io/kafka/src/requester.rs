//! Keeps a request that a node has held from deleting what was written after its client gave up.
//!
//! Such a request names a topic, and the node turns that into a stream's ID, its revision or an offset.
//! It does so only just after the request has arrived, and while the client is still connected. The
//! change is bound to what it found then, however long it takes to commit.

use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError as Code;
use kore_control::ClusterMap;
use kore_model::group::{GroupRequest, GroupResult};
use kore_model::{Name, NotAttempted};
use tokio::time::{Instant, sleep};

use crate::error::KafkaError;
use crate::{Broker, BrokerBackend};

/// For how long a request waits for the latest map. It is enough for an election.
const MAP_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The map by which a request is decided, or the error for each of its parts.
pub type ConfirmedMap = Result<Arc<ClusterMap>, KafkaError>;

/// The client that waits for a request's answer.
pub struct Requester<'a> {
    since: Instant,
    has_hung_up: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> Requester<'a> {
    pub fn new(has_hung_up: &'a (dyn Fn() -> bool + Sync)) -> Self {
        Self { since: Instant::now(), has_hung_up }
    }

    pub fn has_hung_up(&self) -> bool {
        (self.has_hung_up)()
    }

    /// Call it after reading the state to which a change will be bound.
    pub fn check_waiting(&self) -> Result<(), KafkaError> {
        if self.since.elapsed() > MAP_TIMEOUT || self.has_hung_up() {
            let why = "this node could not learn the latest state in time, and changed nothing";
            return Err(KafkaError::new(Code::RequestTimedOut, why));
        }
        Ok(())
    }
}

impl<H: BrokerBackend> Broker<H> {
    /// Gives a change to the group's coordinator, unless its client has gone while the request waited.
    /// That client may have committed since, and nothing in the request would show it to be the older.
    pub(crate) async fn change_group(
        &self,
        requester: &Requester<'_>,
        group: Name,
        change: GroupRequest,
    ) -> GroupResult {
        if requester.has_hung_up() {
            return Err(NotAttempted::Unavailable { partition: None }.into());
        }
        self.backend.call_coordinator(group, change).await
    }

    /// Returns a map that was the latest at a time when the client was waiting.
    pub(crate) async fn map_for(&self, requester: &Requester<'_>) -> ConfirmedMap {
        loop {
            let latest = self.backend.latest_map().await;
            requester.check_waiting()?;
            if let Some(latest) = latest {
                return Ok(latest);
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
