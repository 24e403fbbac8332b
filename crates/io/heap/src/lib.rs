//! The allocator, and a thread that takes its page faults.
//!
//! A busy node spends much of its time waiting for memory, and huge pages halve each wait. But in a
//! virtual machine the first touch of one can take 5 ms, or hundreds if the kernel must make room.
//! So a process has small pages, unless it starts a *warmer*: a thread that touches free memory
//! before the allocator gives it to anybody who is in a hurry.
//!
//! - While the process is busy it keeps what it frees, so that nothing need be touched twice.
//! - Once it is quiet, it gives back the huge pages that are free, and has nothing in reserve.
//! - Near its limit it is as if there were no warmer, and resident memory is memory in use.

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
pub use self::thread_cache::{Allocator, with_thread_cache};

/// With a lower limit, a reserve would be too much of it.
const LIMIT_MIN: u64 = 2 << 30;
/// Percentages of the limit, both short of that at which a node refuses work.
const SMALL_PAGES_ABOVE_PERCENT: u64 = 70;
const HUGE_PAGES_BELOW_PERCENT: u64 = 60;
/// The allocator may want a fresh block for each of three sizes at nearly the same time.
const BLOCKS_AHEAD: usize = 3;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A process is busy while it uses half a core, and for this long after.
const IDLE_AFTER: Duration = Duration::from_secs(3);
/// A touch takes milliseconds, and a process uses up memory only as fast as it works.
const CPU_PER_PREFAULT: Duration = Duration::from_millis(400);
const PURGE_INTERVAL: Duration = Duration::from_secs(1);

/// Call it first of all.
pub fn use_small_pages() {
    PagePolicy::SmallPages.apply();
}

/// For a process that expects to keep several cores busy, and to stay within `limit` bytes. Only the
/// first call counts.
pub fn start_prefaulter(limit: u64) -> io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if limit >= LIMIT_MIN && !IS_STARTED.swap(true, Relaxed) {
        PagePolicy::HugePages.apply();
        Builder::new().name("kore-prefault".into()).spawn(move || run_prefaulter(limit))?;
    }
    Ok(())
}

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
            page_policy::purge();
        }
        sleep(CHECK_INTERVAL);
    }
}

/// The allocator offers what it has had before it takes more, so only the last block can be cold.
/// The others are free again by the time that it is touched.
fn prefault() {
    for mut block in [BLOCK_BYTES; BLOCKS_AHEAD].map(Vec::<u8>::with_capacity) {
        block.spare_capacity_mut().iter_mut().step_by(page_size()).for_each(|it| _ = it.write(0));
        black_box(block);
    }
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
