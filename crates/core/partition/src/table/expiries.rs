//! An index of a table's rows that have a TTL, in order of expiry.
//!
//! Rows with the same TTL expire in the order in which they were written, so most stay in a plain
//! queue. A row that expires later than one written after it is moved, once, to a tree.

use std::collections::{BTreeMap, VecDeque};

use itertools::Itertools;
use kore_model::{Timestamp, Version};

use super::KeyHash;

/// A row's expiry time and its version. No two rows of a partition share a version, so it is
/// unique.
pub(crate) type Expiry = (Timestamp, Version);

#[derive(Clone, Debug, Default)]
pub(super) struct Expiries {
    /// A row that is removed early leaves a gap (`None`). The front is never a gap.
    queue: VecDeque<(Expiry, Option<KeyHash>)>,
    gaps: usize,
    out_of_order: BTreeMap<Expiry, KeyHash>,
}

impl Expiries {
    pub fn insert(&mut self, expiry: Expiry, hash: KeyHash) {
        while let Some(&(later, hash)) = self.queue.back().filter(|(last, _)| *last >= expiry) {
            self.queue.pop_back();
            self.out_of_order.extend(hash.map(|hash| (later, hash)));
            self.gaps -= usize::from(hash.is_none());
        }
        // Doubling would leave a quarter of this memory unused.
        if self.queue.len() == self.queue.capacity() {
            self.queue.reserve_exact(self.queue.len() / 4 + 4);
        }
        self.queue.push_back((expiry, Some(hash)));
    }

    pub fn remove(&mut self, expiry: Expiry) {
        if self.queue.front().is_some_and(|(first, _)| *first == expiry) {
            self.queue.pop_front();
        } else if self.out_of_order.remove(&expiry).is_none()
            && let Ok(at) = self.queue.binary_search_by_key(&expiry, |(other, _)| *other)
            && self.queue[at].1.take().is_some()
        {
            self.gaps += 1;
        }
        while self.gaps > 0 && self.queue[0].1.is_none() {
            self.queue.pop_front();
            self.gaps -= 1;
        }
        if self.gaps > self.queue.len() / 2 {
            self.queue.retain(|(_, hash)| hash.is_some());
            self.gaps = 0;
        }
        if self.queue.len() < self.queue.capacity() / 8 {
            self.queue.shrink_to(2 * self.queue.len());
        }
    }

    pub fn first(&self) -> Option<Expiry> {
        let queued = self.queue.front().map(|(expiry, _)| expiry);
        queued.into_iter().chain(self.out_of_order.keys().next()).min().copied()
    }

    /// The rows that have expired by `now`, oldest first.
    pub fn due(&self, now: Timestamp) -> impl Iterator<Item = (Expiry, KeyHash)> {
        let queued = self.queue.iter().take_while(move |((time, _), _)| *time <= now);
        let queued = queued.filter_map(|&(expiry, hash)| Some((expiry, hash?)));
        let out_of_order = self.out_of_order.range(..=(now, Version(u64::MAX)));
        queued.merge_by(out_of_order.map(|(&expiry, &hash)| (expiry, hash)), |a, b| a.0 < b.0)
    }
}
