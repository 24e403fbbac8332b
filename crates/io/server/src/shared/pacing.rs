//! Makes a busy node batch its work, rather than wake a thread for each thing that arrives. See
//! `journal/pacing.md` and `journal/fixed-threads.md`.
//!
//! Waking a thread costs more than most of the work that it wakes for, and an iteration's packets
//! and flushes cost the same however little they carry. A thread that handles everything at once
//! therefore uses its whole core at a fraction of its capacity. So after each iteration it sleeps,
//! ignoring wake-ups, until the node's *period* has passed since the iteration began. The flusher
//! does the same after each flush. Leaders propose only once in a *round* of a few periods.
//!
//! The period follows the shards' *demand*: the time that their threads run or wait for a core. It
//! is zero while that is small. A longer period lowers the demand, so the two reach a balance.
//!
//! A few clients that each wait for their answer can keep threads busy too, but leave nothing to batch:
//! a period would only slow them. So unless cores are short, it also takes many requests in flight.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::os::clock;
use crate::os::machine::ThreadUsage;

/// The period at full load. It must be short, because an update waits for about fifteen periods in
/// all.
const PERIOD_MAX: Duration = Duration::from_micros(250);
/// A round is this much longer than a period at full load, because an update waits for only three.
const ROUND_EXTRA: Duration = Duration::from_micros(200);
/// The period grows by up to this much while threads wait for cores, because those waits cost more
/// than longer sleeps. It grows between these two ratios of their waits to the time that they run.
const STRETCH_MAX: Duration = Duration::from_micros(500);
const WAIT_RATIO: Range<f64> = 0.1..0.5;
/// With cores to spare, the period grows between these numbers of requests in flight on the node.
const REQUESTS: Range<f64> = 40.0..140.0;
/// The period begins to grow at the first demand, in cores, and is longest from the second. Both
/// grow as the root of the number of shards: a larger node has more to spare, but one hot shard must
/// still be paced.
const CORES: Range<f64> = 0.35..0.65;
/// The demand is sampled this often, and each sample has this weight in the moving average.
const SAMPLE_PERIOD: Duration = Duration::from_millis(20);
const SMOOTHING: f64 = 0.2;
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// When the node becomes idle unless there is more activity, as a [`kore_model::Instant`].
static IDLE_FROM: AtomicU64 = AtomicU64::new(0);
static IN_FLIGHT: AtomicUsize = AtomicUsize::new(0);
static PERIOD_MICROS: AtomicU64 = AtomicU64::new(0);
/// These three hold the bits of [`demand`], [`requests_in_flight`] and [`load_level`].
static CORES_WANTED: AtomicU64 = AtomicU64::new(0);
static MEAN_IN_FLIGHT: AtomicU64 = AtomicU64::new(0);
static LOAD_LEVEL: AtomicU64 = AtomicU64::new(0);
static DEMAND: Mutex<Option<Demand>> = Mutex::new(None);

/// How many cores the shards' threads have lately used and waited for, and with how many requests in flight.
#[derive(Default)]
struct Demand {
    running: f64,
    waiting: f64,
    requests: f64,
    logged: u64,
    sampled: kore_model::Instant,
    unsampled: ThreadUsage,
}

impl Demand {
    fn record(&mut self, usage: ThreadUsage, requests: usize, now: kore_model::Instant) {
        self.unsampled += usage;
        let span = now - self.sampled;
        if span >= SAMPLE_PERIOD {
            let ThreadUsage { running, waiting } = std::mem::take(&mut self.unsampled);
            self.running += SMOOTHING * (running.div_duration_f64(span) - self.running);
            self.waiting += SMOOTHING * (waiting.div_duration_f64(span) - self.waiting);
            self.requests += SMOOTHING * (requests as f64 - self.requests);
            self.sampled = now;
        }
    }

    fn level(&self, shards: usize) -> f64 {
        let demand = (self.running + self.waiting) / (shards as f64).sqrt();
        ramp(demand, CORES)
    }

    fn period(&self, shards: usize) -> Duration {
        let shortage = ramp(self.waiting / self.running.max(f64::EPSILON), WAIT_RATIO);
        let usual = micros(&K_PERIOD, PERIOD_MAX).mul_f64(ramp(self.requests, REQUESTS)).max(micros(&K_SHORT, PERIOD_MAX).mul_f64(shortage));
        (usual + micros(&K_STRETCH, STRETCH_MAX).mul_f64(shortage)).mul_f64(self.level(shards))
    }
}

macro_rules! knobs {
    ($($name:ident)*) => {$(
        pub static $name: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var(stringify!($name)).ok()?.parse().ok());
    )*};
}
knobs!(K_PERIOD K_STRETCH K_SHORT K_ROUND K_FLUSH K_SPIN K_LOG);

pub fn micros(knob: &Option<u64>, usual: Duration) -> Duration {
    knob.map_or(usual, Duration::from_micros)
}

pub fn sleep_after_flush(began: Instant) {
    sleep_for_about(micros(&K_FLUSH, period()).saturating_sub(began.elapsed()));
}
pub static RTT: AtomicU64 = AtomicU64::new(0);

