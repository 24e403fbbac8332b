//! The rates at which all of a worker's groups together may do background work.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::RaftGroupState;

use crate::NodeConfig;

/// The size of the token bucket, which is a few milliseconds of work.
const BURST_BYTES: i64 = 2 << 20;
/// Each proposed byte adds this many to the budget, so that a follower gains on any rate of writes.
const EARNED_PER_BYTE: i64 = 2;
/// The budget also refills at the configured catch-up rate divided by this, because a returning
/// node has about four leaders' nodes sending to it.
const SENDERS: u64 = 4;
const BYTES_PER_SECOND_MIN: u64 = 16 << 20;
/// A shard does [`RaftGroupState::SCAN_STEPS_MAX`] steps in this time, unless it is idle. What a page takes
/// beyond that comes out of the next period.
const BUDGET_PERIOD: Duration = Duration::from_millis(5);
/// A shard is idle below this many inputs and logged bytes in a millisecond. Its scans alone make about a
/// third of the inputs, and one small batch in a period exceeds the bytes.
const IDLE_PER_MS: Activity = Activity { inputs: 30, logged_bytes: 32 };
/// For each this many bytes that a shard logs in a millisecond, a step costs one more of an [`ExportBudget`].
const LOGGED_BYTES_PER_PRICE: u64 = 512;
const PRICE_MAX: u64 = 10;
/// The rate of logging is judged over at least this long, so that a pause in the writes is no lull.
const PRICE_PERIOD: Duration = Duration::from_millis(100);

/// What a shard has done since it started.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Activity {
    pub inputs: u64,
    pub logged_bytes: u64,
}

/// The steps that a shard's scans have taken lately.
#[derive(Debug, Default)]
pub(crate) struct ScanBudget {
    since: Instant,
    spent: usize,
    /// Whether the shard has been asked to renew it early.
    has_asked: bool,
    is_idle: bool,
    /// When `is_idle` was judged, and what the shard had then done.
    judged: (Instant, Activity),
}

impl ScanBudget {
    pub fn spend(&mut self, steps: usize) {
        self.spent += steps;
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        let periods = (now - self.since).div_duration_f32(BUDGET_PERIOD) as usize;
        if periods > 0 {
            let earned = periods.saturating_mul(RaftGroupState::SCAN_STEPS_MAX);
            (self.since, self.spent) = (now, self.spent.saturating_sub(earned));
            self.has_asked = false;
        }
        self.spent < RaftGroupState::SCAN_STEPS_MAX
    }

    /// Whether it is spent, and [`Self::renew_if_idle`] has yet to be asked for.
    pub fn ask_for_renewal(&mut self) -> bool {
        self.spent >= RaftGroupState::SCAN_STEPS_MAX
            && !std::mem::replace(&mut self.has_asked, true)
    }

    /// Returns whether it has been renewed.
    pub fn renew_if_idle(&mut self, now: Instant, done: Activity) -> bool {
        let (elapsed, before) = (now - self.judged.0, self.judged.1);
        if elapsed >= BUDGET_PERIOD {
            let millis = elapsed.as_millis() as u64;
            self.is_idle = done.inputs - before.inputs < IDLE_PER_MS.inputs * millis
                && done.logged_bytes - before.logged_bytes < IDLE_PER_MS.logged_bytes * millis;
            self.judged = (now, done);
        }
        if self.is_idle {
            (self.since, self.spent, self.has_asked) = (now, 0, false);
        }
        self.is_idle
    }
}

/// Slows exports and sums as the shard's commits grow, because they keep every shard at work at once.
/// They need room in the [`ScanBudget`] too.
#[derive(Debug, Default)]
pub(crate) struct ExportBudget {
    steps: ScanBudget,
    price: u64,
    /// When the price was set, and the bytes that the shard had then logged.
    priced: (Instant, u64),
}

impl ExportBudget {
    pub fn has_room(&mut self, now: Instant) -> bool {
        self.steps.has_room(now)
    }

    /// A page that could wait no longer is free, so the debt is never more than that of one page.
    pub fn spend(&mut self, steps: usize, now: Instant, logged_bytes: u64) {
        let (elapsed, logged) = (now - self.priced.0, logged_bytes - self.priced.1);
        if elapsed >= PRICE_PERIOD {
            let per_ms = logged / elapsed.as_millis() as u64;
            self.price = PRICE_MAX.min(per_ms / LOGGED_BYTES_PER_PRICE);
            self.priced = (now, logged_bytes);
        }
        if self.has_room(now) {
            self.steps.spend(steps * self.price as usize);
        }
    }
}

/// A token bucket for the old entries that one worker sends.
#[derive(Debug, Default)]
pub(crate) struct CatchUpBudget {
    bytes: i64,
    refilled: Instant,
}

impl CatchUpBudget {
    pub fn note_proposed(&mut self, bytes: usize) {
        self.bytes = BURST_BYTES.min(self.bytes + EARNED_PER_BYTE * bytes as i64);
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes = (self.bytes - bytes as i64).max(-BURST_BYTES);
    }

    pub fn has_room(&mut self, config: &NodeConfig, now: Instant) -> bool {
        let per_node = (config.transfer_bytes_per_second / SENDERS).max(BYTES_PER_SECOND_MIN);
        let seconds = (now - std::mem::replace(&mut self.refilled, now)).as_secs_f64();
        let earned = seconds * per_node as f64 / config.shards as f64;
        self.bytes = BURST_BYTES.min(self.bytes.saturating_add(earned as i64));
        self.bytes > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_get_more_than_their_budget_only_while_the_shard_logs_nothing() {
        let (mut budget, mut done) = (ScanBudget::default(), Activity::default());
        let mut steps_in_a_period = |number: u32, logged_bytes| {
            let now = Instant::default() + BUDGET_PERIOD * number;
            done.logged_bytes += logged_bytes;
            let mut steps = 0;
            while steps < 10 * RaftGroupState::SCAN_STEPS_MAX && budget.has_room(now) {
                budget.spend(RaftGroupState::SCAN_STEPS_MAX / 2);
                steps += RaftGroupState::SCAN_STEPS_MAX / 2;
                _ = budget.ask_for_renewal() && budget.renew_if_idle(now, done);
            }
            steps / RaftGroupState::SCAN_STEPS_MAX
        };
        let periods = [(1, 0), (2, 500), (3, 500), (4, 0)];
        assert_eq!(periods.map(|(number, bytes)| steps_in_a_period(number, bytes)), [10, 1, 1, 10]);
    }

    #[test]
    fn an_export_gets_fewer_pages_the_more_the_shard_logs() {
        let pages_in_a_second = |logged_per_ms: u64| {
            let mut budget = ExportBudget::default();
            let is_served = |&ms: &u64| {
                let now = Instant::default() + Duration::from_millis(ms);
                let has_room = budget.has_room(now);
                budget.spend(RaftGroupState::SCAN_STEPS_MAX, now, ms * logged_per_ms);
                has_room
            };
            (1000..2000).filter(is_served).count()
        };
        assert_eq!([0, 300, 2048, 1 << 20].map(pages_in_a_second), [1000, 1000, 50, 20]);
    }
}
