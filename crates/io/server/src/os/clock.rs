//! The one clock that all of a node's workers share.

use std::fs::read_to_string;
use std::sync::LazyLock;
use std::time::{self, Duration, SystemTime};

use kore_model::{Instant, Timestamp};
use kore_node::{Boot, Now};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

/// Linux lets a sleep end this much late, and nearly always does. So a thread that has something
/// due sleeps that much less, and treats what is due within this time as due now.
pub const TIMER_SLACK: Duration = Duration::from_micros(50);

static ORIGIN: LazyLock<time::Instant> = LazyLock::new(time::Instant::now);

/// The monotonic time since this clock was first read.
pub fn instant() -> Instant {
    Instant(0) + ORIGIN.elapsed()
}

/// The machine's monotonic clock, which all its processes share and NTP does not slew.
pub fn uptime() -> Instant {
    Instant(0) + Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap_or_default()
}

pub fn to_std(instant: Instant) -> time::Instant {
    *ORIGIN + (instant - Instant(0))
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now() -> Now {
    Now { instant: instant(), wall: wall() }
}

/// Identifies this boot of the machine and says how long ago it was. `None` if the kernel does not
/// say.
pub fn boot() -> Option<Boot> {
    let id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    // A time namespace shifts the uptime, so a namespace with other offsets counts as another boot.
    let offsets = read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    // So does a machine that was resumed from a snapshot, since its memory has gone back.
    let generation = super::generation::read().map(|it| it.to_string()).unwrap_or_default();
    let (at, uptime) = (instant(), clock_gettime(ClockId::Boottime).try_into().ok()?);
    Some(Boot { id: xxh3_64((id + &offsets + &generation).as_bytes()), uptime, at })
}

/// The next multiple of `period`. Ticks keep to this grid, so lateness does not add up and missed
/// ticks are dropped.
pub fn next_tick(period: Duration) -> time::Instant {
    let ticks = ORIGIN.elapsed().as_micros() / period.as_micros() + 1;
    *ORIGIN + Duration::from_micros((ticks * period.as_micros()) as u64)
}
