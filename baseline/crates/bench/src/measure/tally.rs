//! What one thread of the generator has seen.
//!
//! Latency counts if the update was *meant to start* in the measured span, however late it ends.
//! A commit counts if it is *acknowledged* in the span, so a backlog cannot add to the rate.

use std::ops::Range;
use std::time::Duration;

use kore_model::Instant;

use super::{Latencies, Timeline};

#[derive(Clone, Debug, Default)]
pub struct Tally {
    measured: Range<Instant>,
    pub commits: u64,
    pub updates: Latencies,
    pub deliveries: Latencies,
    /// From each update's intended start to its real one: the generator's own share of latency.
    pub lateness: Latencies,
    /// Of the whole run, as are the rest.
    pub timeline: Timeline,
    pub slowest_bystander: Option<Duration>,
    /// Emptied by whoever shows progress.
    pub recent: Latencies,
}

impl Tally {
    pub fn new(measured: Range<Instant>) -> Self {
        Self { measured, ..Self::default() }
    }

    pub fn started(&mut self, intended: Instant, now: Instant) {
        if self.measured.contains(&intended) {
            self.lateness.record(Some(now - intended));
        }
    }

    pub fn ended(&mut self, intended: Instant, committed: bool, now: Instant) {
        let latency = committed.then(|| now - intended);
        self.commits += u64::from(committed && self.measured.contains(&now));
        if self.measured.contains(&intended) {
            self.updates.record(latency);
        }
        self.timeline.record(intended, latency);
        self.recent.record(latency);
    }

    pub fn delivered(&mut self, intended: Instant, is_bystander: bool, now: Instant) {
        if self.measured.contains(&intended) {
            self.deliveries.record(Some(now - intended));
        }
        if is_bystander {
            self.slowest_bystander = self.slowest_bystander.max(Some(now - intended));
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.commits += other.commits;
        self.updates.absorb(&other.updates);
        self.deliveries.absorb(&other.deliveries);
        self.lateness.absorb(&other.lateness);
        self.timeline.absorb(&other.timeline);
        self.slowest_bystander = self.slowest_bystander.max(other.slowest_bystander);
    }
}
