//! Lets state that is kept in hash tables be hashed itself, so that a model checker can tell a
//! state that it has seen before.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use derive_more::{Deref, DerefMut};

/// A collection whose order means nothing, and does not show in its hash.
#[derive(Clone, Debug, Default, Deref, DerefMut)]
pub struct Unordered<T>(T);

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
