//! The events of one stream on one partition: the newest in memory, and the rest in segments.
//!
//! - Each offset before the end is in one of three states: dropped (below the log start offset),
//!   stored, or lacking. A read never mistakes one state for another. What is lacking, and is not
//!   [in the tier](super::tiered), is a *hole*.
//! - Appending and tailing take no lock that is held across a disk operation.
//! - Locks are taken in the order of their fields, but `tail` comes after `segment_list`.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use kore_model::{Offset, Retention, Timestamp};
use parking_lot::{Mutex, MutexGuard};

use super::compaction::RequestedPass;
use super::consistency::has_stale;
use super::directory::EventDirectory;
use super::file_name::{EventFileName, PartitionLogId};
use super::hold::BackupHold;
use super::logs::ChangeFlag;
use super::purge::PurgeState;
use super::record_set::part_of_oversized;
use super::segment::EventSegment;
use super::segment_list::{SegmentList, subtract};
use super::tail::{MemoryTail, TailMemory};
use super::{EventLookup, FetchedEvents, ReadMiss};
use crate::{Error, Result};

/// The stored events of one stream partition, like the log of one Kafka partition. Its maintenance
/// is in [`super::maintenance`].
#[derive(Debug)]
#[repr(C)]
pub struct PartitionLog {
    /// An append touches nothing else, so this comes first, in the cache lines of the `Arc`'s counts.
    pub tail: Mutex<MemoryTail>,
    /// The log start offset. Earlier events have been dropped. It only rises, within one history.
    start_offset: AtomicU64,
    pub id: PartitionLogId,
    pub directory: Arc<EventDirectory>,
    pub flag: ChangeFlag,
    /// This lock is held to sync, rename or delete files. It guards the name of the file that
    /// records the start offset.
    pub file_lock: Mutex<Option<EventFileName>>,
    /// This lock is held to append to segments or to change the segment list. It guards the
    /// retention, which sets the size of segments, and holds `None` once the log is deleted.
    pub write_lock: Mutex<Option<Retention>>,
    /// The store's count of truncations when this log was opened or last truncated. It is the greatest
    /// number during a truncation. A hole that was found at a lower count is void.
    pub truncated_at: Mutex<u64>,
    pub segment_list: Mutex<SegmentList>,
    /// How many events of holes were given up since the start offset was saved. A restart makes them a
    /// hole again, and only a peer can then say that they were deleted.
    pub unsaved_skips: Mutex<u64>,
    /// How many backfilled events have yet to be synced.
    pub unsynced_backfill: AtomicU64,
    /// Whether the first segment was last found to be worth [shortening](super::oversized).
    pub awaits_shortening: AtomicBool,
    /// No other lock is taken while one of these four is held.
    pub requested_pass: Mutex<RequestedPass>,
    /// Its end when it was found to have no event left, and a date that is after those of all its events.
    pub emptied: Mutex<Option<(Offset, Timestamp)>>,
    pub backup_holds: Mutex<Vec<BackupHold>>,
    pub purge: Mutex<PurgeState>,
}

