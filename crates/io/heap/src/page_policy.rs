//! What we know of mimalloc, and ask of it.

#![expect(unsafe_code, reason = "its options have no safe wrapper")]

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use rustix::thread::disable_transparent_huge_pages;

/// It takes memory in blocks of 32 MiB, and this is enough to need a whole one.
pub const BLOCK_BYTES: usize = 31 << 20;

/// The bindings have no names for these. A test checks that they have not moved.
const PURGE_DELAY_MILLIS: mi_option_t = 15;
const PURGE_KIB_MIN: mi_option_t = 44;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PagePolicy {
    /// Small pages, each given back within a second of falling free.
    SmallPages,
    /// Huge pages, given back only whole, and only by [`purge`].
    HugePages,
}

impl PagePolicy {
    /// If the kernel declines, the process is only slower.
    pub fn apply(self) {
        let (delay, kib) = match self {
            Self::SmallPages => (1000, 0),
            Self::HugePages => (c_long::from(i32::MAX), 2048),
        };
        _ = disable_transparent_huge_pages(self == Self::SmallPages);
        // SAFETY: each stores one word, and other threads do as well with the old value as the new.
        unsafe {
            mi_option_set(PURGE_DELAY_MILLIS, delay);
            mi_option_set(PURGE_KIB_MIN, kib);
        }
    }
}

pub fn purge() {
    // SAFETY: it may be called at any time, from any thread.
    unsafe { mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::mi_option_get;

    use super::*;

    /// By their defaults, and that of the option before the second: whether to allow huge pages.
    #[test]
    fn the_options_are_where_we_think() {
        let options = [PURGE_DELAY_MILLIS, PURGE_KIB_MIN - 1, PURGE_KIB_MIN, PURGE_KIB_MIN + 1];
        // SAFETY: all are below the number of options.
        let defaults = options.map(|option| unsafe { mi_option_get(option) });
        assert_eq!(defaults, [1000, 1, 0, 2 << 20]);
    }
}
