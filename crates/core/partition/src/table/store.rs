//! A slab allocator for a table's rows, with a list of pages for each size class.
//!
//! A general allocator rounds a row up by as much as a quarter, and keeps the gaps that deletes
//! leave. A size class here rounds up by a few bytes. New rows fill free slots first, so no row
//! moves while rows are added as fast as they are deleted. If free slots pile up, compaction moves
//! one page's rows into them and frees the page. So memory follows the number of rows, down as well
//! as up.

use kore_model::Row;

use super::page::{Page, SLOTS_MAX, SlotSize};
use super::row::RowRef;
use super::saved_places::{SavedPlace, SavedPlaces};
use super::size_classes::SizeClasses;
use crate::DefragmentStep;
use crate::checkpoint_segments::SegmentId;
use crate::slab::Slab;

/// A page's number and a slot in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SlotId(u32);

/// The pages that hold a table's rows.
#[derive(Clone, Debug, Default)]
pub(super) struct RowStore {
    pages: Slab<Page>,
    classes: SizeClasses,
    /// The size classes that may need compaction.
    fragmented: Vec<SlotSize>,
    bytes: usize,
    dirty: usize,
    places: SavedPlaces,
    /// The page at which the last save or promotion stopped.
    save_cursor: usize,
}

impl SlotId {
    #[inline(always)]
    fn new(page: usize, slot: usize) -> Self {
        assert!(page <= (u32::MAX / SLOTS_MAX) as usize, "a table fits in memory");
        Self(page as u32 * SLOTS_MAX + slot as u32 % SLOTS_MAX)
    }

    /// Its place among all of the table's slots.
    pub fn number(self) -> u32 {
        self.0
    }

    fn split(self) -> (usize, usize) {
        ((self.0 / SLOTS_MAX) as usize, (self.0 % SLOTS_MAX) as usize)
    }
}

impl RowStore {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many rows have changed since they were last saved.
    pub fn dirty(&self) -> usize {
        self.dirty
    }

    /// The slot's bytes: the row and its padding.
    #[inline(always)]
    pub fn slot(&self, slot_id: SlotId) -> &[u8] {
        let (page, slot) = slot_id.split();
        self.pages[page].slot(slot)
    }

