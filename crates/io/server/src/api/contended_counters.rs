//! Moves a batch's home to a counter whose adds would otherwise take turns.
//!
//! Adds to a table with a change stream share their lock only at their batch's home. So when several
//! batches that add to one such counter are in flight on this node, it gives them the counter's
//! partition as their home. A home affects only speed, since the request ID makes copies with different
//! homes agree. See `journal/hot-balance.md`.

use std::time::Duration;

use kore_model::{Batch, Catalog, Instant, Key, Mutation, PartitionId, Request, Write};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A key is remembered until about this many others have come.
const SLOTS: usize = 512;
/// A wider batch is left as it is.
const WRITES_MAX: usize = 16;
/// A key is contended once this many batches write it at once. Moving costs a hop and a round of
/// replication, so two do as well by taking turns.
const CONTENDED_BATCHES: u32 = 3;
/// It then stays so for this long. One add that is not moved locks the counter against all the others.
const CONTENDED_FOR: Duration = Duration::from_secs(1);

/// The keys that recent batches with such adds have written.
pub(super) struct ContendedCounters(Box<[Mutex<Slot>]>);

#[derive(Default)]
struct Slot {
    hash: u64,
    in_flight: u32,
    contended_until: Instant,
}

/// Counts a batch as in flight, until it is dropped.
#[derive(Default)]
pub(super) struct CountedBatch<'a> {
    slots: Vec<&'a Mutex<Slot>>,
    pub is_moved: bool,
}

impl ContendedCounters {
    pub fn new() -> Self {
        Self((0..SLOTS).map(|_| Mutex::default()).collect())
    }

    /// Whether the request adds to a counter that another has lately added to, away from home. Only then is
    /// it worth a task, which can [count it](Self::choose_home).
    #[inline]
    pub fn may_contend(&self, catalog: &Catalog, request: &Request, now: Instant) -> bool {
        let Request::Batch(batch) = request else { return false };
        let Some(home) = movable_home(catalog, batch) else { return false };
        let mut counters = batch.writes.iter().filter(|it| takes_turns(catalog, it));
        counters.any(|Write { key, .. }| {
            let (hash, slot) = self.slot(key);
            !is_at(catalog, key, home) && slot.lock().claim(hash, now)
        })
    }

    /// Moves the batch to its first contended counter, unless a key at its own home is contended too.
    pub fn choose_home(
        &self,
        catalog: &Catalog,
        request: &mut Request,
        now: Instant,
    ) -> CountedBatch<'_> {
        let mut counted = CountedBatch::default();
        let Request::Batch(batch) = request else { return counted };
        let Some(home) = movable_home(catalog, batch) else { return counted };
        let (mut counter, mut must_stay) = (None, false);
        for write in &batch.writes {
            let (hash, shared) = self.slot(&write.key);
            let mut slot = shared.lock();
            slot.claim(hash, now);
            if slot.hash != hash {
                continue;
            }
            counted.slots.push(shared);
            if !slot.enter(now) {
                continue;
            }
            if is_at(catalog, &write.key, home) {
                must_stay = true;
            } else if takes_turns(catalog, write) {
                counter.get_or_insert(catalog.partition_of_row(&write.key));
            }
        }
        batch.home = counter.filter(|_| !must_stay);
        counted.is_moved = batch.home.is_some();
        counted
    }

    fn slot(&self, key: &Key) -> (u64, &Mutex<Slot>) {
        let parts =
            [key.table.as_bytes(), &key.bytes].into_iter().chain(key.routing_key.as_deref());
        let hash = parts.fold(0, |seed, part| xxh3_64_with_seed(part, seed));
        (hash, &self.0[hash as usize % SLOTS])
    }
}

impl Slot {
    /// Gives the slot to this key, unless it is in use. Returns whether the key had it already.
    fn claim(&mut self, hash: u64, now: Instant) -> bool {
        let was_ours = self.hash == hash;
        if self.in_flight == 0 && self.contended_until <= now {
            self.hash = hash;
        }
        was_ours
    }

