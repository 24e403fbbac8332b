//! Keeps the write-ahead log within its size, by slowing its writers until checkpoints have caught up.
//!
//! - Only entries that a local checkpoint can free count. So a wait ends with no help from any peer,
//!   and nodes cannot wait for each other.
//! - The shards share one log, so each tells the others how much of it its replicas hold.
//! - The control group never waits.
//!
//! See `journal/bugs/bug-2002-burst-overruns-the-log.md`.

use std::collections::BTreeMap;

use crate::WorkerId;
use crate::local_message::LocalMessage;
use crate::wal::WorkerWal;

/// The percentages of the log's size at which it is crowded, and full. The rest is for the segments that
/// are partly used or preallocated.
const CROWDED: u64 = 82;
const FULL: u64 = 87;
/// However small the log is, it is neither below these sizes. A follower that refused entries after
/// every batch would need one snapshot after another.
const CROWDED_BYTES_MIN: u64 = 512 << 10;
const FULL_BYTES_MIN: u64 = 8 << 20;

/// How near the log is to its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum LogFill {
    #[default]
    Roomy,
    /// New batches wait.
    Crowded,
    /// Other leaders' Prepares wait too, and followers take no entries.
    Full,
}

/// One shard's view of how full the log is.
#[derive(Debug, Default)]
pub(crate) struct LogGauge {
    /// How much of the log this shard last held and could free, and what the node had logged by then.
    held: Option<(u64, u64)>,
    /// The entries that followers have accepted in this iteration.
    accepted_bytes: u64,
    /// What each shard that is not [`LogFill::Roomy`] last said.
    reports: BTreeMap<WorkerId, LogFill>,
    reported: LogFill,
}

impl LogGauge {
    /// Notes how much the node has logged since the oldest entry that this shard holds, and could free.
    pub fn note_held(&mut self, bytes: u64, wal: &WorkerWal) {
        self.held = Some((bytes, wal.total_bytes()));
    }

    pub fn note_accepted(&mut self, bytes: usize) {
        self.accepted_bytes += bytes as u64;
    }

    /// Ends an iteration. Returns what to tell the other shards, if that has changed.
    pub fn finish(&mut self, wal: &WorkerWal, log_bytes: u64) -> Option<LogFill> {
        self.accepted_bytes = 0;
        let own = self.own(wal, log_bytes);
        (std::mem::replace(&mut self.reported, own) != own).then_some(own)
    }

    #[inline]
    pub fn fill(&self, wal: &WorkerWal, log_bytes: u64) -> LogFill {
        let own = self.own(wal, log_bytes);
        if self.reports.is_empty() {
            own
        } else {
            self.reports.values().copied().fold(own, Ord::max)
        }
    }

    pub fn learn(&mut self, message: &LocalMessage, worker: WorkerId) {
        match *message {
            LocalMessage::LogFill(shard, LogFill::Roomy) => _ = self.reports.remove(&shard),
            LocalMessage::LogFill(shard, fill) if shard != worker => {
                self.reports.insert(shard, fill);
            }
            _ => {}
        }
    }

    #[inline]
    fn own(&self, wal: &WorkerWal, log_bytes: u64) -> LogFill {
        let held = self.held.map_or(0, |(bytes, logged)| bytes + wal.total_bytes() - logged);
        let part = |percent: u64| log_bytes.saturating_mul(percent) / 100;
        match held + wal.unsynced_entry_bytes() + self.accepted_bytes {
            bytes if bytes <= part(CROWDED).max(CROWDED_BYTES_MIN) => LogFill::Roomy,
            bytes if bytes <= part(FULL).max(FULL_BYTES_MIN) => LogFill::Crowded,
            _ => LogFill::Full,
        }
    }
}
