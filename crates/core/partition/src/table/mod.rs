//! One table's rows in one Raft group, with a hash index, an expiry index and dirty tracking for
//! checkpoints. See `journal/memory-layout.md`.

mod expire;
mod expiries;
mod indexes;
mod key_range;
mod old_rows;
mod old_slots;
mod order;
mod page;
mod row;
mod row_run;
mod saved_places;
mod size_classes;
mod sizes;
mod store;
mod tables;
#[cfg(test)]
mod tests;
mod tombstones;
mod watchers;

use std::hash::{Hash, Hasher};

use arrayvec::ArrayVec;
use kore_model::{Layout, Row, Timestamp, Version};

pub(crate) use self::expiries::Expiry;
use self::expiries::{Expiries, ExpiryEntry};
pub(crate) use self::indexes::{SecondaryIndex, parsing_steps};
pub(crate) use self::key_range::{KeyRange, OrderedKey, Sorting};
use self::old_rows::OldRows;
pub(crate) use self::old_rows::{Mark, SavedRow, saved_bytes};
pub(crate) use self::order::DroppedOrders;
use self::order::KeyOrder;
pub(crate) use self::row::RowRef;
pub(crate) use self::row_run::RowRun;
use self::saved_places::SavedPlace;
pub(crate) use self::sizes::PartitionSizes;
use self::store::{RowStore, SlotId};
pub(crate) use self::tables::Tables;
use self::tombstones::Tombstones;
use crate::DefragmentStep;
use crate::checkpoint_segments::SegmentId;
use crate::hash_index::{HashIndex, KeyHash, Place, Probe, ProbeAddress};
use crate::prefetch::LOOKUPS_MAX;

/// The rows of one table on all the partitions of one Raft group.
#[derive(Clone, Debug)]
pub(crate) struct Table {
    layout: Layout,
    sizes: PartitionSizes,
    index: HashIndex<SlotId>,
    store: RowStore,
    expiries: Expiries,
    tombstones: Tombstones,
    /// The deletions from the base that only segments have.
    unpromoted: Tombstones,
    /// It is `None` unless this replica has scanned the table lately.
    order: Option<Box<KeyOrder>>,
    /// It is `None` unless this replica has had a snapshot of the table lately.
    old_rows: Option<Box<OldRows>>,
    indexes: Vec<SecondaryIndex>,
    /// Whether it has any of those three.
    is_watched: bool,
    /// Whether it is in the last count of its [`Tables`].
    is_counted: bool,
}

type IndexEntry = (KeyHash, SlotId);

/// A row whose place in the index is being prefetched.
#[derive(Clone, Copy)]
pub(crate) struct RowProbe<'a>(&'a RowStore, Probe<'a, SlotId>);

impl RowProbe<'_> {
    #[inline(always)]
    pub fn address(self) -> ProbeAddress {
        self.1.address()
    }
}

