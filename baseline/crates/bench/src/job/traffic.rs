//! When updates arrive, and for which merchants.

use kore_model::Instant;
use rand::Rng;
use rand_distr::{Exp1, Zipf};

/// One hot merchant, and 100,000 others.
pub const MERCHANTS: u32 = 100_001;
const HOT_SHARE: f64 = 0.3;
const ZIPF_EXPONENT: f64 = 0.99;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Merchant(pub u32);

impl Merchant {
    pub const HOT: Self = Self(0);

    /// The key of its events.
    pub fn name(self) -> String {
        format!("merchant-{}", self.0)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Merchants {
    Skewed(Zipf<f64>),
    Uniform,
}

impl Merchants {
    pub fn skewed() -> Self {
        Self::Skewed(Zipf::new((MERCHANTS - 1).into(), ZIPF_EXPONENT).expect("both are positive"))
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Merchant {
        match self {
            Self::Skewed(_) if rng.random_bool(HOT_SHARE) => Merchant::HOT,
            Self::Skewed(rest) => Merchant(rng.sample(rest) as u32),
            Self::Uniform => Merchant(rng.random_range(0..MERCHANTS)),
        }
    }
}

/// A Poisson process. It knows nothing of answers, so a slow cluster cannot slow it down.
#[derive(Debug)]
pub struct Arrivals<R> {
    rng: R,
    mean_gap_us: f64,
    last_us: f64,
}

impl<R: Rng> Arrivals<R> {
    pub fn new(per_second: f64, rng: R) -> Self {
        Self { rng, mean_gap_us: 1e6 / per_second, last_us: 0.0 }
    }
}

impl<R: Rng> Iterator for Arrivals<R> {
    type Item = Instant;

    fn next(&mut self) -> Option<Instant> {
        self.last_us += self.mean_gap_us * self.rng.sample::<f64, _>(Exp1);
        Some(Instant(self.last_us as u64))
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
        let arrivals = Arrivals::new(50_000.0, SmallRng::seed_from_u64(1));
        for at in arrivals.take_while(|at| at.0 < 10_000_000) {
            per_ms[at.0 as usize / 1000] += 1.0;
        }
        let mean = per_ms.iter().sum::<f64>() / 1e4;
        let variance = per_ms.iter().map(|count| (count - mean).powi(2)).sum::<f64>() / 1e4;
        assert!((mean - 50.0).abs() < 0.5, "{mean}");
        assert!((variance / mean - 1.0).abs() < 0.1, "{variance}");
    }

    #[test]
    fn one_merchant_takes_three_tenths_and_the_rest_fall_off_by_rank() {
        let (merchants, mut rng) = (Merchants::skewed(), SmallRng::seed_from_u64(1));
        let mut counts = vec![0.0_f64; MERCHANTS as usize];
        (0..1_000_000).for_each(|_| counts[merchants.draw(&mut rng).0 as usize] += 1.0);
        assert!((counts[0] / 1e6 - HOT_SHARE).abs() < 0.005);
        assert!((counts[1] / counts[10] - 10_f64.powf(ZIPF_EXPONENT)).abs() < 0.5);
    }
}
