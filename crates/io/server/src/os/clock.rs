//! The one clock that all of a node's workers share.
//!
//! Linux's monotonic clock stands still while the machine is suspended, so this adds that time. A
//! node then wakes as if only its process had been stopped.

use std::fs::read_to_string;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};
use std::time::{self, Duration, SystemTime};

use kore_model::{Instant, Timestamp};
use kore_node::{Boot, Now};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64;

use super::clock_sync::{SyncCache, SyncSource};

/// Linux lets a sleep end this much late, and nearly always does. So a thread that has something
/// due sleeps that much less, and treats what is due within this time as due now.
pub const TIMER_SLACK: Duration = Duration::from_micros(50);

static CLOCK: LazyLock<Clock> = LazyLock::new(|| Clock::new(read_us));
static SYNC_SOURCE: OnceLock<SyncSource> = OnceLock::new();
static SYNC_CACHE: SyncCache = SyncCache::new();

/// A monotonic clock that counts the time for which the machine was suspended.
struct Clock {
    origin: time::Instant,
    /// How far the boot clock was ahead of the kernel's monotonic clock then, at most. It includes
    /// the offsets of a time namespace.
    first_lead_us: i64,
    /// How much that lead has grown, at least. Only a suspension makes it grow.
    suspended_us: AtomicI64,
}

impl Clock {
    fn new(mut read_us: impl FnMut(ClockId) -> i64) -> Self {
        let (monotonic, boot) = (read_us(ClockId::Monotonic), read_us(ClockId::Boottime));
        // Each reading is rounded down.
        let first_lead_us = boot - monotonic + 2;
        Self { origin: time::Instant::now(), first_lead_us, suspended_us: AtomicI64::new(0) }
    }

    /// The clocks are read in the other order, so a delay between two readings never counts.
    fn note_suspension(&self, mut read_us: impl FnMut(ClockId) -> i64) {
        let (boot, monotonic) = (read_us(ClockId::Boottime), read_us(ClockId::Monotonic));
        let grown_us = boot - monotonic - self.first_lead_us;
        if grown_us > self.suspended_us.load(Relaxed) {
            self.suspended_us.fetch_max(grown_us, Relaxed);
        }
    }

    fn suspended(&self) -> Duration {
        Duration::from_micros(self.suspended_us.load(Relaxed).unsigned_abs())
    }

    fn instant(&self) -> Instant {
        Instant(0) + self.suspended() + self.origin.elapsed()
    }
}

fn read_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// The monotonic time since this clock was first read. It has each suspension before the last [`now`].
pub fn instant() -> Instant {
    CLOCK.instant()
}

/// The machine's monotonic clock, which all its processes share and NTP does not slew. It stands
/// still in a suspension, as the kernel's keepalives do.
pub fn uptime() -> Instant {
    Instant(0) + Duration::try_from(clock_gettime(ClockId::MonotonicRaw)).unwrap_or_default()
}

pub fn wall() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// A worker reads this before it acts on any input, so it acts by no time that lacks a suspension.
pub fn now() -> Now {
    CLOCK.note_suspension(read_us);
    let read = || (instant(), wall());
    let reading @ (instant, wall) = read();
    let ask = || SYNC_SOURCE.get().is_some_and(SyncSource::ask);
    Now { instant, wall, is_synchronised: SYNC_CACHE.covers(reading, read, ask) }
}

/// Until this is called, the wall clock counts as unsynchronised.
pub fn set_sync_source(source: SyncSource) {
    SYNC_SOURCE.get_or_init(|| source);
}

/// Identifies this boot of the machine and says how long ago it was. `None` if the kernel does not
/// say.
pub fn boot() -> Option<Boot> {
    let id = read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    // A time namespace shifts the uptime, so a namespace with other offsets counts as another boot.
    let offsets = read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    // So does a machine that was resumed from a snapshot, since its memory has gone back.
    let generation = super::generation::read().map(|it| it.to_string()).unwrap_or_default();
    let (at, uptime) = (now().instant, clock_gettime(ClockId::Boottime).try_into().ok()?);
    Some(Boot { id: xxh3_64((id + &offsets + &generation).as_bytes()), uptime, at })
}

/// The next multiple of `period`. Ticks keep to this grid, so lateness does not add up and missed
/// ticks are dropped.
pub fn next_tick(period: Duration) -> time::Instant {
    let ticks = CLOCK.origin.elapsed().as_micros() / period.as_micros() + 1;
    CLOCK.origin + Duration::from_micros((ticks * period.as_micros()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);
    const HOUR_US: i64 = HOUR.as_micros() as i64;

    /// A kernel whose boot clock is so far ahead, and which takes `delay_us` between two readings.
    fn kernel(lead_us: i64, delay_us: i64) -> impl FnMut(ClockId) -> i64 {
        let mut now_us = 100 * HOUR_US;
        move |clock| {
            now_us += delay_us;
            now_us + if clock == ClockId::Boottime { lead_us } else { 0 }
        }
    }

    #[test]
    fn a_suspension_counts_once() {
        for lead_us in [0, 5 * HOUR_US, -5 * HOUR_US] {
            let clock = Clock::new(kernel(lead_us, 0));
            (0..2).for_each(|_| clock.note_suspension(kernel(lead_us + 2 * HOUR_US, 0)));
            let now = clock.instant();
            assert!((now - Instant(0)).abs_diff(2 * HOUR) < HOUR / 2);
        }
    }

    #[test]
    fn a_delay_between_two_readings_is_no_suspension() {
        for (first_us, later_us) in [(HOUR_US, 0), (0, HOUR_US), (0, 0)] {
            let clock = Clock::new(kernel(0, first_us));
            clock.note_suspension(kernel(0, later_us));
            assert_eq!(clock.suspended(), Duration::ZERO);
        }
    }
}
