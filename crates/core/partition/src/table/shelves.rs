//! Where a table's rows lie: on a shelf of pages for each class of size.
//!
//! A general allocator rounds a row up by as much as a quarter, and keeps the holes that deletes
//! leave. A shelf rounds by a few bytes. Its next rows fill its holes, so while rows come as fast
//! as they go none is ever moved. If holes pile up, a page is emptied into them and freed. So its
//! memory follows the number of rows, down as well as up.

use std::collections::{BTreeMap, VecDeque};

use kore_model::Row;
use slab::Slab;

use super::RowRef;
use super::page::{Class, Page, SLOTS_MAX};

/// A shelf may have a page's worth of holes, and one for so many rows, up to a limit.
const ROWS_PER_HOLE: usize = 64;
const HOLES_MAX: usize = 4096;

/// A page's number and a slot in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Place(u32);

#[derive(Clone, Debug, Default)]
pub(super) struct Shelves {
    pages: Slab<Page>,
    shelves: BTreeMap<Class, Shelf>,
    /// Shelves that may have too many holes.
    untidy: Vec<Class>,
    bytes: usize,
    dirty: usize,
    /// The page at which the last save stopped.
    sweep: usize,
}

#[derive(Clone, Debug, Default)]
struct Shelf {
    /// The pages that have holes. Rows go to the front, and it is the back that is emptied.
    roomy: VecDeque<u32>,
    rows: usize,
    holes: usize,
}

impl Place {
    fn new(page: usize, slot: usize) -> Self {
        Self((page * SLOTS_MAX as usize + slot).try_into().expect("a table fits in memory"))
    }

    fn split(self) -> (usize, usize) {
        ((self.0 / SLOTS_MAX) as usize, (self.0 % SLOTS_MAX) as usize)
    }
}

impl Shelf {
    fn is_untidy(&self, class: Class) -> bool {
        self.holes > class.slots() as usize + (self.rows / ROWS_PER_HOLE).min(HOLES_MAX)
    }

    /// Uses up the first hole, and returns its page and slot.
    fn fill(&mut self, pages: &Slab<Page>, class: Class) -> (usize, usize) {
        let number = self.roomy[0] as usize;
        let used = pages[number].used;
        if used.count_ones() + 1 == class.slots() {
            self.roomy.pop_front();
        }
        self.holes -= 1;
        (number, used.trailing_ones() as usize)
    }
}

impl Shelves {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many rows have changed since they were last saved.
    pub fn dirty(&self) -> usize {
        self.dirty
    }

