//! One table's rows on one partition: where they are, when they expire, and which of them the
//! next checkpoint needs.

mod expiries;
mod page;
mod row;
mod shelves;
#[cfg(test)]
mod tests;

use std::hash::{BuildHasher, Hash, Hasher};

use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use kore_model::{Row, Timestamp};

use self::expiries::Expiries;
pub(crate) use self::expiries::Expiry;
pub(crate) use self::row::RowRef;
use self::shelves::{Place, Shelves};

#[derive(Clone, Debug, Default)]
pub(crate) struct Table {
    index: HashTable<Found>,
    /// Seeded at random against crafted keys, so the order of `index` must never show.
    hasher: DefaultHashBuilder,
    shelves: Shelves,
    expiries: Expiries,
    tombstones: Tombstones,
}

/// Kept in the index, so that it can grow without visiting a single row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct KeyHash(u32);

type Found = (KeyHash, Place);

/// Keys that a checkpoint has, and that have since been deleted.
#[derive(Clone, Debug, Default)]
struct Tombstones {
    keys: Vec<u8>,
    starts: Vec<usize>,
    /// Stands for all that it has with this expiry or an earlier one.
    expired: Option<Expiry>,
}

/// What a checkpoint lacks.
pub(crate) enum Unsaved<'a> {
    Expired(Expiry),
    Tombstone(&'a [u8]),
    Row(RowRef<'a>),
}

impl KeyHash {
    fn of(key: &[u8], hasher: &DefaultHashBuilder) -> Self {
        Self(hasher.hash_one(key) as u32)
    }

    fn wide(self) -> u64 {
        u64::from(self.0) << 32 | u64::from(self.0)
    }
}

impl Hash for Table {
    /// The rest is for finding and saving the rows.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut rows: Vec<_> = self.index.iter().map(|it| self.shelves.get(it.1)).collect();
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
        self.shelves.bytes()
    }

    pub fn get(&self, key: &[u8]) -> Option<RowRef<'_>> {
        self.find(key).map(|(_, place)| self.shelves.get(place))
    }

    pub fn read(&self, key: &[u8]) -> Option<Row> {
        self.find(key).map(|(_, place)| self.shelves.read(place))
    }

    pub fn put(&mut self, row: RowRef) {
        self.insert(row);
        self.tidy();
    }

    /// Puts a row that comes from a checkpoint.
    pub fn load(&mut self, row: RowRef) {
        let place = self.insert(row);
        self.shelves.mark_saved(place);
        self.tidy();
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.find(key).into_iter().for_each(|found| self.bury(found));
        self.tidy();
    }

    /// Deletes a row that a checkpoint says is gone, and so leaves no tombstone.
    pub fn unload(&mut self, key: &[u8]) {
        self.find(key).into_iter().for_each(|found| self.remove(found));
        self.tidy();
    }

    /// Likewise, all rows with this expiry or an earlier one.
    pub fn unload_expired(&mut self, last: Expiry) {
        let expired = self.expired(last.0, |_| true).take_while(|&(expiry, _)| expiry <= last);
        expired.collect::<Vec<_>>().into_iter().for_each(|(_, found)| self.remove(found));
        self.tidy();
    }

    /// Whether the key has a row whose time has come. It costs no lookup unless some row's has.
    pub fn is_expired(&self, key: &[u8], now: Timestamp) -> bool {
        self.expiries.first().is_some_and(|(first, _)| first <= now)
            && self.get(key).and_then(|row| row.expires).is_some_and(|expires| expires <= now)
    }

    /// Whether [`Self::expire`] would delete anything.
    pub fn has_expired(&self, now: Timestamp, may_go: impl Fn(&[u8]) -> bool) -> bool {
        self.expired(now, may_go).next().is_some()
    }

    /// Deletes rows whose time has come and that `may_go`, oldest first. Returns how many.
    pub fn expire(&mut self, now: Timestamp, most: usize, may_go: impl Fn(&[u8]) -> bool) -> usize {
        let expired: Vec<_> = self.expired(now, may_go).take(most).collect();
        for &(expiry, found @ (_, place)) in &expired {
            // As a rule a checkpoint has the very row, and no older one is left.
            if !self.shelves.is_dirty(place) && self.expiries.first() == Some(expiry) {
                self.tombstones.expired = Some(expiry);
                self.remove(found);
            } else {
                self.bury(found);
            }
        }
        self.tidy();
        expired.len()
    }

    /// The next checkpoint starts from nothing.
    pub fn unsave(&mut self) {
        self.tombstones = Tombstones::default();
        self.shelves.unsave();
    }

    pub fn unsaved(&self) -> usize {
        let Tombstones { starts, expired, .. } = &self.tombstones;
        starts.len() + usize::from(expired.is_some()) + self.shelves.dirty()
    }

    /// Gives `save` one change after another, until it returns false or none is left. Tombstones
    /// go first, as a key may have been put again since.
    pub fn save(&mut self, mut save: impl FnMut(Unsaved) -> bool) {
        let Tombstones { keys, starts, expired } = &mut self.tombstones;
        let mut has_room = expired.take().is_none_or(|last| save(Unsaved::Expired(last)));
        while has_room && let Some(start) = starts.pop() {
            has_room = save(Unsaved::Tombstone(&keys[start..]));
            keys.truncate(start);
        }
        if starts.is_empty() {
            self.tombstones = Tombstones::default();
        }
        while has_room && let Some(place) = self.shelves.next_dirty() {
            has_room = save(Unsaved::Row(self.shelves.get(place)));
            self.shelves.mark_saved(place);
        }
    }

    fn find(&self, key: &[u8]) -> Option<Found> {
        let hash = KeyHash::of(key, &self.hasher);
        self.index.find(hash.wide(), |it| it.0 == hash && self.shelves.key(it.1) == key).copied()
    }

    fn expired(
        &self,
        now: Timestamp,
        may_go: impl Fn(&[u8]) -> bool,
    ) -> impl Iterator<Item = (Expiry, Found)> {
        let rows = self.expiries.due(now).map(|(expiry @ (_, version), hash)| {
            let is_it = |it: &Found| it.0 == hash && self.shelves.get(it.1).version == version;
            (expiry, *self.index.find(hash.wide(), is_it).expect("an expiry has a row"))
        });
        rows.filter(move |(_, (_, place))| may_go(self.shelves.key(*place)))
    }

    fn insert(&mut self, row: RowRef) -> Place {
        let hash = KeyHash::of(row.key, &self.hasher);
        let is_it = |it: &Found| it.0 == hash && self.shelves.key(it.1) == row.key;
        let place = match self.index.entry(hash.wide(), is_it, |(hash, _)| hash.wide()) {
            Entry::Occupied(entry) => {
                let (_, place) = entry.into_mut();
                if let Some(expiry) = self.shelves.get(*place).expiry() {
                    self.expiries.remove(expiry);
                }
                *place = self.shelves.replace(*place, row);
                *place
            }
            Entry::Vacant(entry) => entry.insert((hash, self.shelves.insert(row))).get().1,
        };
        if let Some(expiry) = row.expiry() {
            self.expiries.insert(expiry, hash);
        }
        place
    }

    /// Removes a row, and leaves a tombstone if a checkpoint has its key.
    fn bury(&mut self, found @ (_, place): Found) {
        if self.shelves.is_saved(place) {
            self.tombstones.starts.push(self.tombstones.keys.len());
            self.tombstones.keys.extend_from_slice(self.shelves.key(place));
        }
        self.remove(found);
    }

    fn remove(&mut self, found @ (hash, place): Found) {
        self.index.find_entry(hash.wide(), |it| *it == found).expect("it was found").remove();
        if let Some(expiry) = self.shelves.get(place).expiry() {
            self.expiries.remove(expiry);
        }
        self.shelves.remove(place);
        if self.index.len() < self.index.capacity() / 8 {
            self.index.shrink_to(2 * self.index.len(), |(hash, _)| hash.wide());
        }
    }

    fn tidy(&mut self) {
        self.shelves.tidy(|key, from, to| {
            let hash = KeyHash::of(key, &self.hasher);
            let found = self.index.find_mut(hash.wide(), |it| *it == (hash, from));
            found.expect("the moved row is in the index").1 = to;
        });
    }
}
