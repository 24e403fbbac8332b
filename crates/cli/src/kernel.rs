//! What we ask of the kernel, for the sake of the slowest requests. Both hold for all the threads
//! that start afterwards. If the kernel declines, Kore is only slower.

const TURN_NANOSECONDS: u64 = 100_000;

/// The first touch of a huge page can stop a thread for 10 to 20 ms in a virtual machine.
pub fn use_small_pages() {
    _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// An update is handed from thread to thread some twenty times. By default a thread that is woken
/// can wait milliseconds for a core that another has just taken, and those waits add up. Short
/// turns give us no more of the CPU than before. Linux before 6.12 ignores the request.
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
