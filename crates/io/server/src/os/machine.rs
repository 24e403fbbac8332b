//! The cores, memory and disk that the node has and uses, as the operating system reports them. The
//! figures for memory exist only on Linux.

use std::fs::{File, metadata, read_dir, read_link, read_to_string};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::statvfs;
use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use tracing::warn;

/// The time that a thread has run, and has been runnable with no core to run on.
#[derive(Clone, Copy, Default)]
pub struct ThreadUsage {
    pub running: Duration,
    /// It is zero if the kernel does not say.
    pub waiting: Duration,
}

impl std::ops::AddAssign for ThreadUsage {
    fn add_assign(&mut self, more: Self) {
        self.running += more.running;
        self.waiting += more.waiting;
    }
}

/// Measures one thread's [`ThreadUsage`]. Only that thread may use it.
pub struct ThreadClock {
    schedstat: Option<File>,
    total: ThreadUsage,
}

impl ThreadClock {
    pub fn open() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let mut clock = Self { schedstat, total: ThreadUsage::default() };
        clock.lap();
        clock
    }

    /// Returns the usage since the last call.
    pub fn lap(&mut self) -> ThreadUsage {
        let waiting = self.nanos_waited().map_or(self.total.waiting, Duration::from_nanos);
        let running = thread_cpu();
        let last = std::mem::replace(&mut self.total, ThreadUsage { running, waiting });
        ThreadUsage {
            running: running.saturating_sub(last.running),
            waiting: waiting.saturating_sub(last.waiting),
        }
    }

    fn nanos_waited(&self) -> Option<u64> {
        let mut line = [0; 64];
        let len = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse().ok()
    }
}

/// Measures how idle each core is.
#[derive(Default)]
pub struct IdleClock {
    /// The last reading, in the kernel's ticks, by the core's number.
    last: Option<(Instant, Vec<u64>)>,
}

impl IdleClock {
    /// Returns the share of the time since the last call that these cores were idle. It is zero at
    /// the first call, and if the kernel does not say.
    pub fn lap(&mut self, cores: &[usize]) -> f64 {
        let ticks = idle_ticks(&read_to_string("/proc/stat").unwrap_or_default());
        let now = Instant::now();
        let Some((then, before)) = self.last.replace((now, ticks.clone())) else { return 0.0 };
        let total = |ticks: &[u64]| cores.iter().filter_map(|&core| ticks.get(core)).sum::<u64>();
        let whole = (now - then).as_secs_f64() * clock_ticks_per_second() as f64;
        total(&ticks).saturating_sub(total(&before)) as f64 / whole / cores.len().max(1) as f64
    }
}

/// Parses each core's idle time from `/proc/stat`. It includes iowait, in which the core is free
/// too.
fn idle_ticks(stat: &str) -> Vec<u64> {
    let mut ticks = Vec::new();
    for (core, fields) in stat.lines().filter_map(|it| it.strip_prefix("cpu")?.split_once(' ')) {
        let Ok(core) = core.parse::<usize>() else { continue };
        ticks.resize(ticks.len().max(core + 1), 0);
        ticks[core] = fields.split(' ').skip(3).take(2).flat_map(str::parse::<u64>).sum();
    }
    ticks
}

/// The CPU time that this thread has used.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The cores on which this thread may run.
pub fn allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect()
}

/// Restricts this thread, and the threads that it starts, to these cores. An empty list changes
/// nothing.
pub fn pin_to_cores(cores: &[usize]) {
    if !cores.is_empty()
        && let Err(error) = sched_setaffinity(None, &cpu_set(cores))
    {
        warn!(?cores, %error, "cannot keep a thread to its cores");
    }
}

/// Restricts those of this process's threads to these cores whose names are `chosen`.
pub fn pin_threads(chosen: impl Fn(&str) -> bool, cores: &[usize]) {
    // A `/proc` from another PID namespace has other numbers, which could be strangers' here.
    if !read_link("/proc/self").is_ok_and(|it| it.as_os_str() == &*std::process::id().to_string()) {
        return;
    }
    for thread in read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let id = thread.file_name().to_str().and_then(|it| Pid::from_raw(it.parse().ok()?));
        let (set, name) = (cpu_set(cores), || read_to_string(thread.path().join("comm")));
        if id.is_some()
            && sched_getaffinity(id).is_ok_and(|current| current != set)
            && name().is_ok_and(|name| chosen(&name))
        {
            _ = sched_setaffinity(id, &set);
        }
    }
}

fn cpu_set(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
    set
}

/// The machine's memory, or what this process's cgroups allow if that is less. Beyond `memory.high`
/// the kernel stalls the process, which is no better than the kill at `memory.max`.
pub fn memory_bytes() -> Option<u64> {
    let cgroups = read_to_string("/proc/self/cgroup").unwrap_or_default();
    let files = cgroups.lines().flat_map(|line| {
        let (root, names): (_, &[_]) = match line.split(':').nth(1) {
            Some("") => ("/sys/fs/cgroup", &["memory.max", "memory.high"]),
            _ => ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"]),
        };
        let path = Path::new(line.split_once(":/").map_or("", |(_, path)| path));
        let dirs = path.ancestors().map(move |cgroup| Path::new(root).join(cgroup));
        dirs.flat_map(move |dir| names.iter().map(move |name| dir.join(name)))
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

/// The disk space that the files under `path` take. Files that are deleted meanwhile are left out.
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
