//! One replica's secondary index of a table, which it derives from its rows. See `journal/indexes.md`.
//!
//! - It is built a few slots at a time, while the table goes on changing. It holds exactly the rows
//!   in the slots that it has visited, so it hears of each row that is written, moved or removed.
//! - Once it is whole, each entry has the number of the last change to its row. A removed entry stays
//!   for some seconds as a tombstone. So a reader can tell whether a range has changed since an
//!   earlier reading, and find the entries that a recent snapshot had.
//! - A row leaves without its value being parsed, unless that is small. A command of a few bytes can remove
//!   a thousand rows of a megabyte.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::ops::Bound;
use std::time::Duration;

use kore_model::{CompiledIndex, IndexDefinition, IndexSize, Instant, Membership, Name, entry_key};

use super::old_rows::Mark;
use super::page::SLOTS_MAX;
use super::row::RowRef;
use super::store::{RowStore, SlotId};

/// What an entry takes besides its bytes: its part of a node, and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: usize = 64;
/// A tombstone stays for one or two of these, unless they all take more than [`TOMBSTONE_BYTES_MAX`].
const TOMBSTONE_PERIOD: Duration = Duration::from_secs(1);
/// The period while the table has a snapshot. Between distant nodes, a cut takes seconds to reach its reader.
const SNAPSHOT_TOMBSTONE_PERIOD: Duration = Duration::from_secs(5);
const TOMBSTONE_BYTES_MAX: usize = 4 << 20;
/// The most tombstones that one tick frees.
const FORGET_STEPS: usize = 256;
/// Parsing this much of a value counts as one step.
const BYTES_PER_STEP: usize = 256;
/// From this size on, what a value was parsed to is kept.
const LARGE_VALUE_BYTES: usize = 2 << 10;

