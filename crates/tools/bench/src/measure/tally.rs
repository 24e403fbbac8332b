//! What one thread of the generator has seen.
//!
//! Latency counts if the update was *meant to start* in the measured span, however late it ends.
//! A commit counts only if it is also *acknowledged* in the span, so no backlog adds to the rate.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

use super::{Bystanders, Failure, Latencies, Timeline};
use crate::job::Heat;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    measured: Range<Instant>,
    pub commits: u64,
    pub updates: Latencies,
    pub failures: BTreeMap<String, u64>,
    /// Those of them that were not the hot merchant's.
    pub others: Latencies,
    /// All of them again, by the second in which they were meant to start.
    pub by_second: Vec<Latencies>,
    pub deliveries: Latencies,
    /// From each update's intended start to its real one: the generator's own share of latency.
    pub lateness: Latencies,
    /// Of the whole run, as are the rest.
    pub timeline: Timeline,
    pub slowest_bystander: Option<Duration>,
    /// Emptied for each trace, if faults are expected from outside.
    pub bystanders: Bystanders,
    /// Emptied by whoever shows progress.
    pub recent: Latencies,
    /// Likewise, by the sampler and by a fault.
    pub since_sample: Latencies,
    pub since_fault: Latencies,
    /// What [`Self::take`] has yet to add to those three.
    untaken: Latencies,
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

    pub fn ended(&mut self, intended: Instant, heat: Heat, failure: Option<Failure>, now: Instant) {
        let committed = failure.is_none();
        let latency = committed.then(|| now - intended);
        if self.measured.contains(&intended) {
            self.commits += u64::from(committed && self.measured.contains(&now));
            self.updates.record(latency);
            if let Some(failure) = failure {
                *self.failures.entry(failure.to_string()).or_default() += 1;
            }
            self.second((intended - self.measured.start).as_secs() as usize).record(latency);
            if heat == Heat::Other {
                self.others.record(latency);
            }
        }
        self.timeline.record(intended, latency);
        self.untaken.record(latency);
    }

    /// Empties one of the three latencies that have a reader of their own.
    pub fn take(&mut self, which: fn(&mut Self) -> &mut Latencies) -> Latencies {
        let untaken = std::mem::take(&mut self.untaken);
        for latencies in [&mut self.recent, &mut self.since_sample, &mut self.since_fault] {
            latencies.absorb(&untaken);
        }
        std::mem::take(which(self))
    }

    pub fn delivered(&mut self, intended: Instant, is_bystander: bool, now: Instant) {
        if self.measured.contains(&intended) {
            self.deliveries.record(Some(now - intended));
            self.timeline.record_delivery(intended, now - intended);
        }
        if is_bystander {
            self.slowest_bystander = self.slowest_bystander.max(Some(now - intended));
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.commits += other.commits;
        self.updates.absorb(&other.updates);
        for (failure, count) in &other.failures {
            *self.failures.entry(failure.clone()).or_default() += count;
        }
        self.others.absorb(&other.others);
        for (nth, theirs) in other.by_second.iter().enumerate() {
            self.second(nth).absorb(theirs);
        }
        self.deliveries.absorb(&other.deliveries);
        self.lateness.absorb(&other.lateness);
        self.timeline.absorb(&other.timeline);
        self.slowest_bystander = self.slowest_bystander.max(other.slowest_bystander);
    }

    fn second(&mut self, nth: usize) -> &mut Latencies {
        if self.by_second.len() <= nth {
            self.by_second.resize_with(nth + 1, Latencies::coarse);
        }
        &mut self.by_second[nth]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::Cause;

    #[test]
    fn the_failures_of_several_generators_add_up() {
        let mut tally = Tally::new(Instant(10)..Instant(20));
        tally.ended(Instant(11), Heat::Hot, Some(Failure::Get(Cause::Busy)), Instant(12));
        tally.absorb(&serde_json::from_slice(&serde_json::to_vec(&tally).unwrap()).unwrap());
        assert_eq!(tally.failures, [("get: busy".into(), 2)].into());
    }

    #[test]
    fn a_backlog_at_either_end_adds_nothing_to_the_rate() {
        let mut tally = Tally::new(Instant(10)..Instant(20));
        for (intended, acknowledged) in [(5, 12), (11, 13), (19, 25)] {
            tally.ended(Instant(intended), Heat::Hot, None, Instant(acknowledged));
        }
        assert_eq!((tally.commits, tally.updates.count()), (1, 2));
    }
}
