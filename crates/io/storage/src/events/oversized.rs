//! Frees the old events of a segment that was written before its stream's retention was lowered.
//!
//! Retention deletes whole segments, and such a one can be many times the limit in bytes or in
//! age. On a full disk no newer event comes to push it out. So the log start offset moves into it, and
//! the rest of it is copied to a new segment.
//!
//! So is the rest of a trimmed segment that a full stream's quota counts whole.
//!
//! - The copy needs room only for what the limit keeps.
//! - The copy is durable before the segment is deleted. If a crash leaves both, the later file wins.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use kore_model::{Offset, Retention, Timestamp};

use super::file_name::SegmentOrigin;
use super::hold::overlaps_any;
use super::index::Extent;
use super::partition_log::PartitionLog;
use super::segment::{DraftSegment, EventSegment};
use super::segment_list::SegmentList;
use crate::Result;

const COPY_BYTES: usize = 1 << 20;
/// A smaller segment is never cut for its age.
const CUT_BYTES_MIN: u64 = 128 << 10;

impl PartitionLog {
    /// The offset before which events may be deleted because their dates are before `cutoff`.
    pub fn expiry_by_age(&self, retention: Retention, cutoff: Timestamp) -> Result<Offset> {
        let (whole, next) = {
            let list = self.segment_list.lock();
            (list.end_before(cutoff), list.first_at_time(cutoff, Offset(0)).cloned())
        };
        let Some(next) = next else { return Ok(whole) };
        let quarter = self.first_quarter_before(&next, retention, cutoff)?;
        let is_due = quarter.is_some_and(|end| end > self.start_offset());
        let extents = if is_due { self.extents(&next)? } else { vec![] };
        let last = extents.iter().take_while(|it| it.last_commit_time < cutoff).last();
        Ok(last.map_or(whole, |it| it.end.min(next.summary.end).max(whole)))
    }

    /// Replaces the segment that holds `start_offset` by a copy of its retained part, if that frees
    /// more than a new segment would hold, in bytes or in time. The start offset must be durable.
    pub fn shorten_first_segment(&self, start_offset: Offset) -> Result<()> {
        let Some(retention) = *self.write_lock.lock() else { return Ok(()) };
        let due = self.due_shortening(start_offset, retention)?;
        self.awaits_shortening.store(due.is_some(), SeqCst);
        let Some((segment, first)) = due else { return Ok(()) };
        if overlaps_any(&self.held(), segment.file_id.first..first) {
            return Ok(());
        }
        self.finish_last_segment(|last| last.file_id == segment.file_id)?;
        let holder = self.segment_list.lock().containing(start_offset).cloned();
        match holder.filter(|it| it.file_id == segment.file_id && it.is_closed()) {
            Some(closed) => self.copy_from(&closed, first, retention),
            None => Ok(()),
        }
    }

    /// The segment to be shortened, if any, and the offset at which its copy begins.
    fn due_shortening(
        &self,
        start_offset: Offset,
        retention: Retention,
    ) -> Result<Option<(Arc<EventSegment>, Offset)>> {
        let holder = self.segment_list.lock().containing(start_offset).cloned();
        let Some(segment) = holder.filter(|it| it.file_id.first < start_offset) else {
            return Ok(None);
        };
        let quarter =
            self.first_quarter_before(&segment, retention, segment.summary.last_commit_time)?;
        let is_urgent =
            quarter.is_some_and(|end| end <= start_offset) || self.fills_quota(&segment);
        if !is_urgent && !self.is_oversized(&segment, retention) {
            return Ok(None);
        }
        let extents = self.extents(&segment)?;
        let dropped = &extents[..extents.partition_point(|it| it.end <= start_offset)];
        let first = dropped.last().map_or(segment.file_id.first, |it| it.end);
        let least = if is_urgent { 0 } else { self.segment_limits(retention).bytes };
        let is_worth_it = dropped.iter().map(|it| it.len as u64).sum::<u64>() > least;
        Ok(is_worth_it.then_some((segment, first)))
    }

    /// It gives up if the segment is deleted, truncated, compacted or quarantined meanwhile.
    fn copy_from(&self, segment: &EventSegment, first: Offset, retention: Retention) -> Result<()> {
        let directory = &self.directory;
        let mut draft =
            DraftSegment::create(directory, directory.new_file_id(self.id, first, true))?;
        let mut next = first;
        while next < segment.summary.end {
            let read = |it: &EventSegment| it.read(&*directory.disk, next, COPY_BYTES);
            let Some((pages, end)) = self.read_segment(|it| it.intact_as(segment), read)? else {
                return Ok(());
            };
            draft.append(&pages.concat(), &self.segment_limits(retention))?;
            next = end;
        }
        let is_intact = |list: &SegmentList| list.is_intact(segment);
        self.replace_segments(draft, is_intact).map(drop)
    }

    /// Whether the stream has been full since its last event, and its quota counts all of the segment.
    fn fills_quota(&self, segment: &EventSegment) -> bool {
        let is_counted_whole = segment.summary.compacted.is_some()
            || segment.file_id.origin() == SegmentOrigin::EarlierRelease;
        let end = self.end();
        is_counted_whole && self.requested_pass.lock().wanted == end
    }

    /// Whether the segment is far larger than the retention would now let it grow.
    fn is_oversized(&self, segment: &EventSegment, retention: Retention) -> bool {
        segment.summary.bytes / 2 >= self.segment_limits(retention).bytes
    }

    /// The end of the segment's first quarter, if that is more than a new segment's span before `time`.
    fn first_quarter_before(
        &self,
        segment: &EventSegment,
        retention: Retention,
        time: Timestamp,
    ) -> Result<Option<Offset>> {
        let span = self.segment_limits(retention).span;
        Ok(self.first_quarter(segment)?.filter(|it| it.1 + span < time).map(|it| it.0))
    }

    fn first_quarter(&self, segment: &EventSegment) -> Result<Option<(Offset, Timestamp)>> {
        if segment.summary.bytes < CUT_BYTES_MIN {
            return Ok(None);
        }
        let read = |it: &EventSegment| it.first_quarter(&*self.directory.disk);
        Ok(self.read_segment(|it| it.intact_as(segment), read)?.flatten())
    }

    fn extents(&self, segment: &EventSegment) -> Result<Vec<Extent>> {
        let read = |it: &EventSegment| it.extents(&*self.directory.disk);
        Ok(self.read_segment(|it| it.intact_as(segment), read)?.unwrap_or_default())
    }
}
