//! A hint to the CPU, so that several cache misses overlap.

const LINE_BYTES: usize = 64;

/// Begins to load the items into the cache, and does not wait for them. Any address will do.
#[inline(always)]
pub fn prefetch<T>(items: *const [T]) {
    let len = items.len().wrapping_mul(size_of::<T>());
    let (start, last) = (items.cast::<i8>(), len.saturating_sub(1));
    let mut at = 0;
    while at < last {
        prefetch_line(start.wrapping_add(at));
        at = at.wrapping_add(LINE_BYTES);
    }
    prefetch_line(start.wrapping_add(last));
}

/// Like [`prefetch`], for a shared value and the two counts before it.
#[inline]
pub fn prefetch_shared<T>(shared: &std::sync::Arc<T>) {
    let counts = std::sync::Arc::as_ptr(shared).cast::<usize>().wrapping_sub(2);
    prefetch(std::ptr::slice_from_raw_parts(counts.cast::<([usize; 2], T)>(), 1));
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code, reason = "the standard library has no stable safe form of this hint")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it cannot fault at any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
