//! Who has dialled this node while it was empty. Bootstrap goes by that, as well as by the seeds.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A few of each kind say all that more would.
const KEPT_MAX: usize = 8;
/// An order to found a cluster lapses soon after the command that repeats it has ended.
const ORDER_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct CallerLog {
    empty: Mutex<BTreeSet<String>>,
    inviters: Mutex<VecDeque<String>>,
    ordered_at: Mutex<Option<Instant>>,
    not_founded: Mutex<Option<String>>,
}

impl CallerLog {
    pub fn note_empty(&self, address: String) {
        let mut empty = self.empty.lock();
        if empty.len() < KEPT_MAX {
            empty.insert(address);
        }
    }

    pub fn note_inviter(&self, address: String) {
        let mut inviters = self.inviters.lock();
        if !inviters.contains(&address) {
            inviters.push_front(address);
            inviters.truncate(KEPT_MAX);
        }
    }

    /// Notes the operator's order to found a cluster, and returns why the last one came to nothing.
    pub fn note_init(&self) -> Option<String> {
        *self.ordered_at.lock() = Some(Instant::now());
        self.not_founded.lock().clone()
    }

    pub fn is_ordered_to_found(&self) -> bool {
        self.ordered_at.lock().is_some_and(|at| at.elapsed() < ORDER_LIFETIME)
    }

    pub fn note_not_founded(&self, why: &str) {
        *self.not_founded.lock() = Some(why.into());
    }

    /// The addresses of the empty nodes that have asked for a cluster.
    pub fn empty(&self) -> BTreeSet<String> {
        self.empty.lock().clone()
    }

    /// The addresses of the latest members to say that they expect this node.
    pub fn inviters(&self) -> Vec<String> {
        self.inviters.lock().iter().cloned().collect()
    }
}
