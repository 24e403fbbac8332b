//! A Raft group's intents, in the order of their positions, with the locks that they hold or wait for.
//!
//! The ring is linked through numbered slots. So an intent that lingers keeps only its own slot, a new one
//! takes the slot that was freed last, which is in the cache, and the oldest is always at hand.
//! The same links chain the intents whose attempts share a bucket, which takes a quarter of the instructions of a map.
//! The slots' numbers differ between replicas, and must never affect state or output.

use std::hash::{Hash, Hasher};
use std::ops::Index;

use kore_model::hint::cold_path;

use crate::hash_index::ProbeAddress;
use crate::intent::{Intent, IntentState};
use crate::locks::{Lock, LockMode, LockTarget, Locks, Vacancy};
use crate::prefetch::Footprint;
use crate::slab::Slab;
use crate::{ApplyPosition, Attempt, KeyRef, Vote};

/// The ring never shrinks below this, so that it does not with every round of batches.
const SPARE_SLOTS: usize = 256;
/// With at least so many, few chains have a second link.
const BUCKETS_PER_LINK: usize = 2;
/// The link that stands for both ends of the ring, and for the end of a chain. A slot's link has the slot's number plus one.
const ENDS: u32 = 0;

/// The number of an intent's slot. It lasts until the intent is removed, or its entry has been applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IntentId(pub u32);

#[derive(Clone, Debug)]
pub(crate) struct Intents {
    slots: Slab<(Attempt, Intent, Option<Footprint>)>,
    links: Vec<Link>,
    /// The first link of each chain. Their number is a power of two.
    buckets: Vec<u32>,
    len: usize,
    locks: Locks,
    totals: Totals,
}

#[derive(Clone, Debug, Default)]
struct Totals {
    /// How many are [`IntentState::Queued`]. There are nearly always none, and then releasing a lock
    /// has nobody to wake.
    queued: usize,
    /// The size of the values that they have read.
    read_bytes: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    older: u32,
    newer: u32,
    next_in_bucket: u32,
    /// Of its attempt.
    hash: u32,
}

impl Default for Intents {
    fn default() -> Self {
        let (slots, locks, len, totals) = Default::default();
        let (links, buckets) = (vec![Link::default()], vec![ENDS]);
        Self { slots, links, buckets, len, locks, totals }
    }
}

impl Intents {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn has_queue(&self) -> bool {
        self.totals.queued > 0
    }

    pub fn read_bytes(&self) -> usize {
        self.totals.read_bytes
    }

    pub fn has_locks(&self) -> bool {
        !self.locks.is_empty()
    }

    #[inline(always)]
    pub fn find(&self, attempt: Attempt) -> Option<IntentId> {
        self.search(
            attempt,
            #[inline(always)]
            |id| self.attempt(id) == attempt,
        )
    }

    /// The attempt's intent, if it is in this slot.
    #[inline(always)]
    pub fn get_at(&self, id: IntentId, attempt: &Attempt) -> Option<&Intent> {
        self.slots.get(id.slot()).filter(|it| it.0 == *attempt).map(|it| &it.1)
    }

    #[inline(always)]
    pub fn with_footprint(&self, id: IntentId) -> (&Intent, &Option<Footprint>) {
        let (_, intent, footprint) = &self.slots[id.slot()];
        (intent, footprint)
    }

    #[inline]
    pub fn get(&self, attempt: Attempt) -> Option<&Intent> {
        self.find(attempt).map(|id| &self[id])
    }

    #[inline(always)]
    pub fn attempt(&self, id: IntentId) -> Attempt {
        self.slots[id.slot()].0
    }

    /// Begins to load the slot that most likely has the attempt's intent. This compares no attempt.
    #[inline(always)]
    pub fn prefetch(&self, attempt: Attempt) -> Option<IntentId> {
        let id = self.search(attempt, |_| true)?;
        self.slots.prefetch(id.slot());
        Some(id)
    }

    #[inline(always)]
    pub fn prefetch_lock(&self, target: LockTarget) -> ProbeAddress {
        self.locks.prefetch(target)
    }

    /// The intents in the order of their positions.
    pub fn iter(&self) -> impl Iterator<Item = (Attempt, &Intent)> {
        self.ids().map(|id| (self.attempt(id), &self[id]))
    }

    pub fn values(&self) -> impl Iterator<Item = &Intent> {
        self.ids().map(|id| &self[id])
    }

