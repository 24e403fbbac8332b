//! A hash index whose lookups read one place in memory, and whose growth never stalls a thread.
//!
//! - Each part is an array with linear probing. A removal shifts later entries back and leaves no tombstone,
//!   so a table whose rows come and go stays as small as one whose rows stay.
//! - Whenever the parts are too large on average, the next in turn is split in two (linear hashing).
//!
//! See `journal/lean-state-machine.md`.

use std::hash::{BuildHasher, Hash, Hasher};
use std::num::NonZeroU32;

use hashbrown::DefaultHashBuilder;

use crate::prefetch::prefetch_bytes;

/// No part has more than about twice this many entries, so no insert moves more.
const AVERAGE_MAX: usize = if cfg!(test) { 32 } else { 8192 };
const SLOTS_MIN: usize = 8;

/// A key's hash. Its low bits choose the part, and its high bits the slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeyHash(NonZeroU32);

/// Finds small values by the hashes of their keys. The caller tells apart those with the same hash.
#[derive(Clone, Debug)]
pub(crate) struct HashIndex<T> {
    parts: Vec<ProbeTable<T>>,
    /// The bits that number the parts.
    mask: usize,
    len: usize,
    /// It is seeded at random to resist crafted keys, so the order of the entries must never affect
    /// state or output.
    hasher: DefaultHashBuilder,
}

/// An array with linear probing. It always has a free slot, which ends every search.
#[derive(Clone, Debug)]
struct ProbeTable<T> {
    slots: Box<[Option<(KeyHash, T)>]>,
    len: usize,
}

impl KeyHash {
    #[inline(always)]
    fn of(hash: u64) -> Self {
        Self(NonZeroU32::new(hash as u32).unwrap_or(NonZeroU32::MIN))
    }
}

impl<T: Copy> Default for HashIndex<T> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<T: Copy> HashIndex<T> {
    pub fn with_capacity(len: usize) -> Self {
        let count = len.div_ceil(AVERAGE_MAX).next_power_of_two();
        let parts = vec![ProbeTable::for_len(len / count * 3 / 4); count];
        Self { parts, mask: count - 1, len: 0, hasher: DefaultHashBuilder::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn hash(&self, key: impl Hash) -> KeyHash {
        KeyHash::of(self.hasher.hash_one(key))
    }

    /// Like [`Self::hash`], but it does not hash the length apart.
    #[inline(always)]
    pub fn hash_bytes(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        KeyHash::of(hasher.finish())
    }

    pub fn values(&self) -> impl Iterator<Item = T> {
        self.parts.iter().flat_map(ProbeTable::entries).map(|(_, value)| value)
    }

    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        self.parts[self.part_of(hash)].prefetch(hash);
    }

    #[inline(always)]
    pub fn find(&self, hash: KeyHash, mut is_match: impl FnMut(T) -> bool) -> Option<T> {
        self.find_map(
            hash,
            #[inline(always)]
            |value| is_match(value).then_some(value),
        )
    }

    /// Shows `check` the values with this hash, until it returns something.
    #[inline(always)]
    pub fn find_map<R>(&self, hash: KeyHash, mut check: impl FnMut(T) -> Option<R>) -> Option<R> {
        let part = &self.parts[self.part_of(hash)];
        let mut slot = part.home(hash);
        loop {
            let (other, value) = part.slots[slot]?;
            if other == hash
                && let Some(found) = check(value)
            {
                return Some(found);
            }
            slot = part.after(slot);
        }
    }

    #[inline]
    pub fn find_mut(&mut self, hash: KeyHash, is_match: impl Fn(T) -> bool) -> Option<&mut T> {
        let part = self.part_mut(hash);
        part.slots[part.search(hash, is_match)].as_mut().map(|(_, value)| value)
    }

    /// Adds the value of a key that has none.
    #[inline]
    pub fn insert(&mut self, hash: KeyHash, value: T) {
        self.part_mut(hash).insert(hash, value);
        self.len += 1;
        if self.len > AVERAGE_MAX * self.parts.len() {
            self.split_next();
        }
    }

    #[inline]
    pub fn remove(&mut self, hash: KeyHash, is_match: impl Fn(T) -> bool) -> Option<T> {
        let part = self.part_mut(hash);
        let value = part.remove(part.search(hash, is_match))?;
        self.len -= 1;
        Some(value)
    }

    #[cold]
    fn split_next(&mut self) {
        let next = self.parts.len() - (1 << self.parts.len().ilog2());
        let half = self.parts[next].len / 2;
        let whole = std::mem::replace(&mut self.parts[next], ProbeTable::for_len(half));
        self.parts.push(ProbeTable::for_len(half));
        self.mask = self.parts.len().next_power_of_two() - 1;
        whole.entries().for_each(|(hash, value)| self.part_mut(hash).insert(hash, value));
    }

    #[inline]
    fn part_mut(&mut self, hash: KeyHash) -> &mut ProbeTable<T> {
        let part = self.part_of(hash);
        &mut self.parts[part]
    }

    #[inline]
    fn part_of(&self, hash: KeyHash) -> usize {
        let once_split = hash.0.get() as usize & self.mask;
        if once_split < self.parts.len() { once_split } else { once_split & (self.mask >> 1) }
    }
}

impl<T: Copy> ProbeTable<T> {
    /// An empty part that this many entries would half fill.
    pub fn for_len(len: usize) -> Self {
        Self { slots: vec![None; SLOTS_MIN.max(2 * len)].into(), len: 0 }
    }

