//! Sets mimalloc's page size, and when it returns free memory to the kernel.

#![expect(unsafe_code, reason = "its options have no safe wrapper")]

use std::cell::Cell;
use std::ffi::c_long;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use rustix::thread::disable_transparent_huge_pages;

/// mimalloc maps memory in blocks of 32 MiB, and an allocation of this size needs a whole one.
pub const BLOCK_BYTES: usize = 31 << 20;

/// These are mimalloc's option numbers, which its bindings do not name. A test checks that they
/// have not changed.
const PURGE_DELAY_MILLIS: mi_option_t = 15;
const PURGE_KIB_MIN: mi_option_t = 44;

/// A trade between speed and resident memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PagePolicy {
    /// Uses small pages, and returns each to the kernel within a second of its being freed.
    SmallPages,
    /// Uses huge pages, and returns only whole ones, and only on [`purge`].
    HugePages,
}

impl PagePolicy {
    /// Applies the policy to the process. If the kernel refuses, the process is only slower.
    pub fn apply(self) {
        let (delay, kib) = match self {
            Self::SmallPages => (1000, 0),
            Self::HugePages => (c_long::from(i32::MAX), 2048),
        };
        _ = disable_transparent_huge_pages(self == Self::SmallPages);
        // SAFETY: each call stores one word, and other threads work correctly with either the old
        // value or the new.
        unsafe {
            mi_option_set(PURGE_DELAY_MILLIS, delay);
            mi_option_set(PURGE_KIB_MIN, kib);
        }
    }
}

/// Returns free memory to the kernel now.
pub fn purge() {
    crate::block_cache::release();
    // SAFETY: it may be called at any time, from any thread.
    unsafe { mi_collect(true) }
}

/// How often [`purge_all_threads`] has been called.
static PURGES_ASKED: AtomicU64 = AtomicU64::new(0);

/// Like [`purge`], and has each other thread purge at its next [`purge_if_asked`]. A block that
/// another thread has freed stays resident until the thread that allocated it looks at its page again.
pub fn purge_all_threads() {
    PURGES_ASKED.fetch_add(1, Relaxed);
    purge_if_asked();
}

/// A thread that allocates for others must call this now and then, even when it is idle.
pub fn purge_if_asked() {
    thread_local!(static PURGES_DONE: Cell<u64> = const { Cell::new(0) });
    let asked = PURGES_ASKED.load(Relaxed);
    if PURGES_DONE.replace(asked) != asked {
        purge();
    }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::mi_option_get;

    use super::*;

    /// Recognizes the options by their default values, and by those of the neighbours of the
    /// second.
    #[test]
    fn the_options_are_where_we_think() {
        let options = [PURGE_DELAY_MILLIS, PURGE_KIB_MIN - 1, PURGE_KIB_MIN, PURGE_KIB_MIN + 1];
        // SAFETY: all are below the number of options.
        let defaults = options.map(|option| unsafe { mi_option_get(option) });
        assert_eq!(defaults, [1000, 1, 0, 2 << 20]);
    }
}
