//! Frees the old events of a segment that was written before its stream's limit in bytes was lowered.
//!
//! Retention deletes whole segments, and such a one can be many times the limit. On a full disk no
//! newer event comes to push it out. So the log start offset moves into it, and the rest of it is
//! copied to a new segment.
//!
//! - The copy needs room only for what the limit keeps.
//! - The copy is durable before the segment is deleted. If a crash leaves both, the later file wins.

use kore_model::{Offset, Retention};

use super::hold::overlaps_any;
use super::index::Extent;
use super::partition_log::PartitionLog;
use super::segment::{DraftSegment, EventSegment};
use super::segment_list::SegmentList;
use crate::Result;

const COPY_BYTES: usize = 1 << 20;

impl PartitionLog {
    /// The offset before which the limit in bytes allows events to be deleted.
    pub fn expiry_by_bytes(&self, retention: Retention) -> Result<Offset> {
        let oldest =
            retention.bytes.and_then(|limit| self.segment_list.lock().oldest_within(limit));
        let Some((segment, excess)) = oldest else { return Ok(Offset(0)) };
        let mut bytes = 0;
        let is_excess = |it: &&Extent| {
            bytes += it.len as u64;
            bytes <= excess
        };
        let may_cut = excess > self.segment_limits(retention).bytes;
        let extents =
            if may_cut { self.extents_if_oversized(&segment, retention)? } else { vec![] };
        let last = extents.iter().take_while(is_excess).last();
        Ok(last.map_or(segment.file_id.first, |it| it.end.min(segment.summary.end)))
    }

    /// Replaces the segment that holds `start_offset` by a copy of its retained part, if that frees
    /// more than a new segment would hold. The start offset must be durable.
    pub fn shorten_first_segment(&self, start_offset: Offset) -> Result<()> {
        let Some(retention) = *self.write_lock.lock() else { return Ok(()) };
        let holder = || self.segment_list.lock().containing(start_offset).cloned();
        let Some(segment) = holder().filter(|it| it.file_id.first < start_offset) else {
            return Ok(());
        };
        let extents = self.extents_if_oversized(&segment, retention)?;
        let dropped = &extents[..extents.partition_point(|it| it.end <= start_offset)];
        let first = dropped.last().map_or(segment.file_id.first, |it| it.end);
        let is_worth_it = dropped.iter().map(|it| it.len as u64).sum::<u64>()
            > self.segment_limits(retention).bytes;
        if !is_worth_it || overlaps_any(&self.held(), segment.file_id.first..first) {
            return Ok(());
        }
        self.finish_last_segment(|last| last.file_id == segment.file_id)?;
        match holder().filter(|it| it.file_id == segment.file_id && it.is_closed()) {
            Some(closed) => self.copy_from(&closed, first),
            None => Ok(()),
        }
    }

    /// It gives up if the segment is deleted, truncated, compacted or quarantined meanwhile.
    fn copy_from(&self, segment: &EventSegment, first: Offset) -> Result<()> {
        let directory = &self.directory;
        let mut draft = DraftSegment::create(directory, directory.new_file_id(self.id, first))?;
        let mut next = first;
        while next < segment.summary.end {
            let read = |it: &EventSegment| it.read(&*directory.disk, next, COPY_BYTES);
            let Some((pages, end)) = self.read_segment(|it| it.intact_as(segment), read)? else {
                return Ok(());
            };
            draft.append(pages.concat())?;
            next = end;
        }
        let is_intact = |list: &SegmentList| list.is_intact(segment);
        self.replace_segments(draft, &[segment.name()], is_intact).map(drop)
    }

    /// The segment's index, if it is far larger than the retention would now let it grow.
    fn extents_if_oversized(
        &self,
        segment: &EventSegment,
        retention: Retention,
    ) -> Result<Vec<Extent>> {
        if segment.summary.bytes / 2 < self.segment_limits(retention).bytes {
            return Ok(Vec::new());
        }
        let read = |it: &EventSegment| it.extents(&*self.directory.disk);
        Ok(self.read_segment(|it| it.intact_as(segment), read)?.unwrap_or_default())
    }
}
