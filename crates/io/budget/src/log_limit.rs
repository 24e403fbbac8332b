//! Bounds how often a line that a client can bring about is written to the node's log.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Enough to show several clients' mistakes, and a few megabytes a day at most.
const LINES_PER_PERIOD: u32 = 20;
const PERIOD: Duration = Duration::from_secs(60);

/// The allowance of one place in the code that logs.
#[derive(Default)]
pub struct LogLimit(Mutex<Period>);

#[derive(Default)]
struct Period {
    began: Option<Instant>,
    written: u32,
    skipped: u64,
}

impl LogLimit {
    pub const fn new() -> Self {
        Self(Mutex::new(Period { began: None, written: 0, skipped: 0 }))
    }

    /// If the line may be written, returns how many were skipped since the last.
    pub fn admit(&self) -> Option<u64> {
        self.admit_at(Instant::now())
    }

    fn admit_at(&self, now: Instant) -> Option<u64> {
        let mut period = self.0.lock();
        if period.began.is_none_or(|began| now - began >= PERIOD) {
            (period.began, period.written) = (Some(now), 0);
        }
        if period.written == LINES_PER_PERIOD {
            period.skipped += 1;
            return None;
        }
        period.written += 1;
        Some(std::mem::take(&mut period.skipped))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_line_of_the_next_period_counts_those_that_were_skipped() {
        let (limit, now) = (LogLimit::new(), Instant::now());
        assert_eq!((0..100).filter_map(|_| limit.admit_at(now)).count(), 20);
        assert_eq!([(); 2].map(|()| limit.admit_at(now + PERIOD)), [Some(80), Some(0)]);
    }
}
