//! Tunes the process for tail latency and many sockets. The settings apply to all threads that
//! start afterwards. If the kernel declines a scheduling hint, Kore is only slower.

use std::fs;
use std::path::Path;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const TIME_SLICE_NANOSECONDS: u64 = 100_000;
/// With no more cores than this, we cannot spare one.
const CORES_KEPT: u32 = 15;

/// Raises the soft limit on open files to the hard one, since a node has a socket for each client.
pub fn raise_open_files_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Makes every file and directory that the process creates from now on private to its owner.
pub fn create_only_private_files() {
    rustix::process::umask(rustix::fs::Mode::RWXG | rustix::fs::Mode::RWXO);
}

/// An update is handed from thread to thread some twenty times. By default a thread that is woken
/// can wait milliseconds for a core that another has just taken, and those waits add up. Short time
/// slices give us no more of the CPU than before. Linux before 6.12 ignores the request.
#[expect(unsafe_code, reason = "no library that we use wraps these calls")]
pub fn request_short_time_slices() {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: all zeroes is a valid `sched_attr`, and neither call goes beyond its `SIZE` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = TIME_SLICE_NANOSECONDS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// A disk with one queue interrupts one core, which thousands of flushes a second can fill. The
/// scheduler still wakes threads there, and they wait for tens of milliseconds.
pub fn avoid_disk_interrupts() {
    let (Ok(mut cores), Ok(disks)) = (sched_getaffinity(None), fs::read_dir("/sys/block")) else {
        return;
    };
    for core in disks.flatten().filter_map(|disk| interrupted_core(&disk.path())) {
        if cores.count() > CORES_KEPT && core < CpuSet::MAX_CPU {
            cores.unset(core);
            _ = sched_setaffinity(None, &cores);
        }
    }
}

/// The core that has taken most of a disk's interrupts, if the disk has but one queue.
fn interrupted_core(disk: &Path) -> Option<usize> {
    if fs::read_dir(disk.join("mq")).ok()?.count() != 1 {
        return None;
    }
    let mut busiest = None;
    for line in fs::read_dir(disk.join("device/../msi_irqs")).ok()?.flatten() {
        let counts = Path::new("/sys/kernel/irq").join(line.file_name()).join("per_cpu_count");
        for (core, count) in fs::read_to_string(counts).ok()?.trim().split(',').enumerate() {
            busiest = busiest.max(Some((count.parse::<u64>().ok()?, core)));
        }
    }
    busiest.filter(|&(count, _)| count > 0).map(|(_, core)| core)
}

/// Ends the process with success, and runs no exit handlers. A node's threads are never joined, and
/// a library's handler may free what they are using: libfaketime's unmaps a semaphore.
#[expect(unsafe_code, reason = "the standard library has no exit without handlers")]
pub fn exit_now() -> ! {
    // SAFETY: `_exit` takes no pointer, and may be called at any time from any thread.
    unsafe { libc::_exit(0) }
}