impl PartitionLog {
    /// Recovers the log from its files, which are `names`.
    pub fn open(
        id: PartitionLogId,
        names: Vec<EventFileName>,
        directory: &Arc<EventDirectory>,
        usage: &Arc<TailMemory>,
    ) -> Result<Self> {
        let (mut segments, mut start_offset_files) = (Vec::new(), Vec::new());
        for name in names {
            match name {
                EventFileName::StartOffset(_) => start_offset_files.push(name),
                EventFileName::Draft(_) | EventFileName::Spare(_) => directory.remove([name])?,
                EventFileName::Closed(file_id, summary) => {
                    segments.push(EventSegment::closed(file_id, summary))
                }
                EventFileName::Open(file_id) => {
                    let extent_bytes = directory.config.extent_bytes;
                    match EventSegment::recover(&*directory.disk, file_id, extent_bytes)? {
                        Some(segment) => segments.push(segment),
                        None => directory.remove([name])?,
                    }
                }
            }
        }
        start_offset_files.sort_unstable_by_key(|name| name.file_id().first);
        let start_offset_file = start_offset_files.pop();
        directory.remove(start_offset_files)?;
        let start_offset = start_offset_file.map_or(Offset(0), |name| name.file_id().first);
        let flag = ChangeFlag::new(id, &directory.changed);
        let size = directory.streams.new_part(id.stream);
        let segment_list = SegmentList::new(segments, flag.clone(), size.sibling());
        Ok(Self {
            id,
            directory: directory.clone(),
            flag,
            file_lock: start_offset_file.into(),
            write_lock: Some(Retention::default()).into(),
            truncated_at: directory.truncations.load(SeqCst).into(),
            unsaved_skips: 0.into(),
            tail: MemoryTail::new(segment_list.end().max(start_offset), usage.clone(), size).into(),
            segment_list: segment_list.into(),
            start_offset: start_offset.0.into(),
            unsynced_backfill: 0.into(),
            awaits_shortening: false.into(),
            requested_pass: Mutex::default(),
            emptied: Mutex::default(),
            backup_holds: Mutex::default(),
            purge: Mutex::default(),
        })
    }

    /// The log end offset.
    pub fn end(&self) -> Offset {
        self.tail.lock().end
    }

    pub fn start_offset(&self) -> Offset {
        Offset(self.start_offset.load(SeqCst))
    }

    pub fn advance_start_offset(&self, to: Offset) {
        let to = to.min(self.end()).0;
        if self.start_offset.fetch_max(to, SeqCst) < to {
            self.flag.raise();
        }
    }

    /// Whether the log has no hole, and [`super::EventStore::maintain`] has nothing to do for it.
    pub fn is_settled(&self) -> bool {
        let start = self.start_offset();
        let saved = self.file_lock.lock().map_or(Offset(0), |name| name.file_id().first);
        // A backfill counts its events as unsynced before it closes the hole, so look in this order.
        self.missing().is_empty()
            && self.unsynced_backfill.load(SeqCst) == 0
            && self.unclean_count() == 0
            && *self.unsaved_skips.lock() == 0
            && saved == start
            && !self.awaits_shortening.load(SeqCst)
            && self.segment_list.lock().is_settled(start)
    }

    /// See [`super::EventStore::missing_events`].
    pub fn missing_count(&self) -> u64 {
        let in_holes: u64 =
            self.unaccepted(self.missing()).iter().map(|it| it.end.0 - it.start.0).sum();
        let unsaved = self.unsynced_backfill.load(SeqCst) + *self.unsaved_skips.lock();
        in_holes + unsaved + self.unclean_count()
    }

    /// Runs a truncation, which voids the holes that were found before its end. A backfill that is
    /// already writing finishes first.
    pub fn truncating<T>(&self, truncate: impl FnOnce() -> T) -> T {
        let write_lock = self.write_lock.lock();
        *self.truncated_at.lock() = u64::MAX;
        drop(write_lock);
        let result = truncate();
        self.flag.raise();
        *self.truncated_at.lock() = self.directory.truncations.fetch_add(1, SeqCst) + 1;
        result
    }

