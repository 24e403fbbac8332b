//! Rows of nearly one size, side by side with no gaps.
//!
//! A general allocator rounds a row up by as much as a quarter, and keeps the holes that deletes
//! leave. A shelf rounds by a few bytes, and fills a hole at once with its last row, so its
//! memory follows the number of rows, down as well as up.

use fixedbitset::FixedBitSet;
use kore_model::Row;

use super::RowRef;
use super::slots::Slots;

#[derive(Clone, Debug)]
pub(super) struct Shelf {
    slot_bytes: usize,
    slots: Slots,
    len: usize,
    /// The rows that have changed since they were last saved.
    pub dirty: FixedBitSet,
    /// The rows whose keys a checkpoint has, with this value or an older one.
    pub saved: FixedBitSet,
}

/// The slot for a row of `len` bytes: a multiple of 8 up to 2 KiB, and within 1% above that.
pub(super) fn slot_bytes(len: usize) -> usize {
    len.next_multiple_of((len.next_power_of_two() >> 8).max(8))
}

impl Shelf {
    pub fn new(slot_bytes: usize) -> Self {
        let (dirty, saved) = Default::default();
        Self { slot_bytes, slots: Slots::new(slot_bytes), len: 0, dirty, saved }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.len * self.slot_bytes
    }

    pub fn packed(&self, slot: usize) -> &[u8] {
        self.slots.get(slot)
    }

    pub fn get(&self, slot: usize) -> RowRef<'_> {
        RowRef::unpack(self.packed(slot)).expect("a slot holds a row")
    }

    pub fn read(&self, slot: usize) -> Row {
        let RowRef { value, version, expires, .. } = self.get(slot);
        Row { value: self.slots.keep(slot, value), version, expires }
    }

    pub fn set(&mut self, slot: usize, row: RowRef) {
        self.slots.set(slot, row);
        self.dirty.insert(slot);
    }

    /// Returns the row's slot.
    pub fn push(&mut self, row: RowRef, saved: bool) -> usize {
        self.slots.grow(self.len);
        self.len += 1;
        self.dirty.grow(self.len.next_multiple_of(1024));
        self.saved.grow(self.dirty.len());
        self.saved.set(self.len - 1, saved);
        self.set(self.len - 1, row);
        self.len - 1
    }

    /// Moves the last row into the slot, unless it is the last.
    pub fn swap_remove(&mut self, slot: usize) {
        self.len -= 1;
        self.slots.swap_remove(slot);
        for bits in [&mut self.dirty, &mut self.saved] {
            bits.copy_bit(self.len, slot);
            bits.remove(self.len);
        }
    }
}
