//! One pass over a sub-batch that changes nothing, and looks up each row that it observes.
//!
//! Most sub-batches only put, delete and append, under conditions that hold on rows with no TTL. For those, this
//! pass is all that [`RaftGroupState::evaluate`] needs.

use smallvec::SmallVec;

use crate::expiry::row_observed;
use crate::sub_batch::SubBatchRef;
use crate::{BatchPart, RaftGroupState, SubBatch};

/// It holds until the next change to a row.
pub(crate) struct Precheck {
    /// Whether the sub-batch observes a row that has a TTL.
    pub meets_ttl: bool,
    /// Whether its vote would depend on the entry's time, by such a row or by a request ID.
    pub depends_on_time: bool,
    /// Whether it has any part but puts, deletes, events and conditions on rows that hold.
    pub has_more_to_evaluate: bool,
    /// The numbers of its puts and deletes.
    pub blind_writes: SmallVec<[u32; 4]>,
}

impl RaftGroupState {
    /// Whether a Prepare of the sub-batch needs an entry whose time a quorum has checked.
    pub fn needs_checked_time(&self, sub_batch: &SubBatch) -> bool {
        self.precheck(&sub_batch.open()).depends_on_time
    }

    pub(crate) fn precheck(&self, sub_batch: &SubBatchRef) -> Precheck {
        let (mut meets_ttl, mut has_more_to_evaluate) = (false, false);
        let mut blind_writes = SmallVec::new();
        sub_batch.for_each_part(
            #[inline(always)]
            |number, part| match (row_observed(part), part) {
                (Some(key), _) => {
                    let row = self.row(key);
                    meets_ttl |= row.is_some_and(|row| row.expires.is_some());
                    has_more_to_evaluate |=
                        !matches!(part, BatchPart::Expect(_, it) if it.holds_for(row));
                }
                (None, BatchPart::Write(..)) => blind_writes.push(number),
                (None, BatchPart::Event(..) | BatchPart::EventIn(..)) => {}
                (None, _) => has_more_to_evaluate = true,
            },
        );
        let depends_on_time = meets_ttl || sub_batch.has_id();
        Precheck { meets_ttl, depends_on_time, has_more_to_evaluate, blind_writes }
    }
}
