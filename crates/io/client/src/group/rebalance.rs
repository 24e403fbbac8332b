//! Tells an application when its consumer gains and loses partitions.
//!
//! Each partition is announced as assigned before its first event, and later as either revoking or
//! lost. A partition that is being revoked is released only at the poll after its notice.

use std::collections::BTreeSet;
use std::mem::take;

use kore_model::{Name, StreamPartition};

use super::Consumer;
use super::session::MemberState;
use crate::policy::OwnedPartitions;
use crate::{ConsumerRecord, Error};

/// What [`Consumer::poll_with_notices`] returns. No list is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Polled {
    Events(Vec<ConsumerRecord>),
    /// The member has gained these partitions, and none of their events has been delivered yet.
    /// This is the time to load their state, or to seek.
    Assigned(Vec<StreamPartition>),
    /// The member gives these partitions up at its next poll. Until then it can still commit.
    Revoking(Vec<StreamPartition>),
    /// These partitions were taken from the member, and may have another owner already. A commit
    /// for their events is fenced.
    Lost(Vec<StreamPartition>),
    /// An automatic commit failed, so events may be delivered again after a restart.
    AutoCommitFailed(Error),
}

/// The changes of which the application has yet to be told.
#[derive(Default)]
pub struct Notices {
    /// Set once the application has asked for notices. Only then does a release wait for a poll.
    pub are_wanted: bool,
    /// The partitions that the application believes it has.
    known: BTreeSet<StreamPartition>,
    assigned: BTreeSet<StreamPartition>,
    revoking: Vec<StreamPartition>,
    lost: Vec<StreamPartition>,
    /// The assignment that the next poll applies.
    announced: Option<MemberState>,
}

impl Notices {
    /// Holds an assignment back for one poll if it revokes a partition. Returns whether it did.
    pub fn announce(
        &mut self,
        member: &Name,
        owned: &OwnedPartitions,
        state: &MemberState,
    ) -> bool {
        if !self.are_wanted || *member != state.member {
            return false;
        }
        self.revoking = owned.lost_in(&state.assignment);
        self.revoking.retain(|partition| self.known.remove(partition));
        self.announced = (!self.revoking.is_empty()).then(|| state.clone());
        self.announced.is_some()
    }

    pub fn take_announced(&mut self) -> Option<MemberState> {
        self.announced.take()
    }

    /// A partition is also initialized after a rewind, which needs no notice.
    pub fn note_initialized(&mut self, partition: StreamPartition) {
        if !self.known.contains(&partition) {
            self.assigned.insert(partition);
        }
    }

    pub fn note_lost(&mut self, partitions: Vec<StreamPartition>) {
        for partition in partitions {
            self.assigned.remove(&partition);
            if self.known.remove(&partition) {
                self.lost.push(partition);
            }
        }
    }

    fn next(&mut self) -> Option<Polled> {
        if !self.lost.is_empty() {
            return Some(Polled::Lost(take(&mut self.lost)));
        }
        if !self.revoking.is_empty() {
            return Some(Polled::Revoking(take(&mut self.revoking)));
        }
        let assigned = Vec::from_iter(take(&mut self.assigned));
        self.known.extend(&assigned);
        (!assigned.is_empty()).then_some(Polled::Assigned(assigned))
    }
}

impl Consumer {
    /// Like [`Self::poll`], but it also returns what a Kafka consumer would tell its rebalance
    /// listener and its commit callback. Use either this or the other polls, and not both.
    pub async fn poll_with_notices(&mut self) -> Result<Polled, Error> {
        self.notices.are_wanted = true;
        loop {
            if let Some(notice) = self.notices.next() {
                return Ok(notice);
            }
            if let Some(error) = self.committer.take_permanent_error() {
                return Err(error);
            }
            if let Some(error) = self.committer.take_error() {
                return Ok(Polled::AutoCommitFailed(error));
            }
            let events = self.poll().await?;
            if !events.is_empty() {
                return Ok(Polled::Events(events));
            }
        }
    }
}
