//! A stack of freed blocks for each thread and small size, in front of mimalloc.
//!
//! mimalloc uses a page's other blocks before one that was just freed, and returns a block to the
//! thread that allocated it. So nearly every allocation of a busy shard waits for memory. Here a thread
//! gets the block that it freed last, which is still in its processor's cache. See
//! `journal/leaders-path.md`.
//!
//! A thread keeps at most 1 MiB, and frees those when it ends.
#![expect(unsafe_code, reason = "an allocator has no safe form")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use libmimalloc_sys::mi_malloc;
use mimalloc::MiMalloc;

/// Sizes are rounded up to a multiple of this, which is also each block's alignment.
const STEP_BYTES: usize = 16;
const SIZE_MAX: usize = 1024;
const CLASSES: usize = SIZE_MAX / STEP_BYTES;
const DEPTH: usize = 31;

/// The global allocator.
pub struct Allocator;

/// A size of cached blocks. Each was allocated by mimalloc with [`Self::layout`].
#[derive(Clone, Copy, PartialEq, Eq)]
struct SizeClass(usize);

struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

struct Cache([Stack; CLASSES]);

thread_local! {
    static CACHE: Cache = const { Cache([const { Stack::new() }; CLASSES]) };
}

impl SizeClass {
    #[inline]
    fn of(size: usize, align: usize) -> Option<Self> {
        let class = size.wrapping_sub(1) / STEP_BYTES;
        (class < CLASSES && align <= STEP_BYTES).then_some(Self(class))
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `SIZE_MAX`.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * STEP_BYTES, STEP_BYTES) }
    }

    /// Returns `None` once the thread's cache has been dropped.
    #[inline]
    fn with_stack<T>(self, act: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
        CACHE.try_with(|cache| act(&cache.0[self.0])).ok()?
    }
}

impl Stack {
    const fn new() -> Self {
        Self { len: Cell::new(0), blocks: [const { Cell::new(ptr::null_mut()) }; DEPTH] }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let top = self.len.get().wrapping_sub(1);
        self.blocks.get(top).map(Cell::get).inspect(|_| self.len.set(top))
    }

    #[inline]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.len.get())?.set(block);
        self.len.set(self.len.get() + 1);
        Some(())
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: the stack owned the block, which has its class's layout.
                unsafe { MiMalloc.dealloc(block, SizeClass(class).layout()) }
            }
        }
    }
}

// SAFETY: a layout always has the same class, whose blocks are large and aligned enough for it. A
// block is on one stack only between its being freed and its being allocated again. Layouts without a
// class go to mimalloc unchanged.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::of(layout.size(), layout.align());
        let cached = class.and_then(|class| class.with_stack(Stack::pop));
        cached.unwrap_or_else(|| match class.map_or(layout, SizeClass::layout) {
            // SAFETY: its size is at least `STEP_BYTES`, and like any `malloc` this aligns such a block
            // to that. The aligned call takes twice the instructions, unless the size is a power of two.
            plain if plain.align() <= STEP_BYTES => unsafe { mi_malloc(plain.size()).cast() },
            // SAFETY: its size is not zero.
            aligned => unsafe { MiMalloc.alloc(aligned) },
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::of(layout.size(), layout.align());
        // SAFETY: as above.
        unsafe { MiMalloc.alloc_zeroed(class.map_or(layout, SizeClass::layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::of(layout.size(), layout.align());
        if class.and_then(|class| class.with_stack(|stack| stack.push(block))).is_none() {
            // SAFETY: mimalloc allocated the block with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller owns the block, and promises that the new size makes a valid layout.
        unsafe {
            match [layout.size(), size].map(|size| SizeClass::of(size, layout.align())) {
                [None, None] => MiMalloc.realloc(block, layout, size),
                [old, new] if old == new => block,
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn a_thread_gets_the_block_that_it_freed_last_whoever_allocated_it() {
        let theirs = std::thread::spawn(|| vec![1_u8; 700]).join().unwrap();
        let address = theirs.as_ptr().addr();
        drop(theirs);
        let ours = std::hint::black_box(vec![2_u8; 690]);
        assert_eq!(ours.as_ptr().addr(), address);
        assert!(std::hint::black_box(vec![0_u8; 700]).iter().all(|&byte| byte == 0));
    }

    #[test]
    fn every_block_has_the_alignment_that_was_asked_for() {
        for size in (1..5000).chain((13..24).map(|bits| (1 << bits) + 8)) {
            for align in [8, 16, 32, 64] {
                let layout = Layout::from_size_align(size, align).unwrap();
                // SAFETY: the size is not zero.
                for block in [(); 3].map(|()| unsafe { Allocator.alloc(layout) }) {
                    assert_eq!(block.addr() % align, 0, "{layout:?}");
                    // SAFETY: it was allocated just above.
                    unsafe { Allocator.dealloc(block, layout) }
                }
            }
        }
    }

    #[test]
    fn buffers_keep_their_bytes_as_they_grow_and_shrink_through_every_size() {
        let mut buffers = vec![Vec::new(); 3 * DEPTH];
        for len in (1..2 * SIZE_MAX).chain((1..2 * SIZE_MAX).rev()).step_by(3) {
            for (byte, buffer) in (1_u8..).zip(&mut buffers) {
                buffer.resize(len, byte);
                buffer.shrink_to_fit();
                assert!(buffer.iter().all(|&it| it == byte));
            }
        }
    }
}
