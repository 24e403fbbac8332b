//! Node epochs, which fence all but the latest process of a node. Without them, two live copies of
//! one node could each join a quorum.
//!
//! Every process takes an epoch when it starts, much as a Kafka broker does. A node talks only with
//! the latest process of each peer that it has accepted, in both directions, and saves that epoch
//! before it sends anything to that process.
//!
//! This is enough because of probation. A clone takes no part in a group until every other replica
//! has answered it, and each of those has by then fenced the original for good. The original can
//! come back only by restarting, which puts it on probation too. A replica that comes later or was
//! leaving may never meet the clone, and an old disk may have forgotten it. So votes, changes of
//! membership and the responses of probation carry the epochs that their senders have accepted: see
//! [`crate::Envelope::holder_epochs`]. Every later leader has thus fenced the original.
//!
//! A complete disk lets a restarted node go on without hearing every replica. But the disk may be
//! the original's, while a clone did the work. So a node also keeps the epoch that it
//! accepted before the latest, and reports it to the latest: see [`crate::Input::AcceptedBefore`].
//!
//! See `journal/identity.md`.

use std::collections::BTreeMap;

use kore_model::{NodeId, Response, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Incarnation;

/// Orders the processes of one node. No two have the same epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u64,
    /// Breaks the tie between two processes that started from copies of one disk.
    pub incarnation: Incarnation,
}

/// How a process's epoch compares with the latest that is known of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EpochOrder {
    /// A later process has been accepted. This one must stop.
    Fenced(Epoch),
    /// It is the latest process that has been accepted.
    Current,
    /// It may be accepted, if it is the process that answers at the node's address.
    Newer,
}

/// The latest two epochs of each node, this one included. They only ever rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epochs {
    latest: BTreeMap<NodeId, Epoch>,
    previous: BTreeMap<NodeId, Epoch>,
}

impl Epochs {
    /// Chooses and records the epoch of a process that is starting.
    ///
    /// The epoch is at least the wall clock, so that an old copy of a disk gets past the epochs
    /// that it has forgotten. If the clock is wrong too, a peer reports a later epoch. The process
    /// then saves that epoch, and starts again.
    pub fn begin(&mut self, node: NodeId, incarnation: Incarnation, wall: Timestamp) -> Epoch {
        let next = self.of(node).map_or(0, |last| last.number.saturating_add(1));
        let epoch = Epoch { number: next.max(wall.0), incarnation };
        self.raise(node, epoch);
        epoch
    }

    /// The node's latest epoch.
    pub fn of(&self, node: NodeId) -> Option<Epoch> {
        self.latest.get(&node).copied()
    }

    /// The node's epoch before the latest.
    pub fn previous(&self, node: NodeId) -> Option<Epoch> {
        self.previous.get(&node).copied()
    }

    /// The node's latest epoch and the one before it.
    pub fn last_two(&self, node: NodeId) -> [Option<Epoch>; 2] {
        [self.of(node), self.previous(node)]
    }

    /// Whether [`Self::raise`] would record the epoch.
    pub fn is_news(&self, node: NodeId, epoch: Epoch) -> bool {
        Some(epoch) > self.previous(node) && Some(epoch) != self.of(node)
    }

    pub fn compare(&self, node: NodeId, epoch: Epoch) -> EpochOrder {
        match self.of(node) {
            Some(latest) if latest > epoch => EpochOrder::Fenced(latest),
            Some(latest) if latest == epoch => EpochOrder::Current,
            _ => EpochOrder::Newer,
        }
    }

    /// Records an epoch of the node. The latest two are kept.
    pub fn raise(&mut self, node: NodeId, epoch: Epoch) {
        let latest = self.latest.entry(node).or_insert(epoch);
        if *latest != epoch {
            let earlier = epoch.min(*latest);
            *latest = epoch.max(*latest);
            let previous = self.previous.entry(node).or_insert(earlier);
            *previous = earlier.max(*previous);
        }
    }

    /// Adds to a response's term report the incarnations that this process talks with, so that a
    /// client can tell whether its quorum mixes a node with its clone. Every response passes
    /// through here on its way out. `own` is this process's epoch, which may have been fenced.
    pub fn name_processes(&self, own: Epoch, response: &mut Response) {
        if let Some(report) = response.term_report_mut() {
            let this = report.node;
            let epoch = |node| if node == this { Some(own) } else { self.of(node) };
            report.set_incarnations(|node| Some(epoch(node)?.incarnation.0));
        }
    }

    /// Combines two sets of epochs, and keeps the latest two of each node.
    pub fn merge(mut self, other: Self) -> Self {
        for (node, epoch) in other.latest.into_iter().chain(other.previous) {
            self.raise(node, epoch);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(1);

    #[test]
    fn an_epoch_rises_though_the_clock_goes_back_or_the_disk_is_old() {
        let mut disk = Epochs::default();
        let mut old_disk = disk.clone();
        let first = disk.begin(NODE, Incarnation(9), Timestamp(100));
        let second = disk.begin(NODE, Incarnation(8), Timestamp(50));
        let third = old_disk.begin(NODE, Incarnation(7), Timestamp(200));
        assert!(first < second && second < third);
    }

    #[test]
    fn of_two_copies_that_start_together_one_is_fenced_for_good() {
        let begin = |it| Epochs::default().begin(NODE, Incarnation(it), Timestamp(100));
        let (loser, winner, mut peer) = (begin(1), begin(2), Epochs::default());
        peer.raise(NODE, loser);
        assert_eq!(peer.compare(NODE, winner), EpochOrder::Newer);
        peer.raise(NODE, winner);
        peer.raise(NODE, loser);
        assert_eq!(peer.compare(NODE, loser), EpochOrder::Fenced(winner));
        assert_eq!(peer.compare(NODE, winner), EpochOrder::Current);
        assert_eq!(Epochs::default().merge(peer).previous(NODE), Some(loser));
    }
}
