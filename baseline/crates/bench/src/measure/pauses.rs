//! The longest that any partition had work waiting and committed none.

use std::time::Duration;

use kore_model::{Instant, PartitionId};
use parking_lot::Mutex;

#[derive(Debug)]
pub struct WritePauses(Vec<Mutex<Queue>>);

#[derive(Debug, Default)]
struct Queue {
    waiting: u64,
    /// It has had work waiting, and committed none, since this time.
    since: Instant,
    longest: Duration,
}

impl WritePauses {
    pub fn new(partitions: u32) -> Self {
        Self((0..partitions).map(|_| Mutex::default()).collect())
    }

    pub fn began(&self, partitions: [PartitionId; 3], intended: Instant) {
        for partition in partitions {
            let mut queue = self.0[partition.0 as usize].lock();
            if queue.waiting == 0 {
                queue.since = intended;
            }
            queue.waiting += 1;
        }
    }

    pub fn ended(&self, partitions: [PartitionId; 3], committed: bool, now: Instant) {
        for partition in partitions {
            let mut queue = self.0[partition.0 as usize].lock();
            queue.waiting -= 1;
            queue.longest = queue.longest.max(now - queue.since);
            if committed {
                queue.since = queue.since.max(now);
            }
        }
    }

    /// Since it was last asked.
    pub fn take_longest(&self) -> Duration {
        let longest = self.0.iter().map(|queue| std::mem::take(&mut queue.lock().longest));
        longest.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOUCHED: [PartitionId; 3] = [PartitionId(0), PartitionId(1), PartitionId(1)];

    #[test]
    fn a_pause_outlasts_the_updates_that_give_up_and_idleness_is_none() {
        let pauses = WritePauses::new(2);
        pauses.began(TOUCHED, Instant(1000));
        pauses.began(TOUCHED, Instant(1100));
        pauses.ended(TOUCHED, false, Instant(1200));
        pauses.ended(TOUCHED, true, Instant(1300));
        pauses.began(TOUCHED, Instant(9000));
        pauses.ended(TOUCHED, true, Instant(9010));
        assert_eq!(pauses.take_longest(), Duration::from_micros(300));
    }
}
