//! How many updates were late, tenth of a second by tenth of a second.

use std::iter::Sum;
use std::ops::Range;
use std::time::Duration;

use kore_model::Instant;
use serde::Serialize;

use crate::job::ACKNOWLEDGED_WITHIN;

const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
/// Latency has recovered when this many seconds in a row are each good.
const GOOD_SECONDS: u32 = 3;

#[derive(Clone, Debug, Default)]
pub struct Timeline(Vec<Moment>);

/// The updates that were meant to start in some span, and have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Moment {
    pub updates: u64,
    pub late: u64,
}

impl Moment {
    pub fn is_good(self) -> bool {
        self.updates > 0 && self.late * 100 <= self.updates
    }
}

impl Sum for Moment {
    fn sum<I: Iterator<Item = Self>>(moments: I) -> Self {
        let add = |a: Self, b: Self| Self { updates: a.updates + b.updates, late: a.late + b.late };
        moments.fold(Self::default(), add)
    }
}

impl Timeline {
    pub fn record(&mut self, intended: Instant, latency: Option<Duration>) {
        let moment = self.at(step(intended));
        moment.updates += 1;
        moment.late += u64::from(latency.is_none_or(|latency| latency > ACKNOWLEDGED_WITHIN));
    }

    pub fn absorb(&mut self, other: &Self) {
        for (step, &theirs) in other.0.iter().enumerate() {
            let ours = self.at(step);
            *ours = [*ours, theirs].into_iter().sum();
        }
    }

    pub fn during(&self, span: Range<Instant>) -> Moment {
        self.0.iter().take(step(span.end)).skip(step(span.start)).copied().sum()
    }

    pub fn by_second(&self, span: Range<Instant>) -> Vec<Moment> {
        let starts = (0..).map(|n| span.start + SECOND * n).take_while(|&from| from < span.end);
        starts.map(|from| self.during(from..from + SECOND)).collect()
    }

    /// How long after `fault` the 99th percentile was back within its limit, if it ever was.
    pub fn recovery(&self, fault: Instant) -> Option<Duration> {
        let is_good = |from: Instant| self.during(from..from + SECOND).is_good();
        let stays_good = |from: Instant| (0..GOOD_SECONDS).all(|n| is_good(from + SECOND * n));
        let mut starts = (step(fault)..self.0.len()).map(|step| Instant(0) + STEP * step as u32);
        starts.find(|&from| stays_good(from)).map(|from| from - fault)
    }

    fn at(&mut self, step: usize) -> &mut Moment {
        if self.0.len() <= step {
            self.0.resize(step + 1, Moment::default());
        }
        &mut self.0[step]
    }
}

fn step(at: Instant) -> usize {
    (at.0 / STEP.as_micros() as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ten_seconds(is_late: impl Fn(u64) -> bool) -> Timeline {
        let mut timeline = Timeline::default();
        for ms in 0..10_000 {
            timeline.record(Instant(ms * 1000), (!is_late(ms)).then_some(Duration::ZERO));
        }
        timeline
    }

    #[test]
    fn a_lull_between_two_bad_spells_is_no_recovery() {
        let timeline = ten_seconds(|ms| matches!(ms, 2000..2300 | 4000..4500));
        assert_eq!(timeline.recovery(Instant(2_000_000)), Some(Duration::from_millis(2500)));
    }

    #[test]
    fn the_end_of_the_run_is_no_recovery() {
        assert_eq!(ten_seconds(|ms| ms >= 2000).recovery(Instant(2_000_000)), None);
    }
}
