//! One pass over a sub-batch that changes nothing, and looks up each row that it observes.
//!
//! A Prepare must know whether its vote would depend on the time before it takes a lock. The same pass checks the
//! conditions on rows, so that [`RaftGroupState::evaluate`] seldom has to look those up again.

use crate::RaftGroupState;
use crate::sub_batch::{Kinds, SubBatchRef};

/// The operations that depend on the current state of their rows, beside a write with a condition.
const OBSERVERS: Kinds = (Kinds::EXPECT.union(Kinds::READ).union(Kinds::ADD))
    .union(Kinds::CHECK_OWNER)
    .union(Kinds::COMMIT_OFFSET);

/// It holds until the next change to a row.
#[derive(Clone, Copy, Default)]
pub(crate) struct Precheck {
    /// Whether the sub-batch observes a row that has a TTL.
    pub meets_ttl: bool,
    /// Whether one of its conditions on a row fails.
    pub fails: bool,
}

impl Precheck {
    /// Whether the sub-batch's vote would depend on the entry's time, by a row or by a request ID.
    #[inline(always)]
    pub fn depends_on_time(self, sub_batch: &SubBatchRef) -> bool {
        self.meets_ttl || sub_batch.has_id()
    }
}

impl RaftGroupState {
    /// Whether a Prepare of the sub-batch needs an entry whose time a quorum has checked.
    pub fn needs_checked_time(&self, sub_batch: &SubBatchRef) -> bool {
        self.precheck(sub_batch).depends_on_time(sub_batch)
    }

    #[inline(always)]
    pub(crate) fn precheck(&self, sub_batch: &SubBatchRef) -> Precheck {
        let observes = sub_batch.kinds().intersects(OBSERVERS);
        if observes { self.precheck_rows(sub_batch) } else { Precheck::default() }
    }

    #[inline(never)]
    fn precheck_rows(&self, sub_batch: &SubBatchRef) -> Precheck {
        let mut found = Precheck::default();
        for op in sub_batch.ops() {
            if op.has_condition() || op.is(OBSERVERS) {
                let row = self.row(op.key());
                found.meets_ttl |= row.is_some_and(|row| row.expires.is_some());
                found.fails |= op.condition().is_some_and(|(_, expect)| !expect.holds_for(row));
            }
        }
        found
    }
}