    pub fn get(&self, place: Place) -> RowRef<'_> {
        let (page, slot) = place.split();
        RowRef::unpack(self.pages[page].slot(slot))
    }

    pub fn key(&self, place: Place) -> &[u8] {
        let (page, slot) = place.split();
        RowRef::unpack_key(self.pages[page].slot(slot))
    }

    pub fn read(&self, place: Place) -> Row {
        let (page, slot) = place.split();
        self.pages[page].read(slot)
    }

    pub fn insert(&mut self, row: RowRef) -> Place {
        let class = Class::of(row.packed_len());
        let shelf = self.shelves.entry(class).or_default();
        if shelf.holes == 0 {
            shelf.roomy.push_back(self.pages.insert(Page::new(class, shelf.rows == 0)) as u32);
            shelf.holes = class.slots() as usize;
        }
        shelf.rows += 1;
        let (page, slot) = shelf.fill(&self.pages, class);
        self.write(page, slot, row);
        Place::new(page, slot)
    }

    /// Puts a row in place of one with its key, or elsewhere if it does not fit there.
    pub fn replace(&mut self, old: Place, row: RowRef) -> Place {
        let (page, slot) = old.split();
        if self.pages[page].class() == Class::of(row.packed_len()) {
            self.bytes -= self.pages[page].slot(slot).len();
            self.write(page, slot, row);
            return old;
        }
        let saved = self.is_saved(old);
        self.remove(old);
        let place = self.insert(row);
        let (page, slot) = place.split();
        self.pages[page].saved |= u64::from(saved) << slot;
        place
    }

    /// No other row moves until [`Self::tidy`].
    pub fn remove(&mut self, place: Place) {
        let (number, slot) = place.split();
        let page = &mut self.pages[number];
        let class = page.class();
        let shelf = self.shelves.get_mut(&class).expect("a page is on a shelf");
        if page.is_full() {
            shelf.roomy.push_front(number as u32);
        }
        self.bytes -= page.slot(slot).len();
        self.dirty -= (page.dirty >> slot & 1) as usize;
        page.clear(slot);
        (shelf.rows, shelf.holes) = (shelf.rows - 1, shelf.holes + 1);
        if page.used == 0 {
            self.pages.remove(number);
            shelf.roomy.retain(|&other| other as usize != number);
            shelf.holes -= class.slots() as usize;
        }
        if shelf.rows == 0 {
            self.shelves.remove(&class);
        } else if shelf.is_untidy(class) && self.untidy.last() != Some(&class) {
            self.untidy.push(class);
        }
    }

    /// Empties pages until no shelf has too many holes. `moved` is told of each row: its key,
    /// where it was and where it is.
    pub fn tidy(&mut self, mut moved: impl FnMut(&[u8], Place, Place)) {
        while let Some(class) = self.untidy.pop() {
            let Some(shelf) = self.shelves.get_mut(&class) else { continue };
            while shelf.is_untidy(class) {
                let number = shelf.roomy.pop_back().expect("the holes are somewhere") as usize;
                let old = self.pages.remove(number);
                shelf.holes -= (class.slots() - old.used.count_ones()) as usize;
                for from in ones(old.used) {
                    let (page, slot) = shelf.fill(&self.pages, class);
                    self.pages[page].adopt(slot, &old, from);
                    let key = RowRef::unpack_key(old.slot(from));
                    moved(key, Place::new(number, from), Place::new(page, slot));
                }
            }
        }
    }

    /// Whether a checkpoint has the row's key.
    pub fn is_saved(&self, place: Place) -> bool {
        let (page, slot) = place.split();
        self.pages[page].saved >> slot & 1 == 1
    }

    pub fn is_dirty(&self, place: Place) -> bool {
        let (page, slot) = place.split();
        self.pages[page].dirty >> slot & 1 == 1
    }

    /// Notes that a checkpoint has the row as it is.
    pub fn mark_saved(&mut self, place: Place) {
        let (page, slot) = place.split();
        let page = &mut self.pages[page];
        self.dirty -= (page.dirty >> slot & 1) as usize;
        page.dirty &= !(1 << slot);
        page.saved |= 1 << slot;
    }

    pub fn unsave(&mut self) {
        self.pages.iter_mut().for_each(|(_, page)| (page.dirty, page.saved) = (page.used, 0));
        self.dirty = self.shelves.values().map(|shelf| shelf.rows).sum();
    }

    /// A row that has changed since it was last saved.
    pub fn next_dirty(&mut self) -> Option<Place> {
        while self.dirty > 0 {
            if let Some(slot) = self.pages.get(self.sweep).and_then(|it| ones(it.dirty).next()) {
                return Some(Place::new(self.sweep, slot));
            }
            self.sweep = (self.sweep + 1) % self.pages.capacity();
        }
        None
    }

    fn write(&mut self, page: usize, slot: usize, row: RowRef) {
        let page = &mut self.pages[page];
        page.write(slot, row);
        self.bytes += page.slot(slot).len();
        self.dirty += (!page.dirty >> slot & 1) as usize;
        page.dirty |= 1 << slot;
    }
}

fn ones(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = mask.trailing_zeros() as usize;
        mask &= mask.checked_sub(1)?;
        Some(lowest)
    })
}
