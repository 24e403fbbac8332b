//! Disk work that is done ahead of need, so that no flush or append has to wait for it.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use kore_storage::{Error, EventStore, Preparer};
use rustix::fs::statvfs;

use super::space::{Shortage, Space};
use crate::halt;

/// A segment, or a sweep's worth of events, lasts several times this at full load.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(250);
/// Or a twentieth of the disk, if that is less.
const RESERVE_BYTES: u64 = 256 << 20;

pub fn prepare_segments(preparer: &Preparer, dir: &Path, space: &Space) {
    loop {
        let is_low = is_in_reserve(dir);
        space.report(Shortage::Reserve, is_low);
        let is_full = is_low || met_full_disk(preparer.prepare());
        sleep(if is_full { PAUSE_WHEN_FULL } else { PAUSE });
    }
}

pub fn sweep_events(events: &EventStore, space: &Space) {
    loop {
        let is_full = met_full_disk(events.sweep());
        space.report(Shortage::Events, is_full);
        sleep(if is_full { PAUSE_WHEN_FULL } else { PAUSE });
    }
}

/// Any other error stops the node.
pub fn met_full_disk<T>(result: Result<T, Error>) -> bool {
    match result {
        Ok(_) => false,
        Err(Error::Full) => true,
        Err(error) => halt(error),
    }
}

/// A file system that gives no figures shows that it is full when a write fails.
fn is_in_reserve(dir: &Path) -> bool {
    statvfs(dir).is_ok_and(|disk| {
        let bytes = |blocks: u64| blocks.saturating_mul(disk.f_frsize);
        bytes(disk.f_bavail) < RESERVE_BYTES.min(bytes(disk.f_blocks) / 20)
    })
}
