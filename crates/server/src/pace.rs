//! Makes a busy node work in rounds, rather than wake a thread for each thing that arrives.
//!
//! Waking a thread costs more than most of what it wakes to do, and a round's messages and flushes
//! cost the same however little they carry. A worker that takes everything at once therefore burns
//! its whole core at a fraction of its capacity. So after each round it naps, deaf to wake-ups,
//! for a time that grows with its traffic: not at all when there is little, or too much.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// An update passes through a dozen rounds, one after another.
const PERIOD_MAX: Duration = Duration::from_micros(200);
/// The inputs a second at which a worker's rounds are that far apart. Below it they are closer.
const BUSY_RATE: f64 = 100_000.0;
/// A shorter nap costs as much as the wake-up that it saves.
const NAP_MIN: Duration = Duration::from_micros(40);
/// The rate is that of the last window, which is short so that a burst's end is soon felt.
const WINDOW: Duration = Duration::from_millis(10);
/// A round that is longer than this met an accident, and says little of the next.
const ROUND_USUAL_MAX: Duration = Duration::from_millis(5);

/// In microseconds, of whichever shard last reckoned its own.
static SHARDS_PERIOD: AtomicU64 = AtomicU64::new(0);

#[derive(Debug)]
pub struct Pace {
    period: Duration,
    delay: Duration,
    window_began: Instant,
    inputs: usize,
    /// Of the rounds' lengths, in seconds.
    sum_of_squares: f64,
}

impl Pace {
    pub fn start() -> Self {
        let (period, delay, inputs, sum_of_squares) = Default::default();
        Self { period, delay, window_began: Instant::now(), inputs, sum_of_squares }
    }

    /// How long something that arrives at random waits for a round to end, on average.
    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Takes note of a round that has just ended.
    pub fn count(&mut self, began: Instant, inputs: usize) {
        let now = Instant::now();
        self.inputs += inputs;
        self.sum_of_squares += (now - began).min(ROUND_USUAL_MAX).as_secs_f64().powi(2);
        if now - self.window_began >= WINDOW {
            let window = (now - self.window_began).as_secs_f64();
            let rate = self.inputs as f64 / window;
            let period = PERIOD_MAX.mul_f64((rate / BUSY_RATE).min(1.0));
            let delay = Duration::from_secs_f64(self.sum_of_squares / 2.0 / window);
            *self = Self { period, delay: (3 * self.delay + delay) / 4, ..Self::start() };
        }
    }

    /// Returns when the round after the one that `began` may begin.
    pub fn nap(&self, began: Instant) {
        let micros = self.period.as_micros() as u64;
        if SHARDS_PERIOD.load(Relaxed) != micros && self.inputs == 0 {
            SHARDS_PERIOD.store(micros, Relaxed);
        }
        nap(self.period.saturating_sub(began.elapsed()));
    }
}

/// The threads around the shards, which nap whenever they run out of work. By the time that they
/// look again several things are ready, and nobody has had to wake them.
#[derive(Clone, Copy, Debug)]
pub enum Servant {
    Clients,
    Flusher,
}

impl Servant {
    /// The more often an update passes through a thread, the less it may nap.
    pub fn nap(self) {
        let tenths = match self {
            Self::Clients => 6,
            Self::Flusher => 3,
        };
        nap(Duration::from_micros(SHARDS_PERIOD.load(Relaxed)) * tenths / 10);
    }
}

/// From 0 on a node that has little to do, to 1.
pub fn busyness() -> f64 {
    Duration::from_micros(SHARDS_PERIOD.load(Relaxed)).div_duration_f64(PERIOD_MAX)
}

fn nap(length: Duration) {
    if length >= NAP_MIN {
        sleep(length);
    }
}
