//! Decides when one thread should run all the shards, and when each should have its own again. They
//! are spread within tens of milliseconds, and gathered only after a calm second.

use std::ops::Range;
use std::time::{Duration, Instant};

/// Shards are gathered once they have wanted less than this much of a core for `CALM`. About half of
/// so light a load is the threads' own wake-ups.
const GATHER_BELOW: f64 = 1.1;
const CALM: Duration = Duration::from_secs(1);
/// Or once they have had only so many requests in flight. A few clients that wait for each answer keep
/// any number of threads busy with wake-ups, and one thread answers them sooner.
const FEW_REQUESTS: Range<f64> = 0.5..24.0;
/// The calm that is needed doubles, up to this, whenever the shards did not stay gathered for `CALM`.
const CALM_MAX: Duration = Duration::from_secs(16);
/// They are spread once their one thread has spent this share of a `WINDOW` in long passes. While its
/// passes are short nothing queues, however busy it is. The share is well short of saturation, which a
/// few clients that wait for large batches never reach: they are slowed instead.
const LONG_PASS: Duration = Duration::from_micros(300);
const SPREAD_ABOVE: f64 = 0.5;
const WINDOW: Duration = Duration::from_millis(30);

/// Watches shards that have a thread each.
pub struct GatherRule {
    calm_since: Instant,
    calm_needed: Duration,
}

impl GatherRule {
    pub fn new(now: Instant) -> Self {
        Self { calm_since: now, calm_needed: CALM }
    }

    /// Starts over, after the shards were `gathered` for that time.
    pub fn restart(&mut self, gathered: Range<Instant>) {
        let has_lasted = gathered.end - gathered.start >= CALM;
        self.calm_needed = if has_lasted { CALM } else { CALM_MAX.min(2 * self.calm_needed) };
        self.calm_since = gathered.end;
    }

    /// `demand` is that of all the shards, in cores.
    pub fn is_met(&mut self, demand: f64, requests: f64, now: Instant) -> bool {
        if demand >= GATHER_BELOW && !FEW_REQUESTS.contains(&requests) {
            self.calm_since = now;
        }
        now - self.calm_since >= self.calm_needed
    }
}

/// Watches the thread that runs all the shards. It goes by the time that passes, because a thread's
/// CPU clock stops while it is blocked or a hypervisor has its core.
pub struct SpreadRule {
    window_began: Instant,
    worked: Duration,
}

impl SpreadRule {
    pub fn new(now: Instant) -> Self {
        Self { window_began: now, worked: Duration::ZERO }
    }

    pub fn is_met(&mut self, pass: Range<Instant>) -> bool {
        if pass.end - pass.start >= LONG_PASS {
            self.worked += pass.end - pass.start;
        }
        let is_met = self.worked > WINDOW.mul_f64(SPREAD_ABOVE);
        if pass.end - self.window_began >= WINDOW {
            *self = Self::new(pass.end);
        }
        is_met
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn shards_are_not_gathered_in_the_gaps_between_bursts() {
        let start = Instant::now();
        let mut rule = GatherRule::new(start);
        let demand = |ms| if ms <= 9000 && ms % 900 == 0 { 3.0 } else { 0.1 };
        assert_eq!(
            (0..20_000).find(|&ms| rule.is_met(demand(ms), 0.0, start + MS * ms)),
            Some(10_000)
        );
    }

    #[test]
    fn a_few_clients_get_one_thread_but_ever_more_rarely_if_they_overload_it() {
        let start = Instant::now();
        let (mut rule, mut tried) = (GatherRule::new(start), Vec::new());
        for second in 0..100 {
            let now = start + CALM * second;
            if rule.is_met(3.0, 4.0, now) {
                tried.push(second);
                rule.restart(now..now);
            }
        }
        assert_eq!(tried, [1, 3, 7, 15, 31, 47, 63, 79, 95]);
    }

    #[test]
    fn shards_are_spread_soon_after_long_passes_take_most_of_their_thread_and_not_before() {
        let start = Instant::now();
        let mut rule = SpreadRule::new(start);
        let length = |ms| if ms < 1000 { MS * 2 / 5 } else { MS * 3 / 5 };
        let pass = |ms| start + MS * ms..start + MS * ms + length(ms);
        let spread = (0..2000).find(|&ms| rule.is_met(pass(ms))).unwrap();
        assert!((1000..1060).contains(&spread), "{spread}");
    }
}
