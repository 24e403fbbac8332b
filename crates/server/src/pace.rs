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
const PERIOD_MAX: Duration = Duration::from_micros(300);
/// A shorter nap costs as much as the wake-up that it saves.
const NAP_MIN: Duration = Duration::from_micros(40);
/// The rate is that of the last window, which is short so that a burst's end is soon felt.
const WINDOW: Duration = Duration::from_millis(10);

/// In microseconds, of whichever shard last reckoned its own.
static SHARDS_PERIOD: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pacer {
    Shard,
    Front,
}

impl Pacer {
    /// The inputs a second at which its rounds are furthest apart. Below it they are closer.
    fn busy_rate(self) -> f64 {
        match self {
            Self::Shard => 80_000.0,
            Self::Front => 20_000.0,
        }
    }
}

#[derive(Debug)]
pub struct Pace {
    pacer: Pacer,
    period: Duration,
    round_began: Instant,
    window_began: Instant,
    inputs: usize,
}

impl Pace {
    pub fn start(pacer: Pacer) -> Self {
        let now = Instant::now();
        Self { pacer, period: Duration::ZERO, round_began: now, window_began: now, inputs: 0 }
    }

    /// Ends a round of so many inputs, and returns when the next may begin.
    pub fn end_round(&mut self, inputs: usize) {
        let now = Instant::now();
        self.inputs += inputs;
        let window = now - self.window_began;
        if window >= WINDOW {
            let rate = std::mem::take(&mut self.inputs) as f64 / window.as_secs_f64();
            (self.period, self.window_began) =
                (PERIOD_MAX.mul_f64((rate / self.pacer.busy_rate()).min(1.0)), now);
            if self.pacer == Pacer::Shard {
                SHARDS_PERIOD.store(self.period.as_micros() as u64, Relaxed);
            }
        }
        nap(self.period.saturating_sub(now - self.round_began));
        self.round_began = Instant::now();
    }
}

/// The threads around the shards, which nap whenever they run out of work. By the time that they
/// look again several things are ready, and nobody has had to wake them.
#[derive(Clone, Copy, Debug)]
pub enum Servant {
    Clients,
    Flusher,
    Peers,
}

impl Servant {
    /// The more often an update passes through a thread, the less it may nap.
    pub fn nap(self) {
        let tenths = match self {
            Self::Clients => 4,
            Self::Flusher => 3,
            Self::Peers => 2,
        };
        nap(Duration::from_micros(SHARDS_PERIOD.load(Relaxed)) * tenths / 10);
    }
}

fn nap(length: Duration) {
    if length >= NAP_MIN {
        sleep(length);
    }
}
