//! Writes, syncs, closes and deletes the files of a partition log.
//!
//! - The start offset is durable before any segment below it is deleted, so a crash cannot turn
//!   deleted events into a hole.
//! - A quarantined segment is deleted only after its replacement is synced.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{Offset, Retention, Timestamp};
use kore_records::RecordBatch;

use super::consistency::has_stale;
use super::file_name::EventFileName;
use super::hold::overlaps_any;
use super::partition_log::PartitionLog;
use super::record_set::{RecordBatchRef, RecordSet};
use super::segment::{DraftSegment, EventSegment, SegmentLimits};
use super::segment_list::SegmentList;
use super::spares::DroppedSegments;
use super::{EventStore, Hole};
use crate::error::unless_full;
use crate::{Error, Result};

/// The most that one write takes. Its last record set may run over.
const WRITE_BYTES: usize = 1 << 20;
/// Retention deletes whole segments, so each holds only this fraction of the retained bytes or
/// time.
pub const SEGMENTS_PER_RETENTION: u32 = 8;
/// A smaller segment is not worth a file.
pub const SEGMENT_BYTES_MIN: u64 = 64 << 10;
/// A segment spans at least this long, unless the retention age is shorter. Each file costs two
/// syncs, and a node has hundreds of partition logs.
const SPAN_MIN: Duration = Duration::from_secs(15);

impl PartitionLog {
    /// Writes to segments every event that was in memory when it was called.
    pub fn write_tail(&self) -> Result<()> {
        let Some(end) = self.tail.lock().close_block() else { return Ok(()) };
        loop {
            let (write_lock, mut bytes) = (self.write_lock.lock(), 0);
            let fits = |set: &&RecordSet| {
                bytes += set.bytes.len();
                set.offsets.start < end && bytes - set.bytes.len() < WRITE_BYTES
            };
            let sets: Vec<_> = self.tail.lock().unwritten().take_while(fits).cloned().collect();
            let Some(last) = sets.last() else { return Ok(()) };
            let limits = write_lock.map(|it| self.segment_limits(it));
            self.write(&sets.iter().flat_map(RecordSet::batches).collect::<Vec<_>>(), limits)?;
            self.tail.lock().mark_written(sets.len());
            self.directory.writes.lock().push_back((self.id, last.offsets.end));
            // A record batch that overlaps a segment was not written, and may now leave a hole.
            self.flag.raise();
        }
    }

    /// Backfills a hole with the valid record batches at the start of `bytes`, up to any that is
    /// stale. Returns the offset after them. A record batch may reach beyond the hole, if the peer
    /// has compacted it or the log starts within it, and is then clipped.
    pub fn fill(&self, found: &Hole, mut bytes: Bytes) -> Result<Offset> {
        let hole = &found.offsets;
        let (mut sets, mut next) = (Vec::new(), hole.start);
        let purged_to = self.segment_list.lock().purged_to();
        while next < hole.end
            && let Ok(batch) = RecordBatch::verify(&bytes)
            && (batch.first == next || (next == hole.start && batch.offsets().contains(&next)))
        {
            let (mut whole, offsets) = (bytes.split_to(batch.len), next..batch.end().min(hole.end));
            if offsets != batch.offsets() {
                let Ok(clipped) = kore_records::clip(whole, offsets.clone()) else { break };
                whole = clipped;
            }
            if has_stale(&whole, purged_to) {
                break;
            }
            next = offsets.end;
            sets.push(RecordSet { offsets, bytes: whole });
        }
        let write_lock = self.write_lock.lock();
        if self.lock_unless_truncated(found.truncations).is_none() {
            return Ok(hole.start);
        }
        self.unsynced_backfill.fetch_add(next.0 - hole.start.0, SeqCst);
        let batches: Vec<_> = sets.iter().flat_map(RecordSet::batches).collect();
        let limits =
            write_lock.map(|it| SegmentLimits { is_copy: true, ..self.segment_limits(it) });
        self.write(&batches, limits)?;
        drop(write_lock);
        // Events in memory may have become stale. In a segment they are quarantined.
        if self.segment_list.lock().purged_to() > purged_to {
            self.write_tail()?;
            self.evict();
        }
        Ok(next)
    }

    /// Makes durable all that has been written, and closes the segments that are finished.
    pub fn sync(&self) -> Result<()> {
        let (_file_lock, disk) = (self.file_lock.lock(), &*self.directory.disk);
        let (write_lock, mut segment_list) = (self.write_lock.lock(), self.segment_list.lock());
        let (unsynced, finished) = (segment_list.mark_synced(), segment_list.finished());
        let (filled, replaced) = (
            self.unsynced_backfill.load(SeqCst),
            segment_list.drop_replaced(self.start_offset(), &self.held()),
        );
        // Recovery cannot find what follows damage without the index, which only a second sync saves.
        let damaged = segment_list.quarantined().iter().filter(|it| !it.is_closed());
        let unsynced = Vec::from_iter(unsynced.into_iter().chain(damaged.cloned()));
        drop((segment_list, write_lock));
        for segment in unsynced {
            // A full disk is ignored, because recovery can rebuild the index of an open segment.
            unless_full(segment.sync(disk)).or_else(|error| self.quarantine(&segment, error))?;
        }
        self.directory.sync()?;
        self.unsynced_backfill.fetch_sub(filled, SeqCst);
        self.directory.remove(replaced.iter().map(|segment| segment.name()))?;
        finished.iter().try_for_each(|segment| self.close(segment))
    }

