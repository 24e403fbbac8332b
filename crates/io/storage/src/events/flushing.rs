//! Moves events from memory to their segments, and frees that memory later.
//!
//! - Logs are flushed only while a quarter of the memory is unwritten. So events reach the disk at
//!   the pace at which they come, and not in bursts.
//! - The fullest logs go first. A write costs about the same at any small size, and the next checkpoint
//!   writes the others anyway.
//! - Written events stay in memory, for consumers that are a little behind. Those that were written first
//!   go once three quarters of it are in use.
//!
//! See `journal/event-costs.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use kore_model::{EventLogId, PartitionId, StreamId};

use super::partition_log::PartitionLog;
use super::{EventStore, packing};
use crate::Result;

/// The logs that are chosen at once have at least one part in this many of the unwritten bytes.
const CHOSEN_SHARE: usize = 8;
/// They also have this much for each log of the store, since a choice visits them all.
const CHOSEN_BYTES_PER_LOG: usize = 4 << 10;
/// The events of no more writes than this stay in memory, however small they are.
const WRITES_MAX: usize = 1 << 16;

impl EventStore {
    /// Flushes one partition log after another, while too many events are unwritten. Call it every few
    /// milliseconds from a thread that may block. After an error, call it again.
    pub fn flush_if_due(&self) -> Result<()> {
        let mut chosen = self.flush_lock.lock();
        let (disk, memory_bytes) = (&self.directory.disk, self.directory.config.memory_bytes);
        let unwritten = || self.usage.unwritten.load(Relaxed);
        let is_due = || unwritten() > memory_bytes / 4;
        if self.is_over_limit() {
            self.delete_removed()?;
        }
        self.evict_if_due();
        let flush = |chosen: &mut Vec<Weak<PartitionLog>>| -> Result<()> {
            while is_due() {
                if chosen.is_empty() {
                    self.delete_removed()?;
                    *chosen = self.fullest_logs();
                }
                let Some(next) = chosen.last() else { break };
                // If clearly more is unwritten than makes a flush due, appends are outrunning it.
                disk.set_backlogged(unwritten() > memory_bytes / 3);
                next.upgrade().map_or(Ok(()), |log| log.write_tail())?;
                chosen.pop();
                self.evict_if_due();
            }
            Ok(())
        };
        let flushed = flush(&mut chosen);
        disk.set_backlogged(false);
        flushed
    }

    /// Writes all events to their segments and frees their memory, unless they take little. A flush
    /// is otherwise due only when more events come, and a node that is short of memory refuses those.
    pub fn release_memory(&self) -> Result<()> {
        let _flush_lock = self.flush_lock.lock();
        if self.held_bytes() <= self.directory.config.memory_bytes / 32 {
            return Ok(());
        }
        self.delete_removed()?;
        self.all_logs().iter().try_for_each(|log| {
            let written = log.write_tail();
            log.evict();
            written
        })
    }

    /// Makes durable every event that has been appended to this stream partition.
    pub fn sync(&self, stream: StreamId, partition: PartitionId) -> Result<()> {
        self.sync_all([&EventLogId { stream, partition }])
    }

    /// The same for several. All are written before any is synced, so that the writes overlap, and
    /// the file system saves what it has noted of them together.
    pub fn sync_all<'a>(&self, logs: impl IntoIterator<Item = &'a EventLogId>) -> Result<()> {
        let logs = logs.into_iter().filter_map(|it| self.find(it.stream, it.partition));
        let logs = Vec::from_iter(logs);
        logs.iter().try_for_each(|log| log.write_tail())?;
        logs.iter().try_for_each(|log| log.sync())
    }

    /// The memory that events take now.
    pub fn held_bytes(&self) -> usize {
        self.usage.held.load(Relaxed)
    }

    /// About the size of all the events that have been appended since the store was opened.
    pub fn appended_bytes(&self) -> u64 {
        self.usage.allocated.load(Relaxed)
    }

    pub(super) fn stay_within_limit(&self) -> Result<()> {
        while self.is_over_limit() {
            self.directory.writes.lock().clear();
            // Evict first: it is better for consumers to read from disk than for the shard to wait
            // for a write.
            self.all_logs().iter().for_each(|log| log.evict());
            if self.is_over_limit() && self.flush_lock.is_locked() {
                drop(self.flush_lock.lock());
            } else if self.is_over_limit() {
                packing::without_packing(|| self.flush_if_due())?;
            }
        }
        Ok(())
    }

    fn is_over_limit(&self) -> bool {
        self.held_bytes() > self.directory.config.memory_bytes
    }

    fn evict_if_due(&self) {
        let bytes_max = self.directory.config.memory_bytes / 4 * 3;
        let oldest = || {
            let mut writes = self.directory.writes.lock();
            let is_due = self.held_bytes() > bytes_max || writes.len() > WRITES_MAX;
            is_due.then(|| writes.pop_front())?
        };
        while let Some((id, end)) = oldest() {
            self.logs.get(id).inspect(|log| log.evict_before(end));
        }
    }

    /// The logs to flush next, the fullest last.
    fn fullest_logs(&self) -> Vec<Weak<PartitionLog>> {
        let logs = self.all_logs();
        let mut sizes =
            Vec::from_iter(logs.iter().map(|it| (it.tail.lock().unwritten_bytes(), it)));
        sizes.retain(|&(bytes, _)| bytes > 0);
        sizes.sort_by_key(|&(bytes, _)| bytes);
        let unwritten: usize = sizes.iter().map(|&(bytes, _)| bytes).sum();
        let wanted = (unwritten / CHOSEN_SHARE).max(logs.len() * CHOSEN_BYTES_PER_LOG);
        let mut left = unwritten;
        let chosen = sizes.into_iter().skip_while(|&(bytes, _)| {
            left -= bytes;
            left >= wanted
        });
        chosen.map(|(_, log)| Arc::downgrade(log)).collect()
    }
}
