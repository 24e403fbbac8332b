//! Rows of nearly one size, side by side with no gaps.
//!
//! A general allocator rounds a row up by as much as a quarter, and keeps the holes that deletes
//! leave. A shelf rounds by a few bytes, and fills a hole at once with its last row, so its
//! memory follows the number of rows, down as well as up.

use fixedbitset::FixedBitSet;

use super::RowRef;

const PAGE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub(super) struct Shelf {
    slot_bytes: usize,
    slots_per_page: usize,
    pages: Vec<Vec<u8>>,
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
        let (pages, dirty, saved) = Default::default();
        let slots_per_page = (PAGE_BYTES / slot_bytes).max(1);
        Self { slot_bytes, slots_per_page, pages, len: 0, dirty, saved }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn bytes(&self) -> usize {
        self.len * self.slot_bytes
    }

    pub fn packed(&self, slot: usize) -> &[u8] {
        let at = slot % self.slots_per_page * self.slot_bytes;
        &self.pages[slot / self.slots_per_page][at..at + self.slot_bytes]
    }

    pub fn get(&self, slot: usize) -> RowRef<'_> {
        RowRef::unpack(self.packed(slot)).expect("a slot holds a row")
    }

    pub fn set(&mut self, slot: usize, row: RowRef) {
        let at = slot % self.slots_per_page * self.slot_bytes;
        row.pack(&mut self.pages[slot / self.slots_per_page][at..]);
        self.dirty.insert(slot);
    }

    /// Returns the row's slot.
    pub fn push(&mut self, row: RowRef, saved: bool) -> usize {
        if self.len.is_multiple_of(self.slots_per_page) {
            self.pages.push(Vec::new());
        }
        let page = self.pages.last_mut().expect("there is a page with room");
        if page.len() == page.capacity() {
            // The first page grows by doubling, since most shelves stay small.
            let slots = (2 * self.len).clamp(1, self.slots_per_page);
            page.reserve_exact(slots * self.slot_bytes - page.len());
        }
        page.resize(page.len() + self.slot_bytes, 0);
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
        let (last_page, earlier) = self.pages.split_last_mut().expect("there is a row");
        let from = last_page.len() - self.slot_bytes;
        let to = slot % self.slots_per_page * self.slot_bytes;
        match earlier.get_mut(slot / self.slots_per_page) {
            Some(page) => page[to..to + self.slot_bytes].copy_from_slice(&last_page[from..]),
            None => last_page.copy_within(from.., to),
        }
        last_page.truncate(from);
        self.pages.pop_if(|page| page.is_empty());
        for bits in [&mut self.dirty, &mut self.saved] {
            bits.copy_bit(self.len, slot);
            bits.remove(self.len);
        }
    }
}
