//! The rows that a table had when each of its snapshots was taken, and has since changed.
//!
//! Each snapshot has a mark, and later ones have higher marks. The first change to a key after the
//! newest mark saves what the key held, under that mark. So a snapshot's row is the first one saved
//! under its own mark or a higher one, and is the table's present row if there is none. A write costs
//! the same however many snapshots there are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use itertools::Either;
use kore_model::{Layout, Timestamp, Version};
use smallvec::SmallVec;

use super::key_range::{KeyRange, OrderedKey, Sorting};
use super::old_slots::OldSlots;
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

/// What one key or slot held, in order of mark. `None` says that it had no row.
pub(super) type History<T> = SmallVec<[(Mark, Option<T>); 1]>;

#[derive(Clone, Debug, Default)]
pub(crate) struct OldRows {
    marks: BTreeSet<Mark>,
    keys: BTreeMap<OrderedKey, History<SavedRow>>,
    /// Those of them that have a routing key, sorted by that.
    routed_keys: BTreeSet<OrderedKey>,
    slots: OldSlots,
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

/// What was held at the mark, or `None` if that has not changed since.
pub(super) fn held_at<T>(history: &History<T>, mark: Mark) -> Option<Option<&T>> {
    let (_, held) = history.get(history.partition_point(|(saved, _)| *saved < mark))?;
    Some(held.as_ref())
}

/// Removes what the snapshots with these marks cannot read, and passes that to `forget`.
pub(super) fn retain_read<T>(
    history: &mut History<T>,
    marks: &BTreeSet<Mark>,
    mut forget: impl FnMut(Option<&T>),
) {
    let mut earlier = Unbounded;
    history.retain(|(mark, held)| {
        let first_reader = marks.range((earlier, Unbounded)).next();
        let is_read = first_reader.is_some_and(|reader| reader <= mark);
        earlier = Excluded(*mark);
        if !is_read {
            forget(held.as_ref());
        }
        is_read
    });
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

    pub fn newest_mark(&self) -> Option<Mark> {
        self.marks.last().copied()
    }

    pub fn has_mark(&self, mark: Mark) -> bool {
        self.marks.contains(&mark)
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.slots.bytes()
    }

    /// Whether [`Self::collect`] has work to do.
    pub fn is_collecting(&self) -> bool {
        self.has_garbage || self.collected_to.is_some() || self.slots.collects_from.is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.bytes() == 0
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

    /// Must be called for each slot that a row is written to, moved to or taken from, with the key that
    /// the slot held.
    pub fn save_slot(&mut self, slot: u32, layout: Layout, held: Option<&[u8]>) {
        let Some(&newest) = self.marks.last() else { return };
        self.slots.save(slot, newest, || held.map(|key| OrderedKey::new(key, layout)));
    }

    /// Those of these slots that have changed since the mark, in order, with the keys that they then held.
    pub fn changed_slots(
        &self,
        slots: Range<u32>,
        mark: Mark,
    ) -> impl Iterator<Item = (u32, Option<&OrderedKey>)> {
        self.slots.changed(slots, mark)
    }

    /// What the key held at the mark, or `None` if it has not changed since.
    pub fn at(&self, key: &OrderedKey, mark: Mark) -> Option<Option<&SavedRow>> {
        held_at(self.keys.get(key)?, mark)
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

    /// Visits up to `steps_max` keys and slots, and frees the rows that no snapshot can read. To free millions
    /// at once would stall the shard. Returns how many it visited.
    pub fn collect(&mut self, steps_max: usize) -> usize {
        let steps = self.slots.collect(&self.marks, steps_max);
        let from = match self.collected_to.take() {
            Some(key) => Excluded(key),
            None if self.slots.collects_from.is_none() && std::mem::take(&mut self.has_garbage) => {
                self.slots.collects_from = Some(0);
                Unbounded
            }
            None => return steps,
        };
        let (slot_steps, mut steps, mut emptied) = (steps, 0, Vec::new());
        for (key, history) in self.keys.range_mut((from, Unbounded)).take(steps_max) {
            retain_read(history, &self.marks, |row| self.bytes -= saved_bytes(key.stored(), row));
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
        steps + slot_steps
    }
}
