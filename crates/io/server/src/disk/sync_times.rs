//! Tells a slow disk from a fast one that is busy. See `journal/background-writes.md`.
//!
//! Overlapping flushes hide a slow disk's latency. On a busy disk they only lengthen its queue, which
//! makes syncs slower still. A busy disk answers quickly now and then, and a slow one never does.

use std::time::Duration;

/// Below this, passing a flush to a syncer costs more than an overlap gains.
const SLOW_SYNC: Duration = Duration::from_millis(1);
/// The disk is slow once consecutive slow syncs have taken this long in all.
const SLOW_FOR: Duration = Duration::from_millis(500);

/// The lengths of the log's recent syncs.
#[derive(Debug, Default)]
pub struct SyncTimes {
    mean: Duration,
    /// The time that the syncs since the last fast one have taken.
    slow_for: Duration,
}

impl SyncTimes {
    pub fn record(&mut self, took: Duration) {
        self.mean = (self.mean * 7 + took) / 8;
        self.slow_for = if took < SLOW_SYNC { Duration::ZERO } else { self.slow_for + took };
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }

    pub fn is_disk_slow(&self) -> bool {
        self.slow_for >= SLOW_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_slow_only_if_none_of_its_recent_syncs_was_fast() {
        let is_ever_slow = |micros: [u64; 3]| {
            let mut times = SyncTimes::default();
            micros.into_iter().cycle().take(10_000).any(|took| {
                times.record(Duration::from_micros(took));
                times.is_disk_slow()
            })
        };
        assert!(is_ever_slow([1200, 1500, 2000]));
        assert!(!is_ever_slow([200, 5000, 9000]));
    }
}
