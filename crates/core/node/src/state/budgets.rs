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
/// A shard does [`RaftGroupState::SCAN_STEPS_MAX`] steps in this time, and at most one page more.
const BUDGET_PERIOD: Duration = Duration::from_millis(5);

/// The steps that a shard's scans have taken lately.
#[derive(Debug, Default)]
pub(crate) struct ScanBudget {
    since: Instant,
    spent: usize,
}

impl ScanBudget {
    pub fn spend(&mut self, steps: usize) {
        self.spent += steps;
    }

    pub fn has_room(&mut self, now: Instant) -> bool {
        if now - self.since >= BUDGET_PERIOD {
            *self = Self { since: now, spent: 0 };
        }
        self.spent < RaftGroupState::SCAN_STEPS_MAX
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