    /// The caller must not change an intent's position or its state.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Intent> {
        self.slots.values_mut().map(|(_, intent, _)| intent)
    }

    /// Like [`Self::values_mut`], for one.
    #[inline(always)]
    pub fn get_mut(&mut self, id: IntentId) -> &mut Intent {
        &mut self.slots[id.slot()].1
    }

    /// The intents in the order of their attempts.
    pub fn sorted(&self) -> impl Iterator<Item = (Attempt, &Intent)> {
        let mut all = Vec::from_iter(self.iter());
        all.sort_unstable_by_key(|(attempt, _)| *attempt);
        all.into_iter()
    }

    /// Adds the newest intent, with no lock. Its attempt must have none.
    pub fn push(&mut self, attempt: Attempt, intent: Intent) -> IntentId {
        self.push_with(attempt, &None, || intent)
    }

    /// The same. The intent is made in its slot, and so is not copied.
    #[inline(always)]
    pub fn push_with(
        &mut self,
        attempt: Attempt,
        footprint: &Option<Footprint>,
        make: impl FnOnce() -> Intent,
    ) -> IntentId {
        let (slot, (_, intent, _)) = self.slots.insert_with(
            #[inline(always)]
            || (attempt, make(), *footprint),
        );
        self.totals.count(&intent.state, 1);
        let id = IntentId(slot as u32);
        if self.links.len() == id.link() as usize {
            self.add_link();
        }
        let (links, hash) = (&mut self.links[..], hash_of(attempt));
        let bucket = bucket_of(hash, &self.buckets);
        let next_in_bucket = std::mem::replace(&mut self.buckets[bucket], id.link());
        let older = link_last(links, id);
        links[id.link() as usize] = Link { older, newer: ENDS, next_in_bucket, hash };
        self.len = self.len.wrapping_add(1);
        id
    }

    /// Removes an intent, whose locks the caller must release.
    #[inline(always)]
    pub fn take(&mut self, id: IntentId) -> Intent {
        let links = &mut self.links[..];
        let link @ Link { hash, next_in_bucket, .. } = links[id.link() as usize];
        let bucket = bucket_of(hash, &self.buckets);
        let mut from = &mut self.buckets[bucket];
        while *from != id.link() {
            assert_ne!(*from, ENDS, "every intent is in its chain");
            let next = *from as usize;
            from = &mut links[next].next_in_bucket;
        }
        *from = next_in_bucket;
        unlink(links, link);
        self.len -= 1;
        self.totals.count(&self.slots[id.slot()].1.state, -1);
        self.slots.remove(id.slot()).1
    }

    #[inline(always)]
    pub fn set_state(&mut self, id: IntentId, state: IntentState) {
        self.totals.count(&state, 1);
        let old = std::mem::replace(&mut self.get_mut(id).state, state);
        self.totals.count(&old, -1);
    }

    /// Gives the intent a position above that of every other.
    pub fn renew(&mut self, id: IntentId, position: ApplyPosition) {
        self.get_mut(id).position = position;
        let link = self.links[id.link() as usize];
        unlink(&mut self.links, link);
        let older = link_last(&mut self.links, id);
        self.links[id.link() as usize] = Link { older, newer: ENDS, ..link };
    }

    /// Puts intents that were loaded in any order into that of their positions.
    pub fn sort(&mut self) {
        let mut all = Vec::from_iter(self.ids().map(|id| (self[id].position, id)));
        all.sort_by_key(|(position, _)| *position);
        all.into_iter().for_each(|(position, id)| self.renew(id, position));
    }

    /// Adds the intent to the back of the lock's queue.
    #[inline(always)]
    pub fn lock(&mut self, id: IntentId, lock: Lock) {
        self.locks.enqueue(id, lock);
    }

    #[inline(always)]
    pub fn vacancy(&self, target: LockTarget) -> Option<Vacancy> {
        self.locks.vacancy(target)
    }

    #[inline(always)]
    pub fn occupy(&mut self, id: IntentId, vacancy: Vacancy) {
        self.locks.occupy(id, vacancy);
    }

    /// Returns whether other locks are left on the target.
    #[inline(always)]
    pub fn unlock(&mut self, id: IntentId, lock: Lock) -> bool {
        self.locks.release(id, lock)
    }

    #[inline(always)]
    pub fn is_locked(&self, target: LockTarget) -> bool {
        self.locks.has(target)
    }

    #[inline(always)]
    pub fn is_free(&self, key: KeyRef) -> bool {
        !self.has_locks() || !self.is_locked(LockTarget::row(key))
    }

    /// Those that hold the target or wait for it, in the order of its queue.
    #[inline]
    pub fn queue(&self, target: LockTarget) -> impl Iterator<Item = (IntentId, LockMode)> {
        self.locks.queue(target)
    }

    /// Like [`Self::queue`], with the intents themselves.
    #[inline]
    pub fn holders(&self, target: LockTarget) -> impl Iterator<Item = (&Intent, LockMode)> {
        self.queue(target).map(|(id, mode)| (&self[id], mode))
    }

    /// The entries of all queues by their targets, each queue in its order.
    pub fn lock_entries(&self) -> impl Iterator<Item = (LockTarget, Attempt, LockMode)> {
        self.locks.sorted_targets().flat_map(move |target| {
            self.queue(target).map(move |(id, mode)| (target, self.attempt(id), mode))
        })
    }

    /// Gives back the memory that a burst took. This may give the intents other slots.
    #[inline]
    pub fn shrink(&mut self) {
        let has_few_locks = 16 * (self.locks.len() + SPARE_SLOTS) < self.locks.capacity();
        if has_few_locks || 16 * self.len() + SPARE_SLOTS < self.slots.capacity() {
            *self = self.compacted();
        }
    }

    #[cold]
    fn compacted(&self) -> Self {
        let mut copy = Self::default();
        self.iter().for_each(|(attempt, intent)| _ = copy.push(attempt, intent.clone()));
        for (target, attempt, mode) in self.lock_entries() {
            copy.lock(copy.find(attempt).expect("it has been copied"), Lock { target, mode });
        }
        copy
    }

    fn ids(&self) -> impl Iterator<Item = IntentId> {
        let newer = |link: u32| self.links[link as usize].newer.checked_sub(1).map(IntentId);
        std::iter::successors(newer(ENDS), move |id| newer(id.link()))
    }

    #[inline(always)]
    fn search(&self, attempt: Attempt, is_match: impl Fn(IntentId) -> bool) -> Option<IntentId> {
        let hash = hash_of(attempt);
        let mut at = self.buckets[bucket_of(hash, &self.buckets)];
        loop {
            let (id, link) = (IntentId(at.checked_sub(1)?), &self.links[at as usize]);
            if link.hash == hash && is_match(id) {
                return Some(id);
            }
            at = link.next_in_bucket;
        }
    }

    #[cold]
    fn add_link(&mut self) {
        self.links.push(Link::default());
        if self.buckets.len() < BUCKETS_PER_LINK * self.links.len() {
            self.buckets =
                vec![ENDS; (2 * BUCKETS_PER_LINK * self.links.len()).next_power_of_two()];
            for id in Vec::from_iter(self.ids()) {
                let link = &mut self.links[id.link() as usize];
                let bucket = bucket_of(link.hash, &self.buckets);
                link.next_in_bucket = std::mem::replace(&mut self.buckets[bucket], id.link());
            }
        }
    }
}

