//! One pass over a sub-batch that changes nothing, and looks up each row that it observes.
//!
//! A Prepare must know whether its vote would depend on the time before it takes a lock. The same pass checks the
//! conditions on rows, so that [`RaftGroupState::evaluate`] seldom has to look those up again.

use crate::RaftGroupState;
use crate::sub_batch::{Kinds, Op, SubBatchRef};

/// The operations that depend on the current state of their rows, beside a write with a condition.
const OBSERVERS: Kinds = (Kinds::EXPECT.union(Kinds::READ).union(Kinds::ADD))
    .union(Kinds::CHECK_OWNER)
    .union(Kinds::COMMIT_OFFSET);
/// Those that need no evaluation beyond their conditions and a version.
const PLAIN: Kinds = (Kinds::EXPECT.union(Kinds::EVENT).union(Kinds::BUNDLE)).union(VERSIONED);
const VERSIONED: Kinds = Kinds::PUT.union(Kinds::TTL_PUT).union(Kinds::DELETE);

/// It holds until the next change to a row.
#[derive(Clone, Copy, Default)]
pub(crate) struct Precheck {
    /// Whether the sub-batch observes a row that has a TTL.
    pub meets_ttl: bool,
    /// Whether one of its conditions on a row fails.
    pub fails: bool,
    /// A bit for each of its writes, if all are puts or deletes that fit [`crate::PlainWrites`], and
    /// nothing else of it has a result or can fail.
    pub plain_writes: Option<u8>,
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
        let has_ttl =
            |op: Op| observes(op) && self.row(op.key()).is_some_and(|it| it.expires.is_some());
        let meets_ttl = sub_batch.kinds().intersects(OBSERVERS) && sub_batch.ops().any(has_ttl);
        Precheck { meets_ttl, ..Precheck::default() }.depends_on_time(sub_batch)
    }

    #[inline(always)]
    pub(crate) fn precheck(&self, sub_batch: &SubBatchRef) -> Precheck {
        match sub_batch.kinds() {
            Kinds::EVENT => Precheck { plain_writes: Some(0), ..Precheck::default() },
            kinds if kinds.intersects(OBSERVERS) => self.precheck_rows(sub_batch),
            _ => Precheck::default(),
        }
    }

    #[inline(never)]
    fn precheck_rows(&self, sub_batch: &SubBatchRef) -> Precheck {
        let mut found = Precheck::default();
        // Any bit above the first eight says that the writes are not plain.
        let mut writes = if PLAIN.contains(sub_batch.kinds()) { 0 } else { u32::MAX };
        for op in sub_batch.ops() {
            if op.is(VERSIONED) {
                let bit = 1 << op.number().min(u8::BITS);
                writes |= if bit > writes { bit } else { u32::MAX };
            }
            if observes(op) {
                let key = op.key();
                let row = self.tables.get(&key.table).and_then(
                    #[inline(always)]
                    |rows| rows.get(key.bytes),
                );
                found.meets_ttl |= row.is_some_and(|row| row.expires.is_some());
                found.fails |= op.condition().is_some_and(|(_, expect)| !expect.holds_for(row));
            }
        }
        Precheck { plain_writes: writes.try_into().ok(), ..found }
    }
}

#[inline(always)]
fn observes(op: Op) -> bool {
    op.has_condition() || op.is(OBSERVERS)
}
