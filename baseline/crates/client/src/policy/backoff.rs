//! The two brakes on retries: how soon, and how many.

use std::time::Duration;

use rand::Rng;

const FIRST_WAIT: Duration = Duration::from_millis(10);
/// Short enough that a new leader is not left idle for long.
const LONGEST_WAIT: Duration = Duration::from_millis(200);

/// Doubles with each round. Half of it is chance, so that clients that failed together part.
pub fn backoff(round: u32, rng: &mut impl Rng) -> Duration {
    let full = FIRST_WAIT.saturating_mul(2_u32.saturating_pow(round)).min(LONGEST_WAIT);
    rng.random_range(full / 2..=full)
}

/// Keeps retries against a struggling leader to a tenth of all calls, after a first burst.
#[derive(Debug)]
pub struct Budget {
    credit: u32,
}

impl Budget {
    const CALLS_PER_RETRY: u32 = 10;
    const BURST: u32 = 50;
    const FULL: u32 = Self::BURST * Self::CALLS_PER_RETRY;

    pub fn full() -> Self {
        Self { credit: Self::FULL }
    }

    pub fn earn(&mut self) {
        self.credit = Self::FULL.min(self.credit + 1);
    }

    pub fn spend(&mut self) -> bool {
        self.credit.checked_sub(Self::CALLS_PER_RETRY).map(|left| self.credit = left).is_some()
    }
}
