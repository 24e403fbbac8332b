//! Background work that keeps the disk ahead of the writers: trimming the write-ahead log,
//! preallocating its segments, and flushing events from memory. No flush or append waits for it.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use kore_node::WorkerId;
use kore_storage::{Error, EventStore, WalPreallocator};
use parking_lot::Mutex;
use rustix::fs::{StatVfs, statvfs};

use super::gauges::ResourceGauges;
use super::rewrite_room::RewriteLedger;
use super::space::{DiskSpace, SpaceShortage};
use crate::halt;
use crate::shared::pacing;

/// The pause between passes. At full load, filling a segment or an event flush takes several times
/// as long.
const PAUSE: Duration = Duration::from_millis(20);
/// The pause on an idle node. The spare segment outlasts it even if full load starts at once.
const PAUSE_WHEN_IDLE: Duration = Duration::from_millis(100);
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(250);
const RELEASE_PAUSE: Duration = Duration::from_secs(1);
/// The log counts as busy while a segment fills in less than this, and then more spares are kept.
/// At full load a segment lasts a fifth of a second, and making one takes four syncs of a busy
/// disk.
const BUSY_SEGMENT_LIFETIME: Duration = Duration::from_secs(1);
/// Each spare is one more file that the log cycles through, and that a cache below it must hold.
const SPARES_WHEN_BUSY: u64 = 2;
/// The spares take at most one part in this many of the log's size.
const SPARES_SHARE: u64 = 16;
/// Writes are refused once the disk has less free space than this, or than a twentieth of its size
/// if that is less.
const RESERVE_BYTES: u64 = 256 << 20;
/// The same for inodes. Each segment of the log or of a stream, and each draft, takes one.
const RESERVE_INODES: u64 = 1024;
const LOG_MARGIN_BYTES_MAX: u64 = 32 << 20;

/// What the workers may fill of a log of this size, and what its files may take with those kept for
/// reuse. A large flush makes its segment larger, and no shard counts what the others have yet to sync.
pub fn log_target(log_bytes: u64) -> u64 {
    log_bytes - LOG_MARGIN_BYTES_MAX.min(log_bytes / 4)
}

/// For each worker, the log position before which it needs nothing. One lock covers them all,
/// because a migrating Raft group takes its need from one worker to another.
pub struct TrimPoints(Mutex<Vec<u64>>);

impl TrimPoints {
    pub fn new(workers: usize) -> Self {
        Self(vec![0; workers].into())
    }

    pub fn set(&self, worker: WorkerId, from: u64) {
        self.0.lock()[worker.0] = from;
    }

    /// Deletes what no worker needs of the log, if it is about to pass its size.
    pub fn keep_log_within(&self, log_bytes: u64, preallocator: &WalPreallocator) {
        is_disk_full_or_halt(preallocator.keep_within(log_target(log_bytes), self.lowest()));
    }

    fn lowest(&self) -> u64 {
        self.0.lock().iter().copied().min().unwrap_or(0)
    }
}

/// Trims the log and preallocates its next segments, for ever.
pub fn maintain_wal(
    preallocator: &WalPreallocator,
    trim_points: &TrimPoints,
    ledger: &RewriteLedger,
    space: &DiskSpace,
    (log_bytes, segment_bytes): (u64, u64),
) {
    let spares_when_busy =
        (log_bytes / segment_bytes / SPARES_SHARE).clamp(1, SPARES_WHEN_BUSY) as u32;
    let (mut last_made, mut busy_until) = (None, Instant::now());
    loop {
        is_disk_full_or_halt(preallocator.trim(trim_points.lowest()));
        let is_low = space.log_reserve.refill() || ledger.free_space().is_in_reserve();
        space.report(SpaceShortage::Reserve, is_low);
        let now = Instant::now();
        let spares = if now < busy_until { spares_when_busy } else { 1 };
        let made = if is_low { Err(Error::Full) } else { preallocator.preallocate_up_to(spares) };
        let is_made = matches!(made, Ok(true));
        if is_made && last_made.replace(now).is_some_and(|it| now - it < BUSY_SEGMENT_LIFETIME) {
            busy_until = now + BUSY_SEGMENT_LIFETIME;
        }
        let is_full = is_disk_full_or_halt(made);
        if is_full {
            is_disk_full_or_halt(preallocator.delete_recycled());
        }
        let limit = ledger.log_limit();
        if is_made || limit < log_bytes {
            trim_points.keep_log_within(limit, preallocator);
        }
        // A small log can fill several segments in one pause.
        if !is_made {
            sleep(if is_full { PAUSE_WHEN_FULL } else { pause() });
        }
    }
}

