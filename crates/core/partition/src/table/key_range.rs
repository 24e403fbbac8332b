//! The two orders of a table's keys, and the part of one that a scan has yet to read.

use std::cmp::Ordering;
use std::ops::Bound::{self, Included};
use std::sync::Arc;

use bytes::Bytes;
use kore_model::{Key, Layout, PartitionId, Scan, limits, unqualify};

/// What keeps keys together. Within that, they sort by their own bytes, and then by routing key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sorting {
    ByPartition,
    /// So a small merchant's rows are not scattered among those of a large neighbour.
    ByRoutingKey,
}

/// A stored key, in one [`Sorting`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OrderedKey {
    /// Its partition's rank in the Raft group. It is `None` if it sorts by routing key.
    rank: Option<u32>,
    stored: Arc<[u8]>,
}

/// Encloses the keys of one partition that a scan has yet to return. Its two ends may not be wanted.
pub(crate) struct KeyRange {
    first: OrderedKey,
    last: OrderedKey,
}

impl Sorting {
    pub fn of(scan: &Scan) -> Self {
        if scan.routing_key.is_some() { Self::ByRoutingKey } else { Self::ByPartition }
    }

    pub fn covers(self, routing_key: Option<&[u8]>) -> bool {
        self == Self::ByPartition || routing_key.is_some()
    }
}

impl KeyRange {
    pub fn new(scan: &Scan, partition: PartitionId, layout: Layout) -> Self {
        let rank = scan.routing_key.is_none().then(|| layout.rank(partition) as u32);
        let key = |bytes: &[u8], routing_key: Option<&[u8]>| {
            let routing_key = scan.routing_key.clone().or(routing_key.map(Bytes::copy_from_slice));
            let key = Key { routing_key, ..Key::new("", bytes.to_vec()) };
            OrderedKey { rank, stored: key.qualified().as_deref().unwrap_or(bytes).into() }
        };
        let after_prefix = [&scan.prefix[..], &[u8::MAX; limits::KEY_BYTES + 1]].concat();
        let mut first = key((&scan.prefix).max(&scan.from), None);
        let mut last = key(scan.to.as_deref().unwrap_or(&after_prefix).min(&after_prefix), None);
        let (bytes, routing_key) = unqualify(&scan.cursor);
        match scan.is_reversed {
            _ if scan.cursor.is_empty() => {}
            false => first = first.max(key(bytes, routing_key)),
            true => last = last.min(key(bytes, routing_key)),
        }
        Self { first: first.min(last.clone()), last }
    }

    pub fn sorting(&self) -> Sorting {
        if self.first.rank.is_some() { Sorting::ByPartition } else { Sorting::ByRoutingKey }
    }

    pub fn bounds(&self) -> (Bound<&OrderedKey>, Bound<&OrderedKey>) {
        (Included(&self.first), Included(&self.last))
    }
}

impl OrderedKey {
    pub fn new(stored: &[u8], layout: Layout) -> Self {
        Self::sorted(stored.into(), Sorting::ByPartition, layout)
    }

    pub fn sorted(stored: Arc<[u8]>, sorting: Sorting, layout: Layout) -> Self {
        let rank = || layout.rank_of_stored_key(&stored) as u32;
        Self { rank: (sorting == Sorting::ByPartition).then(rank), stored }
    }

    /// The same key as it sorts by routing key, if it has one.
    pub fn by_routing_key(&self) -> Option<Self> {
        unqualify(&self.stored).1.map(|_| Self { rank: None, stored: self.stored.clone() })
    }

    pub fn by_partition(&self, layout: Layout) -> Self {
        Self::sorted(self.stored.clone(), Sorting::ByPartition, layout)
    }

    pub fn stored(&self) -> &[u8] {
        &self.stored
    }
}

impl Ord for OrderedKey {
    fn cmp(&self, other: &Self) -> Ordering {
        self.rank.cmp(&other.rank).then_with(|| match self.rank {
            Some(_) => unqualify(&self.stored).cmp(&unqualify(&other.stored)),
            // A stored key begins with its routing key.
            None => self.stored.cmp(&other.stored),
        })
    }
}

impl PartialOrd for OrderedKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
