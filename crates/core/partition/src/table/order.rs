//! An ordered index of a table's keys, which exists only while the table is being scanned.
//!
//! It covers the keys with one prefix, and is built a few pages of rows at a time while the table
//! goes on changing. Two things stay true:
//!
//! - Every key in the index has a row.
//! - Every row that the prefix covers, on a page before `next_page`, is in the index. So a row is
//!   noted whenever it is written or moved, since it may land on such a page.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use kore_model::{Key, Layout, Scan, unqualify};

use super::store::RowStore;

/// A stored key. It sorts by its partition, then by the key's own bytes, and then by its routing key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct OrderedKey {
    rank: usize,
    stored: Box<[u8]>,
}

#[derive(Clone, Debug)]
pub(super) struct KeyOrder {
    layout: Layout,
    prefix: Vec<u8>,
    keys: BTreeSet<OrderedKey>,
    /// The first page of rows that has yet to be indexed, or `None` once the index is complete.
    next_page: Option<usize>,
}

/// One partition's keys with a prefix that come after a cursor.
pub(crate) struct KeyRange<'a> {
    rank: usize,
    prefix: &'a [u8],
    start: Bound<OrderedKey>,
}

impl<'a> KeyRange<'a> {
    pub fn new(scan: &'a Scan, layout: Layout) -> Self {
        let (rank, prefix) = (layout.rank(scan.partition), &*scan.prefix);
        let key = |stored: &[u8]| OrderedKey { rank, stored: stored.into() };
        let first = Key::new("", prefix.to_vec()).qualified();
        let (first, cursor) = (key(first.as_deref().unwrap_or(prefix)), key(&scan.cursor));
        Self {
            rank,
            prefix,
            start: if cursor < first { Included(first) } else { Excluded(cursor) },
        }
    }

    /// Bounds that start where the range does. They go on [past its end](Self::is_past).
    pub fn bounds(&self) -> (Bound<OrderedKey>, Bound<OrderedKey>) {
        (self.start.clone(), Unbounded)
    }

    /// Whether a key within [`Self::bounds`] comes after the range.
    pub fn is_past(&self, key: &OrderedKey) -> bool {
        key.rank != self.rank || !unqualify(&key.stored).0.starts_with(self.prefix)
    }
}

impl OrderedKey {
    pub fn new(stored: &[u8], layout: Layout) -> Self {
        Self { rank: layout.rank_of_stored_key(stored), stored: stored.into() }
    }
    pub fn stored(&self) -> &[u8] {
        &self.stored
    }
}

impl Ord for OrderedKey {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.rank, unqualify(&self.stored)).cmp(&(other.rank, unqualify(&other.stored)))
    }
}

impl PartialOrd for OrderedKey {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl KeyOrder {
    pub fn new(prefix: &[u8], layout: Layout) -> Self {
        Self { layout, prefix: prefix.into(), keys: BTreeSet::new(), next_page: Some(0) }
    }

    /// Notes a row that has been written or moved.
    pub fn insert(&mut self, stored: &[u8]) {
        if self.covers(stored) {
            self.keys.insert(OrderedKey::new(stored, self.layout));
        }
    }

    pub fn remove(&mut self, stored: &[u8]) {
        if self.covers(stored) {
            self.keys.remove(&OrderedKey::new(stored, self.layout));
        }
    }

    /// Widens the index to cover `prefix`, and indexes about `steps_max` more rows if any are left.
    /// Returns how many.
    ///
    /// The prefix only ever gets shorter, so concurrent scans cannot undo each other's progress.
    pub fn build(&mut self, prefix: &[u8], store: &RowStore, steps_max: usize) -> usize {
        if !prefix.starts_with(&self.prefix) {
            let common = prefix.iter().zip(&self.prefix).take_while(|(a, b)| a == b).count();
            self.prefix.truncate(common);
            self.next_page = Some(0);
        }
        let mut steps = 0;
        while let Some(page) = self.next_page.filter(|_| steps < steps_max) {
            for key in store.keys_on(page) {
                self.insert(key);
                // Comparing and copying a long key costs as much as several short ones.
                steps += 1 + key.len() / 256;
            }
            steps += 1;
            self.next_page = Some(page + 1).filter(|&next| store.has_pages_from(next));
        }
        steps
    }

    /// The keys from the range's start on, or `None` if the index is incomplete.
    pub fn keys_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> Option<impl Iterator<Item = &'a OrderedKey> + use<'a>> {
        assert!(range.prefix.starts_with(&self.prefix), "the index was built for this prefix");
        self.next_page.is_none().then(|| self.keys.range(range.bounds()))
    }

    /// Frees up to `steps_max` keys, and returns whether none is left. To free millions at once
    /// would stall the shard.
    pub fn release(&mut self, steps_max: usize) -> bool {
        self.next_page = Some(0);
        (0..steps_max).any(|_| self.keys.pop_last().is_none())
    }

    fn covers(&self, stored: &[u8]) -> bool {
        unqualify(stored).0.starts_with(&self.prefix)
    }
}
