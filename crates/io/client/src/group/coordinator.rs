//! Finds a group's coordinator, and retries a request until it responds.
//!
//! A reset and a deletion have no request ID, so a late copy would undo what the group has done since.
//! They are therefore sent again only after a refusal. Every other request is safe to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kore_model::group::{GroupError, GroupHeartbeat, GroupResult};
use kore_model::{Name, NodeId, NotAttempted, PartitionId};
use kore_wire::{CallOptions, GroupCall, GroupList, NativeGroupRequest};
use tokio::time::{sleep, timeout};

use crate::Client;

/// How long to wait for a node, beyond the time for which it may delay a heartbeat's response. It
/// doubles after each timeout.
const ATTEMPT_TIMEOUT: Duration = Duration::from_millis(750);
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(50);

impl Client {
    /// Sends any request to the group's coordinator. All other calls on groups use this. A
    /// heartbeat may take [`GroupHeartbeat::max_wait`] in addition to the timeout.
    pub async fn call_group(&self, group: &Name, request: NativeGroupRequest) -> GroupResult {
        let max_wait = match &request {
            NativeGroupRequest::Heartbeat(heartbeat) => {
                GroupHeartbeat::max_wait(heartbeat.session_timeout)
            }
            _ => Duration::ZERO,
        };
        let options = CallOptions { direct: true, ..CallOptions::new(self.timeout) };
        let (call, mut is_outcome_unknown) =
            (GroupCall { group: group.clone(), options, request }, false);
        let partition = self.map().catalog.partition_of_group(group);
        let retrying = self.retry_group_call(partition, &call, max_wait, &mut is_outcome_unknown);
        let reply = timeout(self.timeout.saturating_add(max_wait), retrying).await;
        match reply.unwrap_or(Err(NotAttempted::Unavailable { partition: Some(partition) }.into()))
        {
            Err(_) if is_outcome_unknown && !call.request.is_repeatable() => {
                Err(GroupError::UnknownOutcome)
            }
            reply => reply,
        }
    }

    /// Returns the groups of all the partitions that respond within the timeout.
    pub async fn list_groups(&self) -> GroupList {
        let all = (0..self.map().catalog.partitions).map(PartitionId);
        let (mut missing, mut groups) = (BTreeSet::from_iter(all.clone()), BTreeMap::new());
        let options = CallOptions { direct: true, ..CallOptions::new(self.timeout) };
        let gathering = async {
            let mut attempt_timeout = self.attempt_timeout();
            while !missing.is_empty() {
                let map = self.map();
                let replicas = missing.iter().filter_map(|&it| map.placement(map.group_of(it)));
                let nodes: BTreeSet<NodeId> = replicas.flat_map(|it| it.holders()).collect();
                let ask = |node| async move {
                    self.driver.grpc(node).await?.list_groups(options).await.ok()
                };
                let mut lists: FuturesUnordered<_> = nodes.into_iter().map(ask).collect();
                while let Ok(Some(list)) = timeout(attempt_timeout, lists.next()).await {
                    let GroupList { groups: theirs, partitions } = list.unwrap_or_default();
                    groups.extend(theirs.into_iter().map(|it| (it.group.clone(), it)));
                    for partition in &partitions {
                        missing.remove(partition);
                    }
                    if missing.is_empty() {
                        return;
                    }
                }
                sleep(RETRY_DELAY).await;
                _ = self.describe().await;
                attempt_timeout = attempt_timeout.saturating_mul(2);
            }
        };
        _ = timeout(self.timeout, gathering).await;
        let partitions = all.filter(|partition| !missing.contains(partition)).collect();
        GroupList { groups: groups.into_values().collect(), partitions }
    }

    /// Returns the first attempt's timeout, which leaves time to try another node.
    fn attempt_timeout(&self) -> Duration {
        ATTEMPT_TIMEOUT.min(self.timeout / 2)
    }

    /// `is_outcome_unknown` is true whenever some copy may have taken effect without a response. It
    /// is kept current at every await, because the caller's timeout can cancel this future.
    async fn retry_group_call(
        &self,
        partition: PartitionId,
        call: &GroupCall,
        max_wait: Duration,
        is_outcome_unknown: &mut bool,
    ) -> GroupResult {
        let (group, mut attempt_timeout) = (self.map().group_of(partition), self.attempt_timeout());
        loop {
            self.driver.with(|dispatcher| dispatcher.check_login())?;
            if let Some(node) = self.driver.with(|dispatcher| dispatcher.find_leader(group)) {
                let was_unknown = *is_outcome_unknown;
                let is_repeatable = call.request.is_repeatable();
                let limit = max_wait + attempt_timeout;
                let asked = async {
                    let connection = timeout(limit, self.driver.grpc(node)).await?;
                    let Some(connection) = connection else { return Ok(None) };
                    *is_outcome_unknown = true;
                    // The only copy gets all of the caller's time.
                    let limit = if is_repeatable { limit } else { self.timeout };
                    timeout(limit, connection.group(call.clone())).await.map(Result::ok)
                };
                let reply = asked.await;
                if matches!(&reply, Ok(Some(reply)) if *reply != Err(GroupError::UnknownOutcome)) {
                    *is_outcome_unknown = was_unknown;
                }
                match reply {
                    Ok(Some(Err(GroupError::NotAttempted(NotAttempted::NotLeader {
                        leader,
                        ..
                    })))) => {
                        self.driver.with(|dispatcher| dispatcher.redirect(node, group, leader));
                    }
                    Ok(Some(Err(error))) if error.is_retryable() => {}
                    Ok(Some(reply)) => return reply,
                    Ok(None) => self.driver.with(|dispatcher| dispatcher.suspect(node)),
                    Err(_) => {
                        self.driver.with(|dispatcher| dispatcher.suspect(node));
                        attempt_timeout = attempt_timeout.saturating_mul(2);
                    }
                }
                if *is_outcome_unknown && !is_repeatable {
                    return Err(GroupError::UnknownOutcome);
                }
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
