//! Detects that a partition is home to so many batches that other leaders should coordinate them.
//! See `journal/hot-home.md`.

use std::time::Duration;

use kore_model::Instant;

/// The period over which batches are counted. It is short because clients send every batch here
/// until they are told that the partition is hot.
const WINDOW: Duration = Duration::from_millis(100);
const ANNOUNCE_PERIOD: Duration = Duration::from_secs(1);

/// Measures the rate at which a leader decides batches that involve other partitions.
#[derive(Debug, Default)]
pub(super) struct HotPartitionDetector {
    batches: u32,
    window_began: Instant,
    next_announcement: Instant,
}

impl HotPartitionDetector {
    pub fn count(&mut self) {
        self.batches += 1;
    }

    /// Whether to tell clients now that the partition is hot.
    pub fn is_due(&mut self, now: Instant, hot_per_second: u32) -> bool {
        let span = now - self.window_began;
        if span < WINDOW {
            return false;
        }
        let is_hot = f64::from(self.batches) >= f64::from(hot_per_second) * span.as_secs_f64();
        (self.batches, self.window_began) = (0, now);
        let is_due = is_hot && now >= self.next_announcement;
        if is_due {
            self.next_announcement = now + ANNOUNCE_PERIOD;
        }
        is_due
    }
}
