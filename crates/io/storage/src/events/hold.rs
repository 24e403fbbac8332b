//! Keeps the events that a backup has yet to copy, whatever retention, DeleteRecords or compaction do.
//!
//! Those go on as usual, so consumers see no difference. Only the old files and objects stay.
//!
//! - A cut's holds end unless the backup renews their lease.
//! - They are saved before any file below a start offset is deleted, so they outlast a restart.
//! - A replica that never applied the cut holds all that it has from the first renewal on. It may come
//!   to lead, and a leader deletes objects for all replicas.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use kore_model::{CutId, EventLogId, Offset, PartitionId, StreamId, TierObject, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::partition_log::PartitionLog;
use super::record_set::part_of_oversized;
use super::segment::EventSegment;
use super::{EventLookup, EventStore, FetchedEvents};
use crate::error::{unless_damaged, unless_missing};
use crate::{Result, checksummed};

/// A hold ends if it is not renewed for this long, because the backup has probably died.
const LEASE: Duration = Duration::from_secs(60);
/// A backup counts as running for this long after a renewal, which it sends every few seconds.
const RUNNING_FOR: Duration = Duration::from_secs(15);
/// With this many leases, a renewal begins no other.
const LEASES_MAX: usize = 32;
const PATH: &str = "events/holds";
const DRAFT_PATH: &str = "events/holds-new";

/// The offsets that a partition log keeps for one cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupHold {
    cut: CutId,
    offsets: Range<Offset>,
    /// The log's start offset at the cut, if this process has applied that.
    #[serde(skip)]
    start_at_cut: Option<Offset>,
}

/// The cuts for which a store holds events.
#[derive(Debug, Default)]
pub struct HoldLeases {
    /// When each ends. One that was read from the disk begins once the time is known. This lock comes
    /// before any log's holds.
    ends: Mutex<BTreeMap<CutId, Option<Timestamp>>>,
    last_renewal: Mutex<Option<(CutId, Timestamp)>>,
    is_unsaved: AtomicBool,
}

/// The file has this for each log with a hold: its holds, and the unlisted objects that they keep.
type SavedHolds = Vec<(EventLogId, Vec<BackupHold>, Vec<TierObject>)>;

impl HoldLeases {
    pub fn note_change(&self) {
        self.is_unsaved.store(true, SeqCst);
    }
}

impl EventStore {
    /// Keeps the events that the log now has before `end`.
    pub fn hold_events(
        &self,
        stream: StreamId,
        partition: PartitionId,
        cut: CutId,
        end: Offset,
        now: Timestamp,
    ) {
        let Some(log) = self.find(stream, partition) else { return };
        let (mut leases, mut holds) = (self.holds.ends.lock(), log.backup_holds.lock());
        leases.entry(cut).or_insert(Some(now + LEASE));
        let start = log.start_offset();
        let earlier = holds.extract_if(.., |it| it.cut == cut).map(|it| it.offsets.start);
        let offsets = earlier.fold(start, Offset::min)..end;
        holds.push(BackupHold { cut, offsets, start_at_cut: Some(start) });
        self.holds.note_change();
    }

    /// Renews the cut's holds. Returns the start offset that each log had at the cut, if that is known.
    pub fn renew_holds(&self, cut: CutId, now: Timestamp) -> Vec<(StreamId, PartitionId, Offset)> {
        {
            let mut leases = self.holds.ends.lock();
            if leases.len() < LEASES_MAX || leases.contains_key(&cut) {
                leases.insert(cut, Some(now + LEASE));
            }
        }
        *self.holds.last_renewal.lock() = Some((cut, now));
        let mut starts = Vec::new();
        for log in self.all_logs() {
            let offsets = Offset(0)..log.end();
            let (leases, mut holds) = (self.holds.ends.lock(), log.backup_holds.lock());
            if let Some(hold) = holds.iter().find(|it| it.cut == cut) {
                starts.extend(hold.start_at_cut.map(|it| (log.id.stream, log.id.partition, it)));
            } else if leases.contains_key(&cut) && !offsets.is_empty() {
                holds.push(BackupHold { cut, offsets, start_at_cut: None });
                self.holds.note_change();
            }
        }
        starts
    }

    pub fn is_backup_running(&self, now: Timestamp) -> bool {
        self.holds.last_renewal.lock().is_some_and(|(_, renewed)| now < renewed + RUNNING_FOR)
    }

    pub fn release_holds(&self, cut: CutId) {
        self.holds.last_renewal.lock().take_if(|(renewed, _)| *renewed == cut);
        if self.holds.ends.lock().remove(&cut).is_some() {
            self.all_logs()
                .iter()
                .for_each(|log| log.backup_holds.lock().retain(|it| it.cut != cut));
            self.holds.note_change();
        }
    }

    /// The first offset that [`Self::read_held`] may have.
    pub fn held_from(&self, stream: StreamId, partition: PartitionId) -> Offset {
        self.find(stream, partition).map_or(Offset(0), |log| log.held_from())
    }

