//! What the operating system says that the node has, and uses. Of memory, Linux alone tells.

use std::fs::{File, metadata, read_dir, read_to_string};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::Duration;

use rustix::fs::statvfs;
use rustix::thread::{CpuSet, sched_setaffinity};
use tracing::warn;

/// How long one thread has been ready to run with no core to run on. It reads zero if the kernel
/// does not say.
pub struct RunQueueClock {
    schedstat: Option<File>,
    nanos: u64,
}

impl RunQueueClock {
    /// For the calling thread.
    pub fn open() -> Self {
        let mut clock =
            Self { schedstat: File::open("/proc/thread-self/schedstat").ok(), nanos: 0 };
        clock.lap();
        clock
    }

    /// The wait since the last call.
    pub fn lap(&mut self) -> Duration {
        let nanos = self.read().unwrap_or(self.nanos);
        Duration::from_nanos(nanos.saturating_sub(std::mem::replace(&mut self.nanos, nanos)))
    }

    fn read(&self) -> Option<u64> {
        let mut line = [0; 64];
        let len = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse().ok()
    }
}

/// Keeps this thread to these cores, if there are any, and so the threads that it starts.
pub fn keep_to(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    if !cores.is_empty()
        && let Err(error) = sched_setaffinity(None, &set)
    {
        warn!(?cores, %error, "cannot keep a thread to its cores");
    }
}

/// The machine's memory, or what this process's cgroups allow if that is less.
pub fn memory_bytes() -> Option<u64> {
    let cgroups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let files = cgroups.lines().flat_map(|line| {
        let (root, name) = match line.split(':').nth(1) {
            Some("") => ("/sys/fs/cgroup", "memory.max"),
            _ => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
        };
        let path = Path::new(line.split_once(":/").map_or("", |(_, path)| path));
        path.ancestors().map(move |cgroup| Path::new(root).join(cgroup).join(name))
    });
    let allowed = files.filter_map(|file| read_to_string(file).ok()?.trim().parse().ok());
    allowed.chain(kibibytes("/proc/meminfo", "MemTotal:")).min()
}

pub fn peak_rss_bytes() -> Option<u64> {
    kibibytes("/proc/self/status", "VmHWM:")
}

/// The size of the file system on which `dir` is, or will be made.
pub fn disk_bytes(dir: &Path) -> Option<u64> {
    let disk = std::path::absolute(dir).ok()?.ancestors().find_map(|dir| statvfs(dir).ok())?;
    Some(disk.f_blocks.saturating_mul(disk.f_frsize)).filter(|&bytes| bytes > 0)
}

/// Files that go while it counts are left out.
pub fn bytes_under(path: &Path) -> u64 {
    match read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_under(&entry.path())).sum(),
        Err(_) => metadata(path).map_or(0, |file| file.blocks() * 512),
    }
}

fn kibibytes(file: &str, field: &str) -> Option<u64> {
    let text = read_to_string(file).ok()?;
    Some(text.split_once(field)?.1.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
