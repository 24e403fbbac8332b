//! Makes a busy node batch its work, rather than wake a thread for each thing that arrives. See
//! `journal/period-by-load.md`.
//!
//! An iteration's packets, flushes and wake-ups cost the same however little they carry. So after each
//! iteration a shard may sleep, ignoring wake-ups, until the node's *period* has passed since the
//! iteration began. The flusher does the same after each flush. An update waits for about fifteen
//! periods, so the period is zero unless the node needs the CPU that it saves:
//!
//! - With cores of its own, the period follows the rate of requests for each shard. Neither a slow
//!   network nor the period itself changes that rate, as they do the CPU and the requests in flight.
//! - A *crowded* node is short of cores or of packets, and is paced at any rate. Its leaders also
//!   propose only once in a *round* of two periods.
//! - Neither applies while the shards' *demand* is small: the time that their threads run or wait for
//!   a core.
//!
//! A few clients that each wait for their answer can keep threads busy too, but leave nothing to batch:
//! a period would only slow them. So unless threads wait for cores, it also takes many requests in flight.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::os::clock;
use crate::os::machine::ThreadUsage;

/// The period grows to this length between these numbers of requests a second for each shard. The
/// second is about two thirds of a shard's capacity.
const FULL_PERIOD: Duration = Duration::from_micros(450);
const REQUEST_RATE: Range<f64> = 10_000.0..20_000.0;
/// The least period of a crowded node.
const CROWDED_PERIOD: Duration = Duration::from_micros(250);
/// A node becomes crowded between these shares of the CPU that its machine or container allows. A
/// container that reaches its limit is stopped for tens of milliseconds.
const CPU_SHARE: Range<f64> = 0.6..0.85;
/// A crowded node's round is this much longer than its period, because an update waits for only three.
const ROUND_EXTRA: Duration = Duration::from_micros(200);
/// The period grows by up to this much while threads wait for cores, because those waits cost more
/// than longer sleeps. It grows between these two ratios of their waits to the time that they run.
const STRETCH_MAX: Duration = Duration::from_micros(500);
const WAIT_RATIO: Range<f64> = 0.1..0.5;
/// Unless threads wait for cores, the period grows between these numbers of requests in flight on the node.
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
static IS_CROWDED: AtomicBool = AtomicBool::new(false);
/// These three hold the bits of [`demand`], [`requests_in_flight`] and [`load_level`].
static CORES_WANTED: AtomicU64 = AtomicU64::new(0);
static MEAN_IN_FLIGHT: AtomicU64 = AtomicU64::new(0);
static LOAD_LEVEL: AtomicU64 = AtomicU64::new(0);
static DEMAND: Mutex<Option<Demand>> = Mutex::new(None);

/// The node's recent load, apart from what the shards' threads measure themselves.
#[derive(Clone, Copy, Debug, Default)]
pub struct Workload {
    /// Requests a second, for each shard.
    pub request_rate: f64,
    /// The share of its allowance of CPU that the process uses.
    pub cpu_share: f64,
    /// Whether the node talks with so many others that it holds their packets back.
    pub holds_packets: bool,
}

/// How many cores the shards' threads have lately used and waited for, and with how many requests in flight.
#[derive(Default)]
struct Demand {
    running: f64,
    waiting: f64,
    requests: f64,
    logged: u64,
    workload: Workload,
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

    /// How far the shards' threads wait for cores, from 0 to 1.
    fn shortage(&self) -> f64 {
        ramp(self.waiting / self.running.max(f64::EPSILON), WAIT_RATIO)
    }

    /// How crowded the node is, from 0 to 1.
    fn crowding(&self) -> f64 {
        let Workload { cpu_share, holds_packets, .. } = self.workload;
        let at_limit = ramp(cpu_share, CPU_SHARE).max(holds_packets.into());
        self.shortage().max(at_limit * ramp(self.requests, REQUESTS))
    }