    /// The offset from which a backup may need the stream partition's objects, or else the greatest.
    pub fn objects_held_from(&self, stream: StreamId, partition: PartitionId) -> Offset {
        let (log, leases) = (self.find(stream, partition), self.holds.ends.lock());
        let holds = log.map(|it| it.backup_holds.lock().clone()).unwrap_or_default();
        let start = |cut| holds.iter().find(|it| it.cut == cut).map(|it| it.offsets.start);
        leases.keys().map(|&it| start(it).unwrap_or_default()).min().unwrap_or(Offset(u64::MAX))
    }

    /// Like [`Self::read`], for a backup whose cut is at the end of `offsets`. It also gives what is still
    /// stored below the log start offset, and what later events have replaced.
    pub fn read_held(
        &self,
        stream: StreamId,
        partition: PartitionId,
        Range { start: from, end }: Range<Offset>,
        max_bytes: usize,
    ) -> Result<EventLookup<FetchedEvents>> {
        self.read_log(stream, partition, from, |log| {
            match log.read_replaced(from..end, max_bytes) {
                Some(found) => Ok(Ok(found)),
                None => log.read_stored(from, max_bytes),
            }
        })
    }

    pub(super) fn end_expired_holds(&self, now: Timestamp) {
        let mut expired = Vec::new();
        for (&cut, end) in self.holds.ends.lock().iter_mut().filter(|_| now > Timestamp(0)) {
            expired.extend((*end.get_or_insert(now + LEASE) < now).then_some(cut));
        }
        expired.into_iter().for_each(|cut| self.release_holds(cut));
    }

    /// The caller must then sync the directory.
    pub(super) fn save_holds(&self) -> Result<()> {
        if !self.holds.is_unsaved.swap(false, SeqCst) {
            return Ok(());
        }
        let mut saved = SavedHolds::new();
        for log in self.all_logs() {
            let holds = log.backup_holds.lock().clone();
            let unlisted = log.with_objects(|list| {
                list.from(Offset(0)).take_while(|it| it.end <= list.start()).copied().collect()
            });
            let id = EventLogId { stream: log.id.stream, partition: log.id.partition };
            saved.extend((!holds.is_empty()).then_some((id, holds, unlisted)));
        }
        self.write_holds(&saved).inspect_err(|_| self.holds.note_change())?;
        self.directory.note_new_name();
        Ok(())
    }

    fn write_holds(&self, saved: &SavedHolds) -> Result<()> {
        let disk = &self.directory.disk;
        if saved.is_empty() {
            return unless_missing(disk.remove(PATH));
        }
        let (file, bytes) = (disk.create(DRAFT_PATH)?, postcard::to_io(saved, Vec::new()));
        file.write_at(0, &checksummed::encode(&bytes.expect("memory has no limit")))?;
        file.sync()?;
        disk.rename(DRAFT_PATH, PATH)
    }

    /// A damaged file holds nothing. The backup then fails, unless other replicas have its events.
    pub(super) fn load_holds(&self) -> Result<()> {
        let read = self.directory.disk.open(PATH).and_then(|it| it.read(0, it.size()? as usize));
        let bytes = unless_damaged(read)?.unwrap_or_default();
        let saved: Option<SavedHolds> =
            checksummed::decode(PATH, &bytes)?.and_then(|it| postcard::from_bytes(it).ok());
        for (EventLogId { stream, partition }, holds, unlisted) in saved.into_iter().flatten() {
            let log = self.find_or_create(stream, partition);
            self.holds.ends.lock().extend(holds.iter().map(|it| (it.cut, None)));
            *log.backup_holds.lock() = holds;
            for object in unlisted {
                self.change_list(log.id, |list| list.add(object));
                self.unlist_before(&log, object.end);
            }
        }
        Ok(())
    }
}

impl PartitionLog {
    pub fn held_from(&self) -> Offset {
        let start = self.start_offset();
        self.held().iter().map(|it| it.start).fold(start, Offset::min)
    }

    /// Read the start offset first: a hold that this misses then begins no earlier than that.
    pub fn held(&self) -> Vec<Range<Offset>> {
        self.backup_holds.lock().iter().map(|it| it.offsets.clone()).collect()
    }

    /// Reads from a segment that compaction has replaced since the cut, if there is one.
    fn read_replaced(&self, offsets: Range<Offset>, max_bytes: usize) -> Option<FetchedEvents> {
        let (from, directory) = (offsets.start, &self.directory);
        let replaced = {
            let list = self.segment_list.lock();
            list.is_compacted_past(offsets.end).then(|| list.quarantined_containing(from))?
        };
        let found =
            (replaced.iter().rev().filter(|it| it.serves_backup(&offsets))).find_map(|it| {
                it.salvage(&*directory.disk, from, max_bytes, directory.config.extent_bytes)
            })?;
        let (record_batches, next) = part_of_oversized(&found.0, from).unwrap_or(found);
        Some(FetchedEvents { record_batches, next, end: self.end() })
    }
}

impl EventSegment {
    /// Whether it has some of a backup's `held` offsets, as they were at the cut.
    pub fn serves_backup(&self, held: &Range<Offset>) -> bool {
        overlaps_any(std::slice::from_ref(held), self.offsets())
            && !self.is_compacted_past(held.end)
    }
}

pub fn overlaps_any(held: &[Range<Offset>], offsets: Range<Offset>) -> bool {
    held.iter().any(|it| it.start < offsets.end && offsets.start < it.end)
}
