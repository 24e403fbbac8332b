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

use self::page_policy::{BLOCK_BYTES, Thrift};
pub use self::thread_cache::{Allocator, with_thread_cache};

/// With a lower limit, a reserve would be too much of it.
const LIMIT_MIN: u64 = 2 << 30;
/// Percentages of the limit, both short of that at which a node refuses work.
const CRAMPED: u64 = 70;
const ROOMY: u64 = 60;
/// The allocator may want a fresh block for each of three sizes at nearly the same time.
const BLOCKS_AHEAD: usize = 3;
const PAUSE: Duration = Duration::from_millis(100);
/// A process is busy while it uses half a core, and for this long after.
const LULL: Duration = Duration::from_secs(3);
/// A touch takes milliseconds, and a process uses up memory only as fast as it works.
const CPU_PER_TOUCH: Duration = Duration::from_millis(400);
const GIVING_PERIOD: Duration = Duration::from_secs(1);

/// Call it first of all.
pub fn use_small_pages() {
    Thrift::Strict.adopt();
}

/// For a process that expects to keep several cores busy, and to stay within `limit` bytes. Only the
/// first call counts.
pub fn start_prefaulter(limit: u64) -> io::Result<()> {
    static HAS_WARMER: AtomicBool = AtomicBool::new(false);
    if limit >= LIMIT_MIN && !HAS_WARMER.swap(true, Relaxed) {
        Thrift::Lax.adopt();
        Builder::new().name("kore-warmer".into()).spawn(move || warm(limit))?;
    }
    Ok(())
}

pub fn resident_bytes() -> Option<u64> {
    let statm = read_to_string("/proc/self/statm").ok()?;
    Some(statm.split(' ').nth(1)?.parse::<u64>().ok()? * page_size() as u64)
}

fn warm(limit: u64) {
    let (mut thrift, mut cpu) = (Thrift::Lax, process_cpu());
    let mut touched_at = Duration::ZERO;
    let (mut busy_until, mut next_giving) = (Instant::now(), Instant::now());
    loop {
        let (now, before) = (Instant::now(), std::mem::replace(&mut cpu, process_cpu()));
        if cpu - before > PAUSE / 2 {
            busy_until = now + LULL;
        }
        let roomy = limit / 100 * if thrift == Thrift::Lax { CRAMPED } else { ROOMY };
        let due = if resident_bytes() < Some(roomy) { Thrift::Lax } else { Thrift::Strict };
        if std::mem::replace(&mut thrift, due) != due {
            thrift.adopt();
        }
        if thrift == Thrift::Lax && now < busy_until {
            if cpu - touched_at >= CPU_PER_TOUCH {
                touched_at = cpu;
                touch_ahead();
            }
        } else if now >= next_giving {
            next_giving = now + GIVING_PERIOD;
            page_policy::give_back();
        }
        sleep(PAUSE);
    }
}

/// The allocator offers what it has had before it takes more, so only the last block can be cold.
/// The others are free again by the time that it is touched.
fn touch_ahead() {
    for mut block in [BLOCK_BYTES; BLOCKS_AHEAD].map(Vec::<u8>::with_capacity) {
        block.spare_capacity_mut().iter_mut().step_by(page_size()).for_each(|it| _ = it.write(0));
        black_box(block);
    }
}

fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
