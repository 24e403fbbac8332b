//! The one clock that all of a node's workers share.

use std::sync::LazyLock;
use std::time::{self, Duration, SystemTime};

use kore_model::{Instant, Timestamp};
use kore_node::{Now, TICK};

static ORIGIN: LazyLock<time::Instant> = LazyLock::new(time::Instant::now);

pub fn instant() -> Instant {
    Instant(0) + ORIGIN.elapsed()
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now() -> Now {
    Now { instant: instant(), wall: wall() }
}

/// Ticks keep to a grid, so that lateness does not add up. Those already past are dropped.
pub fn next_tick() -> time::Instant {
    let ticks = ORIGIN.elapsed().as_micros() / TICK.as_micros() + 1;
    *ORIGIN + Duration::from_micros((ticks * TICK.as_micros()) as u64)
}
