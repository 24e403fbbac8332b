//! The disk under a local cluster: how fast it syncs, what it has written, and how much of a run fits on it.

use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::job::LASTING_BYTES;
use crate::plan::{Local, Plan};

/// Left free for whatever else the machine does.
pub const RESERVE_BYTES: u64 = 2 << 30;
/// What an update adds to a write-ahead log, and to a stream, besides its event's value.
const LOGGED_BYTES: u64 = 700;
const FRAMING_BYTES: u64 = 80;
/// For a consumer to outlast a fault.
const KEPT_MIN: Duration = Duration::from_secs(10);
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

/// The bytes that the block device under `dir` has written, for anybody. A tmpfs has no such device,
/// nor has a file system that spans or hides its devices.
pub fn written(dir: &Path) -> Option<u64> {
    let device = fs::metadata(dir).ok()?.dev();
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    written_in(&fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?)
}

/// The seventh of a device's counters is what it has written, in units of 512 bytes.
fn written_in(counters: &str) -> Option<u64> {
    Some(counters.split_whitespace().nth(6)?.parse::<u64>().ok()? * 512)
}

/// For all but events: the table, and the logs, which are trimmed to their size.
pub fn needed_to_start(local: &Local, plan: &Plan) -> u64 {
    let table = plan.preload * LASTING_BYTES as u64 * copies(local) * 21 / 20;
    let logged = per_second(LOGGED_BYTES, local, plan) * plan.length().as_secs();
    RESERVE_BYTES + table + (table + logged).min(local.log_size.as_u64() * local.nodes as u64)
}

/// For how long events fit in `free` bytes, unless those of the whole run do.
pub fn time_that_fits(free: u64, local: &Local, plan: &Plan) -> Option<Duration> {
    let room = free.saturating_sub(needed_to_start(local, plan));
    // Half is left for checkpoints, and for segments that are about to go.
    let fits = Duration::from_secs(room / 2 / per_second(FRAMING_BYTES, local, plan).max(1));
    (fits < plan.length()).then_some(fits.max(KEPT_MIN))
}

fn per_second(besides_event: u64, local: &Local, plan: &Plan) -> u64 {
    plan.rate * (plan.event_bytes as u64 + besides_event) * copies(local)
}

fn copies(local: &Local) -> u64 {
    local.nodes.min(3) as u64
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn written_bytes_are_the_devices_count_or_unknown() {
        assert_eq!(written_in("   10  20 30 40   50 60 70 80 0 90 100\n"), Some(70 * 512));
        assert_eq!((written_in("10 20"), written(Path::new("/proc"))), (None, None));
    }
}
