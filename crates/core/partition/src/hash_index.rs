//! A hash index whose lookups read one place in memory, and whose growth never stalls a thread.
//!
//! - Each part is an array with linear probing. A removal shifts later entries back and leaves no tombstone,
//!   so a table whose rows come and go stays as small as one whose rows stay.
//! - A probe never wraps round. The array has a few slots beyond the last home, and gets more if those fill.
//! - Whenever the parts are too large on average, the next in turn is split in two (linear hashing).
//!
//! See `journal/lean-state-machine.md`.

use std::hash::{BuildHasher, Hash, Hasher};
use std::iter::repeat_n;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ptr::NonNull;

use hashbrown::DefaultHashBuilder;
use kore_model::hint::cold_path;

use crate::prefetch::prefetch_bytes;

/// No part has more than about twice this many entries, so no insert moves more.
const AVERAGE_MAX: usize = if cfg!(test) { 32 } else { 8192 };
const HOMES_MIN: usize = 8;
/// So many slots follow the last home at first.
const TAIL_SLOTS: usize = if cfg!(test) { 1 } else { 8 };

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

/// Where a search has ended. It holds until the index next changes.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    part: usize,
    slot: usize,
}

/// An array with linear probing. Its last slot is always free, which ends every search.
#[derive(Clone, Debug)]
pub(crate) struct ProbeTable<T> {
    slots: Box<[Option<(KeyHash, T)>]>,
    /// How many of the slots a search can begin at.
    homes: usize,
    len: usize,
}

/// A search whose first slots are being prefetched.
#[derive(Clone, Copy)]
pub(crate) struct Probe<'a, T> {
    slots: &'a [Option<(KeyHash, T)>],
    hash: KeyHash,
}

/// Where a search began. It is only good for a prefetch, which is in vain if the array has moved since.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ProbeAddress(NonZeroUsize);

impl<T: Copy> Probe<'_, T> {
    /// The first value with the hash.
    #[inline(always)]
    pub fn first(self) -> Option<T> {
        self.slots.iter().map_while(|&it| it).find(|it| it.0 == self.hash).map(|it| it.1)
    }

    /// The value with the hash, if there is exactly one.
    #[inline(always)]
    pub fn only(self) -> Option<T> {
        let (mut last, mut count) = (None, 0_usize);
        for &(_, value) in
            self.slots.iter().map_while(Option::as_ref).filter(|it| it.0 == self.hash)
        {
            (last, count) = (Some(value), count.wrapping_add(1));
        }
        last.filter(|_| count == 1)
    }

    #[inline(always)]
    pub fn address(self) -> ProbeAddress {
        ProbeAddress(NonNull::from(self.slots).addr())
    }
}

impl ProbeAddress {
    /// Prefetches the slots that most searches read.
    #[inline(always)]
    pub fn prefetch(self) {
        prefetch_bytes(std::ptr::without_provenance::<u8>(self.0.get()), 40);
    }
}

impl KeyHash {
    #[inline(always)]
    pub fn of(hash: u64) -> Self {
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

    /// Like [`Self::hash`]. A key of 16 to 48 bytes is hashed as two or three numbers, which needs no call.
    #[inline(always)]
    pub fn hash_bytes(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        let (Some(first), Some(last), ..=48) = (key.first_chunk(), key.last_chunk(), key.len())
        else {
            cold_path();
            return self.hash_other_bytes(key);
        };
        hasher.write_u128(u128::from_ne_bytes(*first) ^ key.len() as u128);
        if key.len() > 32 {
            hasher.write_u128(u128::from_ne_bytes(key.as_chunks().0[1]));
        }
        hasher.write_u128(u128::from_ne_bytes(*last));
        KeyHash::of(hasher.finish())
    }

    #[inline(never)]
    fn hash_other_bytes(&self, key: &[u8]) -> KeyHash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        KeyHash::of(hasher.finish())
    }

