//! The offsets whose loss an operator has accepted. See `journal/accepted-gaps.md`.
//!
//! - An accepted gap never passes the stream's end, so it excuses no event that is committed later.
//! - A list that has become empty keeps its row, so a replica that loads this state hears of that.

use std::ops::Range;

use kore_model::{EventLogId, Offset, TableId, TierUpdate, Version};
use rangemap::RangeSet;

use crate::table::RowRef;
use crate::tier::encoded;
use crate::{KeyRef, RaftGroupState};

/// No client can name it. Each row's key is an [`EventLogId`].
pub(crate) const ACCEPTED_GAPS_ID: TableId = TableId((1 << 30) + 66);

impl RaftGroupState {
    /// In order, if the stream partition has ever had one.
    pub fn accepted_gaps(&self, log: EventLogId) -> Option<Vec<Range<Offset>>> {
        let row = self.row(KeyRef { table: ACCEPTED_GAPS_ID, bytes: &encoded(&log) })?;
        Some(postcard::from_bytes(row.value).expect("only this module writes the table"))
    }

    /// Returns what the event store must be told, if anything.
    pub fn accept_gap(&mut self, log: EventLogId, offsets: Range<Offset>) -> Option<TierUpdate> {
        let offsets = offsets.start..offsets.end.min(self.next_offset(log));
        (!offsets.is_empty()).then(|| self.change_gaps(log, |gaps| gaps.insert(offsets)))
    }

    /// Applies a [`kore_model::TierChange::Regain`].
    pub(crate) fn regain(&mut self, log: EventLogId, offsets: Range<Offset>) -> Option<TierUpdate> {
        let applies = !offsets.is_empty() && self.accepted_gaps(log).is_some();
        applies.then(|| self.change_gaps(log, |gaps| gaps.remove(offsets)))
    }

    pub(crate) fn forget_gaps(&mut self, log: EventLogId) {
        if let Some(table) = self.tables.get_mut(&ACCEPTED_GAPS_ID) {
            table.delete(&encoded(&log));
        }
    }

    /// It also forgets the gaps that the start offset has passed.
    fn change_gaps(
        &mut self,
        log: EventLogId,
        change: impl FnOnce(&mut RangeSet<Offset>),
    ) -> TierUpdate {
        let mut gaps = RangeSet::from_iter(self.accepted_gaps(log).into_iter().flatten());
        change(&mut gaps);
        let start = self.start_offset(log).unwrap_or_default();
        let gaps = Vec::from_iter(gaps.into_iter().filter(|it| it.end > start));
        let (key, value, version) = (&encoded(&log), &encoded(&gaps), Version(self.position.0));
        self.table_mut(ACCEPTED_GAPS_ID).put(RowRef { key, value, version, expires: None });
        TierUpdate::Accepted(log.stream, gaps)
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{Collection, Event, Layout, PartitionId, RaftGroupId, StreamId};

    use super::*;
    use crate::output::Outputs;

    #[test]
    fn gaps_merge_end_with_the_stream_and_go_with_it() {
        let log = EventLogId { stream: StreamId(1), partition: PartitionId(0) };
        let mut state =
            RaftGroupState::new(RaftGroupId(0), Layout::new(1, None), Default::default());
        (0..10).for_each(|_| _ = state.publish(log, Event::default(), &mut Outputs::new()));
        let range = |start, end| Offset(start)..Offset(end);
        for gap in [range(2, 4), range(4, 6), range(8, 20), range(30, 40)] {
            state.accept_gap(log, gap);
        }
        assert_eq!(state.accepted_gaps(log).unwrap(), [range(2, 6), range(8, 10)]);
        state.regain(log, range(3, 9));
        assert_eq!(state.accepted_gaps(log).unwrap(), [range(2, 3), range(9, 10)]);
        state.drop_collection(Collection::Stream(log.stream), &mut Outputs::new());
        assert_eq!(state.accepted_gaps(log), None);
    }
}
