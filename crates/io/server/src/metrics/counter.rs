//! Counters and histograms that one thread writes, and any thread reads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The upper bounds of all buckets but the last. They are closest around the 20 ms within which a
/// batch should commit.
pub const BUCKET_BOUNDS_MICROS: [u64; 25] = [
    50, 100, 250, 500, 750, 1_000, 1_500, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000,
    30_000, 50_000, 75_000, 100_000, 150_000, 250_000, 500_000, 1_000_000, 2_500_000, 5_000_000,
    10_000_000,
];
const BUCKETS: usize = BUCKET_BOUNDS_MICROS.len() + 1;

/// A number with a single writer, which therefore needs no locked instruction to add to it.
#[derive(Default)]
pub struct Counter(AtomicU64);

/// Durations, counted by [`BUCKET_BOUNDS_MICROS`]. It has a single writer too.
#[derive(Default)]
pub struct Histogram {
    buckets: [Counter; BUCKETS],
    sum_micros: Counter,
}

/// The sum of some [`Histogram`]s at one moment.
#[derive(Clone, Default)]
pub struct Distribution {
    /// The count in each bucket. They are not cumulative.
    pub buckets: [u64; BUCKETS],
    pub sum_micros: u64,
}

impl Counter {
    pub fn add(&self, amount: u64) {
        self.set(self.get().wrapping_add(amount));
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Histogram {
    pub fn record(&self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        self.buckets[BUCKET_BOUNDS_MICROS.partition_point(|&bound| bound < micros)].add(1);
        self.sum_micros.add(micros);
    }
}

impl Distribution {
    pub fn add(&mut self, histogram: &Histogram) {
        for (sum, bucket) in self.buckets.iter_mut().zip(&histogram.buckets) {
            *sum += bucket.get();
        }
        self.sum_micros += histogram.sum_micros.get();
    }

    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_upper_bound_and_the_last_has_none() {
        let (histogram, mut sum) = (Histogram::default(), Distribution::default());
        for micros in [0, 50, 51, 60_000_000] {
            histogram.record(Duration::from_micros(micros));
        }
        sum.add(&histogram);
        assert_eq!((sum.buckets[0], sum.buckets[1], sum.buckets[BUCKETS - 1]), (2, 1, 1));
        assert_eq!((sum.count(), sum.sum_micros), (4, 60_000_101));
    }
}
