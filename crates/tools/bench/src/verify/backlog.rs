//! Acknowledgements and deliveries that have yet to be matched.
//!
//! Every gateway and every consumer meets each partition, so matching at once would move a
//! partition's matcher from core to core five times for each update. Each thread only appends to a
//! list instead, and one thread at a time matches all the lists.
//!
//! A group's deliveries are in one list, and so stay in order. Nothing else needs an order.

use std::sync::atomic::{AtomicUsize, Ordering};

use kore_model::{Instant, Offset, StreamPartition};
use parking_lot::Mutex;

use super::Delivery;

/// Of each kind. Threads or groups beyond this number share them.
const LISTS: usize = 16;
/// A group's list is due at this length, which the main job reaches in some 20 ms.
pub const DUE_AT: usize = 4096;

thread_local! {
    static THREAD: usize = {
        static NEXT: AtomicUsize = AtomicUsize::new(0);
        NEXT.fetch_add(1, Ordering::Relaxed)
    };
}

/// What was heard of one offset.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub partition: StreamPartition,
    pub at: Instant,
    pub kind: SightingKind,
}

#[derive(Clone, Copy, Debug)]
pub enum SightingKind {
    Acknowledged { offset: Offset, fingerprint: u64 },
    Delivered { group: u32, reader_index: u32, delivery: Delivery },
}

#[derive(Debug, Default)]
pub struct Backlog {
    /// By thread.
    acknowledgements: [List; LISTS],
    /// By group.
    deliveries: [List; LISTS],
    /// An empty list to exchange for a full one. Whoever holds it is the one that matches.
    spare: List,
}

/// It has its cache lines to itself.
#[derive(Debug, Default)]
#[repr(align(128))]
struct List(Mutex<Vec<Sighting>>);

impl Backlog {
    pub fn add_acknowledgement(&self, sighting: Sighting) {
        self.acknowledgements[THREAD.with(|it| it % LISTS)].0.lock().push(sighting);
    }

    /// Returns whether the caller should now [`Self::drain`].
    pub fn add_deliveries(&self, group: usize, sightings: impl Iterator<Item = Sighting>) -> bool {
        let mut list = self.deliveries[group % LISTS].0.lock();
        list.extend(sightings);
        list.len() >= DUE_AT && !self.spare.0.is_locked()
    }

    /// When this returns, `take` has had all that was added before the call, here or on another thread.
    pub fn drain(&self, mut take: impl FnMut(&[Sighting])) {
        let spare = &mut *self.spare.0.lock();
        for List(list) in self.acknowledgements.iter().chain(&self.deliveries) {
            // An unused list would take the spare's memory out of use.
            if list.lock().is_empty() {
                continue;
            }
            std::mem::swap(spare, &mut *list.lock());
            take(spare);
            spare.clear();
        }
    }
}
