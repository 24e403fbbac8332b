//! Whether the machine's wall clock is synchronised, as NTP or PTP has told the kernel.
//!
//! The answer holds for the reading that it comes with. Asking the kernel takes its timekeeping lock,
//! so an answer is kept for a moment, but never across a step of the clock.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use kore_model::{Instant, Timestamp};

/// The kernel adds 0.5 ms a second to the error that it was last told. So this is over an hour after
/// an exchange with a time server, and daemons make one at least every 35 minutes.
const ERROR_MAX: Duration = Duration::from_secs(2);
const ASK_PERIOD: Duration = Duration::from_millis(100);
/// A thread may be held up between its readings of the two clocks, which is no step.
const STEP_MIN_MS: u64 = 500;
const UNSYNCHRONISED: i64 = i64::MIN;

/// Who says whether the wall clock is synchronised.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum SyncSource {
    #[default]
    Kernel,
    /// The operator, once and for all.
    Trusted,
    /// A test: it is while this file exists.
    File(PathBuf),
}

/// The last answer of a [`SyncSource`]. All threads share it.
pub(super) struct SyncCache {
    next_ask: AtomicU64,
    /// How far the synchronised wall clock was ahead of the monotonic one.
    lead_ms: AtomicI64,
}

impl SyncSource {
    pub(super) fn ask(&self) -> bool {
        match self {
            Self::Kernel => kernel_error().is_some_and(|error| error <= ERROR_MAX),
            Self::Trusted => true,
            Self::File(path) => path.exists(),
        }
    }
}

impl SyncCache {
    pub const fn new() -> Self {
        Self { next_ask: AtomicU64::new(0), lead_ms: AtomicI64::new(UNSYNCHRONISED) }
    }

    /// Whether `reading`, which `read` has just given, is of a synchronised clock.
    pub fn covers(
        &self,
        reading: (Instant, Timestamp),
        read: impl FnOnce() -> (Instant, Timestamp),
        ask: impl FnOnce() -> bool,
    ) -> bool {
        let is_near = |lead: i64| lead.abs_diff(lead_ms(reading)) < STEP_MIN_MS;
        if reading.0.0 >= self.next_ask.load(Relaxed) {
            self.next_ask.store((reading.0 + ASK_PERIOD).0, Relaxed);
            // If the clock was stepped meanwhile, the answer may be about either side of the step.
            let lead = ask().then(|| lead_ms(read())).filter(|&lead| is_near(lead));
            self.lead_ms.store(lead.unwrap_or(UNSYNCHRONISED), Relaxed);
        }
        is_near(self.lead_ms.load(Relaxed))
    }
}

fn lead_ms((instant, wall): (Instant, Timestamp)) -> i64 {
    wall.0 as i64 - (instant.0 / 1000) as i64
}

/// The kernel's bound on the wall clock's error, or `None` if a sandbox hides it. It is 16 s after a
/// boot or a step. The flag `STA_UNSYNC` says less: chrony leaves it set unless it has `rtcsync`.
#[expect(unsafe_code, reason = "only libc wraps this call, and has no safe form of it")]
fn kernel_error() -> Option<Duration> {
    // SAFETY: `timex` has only integers. With `modes` at zero, the call fills it in and sets nothing.
    let (state, timex) = unsafe {
        let mut timex: libc::timex = std::mem::zeroed();
        (libc::adjtimex(&mut timex), timex)
    };
    u64::try_from(timex.maxerror).ok().filter(|_| state >= 0).map(Duration::from_micros)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    fn at(millis: u64, ahead_ms: u64) -> (Instant, Timestamp) {
        (Instant(millis * 1000), Timestamp(millis + ahead_ms))
    }

    #[test]
    fn an_answer_about_the_clock_is_kept_for_a_moment_but_not_across_a_step() {
        let cache = SyncCache::new();
        let covers = |reading, answer: Option<bool>| {
            cache.covers(reading, || reading, || answer.expect("the last answer is recent"))
        };
        assert!(covers(at(0, 0), Some(true)));
        assert!(covers(at(50, 0), None));
        assert!(!covers(at(60, HOUR_MS), None));
        assert!(!covers(at(100, HOUR_MS), Some(false)));
        assert!(covers(at(200, HOUR_MS), Some(true)));
    }

    #[test]
    fn a_reading_from_just_before_the_clock_was_put_right_is_not_synchronised() {
        let cache = SyncCache::new();
        assert!(!cache.covers(at(0, HOUR_MS), || at(0, 0), || true));
        assert!(!cache.covers(at(1, HOUR_MS), || at(1, HOUR_MS), || true));
    }
}