/// Makes the ring's newest link lead to this one, and returns that which was the newest.
#[inline(always)]
fn link_last(links: &mut [Link], id: IntentId) -> u32 {
    let older = std::mem::replace(&mut links[ENDS as usize].older, id.link());
    links[older as usize].newer = id.link();
    older
}

#[inline(always)]
fn unlink(links: &mut [Link], Link { older, newer, .. }: Link) {
    links[older as usize].newer = newer;
    links[newer as usize].older = older;
}

#[inline(always)]
fn bucket_of(hash: u32, buckets: &[u32]) -> usize {
    hash as usize & buckets.len().wrapping_sub(1)
}

impl Totals {
    /// Adds an intent in this state, or with a `sign` of -1 takes it out.
    #[inline(always)]
    fn count(&mut self, state: &IntentState, sign: isize) {
        let (total, amount) = match state {
            IntentState::Voted(Vote::Yes { results, .. }) if results.has_others() => {
                (&mut self.read_bytes, results.read_bytes())
            }
            IntentState::Queued => (&mut self.queued, 1),
            _ => return,
        };
        cold_path();
        *total = total.checked_add_signed(sign * amount as isize).expect("it was counted");
    }
}

impl IntentId {
    #[inline(always)]
    fn slot(self) -> usize {
        self.0 as usize
    }

    #[inline(always)]
    fn link(self) -> u32 {
        self.0.wrapping_add(1)
    }
}

impl Index<IntentId> for Intents {
    type Output = Intent;

    #[inline(always)]
    fn index(&self, id: IntentId) -> &Intent {
        &self.slots[id.slot()].1
    }
}

