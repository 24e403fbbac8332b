//! Tracks which subscription serves each partition of a tail, and how far each partition has been
//! read.
//!
//! - A page is accepted only from its partition's current subscription, and only if it begins
//!   exactly where the previous page ended. So no failover can skip or repeat an event.
//! - A silent subscription may only be slow. It loses a partition only once another node leads that
//!   partition.
//! - A partition goes to a follower only when its leader has just redirected it there. When that
//!   subscription ends, for any reason, the partition goes back to its leader.

use std::collections::{BTreeMap, BTreeSet};

use hashbrown::HashMap;
use itertools::Itertools;
use kore_model::{NodeId, StreamPartition};
use kore_wire::{Page, ReadPosition, Start, TailRole};

/// Partitions that move to a node get a new subscription, so that those already there are not
/// disturbed. Beyond this many subscriptions on one node, they are merged.
const PER_NODE_MAX: usize = 4;

/// Identifies one subscription of a tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionId(u64);

/// A subscription that the caller must open.
#[derive(Debug, PartialEq, Eq)]
pub struct NewSubscription {
    pub id: SubscriptionId,
    pub node: NodeId,
    pub role: TailRole,
    pub from: Vec<ReadPosition>,
}

/// The subscriptions and read positions of one tail.
#[derive(Debug)]
pub struct TailSubscriptions {
    /// Every page looks one up. What leaves it is sorted by partition.
    cursors: HashMap<StreamPartition, Cursor>,
    nodes: BTreeMap<SubscriptionId, (NodeId, TailRole)>,
    silent: BTreeSet<SubscriptionId>,
    last_id: u64,
}

#[derive(Debug)]
struct Cursor {
    next: Start,
    server: Option<SubscriptionId>,
    /// The follower to try next.
    preferred_follower: Option<NodeId>,
}

impl TailSubscriptions {
    pub fn new(from: impl IntoIterator<Item = ReadPosition>) -> Self {
        let (cursors, nodes, silent) = Default::default();
        let mut subscriptions = Self { cursors, nodes, silent, last_id: 0 };
        subscriptions.add(from);
        subscriptions
    }

    /// Adds partitions that the tail does not have yet.
    pub fn add(&mut self, from: impl IntoIterator<Item = ReadPosition>) {
        let cursor = |from: ReadPosition| {
            (from.partition, Cursor { next: from.start, server: None, preferred_follower: None })
        };
        self.cursors.extend(from.into_iter().map(cursor));
    }

    /// Assigns each partition that has no live subscription to its preferred follower, or else to
    /// its leader if one is known. Returns the subscriptions to open.
    pub fn assign(
        &mut self,
        mut leader: impl FnMut(StreamPartition) -> Option<NodeId>,
    ) -> Vec<NewSubscription> {
        self.silent.retain(|id| self.nodes.contains_key(id));
        for id in self.silent.clone() {
            for partition in self.served_by(Some(id)) {
                if leader(partition).is_some_and(|leader| Some(leader) != self.node(id)) {
                    self.stop(id, partition);
                }
            }
        }
        let mut arrivals = BTreeMap::<_, Vec<StreamPartition>>::new();
        for partition in self.served_by(None) {
            let preferred_follower =
                self.cursors.get_mut(&partition).and_then(|it| it.preferred_follower.take());
            let follower = preferred_follower.map(|node| (node, TailRole::Follower));
            if let Some(server_node) =
                follower.or_else(|| Some((leader(partition)?, TailRole::Leader)))
            {
                arrivals.entry(server_node).or_default().push(partition);
            }
        }
        arrivals
            .into_iter()
            .map(|(server_node, partitions)| self.open(server_node, partitions))
            .collect()
    }

    /// Returns whether the page is the next one of its partition. If it is not, the caller must
    /// discard it.
    pub fn accept_page(&mut self, id: SubscriptionId, page: &Page) -> bool {
        let Some(cursor) = self.cursors.get_mut(&page.partition) else { return false };
        if cursor.server != Some(id) {
            return false;
        }
        if matches!(cursor.next, Start::Offset(due) if due != page.first) {
            self.close(id);
            return false;
        }
        cursor.next = Start::Offset(page.next);
        true
    }

    pub fn mark_silent(&mut self, id: SubscriptionId) {
        self.silent.insert(id);
    }

    pub fn mark_live(&mut self, id: SubscriptionId) {
        self.silent.remove(&id);
    }

    /// Records that the subscription has stopped serving the partition.
    pub fn stop(&mut self, id: SubscriptionId, partition: StreamPartition) {
        if let Some(cursor) = self.cursors.get_mut(&partition) {
            cursor.server.take_if(|server| *server == id);
        }
        if !self.cursors.values().any(|cursor| cursor.server == Some(id)) {
            self.nodes.remove(&id);
        }
    }

    /// Records that this follower should serve the partition, which the subscription is about to
    /// stop.
    pub fn prefer_follower(
        &mut self,
        id: SubscriptionId,
        partition: StreamPartition,
        follower: NodeId,
    ) {
        if let Some(cursor) = self.cursors.get_mut(&partition).filter(|it| it.server == Some(id)) {
            cursor.preferred_follower = Some(follower);
        }
    }

    pub fn close(&mut self, id: SubscriptionId) {
        self.nodes.remove(&id);
        for cursor in self.cursors.values_mut() {
            cursor.server.take_if(|server| *server == id);
        }
    }

    /// Returns the subscription's node, or `None` once the subscription is no longer needed.
    pub fn node(&self, id: SubscriptionId) -> Option<NodeId> {
        self.nodes.get(&id).map(|&(node, _)| node)
    }

    pub fn all_are_served(&self) -> bool {
        let is_live = |id| !self.silent.contains(&id);
        self.cursors.values().all(|cursor| cursor.server.is_some_and(is_live))
    }

    fn open(
        &mut self,
        server_node: (NodeId, TailRole),
        mut partitions: Vec<StreamPartition>,
    ) -> NewSubscription {
        let siblings = self.nodes.iter().filter(|(_, on)| **on == server_node).map(|(&id, _)| id);
        let siblings: Vec<SubscriptionId> = siblings.collect();
        if siblings.len() >= PER_NODE_MAX {
            for id in siblings {
                partitions.extend(self.served_by(Some(id)));
                self.nodes.remove(&id);
            }
        }
        self.last_id += 1;
        let id = SubscriptionId(self.last_id);
        self.nodes.insert(id, server_node);
        let from = partitions.into_iter().filter_map(|partition| {
            let cursor = self.cursors.get_mut(&partition)?;
            cursor.server = Some(id);
            Some(ReadPosition { partition, start: cursor.next })
        });
        NewSubscription { id, node: server_node.0, role: server_node.1, from: from.collect() }
    }

    fn served_by(&self, server: Option<SubscriptionId>) -> Vec<StreamPartition> {
        let served = self.cursors.iter().filter(|(_, cursor)| cursor.server == server);
        served.map(|(&partition, _)| partition).sorted_unstable().collect()
    }
}