/// Rises from 0 at the start of the range to 1 at its end.
fn ramp(value: f64, range: Range<f64>) -> f64 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

/// Records that a shard has this many requests in flight, in place of those that it last `reported`.
pub fn record_requests(requests: usize, reported: &mut usize) {
    IN_FLIGHT.fetch_add(requests.wrapping_sub(std::mem::replace(reported, requests)), Relaxed);
}

/// Records what the thread of one of the node's `shards` has done since its last call.
pub fn record_usage(usage: ThreadUsage, shards: usize) {
    let mut demand = DEMAND.lock();
    let demand = demand.get_or_insert_default();
    demand.record(usage, IN_FLIGHT.load(Relaxed), clock::instant());
    CORES_WANTED.store((demand.running + demand.waiting).to_bits(), Relaxed);
    MEAN_IN_FLIGHT.store(demand.requests.to_bits(), Relaxed);
    LOAD_LEVEL.store(demand.level(shards).to_bits(), Relaxed);
    if let Some(id) = *K_LOG && demand.sampled.0 / 1_000_000 != demand.logged {
        use std::io::Write;
        demand.logged = demand.sampled.0 / 1_000_000;
        let line = format!("{} {shards} {:.2} {:.2} {:.0} {} {}\n", std::process::id(), demand.running, demand.waiting, demand.requests, demand.period(shards).as_micros(), RTT.load(Relaxed));
        _ = std::fs::OpenOptions::new().append(true).create(true).open(format!("/dev/shm/pace-log-{id}")).unwrap().write_all(line.as_bytes());
    }
    PERIOD_MICROS.store(demand.period(shards).as_micros() as u64, Relaxed);
}

/// The least time from the start of one iteration to the start of the next. It is zero unless a
/// sleep could be that short.
pub fn period() -> Duration {
    let period = Duration::from_micros(PERIOD_MICROS.load(Relaxed));
    if period > clock::TIMER_SLACK { period } else { Duration::ZERO }
}

/// The least time between two entries of a group, or two of its rounds of ReadIndex.
pub fn round() -> Duration {
    let period = period();
    period + period.min(micros(&K_ROUND, ROUND_EXTRA))
}

/// Sleeps for the rest of the period of the iteration that `began` then.
pub fn sleep_after_iteration(began: Instant) {
    sleep_for_about(period().saturating_sub(began.elapsed()));
}

/// Sleeps for half a period. The threads that serve clients do so whenever they run out of work.
/// When they look again several things are ready, and nobody has had to wake them.
pub fn sleep_when_idle() {
    sleep_for_about(period() / 2);
}

/// Whether no shard has had anything to do for [`IDLE_AFTER`].
pub fn is_idle() -> bool {
    clock::instant().0 >= IDLE_FROM.load(Relaxed)
}

/// Records that a shard has had a request, a write or a message that an idle node would not. Returns
/// whether the node was idle.
pub fn record_activity(now: kore_model::Instant) -> bool {
    let idle_from = kore_model::Instant(IDLE_FROM.load(Relaxed));
    // Every shard calls this in every iteration, so it seldom writes.
    if idle_from + SAMPLE_PERIOD < now + IDLE_AFTER {
        IDLE_FROM.store((now + IDLE_AFTER).0, Relaxed);
    }
    now >= idle_from
}

/// How many cores the shards have lately used or waited for.
pub fn demand() -> f64 {
    f64::from_bits(CORES_WANTED.load(Relaxed))
}

/// How many requests the shards have lately had in flight, on average.
pub fn requests_in_flight() -> f64 {
    f64::from_bits(MEAN_IN_FLIGHT.load(Relaxed))
}

/// How busy the node is, from 0 (little to do) to 1.
pub fn load_level() -> f64 {
    f64::from_bits(LOAD_LEVEL.load(Relaxed))
}

fn sleep_for_about(length: Duration) {
    if length > clock::TIMER_SLACK {
        sleep(length - clock::TIMER_SLACK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period of a node whose shards have long used and waited for so many cores.
    fn period_at(shards: usize, running: f64, waiting: f64, requests: usize) -> Duration {
        let mut demand = Demand::default();
        let [running, waiting] = [running, waiting].map(|cores| SAMPLE_PERIOD.mul_f64(cores));
        for sample in 1..200 {
            let now = kore_model::Instant(0) + SAMPLE_PERIOD * sample;
            demand.record(ThreadUsage { running, waiting }, requests, now);
        }
        demand.period(shards)
    }

    #[test]
    fn a_node_is_paced_only_when_busy_and_most_when_its_threads_wait_for_cores() {
        assert_eq!([period_at(1, 0.0, 0.0, 500), period_at(6, 0.6, 0.0, 500)], [Duration::ZERO; 2]);
        assert_eq!([period_at(1, 0.7, 0.0, 500), period_at(6, 2.0, 0.0, 500)], [PERIOD_MAX; 2]);
        assert!(period_at(1, 0.2, 0.4, 8) > 2 * PERIOD_MAX);
    }

    #[test]
    fn a_few_clients_that_keep_a_node_busy_are_not_slowed_while_it_has_cores() {
        assert_eq!(period_at(4, 3.0, 0.1, 20), Duration::ZERO);
    }
}
