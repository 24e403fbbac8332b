//! Summaries of long lock queues, so that an add to a hot counter need not read the whole queue.
//!
//! A summary only shows that reading the queue would find no conflict. It never changes a result, so it is
//! no part of the replicated state. See `journal/hot-balance.md`.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use crate::Attempt;
use crate::locks::{Lock, LockMode, LockTarget};

/// A queue has a summary while it has at least this many entries.
pub(crate) const LONG_QUEUE: usize = 16;

#[derive(Clone, Debug, Default)]
pub(crate) struct QueueSummaries(BTreeMap<LockTarget, QueueSummary>);

/// It counts every entry, whether that waits, has voted or is applied.
#[derive(Clone, Copy, Debug)]
pub(crate) struct QueueSummary {
    /// The entries that can conflict with a shared add or with its bounds.
    exclusive: usize,
    /// How far all the adds together can move the counter, either way.
    pub reach: i128,
    /// The narrowest bounds since the queue became long. Their holders may have gone.
    pub floor: i64,
    pub ceiling: i64,
}

impl QueueSummaries {
    pub fn get(&self, target: LockTarget) -> Option<&QueueSummary> {
        self.0.get(&target)
    }

    /// `queue` is long, and ends with the new lock.
    pub fn on_enqueued(&mut self, lock: Lock, queue: &[(Attempt, LockMode)]) {
        let empty = QueueSummary { exclusive: 0, reach: 0, floor: i64::MIN, ceiling: i64::MAX };
        let summary = self.0.entry(lock.target).or_insert(empty);
        let counted = if queue.len() == LONG_QUEUE { 0 } else { queue.len() - 1 };
        for &(_, mode) in &queue[counted..] {
            summary.exclusive += usize::from(is_exclusive(mode));
            summary.reach += reach(mode);
            match mode {
                LockMode::Floor(floor) => summary.floor = summary.floor.max(floor),
                LockMode::Ceiling(ceiling) => summary.ceiling = summary.ceiling.min(ceiling),
                _ => {}
            }
        }
    }

    /// The lock has left a long queue, which now has `left` entries.
    pub fn on_released(&mut self, lock: Lock, left: usize) {
        if left < LONG_QUEUE {
            self.0.remove(&lock.target);
        } else {
            let summary = self.0.get_mut(&lock.target).expect("a long queue has a summary");
            summary.exclusive -= usize::from(is_exclusive(lock.mode));
            summary.reach -= reach(lock.mode);
        }
    }
}

impl QueueSummary {
    /// Whether no entry conflicts with this mode.
    pub fn admits(&self, mode: LockMode) -> bool {
        self.exclusive == 0 && !is_exclusive(mode)
    }
}

impl Hash for QueueSummaries {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

fn is_exclusive(mode: LockMode) -> bool {
    !mode.is_shared_add() || matches!(mode, LockMode::HeldAdd(_))
}

fn reach(mode: LockMode) -> i128 {
    match mode {
        LockMode::Add(delta) | LockMode::HeldAdd(delta) | LockMode::PublishingAdd(delta) => {
            delta.unsigned_abs().into()
        }
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{RaftGroupId, TableId, Term};
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;
    use crate::locks::Locks;
    use crate::{KeyRef, SessionId};

    #[test]
    fn a_summary_covers_its_queue_as_that_grows_and_shrinks() {
        use LockMode::*;
        let target = LockTarget::row(KeyRef { table: TableId(1), bytes: b"balance" });
        let mut locks = Locks::default();
        for sequence in 0..10_000 {
            let below = |end: usize| xxh3_64_with_seed(&end.to_le_bytes(), sequence) as usize % end;
            let number = below(100) as i64 - 50;
            let modes = [
                Read,
                Add(number),
                HeldAdd(number),
                PublishingAdd(number),
                Floor(number),
                Ceiling(number),
            ];
            if let Some(&(attempt, mode)) = locks.queue(target).get(below(2 * LONG_QUEUE)) {
                locks.release(attempt, Lock { target, mode });
                locks.release(attempt, Lock { target, mode });
            } else {
                let attempt = Attempt {
                    home: RaftGroupId(0),
                    term: Term(1),
                    session: SessionId::HOME,
                    sequence,
                };
                locks.enqueue(attempt, Lock { target, mode: modes[below(modes.len())] });
            }
            let (queue, summary) = (locks.queue(target), locks.summary(target));
            assert_eq!(summary.is_some(), queue.len() >= LONG_QUEUE);
            let Some(summary) = summary else { continue };
            assert_eq!(summary.reach, queue.iter().map(|it| reach(it.1)).sum::<i128>());
            assert_eq!(summary.exclusive, queue.iter().filter(|it| is_exclusive(it.1)).count());
            assert!(queue.iter().all(|&(_, mode)| match mode {
                Floor(floor) => floor <= summary.floor,
                Ceiling(ceiling) => ceiling >= summary.ceiling,
                _ => true,
            }));
        }
    }
}
