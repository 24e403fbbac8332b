//! An ordered map that keeps its first few entries inside its owner.
//!
//! A process may have thousands of clients, so a client's state has left the CPU's cache by its next
//! call. Each map on the heap would cost that call another miss. See `journal/lean-edges.md`.

use smallvec::SmallVec;

/// The nodes of the usual small cluster.
const INLINE_ENTRIES: usize = 3;

/// A map for keys that seldom come and go, such as nodes. Adding or removing one takes linear time.
#[derive(Debug)]
pub struct SmallMap<K, V>(SmallVec<[(K, V); INLINE_ENTRIES]>);

impl<K, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<K: Copy + Ord, V> SmallMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.position(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.position(key).ok().map(|at| &mut self.0[at].1)
    }

    pub fn get_or_insert_with(&mut self, key: K, new: impl FnOnce() -> V) -> &mut V {
        let at = self.position(&key).unwrap_or_else(|at| self.insert(at, key, new));
        &mut self.0[at].1
    }

    pub fn get_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.get_or_insert_with(key, V::default)
    }

    pub fn remove(&mut self, key: &K) {
        self.0.retain(|(other, _)| other != key);
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&mut V) -> bool) {
        self.0.retain(|(_, value)| is_kept(value));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    #[cold]
    fn insert(&mut self, at: usize, key: K, new: impl FnOnce() -> V) -> usize {
        self.0.insert(at, (key, new()));
        at
    }

    #[inline]
    fn position(&self, key: &K) -> Result<usize, usize> {
        if !self.0.spilled()
            && let Some(at) = self.0.iter().position(|(other, _)| other == key)
        {
            return Ok(at);
        }
        self.0.binary_search_by_key(key, |&(key, _)| key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_small_map_agrees_with_a_btree_map_as_it_grows_and_shrinks() {
        let (mut ours, mut model) = (SmallMap::<u8, u32>::default(), BTreeMap::<u8, u32>::new());
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..10_000 {
            let key = rng.random_range(0..8);
            assert_eq!(ours.get(&key), model.get(&key));
            if rng.random() {
                *ours.get_or_default(key) += 1;
                *model.entry(key).or_default() += 1;
            } else {
                ours.remove(&key);
                model.remove(&key);
            }
            assert!(ours.iter().eq(&model));
        }
    }
}