    /// Sizes new segments by `retention`, and writes the events that it may soon pass. Those with dates
    /// before `cutoff` are old enough.
    pub fn prepare_for(&self, retention: Retention, cutoff: Timestamp) -> Result<()> {
        if let Some(known) = self.write_lock.lock().as_mut().filter(|it| **it != retention) {
            *known = retention;
            self.flag.raise();
        }
        // A quiet node seldom flushes events, and retention can delete only those in segments.
        let is_overdue = {
            let mut tail = self.tail.lock();
            tail.oldest_unwritten().is_some_and(|time| time < cutoff)
                || tail.unwritten_bytes() as u64 > self.segment_limits(retention).bytes
        };
        if is_overdue {
            unless_full(self.write_tail())?;
        }
        Ok(())
    }

    /// Closes the last segment if it `is_due`. Later events go to a new one.
    pub fn finish_last_segment(&self, is_due: impl Fn(&EventSegment) -> bool) -> Result<()> {
        let finished = {
            let (_write_lock, mut segment_list) =
                (self.write_lock.lock(), self.segment_list.lock());
            let last = segment_list.intact().next_back().filter(|it| is_due(it));
            last.map(|it| it.as_finished()).map(|segment| segment_list.put(segment))
        };
        finished.map_or(Ok(()), |()| self.sync())
    }

    /// Puts the draft in the place of the segments that it overlaps.
    /// Returns false if the log is no longer as planned.
    pub fn replace_segments(
        &self,
        draft: DraftSegment,
        is_as_planned: impl Fn(&SegmentList) -> bool,
    ) -> Result<bool> {
        draft.sync()?;
        let _file_lock = self.file_lock.lock();
        if !is_as_planned(&self.segment_list.lock()) {
            return Ok(false);
        }
        let segment = draft.close()?;
        self.directory.note_new_name();
        self.directory.sync()?;
        // Memory may still have the events that are being removed.
        self.evict();
        let replaced = {
            let (_write_lock, mut segment_list) =
                (self.write_lock.lock(), self.segment_list.lock());
            // A backfill needs no `file_lock` to make them stale, and to take their place.
            if !is_as_planned(&segment_list) {
                segment_list.put_quarantined(segment);
                return Ok(false);
            }
            segment_list.replace(segment, &self.held())
        };
        self.directory.remove_gradually(replaced.iter().map(|it| it.name())).map(|()| true)
    }

    /// Deletes the segments below `start_offset`, which must be durable. Then syncs any backfilled
    /// events, closes finished segments and deletes replaced ones.
    pub fn delete_expired(&self, start_offset: Offset) -> Result<()> {
        let dropped = {
            let (_file_lock, _write_lock) = (self.file_lock.lock(), self.write_lock.lock());
            let mut list = self.segment_list.lock();
            DroppedSegments::by(&mut list, |it| it.drop_before(start_offset, &self.held()))
        };
        self.directory.retire(dropped)?;
        let is_due = {
            let (list, held) = (self.segment_list.lock(), self.held());
            !list.finished().is_empty()
                || list.quarantined().iter().any(|it| list.is_replaced(it, start_offset, &held))
        };
        if is_due || self.unsynced_backfill.load(SeqCst) > 0 { self.sync() } else { Ok(()) }
    }

    /// Drops the events from `end` on, because newer events are taking their offsets. That happens
    /// only after an operator has recovered a partition from a log that lost its end.
    pub fn truncate(&self, end: Offset) -> Result<()> {
        let (_file_lock, _write_lock) = (self.file_lock.lock(), self.write_lock.lock());
        self.tail.lock().end = end;
        self.purge.lock().truncate();
        *self.requested_pass.lock() = Default::default();
        *self.emptied.lock() = None;
        let truncated = self.segment_list.lock().drop_after(end);
        for (segment, is_intact) in truncated {
            if segment.file_id.first < end {
                let shortened = segment.truncate(&*self.directory.disk, end)?;
                let mut segment_list = self.segment_list.lock();
                if is_intact {
                    segment_list.put(shortened)
                } else {
                    segment_list.put_quarantined(shortened)
                }
            } else {
                self.directory.remove([segment.name()])?;
            }
        }
        self.directory.note_new_name();
        Ok(())
    }

    /// Deletes all the log's files. Later writes to it do nothing.
    pub fn delete(&self) -> Result<()> {
        let (mut start_offset_file, mut write_lock) =
            (self.file_lock.lock(), self.write_lock.lock());
        *write_lock = None;
        let segments = self.segment_list.lock().drop_before(Offset(u64::MAX), &[]);
        self.directory
            .remove(segments.iter().map(|it| it.name()).chain(start_offset_file.take()))?;
        // A truncation must be able to make the deletion durable.
        self.directory.note_new_name();
        Ok(())
    }

