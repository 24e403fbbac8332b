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
    /// The latest group epoch for which it has released all that it must, or the epoch in which it was
    /// told to release more.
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
    /// Whether its last list of partitions was too old to release any. It sends the same list again
    /// only after an error.
    #[serde(skip)]
    pub owes_list: bool,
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

    /// Whether it may use a partition that is not in its target.
    pub fn has_excess(&self) -> bool {
        self.assigned.keys().any(|it| !self.target.contains(it))
    }

    /// Frees what is not in its target, since it uses nothing.
    pub fn drop_excess(&mut self) {
        self.revoking.clear();
        self.assigned.retain(|it, _| self.target.contains(it));
    }

    /// Frees what it reports that it has released, and revokes what is not in its target. Returns
    /// whether anything changed.
    pub fn release(
        &mut self,
        owned: Option<&PartitionSet>,
        known_epoch: Generation,
        group_epoch: Generation,
    ) -> bool {
        let before = (self.assigned.len(), self.revoking.len());
        let is_unlisted =
            |revoking: &Held| owned.is_some_and(|it| !revoking.keys().any(|p| it.contains(p)));
        if known_epoch == self.epoch && is_unlisted(&self.revoking) {
            self.revoking.clear();
        }
        // It is told of one revocation at a time, so each has the whole rebalance timeout.
        if self.revoking.is_empty() && self.has_excess() {
            let held = std::mem::take(&mut self.assigned).into_iter();
            (self.assigned, self.revoking) = held.partition(|(it, _)| self.target.contains(it));
            self.revoking_for = Duration::ZERO;
            (self.previous_epoch, self.epoch) = (known_epoch, Generation(group_epoch.0 - 1));
        }
        if owned.is_some() {
            self.owes_list = !self.revoking.is_empty() && is_unlisted(&self.revoking);
        }
        before != (self.assigned.len(), self.revoking.len())
    }

    pub fn is_overdue(&self) -> bool {
        self.silence > self.timing.session_timeout || self.revoking_for > self.rebalance_timeout
    }
}
