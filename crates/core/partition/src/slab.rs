//! Values in numbered slots. A new value takes the slot that was freed last.
//!
//! The `slab` crate reads a slot before it fills it or gives its address, and so waits for memory. This one does neither.

use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch_bytes;

#[derive(Clone, Debug)]
pub(crate) struct Slab<T> {
    slots: Vec<Option<T>>,
    free: Vec<u32>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), free: Vec::new() }
    }
}

impl<T> Slab<T> {
    /// The number of slots, used or free.
    pub fn capacity(&self) -> usize {
        self.slots.len()
    }

    pub fn get(&self, slot: usize) -> Option<&T> {
        self.slots.get(slot)?.as_ref()
    }

    #[inline]
    pub fn prefetch(&self, slot: usize) {
        prefetch_bytes(self.slots.as_ptr().wrapping_add(slot), size_of::<Option<T>>());
    }

    #[inline(always)]
    pub fn insert(&mut self, value: T) -> usize {
        self.insert_with(|| value).0
    }

    /// Nothing that can panic comes after `make`, so the compiler writes the value straight into its slot.
    #[inline(always)]
    pub fn insert_with(&mut self, make: impl FnOnce() -> T) -> (usize, &mut T) {
        let number = self.free.pop().map_or_else(|| self.grow(), |slot| slot as usize);
        let slot = &mut self.slots[number];
        // The slot is empty, and to drop that would read it.
        std::mem::forget(slot.take());
        (number, slot.insert(make()))
    }

    #[inline(always)]
    pub fn remove(&mut self, slot: usize) -> T {
        self.free.push(slot as u32);
        self.slots[slot].take().expect("the slot is used")
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().flatten()
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().flatten()
    }

    #[cold]
    fn grow(&mut self) -> usize {
        self.slots.push(None);
        self.slots.len() - 1
    }
}

impl<T> Index<usize> for Slab<T> {
    type Output = T;

    #[inline]
    fn index(&self, slot: usize) -> &T {
        self.get(slot).expect("the slot is used")
    }
}

impl<T> IndexMut<usize> for Slab<T> {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.slots[slot].as_mut().expect("the slot is used")
    }
}
