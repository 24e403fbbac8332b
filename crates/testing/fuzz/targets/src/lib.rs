//! Makes a huge allocation a crash. Otherwise one that is never touched would go unseen.

use std::alloc::{GlobalAlloc, Layout, System};

pub use kore_fuzz::*;

const BYTES_MAX: usize = 256 << 20;

struct Modest;

#[global_allocator]
static ALLOCATOR: Modest = Modest;

// SAFETY: it only passes calls on to `System`, and does not unwind.
unsafe impl GlobalAlloc for Modest {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > BYTES_MAX {
            std::process::abort();
        }
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}
