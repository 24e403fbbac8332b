//! The memory of one shelf: a dense array of slots of one size.
//!
//! Small slots lie in pages, and a reader gets a copy. A large one is an allocation of its own
//! that never changes, so that a thousand answers with its value cost no more than one.

use bytes::Bytes;

use super::RowRef;

const PAGE_BYTES: usize = 64 << 10;
const SMALL_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub(super) enum Slots {
    Small(Pages),
    Large(Vec<Bytes>),
}

#[derive(Clone, Debug)]
pub(super) struct Pages {
    slot_bytes: usize,
    slots_per_page: usize,
    pages: Vec<Vec<u8>>,
}

impl Slots {
    pub fn new(slot_bytes: usize) -> Self {
        if slot_bytes > SMALL_BYTES {
            return Self::Large(Vec::new());
        }
        Self::Small(Pages {
            slot_bytes,
            slots_per_page: PAGE_BYTES / slot_bytes,
            pages: Vec::new(),
        })
    }

    pub fn get(&self, slot: usize) -> &[u8] {
        match self {
            Self::Small(pages) => {
                let (page, at) = pages.locate(slot);
                &pages.pages[page][at..at + pages.slot_bytes]
            }
            Self::Large(slots) => &slots[slot],
        }
    }

    /// A part of the slot, which stays as it is whatever becomes of the slot.
    pub fn keep(&self, slot: usize, part: &[u8]) -> Bytes {
        match self {
            Self::Small(_) => Bytes::copy_from_slice(part),
            Self::Large(slots) => slots[slot].slice_ref(part),
        }
    }

    pub fn set(&mut self, slot: usize, row: RowRef) {
        match self {
            Self::Small(pages) => {
                let (page, at) = pages.locate(slot);
                row.pack(&mut pages.pages[page][at..]);
            }
            Self::Large(slots) => {
                let mut packed = vec![0; row.packed_len()];
                row.pack(&mut packed);
                slots[slot] = packed.into();
            }
        }
    }

    /// Adds a blank slot after the `len` that there are.
    pub fn grow(&mut self, len: usize) {
        match self {
            Self::Small(pages) => pages.grow(len),
            Self::Large(slots) => slots.push(Bytes::new()),
        }
    }

    pub fn swap_remove(&mut self, slot: usize) {
        match self {
            Self::Small(pages) => pages.swap_remove(slot),
            Self::Large(slots) => drop(slots.swap_remove(slot)),
        }
    }
}

impl Pages {
    fn locate(&self, slot: usize) -> (usize, usize) {
        (slot / self.slots_per_page, slot % self.slots_per_page * self.slot_bytes)
    }

    fn grow(&mut self, len: usize) {
        if len.is_multiple_of(self.slots_per_page) {
            self.pages.push(Vec::new());
        }
        let page = self.pages.last_mut().expect("there is a page with room");
        if page.len() == page.capacity() {
            // The first page grows by doubling, since most shelves stay small.
            let slots = (2 * len).clamp(1, self.slots_per_page);
            page.reserve_exact(slots * self.slot_bytes - page.len());
        }
        page.resize(page.len() + self.slot_bytes, 0);
    }

    fn swap_remove(&mut self, slot: usize) {
        let (page, to) = self.locate(slot);
        let (last_page, earlier) = self.pages.split_last_mut().expect("there is a row");
        let from = last_page.len() - self.slot_bytes;
        match earlier.get_mut(page) {
            Some(page) => page[to..to + self.slot_bytes].copy_from_slice(&last_page[from..]),
            None => last_page.copy_within(from.., to),
        }
        last_page.truncate(from);
        self.pages.pop_if(|page| page.is_empty());
    }
}
