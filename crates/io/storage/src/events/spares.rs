//! Gives segments their blocks in advance, while the disk has room to spare. The files of deleted
//! segments are kept as *spares* for new ones, so the file system frees nothing and the device sees
//! overwrites. A segment that has filled its blocks gets more than it needs, so most syncs allocate none.
//!
//! - A spare is *blank*: it reads as zeroes, durably, before any segment gets it. So it holds no deleted
//!   event, and recovery and salvage treat it like a new file.
//! - A file is blanked only once its old name is durably gone.
//! - No spare outlives the process, and a quarantined segment never becomes one.
//!
//! See `journal/event-costs.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::EventStore;
use super::directory::EventDirectory;
use super::file_name::{EventFileName, FileId, PartitionLogId};
use super::partition_log::PartitionLog;
use super::segment::EventSegment;
use super::segment_list::SegmentList;
use crate::error::unless_damaged;
use crate::{Error, File, Result};

/// The spares hold no more than this many segments of the largest size, in no more than this many files.
const SPARE_SEGMENTS_MAX: u64 = 8;
const SPARE_FILES_MAX: usize = 256;
/// One release visits at most this many files.
const RELEASED_FILES_MAX: u64 = 64;
/// A growing segment gets as much again as it has, up to this part of the largest size.
const GROWTH_DIVISOR: u64 = 16;
/// A segment with less than this part of the largest size gets nothing in advance, since a node may have
/// a hundred thousand of those.
const SMALL_DIVISOR: u64 = 2048;

/// The room that the store holds in advance.
#[derive(Debug, Default)]
pub struct SpareRoom {
    is_allowed: bool,
    /// Each spare with the size of the events that it had, oldest first.
    spares: VecDeque<(EventFileName, u64)>,
    /// The logs whose open segments may be longer than what has been written to them.
    with_slack: BTreeSet<PartitionLogId>,
}

/// Segments that have left their log, and whose files have yet to go.
#[must_use]
pub struct DroppedSegments {
    pub intact: Vec<Arc<EventSegment>>,
    pub quarantined: Vec<Arc<EventSegment>>,
}

impl DroppedSegments {
    /// Sorts the segments that `remove` takes from the list.
    pub fn by(
        list: &mut SegmentList,
        remove: impl FnOnce(&mut SegmentList) -> Vec<Arc<EventSegment>>,
    ) -> Self {
        let known = list.quarantined().to_vec();
        let (quarantined, intact) =
            remove(list).into_iter().partition(|it| known.iter().any(|bad| Arc::ptr_eq(bad, it)));
        Self { intact, quarantined }
    }
}

impl EventStore {
    /// Lets the store hold room in advance from now on.
    pub fn reuse_files(&self) {
        self.directory.spare_room.lock().is_allowed = true;
    }

    /// Stops that, and frees some of the room that spares and open segments hold: about a segment's worth,
    /// since freeing is slow. Returns whether any may be left.
    pub fn release_spare_room(&self) -> Result<bool> {
        let (directory, largest) = (&self.directory, self.directory.config.segment_bytes);
        let mut left = largest;
        while left > 0 {
            let mut room = directory.spare_room.lock();
            room.is_allowed = false;
            let freed = if let Some((name, bytes)) = room.spares.pop_front() {
                drop(room);
                directory.remove_gradually([name]).map(|()| bytes)?
            } else if let Some(id) = room.with_slack.pop_first() {
                drop(room);
                self.logs.get(id).map_or(Ok(0), |log| log.cut_slack())?
            } else {
                return Ok(false);
            };
            left = left.saturating_sub(freed.max(largest.div_ceil(RELEASED_FILES_MAX)));
        }
        Ok(true)
    }
}

impl PartitionLog {
    /// Returns how many bytes it freed.
    fn cut_slack(&self) -> Result<u64> {
        let (_file_lock, _write_lock) = (self.file_lock.lock(), self.write_lock.lock());
        let open =
            Vec::from_iter(self.segment_list.lock().intact().filter(|it| !it.is_closed()).cloned());
        let cut = |segment: &Arc<EventSegment>| {
            let file = self.directory.disk.open(&segment.name().path());
            Ok(unless_damaged(file.and_then(|it| segment.cut_slack(&*it)))?.unwrap_or(0))
        };
        open.iter().map(cut).sum()
    }
}

