//! A map for what lives only while its batch is in flight: intents, locks and transaction records.
//!
//! Such a value has left the processor's cache by the time that it is removed. So a lookup can be
//! [prefetched](crate::prefetch), and a new value takes the slot that was freed last, which is in the cache again.

use std::hash::{Hash, Hasher};
use std::ops::Index;

use hashbrown::DefaultHashBuilder;

use crate::hash_index::{KeyHash, ProbeTable};
use crate::slab::Slab;

/// It never shrinks below this, so that it does not with every round of batches.
const SPARE_SLOTS: usize = 256;

/// The order of its entries differs between replicas, so it must never affect state or output.
#[derive(Clone, Debug)]
pub(crate) struct SlabMap<K, V> {
    index: ProbeTable<u32>,
    entries: Slab<(K, V)>,
    hasher: DefaultHashBuilder,
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        Self { index: ProbeTable::for_len(0), entries: Slab::default(), hasher: Default::default() }
    }
}

impl<K: Copy + Ord + Hash, V> SlabMap<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn get(&self, key: &K) -> Option<&V> {
        let at = self.index.get(self.search(self.hash_of(key), key))?;
        Some(&self.entries[at as usize].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let at = self.index.get(self.search(self.hash_of(key), key))?;
        Some(&mut self.entries[at as usize].1)
    }

    /// Adds a value if the key has none. Otherwise it returns the one that is there.
    #[inline]
    pub fn insert_new(&mut self, key: K, value: impl FnOnce() -> V) -> Option<&mut V> {
        let hash = self.hash_of(&key);
        let slot = self.search(hash, &key);
        if let Some(at) = self.index.get(slot) {
            return Some(&mut self.entries[at as usize].1);
        }
        self.index.fill(slot, hash, self.entries.insert((key, value())) as u32);
        None
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.remove_if(key, |_| true)
    }

    /// Lets `is_done` change the key's value, and removes that if it returns true.
    #[inline]
    pub fn remove_if(&mut self, key: &K, is_done: impl FnOnce(&mut V) -> bool) -> Option<V> {
        if 16 * self.len() + SPARE_SLOTS < self.entries.capacity() {
            self.shrink();
        }
        let slot = self.search(self.hash_of(key), key);
        let at = self.index.get(slot)? as usize;
        if !is_done(&mut self.entries[at].1) {
            return None;
        }
        self.index.remove(slot);
        Some(self.entries.remove(at).1)
    }

    pub fn keys(&self) -> impl Iterator<Item = K> {
        self.entries.values().map(|(key, _)| *key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.values().map(|(_, value)| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.values_mut().map(|(_, value)| value)
    }

    /// The entries in key order. Use this wherever the order would affect state or messages.
    pub fn sorted(&self) -> impl Iterator<Item = (K, &V)> {
        let mut all = Vec::from_iter(self.entries.values().map(|(key, value)| (*key, value)));
        all.sort_unstable_by_key(|(key, _)| *key);
        all.into_iter()
    }

    /// The first step of prefetching a value, and all that a new key needs.
    #[inline]
    pub fn prefetch_index(&self, key: &K) -> KeyHash {
        let hash = self.hash_of(key);
        self.index.prefetch(hash);
        hash
    }

    /// The second step. It compares no key, so on rare occasions it returns the slot of another.
    #[inline]
    pub fn prefetch_value(&self, hash: KeyHash) -> Option<u32> {
        let at = self.index.get(self.index.search(hash, |_| true))?;
        self.entries.prefetch(at as usize);
        Some(at)
    }

    /// The value in a slot that [`Self::prefetch_value`] returned.
    #[inline]
    pub fn prefetched(&self, at: u32) -> &V {
        &self.entries[at as usize].1
    }

    #[inline]
    fn hash_of(&self, key: &K) -> KeyHash {
        KeyHash::new(&self.hasher, key)
    }

    #[inline]
    fn search(&self, hash: KeyHash, key: &K) -> usize {
        self.index.search(hash, |at| self.entries[at as usize].0 == *key)
    }

    /// Gives back the memory that a burst took.
    #[cold]
    fn shrink(&mut self) {
        for (key, value) in std::mem::take(self).entries.into_values() {
            self.insert_new(key, || value);
        }
    }
}

impl<K: Copy + Ord + Hash, V> Index<&K> for SlabMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the key has a value")
    }
}

impl<K: Copy + Ord + Hash, V: Hash> Hash for SlabMap<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.sorted().for_each(|entry| entry.hash(state));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_slab_map_has_the_entries_of_a_map_as_it_grows_and_shrinks(
            steps in prop::collection::vec((0..9u32, 0..1500u32, 1..3usize, any::<bool>()), 0..12),
        ) {
            let (mut ours, mut map) = (SlabMap::default(), BTreeMap::new());
            for (value, (first, count, step, is_insert)) in steps.into_iter().enumerate() {
                for key in (first..first + count).step_by(step) {
                    if is_insert {
                        prop_assert_eq!(ours.insert_new(key, || value), map.get_mut(&key));
                        map.entry(key).or_insert(value);
                    } else {
                        prop_assert_eq!(ours.remove_if(&key, |_| false), None);
                        prop_assert_eq!(ours.remove(&key), map.remove(&key));
                    }
                }
                prop_assert!(ours.sorted().eq(map.iter().map(|(key, value)| (*key, value))));
                prop_assert!(ours.entries.capacity() <= 16 * (ours.len() + 1) + SPARE_SLOTS);
            }
        }
    }
}
