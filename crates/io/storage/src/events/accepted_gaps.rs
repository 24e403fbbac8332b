//! What a replica does about the gaps that an operator has accepted. See `journal/accepted-gaps.md`.
//!
//! - Nothing is stored in a gap's place. It stays a hole, so a read of it fails and the backfill goes on asking.
//! - It no longer counts as [missing](EventStore::missing_events), and a backup may pass it.
//! - Once the leader can read its events again, on its disk or in the tier, it ends the acceptance. So a second loss is reported too.

use std::ops::Range;

use kore_model::{Offset, PartitionId, StreamId, TierChange};

use super::EventStore;
use super::partition_log::PartitionLog;
use super::segment_list::subtract;
use crate::Result;

/// The most that the leader reads for one [`TierChange::Regain`].
const REGAINED_BYTES_MAX: usize = 8 << 20;

impl EventStore {
    /// In order. The replica may have some of their events.
    pub fn accepted_gaps(&self, stream: StreamId, partition: PartitionId) -> Vec<Range<Offset>> {
        self.find(stream, partition).map(|log| log.accepted_gaps()).unwrap_or_default()
    }

    /// If the event at `from` cannot be read here and its loss is accepted, the first offset of which
    /// that may not hold. It may read the disk at length.
    pub fn end_of_accepted_gap(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
    ) -> Option<Offset> {
        let log = self.find(stream, partition)?;
        let gap = log.accepted_gaps().into_iter().find(|it| it.contains(&from))?;
        // Retention may have passed the gap since a backup's cut.
        let mut lacked = log.unreadable().into_iter().chain([Offset(0)..log.start_offset()]);
        lacked.find(|it| it.contains(&from)).map(|it| it.end.min(gap.end))
    }
}

impl PartitionLog {
    pub fn accepted_gaps(&self) -> Vec<Range<Offset>> {
        self.with_objects(|list| list.accepted_gaps.clone())
    }

    /// The parts of `ranges` that are in no accepted gap.
    pub fn unaccepted(&self, ranges: Vec<Range<Offset>>) -> Vec<Range<Offset>> {
        let gaps = self.accepted_gaps();
        ranges.into_iter().flat_map(|it| subtract(it, gaps.iter().cloned())).collect()
    }

    /// The holes, cut at the edges of accepted gaps. A backfill stops at the first event that no peer has,
    /// and would never get to those after a gap.
    pub fn holes_around_gaps(&self) -> Vec<Range<Offset>> {
        let split = |hole: Range<Offset>| {
            let mut parts = self.unaccepted(vec![hole.clone()]);
            parts.extend(subtract(hole, parts.iter().cloned()));
            parts
        };
        self.holes().into_iter().flat_map(split).collect()
    }

    /// The leader's next [`TierChange::Regain`], if one is due. It reads the events, because only a read finds damage.
    /// For the same reason, an object in an accepted gap is verified only once it has been read back.
    pub fn regained(&self) -> Result<Option<TierChange>> {
        for gap in self.accepted_gaps() {
            let retained = gap.start.max(self.start_offset())..gap.end.min(self.end());
            if retained.is_empty() {
                continue;
            }
            let unverified = self.with_objects(|list| list.unverified(retained.clone()));
            if let Some(tiered) = subtract(retained.clone(), unverified.into_iter()).first()
                && self.has_store()
            {
                return Ok(Some(TierChange::Regain { from: tiered.start, end: tiered.end }));
            }
            for held in subtract(retained, self.lacking().into_iter()) {
                if let Ok(found) = self.read(held.start, REGAINED_BYTES_MAX)?
                    && found.next > held.start
                {
                    let (from, end) = (held.start, found.next.min(held.end));
                    return Ok(Some(TierChange::Regain { from, end }));
                }
            }
        }
        Ok(None)
    }
}