impl EventDirectory {
    /// Makes spares of the files, or deletes them. No write may wait for the caller.
    pub fn retire(&self, DroppedSegments { intact, quarantined }: DroppedSegments) -> Result<()> {
        self.remove_gradually(quarantined.iter().map(|it| it.name()))?;
        let (mut renamed, is_allowed) = (Vec::new(), self.spare_room.lock().is_allowed);
        let mut room = if is_allowed { self.spare_bytes_max() } else { 0 };
        for segment in intact {
            let (name, bytes) = (EventFileName::Spare(segment.file_id), segment.summary.bytes);
            let fits = bytes < room && renamed.len() < SPARE_FILES_MAX;
            if fits && self.disk.rename(&segment.name().path(), &name.path()).is_ok() {
                room -= bytes;
                renamed.push((name, bytes));
                self.note_new_name();
            } else {
                self.remove_gradually([segment.name()])?;
            }
        }
        if !renamed.is_empty() {
            self.sync()?;
        }
        renamed.into_iter().try_for_each(|(name, bytes)| self.keep(name, bytes))
    }

    /// Renames a spare to be the open segment `file_id`, if one suits a segment of `expected_bytes`.
    pub fn take_spare(&self, file_id: FileId, expected_bytes: u64) -> Option<Box<dyn File>> {
        let mut room = self.spare_room.lock();
        let sizes = room.spares.iter().map(|&(_, bytes)| bytes).enumerate();
        let suitable = sizes.filter(|&(_, bytes)| bytes <= expected_bytes + expected_bytes / 2);
        let (nth, _) = suitable.min_by_key(|&(_, bytes)| bytes.abs_diff(expected_bytes))?;
        let (spare, _) = room.spares.remove(nth)?;
        drop(room);
        let path = EventFileName::Open(file_id).path();
        let file = self.disk.rename(&spare.path(), &path).and_then(|()| self.disk.open(&path));
        self.spare_room.lock().with_slack.insert(file_id.log_id);
        // The caller then creates a file, which reports any failure of the disk.
        file.inspect_err(|_| _ = self.remove([spare])).ok()
    }

    /// Lengthens the file of an open segment if it ends before `end`. The segment will then have `bytes`
    /// of events, and may come to have `bytes_max`.
    pub fn allocate_ahead(
        &self,
        log_id: PartitionLogId,
        file: &dyn File,
        end: u64,
        (bytes, bytes_max): (u64, u64),
    ) {
        let largest = self.config.segment_bytes;
        let ahead = bytes.min(largest / GROWTH_DIVISOR).min(bytes_max.saturating_sub(bytes));
        if bytes >= largest / SMALL_DIVISOR
            && self.spare_room.lock().is_allowed
            && let Ok(size) = file.size()
            && size < end
        {
            // This is only a hint. The write that follows reports any failure of the disk.
            _ = file.allocate(size..(end + ahead).next_multiple_of(file.page_bytes() as u64));
            self.spare_room.lock().with_slack.insert(log_id);
        }
    }

    /// Blanks the file and adds it to the spares, of which the oldest then make way.
    fn keep(&self, name: EventFileName, bytes: u64) -> Result<()> {
        let blank = |file: Box<dyn File>| {
            let is_blank = file.blank()?;
            file.sync().map(|()| is_blank)
        };
        let is_blank = match unless_damaged(self.disk.open(&name.path()).and_then(blank)) {
            Err(Error::Full) => false,
            blanked => blanked? == Some(true),
        };
        let (mut room, mut unwanted) = (self.spare_room.lock(), Vec::new());
        if is_blank && room.is_allowed {
            room.spares.push_back((name, bytes));
        } else {
            unwanted.push(name);
        }
        while room.spares.len() > SPARE_FILES_MAX
            || room.spares.iter().map(|&(_, bytes)| bytes).sum::<u64>() > self.spare_bytes_max()
        {
            unwanted.extend(room.spares.pop_front().map(|(name, _)| name));
        }
        drop(room);
        self.remove_gradually(unwanted)
    }

    fn spare_bytes_max(&self) -> u64 {
        self.config.segment_bytes.saturating_mul(SPARE_SEGMENTS_MAX)
    }
}
