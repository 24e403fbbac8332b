//! Estimates how far another machine's clock is ahead of ours. Pure.
//!
//! It was read at some moment between our question and its answer, which bounds the lead on both
//! sides however unevenly the trip was split. Each trip narrows the bounds, and time widens them.

use std::ops::Range;
use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

/// Two quartz clocks part by less than one in this many.
const STEADINESS: u64 = 5000;

/// By default it is that of our own clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Skew {
    least_us: i64,
    most_us: i64,
    as_of: Option<Instant>,
}

impl Skew {
    pub fn observe(&mut self, trip: Range<Instant>, theirs: Instant) {
        let lead = |ours: Instant| theirs.0 as i64 - ours.0 as i64;
        let (mut least_us, mut most_us) = (lead(trip.end), lead(trip.start));
        if let Some(then) = self.as_of {
            let drift = (trip.end.0 - then.0).div_ceil(STEADINESS) as i64;
            let both = (least_us.max(self.least_us - drift), most_us.min(self.most_us + drift));
            // Otherwise a clock has jumped, as a paused virtual machine's can.
            if both.0 <= both.1 {
                (least_us, most_us) = both;
            }
        }
        *self = Self { least_us, most_us, as_of: Some(trip.end) };
    }

    pub fn lead_us(self) -> i64 {
        self.least_us.midpoint(self.most_us)
    }

    /// The most by which any two of these clocks can be misjudged against each other.
    pub fn uncertainty_among(skews: &[Self]) -> Duration {
        let mut widths: Vec<_> = skews.iter().map(|it| it.most_us.abs_diff(it.least_us)).collect();
        widths.sort_unstable();
        Duration::from_micros(widths.iter().rev().take(2).sum::<u64>().div_ceil(2))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_clock_that_is_ahead_and_gains_is_followed_over_a_lopsided_network() {
        let (mut skew, mut rng) = (Skew::default(), SmallRng::seed_from_u64(1));
        let lead_at = |ours: u64| 40_000 + ours / 10_000;
        for asked in (0..600_000_000).step_by(250_000) {
            let read = asked + rng.random_range(100..200);
            let answered = read + if rng.random() { 150 } else { 30_000 };
            skew.observe(Instant(asked)..Instant(answered), Instant(read + lead_at(read)));
            let uncertainty = Skew::uncertainty_among(&[Skew::default(), skew]).as_micros() as u64;
            assert!(skew.lead_us().abs_diff(lead_at(read) as i64) <= uncertainty);
            assert!(uncertainty < 1000 || asked < 2_000_000, "{uncertainty}");
        }
    }

    #[test]
    fn a_jump_is_believed() {
        let mut skew = Skew::default();
        skew.observe(Instant(0)..Instant(100), Instant(50));
        skew.observe(Instant(1000)..Instant(1100), Instant(71_050));
        assert_eq!(skew.lead_us(), 70_000);
    }
}
