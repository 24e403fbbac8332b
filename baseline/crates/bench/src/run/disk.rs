//! The disk under a local cluster: how fast it syncs, and how much of a run fits on it.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::job::LASTING_BYTES;
use crate::plan::{Local, Plan};

/// Left free for whatever else the machine does.
pub const RESERVE_BYTES: u64 = 2 << 30;
/// Over all nodes. Only for a warning; a search measures the real figure.
pub const USUAL_BYTES_PER_UPDATE: f64 = 4000.0;
const SYNCS_TIMED: u64 = 101;
const BLOCK: [u8; 4096] = [1; 4096];

pub fn free(dir: &Path) -> io::Result<u64> {
    let stats = rustix::fs::statvfs(dir)?;
    Ok(stats.f_bavail * stats.f_frsize)
}

/// Files that go while it counts are left out.
pub fn used(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| used(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}

/// Before the first update.
pub fn needed_to_start(local: &Local, plan: &Plan) -> u64 {
    let copies = local.nodes.min(3) as u64;
    RESERVE_BYTES + plan.preload * LASTING_BYTES as u64 * copies * 11 / 10
}

/// At which the whole of the plan fits, if nothing is ever deleted.
pub fn highest_rate(local: &Local, plan: &Plan, bytes_per_update: f64) -> io::Result<u64> {
    let room = free(&local.parent)?.saturating_sub(needed_to_start(local, plan));
    Ok((room as f64 / bytes_per_update / plan.length().as_secs_f64()) as u64)
}

/// The median time to overwrite one block and sync it, as a write-ahead log does.
pub fn sync_time(dir: &Path) -> io::Result<Duration> {
    let file = tempfile::tempfile_in(dir)?;
    file.write_all_at(&BLOCK.repeat(SYNCS_TIMED as usize), 0)?;
    file.sync_all()?;
    let time = |block: u64| {
        let start = Instant::now();
        file.write_all_at(&BLOCK, block * BLOCK.len() as u64)?;
        file.sync_data().map(|()| start.elapsed())
    };
    let mut times = (0..SYNCS_TIMED).map(time).collect::<io::Result<Vec<_>>>()?;
    times.sort_unstable();
    Ok(times[times.len() / 2])
}
