//! The rows that a table had when each of its snapshots was taken, and has since changed.
//!
//! Each snapshot has a mark, and later ones have higher marks. The first change to a key after the
//! newest mark saves what the key held, under that mark. So a snapshot's row is the first one saved
//! under its own mark or a higher one, and is the table's present row if there is none. A write costs
//! the same however many snapshots there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use itertools::Either;
use kore_model::{Layout, Timestamp, Version};
use smallvec::SmallVec;

use super::key_range::{KeyRange, OrderedKey, Sorting};
use super::row::RowRef;

/// About what the tree and the allocator add to a saved row's key and value.
pub(super) const ENTRY_BYTES: usize = 160;

/// Orders a Raft group's snapshots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Mark(pub u64);

/// A copy of a row, less its key.
#[derive(Clone, Debug)]
pub(crate) struct SavedRow {
    pub value: Box<[u8]>,
    pub version: Version,
    pub expires: Option<Timestamp>,
    pub stored_bytes: usize,
}

/// What one key held, in order of mark. `None` says that it had no row.
type History = SmallVec<[(Mark, Option<SavedRow>); 1]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct OldRows {
    marks: BTreeSet<Mark>,
    keys: BTreeMap<OrderedKey, History>,
    /// Those of them that have a routing key, sorted by that.
    routed_keys: BTreeSet<OrderedKey>,
    bytes: usize,
    /// The highest [`super::Table::copy_bytes`] at any mark.
    pub copy_bytes: usize,
    /// Whether a mark has been removed since the last pass of [`Self::collect`] began.
    has_garbage: bool,
    /// The last key that the pass under way has visited.
    collected_to: Option<OrderedKey>,
}

impl SavedRow {
    pub fn new((row, stored_bytes): (RowRef, usize)) -> Self {
        Self { value: row.value.into(), version: row.version, expires: row.expires, stored_bytes }
    }

    /// The row and its size as stored.
    pub fn with_key<'a>(&'a self, key: &'a [u8]) -> (RowRef<'a>, usize) {
        let Self { value, version, expires, stored_bytes } = self;
        (RowRef { key, version: *version, expires: *expires, value }, *stored_bytes)
    }
}

/// About the memory that it takes to remember what a key held.
pub(crate) fn saved_bytes(key: &[u8], row: Option<&SavedRow>) -> usize {
    ENTRY_BYTES + key.len() + row.map_or(0, |row| row.value.len())
}

impl OldRows {
    pub fn add_mark(&mut self, mark: Mark) {
        assert!(self.marks.last() < Some(&mark), "a later snapshot has a higher mark");
        self.marks.insert(mark);
    }

    pub fn remove_mark(&mut self, mark: Mark) {
        self.has_garbage |= self.marks.remove(&mark);
    }

    pub fn remove_all_marks(&mut self) {
        self.has_garbage |= !std::mem::take(&mut self.marks).is_empty();
    }

    pub fn has_mark(&self, mark: Mark) -> bool {
        self.marks.contains(&mark)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether [`Self::collect`] has work to do.
    pub fn is_collecting(&self) -> bool {
        self.has_garbage || self.collected_to.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.keys.is_empty()
    }

    /// Must be called before any change to the key, with its row and the row's size.
    pub fn save(&mut self, key: &[u8], layout: Layout, row: Option<(RowRef, usize)>) {
        let Some(&newest) = self.marks.last() else { return };
        let history = self.keys.entry(OrderedKey::new(key, layout)).or_insert_with_key(|key| {
            self.routed_keys.extend(key.by_routing_key());
            History::new()
        });
        if history.last().is_none_or(|(mark, _)| *mark < newest) {
            let row = row.map(SavedRow::new);
            self.bytes += saved_bytes(key, row.as_ref());
            history.push((newest, row));
        }
    }

    /// What the key held at the mark, or `None` if it has not changed since.
    pub fn at(&self, key: &OrderedKey, mark: Mark) -> Option<Option<&SavedRow>> {
        let history = self.keys.get(key)?;
        let (_, row) = history.get(history.partition_point(|(saved, _)| *saved < mark))?;
        Some(row.as_ref())
    }

    pub fn keys_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> impl DoubleEndedIterator<Item = &'a OrderedKey> + use<'a> {
        match range.sorting() {
            Sorting::ByPartition => Either::Left(self.keys.range(range.bounds()).map(|it| it.0)),
            Sorting::ByRoutingKey => Either::Right(self.routed_keys.range(range.bounds())),
        }
    }

    /// Visits up to `steps_max` keys, and frees the rows that no snapshot can read. To free millions
    /// at once would stall the shard. Returns how many keys it visited.
    pub fn collect(&mut self, steps_max: usize) -> usize {
        let from = match self.collected_to.take() {
            Some(key) => Excluded(key),
            None if std::mem::take(&mut self.has_garbage) => Unbounded,
            None => return 0,
        };
        let (mut steps, mut emptied) = (0, Vec::new());
        for (key, history) in self.keys.range_mut((from, Unbounded)).take(steps_max) {
            let mut earlier = Unbounded;
            history.retain(|(mark, row)| {
                let first_reader = self.marks.range((earlier, Unbounded)).next();
                let is_read = first_reader.is_some_and(|reader| reader <= mark);
                earlier = Excluded(*mark);
                if !is_read {
                    self.bytes -= saved_bytes(key.stored(), row.as_ref());
                }
                is_read
            });
            emptied.extend(history.is_empty().then(|| key.clone()));
            steps += 1;
            if steps == steps_max {
                self.collected_to = Some(key.clone());
            }
        }
        for key in &emptied {
            self.keys.remove(key);
            key.by_routing_key().map(|it| self.routed_keys.remove(&it));
        }
        steps
    }
}
