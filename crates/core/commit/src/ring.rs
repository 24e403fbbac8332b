//! A coordinator's batches in flight. Each has one slot from its first attempt until its answer, and is
//! found by its latest attempt's sequence number or by its request ID.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use hashbrown::HashTable;
use kore_partition::{Attempt, RequestIdPart};
use slab::Slab;

use crate::inflight::InflightBatch;

/// In place of the slot of an attempt that has ended.
const ENDED: u32 = u32::MAX;
/// There may be this many more ended attempts than running ones behind one that is stuck.
const ENDED_MAX: usize = 256;
/// An idle ring keeps this many slots.
const SLOTS_KEPT: usize = 256;

/// A batch's place in a [`BatchRing`].
pub(crate) type Slot = u32;

#[derive(Clone, Debug)]
pub(crate) struct BatchRing<C> {
    batches: Slab<InflightBatch<C>>,
    /// Sequence numbers in order, of which the first is running. The latest are consecutive.
    attempts: VecDeque<(u64, Slot)>,
    by_id: HashTable<Slot>,
}

impl<C> BatchRing<C> {
    pub fn new() -> Self {
        Self { batches: Slab::new(), attempts: VecDeque::new(), by_id: HashTable::new() }
    }

    pub fn len(&self) -> usize {
        self.batches.len()
    }

    /// The lowest sequence number that is in use.
    pub fn floor(&self) -> Option<u64> {
        self.attempts.front().map(|&(sequence, _)| sequence)
    }

    /// The slot of the batch whose latest attempt this is.
    #[inline]
    pub fn find(&self, attempt: Attempt) -> Option<Slot> {
        let slot = self.attempts[self.place(attempt.sequence)?].1;
        self.batches.get(slot as usize).filter(|it| it.attempt == attempt).map(|_| slot)
    }

    /// A copy of the batch with this ID. All copies have the same digest and fingerprint. But only those with the same
    /// dates may share an attempt, because those decide whether it runs.
    #[inline]
    pub fn find_copy(&self, id: &RequestIdPart) -> Option<Slot> {
        let identity = |id: &RequestIdPart| (id.digest, id.fingerprint, id.lifetime.dates());
        let is_copy = |&slot: &Slot| self[slot].plan.id().map(identity) == Some(identity(id));
        self.by_id.find(hash(id), is_copy).copied()
    }

    /// The slots, in the order of their attempts.
    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.attempts.iter().map(|&(_, slot)| slot).filter(|&slot| slot != ENDED)
    }

    /// Visits the batches in that order.
    pub fn visit(&mut self, mut visit: impl FnMut(Slot, &mut InflightBatch<C>)) {
        for &(_, slot) in self.attempts.iter().filter(|(_, slot)| *slot != ENDED) {
            visit(slot, &mut self.batches[slot as usize]);
        }
    }

    /// Adds a batch whose attempt is the latest of all.
    #[inline(always)]
    pub fn insert(&mut self, batch: InflightBatch<C>) -> Slot {
        let (sequence, id) = (batch.attempt.sequence, batch.plan.id().map(hash));
        let slot = self.batches.insert(batch) as Slot;
        self.attempts.push_back((sequence, slot));
        if let Some(id) = id {
            let rehash = |&it: &Slot| self.batches[it as usize].plan.id().map_or(0, hash);
            self.by_id.insert_unique(id, slot, rehash);
        }
        slot
    }

    /// Gives the batch another attempt, which is the latest of all.
    pub fn renumber(&mut self, slot: Slot, attempt: Attempt) {
        let ended = std::mem::replace(&mut self[slot].attempt, attempt);
        self.attempts.push_back((attempt.sequence, slot));
        self.end(ended.sequence);
    }

    #[inline]
    pub fn remove(&mut self, slot: Slot) {
        if let Some(id) = self[slot].plan.id().map(hash) {
            self.by_id.find_entry(id, |&it| it == slot).expect("it was inserted").remove();
        }
        self.end(self[slot].attempt.sequence);
        self.batches.remove(slot as usize);
    }

    /// Frees what a burst has left.
    pub fn trim(&mut self) {
        if self.batches.capacity() > SLOTS_KEPT.max(16 * self.len()) {
            self.batches.shrink_to_fit();
        }
    }

    #[inline]
    fn end(&mut self, sequence: u64) {
        let at = self.place(sequence).expect("the attempt is running");
        self.attempts[at].1 = ENDED;
        while let Some((_, ENDED)) = self.attempts.front() {
            self.attempts.pop_front();
        }
        if self.attempts.len() > 2 * self.len() + ENDED_MAX {
            self.attempts.retain(|&(_, slot)| slot != ENDED);
        }
    }

    #[inline]
    fn place(&self, sequence: u64) -> Option<usize> {
        let later = self.attempts.back()?.0.checked_sub(sequence)?;
        let likely = (self.attempts.len() - 1).wrapping_sub(later as usize);
        match self.attempts.get(likely) {
            Some(&(found, _)) if found == sequence => Some(likely),
            _ => self.attempts.binary_search_by_key(&sequence, |&(it, _)| it).ok(),
        }
    }
}

impl<C> std::ops::Index<Slot> for BatchRing<C> {
    type Output = InflightBatch<C>;

    #[inline]
    fn index(&self, slot: Slot) -> &InflightBatch<C> {
        &self.batches[slot as usize]
    }
}

impl<C> std::ops::IndexMut<Slot> for BatchRing<C> {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut InflightBatch<C> {
        &mut self.batches[slot as usize]
    }
}

/// It ignores which slots the batches have, so that a model checker recognises a state that it has seen.
impl<C: Hash> Hash for BatchRing<C> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.slots().for_each(|slot| self[slot].hash(state));
    }
}

#[inline]
fn hash(id: &RequestIdPart) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&id.digest)
}
