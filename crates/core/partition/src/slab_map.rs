//! A hash map for large values that come and go quickly, such as intents.
//!
//! A new value takes the place that was freed last, which is still in the cache. An ordinary hash table
//! would put it in a cold slot, and leave half of its memory unused.

use std::hash::{Hash, Hasher};
use std::ops::Index;

use slab::Slab;

use crate::hash_index::HashIndex;
use crate::prefetch::prefetch;

/// Its order differs between replicas, and does not affect its hash.
#[derive(Clone, Debug)]
pub(crate) struct SlabMap<K, V> {
    entries: Slab<(K, V)>,
    index: HashIndex<u32>,
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        Self { entries: Slab::new(), index: HashIndex::default() }
    }
}

impl<K: Copy + Ord + Hash, V> SlabMap<K, V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.place_of(key).is_some()
    }

    pub fn prefetch(&self, key: &K) {
        if let Some(place) = self.index.find(self.index.hash(key), |_| true) {
            prefetch(std::slice::from_ref(&self.entries[place as usize]));
        }
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.place_of(key).map(|place| &self.entries[place].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.place_of(key).map(|place| &mut self.entries[place].1)
    }

    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if let Some(old) = self.get_mut(&key) {
            return Some(std::mem::replace(old, value));
        }
        let place = self.entries.insert((key, value));
        self.index.insert(self.index.hash(key), place as u32);
        None
    }

    #[inline]
    pub fn remove(&mut self, key: &K) -> Option<V> {
        if self.entries.capacity() > 64 * self.len() + 256 {
            self.shrink();
        }
        let is_match = |place| self.entries[place as usize].0 == *key;
        let place = self.index.remove(self.index.hash(key), is_match)?;
        Some(self.entries.remove(place as usize).1)
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.entries.iter().map(|(_, (key, _))| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.entries.iter().map(|(_, (_, value))| value)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.entries.iter_mut().map(|(_, (_, value))| value)
    }

    /// The entries in key order. Use this wherever the order would affect state or messages.
    pub fn sorted(&self) -> impl Iterator<Item = (K, &V)> {
        let mut entries =
            Vec::from_iter(self.entries.iter().map(|(_, (key, value))| (*key, value)));
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries.into_iter()
    }

    #[inline]
    fn place_of(&self, key: &K) -> Option<usize> {
        let is_match = |place| self.entries[place as usize].0 == *key;
        self.index.find(self.index.hash(key), is_match).map(|place| place as usize)
    }

    /// Frees the room that a burst took.
    #[cold]
    fn shrink(&mut self) {
        for (_, (key, value)) in std::mem::take(self).entries {
            self.insert(key, value);
        }
    }
}

impl<K: Copy + Ord + Hash, V> Index<&K> for SlabMap<K, V> {
    type Output = V;

    fn index(&self, key: &K) -> &V {
        self.get(key).expect("the map has the key")
    }
}

impl<K: Copy + Ord + Hash, V: Hash> Hash for SlabMap<K, V> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.sorted().for_each(|entry| entry.hash(state));
    }
}
