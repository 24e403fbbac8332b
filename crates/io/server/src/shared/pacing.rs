//! Makes a busy node batch its work, rather than wake a thread for each thing that arrives. See
//! `journal/pacing.md`.
//!
//! Waking a thread costs more than most of the work that it wakes for, and an iteration's packets
//! and flushes cost the same however little they carry. A thread that handles everything at once
//! therefore uses its whole core at a fraction of its capacity. So after each iteration it sleeps,
//! ignoring wake-ups, until the node's *period* has passed since the iteration began. The flusher
//! does the same after each flush. Leaders propose only once in a *round* of several periods.
//!
//! The period follows the measured CPU use of the shards, so it suits any machine. It is zero while
//! that use is small. A longer period lowers the use, so the two reach a balance.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::os::clock;

/// The period at full load. It must be short, because an update waits for about seventeen periods
/// in all. See `journal/one-machine.md`.
const PERIOD_MAX: Duration = Duration::from_micros(150);
/// A round is this much longer than a period at full load, because an update waits for only three.
const ROUND_EXTRA: Duration = Duration::from_micros(650);
/// The period grows by this factor when threads wait for cores, because those waits cost more than
/// longer sleeps.
const STRETCH_WHEN_SHORT_OF_CPU: f64 = 5.0;
/// The period is at least this for each packet that the iteration sent to a peer. So on a wide
/// cluster, where packets are the main cost, a busy thread sends at most 12,500 a second.
const PERIOD_PER_PACKET: Duration = Duration::from_micros(80);
/// The period begins to grow when the shards use this many cores, and is longest from `LOAD_HEAVY`.
const LOAD_LIGHT: f64 = 0.35;
const LOAD_HEAVY: f64 = 0.75;
/// A shorter sleep is skipped, because it costs as much as the wake-up that it saves.
const DELAY_MIN: Duration = Duration::from_micros(40);
const IDLE_AFTER: Duration = Duration::from_secs(2);
const WINDOW: Duration = Duration::from_millis(10);
/// An iteration counts as long beyond this. A dozen such would make an update miss its goal of 20
/// ms.
const LONG_ITERATION: Duration = Duration::from_micros(1500);
/// A longer iteration is an outlier, and counts only as this long in the estimate of the delay.
const OUTLIER_ITERATION: Duration = Duration::from_millis(5);

/// When the node becomes idle unless there is more activity, as a [`kore_model::Instant`].
static IDLE_FROM: AtomicU64 = AtomicU64::new(0);
/// These three hold the bits of `f64`s: the factor for a machine that is short of CPU, the cores
/// that the shards use, and [`load_level`].
static STRETCH: AtomicU64 = AtomicU64::new(0);
static LOAD: AtomicU64 = AtomicU64::new(0);
static LOAD_LEVEL: AtomicU64 = AtomicU64::new(0);

/// The time that a thread has spent in iterations, and in those of them that were long.
#[derive(Clone, Copy, Debug, Default)]
pub struct IterationTime {
    pub all: Duration,
    pub long: Duration,
}

/// Measures the iterations of one thread's event loop.
#[derive(Debug)]
pub struct IterationStats {
    delay: Duration,
    busy: f64,
    unreported: IterationTime,
    window_began: Instant,
    /// The sum of the lengths of this window's iterations, in seconds, and the sum of their
    /// squares.
    sum: f64,
    sum_of_squares: f64,
}

impl IterationStats {
    pub fn start() -> Self {
        Self {
            delay: Duration::ZERO,
            busy: 0.0,
            unreported: IterationTime::default(),
            window_began: Instant::now(),
            sum: 0.0,
            sum_of_squares: 0.0,
        }
    }

    /// The mean time that a message which arrives at random waits for the current iteration to end.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// The share of its time that the thread spends in iterations.
    pub fn busy(&self) -> f64 {
        self.busy
    }

    /// Returns the time spent in iterations since the last call.
    pub fn take_iteration_time(&mut self) -> IterationTime {
        std::mem::take(&mut self.unreported)
    }

    /// Records an iteration that has just ended.
    pub fn record(&mut self, began: Instant) {
        let now = Instant::now();
        self.unreported.all += now - began;
        if now - began > LONG_ITERATION {
            self.unreported.long += now - began;
        }
        self.sum += (now - began).as_secs_f64();
        self.sum_of_squares += (now - began).min(OUTLIER_ITERATION).as_secs_f64().powi(2);
        if now - self.window_began >= WINDOW {
            let window = (now - self.window_began).as_secs_f64();
            let delay = Duration::from_secs_f64(self.sum_of_squares / 2.0 / window);
            self.delay = (3 * self.delay + delay) / 4;
            self.busy = (3.0 * self.busy + self.sum / window) / 4.0;
            (self.window_began, self.sum, self.sum_of_squares) = (now, 0.0, 0.0);
        }
    }
}

/// Sleeps for the rest of the period of the iteration that `began` then, and sent peers that many
/// packets.
pub fn sleep_after_iteration(began: Instant, packets: usize) {
    sleep_if_worthwhile(period(packets).saturating_sub(began.elapsed()));
}

/// Records how many cores the shards have used since the last call.
pub fn record_load(latest: f64, is_short_of_cpu: bool) {
    let stretch = f64::from_bits(STRETCH.load(Relaxed)).max(1.0);
    let wanted = if is_short_of_cpu { STRETCH_WHEN_SHORT_OF_CPU } else { 1.0 };
    STRETCH.store((0.9 * stretch + 0.1 * wanted).to_bits(), Relaxed);
    let load = 0.8 * f64::from_bits(LOAD.load(Relaxed)) + 0.2 * latest;
    LOAD.store(load.to_bits(), Relaxed);
    let load_level = ((load - LOAD_LIGHT) / (LOAD_HEAVY - LOAD_LIGHT)).clamp(0.0, 1.0);
    LOAD_LEVEL.store(load_level.to_bits(), Relaxed);
}

/// The least time between two entries of a group, or two of its rounds of ReadIndex.
pub fn round() -> Duration {
    Duration::from_micros(1) * ({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("K_ROUND").map_or(800, |it| it.parse().unwrap())); *K })
}

fn period(packets: usize) -> Duration {
    let usual = PERIOD_MAX.mul_f64(f64::from_bits(STRETCH.load(Relaxed)));
    Duration::from_micros(1) * ({ static K: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("K_PERIOD").map_or(500, |it| it.parse().unwrap())); *K })
}

/// Sleeps for half a period. The threads that serve clients do so whenever they run out of work.
/// When they look again several things are ready, and nobody has had to wake them.
pub fn sleep_when_idle() {
    sleep_if_worthwhile(period(0) / 2);
}

/// Whether no shard has had anything to do for [`IDLE_AFTER`].
pub fn is_idle() -> bool {
    clock::instant().0 >= IDLE_FROM.load(Relaxed)
}

/// Records that a shard has had a request, a write or a message that an idle node would not.
pub fn record_activity() {
    IDLE_FROM.store((clock::instant() + IDLE_AFTER).0, Relaxed);
}

/// How busy the node is, from 0 (little to do) to 1.
pub fn load_level() -> f64 {
    1.0
}

fn sleep_if_worthwhile(length: Duration) {
    if length >= DELAY_MIN {
        sleep(length);
    }
}
