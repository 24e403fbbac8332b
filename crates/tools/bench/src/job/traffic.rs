//! When updates arrive, and for which merchants.

use derive_more::Display;
use std::time::Duration;

use kore_model::Instant;
use rand::Rng;
use rand_distr::{Exp1, Zipf};

/// One hot merchant, and 100,000 others.
pub const MERCHANTS: u32 = 100_001;
pub const HOT_SHARE: f64 = 0.3;
const ZIPF_EXPONENT: f64 = 0.99;
/// A burst opens each second, and lasts this long.
const BURST_US: f64 = 100_000.0;
const SECOND_US: f64 = 1e6;

/// Its name is the key of its events.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
#[display("merchant-{_0}")]
pub struct Merchant(pub u32);

impl Merchant {
    pub const HOT: Self = Self(0);
}

/// Whether an update is the hot merchant's or another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heat {
    Hot,
    Other,
}

#[derive(Clone, Copy, Debug)]
pub enum Merchants {
    Skewed {
        hot_share: f64,
        /// Another merchant becomes the hot one after each such span.
        moves_every: Option<Duration>,
        others: Zipf<f64>,
    },
    Uniform,
}

impl Merchants {
    pub fn skewed(hot_share: f64, moves_every: Option<Duration>) -> Self {
        let others = Zipf::new((MERCHANTS - 1).into(), ZIPF_EXPONENT).expect("both are positive");
        Self::Skewed { hot_share, moves_every, others }
    }

    /// Drawn for each update, and not for each order. An order whose update fails needs another,
    /// so a hot merchant whose updates fail would otherwise come to have nearly all the traffic.
    pub fn draw_heat(&self, rng: &mut impl Rng) -> Heat {
        match *self {
            Self::Skewed { hot_share, .. } if rng.random_bool(hot_share) => Heat::Hot,
            _ => Heat::Other,
        }
    }

    /// The merchant of a new order.
    pub fn draw(&self, heat: Heat, now: Instant, rng: &mut impl Rng) -> Merchant {
        match (*self, heat) {
            (Self::Skewed { moves_every: None, .. }, Heat::Hot) => Merchant::HOT,
            (Self::Skewed { moves_every: Some(span), .. }, Heat::Hot) => {
                let moves = (now - Instant(0)).div_duration_f64(span) as u32;
                Merchant(MERCHANTS - 1 - moves % MERCHANTS)
            }
            (Self::Skewed { others, .. }, Heat::Other) => Merchant(rng.sample(others) as u32),
            (Self::Uniform, _) => Merchant(rng.random_range(0..MERCHANTS)),
        }
    }
}

/// A Poisson process. It knows nothing of answers, so a slow cluster cannot slow it down.
#[derive(Debug)]
pub struct Arrivals<R> {
    rng: R,
    mean_gap_us: f64,
    /// How many times the rate is multiplied during a burst.
    burst: f64,
    /// On a clock that runs that much faster during bursts.
    last_us: f64,
    /// From this time on, gaps are so many times as long.
    fall: Option<(Instant, f64)>,
}

impl<R: Rng> Arrivals<R> {
    pub fn new(per_second: f64, burst: u32, rng: R) -> Self {
        Self { rng, mean_gap_us: 1e6 / per_second, burst: burst.into(), last_us: 0.0, fall: None }
    }

    /// From that time on, the rate is divided by that factor.
    pub fn falling(self, fall: Option<(Instant, f64)>) -> Self {
        Self { fall, ..self }
    }
}

impl<R: Rng> Iterator for Arrivals<R> {
    type Item = Instant;

    fn next(&mut self) -> Option<Instant> {
        self.last_us += self.mean_gap_us * self.rng.sample::<f64, _>(Exp1);
        let second = SECOND_US + (self.burst - 1.0) * BURST_US;
        let (seconds, rest) = (self.last_us.div_euclid(second), self.last_us.rem_euclid(second));
        let in_burst = rest.min(self.burst * BURST_US);
        let due = Instant((seconds * SECOND_US + in_burst / self.burst + (rest - in_burst)) as u64);
        Some(match self.fall {
            Some((from, factor)) if due > from => from + (due - from).mul_f64(factor),
            _ => due,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    #[test]
    fn arrivals_keep_the_rate_and_are_as_bursty_as_poisson() {
        let mut per_ms = vec![0.0_f64; 10_000];
        let arrivals = Arrivals::new(50_000.0, 1, SmallRng::seed_from_u64(1));
        for at in arrivals.take_while(|at| at.0 < 10_000_000) {
            per_ms[at.0 as usize / 1000] += 1.0;
        }
        let mean = per_ms.iter().sum::<f64>() / 1e4;
        let variance = per_ms.iter().map(|count| (count - mean).powi(2)).sum::<f64>() / 1e4;
        assert!((mean - 50.0).abs() < 0.5, "{mean}");
        assert!((variance / mean - 1.0).abs() < 0.1, "{variance}");
    }

    #[test]
    fn a_burst_multiplies_the_rate_for_a_tenth_of_each_second() {
        let mut per_tenth = [0; 10];
        let arrivals = Arrivals::new(10_000.0, 4, SmallRng::seed_from_u64(1));
        for at in arrivals.take_while(|at| at.0 < 10_000_000) {
            per_tenth[at.0 as usize / 100_000 % 10] += 1;
        }
        assert_eq!(
            per_tenth.map(|count| (count + 500) / 1000),
            [40, 10, 10, 10, 10, 10, 10, 10, 10, 10]
        );
    }

    #[test]
    fn the_rate_falls_at_the_given_time() {
        let mut per_second = [0; 4];
        let arrivals = Arrivals::new(40_000.0, 1, SmallRng::seed_from_u64(1));
        let arrivals = arrivals.falling(Some((Instant(2_000_000), 4.0)));
        arrivals
            .take_while(|at| at.0 < 4_000_000)
            .for_each(|at| per_second[at.0 as usize / 1_000_000] += 1);
        assert_eq!(per_second.map(|count| (count + 1000) / 2000), [20, 20, 5, 5]);
    }

    #[test]
    fn one_merchant_takes_three_tenths_and_the_rest_fall_off_by_rank() {
        let (merchants, mut rng) = (Merchants::skewed(HOT_SHARE, None), SmallRng::seed_from_u64(1));
        let mut counts = vec![0.0_f64; MERCHANTS as usize];
        for _ in 0..1_000_000 {
            let heat = merchants.draw_heat(&mut rng);
            counts[merchants.draw(heat, Instant(0), &mut rng).0 as usize] += 1.0;
        }
        assert!((counts[0] / 1e6 - HOT_SHARE).abs() < 0.005);
        assert!((counts[1] / counts[10] - 10_f64.powf(ZIPF_EXPONENT)).abs() < 0.5);
    }
}
