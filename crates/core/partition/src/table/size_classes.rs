//! The pages that have room for a row, by the size of their slots.

use std::collections::VecDeque;

use super::page::{Page, SlotSize};
use crate::slab::Slab;

/// A size class may have a page's worth of free slots, plus one for this many rows, up to
/// [`FREE_SLOTS_MAX`].
const ROWS_PER_FREE_SLOT: usize = 64;
const FREE_SLOTS_MAX: usize = 4096;

/// The size classes that have rows.
#[derive(Clone, Debug, Default)]
pub(super) struct SizeClasses {
    classes: Slab<SizeClass>,
    /// Where each is among those, by its [`SlotSize::number`]. It takes about 1 KiB at most.
    places: Vec<u16>,
}

/// The place of a class that has no rows.
const NOWHERE: u16 = u16::MAX;

/// The pages of one slot size.
#[derive(Clone, Debug, Default)]
pub(super) struct SizeClass {
    /// The pages that have free slots. New rows go to the front one, and compaction empties the
    /// back one.
    pub partial_pages: VecDeque<u32>,
    pub rows: usize,
    pub free_slots: usize,
    /// How many slots each page has.
    pub page_slots: usize,
}

impl SizeClasses {
    #[inline(always)]
    pub fn get_mut(&mut self, slot_size: SlotSize) -> Option<&mut SizeClass> {
        let place = self.place(slot_size)?;
        Some(&mut self.classes[place])
    }

    #[inline(always)]
    pub fn get_or_add(&mut self, slot_size: SlotSize) -> &mut SizeClass {
        let place = self.place(slot_size).unwrap_or_else(|| self.add(slot_size));
        &mut self.classes[place]
    }

    #[cold]
    pub fn remove(&mut self, slot_size: SlotSize) {
        let place = std::mem::replace(&mut self.places[slot_size.number()], NOWHERE);
        self.classes.remove(place.into());
    }

    pub fn rows(&self) -> usize {
        self.classes.values().map(|class| class.rows).sum()
    }

    #[inline(always)]
    fn place(&self, slot_size: SlotSize) -> Option<usize> {
        self.places.get(slot_size.number()).filter(|&&it| it != NOWHERE).map(|&it| it.into())
    }

    #[cold]
    fn add(&mut self, slot_size: SlotSize) -> usize {
        let class = SizeClass { page_slots: slot_size.slots() as usize, ..SizeClass::default() };
        let (number, place) = (slot_size.number(), self.classes.insert(class));
        self.places.resize(self.places.len().max(number + 1), NOWHERE);
        self.places[number] = place.try_into().expect("there are few slot sizes");
        place
    }
}

impl SizeClass {
    #[inline]
    pub fn is_fragmented(&self) -> bool {
        let spare = (self.rows / ROWS_PER_FREE_SLOT).min(FREE_SLOTS_MAX);
        self.free_slots > self.page_slots.wrapping_add(spare)
    }

    #[cold]
    pub fn add_page(&mut self, slot_size: SlotSize, pages: &mut Slab<Page>) {
        self.partial_pages.push_back(pages.insert(Page::new(slot_size, self.rows == 0)) as u32);
        self.free_slots = self.page_slots;
    }

    #[cold]
    pub fn remove_page(&mut self, number: usize, pages: &mut Slab<Page>) {
        pages.remove(number);
        let at = self.partial_pages.iter().position(|&other| other as usize == number);
        self.partial_pages.remove(at.expect("an empty page has free slots"));
        self.free_slots -= self.page_slots;
    }

    /// Takes the first free slot, and prefetches the next. Returns its page and its number there.
    #[inline(always)]
    pub fn take_free_slot(&mut self, pages: &mut Slab<Page>) -> (usize, usize) {
        let number = self.partial_pages[0] as usize;
        let page = &mut pages[number];
        let slot = page.take_free_slot();
        if page.is_full() {
            self.leave_first_page(pages);
        } else {
            page.prefetch_free_slot();
        }
        self.free_slots -= 1;
        (number, slot)
    }

    #[inline(never)]
    fn leave_first_page(&mut self, pages: &Slab<Page>) {
        self.partial_pages.pop_front();
        if let Some(&next) = self.partial_pages.front() {
            pages[next as usize].prefetch_free_slot();
        }
    }
}
