//! A distribution of latencies, some of which may be infinite.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 3;
/// Each latency would wait for memory by itself, where those that are entered together overlap.
const ENTERED_TOGETHER: usize = 256;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Latencies {
    finite_us: Histogram<u64>,
    /// The finite latencies that have yet to be entered in the histogram.
    latest_us: Vec<u64>,
    infinite: u64,
}

/// The same, as it travels between generators.
#[derive(Serialize, Deserialize)]
struct Counts {
    by_micros: Vec<(u64, u64)>,
    infinite: u64,
}

impl From<Latencies> for Counts {
    fn from(latencies: Latencies) -> Self {
        let (finite_us, infinite) = (latencies.finite_us(), latencies.infinite);
        let counts =
            finite_us.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self { by_micros: counts.collect(), infinite }
    }
}

impl From<Counts> for Latencies {
    fn from(Counts { by_micros, infinite }: Counts) -> Self {
        let mut latencies = Self { infinite, ..Self::default() };
        for (micros, count) in by_micros {
            latencies.finite_us.record_n(micros, count).expect("it grows");
        }
        latencies
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self::with_digits(SIGNIFICANT_DIGITS)
    }
}

impl Latencies {
    /// Right to within a few percent, in a few kilobytes.
    pub fn coarse() -> Self {
        Self::with_digits(1)
    }

    fn with_digits(digits: u8) -> Self {
        let finite_us = Histogram::new(digits).expect("at most 5");
        Self { finite_us, latest_us: Vec::new(), infinite: 0 }
    }

    /// `None` is a refusal or a timeout, which is infinitely slow.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.latest_us.push(latency.as_micros() as u64),
            None => self.infinite += 1,
        }
        if self.latest_us.len() == ENTERED_TOGETHER {
            enter(&mut self.finite_us, &self.latest_us);
            self.latest_us.clear();
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.finite_us.add(other.finite_us()).expect("it grows");
        self.infinite += other.infinite;
    }

    pub fn count(&self) -> u64 {
        self.finite_us.len() + self.latest_us.len() as u64 + self.infinite
    }

    pub fn infinite(&self) -> u64 {
        self.infinite
    }

    /// `None` if nothing was recorded.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let finite_us = self.finite_us();
        let (rank, finite) = ((quantile * self.count() as f64).ceil(), finite_us.len() as f64);
        if rank > finite {
            return Some(f64::INFINITY);
        }
        // Half a rank down, so that rounding cannot land on the next one.
        let quantile = (finite > 0.0).then(|| (rank - 0.5) / finite)?;
        Some(finite_us.value_at_quantile(quantile) as f64 / 1000.0)
    }

    fn finite_us(&self) -> Histogram<u64> {
        let mut all = self.finite_us.clone();
        enter(&mut all, &self.latest_us);
        all
    }
}

fn enter(histogram: &mut Histogram<u64>, micros: &[u64]) {
    micros.iter().for_each(|&it| histogram.record(it).expect("it grows"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_take_the_top_ranks() {
        let mut latencies = Latencies::default();
        assert_eq!(latencies.quantile_ms(0.5), None);
        (1..=99).for_each(|tens| latencies.record(Some(Duration::from_micros(10 * tens))));
        latencies.record(None);
        assert_eq!(latencies.quantile_ms(0.5), Some(0.5));
        assert_eq!(latencies.quantile_ms(0.99), Some(0.99));
        assert_eq!(latencies.quantile_ms(1.0), Some(f64::INFINITY));
        latencies.record(None);
        assert_eq!(latencies.quantile_ms(0.99), Some(f64::INFINITY));
    }

    #[test]
    fn no_quantile_changes_on_the_way_to_another_generator() {
        let mut sent = Latencies::default();
        (0..1000).for_each(|n| sent.record((n > 0).then(|| Duration::from_micros(n * n))));
        let received = Latencies::from(Counts::from(sent.clone()));
        for quantile in [0.01, 0.5, 0.99, 0.999, 1.0] {
            assert_eq!(received.quantile_ms(quantile), sent.quantile_ms(quantile));
        }
    }
}
