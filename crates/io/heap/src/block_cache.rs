//! The global allocator: mimalloc, behind a cache of the small blocks that a thread freed last.
//!
//! mimalloc hands out all of a page's older free blocks before one that was just freed, so on a
//! thread with much live data nearly every allocation misses the CPU's cache. A block that was just
//! freed is usually still there. See `journal/lean-client.md`.
//!
//! - Every small block has the size and alignment of its class, whichever thread allocated it. So it
//!   can serve any request of that class.
//! - A thread caches blocks only while it has a [`BlockCache`], so none is lost when a thread ends.

#![expect(unsafe_code, reason = "an allocator has no safe form")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr;

use mimalloc::MiMalloc;

/// The step between classes, and their alignment.
const STEP_BYTES: usize = 16;
const CLASSES: usize = 64;
/// For each class, so a thread holds at most 1 MiB.
const CACHED_BYTES_MAX: usize = 16 << 10;

thread_local! {
    static LISTS: [FreeList; CLASSES] = const { [const { FreeList::closed() }; CLASSES] };
}

/// The allocator of Kore's programs.
#[derive(Debug)]
pub struct Allocator;

/// Until this is dropped, its thread reuses the small blocks that it frees, the latest first.
#[derive(Debug)]
pub struct BlockCache(PhantomData<*const ()>);

/// Blocks of one class. Each begins with the address of the next.
struct FreeList {
    first: Cell<*mut u8>,
    /// How many more blocks it will take.
    room: Cell<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Class(usize);

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let index = layout.size().wrapping_sub(1) / STEP_BYTES;
        (index < CLASSES && layout.align() <= STEP_BYTES).then_some(Self(index))
    }

    #[inline]
    fn layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most 1 KiB.
        unsafe { Layout::from_size_align_unchecked((self.0 + 1) * STEP_BYTES, STEP_BYTES) }
    }

    #[inline]
    fn list<T>(self, action: impl FnOnce(&FreeList) -> T) -> T {
        LISTS.with(|lists| action(&lists[self.0]))
    }

    fn all() -> impl Iterator<Item = Self> {
        (0..CLASSES).map(Self)
    }
}

impl FreeList {
    const fn closed() -> Self {
        Self { first: Cell::new(ptr::null_mut()), room: Cell::new(0) }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.first.get()).filter(|it| !it.is_null())?;
        // SAFETY: `push` wrote the address there, and the list has owned the block since.
        self.first.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.set(self.room.get() + 1);
        Some(block)
    }

    /// Returns whether it took the block.
    ///
    /// # Safety
    /// The block must be of this list's class, and no longer in use.
    #[inline]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else { return false };
        self.room.set(room);
        // SAFETY: the smallest class has the size and the alignment for an address.
        unsafe { block.cast::<*mut u8>().write(self.first.replace(block)) };
        true
    }
}

impl BlockCache {
    /// It is for a thread that is busy for most of the process's life.
    pub fn for_this_thread() -> Self {
        set_capacity(CACHED_BYTES_MAX);
        Self(PhantomData)
    }
}

impl Drop for BlockCache {
    fn drop(&mut self) {
        set_capacity(0);
    }
}

fn set_capacity(bytes: usize) {
    release();
    Class::all().for_each(|class| class.list(|it| it.room.set(bytes / class.layout().size())));
}

/// Returns this thread's cached blocks to mimalloc.
pub(crate) fn release() {
    for class in Class::all() {
        while let Some(block) = class.list(FreeList::pop) {
            // SAFETY: mimalloc allocated it with this layout, and nobody else has it.
            unsafe { MiMalloc.dealloc(block, class.layout()) };
        }
    }
}

/// The layout that mimalloc is asked for.
#[inline]
fn rounded(layout: Layout) -> Layout {
    Class::of(layout).map_or(layout, Class::layout)
}

// SAFETY: every block comes from mimalloc with its rounded layout, which covers each layout of its
// class, and goes back with the same. A block is in a list only between its `dealloc` and one `alloc`.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let cached = Class::of(layout).and_then(|class| class.list(FreeList::pop));
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(rounded(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !Class::of(layout).is_some_and(|class| class.list(|it| unsafe { it.push(block) })) {
            unsafe { MiMalloc.dealloc(block, rounded(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, old.align()) };
        match (Class::of(old), Class::of(new)) {
            (None, None) => unsafe { MiMalloc.realloc(block, old, size) },
            (from, to) if from == to => block,
            _ => unsafe {
                let moved = self.alloc(new);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, old.size().min(size));
                    self.dealloc(block, old);
                }
                moved
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(size: usize) -> Layout {
        Layout::array::<u8>(size).unwrap()
    }

    #[test]
    fn the_block_that_was_freed_last_is_reused_first() {
        let _cache = BlockCache::for_this_thread();
        // SAFETY: each block is freed at most once, with its layout.
        unsafe {
            let [first, second] = [100, 112].map(|size| Allocator.alloc(bytes(size)));
            Allocator.dealloc(first, bytes(100));
            Allocator.dealloc(second, bytes(112));
            assert!(![first, second].contains(&Allocator.alloc(bytes(113))));
            assert_eq!([97, 112].map(|size| Allocator.alloc(bytes(size))), [second, first]);
        }
    }

    #[test]
    fn a_thread_holds_few_blocks_and_none_once_its_cache_is_dropped() {
        let (layout, class) = (bytes(1024), Class(CLASSES - 1));
        // SAFETY: each block is freed once, with its layout.
        let free_many = || unsafe {
            let blocks = [(); 100].map(|()| Allocator.alloc(layout));
            blocks.into_iter().for_each(|block| Allocator.dealloc(block, layout));
        };
        let cached = || std::iter::from_fn(|| class.list(FreeList::pop)).count();
        let cache = BlockCache::for_this_thread();
        free_many();
        assert_eq!(cached(), 16);
        free_many();
        drop(cache);
        free_many();
        assert_eq!(cached(), 0);
    }

    #[test]
    fn a_block_keeps_its_bytes_and_its_alignment_as_it_grows_and_shrinks() {
        let _cache = BlockCache::for_this_thread();
        for align in [1, 16, 128] {
            let layout = |size| Layout::from_size_align(size, align).unwrap();
            let mut expected = vec![0];
            // SAFETY: the block is used only within its current size.
            unsafe {
                let mut block = Allocator.alloc_zeroed(layout(1));
                for size in (2..1100).chain((1..1100).rev()) {
                    block = Allocator.realloc(block, layout(expected.len()), size);
                    expected.truncate(size);
                    assert_eq!(std::slice::from_raw_parts(block, expected.len()), expected);
                    assert!(block.addr().is_multiple_of(align));
                    expected.resize(size, size as u8);
                    block.copy_from(expected.as_ptr(), size);
                }
            }
        }
    }
}
