//! Lets a shard's thread run the sleeping shard to which it has just posted, rather than wake that
//! shard's thread. See `journal/fixed-threads.md`.
//!
//! On a quiet node a request passes between shards several times, and waking a thread takes longer
//! than the work that it wakes for. Only one shard is handed off at a time. The others are woken, so
//! work that fans out still runs in parallel.

use std::cell::Cell;

use kore_node::WorkerId;

#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Closed,
    Open,
    Taken(WorkerId),
}

thread_local! {
    static SLOT: Cell<Slot> = const { Cell::new(Slot::Closed) };
}

/// Returns the shard that `work` posted to and did not wake, which the caller must run or wake.
#[must_use]
pub fn capture(work: impl FnOnce()) -> Option<WorkerId> {
    SLOT.set(Slot::Open);
    work();
    let Slot::Taken(shard) = SLOT.replace(Slot::Closed) else { return None };
    Some(shard)
}

/// Returns whether this thread will see to the worker, so that it needs no wake-up.
pub(super) fn offer(worker: WorkerId) -> bool {
    if SLOT.get() == Slot::Open && worker != WorkerId::SYSTEM {
        SLOT.set(Slot::Taken(worker));
    }
    SLOT.get() == Slot::Taken(worker)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_shard_of_a_capture_is_spared_its_wake_up() {
        assert!(!offer(WorkerId(1)));
        let mut spared = [false; 4];
        let next = capture(|| spared = [0, 2, 3, 2].map(WorkerId).map(offer));
        assert_eq!((next, spared), (Some(WorkerId(2)), [false, true, false, true]));
        assert!(!offer(WorkerId(2)));
    }
}
