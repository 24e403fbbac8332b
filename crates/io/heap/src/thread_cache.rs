//! A per-thread cache of freed small blocks, in front of mimalloc.
//!
//! The block that a thread freed last is likely to be in its CPU cache, so it is the best one to
//! reuse. But mimalloc goes through all the free blocks of a page before it comes back to one, and
//! a busy thread has more such pages than its CPU cache holds. mimalloc also returns each block to
//! the thread that allocated it. A last-in, first-out free list for each size class avoids both.
//!
//! See `journal/waiting-for-memory.md`.

#![expect(unsafe_code, reason = "an allocator deals in raw memory")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::hint::black_box;
use std::ptr;

use mimalloc::MiMalloc;

/// Small sizes are rounded up to a multiple of this, and aligned to it.
const SIZE_STEP: usize = 16;
const SMALL_BYTES: usize = 2048;
const LIST_BYTES_MAX: usize = 32 << 10;
const LIST_BLOCKS_MAX: usize = 128;

/// The global allocator: mimalloc, with a cache on each thread that runs [`with_thread_cache`].
pub struct Allocator;

/// The cached blocks of one size class.
struct FreeList {
    /// The block that was freed last, or null. Each block begins with the address of the next.
    head: Cell<*mut u8>,
    /// How many more blocks the list may take. It is zero on a thread whose cache is off.
    spare_slots: Cell<usize>,
}

thread_local! {
    /// One list for each size class, indexed by the size divided by `SIZE_STEP`.
    static THREAD_CACHE: [FreeList; SMALL_BYTES / SIZE_STEP + 1] =
        const { [const { FreeList { head: Cell::new(ptr::null_mut()), spare_slots: Cell::new(0) } }; _] };
}

/// Runs `work` with this thread's cache turned on, and then frees the cached blocks.
pub fn with_thread_cache<T>(work: impl FnOnce() -> T) -> T {
    THREAD_CACHE.with(|lists| {
        let sized = || (0..).step_by(SIZE_STEP).zip(lists).skip(1);
        sized().for_each(|(size, list)| {
            list.spare_slots.set(LIST_BLOCKS_MAX.min(LIST_BYTES_MAX / size))
        });
        let outcome = work();
        for (size, FreeList { head, spare_slots }) in sized() {
            while !head.get().is_null() {
                // Allocating pops a block. With no spare slot, dropping it then frees it to
                // mimalloc.
                let block = Vec::<u8>::with_capacity(size);
                spare_slots.set(0);
                drop(black_box(block));
            }
            spare_slots.set(0);
        }
        outcome
    })
}

/// What we ask mimalloc for in place of `layout`, if that is small.
fn rounded(layout: Layout) -> Option<Layout> {
    let is_small = layout.size() <= SMALL_BYTES && layout.align() <= SIZE_STEP;
    is_small.then(|| {
        Layout::from_size_align(layout.size().next_multiple_of(SIZE_STEP), SIZE_STEP).ok()
    })?
}

// SAFETY: a small block always comes from mimalloc with its rounded layout, and goes back with it.
// So any block on a free list suits any layout of that size class, and has room and alignment for
// an address. It is on one list only from its `dealloc` to an `alloc`, and only that thread sees
// the list.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(small) = rounded(layout) else { return unsafe { MiMalloc.alloc(layout) } };
        THREAD_CACHE.with(|lists| {
            let FreeList { head, spare_slots } = &lists[small.size() / SIZE_STEP];
            if head.get().is_null() {
                return unsafe { MiMalloc.alloc(small) };
            }
            spare_slots.set(spare_slots.get() + 1);
            head.replace(unsafe { head.get().cast::<*mut u8>().read() })
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(small) = rounded(layout) else {
            return unsafe { MiMalloc.dealloc(block, layout) };
        };
        THREAD_CACHE.with(|lists| {
            let FreeList { head, spare_slots } = &lists[small.size() / SIZE_STEP];
            if spare_slots.get() == 0 {
                return unsafe { MiMalloc.dealloc(block, small) };
            }
            spare_slots.set(spare_slots.get() - 1);
            unsafe { block.cast::<*mut u8>().write(head.replace(block)) }
        });
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(rounded(layout).unwrap_or(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (rounded(old), rounded(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (old, new) if old == new => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    moved.copy_from_nonoverlapping(block, size.min(old.size()));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::sync_channel;
    use std::thread::scope;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn the_block_freed_last_is_the_next_to_be_used() {
        with_thread_cache(|| {
            let (first, second) = (vec![1_u8; 90], vec![2_u8; 96]);
            let addresses = [second.as_ptr(), first.as_ptr()];
            drop((first, second));
            let again = [vec![3_u8; 81], vec![4_u8; 96]];
            assert_eq!(again.each_ref().map(Vec::as_ptr), addresses);
        });
        assert!(THREAD_CACHE.with(|lists| lists.iter().all(|list| list.head.get().is_null())));
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_and_shrink_and_change_threads() {
        let (sender, blocks) = sync_channel::<Vec<u8>>(300);
        let resize = |block: &mut Vec<u8>, len: usize| {
            assert!(block.iter().all(|&byte| byte == block[0]));
            block.reserve_exact(len.saturating_sub(block.len()));
            block.resize(len, block[0]);
            block.shrink_to_fit();
        };
        scope(|scope| {
            scope.spawn(move || {
                with_thread_cache(|| {
                    for n in 0..50_000 {
                        let mut block = vec![n as u8; 1 + n * 7 % 2500];
                        resize(&mut block, 1 + n * 13 % 2500);
                        sender.send(block).unwrap();
                    }
                })
            });
            with_thread_cache(|| {
                for (n, mut block) in blocks.into_iter().enumerate() {
                    resize(&mut block, 1 + n * 31 % 2500);
                    assert!(block.iter().all(|&byte| byte == n as u8));
                }
            });
        });
    }
}