impl Hash for Intents {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.len().hash(state);
        self.iter().for_each(|it| it.hash(state));
        self.lock_entries().for_each(|it| it.hash(state));
    }
}

/// No client chooses an attempt, so this needs no secret. Attempts that differ only in their terms are
/// few, so the term is left out.
#[inline(always)]
fn hash_of(attempt: Attempt) -> u32 {
    let coordinator = u64::from(attempt.home.0 ^ attempt.session.0.rotate_left(16)) << 24;
    let mixed = (attempt.sequence ^ coordinator).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    // The highest bits are the best mixed.
    ((mixed >> 32) as u32).swap_bytes()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use kore_model::{RaftGroupId, TableId, Term, Timestamp};
    use proptest::prelude::*;

    use super::*;
    use crate::{Priority, SessionId, SubBatch};

    fn attempt(sequence: u64) -> Attempt {
        Attempt { home: RaftGroupId(0), term: Term(1), session: SessionId::HOME, sequence }
    }

    /// Every three attempts queue for one key.
    fn lock(sequence: u64) -> Lock {
        let key = KeyRef { table: TableId(1), bytes: &(sequence / 3).to_le_bytes() };
        Lock { target: LockTarget::row(key), mode: LockMode::Replace }
    }

    fn push(ring: &mut Intents, sequence: u64, position: u64) {
        let intent = Intent {
            position: ApplyPosition(position),
            since: Timestamp(0),
            priority: Priority { arrived: Timestamp(0), first: attempt(sequence) },
            sub_batch: SubBatch::id_only(None),
            state: IntentState::Queued,
            ttl_start: None,
        };
        let id = ring.push(attempt(sequence), intent);
        ring.lock(id, lock(sequence));
    }

    fn remove(ring: &mut Intents, sequence: u64) -> Option<u64> {
        let id = ring.find(attempt(sequence))?;
        ring.unlock(id, lock(sequence));
        Some(ring.take(id).position.0)
    }

    #[test]
    fn an_intent_that_lingers_keeps_only_its_own_slot() {
        let mut ring = Intents::default();
        push(&mut ring, 0, 0);
        for sequence in 3..10_000 {
            push(&mut ring, sequence, sequence);
            remove(&mut ring, sequence);
        }
        assert_eq!(ring.slots.capacity(), 2);
        assert_eq!(Vec::from_iter(ring.iter().map(|it| it.0)), [attempt(0)]);
    }

    #[test]
    fn the_memory_for_one_intents_many_locks_is_given_back() {
        let mut ring = Intents::default();
        push(&mut ring, 0, 0);
        push(&mut ring, 3, 1);
        let (id, many) = (ring.find(attempt(3)).unwrap(), (2..9999).map(|it| lock(3 * it)));
        many.clone().for_each(|lock| ring.lock(id, lock));
        many.for_each(|lock| _ = ring.unlock(id, lock));
        remove(&mut ring, 3);
        ring.shrink();
        assert!(ring.locks.capacity() < SPARE_SLOTS && ring.is_locked(lock(0).target));
    }

    proptest! {
        #[test]
        fn a_ring_keeps_the_order_of_its_intents_and_of_their_locks_as_it_grows_and_shrinks(
            steps in prop::collection::vec((0..9u64, 0..900u64, 1..3usize, any::<bool>()), 0..8),
        ) {
            let (mut ring, mut positions, mut last) = (Intents::default(), BTreeMap::new(), 0);
            for (first, count, step, is_push) in steps {
                for sequence in (first..first + count).step_by(step) {
                    if !is_push {
                        prop_assert_eq!(remove(&mut ring, sequence), positions.remove(&sequence));
                    } else if ring.get(attempt(sequence)).is_none() {
                        last += 1;
                        push(&mut ring, sequence, last);
                        prop_assert_eq!(positions.insert(sequence, last), None);
                    }
                }
                ring.shrink();
                prop_assert!(ring.slots.capacity() <= 16 * ring.len() + SPARE_SLOTS);
                let mut all = Vec::from_iter(positions.keys().copied());
                all.sort_by_key(|it| positions[it]);
                prop_assert!(ring.iter().map(|it| it.0.sequence).eq(all.iter().copied()));
                all.sort_by_key(|&it| lock(it).target);
                prop_assert!(ring.lock_entries().map(|it| it.1.sequence).eq(all));
                prop_assert_eq!(ring.totals.queued, positions.len());
            }
        }
    }
}