    /// Counts one more batch, and returns whether the key is contended.
    fn enter(&mut self, now: Instant) -> bool {
        self.in_flight += 1;
        if self.in_flight >= CONTENDED_BATCHES {
            self.contended_until = now + CONTENDED_FOR;
        }
        now < self.contended_until
    }
}

impl Drop for CountedBatch<'_> {
    fn drop(&mut self) {
        self.slots.iter().for_each(|slot| slot.lock().in_flight -= 1);
    }
}

/// The batch's home, if its caller has not named one, and another might serve it better.
#[inline]
fn movable_home(catalog: &Catalog, batch: &Batch) -> Option<PartitionId> {
    let is_movable = batch.home.is_none()
        && batch.writes.len() <= WRITES_MAX
        && batch.writes.iter().any(|write| takes_turns(catalog, write));
    is_movable.then(|| catalog.home(batch).ok())?
}

/// Whether this is an add that shares its lock only at home.
#[inline]
fn takes_turns(catalog: &Catalog, write: &Write) -> bool {
    let may_share = match write.mutation {
        Mutation::Add(add) => !add.is_bounded(),
        Mutation::Escrow(_) => true,
        Mutation::Put { .. } | Mutation::Delete => false,
    };
    may_share && catalog.table(&write.key.table).is_ok_and(|it| it.change_stream().is_some())
}

fn is_at(catalog: &Catalog, key: &Key, home: PartitionId) -> bool {
    let layout = catalog.layout();
    layout.group_of(catalog.partition_of_row(key)) == layout.group_of(home)
}

#[cfg(test)]
mod tests {
    use kore_model::changes::FIRST_ID;
    use kore_model::{Add, TableId};

    use super::*;

    fn catalog() -> Catalog {
        let tables = [("plain".into(), TableId(1)), ("watched".into(), TableId(FIRST_ID + 2))];
        Catalog { tables: tables.into(), ..Catalog::new(64) }
    }

    /// Its home is the order's partition.
    fn payment(table: &str, order: usize) -> Batch {
        let batch = Batch::new().put(Key::new("plain", format!("order/{order}")), "paid");
        batch.add(Key::new(table.to_owned(), "balance"), Add::unbounded(1))
    }

    /// Which of the batches are moved, if they are all in flight at once.
    fn moves<const N: usize>(
        counters: &ContendedCounters,
        now: Instant,
        batch: impl Fn(usize) -> Batch,
    ) -> [bool; N] {
        let choose = |nth| counters.choose_home(&catalog(), &mut Request::Batch(batch(nth)), now);
        let in_flight: [_; N] = std::array::from_fn(choose);
        in_flight.each_ref().map(|it| it.is_moved)
    }

    #[test]
    fn batches_move_from_the_third_in_flight_until_a_second_after() {
        let (counters, pay) = (ContendedCounters::new(), |nth| payment("watched", nth));
        assert_eq!(moves(&counters, Instant(0), pay), [false, false]);
        assert_eq!(moves(&counters, Instant(0), pay), [false, false, true, true]);
        assert_eq!(moves(&counters, Instant(1), pay), [true]);
        assert_eq!(moves(&counters, Instant(0) + CONTENDED_FOR, pay), [false]);
    }

    #[test]
    fn a_batch_stays_if_it_names_its_home_or_has_a_contended_key_there_or_no_change_stream() {
        let kinds: [fn(usize) -> Batch; 3] = [
            |nth| Batch { home: Some(PartitionId(0)), ..payment("watched", nth) },
            |_| payment("watched", 0),
            |nth| payment("plain", nth),
        ];
        for kind in kinds {
            assert_eq!(moves(&ContendedCounters::new(), Instant(0), kind), [false; 8]);
        }
    }

    #[test]
    fn only_a_repeated_counter_with_a_change_stream_needs_a_task() {
        let counters = ContendedCounters::new();
        let needs_task = |table| {
            counters.may_contend(&catalog(), &Request::Batch(payment(table, 0)), Instant(0))
        };
        let found = ["plain", "plain", "watched", "watched"].map(needs_task);
        assert_eq!(found, [false, false, false, true]);
    }
}
