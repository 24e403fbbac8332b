//! An index of a table's rows that have a TTL, in order of expiry.
//!
//! It is a sorted list in short runs. Rows with the same TTL expire in nearly the order in which they were
//! written, so they fill the last run and leave the first. No step moves more than one run, however many rows
//! there are.

use std::collections::BTreeMap;

use kore_model::{Timestamp, Version};

use super::KeyHash;

const RUN_MAX: usize = 128;

/// A row's expiry time and its version. No two rows of a table share both. They may share a
/// version, if a restore has merged their Raft groups.
pub(crate) type Expiry = (Timestamp, Version);

#[derive(Clone, Debug, Default)]
pub(super) struct Expiries {
    /// Each run has the expiries from its key up to the next run's. None is empty.
    runs: BTreeMap<Expiry, Run>,
    /// The last run, which may be empty, and its key. Most writes are for it, so it is kept out of the tree.
    last: (Expiry, Run),
}

type Run = Vec<ExpiryEntry>;

/// A row's expiry, its key's hash and its partition's rank. It is packed, to save the padding.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(2))]
pub(super) struct ExpiryEntry(Expiry, KeyHash, u16);

impl ExpiryEntry {
    pub fn new(expiry: Expiry, hash: KeyHash, rank: usize) -> Self {
        Self(expiry, hash, rank.try_into().expect("partitions are limited"))
    }

    pub fn rank(&self) -> usize {
        self.2.into()
    }

    pub fn expiry(&self) -> Expiry {
        self.0
    }

    /// A number in the order of the expiries, which takes one comparison.
    #[inline(always)]
    fn order(&self) -> u128 {
        let (Timestamp(time), Version(version)) = self.0;
        u128::from(time) << 64 | u128::from(version)
    }

    pub fn hash(&self) -> KeyHash {
        self.1
    }
}

impl Expiries {
    #[inline(always)]
    pub fn insert(&mut self, entry: ExpiryEntry) {
        let run = &mut self.last.1;
        if run.len() < RUN_MAX - 1 && run.last().is_some_and(|it| it.order() < entry.order()) {
            run.push(entry);
        } else {
            self.insert_anywhere(entry);
        }
    }

    #[inline(never)]
    fn insert_anywhere(&mut self, entry: ExpiryEntry) {
        let expiry = entry.expiry();
        let Some((key, run)) = self.run_of(expiry) else {
            let (_, first) = self.runs.pop_first().unwrap_or_default();
            self.runs.insert(Expiry::default(), first);
            return self.insert_anywhere(entry);
        };
        let at =
            run.iter().rposition(|it| it.order() < entry.order()).map_or(0, |before| before + 1);
        run.insert(at, entry);
        if run.len() == RUN_MAX {
            // Rows that come in order leave nearly full runs behind.
            let is_near_end = at >= RUN_MAX * 7 / 8;
            let mut rest = Run::with_capacity(RUN_MAX);
            rest.extend(run.drain(if is_near_end { RUN_MAX - 8 } else { RUN_MAX / 2 }..));
            let earlier = std::mem::replace(run, rest);
            let later = run[0].expiry();
            match self.runs.insert(key, earlier) {
                Some(rest) => drop(self.runs.insert(later, rest)),
                None => self.last.0 = later,
            }
        }
    }

    pub fn remove(&mut self, expiry: Expiry) {
        let Some((key, run)) = self.run_of(expiry) else { return };
        if let Ok(at) = run.binary_search_by_key(&expiry, ExpiryEntry::expiry) {
            run.remove(at);
            if run.len() < run.capacity() / 4 {
                run.shrink_to(2 * run.len());
            }
        }
        if run.is_empty() {
            self.runs.remove(&key);
        }
    }

    /// Removes this many of the oldest, a run at a time.
    pub fn remove_first(&mut self, mut count: usize) {
        while let Some(mut run) = self.runs.first_entry() {
            if count < run.get().len() {
                return drop(run.get_mut().drain(..count));
            }
            count -= run.remove().len();
        }
        self.last.1.drain(..count);
    }

    pub fn oldest(&self) -> Option<ExpiryEntry> {
        self.runs.values().next().unwrap_or(&self.last.1).first().copied()
    }

    /// Like [`Self::due`], up to `most` at a time.
    pub fn chunks_due(&self, now: Timestamp, most: usize) -> impl Iterator<Item = &[ExpiryEntry]> {
        let runs = self.runs.values().chain([&self.last.1]);
        runs.flat_map(move |run| run.chunks(most))
            .map(move |chunk| &chunk[..chunk.partition_point(|it| it.expiry().0 <= now)])
            .take_while(|due| !due.is_empty())
    }

    /// The rows that have expired by `now`, oldest first.
    pub fn due(&self, now: Timestamp) -> impl Iterator<Item = &ExpiryEntry> {
        let all = self.runs.values().chain([&self.last.1]).flatten();
        all.take_while(move |it| it.expiry().0 <= now)
    }

    /// The run that has the expiry or would have it, with its key.
    #[inline]
    fn run_of(&mut self, expiry: Expiry) -> Option<(Expiry, &mut Run)> {
        if self.last.0 <= expiry {
            return Some((self.last.0, &mut self.last.1));
        }
        self.runs.range_mut(..=expiry).next_back().map(|(&key, run)| (key, run))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::hash_index::HashIndex;

    proptest! {
        #[test]
        fn expiries_stay_in_order_however_they_come_and_go(
            steps in prop::collection::vec((0..9u64, 0..400u64, 1..7u64, any::<bool>()), 0..30),
        ) {
            let (mut expiries, mut set) = (Expiries::default(), BTreeSet::new());
            let hash = HashIndex::<()>::default().hash(0);
            for (time, count, spread, is_insert) in steps {
                for expiry in (0..count).map(|n| (Timestamp(time + n % spread), Version(n))) {
                    if is_insert && set.insert(expiry) {
                        expiries.insert(ExpiryEntry::new(expiry, hash, 0));
                    } else if !is_insert && set.remove(&expiry) {
                        expiries.remove(expiry);
                    }
                }
                let due = set.iter().copied().filter(|it| it.0.0 <= time + 4);
                prop_assert!(expiries.due(Timestamp(time + 4)).map(|it| it.expiry()).eq(due.clone()));
                let chunks = expiries.chunks_due(Timestamp(time + 4), 5);
                prop_assert!(chunks.flatten().map(|it| it.expiry()).eq(due));
                prop_assert_eq!(expiries.oldest().map(|it| it.expiry()), set.first().copied());
            }
        }
    }
}