/// Each key is a row's indexed values followed by its [`entry_key`].
pub(crate) type Entries = BTreeMap<Box<[u8]>, Entry>;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Entry {
    /// The number of the last change to its row, or 0 if there has been none since the index was whole.
    pub change: u64,
    /// Where the values end.
    pub split: u16,
    pub is_tombstone: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct SecondaryIndex {
    pub name: Name,
    pub definition: IndexDefinition,
    pub compiled: CompiledIndex,
    /// Tells its numbers from those of any other replica's index, and of any earlier one.
    pub build: u64,
    entries: Entries,
    /// The indexed values of each visited row whose value is large, by its slot.
    large_rows: BTreeMap<u32, (Membership, Box<[u8]>)>,
    /// The slots below this number have yet to be visited.
    slots_left: u32,
    is_whole: bool,
    size: IndexSize,
    changes: u64,
    tombstones: Tombstones,
    /// The entry of the row that is being replaced or removed, or nothing. It is kept to be reused.
    leaving: Vec<u8>,
    arriving: Vec<u8>,
}

#[derive(Clone, Debug, Default)]
struct Tombstones {
    /// Each with its change's number, and the table's newest mark then.
    queue: VecDeque<(Box<[u8]>, u64, Option<Mark>)>,
    bytes: usize,
    /// Those up to this change may be freed.
    due: u64,
    /// When the present period began, and the last change by then.
    period: (Instant, u64),
    /// The last change whose tombstone has been freed.
    forgotten: u64,
    /// A snapshot with this mark, or an earlier one, may have a row that has no entry.
    lost_mark: Option<Mark>,
}

/// What parsing the row's value counts for.
pub(crate) fn parsing_steps(row: RowRef) -> usize {
    1 + row.value.len() / BYTES_PER_STEP
}

impl SecondaryIndex {
    pub(super) fn new(
        name: Name,
        definition: IndexDefinition,
        build: u64,
        slots_left: u32,
    ) -> Self {
        let (entries, size, tombstones, leaving, arriving) = Default::default();
        let (is_whole, changes) = (false, 0);
        Self {
            name,
            compiled: definition.compile().expect("the control group has checked it"),
            definition,
            build,
            entries,
            large_rows: BTreeMap::new(),
            slots_left,
            is_whole,
            size,
            changes,
            tombstones,
            leaving,
            arriving,
        }
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// It counts only the rows that have been visited.
    pub fn size(&self) -> IndexSize {
        IndexSize { bytes: self.size.bytes + self.tombstones.bytes as u64, ..self.size }
    }

    /// The number of the last change.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Any range may have changed as late as this, and no longer show it.
    pub fn forgotten_change(&self) -> u64 {
        self.tombstones.forgotten
    }

    /// Whether each row of the snapshot with this mark still has an entry, if only a tombstone.
    pub fn covers(&self, mark: Mark) -> bool {
        self.is_whole && Some(mark) > self.tombstones.lost_mark
    }

    /// The bounds must be in order.
    pub fn range(
        &self,
        bounds: (Bound<&[u8]>, Bound<&[u8]>),
    ) -> impl DoubleEndedIterator<Item = (&[u8], Entry)> + use<'_> {
        self.entries.range::<[u8], _>(bounds).map(|(bytes, entry)| (&**bytes, *entry))
    }

    pub(super) fn into_entries(self) -> Entries {
        self.entries
    }

    /// Takes about `steps_max` steps of the build, and returns how many. `mark` is the table's newest.
    pub(super) fn build(&mut self, rows: &RowStore, mark: Option<Mark>, steps_max: usize) -> usize {
        let mut steps = 0;
        while self.slots_left > 0 && steps < steps_max {
            self.slots_left -= 1;
            steps += usize::from(self.slots_left.is_multiple_of(SLOTS_MAX));
            if let Some(row) = rows.row_in(self.slots_left) {
                self.arrive(self.slots_left, row, mark);
                steps += parsing_steps(row);
            }
        }
        if self.slots_left == 0 && !self.is_whole {
            (self.is_whole, self.tombstones.lost_mark) = (true, mark);
        }
        steps
    }

    /// Notes a row that is about to be replaced or removed. [`Self::arrive`] or [`Self::finish_leaving`]
    /// must follow.
    pub(super) fn leave(&mut self, slot: u32, row: RowRef) {
        if self.has_visited(slot) {
            let membership = if row.value.len() >= LARGE_VALUE_BYTES {
                let (membership, values) = self.large_rows.remove(&slot).expect(IS_KEPT);
                self.size.bytes -= entry_bytes(&values) as u64;
                self.leaving.extend_from_slice(&values);
                membership
            } else {
                self.compiled.write_values(row.value, &mut self.leaving)
            };
            *self.size.count_of(membership) -= 1;
            if membership == Membership::Indexed {
                entry_key::write(row.key, &mut self.leaving);
            }
        }
    }

    /// Notes a row that has been written.
    pub(super) fn arrive(&mut self, slot: u32, row: RowRef, mark: Option<Mark>) {
        let mut bytes = take(&mut self.arriving);
        if self.has_visited(slot) {
            let membership = self.compiled.write_values(row.value, &mut bytes);
            if row.value.len() >= LARGE_VALUE_BYTES {
                self.large_rows.insert(slot, (membership, bytes[..].into()));
                self.size.bytes += entry_bytes(&bytes) as u64;
            }
            *self.size.count_of(membership) += 1;
            if membership == Membership::Indexed {
                let split = bytes.len() as u16;
                entry_key::write(row.key, &mut bytes);
                let entry = Entry { change: self.next_change(), split, is_tombstone: false };
                if self.leaving == bytes {
                    *self.entries.get_mut(&bytes[..]).expect(HAS_ENTRY) = entry;
                    self.leaving.clear();
                } else if self.entries.insert(bytes[..].into(), entry).is_none() {
                    self.size.bytes += entry_bytes(&bytes) as u64;
                }
            }
        }
        self.arriving = bytes;
        self.finish_leaving(mark);
    }

    pub(super) fn finish_leaving(&mut self, mark: Option<Mark>) {
        if self.leaving.is_empty() {
            return;
        }
        let bytes = Box::<[u8]>::from(&self.leaving[..]);
        self.leaving.clear();
        if !self.is_whole {
            return self.remove(&bytes);
        }
        let change = self.next_change();
        let entry = self.entries.get_mut(&bytes).expect(HAS_ENTRY);
        (entry.change, entry.is_tombstone) = (change, true);
        self.tombstones.bytes += entry_bytes(&bytes);
        self.tombstones.queue.push_back((bytes, change, mark));
        // Writers free more than they add, so the tombstones stay bounded however late the ticks are.
        self.forget(2);
    }

    /// Notes a row that is in another slot, with the same value.
    pub(super) fn note_move(&mut self, from: SlotId, to: SlotId, row: RowRef) {
        let (from, to) = (from.number(), to.number());
        if self.has_visited(from) != self.has_visited(to) {
            self.leave(from, row);
            self.arrive(to, row, None);
        } else if let Some(kept) = self.large_rows.remove(&from) {
            self.large_rows.insert(to, kept);
        }
    }

    /// Frees some tombstones that are old enough.
    pub(super) fn tick(&mut self, now: Instant, has_snapshot: bool) {
        let Tombstones { due, period, .. } = &mut self.tombstones;
        let length = if has_snapshot { SNAPSHOT_TOMBSTONE_PERIOD } else { TOMBSTONE_PERIOD };
        if now - period.0 >= length {
            *due = std::mem::replace(period, (now, self.changes)).1;
        }
        self.forget(FORGET_STEPS);
    }

    fn forget(&mut self, steps_max: usize) {
        for _ in 0..steps_max {
            let Tombstones { queue, bytes, due, forgotten, lost_mark, .. } = &mut self.tombstones;
            if queue.front().is_none_or(|it| it.1 > *due && *bytes <= TOMBSTONE_BYTES_MAX) {
                return;
            }
            let (entry, change, mark) = queue.pop_front().expect("it has a front");
            *bytes -= entry_bytes(&entry);
            (*forgotten, *lost_mark) = (change, mark.max(*lost_mark));
            // The row may have had the same entry again since.
            if self.entries[&entry].change == change {
                self.remove(&entry);
            }
        }
    }

    fn remove(&mut self, bytes: &[u8]) {
        self.entries.remove(bytes).expect(HAS_ENTRY);
        self.size.bytes -= entry_bytes(bytes) as u64;
    }

    fn next_change(&mut self) -> u64 {
        self.changes += u64::from(self.is_whole);
        self.changes
    }

    fn has_visited(&self, slot: u32) -> bool {
        slot >= self.slots_left
    }
}

const HAS_ENTRY: &str = "an indexed row that has been visited has an entry";
const IS_KEPT: &str = "the values of a large row that has been visited are kept";

fn entry_bytes(bytes: &[u8]) -> usize {
    ENTRY_OVERHEAD_BYTES + bytes.len()
}

#[cfg(test)]
mod tests {
    use kore_model::Version;

    use super::*;

    #[test]
    fn a_large_row_leaves_without_its_value_being_read() {
        let mut index = SecondaryIndex::new("by-n".into(), IndexDefinition::on(["/n"]), 0, 0);
        let value = format!("{:LARGE_VALUE_BYTES$}", r#"{"n":1}"#).into_bytes();
        let row = RowRef { key: b"key", version: Version(1), expires: None, value: &value };
        index.arrive(7, row, None);
        assert_eq!(index.size().rows, 1);
        index.leave(7, RowRef { value: &[0; LARGE_VALUE_BYTES], ..row });
        index.finish_leaving(None);
        assert_eq!(index.size(), IndexSize::default());
    }
}