    pub fn values(&self) -> impl Iterator<Item = T> {
        self.parts.iter().flat_map(ProbeTable::entries).map(|(_, value)| value)
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: KeyHash) -> Probe<'_, T> {
        self.parts[self.part_of(hash)].prefetch(hash)
    }

    #[inline(always)]
    pub fn find(&self, hash: KeyHash, mut is_match: impl FnMut(T) -> bool) -> Option<T> {
        self.find_map(
            hash,
            #[inline(always)]
            move |value| is_match(value).then_some(value),
        )
    }

    /// Shows `check` the values with this hash, until it returns something.
    #[inline(always)]
    pub fn find_map<R>(&self, hash: KeyHash, check: impl FnMut(T) -> Option<R>) -> Option<R> {
        self.search(hash, check).1
    }

    /// Like [`Self::find_map`], with the place of what it found, or else the free one that the key would take.
    #[inline(always)]
    pub fn search<R>(
        &self,
        hash: KeyHash,
        check: impl FnMut(T) -> Option<R>,
    ) -> (Place, Option<R>) {
        let part = self.part_of(hash);
        let (slot, found) = self.parts[part].search(hash, check);
        (Place { part, slot }, found)
    }

    /// The value at the place where a search has found it.
    #[inline(always)]
    pub fn value_mut(&mut self, Place { part, slot }: Place) -> &mut T {
        self.parts[part].value_mut(slot)
    }

    #[inline]
    pub fn find_mut(&mut self, hash: KeyHash, is_match: impl Fn(T) -> bool) -> Option<&mut T> {
        let (place, found) = self.search(hash, |it| is_match(it).then_some(()));
        found.map(|()| self.value_mut(place))
    }

    /// Adds the value of a key that has none.
    #[inline]
    pub fn insert(&mut self, hash: KeyHash, value: T) {
        self.fill(self.search(hash, |_| None::<()>).0, hash, value);
    }

    /// The same, at the place where a search for the key has ended.
    #[inline(always)]
    pub fn fill(&mut self, Place { part, slot }: Place, hash: KeyHash, value: T) {
        self.parts[part].fill(slot, hash, value);
        self.len = self.len.wrapping_add(1);
        if self.len > AVERAGE_MAX.wrapping_mul(self.parts.len()) {
            self.split_next();
        }
    }

    #[inline(always)]
    pub fn remove(&mut self, hash: KeyHash, is_match: impl Fn(T) -> bool) -> Option<T> {
        let part = self.part_mut(hash);
        let (slot, found) = part.search(hash, move |it| is_match(it).then_some(it));
        let value = found?;
        part.remove(slot);
        part.shrink();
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
        let homes = HOMES_MIN.max(2 * len);
        Self { slots: vec![None; homes + TAIL_SLOTS].into(), homes, len: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many entries would half fill it.
    #[inline]
    pub fn capacity(&self) -> usize {
        self.homes / 2
    }

    pub fn entries(&self) -> impl Iterator<Item = (KeyHash, T)> {
        self.slots.iter().flatten().copied()
    }

    #[inline]
    fn home(&self, hash: KeyHash) -> usize {
        (u64::from(hash.0.get()).wrapping_mul(self.homes as u64) >> 32) as usize
    }

    /// Shows `check` the values with this hash, until it returns something. Also returns the slot of that
    /// value, or else the free one that the key would take.
    #[inline(always)]
    pub fn search<R>(
        &self,
        hash: KeyHash,
        mut check: impl FnMut(T) -> Option<R>,
    ) -> (usize, Option<R>) {
        let (slot, value) = self.next_with(hash, self.home(hash));
        let Some(value) = value else { return (slot, None) };
        match check(value) {
            None => self.search_after(slot, hash, check),
            found => (slot, found),
        }
    }

    /// The free slot that a key would take, unless some key has its hash.
    #[inline(always)]
    pub fn vacancy(&self, hash: KeyHash) -> Option<usize> {
        let (slot, value) = self.next_with(hash, self.home(hash));
        value.is_none().then_some(slot)
    }

    /// Two keys seldom share a hash. With this loop out of the way, a search keeps little across its `check`.
    #[cold]
    #[inline(never)]
    fn search_after<R>(
        &self,
        mut slot: usize,
        hash: KeyHash,
        mut check: impl FnMut(T) -> Option<R>,
    ) -> (usize, Option<R>) {
        loop {
            let value;
            (slot, value) = self.next_with(hash, slot + 1);
            match value.map(&mut check) {
                Some(None) => {}
                found => return (slot, found.flatten()),
            }
        }
    }

    /// The first slot from this one on that is free or has the hash, and its value.
    #[inline(always)]
    fn next_with(&self, hash: KeyHash, mut slot: usize) -> (usize, Option<T>) {
        while let Some((other, value)) = self.slots[slot] {
            if other == hash {
                return (slot, Some(value));
            }
            slot += 1;
        }
        (slot, None)
    }

    #[inline(always)]
    pub fn value_mut(&mut self, slot: usize) -> &mut T {
        &mut self.slots[slot].as_mut().expect("a search has found it").1
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: KeyHash) -> Probe<'_, T> {
        let probe = Probe { slots: &self.slots[self.home(hash)..], hash };
        probe.address().prefetch();
        probe
    }

    #[inline]
    fn insert(&mut self, hash: KeyHash, value: T) {
        self.fill(self.search(hash, |_| None::<()>).0, hash, value);
    }

    /// Fills the free slot at which a search has ended.
    #[inline(always)]
    pub fn fill(&mut self, slot: usize, hash: KeyHash, value: T) {
        let is_last = slot.wrapping_add(1) == self.slots.len();
        self.slots[slot] = Some((hash, value));
        self.len = self.len.wrapping_add(1);
        if is_last || self.is_crowded() {
            self.grow();
        }
    }

    #[inline(always)]
    fn is_crowded(&self) -> bool {
        self.len.wrapping_mul(10) > self.homes.wrapping_mul(7)
    }

    #[cold]
    fn grow(&mut self) {
        if self.is_crowded() {
            self.resize();
        } else {
            // Keys that crowd the end may do so again, and each time the whole array is copied.
            let tail = self.slots.len() - self.homes;
            self.slots = self.slots.iter().copied().chain(repeat_n(None, tail)).collect();
        }
    }

    /// Frees the slot at which a search has found a value.
    #[inline(always)]
    pub fn remove(&mut self, mut hole: usize) {
        let mut next = hole.wrapping_add(1);
        while let entry @ Some((hash, _)) = self.slots[next] {
            // An entry may move back only as far as its home.
            if self.home(hash) <= hole {
                self.slots[hole] = entry;
                hole = next;
            }
            next += 1;
        }
        self.slots[hole] = None;
        self.len -= 1;
    }

    #[inline(always)]
    fn shrink(&mut self) {
        // The margin keeps a small index from shrinking and growing with every round of batches.
        if self.len.wrapping_mul(8).wrapping_add(1024) < self.homes {
            self.resize();
        }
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
    fn every_byte_of_a_key_and_its_length_reach_its_hash() {
        let index = HashIndex::<()>::default();
        let keys = (0..70).flat_map(|len| {
            (0..=len).map(move |set| Vec::from_iter((0..len).map(|at| 128 * u8::from(at == set))))
        });
        let hashes = Vec::from_iter(keys.map(|key| index.hash_bytes(&key).0));
        // One seed in a thousand gives a pair by chance. A byte that is left out gives a pair for each length.
        assert!(BTreeSet::from_iter(&hashes).len() + 3 >= hashes.len());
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
        assert!(index.parts.iter().map(|part| part.homes).sum::<usize>() < 3 * index.len());
    }
}
