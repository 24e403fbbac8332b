//! The global allocator, and a background thread that takes page faults ahead of need.
//!
//! A busy node spends much of its time waiting for memory, and huge pages halve each wait. But in a
//! virtual machine the first touch of a huge page can take 5 ms, or hundreds if the kernel must
//! make room. So a process uses small pages unless it starts the *prefaulter*, a thread that
//! touches free memory before the allocator gives it to a latency-sensitive thread.
//!
//! - While the process is busy it keeps the memory that it frees, so that no page faults twice.
//! - Once it is idle, it returns free huge pages to the kernel, and keeps no reserve.
//! - Near its memory limit it goes back to small pages, so that resident memory is memory in use.
//!
//! See `journal/waiting-for-memory.md`.

mod page_policy;
mod thread_cache;

use std::fs::read_to_string;
use std::hint::black_box;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use rustix::param::page_size;
use rustix::time::{ClockId, clock_gettime};

use self::page_policy::{BLOCK_BYTES, PagePolicy};
pub use self::page_policy::{purge, purge_all_threads, purge_if_asked};
pub use self::thread_cache::Allocator;

/// Under a lower memory limit the prefaulter does not start, because its reserve would be too large
/// a part of it.
const LIMIT_MIN: u64 = 2 << 30;
/// The percentages of the memory limit at which the page policy changes. They differ so that it
/// does not flap, and both are below the level at which a node refuses work.
const SMALL_PAGES_ABOVE_PERCENT: u64 = 70;
const HUGE_PAGES_BELOW_PERCENT: u64 = 60;
/// How many blocks are kept prefaulted. The allocator may need a new block for each of three size
/// classes at nearly the same time.
const BLOCKS_AHEAD: usize = 3;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A process counts as busy while it uses half a core, and for this long afterwards.
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// The process's CPU time between two prefaults. Each takes milliseconds, and a process consumes
/// memory only as fast as it works.
const CPU_PER_PREFAULT: Duration = Duration::from_millis(400);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Selects small pages. Call it at the start of `main`.
pub fn use_small_pages() {
    PagePolicy::SmallPages.apply();
}

/// Selects huge pages and starts the prefaulter. It is for a process that expects to keep a
/// core busy, and to stay within `limit` bytes. Only the first call has an effect.
pub fn start_prefaulter(limit: u64) -> io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if limit >= LIMIT_MIN && !IS_STARTED.swap(true, Relaxed) {
        PagePolicy::HugePages.apply();
        Builder::new().name("kore-prefault".into()).spawn(move || run_prefaulter(limit))?;
    }
    Ok(())
}

/// The process's resident set size, or `None` where there is no `/proc`.
pub fn resident_bytes() -> Option<u64> {
    let statm = read_to_string("/proc/self/statm").ok()?;
    Some(statm.split(' ').nth(1)?.parse::<u64>().ok()? * page_size() as u64)
}

fn run_prefaulter(limit: u64) {
    let (mut policy, mut cpu) = (PagePolicy::HugePages, process_cpu());
    let mut cpu_at_last_prefault = Duration::ZERO;
    let (mut busy_until, mut next_purge) = (Instant::now(), Instant::now());
    loop {
        let (now, before) = (Instant::now(), std::mem::replace(&mut cpu, process_cpu()));
        if cpu - before > CHECK_INTERVAL / 2 {
            busy_until = now + IDLE_AFTER;
        }
        let threshold = limit / 100
            * if policy == PagePolicy::HugePages {
                SMALL_PAGES_ABOVE_PERCENT
            } else {
                HUGE_PAGES_BELOW_PERCENT
            };
        let wanted = if resident_bytes() < Some(threshold) {
            PagePolicy::HugePages
        } else {
            PagePolicy::SmallPages
        };
        if std::mem::replace(&mut policy, wanted) != wanted {
            policy.apply();
        }
        if policy == PagePolicy::HugePages && now < busy_until {
            if cpu - cpu_at_last_prefault >= CPU_PER_PREFAULT {
                cpu_at_last_prefault = cpu;
                prefault();
            }
        } else if now >= next_purge {
            next_purge = now + PURGE_INTERVAL;
            purge();
        }
        sleep(CHECK_INTERVAL);
    }
}

/// Allocates a few blocks, touches each of their pages, and frees them. The allocator reuses memory
/// before it maps more, so only the last block can fault. The others are free again by the time
/// that it is touched.
fn prefault() {
    for mut block in [BLOCK_BYTES; BLOCKS_AHEAD].map(Vec::<u8>::with_capacity) {
        block.spare_capacity_mut().iter_mut().step_by(page_size()).for_each(|it| _ = it.write(0));
        black_box(block);
    }
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