    fn period(&self, shards: usize) -> Duration {
        let fullness =
            ramp(self.workload.request_rate, REQUEST_RATE) * ramp(self.requests, REQUESTS);
        let crowded =
            CROWDED_PERIOD.mul_f64(self.crowding()) + STRETCH_MAX.mul_f64(self.shortage());
        K_FULL.map_or(FULL_PERIOD, Duration::from_micros).mul_f64(fullness).max(crowded).mul_f64(self.level(shards))
    }
}

macro_rules! knobs {
    ($($name:ident)*) => {$(
        pub static $name: std::sync::LazyLock<Option<u64>> =
            std::sync::LazyLock::new(|| std::env::var(stringify!($name)).ok()?.parse().ok());
    )*};
}
knobs!(K_FULL K_LOG);
pub static DELAY: AtomicU64 = AtomicU64::new(0);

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
        let line = format!("{} {:.0} {:.2} {:.2} {:.0} {} {}\n", std::process::id(), demand.workload.request_rate / 1000.0, demand.running, demand.waiting, demand.requests, demand.period(shards).as_micros(), DELAY.swap(0, Relaxed));
        _ = std::fs::OpenOptions::new().append(true).create(true).open(format!("/dev/shm/pace-log-{id}")).unwrap().write_all(line.as_bytes());
    }
    PERIOD_MICROS.store(demand.period(shards).as_micros() as u64, Relaxed);
    IS_CROWDED.store(demand.crowding() > 0.5, Relaxed);
}

/// It takes effect at a shard's next tick.
pub fn record_workload(workload: Workload) {
    DEMAND.lock().get_or_insert_default().workload = workload;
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
    if is_crowded() { period + period.min(ROUND_EXTRA) } else { Duration::ZERO }
}

/// Whether the node is short of cores or of packets.
pub fn is_crowded() -> bool {
    IS_CROWDED.load(Relaxed)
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
    fn period_at(shards: usize, cores: [f64; 2], requests: usize, workload: Workload) -> Duration {
        let mut demand = Demand { workload, ..Demand::default() };
        let [running, waiting] = cores.map(|cores| SAMPLE_PERIOD.mul_f64(cores));
        for sample in 1..200 {
            let now = kore_model::Instant(0) + SAMPLE_PERIOD * sample;
            demand.record(ThreadUsage { running, waiting }, requests, now);
        }
        demand.period(shards)
    }

    fn at_rate(request_rate: f64) -> Workload {
        Workload { request_rate, ..Workload::default() }
    }

    #[test]
    fn shards_with_cores_of_their_own_are_paced_only_near_their_capacity() {
        let periods =
            [6_000.0, 15_000.0, 30_000.0].map(|it| period_at(6, [5.7, 0.0], 500, at_rate(it)));
        assert_eq!(periods, [Duration::ZERO, FULL_PERIOD / 2, FULL_PERIOD]);
    }

    #[test]
    fn a_node_near_its_cpu_limit_or_with_many_peers_is_paced_at_any_rate() {
        let near_limit = Workload { cpu_share: 0.9, ..at_rate(1_000.0) };
        let wide = Workload { holds_packets: true, ..at_rate(1_000.0) };
        assert_eq!(
            [near_limit, wide].map(|it| period_at(3, [2.0, 0.0], 500, it)),
            [CROWDED_PERIOD; 2]
        );
        assert_eq!(period_at(3, [0.3, 0.0], 500, wide), Duration::ZERO);
    }

    #[test]
    fn a_node_is_paced_most_when_its_threads_wait_for_cores() {
        assert!(period_at(1, [0.2, 0.4], 8, at_rate(1_000.0)) > FULL_PERIOD);
    }

    #[test]
    fn a_few_clients_that_keep_a_node_busy_are_not_slowed_while_it_has_cores() {
        let workload = Workload { cpu_share: 0.9, ..at_rate(30_000.0) };
        assert_eq!(period_at(4, [3.0, 0.1], 20, workload), Duration::ZERO);
    }
}
