//! Returns the pages of a freed block to the kernel at once, while the process is short of memory.
//!
//! mimalloc returns a run of blocks only when all of them are free. Scattered deletes leave a live block
//! in nearly every run, so the resident size would not fall. See
//! `journal/bugs/bug-1703-deletes-free-no-memory.md`.
#![expect(unsafe_code, reason = "an allocator has no safe form")]

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::mm::{Advice, madvise};
use rustix::param::page_size;

/// The size of a page while pages are returned, and otherwise more than any block has.
static PAGE_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets whether freed pages are returned at once. That costs a system call for each freed block of a
/// page or more, and a fault for each page that is used again.
pub fn return_freed_pages(is_on: bool) {
    PAGE_BYTES.store(if is_on { page_size() } else { usize::MAX }, Relaxed);
}

/// Discards the pages that lie wholly within the block.
///
/// # Safety
///
/// The caller must own the `size` bytes at `block`, and have no more use for their contents.
#[inline]
pub unsafe fn discard(block: *mut u8, size: usize) {
    let page = PAGE_BYTES.load(Relaxed);
    if size >= page {
        let before = block.addr().next_multiple_of(page) - block.addr();
        let len = (size - before) / page * page;
        // SAFETY: the range is within the block. If the call fails, the pages only stay resident.
        _ = unsafe { madvise(block.add(before).cast(), len, Advice::LinuxDontNeed) };
    }
}
