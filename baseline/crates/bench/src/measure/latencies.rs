//! A distribution of latencies, some of which may be infinite.

use std::time::Duration;

use hdrhistogram::Histogram;

const SIGNIFICANT_DIGITS: u8 = 3;

#[derive(Clone, Debug)]
pub struct Latencies {
    finite_us: Histogram<u64>,
    infinite: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { finite_us: Histogram::new(SIGNIFICANT_DIGITS).expect("at most 5"), infinite: 0 }
    }
}

impl Latencies {
    /// `None` is a refusal or a timeout, which is infinitely slow.
    pub fn record(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.finite_us.record(latency.as_micros() as u64).expect("it grows"),
            None => self.infinite += 1,
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.finite_us.add(&other.finite_us).expect("it grows");
        self.infinite += other.infinite;
    }

    pub fn count(&self) -> u64 {
        self.finite_us.len() + self.infinite
    }

    pub fn infinite(&self) -> u64 {
        self.infinite
    }

    /// `None` if nothing was recorded.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (rank, finite) = ((quantile * self.count() as f64).ceil(), self.finite_us.len() as f64);
        if rank > finite {
            return Some(f64::INFINITY);
        }
        // Half a rank down, so that rounding cannot land on the next one.
        let quantile = (finite > 0.0).then(|| (rank - 0.5) / finite)?;
        Some(self.finite_us.value_at_quantile(quantile) as f64 / 1000.0)
    }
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
}
