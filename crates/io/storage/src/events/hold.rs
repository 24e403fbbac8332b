//! Keeps the events that a backup has yet to copy, whatever retention or DeleteRecords say.
//!
//! The log start offset rises as usual, so consumers see no difference. Only the files stay. A hold
//! is not on disk, and ends unless the backup renews it.

use std::ops::Range;
use std::time::Duration;

use kore_model::{CutId, Offset, PartitionId, StreamId, Timestamp};

use super::partition_log::PartitionLog;
use super::{EventLookup, EventStore, FetchedEvents};
use crate::Result;

/// A hold ends if it is not renewed for this long, because the backup has probably died.
const LEASE: Duration = Duration::from_secs(60);

/// The offsets that a partition log had at one cut.
#[derive(Debug)]
pub struct BackupHold {
    cut: CutId,
    offsets: Range<Offset>,
    until: Timestamp,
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
        if let Some(log) = self.find(stream, partition) {
            let mut holds = log.backup_holds.lock();
            holds.push(BackupHold { cut, offsets: log.start_offset()..end, until: now + LEASE });
        }
    }

    /// Renews the cut's holds, and returns the start offset that each log had at the cut.
    pub fn renew_holds(&self, cut: CutId, now: Timestamp) -> Vec<(StreamId, PartitionId, Offset)> {
        let mut starts = Vec::new();
        for log in self.all_logs() {
            for hold in log.backup_holds.lock().iter_mut().filter(|it| it.cut == cut) {
                hold.until = now + LEASE;
                starts.push((log.id.stream, log.id.partition, hold.offsets.start));
            }
        }
        starts
    }

    pub fn release_holds(&self, cut: CutId) {
        self.all_logs().iter().for_each(|log| log.backup_holds.lock().retain(|it| it.cut != cut));
    }

    /// The first offset that [`Self::read_held`] may have.
    pub fn held_from(&self, stream: StreamId, partition: PartitionId) -> Offset {
        self.find(stream, partition).map_or(Offset(0), |log| log.held_from())
    }

    /// Like [`Self::read`], but it also gives what is still stored below the log start offset.
    pub fn read_held(
        &self,
        stream: StreamId,
        partition: PartitionId,
        from: Offset,
        max_bytes: usize,
    ) -> Result<EventLookup<FetchedEvents>> {
        self.read_log(stream, partition, from, |log| log.read_stored(from, max_bytes))
    }
}

impl PartitionLog {
    pub fn end_expired_holds(&self, now: Timestamp) {
        self.backup_holds.lock().retain(|it| now <= it.until);
    }

    pub fn held_from(&self) -> Offset {
        let start = self.start_offset();
        self.held().iter().map(|it| it.start).fold(start, Offset::min)
    }

    /// Read the start offset first: a hold that this misses then begins no earlier than that.
    pub fn held(&self) -> Vec<Range<Offset>> {
        self.backup_holds.lock().iter().map(|it| it.offsets.clone()).collect()
    }
}

pub fn overlaps_any(held: &[Range<Offset>], offsets: Range<Offset>) -> bool {
    held.iter().any(|it| it.start < offsets.end && offsets.start < it.end)
}
