//! Notices that a partition is home to so many batches that other leaders should coordinate them.

use std::time::Duration;

use kore_model::Instant;

/// Short, because until clients have been told, each sends its batches straight here.
const WINDOW: Duration = Duration::from_millis(100);
const ANNOUNCE_PERIOD: Duration = Duration::from_secs(1);

/// Counts a leader's batches that have participants.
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
