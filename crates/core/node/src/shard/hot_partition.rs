//! Detects that a partition is home to so many batches that other leaders should coordinate them.
//! See `journal/hot-home.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use kore_model::{Instant, PartitionId};

/// The period over which batches are counted. It is short because clients send every batch here
/// until they are told that the partition is hot.
const WINDOW: Duration = Duration::from_millis(100);
const ANNOUNCE_PERIOD: Duration = Duration::from_secs(1);

/// Measures the rate at which a leader decides each partition's batches that involve other Raft groups.
/// A group with many partitions may be busy though none of them is hot, and then needs no help.
#[derive(Debug, Default)]
pub(super) struct HotPartitionDetector {
    partitions: BTreeMap<PartitionId, Heat>,
    window_began: Instant,
}

#[derive(Debug, Default)]
struct Heat {
    batches: u32,
    next_announcement: Instant,
}

impl HotPartitionDetector {
    pub fn count(&mut self, home: PartitionId) {
        self.partitions.entry(home).or_default().batches += 1;
    }

    /// The partitions of which to tell clients now that they are hot.
    pub fn take_due(&mut self, now: Instant, hot_per_second: u32) -> Vec<PartitionId> {
        let (span, mut due) = (now - self.window_began, Vec::new());
        if span < WINDOW {
            return due;
        }
        self.window_began = now;
        for (&partition, heat) in &mut self.partitions {
            let batches = f64::from(std::mem::take(&mut heat.batches));
            if batches >= f64::from(hot_per_second) * span.as_secs_f64()
                && now >= heat.next_announcement
            {
                heat.next_announcement = now + ANNOUNCE_PERIOD;
                due.push(partition);
            }
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_group_announces_only_its_hot_partitions() {
        let mut detector = HotPartitionDetector::default();
        (0..900).for_each(|it| detector.count(PartitionId(it % 10)));
        (0..20).for_each(|_| detector.count(PartitionId(7)));
        assert_eq!(detector.take_due(Instant::default() + WINDOW, 1000), [PartitionId(7)]);
    }
}