    #[inline]
    pub fn get(&self, slot_id: SlotId) -> RowRef<'_> {
        RowRef::unpack(self.slot(slot_id))
    }

    #[inline]
    pub fn prefetch_page(&self, slot_id: SlotId) {
        self.pages.prefetch(slot_id.split().0);
    }

    #[inline]
    pub fn prefetch_row(&self, slot_id: SlotId) {
        let (page, slot) = slot_id.split();
        self.pages[page].prefetch(slot);
    }

    /// Prefetches only the start of the row.
    #[inline]
    pub fn prefetch_key(&self, slot_id: SlotId) {
        crate::prefetch::prefetch_bytes(self.slot(slot_id).as_ptr(), 48);
    }

    #[inline(always)]
    pub fn key(&self, slot_id: SlotId) -> &[u8] {
        RowRef::unpack_key(self.slot(slot_id))
    }

    pub fn read(&self, slot_id: SlotId) -> Row {
        let (page, slot) = slot_id.split();
        self.pages[page].read(slot)
    }

    /// The size of the row's slot. These add up to [`Self::bytes`].
    #[inline]
    pub fn size(&self, slot_id: SlotId) -> usize {
        self.slot(slot_id).len()
    }

    /// The keys of the rows on the page with this number, if there is one.
    pub fn keys_on(&self, page: usize) -> impl Iterator<Item = &[u8]> {
        let page = self.pages.get(page).into_iter();
        page.flat_map(|page| set_bits(page.used).map(|slot| RowRef::unpack_key(page.slot(slot))))
    }

    /// The row in the slot with this [number](SlotId::number), if it has one.
    #[inline]
    pub fn row_in(&self, number: u32) -> Option<RowRef<'_>> {
        let (page, slot) = SlotId(number).split();
        let page = self.pages.get(page).filter(|it| it.used >> slot & 1 == 1)?;
        Some(RowRef::unpack(page.slot(slot)))
    }

    /// A number above that of every page.
    pub fn page_bound(&self) -> usize {
        self.pages.capacity()
    }

    /// Writes the row, in place of an `old` one with the same key. It moves if its size class changes.
    /// Returns its slot and its size.
    #[inline(always)]
    pub fn put(&mut self, old: Option<SlotId>, row: &RowRef) -> (SlotId, usize) {
        let row = &row.sized();
        let slot_size = SlotSize::of(row.len());
        let slot_id = match old.map(SlotId::split) {
            Some((page, slot)) if self.pages[page].slot_size() == slot_size => {
                self.bytes -= self.pages[page].slot(slot).len();
                SlotId::new(page, slot)
            }
            Some((page, slot)) => self.relocate(SlotId::new(page, slot), slot_size),
            None => self.take_slot(slot_size),
        };
        let (page, slot) = slot_id.split();
        let (page, size) = (&mut self.pages[page], slot_size.for_row(row.len()));
        self.dirty = self.dirty.wrapping_add((!page.dirty >> slot & 1) as usize);
        page.dirty |= 1 << slot;
        self.bytes = self.bytes.wrapping_add(size);
        page.write(slot, row);
        (slot_id, size)
    }

    #[inline(always)]
    fn take_slot(&mut self, slot_size: SlotSize) -> SlotId {
        let class = self.classes.get_or_add(slot_size);
        if class.free_slots == 0 {
            class.add_page(slot_size, &mut self.pages);
        }
        class.rows = class.rows.wrapping_add(1);
        let (page, slot) = class.take_free_slot(&mut self.pages);
        SlotId::new(page, slot)
    }

    /// Frees a row's slot, and takes another for it.
    #[inline(never)]
    fn relocate(&mut self, old: SlotId, slot_size: SlotSize) -> SlotId {
        let place = self.place(old);
        self.remove(old);
        let new = self.take_slot(slot_size);
        let (page, slot) = new.split();
        if let Some(place) = place {
            self.pages[page].saved |= 1 << slot;
            self.places.set(page, slot, place);
        }
        new
    }

    /// Frees the slot, and returns its size. No other row moves until [`Self::compact`].
    #[inline(always)]
    pub fn remove(&mut self, slot_id: SlotId) -> usize {
        let (number, slot) = slot_id.split();
        let page = &mut self.pages[number];
        let slot_size = page.slot_size();
        let class = self.classes.get_mut(slot_size).expect("a page has a size class");
        if page.is_full() {
            class.partial_pages.push_front(number as u32);
        }
        let size = page.slot(slot).len();
        self.bytes -= size;
        self.dirty -= (page.dirty >> slot & 1) as usize;
        page.clear(slot);
        (class.rows, class.free_slots) = (class.rows - 1, class.free_slots + 1);
        if page.used == 0 {
            class.remove_page(number, &mut self.pages);
        }
        if class.rows == 0 {
            self.classes.remove(slot_size);
        } else if class.is_fragmented() && self.fragmented.last() != Some(&slot_size) {
            self.fragmented.push(slot_size);
        }
        size
    }

    pub fn may_be_fragmented(&self) -> bool {
        !self.fragmented.is_empty()
    }

    /// Empties pages until no size class has too many free slots. `moved` is called for each row
    /// that moves, with its old slot and its new one.
    #[cold]
    #[inline(never)]
    pub fn compact(&mut self, mut moved: impl FnMut(RowRef, SlotId, SlotId)) {
        while let Some(slot_size) = self.fragmented.pop() {
            let Some(class) = self.classes.get_mut(slot_size) else { continue };
            while class.is_fragmented() {
                let number =
                    class.partial_pages.pop_back().expect("some page has the free slots") as usize;
                let old = self.pages.remove(number);
                class.free_slots -= class.page_slots - old.used.count_ones() as usize;
                for from in set_bits(old.used) {
                    let (page, slot) = class.take_free_slot(&mut self.pages);
                    self.pages[page].move_from(slot, &old, from);
                    self.places.set(page, slot, self.places.get(number, from));
                    let row = RowRef::unpack(old.slot(from));
                    moved(row, SlotId::new(number, from), SlotId::new(page, slot));
                }
            }
        }
    }

    /// Takes the step from this page on. Returns the next page, unless none is left.
    pub fn defragment(&mut self, first_page: usize, step: &mut DefragmentStep) -> Option<usize> {
        (first_page..self.pages.capacity()).find(|&number| {
            let is_over = step.is_over();
            if !is_over && self.pages.get(number).is_some() {
                self.pages[number].defragment(step);
            }
            is_over
        })
    }

    /// Where the row was last saved, if a checkpoint has its key.
    #[inline]
    pub fn place(&self, slot_id: SlotId) -> Option<SavedPlace> {
        let (page, slot) = slot_id.split();
        (self.pages[page].saved >> slot & 1 == 1).then(|| self.places.get(page, slot))
    }

    pub fn is_dirty(&self, slot_id: SlotId) -> bool {
        let (page, slot) = slot_id.split();
        self.pages[page].dirty >> slot & 1 == 1
    }

    /// Notes that this segment, or else the base, has the row's current value.
    #[inline]
    pub fn mark_saved(&mut self, slot_id: SlotId, segment: Option<SegmentId>) {
        let (page, slot) = slot_id.split();
        let is_key_in_base = self.place(slot_id).is_some_and(SavedPlace::is_key_in_base);
        let place =
            segment.map_or(SavedPlace::BASE, |it| SavedPlace::in_segment(it, is_key_in_base));
        self.places.set(page, slot, place);
        let page = &mut self.pages[page];
        self.dirty -= (page.dirty >> slot & 1) as usize;
        page.dirty &= !(1 << slot);
        page.saved |= 1 << slot;
    }

    pub fn mark_all_dirty(&mut self) {
        for page in self.pages.values_mut() {
            (page.dirty, page.saved) = (page.used, 0);
        }
        self.places = SavedPlaces::default();
        self.dirty = self.classes.rows();
    }

    /// The rows that have changed since they were last saved.
    pub fn dirty_rows(&self) -> impl Iterator<Item = RowRef<'_>> {
        let pages = self.pages.values();
        pages.flat_map(|page| set_bits(page.dirty).map(|slot| RowRef::unpack(page.slot(slot))))
    }

    /// A row that has changed since it was last saved.
    pub fn next_dirty(&mut self) -> Option<SlotId> {
        while self.dirty > 0 {
            if let Some(slot) =
                self.pages.get(self.save_cursor).and_then(|it| set_bits(it.dirty).next())
            {
                return Some(SlotId::new(self.save_cursor, slot));
            }
            self.save_cursor = (self.save_cursor + 1) % self.pages.capacity();
        }
        None
    }

    /// The sizes of the clean rows whose last copy is in the segment.
    pub fn survivor_sizes(&self, id: SegmentId) -> impl Iterator<Item = usize> {
        let slots = (0..self.places.page_bound()).flat_map(move |page| self.survivors(page, id));
        slots.map(|slot_id| self.size(slot_id))
    }

    /// A clean row whose last copy is in one of the segments.
    pub fn next_survivor(&mut self, ids: &[SegmentId]) -> Option<SlotId> {
        let bound = self.places.page_bound();
        let pages = (self.save_cursor.min(bound)..bound).chain(0..self.save_cursor.min(bound));
        let found = pages.flat_map(|page| ids.iter().map(move |&id| (page, id)));
        let slot_id = found.flat_map(|(page, id)| self.survivors(page, id)).next()?;
        self.save_cursor = slot_id.split().0;
        Some(slot_id)
    }

    #[inline]
    fn survivors(&self, page: usize, id: SegmentId) -> impl Iterator<Item = SlotId> {
        let rows = self.places.may_have(page, id).then(|| self.pages.get(page)).flatten();
        let clean = set_bits(rows.map_or(0, |it| it.used & !it.dirty));
        let slots = clean.filter(move |&slot| self.places.get(page, slot).is_in(id));
        slots.map(move |slot| SlotId::new(page, slot))
    }
}

fn set_bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(lowest)
    })
}
