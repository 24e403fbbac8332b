//! One incremental member, and the steps by which it reaches its target.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::group::{Assignor, ClientInfo, PartitionSet, SessionTiming};
use kore_model::{Generation, Name};
use serde::{Deserialize, Serialize};

use super::subscriptions::SubscriptionId;
use crate::streams::StreamPartitionId;

/// Partitions, each with the member's epoch when it got them.
type Held = BTreeMap<StreamPartitionId, Generation>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Member {
    pub instance: Option<Name>,
    pub client: ClientInfo,
    pub rack: Option<Name>,
    pub timing: SessionTiming,
    pub rebalance_timeout: Duration,
    pub subscription: SubscriptionId,
    pub assignor: Option<Assignor>,
    /// The latest group epoch for which it has released all that it must.
    pub epoch: Generation,
    /// The epoch that it gave when `epoch` last rose. It has that one if our responses were lost.
    pub previous_epoch: Generation,
    /// Whether it is a static member whose process has stopped.
    pub is_away: bool,
    pub target: PartitionSet,
    /// The partitions that it may use.
    pub assigned: Held,
    /// The partitions that it has been told to release. It owns them until it has.
    pub revoking: Held,
    #[serde(skip)]
    pub silence: Duration,
    #[serde(skip)]
    pub revoking_for: Duration,
}

impl Member {
    pub fn held(&self) -> impl Iterator<Item = (&StreamPartitionId, &Generation)> {
        self.assigned.iter().chain(&self.revoking)
    }

    pub fn granted_in(&self, partition: &StreamPartitionId) -> Option<Generation> {
        self.assigned.get(partition).or(self.revoking.get(partition)).copied()
    }

    pub fn assignment(&self) -> PartitionSet {
        self.assigned.keys().copied().collect()
    }

    /// Whether it has exactly its target for this group epoch.
    pub fn is_settled(&self, group_epoch: Generation) -> bool {
        (self.is_away || self.epoch == group_epoch)
            && self.revoking.is_empty()
            && self.assigned.len() == self.target.len()
    }

    /// Whether a heartbeat may carry this epoch. An older one is accepted from a member that missed
    /// our responses, unless it claims a partition that it has lost.
    pub fn accepts(&self, epoch: Generation, owned: Option<&PartitionSet>) -> bool {
        let has_no_others = || owned.into_iter().flatten().all(|it| self.granted_in(it).is_some());
        let missed_responses = (self.previous_epoch..self.epoch).contains(&epoch);
        !self.is_away && (epoch == self.epoch || (missed_responses && has_no_others()))
    }

    /// Revokes what is not in its target, and frees what it reports that it has released. Returns
    /// whether anything changed.
    pub fn release(&mut self, owned: Option<&PartitionSet>) -> bool {
        let before = (self.assigned.len(), self.revoking.len());
        let is_released =
            |revoking: &Held| owned.is_some_and(|it| !revoking.keys().any(|p| it.contains(p)));
        if is_released(&self.revoking) {
            self.revoking.clear();
        }
        // It is told of one revocation at a time, so each has the whole rebalance timeout.
        if self.revoking.is_empty() {
            let held = std::mem::take(&mut self.assigned).into_iter();
            (self.assigned, self.revoking) = held.partition(|(it, _)| self.target.contains(it));
            self.revoking_for = Duration::ZERO;
            if is_released(&self.revoking) {
                self.revoking.clear();
            }
        }
        before != (self.assigned.len(), self.revoking.len())
    }

    pub fn is_overdue(&self) -> bool {
        self.silence > self.timing.session_timeout || self.revoking_for > self.rebalance_timeout
    }
}
