//! A wrapper for state that is kept in hash tables, whose order differs between replicas.
//!
//! The wrapper's own hash ignores that order, so that a model checker can recognise a state that it
//! has seen before.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use derive_more::{Deref, DerefMut};
use hashbrown::HashMap;

/// A collection whose order has no meaning, and does not affect its hash.
#[derive(Clone, Debug, Default, Deref, DerefMut)]
pub struct Unordered<T>(T);

impl<K: Copy + Ord + Hash, V> Unordered<HashMap<K, V>> {
    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.trim();
        self.0.remove(key)
    }

    /// Shrinks the table once it is far larger than its contents, as after a burst.
    pub fn trim(&mut self) {
        if self.len() <= self.capacity() / 64 && self.capacity() >= 64 {
            self.0.shrink_to(8 * self.0.len());
        }
    }

    /// The entries in key order. Use this wherever the order would affect state or messages.
    pub fn sorted(&self) -> impl Iterator<Item = (K, &V)> {
        let mut entries: Vec<_> = self.iter().map(|(&key, value)| (key, value)).collect();
        entries.sort_unstable_by_key(|(key, _)| *key);
        entries.into_iter()
    }
}

impl<T> Hash for Unordered<T>
where
    for<'a> &'a T: IntoIterator<Item: Hash>,
{
    fn hash<H: Hasher>(&self, state: &mut H) {
        let each = BuildHasherDefault::<DefaultHasher>::default();
        let hashes = self.0.into_iter().map(|item| each.hash_one(item));
        hashes.fold(0, u64::wrapping_add).hash(state);
    }
}
