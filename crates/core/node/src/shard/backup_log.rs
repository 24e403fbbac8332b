//! Keeps a replica's committed entries in memory until a continuous backup has stored them.
//!
//! - It gives out only the entries between two restore points that it has applied, with none missing.
//!   Their IDs are random, so no other history has the same first point.
//! - It starts over at a snapshot, and at a new epoch, before which entries may have been lost.
//! - A restart rebuilds it from the write-ahead log, which keeps these entries as far as its budget allows.
//! - It never holds up a write. If it has no room it drops entries, and the backup takes a new base.
//!
//! See `journal/continuous-backup.md`.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use kore_model::{CutId, CutResponse, Instant, LogIndex, RestorePoint};
use kore_partition::restore_point_in;

use crate::context::WorkerState;
use crate::record::{LogEntry, LogId, epoch};

/// Nothing is kept for a series that has had no point for this long.
const LEASE: Duration = Duration::from_secs(600);
const SERIES_MAX: usize = 4;
/// A block is closed at this size, or at a point.
const BLOCK_BYTES: usize = 120 << 10;
/// One answer takes no further block once it is this large.
const ANSWER_BYTES: usize = 1 << 20;
/// The bounds on what one replica may keep, whatever memory is free.
const BYTES_MIN: usize = 256 << 10;
const BYTES_MAX: usize = 1 << 30;
/// During replay all groups together may keep this many times the log cache, which follows the memory limit.
const REPLAY_CACHES: usize = 2;

/// The entries since the oldest restore point that a backup may go on from.
#[derive(Debug, Default)]
pub(super) struct BackupLog {
    /// The latest point of each series, oldest first, with the end of its lease.
    series: Vec<(RestorePoint, Instant)>,
    /// Each point, with its index and the blocks from it to the next. It is empty unless a backup
    /// follows the log.
    spans: VecDeque<(CutId, LogIndex, Vec<Bytes>)>,
    open_block: Vec<u8>,
    last: LogId,
    bytes: usize,
}

impl BackupLog {
    /// Takes the next committed entry, even if the state has it from a checkpoint already.
    pub fn take(&mut self, entry: &LogEntry, now: Instant) {
        self.push(entry, entry.command_bytes().and_then(restore_point_in), now);
    }

    /// The same during replay, which does not know yet how much memory is free.
    pub fn replay(&mut self, entry: &LogEntry, state: &WorkerState) {
        let room = REPLAY_CACHES * state.config.log_cache_bytes * state.config.shards;
        self.take(entry, Instant::default());
        self.trim(room / state.map.layout().group_count() as usize, Instant::default());
    }

    /// Begins the leases anew, because replay has no clock.
    pub fn after_replay(mut self, now: Instant) -> Self {
        self.series.iter_mut().for_each(|(_, expires)| *expires = now + LEASE);
        self
    }

    fn push(&mut self, entry: &LogEntry, point: Option<RestorePoint>, now: Instant) {
        if !self.spans.is_empty() {
            self.append(entry, point.is_some());
        }
        self.last = entry.log_id();
        if let Some(point) = point {
            self.spans.push_back((point.id, LogIndex(entry.index), Vec::new()));
            self.series.retain(|(other, _)| other.series != point.series);
            self.series.drain(..self.series.len().saturating_sub(SERIES_MAX - 1));
            self.series.push((point, now + LEASE));
            self.trim(BYTES_MAX, now);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The index from which a restart must replay the log to rebuild this.
    pub fn first_index(&self) -> LogIndex {
        self.spans.front().map_or(LogIndex::MAX, |&(_, index, _)| index)
    }

    /// Drops what no series needs, and then the oldest entries beyond `room` bytes.
    pub fn trim(&mut self, room: usize, now: Instant) {
        self.series.retain(|&(_, expires)| now < expires);
        while let Some((id, _, blocks)) = self.spans.front() {
            let is_needed = self.series.iter().any(|(it, _)| [it.stored, it.id].contains(id));
            if is_needed && self.bytes <= room.clamp(BYTES_MIN, BYTES_MAX) {
                return;
            }
            self.bytes -= blocks.iter().map(Bytes::len).sum::<usize>();
            self.spans.pop_front();
        }
        self.open_block = Vec::new();
    }

    /// Answers a [`kore_model::CutRequest::ReadLog`].
    pub fn read(&self, from: CutId, to: CutId, first: u32) -> CutResponse {
        let find = |id| self.spans.iter().position(|span| span.0 == id);
        let spans = match (find(from), find(to)) {
            (Some(from), Some(to)) if from <= to => self.spans.range(from..to),
            (None, _) if from != to => return CutResponse::Gone,
            _ => return CutResponse::Behind,
        };
        let mut rest = spans.flat_map(|(.., blocks)| blocks).skip(first as usize).peekable();
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        while let Some(block) = rest.next_if(|_| bytes < ANSWER_BYTES) {
            bytes += block.len();
            blocks.push(block.clone());
        }
        CutResponse::Log { blocks, is_last: rest.peek().is_none() }
    }

    fn append(&mut self, entry: &LogEntry, ends_span: bool) {
        if entry.index != self.last.index + 1 || epoch(entry.term) != epoch(self.last.term) {
            return *self = Self::default();
        }
        let block = postcard::to_extend(entry, take(&mut self.open_block));
        self.open_block = block.expect("memory has no limit");
        if let Some((.., blocks)) = self.spans.back_mut()
            && (ends_span || self.open_block.len() >= BLOCK_BYTES)
        {
            self.bytes += self.open_block.len();
            blocks.push(Bytes::copy_from_slice(&self.open_block));
            self.open_block.clear();
            self.open_block.shrink_to(2 * BLOCK_BYTES);
        }
    }
}

#[cfg(test)]
mod tests {
    use kore_model::{SeriesId, Term};

    use super::*;

    /// Pushes an entry of 100 kB, with a point whose ID is its index.
    fn push(log: &mut BackupLog, term: Term, index: u64, series: u64, stored: u64) {
        let entry = LogEntry::of_command(term, LogIndex(index), vec![0; 100_000].into());
        let (series, id, stored) = (SeriesId(series), CutId(index), CutId(stored));
        log.push(
            &entry,
            Some(RestorePoint { series, id, stored, fence: None }),
            Instant::default(),
        );
    }

    fn has(log: &BackupLog, from: u64, to: u64) -> bool {
        matches!(log.read(CutId(from), CutId(to), 0), CutResponse::Log { .. })
    }

    #[test]
    fn a_backup_gets_no_entries_across_a_snapshot_or_a_new_epoch() {
        let next_epoch = kore_partition::first_term(1);
        for (term, index, is_whole) in
            [(Term(2), 2, true), (Term(1), 3, false), (next_epoch, 2, false)]
        {
            let mut log = BackupLog::default();
            push(&mut log, Term(1), 1, 0, 1);
            push(&mut log, term, index, 0, 1);
            assert_eq!(has(&log, 1, index), is_whole);
        }
    }

    #[test]
    fn entries_are_kept_for_the_slowest_backup_until_its_lease_or_the_room_ends() {
        for (room, waited) in [(0, Duration::ZERO), (usize::MAX, LEASE)] {
            let mut log = BackupLog::default();
            push(&mut log, Term(1), 1, 0, 1);
            (2..=5).for_each(|index| push(&mut log, Term(1), index, 1, index - 1));
            assert!(has(&log, 1, 5));
            log.trim(room, Instant::default() + waited);
            assert_eq!((has(&log, 1, 5), has(&log, 4, 5)), (false, room == 0));
        }
    }
}
