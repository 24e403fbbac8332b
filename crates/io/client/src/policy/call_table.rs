//! A client's pending calls, by correlation ID, each with the time of its next review.
//!
//! Most clients have few calls at once, and those are kept inside the table itself, as in a
//! [`SmallMap`](crate::small_map::SmallMap). Finding the calls that are due reads no other call.

use std::collections::BTreeMap;

use kore_model::Instant;

const INLINE_CALLS: usize = 4;

#[derive(Debug)]
pub struct CallTable<T> {
    inline: [Option<(u64, Scheduled<T>)>; INLINE_CALLS],
    others: BTreeMap<u64, Scheduled<T>>,
}

#[derive(Debug)]
struct Scheduled<T> {
    review_at: Instant,
    call: T,
}

impl<T> Default for CallTable<T> {
    fn default() -> Self {
        Self { inline: Default::default(), others: BTreeMap::new() }
    }
}

impl<T> CallTable<T> {
    pub fn len(&self) -> usize {
        self.inline.iter().flatten().count() + self.others.len()
    }

    pub fn insert(&mut self, id: u64, review_at: Instant, call: T) {
        let is_taken = self.inline.iter().flatten().any(|it| it.0 == id)
            || !self.others.is_empty() && self.others.contains_key(&id);
        assert!(!is_taken, "two pending calls have correlation ID {id}");
        let scheduled = Scheduled { review_at, call };
        match self.inline.iter_mut().find(|slot| slot.is_none()) {
            Some(slot) => *slot = Some((id, scheduled)),
            None => _ = self.others.insert(id, scheduled),
        }
    }

    pub fn remove(&mut self, id: u64) -> Option<T> {
        let inline = self.inline.iter_mut().find_map(|slot| slot.take_if(|it| it.0 == id));
        match inline {
            Some((_, scheduled)) => Some(scheduled.call),
            // An empty map may still have a node, which would be read.
            None if self.others.is_empty() => None,
            None => Some(self.others.remove(&id)?.call),
        }
    }

    /// Removes the calls that are wanted, given their times of review. They come in order of ID.
    pub fn take(&mut self, is_wanted: impl Fn(Instant, &T) -> bool) -> Vec<(u64, T)> {
        let wanted = self.iter().filter(|(_, it)| is_wanted(it.review_at, &it.call));
        let mut ids: Vec<u64> = wanted.map(|(&id, _)| id).collect();
        ids.sort();
        ids.into_iter().filter_map(|id| Some((id, self.remove(id)?))).collect()
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.iter().map(|(_, it)| it.review_at).min()
    }

    /// The calls that can be found with no further miss of the cache.
    pub fn inline_values(&self) -> impl Iterator<Item = &T> {
        self.inline.iter().flatten().map(|(_, it)| &it.call)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let inline = self.inline.iter_mut().flatten().map(|(_, it)| it);
        inline.chain(self.others.values_mut()).map(|it| &mut it.call)
    }

    fn iter(&self) -> impl Iterator<Item = (&u64, &Scheduled<T>)> {
        self.inline.iter().flatten().map(|(id, it)| (id, it)).chain(&self.others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_calls_that_are_due_come_out_in_order_wherever_they_are_kept() {
        let mut table = CallTable::default();
        (0..8).for_each(|id| table.insert(id, Instant(10 + id % 2), id));
        assert_eq!([0, 0, 6].map(|id| table.remove(id)), [Some(0), None, Some(6)]);
        table.insert(8, Instant(9), 8);
        assert_eq!((table.len(), table.next_review()), (7, Some(Instant(9))));
        assert_eq!(table.take(|at, _| at <= Instant(10)), [(2, 2), (4, 4), (8, 8)]);
        assert_eq!((table.len(), table.next_review()), (4, Some(Instant(11))));
    }
}
