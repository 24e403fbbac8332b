//! Makes a busy thread work in rounds, rather than wake for each thing that arrives.
//!
//! Waking a thread costs more than most of what it wakes to do, and a round's messages, entries
//! and flushes cost the same however little they carry. A thread that takes everything at once
//! therefore burns its whole core at a fraction of its capacity. So after each round it naps,
//! deaf to wake-ups, for a time that grows with the traffic: none at all when there is little.

use std::thread::sleep;
use std::time::{Duration, Instant};

/// A shorter nap costs as much as the wake-up that it saves.
const NAP_MIN: Duration = Duration::from_micros(40);
/// The rate is that of the last window, which is short so that a burst's end is soon felt.
const WINDOW: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct Pace {
    /// Rounds are `period_max` apart from this many arrivals a second, and closer in proportion.
    full_rate: f64,
    period_max: Duration,
    period: Duration,
    round_began: Instant,
    window_began: Instant,
    arrivals: usize,
}

impl Pace {
    pub fn new(full_rate: f64, period_max: Duration) -> Self {
        let (now, period) = (Instant::now(), Duration::ZERO);
        Self { full_rate, period_max, period, round_began: now, window_began: now, arrivals: 0 }
    }

    /// Ends a round that took in so many arrivals, and returns when the next may begin.
    pub fn nap(&mut self, arrivals: usize) {
        let now = Instant::now();
        self.arrivals += arrivals;
        let window = now - self.window_began;
        if window >= WINDOW {
            let rate = std::mem::take(&mut self.arrivals) as f64 / window.as_secs_f64();
            self.period = self.period_max.mul_f64((rate / self.full_rate).min(1.0));
            self.window_began = now;
        }
        let nap = self.period.saturating_sub(now - self.round_began);
        if nap >= NAP_MIN {
            sleep(nap);
        }
        self.round_began = Instant::now();
    }
}
pub fn knob(name: &str, default: u64) -> u64 { std::env::var(name).map_or(default, |it| it.parse().unwrap()) }
