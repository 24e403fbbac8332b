//! Which subscription serves each partition of a tail, and how far each has been read.
//!
//! A page is taken only from its partition's own subscription, and only if it begins exactly where
//! the last one ended. So no failover can skip an event or repeat one.

use std::collections::BTreeMap;

use kore_model::{NodeId, StreamPartition};
use kore_wire::{Page, Position, Start};

/// Partitions that move to a node get a new subscription, so as not to disturb those already
/// there. Beyond this many on one node, they are merged.
const PER_NODE_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubscriptionId(u64);

/// A subscription to open.
#[derive(Debug, PartialEq, Eq)]
pub struct Opening {
    pub id: SubscriptionId,
    pub node: NodeId,
    pub from: Vec<Position>,
}

#[derive(Debug)]
pub struct Subscriptions {
    cursors: BTreeMap<StreamPartition, Cursor>,
    nodes: BTreeMap<SubscriptionId, NodeId>,
    last_id: u64,
}

#[derive(Debug)]
struct Cursor {
    next: Start,
    server: Option<SubscriptionId>,
}

impl Subscriptions {
    pub fn new(from: impl IntoIterator<Item = Position>) -> Self {
        let cursor = |from: Position| (from.partition, Cursor { next: from.start, server: None });
        Self { cursors: from.into_iter().map(cursor).collect(), nodes: BTreeMap::new(), last_id: 0 }
    }

    /// Gives each partition that lacks a subscription to its leader, if it has one.
    pub fn assign(
        &mut self,
        mut leader: impl FnMut(StreamPartition) -> Option<NodeId>,
    ) -> Vec<Opening> {
        let mut arrivals = BTreeMap::<NodeId, Vec<StreamPartition>>::new();
        for partition in self.served_by(None) {
            if let Some(node) = leader(partition) {
                arrivals.entry(node).or_default().push(partition);
            }
        }
        arrivals.into_iter().map(|(node, partitions)| self.open(node, partitions)).collect()
    }

    /// Whether the page is the next one of its partition. If not, it must be thrown away.
    pub fn take(&mut self, id: SubscriptionId, page: &Page) -> bool {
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

    /// The subscription has stopped serving the partition.
    pub fn stop(&mut self, id: SubscriptionId, partition: StreamPartition) {
        if let Some(cursor) = self.cursors.get_mut(&partition) {
            cursor.server.take_if(|server| *server == id);
        }
        if !self.cursors.values().any(|cursor| cursor.server == Some(id)) {
            self.nodes.remove(&id);
        }
    }

    pub fn close(&mut self, id: SubscriptionId) {
        self.nodes.remove(&id);
        for cursor in self.cursors.values_mut() {
            cursor.server.take_if(|server| *server == id);
        }
    }

    /// `None` once the subscription is of no more use.
    pub fn node(&self, id: SubscriptionId) -> Option<NodeId> {
        self.nodes.get(&id).copied()
    }

    pub fn all_are_served(&self) -> bool {
        self.cursors.values().all(|cursor| cursor.server.is_some())
    }

    fn open(&mut self, node: NodeId, mut partitions: Vec<StreamPartition>) -> Opening {
        let siblings = self.nodes.iter().filter(|(_, on)| **on == node).map(|(&id, _)| id);
        let siblings: Vec<SubscriptionId> = siblings.collect();
        if siblings.len() >= PER_NODE_MAX {
            for id in siblings {
                partitions.extend(self.served_by(Some(id)));
                self.nodes.remove(&id);
            }
        }
        self.last_id += 1;
        let id = SubscriptionId(self.last_id);
        self.nodes.insert(id, node);
        let from = partitions.into_iter().filter_map(|partition| {
            let cursor = self.cursors.get_mut(&partition)?;
            cursor.server = Some(id);
            Some(Position { partition, start: cursor.next })
        });
        Opening { id, node, from: from.collect() }
    }

    fn served_by(&self, server: Option<SubscriptionId>) -> Vec<StreamPartition> {
        let served = self.cursors.iter().filter(|(_, cursor)| cursor.server == server);
        served.map(|(&partition, _)| partition).collect()
    }
}
