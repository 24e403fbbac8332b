//! Asks the kernel to run our threads in short turns.
//!
//! An update is handed from thread to thread some twenty times. By default a thread that is woken
//! can wait milliseconds for a core that another has just taken, and those waits add up. Short
//! turns give us no more of the CPU than before. Linux before 6.12 ignores the request.

const TURN_NANOSECONDS: u64 = 100_000;

/// For this thread, and all that it starts. If the kernel declines, Kore is only slower.
#[expect(unsafe_code, reason = "no library that we use wraps these calls")]
pub fn take_short_turns() {
    const SIZE: usize = size_of::<libc::sched_attr>();
    // SAFETY: all zeroes is a valid `sched_attr`, and neither call goes beyond its `SIZE` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, SIZE, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = TURN_NANOSECONDS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