    fn entries(&self) -> impl Iterator<Item = (KeyHash, T)> {
        self.slots.iter().flatten().copied()
    }

    #[inline]
    fn home(&self, hash: KeyHash) -> usize {
        (u64::from(hash.0.get()).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, slot: usize) -> usize {
        let next = slot.wrapping_add(1);
        if next == self.slots.len() { 0 } else { next }
    }

    /// The slot of the matching entry, or else the free one that it would take.
    #[inline]
    pub fn search(&self, hash: KeyHash, mut is_match: impl FnMut(T) -> bool) -> usize {
        let mut slot = self.home(hash);
        while self.slots[slot].is_some_and(|it| it.0 != hash || !is_match(it.1)) {
            slot = self.after(slot);
        }
        slot
    }

    /// Prefetches the slots that most searches read.
    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        prefetch_bytes(self.slots.as_ptr().wrapping_add(self.home(hash)), 40);
    }

    #[inline]
    fn insert(&mut self, hash: KeyHash, value: T) {
        self.fill(self.search(hash, |_| false), hash, value);
    }

    /// Fills the free slot at which a search has ended.
    #[inline]
    pub fn fill(&mut self, slot: usize, hash: KeyHash, value: T) {
        self.slots[slot] = Some((hash, value));
        self.len += 1;
        if self.len.wrapping_mul(10) > self.slots.len().wrapping_mul(7) {
            self.resize();
        }
    }

    pub fn remove(&mut self, mut hole: usize) -> Option<T> {
        let (_, value) = self.slots[hole]?;
        let mut next = self.after(hole);
        while let entry @ Some((hash, _)) = self.slots[next] {
            // An entry may move back only as far as its home. Wrapping keeps the order round the end.
            if next.wrapping_sub(hole) <= next.wrapping_sub(self.home(hash)) {
                self.slots[hole] = entry;
                hole = next;
            }
            next = self.after(next);
        }
        self.slots[hole] = None;
        self.len -= 1;
        // The margin keeps a small index from shrinking and growing with every round of batches.
        if 8 * self.len + 1024 < self.slots.len() {
            self.resize();
        }
        Some(value)
    }

    #[cold]
    fn resize(&mut self) {
        let old = std::mem::replace(self, Self::for_len(self.len));
        old.entries().for_each(|(hash, value)| self.insert(hash, value));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Every three keys share a hash.
        #[test]
        fn an_index_has_the_keys_of_a_set(
            steps in prop::collection::vec((0..600u32, 0..600u32, 1..4usize, any::<bool>()), 0..20),
        ) {
            let (mut index, mut set) = (HashIndex::default(), BTreeSet::new());
            for (first, count, step, is_insert) in steps {
                for key in (first..first + count).step_by(step) {
                    let hash = index.hash(key / 3);
                    if !is_insert {
                        prop_assert_eq!(index.remove(hash, |it| it == key), set.take(&key));
                    } else if set.insert(key) {
                        index.insert(hash, key);
                    }
                }
                let found = (0..1200).filter_map(|key| index.find(index.hash(key / 3), |it| it == key));
                prop_assert!(found.eq(set.iter().copied()));
                prop_assert_eq!((index.len(), index.values().count()), (set.len(), set.len()));
            }
        }
    }

    #[test]
    fn keys_that_come_and_go_leave_every_part_small_and_the_index_over_a_third_full() {
        let (mut index, live) = (HashIndex::default(), 10_000_u32);
        // The index's own hasher is seeded at random, and a rare seed spreads these keys unevenly.
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default();
        let hash = |key: u32| KeyHash(NonZeroU32::new(hasher.hash_one(key) as u32).unwrap());
        for key in 0..5 * live {
            index.insert(hash(key), key);
            if let Some(old) = key.checked_sub(live) {
                index.remove(hash(old), |it| it == old);
            }
        }
        assert!(index.parts.iter().all(|part| part.len < 4 * AVERAGE_MAX));
        assert!(index.parts.iter().map(|part| part.slots.len()).sum::<usize>() < 3 * index.len());
    }
}
