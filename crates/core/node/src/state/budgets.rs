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
/// A shard does [`RaftGroupState::SCAN_STEPS_MAX`] steps in this time, and at most one page more, unless
/// it is idle.
const BUDGET_PERIOD: Duration = Duration::from_millis(5);
/// A shard is idle below this much [work](crate::context::WorkerState::work) in a millisecond. Its scans
/// alone make about a third of that.
const IDLE_WORK_PER_MS: u128 = 30;

/// The steps that a shard's scans have taken lately.
#[derive(Debug, Default)]
pub(crate) struct ScanBudget {
    since: Instant,
    spent: usize,
    /// Whether the shard has been asked to renew it early.
    has_asked: bool,
    is_idle: bool,
    /// When `is_idle` was judged, and the shard's work until then.
    judged: (Instant, u64),
}

impl ScanBudget {
    pub fn spend(&mut self, steps: usize) {
        self.spent += steps;
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        if now - self.since >= BUDGET_PERIOD {
            (self.since, self.spent, self.has_asked) = (now, 0, false);
        }
        self.spent < RaftGroupState::SCAN_STEPS_MAX
    }

    /// Whether it is spent, and [`Self::renew_if_idle`] has yet to be asked for.
    pub fn ask_for_renewal(&mut self) -> bool {
        self.spent >= RaftGroupState::SCAN_STEPS_MAX
            && !std::mem::replace(&mut self.has_asked, true)
    }

    /// Returns whether it has been renewed. `work` is all that the shard has ever done.
    pub fn renew_if_idle(&mut self, now: Instant, work: u64) -> bool {
        let (elapsed, done) = (now - self.judged.0, work - self.judged.1);
        if elapsed >= BUDGET_PERIOD {
            self.is_idle = u128::from(done) < IDLE_WORK_PER_MS * elapsed.as_millis();
            self.judged = (now, work);
        }
        if self.is_idle {
            (self.since, self.spent, self.has_asked) = (now, 0, false);
        }
        self.is_idle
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