    /// Writes those of `batches` that are neither stored already nor below the start offset. The
    /// caller must hold `write_lock`, and pass no `limits` if that says that the log is deleted.
    fn write(&self, mut batches: &[RecordBatchRef], limits: Option<SegmentLimits>) -> Result<()> {
        let Some(limits) = limits else { return Ok(()) };
        let (mut may_extend, mut may_reuse) = (true, true);
        while let Some(RecordBatchRef { batch, .. }) = batches.first() {
            let segment_list = self.segment_list.lock();
            let until = segment_list
                .at_or_after(batch.first)
                .map_or(Offset(u64::MAX), |it| it.file_id.first);
            let before = segment_list.before(batch.first).cloned();
            drop(segment_list);
            let absent_count = batches.partition_point(|it| it.batch.end() <= until);
            let is_dropped =
                batch.end() <= self.start_offset() && !overlaps_any(&self.held(), batch.offsets());
            if absent_count == 0 || is_dropped {
                batches = &batches[1..];
                continue;
            }
            let last_bytes = before.as_ref().filter(|_| may_reuse).map_or(0, |it| it.summary.bytes);
            let before = before.filter(|before| may_extend && before.accepts(batch, &limits));
            let is_new = before.is_none();
            let new = || {
                let file_id = self.directory.new_file_id(self.id, batch.first, limits.is_copy);
                EventSegment::new(file_id, batch.time, *self.directory.salt.lock())
            };
            let mut segment = before.map_or_else(new, Arc::unwrap_or_clone);
            let spare = is_new.then(|| self.directory.take_spare(segment.file_id, last_bytes));
            let (spare, batches_left) = (spare.flatten(), &batches[..absent_count]);
            let is_reused = spare.is_some();
            match segment.extend(&self.directory, spare, batches_left, &limits) {
                // Continue in a new segment. The next sync or read of the old one finds the same
                // damage, and quarantines it.
                Err(error) if error.is_damage() && !is_new => may_extend = false,
                Err(error) if error.is_damage() && is_reused => may_reuse = false,
                count => {
                    batches = &batches[count?..];
                    assert!(segment.summary.end <= until, "intact segments must not overlap");
                    self.segment_list.lock().put(segment);
                }
            }
            if is_new {
                self.directory.note_new_name();
            }
        }
        Ok(())
    }

    /// Closes a finished segment, unless it has been quarantined. A backfill may then have put
    /// another segment at its offsets, so the offsets alone do not show that it is intact. The
    /// caller must hold `file_lock`. The segment can still become stale while it is being closed.
    fn close(&self, segment: &EventSegment) -> Result<()> {
        if !self.segment_list.lock().is_intact(segment) {
            return Ok(());
        }
        let closed = segment.close(&*self.directory.disk).map(|closed| {
            let _write_lock = self.write_lock.lock();
            let mut segment_list = self.segment_list.lock();
            if segment_list.is_intact(segment) {
                segment_list.put(closed)
            } else {
                segment_list.put_quarantined(closed)
            }
        });
        unless_full(closed).or_else(|error| self.quarantine(segment, error))
    }

    /// The caller must sync the directory before [`Self::delete_expired`].
    pub fn save_start_offset(&self, start_offset: Offset) -> Result<()> {
        let mut file = self.file_lock.lock();
        let is_deleted = self.write_lock.lock().is_none();
        if is_deleted || start_offset == file.map_or(Offset(0), |name| name.file_id().first) {
            return Ok(());
        }
        let (disk, name) = (
            &self.directory.disk,
            EventFileName::StartOffset(self.directory.new_file_id(self.id, start_offset, false)),
        );
        match file.map(|old| disk.rename(&old.path(), &name.path())) {
            None | Some(Err(Error::Missing { .. })) => drop(disk.create(&name.path())?),
            Some(renamed) => renamed?,
        }
        *file = Some(name);
        self.directory.note_new_name();
        Ok(())
    }

    pub fn segment_limits(&self, retention: Retention) -> SegmentLimits {
        let (config, retention) = (&self.directory.config, self.local_retention(retention));
        let bytes_per_segment =
            retention.bytes.unwrap_or(u64::MAX) / u64::from(SEGMENTS_PER_RETENTION);
        // Stagger the spans, or all of a stream's partitions would create and delete their files in
        // the same second.
        let stagger = 1.0 - f64::from(self.id.partition.0 % 32) / 64.0;
        SegmentLimits {
            bytes: bytes_per_segment.max(SEGMENT_BYTES_MIN).min(config.segment_bytes),
            span: (retention.age / SEGMENTS_PER_RETENTION)
                .max(SPAN_MIN)
                .min(retention.age)
                .mul_f64(stagger),
            extent_bytes: config.extent_bytes,
            compresses: config.compresses,
            is_copy: self.directory.stores_copies.load(SeqCst),
        }
    }
}

impl EventStore {
    /// Has appended events count as copies. Another cluster first stored those of a restore or a standby,
    /// perhaps in far less room, so their sizes here must not count towards a limit.
    pub fn store_as_copies(&self) {
        self.directory.stores_copies.store(true, SeqCst);
    }
}
