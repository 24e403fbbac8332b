//! One table's rows on one partition: where they are, when they expire, and which of them the
//! next checkpoint needs.

mod row;
mod shelf;
mod slots;

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, Hasher};

use hashbrown::{DefaultHashBuilder, HashTable};
use kore_model::{Row, Timestamp, Version};

pub(crate) use self::row::RowRef;
use self::shelf::{Shelf, slot_bytes};

#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    /// By the size of their slots.
    shelves: BTreeMap<u32, Shelf>,
    index: HashTable<Place>,
    /// Seeded at random against crafted keys, so the order of `index` must never show.
    hasher: DefaultHashBuilder,
    /// The hash of each row that has a TTL. No two rows of a partition share a version.
    expiries: BTreeMap<(Timestamp, Version), KeyHash>,
    /// Keys that a checkpoint has, and that have since been deleted.
    tombstones: Vec<Box<[u8]>>,
}

/// Kept in the index, so that it can grow without visiting a single row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct KeyHash(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Place {
    hash: KeyHash,
    shelf: u32,
    slot: u32,
}

/// What a checkpoint lacks.
pub(crate) enum Unsaved<'a> {
    Tombstone(&'a [u8]),
    PackedRow(&'a [u8]),
}

impl KeyHash {
    fn wide(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

impl Hash for Table {
    /// The rest is for finding and saving the rows.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut rows: Vec<_> = self.index.iter().map(|&place| self.row(place)).collect();
        rows.sort_unstable_by_key(|row| row.version);
        rows.hash(state);
    }
}

impl Table {
    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// Of the rows alone, which is about what a whole checkpoint of them takes.
    pub fn bytes(&self) -> usize {
        self.shelves.values().map(Shelf::bytes).sum()
    }

    pub fn get(&self, key: &[u8]) -> Option<RowRef<'_>> {
        self.find(self.key_hash(key), key).map(|place| self.row(place))
    }

    pub fn read(&self, key: &[u8]) -> Option<Row> {
        let place = self.find(self.key_hash(key), key)?;
        Some(self.shelves[&place.shelf].read(place.slot as usize))
    }

    pub fn put(&mut self, row: RowRef) {
        self.insert(row);
    }

    /// Puts a row that comes from a checkpoint.
    pub fn load(&mut self, row: RowRef) {
        let place = self.insert(row);
        let shelf = self.shelf_mut(place);
        shelf.dirty.remove(place.slot as usize);
        shelf.saved.insert(place.slot as usize);
    }

    pub fn delete(&mut self, key: &[u8]) {
        if self.unload(key) {
            self.tombstones.push(key.into());
        }
    }

    /// Deletes a row and leaves no tombstone. Returns whether a checkpoint has its key.
    pub fn unload(&mut self, key: &[u8]) -> bool {
        let Some(place) = self.find(self.key_hash(key), key) else { return false };
        self.forget_expiry(place);
        let saved = self.vacate(place);
        if self.index.len() < self.index.capacity() / 8 {
            self.index.shrink_to(2 * self.index.len(), |place| place.hash.wide());
        }
        saved
    }

    /// The keys whose time has come by `now`, oldest first.
    pub fn expired(&self, now: Timestamp) -> impl Iterator<Item = &[u8]> {
        self.expiries.range(..=(now, Version(u64::MAX))).map(|(&(_, version), &hash)| {
            let is_it = |place: &Place| place.hash == hash && self.row(*place).version == version;
            self.row(*self.index.find(hash.wide(), is_it).expect("an expiry has a row")).key
        })
    }

    /// The next checkpoint starts from nothing.
    pub fn unsave(&mut self) {
        self.tombstones = Vec::new();
        for shelf in self.shelves.values_mut() {
            shelf.dirty.insert_range(..shelf.len());
            shelf.saved.clear();
        }
    }

    pub fn unsaved(&self) -> usize {
        let dirty = self.shelves.values().map(|shelf| shelf.dirty.count_ones(..));
        self.tombstones.len() + dirty.sum::<usize>()
    }

    /// Gives `save` one change after another, until it returns false or none is left. Tombstones
    /// go first, as a key may have been put again since.
    pub fn save(&mut self, mut save: impl FnMut(Unsaved) -> bool) {
        while let Some(key) = self.tombstones.pop() {
            if !save(Unsaved::Tombstone(&key)) {
                return;
            }
        }
        self.tombstones.shrink_to_fit();
        for shelf in self.shelves.values_mut() {
            let mut done = 0;
            let has_room = shelf.dirty.ones().all(|slot| {
                done = slot + 1;
                save(Unsaved::PackedRow(&shelf.packed(slot)[..shelf.get(slot).packed_len()]))
            });
            shelf
                .dirty
                .ones()
                .take_while(|&slot| slot < done)
                .for_each(|it| shelf.saved.insert(it));
            shelf.dirty.remove_range(..done);
            if !has_room {
                return;
            }
        }
    }

    fn insert(&mut self, row: RowRef) -> Place {
        let (hash, size) = (self.key_hash(row.key), slot_bytes(row.packed_len()));
        let old = self.find(hash, row.key);
        old.into_iter().for_each(|old| self.forget_expiry(old));
        let place = match old {
            Some(old) if old.shelf as usize == size => {
                self.shelf_mut(old).set(old.slot as usize, row);
                old
            }
            _ => {
                let saved = old.is_some_and(|old| self.vacate(old));
                let shelf = self.shelves.entry(size as u32).or_insert_with(|| Shelf::new(size));
                let slot = shelf.push(row, saved).try_into().expect("a shelf fits in memory");
                let place = Place { hash, shelf: size as u32, slot };
                *self.index.insert_unique(hash.wide(), place, |place| place.hash.wide()).get()
            }
        };
        self.expiries.extend(self.row(place).expiry().map(|expiry| (expiry, hash)));
        place
    }

    /// Frees a place, and follows the row that is moved into it. Returns whether it was saved.
    fn vacate(&mut self, place: Place) -> bool {
        let entry = self.index.find_entry(place.hash.wide(), |other| *other == place);
        entry.expect("the place is in the index").remove();
        let shelf = self.shelf_mut(place);
        let saved = shelf.saved.contains(place.slot as usize);
        shelf.swap_remove(place.slot as usize);
        let last = shelf.len() as u32;
        if last == 0 {
            self.shelves.remove(&place.shelf);
        } else if last != place.slot {
            let moved = Place { hash: self.key_hash(self.row(place).key), slot: last, ..place };
            let entry = self.index.find_mut(moved.hash.wide(), |other| *other == moved);
            entry.expect("the moved row is in the index").slot = place.slot;
        }
        saved
    }

    fn forget_expiry(&mut self, place: Place) {
        if let Some(expiry) = self.row(place).expiry() {
            self.expiries.remove(&expiry);
        }
    }

    fn key_hash(&self, key: &[u8]) -> KeyHash {
        KeyHash(self.hasher.hash_one(key) as u32)
    }

    fn find(&self, hash: KeyHash, key: &[u8]) -> Option<Place> {
        let is_it = |place: &Place| place.hash == hash && self.row(*place).key == key;
        self.index.find(hash.wide(), is_it).copied()
    }

    fn row(&self, place: Place) -> RowRef<'_> {
        self.shelves[&place.shelf].get(place.slot as usize)
    }

    fn shelf_mut(&mut self, place: Place) -> &mut Shelf {
        self.shelves.get_mut(&place.shelf).expect("a place is on a shelf")
    }
}
