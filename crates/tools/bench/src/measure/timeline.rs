//! How many updates were late, tenth of a second by tenth of a second.

use std::iter::Sum;
use std::ops::Range;
use std::time::Duration;

use kore_model::Instant;
use serde::{Deserialize, Serialize};

use crate::job::ACKNOWLEDGED_WITHIN;
use crate::report::Millis;

const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
/// Latency has recovered when this many seconds in a row are each good.
const GOOD_SECONDS: u32 = 3;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(Vec<Moment>);

/// The updates that were meant to start in some span, and have ended.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moment {
    pub updates: u64,
    pub late: u64,
    pub failed: u64,
    pub slowest_ms: Millis,
    /// The same without those that failed, and the slowest delivery of their events.
    pub slowest_commit_ms: Millis,
    pub slowest_delivery_ms: Millis,
}

impl Moment {
    pub fn is_good(self) -> bool {
        self.updates > 0 && self.late * 100 <= self.updates
    }
}

impl Sum for Moment {
    fn sum<I: Iterator<Item = Self>>(moments: I) -> Self {
        let add = |a: Self, b: Self| Self {
            updates: a.updates + b.updates,
            late: a.late + b.late,
            failed: a.failed + b.failed,
            slowest_ms: a.slowest_ms.max(b.slowest_ms),
            slowest_commit_ms: a.slowest_commit_ms.max(b.slowest_commit_ms),
            slowest_delivery_ms: a.slowest_delivery_ms.max(b.slowest_delivery_ms),
        };
        moments.fold(Self::default(), add)
    }
}

impl Timeline {
    pub fn record(&mut self, intended: Instant, latency: Option<Duration>) {
        let moment = self.at(step(intended));
        moment.updates += 1;
        moment.late += u64::from(latency.is_none_or(|latency| latency > ACKNOWLEDGED_WITHIN));
        let ms = latency.map_or(f64::INFINITY, |latency| Millis::from(latency).0);
        moment.slowest_ms.0 = moment.slowest_ms.0.max(ms);
        match latency {
            Some(_) => moment.slowest_commit_ms.0 = moment.slowest_commit_ms.0.max(ms),
            None => moment.failed += 1,
        }
    }

    pub fn record_delivery(&mut self, intended: Instant, latency: Duration) {
        let moment = self.at(step(intended));
        moment.slowest_delivery_ms = moment.slowest_delivery_ms.max(latency.into());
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

    /// Each tenth, from one second before `fault` until seven after it.
    pub fn around(&self, fault: Instant) -> Vec<Moment> {
        let tenths = (step(fault)..).take(80).map(|step| self.0.get(step.checked_sub(10)?));
        tenths.map(|moment| moment.copied().unwrap_or_default()).collect()
    }

    /// How long after `fault` the 99th percentile was back within its limit, if it ever was.
    pub fn recovery(&self, fault: Instant) -> Option<Duration> {
        let is_good = |from: Instant| self.during(from..from + SECOND).is_good();
        let stays_good = |from: Instant| (0..GOOD_SECONDS).all(|n| is_good(from + SECOND * n));
        let mut starts = (step(fault)..self.0.len()).map(|step| Instant(0) + STEP * step as u32);
        starts.find(|&from| stays_good(from)).map(|from| from - fault)
    }

    /// How long after the start of `span` the last of its events was delivered that came over a second
    /// later than the slowest commit of its time.
    pub fn consumer_recovery(&self, span: Range<Instant>) -> Duration {
        let moments = self.0.iter().zip(0..).take(step(span.end)).skip(step(span.start));
        let delivered = moments.filter_map(|(moment, step)| {
            let [commit, delivery] = [moment.slowest_commit_ms, moment.slowest_delivery_ms]
                .map(|ms| Duration::from_secs_f64(ms.0 / 1000.0));
            (delivery > commit + SECOND).then(|| Instant(0) + STEP * (step + 1) + delivery)
        });
        delivered.max().map_or(Duration::ZERO, |at| at - span.start)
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
    fn consumers_have_recovered_once_no_delivery_is_a_second_behind_the_commits() {
        let mut timeline = Timeline::default();
        for (second, commit, delivery) in [(0, 0, 9), (2, 0, 3), (4, 0, 2), (7, 3, 4)] {
            timeline.record(Instant(0) + SECOND * second, Some(SECOND * commit));
            timeline.record_delivery(Instant(0) + SECOND * second, SECOND * delivery);
        }
        assert_eq!(
            timeline.consumer_recovery(Instant(1_000_000)..Instant(9_000_000)),
            5 * SECOND + STEP
        );
    }

    #[test]
    fn the_end_of_the_run_is_no_recovery() {
        assert_eq!(ten_seconds(|ms| ms >= 2000).recovery(Instant(2_000_000)), None);
    }
}
