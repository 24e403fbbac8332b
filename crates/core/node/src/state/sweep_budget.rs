//! Chooses the limits of the sweeps that a shard's leaders log, so that rows that expire together are spread
//! over many iterations. See `journal/paced-sweeps.md`.
//!
//! - The leaders that sweep in one tick share one allowance, and none is ever refused.
//! - The allowance grows with what the shard logs, so sweeps keep up with any writers.

use std::time::Duration;

use kore_model::Instant;
use kore_partition::SweepLimits;

use crate::TICK;

/// The allowance of a shard that logs nothing: a few milliseconds of work for each replica.
const TICK_BYTES: usize = 512 << 10;
/// What removing a row counts for, and what each of its indexes adds.
const ROW_BYTES: usize = 64;
const INDEX_BYTES: usize = 1024;
/// A node with no memory to spare publishes only this part, so that its disk can take the events.
const SCARCE_DIVISOR: usize = 8;
/// After a longer time with no sweep, what was logged meanwhile says nothing of the rate.
const PAUSE_MAX: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(crate) struct SweepBudget {
    /// When the present tick's first sweep came, and how much the shard had logged by then.
    began: (Instant, u64),
    allowance: usize,
    sweeps: usize,
    earlier_sweeps: usize,
}

impl SweepBudget {
    /// The limits for one sweep of tables that have up to this many indexes.
    pub fn take(
        &mut self,
        (now, logged): (Instant, u64),
        indexes: usize,
        has_spare_memory: bool,
    ) -> SweepLimits {
        if now - self.began.0 >= TICK / 2 {
            let (then, before) = std::mem::replace(&mut self.began, (now, logged));
            let earned = if now - then <= PAUSE_MAX { 2 * (logged - before) } else { 0 };
            self.allowance = TICK_BYTES + earned as usize;
            self.earlier_sweeps = std::mem::take(&mut self.sweeps);
        }
        self.sweeps += 1;
        let sweeps = self.sweeps.max(self.earlier_sweeps);
        let share = self.allowance / sweeps;
        // A writer logs nothing for a row's indexes, so what it earns must not be charged for them.
        let fixed = TICK_BYTES * ROW_BYTES / (ROW_BYTES + indexes * INDEX_BYTES);
        SweepLimits {
            rows: (fixed + self.allowance.saturating_sub(TICK_BYTES)) / sweeps / ROW_BYTES,
            published_bytes: if has_spare_memory { share } else { share / SCARCE_DIVISOR },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sweeps_of_a_tick_share_one_allowance_that_grows_with_the_log() {
        let (mut budget, mut now) = (SweepBudget::default(), Instant(0) + 100 * TICK);
        let mut total = |logged| {
            now = now + TICK;
            (0..16).map(|_| budget.take((now, logged), 0, true).published_bytes).sum::<usize>()
        };
        assert!(total(1 << 40) < 4 * TICK_BYTES, "it has yet to know how many there are");
        assert_eq!(total(1 << 40), TICK_BYTES);
        assert_eq!(total((1 << 40) + TICK_BYTES as u64), 3 * TICK_BYTES);
    }

    #[test]
    fn a_sweep_removes_as_many_indexed_rows_as_were_written() {
        let (mut budget, now) = (SweepBudget::default(), Instant(0) + 100 * TICK);
        let idle = budget.take((now, 0), 8, true).rows;
        let (rows, row_bytes) = (1000, 50);
        assert!(idle < 100);
        assert!(budget.take((now + TICK, rows * row_bytes), 8, true).rows >= rows as usize);
    }
}
