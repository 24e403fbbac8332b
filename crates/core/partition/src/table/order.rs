//! Ordered indexes of a table's keys. An ordered table keeps them, and any other has them only while
//! it is being scanned.
//!
//! An index covers the keys with one prefix, and is built a few pages of rows at a time while the
//! table goes on changing. Two things stay true:
//!
//! - Every key in the index has a row.
//! - Every row that the index covers is in it, unless the row's page has yet to be visited. So a row
//!   is noted whenever it is written or moved.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use kore_model::{Layout, unqualify};

use super::Table;
use super::indexes::{Entries, SecondaryIndex};
use super::key_range::{KeyRange, OrderedKey, Sorting};
use super::store::RowStore;

/// What a key takes in an index besides its bytes: its counts of references, and its part of a node.
const KEY_OVERHEAD_BYTES: usize = 72;

#[derive(Clone, Debug)]
pub(super) struct KeyOrder {
    layout: Layout,
    /// At most one of each sorting.
    indexes: Vec<Index>,
}

#[derive(Clone, Debug)]
struct Index {
    sorting: Sorting,
    prefix: Vec<u8>,
    keys: BTreeSet<OrderedKey>,
    /// The length of all the keys.
    key_bytes: usize,
    /// The pages below this number have yet to be visited.
    pages_left: usize,
}

/// Dropped indexes, of keys and secondary ones, until they have been freed. They are no part of the replicated state.
#[derive(Clone, Debug, Default)]
pub(crate) struct DroppedOrders(Vec<KeyOrder>, Vec<Entries>);

impl Hash for DroppedOrders {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl DroppedOrders {
    /// Frees the table's rows, and keeps its indexes.
    pub fn add(&mut self, table: Table) {
        self.0.extend(table.order.map(|order| *order));
        table.indexes.into_iter().for_each(|it| self.add_index(it));
    }

    pub fn add_index(&mut self, index: SecondaryIndex) {
        self.1.push(index.into_entries());
    }

    /// Frees up to `steps_max` keys, and returns whether there was anything to free.
    pub fn release(&mut self, steps_max: usize) -> bool {
        let has_work = !self.0.is_empty() || !self.1.is_empty();
        self.1.pop_if(|entries| (0..steps_max).any(|_| entries.pop_last().is_none()));
        self.0.pop_if(|order| order.release(steps_max));
        has_work
    }
}

impl Index {
    fn insert(&mut self, key: OrderedKey) {
        self.key_bytes += key.stored().len();
        let old = self.keys.replace(key);
        self.forget(old);
    }

    fn remove(&mut self, key: OrderedKey) {
        let old = self.keys.take(&key);
        self.forget(old);
    }

    /// Returns false if no key was left.
    fn remove_last(&mut self) -> bool {
        let old = self.keys.pop_last();
        self.forget(old)
    }

    fn forget(&mut self, old: Option<OrderedKey>) -> bool {
        old.map(|key| self.key_bytes -= key.stored().len()).is_some()
    }
}

impl KeyOrder {
    pub fn new(layout: Layout) -> Self {
        Self { layout, indexes: Vec::new() }
    }

    /// About how much memory the indexes take.
    pub fn bytes(&self) -> usize {
        self.indexes.iter().map(|it| it.key_bytes + it.keys.len() * KEY_OVERHEAD_BYTES).sum()
    }

    /// Whether an index has every key with the prefix.
    pub fn covers(&self, sorting: Sorting, prefix: &[u8]) -> bool {
        let mut whole = self.indexes.iter().filter(|it| it.pages_left == 0);
        whole.any(|it| it.sorting == sorting && prefix.starts_with(&it.prefix))
    }

    /// Notes a row that has been written or moved. The indexes share one copy of its key.
    pub fn insert(&mut self, stored: &[u8]) {
        self.for_each_index(stored, Index::insert);
    }

    pub fn remove(&mut self, stored: &[u8]) {
        self.for_each_index(stored, Index::remove);
    }

    /// Widens an index to cover `prefix`, and visits about `steps_max` more rows if any are left.
    /// Returns how many.
    ///
    /// The prefix only ever gets shorter, so concurrent scans cannot undo each other's progress.
    pub fn build(
        &mut self,
        sorting: Sorting,
        prefix: &[u8],
        store: &RowStore,
        steps_max: usize,
    ) -> usize {
        let at = self.indexes.iter().position(|it| it.sorting == sorting).unwrap_or_else(|| {
            let (prefix, keys) = (prefix.into(), BTreeSet::new());
            self.indexes.push(Index {
                sorting,
                prefix,
                keys,
                key_bytes: 0,
                pages_left: usize::MAX,
            });
            self.indexes.len() - 1
        });
        let index = &mut self.indexes[at];
        if !prefix.starts_with(&index.prefix) {
            let common = prefix.iter().zip(&index.prefix).take_while(|(a, b)| a == b).count();
            index.prefix.truncate(common);
            index.pages_left = usize::MAX;
        }
        let end = index.pages_left.min(store.page_bound());
        let (mut page, mut steps) = (end, 0);
        while page > 0 && steps < steps_max {
            (page, steps) = (page - 1, steps + 1);
            for key in store.keys_on(page) {
                self.insert(key);
                // Comparing and copying a long key costs as much as several short ones.
                steps += 1 + key.len() / 256;
            }
        }
        // Every index has seen those pages.
        for index in
            self.indexes.iter_mut().filter(|it| it.pages_left.min(store.page_bound()) <= end)
        {
            index.pages_left = index.pages_left.min(page);
        }
        steps
    }

    /// The range's keys in ascending order, or `None` if their index is incomplete.
    pub fn keys_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> Option<impl DoubleEndedIterator<Item = &'a OrderedKey> + use<'a>> {
        let index = self.indexes.iter().find(|it| it.sorting == range.sorting())?;
        (index.pages_left == 0).then(|| index.keys.range(range.bounds()))
    }

    /// Frees up to `steps_max` keys, and returns whether none is left. To free millions at once
    /// would stall the shard.
    pub fn release(&mut self, steps_max: usize) -> bool {
        self.indexes.pop_if(|index| {
            index.pages_left = usize::MAX;
            (0..steps_max).any(|_| !index.remove_last())
        });
        self.indexes.is_empty()
    }

    /// Passes the key to each index that covers it.
    fn for_each_index(&mut self, stored: &[u8], act: impl Fn(&mut Index, OrderedKey)) {
        let ((bytes, routing_key), mut copy) = (unqualify(stored), None::<Arc<[u8]>>);
        for index in &mut self.indexes {
            let sorting = index.sorting;
            if bytes.starts_with(&index.prefix) && sorting.covers(routing_key) {
                let stored = copy.get_or_insert_with(|| stored.into()).clone();
                act(index, OrderedKey::sorted(stored, sorting, self.layout));
            }
        }
    }
}
