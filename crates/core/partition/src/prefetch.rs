//! Asks for the memory that commands will read, before they are applied.
//!
//! A lookup in a large table waits for memory three times: for the index, the page and the row. Those waits
//! overlap if several keys take each step together. Nothing here changes any state.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::sub_batch::SubBatchRef;
use crate::{Decide, Partition, PartitionCommand};

/// A processor has only about this many loads under way at once.
pub(crate) const PREFETCH_MAX: usize = 16;

impl Partition {
    /// Prefetches the rows and request IDs of these commands, which are slices of `entry`.
    pub(crate) fn prefetch_for(&self, commands: &[PartitionCommand<&[u8]>], entry: &Bytes) {
        for command in commands {
            if let PartitionCommand::Resolve { attempt, .. } = *command
                && let Some(intent) = self.intents.get(attempt)
            {
                prefetch(std::slice::from_ref(intent));
                intent.sub_batch.prefetch();
            }
        }
        let mut rows = SmallVec::<[_; PREFETCH_MAX]>::new();
        for command in commands {
            let Some(sub_batch) = self.sub_batch_of(command, entry) else { continue };
            if let Some(id) = &sub_batch.id {
                self.request_ids.prefetch(id);
            }
            let mut last = None;
            for key in sub_batch.parts().filter_map(|(_, part)| part.key()) {
                if last.replace(key) != Some(key)
                    && let Some(table) = self.tables.get(&key.table)
                {
                    rows.push((table, table.prefetch_index(key.bytes)));
                }
            }
        }
        rows.iter().for_each(|&(table, hash)| table.prefetch_page(hash));
        rows.iter().for_each(|&(table, hash)| table.prefetch_row(hash));
    }

    fn sub_batch_of<'a>(
        &'a self,
        command: &PartitionCommand<&'a [u8]>,
        entry: &'a Bytes,
    ) -> Option<SubBatchRef<'a>> {
        match *command {
            PartitionCommand::Prepare { sub_batch, .. }
            | PartitionCommand::UncheckedPrepare { sub_batch, .. }
            | PartitionCommand::Decide(Decide { sub_batch, .. }) => {
                SubBatchRef::open(sub_batch, entry)
            }
            PartitionCommand::Resolve { attempt, .. } => {
                Some(self.intents.get(attempt)?.sub_batch.open())
            }
            _ => None,
        }
    }
}

/// Begins to load the items into the cache, and does not wait for them.
#[inline]
pub(crate) fn prefetch<T>(items: &[T]) {
    const LINE_BYTES: usize = 64;
    let start = items.as_ptr().cast::<i8>();
    let lead = start.addr() % LINE_BYTES;
    for line in 0..(lead + size_of_val(items)).div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * LINE_BYTES));
    }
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