/// Writes events from memory to their segment files when they are due, or when the node is near its
/// memory limit, for ever.
pub fn flush_events(events: &EventStore, space: &DiskSpace, gauges: &ResourceGauges) {
    let mut next_release = Instant::now();
    loop {
        if gauges.read().memory.is_near && Instant::now() >= next_release {
            is_disk_full_or_halt(events.release_memory());
            next_release = Instant::now() + RELEASE_PAUSE;
        }
        let is_full = is_disk_full_or_halt(events.flush_if_due());
        space.report(SpaceShortage::Events, is_full);
        sleep(if is_full { PAUSE_WHEN_FULL } else { pause() });
    }
}

fn pause() -> Duration {
    if pacing::is_idle() { PAUSE_WHEN_IDLE } else { PAUSE }
}

/// Returns whether the operation failed for lack of space. Any other error stops the node.
pub fn is_disk_full_or_halt<T>(result: Result<T, Error>) -> bool {
    match result {
        Ok(_) => false,
        Err(Error::Full) => true,
        Err(error) => halt(error),
    }
}

/// The free space of a file system, and how much of it is the reserve.
#[derive(Clone, Copy, Debug)]
pub struct FreeSpace {
    pub bytes: u64,
    pub reserve: u64,
    /// Whether the free inodes have fallen into their own reserve.
    pub lacks_inodes: bool,
}

impl FreeSpace {
    /// If the file system gives no figures, we learn that it is full only when a write fails.
    pub fn of(dir: &Path) -> Self {
        let disk = statvfs(dir).ok().filter(|disk| disk.f_blocks > 0);
        disk.map_or(Self { bytes: u64::MAX, reserve: 0, lacks_inodes: false }, Self::from)
    }

    fn is_in_reserve(self) -> bool {
        self.bytes < self.reserve || self.lacks_inodes
    }
}

impl From<StatVfs> for FreeSpace {
    fn from(disk: StatVfs) -> Self {
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        let reserve = RESERVE_BYTES.min(bytes(disk.f_blocks) / 20);
        // A file system that makes inodes as it needs them reports a total of zero.
        let lacks_inodes = disk.f_favail < RESERVE_INODES.min(disk.f_files.div_ceil(20));
        Self { bytes: bytes(disk.f_bavail), reserve, lacks_inodes }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_system_with_room_but_hardly_any_inodes_is_in_its_reserve() {
        let is_in_reserve = |f_files, f_favail| {
            let (f_blocks, f_bavail, disk) = (1 << 20, 1 << 19, statvfs("/").unwrap());
            FreeSpace::from(StatVfs { f_blocks, f_bavail, f_files, f_favail, ..disk })
                .is_in_reserve()
        };
        assert!(is_in_reserve(500, 0) && is_in_reserve(1 << 20, 1000));
        assert!(!is_in_reserve(500, 100) && !is_in_reserve(1 << 20, 2000) && !is_in_reserve(0, 0));
    }

    #[test]
    fn the_log_is_kept_for_the_worker_that_needs_most_of_it() {
        let trim_points = TrimPoints::new(3);
        trim_points.set(WorkerId(0), 90);
        trim_points.set(WorkerId(2), 70);
        assert_eq!(trim_points.lowest(), 0, "a worker that has yet to say needs it all");
        trim_points.set(WorkerId(1), 80);
        assert_eq!(trim_points.lowest(), 70);
    }
}