/// A change to a table that the next checkpoint must write.
pub(crate) enum TableDelta<'a> {
    Expired(Expiry),
    Tombstone(&'a [u8]),
    Row(RowRef<'a>),
}

impl Hash for Table {
    /// Hashes only the rows, and not the indexes or what is dirty.
    fn hash<H: Hasher>(&self, state: &mut H) {
        let mut rows: Vec<_> = self.index.values().map(|it| self.store.get(it)).collect();
        rows.sort_unstable_by_key(|row| (row.version, row.key));
        rows.hash(state);
    }
}

impl Table {
    pub fn new(layout: Layout) -> Self {
        let (index, store, expiries, tombstones, unpromoted, order, old_rows) = Default::default();
        let sizes = PartitionSizes::new(layout);
        let (indexes, is_watched) = Default::default();
        Self {
            layout,
            sizes,
            index,
            store,
            expiries,
            tombstones,
            unpromoted,
            order,
            old_rows,
            indexes,
            is_watched,
            is_counted: false,
        }
    }

    pub fn layout(&self) -> Layout {
        self.layout
    }

    pub fn sizes(&self) -> &PartitionSizes {
        &self.sizes
    }

    pub fn len(&self) -> usize {
        self.index.len()
    }

    /// The size of the rows alone, which is about that of a full checkpoint of them.
    pub fn bytes(&self) -> usize {
        self.store.bytes()
    }

    #[inline(always)]
    pub fn get(&self, key: &[u8]) -> Option<RowRef<'_>> {
        self.locate(self.index.hash_bytes(key), key).1.map(|(_, bytes)| RowRef::unpack(bytes))
    }

    pub fn read(&self, key: &[u8]) -> Option<Row> {
        self.find(key).map(|(_, slot_id)| self.store.read(slot_id))
    }

    /// The first of the three steps that [prefetch](crate::prefetch) a row.
    #[inline(always)]
    pub fn prefetch_index(&self, key: &[u8]) -> RowProbe<'_> {
        RowProbe(&self.store, self.index.prefetch(self.index.hash_bytes(key)))
    }

    /// The other two steps, which these rows take together.
    #[inline]
    pub fn prefetch_rows(rows: &[RowProbe]) {
        let mut slots = ArrayVec::<_, LOOKUPS_MAX>::new();
        for &RowProbe(store, probe) in rows {
            if let Some(slot_id) = probe.first() {
                store.prefetch_page(slot_id);
                _ = slots.try_push((store, slot_id));
            }
        }
        slots.iter().for_each(|&(store, slot_id)| store.prefetch_row(slot_id));
    }

    /// The key's row, and its share of [`Self::bytes`].
    pub fn get_with_size(&self, key: &[u8]) -> Option<(RowRef<'_>, usize)> {
        let (_, bytes) = self.locate(self.index.hash_bytes(key), key).1?;
        Some((RowRef::unpack(bytes), bytes.len()))
    }

    /// Does up to about `steps_max` steps of building an ordered index of the keys with the prefix,
    /// and returns how many.
    pub fn build_order(&mut self, sorting: Sorting, prefix: &[u8], steps_max: usize) -> usize {
        self.is_watched = true;
        let order = self.order.get_or_insert_with(|| KeyOrder::new(self.layout).into());
        order.build(sorting, prefix, &self.store, steps_max)
    }

    /// The range's keys in ascending order. Returns `None` until [`Self::build_order`] has
    /// finished.
    pub fn keys_in<'a>(
        &'a self,
        range: &KeyRange,
    ) -> Option<impl DoubleEndedIterator<Item = &'a OrderedKey> + use<'a>> {
        self.order.as_ref()?.keys_in(range)
    }

    /// Whether [`Self::build_order`] has nothing left to do.
    pub fn is_sorted(&self, sorting: Sorting, prefix: &[u8]) -> bool {
        self.order.as_ref().is_some_and(|order| order.covers(sorting, prefix))
    }

    /// About how much memory the ordered index takes.
    pub fn order_bytes(&self) -> usize {
        self.order.as_ref().map_or(0, |order| order.bytes())
    }

    /// Takes the step from this page on. Returns the next page, unless none is left.
    pub fn defragment(&mut self, first_page: usize, step: &mut DefragmentStep) -> Option<usize> {
        self.store.defragment(first_page, step)
    }

    /// Frees up to `steps_max` keys of the ordered index, and returns whether it is gone.
    pub fn release_order(&mut self, steps_max: usize) -> bool {
        self.order.take_if(|order| order.release(steps_max));
        self.update_watched();
        self.order.is_none()
    }

    /// Keeps the rows as they now are, under this mark.
    pub fn mark(&mut self, mark: Mark) {
        let copy_bytes = self.copy_bytes();
        self.is_watched = true;
        let old = self.old_rows.get_or_insert_default();
        old.add_mark(mark);
        old.copy_bytes = old.copy_bytes.max(copy_bytes);
    }

    /// The memory that its rows would take as old rows.
    pub fn copy_bytes(&self) -> usize {
        self.bytes() + self.len() * (old_rows::ENTRY_BYTES + old_slots::SLOT_BYTES)
    }

    /// A number above that of every slot that has a row.
    pub fn slot_bound(&self) -> u32 {
        (self.store.page_bound() * page::SLOTS_MAX as usize).try_into().unwrap_or(u32::MAX)
    }

    /// The row that the slot with this number has now, if any.
    #[inline]
    pub fn row_in(&self, slot: u32) -> Option<RowRef<'_>> {
        self.store.row_in(slot)
    }

    pub fn old_rows(&self) -> Option<&OldRows> {
        self.old_rows.as_deref()
    }

    pub fn old_rows_mut(&mut self) -> Option<&mut OldRows> {
        self.old_rows.as_deref_mut()
    }

    /// Frees some old rows, and returns the steps that it took, or `None` once there are none.
    pub fn collect_old_rows(&mut self, steps_max: usize) -> Option<usize> {
        self.old_rows.take_if(|old| old.is_empty());
        self.update_watched();
        Some(self.old_rows.as_mut()?.collect(steps_max))
    }

    pub fn put(&mut self, row: RowRef) {
        self.insert(row);
        self.compact();
    }

    /// Applies a change that comes from this segment of a checkpoint, or else from its base.
    pub fn load(&mut self, change: TableDelta, segment: Option<SegmentId>) {
        match change {
            TableDelta::Row(row) => {
                let slot_id = self.insert(row);
                self.store.mark_saved(slot_id, segment);
            }
            TableDelta::Tombstone(key) => {
                let Some(entry) = self.find(key) else { return };
                if segment.and(self.store.place(entry.1)).is_some_and(SavedPlace::is_key_in_base) {
                    self.unpromoted.push(key, true);
                }
                self.remove(entry);
            }
            TableDelta::Expired(last) => {
                self.unpromoted.expired = self.unpromoted.expired.max(segment.map(|_| last));
                self.load_expired(last);
            }
        }
        self.compact();
    }

    /// Returns whether there was a row.
    pub fn delete(&mut self, key: &[u8]) -> bool {
        let found = self.find(key);
        if let Some(entry) = found {
            self.leave_tombstone(entry.1);
            self.remove(entry);
        }
        self.compact();
        found.is_some()
    }

    /// Moves the expiry of each row by the milliseconds that `by` gives for its version.
    pub fn move_expiries(&mut self, by: impl Fn(Version) -> i64) {
        if self.expiries_through(Timestamp(u64::MAX)).all(|(_, version)| by(version) == 0) {
            return;
        }
        let all = self.expiries.due(Timestamp(u64::MAX));
        let mut expiries = Vec::from_iter(all.map(|it| (it.expiry(), it.hash(), it.rank())));
        // A snapshot's rows would keep their old times, and a copy of them could end early.
        self.old_rows.iter_mut().for_each(|old| old.remove_all_marks());
        // The index is built anew and in order, so that it is a plain queue again.
        self.expiries = Expiries::default();
        for ((expires, version), hash, rank) in &mut expiries {
            if by(*version) == 0 {
                continue;
            }
            let is_match = |it| self.store.get(it).expiry() == Some((*expires, *version));
            let slot_id = self.index.find_mut(*hash, is_match).expect("an expiry has a row");
            *expires = expires.moved(by(*version));
            let old = self.store.get(*slot_id);
            let (key, value) = (old.key.to_vec(), &old.value.to_vec());
            let row = RowRef { key: &key, version: *version, expires: Some(*expires), value };
            let (from, size_before) = (*slot_id, self.store.size(*slot_id));
            let (to, size) = self.store.put(Some(from), &row);
            *slot_id = to;
            // A time that needs another byte may need a larger slot.
            self.sizes.note_change(*rank, Some(size_before), Some(size));
            self.indexes.iter_mut().for_each(|it| it.note_move(from, to, row));
            if let Some(order) = &mut self.order {
                order.insert(&key);
            }
            self.compact();
        }
        expiries.sort_unstable_by_key(|&(expiry, ..)| expiry);
        for (expiry, hash, rank) in expiries {
            self.expiries.insert(ExpiryEntry::new(expiry, hash, rank));
        }
    }

    /// Makes the next checkpoint write every row.
    pub fn mark_all_dirty(&mut self) {
        (self.tombstones, self.unpromoted) = Default::default();
        self.store.mark_all_dirty();
    }

    pub fn dirty_count(&self) -> usize {
        self.tombstones.len() + self.store.dirty()
    }

    /// Passes one change after another to `save`, for this segment or else the base. Returns false as
    /// soon as that does. Tombstones go first, because a deleted key may have been put again.
    pub fn save(
        &mut self,
        segment: Option<SegmentId>,
        mut save: impl FnMut(TableDelta) -> bool,
    ) -> bool {
        let mut has_room = self.tombstones.save(segment.map(|_| &mut self.unpromoted), &mut save);
        while has_room && let Some(slot_id) = self.store.next_dirty() {
            has_room = save(TableDelta::Row(self.store.get(slot_id)));
            self.store.mark_saved(slot_id, segment);
        }
        has_room
    }

    /// Like [`Self::save`], for what the base needs to replace these segments.
    pub fn promote(&mut self, ids: &[SegmentId], mut save: impl FnMut(TableDelta) -> bool) -> bool {
        let mut has_room = self.unpromoted.save(None, &mut save);
        while has_room && let Some(slot_id) = self.store.next_survivor(ids) {
            has_room = save(TableDelta::Row(self.store.get(slot_id)));
            self.store.mark_saved(slot_id, None);
        }
        has_room
    }

    /// The size of the rows that a promotion of the segment would write. It stops counting above `limit`.
    pub fn surviving_bytes(&self, id: SegmentId, limit: usize) -> usize {
        let add = |sum: usize, size| if sum > limit { Err(sum) } else { Ok(sum + size) };
        self.store.survivor_sizes(id).try_fold(0, add).unwrap_or_else(|sum| sum)
    }

    pub fn unpromoted_deletion_bytes(&self) -> usize {
        self.unpromoted.bytes()
    }

    /// The changes that [`Self::save`] would pass on, without marking any as saved.
    pub fn unsaved(&self) -> impl Iterator<Item = TableDelta<'_>> {
        self.tombstones.iter().chain(self.store.dirty_rows().map(TableDelta::Row))
    }

    /// The key's place in the index, and the slot of its row with the slot's bytes.
    #[inline(always)]
    fn locate(&self, hash: KeyHash, key: &[u8]) -> (Place, Option<(SlotId, &[u8])>) {
        self.index.search(
            hash,
            #[inline(always)]
            move |slot_id| {
                let bytes = self.store.slot(slot_id);
                (RowRef::unpack_key(bytes) == key).then_some((slot_id, bytes))
            },
        )
    }

    #[inline]
    fn find(&self, key: &[u8]) -> Option<IndexEntry> {
        let hash = self.index.hash_bytes(key);
        self.locate(hash, key).1.map(|(slot_id, _)| (hash, slot_id))
    }

    fn insert(&mut self, row: RowRef) -> SlotId {
        if self.is_watched {
            self.before_write(row.key);
        }
        let hash = self.index.hash_bytes(row.key);
        let slot_id = match self.locate(hash, row.key) {
            (place, None) => self.add(place, hash, &row),
            (place, Some((old, bytes))) => {
                let (size, expiry) = (bytes.len(), RowRef::unpack(bytes).expiry());
                if let Some(expiry) = expiry {
                    self.expiries.remove(expiry);
                }
                self.replace(place, (hash, old), size, &row)
            }
        };
        if self.is_watched {
            self.after_write(slot_id);
        }
        slot_id
    }

    /// Stores a row whose key has none.
    #[inline(always)]
    fn add(&mut self, place: Place, hash: KeyHash, row: &RowRef) -> SlotId {
        let (slot_id, size) = self.store.put(None, row);
        self.index.fill(place, hash, slot_id);
        self.account(hash, row, None, size);
        slot_id
    }

    /// Stores a row in place of one that is no longer in the index of expiries.
    #[inline(always)]
    fn replace(
        &mut self,
        place: Place,
        (hash, old): IndexEntry,
        size_before: usize,
        row: &RowRef,
    ) -> SlotId {
        let (slot_id, size) = self.store.put(Some(old), row);
        if slot_id != old {
            *self.index.value_mut(place) = slot_id;
        }
        if size != size_before || row.expires.is_some() {
            self.account(hash, row, Some(size_before), size);
        }
        slot_id
    }

    /// Adds a row that has been stored to its partition's size, and to the index of expiries.
    #[inline(always)]
    fn account(&mut self, hash: KeyHash, row: &RowRef, size_before: Option<usize>, size: usize) {
        let rank = self.layout.rank_of_stored_key(row.key);
        self.sizes.note_change(rank, size_before, Some(size));
        if let Some(expiry) = row.expiry() {
            self.expiries.insert(ExpiryEntry::new(expiry, hash, rank));
        }
    }

    /// Leaves a tombstone for a row that is about to go, if a checkpoint has its key.
    #[inline(always)]
    fn leave_tombstone(&mut self, slot_id: SlotId) {
        if let Some(place) = self.store.place(slot_id) {
            self.tombstones.push(self.store.key(slot_id), place.is_key_in_base());
        }
    }

    /// Call it for a row that goes under the tombstone of expired rows. That does not cover an older
    /// copy in the base, which would come back once the row's segment was dropped.
    #[inline]
    fn share_tombstone(&mut self, slot_id: SlotId) {
        let hides_older = |place: SavedPlace| place.is_key_in_base() && place != SavedPlace::BASE;
        if self.store.place(slot_id).is_some_and(hides_older) {
            self.unpromoted.push(self.store.key(slot_id), true);
        }
    }

    fn remove(&mut self, entry @ (_, slot_id): IndexEntry) {
        let row = self.store.get(slot_id);
        if let Some(expiry) = row.expiry() {
            self.expiries.remove(expiry);
        }
        self.remove_row(entry, self.layout.rank_of_stored_key(row.key));
    }

    /// Removes a row that is not in the index of expiries.
    #[inline(always)]
    fn remove_row(&mut self, (hash, slot_id): IndexEntry, rank: usize) {
        if self.is_watched {
            self.before_removal(slot_id);
        }
        self.index.remove(hash, move |it| it == slot_id).expect("it was found");
        self.sizes.note_change(rank, Some(self.store.remove(slot_id)), None);
    }

    #[inline]
    fn compact(&mut self) {
        if !self.store.may_be_fragmented() {
            return;
        }
        self.store.compact(|row, from, to| {
            let slot_id = self.index.find_mut(self.index.hash_bytes(row.key), |it| it == from);
            *slot_id.expect("the moved row is in the index") = to;
            if let Some(old) = &mut self.old_rows {
                old.save_slot(from.number(), self.layout, Some(row.key));
                old.save_slot(to.number(), self.layout, None);
            }
            if let Some(order) = &mut self.order {
                order.insert(row.key);
            }
            self.indexes.iter_mut().for_each(|it| it.note_move(from, to, row));
        });
    }
}