    /// Unless the log has been truncated since the store's count was `truncations`, returns a guard
    /// that keeps any truncation from beginning.
    pub fn lock_unless_truncated(&self, truncations: u64) -> Option<MutexGuard<'_, u64>> {
        Some(self.truncated_at.lock()).filter(|at| **at <= truncations)
    }

    /// Drops the events from `end` on, those in memory too, and forgets what has been deleted before
    /// that. Returns false if compaction has mixed the two parts, or the disk is full.
    pub fn keep_before(&self, end: Offset) -> Result<bool> {
        let keep = || {
            self.write_tail()?;
            self.evict();
            if end < self.end() {
                self.truncate(end)?;
            }
            self.start_offset.store(0, SeqCst);
            self.save_start_offset(Offset(0))
        };
        let is_mixed = self.segment_list.lock().is_compacted_past(end);
        match (!is_mixed).then(keep) {
            None | Some(Err(Error::Full)) => Ok(false),
            Some(kept) => kept.map(|()| true),
        }
    }

    /// Appends events, unless this is a replay of events that are already stored or dropped. Events
    /// with stored offsets but a later commit time belong to a new history of the partition, and
    /// replace the stored ones.
    pub fn append(
        &self,
        first: Offset,
        time: Timestamp,
        count: u64,
        push: impl FnOnce(&mut MemoryTail),
    ) -> Result<()> {
        let mut tail = self.tail.lock();
        let old_end = tail.end;
        if first < old_end {
            drop(tail);
            let (stored_time, purged_to) = {
                let segment_list = self.segment_list.lock();
                let stored = segment_list.containing(first);
                (stored.map(|segment| segment.summary.last_commit_time), segment_list.purged_to())
            };
            let end = Offset(first.0 + count);
            match stored_time {
                Some(last_commit_time) if time > last_commit_time => {
                    self.truncating(|| self.truncate(first))?
                }
                Some(_) => return Ok(()),
                None if end <= self.start_offset() || first < purged_to => return Ok(()),
                None => {}
            }
            tail = self.tail.lock();
        }
        push(&mut tail);
        drop(tail);
        if first > old_end {
            self.flag.raise();
        }
        Ok(())
    }

    /// Frees the memory of the events that have been written to segments.
    pub fn evict(&self) {
        self.evict_before(Offset(u64::MAX));
    }

    pub fn evict_before(&self, end: Offset) {
        let evicted = self.tail.lock().evict(end);
        drop(evicted);
    }

    /// The retained ranges that are neither in memory nor in an intact segment.
    pub fn lacking(&self) -> Vec<Range<Offset>> {
        // Events move from the tail to segments, and then below the start offset. Looking in that
        // order, we cannot miss one that is moving.
        let (unwritten, end) = {
            let tail = self.tail.lock();
            (tail.unwritten_offsets(), tail.end)
        };
        let segment_list = self.segment_list.lock();
        let gaps = segment_list.gaps(self.start_offset()..end);
        gaps.into_iter().flat_map(|gap| subtract(gap, unwritten.iter().cloned())).collect()
    }

    /// The parts of the holes that no quarantined segment can give either. It reads those segments.
    pub fn unreadable(&self) -> Vec<Range<Offset>> {
        let (quarantined, purged_to) = {
            let segment_list = self.segment_list.lock();
            (segment_list.quarantined().to_vec(), segment_list.purged_to())
        };
        let (disk, extent_bytes) = (&*self.directory.disk, self.directory.config.extent_bytes);
        let mut readable: Vec<_> = quarantined
            .iter()
            .flat_map(|it| it.salvageable(disk, purged_to, extent_bytes))
            .collect();
        readable.sort_unstable_by_key(|it| it.start);
        self.lost().into_iter().flat_map(|hole| subtract(hole, readable.iter().cloned())).collect()
    }

    /// Answers from memory, or returns `None` if the read needs the disk.
    pub fn read_tail(&self, from: Offset, max_bytes: usize) -> Option<EventLookup<FetchedEvents>> {
        self.dropped(from).map(Err).or_else(|| self.read_unpacked(from, max_bytes).map(Ok))
    }

    pub fn read(&self, from: Offset, max_bytes: usize) -> Result<EventLookup<FetchedEvents>> {
        self.dropped(from).map_or_else(|| self.read_stored(from, max_bytes), |it| Ok(Err(it)))
    }

    /// Reads from memory, or else from an intact segment, or else from a quarantined one.
    pub fn read_stored(
        &self,
        from: Offset,
        max_bytes: usize,
    ) -> Result<EventLookup<FetchedEvents>> {
        if let Some(found) = self.read_unpacked(from, max_bytes) {
            return Ok(Ok(found));
        }
        let (disk, extent_bytes) = (&*self.directory.disk, self.directory.config.extent_bytes);
        let read = |segment: &EventSegment| segment.read(disk, from, max_bytes);
        let found = self.read_segment(|it| it.containing(from), read)?.or_else(|| {
            let quarantined = self.segment_list.lock().quarantined_containing(from);
            let mut salvaged = quarantined
                .iter()
                .filter_map(|segment| segment.salvage(disk, from, max_bytes, extent_bytes));
            salvaged.find(|(pages, _)| pages.iter().all(|page| self.admits(page)))
        });
        Ok(match found {
            Some(found) => {
                let (record_batches, next) = part_of_oversized(&found.0, from).unwrap_or(found);
                Ok(FetchedEvents { record_batches, next, end: self.end() })
            }
            None => Err(self.dropped(from).unwrap_or(ReadMiss::Missing)),
        })
    }

    /// Whether a reader may be given these record batches together with this log's own.
    pub fn admits(&self, record_batches: &[u8]) -> bool {
        let purged_to = self.segment_list.lock().purged_to();
        !has_stale(record_batches, purged_to)
    }

    /// No event before `older_to` is as late as `time`, so a hole there does not matter.
    pub fn offset_at(&self, time: Timestamp, older_to: Offset) -> Result<EventLookup<Offset>> {
        // Collect the holes before and after the search, because one may be filled or appear during
        // it.
        let mut holes = self.lacking_since(time);
        let in_tail = self.tail.lock().offset_at(time);
        // A record batch with no events is passed over. If a backfill has clipped it, it has the time
        // of the whole, and earlier events may follow it.
        let (mut from, mut first_tried) = (Offset(0), in_tail);
        let found = loop {
            let search = |segment: &EventSegment| {
                Ok((segment.batch_at(&*self.directory.disk, time, from)?, segment.summary.end))
            };
            let on_disk = self.read_segment(|it| it.first_at_time(time, from), search)?;
            let Some(((batch, first_event), end)) = on_disk else { break in_tail };
            first_tried = first_tried.min(batch.first).min(end);
            // A cache or a peer may still have earlier events at the offsets that compaction has emptied.
            if let Some(first) = first_event {
                break first.min(end).min(in_tail);
            }
            from = batch.end().min(end);
        };
        holes.extend(self.lacking_since(time));
        holes.retain(|hole| hole.end > older_to);
        let follows_hole = holes.iter().any(|hole| hole.start < found && first_tried <= hole.end);
        Ok(if follows_hole { Err(ReadMiss::Missing) } else { Ok(found.max(self.start_offset())) })
    }

    pub fn skip_older(&self, mut from: Offset, timestamp: Timestamp) -> Offset {
        loop {
            let Some(segment) = self.segment_list.lock().containing(from).cloned() else {
                return from;
            };
            if segment.summary.max_timestamp >= timestamp {
                // If the file fails, the caller's read of these events will deal with that.
                from = segment.skip_older(&*self.directory.disk, from, timestamp).unwrap_or(from);
                if from < segment.summary.end {
                    return from;
                }
            }
            from = segment.summary.end;
        }
    }

    /// Reads the intact segment that `choose` picks. If that segment is damaged, it is quarantined
    /// and `choose` picks again.
    pub fn read_segment<T>(
        &self,
        choose: impl Fn(&SegmentList) -> Option<&Arc<EventSegment>>,
        read: impl Fn(&EventSegment) -> Result<T>,
    ) -> Result<Option<T>> {
        loop {
            let Some(segment) = choose(&self.segment_list.lock()).cloned() else { return Ok(None) };
            match read(&segment) {
                Ok(found) => return Ok(Some(found)),
                Err(error) => {
                    // Wait for any rename to finish, so that a renamed file is not taken for a lost
                    // one.
                    let _file_lock = self.file_lock.lock();
                    self.quarantine(&segment, error)?;
                }
            }
        }
    }

    /// Quarantines the segment if `error` is damage, which makes its offsets a hole. Returns any
    /// other error. The caller must hold `file_lock`.
    pub fn quarantine(&self, segment: &EventSegment, error: Error) -> Result<()> {
        if !error.is_damage() {
            return Err(error);
        }
        let _write_lock = self.write_lock.lock();
        if self.segment_list.lock().quarantine(segment) {
            self.directory.damage.lock().push(error);
        }
        Ok(())
    }

    fn dropped(&self, offset: Offset) -> Option<ReadMiss> {
        let first = self.start_offset();
        (offset < first).then_some(ReadMiss::Dropped { first })
    }
}
